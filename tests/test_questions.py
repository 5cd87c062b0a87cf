"""What an import asks about a planner's files: on the page, in Python, and kept in a config file."""

import json

import gridwise
import pytest
from playwright.sync_api import expect
from test_page import HOSTILE, upload

SITES = b"id,lat,lon\na,48,9\nb,48,9.01\n"
TARIFFS = b"class,bridge,price\ntrack,,1\n*,yes,9\n*,,1\n"


def roads():
    """A ferry of 746 m, and a way round of 2,970 m."""

    def line(kind, *places, bridge="no"):
        properties = {"class": "track", "bridge": bridge, "art": kind}
        return {"geometry": {"type": "LineString", "coordinates": places}, "properties": properties}

    lines = [
        line(HOSTILE, [9, 48], [9.01, 48]),
        line("Weg", [9, 48], [9, 48.01]),
        line("Weg", [9, 48.01], [9.01, 48.01], bridge="yes"),
        line("Weg", [9.01, 48.01], [9.01, 48]),
    ]
    return json.dumps({"features": lines}).encode()


def test_the_page_asks_with_tick_boxes(page):
    upload(page, roads=("roads.json", roads()), sites=("q.csv", SITES), tariffs=("tariffs.csv", TARIFFS))
    expect(page.locator("#upload-error")).to_have_text("Answer the questions above, and press Solve again.")
    boxes = page.locator("#questions label")
    expect(boxes).to_contain_text(["Weg 2.97 km", f"{HOSTILE} 0.75 km", "row 3"])
    boxes.nth(1).locator("input").uncheck()
    page.click("[name=start]")
    expect(page.locator("#upload-error")).to_contain_text("Answer the questions")
    expect(boxes).to_have_count(3)
    boxes.nth(2).locator("input").check()
    page.click("[name=start]")
    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#cost")).to_contain_text("2,9")


def test_python_gets_the_questions_and_a_config_file_keeps_the_answers(tmp_path):
    files = {"roads": roads(), "sites": SITES, "tariffs": TARIFFS}
    for name, content in files.items():
        (tmp_path / name).write_bytes(content)
    flags = {name: tmp_path / name for name in files}
    with pytest.raises(gridwise.Unanswered, match="--dig all") as asked:
        gridwise.import_map(tmp_path / "q.stp", **flags)
    of_roads, of_tariffs = asked.value.questions
    assert (of_roads["field"], of_tariffs["field"], of_tariffs["rows"][0]["row"]) == ("dig", "as_written", 3)
    assert [(own["value"], round(own["km"])) for own in of_roads["columns"][0]["values"]] == [("Weg", 3), (HOSTILE, 1)]

    answered = gridwise.import_map(tmp_path / "q.stp", dig=["art=Weg"], as_written=[3], **flags).read_bytes()
    assert float(gridwise.Study(tmp_path / "q.stp").plan.cost) == pytest.approx(2970, abs=2)
    (tmp_path / "answers.toml").write_text('[import]\ndig = ["art=Weg"]\nas_written = [3]\n')
    assert gridwise.import_map(tmp_path / "q.stp", config=tmp_path / "answers.toml", **flags).read_bytes() == answered


@pytest.mark.parametrize("second", ["b.json", "a.json"])
def test_a_tick_holds_for_its_own_file(page, second):
    def duct(name, west, east):
        feature = {"geometry": {"type": "LineString", "coordinates": [[west, 48], [east, 48]]}, "properties": {"vaihe": "k"}}
        return {"name": name, "mimeType": "application/json", "buffer": json.dumps({"features": [feature]}).encode()}

    road = json.dumps({"features": [{"geometry": {"type": "LineString", "coordinates": [[9, 48], [9.01, 48]]}}]}).encode()
    if not page.locator("#upload").is_visible():
        page.click("#new-job")
    for field, name, content in [("roads", "roads.json", road), ("sites", "q.csv", SITES)]:
        page.set_input_files(f"[name={field}]", {"name": name, "mimeType": "text/plain", "buffer": content})
    page.locator("#add-existing").dispatch_event("click")
    rows = page.locator(".existing-layer input[type=file]")
    rows.nth(0).set_input_files(duct("a.json", 9, 9.008))
    rows.nth(1).set_input_files(duct(second, 9.008, 9.01))
    page.click("[name=start]")
    boxes = page.locator("#questions input")
    expect(boxes).to_have_count(2)
    boxes.nth(1).uncheck()
    page.click("[name=start]")
    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#cost")).to_contain_text("149.")
