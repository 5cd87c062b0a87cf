"""Drives the binary as a user's script would, and counts what held."""

import itertools
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from decimal import Decimal

# The exit code of a command that ran out of time.
KILLED = -9


@dataclass
class Outcome:
    code: int
    stdout: str
    stderr: str
    seconds: float
    answers: list = field(default_factory=list)

    @property
    def answer(self):
        return self.answers[-1] if self.answers else {}

    def proves(self, instance):
        return self.code == 0 and is_right(self.answer, instance)

    def __str__(self):
        return f"exit code {self.code} after {self.seconds:.1f} s: {self.stdout[-250:]} {self.stderr[-350:]}"


def is_right(answer, instance):
    if instance.optimum is None:
        return answer.get("status") == "infeasible" and answer["cost"] is None
    if answer.get("status") != "optimal":
        return False
    paid = sum(cost for *_, cost in answer["edges"])
    return answer["cost"] == answer["lower_bound"] == paid == instance.optimum


class Bench:
    """A folder to work in, and a loopback address of its own, so that its ports are free."""

    def __init__(self, binary, folder):
        folder.mkdir()
        self.binary, self.folder = binary, folder
        self.host = f"127.{random.randint(2, 250)}.{random.randint(2, 250)}.1"
        self.nobody = f"{self.host}:9"
        self.ports = itertools.count(15000, 2)
        self.peers, self.held, self.failed = [], [], []

    def expect(self, holds, what, evidence=""):
        if holds:
            self.held.append(what)
        else:
            self.failed.append(f"{what}: {evidence}")

    def expect_code(self, codes, what, *arguments, **options):
        outcome = self.run(*arguments, **options)
        self.expect(outcome.code in codes, what, outcome)

    def put(self, name, content):
        (self.folder / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return name

    def run(self, *arguments, timeout=90, new_client=False):
        """A new client has no memory of the costs that it was told."""
        home = tempfile.mkdtemp(dir=self.folder) if new_client else str(self.folder)
        environment = os.environ | dict.fromkeys(["HOME", "XDG_CACHE_HOME", "XDG_STATE_HOME"], home)
        command, began = [self.binary, *map(str, arguments)], time.monotonic()
        try:
            done = subprocess.run(
                command, capture_output=True, text=True, timeout=timeout, env=environment, cwd=self.folder
            )
        except subprocess.TimeoutExpired:
            return Outcome(KILLED, "", "it timed out", timeout)
        outcome = Outcome(done.returncode, done.stdout, done.stderr, time.monotonic() - began)
        self.expect("panicked" not in done.stderr, f"{arguments} does not panic", outcome)
        if "--json" in arguments:
            try:
                outcome.answers = [json.loads(line, parse_float=Decimal) for line in done.stdout.splitlines()]
            except ValueError:
                self.expect(False, f"{arguments} prints only JSON", outcome)
        return outcome

    def ask(self, peers, *arguments, **options):
        """The first address that the client is given is always dead."""
        addresses = ",".join([self.nobody, *(peer.api for peer in peers)])
        client = f"{peers[0].keys}/client.toml"
        return self.run(*arguments, "--json", "--client", client, "--peer", addresses, **options)

    def expect_status(self, peers, job, wanted, seconds, what):
        deadline = time.monotonic() + seconds
        while not wanted((outcome := self.ask(peers, "status", job, new_client=True)).answer):
            if time.monotonic() > deadline:
                break
            time.sleep(0.3)
        self.expect(wanted(outcome.answer), what, outcome)
        return outcome.answer

    def fleet(self, keys, sites, peers_a_site, **variables):
        self.expect_code([0], "init", "init", keys, "--sites", sites)
        self.expect(
            (self.folder / keys / "fleet.toml").stat().st_mode & 0o777 == 0o600, "secrets are private"
        )
        peers = [Peer(self, keys, site) for _ in range(peers_a_site) for site in sites.split(",")]
        for peer in peers:
            peer.variables |= variables
        return [peer.start(peers[:1]) for peer in peers]

    def close(self):
        kill([peer for peer in self.peers if peer.process])
        panicked = [log.name for log in self.folder.glob("*.log") if "panicked" in log.read_text()]
        self.expect(not panicked, "no peer panics", panicked)


class Peer:
    def __init__(self, bench, keys, site, data=None):
        self.bench, self.keys, self.site, self.process = bench, keys, site, None
        port = next(bench.ports)
        self.listen, self.api = f"{bench.host}:{port}", f"{bench.host}:{port + 1}"
        self.data = data or bench.folder / f"data-{port}"
        self.machine, self.flags, self.variables = "fleet", [], {"GRIDWISE_ALLOW_SYNTHETIC": "1"}
        bench.peers.append(self)

    def command(self):
        place = ["--site", self.site, "--listen", self.listen, "--api", self.api, "--data", self.data]
        return ["peer", "--fleet", f"{self.keys}/{self.machine}.toml", *place, "--threads", "1", *self.flags]

    def start(self, contacts):
        bench = self.bench
        join = ["--join", ",".join([bench.nobody, *(peer.listen for peer in contacts)])] if contacts else []
        with open(f"{self.data}.log", "a") as log:
            command = [bench.binary, *self.command(), *join]
            environment = os.environ | self.variables
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, cwd=bench.folder, env=environment
            )
        return self


def kill(peers, wipe=False):
    for peer in peers:
        peer.process.kill()
    for peer in peers:
        peer.process.wait()
        if wipe:
            shutil.rmtree(peer.data)
