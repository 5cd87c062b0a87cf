//! A plan comes back in the next quarter, with what its planner has noted of the works.

use crate::town::{Solved, Town, area, layer, line, lines, point};
use gridwise_maps::plan::Detail;
use gridwise_maps::{Hints, Renames, Rules};
use serde_json::{Value, json};

const TARIFFS: &str = "class,price\nconnection,150\ndrop,90\n*,10\n";
/// The cable from `a` to `b`, and the connection there.
const REST: f64 = 3000.0 + 150.0;

fn street(tariffs: &'static str) -> Town {
    let sites = [("x", 0.0), ("a", 200.0), ("b", 500.0)];
    Town {
        roads: lines(&[&[[0.0, 0.0], [500.0, 0.0]]]),
        sites: layer(sites.map(|(id, east)| point([east, 0.0], json!({"id": id, "source": id == "x"})))),
        tariffs: Some(tariffs),
        hints: Hints { as_of: "2027-06-15".parse().ok(), ..Hints::default() },
        ..Town::default()
    }
}

/// With its own plan, in which the cable to `a` and the one to `b` have these values.
fn noted(town: Town, column: &str, values: [Value; 2]) -> Town {
    let mut plan = town.plan().map;
    for own in plan["features"].as_array_mut().unwrap().iter_mut().map(|own| &mut own["properties"]) {
        if own["kind"] == "cable" {
            own[column] = values[usize::from(own["to"] == "b")].clone();
        }
    }
    Town { existing: Some(plan.to_string().into()), ..town }
}

#[test]
fn cable_that_is_noted_as_unbuilt_is_still_to_pay_with_its_connections() {
    for (column, values) in [
        ("status", [json!("new"), json!("planned")]),
        ("status", [json!("built"), json!("planned")]),
        ("built", [json!("yes"), json!("no")]),
        ("built", [json!(1), json!(null)]),
        ("built", [json!("x"), json!(null)]),
        ("built", [json!("2026-03-01"), json!(null)]),
        ("install_date", [json!("1/3/2026"), json!("")]),
        ("lifecycle", [json!("built"), json!("planned")]),
        ("planned", [json!(null), json!("yes")]),
        ("active", [json!("yes"), json!("no")]),
        ("build_status", [json!("built"), json!("planned")]),
        ("build_status", [json!("built"), json!("under construction")]),
    ] {
        noted(street(TARIFFS), column, values).plan().assert_costs(REST);
    }
    let mut town = noted(street(TARIFFS), "works", [json!("complete"), json!("planned")]);
    assert!(town.fault().contains("`works`: `planned` (0.30 km)"));
    town.hints.columns = Renames::parse(&["status=works".to_owned()]).unwrap();
    town.plan().assert_costs(REST);
    // Built cable beyond a gap connects nobody.
    let town = street("class,price\nconnection,150\n*,10\n");
    noted(town, "built", [json!("no"), json!("yes")]).plan().assert_costs(2000.0 + 300.0);
}

/// A street whose road has these attributes.
fn flagged(attributes: Value) -> Town {
    Town { roads: layer([line(&[[0.0, 0.0], [500.0, 0.0]], attributes)]), ..street(TARIFFS) }.all_roads()
}

fn in_full(town: &Town) -> Value {
    Solved::in_detail(town.plan().file, Detail::new(true, None, None).unwrap()).map
}

fn edited(mut plan: Value, edit: impl Fn(&mut Value)) -> Option<Vec<u8>> {
    let all = plan["features"].as_array_mut().unwrap().iter_mut().map(|own| &mut own["properties"]);
    all.filter(|own| own["kind"] == "cable").for_each(edit);
    Some(plan.to_string().into())
}

