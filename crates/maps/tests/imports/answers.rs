//! An answer keeps just what it says, and one that cannot is refused.

use crate::files::workbook;
use crate::questions::{answered, homes};
use crate::saved::{DIRECT, ROUND, block};
use crate::sheets::assert_refused;
use crate::statuses::{ASKED, cables};
use crate::town::*;
use gridwise_maps::gis::{Fields, Shape, write};
use gridwise_maps::{Budget, Hints, Import};
use serde_json::json;
use std::io::Cursor;

/// The plan costs 100 if the last is served, and else 50.
fn sheet(heading: &str, [first, last]: [&str; 2], answers: &[&str]) -> Town {
    let row = |east: f64, own| format!("{},{},{own}\n", degrees([east, 0.0])[0], degrees([east, 0.0])[1]);
    let sites =
        [format!("lon,lat,{heading}\n"), row(0.0, first), row(50.0, first), row(100.0, last)].concat();
    answered(Town { sites: sites.into(), ..block() }, answers)
}

#[test]
fn a_value_that_no_file_has_is_not_ignored() {
    let zones = |answers: &[&str]| sheet("zone", ["North", "South"], answers);
    assert_refused(zones(&["serve zone=Nrth"]), ASKED);
    assert_refused(zones(&["serve zone!=Suoth"]), "a value that no site has");
    assert_refused(zones(&["serve zone=North", "serve zone=Suoth"]), "`zone=Suoth`");
    zones(&["serve zone=North", "serve zone!=South", "serve zone=East"]).plan().assert_costs(50.0);
    assert_refused(answered(cables(&[json!({"owner": "Rival"})]), &["built owner=Tesera"]), ASKED);
}

#[test]
fn a_list_of_statuses_beats_our_own_words() {
    for [wanted, other] in [["active", "inactive"], ["planned", "existing"], ["planned", ""]] {
        sheet("status", [wanted, other], &[&format!("serve status={wanted}")]).plan().assert_costs(50.0);
    }
    let ducts = cables(&[json!({"status": "inactive"}), json!({"status": "operational"})]);
    answered(ducts, &["built status=operational"]).plan().assert_costs(100.0);
    let ducts = cables(&[json!({"status": "operational"}), json!({"status": "planned"})]);
    answered(ducts, &["built all", "built status=planned"]).plan().assert_costs(0.0);
}

#[test]
fn an_answer_may_name_what_looks_like_a_blank_or_a_date() {
    for [wanted, other] in
        [["None", "Rival"], ["NA", "EU"], ["091620000000", "091880139139"], ["20210101", "20210102"]]
    {
        sheet("key", [wanted, other], &[&format!("serve key={wanted}")]).plan().assert_costs(50.0);
        sheet("key", [other, wanted], &[&format!("serve key!={wanted}")]).plan().assert_costs(50.0);
    }
}

#[test]
fn a_building_that_is_not_wanted_keeps_its_premises_and_one_that_is_gone_has_none() {
    let premises = |last, answers: &[&str]| {
        let plan = answered(homes(json!({"zone": "A"}), last), answers).plan();
        plan.those("status", "left_out")[0]["premises"].clone()
    };
    assert_eq!(premises(json!({"zone": "B", "premises": 12}), &["serve zone=A"]), 12);
    assert_eq!(premises(json!({"zone": "A", "premises": 12, "status": "demolished"}), &["serve zone=A"]), 0);
}

#[test]
fn a_forbidden_road_that_is_not_to_be_dug_is_still_in_the_way() {
    let motorway = line(&[[-500.0, -30.0], [500.0, -30.0]], json!({"highway": "motorway"}));
    let town = Town {
        roads: layer([line(&DIRECT, json!({"highway": "track"})), motorway]),
        sites: sites(&[[50.0, 0.0], [50.0, -60.0]]),
        tariffs: Some("class,crosses,price\nmotorway,,never\n*,,1\ndrop,yes,10"),
        ..block()
    };
    answered(town, &["dig highway!=motorway"]).plan().assert_costs(600.0);
}

