//! A plan's layers, and last quarter's plan on this quarter's roads.

use crate::town::{Metres, Solved, Town, layer, line, point, sites};
use gridwise_maps::gis::Source;
use gridwise_maps::plan::{Comparison, Detail, Drawing};
use gridwise_maps::{Budget, Rules};
use serde_json::{Value, json};
use steiner::format::start;
use steiner::{Instance, Settings};

const OLD_SITES: [Metres; 3] = [[0.0, -20.0], [600.0, -20.0], [320.0, 400.0]];
const NEW_SITE: Metres = [900.0, -20.0];

/// A high street in three features, and a lane off it. A new survey has them `shift` metres off, and cut elsewhere.
fn roads(shift: f64) -> Vec<u8> {
    let street = |from: f64, to: f64, id| {
        line(&[[from, shift], [to, shift]], json!({"highway": "street", "name": "High Street", "ref": id}))
    };
    let (cut, lane) = (100.0 + 30.0 * shift, [[300.0 + shift, shift], [300.0 + shift, 500.0]]);
    let lane = line(&lane, json!({"highway": "lane", "cost": "high"}));
    layer([street(-50.0, cut, 1), street(cut, 700.0, 2), street(700.0, 1000.0, 3), lane])
}

fn last_quarter() -> Town {
    let rules = Rules { drops: 1, ..Rules::default() };
    Town { roads: roads(0.0), sites: sites(&OLD_SITES), rules, ..Town::default() }.whole()
}

fn this_quarter(shift: f64) -> Town {
    Town { roads: roads(shift), sites: sites(&[&OLD_SITES[..], &[NEW_SITE]].concat()), ..last_quarter() }
}

fn near(value: &Value, expected: f64, slack: f64) -> bool {
    (value.as_f64().unwrap() - expected).abs() <= slack
}

#[test]
fn runs_are_merged_between_branch_points_and_keep_their_roads_attributes() {
    let plan = Town { keep: vec!["all".into()], ..last_quarter() }.plan();
    assert_eq!([plan.those("kind", "cable").len(), plan.those("kind", "site").len()], [6, 3]);
    let street = plan.those("name", "High Street");
    assert_eq!([&street[0]["ref"], &street[1]["ref"]], [&json!("2;1"), &json!(2)]);
    let full = Solved::in_detail(plan.file.clone(), Detail::new(true, None, None).unwrap());
    assert_eq!(
        [&plan, &full].map(|plan| &plan.those("class", "lane")[0]["road_cost"]),
        [&Value::Null, &json!("high")]
    );
    let bill = plan.map["bill"].as_array().unwrap();
    assert!((plan.billed("per site served", "cost") - 1060.0 / 3.0).abs() < 0.1);
    for (item, (class, metres)) in
        bill.iter().zip([("drop", 60.0), ("lane", 400.0), ("street", 600.0), ("total", 1060.0)])
    {
        assert!(
            item["class"] == class && near(&item["metres"], metres, 0.1) && near(&item["cost"], metres, 0.1)
        );
    }
}

#[test]
fn last_quarters_plan_is_existing_cable_even_if_the_roads_have_moved() {
    let old = last_quarter().plan();
    for (shift, existing) in [(0.0, &old.geojson), (0.0, &old.geopackage), (2.0, &old.geopackage)] {
        let plan = Town { existing: Some(existing.clone()), ..this_quarter(shift) }.plan();
        plan.assert_costs(320.0 + 2.0 * shift);
        let metres =
            plan.those("status", "existing").into_iter().map(|cable| cable["metres"].as_f64().unwrap());
        assert!((metres.sum::<f64>() - 1060.0).abs() < 0.2);
        assert_eq!([plan.found("unreadable").len(), plan.found("joined").len()], [0, 1]);
    }
}

fn cost_of_start(old: &Solved, new: &Solved) -> f64 {
    let start = new.atlas.start_along(&old.drawing()).unwrap();
    let instance = Instance::parse(&[&start, new.file.as_bytes()].concat(), Settings::default()).unwrap();
    let edges = instance.stated_edges_of_start().unwrap();
    instance.total(&edges).to_string().parse().unwrap()
}

#[test]
fn last_quarters_plan_is_a_start_even_if_the_roads_have_moved() {
    // It keeps to a detour that nobody would choose now, so it is not merely an optimum found afresh.
    let detour = [[0.0, 0.0], [0.0, 300.0], [600.0, 300.0], [600.0, 0.0]];
    let road = |polyline: &[Metres], shift| {
        line(&Vec::from_iter(polyline.iter().map(|at| [at[0] + shift, at[1] + shift])), json!({}))
    };
    let rules = Rules { transit: true, ..last_quarter().rules };
    let town = |roads| Town { roads, sites: sites(&[[-20.0, 0.0], [620.0, 0.0]]), rules, ..Town::default() };
    let old = town(layer([road(&detour, 0.0)])).plan();
    let new = town(layer([
        road(&[detour[0], [300.0, 0.0]], 2.0),
        road(&[[300.0, 0.0], detour[3]], 2.0),
        road(&detour[..3], 2.0),
        road(&detour[2..], 2.0),
    ]))
    .plan();
    let start = cost_of_start(&old, &new);
    assert!(new.cost < 650.0 && (start - old.cost).abs() < 1.0, "{start}");
}

