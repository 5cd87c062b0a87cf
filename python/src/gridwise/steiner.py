"""From a NetworkX graph to an instance file, and from the answer back to a graph."""

from __future__ import annotations

import math
from collections.abc import Hashable, Iterable, Sequence
from typing import Any, NamedTuple, TypeVar

import networkx as nx

from .errors import GridwiseError, Infeasible
from .fleet import Fleet
from .local import Local
from .weights import as_decimal, bound_like, is_decimal, value

Node = TypeVar("Node", bound=Hashable)


class Edge(NamedTuple):
    weight: Any
    # Its two ends, and in a multigraph its key.
    name: tuple[Any, ...]


def solve(
    graph: nx.Graph[Node],
    terminals: Iterable[Node],
    weight: str | None = "weight",
    *,
    on: Fleet | Local | None = None,
    time_limit: float | None = None,
    gap: float | None = None,
    round: int | str | None = None,
    verify: bool = True,
    resume: str | None = None,
    start: nx.Graph[Node] | Iterable[tuple[Node, Node]] | None = None,
) -> nx.Graph[Node]:
    """Returns a cheapest tree that joins the terminals.

    It is called like `networkx.approximation.steiner_tree`: an edge without the `weight` attribute weighs 1,
    multigraphs work, and the tree keeps its nodes' and edges' attributes. A weight of `inf` forbids an edge.
    A `weight` that no edge has is an error, unless it is the default and the edges have no attributes at all.
    With `weight=None` every edge weighs 1.

    Integers and decimals are exact. So are floats, as they print, while a tree's cost fits in 18 digits. Beyond
    that they are rounded down for the search, to about 17 digits of a tree's cost. `round` names the number of
    decimals instead, for weights of any type.

    `tree.graph` holds `status`, and `cost` and `lower_bound` in the graph's own weights. Its `rounded` is the
    number of decimals kept, or None if no weight was rounded. The status is one of:

    - `"optimal"`: no tree costs less.
    - `"optimal_rounded"`: that holds for the rounded weights. The true optimum is between the bound and the cost.
    - `"time_limit"`: the search stopped at `time_limit` (seconds) or `gap` (a share, such as 0.01).

    A separate checker passes every step of the search, unless `verify` is false.

    `start` is a tree to start from, as a graph or as edges, and the result costs no more. It may be from an older
    graph: only its edges' ends are read, and those that are gone are replaced. `tree.graph["start"]` then counts
    its `missing_edges` and `added_edges`.

    On a fleet, `tree.graph["job"]` is the job's id. Given as `resume`, with the same graph and terminals, the search
    carries on from where that job stopped, with its rounding and within the new `time_limit` and `gap`.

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
    if round is None and not all(is_decimal(edge.weight) for edge in edges.values()):
        round = "auto"
    wanted: dict[str, float | str | None] = {"time_limit": time_limit, "gap": gap, "round": round}
    wanted["assurance"] = None if verify else "plain"
    options = {key: option for key, option in wanted.items() if option is not None}
    name = "".join(letter if letter.isprintable() else " " for letter in str(graph.name or "graph")[:50])
    if resume is None:
        answer = (on or Local()).run(_start(start, numbers) + instance, name, options)
    elif start is not None:
        raise ValueError("a resumed job keeps its own start")
    elif isinstance(on, Fleet):
        options.pop("round", None)
        options.pop("assurance", None)
        answer = on.resume(resume, instance, options)
    else:
        raise ValueError("only a fleet's job can be resumed")

    if answer["status"] == "infeasible":
        raise Infeasible("no tree joins the terminals")
    if answer["edges"] is None or answer["status"] not in ("optimal", "optimal_rounded", "time_limit"):
        raise GridwiseError(answer["failure"] or f"job {answer['job']} gave no tree: {answer['status']}")
    chosen = [edges[min(one, other), max(one, other)] for one, other, _ in answer["edges"]]
    tree = graph.edge_subgraph(edge.name for edge in chosen).copy()
    tree.add_nodes_from((terminal, graph.nodes[terminal]) for terminal in required)
    # In the tree's own order, so that a caller who adds up its floats gets the very same sum.
    cost: Any = sum(_weight_of(data, weight) for *_, data in tree.edges(data=True))
    status, bound = answer["status"], answer["lower_bound"] or 0
    # The file holds only the first digits of a fraction.
    if status == "optimal" and sum(value(edge.weight) for edge in chosen) != value(bound):
        status = "optimal_rounded"
    tree.graph.update(
        job=answer["job"],
        status=status,
        cost=cost,
        lower_bound=cost if status == "optimal" else bound_like(cost, bound),
        rounded=answer["rounded"] and answer["rounded"]["decimals"],
    )
    if mended := answer["start"]:
        tree.graph["start"] = {key: mended[key] for key in ("missing_edges", "added_edges")}
    return tree


def _weight_of(data: dict[str, Any], weight: str | None) -> Any:
    return 1 if weight is None else data.get(weight, 1)


def _cheapest_edges(
    graph: nx.Graph[Node], weight: str | None, numbers: dict[Node, int]
) -> dict[tuple[int, int], Edge]:
    """By the numbers of their ends, the lower first. Forbidden edges are left out."""
    listed: Any = graph.edges(keys=True) if isinstance(graph, nx.MultiGraph) else graph.edges
    attributes = {key for *_, data in graph.edges(data=True) for key in data}
    if listed and weight not in (None, *attributes) and (attributes or weight != "weight"):
        choices = ", ".join([*sorted(map(repr, attributes)), "None"])
        raise ValueError(f"no edge has the attribute {weight!r}; the choices are {choices}")
    edges: dict[tuple[int, int], Edge] = {}
    for name in listed:
        edge = Edge(_weight_of(graph.edges[name], weight), name)
        if edge.weight != edge.weight or edge.weight < 0:
            raise ValueError(f"edge {name!r} has the weight {edge.weight!r}; it must be zero or more")
        if edge.weight == math.inf:
            continue
        start, end = sorted(numbers[node] for node in name[:2])
        if (start, end) not in edges or edge.weight < edges[start, end].weight:
            edges[start, end] = edge
    return edges


def _start(start: nx.Graph[Node] | Iterable[tuple[Node, Node]] | None, numbers: dict[Node, int]) -> bytes:
    """The section that goes in front of the file. A node that is gone gets 0, which is no vertex."""
    if start is None:
        return b""
    edges: Any = start.edges() if isinstance(start, nx.Graph) else start
    lines = (f"E {numbers.get(edge[0], 0)} {numbers.get(edge[1], 0)}\n" for edge in edges)
    return "".join(["SECTION Start\n", *lines, "END\n"]).encode()


def _instance(vertices: int, edges: dict[tuple[int, int], Edge], terminals: Sequence[int]) -> bytes:
    lines = [
        *["SECTION Graph", f"Nodes {vertices}", f"Edges {len(edges)}"],
        *(f"E {start} {end} {as_decimal(edge.weight)}" for (start, end), edge in edges.items()),
        *["END", "SECTION Terminals", f"Terminals {len(terminals)}"],
        *(f"T {terminal}" for terminal in terminals),
        *["END", "EOF"],
    ]
    return "\n".join(lines).encode()
