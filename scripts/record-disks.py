#!/usr/bin/env python3
"""Has a released build write the keys and disks of a small fleet, which every later release must open whole.

usage: scripts/record-disks.py BINARY crates/cli/tests/stored/VERSION.tar.zst [rivals]

The archive also holds `answers.json`: what that build last said of each job, and the ticket of the proved one.
With `rivals`, which needs a build up to 0.6, the disks hold different optimal trees of one job instead.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SITES = "abc"
HOST = "127.254.0.1"  # No test's fleet uses it.
HARD = str(Path(__file__).resolve().parent.parent / "examples/dense-core.stp")
PATH = "SECTION Graph\nNodes 3\nEdges 2\nE 1 2 5\nE 2 3 7\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF\n"
# `restarts` is a technique's name of 0.2, and 0.2 rounded this gap up where 0.3 rounds it down.
QUERY = "without=restarts&gap=0.0000019&assurance=certify"


class Fleet:
    def __init__(self, binary: str, home: Path) -> None:
        self.binary, self.home = binary, home
        subprocess.run([binary, "init", ".", "--sites", ",".join(SITES)], cwd=home, check=True)
        self.peers = [self.start(peer) for peer in range(len(SITES))]

    def start(self, peer: int) -> subprocess.Popen[bytes]:
        join = ",".join(f"{HOST}:{17000 + seed}" for seed in range(len(SITES)))
        flags = f"--fleet fleet.toml --site {SITES[peer]} --data data-{peer} --threads 1 --join {join}"
        addresses = f"--listen {HOST}:{17000 + peer} --api {HOST}:{18000 + peer}"
        return subprocess.Popen([self.binary, "peer", *f"{flags} {addresses}".split()], cwd=self.home)

    def ask(self, *words: str, peer: int = 0) -> Json:
        flags = ["--json", "--patience", "60", "--client", "client.toml", "--peer", f"{HOST}:{18000 + peer}"]
        done = subprocess.run([self.binary, *words, *flags], cwd=self.home, stdout=subprocess.PIPE, check=False)
        return dict(json.loads(done.stdout))

    def post(self, target: str, body: str = "") -> Json:
        token = tomllib.loads((self.home / "client.toml").read_text())["token"]
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(f"http://{HOST}:18000{target}", body.encode(), headers, method="POST")
        with urllib.request.urlopen(request) as reply:
            return dict(json.load(reply))

    def search(self, name: str) -> Json:
        """Submits a job, and returns once it has finished some subtrees."""
        (self.home / f"{name}.stp").write_text(Path(HARD).read_text())
        answer = self.ask("submit", f"{name}.stp")
        while answer["nodes"] < 20:
            time.sleep(0.05)
            answer = self.ask("status", answer["job"])
        assert answer["status"] == "running", answer
        return answer

    def run_alone(self, peers: list[int]) -> None:
        """Kills all, and runs just these for as long as a small job takes."""
        for peer in self.peers:
            peer.kill()
            peer.wait()
        self.peers = [self.start(peer) for peer in peers]
        time.sleep(20)

    def stop(self) -> None:
        for peer in self.peers:
            peer.terminate()
        for peer in self.peers:
            peer.wait()


def play(fleet: Fleet) -> Json:
    (fleet.home / "path.stp").write_text(PATH)
    forgotten = fleet.ask("submit", "path.stp", "--wait")
    fleet.ask("forget", forgotten["job"])
    ticket = fleet.post("/v1/tickets")["ticket"]
    proved = fleet.ask("result", fleet.post(f"/v1/jobs?ticket={ticket}&{QUERY}", PATH)["job"], "--wait")
    stopped = fleet.ask("cancel", fleet.search("stopped")["job"])["job"]
    time.sleep(3)  # For every peer to store its progress.
    answers = {"forgotten": forgotten, "proved": proved, "stopped": fleet.ask("result", stopped)}
    return {**answers, "running": fleet.search("running"), "ticket": ticket, "query": QUERY, "file": PATH}


def grid(seed: int, side: int = 30) -> str:
    """Every edge costs 1, so many trees are optimal."""
    edges = [(at, at + 1) for at in range(side * side) if (at + 1) % side]
    edges += [(at, at + side) for at in range(side * side - side)]
    terminals = random.Random(seed).sample(range(side * side), 90)
    lines = ["SECTION Graph", f"Nodes {side * side}", f"Edges {len(edges)}"]
    lines += [*(f"E {a + 1} {b + 1} 1" for a, b in edges), "END", "SECTION Terminals", f"Terminals {len(terminals)}"]
    return "\n".join([*lines, *(f"T {at + 1}" for at in terminals), "END", "EOF", ""])


def play_rivals(fleet: Fleet) -> Json:
    """One peer proves a job while the others are down, and then they do while it is."""
    for seed in range(10):
        (fleet.home / "grid.stp").write_text(grid(seed))
        job = fleet.ask("submit", "grid.stp")["job"]
        for peers in [0], [1, 2], [0, 1, 2]:
            fleet.run_alone(peers)
        answers = [fleet.ask("result", job, "--wait", peer=peer) for peer in range(len(SITES))]
        if any(answer["edges"] != answers[0]["edges"] for answer in answers):
            time.sleep(3)  # For every peer to store that it is acknowledged.
            return {"rivals": answers}
    raise SystemExit("all peers showed one tree")


def main(binary: str, archive: str, scene: str = "") -> None:
    with tempfile.TemporaryDirectory() as folder:
        home = Path(folder)
        fleet = Fleet(str(Path(binary).resolve()), home)
        try:
            (home / "answers.json").write_text(json.dumps(play_rivals(fleet) if scene == "rivals" else play(fleet)))
        finally:
            fleet.stop()
        names = sorted(path.name for path in home.iterdir() if path.suffix != ".stp")
        subprocess.run(["tar", "--zstd", "--numeric-owner", "-cf", archive, "-C", folder, *names], check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
