//! No job begins dearer than a start that is a plan of its file.

use crate::town::{Solved, Town, layer, lines, point};
use gridwise_maps::plan::start_of;
use gridwise_maps::{Budget, Rules};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::json;
use std::sync::Arc;
use steiner::format::start;
use steiner::{Instance, Ruled, Settings};

/// What the file's own solver makes of it: its edges, and their cost.
fn started(section: &[u8], file: &str) -> (Vec<u32>, f64) {
    let own = Arc::new(Instance::parse(&[section, file.as_bytes()].concat(), Settings::default()).unwrap());
    let ruled: Option<Box<dyn Ruled>> = match (own.routes(), own.protected(), own.exchanges()) {
        (Some(_), ..) => Some(Box::new(rules::Instance::new(own.clone()).unwrap())),
        (_, [_, ..], _) => Some(Box::new(rings::Instance::new(own.clone()).unwrap())),
        (.., Some(_)) => Some(Box::new(exchanges::Instance::new(own.clone()).unwrap())),
        _ => None,
    };
    let start = ruled.as_ref().map_or(own.start(), |ruled| ruled.start());
    let start = start.unwrap_or_else(|| panic!("{}{file}", String::from_utf8_lossy(section)));
    (start.edges.clone(), start.cost.to_string().parse().unwrap())
}

fn is_a_plan(file: &str, instance: &Instance, edges: &[u32]) -> bool {
    let edges = instance.stated_edges(edges);
    let (cost, costs) =
        (instance.total(&edges).to_string(), Vec::from_iter(edges.iter().map(|own| own.2.to_string())));
    let edges = edges.iter().zip(&costs).map(|(own, cost)| ([own.0, own.1], cost.as_str())).collect();
    let answer = proof::Answer { edges, cost: &cost, lower_bound: None, says_optimal: false, rounded: None };
    answer.check(file.as_bytes()).is_ok()
}

#[test]
fn any_plan_among_parallel_edges_starts_at_no_more_than_its_cost() {
    let mut tried = [0; 3];
    for seed in 0..300 {
        let (dice, rule) = (&mut Pcg64Mcg::seed_from_u64(seed), seed as usize % 3);
        let pairs = Vec::from_iter([2, 3, 4, 5, 5, 4].map(|to| (dice.random_range(1..to), to)));
        let edge = |(from, to): &(u32, u32)| format!("E {from} {to} {}\n", dice.random_range(0..9));
        let edges = String::from_iter([&pairs[..], &pairs[..5], &[(3, 3)]].concat().iter().map(edge));
        let lengths = String::from_iter((0..12).map(|_| format!("L {}\n", dice.random_range(0..9))));
        let section = [
            format!("END\nSECTION Routes\nLimit 9\n{lengths}"),
            "END\nSECTION Protection\nP 5\n".into(),
            "RootP 2\nEND\nSECTION Exchanges\nC 1 1\nC 2 2\n".into(),
        ];
        let file = format!(
            "SECTION Graph\nNodes 5\nEdges 12\n{edges}END\nSECTION Terminals\nTerminals 2\nRootP 1\nT 5\nTP 3 6\n{}END\nEOF\n",
            section[rule]
        );
        let instance = Instance::read(file.as_bytes()).unwrap();
        for _ in 0..60 {
            let plan = Vec::from_iter((0..11).filter(|_| dice.random_bool(0.3)));
            if is_a_plan(&file, &instance, &plan) {
                let cost = instance.total(&instance.stated_edges(&plan)).to_string().parse().unwrap();
                let with_a_loop = instance.stated_edges(&[&plan[..], &[11]].concat());
                let (edges, taken) = started(&start::write_with_costs(with_a_loop.into_iter()), &file);
                assert!(
                    taken <= cost && is_a_plan(&file, &instance, &edges),
                    "{plan:?} is {edges:?} in\n{file}"
                );
                tried[rule] += 1;
            }
        }
    }
    assert!(tried.iter().all(|&count| count > 50), "{tried:?}");
}

