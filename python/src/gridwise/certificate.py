"""The three files that `gridwise check` needs, in one folder."""

from __future__ import annotations

from pathlib import Path

from . import durable
from .answer import PROVED_STATUSES, Answer


class Certificate:
    """An earlier job's files stay until this one's are ready to replace them."""

    def __init__(self, folder: Path, file: bytes = b"") -> None:
        self.instance, self.answer = folder / "graph.stp", folder / "answer.json"
        self.proof, self.draft = folder / "graph.proof", folder / ".graph.proof.draft"
        self._file = file

    @staticmethod
    def begin(folder: str | Path, instance: bytes) -> Certificate:
        durable.create_folder(Path(folder))
        files = Certificate(Path(folder), instance)
        # A folder that cannot be written is found out before the search.
        durable.replace(files.draft, [])
        files.draft.unlink()
        return files

    def finish(self, answer: Answer) -> None:
        """The `draft` becomes the proof. If that is owed and missing, only an empty folder gets the rest."""
        if answer["status"] in PROVED_STATUSES and not self.draft.exists() and self.proof.exists():
            return
        with durable.replacing(self.instance, [self._file]), durable.replacing(self.answer, [answer["text"]]):
            if self.draft.exists():
                self.draft.replace(self.proof)
            else:
                self.proof.unlink(missing_ok=True)