#[test]
fn a_roads_own_flag_is_no_note_of_progress() {
    for (name, value) in [
        ("active", "yes"),
        ("built", "yes"),
        ("built", "no"),
        ("complete", "Y"),
        ("resurfacing_status", "planned"),
        ("cycleway", "proposed"),
    ] {
        let sites = layer([point([0.0, 0.0], json!({"source": 1})), point([500.0, 20.0], json!({}))]);
        let mut town = Town { sites, ..flagged(json!({name: value})) };
        town.hints.columns = Renames::parse(&["status=none".to_owned()]).unwrap();
        let existing = edited(in_full(&town), |_| {});
        // The roads may since have lost the column.
        Town { existing, sites: town.sites, ..street(TARIFFS) }.plan().assert_costs(0.0);
    }
}

#[test]
fn a_note_of_progress_counts_under_a_heading_that_roads_have() {
    for (name, built, unbuilt) in [("built", "yes", ""), ("lifecycle", "built", "planned")] {
        let town = flagged(json!({name: built}));
        for plan in [in_full(&town), town.plan().map] {
            let existing =
                edited(plan, |own| own[name] = json!(if own["to"] == "b" { unbuilt } else { built }));
            Town { existing, ..town.clone() }.plan().assert_costs(REST);
        }
    }
}

#[test]
fn only_a_date_counts_as_a_yes() {
    for date in
        ["2026", "20260301", "1.3.26", "03/2026", "2026-03-01T09:30:00.000Z", "1-Mar-26", "March 1, 2026"]
    {
        noted(street(TARIFFS), "built", [json!(date), json!(null)]).plan().assert_costs(REST);
    }
    for no in ["0.0000", "0000-00-00", "1899-12-30", "planned 2027"] {
        noted(street(TARIFFS), "built", [json!("2026-03-01"), json!(no)]).plan().assert_costs(REST);
    }
    for doubt in ["no, due 2027", "Q3 2027", "2027", "06/07/2027", "33.33"] {
        let fault = noted(street(TARIFFS), "built", [json!("2026-03-01"), json!(doubt)]).fault();
        assert!(fault.contains(&format!("`built`: `{doubt}`")), "{fault}");
    }
}

#[test]
fn a_date_that_is_yet_to_come_makes_no_cable_free() {
    for later in ["2098-03-01", "2027-06-16", "16.6.2027", "Jul 2027", "2028", "20270616"] {
        let mut town = noted(street(TARIFFS), "install_date", [json!("2026-03-01"), json!(later)]);
        town.plan().assert_costs(REST);
        town.hints.as_of = "2099-01-01".parse().ok();
        town.plan().assert_costs(0.0);
    }
    let mut town = noted(street(TARIFFS), "built", [json!("2001-03-01"), json!("2098-03-01")]);
    town.hints.as_of = None;
    town.plan().assert_costs(REST);
}

#[test]
fn a_note_counts_beside_a_roads_column_that_begins_alike() {
    for (of_road, name) in [("installed_by", "installed"), ("build_date_source", "build_date")] {
        let town = flagged(json!({of_road: "city"}));
        let existing = edited(in_full(&town), |own| own[name] = json!(own["to"] != "b"));
        Town { existing, ..town }.plan().assert_costs(REST);
    }
}

#[test]
fn a_column_that_is_named_for_the_roads_is_a_note_only_if_it_was_written_over() {
    let mut town = flagged(json!({"works": "in progress"}));
    town.hints.columns = Renames::parse(&["status=works".to_owned()]).unwrap();
    Town { existing: edited(in_full(&town), |_| {}), ..town.clone() }.plan().assert_costs(0.0);
    let note = |own: &mut Value| own["works"] = json!(if own["to"] == "b" { "in progress" } else { "built" });
    Town { existing: edited(in_full(&town), note), ..town }.plan().assert_costs(REST);
}

#[test]
fn a_status_that_was_rubbed_out_is_asked_about() {
    let mut town = noted(street(TARIFFS), "status", [json!("built"), json!("")]);
    assert!(town.fault().contains("`(empty)`"));
    town.hints.built = vec!["built".into()];
    town.plan().assert_costs(REST);
    noted(street(TARIFFS), "status", [json!(null), json!(null)]).plan().assert_costs(0.0);
}

