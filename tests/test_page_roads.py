"""The page with a plan along roads, and what can be done with a job there."""

import json
import signal
import sqlite3

from playwright.sync_api import expect
from test_page import ENDLESS, HOSTILE, NEW, download, expect_drawn, upload

ROAD, EXISTING, ADDED = (211, 209, 199), (122, 91, 181), (22, 104, 216)


def road(kind, *course):
    geometry = {"type": "LineString", "coordinates": course}
    return {
        "type": "Feature",
        "geometry": geometry,
        "properties": {"highway": kind, "name": HOSTILE, "access": "yes", "change": "no"},
    }


ROADS = [
    road("primary", [9, 48], [9.01, 48]),
    road("track", [9.01, 48], [9.02, 48]),
    road("path", [9.01, 48], [9.01, 48.01]),
    road("path", [9.005, 48.001], [9.005, 48.002]),
]
FILES = {
    "roads": ("roads.geojson", json.dumps({"type": "FeatureCollection", "features": ROADS}).encode()),
    "tariffs": ("tariffs.csv", b"class,price\nprimary,100\n*,10"),
}
SITES = b"id,name,lat,lon\na,West,48,9\nb,Middle,48,9.01\n"


def test_the_bill_tells_a_bridge_from_the_street_of_its_class(page):
    west, bridge, east = (road("primary", [a, 48], [b, 48]) for a, b in [(9, 9.004), (9.004, 9.006), (9.006, 9.01)])
    bridge["properties"]["bridge"] = "yes"
    roads = json.dumps({"type": "FeatureCollection", "features": [west, bridge, east]}).encode()
    tariffs = b"class,bridge,price\ndrop,,900\n*,yes,250\n*,,10"
    upload(page, roads=("roads.geojson", roads), tariffs=("tariffs.csv", tariffs), sites=("q1.csv", SITES))
    expect(page.locator("#bill td:first-child")).to_contain_text(["primary", "primary (bridge)", "total"])


def test_a_plan_along_roads_is_drawn_extended_and_compared(page):
    upload(page, **FILES, sites=("q1.csv", SITES))
    expect(page.locator("#map-caption")).to_contain_text("2 of 2 sites served, 1 cable")
    expect(page.locator("#bill tr.total")).to_have_text("total74674,625.35")
    expect_drawn(page, ROAD)
    expect_drawn(page, NEW)
    west = page.locator(".town-label", has_text="West").bounding_box()
    page.mouse.move(west["x"] + 100, west["y"])
    expect(page.locator("#tooltip")).to_have_text(
        f"{HOSTILE}, primary: new, 746.25 m, cost 74,625.35"
    )
    page.check("#findings")
    expect(page.locator("#map-key")).to_contain_text("Finding")
    assert "island" in download(page, "report.geojson").read_text()
    assert "primary,new,746.25,74625.35" in download(page, "bill.csv").read_text()
    plan, first = download(page, "gpkg"), page.inner_text("#job-id")
    assert sqlite3.connect(plan).execute("SELECT class FROM cables").fetchall() == [("primary",)]

    page.click("#new-job")
    page.fill("#upload [name=reach]", "46.25")
    more = ("q2.csv", SITES + b"c,East,48,9.02")
    upload(page, **FILES, sites=more, existing=("q1.gpkg", plan.read_bytes()))
    expect(page.locator("#map-caption")).to_contain_text("3 of 3 sites served")
    expect(page.locator("#cost")).to_contain_text("7,000")
    expect_drawn(page, EXISTING)
    page.select_option("#compare-with", first)
    expect(page.locator("#bill")).to_contain_text("1 site added, 0 dropped")
    expect(page.locator("#bill tr", has_text="track")).to_contain_text("+7,000")
    expect_drawn(page, ADDED)
    assert page.locator("img[src=x]").count() == 0


def test_a_sheet_from_windows_loses_no_site_and_no_column_without_a_word(page):
    sheet = 'id,name,lat,lon,revenue,sorce\na,Straße,48,9,,1\nb,Weg,48,9.01,"1,200",\n'.encode("cp1252")
    upload(page, **FILES, sites=("q1.csv", sheet))
    expect(page.locator("#upload-error")).to_contain_text("row 3, column `revenue`")
    page.select_option("[name=decimal_mark]", "point")
    page.click("[name=start]")
    expect(page.locator("#map-caption")).to_contain_text("1 of 2 sites served")
    expect(page.locator("#import-remarks")).to_contain_text("change nothing in the plan: `sorce`")


def test_a_job_is_given_a_priority_and_deleted(page, lab):
    page.click("#new-job")
    page.fill("[name=priority]", "3")
    upload(page, towns=("pair.csv", b"id,lat,lon\na,50,8\nb,51,8"))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    assert lab.run("result", "pair")["priority"] == 3
    page.once("dialog", lambda question: question.accept())
    page.click("#delete")
    expect(page.locator("#no-map")).to_contain_text("it has been deleted")


def test_a_running_jobs_priority_is_changed_and_follows_other_peoples_changes(page, lab):
    job = json.loads(lab.request("/v1/jobs?name=long&priority=1", ENDLESS))["job"]
    expect(page.locator("#set-priority")).to_have_value("1")
    page.select_option("#set-priority", "-2")
    expect(page.locator("#job-priority")).to_have_text(", priority -2")
    assert lab.run("priority", job, 4)["priority"] == 4
    expect(page.locator("#set-priority")).to_have_value("4")
    lab.run("cancel", job)
    expect(page.locator("#set-priority")).to_be_hidden()


def test_it_links_to_other_peers_when_its_own_dies(browser, lab):
    job = json.loads(lab.request("/v1/jobs?name=long", ENDLESS))["job"]
    lab.request("/v1/jobs?name=newer", ENDLESS)
    with browser.new_page() as page:
        page.goto(f"http://{lab.apis[0]}/#job={job}&token={lab.token}")
        expect(page.locator("#sites .quiet")).to_contain_text(["1 live"] * 3)
        lab.signal(signal.SIGKILL, 0)
        expect(page.locator("#other-peers a")).to_contain_text(lab.apis[1:])
        assert lab.token not in page.content()
        page.locator("#other-peers a").last.click()
        expect(page).to_have_url(f"http://{lab.apis[2]}/#job={job}")
        expect(page.locator("#job-name")).to_have_text("long")