#[test]
fn a_plans_sites_that_were_left_out_are_asked_about() {
    let first = homes(json!({"serve": 1}), json!({"serve": 0})).plan();
    let mut sites = Vec::new();
    first.atlas.plan(&first.answer).write_geoparquet(&mut sites).unwrap();
    assert_refused(Town { sites: sites.clone(), ..block() }, "`left_out` (1)");
    answered(Town { sites, ..block() }, &["serve status!=left_out"]).plan().assert_costs(50.0);
}

#[test]
fn a_kept_column_that_is_called_like_a_cut_one_takes_no_fee_off_the_bill() {
    let town = homes(json!({"route_metr": 5}), json!({"route_metr": 7})).whole();
    let plan =
        Town { tariffs: Some("class,price\n*,1\nconnection,900"), keep: vec!["all".into()], ..town }.plan();
    assert_eq!(plan.billed("total", "cost"), plan.cost);
}

#[test]
fn the_day_of_laying_does_not_speak_against_an_end() {
    for mut own in
        [json!({"status": "abandoned"}), json!({"retired": "2021-01-01"}), json!({"status": "disused"})]
    {
        own["installed"] = "2001-01-01".into();
        cables(&[own.clone()]).plan().assert_costs(100.0);
        cables(&[own]).whole().plan().assert_costs(100.0);
    }
}

#[test]
fn all_of_a_cell_is_its_date() {
    let town = |date: &str| Town {
        hints: Hints { as_of: "2027-01-10".parse().ok(), ..Hints::default() },
        ..cables(&[json!({"installed": date})])
    };
    for date in [
        "01.01.2026 - 31.12.2034",
        "2026-01-01;2034-01-01",
        "30-01-12",
        "10-12 Mar 34",
        "20260101000000-20341231000000",
        "01/26-12/34",
        "20260101-20341231",
        "1 Jan 26 - 3 May 34",
    ] {
        assert_refused(town(date), ASKED);
    }
    for (date, cost) in [
        ("10:12 01/02/2034", 100.0),
        ("Jan 02 10:00:00 2034", 100.0),
        ("2034-01-01 10:00:00.25+02", 100.0),
        ("2020-01-01T20:34:34.2034+05:30", 0.0),
        ("2020-01-01;2021-02-03", 0.0),
    ] {
        town(date).plan().assert_costs(cost);
    }
}

#[test]
fn a_flag_takes_the_layer_or_the_sheet_of_its_own_name() {
    let layer = |name, shape, all: &[&[Metres]]| {
        let row = |own: &&[Metres]| write::Row {
            polyline: own.iter().copied().map(degrees).collect(),
            fields: Fields::default(),
        };
        write::Layer { name, shape: Some(shape), columns: &["name"], rows: all.iter().map(row).collect() }
    };
    let layers = [
        layer("sites", Shape::Point, &[&[[50.0, 0.0]], &[DIRECT[1]]]),
        layer("exchanges", Shape::Point, &[&[DIRECT[0]]]),
        layer("cables", Shape::Line, &[&ROUND]),
        layer("existing", Shape::Line, &[&[DIRECT[0], [30.0, 0.0]]]),
    ];
    let (mut file, town) = (Vec::new(), block());
    write::geopackage(&layers.each_ref().map(|own| own as _), true, Cursor::new(&mut file)).unwrap();
    let book = workbook(&[("sites", "lat|lon\n48|9.001"), ("exchanges", "lat|lon\n48|9")]);
    for (places, cost) in [(&file, 70.0), (&book, 44.63)] {
        let [sites, exchanges, existing] = [places, places, &file].map(|own| vec![dataset(own)]);
        let imported =
            Import { sites, exchanges, existing, ..town.request() }.run(&Budget::unlimited()).unwrap();
        Solved::new(imported.file).assert_costs(cost);
    }
}

#[test]
fn a_page_of_a_servers_layer_says_so() {
    let features = [line(&DIRECT, json!({}))];
    let roads = serde_json::to_vec_pretty(
        &json!({"features": features, "properties": {"exceededTransferLimit": true}}),
    );
    assert!(Town { roads: roads.unwrap(), ..block() }.said().contains("only a part of its layer"));
}
