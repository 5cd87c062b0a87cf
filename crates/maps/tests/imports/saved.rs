//! A file as people really save it gives the plan that a clean one does.

use crate::files::{workbook, workbook_with, zipped};
use crate::sheets::{assert_refused, column, town};
use crate::town::{Metres, Solved, Town, dataset, degrees, layer, line, lines, sites};
use gridwise_maps::gis::Dataset;
use gridwise_maps::{Budget, Hints, Import};
use proptest::prelude::*;
use serde_json::json;

pub const DIRECT: [Metres; 2] = [[0.0, 0.0], [100.0, 0.0]];
pub const ROUND: [Metres; 4] = [DIRECT[0], [0.0, 100.0], [100.0, 100.0], DIRECT[1]];
pub const TOWNS: &str = "id,lat,lon\n1,48,9\n2,48,9.1\n3,48.1,9.1\n";

pub fn block() -> Town {
    Town { roads: lines(&[&DIRECT, &ROUND]), ..town(sites(&DIRECT)) }
}

pub fn square(half: f64) -> [Metres; 5] {
    [[-1.0, -1.0], [1.0, -1.0], [1.0, 1.0], [-1.0, 1.0], [-1.0, -1.0]]
        .map(|[x, y]| [50.0 + half * x, half * y])
}

pub fn between_towns(towns: &str, routes: impl AsRef<[u8]>) -> Result<f64, String> {
    let [towns, routes] = [towns.as_bytes(), routes.as_ref()].map(|bytes| Some(dataset(bytes)));
    let imported = Import { towns, routes, ..Import::default() }.run(&Budget::unlimited());
    imported.map(|imported| Solved::new(imported.file).cost).map_err(|error| error.to_string())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_title_changes_nothing(
        title in prop::collection::vec(
            prop::sample::select(&["", "Q3 plan, final; draft", "Tariff", "Cost|EUR", "From|2027-01-01", "Id|7|of|9", "# lat", "|"][..]),
            0..5,
        ),
        delimiter in prop::sample::select(&[",", ";", "\t"][..]),
    ) {
        let titled = |sheet: &str| format!("{}\n{sheet}", title.join("\n").replace('|', ",")).replace(',', delimiter);
        assert_eq!(between_towns(&titled(TOWNS), titled("from,to,cost\n1,2,5\n2,3,7\n")), Ok(12.0));
        Town { tariffs: Some(titled("class,price\ndrop,30\n*,2\n").leak()), ..block() }.plan().assert_costs(200.0);
    }
}

#[test]
fn a_workbooks_title_is_passed_over_and_rows_keep_their_numbers() {
    let merged = r#"<mergeCells><mergeCell ref="B1:D1"/></mergeCells>"#;
    let book = |last| {
        town(workbook_with(&[("a", &format!("|Sites\n|\n|lat|lon|revenue\n|#48|#9|{last}"))], merged, ""))
    };
    assert_eq!(column(&book("#7"), "revenue"), json!([7]));
    assert_refused(book("much"), "row 4, column `revenue`");
    assert_refused(town("Sites\n\nlatt,lon\n48,9\n"), "row 3, column `lat`");
}

#[test]
fn no_row_of_the_table_passes_for_a_title() {
    assert_refused(town("48,9\nlat,lon\n48,9.001\n"), "row 1 reads like a row of the table");
    assert_refused(town("lat,lon\n48,9\n\nlat,lon,name\n48,9.001,b\n"), "row 4");
    assert_refused(Town { tariffs: Some("drop,30\nclass,price\n*,2\n"), ..block() }, "row 1 reads like");
    Town { tariffs: Some("Version,3\n\nclass,price\n*,2\n"), ..block() }.plan().assert_costs(200.0);
    assert!(between_towns(TOWNS, "1,2,5\nfrom,to,cost\n2,3,7\n").unwrap_err().contains("row 1 reads like"));
}

