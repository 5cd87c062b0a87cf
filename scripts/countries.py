#!/usr/bin/env python3
"""Invents full-size fibre maps of eight unlike countries, as SteinLib files.

    python3 scripts/countries.py OUTDIR SEED [KIND...]

Writes OUTDIR/KIND.stp for each kind named, or for all of them. A file depends only on its kind
and SEED. Each map has 300,000 to 2,000,000 edges with integer costs, and 6,000 towns unless its
story says otherwise. Each kind's docstring is its business story.

The kinds were written without sight of the solver. They are a fair test only while nobody
adjusts them to suit it, so add a new kind instead of changing one.
"""

import heapq
import math
import random
import sys
from collections import defaultdict
from pathlib import Path

TOWNS = 6000


class Network:
    """Possible links between numbered places, keeping the cheapest offer for each pair."""

    def __init__(self):
        self.cost = {}

    def offer(self, a, b, price):
        pair, price = (a, b) if a < b else (b, a), max(1, round(price))
        if a != b and price < self.cost.get(pair, math.inf):
            self.cost[pair] = price

    def reachable(self):
        """The places of the largest connected part, in order."""
        neighbours = defaultdict(list)
        for a, b in self.cost:
            neighbours[a].append(b)
            neighbours[b].append(a)
        seen, largest = set(), []
        for start in neighbours:
            if start in seen:
                continue
            seen.add(start)
            part = [start]
            for a in part:
                for b in neighbours[a]:
                    if b not in seen:
                        seen.add(b)
                        part.append(b)
            largest = max(largest, part, key=len)
        return sorted(largest)


class Swell:
    """A smooth random surface, a sum of plane waves, with mean 0 and variance 1."""

    def __init__(self, rng, wavelength, waves=8):
        self.waves = []
        for _ in range(waves):
            angle = rng.uniform(0, math.tau)
            k = math.tau / wavelength * 2 ** rng.uniform(-1, 1.5)
            self.waves.append((k * math.cos(angle), k * math.sin(angle), rng.uniform(0, math.tau)))
        self.scale = math.sqrt(2 / waves)

    def __call__(self, x, y):
        return self.scale * sum([math.sin(a * x + b * y + phase) for a, b, phase in self.waves])


