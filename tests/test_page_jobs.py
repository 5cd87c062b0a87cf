"""What the page says of jobs, machines and money, and how its forms behave."""

import json
import re
import signal

import pytest
from conftest import eventually, gridwise
from playwright.sync_api import expect
from test_page import ENDLESS, upload
from test_page_roads import FILES, SITES
from test_page_what_if import ROUTES, TOWNS, show

PAIR = b"SECTION Graph\nNodes 2\nEdges 1\nE 1 2 5\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 2\nEND\nEOF\n"


def test_a_job_shows_its_date_its_owner_and_all_of_its_name(page, lab):
    lab.request("/v1/jobs?name=" + "Leipzig+third+quarter:+" * 3 + "ban+the+north+bridge", PAIR)
    [entry] = lab.jobs()
    day = page.evaluate("time => new Date(time).getDate()", entry["submitted"])
    for place in ["#jobs small >> nth=1", "#job-submission"]:
        expect(page.locator(place)).to_have_text(re.compile(rf"^{day} \w+ \d{{4}}, \d\d:\d\d, {entry['owner']}$"))
    assert page.eval_on_selector("#jobs b", "name => name.scrollWidth <= name.clientWidth")


def test_a_resumed_job_links_to_its_successor_and_is_not_offered_again(page, lab):
    job = json.loads(lab.request("/v1/jobs?name=long", ENDLESS))["job"]
    lab.run("cancel", job)
    page.click("#resume")
    expect(page.locator("#job-status")).to_have_text("Searching")
    successor = page.inner_text("#job-id")
    page.click("#predecessor a")
    expect(page.locator("#job-id")).to_have_text(job)
    expect(page.locator("#resume")).to_be_hidden()
    expect(page.locator("#jobs a").last).to_contain_text("resumed")
    page.click("#successor a")
    expect(page.locator("#job-id")).to_have_text(successor)
    lab.run("cancel", successor)
    lab.run("forget", successor)
    show(page, job)
    expect(page.locator("#lost-successor")).to_contain_text("download its instance")
    expect(page.locator("#resume")).to_be_hidden()


def test_the_red_bar_names_a_dead_machine(page, lab):
    upload(page, **FILES, sites=("q1.csv", SITES))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    [machine] = json.loads(lab.request("/v1/fleet"))["sites"][2]["peers"]
    page.evaluate("""() => new MutationObserver(() => (window.said += alarm.textContent))
        .observe(alarm, {subtree: true, childList: true, characterData: true})""")
    lab.signal(signal.SIGKILL, 2)
    expect(page.locator("#alarm")).to_have_text(f"Dead or out of reach: {machine['address']} in site c.")
    assert "cannot take jobs" not in page.evaluate("said")
    expect(page.locator("#alarm")).to_be_in_viewport()


def test_the_form_says_which_files_became_jobs_and_keeps_only_the_others(page, lab):
    page.click("#new-job")
    files = [("one.stp", PAIR), ("bad.stp", b"nonsense"), ("two.stp", PAIR)]
    page.set_input_files(
        "[name=instances]", [{"name": name, "mimeType": "text/plain", "buffer": text} for name, text in files]
    )
    for _ in range(2):
        page.click("[name=start]")
        expect(page.locator("#upload-error")).to_contain_text("bad.stp: ")
        expect(page.locator("#upload-done")).to_have_text("one.stp is now a job. two.stp is now a job.")
    chosen = "field => [...field.files].map(file => file.name)"
    assert page.eval_on_selector("[name=instances]", chosen) == ["bad.stp"]
    assert [job["name"] for job in lab.jobs()] == ["one", "two"]

    page.click("#upload [name=close]")
    page.click("#new-job")
    assert page.eval_on_selector("[name=instances]", chosen) == []
    assert [page.text_content(part) for part in ["#upload-error", "#upload-done"]] == ["", ""]

    files = [("bad.stp", b"nonsense"), *((f"{number}.stp", PAIR) for number in range(12))]
    page.set_viewport_size({"width": 1440, "height": 400})
    page.fill("[name=job_name]", "q3")
    page.set_input_files("[name=instances]", [{"name": name, "mimeType": "text/plain", "buffer": text} for name, text in files])
    page.click("[name=start]")
    expect(page.locator("#upload-error")).to_contain_text("bad.stp: ")
    for part in ["#upload-error", "[name=start]", "#upload [name=close]"]:
        expect(page.locator(part)).to_be_in_viewport()
    assert [job["name"] for job in lab.jobs()][2:] == [f"q3: {number}" for number in range(12)]


