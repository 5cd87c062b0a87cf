"""The page shows nothing as a fact that is stale, or that it does not know."""

import json
import re
import signal
import urllib.error
from itertools import pairwise

import pytest
from conftest import eventually
from playwright.sync_api import expect
from test_page import ENDLESS, download, upload
from test_page_roads import road
from test_page_what_if import click_between, quarter, show


def test_a_peer_that_is_cut_off_does_not_say_that_there_are_no_jobs(page, lab):
    lab.request("/v1/jobs?name=long", ENDLESS)
    expect(page.locator("#job-name")).to_have_text("long")
    lab.signal(signal.SIGSTOP, 1, 2)
    expect(page.locator("#jobs-doubt")).to_have_text("This list may be out of date.")
    expect(page.locator("#alarm")).to_contain_text("cut off from the other sites")
    page.reload()
    expect(page.locator("#jobs-doubt")).to_contain_text("cannot read the jobs")
    expect(page.locator("#no-map")).to_contain_text("cannot read the jobs")
    assert not re.search("No jobs yet|deleted", page.text_content("main"))
    lab.signal(signal.SIGCONT, 1, 2)
    expect(page.locator("#job-status")).to_have_text("Searching")
    expect(page.locator("#jobs-doubt")).to_be_hidden()


def test_a_silent_peer_leaves_no_job_searching_and_no_machine_live(page, lab):
    lab.request("/v1/jobs?name=long", ENDLESS)
    expect(page.locator("#job-status")).to_have_text("Searching")
    lab.signal(signal.SIGKILL, 0)
    expect(page.locator("#job-status")).to_have_text("Unsure")
    expect(page.locator("#outlook")).to_be_hidden()
    expect(page.locator("#sites .quiet")).to_have_text(["not known"] * 3)


def patch_answer(page, lab, job, patch):
    """The page sees this job's answer with whatever `patch` holds at the time. `None` is no answer at all."""

    def patched(route):
        overview = json.loads(lab.request("/v1/watch"))
        for each in overview["jobs"]:
            if each["job"] == job and each["answer"]:
                each["answer"] = None if patch is None else each["answer"] | patch
        route.fulfill(json=overview)

    page.route("**/v1/watch", patched)


def test_a_job_that_is_unread_is_not_said_to_have_no_tree(page, lab, tmp_path):
    patch_answer(page, lab, quarter(lab, tmp_path, "q", 100), None)
    page.reload()
    expect(page.locator("#jobs")).to_contain_text("Not read yet")
    expect(page.locator("#no-map")).to_have_text("Asking the fleet.")
    page.unroute_all(behavior="ignoreErrors")


def test_no_bill_of_an_older_tree_stands_under_optimal(page, lab, tmp_path):
    """The older tree is that of a dearer job. Each request for the last one is held, as a large map would be slow."""
    older, job = quarter(lab, tmp_path, "older", 130), quarter(lab, tmp_path, "q", 100)
    show(page, older)
    expect(page.locator("#bill tr.total")).to_contain_text("130")
    patch, held, plan = {"status": "running", "cost": 130}, [], lab.request(f"/v1/watch/{older}/plan?format=geojson")
    patch_answer(page, lab, job, patch)
    page.route(
        f"**/{job}/plan?format=geojson",
        lambda route: route.fulfill(body=plan) if patch.get("cost") == 130 else held.append(route),
    )
    expect(page.locator("#jobs a").first).to_contain_text("Searching")
    show(page, job)
    expect(page.locator("#bill tr.total")).to_contain_text("130")
    expect(page.locator("#job .lag")).to_be_hidden()

    patch["cost"] = 120
    expect(page.locator(".lag")).to_contain_text(["a tree that costs 130"] * 2)
    patch.clear()
    expect(page.locator("#job-status")).to_have_text("Optimal")
    assert not page.is_visible("#bill")
    eventually(lambda: page.evaluate("true") and held and held.pop()).abort()
    expect(page.locator("#job .lag")).to_contain_text("The latest cannot be drawn")
    eventually(lambda: page.evaluate("true") and held and held.pop()).continue_()
    expect(page.locator("#bill tr.total")).to_contain_text("100")
    expect(page.locator("#job .lag")).to_be_hidden()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("ends_last", ["variant", "original"])
