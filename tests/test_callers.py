"""A command or a request gives the true answer or a true error: nothing old, and nothing dropped unsaid."""

import base64
import json
import os
import random
import signal
import subprocess
import time
import urllib.error
from pathlib import Path
from xml.etree import ElementTree

import gridwise
import networkx
import pytest
from conftest import PATIENCE_SECONDS, eventually, known_bug
from test_page import ENDLESS

TOWNS = "id,name,lat,lon,source\na,???>>>,50,8,1\nb,East,50,9,\nc,North,50.4,8.5,\n"


def run(words, lab=None):
    where = ["--client", lab.client, "--peer", ",".join(lab.apis)] if lab else []
    command = [os.environ["GRIDWISE_BINARY"], *words.split(), *where]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False)


def stp(edges, terminals):
    lines = ["SECTION Graph", f"Nodes {max(max(edge[:2]) for edge in edges)}", f"Edges {len(edges)}"]
    lines += [*(f"E {a} {b} {cost}" for a, b, cost in edges), "END", "SECTION Terminals", f"Terminals {len(terminals)}"]
    return "\n".join([*lines, *(own if isinstance(own, str) else f"T {own}" for own in terminals), "END", "EOF\n"])


def write_cube():
    """No solve proves it within a test. With equal costs, the root would at once."""
    draw = random.Random(1)
    ends = [(at + 1, (at | 1 << bit) + 1) for at in range(512) for bit in range(9) if not at >> bit & 1]
    edges = [(*pair, draw.randrange(100, 111)) for pair in ends]
    Path("cube.stp").write_text(stp(edges, [at + 1 for at in range(512) if at.bit_count() % 2]))


def refusal(lab, path, body=None):
    with pytest.raises(urllib.error.HTTPError) as raised:
        lab.request(f"/v1/{path}", body)
    return raised.value.code, json.load(raised.value)["message"]


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("towns.csv").write_text(TOWNS)
    assert run("import --towns towns.csv -o q.stp").returncode == 0


def test_a_plan_is_never_older_than_an_answer_that_was_told(lab):
    write_cube()
    job = lab.run("submit", "cube.stp")["job"]
    eventually(lambda: [own for own in json.loads(lab.request("/v1/watch"))["jobs"] if own["answer"]])
    last = lab.run("cancel", job)
    for peer in range(3):
        figures = json.loads(lab.request(f"/v1/watch/{job}/plan?format=figures", peer=peer))
        assert (figures["status"], figures["cost"]) == ("cancelled", last["cost"])


def test_a_stopped_jobs_plan_follows_a_better_tree_at_once(lab):
    write_cube()
    job = json.loads(lab.request("/v1/jobs", b"SECTION Start\nEND\n" + Path("cube.stp").read_bytes(), peer=1))["job"]
    # Peer 1 betters that poor start alone, and is paused while the others cancel the job.
    lab.signal(signal.SIGSTOP, 0, 2)
    time.sleep(6)
    lab.signal(signal.SIGSTOP, 1)
    lab.signal(signal.SIGCONT, 0, 2)
    where = f"--json --patience {PATIENCE_SECONDS} --client {lab.client} --peer {lab.apis[0]}"
    first = json.loads(run(f"cancel {job} {where}").stdout)["cost"]
    eventually(lambda: [own for own in json.loads(lab.request("/v1/watch"))["jobs"] if own["answer"]])
    lab.signal(signal.SIGCONT, 1)
    deadline = time.monotonic() + 15
    while (told := json.loads(run(f"result {job} {where}").stdout)["cost"]) == first and time.monotonic() < deadline:
        time.sleep(0.1)
    assert json.loads(lab.request(f"/v1/watch/{job}/plan?format=figures"))["cost"] <= told


def test_a_target_with_no_plan_leaves_no_earlier_plan():
    Path("apart.stp").write_text(stp([(1, 2, 4), (3, 4, 1)], ["RootP 1", "TP 2 9", "TP 3 9"]))
    for share, has_plan in ("50%", True), ("100%", False):
        assert run(f"curve apart.stp --coverage {share} --bill bill.csv --cables cables.csv").returncode == 0
        assert ("no plan" not in Path("bill.csv").read_text()) == has_plan
        assert len(Path("cables.csv").read_text().splitlines()) == 1 + has_plan
    assert "no plan,infeasible," in Path("bill.csv").read_text()


def test_solve_neither_overwrites_its_start_nor_succeeds_without_its_certificate():
    Path("q.json").write_text(answer := run("solve q.stp --json").stdout)
    assert run("solve q.stp --start q.json --csv q.json").returncode == 2
    assert Path("q.json").read_text() == answer
    done = run("solve q.stp --json --certificate /dev/full")
    assert (done.returncode, json.loads(done.stdout)["status"]) == (2, "optimal")


