"""The Python client, as pip installed it, against the real binary."""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from fractions import Fraction

import networkx as nx
import pytest
from conftest import eventually
from conftest import gridwise as run

import gridwise

WEIGHTS = {
    "integers": lambda draw: draw.randrange(5),
    "floats": lambda draw: draw.random() * 1000,
    "floats of any size": lambda draw: draw.random() * 10.0 ** draw.randrange(-20, 12),
    "fractions": lambda draw: Fraction(draw.randrange(100), 21),
    "decimals": lambda draw: 10**12 + Decimal(draw.randrange(100)) / 1000,
}


def random_case(seed, weight):
    draw = random.Random(seed)
    graph = nx.relabel_nodes(
        nx.connected_watts_strogatz_graph(10, 4, 0.5, seed=seed), lambda node: ("town", node)
    )
    nx.set_edge_attributes(graph, {edge: weight(draw) for edge in graph.edges}, "weight")
    return graph, draw.sample(list(graph), 4)


def brute_force(graph, terminals):
    others = [node for node in graph if node not in terminals]
    extras = (extra for size in range(len(others) + 1) for extra in itertools.combinations(others, size))
    spans = filter(nx.is_connected, (graph.subgraph([*terminals, *extra]) for extra in extras))
    return min(map(cost, map(nx.minimum_spanning_tree, spans)))


def cost(tree):
    return sum(weight for *_, weight in tree.edges(data="weight"))


def exactly(graph):
    """With each float as the decimal that it prints as."""
    copy = graph.copy()
    for *_, data in copy.edges(data=True):
        data["weight"] = Fraction(str(data["weight"]))
    return copy


def assert_optimal(tree, graph, terminals):
    """Exactly, or else the answer says why not, and its bound holds and is very close."""
    assert nx.is_tree(tree) and set(terminals) <= set(tree) and cost(tree) == tree.graph["cost"]
    assert all(graph.edges[start, end] == data for start, end, data in tree.edges(data=True))
    optimum, bound = brute_force(exactly(graph), terminals), tree.graph["lower_bound"]
    if tree.graph["status"] == "optimal":
        assert cost(exactly(tree)) == optimum and bound == cost(tree)
    else:
        assert tree.graph["status"] == "optimal_rounded" and tree.graph["rounded"] is not None
        assert isinstance(cost(tree), (float, Fraction))
        assert cost(tree) * (1 - 1e-12) <= bound <= optimum


def hard_case():
    """A hypercube with every other corner a terminal, and nearly equal weights. Nobody has proved one so large."""
    graph, draw = nx.hypercube_graph(10), random.Random(1)
    nx.set_edge_attributes(graph, {edge: draw.randint(100, 110) for edge in graph.edges}, "weight")
    return graph, [corner for corner in graph if sum(corner) % 2 == 0]


@pytest.mark.parametrize("kind", WEIGHTS)
def test_local_trees_match_brute_force(kind):
    for seed in range(15):
        graph, terminals = random_case(seed, WEIGHTS[kind])
        assert_optimal(gridwise.solve(graph, terminals, verify=seed % 3 > 0), graph, terminals)


def weighted(*edges):
    return nx.Graph([(start, end, {"weight": weight}) for start, end, weight in edges])


@pytest.mark.parametrize("penalty", [1e15, 1e300, 10**40, float("inf")])
def test_a_penalty_elsewhere_rounds_nothing(penalty):
    tree = gridwise.solve(weighted((0, 1, 1.4), (1, 2, 1.4), (0, 2, 2.6), (2, 3, penalty)), [0, 2])
    assert tree.graph.pop("job")
    assert tree.graph == {"status": "optimal", "cost": 2.6, "lower_bound": 2.6, "rounded": None}


def test_a_rounded_answer_says_so_and_is_in_the_graphs_own_weights():
    tree = gridwise.solve(weighted((0, 1, 1.75), (1, 2, 1.75), (0, 2, 3.25)), [0, 2], round=0)
    assert tree.graph.pop("job")
    assert tree.graph == {"status": "optimal_rounded", "cost": 3.5, "lower_bound": 2, "rounded": 0}


def test_an_old_tree_is_mended_and_started_from():
    graph, terminals = random_case(0, lambda draw: 1 + draw.randrange(9))
    old = gridwise.solve(graph, terminals)
    assert gridwise.solve(graph, terminals, start=old).graph["start"]["missing_edges"] == 0
    graph.remove_edge(*next(iter(old.edges)))
    new = gridwise.solve(graph, terminals, start=[*old.edges, ("gone", terminals[0])])
    assert new.graph["start"]["missing_edges"] == 2
    assert_optimal(new, graph, terminals)


