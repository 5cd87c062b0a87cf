"""An instance for a study of a graph. A change may name any one of several parallel edges, so its file has them all."""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping
from typing import Any

import networkx as nx

from .answer import Answer
from .instance import BITS, MASK, Edge, Instance, Node
from .weights import value

# The numbers of two vertices.
Pair = tuple[int, int]


class Bundles(Instance[Node]):
    """`what-if` names an edge by its ends. So each but the cheapest of a bundle leads to a vertex of its own, and on for nothing."""

    def _least_weights(self) -> tuple[dict[int, Any], int]:
        (weights, bare), graph = super()._least_weights(), self._graph
        pairs = [(key >> BITS, key & MASK) for key in sorted(weights)]
        # For the ends of each bundle: each of its edges, and its pairs in the file. The first pair bears the weight.
        self._bundles = {pair: [(self._cheapest_edge(*pair), [pair])] for pair in pairs}
        self._middles: dict[int, tuple[Any, ...]] = {}
        listed: Any = graph.edges(keys=True) if isinstance(graph, nx.MultiGraph) else graph.edges
        for name in listed:
            sides = self._names(name[1], name[0]) if self._has_two_sides and not graph.is_directed() else []
            back = [side for side in sides if side[2:] == name[2:]]
            edge, (start, end) = self._cheapest_of([name, *back]), self._ends(name)
            bundle = self._bundles.get((start, end), [])
            if edge.weight != math.inf and start != end and not any(self._is_same(name, own.name) for own, _ in bundle):
                middle = len(graph) + len(self._middles) + 1
                self._middles[middle] = name
                weights[start << BITS | middle], weights[end << BITS | middle] = edge.weight, 0
                bundle.append((edge, [(start, middle), (end, middle)]))
        return weights, bare

    def _in_order(self, keys: Iterable[int]) -> list[int]:
        """Those of the middles come last, as they were added."""
        listed, count = list(keys), len(self._bundles)
        return sorted(listed[:count]) + listed[count:]

    def _vertex_count(self) -> int:
        return len(self._graph) + len(self._middles)

    def _ends(self, name: tuple[Any, ...]) -> Pair:
        start, end = sorted(map(self.number, name[:2]))
        return start, end

    def _is_same(self, one: tuple[Any, ...], other: tuple[Any, ...]) -> bool:
        """Of two edges of a bundle. OSMnx lists a street once for each direction of its traffic."""
        if not self._graph.is_directed():
            return one[2:] == other[2:]
        if one[:2] == other[:2]:
            return one == other
        ways = [self._graph.edges[name].get("osmid") for name in (one, other)]
        ids = [set(way) if isinstance(way, list) else way for way in ways]
        lengths = [float(self._graph.edges[name].get("length", self._weight_of(self._graph.edges[name]))) for name in (one, other)]
        return ids[0] == ids[1] and math.isclose(*lengths)

    def edges_of(self, route: Any) -> list[tuple[Edge, list[Pair]]]:
        """All that join two nodes, or with a key only that one."""
        name = () if isinstance(route, str) else tuple(route)
        if len(name) not in (2, 2 + self._graph.is_multigraph()):
            raise ValueError(f"a route is its two ends, and in a multigraph perhaps a key, and not {route!r}")
        bundle = self._bundles.get(self._ends(name), [])
        if len(name) == 3:
            bundle = [own for own in bundle if name[2] in self._graph.get_edge_data(name[0], name[1], default={}) and self._is_same(name, own[0].name)]
        if not bundle:
            raise ValueError(f"the graph has no usable edge {name!r}")
        return bundle

    def describe(self, number: int) -> str:
        return f"the edge {self._middles[number]!r}" if number in self._middles else repr(self.node(number))

    def terms(self, sites: Mapping[Node, Any], revenue_factor: float | None) -> dict[Node, Any]:
        """Of every site in a variant."""
        factor = value(1 if revenue_factor is None else revenue_factor)
        prizes = self._prizes if factor == 1 else {node: value(prize) * factor for node, prize in self._prizes.items()}
        return {**prizes, **dict.fromkeys(self._required, "serve"), **sites}

    def plan(self, answer: Answer, forced: Iterable[Edge], tariffs: Mapping[Any, Any], terms: Mapping[Node, Any]) -> nx.Graph[Node]:
        """A variant has edges of its own, which bear the costs of those that are forced."""
        pairs = {(min(edge[:2]), max(edge[:2])) for edge in answer["edges"] or ()}
        laid = [edge for bundle in self._bundles.values() for edge, own in bundle if pairs.issuperset(own)]
        required = [node for node in terms if terms[node] in ("serve", "source")]
        prizes = {node: terms[node] for node in sorted(terms, key=self.number) if terms[node] and not isinstance(terms[node], str)}
        tree = self._subgraph([*laid, *forced], required, prizes)
        if self._weight is not None:
            prices = {edge.name: price for route, price in tariffs.items() for edge, _ in self.edges_of(route)}
            nx.set_edge_attributes(tree, prices, self._weight)
        return tree