#[test]
fn a_cell_that_is_filled_up_with_nuls_is_the_same_cell() {
    Town { tariffs: Some("class,price\npath,9\n*\0\0,2\0\n"), ..block() }.plan().assert_costs(200.0);
}

#[test]
fn what_pandas_adds_is_taken_out() {
    for tariffs in [
        ",class,bridge,price\n0,*,True,250.0\n1,*,NaN,2.0\n2,,,\n",
        ",Unnamed: 0,class,price,Unnamed: 3\n0,0,drop,30,\n1,1,*,2,\n",
        ",Rate card,Unnamed: 1\n0,,\n1,class,price\n2,*,2\n",
    ] {
        Town { tariffs: Some(tariffs), ..block() }.plan().assert_costs(200.0);
    }
    let sheet = town(",id,lat,lon,revenue,serve\n0,1.0,48,9,nan,True\n1,2.0,48,9.001,<NA>,False\n");
    assert_eq!([column(&sheet, "site"), column(&sheet, "revenue")], [json!(["1", "2"]), json!([null, null])]);
    assert_eq!(between_towns(TOWNS, ",from,to,cost\n0,1.0,2,5.0\n1,2.0,3,7.0\n"), Ok(12.0));
    let sections = "id,lat,lon\n1,48,9\n1.0,48,9.1\n1.1,48.1,9.1\n";
    assert_eq!(between_towns(sections, "from,to,cost\n1,1.0,5\n1.0,1.1,7\n"), Ok(12.0));
}

#[test]
fn an_edge_of_pgrouting_costs_what_its_cheaper_open_direction_does() {
    let cost = |rows| between_towns(TOWNS, format!("id,source,target,cost,reverse_cost\n{rows}\n"));
    assert_eq!(cost("1,1,2,5,-5\n2,2,3,-1,7"), Ok(12.0));
    assert_eq!(cost("1,1,2,1000000,5\n2,2,3,7,\n3,1,3,-1,-1"), Ok(12.0));
    assert!(cost("1,1,9,5,5").unwrap_err().contains("column `target`: no town has the id `9`"));
    assert!(between_towns(TOWNS, "from,to,cost\n1,2,-5\n").unwrap_err().contains("zero or more"));
    let drawn = layer([line(
        &[[0.0; 2], [7462.0, 5.0]],
        json!({"source": 71, "target": 72, "cost": -1, "reverse_cost": 5}),
    )]);
    assert_eq!(between_towns("id,lat,lon\n1,48,9\n2,48.00004,9.1\n", drawn), Ok(5.0));
}

fn positions(polyline: &[Metres], within: &str, between: &str, height: &str) -> String {
    let position = |&at: &Metres| degrees(at).map(|angle| angle.to_string()).join(within) + height;
    Vec::from_iter(polyline.iter().map(position)).join(between)
}

pub fn wkt(polyline: &[Metres]) -> String {
    format!("({})", positions(polyline, " ", ",", ""))
}

