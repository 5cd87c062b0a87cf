"""Whatever shows a result of a file with no EOF says that it may have been cut short."""

import json

import gridwise
import pytest
from conftest import gridwise as run

SHORT = """SECTION Graph
Nodes 3
Edges 3
E 1 2 4
E 2 3 5
E 1 3 20
END
SECTION Terminals
Terminals 2
RootP 1
TP 2 60
TP 3 100
END
"""


@pytest.fixture
def short(tmp_path):
    (tmp_path / "short.stp").write_text(SHORT)
    return tmp_path / "short.stp"


def test_a_fleets_tables_say_so(short, lab):
    fleet = ["--client", lab.client, "--peer", lab.apis[0]]
    assert "may be cut short" in run("submit", short, "--wait", *fleet)
    assert "may be cut short" in run("status", lab.jobs()[0]["job"], *fleet)


def test_a_variant_and_its_own_variant_say_so_once(short, tmp_path):
    run("what-if", short, "--ban", "2:3", "-o", tmp_path / "one.stp")
    run("what-if", tmp_path / "one.stp", "--ban", "1:2", "-o", tmp_path / "two.stp")
    for name in ["one.stp", "two.stp"]:
        assert sum("no EOF" in note for note in json.loads(run("solve", tmp_path / name, "--json"))["notes"]) == 1


def test_python_warns(short):
    with pytest.warns(UserWarning, match="no EOF"):
        study = gridwise.Study(short)
    with pytest.warns(UserWarning, match="no EOF"):
        study.what_if(ban=["2:3"])
    with pytest.warns(UserWarning, match="no EOF"):
        gridwise.curve(short)


def test_check_and_compare_say_so(short, tmp_path):
    answer = tmp_path / "short.json"
    answer.write_text(run("solve", short, "--json"))
    for arguments in [["check", short, answer], ["compare", answer, answer]]:
        assert "cut short" in gridwise.Local().call(arguments)[2]
