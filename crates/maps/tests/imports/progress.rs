//! A plan comes back in the next quarter, with what its planner has noted of the works.

use crate::town::{Solved, Town, area, layer, line, lines, point};
use gridwise_maps::plan::Detail;
use gridwise_maps::{Renames, Rules};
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
        ("build_status", [json!("built"), json!("planned")]),
        ("build_status", [json!("built"), json!("under construction")]),
    ] {
        noted(street(TARIFFS), column, values).plan().assert_costs(REST);
    }
    let mut town = noted(street(TARIFFS), "works", [json!("complete"), json!("pending")]);
    town.plan().assert_costs(0.0);
    town.hints.columns = Renames::parse(&["status=works".to_owned()]).unwrap();
    town.plan().assert_costs(REST);
    // Built cable beyond a gap connects nobody.
    let town = street("class,price\nconnection,150\n*,10\n");
    noted(town, "built", [json!("no"), json!("yes")]).plan().assert_costs(2000.0 + 300.0);
}

/// With its own plan, unedited, whose road has this attribute and whose drop has not.
fn on_a_road_that_is(flag: &str) -> Town {
    let town = Town {
        roads: layer([line(&[[0.0, 0.0], [500.0, 0.0]], json!({flag: "yes"}))]),
        sites: layer([point([0.0, 0.0], json!({"source": 1})), point([500.0, 20.0], json!({}))]),
        ..street(TARIFFS)
    };
    let plan = Solved::in_detail(town.plan().file, Detail::new(true, None, None).unwrap()).map;
    Town { existing: Some(plan.to_string().into()), ..town }
}

#[test]
fn a_roads_own_flag_is_no_note_of_progress() {
    on_a_road_that_is("active").plan().assert_costs(0.0);
    on_a_road_that_is("existing").plan().assert_costs(0.0);
    let again = on_a_road_that_is("built").plan().cost;
    known::fails("a-note-of-progress-is-told-by-its-heading", "paid twice", || {
        assert!(again < 1.0, "paid twice: {again}");
    });
}

#[test]
fn a_note_of_progress_counts_under_a_heading_that_roads_have() {
    let rest = noted(street(TARIFFS), "lifecycle", [json!("built"), json!("planned")]).plan().cost;
    known::fails("a-note-of-progress-is-told-by-its-heading", "free", || assert!(rest > 1.0, "free"));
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
    assert!(town.fault().contains("`status` is `new`"));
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
    let sites = [("x", [0.0, 200.0]), ("a", [5.0, 100.0]), ("b", [150.0, 0.0])];
    let town = Town {
        sites: layer(sites.map(|(id, at)| point(at, json!({"id": id, "source": id == "x"})))),
        rules: Rules { reach: Some(20.0), ..Rules::default() },
        ..street("class,price\ndrop,90\n*,50\n")
    };
    let whole = Solved::in_detail(town.plan().file, Detail::new(false, None, Some("9000")).unwrap());
    let first =
        whole.map["features"].as_array().unwrap().iter().filter(|own| own["properties"]["phase"] == 1);
    let rest = Town { existing: Some(layer(first.cloned())), ..town }.plan().cost;
    let (paid, all) = (whole.billed("phase 1", "cost"), whole.cost);
    known::fails("half-an-exchanges-drop-is-dug-twice", "dug twice", || {
        assert!(paid + rest < all + 2.0, "dug twice: {paid} and {rest}, for {all}");
    });
}
