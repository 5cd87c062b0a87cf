"""From a NetworkX graph to an instance file, and from the answer back to a graph."""

from __future__ import annotations

import math
import warnings
from collections.abc import Hashable, Iterable, Mapping
from typing import Any, Generic, NamedTuple, TypeVar

import networkx as nx

from .answer import Answer
from .errors import GridwiseError, Infeasible
from .weights import as_decimal, bound_like, ensure_amount, is_decimal, total, value, widened

Node = TypeVar("Node", bound=Hashable)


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
        attributes = {key for *_, data in graph.edges(data=True) for key in data}
        if is_of_streets and weight == "weight" and weight not in attributes:
            weight = "length"
        if graph.edges and weight not in (None, *attributes) and (attributes or weight != "weight"):
            choices = ", ".join([*sorted(map(repr, attributes)), "None"])
            raise ValueError(f"no edge has the attribute {weight!r}; the choices are {choices}")
        self._graph, self._weight = graph, weight
        bare = [ends for *ends, data in graph.edges(data=True) if weight in attributes and weight not in data]
        self._notes = [f"Edges with no {weight!r}, which weigh 1: {len(bare)}, such as {tuple(bare[0])!r}."] if bare else []
        for note in self._notes:
            warnings.warn(note, stacklevel=3)
        self._numbers = {node: number for number, node in enumerate(graph, 1)}
        offered = _prizes(graph, prizes)
        self._required = dict.fromkeys([*terminals, *(node for node in offered if offered[node] == math.inf)])
        for node in [*self._required, *offered]:
            self.number(node)
        self._has_prizes, self._offered = prizes is not None, list(offered)
        self._prizes = {
            node: offered[node] for node in graph if offered.get(node) and node not in self._required
        }
        self._edges = self._cheapest_edges()

        self.file = self._file()
        self.name = "".join(each if each.isprintable() else " " for each in str(graph.name or "graph")[:50])
        weights = [*(edge.weight for edge in self._edges.values()), *self._prizes.values()]
        self.may_be_rounded = not all(map(is_decimal, weights))

    def _file(self) -> bytes:
        sites = [f"T {number}" for number in sorted(self._numbers[node] for node in self._required)]
        sites += [f"TP {self._numbers[node]} {as_decimal(prize)}" for node, prize in self._prizes.items()]
        lines = [
            *["SECTION Graph", f"Nodes {self._vertex_count()}", f"Edges {len(self._edges)}"],
            *(f"E {start} {end} {as_decimal(edge.weight)}" for (start, end), edge in self._edges.items()),
            *["END", "SECTION Terminals", f"Terminals {len(sites)}", *sites, "END", "EOF"],
        ]
        return "\n".join(lines).encode()

    def _vertex_count(self) -> int:
        return len(self._graph)

    def _weight_of(self, data: Mapping[str, Any]) -> Any:
        return 1 if self._weight is None else data.get(self._weight, 1)

    def _cheapest_edges(self) -> dict[tuple[int, int], Edge]:
        """By the numbers of their ends, the lower first. Forbidden edges are left out."""
        graph, edges = self._graph, dict[tuple[int, int], Edge]()
        listed: Any = graph.edges(keys=True) if isinstance(graph, nx.MultiGraph) else graph.edges
        for name in listed:
            weight = self._weight_of(graph.edges[name])
            ensure_amount(weight, f"edge {name!r} has the weight")
            edge = Edge(widened(weight), name)
            start, end = sorted(self._numbers[node] for node in name[:2])
            if edge.weight != math.inf and (
                (start, end) not in edges or edge.weight < edges[start, end].weight
            ):
                edges[start, end] = edge
        return dict(sorted(edges.items()))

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
        return list(self._numbers)[number - 1]

    def tree(self, answer: Answer) -> nx.Graph[Node]:
        if answer["status"] == "infeasible":
            raise Infeasible("no tree joins the terminals")
        if answer["edges"] is None or answer["status"] not in ("optimal", "optimal_rounded", "time_limit"):
            raise GridwiseError(answer["failure"] or f"job {answer['job']} gave no tree: {answer['status']}")
        chosen = [self._edges[min(edge[:2]), max(edge[:2])] for edge in answer["edges"]]
        tree = self._graph.edge_subgraph(edge.name for edge in chosen).copy()
        # A tree that may lie anywhere and has no edge is the node of the highest prize.
        alone = [] if chosen or self._required else sorted(self._prizes, key=lambda node: -value(self._prizes[node]))[:1]
        tree.add_nodes_from((node, self._graph.nodes[node]) for node in [*self._required, *alone])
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
        if status == "optimal" and sum(map(value, [*(edge.weight for edge in chosen), *forgone])) != value(
            bound
        ):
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
        if self._notes:
            tree.graph["notes"] = " ".join(self._notes)
        if mended := answer["start"]:
            tree.graph["start"] = {key: mended[key] for key in ("missing_edges", "added_edges")}
        return tree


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
