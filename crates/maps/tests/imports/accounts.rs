//! Every member, layer, folder and row is used, or is named, or fails the import.

use crate::files::{self, workbook, workbook_with, zipped};
use crate::readers::{geopackage_of, wkb_line};
use crate::saved::{DIRECT, ROUND, TOWNS, between_towns, block, folder, kml, placemark, shape, square, wkt};
use crate::sheets::{assert_refused, column, town};
use crate::town::{Solved, Town, area, dataset, layer, line};
use gridwise_maps::{Budget, Import};
use serde_json::json;

fn pin(east: f64) -> String {
    placemark(&shape("Point", &[[east, 0.0]]), "")
}

fn polygon() -> String {
    placemark(
        &format!(
            "<Polygon><outerBoundaryIs>{}</outerBoundaryIs></Polygon>",
            shape("LinearRing", &square(10.0))
        ),
        "",
    )
}

#[test]
fn a_row_above_the_tariffs_is_a_title_unless_it_would_price_something() {
    let priced =
        |above: &str| Town { tariffs: Some(format!("{above}\nclass,price\n*,9\n").leak()), ..block() };
    for title in ["Budget,50000 EUR\n", "Exchange rate,1.08 USD", "Tariffs,2027"] {
        priced(title).plan().assert_costs(900.0);
    }
    for row in ["road,3\n", "Drop,3\n", "connection,400 €", "*,3\n", "other,3", "NA,3"] {
        assert_refused(priced(row), "row 1 reads like");
    }
}

#[test]
fn a_row_with_any_amount_that_the_table_reads_is_no_title() {
    let priced = |tariffs| Town { tariffs: Some(tariffs), ..block() };
    priced("class,price\nroad,3 €\n\nClass,Price\n*,9 €\n").plan().assert_costs(300.0);
    for sorted in ["road,$3\nclass,price\n*,9\n", "road,never\n\nclass,price\n*,9\n"] {
        assert_refused(priced(sorted), "row 1 reads like");
    }
    assert_eq!(between_towns(TOWNS, "from,to,cost\n1,2,\"9,000.00\"\nfrom,to,cost\n2,3,7\n"), Ok(9007.0));
    assert!(priced("Version,3\n\nclass,price\n*,9\n").said().contains("row 1 (`Version,3`)"));
}

#[test]
fn cable_with_no_number_is_no_title() {
    let cost = |existing: &str| {
        let (towns, existing) =
            (Some(dataset(b"id,lat,lon\na,48,9\nb,48,10\nc,49,9")), vec![dataset(existing.as_bytes())]);
        let imported = Import { towns, existing, ..Import::default() }.run(&Budget::unlimited());
        imported.map(|own| Solved::new(own.file).cost).map_err(|error| error.to_string())
    };
    assert!(cost("a,b\nfrom,to\nb,c\n").unwrap_err().contains("row 1 reads like"));
    assert_eq!(cost("Exported,today\nfrom,to\na,b\nfrom,to\nb,c\n"), Ok(0.0));
    let halves = [[DIRECT[0], [50.0, 0.0]], [[50.0, 0.0], DIRECT[1]]];
    let [one, other] = halves.map(|half| hex::encode(wkb_line(&half)));
    let built = |sheet: String| Town { existing: Some(sheet.into()), ..block() };
    for heading in ["geom", "way"] {
        built(format!("id,{heading}\n1,{one}\nid,{heading}\n2,{other}\n")).plan().assert_costs(0.0);
    }
    assert_refused(built(format!("1,{one}\n2,{other}\n")), "where the headings are expected");
}

#[test]
fn headings_may_take_two_rows() {
    let merged = r#"<mergeCells><mergeCell ref="A1:A2"/><mergeCell ref="B1:C1"/><mergeCell ref="D1:D2"/></mergeCells>"#;
    let book = workbook_with(&[("a", "id|Position||revenue\n|lat|lon|\nS7|#48|#9|#5")], merged, "");
    for town in [town(book), town("id,Position,,revenue\n,lat,lon,\nS7,48,9,5\n")] {
        assert_eq!([column(&town, "site"), column(&town, "revenue")], [json!(["S7"]), json!([5])]);
    }
    assert!(town("lat;lon;\n48;9;dear\n").said().contains("column 3, which has no heading"));
}

