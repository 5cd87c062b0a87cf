"""The rivals are given the problem that Gridwise solves."""

import itertools
import runpy
import sys
from pathlib import Path
from unittest.mock import Mock

import networkx
import pytest


def optimum(m):
    graph, costs = networkx.Graph(), []
    graph.add_weighted_edges_from(m.edges)
    for size in range(1, m.vertices + 1):
        for part in map(graph.subgraph, itertools.combinations(graph, size)):
            if all(site in part for site in m.required) and networkx.is_connected(part):
                forgone = sum(prize for site, prize in m.prizes.items() if site not in part)
                costs.append(networkx.minimum_spanning_tree(part).size("weight") + forgone)
    return min(costs)


@pytest.mark.parametrize(("required", "prizes", "best"), [([], {1: 20, 4: 30}, 12), ([], {1: 2, 4: 3}, 3), ([1], {4: 30}, 12), ([2], {1: 0, 4: 3}, 3)])
def test_a_lone_site_does_not_save_its_toll(monkeypatch, required, prizes, best):
    for module in "numpy", "pcst_fast", "scipy.sparse", "scipy.sparse.csgraph":
        monkeypatch.setitem(sys.modules, module, Mock())
    rivals = runpy.run_path(str(Path(__file__).parent.parent / "scripts/rivals.py"))
    monkeypatch.undo()
    street = rivals["Map"](4, [(1, 2, 1), (2, 3, 10), (3, 4, 1)], required, prizes, {1, 4})
    tolled, tolls = rivals["with_tolls"](street, 20)
    assert optimum(tolled) - tolls == best
