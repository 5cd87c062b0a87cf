"""What a planner does from Python: OSMnx's graphs, prizes, progress, certificates, and collecting later."""

import contextlib
import itertools
import random
import signal
from decimal import Decimal, localcontext

import networkx as nx
import numpy
import osmnx
import pytest
from conftest import gridwise as command
from test_python_client import WEIGHTS, cost, exactly, hard_case, random_case

import gridwise


def test_an_osmnx_graph_is_taken_as_it_comes(tmp_path):
    """Traffic may not go from 3 to 1, and must take the long way round. A cable need not."""
    places = {1: (0, 0), 2: (1, 0), 3: (2, 0), 4: (1, 5), 5: (3, 0)}
    ways = {10: ([1, 2, 3], "yes"), 11: ([3, 4, 1], "no"), 12: ([5, 3], "yes")}
    nodes = (f'<node id="{id}" lon="9.50{x}" lat="47.10{y}"/>' for id, (x, y) in places.items())
    ways = (
        f'<way id="{id}">{"".join(f"<nd ref={str(node)!r}/>" for node in way)}'
        f'<tag k="highway" v="residential"/><tag k="oneway" v="{oneway}"/></way>'
        for id, (way, oneway) in ways.items()
    )
    (tmp_path / "town.osm").write_text(f'<osm version="0.6">{"".join([*nodes, *ways])}</osm>')
    streets = osmnx.graph_from_xml(tmp_path / "town.osm")
    for graph in [streets, osmnx.project_graph(streets), osmnx.convert.to_undirected(streets)]:
        tree = gridwise.solve(graph, [5, 1])
        cables = osmnx.graph_to_gdfs(tree, nodes=False)
        assert sorted(cables["osmid"]) == [10, 12] and cables.crs == graph.graph["crs"]
        assert tree.graph["cost"] == pytest.approx(cables["length"].sum()) == pytest.approx(227, abs=1)


def best_with_prizes(graph, terminals, prizes):
    others = [node for node in graph if node not in terminals]
    extras = (extra for size in range(len(others) + 1) for extra in itertools.combinations(others, size))
    parts = filter(nx.is_connected, filter(len, (graph.subgraph([*terminals, *extra]) for extra in extras)))
    forgone = lambda part: sum(prize for node, prize in prizes.items() if node not in part)
    return min(cost(nx.minimum_spanning_tree(part)) + forgone(part) for part in parts)


@pytest.mark.parametrize("kind", ["integers", "floats"])
@pytest.mark.parametrize("required", [0, 1, 2])
def test_prizes_match_brute_force(kind, required):
    left_out = 0
    for seed in range(12):
        (graph, terminals), draw = random_case(seed, WEIGHTS[kind]), random.Random(seed)
        graph.add_edge("island", "islet", weight=1)
        prizes = {node: WEIGHTS[kind](draw) for node in [*draw.sample(list(graph), 6), "island"]}
        tree = gridwise.solve(graph, terminals[:required], prizes=prizes)
        assert nx.is_tree(tree) and set(terminals[:required]) <= set(tree)
        forgone = sum(prize for node, prize in prizes.items() if node not in tree)
        optimum = pytest.approx(
            float(best_with_prizes(exactly(graph), terminals[:required], prizes)), rel=1e-9
        )
        assert tree.graph["cost"] == optimum and tree.graph["lower_bound"] == optimum
        assert cost(tree) + forgone == optimum and tree.graph["forgone"] == pytest.approx(forgone)
        assert tree.graph["status"] == "optimal" or kind == "floats"
        left_out += forgone > prizes["island"]
    assert left_out > 0


def test_prizes_may_be_an_attribute_and_are_checked():
    graph = nx.path_graph(4)
    nx.set_node_attributes(graph, {1: 5, 3: 1}, "revenue")
    assert set(gridwise.solve(graph, [0], prizes="revenue")) == {0, 1}
    assert set(gridwise.solve(graph, [0], prizes={3: float("inf")})) == {0, 1, 2, 3}
    for prizes, error in [("revenu", ValueError), ({1: -1}, ValueError), ({9: 1}, nx.NodeNotFound)]:
        with pytest.raises(error):
            gridwise.solve(graph, [0], prizes=prizes)