def test_a_forgotten_job_is_refused_by_name(lab):
    job, gone = (lab.run("submit", "q.stp", "--wait")["job"] for _ in range(2))
    lab.run("forget", gone)
    for path, body in (f"jobs/{job}/curve?jobs={gone}", None), (f"jobs/{gone}/what-if", b'{"per_premise": "5"}'):
        assert refusal(lab, path, body) == (409, f"job {gone} is forgotten, and its file with it")


def test_a_certificate_that_can_never_come_is_refused(lab):
    job, gone = (lab.run("submit", "q.stp", "--wait", *flags)["job"] for flags in ([], ["--certify"]))
    assert refusal(lab, f"jobs/{gone}/certificate") == (503, "this peer has not collected it")
    lab.run("forget", gone)
    assert [refusal(lab, f"jobs/{own}/certificate")[0] for own in (job, gone)] == [409, 409]


def test_no_route_drops_a_parameter(lab):
    job = lab.run("submit", "q.stp", "--wait")["job"]
    watched = [f"{job}/plan?format=report&optical-reach=9", f"{job}/compare?with={job}&a=1", f"variants?jobs={job}&a=1"]
    others = [f"jobs/{job}/curve?a=1", f"jobs/{job}/curve?phases=5", f"jobs/{job}/export?without_quorum=true"]
    for path in [*(f"watch/{own}" for own in watched), *others]:
        assert refusal(lab, path)[0] == 400
    assert refusal(lab, f"jobs/{job}/what-if?ban=a:b", b'{"per_premise": "5"}')[0] == 400


def test_a_refused_cancel_leaves_the_job_running(lab):
    job = json.loads(lab.request("/v1/jobs", ENDLESS))["job"]
    assert refusal(lab, f"jobs/{job}/cancel?seen=None", b"")[0] == 400
    assert lab.run("result", job)["status"] in ("queued", "running")


def test_base64_may_have_escapes(lab):
    plain = json.dumps({"name": "q", "towns": {"name": "q.csv", "base64": base64.b64encode(TOWNS.encode()).decode()}})
    escaped = plain.replace("/", "\\/").replace("+", "\\u002B")
    assert escaped != plain
    assert lab.request("/v1/import", escaped.encode()) == lab.request("/v1/import", plain.encode())


def test_phases_are_shown_or_said_to_be_idle(lab):
    lab.run("submit", "q.stp", "--wait")
    assert "phase 2" in run("result q --phases 60", lab).stdout
    assert run("result q --phases junk", lab).returncode == 2
    for words in "solve q.stp --json", "curve q.stp", "what-if q.stp --per-premise 5 -o other.stp":
        assert "show nothing here" in run(f"{words} --phases 60").stderr


@pytest.mark.parametrize("bound", ["--time-limit=2", "--patience=1"])
def test_a_curve_gives_up_on_a_fleet_that_is_gone(lab, bound):
    write_cube()
    where = ["--client", lab.client, "--peer", ",".join(lab.apis)]
    curve = subprocess.Popen([os.environ["GRIDWISE_BINARY"], "curve", "cube.stp", "--points=2", bound, *where])
    try:
        eventually(lambda: any(lab.run("result", own["job"])["seconds"] > 0.5 for own in lab.jobs()))
        lab.signal(signal.SIGKILL, 0, 1, 2)
        assert curve.wait(PATIENCE_SECONDS) in (3, 4)
    finally:
        curve.kill()


def test_a_local_curve_starts_no_more_solves_after_its_limit():
    write_cube()
    done = run("curve cube.stp --points 20 --threads 1 --time-limit 0.001")
    assert done.returncode == 3
    assert sum(line.startswith("cube") for line in done.stderr.splitlines()) == 1


def test_a_local_curve_needs_no_credential(monkeypatch):
    monkeypatch.setenv("GRIDWISE_PEER", "peer.invalid:7401")
    assert gridwise.curve("q.stp")


def test_pythons_curve_takes_a_list_of_phases():
    gridwise.curve("q.stp", coverage="100%", phases=[60, 100], bill="bill.csv")
    assert "phase 2" in Path("bill.csv").read_text()


def test_several_targets_make_no_files_beside_a_pipe():
    os.mkfifo("pipe")
    assert run("curve q.stp --coverage 50%,90% --bill pipe").returncode == 2
    assert not list(Path().glob("pipe-*"))


