"""Attacks on the roles, revocation and limits of running fleets. docs/operating/access.md and SECURITY.md make the claims."""

import http.client
import io
import json
import re
import signal
import socket
import ssl
import tarfile
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import instances
from harness import Peer, is_right, kill

ENDLESS = "SYNTHETIC nodes=100000001 seed=1 pace_us=20000"
USERS = {"rita": "reader", "ann": "planner", "bob": "planner", "adam": "admin"}
MIB = 1 << 20


class Company:
    """A fleet in which each user and machine has a credential of its own."""

    def __init__(self, bench, keys, sites="abc", flags=()):
        self.bench, self.keys, self.peers = bench, keys, []
        bench.run("init", keys, "--sites", ",".join(sorted(set(sites))))
        self.tokens = {"shared": self.read("client")["token"]}
        for name, role in USERS.items():
            bench.run("user", "add", name, "--role", role, "--keys", keys, "-o", f"{keys}/{name}.toml")
            self.tokens[name] = self.read(name)["token"]
        for number, site in enumerate(sites):
            peer = Peer(bench, keys, site)
            peer.machine, peer.flags = f"m{number}", [*flags, "--log", "debug", "--audit", f"{peer.data}.audit"]
            own = f"{keys}/{peer.machine}.toml"
            bench.run("machine", "add", peer.machine, "--site", site, "--keys", keys, "-o", own)
            self.peers.append(peer)
        for peer in self.peers:
            peer.start(self.peers)
        for peer in self.peers:
            bench.expect(soon(lambda: self.call(peer, "ann", "POST", "/v1/tickets")[0] == 200), "a fleet starts")

    def read(self, name):
        return tomllib.loads((self.bench.folder / self.keys / f"{name}.toml").read_text())

    def call(self, peer, user, method, path, body=None, **headers):
        """`user` is a name, a token or None. The status is 0 if there was no reply."""
        headers |= {"Authorization": f"Bearer {self.tokens.get(user, user)}"} if user else {}
        connection = http.client.HTTPConnection(peer.api, timeout=40)
        try:
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            content = reply.read()
            is_json = reply.getheader("Content-Type") == "application/json" and content
            return reply.status, json.loads(content) if is_json else content
        except (OSError, http.client.HTTPException) as error:
            return 0, error
        finally:
            connection.close()

    def job(self, user, file, query=""):
        return self.call(self.peers[0], user, "POST", f"/v1/jobs?{query}", file)[1]["job"]

    def status(self, peer, job):
        code, answer = self.call(peer, "adam", "GET", f"/v1/jobs/{job}")
        return answer["status"] if code == 200 else None

    def revoke(self, kind, name, peer):
        done = self.bench.run(kind, "revoke", name, "--keys", self.keys, "--peer", peer.api)
        self.bench.expect(done.code == 0, f"revoke {kind} {name}", done)

    def close(self):
        secrets = [*self.tokens.values(), self.read("fleet")["secret"], self.read("m0")["key"].splitlines()[2]]
        for peer in self.peers:
            said = Path(f"{peer.data}.log").read_text() + Path(f"{peer.data}.audit").read_text()
            said += str(self.call(peer, "adam", "GET", "/metrics")[1])
            leaked = [secret[:12] for secret in secrets if secret[-40:] in said]
            self.bench.expect(not leaked, "no secret is in a log or a metric", leaked)
            self.bench.expect(not re.search(r"\nforged|\x1b\[2J", said), "no line of a log is forged", peer.data)
        kill(self.peers)


