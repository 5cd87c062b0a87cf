//! Graphs that are large enough for the methods to share their work among threads.

use gridwise_steiner::{Assurance, Instance, Settings};
use local::{Options, Outcome};
use oracle::Case;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::sync::Arc;

const BOUNDS: [&str; 5] = ["flow-bound", "parent-bound", "star-bound", "cover-bound", "dual-ascent"];
const OTHERS: [&str; 5] = ["distances", "root-bounds", "regions", "all-subsets", "treewidth"];

fn grid(side: u32, terminals: usize, seed: u64) -> Case {
    let (mut random, vertices) = (Pcg64Mcg::seed_from_u64(seed), side * side);
    let across = (0..vertices).filter(|vertex| (vertex + 1) % side > 0).map(|vertex| (vertex, vertex + 1));
    let down = (side..vertices).map(|vertex| (vertex - side, vertex));
    let edges = across.chain(down).map(|(a, b)| (a, b, random.random_range(5..10))).collect();
    let terminals = sample(&mut random, vertices as usize, terminals).iter().map(|at| at as u32).collect();
    Case { vertices: vertices as usize, edges, terminals, decimals: 0 }
}

/// The checker passes every step.
fn optimum(case: &Case, without: &[&str], threads: usize) -> u64 {
    let settings = Settings::default().without_named(without).unwrap().with_assurance(Assurance::Verify);
    let instance = Arc::new(Instance::parse(case.stp().as_bytes(), settings).unwrap());
    match local::solve(instance.clone(), &Options { threads, ..Options::default() }) {
        Ok(Outcome::Optimal { best, .. }) => {
            case.check_tree(&instance.edges_of(&best.bytes).unwrap()).unwrap()
        }
        other => panic!("without {without:?} on {threads} threads: {other:?}"),
    }
}

#[test]
fn the_cut_lp_and_the_program_over_subsets_find_one_threads_optimum() {
    for seed in 0..4 {
        let case = grid(32, 14 + seed as usize, seed);
        let expected = optimum(&case, &[], 1);
        for rival in [&["cut-lp", "heuristics"][..], &["subsets"]] {
            let without = [&BOUNDS, &OTHERS[..], rival].concat();
            assert_eq!(
                optimum(&case, &without, 2 + seed as usize),
                expected,
                "seed {seed}, without {rival:?}"
            );
        }
    }
}
