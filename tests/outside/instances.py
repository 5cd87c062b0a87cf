"""Instances whose optima do not rest on the solver: by brute force, by a checked certificate, or as published."""

import csv
import itertools
import random
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path


@dataclass
class Instance:
    vertices: int
    edges: list
    terminals: list
    # None if it is infeasible, or not known.
    optimum: object = None

    def text(self, declared_edges=None):
        edges = "".join(f"E {one} {other} {cost}\n" for one, other, cost in self.edges)
        terminals = "".join(f"T {terminal}\n" for terminal in self.terminals)
        return (
            "33D32945 STP File, STP Format Version 1.0\n"
            f"SECTION Graph\nNodes {self.vertices}\nEdges {declared_edges or len(self.edges)}\n{edges}END\n"
            f"SECTION Terminals\nTerminals {len(self.terminals)}\n{terminals}END\nEOF\n"
        )


def small():
    """Full of ties, zero costs and parallel edges, and often infeasible."""
    vertices = range(1, random.randint(2, 12) + 1)
    unit = random.choice([1, 1, Decimal("0.1"), Decimal("0.007"), 10**12])
    count = random.randint(1, 3 * len(vertices))
    edges = [(*random.sample(vertices, 2), random.randint(0, 4) * unit) for _ in range(count)]
    terminals = random.sample(vertices, random.randint(1, len(vertices)))
    others = [vertex for vertex in vertices if vertex not in terminals]
    subsets = (subset for size in range(len(others) + 1) for subset in itertools.combinations(others, size))
    costs = [spanning_cost([*terminals, *subset], edges) for subset in subsets]
    optimum = min((cost for cost in costs if cost is not None), default=None)
    return Instance(len(vertices), edges, terminals, optimum)


def spanning_cost(vertices, edges):
    group, total = {vertex: vertex for vertex in vertices}, 0
    for one, other, cost in sorted(edges, key=lambda edge: edge[2]):
        if one in group and other in group and group[one] != group[other]:
            group = {vertex: group[one] if old == group[other] else old for vertex, old in group.items()}
            total += cost
    return total if len(set(group.values())) == 1 else None


def hypercube(dimensions, optimum=None):
    """SteinLib's hc6u to hc12u: unit costs, and every other corner a terminal."""
    corners = range(1 << dimensions)
    pairs = ((corner, corner | 1 << bit) for corner in corners for bit in range(dimensions))
    edges = [(one + 1, other + 1, 1) for one, other in pairs if one != other]
    terminals = [corner + 1 for corner in corners if corner.bit_count() % 2 == 0]
    return Instance(len(corners), edges, terminals, optimum)


def uneven_hypercube(dimensions):
    """Like SteinLib's hc6p to hc12p, whose edges cost from 100 to 110."""
    cube = hypercube(dimensions)
    cube.edges = [(one, other, random.randint(100, 110)) for one, other, _ in cube.edges]
    return cube


def incidence(seed, vertices, edges, terminals, optimum):
    """Edges cost about 100, and 100 more for each end at a terminal. The optima below passed `check --certificate`."""
    # Of Python's generator only `random` is promised never to change.
    draw = random.Random(seed).random

    def below(limit):
        return int(draw() * limit)

    pairs = {(1 + below(vertex - 1), vertex) for vertex in range(2, vertices + 1)}
    while len(pairs) < edges:
        one, other = sorted((1 + below(vertices), 1 + below(vertices)))
        if one != other:
            pairs.add((one, other))
    costed = [
        (*pair, 90 + below(11) + below(11) + 100 * sum(end <= terminals for end in pair))
        for pair in sorted(pairs)
    ]
    return Instance(vertices, costed, list(range(1, terminals + 1)), optimum)


def glued(pieces):
    """Joins the pieces by bridges between terminals, so that their optima add up, and shuffles the result."""
    vertices, edges, terminals, optimum = 0, [], [], 0
    for piece in pieces:
        own = [terminal + vertices for terminal in piece.terminals]
        edges += [(one + vertices, other + vertices, cost) for one, other, cost in piece.edges]
        if terminals:
            edges.append((random.choice(terminals), random.choice(own), random.randint(1, 999)))
            optimum += edges[-1][2]
        vertices, terminals, optimum = vertices + piece.vertices, terminals + own, optimum + piece.optimum
    name = dict(enumerate(random.sample(range(1, vertices + 1), vertices), 1))
    edges = [(name[one], name[other], cost) for one, other, cost in random.sample(edges, len(edges))]
    return Instance(vertices, edges, [name[old] for old in random.sample(terminals, len(terminals))], optimum)


@dataclass
class Pieces:
    easy: list  # A fraction of a second each, on one thread.
    hard: list  # Some seconds each.
    tied: list  # With many equal optima.

    @classmethod
    def generated(cls):
        easy = {1: 9128, 2: 9251, 3: 9226}
        hard = {5: 15875, 6: 15965, 9: 15914, 2: 15850, 4: 15862}
        return cls(
            [incidence(seed, 200, 1100, 40, optimum) for seed, optimum in easy.items()],
            [incidence(seed, 280, 1600, 70, optimum) for seed, optimum in hard.items()],
            [hypercube(6, 39)] * 12,
        )

    @classmethod
    def published(cls, table):
        """`table` is one for `gridwise bench` that has these SteinLib instances."""
        rows = {Path(row["file"]).stem: row for row in csv.DictReader(table.read_text().splitlines())}

        def read(name):
            lines = [line.split() for line in (table.parent / rows[name]["file"]).read_text().splitlines()]

            def numbers(key):
                return [tuple(map(int, words[1:])) for words in lines if words[:1] == [key]]

            terminals = [terminal for (terminal,) in numbers("T")]
            return Instance(numbers("Nodes")[0][0], numbers("E"), terminals, int(rows[name]["optimum"]))

        kinds = (
            "i320-213 cc3-4p i320-211",
            "i320-311 i320-315 i320-313 i640-215 i320-341",
            "hc6u cc3-5u bipe2u cc3-4p cc6-2p",
        )
        return cls(*([read(name) for name in names.split()] for names in kinds))
