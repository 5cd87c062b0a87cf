"""A longest route, protected sites, capacities and areas, on a fleet whose peers die or stand still.

The clients and the judge are those of `plans.py`. The rules are this module's own reading of docs/reference/format.md.
"""

import itertools
import math
import random
import signal
import time
from collections import Counter
from decimal import Decimal

import plans
from harness import kill


class Ruled(plans.Request):
    """It has roots. Where sites are protected, any parallel edges differ in cost."""

    def __init__(self, name, text):
        super().__init__(name, text)
        rows = list(filter(None, map(str.split, text.splitlines())))
        listed = [(*sorted(map(int, row[1:3])), Decimal(row[3])) for row in rows if row[0] == "E"]
        lengths = zip(listed, [int(row[1]) for row in rows if row[0] == "L"], strict=False)
        # Of parallel edges that cost the same, an answer means the shortest.
        self.lengths = dict(sorted(lengths, key=lambda own: -own[1]))
        self.limit = next((int(row[1]) for row in rows if row[0] == "Limit"), math.inf)
        self.own_limits = {int(row[1]): int(row[2]) for row in rows if row[0] == "A"}
        self.capacities = {int(row[1]): int(row[2]) for row in rows if row[0] == "C"}
        self.protected = {int(row[1]) for row in rows if row[0] == "P"}

    def routes(self, edges):
        """The length of cable from the nearest root, to each vertex that the edges reach."""
        found = dict.fromkeys(self.roots, 0)
        for _, edge in itertools.product(edges, edges):
            for tail, head in edge[:2], edge[1::-1]:
                if tail in found:
                    found[head] = min(found.get(head, math.inf), found[tail] + self.lengths.get(edge, 0))
        return found

    def load(self, root, edges):
        """The sites that the edges join to it."""
        tree, size = {root}, 0
        while size < (size := len(tree)):
            for edge in edges:
                tree |= set() if tree.isdisjoint(edge[:2]) else set(edge[:2])
        return len(tree & (self.required | self.prizes.keys()))

    def is_exempt(self, cut):
        """A drop is, and so is a bridge of the whole map."""
        trenches = [edge for edge in self.edges if self.groups.isdisjoint(edge[:2])]
        return cut not in trenches or not self.routes(list(set(trenches) - {cut})).keys() >= set(cut[:2])

    def price(self, edges):
        plan = [(*sorted(edge[:2]), edge[2]) for edge in edges]
        if (cost := super().price(plan)) == math.inf or max(Counter(plan).values(), default=0) > 1:
            return math.inf
        routes = self.routes(plan)
        sites = self.required | self.prizes.keys()
        if any(routes.get(site, 0) > self.own_limits.get(site, self.limit) for site in sites):
            return math.inf
        if any(self.load(root, plan) > capacity for root, capacity in self.capacities.items()):
            return math.inf
        served = self.protected & routes.keys()
        for cut in plan if served else []:
            if not served <= self.routes(list(set(plan) - {cut})).keys() and not self.is_exempt(cut):
                return math.inf
        return cost


def ruled_request(name):
    """Its optimum is the cheapest of all sets of edges. With no rule it has two roots, and so two areas."""
    rule = random.choice(["Routes", "Protection", "Exchanges", None])
    roots, streets, groups = [1, 2][: random.randint(1, 2) if rule else 2], range(1, 7), [7, 8]
    ends = [sorted(random.sample(streets, 2)) for _ in range(7)]
    ends += [(random.choice(streets), group) for group in groups * 2]
    edges = sorted({(*pair, random.randint(0, 12)) for pair in ends})
    sites = [*random.sample(streets[2:], 2), *groups]
    terms = [f"T {site}" if random.random() < 0.4 else f"TP {site} {random.randint(0, 40)}" for site in sites]
    sections = {
        "Graph": ["Nodes 8", f"Edges {len(edges)}", *(f"E {one} {other} {cost}" for one, other, cost in edges)],
        "Terminals": [f"Terminals {len(terms)}", *terms, *(f"RootP {root}" for root in roots)],
        "Groups": ["Groups 2", *(f"G {group}" for group in groups)],
    }
    if rule == "Routes":
        sections[rule] = [f"Limit {random.randint(6, 20)}", *(f"L {random.randint(1, 9)}" for _ in edges)]
    if rule == "Protection":
        sections[rule] = [f"P {site}" for site in random.sample(sites, random.randint(1, 4))]
    if rule == "Exchanges":
        sections[rule] = [f"C {root} {random.randint(1, 3)}" for root in roots]
    text = "".join("\n".join([f"SECTION {title}", *lines, "END\n"]) for title, lines in sections.items())
    request = Ruled(name, text + "EOF\n")
    choices = (plan for size in range(len(edges) + 1) for plan in itertools.combinations(edges, size))
    request.least = request.most = min(map(request.price, choices))
    # Capacities that no plan keeps are an error, and make no answer.
    return ruled_request(name) if request.capacities and request.most == math.inf else request


def pauses_and_kills(peers):
    for peer in random.sample(peers, 2):
        peer.process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(2, 9))
        peer.process.send_signal(signal.SIGCONT)
    plans.kills(peers, 32)


def routes_rings_and_areas_through_kills(bench, _):
    peers = bench.fleet("rules", "a,b,c", 2, GRIDWISE_TEST_AREAS="1")
    plans.play(bench, peers, [], lambda: pauses_and_kills(peers), 140, ruled_request)
    kill(peers)


STORIES = [routes_rings_and_areas_through_kills]
