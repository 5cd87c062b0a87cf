//! Statuses that are easy to overlook, and flags that must settle no more than they were given for.

use crate::addresses::hints;
use crate::files::workbook_with;
use crate::saved::{DIRECT, ROUND, block, folder, kml, placemark, shape};
use crate::sheets::{assert_refused, town};
use crate::statuses::{ASKED, cables, road};
use crate::town::{Solved, Town, dataset};
use gridwise_maps::{Budget, Hints, Import};
use serde_json::{Value, json};

fn given(town: Town, columns: &[&str], built: &[&str]) -> Town {
    Town {
        hints: Hints {
            built: built.iter().map(ToString::to_string).collect(),
            dig: town.hints.dig.clone(),
            ..hints(columns)
        },
        ..town
    }
}

fn column(heading: &str, values: Value) -> Town {
    cables(&Vec::from_iter(values.as_array().unwrap().iter().map(|value| json!({heading: value}))))
}

#[test]
fn no_status_for_one_file_frees_no_planned_cable_of_another() {
    let roads = || road(json!({"resurfacing_status": "planned"})).all_roads();
    for own in [json!({"status": "planned"}), json!({"state": "planned"}), json!({"built": "no"})] {
        let both = Town { existing: cables(&[own]).existing, ..roads() };
        given(both, &["status=none"], &[]).plan().assert_costs(100.0);
    }
    let existing = Some(kml(&folder("Planned", &placemark(&shape("LineString", &DIRECT), ""))));
    assert_refused(given(Town { existing, ..roads() }, &["status=none"], &[]), "`folder`: `Planned`");
    given(column("status", json!(["planned"])), &["status=none"], &["planned"]).plan().assert_costs(0.0);
    for own in [
        json!({"name": "Future Park"}),
        json!({"status": "B7"}),
        json!({"status": "live", "repair_status": "planned"}),
    ] {
        let plan = given(cables(&[own]), &["status=none"], &[]).plan();
        plan.assert_costs(0.0);
        assert_eq!(plan.found("unknown_status").len(), 1);
    }
}

#[test]
fn a_code_for_built_is_not_the_yes_of_another_column() {
    given(cables(&[json!({"abandoned": 1}), json!({"status": 1})]), &[], &["1"]).plan().assert_costs(100.0);
    given(column("planned", json!([1])), &[], &["planned=1"]).plan().assert_costs(0.0);
}

#[test]
fn a_value_for_built_that_nothing_heeds_is_refused() {
    let with = |built| given(column("vaihe", json!(["kesken", "valmis"])), &[], &[built]);
    assert_refused(with("valmis"), "--built HEADING=VALUE");
    assert_refused(with("viahe=valmis"), "`vaihe`: `kesken`");
    assert_refused(with("vaihe=valmiss"), "`vaihe`: `kesken`");
    assert_refused(given(cables(&[json!({})]), &[], &["vaihe=valmis"]), "`vaihe=valmis` is for no cable");
    with("vaihe=valmis").plan().assert_costs(100.0);
    assert_refused(
        given(road(json!({"tila": "kesken"})), &["status=tila"], &["valmis"]),
        "--dig HEADING=VALUE",
    );
    let this_quarter = cables(&[json!({"status": 8, "id": 9})]);
    given(this_quarter, &[], &["8", "9"]).plan().assert_costs(0.0);
}

#[test]
fn codes_under_any_heading_of_a_status_are_asked_about() {
    for heading in ["status_code", "STATUS_CD", "fibre_stat", "Status 2"] {
        assert_refused(column(heading, json!([1, 8])), "--built");
        given(column(heading, json!([1, 8])), &[], &["8"]).plan().assert_costs(100.0);
    }
    column("status_dat", json!(["2020-01-01"])).plan().assert_costs(0.0);
}

#[test]
fn cable_that_is_set_apart_from_built_cable_is_asked_about() {
    assert_refused(column("type", json!(["New", "Existing"])), ASKED);
    assert_refused(column("état", json!(["en étude", "en service"])), ASKED);
    given(column("type", json!(["New", "Existing"])), &[], &["type=existing"]).plan().assert_costs(100.0);
    column("comment", json!(["48 fibres", "existing"])).plan().assert_costs(0.0);
    let [direct, round] = [&DIRECT[..], &ROUND[..2]].map(|own| placemark(&shape("LineString", own), ""));
    let beside = |name| Town {
        existing: Some(kml(&(folder(name, &direct) + &folder("Existing", &round)))),
        ..block()
    };
    assert_refused(beside("New build"), "`New build`");
    given(beside("New build"), &[], &["Existing"]).plan().assert_costs(100.0);
    beside("Leased").whole().plan().assert_costs(0.0);
    assert_refused(column("description", json!(["Planned"])), ASKED);
}

