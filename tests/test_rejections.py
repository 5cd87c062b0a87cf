"""Invented graphs on which the checker has rejected a step of the solver."""

import json

from conftest import ROOT, gridwise

WITHOUT = "heuristics,probing,subsets,extension-bounds,rooting,degree,zero-half"


def test_a_bound_passes_where_a_branch_cuts_off_a_ring_of_streets(tmp_path, monkeypatch):
    """A test build fails the job where a release does the step again."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    flags = ["--json", "--threads", 1, "--seed", 518, "--without", WITHOUT, "--save-dir", tmp_path]
    answer = json.loads(gridwise("solve", ROOT / "tests/graphs/huge-groups.stp", *flags))
    assert (answer["status"], answer["cost"]) == ("optimal", 1288907346784238)
