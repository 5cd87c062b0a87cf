"""Two quarters on the command line. GDAL, which comes with GeoPandas, writes every input and reads every output."""

import json

import geopandas
import pyogrio
import pyproj
import pytest
from conftest import gridwise
from shapely import LineString, Point, box

EAST, NORTH, UTM = 540_000, 5_220_000, 32632


def write(path, system, shapes, **columns):
    shapes = geopandas.GeoSeries(shapes, crs=UTM).translate(EAST, NORTH)
    geopandas.GeoDataFrame(columns, geometry=shapes).to_crs(system).to_file(path)
    return path


@pytest.mark.parametrize(
    "kind, system", [("gpkg", 2056), ("shp", 31467), ("shp.zip", 3857), ("geojson", 25832)]
)
def test_two_quarters_are_planned_and_compared(tmp_path, kind, system):
    courses = [[(0, 0), (500, 0), (900, 0)], [(0, 0), (0, 300), (500, 300), (500, 0)]]
    roads = write(
        tmp_path / f"roads.{kind}",
        system,
        list(map(LineString, courses)),
        fclass=["main", "back"],
        name=["Landstraße", None],
    )
    avoid = write(tmp_path / f"avoid.{kind}", system, [box(200, -50, 300, 50)], why=["school"])
    places = [Point(-10, 0), Point(550, -10), Point(900, -10)]
    q1, q2 = tmp_path / "q1.gpkg", tmp_path / "q2"
    for quarter, count, flags, outputs in [
        (1, 2, [], ["--gpkg", q1]),
        (2, 3, ["--existing", q1], ["--layers", q2]),
    ]:
        sites = write(tmp_path / f"sites{quarter}.{kind}", system, places[:count], id=list("abc")[:count])
        instance = tmp_path / f"q{quarter}.stp"
        gridwise(
            "import", "--dig=all",
            "--roads",
            roads,
            "--sites",
            sites,
            "--avoid",
            avoid,
            *flags,
            "--drops=1",
            "-o",
            instance,
        )
        answer = json.loads(gridwise("solve", instance, "--json", *outputs))
        assert answer["cost"] == pytest.approx([1170, 360][quarter - 1], abs=3)

    assert [name for name, _ in pyogrio.list_layers(q1)] == ["cables", "sites", "report", "bill", "about"]
    cables, ellipsoid = geopandas.read_file(q1, layer="cables"), pyproj.Geod(ellps="WGS84")
    assert cables.crs == "EPSG:4326" and "Landstraße" in set(cables["name"])
    assert list(map(ellipsoid.geometry_length, cables.geometry)) == pytest.approx(
        list(cables["metres"]), abs=0.01
    )
    assert "avoided" in set(geopandas.read_file(tmp_path / "q1.report.geojson")["finding"])
    assert list(geopandas.read_file(q2 / "sites.geojson")["served"]) == [True] * 3

    table = gridwise("compare", q1, q2 / "cables.geojson", "--json", "--gpkg", tmp_path / "changes.gpkg")
    changes = geopandas.read_file(tmp_path / "changes.gpkg", layer="cables").groupby("change")["metres"].sum()
    assert dict(changes) == pytest.approx({"added": 360, "kept": 1170}, abs=4)
    assert json.loads(table)["total"]["added_metres"] == pytest.approx(changes["added"], abs=0.05)
    assert "main" in gridwise("solve", tmp_path / "q2.stp", "--start", q1)
