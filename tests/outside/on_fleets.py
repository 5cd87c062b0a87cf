"""The command line against fleets that are started by hand, with kills, wipes and a blackout."""

import math
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import instances
from alone import bad_files
from harness import KILLED, Peer, is_right, kill


def has_status(status):
    return lambda answer: answer.get("status") == status


def submit(bench, peers, name, instance):
    return bench.ask(peers, "submit", bench.put(f"{name}.stp", instance.text())).answer.get("job")


def expect_proof(bench, peers, job, instance, what, *flags, within=90):
    outcome = bench.ask(peers, "result", job, "--wait", *flags, timeout=within)
    bench.expect(outcome.proves(instance), what, outcome)
    return outcome


def expect_refusal(bench, peers, job, reason, seconds, what):
    deadline = time.monotonic() + seconds
    while True:
        outcome = bench.ask(peers, "status", job, "--patience", "0", new_client=True)
        is_refused = outcome.code == 4 and reason in outcome.stderr
        if is_refused or time.monotonic() > deadline:
            return bench.expect(is_refused, what, outcome)
        time.sleep(0.3)


def everyday_use(bench, pieces):
    peers = bench.fleet("everyday", "a,b,c", 2)
    batch = {f"batch-{number}": instances.small() for number in range(40)}
    files = [bench.put(f"{name}.stp", instance.text()) for name, instance in batch.items()]
    done = bench.ask(peers, "submit", *files, "--wait")
    right = [is_right(answer, batch[answer["name"]]) for answer in done.answers]
    bench.expect(done.code == 0 and right == [True] * 40, "a batch straight after the start", done)
    mistakes_are_refused(bench, peers)
    easy = an_easy_job_passes_a_hard_one(bench, peers, pieces.easy[0])

    kill(peers[1:3], wipe=True)
    wiped = [peers[1].start(peers)]
    result = expect_proof(
        bench, wiped, easy, pieces.easy[0], "a proof at a wiped peer", "--certificate", "f.proof"
    )
    answer = bench.put("easy.json", result.stdout)
    bench.expect_code([0], "a fleet's certificate", "check", "easy.stp", answer, "--certificate", "f.proof")
    bench.ask(peers, "cancel", easy)
    result = bench.ask(peers, "result", easy)
    bench.expect(result.proves(pieces.easy[0]), "optimal beats cancelled", result)
    for _ in range(25):
        a_cancel_races_the_end(bench, peers[:2] + peers[3:], random.choice(pieces.easy))
    kill(peers)


def mistakes_are_refused(bench, peers):
    for name, content in bad_files().items():
        refused = bench.ask(peers, "submit", bench.put(f"submitted-{name}.stp", content))
        bench.expect(refused.code == 2, f"submit {name}", refused)
    bench.expect(bench.ask(peers, "status").code == 0, "status")
    bench.expect(bench.ask(peers, "result", "f" * 32).code in (2, 4), "an unknown job")
    bench.run("init", "other", "--sites", "a,b,c")
    bench.expect_code(
        [4], "a wrong credential", "status", "--client", "other/client.toml", "--peer", peers[0].api
    )
    client = "everyday/client.toml"
    bench.expect_code([4], "no peer", "status", "--client", client, "--peer", bench.nobody, timeout=40)
    bench.expect_code([2], "an unknown site", *Peer(bench, "everyday", "z").command(), timeout=5)
    posing = [
        client if word == "everyday/fleet.toml" else word for word in Peer(bench, "everyday", "a").command()
    ]
    bench.expect_code([2], "a client as a peer", *posing, timeout=5)
    second = Peer(bench, "everyday", "a", peers[0].data)
    bench.expect_code([2, 4], "a shared data directory", *second.command(), timeout=15)


