"""Writing a file so that a failure or a power cut leaves the whole old one or the whole new one."""

import os
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def replace(path: Path, parts: Iterable[bytes]) -> None:
    with replacing(path, parts):
        pass


@contextmanager
def replacing(path: Path, parts: Iterable[bytes]) -> Iterator[Path]:
    """The new file is synced before the block, and takes its name after it."""
    draft = path.with_name(f".gridwise-{secrets.token_hex(8)}.draft")
    try:
        with draft.open("xb") as file:
            for part in parts:
                file.write(part)
            file.flush()
            os.fsync(file.fileno())
        yield draft
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    _sync_folder(path.parent)


def create_folder(path: Path) -> None:
    if not path.is_dir():
        create_folder(path.parent)
        path.mkdir(exist_ok=True)
        _sync_folder(path.parent)


def _sync_folder(path: Path) -> None:
    # Windows and some network shares cannot.
    with suppress(OSError):
        folder = os.open(path, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
