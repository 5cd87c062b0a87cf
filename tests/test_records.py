"""The table of records agrees with its trees. The instances are not ours to ship, so a made-up one stands in."""

import json
import subprocess
from pathlib import Path

RECORDS = Path(__file__).parent.parent / "records"


def check(*folders):
    return subprocess.run([RECORDS / "check", *folders], capture_output=True, text=True)


def test_every_row_has_a_tree_of_its_cost():
    outcome = check()
    assert (outcome.returncode, outcome.stdout) == (0, "41 rows, 0 held against their files\n")


def test_a_tree_that_does_not_fit_its_file_is_refused(tmp_path):
    edges = json.loads((RECORDS / "trees/hc9u.json").read_text())["edges"]
    lines = [f"E {b} {a} {cost}" for a, b, cost in edges] + [f"T {edges[0][0]}"]
    for text, fault in [(lines, "1 held"), (lines[1:], "an edge is not"), (lines + ["T 999"], "a terminal is left out")]:
        (tmp_path / "hc9u.stp").write_text("\n".join(text))
        outcome = check(tmp_path)
        assert fault in outcome.stdout and outcome.returncode == (text != lines)


def test_a_folder_that_is_not_there_is_refused(tmp_path):
    assert check(tmp_path / "nowhere").returncode == 1
