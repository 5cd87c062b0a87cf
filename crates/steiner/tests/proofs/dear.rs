//! Files in which only the best trees' costs fit, against brute force.

use crate::{certify, certifying, proves, random_settings};
use gridwise_steiner::graph::TOO_DEAR;
use gridwise_steiner::{Assurance, Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::sync::Arc;

/// A case scaled up until its optimum is near the limit, with a web of edges that are nearly as dear, or far dearer.
fn dear(seed: u64) -> Case {
    let (mut case, mut random) = (Case::any(seed), Pcg64Mcg::seed_from_u64(seed));
    let optimum = (random.random_range(0.3..0.999) * TOO_DEAR as f64) as u64;
    let factor = optimum / case.optimum().unwrap_or(100).max(1);
    for edge in &mut case.edges {
        edge.2 = edge.2.saturating_mul(factor).saturating_add(random.random_range(0..3));
    }
    let known = case.vertices as u32;
    if case.terminals.len() <= 6 {
        case.vertices += random.random_range(0..80);
    }
    let (vertices, reach) = (case.vertices as u32, random.random_range(1..10));
    let mut ends: Vec<_> = (known..vertices).map(|to| (to - 1, to)).collect();
    for _ in 0..random.random_range(0..3 * vertices) {
        let from = random.random_range(0..vertices);
        ends.push((from, (from + random.random_range(1..=reach)) % vertices));
    }
    let tariffs = [optimum / 8, optimum / 2, optimum - 3, TOO_DEAR - 1, u64::MAX - 3];
    let tariffs = [(); 2].map(|()| *tariffs.choose(&mut random).unwrap());
    let price = |(from, to)| (from, to, tariffs.choose(&mut random).unwrap() + random.random_range(0..3));
    case.edges.extend(ends.into_iter().map(price));
    Case { decimals: 0, ..case }
}

/// With no bound at all, the search would try every set of the web's vertices.
fn bounded_settings(seed: u64) -> Settings {
    let mix = random_settings(seed).with_assurance(Assurance::Plain);
    certifying(Technique::ALL.iter().copied().filter(|&off| !mix.uses(off) && off != Technique::DualAscent))
}

#[test]
fn only_a_trees_cost_has_to_fit() {
    let mut past_64_bits = 0;
    for seed in 0..1500 {
        let case = dear(seed);
        let optimum = case.optimum();
        if Instance::parse(case.stp().as_bytes(), Settings::default()).is_err() {
            assert!(optimum.is_none_or(|optimum| optimum > TOO_DEAR / 2), "seed {seed} is refused");
            continue;
        }
        let cheaper = case.edges.iter().filter(|edge| Some(edge.2) < optimum);
        past_64_bits += u32::from(cheaper.map(|edge| u128::from(edge.2)).sum::<u128>() > u64::MAX.into());
        let (mix, threads) = (bounded_settings(seed), 1 + seed as usize % 2);
        for settings in [Settings::default(), mix.with_assurance(Assurance::Plain)] {
            let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
            let found = match local::solve(instance.clone(), &Options { threads, ..Options::default() }) {
                Ok(Outcome::Optimal { best, .. }) => {
                    case.check_tree(&instance.edges_of(&best.bytes).unwrap()).ok()
                }
                Ok(Outcome::Infeasible) => None,
                _ => panic!("seed {seed} is not solved with {settings:?}"),
            };
            assert_eq!(found, optimum, "seed {seed}, {settings:?}");
        }
        assert_eq!(proves(&case, optimum, &certify(&case, mix, threads), threads), Ok(true), "seed {seed}");
    }
    assert!(past_64_bits > 100, "the edges below the optimum overflowed only {past_64_bits} times");
}
