#!/usr/bin/env python3
"""Solves maps with protected sites, and prints the gap of each and the processor time that it took.

usage: bench-rings.py GRIDWISE THREADS SECONDS MAP...

A map is a file, or TOWNS:PROTECTED:SEED for one that `generate` invents. With TOWNS:PROTECTED:SEED:FILE the towns are
random taps of the roads in that file, which `import` has made.
"""

import json
import random
import resource
import subprocess
import sys
import tempfile
from pathlib import Path


def processor_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def on_roads(imported: str, towns: int, protected: str, seed: int) -> str:
    lines = [line.split() for line in Path(imported).read_text().splitlines()]
    sites, edges = {line[1] for line in lines if line[:1] == ["G"]}, [line for line in lines if line[:1] == ["E"]]
    taps = {end for edge in edges if sites & {*edge[1:3]} for end in edge[1:3]} - sites
    roads, chosen = [" ".join(edge) for edge in edges if not sites & {*edge[1:3]}], random.Random(seed).sample(sorted(taps), towns)
    sections = [
        ["Graph", " ".join(next(line for line in lines if line[:1] == ["Nodes"])), f"Edges {len(roads)}", *roads],
        ["Terminals", f"Terminals {towns}", *(f"T {town}" for town in chosen)],
        ["Protection", *(f"P {town}" for town in chosen[: towns if protected == "all" else int(protected)])],
    ]
    return "".join("SECTION " + "\n".join(section) + "\nEND\n" for section in sections) + "EOF\n"


def make(binary: str, name: str, file: str) -> None:
    towns, protected, seed, *roads = name.split(":")
    if roads:
        Path(file).write_text(on_roads(roads[0], int(towns), protected, int(seed)))
    else:
        flags = ["--towns", towns, "--protect", protected, "--seed", seed, "-o", file]
        subprocess.run([binary, "generate", *flags], capture_output=True, check=True)


def main(binary: str, threads: str, seconds: str, maps: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for name in maps:
            file = name
            if not Path(name).exists():
                make(binary, name, file := str(Path(folder, "map.stp")))
            before, flags = processor_seconds(), ["--json", "--no-save", "--threads", threads, "--time-limit", seconds]
            answer = json.loads(subprocess.run([binary, "solve", file, *flags], capture_output=True, check=False).stdout)
            figures = f"{answer['cost']}, gap {answer['gap']:.4%}, {answer['nodes']} nodes, {answer['seconds']:.1f} s"
            print(f"{Path(name).name}: {answer['status']} {figures}, {processor_seconds() - before:.0f} s of processor", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], sys.argv[3], sys.argv[4:])
