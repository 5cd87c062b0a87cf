//! Presolve beside the search: it takes up the parts again, and judges whether what it has made of them is far better.
//!
//! The logarithm of a tree's size goes by the gap at its root, so the search's own size tells what a new gap is worth.

use super::Presolver;
use super::subproblem::Subproblem;
use crate::branch::Engine;
use crate::evidence::Evidence;
use crate::schedule::LongSearch;
use crate::schedule::Scheduled;
use crate::tuning::CHALLENGER_SHRINKING;
use search::{Challenge, Context, Cost, Failure, Presolver as _, Rival};

pub(crate) struct Challenger {
    presolver: Presolver,
    /// Until its first turn.
    plan: Option<Vec<u8>>,
    /// For each subproblem, the search that it was handed over to.
    searched: Vec<Searched>,
}

/// A graph that is left to the search.
#[derive(Clone, Copy)]
struct Searched {
    engine: Option<Engine>,
    edges: usize,
    root_bound: Cost,
    node_work: f64,
}

impl Searched {
    /// `None` if no search is known to suit the piece as it is now.
    fn of(scheduled: &Scheduled) -> Option<Self> {
        let LongSearch { engine, shortfall, node_work } = scheduled.long_search()?;
        let root_bound = scheduled.piece.lower_bound().saturating_sub(shortfall);
        Some(Self {
            engine: Some(engine),
            edges: scheduled.piece.network.edge_count(),
            root_bound,
            node_work,
        })
    }

    /// For want of a measure, its search is taken to be like any other.
    fn guess(scheduled: &Scheduled) -> Self {
        let edges = scheduled.piece.network.edge_count();
        Self { engine: None, edges, root_bound: scheduled.piece.lower_bound(), node_work: edges as f64 }
    }

    fn gap(&self, best: Cost) -> f64 {
        best.saturating_sub(self.root_bound).max(1) as f64
    }
}

impl Challenger {
    pub fn new(presolver: Presolver, plan: &[u8]) -> Self {
        Self { presolver, plan: Some(plan.to_vec()), searched: Vec::new() }
    }

    /// The work of searching what is left now, as a share of the searched plan's. `None` if it is not fit to be searched.
    fn share(&self, subproblems: &[Subproblem], rival: Rival) -> Option<f64> {
        let best = |scheduled: &Scheduled| scheduled.piece.best.as_ref().map(|best| best.cost);
        let best_of_subproblem =
            |subproblem: &Subproblem| subproblem.pieces.iter().map(best).sum::<Option<Cost>>();
        let open = subproblems
            .iter()
            .flat_map(|subproblem| &subproblem.pieces)
            .filter(|scheduled| !scheduled.piece.is_solved());
        let new: Vec<_> =
            open.map(|scheduled| Searched::of(scheduled).zip(best(scheduled))).collect::<Option<_>>()?;
        if new.is_empty() {
            return Some(0.0);
        }
        let old = self
            .searched
            .iter()
            .zip(subproblems)
            .map(|(&searched, subproblem)| Some((searched, best_of_subproblem(subproblem)?)));
        let old: Vec<_> = old.collect::<Option<_>>()?;
        let widest = old.iter().map(|(part, best)| part.gap(*best)).fold(1.0, f64::max);
        let growth = (rival.nodes.max(1) as f64 * rival.growth()).ln() / widest;
        let work = |plan: &[(Searched, Cost)]| -> f64 {
            plan.iter().map(|(part, best)| part.node_work * (growth * part.gap(*best)).exp()).sum()
        };
        // A split counts as shrinking.
        let size = |plan: &[(Searched, Cost)]| -> f64 {
            plan.iter().map(|(part, _)| (part.edges as f64).powi(2)).sum()
        };
        // Bounds replace each other only from weaker to stronger, so that no two can take turns.
        let hardest = |plan: &[(Searched, Cost)]| {
            plan.iter().map(|(part, best)| (part.gap(*best), part.engine)).max_by(|a, b| a.0.total_cmp(&b.0))
        };
        let is_stronger = hardest(&new)
            .zip(hardest(&old))
            .is_some_and(|(new, old)| new.1 != old.1 && new.0 < CHALLENGER_SHRINKING * old.0);
        (is_stronger || size(&new) < CHALLENGER_SHRINKING * size(&old)).then(|| work(&new) / work(&old))
    }
}

impl search::Challenger for Challenger {
    fn run(&mut self, rival: Rival, context: &mut dyn Context) -> Result<Challenge, Failure> {
        if let Some(plan) = self.plan.take() {
            self.presolver.follow(&plan)?;
            let pieces = self.presolver.subproblems().iter().flat_map(|subproblem| &subproblem.pieces);
            self.searched = pieces
                .map(|scheduled| Searched::of(scheduled).unwrap_or_else(|| Searched::guess(scheduled)))
                .collect();
        }
        // Its plan would lack the steps too, and replace one whose author has them.
        let lacks_steps = self.presolver.evidence.as_ref().is_some_and(Evidence::lacks_steps);
        if lacks_steps || self.presolver.go_on(rival.horizon().as_nanos() as f64, context)? {
            return Ok(Challenge::Idle);
        }
        let subproblems = self.presolver.subproblems();
        let share = self.share(subproblems, rival);
        tracing::trace!(?share, ?rival, "challenge");
        if share.is_some_and(|share| rival.is_beaten_by(share)) {
            return self.presolver.hand_over().map(Challenge::Won);
        }
        Ok(if subproblems.iter().all(|subproblem| subproblem.open_edges() == 0) {
            Challenge::Idle
        } else {
            Challenge::Paused
        })
    }
}
