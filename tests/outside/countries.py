"""A large job in pieces, on a fleet that loses the data centre which took it, and then its busiest peer twice.

The fleet gets the pieces. The judge, which is that of `plans.py`, reads the same instance as text.
"""

import math
import random
import subprocess
import sys
import time
from decimal import Decimal
from pathlib import Path

import plans
from harness import kill
from rules import Ruled

# A job is large from 512 MiB to read, which is about 350,000 of these. Its trees then travel as patches.
PREMISES = 400_000
FILES = [f"--roads={part}-roads.geojson --sites={part}-sites.csv" for part in ("north", "south")]
FILES = [*" ".join(FILES).split(), "--exchanges=exchanges.csv", "--tariffs=tariffs.csv"]


class Country(Ruled):
    """A plan is a forest, so one walk measures its routes."""

    share_of_reads_with_edges = 0.002

    def routes(self, edges):
        near, found = {}, dict.fromkeys(self.roots, 0)
        for edge in edges:
            for tail, head in edge[:2], edge[1::-1]:
                near.setdefault(tail, []).append((head, self.lengths.get(edge, 0)))
        waiting = list(found)
        while waiting:
            for head, length in near.get(tail := waiting.pop(), []):
                if found[tail] + length < found.get(head, math.inf):
                    found[head] = found[tail] + length
                    waiting.append(head)
        return found


def country(bench, name, gap, *flags):
    script, seed = Path(__file__).parents[2] / "scripts/provinces.py", random.randrange(1 << 31)
    subprocess.run([sys.executable, script, bench.folder, str(seed), str(PREMISES)], check=True)
    return imported(bench, Country, name, gap, *FILES, *flags)


def imported(bench, kind, name, gap, *flags):
    """Its optimum lies between the bound and the plan of a `solve` on the text."""
    for form in "stp", "pieces":
        bench.expect_code([0], f"import {name}", "import", *flags, "--format", form, "-o", f"{name}.{form}")
    request = kind(name, (bench.folder / f"{name}.stp").read_text())
    request.content, request.gap = (bench.folder / f"{name}.pieces").read_bytes(), Decimal(gap)
    limit = ["--time-limit", 10] * bool(request.time_limit)
    alone = bench.run("solve", f"{name}.stp", "--gap", gap, *limit, "--json", timeout=600).answer
    request.least, request.most = alone["lower_bound"], request.price(alone["edges"])
    bench.expect(request.most == alone["cost"], f"`solve` has a plan of {name}", request.most)
    return request


def busiest(peers):
    """It is the planner, or one that runs its tasks."""
    ticks = lambda peer: int(Path(f"/proc/{peer.process.pid}/stat").read_text().rpartition(")")[2].split()[11])
    before = [ticks(peer) for peer in peers]
    time.sleep(3)
    return max(zip(peers, before, strict=True), key=lambda own: ticks(own[0]) - own[1])[0]


def losses(peers, request):
    deadline = time.monotonic() + 300
    while not request.taken_by and time.monotonic() < deadline:
        time.sleep(0.01)
    lost = [peer for peer in peers if peer.site == request.taken_by.site]
    kill(lost, wipe=True)
    left = [peer for peer in peers if peer not in lost]
    for _ in range(2):
        time.sleep(random.uniform(5, 15))
        kill([victim := busiest(left)])
        time.sleep(2)
        victim.start(peers)
    for peer in lost:
        peer.start(peers)


def through_losses(bench, request):
    peers = bench.fleet(request.name, "a,b,c", 2)
    plans.play(bench, peers, [request], lambda: losses(peers, request), 600)
    kill(peers)


def areas_of_a_country_through_losses(bench, _):
    through_losses(bench, country(bench, "plain", "0.0001"))


def routes_of_a_country_through_losses(bench, _):
    through_losses(bench, country(bench, "ruled", "0.02", "--max-route", 20000, "--too-far", "serve"))


STORIES = [areas_of_a_country_through_losses, routes_of_a_country_through_losses]
