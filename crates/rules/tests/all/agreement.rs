//! The solver, the checker and brute force must agree.

use crate::common::{certify, check, seeds};
use crate::maps::{Kind, Map, Place};

#[test]
fn tiny_maps_have_the_optimum_of_brute_force_and_a_certificate() {
    let (mut searched, mut infeasible) = (0, 0);
    for seed in seeds(0..250) {
        let map = Map::tiny(seed);
        let solved = certify(&map, 1);
        assert_eq!(solved.optimum.as_ref().map(|own| own.1), map.optimum(), "seed {seed}");
        if let Some((plan, cost)) = &solved.optimum {
            assert_eq!(map.cost_of(plan), Some(*cost), "seed {seed}");
            assert_eq!(check(&map, plan, *cost, Some(&solved.certificate)), Ok(()), "seed {seed}");
        } else {
            let file = proof::Instance::parse(map.text().as_bytes()).unwrap();
            let proved = proof::check(&file, &mut &solved.certificate[..], 1);
            assert_eq!(proved, Ok(proof::Proved::Infeasible), "seed {seed}");
        }
        searched += usize::from(solved.needed_route_cuts());
        infeasible += usize::from(solved.optimum.is_none());
    }
    assert!(searched >= 20 && infeasible >= 10, "{searched} were searched, and {infeasible} had no plan");
}

#[test]
fn towns_are_certified_on_several_threads() {
    let mut branched = 0;
    for seed in seeds(0..12) {
        let map = Map::town(seed, 11);
        let solved = certify(&map, 2);
        let (plan, cost) = solved.optimum.unwrap();
        assert_eq!(map.cost_of(&plan), Some(cost), "seed {seed}");
        assert_eq!(check(&map, &plan, cost, Some(&solved.certificate)), Ok(()), "seed {seed}");
        branched += usize::from(solved.nodes > 1);
    }
    assert!(branched > 0, "no town needed a search");
}

#[test]
fn exchanges_that_cost_something_to_open_have_the_optimum_of_their_best_set() {
    const OPENING: u64 = 700;
    for seed in seeds(0..3) {
        let mut town = Map::town(2 * seed, 7);
        for place in &mut town.places {
            (place.kind, place.limit) =
                (if place.kind == Kind::Root { Kind::Junction } else { place.kind }, 400);
        }
        let with_gates = |set: u32, cost: u64| {
            let mut map = town.clone();
            for plot in (0..3).filter(|bit| set >> bit & 1 == 1).map(|bit| [8, 19, 37][bit]) {
                map.edges.push(([map.places.len(), plot], cost, 0));
                map.places.push(Place { kind: Kind::Root, is_group: false, limit: 400 });
            }
            map
        };
        let cost = |set: u32| {
            Some(certify(&with_gates(set, 0), 1).optimum?.1 + OPENING * u64::from(set.count_ones()))
        };
        let (map, best) = (with_gates(7, OPENING), (1..8).filter_map(cost).min().expect("it has a plan"));
        let solved = certify(&map, 1);
        let (plan, cost) = solved.optimum.unwrap();
        assert_eq!(
            (cost, check(&map, &plan, cost, Some(&solved.certificate))),
            (best, Ok(())),
            "seed {seed}"
        );
    }
}