#[test]
fn a_sheet_of_well_known_text_is_a_layer() {
    let roads = format!(
        "Roads\nhighway;outline\nlane;LINESTRING {}\npath;MultiLineString({})\n",
        wkt(&DIRECT),
        wkt(&ROUND)
    );
    let town = Town { roads: roads.into(), ..block().all_roads() };
    Town { tariffs: Some("class,price\nlane,9\npath,1\ndrop,50"), ..town.clone() }.plan().assert_costs(300.0);
    let sheet = |shape: String| format!("WKT,name\n\"{shape}\",a\n").into_bytes();
    for (rings, cost) in
        [(wkt(&square(10.0)), 300.0), ([70.0, 60.0].map(|half| wkt(&square(half))).join(","), 100.0)]
    {
        for kind in ["POLYGON", "CurvePolygon"] {
            Town { avoid: Some(sheet(format!("{kind} ({rings})"))), ..town.clone() }
                .plan()
                .assert_costs(cost);
        }
    }
    Town { existing: Some(sheet(format!("LINESTRING{}", wkt(&ROUND)))), ..town.clone() }
        .plan()
        .assert_costs(0.0);
    let sites =
        format!("id|revenue|geometry\na|#1.125|POINT{}\nb||POINT{}", wkt(&DIRECT[..1]), wkt(&DIRECT[1..]));
    assert_eq!(
        column(&Town { sites: workbook(&[("a", &sites)]), ..town.clone() }, "revenue")[1],
        json!(null)
    );
    assert_refused(
        Town { sites: "wkt\nPOINT(9 48)\nPOINT(9 4\n".into(), ..town.clone() },
        "row 3: `POINT(9 4` is no",
    );
    assert_refused(Town { roads: TOWNS.into(), ..town.clone() }, "a sheet with a column of WKT");
    assert_refused(Town { roads: "a,b\nPOINT(1 2),POINT(3 4)\n".into(), ..town }, "both hold shapes");
}

#[test]
fn well_known_text_is_read_in_every_dialect() {
    let hex = |[x, y]: [f64; 2]| hex::encode([x, y].map(f64::to_le_bytes).concat());
    let binary =
        format!("0102000020787F000002000000{}{}", hex([5e5, 5316300.22]), hex([500099.96, 5316300.22]));
    for (shape, given, metres) in [
        ("SRID=32632;LINESTRING(5e5 5316300.22 400,500099.96 5316300.22 401)", "", 100.0),
        ("LineStringZM (500000 5316300.22 1 2, 500099.96 5316300.22 3 4)", "EPSG:32632", 100.0),
        ("GEOMETRYCOLLECTION (POINT EMPTY,LINESTRING M (9 48 0,9.00134 48 5))", "EPSG:32632", 100.0),
        (
            "MULTICURVE(COMPOUNDCURVE((5e5 5316300.22,500040 5316300.22),CIRCULARSTRING(500040 5316300.22,500070 5316270.22,500100 5316300.22)))",
            "EPSG:32632",
            134.3,
        ),
        (&binary, "", 100.0),
    ] {
        let hints = Hints { crs: given.parse().ok(), ..Hints::default() };
        Town { roads: format!("geom\tname\n{shape}\ta\n").into(), hints, ..block() }
            .plan()
            .assert_costs(metres);
    }
}

#[test]
fn routes_that_name_their_towns_do_not_lose_shapes_that_cannot_be_placed() {
    let routes =
        "from;to;cost;geometry\n1;2;5;LINESTRING(5e5 5e6,6e5 5e6)\n2;3;7;LINESTRING(6e5 5e6,6e5 6e6)\n";
    assert!(between_towns(TOWNS, routes).unwrap_err().contains("name its system with --crs"));
    assert_eq!(between_towns(TOWNS, "cost;wkt\n12;LINESTRING(9 48,9.1 48,9.1 48.1)\n"), Ok(12.0));
    assert!(
        between_towns(TOWNS, "cost;wkt\n1.200;LINESTRING(9 48,9.1 48)\n")
            .unwrap_err()
            .contains("--decimal-mark")
    );
}