def test_nothing_is_assumed_or_left_out_without_a_word():
    graph = nx.path_graph(4)
    nx.set_edge_attributes(graph, {(0, 1): 2, (2, 3): 9}, "weight")
    for call in (gridwise.solve, gridwise.Study):
        with pytest.raises(ValueError, match=r"edge \(1, 2\) has no 'weight'"):
            call(graph, [0], prizes={2: 4, 3: 0})
    graph.edges[1, 2]["weight"] = 1
    assert gridwise.solve(graph, [0], prizes={2: 4, 3: 0}).graph["unserved"] == [3]
    with pytest.raises(ValueError, match="node 3 has the prize '1,200'"):
        gridwise.solve(graph, [0], prizes={3: "1,200"})


@pytest.fixture(params=["local", "fleet"])
def on(request):
    if request.param == "local":
        return gridwise.Local(threads=1)
    lab = request.getfixturevalue("lab")
    return gridwise.Fleet(lab.client, lab.apis)


def test_a_study_of_a_graph_proves_what_each_change_costs(on, tmp_path):
    graph = nx.cycle_graph("abcd")
    graph.add_edge("b", "e")
    nx.set_edge_attributes(graph, dict(zip(map(tuple, ["ab", "bc", "cd", "da", "be"]), [10, 11, 12, 20, 40.5])), "weight")
    study = gridwise.Study(graph, "acd", prizes={"e": 30}, on=on)
    assert (study.plan.spent, study.plan.revenue_forgone, study.plan.sites_served) == (32, 30, 3)
    banned, forced = study.what_if(ban=[("a", "d")]), study.what_if("via e", force=[("e", "b")])
    assert (banned.cost_change, banned.proved, banned.tree.has_edge("a", "d")) == (1, True, False)
    assert (forced.cost_change, forced.revenue_won, forced.tree.size("weight")) == (11.5, 30, 73.5)
    richer = study.what_if(revenue_factor=2)
    assert (richer.sites_served, richer.spent_change, richer.margin, richer.margin_change) == (4, 41.5, -13.5, 18.5)
    assert study.what_if(tariffs={("a", "d"): 2}, sites={"c": "skip"}).spent == 2
    with pytest.raises(gridwise.Infeasible, match="from 'd'"):
        study.what_if(ban=[("a", "d"), ("c", "d")])
    assert [row["cost"] for row in study.table()] == [62, 63, 73.5, 73.5, 32]
    study.plot(tmp_path / "plot.svg")
    assert "3: via e" in (tmp_path / "plot.svg").read_text()


def test_a_study_changes_just_one_of_several_parallel_edges():
    graph = nx.MultiGraph()
    graph.add_weighted_edges_from([("a", "b", 10), ("a", "b", 12), ("a", "c", 50), ("c", "b", 50)])
    study = gridwise.Study(graph, "ab")
    for change, cost_change, edges in [
        ({"ban": [("a", "b", 0)]}, 2, [("a", "b", 1)]),
        ({"ban": [("b", "a")]}, 90, [("a", "c", 0), ("b", "c", 0)]),
        ({"tariffs": {("a", "b", 0): 50}}, 2, [("a", "b", 1)]),
        ({"tariffs": {("a", "b", 1): 3}, "force": [("a", "b")]}, -7, [("a", "b", 1)]),
        ({"force": [("b", "a", 1)]}, 2, [("a", "b", 1)]),
    ]:
        plan = study.what_if(**change)
        laid = sorted((*sorted(ends), key) for *ends, key in plan.tree.edges(keys=True))
        assert (plan.cost_change, plan.proved, laid) == (cost_change, True, edges)
    with pytest.raises(ValueError, match="no usable edge"):
        study.what_if(ban=[("a", "b", 2)])

    # A street is one street, in whichever direction it is named.
    streets = nx.MultiDiGraph(crs="epsg:4326")
    streets.add_edges_from((*ends, {"osmid": id, "length": length}) for id, length in [(1, 10), (2, 12)] for ends in ["ab", "ba"])
    assert gridwise.Study(streets, "ab").what_if(ban=[("b", "a", 0)]).cost == 12


