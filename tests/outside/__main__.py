"""The whole outside check of docs/reference/promises.md, with fresh seeds. `scripts/check-promises` runs it."""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import alone
import attacks
import countries
import instances
import on_fleets
import peaks
import plans
import rules
from harness import Bench

SCENARIOS = Path(__file__).parents[2] / "scenarios"
# Those beside scenarios/promises that the ordinary tests do not play, or that matter most.
ALSO = ["large-sites", "wide-sites", "wiped-while-catching-up", "old-disk", "lone-survivor", "sick-peers"]
COMMAND_LINE_PEERS = 30
# The history checker sees to it that a job stops at a limit only if it has one, and is rounded only if it asked.
ENDS = ("optimal", "optimal_rounded", "time_limit")


@dataclass
class Task:
    name: str
    peers: int
    needs_cores: bool
    action: object
    runs_alone: bool = False


class Check:
    def __init__(self, options):
        self.options, self.out = options, options.out.resolve()
        self.out.mkdir(parents=True, exist_ok=True)
        # A copy, so that a rebuild meanwhile does not change what is checked.
        self.binary = shutil.copy(options.binary, self.out)
        self.seeds = random.Random(options.seed)
        table = options.published
        self.pieces = instances.Pieces.published(table) if table else instances.Pieces.generated()
        self.totals, self.excused, self.failed = Counter(), Counter(), []
        self.turn = threading.Condition()
        self.running = []

    def note(self, name, failures, summary):
        with self.turn:
            self.failed += [name] if failures else []
            print("FAILED" if failures else "held  ", f"{name}: {summary}", *failures, sep=" ", flush=True)

    def report(self, name, *arguments):
        with open(self.out / f"{name}.log", "w") as log:
            command = [self.binary, *map(str, arguments), "--json"]
            done = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True)
        (self.out / f"{name}.json").write_text(done.stdout)
        report = json.loads(done.stdout.splitlines()[-1]) if done.stdout else {}
        failures = [f"\n    {broken}" for broken in report.get("promises_broken", ["there is no report"])]
        return report, failures + (
            [f"\n    exit code {done.returncode}: see {log.name}"] if done.returncode else []
        )

    def play_after_control(self, scenario, seed):
        """These crash at once, so the same jobs first run with no faults, to show the pace to come back to."""
        control = scenario.with_stem(f"{scenario.stem}-control")
        control.write_text(scenario.read_text().partition("[[faults]]")[0])
        self.play(control, seed)
        self.play(scenario, seed, "--control", self.out / control.stem)

    def play(self, scenario, seed, *flags):
        name = scenario.stem
        report, failures = self.report(
            name, "lab", "run", scenario, "--seed", seed, "--out", self.out / name, *flags
        )
        failures += [
            f"\n    {job['name']} has not ended"
            for job in report.get("jobs", [])
            if job["status"] not in ENDS and not report["expected_failures"]
        ]
        counts = {key: report.get(key, 0) for key in ("peers", "deaths", "load_jobs")}
        counts["cases"] = sum(report.get("checked", {}).values())
        with self.turn:
            self.totals.update(counts)
            self.excused.update(report.get("excused", {}))
        seconds = [round(report.get(key) or 0) for key in ("seconds", "throughput_recovery_seconds_max")]
        summary = (
            f"seed {seed}, {counts}, excused {report.get('excused')}, {seconds[0]} s, recovery {seconds[1]} s"
        )
        summary += "".join(f"\n    expected: {failure}" for failure in report.get("expected_failures", []))
        self.note(name, failures, summary)

    def simulate(self, seed):
        flags = ["--seed", seed, "--runs", self.options.runs, "--threads", self.options.threads]
        _, failures = self.report("sim", "sim", *flags)
        self.note("sim", failures, f"{self.options.runs} seeds from {seed}")

    def tell_stories(self, name, in_turn, together):
        bench = Bench(self.binary, self.out / name)

        def tell(story):
            try:
                story(bench, self.pieces)
            except Exception:
                bench.expect(False, story.__name__, traceback.format_exc())

        try:
            for story in in_turn:
                tell(story)
            with ThreadPoolExecutor(len(together) or 1) as pool:
                pool.map(tell, together)
        finally:
            bench.close()
        self.note(name, [f"\n    {failure}" for failure in bench.failed], f"{len(bench.held)} checks held")

    def with_real_instances(self, template):
        """Writes the instances that a template names beside a copy of it, which has their optima."""
        text = template.read_text()
        for name, pieces in (("hard", self.pieces.hard * 2), ("tied", self.pieces.tied)):
            instance = instances.glued(pieces)
            (self.out / f"{template.stem}-{name}.stp").write_text(instance.text())
            text = text.replace(f'"@{name}"', f'"{template.stem}-{name}.stp"\noptimum = {instance.optimum}')
        for name, instance in (("cube", instances.hypercube(11)), ("uneven", instances.uneven_hypercube(11))):
            (self.out / f"{template.stem}-{name}.stp").write_text(instance.text())
            text = text.replace(f'"@{name}"', f'"{template.stem}-{name}.stp"')
        (self.out / template.name).write_text(text)
        return self.out / template.name

    def tasks(self):
        for path in sorted(SCENARIOS.glob("promises/*.toml")) + [SCENARIOS / f"{name}.toml" for name in ALSO]:
            is_real = '"@' in path.read_text()
            scenario = self.with_real_instances(path) if is_real else path
            fleet = tomllib.loads(scenario.read_text()).get("fleet", {})
            peers = fleet.get("sites", 3) * fleet.get("peers_per_site", 3)
            play = self.play_after_control if is_real else self.play
            yield Task(path.stem, peers, is_real, partial(play, scenario, self.seeds.randrange(1 << 31)), is_real)
        fleets = on_fleets.STORIES + plans.STORIES + rules.STORIES
        for name, *stories in [("command-line", alone.STORIES, fleets), ("attacks", [], attacks.STORIES)]:
            yield Task(name, COMMAND_LINE_PEERS, True, partial(self.tell_stories, name, *stories))
        for name, stories in [("countries", countries.STORIES), ("peaks", peaks.STORIES)]:
            yield Task(name, 6, True, partial(self.tell_stories, name, stories, []), True)
        yield Task("sim", 0, True, partial(self.simulate, self.seeds.randrange(1 << 31)))

    def fits(self, task):
        """The pace of a real search shows the fleet's health only if nothing else competes for the cores."""
        peers = sum(other.peers for other in [task, *self.running])
        competes = any(
            task.runs_alone or other.runs_alone or (task.needs_cores and other.needs_cores)
            for other in self.running
        )
        return not self.running or (peers <= self.options.peers and not competes)

    def run(self):
        only, skip = self.options.only, self.options.skip
        waiting = [
            task for task in self.tasks() if task.name in (only or [task.name]) and task.name not in skip
        ]
        if not waiting:
            sys.exit("there is nothing of that name to check")
        waiting.sort(key=lambda task: (not task.runs_alone, not task.needs_cores, -task.peers))
        started = []
        with ThreadPoolExecutor(len(waiting)) as pool, self.turn:
            while waiting or self.running:
                if task := next(filter(self.fits, waiting), None):
                    waiting.remove(task)
                    self.running.append(task)
                    started.append(pool.submit(self.perform, task))
                else:
                    self.turn.wait()
        Path(self.binary).unlink()
        for future in started:
            future.result()

    def perform(self, task):
        try:
            task.action()
        finally:
            with self.turn:
                self.running.remove(task)
                self.turn.notify()


