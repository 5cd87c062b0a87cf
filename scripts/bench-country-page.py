#!/usr/bin/env python3
"""Times the page with a job whose file is in pieces: its first picture, its plan, moves of the map, a search and a click.

Give it the link that `gridwise lab up` prints, and the ids of some sites. It needs tests/requirements.txt.
"""

import argparse
import json
import shutil
import statistics
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from playwright.sync_api import Page, sync_playwright

# Notes when the worker last sent a painted tile.
WATCH = """const Real = Worker;
window.Worker = class extends Real {
    constructor(...all) {
        super(...all);
        this.addEventListener("message", ({ data }) => { if (data.value instanceof ImageBitmap) window.painted = performance.now(); });
    }
};"""
QUIET_MS = 1500


def until_painted(page: Page, action: Callable[[], object]) -> float:
    """Seconds from the action's start to the last tile that it needs."""
    began = page.evaluate("() => (window.painted = performance.now())")
    action()
    page.wait_for_function(f"() => performance.now() - painted > {QUIET_MS}", polling=200)
    return float(page.evaluate("() => painted") - began) / 1000


def until_shown(page: Page, action: Callable[[], object], selector: str) -> float:
    began = time.monotonic()
    action()
    page.wait_for_selector(selector)
    return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("link")
    parser.add_argument("sites", nargs="+")
    parser.add_argument("--pictures", type=Path, help="a folder for screenshots")
    arguments = parser.parse_args()
    times: dict[str, list[float]] = {name: [] for name in ("first picture", "plan", "search", "jump", "click", "pan", "zoom")}
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        # With less motion a key moves the map at once, so no animation is timed.
        page = browser.new_page(viewport={"width": 1440, "height": 900}, reduced_motion="reduce")
        page.set_default_timeout(900_000)
        page.add_init_script(WATCH)

        def picture(name: str) -> None:
            if arguments.pictures:
                page.screenshot(path=arguments.pictures / f"{name}.png")

        page.goto(arguments.link)
        page.wait_for_function(f"() => window.painted && performance.now() - painted > {QUIET_MS}", polling=200)
        times["first picture"].append(page.evaluate("() => painted") / 1000)
        picture("first")
        page.wait_for_selector("#map-key :text('New cable')")
        times["plan"].append(page.evaluate("() => performance.now()") / 1000)
        until_painted(page, lambda: None)
        picture("whole")

        def pan(key: str) -> None:
            for _ in range(3):
                page.keyboard.press(key)

        for site in arguments.sites:
            times["search"].append(until_shown(page, partial(page.fill, "#search input", site), "#matches button"))
            times["jump"].append(until_painted(page, partial(page.dispatch_event, "#matches button", "click")))
            page.click(".maplibregl-popup-close-button")
            times["click"].append(until_shown(page, partial(page.click, "#map"), ".figures"))
            page.click(".maplibregl-popup-close-button")
            page.focus("#map canvas")
            for step in range(11):
                picture(f"{site}-{step}")
                times["zoom"].append(until_painted(page, partial(page.keyboard.press, "-")))
                times["pan"].append(until_painted(page, partial(pan, ["ArrowLeft", "ArrowRight"][step % 2])))
    print(json.dumps({name: [round(own(all), 2) for own in (statistics.median, max)] for name, all in times.items()}))


if __name__ == "__main__":
    main()