#[test]
fn a_start_leaves_unserved_what_its_plan_did() {
    let poor = point(NEW_SITE, json!({"revenue": 10}));
    let sites = layer(OLD_SITES.map(|at| point(at, json!({}))).into_iter().chain([poor]));
    let plan =
        Town { sites, rules: Rules { reach: Some(50.0), ..Rules::default() }, ..last_quarter() }.plan();
    assert_eq!(plan.those("status", "does_not_pay").len(), 1);
    plan.assert_costs(cost_of_start(&plan, &plan));
}

#[test]
fn a_comparison_shows_what_was_added_and_not_what_was_surveyed_anew() {
    let (old, new) = (last_quarter().plan().drawing(), this_quarter(2.0).plan().drawing());
    for (a, b, [more, less]) in [(&old, &new, ["added", "dropped"]), (&new, &old, ["dropped", "added"])] {
        let summary = json!(Comparison::new(a, b, &Budget::unlimited()).unwrap().summary());
        assert!(near(&summary["total"][format!("{more}_metres")], 322.0, 10.0), "{summary}");
        assert!(near(&summary["total"][format!("{less}_metres")], 0.0, 5.0), "{summary}");
        assert_eq!(summary[format!("{more}_sites")], json!(["4"]));
    }
}

#[test]
fn a_plan_of_a_file_that_the_last_release_imported_still_opens() {
    let plan = Solved::new(include_str!("imported-by-0.2.stp").into());
    let statuses = Vec::from_iter(plan.those("kind", "site").into_iter().map(|site| &site["status"]));
    assert_eq!(statuses, ["served", "served", "does_not_pay"]);
    assert_eq!(
        [plan.billed("revenue won", "revenue"), plan.billed("revenue forgone", "revenue")],
        [500.0, 7.0]
    );
    plan.assert_costs(plan.billed("total", "cost") + 7.0);
    assert!(plan.variant(json!({"reach": 9})).err().unwrap().contains("import it again"));
}

fn summary([a, b]: [&Solved; 2], file: fn(&Solved) -> &[u8]) -> Value {
    let read = |plan| {
        Drawing::read(&Source { name: "plan", bytes: file(plan) }.into(), &Budget::unlimited()).unwrap()
    };
    json!(Comparison::new(&read(a), &read(b), &Budget::unlimited()).unwrap().summary())
}

#[test]
fn sites_are_matched_by_place_whatever_their_rows_and_attributes() {
    let plan = |places: &[Metres]| {
        let sites = layer(places.iter().map(|&at| point(at, json!({"cost": "high"}))));
        Town { sites, ..last_quarter() }.plan()
    };
    let (old, new) = (plan(&OLD_SITES), plan(&[OLD_SITES[1], OLD_SITES[2], NEW_SITE]));
    for summary in
        [summary([&old, &new], |plan| &plan.geojson), summary([&old, &new], |plan| &plan.geopackage)]
    {
        assert_eq!([&summary["added_sites"], &summary["dropped_sites"]], [&json!(["3"]), &json!(["1"])]);
    }
}

#[test]
fn a_straight_cable_is_kept_for_as_long_as_it_is_within_three_metres() {
    let [old, new] = [0.0, 4.0].map(|north| {
        let roads = layer([line(&[[0.0, 0.0], [1000.0, north]], json!({"class": "street"}))]);
        Town { roads, sites: sites(&[[0.0, 0.0], [1000.0, north]]), ..Town::default() }.plan()
    });
    let total = &summary([&old, &new], |plan| &plan.geojson)["total"];
    assert!(
        near(&total["added_metres"], 250.0, 5.0) && near(&total["dropped_metres"], 250.0, 5.0),
        "{total}"
    );
}

#[test]
fn a_plan_starts_its_own_instance_with_its_very_tree() {
    // One spot is within reach of both, so there is no cable to match by place.
    let (sites, rules) =
        (sites(&[[0.0, -20.0], [10.0, -20.0]]), Rules { reach: Some(30.0), ..Rules::default() });
    let plan = Town { sites, rules, ..last_quarter() }.plan();
    assert!(plan.those("kind", "cable").is_empty() && plan.answer.edges.as_ref().unwrap().len() == 2);
    let ends = plan.answer.edges.iter().flatten().map(|&(from, to, _)| [from, to]);
    assert_eq!(plan.atlas.start_along(&plan.drawing()).unwrap(), start::write(ends));
}

#[test]
fn no_part_of_a_name_is_a_formula_wherever_a_spreadsheet_splits_it() {
    let roads = layer([line(&[[0.0, 0.0], [99.0, 0.0]], json!({"name": "=A;=B;\"+C\t@D\n-E", "layer": -1}))]);
    let (plan, mut csv) =
        (Town { roads, sites: sites(&[[0.0, 0.0], [99.0, 0.0]]), ..Town::default() }.plan(), Vec::new());
    plan.atlas.plan(&plan.answer).write_csv(&mut csv).unwrap();
    let csv = String::from_utf8(csv).unwrap();
    assert!(csv.contains("'=A;'=B;'\"\"+C\t'@D\n'-E") && csv.contains(",-1"), "{csv}");
}
