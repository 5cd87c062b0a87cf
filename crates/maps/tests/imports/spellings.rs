//! Each program has its own way to write a blank, a yes, a heading or a number.

use crate::addresses::hints;
use crate::saved::{DIRECT, ROUND, TOWNS, between_towns, block};
use crate::sheets::{assert_refused, column, town};
use crate::town::{Solved, Town, layer, line};
use serde_json::json;

/// One road of 100 m.
fn priced(tariffs: String) -> Town {
    let roads = layer([line(&DIRECT, json!({"class": "track", "code": "1.10"}))]);
    Town { roads, tariffs: Some(tariffs.leak()), ..block() }
}

fn marked(yes: &str, no: &str) -> Town {
    town(format!("lat,lon,source\n48,9,{yes}\n48,9.001,{no}\n"))
}

fn kml(schema: &str, data: &str) -> String {
    let point = "<Point><coordinates>9,48</coordinates></Point>";
    format!("<kml><Document>{schema}<Placemark>{data}{point}</Placemark></Document></kml>")
}

#[test]
fn a_code_gets_the_row_that_spells_it() {
    for rows in ["1.1,9\n1.10,2", "1.10,2\n1.1,9", "1.2,9\n1.1,2"] {
        priced(format!("code,price\n{rows}\n")).plan().assert_costs(200.0);
    }
}

#[test]
fn quotes_after_a_space_are_no_part_of_a_cell() {
    priced("price, \"class\"\n9, \"lane\"\n2, \"track\"\n".into()).plan().assert_costs(200.0);
}

#[test]
fn a_longer_row_for_another_code_does_not_hold() {
    priced("class,code,price\ntrack,1.1,9\n,1.10,2\n".into()).plan().assert_costs(200.0);
}

#[test]
fn only_a_codes_spelling_changes_which_row_holds() {
    for sheet in ["lit,price\nyes,2\ntrue,9\n", "class,lanes,price\ntrack,2,2\n,2.0,9\n"] {
        let roads = layer([line(&DIRECT, json!({"class": "track", "lit": true, "lanes": "2.0"}))]);
        Town { roads, ..priced(sheet.into()) }.whole().plan().assert_costs(200.0);
    }
}

#[test]
fn a_comma_within_quotes_after_a_space_moves_no_cell() {
    let sheet = |cells| town(format!("lat, lon, name, note, revenue, remark\n48, 9, {cells}, 7\n"));
    assert_refused(sheet("\"Main St, Town\", "), "remove the space");
    assert_eq!(column(&sheet("\", \""), "revenue"), json!([7]));
}

#[test]
fn a_kml_number_is_one_under_its_shown_name_too() {
    let schema = "<Schema id='s'><SimpleField name='f' type='double'><displayName>Revenue</displayName></SimpleField></Schema>";
    let data = "<ExtendedData><SchemaData schemaUrl='#s'><SimpleData name='f'>7.250</SimpleData></SchemaData></ExtendedData>";
    assert_eq!(column(&town(kml(schema, data)), "revenue"), json!([7.25]));
}

#[test]
fn an_exchange_is_not_lost_to_its_spelling() {
    let plain = column(&marked("1", "0"), "source");
    for (yes, no) in [("1.000e+00", "0.000e+00"), ("SANT", "FALSKT"), ("PRAWDA", "FAŁSZ"), ("sim", "não")] {
        assert_eq!(column(&marked(yes, no), "source"), plain, "{yes}");
    }
    for yes in ["-1", "1.", "01"] {
        assert_refused(marked(yes, ""), "row 2, column `source`");
    }
}

#[test]
fn numpys_mark_is_no_part_of_the_first_heading() {
    for sheet in ["# revenue,lat,lon\n7,48,9\n", "# lat,lon,revenue\n48,9,7\n"] {
        assert_eq!(column(&town(sheet), "revenue"), json!([7]));
    }
}

#[test]
fn a_kml_attribute_goes_by_the_name_that_is_shown() {
    let shown = "<displayName>&lt;b>Revenue&lt;/b></displayName>";
    let schema = format!("<Schema id='s'><SimpleField name='f' type='string'>{shown}</SimpleField></Schema>");
    let extended = |data: &str| format!("<ExtendedData>{data}</ExtendedData>");
    let simple = |id| {
        extended(&format!("<SchemaData schemaUrl='#{id}'><SimpleData name='f'>7</SimpleData></SchemaData>"))
    };
    for data in [
        extended(&format!("<Data name='g'>{shown}<value>7</value></Data>")),
        extended(&format!(
            "<Data name='revenue'><value>7</value></Data><Data name='g'>{shown}<value>8</value></Data>"
        )),
        simple("s"),
        "<description><![CDATA[<table><tr><td>Revenue:</td><td>7</td></tr></table>]]></description>".into(),
    ] {
        assert_eq!(column(&town(kml(&schema, &data)).whole(), "revenue"), json!([7]), "{data}");
    }
    assert_eq!(column(&town(kml(&schema, &simple("other"))).whole(), "revenue"), json!([null]));
}

