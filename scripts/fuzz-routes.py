#!/usr/bin/env python3
"""Holds `gridwise solve` on random maps with a longest route against a flow model that HiGHS solves.

usage: fuzz-routes.py GRIDWISE FIRST_SEED COUNT [CORNERS]

It needs `highspy`. The model shares nothing with the solver's: each site draws a flow of its own along laid arcs, and
that flow's length is limited. Every other map is divided into districts.
"""

import importlib
import json
import math
import os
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
    roots: list[int]
    # Its ends, its cost and its length.
    edges: list[tuple[int, int, int, int]] = field(default_factory=list)
    # `None` for a site that must be served.
    prizes: dict[int, int | None] = field(default_factory=dict)
    groups: set[int] = field(default_factory=set)
    limits: dict[int, int] = field(default_factory=dict)

    def file(self) -> str:
        sites = [f"T {site + 1}" if prize is None else f"TP {site + 1} {prize}" for site, prize in self.prizes.items()]
        sections = [
            ["Graph", f"Nodes {self.size}", f"Edges {len(self.edges)}", *(f"E {a + 1} {b + 1} {cost}" for a, b, cost, _ in self.edges)],
            ["Terminals", f"Terminals {len(sites)}", *sites, *(f"RootP {root + 1}" for root in self.roots)],
            ["Groups", f"Groups {len(self.groups)}", *(f"G {site + 1}" for site in self.groups)],
            ["Routes", "Limit 1", *(f"L {edge[3]}" for edge in self.edges), *(f"A {site + 1} {most}" for site, most in self.limits.items())],
        ]
        return "".join("SECTION " + "\n".join(lines) + "\nEND\n" for lines in sections) + "EOF\n"

    def arcs(self) -> list[tuple[int, int, int, int]]:
        both = self.edges + [(b, a, cost, length) for a, b, cost, length in self.edges]
        return [arc for arc in both if arc[0] not in self.groups and arc[1] not in self.roots]

    def shortest(self) -> dict[int, int]:
        routes, arcs = dict.fromkeys(self.roots, 0), self.arcs()
        while shorter := [(routes[a] + length, b) for a, b, _, length in arcs if a in routes and routes[a] + length < routes.get(b, math.inf)]:
            routes.update((vertex, route) for route, vertex in sorted(shorter, reverse=True))
        return routes


def invent(seed: int, corners: int) -> Map:
    rng = random.Random(seed)
    points = [(rng.random(), rng.random()) for _ in range(corners)]
    own = Map(corners, roots=list(range(rng.choice([1, 2, 3, 5]))))
    unit, free, optional = rng.choice([0.05, 1, 1000]), rng.choice([0, 0.15]), rng.choice([0, 0.4])
    pairs = set()
    for corner in range(1, corners):
        near = sorted(range(corners), key=lambda other: math.dist(points[corner], points[other]))[1:]
        pairs |= {(min(corner, other), max(corner, other)) for other in [next(o for o in near if o < corner), *near[: rng.randint(1, 4)]]}
    for a, b in sorted(pairs) + rng.sample(sorted(pairs), 2):
        feet = list(range(own.size, own.size + rng.choice([0, 0, 1, 2])))
        own.size += len(feet)
        rate, length = 0 if rng.random() < free else unit * rng.uniform(1, 3), 1000 * math.dist(points[a], points[b]) / (len(feet) + 1)
        own.edges += [(tail, head, round(rate * length), round(length)) for tail, head in zip([a, *feet], [*feet, b], strict=True)]
    sites, streets = [corner for corner in range(len(own.roots), corners) if rng.random() < 0.5], len(own.edges)
    for _ in range(rng.choice([0, corners // 3])):
        first = rng.randrange(streets - 2)
        own.edges += [(own.size, edge[1], round(unit * rng.randint(0, 100)), rng.randint(0, 30)) for edge in own.edges[first : first + 3]]
        own.groups.add(own.size)
        sites.append(own.size)
        own.size += 1
    own.prizes = {site: round(unit * rng.randint(0, 400)) if rng.random() < optional else None for site in sites}
    shortest = own.shortest()
    usual = round(max(shortest.values()) * rng.uniform(0.7, 1.2))
    own.limits = {site: usual if own.prizes[site] is not None and site in own.groups else max(usual, shortest[site] * 11 // 10) for site in sites}
    return own


def optimum(own: Map) -> int:
    model = importlib.import_module("highspy").Highs()
    model.silent()
    for name, value in [("mip_rel_gap", 0.0), ("threads", 1)]:
        model.setOptionValue(name, value)
    arcs = own.arcs()
    laid = [model.addBinary(obj=cost) for _, _, cost, _ in arcs]
    entered = {vertex: [laid[at] for at, arc in enumerate(arcs) if arc[1] == vertex] for vertex in range(own.size)}
    model.addConstrs(sum(ways) <= 1 for ways in entered.values() if ways)
    for site, prize in own.prizes.items():
        served = model.addIntegral(lb=int(prize is None), ub=1, obj=-(prize or 0))
        model.addConstr(sum(entered[site]) == served)
        balance, route = {vertex: 0 * served for vertex in range(own.size)}, 0 * served
        for (a, b, _, length), arc in zip(arcs, laid, strict=True):
            if b == site or b not in own.groups:
                flow = model.addVariable()
                model.addConstr(flow <= arc)
                balance[a], balance[b], route = balance[a] - flow, balance[b] + flow, route + length * flow
        model.addConstr(route <= own.limits[site] * served)
        model.addConstrs(flow == int(vertex == site) * served for vertex, flow in balance.items() if vertex not in own.roots)
    model.run()
    return round(float(model.getObjectiveValue())) + sum(prize or 0 for prize in own.prizes.values())


def main(binary: str, first: int, count: int, corners: int = 40) -> int:
    wrong, nodes, seconds = 0, 0, [0.0, 0.0]
    with tempfile.TemporaryDirectory() as folder:
        file, answer_file, proof = (str(Path(folder, name)) for name in ["map.stp", "answer.json", "proof"])
        for seed in range(first, first + count):
            own = invent(seed, corners)
            Path(file).write_text(own.file())
            flags = ["--json", "--no-save", "--threads", str(1 + seed // 2 % 2), "--time-limit", "60", "--certificate", proof]
            environment = os.environ | ({"GRIDWISE_TEST_DISTRICTS": str(corners)} if seed % 2 else {})
            solved = subprocess.run([binary, "solve", file, *flags], capture_output=True, text=True, check=False, env=environment)
            Path(answer_file).write_text(solved.stdout)
            checked = subprocess.run([binary, "check", file, answer_file, "--certificate", proof], capture_output=True, text=True, check=False)
            answer, started = json.loads(solved.stdout or "{}"), time.monotonic()
            expected = optimum(own)
            seconds = [seconds[0] + answer.get("seconds", 0), seconds[1] + time.monotonic() - started]
            nodes += answer.get("nodes", 0)
            if (answer.get("status"), answer.get("cost"), checked.returncode) != ("optimal", expected, 0) or "is a bug" in solved.stderr:
                wrong += 1
                print(f"seed {seed}: {answer.get('status')} {answer.get('cost')}, not {expected}. {solved.stderr[-200:]} {checked.stderr}", flush=True)
    print(f"{wrong} of {count} are wrong. Gridwise took {seconds[0]:.1f} s and {nodes} nodes, and HiGHS {seconds[1]:.1f} s.")
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], *map(int, sys.argv[2:])))
