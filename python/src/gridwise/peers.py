"""Asking a fleet. Every request can safely be repeated, so any failure just moves on to the next peer."""

from __future__ import annotations

import contextlib
import http.client
import json
import math
import queue
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, TypeVar

from .distrust import Distrust
from .errors import GridwiseError, Unavailable
from .line import PIECE_BYTES, SERVER_NAME, SILENCE_SECONDS, Call, Line

Address = tuple[str, int]
Result = TypeVar("Result")

BETWEEN_ROUNDS_SECONDS = 0.2
# The peers before the favourite are tried this often. That doubles while one comes back only to fail again.
LOOK_BACK_SECONDS, LONGEST_LOOK_BACK_SECONDS = 3.0, 60.0
# So many peers are asked which machines are revoked, for so long at most, before any is shown the token.
WITNESSES = 5
WITNESS_SECONDS = 0.5
MOST_LIST_BYTES = 16 << 20
REVOKED_MACHINES = "gridwise-revoked-machines"


class _WrongToken(Exception):
    """While the token is being changed, another peer may still take it."""


@contextlib.contextmanager
def _as_outage() -> Iterator[None]:
    """Only around the network, since a full disk raises an OSError too."""
    try:
        yield
    except (OSError, http.client.HTTPException) as failure:
        raise Unavailable(str(failure)) from None


class Reply:
    """One that succeeded, and whose body has yet to be read."""

    def __init__(self, line: Line, call: Call, headers: Mapping[str, str], learn: Callable[[str | None], None]) -> None:
        with _as_outage():
            self._response = line.ask(call, headers)
        learn(self._response.getheader(REVOKED_MACHINES))
        # On the same connection, and so of the same peer.
        self.ask_next: Callable[[Call], Reply] = lambda then: Reply(line, then, headers, learn)
        self.is_partial = self._response.status == http.HTTPStatus.PARTIAL_CONTENT
        if self._response.status != http.HTTPStatus.OK and not self.is_partial:
            raise self._refusal()

    def read(self) -> bytes:
        with _as_outage():
            return self._response.read()

    def pieces(self) -> Iterator[bytes]:
        with _as_outage():
            yield from iter(partial(self._response.read, PIECE_BYTES), b"")
        if self._response.length:
            raise Unavailable("the reply is cut short")

    def _refusal(self) -> Exception:
        status = self._response.status
        try:
            message = json.loads(self.read())["message"]
        except (ValueError, KeyError, TypeError):
            # A proxy's, and no peer's.
            return Unavailable(f"{status} {self._response.reason}")
        if status == http.HTTPStatus.UNAUTHORIZED:
            return _WrongToken(message)
        may_pass = status in (http.HTTPStatus.REQUEST_TIMEOUT, http.HTTPStatus.SERVICE_UNAVAILABLE)
        return Unavailable(message) if may_pass else GridwiseError(message)


class _Attempt:
    """A request to one peer, on a thread of its own until the reply begins."""

    def __init__(self, index: int) -> None:
        self.index, self._began, self._lock = index, time.monotonic(), threading.Lock()
        self._line: Line | None = None
        self._is_wanted = self._is_running = True

    def run(self, connect: Callable[[], Line], ask: Callable[[Line], Reply], outcomes: queue.SimpleQueue[Any]) -> None:
        try:
            self._line = connect()
            with self._lock:
                self._line.is_wanted = self._is_wanted
            outcomes.put((self, ask(self._line)))
        except Exception as failure:  # noqa: BLE001 - The caller's thread raises it.
            outcomes.put((self, failure))
        self._is_running = False
        self._tidy()

    def quiet(self) -> float:
        return time.monotonic() - (self._line.moved if self._line else self._began)

    def abandon(self) -> None:
        self._is_wanted = False
        self._tidy()

    def _tidy(self) -> None:
        with self._lock:
            if self._line and not self._is_wanted:
                self._line.is_wanted = False
                if not self._is_running:
                    self._line.close()


