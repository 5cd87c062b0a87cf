"""Invented graphs on which the checker has rejected a step of the solver."""

import json
import os
import subprocess

from conftest import ROOT, known_bug

WITHOUT = "heuristics,probing,subsets,extension-bounds,rooting,degree,zero-half"


def solve(folder):
    command = [os.environ["GRIDWISE_BINARY"], "solve", ROOT / "tests/graphs/huge-groups.stp", "--json"]
    command += ["--threads", "1", "--seed", "518", "--without", WITHOUT, "--save-dir", folder]
    return subprocess.run(command, capture_output=True, text=True, check=True, env=os.environ | {"TMPDIR": str(folder)})


def test_a_rejected_bound_costs_no_answer(tmp_path):
    answer = json.loads(solve(tmp_path).stdout)
    assert (answer["status"], answer["cost"]) == ("optimal", 1288907346784238)


@known_bug("a-bound-near-the-largest-cost-is-rejected")
def test_a_bound_near_the_largest_cost_passes(tmp_path):
    assert "the checker rejected" not in solve(tmp_path).stderr