#[test]
fn sheets_and_layers_that_are_not_read_are_named() {
    assert!(
        town(workbook(&[("Schools", "x"), ("Sites", "lat|lon\n#48|#9")]))
            .said()
            .contains("not read: `Schools`")
    );
    let [_, roads, ..] = files::all();
    assert!(Town { roads, ..town(files::SITES).all_roads() }.said().contains("not read: `hydrants`"));
}

#[test]
fn no_placemark_is_lost() {
    let path = placemark(&shape("LineString", &ROUND), "");
    let sites = |body: String| Town { sites: kml(&body), ..block() };
    assert_refused(
        sites(folder("Sites", &pin(0.0)) + &folder("New sites", &pin(9.0))),
        "a point in `New sites`",
    );
    assert_refused(sites(folder("Sites", &(pin(0.0) + &path))), "feature 2: no flag takes a path");
    for body in
        [folder("Avoid", &polygon()) + &folder("Reserves", &polygon()), folder("Avoid", &(polygon() + &path))]
    {
        assert_refused(Town { avoid: Some(kml(&body)), ..block() }, "feature 2: no flag takes");
    }
    let cables = |more: String| Town { existing: Some(kml(&folder("Cables", &(more + &path)))), ..block() };
    assert_refused(cables(polygon()), "feature 1: no flag takes a polygon");
    assert!(cables(pin(0.0)).said().contains("points in `Cables` (1)"));
    let both = sites(pin(0.0) + &path);
    assert!(both.said().contains("paths in no folder (1)"));
    assert!(!Town { roads: both.sites.clone(), ..both }.said().contains("no flag takes"));
}

#[test]
fn a_descriptions_table_is_read_whole_and_beside_other_data() {
    let table = |name, value| {
        format!(
            "<description><![CDATA[<table><tr><td>{name}</td><td>{value}</td></tr></table>]]></description>"
        )
    };
    let site = placemark(&shape("Point", &DIRECT[..1]), &table("id", "M&uuml;hle O&#39;Neill &nosuch;"));
    assert_eq!(column(&town(kml(&site)), "site"), json!(["Mühle O'Neill &nosuch;"]));
    let data = r#"<ExtendedData><Data name="stroke"><value>red</value></Data></ExtendedData>"#;
    let cable = placemark(&shape("LineString", &DIRECT), &(table("status", "planned") + data));
    Town { existing: Some(kml(&cable)), ..block() }.whole().plan().assert_costs(100.0);
}

#[test]
fn a_kmz_is_its_main_member_and_what_that_links_to() {
    let [stub, draft] = [&ROUND[..2], &DIRECT].map(|own| kml(&placemark(&shape("LineString", own), "")));
    let with = |main, other| Town { existing: Some(zipped(&[(other, &draft), (main, &stub)])), ..block() };
    with("doc.kml", "backup/b.kml").plan().assert_costs(100.0);
    assert!(with("doc.kml", "backup/b.kml").said().contains("`backup/b.kml`"));
    assert_refused(with("north.kml", "south.kml"), "choose a member");
}

#[test]
fn a_computed_column_is_refused_if_anything_would_read_it() {
    let with = |column| {
        geopackage_of(column, [([b"GP\0\x01\x07\0\0\0", &wkb_line(&DIRECT)[..]].concat(), "1")].into_iter())
    };
    assert_refused(
        Town { existing: Some(with("n, status AS ('planned')")), ..block() },
        "`status` is computed",
    );
    let roads = Town { roads: with("n, surface AS ('rock')"), ..block() }.whole();
    assert!(roads.said().contains("`surface` is computed"));
    assert_refused(Town { tariffs: Some("surface,price\nrock,9\n*,1"), ..roads }, "`surface` is computed");
}

