#!/usr/bin/env python3
"""Holds `gridwise solve` on random maps with protected sites against a flow model that HiGHS solves.

usage: fuzz-rings.py GRIDWISE FIRST_SEED COUNT [TOWNS]

It needs `highspy`. The model shares nothing with the solver's: each site draws a flow of its own, of two units if it
is protected, and an edge carries one unit, or two if it is a bridge of the map or a drop.
"""

import importlib
import json
import math
import random
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Map:
    size: int
    edges: list[tuple[int, int, int]] = field(default_factory=list)
    roots: list[int] = field(default_factory=list)
    # `None` for a site that must be served.
    prizes: dict[int, int | None] = field(default_factory=dict)
    groups: set[int] = field(default_factory=set)
    protected: set[int] = field(default_factory=set)

    def file(self) -> str:
        sites = [f"T {site + 1}" if prize is None else f"TP {site + 1} {prize}" for site, prize in self.prizes.items()]
        sections = [
            ["Graph", f"Nodes {self.size}", f"Edges {len(self.edges)}", *(f"E {a + 1} {b + 1} {cost}" for a, b, cost in self.edges)],
            ["Terminals", f"Terminals {len(sites)}", *sites, *(f"RootP {root + 1}" for root in self.roots)],
            ["Groups", f"Groups {len(self.groups)}", *(f"G {site + 1}" for site in self.groups)],
            ["Protection", *(f"P {site + 1}" for site in self.protected)],
        ]
        return "".join("SECTION " + "\n".join(lines) + "\nEND\n" for lines in sections) + "EOF\n"

    def reached(self, without: int | None) -> set[int]:
        lines = [{a, b} for edge, (a, b, _) in enumerate(self.edges) if edge != without and not {a, b} & self.groups]
        found = set(self.roots or [0])
        while more := [line for line in lines if len(line & found) == 1]:
            found.update(*more)
        return found


def invent(seed: int, towns: int) -> Map:
    rng = random.Random(seed)
    points = [(rng.random(), rng.random()) for _ in range(towns)]
    own = Map(towns, roots=list(range(rng.choice([0, 1, 1, 3]))))
    unit, free, optional, share = rng.choice([20, 1000, 10**6]), rng.choice([0, 0.15]), rng.choice([0, 0.4]), rng.choice([0.1, 0.4, 1])
    pairs = set()
    for town in range(1, towns):
        near = sorted(range(towns), key=lambda other: math.dist(points[town], points[other]))[1:]
        pairs |= {(min(town, other), max(town, other)) for other in [next(o for o in near if o < town), *near[: rng.randint(1, 4)]]}
    for a, b in sorted(pairs) + rng.sample(sorted(pairs), 2):
        own.edges.append((a, b, 0 if rng.random() < free else round(unit * math.dist(points[a], points[b]) * rng.uniform(1, 2))))
    sites = [town for town in range(len(own.roots), towns) if rng.random() < 0.6]
    for _ in range(rng.choice([0, towns // 4])):
        own.edges += [(own.size, tap, rng.randint(0, unit // 10)) for tap in rng.choice(own.edges[: len(pairs)])[:2]]
        own.groups.add(own.size)
        sites.append(own.size)
        own.size += 1
    own.prizes = {site: rng.randint(0, unit // 3) if rng.random() < optional else None for site in sites}
    own.protected = {site for site in sites if rng.random() < share}
    first = len(own.roots)
    own.prizes[first] = None
    own.protected.add(first)
    return own


def optimum(own: Map) -> int:
    model = importlib.import_module("highspy").Highs()
    model.silent()
    for name, value in [("mip_rel_gap", 0.0), ("threads", 1)]:
        model.setOptionValue(name, value)
    laid = [model.addBinary(obj=cost) for _, _, cost in own.edges]
    whole = own.reached(None)
    widths = [2 if {a, b} & own.groups or own.reached(edge) != whole else 1 for edge, (a, b, _) in enumerate(own.edges)]
    roots, forgone = own.roots or [0], 0
    for site, prize in own.prizes.items():
        served = model.addIntegral(lb=int(prize is None), ub=1, obj=-(prize or 0))
        forgone += prize or 0
        touching = [laid[edge] for edge, (a, b, _) in enumerate(own.edges) if site in (a, b)]
        model.addConstrs([sum(touching) <= served] if site in own.groups else [edge <= served for edge in touching])
        units = 2 if site in own.protected else 1
        balance = {vertex: 0 * served for vertex in range(own.size)}
        for edge, (a, b, _) in enumerate(own.edges):
            if not {a, b} & (own.groups - {site}):
                there, back = model.addVariable(), model.addVariable()
                model.addConstr(there + back <= min(units, widths[edge]) * laid[edge])
                balance[a], balance[b] = balance[a] + back - there, balance[b] + there - back
        model.addConstrs(flow == (units if vertex == site else 0) * served for vertex, flow in balance.items() if vertex not in roots)
    model.run()
    return round(float(model.getObjectiveValue())) + forgone


def main(binary: str, first: int, count: int, towns: int = 40) -> int:
    wrong, nodes, seconds = 0, 0, [0.0, 0.0]
    with tempfile.TemporaryDirectory() as folder:
        file, answer_file, proof = (str(Path(folder, name)) for name in ["map.stp", "answer.json", "proof"])
        for seed in range(first, first + count):
            own = invent(seed, towns)
            Path(file).write_text(own.file())
            flags = ["--json", "--no-save", "--threads", str(1 + seed % 2), "--time-limit", "60", "--certificate", proof]
            solved = subprocess.run([binary, "solve", file, *flags], capture_output=True, text=True, check=False)
            Path(answer_file).write_text(solved.stdout)
            checked = subprocess.run([binary, "check", file, answer_file, "--certificate", proof], capture_output=True, text=True, check=False)
            answer, started = json.loads(solved.stdout or "{}"), time.monotonic()
            expected = optimum(own)
            seconds = [seconds[0] + answer.get("seconds", 0), seconds[1] + time.monotonic() - started]
            nodes += answer.get("nodes", 0)
            if (answer.get("status"), answer.get("cost"), checked.returncode) != ("optimal", expected, 0):
                wrong += 1
                print(f"seed {seed}: {answer.get('status')} {answer.get('cost')}, not {expected}. {solved.stderr[-200:]} {checked.stderr}", flush=True)
    print(f"{wrong} of {count} are wrong. Gridwise took {seconds[0]:.1f} s and {nodes} nodes, and HiGHS {seconds[1]:.1f} s.")
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], *map(int, sys.argv[2:])))