def test_a_study_may_begin_with_no_plan():
    graph = nx.Graph([("a", "b"), ("c", "d")])
    study = gridwise.Study(graph, "abc")
    mended = study.what_if(sites={"c": "skip"})
    assert (study.plan.status, mended.cost, mended.cost_change, mended.proved) == ("infeasible", 1, None, True)


def test_a_repriced_edge_has_its_new_weight_in_the_tree_and_that_may_be_any_float():
    for kind in (nx.Graph, nx.MultiGraph):
        graph = kind([("a", "b", {"weight": 1000}), ("b", "c", {"weight": 9000})])
        plan = gridwise.Study(graph, "ac").what_if(tariffs={("c", "b"): 1 / 3})
        assert plan.status == "optimal_rounded" and graph.size("weight") == 10000
        assert plan.tree.size("weight") == pytest.approx(float(plan.spent)) == pytest.approx(1000 + 1 / 3)


def test_a_study_of_an_imported_file_changes_a_tariff_and_the_reach(tmp_path):
    line = '{"type": "LineString", "coordinates": [[9, 48], [9.01, 48]]}'
    (tmp_path / "roads.json").write_text(f'{{"features": [{{"geometry": {line}, "properties": {{"class": "lane"}}}}]}}')
    (tmp_path / "sites.csv").write_text("id,lat,lon\na,48,9\nb,48,9.01\n")
    command("import", "--roads", tmp_path / "roads.json", "--sites", tmp_path / "sites.csv", "-o", tmp_path / "q3.stp")
    study = gridwise.Study(tmp_path / "q3.stp")
    assert float(study.what_if(tariffs={"lane": 3}).cost_change) == pytest.approx(2 * 746.25, abs=0.02)
    near = study.what_if(reach=100)
    assert float(near.cost_change) == pytest.approx(-200, abs=0.02)
    study.draw(near, tmp_path / "both.geojson")
    assert (tmp_path / "both.geojson").read_text().count('"change":"dropped"') == 2


def test_progress_is_told_while_it_runs_and_at_the_end(on):
    told = []
    tree = gridwise.solve(*hard_case(), on=on, time_limit=5, progress=told.append)
    assert "running" in {progress.status for progress in told}
    assert (told[-1].status, told[-1].cost) == ("time_limit", tree.graph["cost"])
    assert 0 < told[-1].gap < 1


def test_a_certificate_is_checked_and_a_forged_answer_is_not(on, tmp_path):
    graph, terminals = random_case(3, WEIGHTS["floats"])
    gridwise.solve(
        graph, terminals[:2], prizes=dict.fromkeys(terminals[2:], 400), on=on, certificate=tmp_path
    )
    gridwise.check(tmp_path)
    gridwise.solve(graph, terminals, on=on, certificate=tmp_path / "other")
    (tmp_path / "other/graph.proof").replace(tmp_path / "graph.proof")
    with pytest.raises(gridwise.GridwiseError):
        gridwise.check(tmp_path)


def test_a_call_that_fails_leaves_an_earlier_certificate_whole(on, tmp_path):
    folder = tmp_path / "proof"
    gridwise.solve(*random_case(3, WEIGHTS["integers"]), on=on, certificate=folder)
    before = {file.name: file.read_bytes() for file in folder.iterdir()}
    with pytest.raises(gridwise.GridwiseError):
        gridwise.solve(*random_case(4, WEIGHTS["integers"]), on=on, certificate=folder, round="some")
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == before
    assert sorted(before) == ["answer.json", "graph.proof", "graph.stp"]


