//! The best tree so far, as a search with the cut LP sees it.

use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::heuristic::fusion::fuse;
use search::Cost;

/// Whoever holds the best tree.
pub(super) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
    /// Offers the held tree with those places of this one that are cheaper.
    fn fuse(&mut self, graph: &Graph, tree: Tree, effort: &mut Effort) {
        self.offer(fuse(graph, [self.tree(), tree], effort));
    }
    /// No tree of the current node that is under the cutoff costs less than this.
    fn raise_bound(&mut self, bound: Cost);
}
