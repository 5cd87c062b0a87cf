"""One address leads to several peers, of which one is cut off, frozen or dead."""

import contextlib
import json
import os
import random
import socket
import subprocess
import threading
import time

import gridwise
import networkx as nx
import pytest
from conftest import gridwise as run
from playwright.sync_api import expect
from proxy import Proxy
from test_lines import ONE_EDGE, solved
from test_page import upload
from test_page_forms import BETWEEN_TOWNS


@contextlib.contextmanager
def cut_off_peer(lab, data):
    command = [os.environ["GRIDWISE_BINARY"], "peer", "--fleet", lab.client.with_name("fleet.toml"), "--data", data]
    command += ["--site=a", "--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--log-format=json"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        try:
            yield next(line["api"] for line in map(json.loads, process.stderr) if "api" in line)
        finally:
            process.kill()


def solved_by_name(lab):
    """A name is looked up with all the command's patience, on its first connection."""
    solved(lab, 3)
    return lab.jobs()[0]["name"]


def hang_up(proxy):
    for each in list(proxy.sockets):
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def test_the_command_leaves_a_peer_that_is_cut_off(lab, tmp_path):
    job = solved_by_name(lab)
    with cut_off_peer(lab, tmp_path / "data") as api, Proxy([api, *lab.apis]) as address:
        answer = run("result", job, "--json", "--client", lab.client, "--peer", address)
    assert json.loads(answer)["status"] == "optimal"


def test_the_page_leaves_a_peer_that_is_cut_off(browser, lab, tmp_path):
    solved(lab, 3)
    with cut_off_peer(lab, tmp_path / "data") as api, browser.new_context() as context:
        # A balancer sends no new connection to a peer that is not ready, but leaves the old ones alone.
        target, page = [api], context.new_page()
        with Proxy(iter(lambda: target[0], None)) as address:
            page.goto(f"http://{address}/#token={lab.token}")
            expect(page.locator("#alarm")).to_contain_text("cut off")
            target[0] = lab.apis[0]
            expect(page.locator("#job-status")).to_have_text("Optimal")
            expect(page.locator("#alarm")).to_be_hidden()


def test_the_time_of_a_download_is_no_outage(lab):
    job, broken = solved(lab, 14_000), threading.Event()

    def crawl_and_break(is_reply, span):
        if is_reply and not broken.is_set():
            time.sleep(len(span) / 50_000)
            if 200_000 in span:
                broken.set()
                hang_up(proxy)

    with (proxy := Proxy(lab.apis, crawl_and_break)) as address:
        answer = run("result", job, "--json", "--patience", 2, "--client", lab.client, "--peer", address)
    assert broken.is_set() and len(json.loads(answer)["edges"]) == 14_000


def test_a_handshake_that_stands_still_is_not_waited_for(lab):
    job = solved_by_name(lab)
    # The system accepts its connections, as it does a frozen peer's.
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        with Proxy([f"127.0.0.1:{frozen.getsockname()[1]}", *lab.apis * 10]) as address:
            began = time.monotonic()
            run("result", job, "--client", lab.client, "--peer", address)
        # That is when the whole request would be sent again.
        assert time.monotonic() - began < 8


def test_ctrl_c_in_python_cancels_the_job_though_the_first_try_fails(lab):
    graph, draw, jobs, failures = nx.hypercube_graph(10), random.Random(1), [], []
    nx.set_edge_attributes(graph, {edge: draw.randrange(100, 111) for edge in graph.edges}, "weight")

    def interrupt(progress):
        jobs.append(progress.job)
        raise KeyboardInterrupt

    def fail_once(*_):
        if jobs and not failures:
            failures.append(hang_up(proxy))

    with (proxy := Proxy(lab.apis, fail_once)) as address, pytest.raises(KeyboardInterrupt):
        terminals = [node for node in graph if sum(node) % 2]
        gridwise.solve(graph, terminals, on=gridwise.Fleet(lab.client, [address]), progress=interrupt)
    assert failures and gridwise.Fleet(lab.client, lab.apis).read(jobs[0])["status"] == "cancelled"


def test_a_variant_that_is_tried_again_on_the_page_is_one_job(page, lab):
    def lose_the_reply(route):
        route.fetch()
        route.abort()

    upload(page, **BETWEEN_TOWNS)
    page.click("#run-again")
    page.route("**/v1/jobs?*", lose_the_reply)
    page.fill("#again [name=tariff]", "a:b")
    page.fill("#again [name=price]", "9")
    with page.expect_request("**/v1/jobs?*") as first:
        page.click("#again [name=again]")
    expect(page.locator("#again-error")).not_to_be_empty()
    page.unroute_all()
    with page.expect_request("**/v1/jobs?*") as second:
        page.click("#again [name=again]")
    expect(page.locator("#again")).to_be_hidden()
    assert "ticket=" in first.value.url and first.value.url == second.value.url and len(lab.jobs()) == 2


def test_pythons_probes_do_not_take_every_turn_of_the_healthy_peer(lab):
    def fail_after_one_probe(is_reply, span):
        if not is_reply and 10_000 in span:
            time.sleep(4)
            hang_up(failing)

    with (failing := Proxy(lab.apis, fail_after_one_probe)) as api, Proxy([lab.apis[0], api]) as address:
        assert gridwise.Fleet(lab.client, [address]).submit(ONE_EDGE + b"\n" * 10_000, "padded", {})["job"]