def test_a_weight_that_no_edge_has_is_an_error():
    roads = nx.Graph([(0, 1, {"length": 5})])
    for graph, weight in [(roads, "lenght"), (roads, "weight"), (nx.path_graph(2), "length")]:
        with pytest.raises(ValueError, match="no edge has"):
            gridwise.solve(graph, [0, 1], weight)
    assert gridwise.solve(roads, [0, 1], None).graph["cost"] == 1


def test_multigraphs_keep_their_keys_and_attributes():
    graph = nx.MultiGraph(
        [("a", "b", "road", {"km": 5}), ("b", "a", "rail", {"km": 2}), ("b", "c"), ("c", "c")]
    )
    graph.nodes["b"]["people"] = 7
    with pytest.raises(ValueError, match="no 'km'.*none: 2"):
        gridwise.solve(graph, "ac", weight="km")
    graph.edges["b", "c", 0]["km"] = graph.edges["c", "c", 0]["km"] = 1
    tree = gridwise.solve(graph, iter("aca"), weight="km")
    assert set(tree.edges) == {("a", "b", "rail"), ("b", "c", 0)}
    assert (tree.nodes["b"], tree.graph["cost"], graph.graph) == ({"people": 7}, 3, {})


def test_one_terminal_or_none_needs_no_edges():
    assert list(gridwise.solve(nx.path_graph(3), [1])) == [1]
    assert list(gridwise.solve(nx.path_graph(3), [])) == []


@pytest.mark.parametrize(
    "graph, error",
    [
        (nx.empty_graph(2), gridwise.Infeasible),
        (nx.Graph([(0, 1, {"weight": float("inf")})]), gridwise.Infeasible),
        (nx.empty_graph(1), nx.NodeNotFound),
        (nx.DiGraph([(0, 1)]), nx.NetworkXNotImplemented),
        (nx.Graph([(0, 1, {"weight": -1})]), ValueError),
        (nx.Graph([(0, 1, {"weight": float("nan")})]), ValueError),
        (nx.Graph([(0, 1, {"weight": 10**30})]), gridwise.GridwiseError),
    ],
)
def test_what_has_no_tree_raises(graph, error):
    with pytest.raises(error):
        gridwise.solve(graph, [0, 1])


def test_a_stopped_search_is_continued_on_request(saved_runs):
    for resume, runs in [(False, 1), (True, 1), (False, 2)]:
        gridwise.solve(*hard_case(), on=gridwise.Local(threads=1, resume=resume), time_limit=0.1)
        assert len(list(saved_runs.iterdir())) == runs


def test_a_stopped_search_is_not_called_optimal():
    tree = gridwise.solve(*hard_case(), on=gridwise.Local(threads=1), time_limit=1)
    assert tree.graph["status"] == "time_limit" and tree.graph["lower_bound"] < tree.graph["cost"] == cost(tree)


def test_a_fleet_is_used_past_a_dead_and_a_frozen_peer(lab):
    lab.signal(signal.SIGSTOP, 0)
    fleet = gridwise.Fleet(lab.client, ["127.0.0.1:1", *lab.apis], patience=60)
    for seed, weight in enumerate(WEIGHTS.values()):
        graph, terminals = random_case(seed, weight)
        assert_optimal(gridwise.solve(graph, terminals, on=fleet), graph, terminals)


def test_a_stopped_job_is_resumed_for_its_own_graph_only(lab):
    fleet = gridwise.Fleet(lab.client, lab.apis)
    stopped = gridwise.solve(*hard_case(), on=fleet, time_limit=2).graph
    with pytest.raises(ValueError, match="another graph"):
        gridwise.solve(nx.path_graph(2), [0, 1], on=fleet, resume=stopped["job"])
    resumed = gridwise.solve(*hard_case(), on=fleet, time_limit=2, resume=stopped["job"]).graph
    assert resumed["cost"] <= stopped["cost"] and resumed["lower_bound"] >= stopped["lower_bound"]
    assert [job.get("resumes") for job in lab.jobs(peer=0)] == [None, stopped["job"]]


