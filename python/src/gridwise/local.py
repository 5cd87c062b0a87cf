"""Solving with the `gridwise` command on this machine."""

import subprocess
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from .answer import Answer, parse_answer
from .errors import GridwiseError
from .program import find_program


@dataclass(frozen=True)
class Local:
    """`binary` is `$GRIDWISE_BINARY`, or else the program that came with this package. The default is to use every core.

    With `resume`, it continues a solve of the same graph that was stopped or that crashed, if there was one.
    """

    binary: str | Path = field(default_factory=find_program)
    threads: int | None = None
    resume: bool = False

    def run(self, instance: bytes, name: str, options: Mapping[str, float | str]) -> Answer:
        """Solves a SteinLib file."""
        options = options if self.threads is None else {**options, "threads": self.threads}
        flags = [_flag(option, value) for option, value in options.items()]
        if self.resume:
            flags.append("--resume")
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "graph.stp")
            file.write_bytes(instance)
            try:
                done = subprocess.run([self.binary, "solve", file, "--json", *flags], capture_output=True)
            except FileNotFoundError:
                advice = (
                    "build it with `cargo build --release`, then put it on the PATH or set GRIDWISE_BINARY"
                )
                raise GridwiseError(f"cannot find {self.binary}: {advice}") from None
        if not done.stdout:
            raise GridwiseError(f"{name}: {done.stderr.decode().strip() or f'exit code {done.returncode}'}")
        return parse_answer(done.stdout)


def _flag(option: str, value: float | str) -> str:
    if (option, value) == ("assurance", "plain"):
        return "--no-verify"
    return f"--{option.replace('_', '-')}={value}"
