//! Each drop of a plan is one site's, keeps its length in later quarters, and can be named as the page names it.

use super::village::{cables, course, number, site, street, villages};
use crate::town::{Solved, Town, degrees, layer, line, point};
use gridwise_maps::Rules;
use serde_json::{Value, json};

fn town(reach: Option<f64>, sites: impl IntoIterator<Item = Value>) -> Town {
    let rules = Rules { reach, ..Rules::default() };
    Town { sites: layer(sites), rules, ..street("class,price\ndrop,1\n*,10", []) }
}

fn drops(plan: &Solved) -> Vec<(&str, f64)> {
    let all = plan.those("class", "drop").into_iter();
    let mut all =
        Vec::from_iter(all.map(|own| (own["site"].as_str().unwrap(), number(own, "metres").round())));
    all.sort_by_key(|own| own.0);
    all
}

#[test]
fn two_drops_that_meet_on_a_road_are_two_cables() {
    for source in [0, 1] {
        let first = point([100.0, 30.0], json!({"id": "a", "source": source}));
        let town = town(None, [first, site("b", [100.0, -20.0])]);
        let banned = town.plan().what_if(json!({"ban": [course(&[[0.0, 0.0], [1000.0, 0.0]].map(degrees))]}));
        for plan in [banned, town.plan(), Town { existing: Some(town.plan().geopackage), ..town }.plan()] {
            assert_eq!(drops(&plan), [("a", 30.0), ("b", 20.0)]);
        }
    }
}

#[test]
fn every_new_drop_is_found_by_its_site_and_its_line() {
    // The exchange's drop is laid only until it comes within reach.
    let exchange = point([100.0, 90.0], json!({"id": "x", "source": 1}));
    let short = town(Some(15.0), [exchange, site("b", [110.0, 50.0])]).plan();
    for plan in [short].into_iter().chain(villages(60).map(|village| village.2)) {
        for (polyline, cable) in cables(&plan).into_iter().filter(|cable| cable.1["status"] == "new") {
            let Some(site) = cable["site"].as_str() else { continue };
            let name = format!("{site}@{}", course(&polyline));
            assert_eq!(plan.what_if(json!({"force": [name]})).cost, plan.cost, "{cable}");
            plan.variant(json!({"ban": [name]})).unwrap();
        }
    }
}

#[test]
fn a_built_drop_to_a_slanting_wall_stays_whole() {
    let house = |number: i32| {
        let corners = [[0.0, 60.0], [21.0, 61.0], [20.0, 71.0], [-1.0, 70.0], [0.0, 60.0]];
        let ring = corners.map(|[east, north]| degrees([east + 101.3 * f64::from(number), north]));
        let geometry = json!({"type": "Polygon", "coordinates": [ring]});
        json!({"type": "Feature", "geometry": geometry, "properties": {"id": format!("h{number}")}})
    };
    let built = |number: i32| {
        let east = 10.5 + 101.3 * f64::from(number);
        line(&[[east, 0.0], [east, 60.45]], json!({"class": "drop"}))
    };
    let exchange = point([0.0, 0.0], json!({"id": "x", "source": 1}));
    let town = town(Some(30.0), (1..3).map(house).chain([exchange]));
    let plan = Town { existing: Some(layer((1..3).map(built))), ..town }.plan();
    assert_eq!(drops(&plan), [("h1", 60.0), ("h2", 60.0)]);
}

#[test]
fn a_site_in_reach_that_has_most_premises_owns_no_neighbours_drop() {
    let flats = point([110.0, 100.0], json!({"id": "flats", "premises": 12}));
    let town = town(Some(30.0), [flats, site("farm", [100.0, 200.0]), site("inn", [500.0, 10.0])]);
    let plan = Town { existing: Some(town.plan().geopackage), ..town }.plan();
    assert!(drops(&plan).iter().all(|drop| drop.0 == "farm"), "{:?}", drops(&plan));
    assert!(plan.those("name", "flats")[0]["served_at"].is_string());
}

#[test]
fn a_banned_drop_leaves_a_neighbours_built_one() {
    let built = |to: [f64; 2]| line(&[[0.0, 0.0], to], json!({"class": "drop"}));
    let far = [1.0, 60.0];
    for is_built in [true, false] {
        let near = point([0.0, 50.0], json!({"id": "near", "revenue": 0}));
        let town = town(None, [point([0.0, 0.0], json!({"id": "x", "source": 1})), near, site("far", far)]);
        let existing = layer([far].into_iter().chain(is_built.then_some([0.0, 50.0])).map(built));
        let plan = Town { existing: Some(existing), ..town }.plan();
        plan.assert_costs(0.0);
        plan.what_if(json!({"ban": [course(&[[0.0, 0.0], [0.0, 50.0]].map(degrees))]})).assert_costs(0.0);
    }
}

#[test]
fn a_built_drop_ends_at_the_building_whose_wall_it_touches() {
    let hall = crate::town::area([100.0, 60.0], [120.0, 80.0], json!({"id": "hall"}));
    let existing = Some(layer([line(&[[110.0, 0.0], [110.0, 59.95]], json!({"class": "drop"}))]));
    let plan = Town { existing, ..street("class,price\n*,10", [hall]) }.plan();
    assert_eq!(plan.those("class", "drop")[0]["to"], "hall");
}

#[test]
fn a_drop_that_stops_within_reach_keeps_its_site_once_it_is_built() {
    let (west, east) = ([-19.0, 24.0], [105.0, -16.0]);
    let bridge = line(&[west, [38.0, -14.0], east, [131.0, 145.0]], json!({"bridge": "yes"}));
    let roads = layer([bridge, line(&[west, [13.0, 109.0], [131.0, 145.0]], json!({}))]);
    let sites = [point(east, json!({"id": "x", "source": 1})), site("b", west)];
    let town = Town { roads, ..town(Some(70.0), sites) };
    let first = town.plan();
    let next = Town { existing: Some(first.geopackage.clone()), ..town }.plan();
    assert_eq!([drops(&first), drops(&next)], [[("x", 60.0)]; 2]);
}

#[test]
fn what_a_ban_leaves_of_a_drop_is_no_plan_by_itself() {
    let town =
        town(Some(70.0), [point([100.0, 200.0], json!({"revenue": 900})), site("near", [100.0, 20.0])]);
    let plan = Town { rules: Rules { transit: true, ..town.rules }, ..town }.plan();
    let foot = course(&[[100.0, 0.0], [100.0, 50.0]].map(degrees));
    plan.assert_costs(200.0);
    plan.what_if(json!({"ban": [foot]})).assert_costs(900.0);
}
