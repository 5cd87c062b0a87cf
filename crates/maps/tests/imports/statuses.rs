//! Cable whose status is not understood is not free, and a road that is not there is not dug.

use crate::saved::{DIRECT, ROUND, block, folder, kml, placemark, shape};
use crate::sheets::{assert_refused, town};
use crate::town::{Town, layer, line, point};
use gridwise_maps::Hints;
use serde_json::{Value, json};

pub const ASKED: &str = "it is not known which";

/// The plan costs 0 if the first is built, and else 100.
pub fn cables(all: &[Value]) -> Town {
    let courses = [&DIRECT[..]].into_iter().chain(std::iter::repeat(&ROUND[..2]));
    Town { existing: Some(layer(courses.zip(all).map(|(course, own)| line(course, own.clone())))), ..block() }
}

/// The plan costs 100 if it is there, and else 300.
pub fn road(own: Value) -> Town {
    Town {
        roads: layer([line(&DIRECT, own), line(&ROUND, json!({}))]),
        tariffs: Some("class,price\ndrop,50\n*,1"),
        ..block()
    }
}

#[test]
fn a_status_is_found_however_its_heading_is_cut_or_joined() {
    for heading in ["fibre_stat", "CableStatu", "status_1", "Status_Desc", "state"] {
        cables(&[json!({heading: "Planned 2027"})]).plan().assert_costs(100.0);
    }
    for own in [
        json!({"project_st": "planned"}),
        json!({"bauzustand": "geplant"}),
        json!({"Layer": "PROPOSED_DUCT"}),
        json!({"name": "Planned route"}),
        json!({"source": "HLD design"}),
        json!({"path": "C:/gis/proposed_duct.shp"}),
        json!({"description": "24 fibres\nstatus: planned"}),
    ] {
        assert_refused(cables(&[own]), ASKED);
    }
}

#[test]
fn a_status_that_is_not_understood_is_refused() {
    assert_refused(cables(&[json!({"built": "no"}), json!({"built": "partly"})]), "`partly`");
    for status in [json!(1), json!("B7"), json!("not installed"), json!("Planned - not built"), json!("new")]
    {
        assert_refused(cables(&[json!({"status": status})]), "--built");
    }
    assert_refused(
        cables(&[json!({"stage": "tendered"}), json!({"stage": "built"})]),
        "`tendered` (0.10 km), `built` (0.10 km)",
    );
}

#[test]
fn a_date_is_found_by_its_form_under_any_heading() {
    let quarters = |last: i32| {
        let years = (1950..2020).chain([2019, last]);
        cables(&Vec::from_iter(years.map(|year| json!({"rfs": format!("Q3 {year}")}))))
    };
    assert_refused(quarters(2099), ASKED);
    quarters(2019).plan().assert_costs(0.0);
    assert_refused(road(json!({"RETIREDATE": 1_420_070_400_000.0})), "(past date)");
}

#[test]
fn two_statuses_that_disagree_are_refused() {
    assert_refused(
        cables(&[json!({"status": "operational", "maintenance_status": "planned"})]),
        "`maintenance_status`: `planned` (0.10 km, left out)",
    );
}

#[test]
fn our_own_columns_and_measurements_need_no_question() {
    for own in [
        json!({"owner": "Telefónica", "source": "plan", "installed": 2019, "length_m": 100, "länge": 99.5}),
        json!({"status": "Leased", "cable_id": "C-17", "OBJECTID": 1, "class": "duct"}),
        json!({"comment": "an upgrade is planned", "name": "Building 7 to Design Centre"}),
        json!({"status": "live", "status_date": "2020-01-01"}),
    ] {
        cables(&[own]).plan().assert_costs(0.0);
    }
    assert_eq!(cables(&[json!({}), json!({"status": "live"})]).plan().found("unknown_status"), ["cable 1"]);
}

#[test]
fn a_blank_beside_ones_is_no_yes() {
    cables(&[json!({}), json!({"existing": 1})]).plan().assert_costs(100.0);
    cables(&[json!({}), json!({"planned": 1})]).plan().assert_costs(0.0);
    assert_refused(town("lat,lon,serve\n48,9,1\n48,9.001,\n"), "row 3, column `serve`");
}

