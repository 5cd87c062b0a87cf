"""A longest route, on the page and from Python."""

import gridwise
import pytest
from playwright.sync_api import expect
from test_page import upload

# The cheapest tree costs 33, and reaches `d` the long way round.
TOWNS = b"id,lat,lon,source\na,50,9,1\nb,50,9.014,\nc,50.009,9.014,\nd,50.009,9,\n"
ROUTES = b"from,to,cost\na,b,10\nb,c,11\nc,d,12\nd,a,20\n"


def test_the_page_asks_what_becomes_of_a_far_site_and_colours_by_route(page):
    page.click("#new-job")
    page.fill("#upload [name=max_route]", "1500")
    upload(page, towns=("square.csv", TOWNS), routes=("routes.csv", ROUTES))
    expect(page.locator("#upload-error")).to_contain_text("choose what is to be done under “Sites that are too far”")
    page.select_option("#upload [name=too_far]", "leave")
    page.click("[name=start]")
    expect(page.locator("#map-caption")).to_contain_text("2 of 3 towns served")
    page.select_option("#colouring", "route")
    expect(page.locator("#map-key span")).to_have_text(["Not served", "Exchange", "Served"])
    page.click("#run-again")
    page.fill("#again [name=max_route]", "2500")
    page.click("#again [name=again]")
    expect(page.locator("#difference")).to_contain_text("+11 in cost")


def test_python_imports_and_varies_a_limit(tmp_path):
    files = {"towns": tmp_path / "towns.csv", "routes": tmp_path / "routes.csv"}
    files["towns"].write_bytes(TOWNS)
    files["routes"].write_bytes(ROUTES)
    with pytest.raises(ValueError, match="shortest route to `c`"):
        gridwise.import_map(tmp_path / "square.stp", max_route=1500, **files)
    study = gridwise.Study(gridwise.import_map(tmp_path / "square.stp", max_route=2500, **files))
    plans = study.plan, study.what_if(max_route=0), study.what_if(max_route=1500, too_far="leave")
    assert [plan.cost for plan in plans] == [41, 33, 30]