#[test]
fn a_plan_that_was_saved_as_a_sheet_has_paid_its_fees() {
    let sites = "id,lat,lon,source\nx,48,9,1\na,48.0001,9.001,0\nb,48.0001,9.001,0\n";
    let first = Town { tariffs: Some("class,price\nconnection,400\n*,1"), ..town(sites) };
    let names = ["kind", "class", "status", "metres", "site", "served", "source"];
    let mut sheet = format!("wkt\t{}\n", names.join("\t"));
    for feature in first.plan().map["features"].as_array().unwrap() {
        let places = feature["geometry"]["coordinates"].to_string().replace(',', " ").replace("] [", ",");
        let cells = names
            .map(|name| feature["properties"][name].to_string().replace("null", "").replace("true", "True"));
        sheet += &format!(
            "{}({})\t{}\n",
            feature["geometry"]["type"].as_str().unwrap(),
            places.trim_matches(['[', ']']),
            cells.join("\t")
        );
    }
    Town { existing: Some(sheet.into()), ..first }.plan().assert_costs(0.0);
}

#[test]
fn a_roundabout_that_was_saved_as_a_polygon_is_a_road() {
    let tags = || json!({"highway": "residential"});
    let roads = layer([
        line(&[DIRECT[0], [40.0, 0.0]], tags()),
        area([40.0, 0.0], [60.0, 20.0], tags()),
        line(&[[60.0, 0.0], DIRECT[1]], tags()),
        line(&ROUND, tags()),
    ]);
    Town { roads, tariffs: Some("class,price\ndrop,50\n*,1"), ..block() }.plan().assert_costs(100.0);
}

#[test]
fn a_file_that_is_packed_is_told_so() {
    assert_refused(town(&b"\x1f\x8b\x08\0,\n"[..]), "gzip; unpack it");
    assert_refused(town(zipped(&[("a.csv", TOWNS.as_bytes())])), "but `a.csv`; unpack it");
    let collection = layer([line(&DIRECT, json!({}))]);
    assert_refused(
        town([&collection[..], &collection].concat()),
        "give each collection as a file of its own",
    );
}

#[test]
fn a_routes_shape_that_is_cut_short_is_refused() {
    for heading in ["wkt", "course"] {
        let routes = format!(
            "from;to;cost;{heading}\n2;3;7;LINESTRING(9.1 48,9.1 4\n1;2;5;LINESTRING{}\n",
            wkt(&DIRECT)
        );
        assert!(between_towns(TOWNS, routes).unwrap_err().contains("row 2: `LINESTRING(9.1 48,9.1 4`"));
    }
}

#[test]
fn a_descriptions_table_may_lie_on_its_side_or_hold_any_sign() {
    for rows in [
        "<tr><th>id<th>status<th>n</tr><tr><td>1<td>planned<td>2</tr>",
        "<tr><td>depth</td><td>< 1 m, John's</td></tr><tr><td>status</td><td>planned</td></tr>",
    ] {
        let description = format!("<description><![CDATA[<table>{rows}</table>]]></description>");
        let existing = Some(kml(&placemark(&shape("LineString", &DIRECT), &description)));
        Town { existing, ..block() }.whole().plan().assert_costs(100.0);
    }
}

#[test]
fn a_title_is_no_heading_for_the_rows_numbers() {
    Town { tariffs: Some("Prepared by,Sales\n,class,price\n0,*,2\n"), ..block() }.plan().assert_costs(200.0);
}

#[test]
fn a_plans_report_is_not_taken_for_more_sites() {
    let data = "<ExtendedData><Data name='finding'><value>joined</value></Data></ExtendedData>";
    let report = folder("report", &placemark(&shape("Point", &DIRECT[1..]), data));
    town(kml(&(folder("sites", &(pin(0.0) + &pin(50.0))) + &report))).plan().assert_costs(50.0);
}