pub fn kml(body: &str) -> Vec<u8> {
    format!(r#"<?xml version="1.0"?><kml xmlns="http://www.opengis.net/kml/2.2"><Document>{body}</Document></kml>"#).into()
}

pub fn shape(tag: &str, polyline: &[Metres]) -> String {
    format!("<{tag}><coordinates>\n\t{}\n</coordinates></{tag}>", positions(polyline, ", ", " ", ",0"))
}

pub fn placemark(shape: &str, more: &str) -> String {
    format!("<Placemark>{more}{shape}</Placemark>")
}

pub fn folder(name: &str, body: &str) -> String {
    format!("<Folder><name>{name}</name>{body}</Folder>")
}

#[test]
fn a_placemarks_attributes_are_read_wherever_they_stand() {
    for attributes in [
        r#"<ExtendedData><Data name="highway"><displayName>Kind</displayName><value>a &amp; b</value></Data></ExtendedData>"#,
        r##"<ExtendedData><SchemaData schemaUrl="#r"><SimpleData name="highway"><![CDATA[a & b]]></SimpleData></SchemaData></ExtendedData>"##,
        "<description><![CDATA[<html><table><tr><td>x<br><table><tr bgcolor=#fff><td>highway</td>\n<td>a &amp; b</td></tr></table></td></tr></table>]]></description>",
    ] {
        let roads = kml(&(placemark(&shape("LineString", &DIRECT), attributes)
            + &placemark(&shape("LineString", &ROUND), "")));
        for roads in [zipped(&[("files/icon.png", b"?"), ("Doc.KML", &roads)]), roads] {
            Town { roads, tariffs: Some("class,price\na & b,9\ndrop,50\n*,1"), ..block() }
                .all_roads()
                .plan()
                .assert_costs(300.0);
        }
    }
}

#[test]
fn one_kml_gives_each_purpose_its_own_shapes() {
    let [direct, round] = [&DIRECT[..], &ROUND].map(|polyline| placemark(&shape("LineString", polyline), ""));
    let points = [0, 1]
        .map(|end| placemark(&shape("Point", &DIRECT[end..=end]), &format!("<name>n{end}</name>")))
        .concat();
    let outline = format!(
        "<Polygon><outerBoundaryIs>{}</outerBoundaryIs></Polygon>",
        shape("LinearRing", &square(10.0))
    );
    let area =
        placemark(&format!("<MultiGeometry>{}{outline}</MultiGeometry>", shape("Point", &[[50.0, 0.0]])), "");
    let file =
        kml(&[folder("North", &(direct.clone() + &points)), folder("South", &round), folder("Avoid", &area)]
            .concat());
    let town = Town { roads: file.clone(), ..town(file.clone()) }.all_roads();
    assert_eq!(column(&town, "site"), json!(["n0", "n1"]));
    town.plan().assert_costs(100.0);
    Town { avoid: Some(file.clone()), ..town.clone() }.plan().assert_costs(300.0);
    let cost = |layer| {
        let (roads, sites) = (Some(Dataset { layer: Some(layer), ..dataset(&file) }), Some(dataset(&file)));
        let imported =
            Import { roads: Vec::from_iter(roads), sites: Vec::from_iter(sites), ..Import::default() }
                .run(&Budget::unlimited());
        imported.map(|imported| Solved::new(imported.file).cost.round()).map_err(|error| error.to_string())
    };
    assert_eq!(cost("south"), Ok(300.0));
    assert!(cost("west").unwrap_err().contains("from `North`, `South`"));
    let bounded = kml(&(folder("Homes", &points) + &folder("Bounds", &area)));
    assert_refused(Town { sites: bounded, ..block() }, "choose a folder");
    let link = kml("<NetworkLink><Link><href>layers/a.kml</href></Link></NetworkLink>");
    Town { existing: Some(zipped(&[("doc.kml", &link), ("layers/a.kml", &kml(&round))])), ..block() }
        .plan()
        .assert_costs(0.0);
    for (existing, words) in [
        (kml(&(folder("Built", &round) + &folder("Planned 2028", &direct))), "`Planned 2028` (0.10 km)"),
        (link, "links to `layers/a.kml`"),
        (kml(&points), "no placemark has the right shape"),
        (kml(&direct).split_last_chunk::<17>().unwrap().0.into(), "cut short"),
        (kml(&"<Folder>".repeat(9999)), "too deeply"),
        (kml(&direct.replace(",0 ", ",x ")), "feature 1"),
        ("<osm><node/></osm>".into(), "osmium cat"),
    ] {
        assert_refused(Town { existing: Some(existing), ..block() }, words);
    }
}