def main():
    parser = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__)
    add = parser.add_argument
    add("only", nargs="*", help="scenarios, `command-line`, `attacks`, `countries`, `peaks` or `sim` (default: all)")
    add("--skip", action="append", default=[], metavar="NAME", help="leave one of them out")
    add("--binary", type=Path, required=True)
    add("--out", type=Path, help="an empty folder for the records (default: a new temporary one)")
    add("--seed", type=int, default=random.randrange(1 << 31), help="default: a fresh one")
    add("--peers", type=int, default=150, help="how many may run at once (default: 150)")
    add("--runs", type=int, default=100_000, help="of the simulator (default: 100000)")
    add("--threads", type=int, default=os.cpu_count(), help="for the simulator (default: every core)")
    add(
        "--published",
        type=Path,
        metavar="TABLE.csv",
        help="take the real instances from SteinLib, by this table",
    )
    options = parser.parse_args()
    options.out = options.out or Path(tempfile.mkdtemp(prefix="gridwise-promises-"))
    print(f"seed {options.seed}, recording in {options.out}", flush=True)
    random.seed(options.seed)
    check, began = Check(options), time.monotonic()
    check.run()
    print(f"{dict(check.totals)}, excused {dict(check.excused)}, in {time.monotonic() - began:.0f} s")
    sys.exit(f"FAILED: {', '.join(check.failed)}" if check.failed else 0)


main()