class Peers:
    def __init__(self, credential: Mapping[str, Any], peers: Sequence[str]) -> None:
        self._headers = {"Authorization": f"Bearer {credential['token']}"}
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.load_verify_locations(cadata=credential["authority"])
        self._peers = [_address(peer) for peer in peers]
        self._favourite = 0
        self._pause, self._looked, self._returned = LOOK_BACK_SECONDS, 0.0, -math.inf
        self._distrust = Distrust(credential)
        self._has_asked_around = len(self._peers) < 2
        # What each peer announced when its list of revoked machines was fetched.
        self._fetched: dict[Address, str | None] = {}

    def ask(self, call: Call, patience: float) -> bytes:
        return self.converse(call, patience, Reply.read)

    def download(self, target: str, patience: float) -> bytes:
        """Of bytes that are the same at every peer. It goes on where it broke off, for as long as more comes."""
        file, most = bytearray(), 0

        def go_on(reply: Reply) -> bool:
            """Says whether all has come."""
            nonlocal most
            if not reply.is_partial:
                file.clear()
            try:
                for piece in reply.pieces():
                    file.extend(piece)
            except Unavailable:
                if len(file) <= most:
                    raise
                most = len(file)
                return False
            return True

        while not self.converse(Call("GET", target, first_byte=len(file)), patience, go_on):
            pass
        return bytes(file)

    def look_back(self, call: Call) -> None:
        """The first peers of the list are the nearest. One that answers the call becomes the favourite again."""

        def look() -> None:
            with contextlib.suppress(GridwiseError):
                index = self._round(call, Reply.read, range(self._favourite))[1]
                if index < self._favourite:
                    self._favourite, self._returned = index, time.monotonic()

        if self._favourite and time.monotonic() >= self._looked + self._pause:
            self._looked = time.monotonic()
            threading.Thread(target=look, daemon=True).start()

    def _move_to(self, index: int) -> None:
        is_relapse = time.monotonic() < self._returned + LONGEST_LOOK_BACK_SECONDS
        self._pause = min(2 * self._pause, LONGEST_LOOK_BACK_SECONDS) if is_relapse else LOOK_BACK_SECONDS
        self._favourite, self._looked, self._returned = index, time.monotonic(), -math.inf

    def converse(self, call: Call, patience: float, go_on: Callable[[Reply], Result]) -> Result:
        """If `go_on` finds its peer unavailable, it begins again with the next. Patience runs from the first failed round."""
        self._ask_around()
        deadline, failures = None, 0
        while True:
            first = self._favourite
            try:
                result, index = self._round(call, go_on, [*range(first, len(self._peers)), *range(first)])
            except Unavailable:
                deadline = deadline or time.monotonic() + patience
                if time.monotonic() >= deadline:
                    raise
            else:
                # A request that began before the last move says nothing new.
                if self._favourite == first != index:
                    self._move_to(index)
                return result
            time.sleep(BETWEEN_ROUNDS_SECONDS)
            if (failures := failures + 1) % 2 == 0:
                self._skip_a_turn()

    def _skip_a_turn(self) -> None:
        """A balancer takes its peers in turn. Rounds that make as many connections each may all begin at the same one."""
        with contextlib.suppress(OSError):
            socket.create_connection(self._peers[self._favourite], WITNESS_SECONDS).close()

    def _round(self, call: Call, go_on: Callable[[Reply], Result], order: Sequence[int]) -> tuple[Result, int]:
        """A peer that is alive but quiet is raced, ever more seldom. With one address, that is a new connection to it."""
        outcomes: queue.SimpleQueue[tuple[_Attempt, Reply | Exception]] = queue.SimpleQueue()
        racing: list[_Attempt] = []
        failures: dict[int, Exception] = {}
        count, late, is_due = 0, call.seconds + SILENCE_SECONDS, bool(order)
        with contextlib.ExitStack() as attempts:
            while is_due or racing:
                if is_due:
                    racing.append(self._start(order[count % len(order)], call, outcomes))
                    attempts.callback(racing[-1].abandon)
                    count += 1
                try:
                    attempt, outcome = outcomes.get(timeout=BETWEEN_ROUNDS_SECONDS)
                except queue.Empty:
                    is_due = all(each.quiet() > late for each in racing)
                    late *= 1 + (is_due and count >= len(order))
                    continue
                racing.remove(attempt)
                try:
                    if isinstance(outcome, Exception):
                        raise outcome
                    result = go_on(outcome)
                except (Unavailable, _WrongToken) as failure:
                    failures[attempt.index], is_due = failure, count < len(order)
                else:
                    return result, attempt.index
        is_refused = all(isinstance(failure, _WrongToken) for failure in failures.values())
        said = "; ".join("{}:{}: {}".format(*self._peers[index], failure) for index, failure in failures.items())
        raise (GridwiseError if is_refused else Unavailable)(said)

    def _start(self, index: int, call: Call, outcomes: queue.SimpleQueue[Any]) -> _Attempt:
        attempt, peer = _Attempt(index), self._peers[index]
        connect = partial(self._connect, peer, partial(self._is_alive, peer))
        ask = partial(Reply, call=call, headers=self._headers, learn=partial(self._learn, peer))
        threading.Thread(target=attempt.run, args=[connect, ask, outcomes], daemon=True).start()
        return attempt

    def _connect(self, peer: Address, is_alive: Callable[[], bool] = lambda: False) -> Line:
        with _as_outage():
            secure = self._tls.wrap_socket(socket.create_connection(peer, SILENCE_SECONDS), server_hostname=SERVER_NAME)
        if self._distrust.covers(secure):
            secure.close()
            raise _WrongToken("that machine is revoked")
        return Line(secure, is_alive)

    def _is_alive(self, peer: Address) -> bool:
        with contextlib.suppress(Unavailable, _WrongToken), _as_outage(), contextlib.closing(self._connect(peer)) as line:
            return line.ask(Call("GET", "/healthz"), {}).status == http.HTTPStatus.OK
        return False

    def _ask_around(self) -> None:
        """A revoked machine will not say that it is."""
        if self._has_asked_around:
            return
        witnesses, fetch = self._peers[:: -(-len(self._peers) // WITNESSES)], self._fetch_revoked_machines
        asks = [threading.Thread(target=fetch, args=[peer], daemon=True) for peer in witnesses]
        deadline = time.monotonic() + WITNESS_SECONDS
        for ask in asks:
            ask.start()
        for ask in asks:
            ask.join(deadline - time.monotonic())
        self._has_asked_around = True

    def _learn(self, peer: Address, announced: str | None) -> None:
        if announced != self._fetched.get(peer):
            self._fetch_revoked_machines(peer)

    def _fetch_revoked_machines(self, peer: Address) -> None:
        failures = contextlib.suppress(Unavailable, _WrongToken, ValueError, KeyError, TypeError)
        with failures, _as_outage(), contextlib.closing(self._connect(peer)) as line:
            response = line.ask(Call("GET", "/v1/revocations"), {})
            self._distrust.learn(json.loads(response.read(MOST_LIST_BYTES)))
            self._fetched[peer] = response.getheader(REVOKED_MACHINES)


def _address(peer: str) -> Address:
    host, _, port = peer.strip().rpartition(":")
    if not host or not port.isdigit():
        raise ValueError(f"expected HOST:PORT, found {peer!r}")
    return host.strip("[]"), int(port)
