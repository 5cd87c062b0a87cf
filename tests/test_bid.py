"""Candidate exchanges, equipment and a business case: through Python, HTTP and the page."""

import json
import urllib.error
from urllib.parse import urlencode

import gridwise
import pytest
from conftest import eventually
from playwright.sync_api import expect
from test_page import HOSTILE, download, expect_drawn, upload
from test_page_roads import FILES

SITES = "id,lat,lon,source,opening_cost,premises\nx,48,9,1,5000,\ny,48,9.02,1,900000,\nflats,48,9.01,,,5\n"
SHEET = f'kind,name,capacity,price\ncabinet,"{HOSTILE.replace(chr(34), "")}",8,100\nsplitter,Größe 4,4,10\ncable,,8,2\nfeeder,,,0\nfeeder fibre,,,0\n'
CASE = {"take_up": "40%", "yearly_revenue": 500, "years": 10}
CABINET = (112, 72, 232)


def assert_is_the_bid(bill):
    rows = {row["class"]: row for row in bill}
    total = rows["total"]
    assert (rows["opening"]["cost"], rows["equipment: Größe 4"]["count"], total["equipment"]) == (5000, 2, 120)
    assert (total["passed"], total["connected"], total["income"]) == (5, 2, 10_000)
    assert float(total["subsidy"]) == -float(total["margin"]) == pytest.approx(float(total["cost"]) + 120 - 10_000)


@pytest.fixture
def instance(tmp_path):
    files = {**FILES, "sites": ("sites.csv", SITES.encode())}
    for name, content in files.values():
        (tmp_path / name).write_bytes(content)
    return gridwise.import_map(tmp_path / "q.stp", **{flag: tmp_path / name for flag, (name, _) in files.items()})


def test_a_study_has_the_equipment_and_the_business_case(instance, tmp_path):
    (sheet := tmp_path / "equipment.csv").write_text(SHEET, encoding="cp1252")
    study = gridwise.Study(instance)
    layers = study.layers(study.plan, equipment=sheet, **CASE)
    assert_is_the_bid(layers["bill"])
    assert [(row["kind"], row["at"]) for row in layers["equipment"]] == [("cabinet", "flats"), ("splitter", "flats")]
    assert {row["site"]: (row["served"], row.get("cabinet")) for row in layers["sites"]} == {
        "x": (True, None),
        "y": (False, None),
        "flats": (True, "x-C1"),
    }
    assert (last := study.curve(**CASE)[-1]).margin == 10_000 - last.spend
    with pytest.raises(ValueError, match="would be lost"):
        study.write(study.plan, equipment=sheet, bill=sheet)
    assert sheet.read_text(encoding="cp1252") == SHEET


LIMITED = "id,lat,lon,source,capacity,premises\nx,48,9,1,{},\ny,48,9.02,1,3,\na,48,9.002,,,4\nb,48,9.004,,,3\n"


def limited(folder, capacity):
    files = {**FILES, "sites": ("sites.csv", LIMITED.format(capacity).encode())}
    for name, content in files.values():
        (folder / name).write_bytes(content)
    return gridwise.import_map(folder / "c.stp", **{flag: folder / name for flag, (name, _) in files.items()})


def test_a_capacity_is_kept_in_python_and_on_a_fleet(tmp_path, lab):
    study = gridwise.Study(file := limited(tmp_path, 5))
    assert {row["site"]: row["exchange"] for row in study.layers(study.plan)["sites"] if row["premises"]} == {"a": "x", "b": "y"}
    job = json.loads(lab.request("/v1/jobs", file.read_bytes()))["job"]
    answer = json.loads(lab.request(f"/v1/jobs/{job}?wait=60"))
    assert (answer["status"], answer["cost"]) == ("optimal", pytest.approx(float(study.plan.cost)))
    with pytest.raises(ValueError, match="2 too few"):
        limited(tmp_path, 2)


def test_a_fleet_says_why_capacities_leave_no_plan(lab):
    star = (
        "SECTION Graph\nNodes 5\nEdges 4\nE 1 3 5\nE 2 3 6\nE 3 4 1\nE 3 5 1\nEND\nSECTION Terminals\nTerminals 2\n"
        "T 4\nT 5\nRootP 1\nRootP 2\nEND\nSECTION Exchanges\nC 1 1\nC 2 1\nEND\nEOF\n"
    )
    job = json.loads(lab.request("/v1/jobs", star.encode()))["job"]
    answer = json.loads(lab.request(f"/v1/jobs/{job}?wait=60"))
    assert answer["status"] == "infeasible"
    assert ["No plan keeps the capacities" in note for note in answer["notes"]] == [True]


def test_the_page_keeps_a_capacity(page):
    upload(page, **FILES, sites=("c.csv", LIMITED.format(5).encode()))
    expect(page.locator("#bill tr", has_text="exchange y")).to_be_visible()
    expect(page.locator("#map-notes")).to_contain_text("no more premises than their capacity")