def an_easy_job_passes_a_hard_one(bench, peers, instance):
    peers[0].process.send_signal(signal.SIGSTOP)
    sent = bench.ask(peers, "submit", bench.put("hc11u.stp", instances.hypercube(11).text()))
    bench.expect(sent.code == 0 and sent.seconds < 20, "a submission passes over a frozen peer", sent)
    easy = bench.ask(peers, "submit", bench.put("easy.stp", instance.text()), "--wait", "--certify")
    bench.expect(easy.proves(instance) and easy.seconds < 40, "an easy job passes a hard one", easy)
    hard = sent.answer.get("job")
    result = bench.ask(peers[1:], "result", hard)
    unfinished = result.answer.get("status") in ("running", "queued")
    bench.expect(result.code in (0, 3) and unfinished, "the result of a running job", result)
    bench.expect(bench.ask(peers, "cancel", hard).code == 0, "cancel")
    peers[0].process.send_signal(signal.SIGCONT)
    result = bench.ask(peers[:1], "result", hard, "--wait", new_client=True)
    bench.expect(result.code == 3 and result.answer.get("status") == "cancelled", "the woken peer", result)
    return easy.answer.get("job")


def a_cancel_races_the_end(bench, peers, instance):
    job = submit(bench, random.sample(peers, 2), "raced", instance)
    time.sleep(random.random() * 0.3)
    bench.ask(random.sample(peers, 1), "cancel", job)
    answers = [bench.ask([peer], "status", job, new_client=True).answer for peer in random.sample(peers, 4)]
    ranks = [{"cancelled": 1, "optimal": 2}.get(answer.get("status"), 0) for answer in answers]
    costs = [answer.get("cost") or math.inf for answer in answers]
    never_back = ranks[0] > 0 and ranks == sorted(ranks) and costs == sorted(costs, reverse=True)
    right = all(cost == instance.optimum for rank, cost in zip(ranks, costs) if rank == 2)
    bench.expect(never_back and right, "a cancel that races the end", (ranks, costs))


def a_lone_survivor(bench, pieces):
    peers, instance = bench.fleet("lone", "a,b,c", 2), instances.glued(pieces.hard[:3])
    time.sleep(2)
    job, survivor = submit(bench, peers, "lone", instance), random.choice(peers)
    first = bench.expect_status(
        [survivor],
        job,
        lambda answer: answer.get("cost") and answer["status"] != "queued",
        40,
        "a first tree",
    )
    bench.expect(first.get("status") == "running", "the kills come in mid-search", first)
    kill([peer for peer in peers if peer is not survivor], wipe=True)
    expect_refusal(bench, [survivor], job, "awaiting_second_site", 120, "a lone peer awaits a second site")
    kill([survivor])
    survivor.start(peers[:1])
    expect_refusal(bench, [survivor], job, "awaiting_second_site", 60, "and still does after a kill")
    empty = Peer(bench, "lone", "b" if survivor.site == "c" else "c").start([survivor])
    done = expect_proof(bench, [empty], job, instance, "an empty peer delivers", "--without-quorum", within=60)
    bench.expect(done.answer.get("acknowledged") == "without_quorum", "and says on whose word", done)
    expect_refusal(bench, [empty], job, "gridwise recover", 10, "but only to a client that asks")
    done = bench.ask([survivor], "recover")
    bench.expect(done.code == 0, "an operator recovers the fleet", done)
    expect_proof(bench, [empty], job, instance, "and then it delivers to all", within=60)
    done = bench.ask([empty, survivor], "submit", bench.put("next.stp", pieces.easy[0].text()), "--wait")
    bench.expect(done.proves(pieces.easy[0]), "the two take a new job", done)
    kill([survivor, empty])


