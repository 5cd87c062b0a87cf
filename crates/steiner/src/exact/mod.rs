//! Methods that close a sparse part, or one with few terminals, where dual ascent and branching would not.

mod all_subsets;
mod branch_and_cut;
mod convergence;
mod probing;
mod rounding;
mod subsets;
mod treewidth;

pub(crate) use all_subsets::AllSubsets;
pub(crate) use branch_and_cut::BranchAndCut;
pub(crate) use subsets::Subsets;
pub(crate) use treewidth::Treewidth;

use crate::bound::Direction;
use crate::bound::dual_ascent::{Dual, dual_ascent};
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::digraph::Digraph;
use crate::share::workers_for;
use crate::tuning::ASCENT_ROOTS_TRIED;
use search::Cost;

/// Whoever holds the best tree.
pub(crate) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
    /// No tree of the current node that is under the cutoff costs less than this.
    fn raise_bound(&mut self, bound: Cost);
}

/// The terminal from which the farthest other is nearest.
fn most_central(graph: &Graph, effort: &mut Effort) -> Vertex {
    let terminals = graph.terminals();
    let lengths: Vec<_> = graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect();
    let digraph = Digraph::new(graph, terminals[0]).with_arcs_into_root();
    let measure = |&terminal: &Vertex, effort: &mut Effort| {
        effort.spend(50 * graph.edges().len() as u64);
        let sources = if effort.interrupted() { &[][..] } else { &[terminal] };
        let distances = digraph.distances(sources, Direction::Along, &lengths, Cost::MAX);
        (terminals.iter().map(|&other| distances[other as usize]).max(), terminal)
    };
    let radii =
        effort.on_at_most(workers_for(graph.vertex_count()), |effort| effort.share(terminals, measure));
    radii.into_iter().min().expect("a part has terminals").1
}

/// The best dual ascent from a few of these terminals.
pub(crate) fn best_dual(graph: &Graph, terminals: &[Vertex], effort: &mut Effort) -> Dual {
    let roots = terminals.iter().step_by(terminals.len().div_ceil(ASCENT_ROOTS_TRIED));
    let ascend = |&root: &Vertex, effort: &mut Effort| {
        dual_ascent(graph, root, &|| effort.interrupted()).inspect(|dual| _ = effort.spend(dual.work))
    };
    let duals = effort.on_at_most(workers_for(graph.vertex_count()), |effort| effort.share(roots, ascend));
    duals.into_iter().flatten().max_by_key(|dual| dual.bound).expect("a part is connected")
}
