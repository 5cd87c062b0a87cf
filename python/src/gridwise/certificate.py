"""The three files that `gridwise check` needs, in one folder."""

from __future__ import annotations

from pathlib import Path

from . import durable
from .answer import PROVED_STATUSES, Answer
from .outputs import Output
from .program import find_program


class Certificate:
    """An earlier job's files stay until this one's are ready to replace them."""

    def __init__(self, folder: Path, file: bytes = b"", program: str | Path = "") -> None:
        self.instance, self.answer = folder / "graph.stp", folder / "answer.json"
        self.proof, self.draft = folder / "graph.proof", folder / ".graph.proof.draft"
        self._file, program = file, program or find_program()
        self._outputs = Output(self.instance, "job", program), Output(self.answer, "answer", program), Output(self.proof, "certificate", program)

    @staticmethod
    def begin(folder: str | Path, instance: bytes, program: str | Path = "") -> Certificate:
        durable.create_folder(Path(folder))
        files = Certificate(Path(folder), instance, program)
        # A folder that cannot be written, or has files of the user's, is found out before the search.
        for output, contents in zip(files._outputs, [instance, None, None], strict=True):
            output.ensure_free(contents)
        durable.replace(files.draft, [])
        files.draft.unlink()
        return files

    def finish(self, answer: Answer) -> None:
        """The `draft` becomes the proof. If that is owed and missing, only an empty folder gets the rest."""
        if answer["status"] in PROVED_STATUSES and not self.draft.exists() and self.proof.exists():
            return
        instance, stated, proof = self._outputs
        proof.ensure_free()
        with instance.replacing(self._file), stated.replacing(answer["text"]):
            if self.draft.exists():
                proof.seal(self.draft)
                self.draft.replace(self.proof)
            else:
                self.proof.unlink(missing_ok=True)
