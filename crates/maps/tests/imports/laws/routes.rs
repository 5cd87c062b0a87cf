//! No route, share or phase depends on which of several free edges the solver took.

use super::village::{cables, number, site, street, villages};
use crate::town::{Solved, Town, dataset, layer, lines, point};
use api::{Answer, Edge};
use gridwise_maps::Rules;
use gridwise_maps::plan::{Detail, Passed};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_pcg::Pcg64Mcg;
use serde_json::{Value, json};
use steiner::Instance;
use steiner::format::Amount;

/// Another best tree for the same sites: one edge after another is swapped for one that costs the same, and is no paid cable.
fn another_tree(plan: &Solved, dice: &mut Pcg64Mcg) -> Vec<Edge> {
    let (instance, mut tree) =
        (Instance::read(plan.file.as_bytes()).unwrap(), plan.answer.edges.clone().unwrap());
    let (cost, forgone) =
        (Amount::parse(plan.answer.cost.as_ref().unwrap().as_str()).unwrap(), instance.forgone(&tree).len());
    let edge = |line: &str| match Vec::from_iter(line.split(' '))[..] {
        ["E", from, to, cost @ ("0.00" | "0.000" | "0" | "400")] => {
            Some((from.parse().ok()?, to.parse().ok()?, cost.parse().ok()?))
        }
        _ => None,
    };
    let mut free: Vec<Edge> = plan.file.lines().filter_map(edge).collect();
    free.shuffle(dice);
    let exact = |(from, to, cost): &Edge| (*from, *to, Amount::parse(cost.as_str()).unwrap());
    for edge in free {
        let has = |end| tree.iter().any(|own| own.0 == end || own.1 == end);
        let places = (0..tree.len()).filter(|&place| exact(&tree[place]).2 == exact(&edge).2);
        let mut swaps =
            places.map(|place| [&tree[..place], &tree[place + 1..], std::slice::from_ref(&edge)].concat());
        let is_as_good = |other: &Vec<Edge>| {
            instance.check(&Vec::from_iter(other.iter().map(exact)), &cost).is_ok()
                && instance.forgone(other).len() == forgone
        };
        if has(edge.0)
            && has(edge.1)
            && let Some(other) = swaps.find(is_as_good)
        {
            tree = other;
        }
    }
    tree
}

#[test]
fn every_best_tree_over_the_same_paid_cable_is_the_same_plan() {
    let mut others = 0;
    for (seed, _, plan) in villages(150) {
        let atlas = plan.atlas.clone().in_detail(Detail::new(false, None, Some("900")).unwrap());
        let drawn = |edges: &[Edge]| {
            let mut file = Vec::new();
            let answer = Answer { edges: Some(edges.into()), ..Answer::clone(&plan.answer) };
            atlas
                .plan(&Passed::new(plan.file.as_bytes(), &answer).unwrap())
                .write_geojson(&mut file)
                .unwrap();
            serde_json::from_slice::<Value>(&file).unwrap()["features"].as_array().unwrap().clone()
        };
        let (own, other) =
            (plan.answer.edges.as_ref().unwrap(), another_tree(&plan, &mut Pcg64Mcg::seed_from_u64(seed)));
        let ends = |edge: &Edge| (edge.0.min(edge.1), edge.0.max(edge.1));
        others += usize::from(other.iter().any(|edge| own.iter().all(|own| ends(own) != ends(edge))));
        drawn(own).iter().zip(&drawn(&other)).for_each(|(own, other)| assert_eq!(own, other, "seed {seed}"));
    }
    assert!(others > 30, "{others}");
}

#[test]
fn a_site_is_served_where_the_cable_first_comes_within_reach() {
    let town =
        street("class,price\ndrop,10\n*,50", [site("farm", [200.0, 180.0]), site("house", [150.0, -20.0])]);
    let rules = Rules { reach: Some(90.0), ..Rules::default() };
    let plan = Town { roads: lines(&[&[[600.0, 0.0], [0.0, 0.0]]]), rules, ..town }.plan();
    let house = plan.those("name", "house")[0];
    assert_eq!(["route_metres", "cost_share"].map(|name| number(house, name).round()), [62.0, 1556.0]);
}

#[test]
fn a_drop_is_its_own_sites_though_it_is_built_or_serves_another_on_the_way() {
    for reach in [None, Some(15.0)] {
        let exchange = point([100.0, 90.0], json!({"id": "x", "source": 1}));
        let beside = reach.map(|_| site("b", [110.0, 50.0]));
        let sites = layer([exchange, site("a", [500.0, 40.0])].into_iter().chain(beside));
        let town =
            Town { sites, rules: Rules { reach, ..Rules::default() }, ..street("class,price\n*,1", []) };
        for plan in [Town { existing: Some(town.plan().geopackage), ..town.clone() }.plan(), town.plan()] {
            assert_eq!(number(plan.those("name", "a")[0], "route_metres").round(), 530.0);
            for (polyline, drop) in cables(&plan).into_iter().filter(|cable| cable.1["class"] == "drop") {
                assert_eq!(drop["site"], if polyline[0][0] < 9.004 { "x" } else { "a" }, "{drop}");
            }
        }
    }
}

#[test]
fn a_site_within_reach_of_the_middle_has_no_route() {
    let sites = [("west", 100.0), ("a", 480.0), ("b", 500.0), ("c", 520.0), ("east", 900.0)];
    let rules = Rules { reach: Some(50.0), ..Rules::default() };
    let layer = layer(sites.map(|(id, east)| site(id, [east, 30.0])));
    let plan = Town { sites: layer, rules, ..street("class,price\n*,1", []) }.plan();
    let route = |name| number(plan.those("name", name)[0], "route_metres").round();
    // Each is within reach from 40 m before it to 40 m after it.
    let middle = 140.0 + route("west");
    for (name, east) in sites {
        assert_eq!(route(name), ((east - middle).abs() - 40.0).max(0.0), "{name} from {middle}");
    }
}

#[test]
fn a_ring_of_built_cable_between_towns_gives_each_its_shortest_route() {
    let import = gridwise_maps::Import {
        towns: Some(dataset(b"id,lat,lon,source\na,48,9,1\nb,48.1,9,0\nc,48,9.1,0\n")),
        routes: Some(dataset(b"from,to,cost\na,b,5\n")),
        existing: vec![dataset(b"from,to\na,b\nb,c\na,c\n")],
        ..Default::default()
    };
    let plan = Solved::new(import.run(&gridwise_maps::Budget::unlimited()).unwrap().file);
    for tree in [[(1, 2), (1, 3)], [(1, 2), (2, 3)], [(1, 3), (2, 3)]] {
        let edges = Some(tree.map(|(from, to)| (from, to, "0".parse().unwrap())).into());
        let drawn = plan.plan_if(|own| own.edges = edges);
        let starts = drawn.cables.rows.iter().filter_map(|cable| cable.fields.text(&["from"]));
        assert_eq!(Vec::from_iter(starts), ["a", "a"], "{tree:?}");
    }
}
