use gridwise_search::local::{Options, Outcome, Progress, solve};
use gridwise_search::synthetic::{Subtree, Synthetic};
use gridwise_search::{
    Cost, Failure, Instance, Ledger, NeedsSolution, Plan, Presolved, Presolver, Problem, Trie,
};
use std::sync::Arc;
use std::time::Duration;

#[test]
fn threads_expand_the_whole_tree_and_find_the_planted_leaf() {
    for (seed, threads) in (0..40).zip([1, 2, 3, 8].into_iter().cycle()) {
        let tree = Synthetic::new(1 + seed * seed * 50, seed);
        match solve(&tree, &Options { threads, ..Options::default() }, |_| true).unwrap() {
            Outcome::Optimal { best, nodes } => {
                assert_eq!((best.cost, nodes), (Synthetic::OPTIMUM, tree.nodes))
            }
            other => panic!("seed {seed}: {other:?}"),
        }
    }
}

#[test]
fn a_stopped_search_is_not_called_optimal() {
    let options = Options { threads: 2, ..Options::default() };
    let outcome = solve(&Synthetic::new(1 << 50, 1), &options, |progress| progress.nodes == 0).unwrap();
    assert!(matches!(outcome, Outcome::Stopped { lower_bound: 0, nodes: 1.., .. }), "{outcome:?}");
}

struct Buggy;

impl Instance for Buggy {
    fn cost_of(&self, _: &[u8]) -> Option<Cost> {
        None
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        panic!("a planted bug")
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        unreachable!()
    }
}

#[test]
fn a_panic_in_the_solver_is_a_failure() {
    let failure = solve(&Buggy, &Options::default(), |_| true).unwrap_err();
    assert_eq!(failure.0, "the solver panicked");
}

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

/// A plan whose first part never ends.
struct Unequal(Vec<Arc<dyn Problem>>);

impl Instance for Unequal {
    fn cost_of(&self, _: &[u8]) -> Option<Cost> {
        Some(0)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(Vec::new()))
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Self(self.0.clone())))
    }
}

impl Plan for Unequal {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.0
    }

    fn fixed_cost(&self) -> Cost {
        0
    }

    fn assemble(&self, _: &[&[u8]]) -> Vec<u8> {
        Vec::new()
    }
}

#[test]
fn a_hard_part_starves_no_other() {
    let plan = Unequal(vec![Arc::new(Synthetic::new(1 << 50, 1)), Arc::new(Synthetic::new(101, 2))]);
    let options = Options { time_limit: Some(Duration::from_secs(60)), ..Options::default() };
    let mut bound = 0;
    let watch = |progress: Progress| {
        bound = progress.lower_bound;
        bound == 0
    };
    solve(&plan, &options, watch).unwrap();
    assert_eq!(bound, Synthetic::OPTIMUM, "the small part was never finished");
}
