//! The solver, the checker and brute force must agree.

use crate::maps::Map;
use gridwise_exchanges::Instance;
use local::{Options, Outcome};
use proof::exchanges::Relaxation;
use proof::format::{CapacityCover, ExchangeNode};
use rand::{Rng, SeedableRng};
use search::{Archive, Failure};
use std::ops::Range;
use std::sync::Arc;
use steiner::{Assurance, Ruled, Settings};

/// `GRIDWISE_TEST_SEEDS=0..1000` runs others.
fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("GRIDWISE_TEST_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

fn file(text: &str, assurance: Assurance) -> Arc<steiner::Instance> {
    steiner::Instance::parse(text.as_bytes(), Settings::default().with_assurance(assurance)).unwrap().into()
}

/// As `gridwise check` does.
fn check(map: &Map, plan: &[u32], cost: u64, certificate: Option<&[u8]>) -> proof::Checked {
    let edges = || plan.iter().map(|&edge| map.edges[edge as usize]);
    let (costs, cost) = (Vec::from_iter(edges().map(|own| own.1.to_string())), cost.to_string());
    let edges =
        edges().map(|own| own.0.map(|end| end as u32 + 1)).zip(costs.iter().map(String::as_str)).collect();
    let answer = proof::Answer { edges, cost: &cost, lower_bound: None, says_optimal: false, rounded: None };
    match certificate {
        Some(mut certificate) => answer.check_optimal(map.text().as_bytes(), &mut certificate, 1).map(drop),
        None => answer.check(map.text().as_bytes()).map(drop),
    }
}

/// The optimum and the nodes that it took, once its certificate has passed.
fn certified(map: &Map, threads: usize) -> Result<Option<(u64, u64)>, Failure> {
    let (instance, (archive, tape)) =
        (Arc::new(Instance::new(file(&map.text(), Assurance::Certify))?), Archive::in_memory());
    let (outcome, preamble) =
        local::certify(instance.clone(), &Options { threads, ..Options::default() }, &archive)?;
    let certificate = [preamble.unwrap(), tape.since(archive.start())].concat();
    let Outcome::Optimal { best, nodes } = outcome else {
        let file = proof::Instance::parse(map.text().as_bytes()).unwrap();
        assert_eq!(proof::check(&file, &mut &certificate[..], 1), Ok(proof::Proved::Infeasible));
        return Ok(None);
    };
    assert_eq!(check(map, &instance.edges_of(&best.bytes).unwrap(), best.cost, Some(&certificate)), Ok(()));
    Ok(Some((best.cost, nodes)))
}

#[test]
fn tiny_maps_have_the_optimum_of_brute_force_and_a_certificate() {
    let (mut searched, mut refused) = (0, 0);
    for seed in seeds(0..150) {
        let map = Map::random(seed, 6, 4);
        match (certified(&map, 1), map.optimum()) {
            (Ok(found), right) => {
                assert_eq!(found.map(|own| own.0), right, "seed {seed}");
                searched += usize::from(found.is_some_and(|own| own.1 > 1));
                refused += usize::from(found.is_none() && file(&map.text(), Assurance::Plain).is_feasible());
            }
            (Err(Failure(why)), right) => {
                assert!(right.is_none() && why.contains("too few"), "seed {seed}: {why}");
                refused += 1;
            }
        }
    }
    assert!(searched >= 20 && refused >= 5, "{searched} were searched, and {refused} refused");
}

#[test]
fn villages_are_certified_on_several_threads() {
    let solved = seeds(0..8).filter_map(|seed| certified(&Map::random(seed, 16, 14), 2).ok()?);
    assert!(solved.filter(|own| own.1 > 1).count() > 1);
}

#[test]
fn the_checker_refuses_a_plain_optimum_that_breaks_a_term() {
    let mut faults = Vec::new();
    for seed in seeds(0..150) {
        let map = Map::random(seed, 6, 4);
        let plain = file(&map.text(), Assurance::Plain);
        let Ok(Outcome::Optimal { best, .. }) = local::solve(plain.clone(), &Options::default()) else {
            continue;
        };
        let cost = best.cost - search::Instance::offset(&*plain);
        let checked = check(&map, &plain.edge_ids_of(&best.bytes).unwrap(), cost, None);
        assert!(checked.is_err() || map.optimum() == Some(cost), "seed {seed}");
        faults.extend(checked.err().map(|why| why.0));
    }
    for words in ["its capacity is", "is closed"] {
        assert!(faults.iter().any(|own| own.contains(words)), "{words}");
    }
}

/// Of the two sides of any splits, at any prices, one holds the optimum.
#[test]
fn no_prices_and_no_choices_lift_the_bound_past_the_optimum() {
    // A low cap alone keeps a bound down, so each seed is also tried with none.
    for (seed, may_cap) in seeds(0..150).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (map, dice) = (Map::random(seed, 6, 4), &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        let (Some(optimum), checker) =
            (map.optimum(), proof::Instance::parse(map.text().as_bytes()).unwrap())
        else {
            continue;
        };
        let count = map.points.len() as u32;
        let variables = [3, 3 * count, 3 * count].map(|most| dice.random_range(0..most));
        let bound = |sides: u32| {
            let code =
                variables.iter().zip(0..).map(|(&variable, bit)| (variable, sides >> bit & 1 == 1)).collect();
            let cover = CapacityCover {
                within: dice.random_range(0..count),
                divisor: dice.random_range(1..6),
                has_optional: dice.random(),
                price: [0, 3, 20, 90][dice.random_range(0..4)],
            };
            let ends = map.edges.iter().map(|&([a, b], _)| [a.min(b) as u32, a.max(b) as u32]);
            let surcharges = ends.map(|ends| (ends, [0, 0, 5, 40][dice.random_range(0..4)])).collect();
            let cap = (may_cap && dice.random_bool(0.3)).then(|| dice.random_range(0..200));
            let relaxation =
                Relaxation::new(&checker, &ExchangeNode { code, surcharges, covers: vec![cover] }, cap)
                    .ok()?;
            let own = file(&relaxation.text, Assurance::Plain);
            Some(relaxation.add_up(match local::solve(own.clone(), &Options::default()).unwrap() {
                Outcome::Optimal { best, .. } => Some(best.cost - search::Instance::offset(&*own)),
                _ => None,
            }))
        };
        let bounds: Option<Vec<_>> = (0..8).map(bound).collect();
        assert!(
            bounds.and_then(|all| all.into_iter().min()).is_none_or(|least| least <= optimum),
            "seed {seed}"
        );
    }
}
