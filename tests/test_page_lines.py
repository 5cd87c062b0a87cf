"""The page, behind one address for all peers, and on a slow line."""

import itertools
import json
import time

from conftest import gridwise
from playwright.sync_api import expect
from proxy import Proxy
from test_lines import ONE_EDGE
from test_page import download, upload
from test_page_what_if import quarter


def test_an_overview_that_keeps_coming_is_shown(browser, lab):
    for _ in range(60):
        lab.request("/v1/jobs", ONE_EDGE)
    # The page's own files come at full speed. Then the overview takes over 7 s, and is never quiet for 2.
    pace = [0]
    with Proxy(lab.apis[:1], lambda is_reply, span: time.sleep(is_reply * len(span) * pace[0])) as address:
        page = browser.new_page()
        page.goto(f"http://{address}/")
        pace[0] = 1 / 3000
        page.goto(f"http://{address}/#token={lab.token}")
        expect(page.locator("#jobs b").first).to_be_visible()
        page.close()


def test_a_certificate_comes_though_each_request_reaches_another_peer(page, lab, tmp_path):
    page.click("#new-job")
    page.check("[name=certify]")
    upload(page, instances=("one.stp", ONE_EDGE))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    gridwise("result", "one", "--client", lab.client, "--peer", lab.apis[0], "--certificate", tmp_path / "proof")
    apis = itertools.cycle(lab.apis[:2])

    def in_turn(route):
        route.fulfill(response=route.fetch(url=route.request.url.replace(lab.apis[0], next(apis))))

    page.route("**/certificate", in_turn)
    gridwise("check", download(page, "stp"), download(page, "json"), "--certificate", download(page, "proof"))


def test_a_peer_that_is_behind_takes_nothing_back(page, lab):
    lab.request("/v1/jobs", ONE_EDGE)
    expect(page.locator("#job-status")).to_have_text("Optimal")
    overview = json.loads(lab.request("/v1/watch"))
    last = overview["jobs"][0]["answer"]
    page.route("**/v1/watch", lambda route: route.fulfill(json=overview))

    def shown_after(peer, status, cost):
        overview["jobs"][0]["answer"] = status and last | {"status": status, "cost": cost}
        overview["fleet"]["peer"] = peer
        expect(page.locator("#whose-view")).to_contain_text(peer)
        return page.text_content("#job-status"), page.text_content("#cost")

    assert shown_after("n1", "running", 9) == ("Optimal", "7")
    overview["fleet"]["keepers"]["recoveries"] += 1
    assert shown_after("n2", "running", 8) == ("Searching", "8")
    assert shown_after("n3", "running", 9) == ("Searching", "8")
    assert shown_after("n4", None, None) == ("Searching", "8")
    assert shown_after("n5", "optimal", 7) == ("Optimal", "7")
    page.unroute_all(behavior="ignoreErrors")


def test_a_browser_that_cannot_join_signals_gets_its_files(page, lab):
    page.evaluate("delete AbortSignal.any")
    lab.request("/v1/jobs", ONE_EDGE)
    expect(page.locator("#job-status")).to_have_text("Optimal")
    gridwise("check", download(page, "stp"), download(page, "json"))


def test_a_request_that_reaches_a_frozen_peer_is_raced(page, lab, tmp_path):
    held = []
    page.route("**/plan?format=geojson", lambda route: route.continue_() if held else held.append(route))
    quarter(lab, tmp_path, "q", 100)
    expect(page.locator("#bill tr.total")).to_contain_text("100")
    assert held
    page.unroute_all(behavior="ignoreErrors")


def test_a_short_request_that_reaches_a_frozen_peer_is_raced_too(page, lab):
    held = []
    page.route("**/tickets", lambda route: route.continue_() if held else held.append(route))
    upload(page, instances=("one.stp", ONE_EDGE))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    assert held and len(lab.jobs()) == 1
    page.unroute_all(behavior="ignoreErrors")
