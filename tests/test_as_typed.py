"""Names, arguments and requests, as people write them."""

import base64
import io
import json
import struct
import zipfile
from decimal import Decimal
from pathlib import Path

import gridwise
import networkx
import pytest
from conftest import gridwise as command
from playwright.sync_api import expect
from test_page import upload

TOWNS = "id,lat,lon\na,50,8\nb,50,9\nc,50.4,8.5\nd,50.8,8.5\ne,51,8.25\nf,51.5,8\n"
GRID = "EPSG:25832"


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def towns():
    Path("towns.csv").write_text(TOWNS)
    return gridwise.import_map("towns.stp", towns="towns.csv")


def zipped(members):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def shapefile():
    """Two points, 1 km apart on the grid."""
    points = b"".join(struct.pack(">2i", n, 10) + struct.pack("<i2d", 1, 5e5, 55e5 + 1e3 * n) for n in (1, 2))
    head = struct.pack(">7i", 9994, 0, 0, 0, 0, 0, 78) + struct.pack("<2i64x", 1000, 1)
    table = struct.pack("<B3xI2H20x11sc4xB15x", 3, 2, 65, 2, b"id", b"C", 1) + b"\r a b"
    return {"towns.shp": head + points, "towns.dbf": table, "Towns.Prj": GRID.encode()}


def workbook(charts=(), **sheets):
    def cell(text):
        return f"<c><v>{text}</v></c>" if text.isdigit() else f'<c t="inlineStr"><is><t>{text}</t></is></c>'

    def rows(text):
        cells = [map(cell, row.split(",")) for row in text.split()]
        return "".join(f"<row>{''.join(row)}</row>" for row in cells)

    kinds = dict.fromkeys(sheets, "worksheet") | dict.fromkeys(charts, "chartsheet")
    schema = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
    listed = "".join(f'<sheet name="{name}" r:id="{name}"/>' for name in kinds)
    links = "".join(f'<Relationship Id="{name}" Type="{schema}/{kind}" Target="{kind}s/{name}.xml"/>' for name, kind in kinds.items())
    main = f'<Relationship Id="main" Type="{schema}/officeDocument" Target="xl/workbook.xml"/>'
    return zipped(
        {
            "_rels/.rels": f"<Relationships>{main}</Relationships>",
            "xl/workbook.xml": f'<workbook xmlns:r="{schema}"><sheets>{listed}</sheets></workbook>',
            "xl/_rels/workbook.xml.rels": f"<Relationships>{links}</Relationships>",
            **{f"xl/worksheets/{name}.xml": f"<worksheet><sheetData>{rows(text)}</sheetData></worksheet>" for name, text in sheets.items()},
            **{f"xl/chartsheets/{name}.xml": "<chartsheet/>" for name in charts},
        }
    )


@pytest.mark.parametrize("name", ["towns.shp", "towns.zip"])
def test_a_shapefiles_parts_are_found_in_any_case(name):
    for part, content in {**shapefile(), "towns.zip": zipped(shapefile())}.items():
        Path(part).write_bytes(content)
    assert float(gridwise.Study(gridwise.import_map("x.stp", towns=name)).plan.cost) == pytest.approx(1, abs=1e-3)


def test_the_page_takes_all_the_parts_of_a_shapefile(page):
    parts = {**shapefile(), "towns.qpj": b"?", "towns.qml": b"?"}
    page.click("#new-job")
    page.set_input_files("[name=towns]", [{"name": name, "mimeType": "text/plain", "buffer": own} for name, own in parts.items()])
    upload(page)
    expect(page.locator("#cost")).to_have_text("1")


def test_a_chart_is_no_sheet_to_choose():
    Path("book.xlsx").write_bytes(workbook(["Chart1"], Places=TOWNS))
    assert gridwise.Study(gridwise.import_map("x.stp", towns="book.xlsx")).plan.sites == 6


def test_the_page_chooses_the_sheets_of_towns_and_routes(page):
    book = "book.xlsx", workbook(Places="id,lat,lon a,50,8 b,50,9", Links="from,to,cost a,b,77")
    upload(page, towns=book, routes=book)
    expect(page.locator("#upload-error")).to_contain_text("“Layers and sheets”")
    page.get_by_text("Layers and sheets", exact=True).click()
    page.fill("[name=towns_layer]", "Places")
    page.fill("[name=routes_layer]", "Links")
    upload(page)
    expect(page.locator("#cost")).to_have_text("77")


def test_a_request_may_have_base64_in_lines(lab):
    file = {"name": "towns.csv", "base64": base64.encodebytes(TOWNS.encode()).decode()}
    reply = json.loads(lab.request("/v1/import", json.dumps({"name": "towns", "towns": file}).encode()))
    assert reply["file"] == towns().read_text()


def test_a_price_for_each_premise_may_be_a_number(lab):
    job = lab.run("submit", towns(), "--wait")["job"]
    assert json.loads(lab.request(f"/v1/jobs/{job}/what-if", b'{"per_premise": 20.5}'))["name"] == "towns: 20.5 a premise"


def test_a_geopackage_may_be_named_in_capitals():
    command("what-if", towns(), "--site", "f=skip", "-o", "less.stp", "--changes", "ONE.GPKG")
    study = gridwise.Study(towns())
    study.draw(study.plan, "TWO.GPKG")
    Path("roads.csv").write_text('WKT\n"LINESTRING (8 50, 9 50)"\n')
    gridwise.import_map("x.stp", roads="roads.csv", sites="towns.csv", report="THREE.GPKG")
    assert [Path(name).read_bytes()[:6] for name in ("ONE.GPKG", "TWO.GPKG", "THREE.GPKG")] == [b"SQLite"] * 3


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_an_answer_may_have_been_saved_on_windows(encoding):
    Path("answer.json").write_text(command("solve", towns(), "--json"), encoding=encoding)
    assert command("check", "towns.stp", "answer.json").startswith("valid tree")
    assert json.loads(command("plan", "towns.stp", "answer.json", "--json"))["status"] == "optimal"


def test_a_study_does_not_misread_a_change():
    study = gridwise.Study(networkx.cycle_graph(["1", "2", "3", "4", "12", "34"]), ["2", "3"], None)
    with pytest.raises(ValueError, match="two ends"):
        study.what_if(ban=("12", "34"))
    with pytest.raises(ValueError, match="serve"):
        study.what_if(sites={"12": True})


def test_a_study_writes_only_its_own_plans():
    one, other = gridwise.Study(towns()), gridwise.Study(towns())
    own, foreign = one.what_if(sites={"f": "skip"}), other.what_if(sites={"a": "skip"})
    with pytest.raises(ValueError, match="another study"):
        one.layers(foreign)
    assert one.layers(own, phases=range(60, 80, 10)) == one.layers(own, phases=[60, 70])


def test_a_budget_may_be_any_decimal():
    study, half = gridwise.Study(towns()), Decimal("120.50") * Decimal("0.5")
    assert study.layers(study.plan, phases=[half]) == study.layers(study.plan, phases=[60.25])
    assert study.curve(budget=half) == study.curve(budget=60.25)


def test_a_long_id_in_a_workbook_keeps_its_digits():
    Path("book.xlsx").write_bytes(workbook(Places="id,lat,lon 1234567890123456,50,8 1234567890123457,50,9"))
    study = gridwise.Study(gridwise.import_map("x.stp", towns="book.xlsx"))
    assert [own["town"] for own in study.layers(study.plan)["sites"]] == ["1234567890123456", "1234567890123457"]
