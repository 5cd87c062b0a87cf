"""What a caller does with a graph: solve it and wait, or submit it now and collect its tree later."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

import networkx as nx

from .answer import Answer, Progress
from .certificate import Certificate
from .fleet import Fleet
from .instance import Instance, Node
from .local import Local
from .scaled import Written


def solve(
    graph: nx.Graph[Node],
    terminals: Iterable[Node] = (),
    weight: str | None = "weight",
    *,
    prizes: Mapping[Node, Any] | str | None = None,
    on: Fleet | Local | None = None,
    time_limit: float | None = None,
    gap: float | None = None,
    round: int | str | None = None,
    verify: bool = True,
    resume: str | None = None,
    start: nx.Graph[Node] | Iterable[tuple[Node, Node]] | None = None,
    progress: Callable[[Progress], object] | None = None,
    certificate: str | Path | None = None,
) -> nx.Graph[Node]:
    """Returns a cheapest tree that joins the terminals.

    It is called like `networkx.approximation.steiner_tree`: multigraphs work, and the tree keeps its nodes' and edges' attributes. A weight of `inf` forbids an edge.
    An edge without the `weight` attribute is an error. Only if that is the default, and no edge has any attribute, do all weigh 1.
    With `weight=None` every edge weighs 1.

    An OSMnx graph is taken as it comes. Its streets work in both directions, and by default weigh their `length`.

    `prizes` maps nodes to what joining each is worth, or names the nodes' attribute for that. Such a node is joined
    only if that pays. The cost then includes the prizes of those left out, which `tree.graph["forgone"]` adds up.
    `tree.graph["unserved"]` lists them, and `"spent"` and `"won"` are the edges' weight and the other prizes.
    There need be no terminals.

    Integers and decimals are exact. So are floats, as they print, while a tree's cost fits in 18 digits. Beyond
    that they are rounded down for the search, to about 17 digits of a tree's cost. `round` names the number of
    decimals instead, for weights of any type.

    `tree.graph` holds `status`, and `cost` and `lower_bound` in the graph's own weights. Its `rounded` is the
    number of decimals kept, or None if no weight was rounded. The status is one of:

    - `"optimal"`: no tree costs less.
    - `"optimal_rounded"`: that holds for the rounded weights. The true optimum is between the bound and the cost.
    - `"time_limit"`: the search stopped at `time_limit` (seconds) or `gap` (a share, such as 0.01).

    A separate checker passes every step of the search, unless `verify` is false. A tree that rests on the
    solver's word has `tree.graph["assurance"] == "plain"`.

    `start` is a tree to start from, as a graph or as edges, and the result costs no more. It may be from an older
    graph: only its edges' ends are read, and those that are gone are replaced. `tree.graph["start"]` then counts
    its `missing_edges` and `added_edges`.

    On a fleet, `tree.graph["job"]` is the job's id. Given as `resume`, with the same graph and terminals, the search
    carries on from where that job stopped, with its rounding and within the new `time_limit` and `gap`.

    `progress` is called with a `Progress` about once a second, and at the end.

    `certificate` is a folder. It gets the instance, the answer and, once that is optimal, a proof for `check`.

    Raises `Infeasible` if no tree exists, and `Unavailable` if the fleet cannot be reached.
    """
    instance = Instance(graph, terminals, weight, prizes)
    if resume is not None and start is not None:
        raise ValueError("a resumed job keeps its own start")
    if resume is not None and not isinstance(on, Fleet):
        raise ValueError("only a fleet's job can be resumed")
    options = _options(instance, time_limit, gap, round, verify or certificate is not None)
    head = instance.start(start)

    def run(written: Written) -> Answer:
        files = None if certificate is None else Certificate.begin(certificate, written.file, on.binary if isinstance(on, Local) else "")
        if not isinstance(on, Fleet):
            return written.in_own_numbers((on or Local()).run(head + written.file, written.name, options, progress, files))
        if resume is None:
            begin = partial(on.submit, head + written.file, written.name, {**options, **({"assurance": "certify"} if files else {})})
        else:
            begin = partial(on.resume, resume, {key: options[key] for key in options.keys() & {"time_limit", "gap"}})
        first = on.begin_or_abandon(begin, written.name)
        try:
            return written.in_own_numbers(on.follow(first, progress, files))
        except KeyboardInterrupt:
            on.abandon(first["job"])
            raise

    written = Written(instance.file, instance.name)
    if resume is not None and isinstance(on, Fleet):
        return instance.tree(run(on.as_submitted(resume, written)))
    return instance.tree(written.in_a_unit_that_fits(run, options.get("round") == "auto"))


def submit(
    graph: nx.Graph[Node],
    terminals: Iterable[Node] = (),
    weight: str | None = "weight",
    *,
    prizes: Mapping[Node, Any] | str | None = None,
    on: Fleet | None = None,
    time_limit: float | None = None,
    gap: float | None = None,
    round: int | str | None = None,
    start: nx.Graph[Node] | Iterable[tuple[Node, Node]] | None = None,
    priority: int = 0,
    verify: bool = True,
    certify: bool = False,
) -> str:
    """Like `solve` on a fleet, but returns the job's id once the fleet has stored it. The job outlives this process.

    Each step of `priority`, from -8 to 8, doubles its share of the fleet. `certify` keeps a proof for `collect`.
    """
    instance = Instance(graph, terminals, weight, prizes)
    options = {**_options(instance, time_limit, gap, round, verify), "priority": priority}
    head, proof, fleet = instance.start(start), {"assurance": "certify"} if certify else {}, on or Fleet()

    def send(written: Written) -> Answer:
        return fleet.submit(head + written.file, written.name, {**options, **proof})

    return Written(instance.file, instance.name).in_a_unit_that_fits(send, options.get("round") == "auto")["job"]


def collect(
    job: str,
    graph: nx.Graph[Node],
    terminals: Iterable[Node] = (),
    weight: str | None = "weight",
    *,
    prizes: Mapping[Node, Any] | str | None = None,
    on: Fleet | None = None,
    progress: Callable[[Progress], object] | None = None,
    certificate: str | Path | None = None,
) -> nx.Graph[Node]:
    """Waits for a job, and returns its tree as `solve` does. Ctrl-C leaves the job running.

    It takes the graph, terminals, weight and prizes that were submitted, and refuses others.
    """
    instance, fleet = Instance(graph, terminals, weight, prizes), on or Fleet()
    written = fleet.as_submitted(job, Written(instance.file, instance.name))
    files = None if certificate is None else Certificate.begin(certificate, written.file)
    return instance.tree(written.in_own_numbers(fleet.follow(fleet.read(job), progress, files)))


def check(certificate: str | Path, *, on: Local | None = None) -> None:
    """Verifies a `certificate` folder with the checker, which does not trust the solver. Raises `GridwiseError` if
    it does not prove its answer."""
    (on or Local()).check(Certificate(Path(certificate)))


def _options(
    instance: Instance[Node],
    time_limit: float | None,
    gap: float | None,
    round: int | str | None,
    verify: bool,
) -> dict[str, float | str]:
    round = "auto" if round is None and instance.may_be_rounded else round
    wanted: dict[str, float | str | None] = {"time_limit": time_limit, "gap": gap, "round": round}
    wanted["assurance"] = None if verify else "plain"
    return {key: option for key, option in wanted.items() if option is not None}
