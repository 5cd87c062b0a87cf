"""Python's files are under the command's guard."""

from pathlib import Path

import gridwise
import networkx as nx
import pytest
from conftest import gridwise as command


def test_a_study_replaces_its_own_files_and_no_others(tmp_path):
    source = tmp_path / "town.stp"
    command("generate", "--towns", 9, "-o", source)
    source.write_bytes(b"# mine\n" + source.read_bytes())
    for _ in range(2):
        study = gridwise.Study(source, folder=tmp_path)
        study.what_if("again", sites={"1": "skip"})

    command("generate", "--towns", 9, "-o", tmp_path / "other.stp")
    (tmp_path / "roads.json").write_text('{"type": "FeatureCollection", "features": []}')
    before = {path: path.read_bytes() for path in tmp_path.iterdir() if path.is_file()}
    for name in "other", "roads":
        with pytest.raises(ValueError, match="would be lost"):
            study.what_if(name, sites={"1": "skip"})
    assert before == {path: path.read_bytes() for path in tmp_path.iterdir() if path.is_file()}


@pytest.mark.parametrize("name", ["graph.stp", "answer.json", "graph.proof"])
def test_a_certificates_folder_loses_no_file_of_the_users(tmp_path, name):
    for size in 3, 4:
        gridwise.solve(nx.path_graph(size), [0, 2], weight=None, certificate=tmp_path)
    (tmp_path / name).write_text("mine")
    with pytest.raises(ValueError, match="would be lost"):
        gridwise.solve(nx.path_graph(5), [0, 2], weight=None, certificate=tmp_path)
    assert (tmp_path / name).read_text() == "mine"


def test_a_study_needs_no_seal_for_its_own_scratch_files():
    study = gridwise.Study(nx.cycle_graph(5), [0, 2], weight=None)
    # As where no seal can be kept.
    for path in Path(study._scratch.name).glob("*.csv"):
        path.write_text("unsealed")
    assert study.what_if(ban=[(0, 1)]).cost == 3