def test_a_wait_outlives_its_peer(lab):
    with ThreadPoolExecutor() as threads:
        solving = threads.submit(
            gridwise.solve, *hard_case(), on=gridwise.Fleet(lab.client, lab.apis), time_limit=10
        )
        job = eventually(lambda: lab.jobs(peer=1))[0]["job"]
        eventually(lambda: json.loads(lab.request(f"/v1/jobs/{job}", peer=1))["cost"])
        lab.signal(signal.SIGKILL, 0)
        assert not solving.done()
        assert nx.is_tree(solving.result())
    assert len(lab.jobs(peer=1)) == 1


def test_a_wrong_token_and_a_dead_fleet_raise(lab, tmp_path):
    forged = tmp_path / "client.toml"
    forged.write_text(lab.client.read_text().replace(lab.token, "guess"))
    with pytest.raises(gridwise.GridwiseError, match="token"):
        gridwise.solve(nx.path_graph(2), [0, 1], on=gridwise.Fleet(forged, lab.apis))
    with pytest.raises(gridwise.Unavailable, match="127.0.0.1:1"):
        gridwise.solve(nx.path_graph(2), [0, 1], on=gridwise.Fleet(lab.client, "127.0.0.1:1", patience=0))


@pytest.mark.parametrize("source", ["a peer", "a peer, for an older file", "its file", "an older file"])
def test_a_revoked_machine_is_shown_no_token(source, tmp_path, monkeypatch):
    keys, apis, graph = ["--keys", tmp_path], {}, nx.path_graph(2)
    run("init", tmp_path, "--sites=a")
    run("user", "add", "ann", "--role=planner", *keys, "-o", tmp_path / "ann.toml")
    with contextlib.ExitStack() as peers:
        # Each is alone, so the stolen one never hears of it.
        for name in ("honest", "stolen"):
            run("machine", "add", name, *keys, "-o", tmp_path / name)
            command = [os.environ["GRIDWISE_BINARY"], "peer", "--fleet", tmp_path / name, "--site=a"]
            command += ["--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--data", tmp_path / f"{name}.data"]
            peer = subprocess.Popen([*command, "--log-format=json", "--threads=1"], stderr=subprocess.PIPE)
            peers.callback(peers.enter_context(peer).kill)
            apis[name] = json.loads(peer.stderr.readline())["api"]
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "operator"))
        run("machine", "revoke", "stolen", *keys, "--peer", apis["honest"])
        run("user", "add", "bob", "--role=planner", *keys, "-o", tmp_path / "bob.toml")
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "planner"))
        client = tmp_path / ("ann.toml" if "peer" in source else "bob.toml")
        if "older" in source:
            client.write_text(client.read_text().replace("verifier =", "a =").replace("revocations =", "b ="))
        if "peer" in source:
            gridwise.solve(graph, [0, 1], on=gridwise.Fleet(client, apis["honest"], patience=60))
        with pytest.raises(gridwise.GridwiseError, match="that machine is revoked"):
            gridwise.solve(graph, [0, 1], on=gridwise.Fleet(client, apis["stolen"]))
        # What the authority has not signed turns nobody away.
        signed = re.findall("revoked-machine[^\"]*", (tmp_path / "fleet.toml").read_text())
        (tmp_path / "operator/gridwise").mkdir(parents=True, exist_ok=True)
        (tmp_path / "operator/gridwise/revoked-machines").write_text("\n".join(signed).replace("stolen", "honest"))
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "operator"))
        gridwise.solve(graph, [0, 1], on=gridwise.Fleet(client, apis["honest"], patience=60))


def test_a_peer_that_has_a_new_token_already_is_passed_over(lab, tmp_path):
    changed = tmp_path / "fleet.toml"
    changed.write_text(lab.client.with_name("fleet.toml").read_text().replace(lab.token, "n" * 64))
    changed.chmod(0o600)
    places = ["--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--data", tmp_path / "data"]
    command = [os.environ["GRIDWISE_BINARY"], "peer", "--fleet", changed, "--site=a", "--log-format=json"]
    with subprocess.Popen([*command, *places, "--threads=1"], stderr=subprocess.PIPE) as peer:
        try:
            fleet = gridwise.Fleet(lab.client, [json.loads(peer.stderr.readline())["api"], *lab.apis])
            graph = nx.Graph([(0, 1)], name="a name of\ntwo lines")
            assert gridwise.solve(graph, [0, 1], on=fleet).graph["cost"] == 1
        finally:
            peer.kill()
