"""The map with any instance, and in any browser."""

import json
import random

from playwright.sync_api import expect
from test_page import NEW, expect_drawn, upload

GRAPH = """33D32945 STP File, STP Format Version 1.0
SECTION Graph\nNodes 3\nEdges 3\nE 1 2 5\nE 1 3 4\nE 3 2 4\nEND
SECTION Terminals\nTerminals 2\nT 1\nT 2\nEND
"""
PLANE = "SECTION Coordinates\nDD 1 1000 7000\nDD 2 9000 7000\nDD 3 5000 7001\nEND\n"


def test_a_plane_is_drawn_and_its_edges_can_be_banned(page):
    upload(page, instances=("bare.stp", f"{GRAPH}EOF\n".encode()))
    expect(page.locator("#no-map")).to_contain_text("no coordinates")
    upload(page, instances=("plane.stp", f"{GRAPH}{PLANE}EOF\n".encode()))
    expect(page.locator("#map-notes")).to_contain_text("2 terminals to serve, 1 cable")
    expect_drawn(page, NEW)
    box = page.locator("#map").bounding_box()
    # The tools above it leave the plan a little below the middle.
    page.mouse.click(box["x"] + box["width"] / 4, box["y"] + box["height"] / 2 + 10)
    page.click("text=Ban it")
    expect(page.locator("#cost")).to_have_text("8")


def test_all_but_the_map_works_without_webgl(page):
    page.add_init_script("""const get = HTMLCanvasElement.prototype.getContext;
        HTMLCanvasElement.prototype.getContext = function (kind) { return kind === "2d" ? get.call(this, kind) : null; };""")
    page.reload()
    upload(page, towns=("pair.csv", b"id,lat,lon\na,50,8\nb,51,8"))
    expect(page.locator("#no-map")).to_contain_text("WebGL")
    expect(page.locator("#bill tr.total")).to_be_visible()


def test_features_are_split_apart_whatever_their_text(stranger):
    rng = random.Random(1)

    def value(depth):
        text = "".join(rng.choices('"\\[]{},:ß𝄞', k=rng.randrange(5)))
        parts = [value(depth - 1) for _ in range(rng.randrange(3) if depth else 0)]
        return rng.choice([text, parts, {text: parts, "features": parts}])

    collections = [{"bill": value(3), "features": [{"own": value(3)} for _ in range(count % 4)]} for count in range(200)]
    read = """async (texts) => {
        const { split } = await import("./worker/collection.js");
        return texts.map((text) => split(new TextEncoder().encode(text))).map(({ head, count, feature }) =>
            ({ ...JSON.parse(head), features: Array.from({ length: count }, (_, at) => JSON.parse(feature(at))) }));
    }"""
    assert stranger.evaluate(read, [json.dumps(each, ensure_ascii=False) for each in collections]) == collections
