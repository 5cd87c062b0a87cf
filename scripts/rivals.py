#!/usr/bin/env python3
"""Times Gridwise, SCIP-Jack, pcst_fast and shortest paths on one map, each on one thread, and prints a line of JSON.

    scripts/rivals.py GRIDWISE SCIPSTP MAP.stp SECONDS

It needs numpy 1, scipy and pcst_fast. Neither rival has groups with drops, so each gets the map in the nearest form that it reads.
A SCIPSTP of `-` leaves SCIP-Jack out. The map must be text (`import --format stp`). Only Gridwise and shortest paths heed a longest route.
"""

import json
import re
import resource
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from pcst_fast import pcst_fast
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components, dijkstra

Edge = tuple[int, int, float]
Outcome = dict[str, float | bool | None]


@dataclass
class Map:
    vertices: int = 0
    edges: list[Edge] = field(default_factory=list)
    required: list[int] = field(default_factory=list)
    prizes: dict[int, float] = field(default_factory=dict)
    groups: set[int] = field(default_factory=set)
    exchanges: list[int] = field(default_factory=list)
    lengths: dict[Edge, int] = field(default_factory=dict)


def read(path: str) -> Map:
    m, lengths = Map(), []
    for line in Path(path).read_text(encoding="utf-8").splitlines():
        match line.split():
            case ["Nodes", n]:
                m.vertices = int(n)
            case ["E", u, v, cost]:
                m.edges.append((int(u), int(v), float(cost)))
            case ["T", v]:
                m.required.append(int(v))
            case ["TP", v, prize]:
                m.prizes[int(v)] = float(prize)
            case ["G", v]:
                m.groups.add(int(v))
            case ["RootP", v]:
                m.exchanges.append(int(v))
            case ["L", length]:
                lengths.append(int(length))
    m.lengths = dict(zip(m.edges, lengths, strict=False))
    # Both rivals take one root, and a simple graph.
    m.edges += [(m.exchanges[0], other, 0.0) for other in m.exchanges[1:]]
    dearest_first = sorted(m.edges, key=lambda edge: -edge[2])
    m.edges = sorted({frozenset(edge[:2]): edge for edge in dearest_first if edge[0] != edge[1]}.values())
    return m


def distances_by_road(m: Map) -> list[float]:
    """From one junction of the largest network of roads."""
    roads = {(u, v): cost + 1e-9 for u, v, cost in m.edges if u not in m.groups and v not in m.groups}
    graph = coo_matrix((list(roads.values()), np.array(list(roads)).T), shape=(m.vertices + 1,) * 2).tocsr()
    _, networks = connected_components(graph, directed=False)
    start = np.argmax(networks == np.bincount(networks).argmax())
    return list(dijkstra(graph, directed=False, indices=start))


