#!/usr/bin/env python3
"""Pans and zooms a job's map in headless Chromium, and prints the stalls of the page's main thread.

Give it the link that `gridwise lab up` prints, while a large job runs there. It needs tests/requirements.txt.
"""

import argparse
import json
import shutil
import time

from playwright.sync_api import Page, sync_playwright

WATCH = """() => {
    window.seen = { stalls: [], frames: 0, trees: 0 };
    new PerformanceObserver((tasks) => seen.stalls.push(...tasks.getEntries().map((task) => task.duration)))
        .observe({ type: "longtask", buffered: true });
    new MutationObserver(() => seen.trees++).observe(document.querySelector("#bill table"), { childList: true });
    const count = () => requestAnimationFrame(() => count(seen.frames++));
    count();
}"""
TAKE = "() => { const taken = seen; seen = { stalls: [], frames: 0, trees: 0 }; return taken; }"


def tour(page: Page) -> None:
    """From the whole map down to a street and back, with a drag at each step."""
    for step, wheel in enumerate([-400] * 6 + [400] * 6):
        sign = (-1) ** step
        page.mouse.move(640, 430)
        page.mouse.down()
        page.mouse.move(640 + 150 * sign, 430 + 90 * sign, steps=10)
        page.wait_for_timeout(200)
        page.mouse.up()
        page.mouse.move(640, 430, steps=3)
        page.mouse.wheel(0, wheel)
        page.wait_for_timeout(400)
    page.click("#whole-map")


def report(page: Page, stage: str, since: float) -> None:
    seen, seconds = page.evaluate(TAKE), time.monotonic() - since
    figures = {
        "stage": stage,
        "seconds": round(seconds, 1),
        "trees": seen["trees"],
        "frames_a_second": round(seen["frames"] / seconds),
        "over_50_ms": len(seen["stalls"]),
        "over_100_ms": sum(stall > 100 for stall in seen["stalls"]),
        "worst_ms": sorted(seen["stalls"], reverse=True)[:5],
    }
    print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("link")
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        page.set_default_timeout(600_000)
        began = time.monotonic()
        page.goto(arguments.link)
        page.evaluate(WATCH)
        page.wait_for_selector("#map-key :text('New cable')")
        page.wait_for_timeout(1000)
        report(page, "opening", began)
        began = time.monotonic()
        while time.monotonic() < began + arguments.seconds:
            tour(page)
        report(page, "moving", began)


if __name__ == "__main__":
    main()
