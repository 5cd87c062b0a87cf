"""The page's forms keep what was typed, and name the true cause of a refusal."""

import os

from playwright.sync_api import expect
from test_page import upload
from test_page_roads import FILES, SITES
from test_page_what_if import ROUTES, TOWNS, click_between, quarter, show

BETWEEN_TOWNS = {"towns": ("q3.csv", TOWNS), "routes": ("routes.csv", ROUTES)}
ROADS = {**FILES, "sites": ("sites.csv", SITES)}


def test_the_form_outlasts_a_cancelled_picker_and_reads_a_corrected_file(page, tmp_path):
    towns = tmp_path / "towns.csv"
    towns.write_text("id,lat,lon\na,50,8\nb,north,9\n")
    page.click("#new-job")
    page.fill("[name=job_name]", "kept")
    page.dispatch_event("[name=towns]", "cancel")
    expect(page.locator("#upload")).to_be_visible()
    page.set_input_files("[name=towns]", towns)
    page.click("[name=start]")
    expect(page.locator("#upload-error")).to_contain_text("north")
    towns.write_text("id,lat,lon\na,50,8\nb,50,9\n")
    page.set_input_files("[name=towns]", towns)
    page.click("[name=start]")
    expect(page.locator("#job-name")).to_have_text("kept")
    instance = tmp_path / "pair.stp"
    instance.write_text("nonsense")
    page.click("#new-job")
    page.set_input_files("[name=instances]", instance)
    page.click("[name=start]")
    expect(page.locator("#upload-error")).to_contain_text("pair.stp: ")
    instance.write_text("other nonsense")
    os.utime(instance, (0, 1e9))
    page.click("[name=start]")
    expect(page.locator("#upload-error")).to_have_text("pair.stp has changed, or cannot be read. Choose it again.")
    page.keyboard.press("Escape")
    expect(page.locator("#upload")).to_be_hidden()


def test_a_banned_cable_says_so(page):
    upload(page, **BETWEEN_TOWNS)
    expect(page.locator("#map-caption")).to_contain_text("4 of 5 towns served")
    click_between(page, "West", "East")
    page.click("text=Ban it")
    expect(page.locator("#difference")).to_contain_text("+4 in cost, proved.")
    # This route is in neither plan, so the routes have come.
    click_between(page, "East", "Far")
    expect(page.locator(".question button")).to_have_text("Force it, and compare")
    page.click(".maplibregl-popup-close-button")
    click_between(page, "West", "East")
    expect(page.locator(".question")).to_contain_text("This cable is banned.")
    expect(page.locator(".question button")).to_have_count(0)


def test_a_price_with_routes_and_a_cost_with_a_comma_are_refused_for_what_they_are(page):
    page.click("#new-job")
    page.fill("[name=price_per_km]", "5")
    upload(page, **BETWEEN_TOWNS)
    expect(page.locator("#upload-error")).to_contain_text("“Price a km” is only for proposed routes")
    page.fill("[name=price_per_km]", "")
    page.click("[name=start]")
    page.click("#run-again")
    page.fill("#again [name=tariff]", "a:b")
    page.fill("#again [name=price]", "9,000")
    page.click("#again [name=again]")
    expect(page.locator("#again-error")).to_contain_text("`9,000` is not a cost")


def test_a_field_of_the_other_kind_of_plan_is_not_dropped(page):
    for field, files, label in ("price_per_km", ROADS, "Price a km"), ("sites_layer", BETWEEN_TOWNS, "sheet of sites"):
        page.click("#new-job")
        page.evaluate("document.querySelectorAll('#upload details').forEach((own) => (own.open = true))")
        page.fill(f"[name={field}]", "5")
        upload(page, **files)
        expect(page.locator("#upload-error")).to_contain_text(f"{label}” is only for")
        page.click("#upload [name=close]")


def test_towns_and_routes_take_all_parts_of_a_shapefile(page):
    for field in "towns", "routes":
        expect(page.locator(f"[name={field}]")).to_have_js_property("multiple", True)


def test_the_bill_is_the_optimums_though_another_peer_draws_it(page, lab, tmp_path):
    def elsewhere(route):
        route.fulfill(response=route.fetch(url=route.request.url.replace(lab.apis[0], lab.apis[1])))

    page.route("**/plan?*", elsewhere)
    show(page, quarter(lab, tmp_path, "q", 100))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#bill tr.total")).to_contain_text("100")
    page.unroute_all(behavior="ignoreErrors")


def test_a_doubt_of_the_axes_names_the_forms_own_fields(page):
    page.click("#new-job")
    page.evaluate("document.querySelectorAll('#upload details').forEach((own) => (own.open = true))")
    page.fill("[name=crs]", "EPSG:2180")
    upload(page, towns=("towns.csv", b"id,X,Y\na,500000,600000\nb,510000,620000\n"))
    expect(page.locator("#upload-error")).to_contain_text("give “y” for “x” and “x” for “y” under “Names of columns”. If")
    expect(page.locator("#upload-error")).not_to_contain_text("--")
