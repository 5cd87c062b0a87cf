//! What spreadsheets write is read, and what is not sure is refused. No site is ever dropped.

use crate::files::{bytes, number, osm_of, workbook};
use crate::town::{Town, area, layer, line, point};
use gridwise_maps::{Budget, DecimalMark, Hints};
use serde_json::{Value, json};

const SHEET: &str = "id;name;lat;lon;revenue\r\na;Hauptstraße 1;48;9;\r\nb;Café “Süd”;48;9,001;1200,5\r\n";

pub fn town(sites: impl Into<Vec<u8>>) -> Town {
    Town {
        roads: layer([line(&[[0.0, 0.0], [100.0, 0.0]], json!({}))]),
        sites: sites.into(),
        ..Town::default()
    }
}

pub fn column(town: &Town, name: &str) -> Value {
    town.plan().those("kind", "site").into_iter().map(|site| site[name].clone()).collect()
}

#[track_caller]
pub fn assert_refused(town: Town, words: &str) {
    let error = town.import(&Budget::unlimited()).err().expect("it was imported");
    assert!(error.contains(words), "{error}");
}

#[test]
fn every_way_of_saving_a_sheet_gives_the_same_sites() {
    let utf_16 = |text: &str, bytes: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(bytes));
    let cells =
        "id|name|lat|lon|revenue\na|Hauptstraße 1|#48|#9\nb|Café “Süd”|#48|#9.001|#1200.5000000000002";
    for file in [
        encoding_rs::WINDOWS_1252.encode(SHEET).0.into(),
        utf_16(&format!("\u{feff}{}", SHEET.replace(';', "\t")), u16::to_le_bytes),
        utf_16(SHEET, u16::to_be_bytes),
        format!("sep=;\r\n{SHEET}").into(),
        workbook(&[("Empty", ""), ("Tabelle2", cells)]),
        workbook(&[("Notes", "none"), ("Sites", cells)]),
    ] {
        let town = town(file);
        assert_eq!(column(&town, "name"), json!(["Hauptstraße 1", "Café “Süd”"]));
        assert_eq!(column(&town, "revenue"), json!([null, 1200.5]));
    }
}

#[test]
fn a_number_is_read_only_if_it_is_sure() {
    let sheet = |revenues: &[&str], mark: Option<DecimalMark>| {
        let rows = revenues.iter().map(|revenue| format!("\n48,9,\"{revenue}\""));
        Town {
            hints: Hints { decimal_mark: mark.map(Into::into), ..Hints::default() },
            ..town(format!("lat,lon,revenue{}", rows.collect::<String>()))
        }
    };
    for (revenues, mark, expected) in [
        (&["1,200", "1,200.50"][..], None, json!([1200, 1200.5])),
        (&["1.200", "1.200.000"], None, json!([1200, 1_200_000])),
        (&["1,200", "2,5"], None, json!([1.2, 2.5])),
        (&["1.250", "1 200 €", "1'200.5"], None, json!([1.25, 1200, 1200.5])),
        (&["1,200"], Some(DecimalMark::Point), json!([1200])),
        (&["1,200", "1.200"], Some(DecimalMark::Comma), json!([1.2, 1200])),
    ] {
        assert_eq!(column(&sheet(revenues, mark), "revenue"), expected);
    }
    for revenues in [
        ["980", "1,200"],
        ["2.5", "1,200"],
        ["2,5", "1.200"],
        ["980", "1.200"],
        ["1", "1,2,0"],
        ["1", "-5"],
        ["1", "n/a"],
        ["1", "inf"],
    ] {
        assert_refused(sheet(&revenues, None), "row 3, column `revenue`");
    }
}

#[test]
fn a_site_that_cannot_be_read_fails_the_import_and_is_named() {
    assert_refused(town("lat,lon\n48,9\nnorth,9"), "row 3, column `lat`");
    assert_refused(town(format!("lat,lon\n48,9{}", "\n48".repeat(300))), "In all, 300 cannot be read");
    assert_refused(
        town("lat,lon,name\n48,9,\"The Lion\n48,9.001,b\n"),
        "row 2, column `name`: a quote is not closed",
    );
    assert_refused(town("lat,lon,revenue,Revenue\n48,9,1,2"), "two columns");
    assert_refused(town(workbook(&[("a", "lat|lon|revenue\n#48|#9|=A1")])), "row 2, column `revenue`");
    assert_refused(town(workbook(&[("East", "lat|lon"), ("West", "lat|lon")])), "from `East`, `West`");
    let shaped = |geometry| json!({"type": "Feature", "geometry": geometry, "properties": {}});
    for bad in [
        shaped(json!(null)),
        shaped(json!({"type": "MultiPoint", "coordinates": [[9, 48], [9.001, 48]]})),
        line(&[[0.0, 0.0], [5.0, 5.0]], json!({})),
        point([5.0, 0.0], json!({"revenue": "1,200"})),
    ] {
        assert_refused(town(layer([point([0.0, 0.0], json!({})), bad])), "feature 2");
    }
    let avoid = layer([area([0.0, 5.0], [9.0, 9.0], json!({})), shaped(json!(null))]);
    assert_refused(Town { avoid: Some(avoid), ..town(SHEET) }, "feature 2");
}

