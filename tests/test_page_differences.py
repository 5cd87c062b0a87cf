"""The page calls nothing a saving, or missing, that is not."""

import csv

from conftest import gridwise
from playwright.sync_api import expect
from test_page import upload
from test_page_country import country  # noqa: F401
from test_page_what_if import show


def test_a_site_that_is_lost_is_said_before_the_saving(page):
    towns = b"id,lat,lon,source\nx,50,8,1\na,50,8.1,\nb,50,8.2,\n"
    upload(page, towns=("q3.csv", towns), routes=("routes.csv", b"from,to,cost\nx,a,10\na,b,7\n"))
    page.click("#run-again")
    page.fill("#again [name=site]", "b")
    page.select_option("#again [name=terms]", "skip")
    page.click("[name=again]")
    expect(page.locator("#difference")).to_have_text("1 site no longer served: −7 in cost, proved.")
    page.click("#show-variants")
    expect(page.locator("#variants td").last).to_have_text("−7, with 1 site fewer")


def test_another_map_is_no_variant(page, lab, tmp_path):
    for seed in 1, 2:
        gridwise("generate", "--towns", 9, "--seed", seed, "-o", tmp_path / f"map{seed}.stp")
        job = lab.run("submit", tmp_path / f"map{seed}.stp", "--wait")["job"]
    show(page, job)
    page.click("#show-variants")
    expect(page.locator("#variants tr")).to_have_count(2)
    page.check("#every-job")
    expect(page.locator("#variants tr")).to_have_count(3)
    expect(page.locator("#variants tr").last).to_contain_text("map1")
    expect(page.locator("#variants td").last).to_have_text("")


def test_a_search_that_fails_does_not_say_that_there_is_no_such_site(page, lab, country):  # noqa: F811
    lab.run("submit", country, "--wait")
    expect(page.locator("#map-notes")).to_contain_text("600 of 600 sites served")
    with (country.parent / "south-sites.csv").open() as sheet:
        site = next(csv.DictReader(sheet))["id"]
    page.context.route("**/*part=search*", lambda route: route.abort())
    page.fill("#search input", site)
    expect(page.locator("#matches")).to_contain_text("The search failed")
    page.context.unroute("**/*part=search*")
    page.fill("#search input", site.upper() + " ")
    expect(page.locator("#matches button").first).to_contain_text(site)