#[test]
fn one_odd_value_does_not_turn_each_no_into_a_yes() {
    for values in [json!(["N", "Y", "?"]), json!(["P", "Y"]), json!([0, 1, 2])] {
        assert_refused(column("built", values), "it is not known");
    }
    column("built", json!([0, -1])).plan().assert_costs(100.0);
    column("built", json!([-1, 0])).plan().assert_costs(0.0);
    for heading in ["constructed", "constructe", "completed"] {
        column(heading, json!([false, true])).plan().assert_costs(100.0);
    }
    for values in [json!([0, 2019]), json!(["aerial", "buried"])] {
        assert_refused(column("installed", values.clone()), ASKED);
        column("installed", values).whole().plan().assert_costs(0.0);
    }
}

#[test]
fn a_blank_id_of_an_address_repeats_none() {
    town("location_id,lat,lon\n3,48,9\n,48,9.00134\n").plan().assert_costs(100.0);
}

#[test]
fn a_workbooks_hidden_rows_are_named() {
    let rows = "lat|lon\n#48|#9\n#48|#9.00134";
    let with = |rows: &str| town(workbook_with(&[("notes", "~a"), ("sites", rows)], "", ""));
    assert!(!with(rows).said().contains("hidden"));
    let filtered = with(&rows.replace("\n#48|#9.", "\n~#48|#9."));
    assert!(filtered.said().contains("hidden, and are read too: 3"));
    filtered.plan().assert_costs(100.0);
}

#[test]
fn a_kmls_hidden_folders_are_read_and_named() {
    let cable = placemark(&shape("LineString", &DIRECT), "");
    let with = |inside: String| Town { existing: Some(kml(&folder("North", &inside))), ..block() };
    assert!(!with(format!("<visibility>1</visibility>{cable}")).said().contains("hidden"));
    let hidden = "<visibility>0</visibility>";
    for town in
        [format!("{hidden}{cable}"), cable.replace("<LineString", &format!("{hidden}<LineString"))].map(with)
    {
        assert!(town.said().contains("and are read too: `North`"), "{}", town.said());
        town.plan().assert_costs(0.0);
    }
}

/// Of two towns that are 10,000 units apart along the first heading.
fn kilometres(code: u32, headings: &str, [first, second]: [i32; 2], columns: &[&str]) -> Result<f64, String> {
    let sheet = format!("id,{headings}\na,{first},{second}\nb,{},{second}\n", first + 10_000);
    let hints = Hints { crs: Some(format!("EPSG:{code}").parse().unwrap()), ..hints(columns) };
    let import = Import { towns: Some(dataset(sheet.as_bytes())), hints, ..Import::default() };
    import.run(&Budget::unlimited()).map(|own| Solved::new(own.file).cost).map_err(|fault| fault.to_string())
}

#[test]
fn a_northing_under_x_does_not_move_the_towns() {
    for (code, east, north) in [
        (25832, 500_000, 5_540_000),
        (31467, 3_500_000, 5_540_000),
        (3006, 670_000, 6_580_000),
        (2056, 2_600_000, 1_200_000),
        (21781, 600_000, 200_000),
        (2154, 650_000, 6_860_000),
        (2180, 640_000, 490_000),
    ] {
        let fault = kilometres(code, "X,Y", [north, east], &[]).expect_err(&code.to_string());
        assert!(fault.contains("--column x=y --column y=x"), "{code}: {fault}");
        let plain = kilometres(code, "X,Y", [east, north], &[]);
        // In Poland both readings lie in the country, and the system's own X is the northing.
        assert_eq!(plain.is_err(), code == 2180, "{code}: {plain:?}");
        for sure in [
            kilometres(code, "X,Y", [north, east], &["x=Y", "y=X"]),
            kilometres(code, "X,Y", [east, north], &["x=X"]),
            kilometres(code, "easting,northing", [east, north], &[]),
        ] {
            assert!((sure.unwrap() - 10.0).abs() < 0.1, "{code}");
        }
    }
}

#[test]
fn an_easting_under_x_is_not_asked_about() {
    for (code, at) in [
        (3857, [10_000, 6_700_000]),
        (3395, [10_000, 6_700_000]),
        (27700, [400_000, 300_000]),
        (32631, [540_000, 720_000]),
        (5070, [2_000_000, 1_700_000]),
        (3035, [4_300_000, 3_000_000]),
        (2263, [990_000, 200_000]),
    ] {
        kilometres(code, "x,y", at, &[]).unwrap();
    }
}
