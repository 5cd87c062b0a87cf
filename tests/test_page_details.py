"""Small screens, odd input, and what the page says when it has nothing to show."""

import json
import re

import pytest
from playwright.sync_api import expect
from test_bid import SHEET, SITES
from test_page import upload
from test_page_roads import FILES
from test_page_what_if import ROUTES, TOWNS, click_between, show


def apply_sheet(page, path):
    page.set_input_files("[name=equipment]", path)
    page.click("text=Apply")


def test_a_cabinet_is_found_by_its_name_and_a_bad_sheet_is_said(page, tmp_path):
    upload(page, **FILES, sites=("q.csv", SITES.encode()))
    page.click("#detail summary")
    (sheet := tmp_path / "kit.csv").write_text("")
    apply_sheet(page, sheet)
    expect(page.locator("#detail-error")).to_have_text("kit.csv is empty.")
    (sheet := tmp_path / "full.csv").write_text(SHEET)
    apply_sheet(page, sheet)
    expect(page.locator("#map-key")).to_contain_text("Cabinet")
    page.fill("#search input", "x-C1")
    expect(page.locator("#matches button")).to_have_text(["x-C1"])
    sheet.unlink()
    page.click("text=Apply")
    expect(page.locator("#detail-error")).to_contain_text("Choose it again")


def test_phases_show_on_a_bans_job_and_outlast_a_reload(page):
    upload(page, towns=("q3.csv", TOWNS), routes=("routes.csv", ROUTES))
    click_between(page, "West", "East")
    page.click("text=Ban it")
    expect(page.locator("#difference")).to_contain_text("proved")
    page.click("#detail summary")
    page.fill("#detail [name=phases]", "15")
    page.click("text=Apply")
    expect(page.locator("#map-key")).to_contain_text("Phase")
    page.reload()
    expect(page.locator("#detail [name=phases]")).to_have_value("15")


def test_a_small_screen_has_room_for_a_cards_buttons_and_a_tables_names(page):
    page.set_viewport_size({"width": 1366, "height": 450})
    upload(page, towns=("q3.csv", TOWNS), routes=("routes.csv", ROUTES))
    click_between(page, "West", "East")
    frame, card = (page.locator(own).bounding_box() for own in ["#map", ".maplibregl-popup-content"])
    assert frame["y"] <= card["y"] and card["y"] + card["height"] <= frame["y"] + frame["height"]
    page.click("text=Ban it")
    expect(page.locator("#difference")).to_contain_text("proved")
    page.set_viewport_size({"width": 390, "height": 800})
    page.click("#show-variants")
    expect(page.locator("#variants tr")).to_have_count(3)
    assert page.locator("#variants td").first.bounding_box()["width"] > 120


@pytest.mark.parametrize("drops", ["2.5", "-1"])
def test_a_folded_field_that_is_wrong_is_shown(page, drops):
    page.click("#new-job")
    page.evaluate("drops => (document.querySelector('[name=drops]').value = drops)", drops)
    upload(page, **FILES, sites=("q.csv", SITES.encode()))
    expect(page.locator("[name=drops]")).to_be_visible()


def test_what_was_refused_for_memory_is_not_asked_for_at_each_poll(page):
    tries = page.evaluate(
        """async () => {
            const { follower } = await import("./follow.js");
            const count = async (message) => {
                let tries = 0;
                const load = () => Promise.reject(Object.assign(new Error(message), { kind: "unavailable", tries: tries++ }));
                const follow = follower(load, () => {}, () => {});
                for (let poll = 0; poll < 5; poll++) await follow("job", "", "");
                return tries;
            };
            return [await count("this takes over 900 MiB of memory, which this peer cannot spare now"), await count("no quorum")];
        }"""
    )
    assert tries == [1, 5]


def test_a_ban_that_makes_a_site_too_far_says_what_can_be_done(page):
    page.click("#new-job")
    page.fill("#upload [name=max_route]", "80000")
    towns = b"id,name,lat,lon,source\na,West,50,8,1\nb,East,50,9,\nc,North,50.4,8.5,\n"
    upload(page, towns=("q3.csv", towns), routes=("routes.csv", b"from,to,cost\na,b,10\na,c,11\nb,c,14\n"))
    click_between(page, "West", "East")
    page.click("text=Ban it")
    expect(page.locator(".question .error")).to_contain_text("first run the job again with a choice under")


def test_a_job_that_was_deleted_here_is_not_one_that_may_yet_come(page, lab):
    upload(page, towns=("q3.csv", TOWNS), routes=("routes.csv", ROUTES))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    show(page, lab.jobs()[0]["job"])
    page.on("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#no-map")).to_have_text(re.compile("^That job is gone"))


def test_a_peer_that_cannot_say_who_is_asking_offers_no_new_job(stranger, lab):
    refusal = json.dumps({"error": "unavailable", "message": "no quorum"})
    stranger.route("**/v1/watch", lambda route: route.fulfill(status=503, body=refusal))
    stranger.goto(f"{stranger.url}#token={lab.token}")
    expect(stranger.locator("#alarm")).to_contain_text("no quorum")
    expect(stranger.locator("#new-job")).to_be_hidden()


@pytest.mark.parametrize("kinds", [("Weg", "weg"), ("Weg*", "Weg")])
def test_values_that_look_alike_are_answered_apart(page, kinds):
    courses = [[[9, 48], [9.01, 48]], [[9, 48], [9.005, 48.005], [9.01, 48]], [[9.01, 48], [9.02, 48]]]
    lines = [{"geometry": {"type": "LineString", "coordinates": own}, "properties": {"art": kind}} for own, kind in zip(courses, [*kinds, "Gasse"], strict=True)]
    upload(page, roads=("roads.json", json.dumps({"features": lines}).encode()), sites=("q.csv", b"id,lat,lon\na,48,9\nb,48,9.02\n"))
    page.locator("#questions label", has_text=re.compile(f"^ ?{re.escape(kinds[0])} ")).locator("input").uncheck()
    page.click("[name=start]")
    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#cost")).to_contain_text("2,0")
