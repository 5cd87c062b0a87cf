"""One connection to a peer. Only silence is timed, and never a whole call."""

from __future__ import annotations

import contextlib
import http.client
import io
import socket
import ssl
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, cast

# Every peer's certificate holds this name, whatever its address.
SERVER_NAME = "gridwise"
# A peer is given up on once it has shown no sign of life for this long.
SILENCE_SECONDS = 5
# Meanwhile it is asked this often whether it is there, since a power cut closes no connection.
PROBE_SECONDS = 1
# Most calls end sooner than this, and need no such question.
UNPROBED_SECONDS = 2.5
# Those questions may reach another peer behind the same address, so even they do not keep a call for ever.
LONGEST_WORK_SECONDS = 600
# Only the first call on a connection is raced, so a later one has less time.
FOLLOW_UP_SECONDS = 10
# A peer hangs up on a reply that has not moved for this long.
STALLED_REPLY_SECONDS = 30
PIECE_BYTES = 1 << 16
ASK_IF_OPEN_SECONDS = 5


@dataclass(frozen=True)
class Call:
    method: str
    target: str
    # How long a healthy peer may wait before it replies.
    seconds: float = 0
    body: bytes = b""
    # Asks for the rest of a download.
    first_byte: int = 0


def _keep_asking_if_open(line: socket.socket) -> None:
    """A machine that has lost power and is back answers probes, and ends an old connection only if something is sent on that."""
    line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    # The second is macOS's name for the first.
    for option in ("TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL"):
        if hasattr(socket, option):
            line.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), ASK_IF_OPEN_SECONDS)


class Line:
    """To `http.client` it is the socket."""

    def __init__(self, socket: ssl.SSLSocket, is_alive: Callable[[], bool]) -> None:
        socket.settimeout(PROBE_SECONDS)
        _keep_asking_if_open(socket)
        self._socket, self._is_alive, self._longest = socket, is_alive, 0.0
        self._time_to_work = LONGEST_WORK_SECONDS
        self.moved = time.monotonic()
        self.is_wanted = True

    def ask(self, call: Call, headers: Mapping[str, str]) -> http.client.HTTPResponse:
        """Returns once the head of the reply has come."""
        connection = http.client.HTTPConnection(SERVER_NAME)
        connection.sock = cast(Any, self)
        self.moved, self._longest = time.monotonic(), call.seconds + self._time_to_work
        self._time_to_work = FOLLOW_UP_SECONDS
        rest = {"Range": f"bytes={call.first_byte}-"} if call.first_byte else {}
        # A peer that refuses a file hangs up in the middle of it, and its reason can still be read.
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.request(call.method, call.target, call.body, {**headers, **rest})
        response = http.client.HTTPResponse(cast(Any, self), method=call.method)
        response.begin()
        self._longest = STALLED_REPLY_SECONDS
        return response

    def sendall(self, data: bytes) -> None:
        left = memoryview(data)
        while left:
            left = left[self._while_alive(self._socket.send, left[:PIECE_BYTES]) :]

    def receive_into(self, buffer: Any) -> int:
        return self._while_alive(self._socket.recv_into, buffer)

    def makefile(self, _mode: str) -> io.BufferedIOBase:
        return io.BufferedReader(_Reader(self))

    def close(self) -> None:
        self._socket.close()

    def _while_alive(self, move: Callable[[Any], int], buffer: Any) -> int:
        began = lived = time.monotonic()
        while self.is_wanted:
            try:
                count = move(buffer)
            except TimeoutError as timeout:
                # With a number it is the system's, which has given the connection up.
                if timeout.errno or time.monotonic() > min(lived + SILENCE_SECONDS, began + self._longest):
                    break
                if time.monotonic() > lived + UNPROBED_SECONDS and self._is_alive():
                    lived = time.monotonic()
            else:
                self.moved = time.monotonic()
                return count
        raise TimeoutError("no reply in time")


class _Reader(io.RawIOBase):
    def __init__(self, line: Line) -> None:
        self._line = line

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._line.receive_into(buffer)
