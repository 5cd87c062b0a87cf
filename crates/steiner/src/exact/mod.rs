//! Methods that close a sparse part, or one with few terminals, where dual ascent and branching would not.

mod branch_and_cut;
mod cursor;

use branch_and_cut::BranchAndCut;
pub(crate) use cursor::LpCursor;

use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::{Settings, Technique};
use search::{Cost, Expansion};

const MOST_EDGES_PER_VERTEX: f64 = 2.9;
const WORTH_REDUCING: f64 = 0.8;
const SEARCH_SHARE: u64 = 8;

/// Whoever holds the best tree.
pub(crate) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
}

impl Incumbent for Tree {
    fn cutoff(&self) -> Cost {
        self.cost
    }

    fn tree(&self) -> Tree {
        self.clone()
    }

    fn offer(&mut self, tree: Tree) {
        if tree.cost < self.cost {
            *self = tree;
        }
    }
}

pub(crate) struct Verdict {
    /// On the optimum. It equals the cost of the tree if that is optimal.
    pub bound: Cost,
    /// For each edge, whether a tree that is cheaper than the one held may use it.
    pub useful: Vec<bool>,
}

/// Whether the LP is the better bound for this graph. On dense graphs its cuts are long and its gap is wide.
pub(crate) fn suits_lp(graph: &Graph, settings: Settings) -> bool {
    let sparse = graph.edges().len() as f64 <= MOST_EDGES_PER_VERTEX * graph.vertex_count() as f64;
    settings.uses(Technique::CutLp) && graph.terminals().len() > 1 && sparse
}

/// Improves `tree`, and tries to prove it optimal with work in proportion to that of one bound.
pub(crate) fn attack(
    graph: &Graph,
    tree: &mut Tree,
    settings: Settings,
    notes: &Notes,
    effort: &mut Effort,
) -> Verdict {
    let mut verdict = Verdict { bound: 0, useful: vec![true; graph.edges().len()] };
    if !suits_lp(graph, settings) {
        return verdict;
    }
    let mut search = BranchAndCut::new(graph, settings, notes.clone());
    let expansion = search.expand(graph, tree, effort);
    if let Some(network) = search.network() {
        verdict.useful = (0..graph.edges().len()).map(|edge| network.edge_alive(edge)).collect();
    }
    // If much is gone, the reductions will do better than a search.
    let left = verdict.useful.iter().filter(|&&useful| useful).count() as f64 / graph.edges().len() as f64;
    let closed = match expansion {
        Expansion::Closed => true,
        Expansion::Split(decision) if left > WORTH_REDUCING => effort
            .within(SEARCH_SHARE * effort.spent(), |effort| {
                notes.only_if(|| search.close_children(graph, decision, tree, effort))
            }),
        _ => false,
    };
    verdict.bound = if closed { tree.cost } else { search.bound().min(tree.cost) };
    verdict
}
