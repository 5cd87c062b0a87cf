use gridwise_search::synthetic::{Subtree, Synthetic};
use gridwise_search::{Cost, Ledger, NeedsSolution, Problem, Trie};
use std::sync::Arc;

#[test]
fn a_ledger_refuses_codes_without_their_solution_and_solutions_with_a_false_cost() {
    let mut ledger = Ledger::new(Arc::new(Synthetic::new(3, 0)));
    assert_eq!(ledger.merge(&Trie::finished(3), Synthetic::OPTIMUM), Err(NeedsSolution));
    let mut forged = (**ledger.best()).clone();
    forged.cost -= 1;
    assert!(!ledger.offer(&Arc::new(forged)));
}

#[test]
fn the_synthetic_file_round_trips_and_rejects_nonsense() {
    let tree = Synthetic { pace_us: 3, improvements: 4, lures: 5, ..Synthetic::new(101, 2) };
    assert_eq!(Synthetic::parse(tree.to_string().as_bytes()), Ok(tree));
    assert!(Synthetic::parse(b"SYNTHETIC nodes=-1").is_err());
}

/// Visits leaves in the given order, and returns each new best.
fn bests(tree: Synthetic, mut best: Cost, leaves: &[Subtree]) -> Vec<Cost> {
    let improve = |&leaf| {
        best = tree.find(leaf, best).filter(|found| found.cost < best)?.cost;
        Some(best)
    };
    leaves.iter().filter_map(improve).collect()
}

fn leaves(node: Subtree) -> Vec<Subtree> {
    match node.nodes() {
        1 => vec![node],
        _ => [leaves(node.child(true)), leaves(node.child(false))].concat(),
    }
}

#[test]
fn lures_keep_solutions_coming_but_only_the_planted_leaf_holds_the_optimum() {
    let mut solutions = 0;
    for seed in 0..100 {
        let tree = Synthetic { lures: 54, ..Synthetic::new(5001, seed) };
        let (leaves, first) = (leaves(tree.subtree(&[]).unwrap()), tree.first_solution().cost);
        for cutoff in [first, Synthetic::OPTIMUM + 2, Synthetic::OPTIMUM + 1] {
            let found = leaves.iter().filter_map(|&leaf| tree.find(leaf, cutoff));
            assert_eq!(found.filter(|found| found.cost <= Synthetic::OPTIMUM).count(), 1, "seed {seed}");
        }
        let bests = bests(tree, first, &leaves);
        assert_eq!(bests.last(), Some(&Synthetic::OPTIMUM), "seed {seed}");
        solutions += bests.len();
    }
    assert!((2300..3300).contains(&solutions), "{solutions}");
}