#[test]
fn no_row_hides_in_a_cell_and_no_number_slips_into_the_next_column() {
    assert_refused(
        town("lat,lon,name,revenue,serve\n48,9,\"The Lion\n48,9.001,b"),
        "row 2, column `name`: a quote",
    );
    assert_refused(town("lat,lon,\"name\n48,9,a\"\n48,9.001,b"), "row 1");
    assert_refused(town("lat,lon,revenue,name\n48,9,980,\n48,9.001,1,200,"), "row 3, column `5`");
    let addresses = town("lat,lon,name,serve\n48,9,\"The Lion\n12, High Street\",1,\n48,9.001,b,1,");
    assert_eq!(column(&addresses, "status"), json!(["served", "served"]));
}

#[test]
fn no_sheet_is_chosen_that_may_be_half_of_the_sites() {
    let cells = "lat|lon\n#48|#9";
    assert_refused(town(workbook(&[("Sites", cells), ("Sites (2)", cells)])), "from `Sites`, `Sites (2)`");
    let mut damaged = workbook(&[("East", cells), ("West", cells)]);
    let names: Vec<_> =
        (0..damaged.len()).filter(|&at| damaged[at..].starts_with(b"xl/worksheets/1")).collect();
    names.into_iter().for_each(|at| damaged[at] = b'y');
    assert_refused(town(damaged), "from `East`, `West`");
}

#[test]
fn no_feature_is_passed_over_for_what_it_is_called() {
    let (first, polyline) = (point([0.0, 0.0], json!({})), [[0.0, 0.0], [5.0, 5.0]]);
    for bad in
        [line(&polyline, json!({"kind": "site"})), point([5.0, 0.0], json!({"Revenue": 1, "revenue": 900}))]
    {
        assert_refused(town(layer([first.clone(), bad])), "feature 2");
    }
    let existing =
        layer([line(&polyline, json!({})), json!({"geometry": null, "properties": {"kind": "cable"}})]);
    assert_refused(Town { existing: Some(existing), ..town(SHEET) }, "feature 2");
    let avoid = layer([point([5.0, 0.0], json!({"kind": "site"}))]);
    assert_refused(Town { avoid: Some(avoid), ..town(SHEET) }, "feature 1");
}

#[test]
fn a_building_that_openstreetmap_has_only_as_a_point_is_a_site() {
    let words = ["", "building", "yes"].map(|word| bytes(1, word.as_bytes())).concat();
    let node =
        [number(1, 14), bytes(2, &[1]), bytes(3, &[2]), number(8, 960_000_000), number(9, 180_000_000)];
    let file = osm_of(&bytes(1, &[bytes(1, &words), bytes(2, &bytes(1, &node.concat()))].concat()));
    assert_eq!(column(&town(file), "osm_id"), json!([7]));
}

#[test]
fn whatever_is_left_out_rounded_or_unread_is_counted() {
    let town = town("lat,lon,serve,revenue,revenu\n48,9,1,,\n48,9.001,0,,\n9,48,1,,\n48,9.001,1,0.004,");
    assert_eq!(column(&town, "status"), json!(["served", "left_out", "left_out", "does_not_pay"]));
    let remarks = town.import(&Budget::unlimited()).unwrap().remarks.join("\n");
    for words in ["4 sites", "out of reach (1), sites with `serve` 0 (1)", "rounded revenues (1)", "`revenu`"]
    {
        assert!(remarks.contains(words), "{remarks}");
    }
}

#[test]
fn a_revenue_has_three_decimals_where_the_whole_sheet_speaks_for_the_point() {
    let sheet = "lat,lon,revenue\n48.0001,9.0001,\n48.0001,9.001,50.004\n";
    assert_eq!(column(&town(sheet), "revenue"), json!([null, 50]));
    for unsure in [
        sheet.replace(',', ";"),
        format!("{sheet}48.0001,9.001,1.200\n"),
        format!("{sheet}48.0001,9.001,\"2,5\"\n"),
        format!("{sheet}\"48,0001\",9.001,\n"),
    ] {
        assert_refused(town(unsure), "row 3, column `revenue`");
    }
}
