"""Builds and runs every test, side by side. `scripts/test` runs this.

Cargo would build them all, and then run one program at a time. But the tests with real peers mostly wait, and the rest only
compute. So the first kind start as soon as they are built, and the second are built and run in the time that is left over.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# Always the whole workspace, since a part of it would have other features and be compiled again.
CARGO_TEST = ["cargo", "test", "--workspace", "--locked", "--profile=suite"]
# These crates' tests have no deadlines. Those that take longest come first.
COMPUTING = ["sim", "steiner", "maps", "rules", "exchanges", "areas", "proof", "protocol"]
IDLE = ["nice", "-n19"]
CORES = len(os.sched_getaffinity(0))
# What tests said that this machine cannot play. It is repeated at the end, where it is seen.
NOT_PLAYED = set()


# CI plays everything. Otherwise the longest tests are left out: these programs, and these modules of the others.
IS_WHOLE = not {"GRIDWISE_TEST_ALL", "GRIDWISE_TEST_WHOLE"}.isdisjoint(os.environ)
LONG_PROGRAMS = {("cli", "lab", "test"), ("sim", "gridwise_sim", "lib")}
LONG_MODULES = {
    ("cli", "end_to_end", "test"): "access copied_disks keys late limits machine monitoring recovering refusals retiring revoking sites "
    "tight_memory wiping",
    ("maps", "imports", "test"): "chains fees laws",
    ("steiner", "gridwise_steiner", "lib"): "probing_tests",
}


def build(command):
    """For the crate and the name of each program of tests, a command that runs it as Cargo would."""
    command = [*command, "--no-run", "--message-format=json-render-diagnostics"]
    programs = {}
    for built in map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()):
        if built.get("executable") and built["profile"]["test"]:
            crate = Path(built["manifest_path"]).parent
            name = crate.name, built["target"]["name"], *built["target"]["kind"]
            skips = [] if IS_WHOLE else [f"--skip={module}::" for module in LONG_MODULES.get(name, "").split()]
            if IS_WHOLE or name not in LONG_PROGRAMS:
                programs[name] = crate, ["env", f"CARGO_MANIFEST_DIR={crate}", built["executable"], *skips]
    return programs


def run(name, folder, command):
    """Prints its output in one piece. Returns its name if it failed."""
    began, name = time.monotonic(), ": ".join(name[:2])
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        child = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        _, status, usage = os.wait4(child.pid, 0)
        log.seek(0)
        cost = f"{time.monotonic() - began:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} s of processor"
        output = log.read()
        print(f"== {name} ({cost})\n{output}", flush=True)
        NOT_PLAYED.update(re.findall("NOT PLAYED: .*", output))
    return name if status else None


def main():
    # The deadlines of the tests with real peers presume that others of their kind do not take their cores.
    with ThreadPoolExecutor(max(1, CORES // 8)) as waiting, ThreadPoolExecutor(max(2, CORES // 2)) as computing:
        first = build([*CARGO_TEST, "--test=end_to_end", "--test=lab"])
        lab = "cli", "lab", "test"
        runs = [waiting.submit(run, lab, *first[lab])] if IS_WHOLE else []
        # Its peers leave a small machine no time over.
        if runs and CORES < 8:
            runs[0].result()
        runs += [waiting.submit(run, name, *first[name]) for name in first.keys() - {lab}]
        pages = [] if IS_WHOLE else ["--ignore-glob=*/test_page_*.py"]
        runs.append(waiting.submit(run, ["Python"], ".", ["scripts/test-python", "--built", *pages]))

        rest = {name: program for name, program in build([*IDLE, *CARGO_TEST]).items() if name not in first}
        runs += [waiting.submit(run, name, *rest[name]) for name in rest if name[0] not in COMPUTING]
        for name in [name for crate in COMPUTING for name in sorted(rest) if name[0] == crate]:
            folder, command = rest[name]
            runs.append(computing.submit(run, name, folder, [*IDLE, *command]))
        runs.append(computing.submit(run, ["examples in comments"], ".", [*IDLE, *CARGO_TEST, "--doc"]))
    failed = [name for name in (one.result() for one in runs) if name]
    print(*sorted(NOT_PLAYED), *(f"FAILED {name}" for name in failed), f"programs: {len(runs) - len(failed)} passed, {len(failed)} failed", sep="\n")
    if not IS_WHOLE:
        print("The longest tests were left out. `scripts/test --all` runs them too.")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
