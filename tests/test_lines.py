"""The command and Python, behind one address for all peers, and on lines that are slow or go dead."""

import contextlib
import json
import random
import socket
import threading
import time
from types import SimpleNamespace

import gridwise
import networkx as nx
import pytest
from conftest import ROOT
from conftest import gridwise as run
from proxy import Proxy

ONE_EDGE = b"SECTION Graph\nNodes 2\nEdges 1\nE 1 2 7\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 2\nEND\nEOF\n"


def star(leaves):
    """Each leaf is a terminal, so the answer is as long as the file. Its weights do not compress."""
    graph, draw = nx.star_graph(leaves), random.Random(1)
    nx.set_edge_attributes(graph, {edge: draw.randrange(10**9) for edge in graph.edges}, "weight")
    return graph, range(1, leaves + 1)


def hold_up_long_replies(seconds):
    return lambda is_reply, span: time.sleep(seconds * (is_reply and 20_000 in span))


def test_a_certificate_comes_whole_through_one_address_for_all_peers(lab, tmp_path):
    lines = [line.split() for line in (ROOT / "examples/dense-core.stp").read_text().splitlines()]
    graph = nx.Graph((line[1], line[2], {"weight": int(line[3])}) for line in lines if line[:1] == ["E"])
    terminals, folder = [line[1] for line in lines if line[:1] == ["T"]], tmp_path / "proofs"
    job = gridwise.submit(graph, terminals, on=gridwise.Fleet(lab.client, lab.apis), certify=True)
    # It takes a search, so each peer's proof has bytes of its own.
    for api in lab.apis[:2]:
        run("result", job, "--wait", "--client", lab.client, "--peer", api, "--certificate", tmp_path / api)
    whole = [(tmp_path / api).read_bytes() for api in lab.apis[:2]]
    # A client opens a second connection while the first is quiet.
    with Proxy(lab.apis[:2], hold_up_long_replies(5)) as address:
        run("result", job, "--client", lab.client, "--peer", address, "--certificate", tmp_path / "proof")
    with Proxy(lab.apis[:2]) as address:
        gridwise.collect(job, graph, terminals, on=gridwise.Fleet(lab.client, [address]), certificate=folder)
    assert [proof.read_bytes() in whole for proof in (tmp_path / "proof", folder / "graph.proof")] == [True, True]


def solved(lab, leaves):
    graph, terminals = star(leaves)
    return gridwise.solve(graph, terminals, on=gridwise.Fleet(lab.client, lab.apis)).graph["job"]


def test_an_answer_that_keeps_coming_is_waited_for(lab):
    # It has over 250 kB, which takes this line 12 s.
    job = solved(lab, 14_000)
    with Proxy(lab.apis[:1], lambda is_reply, span: time.sleep(is_reply * len(span) / 20_000)) as address:
        answer = json.loads(run("result", job, "--json", "--client", lab.client, "--peer", address))
    assert len(answer["edges"]) == 14_000


def test_a_peer_that_is_quiet_but_alive_is_waited_for(lab):
    job = solved(lab, 2000)
    with Proxy(lab.apis[:1], hold_up_long_replies(12)) as address:
        assert len(gridwise.Fleet(lab.client, [address]).read(job)["edges"]) == 2000


def test_a_batch_does_not_starve_its_own_uploads(lab, tmp_path):
    draw, lock, free_at = random.Random(1), threading.Lock(), 0

    def share_the_uplink(is_reply, span):
        nonlocal free_at
        if not is_reply and span.stop > 3000:
            with lock:
                due = free_at = max(free_at, time.monotonic()) + len(span) / 80_000
            time.sleep(max(0, due - time.monotonic()))

    # All at once they get 2 kB a second each, and a peer asks for ten.
    files = [tmp_path / f"{number}.stp" for number in range(40)]
    for file in files:
        file.write_bytes(b"# " + draw.randbytes(45_000).hex().encode() + b"\n" + ONE_EDGE)
    with Proxy(lab.apis[:1], share_the_uplink) as address:
        run("submit", *files, "--client", lab.client, "--peer", address)
    assert len(lab.jobs()) == 40


