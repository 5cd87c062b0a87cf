"""From a NetworkX graph to an instance file, and from the answer back to a graph."""

from __future__ import annotations

from collections.abc import Hashable, Iterable, Sequence
from decimal import Decimal
from numbers import Integral
from typing import Any, NamedTuple, TypeVar

import networkx as nx

from .errors import GridwiseError, Infeasible
from .fleet import Fleet
from .local import Local

Node = TypeVar("Node", bound=Hashable)

# The solver adds integers exactly. Floats are rounded to this many digits of their total, so that it can.
FLOAT_DIGITS = 15


class Edge(NamedTuple):
    weight: Any
    # Its two ends, and in a multigraph its key.
    name: tuple[Any, ...]


def solve(
    graph: nx.Graph[Node],
    terminals: Iterable[Node],
    weight: str = "weight",
    *,
    on: Fleet | Local | None = None,
    time_limit: float | None = None,
    gap: float | None = None,
) -> nx.Graph[Node]:
    """Returns a cheapest tree that joins the terminals.

    It is called like `networkx.approximation.steiner_tree`: an edge without the `weight` attribute weighs 1,
    multigraphs work, and the tree keeps its nodes' and edges' attributes. Integers and decimals are exact.

    `tree.graph` holds `status`, `cost` and `lower_bound`. The status is `"optimal"`, unless the search stopped
    at `time_limit` (seconds) or `gap` (a share, such as 0.01); then it is `"time_limit"`.

    Raises `Infeasible` if no tree exists, and `Unavailable` if the fleet cannot be reached.
    """
    if graph.is_directed():
        raise nx.NetworkXNotImplemented("not implemented for directed graphs")
    numbers = {node: number for number, node in enumerate(graph, 1)}
    required = list(dict.fromkeys(terminals))
    for terminal in required:
        if terminal not in numbers:
            raise nx.NodeNotFound(f"terminal {terminal!r} is not in the graph")
    edges = _cheapest_edges(graph, weight, numbers)
    instance = _instance(len(numbers), edges, [numbers[terminal] for terminal in required])
    limits = {key: value for key, value in [("time_limit", time_limit), ("gap", gap)] if value is not None}
    name = "".join(letter if letter.isprintable() else " " for letter in str(graph.name or "graph")[:50])
    answer = (on or Local()).run(instance, name, limits)

    if answer["status"] == "infeasible":
        raise Infeasible("no tree joins the terminals")
    if answer["edges"] is None or answer["status"] not in ("optimal", "time_limit"):
        raise GridwiseError(answer["failure"] or f"job {answer['job']} gave no tree: {answer['status']}")
    chosen = [edges[min(start, end), max(start, end)] for start, end, _ in answer["edges"]]
    tree = graph.edge_subgraph(edge.name for edge in chosen).copy()
    tree.add_nodes_from((terminal, graph.nodes[terminal]) for terminal in required)
    # In the tree's own order, so that a caller who adds up its floats gets the very same sum.
    cost: Any = sum(data.get(weight, 1) for *_, data in tree.edges(data=True))
    lower_bound = cost if answer["status"] == "optimal" else type(cost)(answer["lower_bound"] or 0)
    tree.graph.update(status=answer["status"], cost=cost, lower_bound=lower_bound)
    return tree


def _cheapest_edges(
    graph: nx.Graph[Node], weight: str, numbers: dict[Node, int]
) -> dict[tuple[int, int], Edge]:
    """By the numbers of their ends, the lower first."""
    listed: Any = graph.edges(keys=True) if isinstance(graph, nx.MultiGraph) else graph.edges
    edges: dict[tuple[int, int], Edge] = {}
    for name in listed:
        edge = Edge(graph.edges[name].get(weight, 1), name)
        if not 0 <= edge.weight < float("inf"):
            raise ValueError(
                f"edge {name!r} has the weight {edge.weight!r}; it must be finite, and not negative"
            )
        start, end = sorted(numbers[node] for node in name[:2])
        if (start, end) not in edges or edge.weight < edges[start, end].weight:
            edges[start, end] = edge
    return edges


def _instance(vertices: int, edges: dict[tuple[int, int], Edge], terminals: Sequence[int]) -> bytes:
    costs = _costs([edge.weight for edge in edges.values()])
    lines = [
        *["SECTION Graph", f"Nodes {vertices}", f"Edges {len(edges)}"],
        *(f"E {start} {end} {cost}" for (start, end), cost in zip(edges, costs)),
        *["END", "SECTION Terminals", f"Terminals {len(terminals)}"],
        *(f"T {terminal}" for terminal in terminals),
        *["END", "EOF"],
    ]
    return "\n".join(lines).encode()


def _costs(weights: Sequence[Any]) -> list[str]:
    places = max(0, FLOAT_DIGITS - 1 - Decimal(sum(map(float, weights))).adjusted())

    def cost(weight: Any) -> str:
        if isinstance(weight, Decimal):
            return str(weight)
        return str(int(weight)) if isinstance(weight, Integral) else f"{float(weight):.{places}f}"

    return [cost(weight) for weight in weights]