def test_no_difference_of_an_older_tree_stands_under_optimal(page, lab, tmp_path, ends_last):
    jobs = {"original": quarter(lab, tmp_path, "first", 100), "variant": quarter(lab, tmp_path, "second", 130)}
    patch, held = {"status": "running", "cost": 135}, []
    patch_answer(page, lab, jobs[ends_last], patch)
    expect(page.locator("#jobs")).to_contain_text("135")
    show(page, jobs["variant"])
    page.select_option("#compare-with", jobs["original"])
    expect(page.locator("#difference")).to_contain_text("+30")

    page.route("**/compare?with=*", lambda route: held.append(route))
    patch["cost"] = 132
    expect(page.locator("#job .lag")).to_contain_text("a step behind")
    late = eventually(lambda: page.evaluate("true") and held and held.pop())
    patch.clear()
    expect(page.locator("#jobs .status")).to_have_text(["Optimal"] * 2)
    assert page.text_content("#difference") == ""
    # One load goes at a time, so the late answer has been dealt with once the next is asked for.
    late.continue_()
    last = eventually(lambda: page.evaluate("true") and held and held.pop())
    assert page.text_content("#difference") == ""
    last.continue_()
    expect(page.locator("#difference")).to_have_text("+30 in cost, proved.")
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("lab", [["--restart-after=1"]], indirect=True)
def test_jobs_are_newest_first_after_a_restart_of_the_fleet(page, lab, tmp_path):
    names = [f"q{number}" for number in range(6)]
    for name in names:
        quarter(lab, tmp_path, name, 100)
    lab.signal(signal.SIGKILL, 0, 1, 2)

    def is_back():
        try:
            return len(lab.jobs()) == len(names)
        except (urllib.error.URLError, ConnectionError):
            return False

    eventually(is_back)
    page.reload()
    expect(page.locator("#jobs .status")).to_have_text(["Optimal"] * len(names))
    assert page.locator("#jobs b").all_text_contents() == names[::-1]


def test_all_of_the_cable_that_is_named_is_banned_and_forced(page, lab):
    """A ladder. The cable runs along its south side, and a ban of one spot would only send it round one rung."""
    east, sides = [9, 9.002, 9.004, 9.006, 9.008, 9.01], [("track", 48), ("primary", 48.001)]
    roads = [road(kind, [x, y], [next_x, y]) for kind, y in sides for x, next_x in pairwise(east)]
    roads += [road("path", [x, 48], [x, 48.001]) for x in east]
    upload(
        page,
        roads=("roads.geojson", json.dumps({"type": "FeatureCollection", "features": roads}).encode()),
        tariffs=("tariffs.csv", b"class,price\nprimary,100\ndrop,1000\n*,10"),
        sites=("q.csv", b"id,name,lat,lon\na,West,48,9\nb,East,48,9.01\n"),
    )

    def metres_of_track():
        expect(page.locator("#difference")).to_contain_text(", proved")
        cables = [each["properties"] for each in json.loads(download(page, "geojson").read_text())["features"]]
        return round(sum(cable["metres"] for cable in cables if cable.get("class") == "track"))

    def press(button, name):
        click_between(page, "West", "East")
        page.click(f"text={button}")
        expect(page.locator("#job-name")).to_contain_text(name)

    expect(page.locator("#bill tr.total")).to_contain_text("746")
    original = page.inner_text("#job-id")
    press("Ban only this spot", "q: ban <img")
    assert metres_of_track() == 597

    show(page, original)
    expect(page.locator("#bill tr.total")).to_contain_text("746")
    press("Ban it", "q: ban 746 m of")
    assert metres_of_track() == 0
    # What is banned cannot be forced, and no road beside it is forced in its place.
    click_between(page, "West", "East")
    expect(page.locator(".question")).to_contain_text("This cable is banned.")
    expect(page.locator(".question button")).to_have_count(0)
    force = json.dumps({"force": [";".join(f"48,{x}" for x in east)]})
    with pytest.raises(urllib.error.HTTPError) as refused:
        lab.request(f"/v1/jobs/{page.inner_text('#job-id')}/what-if", force.encode())
    assert "it is banned" in json.load(refused.value)["message"]

    page.click(".maplibregl-popup-close-button")
    upload(
        page,
        roads=("roads.geojson", json.dumps({"type": "FeatureCollection", "features": roads}).encode()),
        tariffs=("tariffs.csv", b"class,price\ntrack,100\ndrop,1000\n*,10"),
        sites=("dear.csv", b"id,name,lat,lon\na,West,48,9\nb,East,48,9.01\n"),
    )
    expect(page.locator("#job-name")).to_have_text("dear")
    page.select_option("#compare-with", original)
    assert metres_of_track() == 0
    press("Force it", "dear: force 74")
    assert metres_of_track() == 746
