#!/usr/bin/env python3
"""Holds `gridwise solve` on random maps with a longest route against a flow model that HiGHS solves.

usage: fuzz-routes.py GRIDWISE FIRST_SEED COUNT [CORNERS]

It needs `highspy`. The model shares nothing with the solver's: each site draws a flow of its own along laid arcs, and
that flow's length is limited. Every other map is divided into districts.
"""

import math
import random
import sys
from dataclasses import dataclass, field

import fuzzing


@dataclass
class Map(fuzzing.Map):
    limits: dict[int, int] = field(default_factory=dict)

    def arcs(self) -> list[tuple[int, ...]]:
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
    for a, b in fuzzing.neighbours(points, rng):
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
    model = fuzzing.exact_model()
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


def case(seed: int, corners: int) -> fuzzing.Case:
    own = invent(seed, corners)
    rule = ["Routes", "Limit 1", *(f"L {edge[3]}" for edge in own.edges), *(f"A {site + 1} {most}" for site, most in own.limits.items())]
    return fuzzing.Case(seed, own.file(rule), lambda: optimum(own), 1 + seed // 2 % 2, {"GRIDWISE_TEST_DISTRICTS": str(corners)} if seed % 2 else {})


def main(binary: str, first: int, count: int, corners: int = 40) -> int:
    return fuzzing.hold(binary, (case(seed, corners) for seed in range(first, first + count)))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], *map(int, sys.argv[2:])))