class Index:
    """Finds the points within a fixed radius of a position."""

    def __init__(self, points, radius):
        self.points, self.radius, self.cells = points, radius, defaultdict(list)
        for i, (x, y) in enumerate(points):
            self.cells[x // radius, y // radius].append(i)

    def near(self, position):
        """Pairs of distance and point number, nearest first."""
        x, y = position[0] // self.radius, position[1] // self.radius
        return sorted(
            (distance, i)
            for dx in (-1, 0, 1)
            for dy in (-1, 0, 1)
            for i in self.cells.get((x + dx, y + dy), ())
            if (distance := math.dist(position, self.points[i])) <= self.radius
        )


def draw(rng, places, count, weight):
    """Draws distinct places, each with a chance in proportion to its weight."""
    return heapq.nlargest(count, places, key=lambda p: math.log(1 - rng.random()) / weight(p))


def lanes(rng, width, height, keep, diagonal):
    """Irregular country lanes about one unit long: the junctions, and (a, b, length) triples."""
    at = [
        (x + rng.uniform(-0.42, 0.42), y + rng.uniform(-0.42, 0.42))
        for y in range(height)
        for x in range(width)
    ]
    pairs = []
    for y in range(height - 1):
        for a in range(y * width, (y + 1) * width - 1):
            pairs += [(a, b) for b in (a + 1, a + width) if rng.random() < keep]
            if rng.random() < diagonal:
                pairs.append(rng.choice([(a, a + width + 1), (a + 1, a + width)]))
    return at, [(a, b, math.dist(at[a], at[b])) for a, b in pairs]


def archipelago(rng):
    """An island nation. Towns hug the coasts, and the islands are joined by submarine cable,
    which costs two landing stations and four times the land rate for each kilometre."""
    at, roads = lanes(rng, 800, 800, 0.8, 0.2)
    relief, net = Swell(rng, 60, 12), Network()
    height = [relief(x, y) - 0.35 for x, y in at]
    for a, b, km in roads:
        if height[a] > 0 and height[b] > 0:
            net.offer(a, b, 900 * km * (1 + 0.4 * height[a]))
    beaches = rng.sample(sorted({a for a, _ in net.cost if height[a] < 0.1}), 5000)
    index = Index([at[a] for a in beaches], 40)
    for a in beaches:
        for km, i in index.near(at[a]):
            (x, y), (u, v) = at[a], at[beaches[i]]
            if all(relief(x + t * (u - x), y + t * (v - y)) < 0.35 for t in (0.25, 0.5, 0.75)):
                net.offer(a, beaches[i], 30_000 + 3600 * km)
    return net, draw(rng, net.reachable(), TOWNS, lambda a: math.exp(-3 * height[a]))


def valleys(rng):
    """A mountain country. Villages line branching river valleys, where digging is easy. Tracks
    over the ridges are cut in rock at up to six times the price, and a few tunnels rent duct."""
    side = 480
    at, tracks = lanes(rng, side, side, 0.9, 0.35)
    around = defaultdict(list)
    for a, b, _ in tracks:
        around[a].append(b)
        around[b].append(a)
    # Rivers grow upstream from the border, and carry the rain of everything above them.
    front = [(rng.random(), a, None) for a in range(0, side, 40)]
    front += [(rng.random(), a * side, None) for a in range(20, side - 1, 40)]
    heapq.heapify(front)
    downstream = {}
    while front:
        level, a, below = heapq.heappop(front)
        if a not in downstream:
            downstream[a] = below
            for b in around[a]:
                if b not in downstream:
                    heapq.heappush(front, (level + rng.expovariate(1) ** 2, b, a))
    flow = [1] * len(at)
    for a, below in reversed(downstream.items()):
        if below is not None:
            flow[below] += flow[a]
    net = Network()
    for a, b, km in tracks:
        along_river = downstream.get(a) == b or downstream.get(b) == a
        floor = min(flow[a], flow[b]) if along_river else 1
        net.offer(a, b, 400 * km * (1 + 5 / math.sqrt(floor)) * rng.uniform(0.9, 1.1))
    floors = [a for a in downstream if flow[a] > 100]
    index = Index([at[a] for a in floors], 15)
    for a in rng.sample(floors, 300):
        km, i = rng.choice(index.near(at[a]))
        net.offer(a, floors[i], 1500 + 250 * km)
    return net, draw(rng, net.reachable(), TOWNS, lambda a: min(flow[a], 200))


def prairie(rng):
    """Surveyed plains. Section roads run exactly a mile apart, and each county charges one flat
    rate a mile. Most towns grew at stops on the railways, whose verges are ploughed cheaply."""
    side, county, net = 600, 24, Network()
    rates = defaultdict(lambda: rng.choice((40, 40, 45, 50, 50, 60)))
    for y in range(side - 1):
        for x in range(side - 1):
            a, rate = y * side + x, rates[x // county, y // county]
            for b in (a + 1, a + side):
                if rng.random() < 0.88:
                    net.offer(a, b, rate)
    stops = set()
    for _ in range(90):
        x, y = rng.uniform(0, side - 1), rng.uniform(0, side - 1)
        heading, last = rng.uniform(0, math.tau), (round(x), round(y))
        for mile in range(rng.randint(150, 600)):
            heading += rng.gauss(0, 0.02)
            x, y = x + math.cos(heading), y + math.sin(heading)
            if not (0 <= x <= side - 1 and 0 <= y <= side - 1):
                break
            here = (round(x), round(y))
            a = here[1] * side + here[0]
            net.offer(last[1] * side + last[0], a, 30 * math.dist(last, here))
            if mile % 7 == 0:
                stops.add(a)
            last = here
    return net, draw(rng, net.reachable(), TOWNS, lambda a: 400 if a in stops else 1)


def wayleaves(rng):
    """Three rights of way lie over one another: road verges, the power company's poles and the
    gas company's disused mains. Poles and mains are cheaper by the kilometre, but every change
    from one to another needs a splice chamber, and towns are served from the road."""
    side = 420
    at, roads = lanes(rng, side, side, 0.75, 0.15)
    people, net = Swell(rng, 110), Network()
    for a, b, km in roads:
        net.offer(a, b, 1000 * km * rng.uniform(0.85, 1.25))
    towns = draw(rng, net.reachable(), TOWNS, lambda a: math.exp(0.8 * people(*at[a])))
    index, first = Index(at, 1.2), len(at)
    for spacing, keep, rate, chamber in ((1.5, 0.7, 550, 700), (5, 0.65, 300, 2500)):
        cells = int(side / spacing)
        supports, spans = lanes(rng, cells, cells, keep, 0.1)
        for a, b, length in spans:
            net.offer(first + a, first + b, rate * spacing * length)
        for a, (x, y) in enumerate(supports):
            for km, b in index.near((x * spacing, y * spacing))[:2]:
                net.offer(first + a, b, chamber + 1000 * km)
        first += len(supports)
    return net, towns


def microwave(rng):
    """A roadless interior served by radio. Any two of 45,000 mast sites in sight of each other can
    be linked. A hop costs one of four dish sizes, by its length, plus the rent at both ends."""
    relief, people = Swell(rng, 45), Swell(rng, 250)
    at = [(rng.uniform(0, 900), rng.uniform(0, 900)) for _ in range(45_000)]
    height = [relief(x, y) + rng.uniform(0.1, 0.5) for x, y in at]
    rent = [rng.choice((0, 10, 10, 25, 40)) for _ in at]
    index, net = Index(at, 16), Network()
    for a, (x, y) in enumerate(at):
        for km, b in index.near((x, y)):
            if b > a and 2 * relief((x + at[b][0]) / 2, (y + at[b][1]) / 2) < height[a] + height[b]:
                dish = 90 if km < 4 else 130 if km < 8 else 190 if km < 12 else 280
                net.offer(a, b, dish + rent[a] + rent[b])
    return net, draw(rng, net.reachable(), TOWNS, lambda a: math.exp(0.7 * people(*at[a])))


def tender(rng):
    """An open tender. Each of 700 contractors quotes, to the cent, for routes between handover
    points near its depot. Each has its own set-up fee and rate, and discounts longer routes."""
    hubs = [(rng.uniform(0, 500), rng.uniform(0, 500), rng.uniform(6, 25)) for _ in range(250)]
    at = [(rng.gauss(x, r), rng.gauss(y, r)) for x, y, r in rng.choices(hubs, k=60_000)]
    at += [(rng.uniform(0, 500), rng.uniform(0, 500)) for _ in range(20_000)]
    territory, net = Index(at, 35), Network()
    for depot in rng.sample(at, 700):
        fee, rate = rng.uniform(1e5, 6e5), rng.lognormvariate(13.8, 0.2)
        known = [a for _, a in territory.near(depot)]
        known = rng.sample(known, min(len(known), 450))
        index = Index([at[a] for a in known], 8)
        for a in known:
            for km, i in index.near(at[a])[1:5]:
                net.offer(a, known[i], (fee + rate * km**0.85) * rng.uniform(0.9, 1.1))
    return net, rng.sample(net.reachable(), TOWNS)


def cabinets(rng):
    """The next phase: 30,000 street cabinets in 400 towns of very unequal size. Streets are priced
    by the metre for grass, asphalt or cobbles, and long country roads join the towns."""
    net, centres, gates, streets, first = Network(), [], [], [], 0
    for rank in range(1, 401):
        side = round(210 / math.sqrt(rank))
        at, blocks = lanes(rng, side, side, 0.78, 0.05)
        for a, b, length in blocks:
            out = math.dist(at[a], (side / 2, side / 2)) / side + rng.gauss(0, 0.08)
            rate = 140 if out < 0.12 else 85 if out < 0.38 else 35
            net.offer(first + a, first + b, round(90 * length) * rate)
        centres.append((rng.uniform(0, 300), rng.uniform(0, 300)))
        gates.append([first + a for a, (x, y) in enumerate(at) if min(x, y) < 1])
        streets.append(side * 0.09)
        first += len(at)
    index = Index(centres, 60)
    for town, centre in enumerate(centres):
        for km, other in index.near(centre)[1:7]:
            outside = max(1, km - (streets[town] + streets[other]) / 2)
            price = 25_000 * outside * rng.uniform(1.1, 1.4)
            net.offer(rng.choice(gates[town]), rng.choice(gates[other]), price)
    return net, rng.sample(net.reachable(), 30_000)


def backbone(rng):
    """A trunk network for the 500 main towns of a long, thin country. Each municipality sets its
    own price for digging and charges for a permit at its border. Rivers have few bridges."""
    width, length = 200, 3000
    at, roads = lanes(rng, width, length, 0.8, 0.15)
    bend, people, net = Swell(rng, 50, 3), Swell(rng, 300, 4), Network()
    council = [((x + 4 * bend(y, x)) // 22, (y + 4 * bend(x, y)) // 22) for x, y in at]
    rates = defaultdict(lambda: rng.lognormvariate(6.5, 0.45))
    for a, b, km in roads:
        if council[a][1] // 5 != council[b][1] // 5 and rng.random() > 0.03:
            continue
        permit = 2000 if council[a] != council[b] else 0
        net.offer(a, b, permit + km * (rates[council[a]] + rates[council[b]]) / 2)
    return net, draw(rng, net.reachable(), 500, lambda a: math.exp(people(*at[a]) - at[a][0] / 100))


KINDS = {
    kind.__name__: kind
    for kind in (archipelago, valleys, prairie, wayleaves, microwave, tender, cabinets, backbone)
}


def write(path, net, towns):
    """Writes the connected part of a network, which must hold every town."""
    number = {a: i for i, a in enumerate(net.reachable(), 1)}
    edges = [f"E {number[a]} {number[b]} {c}\n" for (a, b), c in net.cost.items() if a in number]
    with path.open("w") as out:
        out.write("33D32945 STP File, STP Format Version 1.0\n\n")
        out.write(f'SECTION Comment\nName "{path.stem}"\nCreator "countries.py"\nEND\n\n')
        out.write(f"SECTION Graph\nNodes {len(number)}\nEdges {len(edges)}\n")
        out.writelines(edges)
        out.write(f"END\n\nSECTION Terminals\nTerminals {len(towns)}\n")
        out.writelines(f"T {number[a]}\n" for a in sorted(towns))
        out.write("END\n\nEOF\n")
    print(f"{path}: {len(number)} vertices, {len(edges)} edges, {len(towns)} terminals", flush=True)


def main():
    if len(sys.argv) < 3 or not sys.argv[2].isdigit() or set(sys.argv[3:]) - set(KINDS):
        sys.exit(f"{__doc__}\nKinds: {' '.join(KINDS)}")
    folder, seed = Path(sys.argv[1]), int(sys.argv[2])
    folder.mkdir(parents=True, exist_ok=True)
    for name in sys.argv[3:] or KINDS:
        write(folder / f"{name}.stp", *KINDS[name](random.Random(f"{name}/{seed}")))


if __name__ == "__main__":
    main()