def soon(holds, seconds=40):
    deadline = time.monotonic() + seconds
    while not (held := holds()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return held


def signal_all(peers, number):
    for peer in peers:
        peer.process.send_signal(number)


def connect(peer):
    host, port = peer.api.split(":")
    return socket.create_connection((host, int(port)), timeout=30)


def roles_and_forged_tokens(bench, _):
    fleet, other = Company(bench, "roles"), Company(bench, "roles-other", sites="a")
    peer, job = fleet.peers[1], fleet.job("ann", ENDLESS)
    role, name, serial, signature = fleet.tokens["rita"].split(".")
    fleet.revoke("user", "bob", peer)
    forged = [
        f"admin.{name}.{serial}.{signature}",
        f"{role}.shared.{serial}.{signature}",
        f"admin.x.{serial}.",
        f"admin.x.{serial}.{'A' * 86}",
        fleet.tokens["bob"] + "==",
        re.sub(r"\.(\w{16})\.", r".0\1.", fleet.tokens["bob"]),
        fleet.tokens["bob"],
        other.tokens["adam"],
        other.tokens["shared"],
        *(fleet.read("m0")[key] for key in ("secret", "client_token_hash", "verifier")),
        *fleet.read("fleet")["revocations"],
        None,
    ]
    described = fleet.call(peer, None, "GET", "/openapi.json")[1]["paths"]
    routes = [(verb.upper(), path.replace("{job}", job)) for path in described for verb in described[path]]
    for verb, path in (route for route in routes if not re.search("healthz|readyz|revocations", route[1])):
        codes = {fleet.call(peer, token, verb, path, "")[0] for token in forged}
        bench.expect(codes == {401}, f"no forged token may {verb} {path}", codes)
        if verb != "GET" and not path.endswith("certificate"):
            bench.expect(fleet.call(peer, "rita", verb, path, "")[0] == 403, f"no reader may {verb} {path}")
    for token in (fleet.tokens["adam"], fleet.tokens["ann"]):
        bench.expect(fleet.call(peer, "adam", "POST", "/v1/revocations", token)[0] == 403, "no token revokes")

    bench.run("user", "add", "Ann", "--role", "planner", "--keys", "roles", "-o", "roles/Ann.toml")
    twin, cancel = fleet.read("Ann")["token"], f"/v1/jobs/{job}/cancel"
    spellings = [cancel, f"{cancel}/", f"/{cancel}", f"{cancel}?edges=false", cancel.replace(job, job.upper())]
    spellings += [cancel.replace("cancel", "%63ancel"), f"/healthz/..{cancel}", f"http://gridwise{cancel}"]
    for path in spellings:
        for verb in ("POST", "post", "PUT", "PATCH", "HEAD", "DELETE"):
            for user in ("rita", twin):
                code = fleet.call(peer, user, verb, path, **{"X-HTTP-Method-Override": "POST"})[0]
                bench.expect(code in (403, 404), f"another's job, by {verb} {path}", code)
    code = fleet.call(peer, twin, "POST", f"/v1/jobs/{job}/priority?priority=-8")[0]
    bench.expect(code == 403, "the priority of another's job", code)
    ticket = fleet.call(peer, "ann", "POST", "/v1/tickets")[1]["ticket"]
    pair = [fleet.call(peer, user, "POST", f"/v1/jobs?ticket={ticket}", ENDLESS)[1] for user in ("ann", twin)]
    bench.expect([one["owner"] for one in pair] == ["ann", "Ann"], "a replayed ticket takes no job over", pair)
    code = fleet.call(other.peers[0], other.tokens["ann"], "POST", f"/v1/jobs?ticket={ticket}", ENDLESS)[0]
    bench.expect(code == 400, "another fleet's ticket", code)
    bench.expect(fleet.status(peer, job) in ("queued", "running"), "the job is unharmed")
    fleet.call(peer, "ann", "POST", cancel)
    bench.expect(fleet.call(peer, twin, "POST", f"/v1/jobs/{job}/resume")[0] == 403, "resuming another's job")
    heir = fleet.call(peer, "adam", "POST", f"/v1/jobs/{job}/resume")[1]
    bench.expect(heir["owner"] == "ann", "a resumed job keeps its owner", heir)
    bench.expect(fleet.call(peer, twin, "POST", f"/v1/jobs/{heir['job']}/cancel")[0] == 403, "and its guard")
    other.close()
    fleet.close()


def forged_lines_in_logs(bench, pieces):
    fleet, line = Company(bench, "logs"), '\nforged "audit" \x1b[2J\r'
    peer, text = fleet.peers[0], pieces.easy[0].text()
    for key in ("name", "without", "round", "ticket", "priority", "assurance", line):
        fleet.call(peer, "ann", "POST", f"/v1/jobs?{quote(key)}={quote(line)}", text)
    for path in (f"/v1/jobs/{quote(line)}/cancel", f"/{quote(line)}"):
        fleet.call(peer, "ann", "POST", path)
    fleet.call(peer, "ann", "POST", "/v1/jobs", text.replace("E 1", "E \x1b[2J", 1))
    fleet.call(peer, "ann", "POST", "/v1/import", json.dumps({line: 1}))
    named = text.replace("SECTION Graph", 'SECTION Comment\nName "\x1b[2J\rforged"\nEND\nSECTION Graph')
    fleet.job("ann", named)
    fleet.job("ann", ENDLESS, "name=" + quote('x\\"} 1 forged_metric{a="'))
    for user in ("ann", "rita", "adam"):
        fleet.call(peer, None, "GET", f"/v1/jobs?token={fleet.tokens[user]}")
        fleet.call(peer, None, "GET", "/v1/jobs", Authorization=fleet.tokens[user])
    metrics = fleet.call(peer, "rita", "GET", "/metrics")[1].decode().splitlines()
    sample = r'#.*|\w+(\{(\w+="([^"\\]|\\.)*",?)*\})? \S+'
    bench.expect(all(re.fullmatch(sample, one) for one in metrics), "no name breaks the metrics")
    audit = [json.loads(one) for one in Path(f"{peer.data}.audit").read_text().splitlines()]
    bench.expect(sum(one["action"] == "submit" for one in audit) == 10, "each submission is audited", audit)
    fleet.close()


def a_revoked_user_and_a_peer_that_missed_it(bench, _):
    fleet = Company(bench, "missed", sites="abcc")
    *others, late = fleet.peers
    job = fleet.job("ann", ENDLESS)
    kill([late])
    for name in ("ann", "shared"):
        fleet.revoke("user", name, others[0])
    for wipe in (False, True, True):
        late.start(others)
        codes = set()
        for user in ["ann"] * 2 + ["ann", "shared"] * 5:
            codes.add(soon(lambda: fleet.call(late, user, "POST", f"/v1/jobs/{job}/cancel")[0]))
        bench.expect(codes <= {401, 503}, "a revoked user, at a peer that has just come back", codes)
        kill([late], wipe=wipe)
    kill(others)
    late.start(others)
    code = soon(lambda: fleet.call(late, "ann", "GET", "/v1/jobs")[0])
    bench.expect(code == 503, "a wiped peer that is alone serves no user", code)
    for peer in others:
        peer.start(others)
    bench.expect(soon(lambda: fleet.status(late, job)) in ("queued", "running"), "the job is unharmed")
    fleet.close()


def a_revoked_user_waits_at_a_frozen_peer(bench, _):
    """Its requests are in the peer's sockets when that wakes, long after it last heard of the fleet."""
    fleet = Company(bench, "frozen", sites="abcc")
    frozen, job = fleet.peers[-1], fleet.job("ann", ENDLESS)
    soon(lambda: fleet.status(frozen, job))
    frozen.process.send_signal(signal.SIGSTOP)
    time.sleep(9)
    fleet.revoke("user", "ann", fleet.peers[0])
    head = f"HTTP/1.1\r\nAuthorization: Bearer {fleet.tokens['ann']}\r\nContent-Length: 0\r\n\r\n"
    held = [crowd(frozen, 1, f"{line} {head}")[0] for line in (f"POST /v1/jobs/{job}/cancel", "GET /v1/jobs") * 5]
    frozen.process.send_signal(signal.SIGCONT)
    codes = [connection.recv(99).split()[1] for connection in held]
    bench.expect(set(codes) <= {b"401", b"503"}, "a peer that wakes serves no revoked user", codes)
    time.sleep(3)
    status = soon(lambda: fleet.status(fleet.peers[0], job))
    bench.expect(status in ("queued", "running"), "and takes no order from one", status)
    fleet.close()


def a_revoked_machine_waits_for_a_wipe(bench, _):
    """Its thief owns its API, and so asks there for whatever it likes. That must never reach the fleet."""
    fleet = Company(bench, "stolen", sites="abcab")
    *honest, stolen = fleet.peers
    job, wiped = fleet.job("ann", ENDLESS), honest[-1]
    bench.expect(soon(lambda: fleet.status(stolen, job)), "the machine has the job")
    kill([stolen])
    fleet.revoke("machine", stolen.machine, honest[0])
    file = bench.folder / "stolen" / f"{stolen.machine}.toml"
    thief = "t" * 64
    file.write_text(re.sub(r'client_token_hash = ".*"', f'client_token = "{thief}"', file.read_text()))
    stolen.start(honest)
    soon(lambda: fleet.call(stolen, thief, "POST", f"/v1/jobs/{job}/cancel")[0])
    fleet.call(stolen, thief, "POST", "/v1/jobs?name=planted", ENDLESS)
    secret = fleet.job("ann", ENDLESS, "name=secret")
    for _ in range(3):
        kill([wiped], wipe=True)
        # The others are a little slow, as those of a far site always are.
        signal_all(honest[:-1], signal.SIGSTOP)
        wiped.start(fleet.peers)
        time.sleep(2)
        signal_all(honest[:-1], signal.SIGCONT)
        time.sleep(3)
    names = [one["name"] for one in fleet.call(honest[0], "adam", "GET", "/v1/jobs")[1]["jobs"]]
    bench.expect("planted" not in names, "a revoked machine submits nothing through a wiped peer", names)
    status = soon(lambda: fleet.status(honest[0], job))
    bench.expect(status in ("queued", "running"), "nor cancels anything", status)
    bench.expect(secret not in str(fleet.call(stolen, thief, "GET", "/v1/jobs")), "nor hears of a new job")
    fleet.close()


def unpacked(export):
    with tarfile.open(fileobj=io.BytesIO(export)) as archive:
        return {member.name: archive.extractfile(member).read() for member in archive}


def altered(export, file, settings):
    parts, out = unpacked(export), io.BytesIO()
    record = json.loads(parts["job.json"])
    record["settings"] |= settings
    parts |= {"job.json": json.dumps(record).encode(), "instance.zst": file}
    with tarfile.open(fileobj=out, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for name, content in parts.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
    return out.getvalue()


def altered_exports(bench, _):
    """The export is true of a triangle whose detour is dear. Its file is swapped for one whose detour is cheap."""
    fleet = Company(bench, "exports")
    peer = fleet.peers[0]

    def export(detour):
        job = fleet.job("ann", instances.Instance(3, [(1, 2, 10), (1, 3, detour), (3, 2, detour)], [1, 2]).text())
        fleet.call(peer, "ann", "GET", f"/v1/jobs/{job}?wait=30")
        return fleet.call(peer, "rita", "GET", f"/v1/jobs/{job}/export")[1]

    dear, cheap = export(100), unpacked(export(1))["instance.zst"]
    # A plan that fixes the first edge and leaves nothing to search, framed as for a job that mends a proof.
    plan = b"\x50\x2a\x4d\x18\x08\0\0\0" + bytes([6, 1, 10, 1, 0, 0, 0, 0])
    for what, file, settings in [
        ("its file", cheap, {}),
        ("its owner", cheap, {"owner": "x\nforged"}),
        ("its starting tree", cheap, {"start": {"cost": 1, "missing_edges": 0, "added_edges": 0}}),
        ("its plan", plan + cheap, {"gaps_of": "0" * 32, "assurance": "plain"}),
    ]:
        code, answer = fleet.call(peer, "adam", "POST", "/v1/restore", altered(dear, file, settings))
        if code != 400:
            answer = fleet.call(peer, "ann", "GET", f"/v1/jobs/{answer['job']}?wait=30")[1]
            is_proved_again = (answer["status"], answer["cost"]) == ("optimal", 2)
            bench.expect(is_proved_again and "\n" not in (answer["owner"] or ""), f"an export with {what} altered", answer)
    fleet.close()


def peak_mib(peer):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{peer.process.pid}/status").read_text())[1]) >> 10


def crowd(peer, count, request, pause=0.0):
    """Connections that send this much, and then neither send nor read."""
    held = []
    for _ in range(count):
        held.append(connect(peer))
        with suppress(OSError):
            held[-1].sendall(request.encode())
        time.sleep(pause)
    return held


def strangers_and_slow_uploads(bench, pieces):
    limit = 64
    fleet = Company(bench, "crowded", sites="a", flags=["--memory", f"{limit}M"])
    peer = fleet.peers[0]
    upload = f"POST /v1/jobs HTTP/1.1\r\nAuthorization: Bearer {fleet.tokens['bob']}\r\nContent-Length: "
    with crowd(peer, 1, f"{upload}{1 << 40}\r\n\r\n")[0] as huge, crowd(peer, 1, f"{upload}99\r\n\r\nE")[0] as slow:
        bench.expect(b" 413 " in huge.recv(99) and b" 408 " in slow.recv(99), "a huge upload, and a slow one")
    for what, count, request in [
        ("endless heads", 5, "GET / HTTP/1.1\r\nX: " + "a" * MIB),
        ("long revocations", 5, f"POST /v1/revocations HTTP/1.1\r\nContent-Length: {1 << 40}\r\n\r\n"),
        ("stalled uploads", 40, f"{upload}{200 * MIB}\r\n\r\n" + "a" * 10 * MIB),
        ("unfinished heads", 900, "GET / HTTP/1.1\r\nX: " + "a" * 65_000),
    ]:
        held = crowd(peer, count, request)
        bench.expect(fleet.call(peer, "ann", "GET", "/v1/jobs")[0] == 200, f"a planner is served beside {what}")
        bench.expect(peak_mib(peer) <= limit, f"--memory {limit}M holds against {what}", peak_mib(peer))
        for connection in held:
            connection.close()
    fleet.close()


def a_reader_that_does_not_read(bench, pieces):
    fleet = Company(bench, "unread", flags=["--memory", "256M"])
    remarks = "".join(f'Remark "{number} {hash(str(number)):0200}"\n' for number in range(40_000))
    padded = pieces.easy[0].text().replace("SECTION Graph", f"SECTION Comment\n{remarks}END\nSECTION Graph")
    job, peer = fleet.job("ann", padded), fleet.peers[0]
    fleet.call(peer, "ann", "GET", f"/v1/jobs/{job}?wait=30")
    download = f"GET /v1/jobs/{job}/file HTTP/1.1\r\nAuthorization: Bearer {fleet.tokens['rita']}\r\n\r\n"
    held = [crowd(each, 30, download, pause=0.03) for each in fleet.peers * 4]
    for when in ("while a reader stalls", "once that reader is revoked"):
        time.sleep(15)
        code, answer = fleet.call(peer, "bob", "POST", "/v1/jobs", pieces.easy[1].text())
        if code == 200:
            answer = fleet.call(peer, "bob", "GET", f"/v1/jobs/{answer['job']}?wait=35")[1]
        bench.expect(is_right(answer, pieces.easy[1]), f"a planner's job is proved {when}", answer.get("failure", answer))
        fleet.revoke("user", "rita", peer)
    bench.expect(peak_mib(peer) <= 256, "--memory holds against unread files", peak_mib(peer))
    held.clear()
    fleet.close()


def a_stranger_poses_as_the_fleet(bench, _):
    fleet = Company(bench, "names", sites="a")
    trusting = ssl.create_default_context(cafile=bench.folder / "names/authority.pem")
    for name, is_valid in [("gridwise", True), ("localhost", True), ("example.org", False)]:
        try:
            trusting.wrap_socket(connect(fleet.peers[0]), server_hostname=name).close()
            bench.expect(is_valid, f"a machine's certificate is not valid for {name}")
        except ssl.SSLError as error:
            bench.expect(not is_valid, f"a machine's certificate is valid for {name}", error)
    for hosts in ("example.org", "gridwise.example.org", "10.0.0.1"):
        flags = ["--site", "a", "--keys", "names", "--hosts", hosts, "-o", "names/evil.toml"]
        bench.expect_code([2], f"the authority does not vouch for {hosts}", "machine", "add", "evil", *flags)
    fleet.close()


STORIES = [
    roles_and_forged_tokens,
    forged_lines_in_logs,
    a_revoked_user_and_a_peer_that_missed_it,
    a_revoked_user_waits_at_a_frozen_peer,
    a_revoked_machine_waits_for_a_wipe,
    altered_exports,
    strangers_and_slow_uploads,
    a_reader_that_does_not_read,
    a_stranger_poses_as_the_fleet,
]