def test_python_leaves_a_peer_that_freezes_during_an_upload(lab):
    frozen, thawed = threading.Event(), threading.Event()

    def freeze(_, span):
        if 100_000 in span:
            frozen.set()
        if frozen.is_set():
            thawed.wait(100)

    with Proxy(lab.apis[:1], freeze) as address:
        began = time.monotonic()
        answer = gridwise.Fleet(lab.client, [address, lab.apis[1]], patience=60).submit(b"# a remark\n" * 1_000_000 + ONE_EDGE, "large", {})
        thawed.set()
    assert frozen.is_set() and answer["job"] and time.monotonic() - began < 60


def test_python_hears_why_a_file_is_refused_in_the_middle(lab):
    with pytest.raises(gridwise.GridwiseError, match="priority") as refusal:
        gridwise.Fleet(lab.client, lab.apis).submit(b"# a remark\n" * 5_000_000, "large", {"priority": "high"})
    assert not isinstance(refusal.value, gridwise.Unavailable)


def test_python_leaves_a_collector_that_freezes_behind_one_address(lab, tmp_path, monkeypatch):
    graph, terminals = star(2)
    job = gridwise.submit(graph, terminals, on=gridwise.Fleet(lab.client, lab.apis), certify=True)
    lab.run("result", job, "--wait")
    carriers, frozen, thawed = set(), set(), threading.Event()

    def hold_frozen_connections(is_reply, _):
        carriers.add(threading.current_thread())
        if is_reply and threading.current_thread() in frozen:
            thawed.wait(100)

    def freeze_at_the_first_pause(seconds):
        frozen.update(() if frozen else carriers)
        time.sleep(seconds)

    monkeypatch.setattr("gridwise.fleet.time", SimpleNamespace(sleep=freeze_at_the_first_pause))
    with Proxy(lab.apis, hold_frozen_connections) as address:
        began = time.monotonic()
        gridwise.collect(job, graph, terminals, on=gridwise.Fleet(lab.client, [address]), certificate=tmp_path)
        thawed.set()
    assert frozen and (tmp_path / "graph.proof").exists() and time.monotonic() - began < 60


def test_python_does_not_race_a_file_that_is_still_in_a_tunnel(lab):
    copies = []

    def hold_the_last_bytes(_, span):
        if 1_090_000 in span:
            copies.append(span)
            time.sleep(7.5)

    with Proxy(lab.apis, hold_the_last_bytes) as address:
        gridwise.Fleet(lab.client, [address]).submit(b"# a remark\n" * 100_000 + ONE_EDGE, "large", {})
    assert len(copies) == 1


def test_the_uploads_of_a_batch_share_their_probes(lab, tmp_path):
    draw, held, probes, released = random.Random(1), [], [], threading.Event()
    files = [tmp_path / f"{number}.stp" for number in range(40)]
    for file in files:
        file.write_bytes(b"# " + draw.randbytes(8000).hex().encode() + b"\n" + ONE_EDGE)

    def hold_uploads(is_reply, span):
        if not is_reply and 7000 in span:
            held.append(span)
            released.wait(8)
            released.set()
        elif not is_reply and len(held) == len(files) and not released.is_set():
            probes.append(span)

    with Proxy(lab.apis[:1], hold_uploads) as address:
        run("submit", *files, "--client", lab.client, "--peer", address)
    assert len(probes) < len(files) <= len(held)


def test_the_time_that_an_upload_took_is_not_taken_from_the_patience(lab, tmp_path):
    file, broken = tmp_path / "one.stp", threading.Event()
    file.write_bytes(b"# " + random.Random(1).randbytes(40_000).hex().encode() + b"\n" + ONE_EDGE)

    def break_once(_, span):
        if 30_000 in span and not broken.is_set():
            broken.set()
            time.sleep(3)
            for each in list(proxy.sockets):
                with contextlib.suppress(OSError):
                    each.shutdown(socket.SHUT_RDWR)

    with (proxy := Proxy(lab.apis[:1], break_once)) as address:
        run("submit", file, "--patience", 2, "--client", lab.client, "--peer", address)
    assert broken.is_set() and len(lab.jobs()) == 1
