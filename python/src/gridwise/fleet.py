"""Solving on a fleet."""

import json
import os
import sys
import threading
import time
import warnings
from collections.abc import Callable, Mapping, Sequence
from concurrent import futures
from pathlib import Path
from urllib.parse import quote, urlencode

from . import durable
from .answer import PROVED_STATUSES, Answer, Progress, Watcher, parse_answer, parse_progress
from .certificate import Certificate
from .errors import GridwiseError, Unavailable
from .line import Call
from .peers import Peers, Reply
from .scaled import Written

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

OPEN_STATUSES = ("queued", "running")

WAIT_SECONDS = 5
ABANDON_SECONDS = 3
RESUME_SECONDS = 60
POLL_SECONDS = 0.2
# The slowest that a file is copied to a second site. Another peer is sent it only after that.
SLOWEST_BYTES_PER_SECOND = 1_000_000
# Sockets and a tunnel take so much of a file at once, and it seems quiet while a slow line drains them.
BUFFERED_BYTES = 8_000_000
SLOWEST_LINE_BYTES_PER_SECOND = 100_000


class Fleet:
    """`client` is the planners' client.toml, and `peers` are API addresses as `HOST:PORT`.

    They default to `$GRIDWISE_CLIENT` and `$GRIDWISE_PEER`, as for the command. `patience` is how many seconds
    to keep trying while no peer is available: by default 10, or 600 once the job has been accepted.
    """

    def __init__(
        self,
        client: str | Path | None = None,
        peers: str | Sequence[str] | None = None,
        patience: float | None = None,
    ) -> None:
        client = client or os.environ.get("GRIDWISE_CLIENT")
        peers = peers or os.environ.get("GRIDWISE_PEER")
        if not client or not peers:
            raise ValueError("a fleet needs a client file and peers, or GRIDWISE_CLIENT and GRIDWISE_PEER")
        credential = tomllib.loads(Path(client).read_text())
        if not {"token", "authority"} <= credential.keys():
            raise ValueError(f"{client} is not a client.toml")
        # As they were given, for the command.
        self.client, self.peers = Path(client).absolute(), peers.split(",") if isinstance(peers, str) else list(peers)
        self._peers = Peers(credential, self.peers)
        self.patience = patience
        self._patience = 10 if patience is None else patience
        self._patience_while_waiting = 600 if patience is None else patience

    def progress(self, job: str) -> Progress:
        """How a job stands now."""
        return parse_progress(self._ask("GET", f"{_route(job)}?edges=false", self._patience))

    def cancel(self, job: str) -> None:
        """Its best tree and its progress stay, for `solve(resume=job)`."""
        self._ask("POST", f"{_route(job)}/cancel?edges=false", self._patience)

    def set_priority(self, job: str, priority: int) -> None:
        """Each step, from -8 to 8, doubles its share of the fleet. A job that has ended stays as it is."""
        self._ask("POST", f"{_route(job)}/priority?priority={priority:d}&edges=false", self._patience)

    def submit(self, instance: bytes, name: str, options: Mapping[str, float | str]) -> Answer:
        """Submits a SteinLib file."""
        call = Call("POST", "/v1/tickets")
        self._peers.look_back(call)
        ticket = json.loads(self._peers.ask(call, self._patience))["ticket"]
        target = "/v1/jobs?" + urlencode({"ticket": ticket, "name": name, **options})
        seconds = len(instance) / SLOWEST_BYTES_PER_SECOND + min(len(instance), BUFFERED_BYTES) / SLOWEST_LINE_BYTES_PER_SECOND
        return parse_answer(self._ask("POST", target, self._patience, seconds, instance))

    def read(self, job: str) -> Answer:
        return parse_answer(self._ask("GET", _route(job), self._patience, WAIT_SECONDS))

    def as_submitted(self, job: str, instance: Written) -> Written:
        """The instance, in the unit of a job that must be about it."""
        file = self._peers.download(f"{_route(job)}/file", self._patience)
        file = file.partition(b"END\n")[2] if file.startswith(b"SECTION Start") else file
        if file == instance.file:
            return instance
        for larger in instance.in_larger_units():
            if file == larger.file:
                return larger
        raise ValueError(f"job {job} is about another graph, or other terminals or prizes")

    def resume(self, job: str, limits: Mapping[str, float | str]) -> Answer:
        """The answer is of the job that carries on from where `job` stopped."""
        target = f"{_route(job)}/resume?{urlencode(limits)}"
        return parse_answer(self._ask("POST", target, self._patience, RESUME_SECONDS))

    def abandon(self, job: str) -> None:
        """Cancels it if that can be done soon, and otherwise warns."""
        try:
            self._ask("POST", f"{_route(job)}/cancel?edges=false", min(self._patience, ABANDON_SECONDS))
        except GridwiseError as error:
            warnings.warn(f"job {job} may go on, since it could not be cancelled: {error}", stacklevel=3)

    def begin_or_abandon(self, begin: Callable[[], Answer], name: str) -> Answer:
        """A request that Ctrl-C cut off could still make a job. So it runs to its end, and its job is then cancelled."""
        reply: futures.Future[Answer] = futures.Future()

        def ask() -> None:
            try:
                reply.set_result(begin())
            except Exception as failure:  # noqa: BLE001 - The caller's thread raises it.
                reply.set_exception(failure)

        def cancel() -> None:
            try:
                self.abandon(reply.result()["job"])
            except Unavailable as error:
                warnings.warn(f"a job named {name!r} may have been made, and may go on: {error}", stacklevel=1)
            except GridwiseError:
                pass

        try:
            threading.Thread(target=ask, daemon=True).start()
            # Windows takes no Ctrl-C during an endless wait.
            while not futures.wait([reply], POLL_SECONDS).done:
                pass
        except KeyboardInterrupt:
            cancelling = threading.Thread(target=cancel, daemon=True)
            cancelling.start()
            cancelling.join(2 * ABANDON_SECONDS)
            if cancelling.is_alive():
                warnings.warn(f"a job named {name!r} may go on, if this process ends before the fleet replies", stacklevel=3)
            raise
        return reply.result()

    def follow(self, answer: Answer, watcher: Watcher, certificate: Certificate | None) -> Answer:
        """Waits for the job to end."""
        try:
            answer = self._wait(answer, watcher)
        except Unavailable as error:
            raise Unavailable(f"job {answer['job']} goes on, but cannot be followed: {error}") from None
        if certificate:
            try:
                if answer["status"] in PROVED_STATUSES:
                    self._download_proof(answer["job"], certificate.draft)
            finally:
                certificate.finish(answer)
        return answer

    def _wait(self, answer: Answer, watcher: Watcher) -> Answer:
        seen, wait = {}, 1 if watcher else WAIT_SECONDS
        while True:
            if watcher:
                watcher(parse_progress(answer["text"]))
            if answer["status"] not in OPEN_STATUSES:
                return answer
            if (cost := answer["cost"]) is not None:
                seen["seen"] = cost
            target = f"{_route(answer['job'])}?" + urlencode({"wait": wait, "edges": "ended", **seen})
            answer = parse_answer(self._ask("GET", target, self._patience_while_waiting, wait))

    def _download_proof(self, job: str, path: Path) -> None:
        """Each peer collects a proof of its own, and one address may lead to several. So a proof comes in one reply."""
        collect = Call("POST", f"{_route(job)}/certificate")

        def download(reply: Reply) -> None:
            while json.loads(reply.read())["stage"] != "ready":
                time.sleep(POLL_SECONDS)
                reply = reply.ask_next(collect)
            durable.replace(path, reply.ask_next(Call("GET", collect.target)).pieces())

        self._peers.converse(collect, self._patience_while_waiting, download)

    def _ask(self, method: str, target: str, patience: float, seconds: float = 0, body: bytes = b"") -> bytes:
        return self._peers.ask(Call(method, target, seconds, body), patience)


def _route(job: str) -> str:
    return f"/v1/jobs/{quote(job, safe='')}"
