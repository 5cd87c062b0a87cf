"""The machines that are shown no token: the rule of crates/api/src/revocation.rs, and the notes of distrust.rs."""

import contextlib
import os
import ssl
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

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
        from .signatures import key_serial

        return key_serial(peer.getpeercert(binary_form=True) or b"") in self._serials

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
    # Its libraries take a tenth of a second to load, and most fleets have revoked no machine.
    from .signatures import has_signed

    return has_signed(verifier, line)
