#!/usr/bin/env python3
"""Holds `gridwise solve` on random maps with protected sites against a flow model that HiGHS solves.

usage: fuzz-rings.py GRIDWISE FIRST_SEED COUNT [TOWNS]

It needs `highspy`. The model shares nothing with the solver's: each site draws a flow of its own, of two units if it
is protected, and an edge carries one unit, or two if it is a bridge of the map or a drop.
"""

import math
import random
import sys
from dataclasses import dataclass, field

import fuzzing


@dataclass
class Map(fuzzing.Map):
    protected: set[int] = field(default_factory=set)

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
    pairs = fuzzing.neighbours(points, rng)
    for a, b in pairs:
        own.edges.append((a, b, 0 if rng.random() < free else round(unit * math.dist(points[a], points[b]) * rng.uniform(1, 2))))
    sites = [town for town in range(len(own.roots), towns) if rng.random() < 0.6]
    for _ in range(rng.choice([0, towns // 4])):
        own.edges += [(own.size, tap, rng.randint(0, unit // 10)) for tap in rng.choice(own.edges[: len(pairs) - 2])[:2]]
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
    model = fuzzing.exact_model()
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


def case(seed: int, towns: int) -> fuzzing.Case:
    own = invent(seed, towns)
    return fuzzing.Case(seed, own.file(["Protection", *(f"P {site + 1}" for site in own.protected)]), lambda: optimum(own), 1 + seed % 2)


def main(binary: str, first: int, count: int, towns: int = 40) -> int:
    return fuzzing.hold(binary, (case(seed, towns) for seed in range(first, first + count)))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], *map(int, sys.argv[2:])))
