"""The command line on one machine."""

import json
import random

import instances
from instances import Instance

ANSWER_KEYS = set("job name status cost lower_bound edges nodes seconds".split())
REPORT_KEYS = set(
    "peers seconds nodes promises_broken busy_fraction repeated_fraction cross_site_steal_fraction bound_spread_ms "
    "ledger_bytes_max link_mbit_mean link_mbit_peak recovery_seconds_max tail_seconds".split()
)
PATH = Instance(3, [(1, 2, 1), (2, 3, 1)], [1, 3], 2)


def bad_files():
    good = PATH.text()
    return {
        "empty": "",
        "binary": random.randbytes(999),
        "truncated": good[:95],
        "miscounted": PATH.text(declared_edges=3),
        "absurd-edge-count": PATH.text(declared_edges=10**12),
        "absurd-vertex-count": good.replace("Nodes 3", f"Nodes {10**15}"),
        "vertex-too-high": good.replace("E 2 3", "E 2 4"),
        "vertex-zero": good.replace("E 1 2", "E 0 2"),
        "terminal-too-high": good.replace("T 3", "T 9"),
        "negative": good.replace("E 1 2 1", "E 1 2 -1"),
        "not-a-number": good.replace("E 1 2 1", "E 1 2 nan"),
        "overflow": Instance(3, [(1, 2, 2**63), (2, 3, 2**63)], [1, 3]).text(),
        "arcs": good.replace("Edges", "Arcs").replace("\nE ", "\nA "),
        "negative-prize": good.replace("T 1", "TP 1 -5"),
        "unknown-root": good.replace("T 1", "RootP 9"),
        "directed-root": good.replace("T 1", "Root 1"),
        "degrees": good.replace("EOF", "SECTION MaximumDegrees\nMD 1\nMD 1\nMD 1\nEND\nEOF"),
        "hops": good.replace("Edges 2", "Edges 2\nHopLimit 1"),
    }


def small_files_match_brute_force(bench, _):
    for number in range(40):
        instance = instances.small()
        file = bench.put(f"small-{number}.stp", instance.text())
        solved = bench.run("solve", file, "--json", "--threads", 1, *random.choice([["--no-verify"], ["--verify"]]))
        complete = len(solved.answers) == 1 and ANSWER_KEYS <= set(solved.answer)
        bench.expect(complete and solved.proves(instance), f"{file} costs {instance.optimum}", solved)
        bench.expect_code([0], f"check {file}", "check", file, bench.put("answer.json", solved.stdout))
    solved = bench.run("solve", bench.put("dos.stp", PATH.text().replace("\n", "\r\n").lower()), "--json")
    bench.expect(solved.proves(PATH), "lower case and CRLF", solved)


def bad_input_is_refused(bench, _):
    for name, content in bad_files().items():
        refused = bench.run("solve", bench.put(f"{name}.stp", content), "--json")
        bench.expect(refused.code == 2 and f"{name}.stp" in refused.stderr, f"bad file {name}", refused)
    good = bench.put("good.stp", PATH.text())
    for usage in (
        "frob",
        "solve",
        "solve .",
        "solve missing.stp",
        f"solve {good} --threads x",
        f"solve {good} --time-limit -1",
        f"solve {good} --time-limit nan",
        f"check {good} truncated.stp",
        "init twice --sites a,a",
    ):
        bench.expect_code([2], usage, *usage.split())


def a_time_limit_leaves_valid_bounds(bench, _):
    file = bench.put("hc8u.stp", instances.hypercube(8).text())
    # Counting would prove it at the root.
    stopped = bench.run("solve", file, "--json", "--threads", 1, "--time-limit", 1, "--without", "counting")
    in_time = stopped.code == 3 and stopped.answer.get("status") == "time_limit" and stopped.seconds < 6
    bench.expect(
        in_time and stopped.answer["lower_bound"] <= 148 <= stopped.answer["cost"], "time limit", stopped
    )


def only_a_whole_proof_passes(bench, pieces):
    file = bench.put("proved.stp", pieces.easy[0].text())
    solved = bench.run("solve", file, "--json", "--threads", 2, "--certificate", "whole.proof")
    bench.expect(solved.proves(pieces.easy[0]), "solve with a certificate", solved)
    check = ["check", file, bench.put("proved.json", solved.stdout), "--certificate"]
    bench.expect_code([0], "a certificate", *check, "whole.proof")
    proof = (bench.folder / "whole.proof").read_bytes()
    bench.expect_code([1, 2], "half a certificate", *check, bench.put("half.proof", proof[: len(proof) // 2]))
    broken = json.loads(solved.stdout)
    broken["edges"].pop()
    bench.expect_code([1], "a broken tree", "check", file, bench.put("broken.json", json.dumps(broken)))


def a_million_edges_load(bench, _):
    """Cheap edges join the terminals in a row, and no other edge is worth taking."""
    vertices = range(1, 40_001)
    row = [(vertex, vertex + 1, 1) for vertex in range(1, 6000)]
    dear = [(*random.sample(vertices, 2), random.randint(2, 999)) for _ in range(1_000_000 - len(row))]
    instance = Instance(len(vertices), row + dear, list(range(1, 6001)), len(row))
    solved = bench.run("solve", bench.put("million.stp", instance.text()), "--json", "--threads", 2)
    bench.expect(solved.proves(instance), "a million edges", solved)


def the_same_flags_generate_the_same_map(bench, _):
    flags = ["--seed", random.randrange(1 << 31), "--towns", 300, "--cores", 1]
    first, second = (bench.run("generate", *flags) for _ in range(2))
    bench.expect(first.code == 0 and first.stdout == second.stdout, "generate repeats itself", second)


def a_report_has_its_keys(bench, _):
    report = bench.run("sim", "--seed", random.randrange(1 << 31), "--runs", 20, "--json")
    bench.expect(report.code == 0 and report.answer.get("promises_broken") == [], "sim", report)
    bench.expect(REPORT_KEYS <= set(report.answer), "a report's keys", REPORT_KEYS - set(report.answer))


STORIES = [
    small_files_match_brute_force,
    bad_input_is_refused,
    a_time_limit_leaves_valid_bounds,
    only_a_whole_proof_passes,
    a_million_edges_load,
    the_same_flags_generate_the_same_map,
    a_report_has_its_keys,
]
