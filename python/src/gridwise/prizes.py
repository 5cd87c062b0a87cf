"""Nodes that are joined only if that pays, in terms of the plain problem (Duin and Volgenant 1987).

Each gets a stand-in, which is a terminal with two edges: a free one to its node, and one to a hub at the cost of its
prize. Both also carry a toll, too dear to pay twice, so the stand-in is a leaf. The solver shows costs without tolls.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from decimal import MAX_PREC, Context, Decimal

import networkx as nx

EXACT = Context(prec=MAX_PREC)


@dataclass
class Plain:
    """Vertices are numbered from 1."""

    vertices: int
    edges: list[tuple[int, int, Decimal]]
    terminals: list[int]
    tolls: dict[int, int] = field(default_factory=dict)
    # With no terminal of the caller's, this vertex hangs from the tree, which may have no edge to be found by.
    anchor: int | None = None

    def add_prizes(self, prizes: Mapping[int, Decimal]) -> None:
        if not prizes:
            return
        if self.terminals:
            hub = self.terminals[0]
            graph: nx.Graph[int] = nx.Graph()
            graph.add_node(hub)
            graph.add_weighted_edges_from((one, other, float(cost)) for one, other, cost in self.edges)
            distances = nx.single_source_dijkstra_path_length(graph, hub)
            joinable = {vertex for vertex in prizes if vertex in distances}
            toll = 2 * math.ceil(1 + max((distances[vertex] for vertex in joinable), default=0))
        else:
            # A hub alone could hold the whole tree, so an anchor ties it to the graph. No optimum costs as much as
            # all the prizes, and so none pays a further toll, or a stand-in's in place of the hub's.
            least, joinable = sum(map(math.ceil, prizes.values())) + 1, set(prizes)
            toll = 2 * least
            hub = self._add_leaf(least, dict.fromkeys(prizes, Decimal(0)))
            self.anchor = self._add_leaf(toll, dict.fromkeys(prizes, Decimal(0)))
        for vertex, prize in prizes.items():
            self._add_leaf(toll, {hub: prize, **({vertex: Decimal(0)} if vertex in joinable else {})})

    def _add_leaf(self, toll: int, costs: Mapping[int, Decimal]) -> int:
        self.vertices += 1
        self.terminals.append(self.vertices)
        self.tolls[self.vertices] = toll
        self.edges.extend((other, self.vertices, EXACT.add(cost, toll)) for other, cost in costs.items())
        return self.vertices

    def file(self) -> bytes:
        lines = [
            *(f"#toll {vertex} {toll}" for vertex, toll in self.tolls.items()),
            *["SECTION Graph", f"Nodes {self.vertices}", f"Edges {len(self.edges)}"],
            *(f"E {start} {end} {cost}" for start, end, cost in self.edges),
            *["END", "SECTION Terminals", f"Terminals {len(self.terminals)}"],
            *(f"T {terminal}" for terminal in self.terminals),
            *["END", "EOF"],
        ]
        return "\n".join(lines).encode()
