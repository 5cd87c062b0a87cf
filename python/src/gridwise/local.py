"""Solving with the `gridwise` command on this machine."""

import os
import subprocess
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from .answer import PROVED_STATUSES, Answer, Watcher, parse_answer, parse_progress
from .certificate import Certificate
from .errors import GridwiseError
from .program import find_program

# They would decide what is solved, which only the call's own arguments do, as on a fleet.
UNHEEDED = ("GRIDWISE_CONFIG", "GRIDWISE_GAP", "GRIDWISE_TIME_LIMIT", "GRIDWISE_NO_VERIFY")


@dataclass(frozen=True)
class Local:
    """`binary` is `$GRIDWISE_BINARY`, or else the program that came with this package. The default is to use every core.

    With `resume`, it continues a solve of the same graph that was stopped or that crashed, if there was one.
    """

    binary: str | Path = field(default_factory=find_program)
    threads: int | None = None
    resume: bool = False

    def run(
        self,
        instance: bytes,
        name: str,
        options: Mapping[str, float | str],
        watcher: Watcher = None,
        certificate: Certificate | None = None,
    ) -> Answer:
        """Solves a SteinLib file."""
        flags = [_flag(option, value) for option, value in options.items()]
        flags += ["--resume"] * self.resume + ["--json-progress"] * bool(watcher)
        if certificate:
            flags.append(f"--certificate={certificate.draft}")
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, f"{name.replace('/', '_')}.stp")
            file.write_bytes(instance)
            _, printed, complaint = self.call(["solve", file, "--json", *flags], watcher)
        if not printed:
            raise GridwiseError(f"{name}: {complaint}")
        answer = parse_answer(printed)
        if certificate:
            is_owed = answer["status"] in PROVED_STATUSES and not certificate.draft.exists()
            certificate.finish(answer)
            if is_owed:
                raise GridwiseError(f"{name}: {complaint}")
        if watcher:
            watcher(parse_progress(printed))
        return answer

    def check(self, files: Certificate) -> None:
        code, printed, complaint = self.call(
            ["check", files.instance, files.answer, "--certificate", files.proof]
        )
        if code != 0:
            raise GridwiseError(printed.decode().strip() or complaint)

    def call(self, arguments: list[str | Path], watcher: Watcher = None) -> tuple[int, bytes, str]:
        """Returns its exit code, its output, and what else it said."""
        threads, said = [] if self.threads is None else [f"--threads={self.threads}"], []
        with tempfile.TemporaryFile() as output:
            try:
                process = subprocess.Popen(
                    [self.binary, *arguments, *threads],
                    stdout=output,
                    stderr=subprocess.PIPE,
                    env={name: value for name, value in os.environ.items() if name not in UNHEEDED},
                )
            except FileNotFoundError:
                advice = (
                    "build it with `cargo build --release`, then put it on the PATH or set GRIDWISE_BINARY"
                )
                raise GridwiseError(f"cannot find {self.binary}: {advice}") from None
            with process:
                try:
                    for line in process.stderr or ():
                        if watcher and line.startswith(b"{"):
                            watcher(parse_progress(line))
                        else:
                            said.append(line)
                except BaseException:
                    # It saves the run, for `resume`.
                    process.terminate()
                    process.communicate()
                    raise
            output.seek(0)
            complaint = b"".join(said).decode().strip() or f"exit code {process.returncode}"
            return process.returncode, output.read(), complaint


def _flag(option: str, value: float | str) -> str:
    if (option, value) == ("assurance", "plain"):
        return "--no-verify"
    return f"--{option.replace('_', '-')}={value}"
