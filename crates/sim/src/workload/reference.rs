//! The real solver on one thread, with no protocol around it.

use search::{Context, Cost, Decision, Instance, Presolved, Problem, Solution, Step, Walk};
use std::sync::Arc;

struct Alone {
    cutoff: Cost,
    best: Option<Arc<Solution>>,
    nodes: u64,
}

impl Alone {
    fn below(cutoff: Cost) -> Self {
        Self { cutoff, best: None, nodes: 0 }
    }

    fn holding(solution: Solution) -> Self {
        Self { cutoff: solution.cost, best: Some(Arc::new(solution)), nodes: 0 }
    }

    /// Searches the subtree until it is done or `enough` says so.
    fn search(
        mut self,
        problem: &Arc<dyn Problem>,
        code: &[Decision],
        enough: impl Fn(&Self) -> bool,
    ) -> Self {
        let (mut walk, mut cursor) = (Walk::new(code.to_vec()), problem.clone().cursor());
        loop {
            let step = walk.step(&mut *cursor, &mut self).expect("the solver works alone");
            self.nodes += 1;
            if step == Step::Done || enough(&self) {
                return self;
            }
        }
    }
}

impl Context for Alone {
    fn cutoff(&self) -> Cost {
        self.cutoff
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.best.clone()
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.cutoff {
            self.cutoff = solution.cost;
            self.best = Some(Arc::new(solution));
        }
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

/// The plan, unless the instance is infeasible.
pub(crate) fn presolve(instance: &dyn Instance) -> Option<Vec<u8>> {
    match instance.presolve(1, 0, &mut Alone::below(Cost::MAX)).expect("presolve works alone") {
        Presolved::Plan(plan) => Some(plan),
        Presolved::Infeasible => None,
    }
}

/// The nodes that a search takes. It stops once they are more than `most`.
pub(crate) fn part_size(part: &Arc<dyn Problem>, most: u64) -> u64 {
    Alone::holding(part.first_solution()).search(part, &[], |alone| alone.nodes > most).nodes
}

/// The nodes that all parts take, unless they are more than `most`.
pub(super) fn tree_size(instance: &dyn Instance, most: u64) -> Option<u64> {
    let Some(plan) = presolve(instance) else { return Some(1) };
    let plan = instance.open(&plan).expect("a fresh plan opens");
    Some(1 + plan.parts().iter().map(|part| part_size(part, most)).sum::<u64>())
        .filter(|&nodes| nodes <= most)
}

/// What a search that stopped early and lost fragments has left. One fragment falsely claims a subtree that was left open.
#[cfg(test)]
pub(super) fn gaps(instance: &dyn Instance, dice: &mut crate::dice::Dice) -> search::Gaps {
    use search::{Archive, Fragment, Ledger, Trie};
    let (bytes, archive) =
        (presolve(instance).expect("it has a tree"), Archive::new(std::io::sink(), u64::MAX));
    let mut search = |(part, problem): (usize, &Arc<dyn Problem>)| {
        let (mut walk, mut cursor) = (Walk::new(Vec::new()), problem.clone().cursor());
        let mut alone = Alone::holding(problem.first_solution());
        for _ in 0..dice.below(20) {
            walk.step(&mut *cursor, &mut alone).expect("the solver works alone");
            cursor.take_fragment(true).filter(|_| dice.percent(70)).map(|kept| archive.keep(part, &kept));
        }
        if let Some(code) = walk.give_away() {
            archive.keep(part, &Fragment { finished: Trie::at(&code, Trie::finished(1)), bytes: Vec::new() });
        }
        let mut ledger = Ledger::new(problem.clone());
        alone.best.iter().for_each(|best| _ = ledger.offer(best));
        ledger
    };
    let plan = instance.open(&bytes).expect("a fresh plan opens");
    let ledgers: Vec<_> = plan.parts().iter().enumerate().map(&mut search).collect();
    search::Gaps::of(&bytes, &archive, &ledgers)
}

pub(super) fn optimum(problem: &Arc<dyn Problem>) -> Cost {
    Alone::holding(problem.first_solution()).search(problem, &[], |_| false).cutoff
}

/// Whether a fresh search of the subtree finds a solution of the optimal cost. The subtree that holds the
/// first optimum must.
pub(super) fn yields(problem: &Arc<dyn Problem>, code: &[Decision], optimum: Cost) -> bool {
    Alone::below(optimum + 1).search(problem, code, |alone| alone.best.is_some()).best.is_some()
}
