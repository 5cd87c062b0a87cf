#!/usr/bin/env python3
"""Draws plans side by side, for the pictures in docs/guide.

    python3 scripts/draw-plans.py OUT.svg LIMIT_METRES 'TITLE=PLAN.geojson'...

Sites whose route is longer than the limit are red, and exchanges are black squares. A limit of 0 marks none.
A cable is the wider the more premises its cut would leave dark. The plans must be of one map.
"""

import json
import math
import sys
from collections import defaultdict
from html import escape
from itertools import pairwise
from pathlib import Path
from typing import Any

Feature = dict[str, Any]

WIDTH, MARGIN, TITLE = 1800, 50, 110
CABLE, NEAR, FAR = "#2b6cb0", "#718096", "#e53e3e"


def points(feature: Feature) -> list[list[float]]:
    shape = feature["geometry"]
    return [shape["coordinates"]] if shape["type"] == "Point" else list(shape["coordinates"])


class Frame:
    """Fits a map into one panel, in whole numbers."""

    def __init__(self, features: list[Feature]) -> None:
        east, north = zip(*(point for feature in features for point in points(feature)), strict=True)
        self.west, self.top = min(east), max(north)
        self.x_scale: float = (WIDTH - 2 * MARGIN) / (max(east) - self.west)
        self.y_scale = self.x_scale / math.cos(math.radians((self.top + min(north)) / 2))
        self.height = round((self.top - min(north)) * self.y_scale) + TITLE + 2 * MARGIN

    def is_speck(self, cable: Feature) -> bool:
        """Whether it is too short to be seen. A country's drops would make most of the file."""
        return sum(math.dist(a, b) for a, b in pairwise(points(cable))) * self.x_scale < 4

    def path(self, feature: Feature) -> str:
        pixels = (
            f"{round(MARGIN + (x - self.west) * self.x_scale)} {round(TITLE + MARGIN + (self.top - y) * self.y_scale)}"
            for x, y in points(feature)
        )
        return "M" + " ".join(dict.fromkeys(pixels)) + "h0"


def panel(features: list[Feature], frame: Frame, limit: float) -> str:
    dot = max(7, min(22, round(400 / math.sqrt(len(features)))))
    strokes: dict[tuple[int, str, int, str], dict[str, None]] = defaultdict(dict)
    for feature in features:
        about = feature["properties"]
        if about["kind"] == "cable":
            if frame.is_speck(feature):
                continue
            dark = about.get("premises_dark", about["premises_beyond"])
            style = 0, CABLE, 4 + round(math.log2(1 + dark)), "round"
        elif about.get("source"):
            style = 3, "black", 40, "square"
        else:
            is_far = 0 < limit < about.get("route_metres", 0)
            style = (2, FAR, 2 * dot, "round") if is_far else (1, NEAR, dot, "round")
        strokes[style][frame.path(feature)] = None
    return "".join(
        f'<path stroke="{colour}" stroke-width="{width}" stroke-linecap="{cap}" d="{"".join(paths)}"/>\n'
        for (_, colour, width, cap), paths in sorted(strokes.items())
    )


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    named = (argument.rpartition("=") for argument in sys.argv[3:])
    plans = {title: json.loads(Path(file).read_text())["features"] for title, _, file in named}
    frame = Frame([feature for features in plans.values() for feature in features])
    panels = (
        f'<g transform="translate({place * WIDTH})" fill="none" stroke-linejoin="round">\n'
        f'<text x="{MARGIN}" y="{TITLE - 20}" fill="black">{escape(title)}</text>\n'
        f"{panel(features, frame, float(sys.argv[2]))}</g>\n"
        for place, (title, features) in enumerate(plans.items())
    )
    Path(sys.argv[1]).write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {len(plans) * WIDTH} {frame.height}" '
        f'font-family="sans-serif" font-size="64">\n<rect width="100%" height="100%" fill="white"/>\n'
        f"{''.join(panels)}</svg>\n"
    )


if __name__ == "__main__":
    main()
