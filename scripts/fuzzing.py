"""What `fuzz-routes.py` and `fuzz-rings.py` share: a random map, and the loop that holds `gridwise solve` against HiGHS."""

import importlib
import json
import math
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Map:
    size: int
    roots: list[int]
    # Its ends, its cost, and anything that a rule adds.
    edges: list[tuple[int, ...]] = field(default_factory=list)
    # `None` for a site that must be served.
    prizes: dict[int, int | None] = field(default_factory=dict)
    groups: set[int] = field(default_factory=set)

    def file(self, rule: list[str]) -> str:
        sites = [f"T {site + 1}" if prize is None else f"TP {site + 1} {prize}" for site, prize in self.prizes.items()]
        sections = [
            ["Graph", f"Nodes {self.size}", f"Edges {len(self.edges)}", *(f"E {a + 1} {b + 1} {cost}" for a, b, cost, *_ in self.edges)],
            ["Terminals", f"Terminals {len(sites)}", *sites, *(f"RootP {root + 1}" for root in self.roots)],
            ["Groups", f"Groups {len(self.groups)}", *(f"G {site + 1}" for site in self.groups)],
            rule,
        ]
        return "".join("SECTION " + "\n".join(lines) + "\nEND\n" for lines in sections) + "EOF\n"


@dataclass
class Case:
    seed: int
    file: str
    optimum: Callable[[], int]
    threads: int
    environment: dict[str, str] = field(default_factory=dict)


def neighbours(points: list[tuple[float, float]], rng: random.Random) -> list[tuple[int, int]]:
    """Pairs of near points that join them all. The last two are there twice."""
    pairs = set()
    for own in range(1, len(points)):
        near = sorted(range(len(points)), key=lambda other: math.dist(points[own], points[other]))[1:]
        pairs |= {(min(own, other), max(own, other)) for other in [next(o for o in near if o < own), *near[: rng.randint(1, 4)]]}
    return sorted(pairs) + rng.sample(sorted(pairs), 2)


def exact_model() -> Any:
    model = importlib.import_module("highspy").Highs()
    model.silent()
    for name, value in [("mip_rel_gap", 0.0), ("threads", 1)]:
        model.setOptionValue(name, value)
    return model


def hold(binary: str, cases: Iterable[Case]) -> int:
    """Prints each case whose answer or certificate is wrong. Returns an exit status."""
    count, wrong, nodes, seconds = 0, 0, 0, [0.0, 0.0]
    with tempfile.TemporaryDirectory() as folder:
        file, answer_file, proof = (str(Path(folder, name)) for name in ["map.stp", "answer.json", "proof"])
        for case in cases:
            Path(file).write_text(case.file)
            flags = ["--json", "--no-save", "--threads", str(case.threads), "--time-limit", "60", "--certificate", proof]
            solved = subprocess.run([binary, "solve", file, *flags], capture_output=True, text=True, check=False, env=os.environ | case.environment)
            Path(answer_file).write_text(solved.stdout)
            checked = subprocess.run([binary, "check", file, answer_file, "--certificate", proof], capture_output=True, text=True, check=False)
            answer, started = json.loads(solved.stdout or "{}"), time.monotonic()
            expected = case.optimum()
            seconds = [seconds[0] + answer.get("seconds", 0), seconds[1] + time.monotonic() - started]
            count, nodes = count + 1, nodes + answer.get("nodes", 0)
            if (answer.get("status"), answer.get("cost"), checked.returncode) != ("optimal", expected, 0) or "is a bug" in solved.stderr:
                wrong += 1
                print(f"seed {case.seed}: {answer.get('status')} {answer.get('cost')}, not {expected}. {solved.stderr[-200:]} {checked.stderr}", flush=True)
    print(f"{wrong} of {count} are wrong. Gridwise took {seconds[0]:.1f} s and {nodes} nodes, and HiGHS {seconds[1]:.1f} s.")
    return int(wrong > 0)
