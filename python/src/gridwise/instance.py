"""From a NetworkX graph to an instance file, and from the answer back to a graph."""

from __future__ import annotations

import math
from collections.abc import Hashable, Iterable, Mapping
from typing import Any, Generic, NamedTuple, TypeVar

import networkx as nx

from .answer import UNIT, Answer
from .errors import GridwiseError, Infeasible
from .weights import bound_like, ensure_amount, exact_total, is_amount, is_decimal, printable, total, value, widened

Node = TypeVar("Node", bound=Hashable)

# The key of two vertices is one integer, with the lower number above so many bits.
BITS = 29
MASK = (1 << BITS) - 1
# What a solve says of its tree. A graph that was made from such a tree has them too.
FIGURES = ("job", "status", "cost", "lower_bound", "rounded", "spent", "won", "forgone", "unserved", "assurance", "notes", "start")


class Edge(NamedTuple):
    weight: Any
    # Its two ends, and in a multigraph its key.
    name: tuple[Any, ...]


class Instance(Generic[Node]):
    """The same arguments always give the same `file`."""

    def __init__(
        self,
        graph: nx.Graph[Node],
        terminals: Iterable[Node],
        weight: str | None,
        prizes: Mapping[Node, Any] | str | None,
    ) -> None:
        # OSMnx lists a street once for each direction of its traffic, which a cable need not obey.
        is_of_streets = "crs" in graph.graph
        if graph.is_directed() and not is_of_streets:
            raise nx.NetworkXNotImplemented("not implemented for directed graphs, other than OSMnx's")
        is_stated = _has_attribute(graph, weight)
        if is_of_streets and weight == "weight" and not is_stated:
            weight, is_stated = "length", _has_attribute(graph, "length")
        if weight is not None and not is_stated and graph.edges:
            attributes = {key for _, _, data in graph.edges(data=True) for key in data}
            if attributes or weight != "weight":
                choices = ", ".join([*sorted(map(repr, attributes)), "None"])
                raise ValueError(f"no edge has the attribute {weight!r}; the choices are {choices}")
        self._graph, self._weight, self._nodes = graph, weight, list(graph)
        # A view of a directed graph shows one edge's data from one end, and another's from the other.
        self._has_two_sides = graph.is_directed() or nx.is_frozen(graph)
        self._numbers = {node: number for number, node in enumerate(self._nodes, 1)}
        offered = _prizes(graph, prizes)
        self._required = dict.fromkeys([*terminals, *(node for node in offered if offered[node] == math.inf)])
        for node in [*self._required, *offered]:
            self.number(node)
        self._has_prizes, self._offered = prizes is not None, list(offered)
        optional = (node for node, prize in offered.items() if prize and node not in self._required)
        self._prizes = {node: offered[node] for node in sorted(optional, key=self.number)}
        weights, bare = self._least_weights()
        if bare and is_stated:
            first = next((one, other) for one, other, data in graph.edges(data=True) if weight not in data)
            raise ValueError(f"edge {first!r} has no {weight!r}, though others have. Give each edge its weight. Edges with none: {bare}")

        self.file = self._file(weights)
        name = "".join(each if each.isprintable() else " " for each in str(graph.name or "graph")[:50])
        # The graph's own unit must not pass for one that it was converted to.
        self.name = f"{name}." if UNIT.search(name.rstrip()) else name
        self.may_be_rounded = not all(map(is_decimal, {*map(type, weights.values()), *map(type, self._prizes.values())}))

    def _file(self, weights: Mapping[int, Any]) -> bytes:
        sites = [f"T {number}" for number in sorted(self._numbers[node] for node in self._required)]
        prizes = zip(self._prizes, printable(self._prizes.values()), strict=True)
        sites += [f"TP {self._numbers[node]} {prize}" for node, prize in prizes]
        keys = self._in_order(weights)
        # One format for all lines takes two thirds of the time that one for each does.
        words: list[Any] = [None] * (3 * len(keys))
        words[0::3], words[1::3] = [key >> BITS for key in keys], [key & MASK for key in keys]
        words[2::3] = printable(map(weights.__getitem__, keys))
        edges = "\nE %d %d %s" * len(keys) % tuple(words)
        lines = [
            *["SECTION Graph", f"Nodes {self._vertex_count()}", f"Edges {len(weights)}{edges}"],
            *["END", "SECTION Terminals", f"Terminals {len(sites)}", *sites, "END", "EOF"],
        ]
        return "\n".join(lines).encode()

    def _in_order(self, keys: Iterable[int]) -> list[int]:
        return sorted(keys)

    def _vertex_count(self) -> int:
        return len(self._graph)

    def _weight_of(self, data: Mapping[str, Any]) -> Any:
        return 1 if self._weight is None else data.get(self._weight, 1)

    def _least_weights(self) -> tuple[dict[int, Any], int]:
        """By the key of their ends, without forbidden edges. Also counts the edges that state no weight.

        This runs for millions of edges, so it makes no object for one, and calls nothing for a plain number.
        """
        attribute: Any = self._weight
        if plain := self._plain_weights(attribute):
            return plain, 0
        numbers, is_directed = self._numbers, self._graph.is_directed()
        weights, bare, is_multigraph = dict[int, Any](), 0, self._graph.is_multigraph()
        for one, neighbours in self._graph.adjacency():
            start = numbers[one]
            for other, between in neighbours.items():
                end = numbers[other]
                if start > end and not self._has_two_sides:
                    continue
                key = start << BITS | end if start < end else end << BITS | start
                for data in between.values() if is_multigraph else (between,):
                    weight: Any = data.get(attribute)
                    if type(weight) not in (float, int) or not 0 <= weight < math.inf:
                        bare += attribute not in data and (is_directed or start <= end)
                        weight = self._checked_weight(one, other, data)
                        if weight == math.inf:
                            continue
                    if weight < weights.setdefault(key, weight):
                        weights[key] = weight
        return weights, bare

    def _plain_weights(self, attribute: Any) -> dict[int, Any] | None:
        """The same in half the time, if no two edges have the same ends and each states a plain number."""
        if self._has_two_sides or self._graph.is_multigraph():
            return None
        numbers, endless = self._numbers, math.inf
        weights: dict[int, Any] = {
            high | end: data.get(attribute)
            for one, neighbours in self._graph.adjacency()
            for start, high in [(numbers[one], numbers[one] << BITS)]
            for other, data in neighbours.items()
            if (end := numbers[other]) >= start
        }
        are_numbers = set(map(type, weights.values())) <= {float, int}
        return weights if are_numbers and all(0 <= weight < endless for weight in weights.values()) else None

    def _checked_weight(self, one: Node, other: Node, data: Mapping[str, Any]) -> Any:
        weight = self._weight_of(data)
        if not is_amount(weight):
            for name in self._names(one, other):
                ensure_amount(self._weight_of(self._graph.edges[name]), f"edge {name!r} has the weight")
        return widened(weight)

    def _names(self, one: Node, other: Node) -> list[Any]:
        """Of the edges that lead from one to the other."""
        between = self._graph.get_edge_data(one, other)
        if between is None:
            return []
        return [(one, other, key) for key in between] if self._graph.is_multigraph() else [(one, other)]

    def _cheapest_edge(self, start: int, end: int) -> Edge:
        """The first of them, between these two numbers."""
        one, other = self.node(min(start, end)), self.node(max(start, end))
        names = self._names(one, other) + (self._names(other, one) if self._has_two_sides else [])
        return self._cheapest_of(names)

    def _cheapest_of(self, names: Iterable[Any]) -> Edge:
        edges = (Edge(widened(self._weight_of(self._graph.edges[name])), name) for name in names)
        return min(edges, key=lambda edge: edge.weight)

    def start(self, start: nx.Graph[Node] | Iterable[tuple[Node, Node]] | None) -> bytes:
        """The section that goes in front of the file. A node that is gone gets 0, which is no vertex."""
        if start is None:
            return b""
        edges: Any = start.edges() if isinstance(start, nx.Graph) else start
        lines = (f"E {self._numbers.get(edge[0], 0)} {self._numbers.get(edge[1], 0)}\n" for edge in edges)
        return "".join(["SECTION Start\n", *lines, "END\n"]).encode()

    def number(self, node: Node) -> int:
        if node not in self._numbers:
            raise nx.NodeNotFound(f"node {node!r} is not in the graph")
        return self._numbers[node]

    def node(self, number: int) -> Node:
        return self._nodes[number - 1]

    def _subgraph(self, edges: list[Edge], required: Iterable[Node], prizes: Mapping[Node, Any]) -> nx.Graph[Node]:
        tree = self._graph.edge_subgraph(edge.name for edge in edges).copy()
        for figure in FIGURES if "lower_bound" in tree.graph else ():
            tree.graph.pop(figure, None)
        for edge in edges if self._has_two_sides else ():
            tree.edges[edge.name].clear()
            tree.edges[edge.name].update(self._graph.edges[edge.name])
        # A tree that may lie anywhere and has no edge is the node of the highest prize.
        sites = list(required) or ([] if edges else sorted(prizes, key=lambda node: -value(prizes[node]))[:1])
        tree.add_nodes_from((node, self._graph.nodes[node]) for node in sites)
        return tree

    def tree(self, answer: Answer) -> nx.Graph[Node]:
        if answer["status"] == "infeasible":
            raise Infeasible("no tree joins the terminals")
        if answer["status"] == "cancelled" and answer["edges"] is not None and not answer["failure"]:
            raise GridwiseError(f"job {answer['job']} was cancelled before its tree was proved. `solve(resume=...)` goes on from that tree")
        if answer["edges"] is None or answer["status"] not in ("optimal", "optimal_rounded", "time_limit"):
            raise GridwiseError(answer["failure"] or f"job {answer['job']} gave no tree: {answer['status']}")
        chosen = [self._cheapest_edge(start, end) for start, end, _ in answer["edges"]]
        tree = self._subgraph(chosen, self._required, self._prizes)
        forgone = [prize for node, prize in self._prizes.items() if node not in tree]
        # In the tree's own order, so that a caller who adds up its floats gets the very same sum.
        cost: Any = total(self._weight_of(data) for *_, data in tree.edges(data=True))
        if self._has_prizes:
            tree.graph["spent"] = cost
            tree.graph["won"] = total(prize for node, prize in self._prizes.items() if node in tree)
            tree.graph["forgone"] = total(forgone)
            tree.graph["unserved"] = [node for node in self._offered if node not in tree]
            cost = total([cost, tree.graph["forgone"]])
        status, bound = answer["status"], answer["lower_bound"] or 0
        # The file holds only the first digits of a fraction.
        if status == "optimal" and exact_total([*(edge.weight for edge in chosen), *forgone]) != value(bound):
            status = "optimal_rounded"
        tree.graph.update(
            job=answer["job"],
            status=status,
            cost=cost,
            lower_bound=cost if status == "optimal" else bound_like(cost, bound),
            rounded=answer["rounded"] and answer["rounded"]["decimals"],
        )
        if answer["assurance"] == "plain":
            tree.graph["assurance"] = "plain"
        if mended := answer["start"]:
            tree.graph["start"] = {key: mended[key] for key in ("missing_edges", "added_edges")}
        return tree


def _has_attribute(graph: nx.Graph[Node], name: str | None) -> bool:
    return name is not None and any(name in data for _, _, data in graph.edges(data=True))


def _prizes(graph: nx.Graph[Node], prizes: Mapping[Node, Any] | str | None) -> dict[Node, Any]:
    found = (
        nx.get_node_attributes(graph, prizes)
        if isinstance(prizes, str)
        else dict({} if prizes is None else prizes)
    )
    if isinstance(prizes, str) and not found:
        raise ValueError(f"no node has the attribute {prizes!r}")
    for node, prize in found.items():
        ensure_amount(prize, f"node {node!r} has the prize")
    return found