/// Sixteen blocks, with duct along some streets. It has a longest route, rings, capacities or no rule.
fn town(seed: u64, tariffs: &'static str) -> Solved {
    town_in_order(seed, tariffs, false)
}

fn town_in_order(seed: u64, tariffs: &'static str, is_reversed: bool) -> Solved {
    let (dice, rule) = (&mut Pcg64Mcg::seed_from_u64(seed), seed % 4);
    let street = |own: u32| {
        let at = 100.0 * f64::from(own / 2);
        Vec::from_iter(
            (0..5)
                .map(|step| 100.0 * f64::from(step))
                .map(|along| [[at, along], [along, at]][own as usize % 2]),
        )
    };
    let streets = Vec::from_iter((0..10).map(street));
    let streets = Vec::from_iter(streets.iter().map(Vec::as_slice));
    let capacity = (rule == 2).then_some(5);
    let exchanges = [[5.0, -8.0], [395.0, 408.0]]
        .map(|at| point(at, json!({"id": at[0], "source": 1, "capacity": capacity})));
    let house = |id: u32| {
        let own = json!({"id": format!("h{id}"), "revenue": dice.random_range(50..900), "protect": u8::from(rule == 1 && id.is_multiple_of(5))});
        point([dice.random_range(5.0..395.0), dice.random_range(5.0..395.0)], own)
    };
    let town = Town {
        sites: layer(exchanges.into_iter().chain((0..12).map(house))),
        roads: lines(&if is_reversed { streets.iter().rev().copied().collect() } else { streets.clone() }),
        existing: Some(lines(&[streets[seed as usize % 10], streets[(seed as usize + 3) % 10]])),
        max_route: (rule == 0).then_some(330.0),
        rules: Rules { reach: seed.is_multiple_of(8).then_some(60.0), ..Rules::default() },
        tariffs: Some(tariffs),
        ..Town::default()
    };
    Solved::new(town.request().run(&Budget::unlimited()).unwrap().file)
}

#[test]
fn a_lower_price_starts_at_no_more_than_the_old_plan() {
    for seed in 0..12 {
        let (old, new) =
            (town(seed, "class,price\ndrop,3\n*,2\n"), town(seed, "class,price\ndrop,3\n*,1.999\n"));
        let variant = old.variant(json!({"tariff": ["*=1.999"]})).unwrap();
        let instance = Instance::read(old.file.as_bytes()).unwrap();
        let starts = [
            (start_of(old.answer.edges.as_ref().unwrap(), &instance), &old.file),
            (variant.start(&old.atlas, &old.answer).unwrap(), &variant.imported.file),
            (new.atlas.start_from(&old.atlas, &old.answer, false).unwrap(), &new.file),
            (new.atlas.start_along(&old.drawing()).unwrap(), &new.file),
        ];
        for (way, (section, file)) in starts.into_iter().enumerate() {
            let cost = started(&section, file).1;
            assert!(cost <= old.cost, "seed {seed}, way {way}: {cost} for {}", old.cost);
        }
    }
}

/// With rings. The second has its roads in another order, and so other numbers.
fn reordered() -> impl Iterator<Item = [Solved; 2]> {
    (0..25).map(|seed| [false, true].map(|own| town_in_order(4 * seed + 1, "class,price\n*,1\n", own)))
}

#[test]
fn a_tree_is_carried_into_an_import_with_other_numbers() {
    let within_reach =
        (0..8).map(|seed| [false, true].map(|own| town_in_order(8 * seed, "class,price\n*,1\n", own)));
    for [old, new] in reordered().take(8).chain(within_reach) {
        let section = new.atlas.start_from(&old.atlas, &old.answer, false).unwrap();
        assert!(started(&section, &new.file).1 <= old.cost + 0.3);
    }
}

#[test]
fn so_is_a_plan_without_its_instance() {
    known::fails("a-plan-alone-starts-dearer-under-a-rule", "it starts dearer", || {
        for [old, new] in reordered() {
            let section = new.atlas.start_along(&old.drawing()).unwrap();
            assert!(started(&section, &new.file).1 <= old.cost + 0.3, "it starts dearer");
        }
    });
}
