//! Every kind of task, so that a peer can run one from its blocks alone.

use crate::branch::{ERRANDS, run_errand};
use crate::lp::{Stretch, Tightening};
use crate::probing::Window;
use crate::schedule::new_solver;
use crate::tasks::{self, Portable, Reader};
use crate::tiles;
use search::Failure;
use search::tasks::{Output, Runner, Task, no_tasks};

/// A [`Portable`] type `T` is listed as `(T::KIND, tasks::run::<T>)`, and a [`Reader`] with `tasks::read`.
const KINDS: &[(&str, Runner)] = &[
    (Window::KIND, tasks::run::<Window>),
    (tiles::KIND, tiles::run),
    (Stretch::KIND, |task, interrupted| tasks::read(task, interrupted, Stretch::run)),
    (Tightening::KIND, |task, interrupted| tasks::read(task, interrupted, Tightening::run)),
    (ERRANDS[0], |task, interrupted| run_errand(task, interrupted, new_solver)),
    (ERRANDS[1], |task, interrupted| run_errand(task, interrupted, new_solver)),
];

pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let run = KINDS.iter().find(|(kind, _)| *kind == task.kind()).map_or(no_tasks as Runner, |&(_, run)| run);
    run(task, interrupted)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::{Edge, Graph};
    use crate::heuristic::Tree;
    use crate::share::{Fleet, growing_pool};
    use crate::{Settings, Technique, bitmap};
    use search::tasks::{Board, Notice};
    use std::collections::BTreeSet;
    use std::sync::Arc;

    /// Each house has drops to three of the corners near it.
    fn town(side: u32, seed: u64) -> Graph {
        let (corners, cost) = (side * side, |draw: u32| 10 + search::mix(seed << 32 | u64::from(draw)) % 90);
        let streets = (0..corners).flat_map(|at| [[at, at + 1], [at, at + side]]);
        let streets = streets.map(|ends| Edge { ends, cost: 3 * cost(ends[0] + 7 * ends[1]) });
        let drops = (0..corners).flat_map(|at| [0, 1, side].map(|step| [corners + at, at + step]));
        let drops = drops.map(|ends| Edge { ends, cost: (1 << 30) + cost(ends[0] + 5 * ends[1]) });
        let edges = streets.chain(drops).filter(|edge| edge.ends[1] < corners).collect();
        Graph::new(2 * corners as usize, edges, (corners..2 * corners).chain([0]).collect())
    }

    /// By the LP alone. Nobody takes its tasks, so it runs each of them itself, from their blocks.
    fn optimum(graph: &Graph, helpers: usize, kinds: &mut BTreeSet<String>) -> u64 {
        use Technique::*;
        let kept = [Presolve, CutLp, Leaves, FeedRows, ZeroHalf, Heuristics, LpSupport];
        let settings =
            Settings::default().without(Technique::ALL.iter().copied().filter(|it| !kept.contains(it)));
        let (mut solver, board) = (new_solver(graph, u64::MAX, settings, 0), Arc::new(Board::default()));
        board.attend();
        let (pool, _) =
            growing_pool(1, 1, Fleet { board: board.clone(), helpers, runner: run_task }).unwrap();
        pool.install(|| solver.run_in_pool(u64::MAX, &false.into()));
        for notice in board.take_notices() {
            let Notice::Posted(tasks) = notice else { continue };
            kinds.extend(tasks.iter().map(|task| task.kind().to_owned()));
        }
        Tree::spanning(graph, &bitmap::reached(graph, &solver.best_edges())).unwrap().cost
    }

    #[test]
    fn an_lp_proves_the_same_optimum_with_its_flows_and_heuristics_as_tasks() {
        let (mut alone, mut helped) = Default::default();
        for graph in (0..4).map(|seed| town(14, seed)) {
            assert_eq!(optimum(&graph, 0, &mut alone), optimum(&graph, 3, &mut helped));
        }
        assert!(alone.is_empty());
        assert!(["flows", "paths", "support"].iter().all(|&kind| helped.contains(kind)), "{helped:?}");
    }
}
