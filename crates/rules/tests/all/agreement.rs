//! The solver, the checker and brute force must agree.

use crate::common::{certify, check, seeds};
use crate::maps::Map;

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