def test_a_client_of_the_api_gets_them_too(instance, lab):
    job = json.loads(lab.request("/v1/jobs", instance.read_bytes()))["job"]
    assert json.loads(lab.request(f"/v1/jobs/{job}?wait=60"))["status"] == "optimal"
    eventually(lambda: any(own["job"] == job and (own["answer"] or {}).get("cost") for own in json.loads(lab.request("/v1/watch"))["jobs"]))

    def plan(sheet):
        return json.loads(lab.request(f"/v1/watch/{job}/plan?{urlencode({'format': 'geojson', 'equipment': sheet, **CASE})}"))

    assert_is_the_bid(plan(SHEET)["bill"])
    with pytest.raises(urllib.error.HTTPError, match="400"):
        plan(SHEET + "duct,,1,1\n")


def test_the_page_draws_the_cabinets_and_bills_them(page):
    def apply(sheet):
        page.set_input_files("[name=equipment]", {"name": "e.csv", "mimeType": "text/csv", "buffer": sheet.encode("cp1252")})
        page.click("text=Apply")

    upload(page, **FILES, sites=("q.csv", SITES.encode()))
    expect(page.locator("#bill tr", has_text="opening")).to_contain_text("5,000")
    page.click("#detail summary")
    for name, value in CASE.items():
        page.fill(f"[name={name}]", str(value))
    apply(SHEET + "duct,,1,1\n")
    expect(page.locator("#detail-error")).to_contain_text("row 7")
    apply(SHEET)
    expect(page.locator("#bill tr", has_text="Größe 4")).to_contain_text("20")
    expect(page.locator("#bill p")).to_contain_text("subsidy to close the gap")
    expect(page.locator("#map-key")).to_contain_text("Cabinet")
    expect_drawn(page, CABINET, least=10)
    assert page.locator("img[src=x]").count() == 0
    assert "payback_years" in download(page, "bill.csv").read_text()


PRIVATE_ROADS = ("roads.geojson", FILES["roads"][1].replace(b'"access": "yes"', b'"access": "private"'))
BUSIEST = "Premises beyond the busiest: 5."


def assert_each_part_has_its_case(bill):
    rows = {row["class"]: row for row in bill}
    for part in ["exchange x", "phase 1"]:
        assert (rows[part]["passed"], rows[part]["connected"], rows[part]["margin"]) == (5, 2, rows["total"]["margin"])


def test_private_ways_and_the_case_of_each_part_reach_python_and_the_api(tmp_path, lab):
    files = {**FILES, "roads": PRIVATE_ROADS, "sites": ("sites.csv", SITES.encode())}
    for name, content in files.values():
        (tmp_path / name).write_bytes(content)
    file = gridwise.import_map(tmp_path / "q.stp", **{flag: tmp_path / name for flag, (name, _) in files.items()})
    study = gridwise.Study(file)
    layers = study.layers(study.plan, phases=[900_000], **CASE)
    assert_each_part_has_its_case(layers["bill"])
    assert [row["premises_beyond"] for row in layers["cables"] if row.get("private_way")] == [5]

    job = json.loads(lab.request("/v1/jobs", file.read_bytes()))["job"]
    eventually(lambda: any(own["job"] == job and (own["answer"] or {}).get("status") == "optimal" for own in json.loads(lab.request("/v1/watch"))["jobs"]))
    plan = json.loads(lab.request(f"/v1/watch/{job}/plan?{urlencode({'format': 'geojson', 'phases': 900_000, **CASE})}"))
    assert_each_part_has_its_case(plan["bill"])
    assert any(note.endswith(BUSIEST) for note in plan["notes"])
    assert "private_way" in lab.request(f"/v1/watch/{job}/plan?format=report")


def test_the_page_has_private_ways_too_few_ports_and_a_curves_margin(page):
    upload(page, **FILES, sites=("c.csv", LIMITED.format(2).encode()))
    expect(page.locator("#upload-error")).to_contain_text("2 too few")
    page.keyboard.press("Escape")
    upload(page, **{**FILES, "roads": PRIVATE_ROADS}, sites=("q.csv", SITES.encode()))
    expect(page.locator("#map-notes")).to_contain_text(BUSIEST)
    page.click("#detail summary")
    for name, value in CASE.items():
        page.fill(f"[name={name}]", str(value))
    page.click("text=Apply")
    expect(page.locator("#bill p")).to_contain_text("margin: ")
    margin = page.inner_text("#bill p").partition("margin: ")[2].partition(".")[0].lstrip("-−")
    page.click("#show-curve")
    page.click("[name=trace]")
    expect(page.locator("#curve th", has_text="Margin")).to_be_visible()
    expect(page.locator("#curve table")).to_contain_text(margin)
