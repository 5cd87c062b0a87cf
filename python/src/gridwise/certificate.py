"""The three files that `gridwise check` needs, in one folder."""

from __future__ import annotations

from pathlib import Path

from . import durable


class Certificate:
    def __init__(self, folder: Path) -> None:
        self.instance, self.answer = folder / "graph.stp", folder / "answer.json"
        self.proof = folder / "graph.proof"

    @staticmethod
    def begin(folder: str | Path, instance: bytes) -> Certificate:
        """An earlier job's answer and proof must not pass for this one's."""
        durable.create_folder(Path(folder))
        files = Certificate(Path(folder))
        files.answer.unlink(missing_ok=True)
        files.proof.unlink(missing_ok=True)
        durable.replace(files.instance, [instance])
        return files
