//! A plan knows that it is a tree. What it says of that is worked out anew from its rows.

use crate::bills::{street, towns};
use crate::town::{Solved, Town, area, dataset, layer, line, lines, point};
use gridwise_maps::plan::{Detail, Drawing};
use gridwise_maps::{Budget, Rules};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};
use std::collections::HashMap;
use steiner::format::Amount;

pub const TARIFFS: &str = "class,bridge,price\n*,yes,250\nlane,,35.5\ndrop,,30\nexisting,,2\n*,,50\n";
const WITH_FEES: &str = "class,bridge,price\n*,yes,250\ndrop,,30\nconnection,,400\npremise,,12.5\n*,,50\n";

/// A grid of streets with some bridges, and points, flats and buildings on them and between them.
pub fn random_town(seed: u64, sites: usize) -> Town {
    let dice = &mut Pcg64Mcg::seed_from_u64(seed);
    let mut roads = Vec::new();
    for (one, other) in
        (0..4).flat_map(|one| (0..3).map(move |other| (100.0 * one as f64, 100.0 * other as f64)))
    {
        for ends in [[[one, other], [one, other + 100.0]], [[other, one], [other + 100.0, one]]] {
            let (class, bridge) = (["lane", "street"][dice.random_range(0..2)], dice.random_bool(0.1));
            roads.push(line(&ends, json!({"highway": class, "bridge": bridge.then_some("yes")})));
        }
    }
    let (exchanges, has_revenues, mut at) = (dice.random_range(0..3), dice.random_bool(0.5), [0.0; 2]);
    let site = |number: usize| {
        if number <= exchanges || dice.random_bool(0.85) {
            at = [0; 2].map(|_| 10.0 * f64::from(dice.random_range(0..30)));
        }
        let revenue = (has_revenues && number > exchanges).then(|| dice.random_range(0..9000));
        let premises = [0, 1, 1, 2, 7][dice.random_range(0..5)];
        let terms = json!({"id": format!("s{number}"), "source": number < exchanges, "revenue": revenue, "premises": premises});
        if dice.random_bool(0.2) {
            area(at.map(|at| at + 2.0), at.map(|at| at + 8.0), terms)
        } else {
            point(at, terms)
        }
    };
    let sites = layer((0..sites).map(site));
    let rules = Rules {
        reach: dice.random_bool(0.3).then_some(25.0),
        transit: dice.random_bool(0.3),
        ..Rules::default()
    };
    let existing = dice.random_bool(0.3).then(|| lines(&[&[[0.0, 100.0], [300.0, 100.0]]]));
    let tariffs = Some(if dice.random_bool(0.4) { WITH_FEES } else { TARIFFS });
    Town { roads: layer(roads), sites, tariffs, existing, rules, ..Town::default().all_roads() }
}

fn number(row: &Value, name: &str) -> f64 {
    row[name].as_f64().unwrap_or(0.0)
}

fn exactly<'a>(rows: impl IntoIterator<Item = &'a Value>, name: &str) -> Amount {
    Vec::from_iter(rows.into_iter().filter_map(|row| Amount::parse(&row[name].to_string()))).iter().sum()
}

fn bill(plan: &Solved) -> &Vec<Value> {
    plan.map["bill"].as_array().unwrap()
}

fn total(plan: &Solved) -> Amount {
    exactly(bill(plan).iter().filter(|row| row["class"] == "total"), "cost")
}

/// The cables from a site back to its exchange.
fn route<'a>(plan: &'a Solved, site: &Value) -> Vec<&'a Value> {
    let feeding: HashMap<_, _> =
        plan.those("kind", "cable").into_iter().map(|cable| (&cable["to"], cable)).collect();
    assert_eq!(feeding.len(), plan.those("kind", "cable").len());
    let first = feeding.get(site.get("served_at").unwrap_or(&site["site"])).copied();
    std::iter::successors(first, |cable| feeding.get(&cable["from"]).copied()).collect()
}

#[test]
fn each_share_is_that_of_the_cables_on_its_route_and_they_add_up_to_the_bill() {
    for seed in 0..60 {
        let plan = random_town(seed, 12).plan();
        let (served, mut beyond) = (plan.those("status", "served"), HashMap::new());
        assert_eq!(exactly(served.iter().copied(), "cost_share"), total(&plan), "seed {seed}");
        plan.assert_costs(plan.billed("total", "cost") + plan.billed("revenue forgone", "revenue"));
        for site in &served {
            let (route, premises) = (route(&plan, site), number(site, "premises"));
            route.iter().for_each(|cable| *beyond.entry(&cable["to"]).or_insert(0.0) += premises);
            let metres: f64 = route.iter().map(|cable| number(cable, "metres")).sum();
            assert!((metres - number(site, "route_metres")).abs() < 0.2, "seed {seed}: {site}");
            assert!(route.iter().all(|cable| cable["exchange"] == site["exchange"]), "seed {seed}: {site}");
            let start = route.last().map(|cable| &cable["from"]).filter(|_| !site["exchange"].is_null());
            assert!(start.is_none_or(|start| *start == site["exchange"]), "seed {seed}: {site}");
            let share =
                route.iter().map(|cable| number(cable, "cost") * premises / number(cable, "premises_beyond"));
            let error = share.sum::<f64>() + number(site, "connection_cost") - number(site, "cost_share");
            assert!(premises == 0.0 || error.abs() < 0.011, "seed {seed}: {site} is off by {error}");
        }
        for cable in plan.those("kind", "cable") {
            assert_eq!(number(cable, "premises_beyond"), beyond[&cable["to"]], "seed {seed}: {cable}");
            assert_eq!(cable["class"] == "drop", cable["site"].is_string(), "seed {seed}: {cable}");
        }
    }
}