#[test]
fn a_folder_of_lines_that_may_not_be_there_is_asked_about() {
    let [direct, round] = [&DIRECT[..], &ROUND].map(|own| placemark(&shape("LineString", own), ""));
    let with = |body: &str| Town { existing: Some(kml(body)), ..block() };
    assert_refused(with(&format!("<Folder>{direct}<name>Planned</name></Folder>")), "`folder`: `Planned`");
    for name in ["Planned", "Under construction", "Abandoned ducts", "Design"] {
        assert_refused(with(&folder("Built and planned", &folder(name, &direct))), name);
    }
    for body in [folder("Network", &folder("Built", &direct)), folder("Network plan", &direct)] {
        with(&body).plan().assert_costs(0.0);
    }
    assert_refused(Town { roads: kml(&(folder("Proposed", &direct) + &round)), ..block() }, "`Proposed`");
    Town { roads: kml(&folder("Proposed", &direct)), ..block() }.plan().assert_costs(100.0);
}

#[test]
fn a_roads_status_is_heeded_or_named() {
    for heading in ["road_status", "lifecycle_"] {
        road(json!({heading: "proposed"})).plan().assert_costs(300.0);
    }
    assert_refused(road(json!({"status_1": "proposed"})), "`proposed`");
    assert_refused(road(json!({"status": "Proposed road"})), "`Proposed road`");
    road(json!({"resurfacing": "planned"})).all_roads().plan().assert_costs(100.0);
}

#[test]
fn a_layer_with_a_plans_headings_is_no_plan() {
    cables(&[json!({"kind": "cable", "metres": 100, "cost": 5, "status": "planned"})])
        .whole()
        .plan()
        .assert_costs(100.0);
}

#[test]
fn a_stream_is_no_road_whatever_stands_for_its_class() {
    road(json!({"highway": "track"})).plan().assert_costs(100.0);
    let blanks = ["NA", "<Null>", "\\N", "#N/A"].map(|blank| json!({"highway": blank, "waterway": "stream"}));
    for own in blanks
        .into_iter()
        .chain([json!({"type": "way", "tags": {"waterway": "stream"}}), json!({"type": "way"})])
    {
        let roads = layer([line(&DIRECT, own), line(&ROUND, json!({"highway": "track"}))]);
        Town { roads, ..road(json!({})) }.plan().assert_costs(300.0);
    }
}

#[test]
fn a_built_drop_is_one_in_any_case() {
    let cost = |class: &str| {
        let sites = layer([[0.0, 0.0], [50.0, -80.0], [65.0, -78.0]].map(|at| point(at, json!({}))));
        Town {
            sites,
            existing: Some(layer([line(&[[50.0, 0.0], [50.0, -80.0]], json!({"type": class}))])),
            ..block()
        }
        .plan()
        .cost
    };
    assert!(cost("Drop") == cost("drop") && cost("drop") > cost("feeder"));
}

#[test]
fn a_retirement_that_may_be_to_come_is_not_taken_for_past() {
    let cables = |all: &[Value]| Town {
        hints: Hints { as_of: "2030-01-01".parse().ok(), ..Hints::default() },
        ..cables(all)
    };
    let later = ["2045-06-30", "31.12.2099", "4712-12-31", "06/30/45", "20450630", "2382393600000", "2045"];
    for date in later {
        cables(&[json!({"retire_date": date})]).plan().assert_costs(0.0);
        cables(&[json!({"retire_date": date, "status": "operational"})]).plan().assert_costs(0.0);
        cables(&[json!({"retire_date": date, "status": "planned"})]).plan().assert_costs(100.0);
    }
    for date in ["1 Apr 2021", "20210401", "1617235200000", "2021/04/01 00:00:00", "4/1/2021 12:00"] {
        cables(&[json!({"retire_date": date})]).plan().assert_costs(100.0);
    }
}

#[test]
fn a_date_of_removal_says_that_cable_is_gone() {
    for heading in [
        "decommissioned",
        "decommissi",
        "abandoned",
        "date_retired",
        "date_retir",
        "REMOVED_ON",
        "RetireDate",
    ] {
        for date in [json!("2021-04-01"), json!("01/04/21"), json!(2021)] {
            cables(&[json!({heading: date})]).plan().assert_costs(100.0);
        }
        for none in [json!(null), json!(0), json!("9999-12-31"), json!("30.12.1899")] {
            cables(&[json!({heading: none}), json!({heading: 2021})]).plan().assert_costs(0.0);
        }
    }
    for heading in ["installed", "removed_by", "date_built"] {
        cables(&[json!({heading: "2021-04-01"})]).plan().assert_costs(0.0);
    }
}
