//! The whole solver, from a file's text to its edges, against brute force.

use gridwise_steiner::{Instance, Settings, Technique};
use local::{Options, Outcome};
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::sync::Arc;

fn agrees(case: &Case, settings: Settings, threads: usize, seed: u64) {
    let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
    let in_case_units = |cost| case.parse_cost(&instance.format_cost(cost)).unwrap();
    let found = match local::solve(instance.clone(), &Options { threads, seed, time_limit: None }).unwrap() {
        Outcome::Optimal { best, .. } => {
            let edges = instance.edges_of(&best.bytes).unwrap().into_iter();
            let edges: Vec<_> = edges.map(|(from, to, cost)| (from, to, in_case_units(cost))).collect();
            assert_eq!(case.check_tree(&edges), Ok(in_case_units(best.cost)), "seed {seed}");
            Some(in_case_units(best.cost))
        }
        Outcome::Infeasible => None,
        Outcome::Stopped { .. } => panic!("nothing asked for a stop"),
    };
    assert_eq!(found, case.optimum(), "seed {seed}, {threads} threads, {settings:?}");
}

#[test]
fn with_heuristics_on_and_off_on_one_thread_and_on_four() {
    for seed in 100_000..102_000 {
        let settings = Settings::default().without((seed % 2 == 0).then_some(Technique::Heuristics));
        agrees(&Case::any(seed), settings, if seed % 4 < 2 { 1 } else { 4 }, seed);
    }
}

#[test]
fn with_any_mix_of_techniques() {
    for seed in 200_000..204_000 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let share_off = random.random_range(0.1..0.8);
        let off: Vec<_> = Technique::ALL.iter().copied().filter(|_| random.random_bool(share_off)).collect();
        // With no bound the search tries every set of vertices, which only the smaller cases allow.
        let case = match Case::any(seed) {
            case if case.vertices - case.terminals.len() > 12 && off.contains(&Technique::DualAscent) => {
                Case::tied(seed)
            }
            case => case,
        };
        agrees(&case, Settings::default().without(off), random.random_range(1..=3), seed);
    }
}
