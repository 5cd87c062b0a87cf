#!/usr/bin/env python3
"""Solves maps with protected sites, and prints the gap of each and the processor time that it took.

usage: bench-rings.py GRIDWISE THREADS SECONDS MAP...

A map is a file, or TOWNS:PROTECTED:SEED for one that `generate` invents.
"""

import json
import resource
import subprocess
import sys
import tempfile
from pathlib import Path


def processor_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def main(binary: str, threads: str, seconds: str, maps: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for name in maps:
            file = name
            if not Path(name).exists():
                file, (towns, protected, seed) = str(Path(folder, "map.stp")), name.split(":")
                flags = ["--towns", towns, "--protect", protected, "--seed", seed, "-o", file]
                subprocess.run([binary, "generate", *flags], capture_output=True, check=True)
            before, flags = processor_seconds(), ["--json", "--no-save", "--threads", threads, "--time-limit", seconds]
            answer = json.loads(subprocess.run([binary, "solve", file, *flags], capture_output=True, check=False).stdout)
            figures = f"{answer['cost']}, gap {answer['gap']:.4%}, {answer['nodes']} nodes, {answer['seconds']:.1f} s"
            print(f"{Path(name).stem}: {answer['status']} {figures}, {processor_seconds() - before:.0f} s of processor", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], sys.argv[3], sys.argv[4:])
