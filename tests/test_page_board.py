"""What a board asks of a plan, on the page: premises, shares, outliers, the bill, phases and the curve."""

import json
import re

from playwright.sync_api import expect
from test_page import HOSTILE, download, expect_drawn, upload
from test_page_roads import FILES, SITES
from test_page_what_if import click_between

TOWNS = f"""Nr,name,lat,lon,source,homes
x,Exchange,48,9,1,
a,Mühlstraße,48,9.1,,4
b,{HOSTILE},48,9.2,,1
c,North,48.1,9,,5
""".encode()
ROUTES = b"from,to,cost\nx,a,40\na,b,60\nx,c,100\n"
DEAREST, SECOND_PHASE = (106, 15, 73), (230, 159, 0)


def open_form(page):
    page.click("#new-job")
    page.click("text=Names of columns")
    page.fill("[name=column_id]", "Nr")
    page.fill("[name=column_premises]", "homes")


def solve(page):
    if not page.is_visible("#upload"):
        open_form(page)
    upload(page, towns=("q.csv", TOWNS), routes=("routes.csv", ROUTES))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#map-key")).to_contain_text("cable")


def test_a_site_is_found_and_it_and_a_cable_have_their_figures(page):
    solve(page)
    page.fill("#search input", "nowhere")
    expect(page.locator("#matches")).to_have_text("No site has that id or name")
    page.fill("#search input", "MUHLSTRASSE")
    page.press("#search input", "Enter")
    expect(page.locator(".figures tr")).to_contain_text(["Premises4", "Cost per premise8.00", "Share of the cost32", "Exchangex"])
    page.fill("#search input", "x")
    expect(page.locator("#matches button")).to_have_text(["Exchangex", f"{HOSTILE}b"])
    page.locator("#matches button").last.click()
    expect(page.locator(".figures b")).to_have_text(HOSTILE)
    assert page.locator("img[src=x]").count() == 0

    page.click(".maplibregl-popup-close-button")
    page.click("#whole-map")
    click_between(page, "Exchange", "Mühlstraße")
    expect(page.locator(".figures tr")).to_contain_text(["Cost40", "Premises beyond5"])
    north = page.locator(".town-label", has_text="North").bounding_box()
    page.mouse.click(north["x"], north["y"])
    expect(page.locator(".figures")).to_contain_text("Cost per premise20.00")

    page.select_option("#colouring", "cost")
    expect(page.locator("#map-key span")).to_have_text(["Exchange", "Under 20", "20 to 68", "68 or more"])
    expect_drawn(page, DEAREST, least=10)


def test_phases_and_the_optical_reach_go_to_the_map_the_lists_and_the_files(page):
    solve(page)
    page.click("#detail summary")
    page.fill("[name=phases]", "1,500")
    page.click("text=Apply")
    expect(page.locator("#detail-error")).to_contain_text("no separators")
    expect(page.locator("#bill tr.total")).to_contain_text("200")
    page.fill("[name=phases]", "140")
    page.fill("[name=optical_reach]", "12000")
    page.click("text=Apply")
    expect(page.locator("#bill tr", has_text="phase")).to_have_text([re.compile("140.00$"), re.compile("60.00$")])
    expect(page.locator("#map-key span")).to_have_text(["Exchange", "Phase 1", "Phase 2"])
    expect_drawn(page, SECOND_PHASE)
    assert "phase 2" in download(page, "bill.csv").read_text()

    expect(page.locator(".beyond_optical_reach button")).to_have_text([HOSTILE])
    expect(page.locator(".dearest_premise td")).to_have_text([HOSTILE, "68.00", "North", "20.00", "Mühlstraße", "8.00"])
    page.locator(".longest_run button").nth(1).click()
    expect(page.locator(".figures b")).to_have_text("North")


def test_a_curve_gives_the_plans_for_a_coverage_and_a_budget(page, lab):
    solve(page)
    page.click("#show-curve")
    page.click("[name=trace]")
    verdict = page.locator("#curve-target p")
    expect(verdict).to_have_text("For 90% coverage, this plan serves 9 premises and spends 140. That is proved optimal.")
    expect(page.locator("#curve td:nth-child(3)")).to_have_text(["0", "40", "140", "200", "140"])
    page.wait_for_function("() => document.querySelector('#curve img').naturalWidth > 0")
    expect(page.locator("#jobs")).to_contain_text("with premises forgone")
    page.click("#show-target")
    expect(page.locator("#bill tr.total")).to_have_text(re.compile(r"140(\.00)?$"))
    expect(page.locator("#map-notes")).to_contain_text("2 of 3 towns served")
    assert json.loads(download(page, "geojson").read_text())["name"] == "q: 90% coverage"
    page.click("#target button")
    expect(page.locator("#bill tr.total")).to_contain_text("200")

    # The solves outlast the page, and one that is deleted is made again.
    solves = [job["job"] for job in lab.jobs()]
    lab.run("forget", solves[1])
    page.reload()
    page.click("#show-curve")
    page.select_option("[name=aim]", "budget")
    page.fill("[name=amount]", "100")
    page.click("[name=trace]")
    expect(verdict).to_contain_text("serves 5 premises and spends 100. A better one may exist, but none serves more than 7.")
    assert len(lab.jobs()) <= len(solves) + 1
    lab.run("forget", solves[2])
    page.click("#show-target")
    expect(page.locator("#bill tr.total")).to_have_text(re.compile(r"100(\.00)?$"))
    page.click("#show-variants")
    expect(page.locator("#variants-priced")).to_contain_text("a price for each premise")


def test_existing_cable_comes_from_several_files(page):
    def sheet(ends):
        return {"name": f"{ends}.csv", "mimeType": "text/csv", "buffer": f"from,to\n{ends}\n".encode()}

    open_form(page)
    page.set_input_files("[name=existing]", [sheet("x,a"), sheet("a,b")])
    page.click("#add-existing")
    page.locator(".existing-layer [type=file]").last.set_input_files(sheet("x,c"))
    solve(page)
    expect(page.locator("#cost")).to_have_text("0")


def test_the_full_bill_is_metres_times_the_rate(page):
    upload(page, **FILES, sites=("q1.csv", SITES))
    page.click("#show-ledger")
    cells = page.locator("#ledger tr", has_text="primary").locator("td")
    expect(cells).to_contain_text(["primary", "new", "746.25", "100", "+0.35", "74,625.35"])


def test_cable_with_an_unknown_status_is_refused_until_the_form_says_which_is_built(page):
    open_form(page)
    files = {"towns": ("q.csv", TOWNS), "routes": ("routes.csv", ROUTES), "existing": ("built.csv", b"from,to,status\nx,a,8\nx,c,1\n")}
    upload(page, **files)
    expect(page.locator("#upload-error")).to_contain_text("Answer the questions above")
    page.fill("[name=built]", "8")
    upload(page, **files)
    expect(page.locator("#job-status")).to_have_text("Optimal")
    assert json.loads(download(page, "geojson").read_text())["cost"] == 160