/// 0.4 wrote it from such files, with `--all-attributes`.
#[test]
fn the_roads_say_which_columns_of_an_older_plan_are_theirs() {
    let roads = |head: &str, first: &str, second: &str| {
        format!(
            "wkt,highway{head}\n\"LINESTRING(9 48,9.004 48)\",road{first}\n\"LINESTRING(9.004 48,9.004 48.003)\",road{second}\n"
        )
    };
    let plan: Value = serde_json::from_str(include_str!("flagged-0.4.geojson")).unwrap();
    let mut town = Town {
        roads: roads(",built,complete,resurfacing_status", ",yes,Y,planned", ",,Y,").into(),
        sites: "id,lat,lon,source\nx,48,9,1\na,48.0002,9.002,0\nb,48.003,9.0043,0\n".into(),
        existing: edited(plan.clone(), |_| {}),
        ..street(TARIFFS)
    }
    .all_roads();
    town.plan().assert_costs(0.0);

    let all = plan["features"].as_array().unwrap().iter().map(|own| &own["properties"]);
    let drop = all.filter(|own| own["to"] == "b").map(|own| own["cost"].as_f64().unwrap()).sum::<f64>();
    let note = |own: &mut Value| own["built"] = json!(own["to"] != "b");
    Town { existing: edited(plan.clone(), note), ..town.clone() }.plan().assert_costs(drop + 150.0);

    // A new survey may say otherwise of what is no status.
    let surveyed = |own: &mut Value| {
        if own["class"] != "drop" {
            own["surface"] = json!(if own["from"] == "x" { "pavé" } else { "béton" });
            own["cycleway"] = json!("proposed");
        }
    };
    let (head, now) = (",built,complete,resurfacing_status,surface,cycleway", ",enrobé,lane");
    let anew = roads(head, &format!(",yes,Y,planned{now}"), &format!(",,Y,{now}"));
    Town { roads: anew.into(), existing: edited(plan, surveyed), ..town.clone() }.plan().assert_costs(0.0);

    town.roads = roads("", "", "").into();
    assert!(town.fault().contains("--column status=none"));
    town.hints.columns = Renames::parse(&["status=none".to_owned()]).unwrap();
    town.plan().assert_costs(0.0);
}

#[test]
fn a_plan_and_a_layer_that_were_merged_keep_their_own_statuses() {
    for (column, values, of_duct, cost) in [
        ("built", [json!("yes"), json!("yes")], json!({}), 150.0),
        ("status", [json!("new"), json!("planned")], json!({"built": "yes"}), REST + 150.0),
    ] {
        let mut town = noted(street(TARIFFS), column, values);
        let mut merged: Value = serde_json::from_slice(town.existing.as_ref().unwrap()).unwrap();
        merged["features"].as_array_mut().unwrap().push(line(&[[500.0, 0.0], [900.0, 0.0]], of_duct));
        town.existing = Some(merged.to_string().into());
        town.roads = lines(&[&[[0.0, 0.0], [500.0, 0.0], [900.0, 0.0]]]);
        let sites = [("x", 0.0), ("a", 200.0), ("b", 500.0), ("c", 900.0)];
        town.sites =
            layer(sites.map(|(id, east)| point([east, 0.0], json!({"id": id, "source": id == "x"}))));
        town.plan().assert_costs(cost);
    }
}

#[test]
fn a_plan_that_is_marked_as_built_is_still_a_plan() {
    let built = || [json!("built"), json!("built")];
    noted(street(TARIFFS), "status", built()).plan().assert_costs(0.0);
    let with_rent = street("class,price\nexisting,2\n*,10\n");
    assert!(noted(with_rent, "status", built()).fault().contains("own_trench"));

    let mut town = noted(street(TARIFFS), "status", [json!("built"), json!("new")]);
    assert!(town.fault().contains("`status`: `new` (0.30 km)"));
    town.hints.built = vec!["built".into()];
    town.plan().assert_costs(REST);
}