def test_a_batch_with_a_file_that_no_fleet_takes_submits_nothing(lab):
    Path("fine.stp").write_text(stp([(1, 2, "1." + "1" * 90)], [1, 2]))
    assert run("submit q.stp fine.stp --round auto", lab).returncode == 2
    assert lab.jobs() == []


def test_a_plot_is_xml_whatever_a_job_is_called(lab):
    job = json.loads(lab.request("/v1/jobs?name=a%EF%BF%BF", Path("q.stp").read_bytes()))["job"]
    lab.run("result", job, "--wait")
    eventually(lambda: json.loads(lab.request("/v1/watch"))["jobs"][0]["answer"])
    assert ElementTree.fromstring(json.loads(lab.request(f"/v1/watch/variants?jobs={job}"))["plot"]).tag.endswith("svg")


def test_a_name_may_look_like_an_id(lab):
    name = "0123456789abcdef" * 2
    job = lab.run("submit", Path("q.stp").rename(f"{name}.stp"), "--wait")["job"]
    assert lab.run("result", name, "--patience=1")["job"] == job


def test_a_variant_is_rounded_as_its_original(lab):
    edges = [(1, 2, "1.123456789012"), (2, 3, "2.123456789012"), (1, 3, "9.1")]
    file, rounding, found = stp(edges, ["RootP 1", "TP 2 5.123456789012", "TP 3 7.987654321098"]), 0, []
    for cost in 10, 11, 12:
        job = json.loads(lab.request(f"/v1/jobs?round={rounding}", file.encode()))["job"]
        found.append(lab.run("result", job, "--wait")["rounded"]["decimals"])
        variant = json.loads(lab.request(f"/v1/jobs/{job}/what-if", json.dumps({"tariff": [f"1:3={cost}"]}).encode()))
        file, rounding = variant["file"], variant["parameters"]["round"]
    assert found == [2, 2, 2]


def test_a_cable_of_the_best_plan_is_forced_for_nothing_without_that_plan(lab):
    def layer(name, kind, *shapes):
        features = [{"type": "Feature", "geometry": {"type": kind, "coordinates": at}, "properties": own} for at, own in shapes]
        Path(name).write_text(json.dumps({"type": "FeatureCollection", "features": features}), encoding="utf-8")
        return name

    def house(wall, tip, **own):
        return [[[wall, 48.0001], [tip, 48.00015], [wall, 48.0002], [wall, 48.0001]]], own

    # Two houses share the corner that is nearest to the road, and only the second pays.
    houses = house(9, 9.0001, source=1), house(9.001, 9.0009, revenue=1), house(9.001, 9.0011, revenue=900)
    roads = layer("roads.geojson", "LineString", ([[9, 48], [9.002, 48]], {}))
    for command in (
        f"import --roads {roads} --sites {layer('sites.geojson', 'Polygon', *houses)} -o street.stp",
        "what-if street.stp --force 48,9.001;48.0001,9.001 -o forced.stp",
    ):
        assert run(command).returncode == 0
    street, forced = (lab.run("submit", file, "--wait")["cost"] for file in ("street.stp", "forced.stp"))
    assert forced == street


def test_huge_floats_are_rounded():
    seen = []
    tree = gridwise.solve(networkx.Graph([("a", "b", {"weight": 1e27})]), ["a", "b"], progress=seen.append)
    assert (tree.graph["status"], tree.graph["cost"], seen[-1].cost, seen[-1].lower_bound) == ("optimal", 1e27, 1e27, 1e27)


@pytest.mark.parametrize("factor", [2.0**62, 2.0**90, 2.0**900])
def test_a_huge_factor_changes_no_tree(factor):
    draw, grid = random.Random(1), networkx.grid_2d_graph(4, 4)
    weights, prizes = {edge: draw.random() for edge in grid.edges}, {node: draw.random() / 2 for node in grid}

    def solve(factor):
        networkx.set_edge_attributes(grid, {edge: weight * factor for edge, weight in weights.items()}, "weight")
        return gridwise.solve(grid, [(0, 0), (3, 3)], prizes={node: prize * factor for node, prize in prizes.items()}, start=[((0, 0), (0, 1))])

    plain, huge = solve(1), solve(factor)
    assert set(huge.edges) == set(plain.edges) and huge.graph["cost"] == plain.graph["cost"] * factor
    assert huge.graph["cost"] * (1 - 1e-9) < huge.graph["lower_bound"] <= huge.graph["cost"] and huge.graph["rounded"] < 0


