//! The listing of full components against brute force. The attacker drops edges for as long as the checker lets it.

mod common;

use common::{optimum, tiny_graph};
use gridwise_proof::format::{Ends, Listing, Step};
use gridwise_proof::reduce::{Piece, Sequel};
use gridwise_proof::{Checked, Graph, MAX_COST, NEVER, measure_listing};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

fn after(graph: &Graph, step: Step) -> Checked<Graph> {
    let mut piece = Piece::first(graph.clone());
    if let Sequel::Lemma(lemma) = piece.apply(step)? {
        lemma.check()?;
    }
    Ok(piece.graph().clone())
}

fn keeping(mut kept: Vec<Ends>, shift: u32) -> Listing {
    kept.sort_unstable();
    Listing { shift, kept, work: u64::MAX }
}

fn all_edges(graph: &Graph) -> Vec<Ends> {
    graph.edges().map(|(ends, _)| ends).collect()
}

#[test]
fn no_edges_that_it_accepts_have_lost_the_optimum() {
    let (mut before, mut left) = (0, 0);
    for seed in 0..1500 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = tiny_graph(random, 15);
        let (truth, shift) = (optimum(&graph), *[0, 3, 20].choose(random).unwrap());
        let mut kept = all_edges(&graph);
        let is_fit = truth < MAX_COST && graph.edges().all(|(_, cost)| cost > 0);
        assert_eq!(after(&graph, Step::Keep(keeping(kept.clone(), shift))).is_ok(), is_fit, "seed {seed}");
        if !is_fit {
            continue;
        }
        kept.shuffle(random);
        before += kept.len();
        for edge in kept.clone() {
            let fewer: Vec<_> = kept.iter().copied().filter(|&other| other != edge).collect();
            if let Ok(smaller) = after(&graph, Step::Keep(keeping(fewer.clone(), shift))) {
                assert_eq!(optimum(&smaller), truth, "seed {seed}");
                kept = fewer;
            }
        }
        left += kept.len();
    }
    assert!(2 * left < before, "it lets {left} of {before} edges stay");
}

#[test]
fn a_listing_takes_no_more_work_than_it_states() {
    let graph = Graph::simplified(4, (0..3).map(|end| ([end, 3], 1)), 0..3);
    let listing = keeping(all_edges(&graph), 8);
    let work = measure_listing(&listing, &graph, NEVER);
    assert!(after(&graph, Step::Keep(Listing { work, ..listing.clone() })).is_ok());
    assert!(after(&graph, Step::Keep(Listing { work: work - 1, ..listing })).is_err());
}

#[test]
fn malformed_steps_are_rejected() {
    let graph = Graph::simplified(3, [([0, 1], 1), ([1, 2], 1 << 50)].into_iter(), [0, 2].into_iter());
    let keep = |kept: &[Ends], shift| Step::Keep(Listing { shift, kept: kept.into(), work: u64::MAX });
    assert!(after(&graph, keep(&[[0, 1], [1, 2]], 7)).is_ok());
    for step in [
        keep(&[[0, 1], [1, 2]], 8),
        keep(&[[0, 1], [1, 2]], 200),
        keep(&[[0, 1], [0, 1], [1, 2]], 0),
        keep(&[[0, 1], [1, 2], [2, 1]], 0),
        keep(&[[0, 1], [0, 2], [1, 2]], 0),
        keep(&[[0, 1], [1, 2], [1, 9]], 0),
        Step::Add(vec![([1, 1], 1)]),
        Step::Add(vec![([0, 3], 1)]),
        Step::Add(vec![([0, 2], MAX_COST + 1)]),
    ] {
        assert!(after(&graph, step.clone()).is_err(), "{step:?}");
    }
}

#[test]
fn added_edges_never_raise_the_optimum() {
    for seed in 0..300 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = tiny_graph(random, 10);
        let edges = all_edges(&graph).into_iter().map(|ends| (ends, random.random_range(0..20)));
        assert!(optimum(&after(&graph, Step::Add(edges.collect())).unwrap()) <= optimum(&graph));
    }
}
