"""Files that are written into the user's folders, under the command's own guard."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from . import durable


@dataclass(frozen=True)
class Output:
    """It replaces only an empty file, or an unchanged output of its own kind."""

    path: Path
    kind: Literal["job", "answer", "certificate"]
    program: str | Path

    def ensure_free(self, contents: bytes | None = None) -> None:
        """Raises `ValueError` if what is there would be lost. Nothing is, if it has these `contents`."""
        if self.path.exists() and not self._has(contents):
            asked = self._ask(self.path)
            if asked.returncode != 0:
                raise ValueError(asked.stderr.decode(errors="replace").strip().removeprefix("error: "))

    def seal(self, draft: Path) -> None:
        # A fleet's client can do without the program, as long as it replaces nothing.
        with suppress(FileNotFoundError):
            self._ask(draft, "--seal")

    @contextmanager
    def replacing(self, contents: bytes) -> Iterator[None]:
        """As `durable.replacing`. A file that has these contents stays, since it may be the user's own."""
        if self._has(contents):
            yield
            return
        self.ensure_free()
        with durable.replacing(self.path, [contents]) as draft:
            self.seal(draft)
            yield

    def _has(self, contents: bytes | None) -> bool:
        with suppress(OSError):
            return contents is not None and self.path.stat().st_size == len(contents) and self.path.read_bytes() == contents
        return False

    def _ask(self, path: Path, *flags: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([self.program, "outputs", *flags, "--", self.kind, path], capture_output=True, check=False)