def beside_a_penalty(unit, penalty, terminals, **options):
    draw, grid = random.Random(1), networkx.grid_2d_graph(5, 5)
    networkx.set_edge_attributes(grid, {edge: draw.random() * unit for edge in grid.edges}, "weight")
    prizes = {node: draw.random() * unit / 2 for node in grid}
    grid.add_edge((0, 0), "far", weight=penalty)
    return gridwise.solve(grid, terminals, prizes=prizes, **options)


@pytest.mark.parametrize("terminals", [[], [(0, 0), (4, 4)]])
@pytest.mark.parametrize(("unit", "penalty"), [(1, 1e9), (1, 1e15), (1, 1e300), (1e-20, 1e300), (1e27, 1e50), (1e27, 1e300)])
def test_a_penalty_takes_no_digits_from_a_tree_with_prizes(unit, penalty, terminals):
    plain, tree = (beside_a_penalty(unit, weight, terminals) for weight in (unit, penalty))
    assert set(tree.edges) == set(plain.edges)
    assert tree.graph["cost"] * (1 - 1e-11) < tree.graph["lower_bound"] <= tree.graph["cost"]


@pytest.mark.parametrize("terminals", [[], [(0, 0)]])
@pytest.mark.parametrize(("unit", "prize"), [(1, 1e9), (1, 1e18), (1, 1e300), (1e-20, 1e18), (1e27, 1e50), (1e27, 1e300)])
def test_a_huge_prize_takes_no_digits_from_a_tree(unit, prize, terminals, tmp_path):
    draw, grid = random.Random(1), networkx.grid_2d_graph(5, 5)
    networkx.set_edge_attributes(grid, {edge: draw.random() * unit for edge in grid.edges}, "weight")
    prizes = {node: draw.random() * unit / 2 for node in grid if node != (4, 4)}
    best = gridwise.solve(grid, [*terminals, (4, 4)], prizes=prizes)
    tree = gridwise.solve(grid, terminals, prizes=prizes | {(4, 4): prize}, certificate=tmp_path)
    assert set(tree.edges) == set(best.edges)
    assert best.graph["cost"] * (1 - 1e-11) < tree.graph["lower_bound"] <= tree.graph["cost"]
    gridwise.check(tmp_path)


def test_prizes_of_several_ranks_take_no_digits_from_a_tree():
    path = networkx.path_graph(40)
    networkx.set_edge_attributes(path, 1e-20 / 3, "weight")
    tree = gridwise.solve(path, [0], prizes=dict.fromkeys(path, 1e-20) | {1: 6e-8, 2: 0.9, 3: 1e280})
    assert tree.graph["lower_bound"] / 1e-20 == pytest.approx(13)


@pytest.mark.parametrize("penalty", [1e15, 1e300])
def test_a_penalty_takes_no_points_from_a_curve(penalty):
    def curve(weight):
        draw, grid = random.Random(1), networkx.grid_2d_graph(4, 4)
        networkx.set_edge_attributes(grid, {edge: draw.random() for edge in grid.edges}, "weight")
        prizes = dict.fromkeys(grid, 0.25)
        grid.add_edge((0, 0), "far", weight=weight)
        points = gridwise.Study(grid, [(0, 0), (3, 3)], prizes=prizes).curve(budget=3.5)
        return [(point.premises, point.most_premises, point.spend, round(point.per_premise, 6)) for point in points]

    assert curve(penalty) == curve(9.0)


def test_a_fleet_keeps_those_digits_and_proves_them(lab, tmp_path):
    tree = beside_a_penalty(1, 1e15, [(0, 0), (4, 4)], on=gridwise.Fleet(lab.client, lab.apis), certificate=tmp_path)
    assert tree.graph["cost"] * (1 - 1e-11) < tree.graph["lower_bound"]
    gridwise.check(tmp_path)


def test_a_copy_of_a_plans_layers_keeps_the_duct_that_it_only_taps(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roads.csv").write_text('wkt\n"LINESTRING(9 48,9.01 48)"\n')
    Path("duct.csv").write_text('wkt\n"LINESTRING(9.002 48,9.002 48.002)"\n')
    Path("tariffs.csv").write_text("class,price\nexisting,2\n*,10\n")

    def quarter(existing, more):
        Path("sites.csv").write_text(f"id,lat,lon\na,48.002,9.0021\nb,48.0021,9.0021\n{more}")
        run(f"import --roads roads.csv --sites sites.csv --tariffs tariffs.csv --reach 30 --existing {existing} -o q.stp").check_returncode()
        run("solve q.stp --geojson q.geojson").check_returncode()
        return json.loads(Path("q.geojson").read_text())

    Path("copy.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": quarter("duct.csv", "")["features"]}))
    assert quarter("copy.geojson", "c,48,9.008\n")["cost"] == pytest.approx(quarter("duct.csv", "c,48,9.008\n")["cost"], abs=1)


