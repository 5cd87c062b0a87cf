"""A country and a town for each rule at once, on a fleet that loses a data centre, or all but one peer, as they run."""

import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import plans
from countries import Country, busiest, country, imported
from harness import kill
from rules import ruled_request

ROOT = Path(__file__).parents[2]
PLACES = ["50.0045,11.0085", "50.002,11.002", "50.007,11.012"]


class Town(Country):
    """It must run through the loss, so one that `solve` proves in ten seconds is drawn again."""

    share_of_reads_with_edges, time_limit = 0.01, 120


def towns(bench):
    (folder := bench.folder / "town").mkdir(exist_ok=True)
    seed = random.randrange(1 << 31)
    subprocess.run([sys.executable, ROOT / "scripts/streets.py", folder, str(seed), "3000"], check=True)
    streets = ["--roads=town/roads.geojson", "--sites=town/sites.csv", "--tariffs=town/tariffs.csv"]

    def exchanges(column, value):
        rows = [f"x{at},{place},{value}\n" for at, place in enumerate(PLACES)]
        return "--exchanges=" + bench.put(f"{column}.csv", f"id,lat,lon,{column}\n" + "".join(rows))

    head, *rows = (ROOT / "examples/germany/towns.csv").read_text().splitlines()
    sheet = [f"{head},protect", *(f"{row},{at % 2}" for at, row in enumerate(random.sample(rows, 1000))), ""]
    backbone = ["--towns", bench.put("towns.csv", "\n".join(sheet)), "--price-per-km=30000"]
    limit = ["--max-route=1800", "--too-far=serve"]
    requests = [
        imported(bench, Town, "capacities", "0", *streets, exchanges("capacity", 1200)),
        imported(bench, Town, "openings", "0", *streets, exchanges("opening_cost", 20000), *limit),
        imported(bench, Town, "rings", "0", *backbone),
    ]
    return requests if all(request.least < request.most for request in requests) else towns(bench)


def through(bench, name, loss, *flags):
    requests = [country(bench, name, "0.02" if flags else "0.0001", *flags), *towns(bench)]
    peers, may_submit = bench.fleet(name, "a,b,c", 2), threading.Event()

    def faults():
        may_submit.set()
        deadline = time.monotonic() + 300
        while not all(request.job for request in requests) and time.monotonic() < deadline:
            time.sleep(0.01)
        try:
            loss(bench, peers, may_submit, requests)
        finally:
            may_submit.set()
        time.sleep(10)

    plans.play(bench, peers, requests, faults, 600, lambda name: may_submit.wait() and ruled_request(name))
    kill(peers)


def busiest_data_centre(bench, peers, _, requests):
    site = busiest(peers).site
    expect_running(bench, peers, requests)
    kill(lost := [peer for peer in peers if peer.site == site], wipe=True)
    # The other two must finish the country by themselves.
    has_ended = lambda answer: answer.get("status") in ("optimal", "time_limit")
    bench.expect_status(peers, requests[0].job, has_ended, 400, "it ends")
    for peer in lost:
        peer.start(peers)


def all_but_one(bench, peers, may_submit, requests):
    # A new job may be on only two disks.
    may_submit.clear()
    time.sleep(10)
    planner = busiest(peers)
    survivor = random.choice([peer for peer in peers if peer is not planner])
    expect_running(bench, peers, requests)
    kill(lost := [peer for peer in peers if peer is not survivor], wipe=True)
    time.sleep(15)
    lost.sort(key=lambda peer: peer.site == survivor.site)
    lost[0].start([survivor])
    time.sleep(10)
    recovery = bench.ask([survivor], "recover", "--patience", 60)
    bench.expect(recovery.code == 0, "recover", recovery)
    for peer in lost[1:]:
        peer.start(peers)


def expect_running(bench, peers, requests):
    for request in requests:
        answer = bench.ask(peers, "status", request.job, "--patience", 60).answer
        bench.expect(answer.get("status") in ("queued", "running"), "the loss comes in time", request.name)


def a_data_centre_is_lost_at_the_peak(bench, _):
    through(bench, "peak", busiest_data_centre)


def one_peer_survives_the_peak(bench, _):
    through(bench, "lone", all_but_one, "--max-route", 20000, "--too-far", "serve")


STORIES = [a_data_centre_is_lost_at_the_peak, one_peer_survives_the_peak]
