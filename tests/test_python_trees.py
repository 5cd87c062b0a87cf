"""Python hands back the very tree that was proved."""

import random

import gridwise
import networkx as nx
import pytest
from conftest import eventually


def path(nodes):
    graph = nx.path_graph(nodes)
    nx.set_edge_attributes(graph, 10, "weight")
    return graph


@pytest.mark.parametrize("kind", [nx.DiGraph, nx.MultiDiGraph])
def test_an_undirected_view_of_streets_has_the_optimum_of_those_streets(kind):
    for seed in range(5):
        draw, streets = random.Random(seed), kind(crs="epsg:4326")
        for one, other in nx.connected_watts_strogatz_graph(8, 4, 0.5, seed=seed).edges:
            for ends in draw.sample([(one, other), (other, one)] * 2, draw.randint(1, 4)):
                streets.add_edge(*ends, length=draw.randint(1, 100))
        terminals = draw.sample(list(streets), 4)
        optimum = gridwise.solve(streets, terminals).graph["cost"]
        tree, plan = gridwise.solve(nx.to_undirected(streets), terminals), gridwise.Study(nx.to_undirected(streets), terminals).plan
        assert [tree.graph["cost"], tree.size("length"), plan.cost, plan.tree.size("length")] == [optimum] * 4


def test_an_edge_of_a_view_has_nothing_of_the_street_that_runs_the_other_way():
    for short in "ab", "ba":
        streets = nx.MultiDiGraph(crs="epsg:4326")
        streets.add_nodes_from("ab")
        streets.add_edges_from([(*short, {"length": 1}), (*reversed(short), {"length": 9, "geometry": "a crescent"})])
        view = nx.to_undirected(streets)
        for tree in gridwise.solve(view, "ab"), gridwise.Study(view, "ab").plan.tree:
            assert tree.edges["a", "b", 0] == {"length": 1}


def test_a_study_takes_a_view_that_hides_one_way_of_a_street():
    view = nx.to_undirected(nx.DiGraph([("a", "b", {"weight": 1}), ("b", "a", {"weight": 9})]))
    cheap = nx.subgraph_view(view, filter_edge=lambda *ends: ends == ("a", "b"))
    assert gridwise.Study(cheap, "ab").plan.cost == cheap["a"]["b"]["weight"]


def test_a_study_may_skip_every_site():
    plan = gridwise.Study(path("abc"), "ac").what_if(sites={"a": "skip", "c": "skip"})
    assert (plan.cost, len(plan.tree)) == (0, 0)


def test_a_studys_tree_has_the_sites_that_need_no_edge():
    graph = path("abcd")
    assert set(gridwise.Study(graph, "a", prizes={"d": 1}).plan.tree) == {"a"}
    assert set(gridwise.Study(graph, "abd").what_if(sites={"a": "source", "d": "source"}).tree) == set("abd")
    assert set(gridwise.Study(graph, "ad").what_if(sites={"d": "skip"}).tree) == {"a"}
    lone = gridwise.Study(graph, prizes={"a": 2, "d": 3})
    assert [set(plan.tree) for plan in (lone.plan, lone.what_if(sites={"a": 4}))] == [{"d"}, {"a"}]
    assert [set(lone.what_if(sites={"a": own}, revenue_factor=factor).tree) for own, factor in [(4, 2), (2, 0.5)]] == [{"d"}, {"a"}]


def test_two_studies_in_one_folder_keep_their_own_plans(tmp_path):
    west, _ = (gridwise.Study(path("abcdef"), terminals, folder=tmp_path / "out") for terminals in ("ac", "cf"))
    plan = west.what_if("dear", tariffs={("a", "b"): 100})
    assert (plan.cost, plan.cost_change, set(plan.tree)) == (110, 90, set("abc"))
    assert {file.name for file in (tmp_path / "out").iterdir()} == {"graph.stp", "graph.json", "dear.stp", "dear.json"}


def test_a_tree_has_no_figure_of_the_solve_that_its_graph_came_from():
    graph = path("abcd")
    graph.name = "mine"
    whole = gridwise.solve(graph, "a", prizes={"d": 100}, verify=False)
    assert gridwise.solve(whole, "ab").graph.keys() == gridwise.solve(graph, "ab").graph.keys()
    assert gridwise.Study(whole, "ab").plan.tree.graph == {"name": "mine"}


def test_a_cancelled_job_is_not_said_to_have_no_tree(lab):
    graph, fleet = nx.hypercube_graph(8), gridwise.Fleet(lab.client, lab.apis)
    terminals = [node for node in graph if sum(node) % 2]
    job = gridwise.submit(graph, terminals, on=fleet)
    eventually(lambda: fleet.progress(job).cost)
    fleet.cancel(job)
    with pytest.raises(gridwise.GridwiseError, match="cancelled before its tree was proved"):
        gridwise.collect(job, graph, terminals, on=fleet)
