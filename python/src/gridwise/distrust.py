"""The machines that are shown no token: the rule of crates/api/src/revocation.rs, and the notes of distrust.rs."""

import base64
import contextlib
import os
import ssl
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from .primitives import derive_key, is_signed

REVOKED = "revoked-machine."
MACHINE = "Gridwise machine "
# A serial below this is a number, and ends all of its name that have no greater.
NUMBERS = 1 << 43


class Distrust:
    def __init__(self, credential: Mapping[str, Any]) -> None:
        self._token, self._verifier = credential["token"], credential.get("verifier")
        self._serials = {int(serial, 16) for serial in credential.get("distrusted", ())}
        self._last: dict[str, int] = {}
        self._lines: set[str] = set()
        self._take(credential.get("revocations", ()))
        with contextlib.suppress(OSError, RuntimeError):
            self._take(_notes().read_text(errors="replace").splitlines())

    def covers(self, peer: ssl.SSLSocket) -> bool:
        certificate: Any = peer.getpeercert()
        name = dict(field for part in certificate["subject"] for field in part).get("commonName", "")
        if not name.startswith(MACHINE) or not (self._serials or self._last):
            return False
        number = int(certificate["serialNumber"], 16)
        if self._last.get(name.removeprefix(MACHINE), -1) >= (number if number < NUMBERS else 0):
            return True
        key = _public_key(peer.getpeercert(binary_form=True) or b"")
        return int.from_bytes(derive_key("gridwise serial 1", key)[:8], "big") in self._serials

    def learn(self, told: Mapping[str, Any]) -> None:
        """Only what the authority has signed counts, or a stolen machine could turn us away from all others."""
        if new := self._take([told["verifier"], *told["revocations"]]):
            with contextlib.suppress(OSError, RuntimeError):
                _notes().parent.mkdir(parents=True, exist_ok=True)
                with _notes().open("a") as notes:
                    notes.write("".join(f"\n{line}" for line in new))

    def _take(self, lines: Iterable[str]) -> list[str]:
        return [line for line in lines if isinstance(line, str) and self._take_line(line)]

    def _take_line(self, line: str) -> bool:
        if not self._verifier:
            # An older file has none, but no other key fits its token.
            if fits := _has_signed(line, self._token):
                self._verifier = line
            return fits
        if line in self._lines or not line.startswith(REVOKED) or not _has_signed(self._verifier, line):
            return False
        name, serial, _ = line.removeprefix(REVOKED).rsplit(".", 2)
        self._serials.add(number := int(serial, 16))
        if number < NUMBERS:
            self._last[name] = max(number, self._last.get(name, 0))
        self._lines.add(line)
        return True


def _notes() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "gridwise/revoked-machines")


def _has_signed(verifier: str, line: str) -> bool:
    statement, _, signature = line.rpartition(".")
    try:
        key, signed = bytes.fromhex(verifier), base64.urlsafe_b64decode(signature + "==")
        # The decoder skips stray characters, so one line could be spelt in endless ways.
        is_plain = base64.urlsafe_b64encode(signed).decode().rstrip("=") == signature
        return is_plain and is_signed(key, statement.encode(), signed)
    except ValueError:
        return False


def _public_key(certificate: bytes) -> bytes:
    """The seventh field of the part that is signed."""
    return _fields(_fields(certificate)[0])[6]


def _fields(sequence: bytes) -> list[bytes]:
    """Of a sequence in DER, each with its tag and length."""
    fields, at = [], _contents(sequence, 0)[0]
    while at < len(sequence):
        fields.append(sequence[at : (at := _contents(sequence, at)[1])])
    return fields


def _contents(der: bytes, at: int) -> tuple[int, int]:
    if (length := der[at + 1]) < 128:
        return at + 2, at + 2 + length
    start = at + 2 + length - 128
    return start, start + int.from_bytes(der[at + 2 : start], "big")
