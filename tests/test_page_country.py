"""The page with a file in pieces, whose plan stays at the peer."""

import csv
import json
import subprocess
import sys

import pytest
from conftest import ROOT, eventually, gridwise
from playwright.sync_api import expect
from test_page import NEW, expect_drawn

SITE = (125, 134, 135)


@pytest.fixture
def country(tmp_path):
    subprocess.run([sys.executable, ROOT / "scripts/provinces.py", tmp_path, "1", "600"], check=True)
    halves = [f"--{kind}={tmp_path}/{half}-{kind}.{form}" for half in ("north", "south") for kind, form in [("roads", "geojson"), ("sites", "csv")]]
    others = [f"--{kind}={tmp_path}/{kind}.csv" for kind in ("exchanges", "tariffs")]
    gridwise("import", *halves, *others, "--format", "pieces", "-o", tmp_path / "country.stp")
    return tmp_path / "country.stp"


def test_a_country_is_shown_by_what_is_in_view(page, lab, country):
    asked, only_sites = [], [True]
    page.on("request", lambda request: asked.append(request.url))

    def map_of_a_slow_peer(route):
        reply = route.fetch().json()
        route.fulfill(json=reply | {"edition": "sites"} if only_sites else reply)

    page.route("**/map?*", map_of_a_slow_peer)
    lab.run("submit", country, "--wait")
    expect(page.locator("#map-notes")).to_have_text("600 sites.")
    expect_drawn(page, SITE, least=30)
    only_sites.clear()
    expect(page.locator("#map-notes")).to_contain_text("600 of 600 sites served")
    expect(page.locator("#bill tr.total")).to_be_visible()
    expect_drawn(page, NEW, least=30, within=40)

    with (country.parent / "south-sites.csv").open() as sheet:
        site = list(csv.DictReader(sheet))[-1]["id"]
    page.fill("#search input", site.upper())
    page.press("#search input", "Enter")
    expect(page.locator(".figures")).to_contain_text("Share of the cost")
    figures = page.inner_text(".figures")
    assert site in figures
    page.click(".maplibregl-popup-close-button")
    page.click("#map")
    expect(page.locator(".figures")).to_have_text(figures, use_inner_text=True)

    page.select_option("#colouring", "cost")
    expect(page.locator("#map-key")).to_contain_text("or more")
    page.click("#outliers summary")
    expect(page.locator(".dearest_premise button")).to_have_count(10)
    page.click("#detail summary")
    page.fill("#detail [name=phases]", "500000")
    page.press("#detail [name=phases]", "Enter")
    expect(page.locator("#map-key")).to_contain_text("Phase")
    assert not any("format=geojson" in url or "format=report" in url for url in asked)


def test_a_variant_of_pieces_is_attached_in_pieces(page, lab, country):
    job = lab.run("submit", country, "--wait")["job"]
    reply = page.request.post(
        f"http://{lab.apis[0]}/v1/jobs/{job}/what-if?attached=true",
        data={"tariff": ["drop=1"]},
        headers={"Authorization": f"Bearer {lab.token}"},
    )
    head, _, file = reply.body().partition(b"\n")
    assert "file" not in json.loads(head) and b"instance-in-pieces" in file
    (variant := country.with_name("variant.stp")).write_bytes(file)
    # The page stays with the job that it first showed.
    expect(page.locator("#job-name")).to_have_text("country")
    second = lab.run("submit", variant, "--wait")["job"]
    page.click(f'a[href="#job={second}"]')
    expect(page.locator("#job-name")).to_have_text("variant")
    eventually(lambda: page.input_value("#compare-with") == job)
    expect(page.locator("#difference")).to_contain_text("in cost, proved")
