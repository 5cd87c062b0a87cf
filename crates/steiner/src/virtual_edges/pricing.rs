//! The cut LP, run only for its prices.

use super::prices::{self, Join};
use crate::bound::dual_ascent::best_dual;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic;
use crate::lp::CutLp;
use crate::lp::digraph::Digraph;
use crate::tuning::{VIRTUAL_LP_ERROR, VIRTUAL_LP_MOST_ROUNDS};
use search::Cost;

pub(super) struct Pricing {
    relaxation: CutLp,
    dearest: Cost,
}

impl Pricing {
    pub fn new(graph: &Graph, effort: &mut Effort) -> Self {
        let tree = heuristic::quick_tree(graph).expect("a listing joins the terminals");
        let tree = heuristic::one_round(graph, tree, &|| effort.interrupted());
        effort.spend(heuristic::local_search_work(graph) / 2);
        let root = best_dual(graph, graph.terminals(), effort).root;
        let mut relaxation = CutLp::new(Digraph::new(graph, root).with_overlaps(), false, effort);
        relaxation.start_from(graph, &tree);
        Self { relaxation, dearest: tree.cost }
    }

    /// Makes one round, and returns the prices once they are good enough.
    pub fn advance(&mut self, graph: &Graph, effort: &mut Effort) -> Option<Vec<Join>> {
        let Self { relaxation, dearest } = self;
        let before = relaxation.saddle_value;
        relaxation.improve(effort);
        let (now, (bound, dual)) = (relaxation.saddle_value, relaxation.peek(graph, *dearest));
        tracing::trace!(saddle = now, bound, "priced");
        let error = (now - before).abs().max(now - bound);
        (error <= VIRTUAL_LP_ERROR * now || relaxation.rounds >= VIRTUAL_LP_MOST_ROUNDS)
            .then(|| prices::of_dual(graph, &dual(effort), effort))
    }
}
