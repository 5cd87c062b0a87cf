//! The least number of non-terminals, against brute force.

use crate::search::problem::Problem;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

fn least(vertices: u32, terminals: impl Fn(u32) -> bool, edges: &[[u32; 2]]) -> u64 {
    let priced = edges.iter().map(|&ends| (ends, 1));
    Problem::new(vertices as usize, priced, (0..vertices).filter(|&vertex| terminals(vertex)))
        .least_non_terminals()
}

/// The vertices below `others` are the non-terminals.
fn fewest_that_join(vertices: u32, others: u32, edges: &[[u32; 2]]) -> Option<u64> {
    let terminals = (1u32 << vertices) - (1 << others);
    let joins = |&chosen: &u32| {
        let mut reached = 1 << others;
        for _ in 0..vertices {
            for edge in edges.iter().map(|&[a, b]| 1 << a | 1 << b) {
                reached |= if edge & reached != 0 { edge & (chosen | terminals) } else { 0 };
            }
        }
        reached & terminals == terminals
    };
    (0..1 << others).filter(joins).map(|chosen| chosen.count_ones().into()).min()
}

#[test]
fn no_tree_has_fewer_non_terminals() {
    let mut exact = 0;
    for seed in 0..20_000 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let others = random.random_range(1..6);
        let vertices = others + random.random_range(1..10);
        let (across, within) = (random.random_range(0.3..0.8), [0.0, 0.05, 0.2][seed as usize % 3]);
        let pairs = (0..vertices).flat_map(|b| (0..b).map(move |a| [a, b]));
        let edges: Vec<_> = pairs
            .filter(|&[a, b]| random.random_bool(if a < others && b >= others { across } else { within }))
            .collect();
        let Some(truth) = fewest_that_join(vertices, others, &edges) else { continue };
        let bound = least(vertices, |vertex| vertex >= others, &edges);
        assert!(bound <= truth, "seed {seed}");
        exact += usize::from(bound == truth && truth > 1);
    }
    assert!(exact > 1000, "only {exact}");
}

/// Two corners that share a neighbour share two, so each after the first brings at most 7 of the 256 terminals.
#[test]
fn overlaps_count_on_a_hypercube() {
    let edges = (0..512u32).flat_map(|from| (0..9).map(move |bit| [from, from | 1 << bit]));
    let edges: Vec<_> = edges.filter(|ends| ends[0] != ends[1]).collect();
    assert_eq!(least(512, |corner| corner.count_ones() % 2 == 0, &edges), 37);
}
