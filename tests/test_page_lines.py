"""The page, behind one address for all peers, and on a slow line."""

import itertools
import time

from conftest import gridwise
from playwright.sync_api import expect
from proxy import Proxy
from test_lines import ONE_EDGE
from test_page import download, upload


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