def timed(command: list[str], limit: int, folder: str) -> tuple[str, float, int]:
    """The output, the processor's seconds, and the exit code."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    done = subprocess.run(["prlimit", f"--cpu={limit + 10}", *command], capture_output=True, text=True, cwd=folder, check=False)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return done.stdout, round(after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, 2), done.returncode


def gridwise(program: str, path: str, limit: int, folder: str) -> Outcome:
    output, seconds, code = timed([program, "solve", path, "--threads", "1", "--json", "--time-limit", str(limit)], limit, folder)
    answer = json.loads(output or "{}")
    cost = answer.get("cost")
    outcome = {"proved": answer.get("status") == "optimal", "cost": cost and float(cost), "lower_bound": answer.get("lower_bound")}
    return {**outcome, "seconds": seconds, "exit": code}


def with_tolls(m: Map, toll: float) -> tuple[Map, float]:
    """The map with no groups, and how much more each of its plans costs."""
    fixed = list(dict.fromkeys(m.exchanges[:1] + m.required))
    # A lone site would pay no toll. Two more sites, which any road serves, make every plan meet a road.
    anchors = [m.vertices + 1, m.vertices + 2] if m.groups and len(fixed) < 2 and m.groups.issuperset(fixed) else []
    spots = {end for edge in m.edges if not m.groups.isdisjoint(edge[:2]) for end in edge[:2]}.union(m.prizes) - m.groups
    edges = [(u, v, cost + toll * (u in m.groups or v in m.groups)) for u, v, cost in m.edges]
    edges += [(spot, anchor, toll) for anchor in anchors for spot in sorted(spots)]
    prizes = {v: prize + toll * (v in m.groups) for v, prize in m.prizes.items()}
    return Map(m.vertices + len(anchors), edges, fixed + anchors, prizes), toll * (len(m.groups) + len(anchors))


def scip_jack(program: str, original: Map, limit: int, folder: str) -> Outcome:
    # No way round is dearer than this, so passing through a site never pays. A larger toll would cost the rival precision.
    m, tolls = with_tolls(original, float(np.ceil(2 * max(d for d in distances_by_road(original) if d < np.inf))))
    lines = ["33D32945 STP File, STP Format Version 1.0", "SECTION Comment", 'Name "map"', "END"]
    lines += ["SECTION Graph", f"Nodes {m.vertices}", f"Edges {len(m.edges)}"]
    # With cents it often aborts on a "wrong bound", so it gets whole units.
    lines += [f"E {u} {v} {cost:.0f}" for u, v, cost in m.edges]
    if m.prizes:
        sites = [f"RootP {v}" for v in m.required[:1]] + [f"TF {v}" for v in m.required[1:]]
        sites += [f"TP {v} {prize:.0f}" for v, prize in m.prizes.items()]
    else:
        sites = [f"T {v}" for v in m.required]
    lines += ["END", "SECTION Terminals", f"Terminals {len(sites)}", *sites, "END", "EOF", ""]
    Path(folder, "map.stp").write_text("\n".join(lines), encoding="ascii")
    Path(folder, "limit.set").write_text(f"limits/time = {limit}\n", encoding="ascii")
    output, seconds, code = timed([program, "-f", "map.stp", "-s", "limit.set"], limit, folder)
    found = re.search(r"Primal Bound\s*:\s*(\S+) \([1-9]", output)
    cost = round(float(found[1]) - tolls, 2) if found else None
    return {"proved": "[optimal solution found]" in output, "cost": cost, "seconds": seconds, "exit": code}


def heuristic(m: Map) -> Outcome:
    """pcst_fast would pass through a site whatever the toll, so each site keeps only its cheapest drop."""
    distances = distances_by_road(m)
    edges = [(u, v, cost) for u, v, cost in m.edges if u not in m.groups and v not in m.groups]
    drops = [(u, v, cost) if u in m.groups else (v, u, cost) for u, v, cost in m.edges if u in m.groups or v in m.groups]
    edges += {drop[0]: drop for drop in sorted(drops, key=lambda drop: (distances[drop[1]] < np.inf, -drop[2]))}.values()
    ends = np.array([edge[:2] for edge in edges], dtype=np.int64)
    costs = np.array([edge[2] for edge in edges])
    prizes = np.zeros(m.vertices + 1)
    prizes[list(m.prizes)] = list(m.prizes.values())
    prizes[m.required] = costs.sum()
    start = time.process_time()
    served, chosen = pcst_fast(ends, prizes, costs, *((m.exchanges[0], 1) if m.exchanges else (-1, 1)), "strong", 0)
    seconds = round(time.process_time() - start, 2)
    if len(set(served)) != len(chosen) + 1:
        sys.exit("pcst_fast returned no tree. It does that under numpy 2.")
    prizes[served] = 0
    return {"cost": round(float(costs[chosen].sum() + prizes.sum()), 2), "seconds": seconds}


def shortest_paths(m: Map) -> Outcome:
    """Each site takes its cheapest way to an exchange, or with a longest route its shortest, which keeps the rule."""
    if m.prizes or not m.exchanges:
        return {}
    weights = [m.lengths.get(edge, edge[2]) + 1e-9 for edge in m.edges] * 2
    u, v, costs = (np.array(column) for column in zip(*m.edges, strict=True))
    tails, heads, costs = np.r_[u, v], np.r_[v, u], np.r_[costs, costs]
    onward = ~np.isin(tails, list(m.groups))
    graph = coo_matrix((np.array(weights)[onward], (tails[onward], heads[onward])), shape=(m.vertices + 1,) * 2).tocsr()
    start = time.process_time()
    _, parents, _ = dijkstra(graph, indices=m.exchanges, return_predecessors=True, min_only=True)
    seconds = round(time.process_time() - start, 2)
    is_used = np.zeros(m.vertices + 1, dtype=bool)
    is_used[m.exchanges] = True
    for site in m.required:
        vertex = site
        while not is_used[vertex]:
            is_used[vertex], vertex = True, parents[vertex]
    return {"cost": round(float(costs[is_used[heads] & (parents[heads] == tails)].sum()), 2), "seconds": seconds}


def main() -> None:
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    ours, theirs, path = (str(Path(argument).resolve()) for argument in sys.argv[1:4])
    m, limit = read(path), int(sys.argv[4])
    with tempfile.TemporaryDirectory() as folder:
        runs = {"gridwise": gridwise(ours, path, limit, folder), "pcst_fast": heuristic(m), "shortest_paths": shortest_paths(m)}
        if sys.argv[2] != "-":
            runs["scip_jack"] = scip_jack(theirs, m, limit, folder)
    print(json.dumps({"map": Path(path).stem, **runs}))


if __name__ == "__main__":
    main()