#[test]
fn a_built_drop_serves_a_wide_building_that_has_a_road_within_reach() {
    let town = Town {
        roads: lines(&[&[[0.0, 0.0], [300.0, 0.0], [300.0, 100.0], [0.0, 100.0]]]),
        sites: layer([
            point([0.0, 0.0], json!({"source": 1})),
            area([-50.0, 50.0], [50.0, 150.0], json!({})),
        ]),
        existing: Some(layer([line(&[[0.0, 0.0], [0.0, 50.0]], json!({"class": "drop"}))])),
        rules: Rules { reach: Some(20.0), ..Rules::default() },
        ..Town::default()
    };
    town.plan().assert_costs(0.0);
}

#[test]
fn the_next_quarter_goes_on_from_half_of_an_exchanges_drop() {
    let sites = [("x", [0.0, 200.0]), ("a", [5.0, 150.0]), ("b", [-5.0, 80.0]), ("c", [150.0, 0.0])];
    let town = Town {
        sites: layer(sites.map(|(id, at)| point(at, json!({"id": id, "source": id == "x"})))),
        rules: Rules { reach: Some(20.0), ..Rules::default() },
        ..street("class,price\ndrop,90\n*,50\n")
    };
    let cables = |plan: &Solved| {
        let all = plan.map["features"].as_array().unwrap().iter();
        Vec::from_iter(all.filter(|own| own["properties"]["status"] == "new").cloned())
    };
    let cost = |own: &Value| own["properties"]["cost"].as_f64().unwrap();
    let whole = town.plan();
    let all = cables(&whole);
    assert_eq!(all.len(), 4);
    // Whichever parts of it are built.
    for set in 1..16 {
        let built = Vec::from_iter((0..4).filter(|part| set >> part & 1 == 1).map(|part| all[part].clone()));
        let rest = whole.cost - built.iter().map(cost).sum::<f64>();
        let town = Town { existing: Some(layer(built)), ..town.clone() };
        let next = town.plan();
        assert!((next.cost - rest).abs() < 2.0, "parts {set:b}: {} for {rest}", next.cost);
        let trunk =
            if set >> all.iter().position(|own| own["properties"]["class"] != "drop").unwrap() & 1 == 0 {
                130.0
            } else {
                0.0
            };
        assert!(
            (next.what_if(json!({"tariff": ["*=51"]})).cost - next.cost - trunk).abs() < 1.0,
            "parts {set:b}"
        );
        for more in cables(&next) {
            let rest = rest - cost(&more);
            let last = Town { more_existing: Some(layer([more])), ..town.clone() }.plan().cost;
            assert!((last - rest).abs() < 3.0, "parts {set:b}, and one more: {last} for {rest}");
        }
    }
}

#[test]
fn a_built_part_of_a_drop_may_begin_under_a_building() {
    let sites = [("x", [0.0, 200.0]), ("a", [0.0, 80.0]), ("c", [150.0, 0.0])];
    let sites = sites.map(|(id, at)| point(at, json!({"id": id, "source": id == "x"})));
    let town = Town {
        sites: layer(sites.into_iter().chain([area([-4.0, 96.0], [4.0, 104.0], json!({"id": "hall"}))])),
        rules: Rules { reach: Some(20.0), ..Rules::default() },
        ..street("class,price\ndrop,90\n*,50\n")
    };
    let whole = town.plan();
    for part in
        whole.map["features"].as_array().unwrap().iter().filter(|own| own["properties"]["status"] == "new")
    {
        let rest = whole.cost - part["properties"]["cost"].as_f64().unwrap();
        let next = Town { existing: Some(layer([part.clone()])), ..town.clone() }.plan().cost;
        assert!(next < rest + 2.0, "{next} for {rest}, with {part}");
    }
}