@pytest.mark.parametrize("dialog", ["upload", "again"])
@pytest.mark.parametrize("escapes", [False, True])
def test_closing_a_form_stops_what_it_has_under_way(page, lab, dialog, escapes):
    upload(page, **FILES, sites=("q1.csv", SITES))
    expect(page.locator("#job-status")).to_have_text("Optimal")
    held = []
    page.route(re.compile("/(import|what-if)[?]"), lambda route: held.append(route))
    if dialog == "upload":
        upload(page, **FILES, sites=("q2.csv", SITES))
    else:
        page.click("#run-again")
        page.fill("#again [name=reach]", "100")
        page.click("[name=again]")
    eventually(lambda: page.evaluate("true") and held)
    with page.expect_event("requestfailed", lambda request: request.url == held[0].request.url):
        page.keyboard.press("Escape") if escapes else page.click(f"#{dialog} [name=close]")
    page.unroute_all(behavior="ignoreErrors")
    upload(page, instances=("next.stp", PAIR))
    expect(page.locator("#job-name")).to_have_text("next")
    assert [job["name"] for job in lab.jobs()] == ["q1", "next"]


def test_the_cost_says_what_is_forgone_and_money_has_even_decimals(page, lab):
    upload(page, towns=("q3.csv", TOWNS), routes=("routes.csv", ROUTES.replace(b"a,e,1", b"a,e,1.5")))
    expect(page.locator("#cost-parts")).to_have_text("The cost is 22.50 spent, plus 25.00 of revenue forgone.")
    expect(page.locator("#cost")).to_have_text("47.50")
    spent = page.locator("#bill td:last-child").all_text_contents()
    assert len(spent) == 3 and len({len(amount.partition(".")[2]) for amount in spent}) == 1
    show(page, json.loads(lab.request("/v1/jobs?name=pair", PAIR))["job"])
    expect(page.locator("#jobs small:nth-of-type(1)")).to_have_text(["5.00", "47.50 with revenue forgone"])
    expect(page.locator("#cost-parts")).to_be_hidden()


def test_only_what_a_user_may_do_is_offered_and_a_phone_has_room_for_it(page, lab, tmp_path):
    upload(page, **FILES, sites=("q1.csv", SITES))
    expect(page.locator("#map-key")).to_contain_text("cable")
    plan, search = page.inner_text("#job-id"), json.loads(lab.request("/v1/jobs?name=long", ENDLESS))["job"]
    page.set_viewport_size({"width": 320, "height": 600})
    eventually(lambda: page.evaluate("document.documentElement.scrollWidth") <= 320)
    for role, offered in [("reader", []), ("planner", ["#new-job", "#run-again", "#show-curve"])]:
        gridwise("user", "add", role, "--role", role, "--keys", lab.client.parent, "-o", tmp_path / f"{role}.toml")
        page.click("#sign-out")
        expect(page.locator("#sign-in")).to_be_visible()
        page.set_input_files("#credential-file", tmp_path / f"{role}.toml")
        show(page, plan)
        expect(page.locator("#map-key")).to_contain_text("cable")
        assert [part for part in ["#new-job", "#run-again", "#show-curve", "#delete"] if page.is_visible(part)] == offered
        show(page, search)
        expect(page.locator("#job-status")).to_have_text("Searching")
        assert not page.is_visible("#cancel") and not page.is_visible("#priority")


def test_complaints_name_the_fields_and_no_flags(page):
    error = page.locator("#upload-error")
    site = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [500000, 5316000]}, "properties": {}}
    upload(page, **FILES, sites=("q1.geojson", json.dumps({"type": "FeatureCollection", "features": [site]}).encode()))
    expect(error).to_contain_text("with “System, if a file names none”")
    page.click("#upload [name=close]")

    fine = b"SECTION Graph\nNodes 3\nEdges 2\nE 1 2 50\nE 2 3 1e-20\nEND\nSECTION Terminals\nTerminals 2\nT 1\nT 3\nEND\nEOF\n"
    upload(page, instances=("fine.stp", fine))
    expect(error).to_contain_text("With “Round costs that are too fine to count” they would fit")
    page.check("[name=round]")
    page.click("[name=start]")
    expect(page.locator("#job-meaning")).to_contain_text("rounds costs down")

    upload(page, towns=("q3.csv", TOWNS))
    expect(page.locator("#import-remarks")).to_contain_text("give its price with “Price a km”")
    upload(page, **FILES, sites=("q1.csv", SITES))
    expect(page.locator("#map-caption")).to_contain_text("2 of 2 sites")
    page.click("#run-again")
    page.fill("#again [name=site]", "--crs")
    page.select_option("[name=terms]", "serve")
    page.click("[name=again]")
    expect(page.locator("#again-error")).to_contain_text("`--crs`; give its latitude and longitude under “Its place”")