def huge(unit):
    return networkx.Graph([("a", "b", {"weight": 1.5 * unit}), ("b", "c", {"weight": 2 * unit}), ("a", "c", {"weight": 4 * unit})])


def test_huge_floats_get_a_certificate(tmp_path):
    tree = gridwise.solve(huge(1e27), "ac", certificate=tmp_path)
    assert tree.graph["cost"] == pytest.approx(3.5e27) == tree.graph["lower_bound"]
    gridwise.check(tmp_path)
    assert json.loads((tmp_path / "answer.json").read_text())["name"] == "graph (in units of 1e27)"


def test_a_fleet_solves_huge_floats(lab, tmp_path):
    fleet, seen = gridwise.Fleet(lab.client, lab.apis), []
    tree = gridwise.solve(huge(1e27), "ac", on=fleet, progress=seen.append, start=[("a", "c")])
    job = gridwise.submit(huge(1e27), "ac", on=fleet, certify=True)
    collected = gridwise.collect(job, huge(1e27), "ac", on=fleet, certificate=tmp_path)
    resumed = gridwise.solve(huge(1e27), "ac", on=fleet, resume=job)
    bounds = [each.graph["lower_bound"] for each in (tree, collected, resumed)]
    assert [*bounds, seen[-1].cost, fleet.progress(job).cost] == pytest.approx([3.5e27] * 5)
    gridwise.check(tmp_path)
    for other in (1, 1e28):
        with pytest.raises(ValueError, match="another graph"):
            gridwise.collect(job, huge(float(other)), "ac", on=fleet)


def test_a_graphs_name_changes_no_unit():
    graph, seen = huge(1), []
    graph.name = "ducts (in units of 1e3)"
    gridwise.solve(graph, "ac", progress=seen.append)
    assert seen[-1].cost == 3.5


@pytest.mark.parametrize("penalty", [None, 1e300])
def test_a_study_takes_huge_floats(penalty, tmp_path):
    def figures(unit):
        draw, grid = random.Random(1), networkx.grid_2d_graph(4, 4)
        networkx.set_edge_attributes(grid, {edge: draw.random() * unit for edge in grid.edges}, "weight")
        prizes = {node: draw.random() * unit / 2 for node in grid}
        grid.add_weighted_edges_from([((0, 0), "far", penalty)] * bool(penalty))
        study = gridwise.Study(grid, [(0, 0), (3, 3)], prizes=prizes, folder=tmp_path)
        study.what_if("changed", force=[((0, 0), (0, 1))], tariffs={((1, 1), (1, 2)): unit / 100}, sites={(2, 0): 3 * unit, (0, 3): "skip"})
        study.what_if(revenue_factor=1.5)
        kinds = ["cost", "lower_bound", "spent", "per_site_served", "revenue_won", "revenue_forgone", "cost_change"]
        point = study.curve(points=3, budget=3 * unit)[-1]
        amounts = [*(row[kind] for row in study.table() for kind in kinds), study.plans[1].tree.size("weight"), point.spend, point.target.split()[-1]]
        return study, [float(amount) / unit for amount in amounts]

    (_, plain), (study, scaled) = figures(1.0), figures(1e27)
    assert scaled == pytest.approx(plain, rel=1e-3)
    with pytest.warns(UserWarning, match="units of 1e26"):
        study.plot(tmp_path / "plot.svg")
    assert "changed (in units of 1e26)" in (tmp_path / "plot.svg").read_text()
    assert (tmp_path / "changed (in units of 1e26).stp").exists()


def test_a_study_on_a_fleet_takes_one_huge_edge(lab):
    path = networkx.path_graph(5)
    networkx.set_edge_attributes(path, {(0, 1): 1e3, (1, 2): 1e3, (2, 3): 1e3, (3, 4): 1e40}, "weight")
    study = gridwise.Study(path, [0, 4], on=gridwise.Fleet(lab.client, lab.apis))
    assert [float(study.plan.cost), float(study.what_if(tariffs={(3, 4): 2.5e40}).cost_change)] == pytest.approx([1e40, 1.5e40])


@known_bug("a-variant-cannot-outgrow-the-unit-of-its-study")
def test_a_variant_may_outgrow_the_unit_of_its_study():
    try:
        variant = gridwise.Study(huge(1.0), "ab").what_if(force=[("a", "b")], tariffs={("a", "b"): 1e27})
    except (gridwise.GridwiseError, ValueError) as error:
        raise AssertionError(error) from error
    assert float(variant.cost) == pytest.approx(1e27)
