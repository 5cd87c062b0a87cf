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

use crate::bound::dual_ascent::{Dual, dual_ascent};
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use search::Cost;

const ROOTS_TRIED: usize = 4;

/// Whoever holds the best tree.
pub(crate) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
    /// No tree of the current node that is under the cutoff costs less than this.
    fn raise_bound(&mut self, bound: Cost);
}

/// The best dual ascent from a few of these terminals.
fn best_dual(graph: &Graph, terminals: &[Vertex], effort: &mut Effort) -> Dual {
    let roots = terminals.iter().step_by(terminals.len().div_ceil(ROOTS_TRIED));
    let duals = roots.filter_map(|&root| {
        dual_ascent(graph, root, &|| effort.interrupted()).inspect(|dual| _ = effort.spend(dual.work))
    });
    duals.max_by_key(|dual| dual.bound).expect("a part is connected")
}
