"""The command and Python, on a line that breaks and comes back."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import threading
import time

import gridwise
import networkx as nx
import pytest
from conftest import eventually, known_bug
from conftest import gridwise as run
from proxy import Proxy
from test_lines import ONE_EDGE, star


class Line(Proxy):
    """It counts the bytes that it has carried each way. While it is down, every connection is cut."""

    def __init__(self, api, on_piece=lambda: None):
        self.carried, self.down_until, self.after_piece = [0, 0], 0, on_piece
        super().__init__([api], self.count)

    def count(self, is_reply, span):
        if time.monotonic() < self.down_until:
            self.go_down(self.down_until - time.monotonic())
        self.carried[is_reply] += len(span)
        self.after_piece()

    def go_down(self, seconds):
        self.down_until = time.monotonic() + seconds
        while self.sockets:
            with contextlib.suppress(OSError, IndexError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def bulky(path, size):
    path.write_bytes(b"# " + random.Random(str(path.name)).randbytes(size).hex().encode() + b"\n" + ONE_EDGE)
    return path


def endless():
    graph, draw = nx.hypercube_graph(9), random.Random(1)
    nx.set_edge_attributes(graph, {edge: draw.randrange(100, 111) for edge in graph.edges}, "weight")
    return graph, [node for node in graph if sum(node) % 2]


def test_an_upload_that_gets_further_outlasts_any_number_of_short_outages(lab, tmp_path):
    outages = [8e6, 5e6, 2e6]

    def interrupt():
        if outages and line.carried[False] > outages[-1]:
            outages.pop()
            # Longer than the patience, in which the line is up.
            time.sleep(3)
            line.go_down(0.5)

    line = Line(lab.apis[0], interrupt)
    with line as address:
        run("submit", bulky(tmp_path / "a.stp", 10**7), "--patience", "2", "--client", lab.client, "--peer", address)
    assert not outages and len(lab.jobs()) == 1


def test_pythons_download_goes_on_where_it_broke_off(lab):
    graph, terminals = star(30_000)
    job, cuts = gridwise.submit(graph, terminals, on=gridwise.Fleet(lab.client, lab.apis)), []

    def cut(is_reply, span):
        if is_reply and 300_000 in span:
            cuts.append(span)
            line.go_down(0)

    line = Line(lab.apis[0])
    line.on_piece = cut
    with line as address:
        file = gridwise.Fleet(lab.client, [address], patience=2)._peers.download(f"/v1/jobs/{job}/file", 2)
    assert len(cuts) > 1 and file.decode() == lab.request(f"/v1/jobs/{job}/file")


def test_python_returns_to_its_first_peer(lab):
    line = Line(lab.apis[0])
    with line as address:
        line.go_down(3600)
        fleet = gridwise.Fleet(lab.client, [address, lab.apis[1]])
        gridwise.submit(*star(2), on=fleet)
        line.go_down(0)

        def is_back():
            before = line.carried[False]
            gridwise.submit(*star(2000), on=fleet)
            return line.carried[False] > before + 20_000

        eventually(is_back)


def test_ctrl_c_before_the_reply_to_a_submission_cancels_its_job(lab, request):
    # A suite that a shell has put in the background starts with SIGINT ignored.
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, inherited))
    pressed = threading.Event()

    def press_once_the_file_is_sent():
        if line.carried[False] > 20_000 and line.carried[True] > sent[0] and not pressed.is_set():
            pressed.set()
            os.kill(os.getpid(), signal.SIGINT)
            time.sleep(0.5)
        sent[0] = line.carried[True]

    line, sent = Line(lab.apis[0], press_once_the_file_is_sent), [0]
    with line as address, pytest.raises(KeyboardInterrupt):
        gridwise.solve(*endless(), on=gridwise.Fleet(lab.client, [address]))
    assert [lab.run("status", job["job"])["status"] for job in lab.jobs()] == ["cancelled"]


@known_bug("a-peer-that-restarts-beside-a-batch-falls-behind", every_time=False)
def test_a_peer_that_was_away_during_a_batch_soon_answers_reads(lab, tmp_path):
    job, file = gridwise.submit(*endless(), on=gridwise.Fleet(lab.client, lab.apis), priority=-8), bulky(tmp_path / "a", 1)
    command = [os.environ["GRIDWISE_BINARY"], "submit", *[file.name] * 8000, "--wait", "--client", lab.client, "--peer", lab.apis[0]]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as batch:
        try:
            time.sleep(3)
            lab.signal(signal.SIGSTOP, 2)
            time.sleep(10)
            lab.signal(signal.SIGCONT, 2)
            try:
                gridwise.Fleet(lab.client, lab.apis[2:], patience=15).progress(job)
            except gridwise.Unavailable as refusal:
                raise AssertionError(refusal) from None
        finally:
            batch.kill()
