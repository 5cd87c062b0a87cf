#!/usr/bin/env python3
"""Invents a country of two provinces, for the example in docs/guide/country.md.

    python3 scripts/provinces.py OUTDIR SEED PREMISES

Writes north-roads.geojson, north-sites.csv, the same for the south, exchanges.csv and tariffs.csv.
Towns of uneven size are joined by country roads with farms along them, and the largest quarter have an exchange.
The files depend only on the arguments.
"""

import json
import math
import random
import sys
from itertools import pairwise
from pathlib import Path

from streets import (
    PREMISES_A_BLOCK,
    PRICES,
    Point,
    Road,
    between,
    degrees,
    feature,
    streets,
    write_sheet,
)

PREMISES_A_TOWN = 250
METRES_BETWEEN_TOWNS = 7000
FARMS_SHARE = 0.05


def town(corner: Point, premises: int, draw: random.Random) -> list[Road]:
    """Its first road starts at `corner`, and is a main road, which is never missing."""
    roads = list(streets(2 + math.isqrt(int(premises / PREMISES_A_BLOCK)), draw))
    east, north = corner[0] - roads[0][1][0], corner[1] - roads[0][1][1]
    return [(kind, (a[0] + east, a[1] + north), (b[0] + east, b[1] + north)) for kind, a, b in roads]


def country_road(start: Point, end: Point, draw: random.Random) -> list[Road]:
    bends = [between(start, end, step / 6, draw.uniform(-350, 350)) for step in range(1, 6)]
    return [("tertiary", a, b) for a, b in pairwise([start, *bends, end])]


def beside(roads: list[Road], draw: random.Random) -> Point:
    _, start, end = draw.choice(roads)
    return between(start, end, draw.uniform(0.1, 0.9), draw.choice((-1, 1)) * draw.uniform(10, 32))


def write_places(path: Path, prefix: str, places: list[Point]) -> None:
    rows: list[list[object]] = [[f"{prefix}{number}", *reversed(degrees(at))] for number, at in enumerate(places, 1)]
    write_sheet(path, [["id", "lat", "lon"], *rows])


def main() -> None:
    if len(sys.argv) != 4 or not (sys.argv[2] + sys.argv[3]).isdigit():
        sys.exit(__doc__)
    folder, draw, count = Path(sys.argv[1]), random.Random(int(sys.argv[2])), int(sys.argv[3])
    side = max(2, round(math.sqrt(count / PREMISES_A_TOWN)))
    cells = [(column, row) for column in range(side) for row in range(side)]
    corners = {
        (x, y): (METRES_BETWEEN_TOWNS * (x + draw.uniform(0, 0.5)), METRES_BETWEEN_TOWNS * (y + draw.uniform(0, 0.5)))
        for x, y in cells
    }
    sizes = {cell: min(draw.lognormvariate(0, 0.9), 8) for cell in cells}
    scale = (1 - FARMS_SHARE) * count / sum(sizes.values())
    towns = {cell: town(corners[cell], int(sizes[cell] * scale), draw) for cell in cells}
    links = [(cell, other) for cell in cells for other in ((cell[0] + 1, cell[1]), (cell[0], cell[1] + 1))]
    lanes = [road for a, b in links if b in corners for road in country_road(corners[a], corners[b], draw)]
    sites = [beside(towns[cell], draw) for cell in cells for _ in range(int(sizes[cell] * scale))]
    sites += [beside(lanes, draw) for _ in range(count - len(sites))]
    exchanges = [beside(towns[cell][:1], draw) for cell in sorted(cells, key=lambda cell: -sizes[cell])[: len(cells) // 4]]
    roads = [road for roads in towns.values() for road in roads] + lanes

    folder.mkdir(parents=True, exist_ok=True)
    border = METRES_BETWEEN_TOWNS * (side - 0.25) / 2
    for name, is_north in ("north", True), ("south", False):
        features = [feature(road) for road in roads if (road[1][1] > border) == is_north]
        (folder / f"{name}-roads.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        write_places(folder / f"{name}-sites.csv", name[0], [at for at in sites if (at[1] > border) == is_north])
    write_places(folder / "exchanges.csv", "x", exchanges)
    prices = {kind: price for kind, price in PRICES.items() if kind != "footway"} | {"tertiary": 35}
    write_sheet(folder / "tariffs.csv", [["class", "price"], *map(list, prices.items())])


if __name__ == "__main__":
    main()