#[test]
fn empty_properties_may_be_a_list() {
    let roads = layer([line(&DIRECT, json!([])), line(&ROUND, json!({}))]);
    Town { roads, ..block() }.plan().assert_costs(100.0);
}

#[test]
fn minus_zero_closes_no_edge() {
    assert_eq!(between_towns(TOWNS, "source,target,cost\n1,2,-0\n1,2,5\n2,3,7\n2,3,-0.5\n"), Ok(7.0));
}

#[test]
fn a_layer_in_utf_16_is_no_sheet() {
    let wide =
        |text: &str| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let data = "<ExtendedData><Data name='revenue'><value>7</value></Data></ExtendedData>";
    for head in ["", "<?xml version='1.0' encoding='UTF-16'?>", "<?xml version='1.0' encoding='UTF-8'?>"] {
        assert_eq!(column(&town(wide(&format!("{head}{}", kml("", data)))), "revenue"), json!([7]));
    }
    assert_refused(town(wide(r#"{"features": []}"#)), "save it as UTF-8");
}

/// Sites 5 m apart, with these cells under `source`.
fn with_sources(cells: &[&str]) -> Town {
    let row = |(place, cell): (usize, &&str)| format!("48,{:.5},{cell}\n", 9.0 + 7e-5 * place as f64);
    town(format!("lat,lon,source\n{}", String::from_iter(cells.iter().enumerate().map(row))))
}

fn exchanges(town: &Town) -> usize {
    column(town, "source").as_array().unwrap().iter().filter(|own| **own == true).count()
}

#[test]
fn a_yes_marks_an_exchange_whatever_else_is_under_source() {
    for yes in ["1", "1.0", "yes", "TRUE", "VERDADEIRO", "PRAWDA", "ИСТИНА"] {
        for others in [["", ""], ["0", "0"], ["NA", "—"], ["Bing", "survey"], ["OLT", "x"]] {
            assert_eq!(exchanges(&with_sources(&[&[yes][..], &others].concat())), 1, "{yes} {others:?}");
        }
    }
}

#[test]
fn an_origin_marks_no_exchange_and_needs_no_flag() {
    for cells in [
        &["Vertrieb", "Begehung"][..],
        &["SIM", "OSM", "IBGE"],
        &["SIM", "SIM"],
        &["01", "02"],
        &[["Bing"; 11], [""; 11]].concat(),
    ] {
        assert_eq!(exchanges(&with_sources(cells)), 0, "{cells:?}");
        assert!(with_sources(cells).said().contains("has no exchange"), "{cells:?}");
    }
}

#[test]
fn a_few_origins_in_an_export_of_openstreetmap_need_no_flag() {
    assert_eq!(exchanges(&town("lat,lon,osm_id,building,source\n48,9,7,yes,Bing\n48,9.001,8,yes,\n")), 0);
}

#[test]
fn a_sheet_of_an_unknown_register_says_that_every_row_counts() {
    let own = town("lat,lon,tila\n48,9,valmis\n48,9.001,purettu\n");
    assert!(own.said().contains("taken row for row"), "{}", own.said());
    assert_eq!(column(&own, "served"), json!([true, true]));
}

#[test]
fn what_can_only_be_a_mark_or_may_be_a_code_is_refused() {
    let many = [&["keskus"; 12][..], &[""; 200]].concat();
    for cells in [&["x", ""][..], &["Exchange", "home"], &["OLT", "0"], &["2", "1"], &["OLT", "", ""], &many]
    {
        let own = with_sources(cells);
        let fault = own.fault();
        assert!(
            fault.contains("row 2, column `source`") && fault.contains("--column source=none"),
            "{fault}"
        );
        assert_eq!(exchanges(&Town { hints: hints(&["source=none"]), ..own }), 0);
    }
    let named = Town { hints: hints(&["source=olt"]), ..town("lat,lon,olt\n48,9,a\n48,9,b\n48,9,c\n") };
    assert_refused(named, "expected 1 or 0");
}

#[test]
fn an_old_files_bill_has_the_rate_that_priced_it() {
    let plan = Solved::new(include_str!("codes-imported-by-0.4.stp").into());
    assert_eq!(plan.billed("road", "cost").round(), 900.0);
    assert_eq!(["rate", "tariff_row"].map(|column| plan.billed("road", column)), [9.0, 2.0]);
}