def test_a_study_does_not_write_into_the_files_that_it_replaces(tmp_path):
    gridwise.Study(*random_case(3, WEIGHTS["integers"]), folder=tmp_path)
    with contextlib.ExitStack() as stack:
        old = [(stack.enter_context(file.open("rb")), file.read_bytes()) for file in tmp_path.iterdir()]
        gridwise.Study(*random_case(4, WEIGHTS["integers"]), folder=tmp_path)
        assert len(old) == 2 and all(file.read() == before for file, before in old)


def test_a_job_is_submitted_now_and_collected_later_from_another_peer(lab, tmp_path):
    graph, terminals = random_case(1, WEIGHTS["integers"])
    first, others = (
        gridwise.Fleet(lab.client, lab.apis[0]),
        gridwise.Fleet(lab.client, lab.apis[1:], patience=60),
    )
    job = gridwise.submit(graph, terminals, on=first, certify=True, priority=2)
    endless = gridwise.submit(*hard_case(), on=first)
    lab.signal(signal.SIGKILL, 0)
    assert others.progress(endless).status in ("queued", "running")
    others.set_priority(endless, -3)
    others.cancel(endless)
    assert others.progress(endless).status == "cancelled"
    assert lab.run("status", endless)["priority"] == -3
    with pytest.raises(ValueError, match="another graph"):
        gridwise.collect(job, graph, terminals[1:], on=others)
    tree = gridwise.collect(job, graph, terminals[::-1], on=others, certificate=tmp_path)
    assert (tree.graph["status"], cost(tree)) == ("optimal", cost(gridwise.solve(graph, terminals)))
    gridwise.check(tmp_path)


@pytest.mark.parametrize(
    "weights",
    [
        [numpy.int32(1_500_000_000)] * 2,
        [numpy.uint8(200), numpy.uint8(100)],
        [numpy.float32(20_000_000), numpy.float32(1)],
        [Decimal(1_234_567), Decimal(2)],
        [Decimal(1_234_567), 2.0],
    ],
)
def test_weights_and_prizes_are_added_up_without_loss(weights):
    graph, whole = nx.Graph(), sum(map(int, weights))
    graph.add_weighted_edges_from((at, at + 1, weight) for at, weight in enumerate(weights))
    graph.add_nodes_from("ab")
    with localcontext(prec=6):
        facts = gridwise.solve(graph, [0, 2], prizes=dict(zip("ab", weights))).graph
    # As integers, since NumPy would round both sides of a comparison alike.
    sums = [int(facts[name]) for name in ("spent", "forgone", "cost", "lower_bound")]
    assert sums == [whole, whole, 2 * whole, 2 * whole]


def test_no_variable_and_no_config_changes_what_a_call_asks_for(monkeypatch, tmp_path):
    (tmp_path / "flags.toml").write_text("no-verify = true\nround = 0")
    monkeypatch.setenv("GRIDWISE_CONFIG", str(tmp_path / "flags.toml"))
    monkeypatch.setenv("GRIDWISE_NO_VERIFY", "1")
    facts = gridwise.solve(nx.Graph([(0, 1, {"weight": Decimal("1.5")})]), [0, 1]).graph
    assert (facts.get("assurance"), facts["status"], facts["rounded"]) == (None, "optimal", None)
    assert gridwise.solve(nx.path_graph(2), [0, 1], verify=False).graph["assurance"] == "plain"


@pytest.mark.parametrize("weight", [0, 0.0, 7, 7.0, 0.1, 1e-4, 9e-5, 1e-7, 9.9e15, 1e16, 10**17, True])
def test_a_file_spells_each_weight_as_a_decimal_does(weight):
    """`collect` knows a job by its file, which an earlier release may have written."""
    graph = nx.MultiGraph()
    graph.add_weighted_edges_from([("a", "b", float("inf")), ("b", "a", 10**18), ("a", "b", weight)])
    file = gridwise.instance.Instance(graph, "ab", "weight", None).file.decode()
    assert f"\nEdges 1\nE 1 2 {Decimal(repr(weight + 0))}\nEND" in file