def wipes_and_a_blackout(bench, pieces):
    peers, instance = bench.fleet("blackout", "a,b,c", 3), instances.glued(pieces.hard * 2)
    time.sleep(2)
    with ThreadPoolExecutor() as pool:
        file = bench.put("dark.stp", instance.text())
        waiting = pool.submit(bench.ask, peers, "submit", file, "--wait", timeout=150)
        time.sleep(2)
        for peer in [peers[0], *random.sample(peers[1:], 3)]:
            kill([peer], wipe=True)
            time.sleep(0.3)
        time.sleep(1)
        kill(peers)
        bench.expect(not waiting.done(), "the blackout comes in mid-search")
        time.sleep(4)
        for peer in peers:
            peer.start(peers[:1])
        done = waiting.result()
    bench.expect(done.proves(instance), "a wait outlives wipes and a blackout", done)
    listed = bench.ask(peers, "status")
    bench.expect(listed.stdout.count('"dark"') == 1, "it stays one job", listed)
    kill(peers)

    moved, job = [Peer(bench, "blackout", peer.site, peer.data) for peer in peers], done.answer.get("job")
    expect_proof(
        bench, [peer.start(moved[:1]) for peer in moved], job, instance, "the disks at new addresses"
    )
    for peer in moved:
        served = bench.expect_status([peer], job, has_status("optimal"), 20, "each moved peer serves it")
        bench.expect(
            served.get("cost") == served.get("lower_bound") == instance.optimum, "at its cost", served
        )
    stop(bench, moved)


def stop(bench, peers):
    told = time.monotonic()
    for peer in peers:
        peer.process.terminate()
    codes, seconds = [peer.process.wait(10) for peer in peers], time.monotonic() - told
    bench.expect(not any(codes) and seconds < 6, "a clean exit within 6 s of SIGTERM", (codes, seconds))


def a_new_token_one_peer_at_a_time(bench, _):
    peers = bench.fleet("token", "a,b,c", 2)
    job = bench.ask(peers, "submit", bench.put("endless.stp", "SYNTHETIC nodes=10000001 seed=1 pace_us=5000"))
    old = bench.put("old-client.toml", (bench.folder / "token/client.toml").read_text())
    token = re.search(r'token = "(\w+)"', (bench.folder / old).read_text())[1]
    for name in ("token/fleet.toml", "token/client.toml"):
        bench.put(name, (bench.folder / name).read_text().replace(token, token[::-1]))
    for peer in peers:
        bench.expect_code(
            [0], "the old token, before a restart", "status", "--client", old, "--peer", peer.api
        )
        stop(bench, [peer])
        bench.expect_status(
            [peer.start(peers)], job.answer.get("job"), has_status("running"), 20, "the new token"
        )
        bench.expect_code([4], "the old token, after it", "status", "--client", old, "--peer", peer.api)
    kill(peers)


def a_job_outlives_its_client_and_the_join_list(bench, pieces):
    peers, instance = bench.fleet("orphan", "a,b,c", 1), instances.glued(pieces.hard * 2)
    waited = bench.ask(peers, "submit", bench.put("orphan.stp", instance.text()), "--wait", timeout=5)
    bench.expect(waited.code == KILLED, "the client is killed in mid-search", waited)
    kill(peers)
    restarted = [peer.start(contacts=[]) for peer in peers]
    expect_proof(bench, restarted, "orphan", instance, "peers find each other from their disks", within=150)
    kill(peers)


def one_site(bench, pieces):
    peers, instance = bench.fleet("laptop", "home", 1), instances.glued(pieces.hard[:2])
    job = submit(bench, peers, "laptop", instance)
    kill(peers)
    expect_proof(bench, [peers[0].start(peers)], job, instance, "one peer, killed after its acknowledgement")
    bench.run("init", "short", "--sites", "a,b,c")
    peers.append(Peer(bench, "short", "a").start([]))
    refused = bench.ask(peers[1:], "submit", "laptop.stp")
    bench.expect(refused.code == 4, "one site of three acknowledges nothing", refused)
    kill(peers)


STORIES = [
    everyday_use,
    a_lone_survivor,
    wipes_and_a_blackout,
    a_new_token_one_peer_at_a_time,
    a_job_outlives_its_client_and_the_join_list,
    one_site,
]