#[test]
fn each_row_of_the_bill_is_metres_times_its_rate_and_the_exchanges_add_up_too() {
    for seed in 0..30 {
        let plan = random_town(seed, 12).plan();
        let items = || bill(&plan).iter().filter(|row| row["status"].is_string());
        assert_eq!(exactly(items(), "cost"), total(&plan), "seed {seed}");
        for item in items().filter(|item| item["class"] != "connection") {
            let (rate, rounding) = (number(item, "rate"), number(item, "rounding"));
            assert!((number(item, "metres") * rate + rounding - number(item, "cost")).abs() < 1e-6, "{item}");
            assert!(rounding.abs() <= 0.05 * rate, "seed {seed}: {item}");
            assert_eq!(item["structure"] == "bridge" && item["tariff_row"] == 2, rate == 250.0, "{item}");
        }
        for row in bill(&plan) {
            let Some(id) = row["class"].as_str().unwrap().strip_prefix("exchange ") else { continue };
            assert_eq!(
                exactly([row], "cost"),
                exactly(plan.those("exchange", id), "cost_share"),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn between_towns_cables_lead_away_from_the_exchange_and_all_bear_a_forced_ring() {
    let rows = "id,lat,lon,source,premises,serve\na,48,9.1,,3,1\nx,48,9,1,,1\nb,48,9.2,,1,1\nj,48.1,9,,,0\n";
    let plan = towns(rows, "from,to,cost\na,x,100\nb,a,10\nj,x,8\nb,x,400\n");
    let shares = |plan: &Solved| {
        json!(Vec::from_iter(plan.those("kind", "town").iter().map(|town| &town["cost_share"])))
    };
    assert_eq!(shares(&plan), json!([75, 0, 35, null]));
    let trunk = plan.those("to", "a")[0];
    assert_eq!(
        [&trunk["from"], &trunk["exchange"], &trunk["premises_beyond"]],
        [&json!("x"), &json!("x"), &json!(4)]
    );
    assert_eq!([plan.billed("total", "premises"), plan.billed("per premise served", "cost")], [4.0, 27.5]);
    assert_eq!(shares(&plan.what_if(json!({"force": ["x:j"]}))), json!([81, 0, 37, null]));
    let ring = plan.what_if(json!({"force": ["x:a", "a:b", "b:x"]}));
    assert_eq!(exactly(ring.those("kind", "town"), "cost_share").to_string(), "510");
}

fn in_detail(plan: &Solved, detail: Detail) -> Solved {
    Solved::in_detail(plan.file.clone(), detail)
}

#[test]
fn the_report_lists_the_dearest_and_the_farthest_and_those_past_the_optical_reach() {
    let site = |east, id, premises| (east, json!({"id": id, "premises": premises, "source": id == "x"}));
    let plan =
        street(&[site(0.0, "x", 1), site(100.0, "a", 1), site(900.0, "b", 1), site(1000.0, "c", 50)]).plan();
    assert_eq!(plan.found("dearest_premise"), ["site b", "site c", "site a"]);
    assert_eq!(plan.found("longest_run"), ["site c", "site b", "site a"]);
    let plan = in_detail(&plan, Detail::new(false, Some(950.0), None).unwrap());
    assert_eq!(plan.found("beyond_optical_reach"), ["site c"]);
}

#[test]
fn a_connection_is_paid_for_once_and_decides_whether_a_site_pays() {
    let sites = [
        (0.0, json!({"source": 1})),
        (0.0, json!({"revenue": 0})),
        (100.0, json!({"premises": 4})),
        (110.0, json!({"revenue": 830})),
    ];
    for (reach, transit) in [(None, false), (None, true), (Some(10.1), false)] {
        let town = Town {
            tariffs: Some(WITH_FEES),
            rules: Rules { reach, transit, ..Rules::default() },
            ..street(&sites)
        };
        let plan = town.plan();
        assert_eq!(plan.billed("revenue forgone", "revenue"), 830.0);
        assert_eq!(plan.billed("connection", "cost"), 450.0);
        let free = plan.what_if(json!({"tariff": ["connection=0"]}));
        assert_eq!(
            [free.billed("connection", "cost"), free.billed("revenue forgone", "revenue")],
            [62.5, 0.0]
        );
        assert_eq!(Town { existing: Some(plan.geopackage), ..town }.plan().billed("total", "cost"), 0.0);
    }
    let tariffs = Some("class,bridge,price\nconnection,yes,4\n*,,1\n");
    assert!(Town { tariffs, ..street(&sites) }.fault().contains("row 2: the class `connection`"));
}

#[test]
fn phases_keep_to_their_budgets_and_each_builds_on_the_last() {
    for seed in 0..30 {
        let plan =
            in_detail(&random_town(seed, 12).plan(), Detail::new(false, None, Some("4000,26000")).unwrap());
        let phases = Vec::from_iter(
            bill(&plan).iter().filter(|row| row["class"].as_str().unwrap().starts_with("phase")),
        );
        assert_eq!(exactly(phases.iter().copied(), "cost"), total(&plan), "seed {seed}");
        let budget = |row: &Value| if row["class"] == "phase 1" { 4000.0 } else { 26_000.0 };
        assert!(phases.iter().all(|row| number(row, "cost") <= budget(row)), "seed {seed}: {phases:?}");
        for site in plan.those("status", "served") {
            let way = [site].into_iter().chain(route(&plan, site)).map(|row| row["phase"].as_u64().unwrap());
            assert!(way.is_sorted_by(|later, earlier| later >= earlier), "seed {seed}: {site}");
        }
    }
}

#[test]
fn the_first_phase_takes_the_cheapest_premises_and_a_cable_too_dear_for_any_is_named() {
    let site = |east, id, premises| (east, json!({"id": id, "premises": premises, "source": id == "x"}));
    let plan = street(&[site(1000.0, "x", 1), site(900.0, "a", 1), site(1200.0, "b", 20)]).plan();
    let cut = |budgets| in_detail(&plan, Detail::new(false, None, Some(budgets)).unwrap());
    assert_eq!(["phase 1", "phase 2"].map(|row| cut("11000").billed(row, "premises")), [20.0, 1.0]);
    assert!(cut("6000").map["notes"][0].as_str().unwrap().contains("more than their budget"));
    assert!(Detail::new(false, None, Some("1,000")).is_err());
}

#[test]
fn what_the_last_release_wrote_opens_whole_and_its_instance_gets_rates_and_shares() {
    let old = include_bytes!("plan-of-0.3.geojson");
    let (plan, drawn) = (
        Solved::new(include_str!("drops-of-0.3.stp").into()),
        Drawing::read(&dataset(old), &Budget::unlimited()).unwrap(),
    );
    let difference = json!(plan.drawing().figures().difference_from(&drawn.figures()));
    assert_eq!([&difference["cost_change"], &difference["proved"]], [&json!(0), &json!(true)]);
    assert_eq!([plan.billed("drop", "rate"), plan.billed("total", "premises")], [1.0, 3.0]);
    assert_eq!(exactly(plan.those("kind", "site"), "cost_share").to_string(), "664.98");
}

#[test]
fn a_second_phase_of_0_3_is_refused_unless_the_first_is_given_too() {
    let town = |east: &[f64], plans: [Option<&Vec<u8>>; 2]| {
        Town {
            roads: crate::town::lines(&[&[[0.0, 0.0], [900.0, 0.0]]]),
            sites: crate::town::sites(&Vec::from_iter(east.iter().map(|&east| [east, 0.0]))),
            tariffs: Some("class,price\nexisting,0.5\n*,1"),
            existing: plans[0].cloned(),
            more_existing: plans[1].cloned(),
            ..Town::default()
        }
        .whole()
    };
    let first = town(&[0.0, 300.0], [None, None]).plan().geojson;
    let second = town(&[0.0, 600.0], [Some(&first), None]).plan().geojson;
    // 0.3 had neither column.
    let second = String::from_utf8(second).unwrap().replace("premises_beyond", "beyond");
    let rented = second.replace(r#""own_trench":true"#, r#""own_trench":false"#).into_bytes();
    let second = second.replace("own_trench", "unread").into_bytes();
    for plans in [[&first, &second], [&second, &first]] {
        town(&[0.0, 900.0], plans.map(Some)).plan().assert_costs(300.0);
    }
    let alone = town(&[0.0, 900.0], [Some(&second), None]);
    assert!(alone.fault().contains("give the plans before it"));
    Town { tariffs: None, ..alone }.plan().assert_costs(300.0);
    town(&[0.0, 900.0], [Some(&rented), None]).plan().assert_costs(450.0);
    let duct = crate::town::lines(&[&[[0.0, 0.0], [300.0, 0.0]]]);
    town(&[0.0, 900.0], [Some(&second), Some(&duct)]).plan().assert_costs(450.0);
}
