//! The best tree so far, as a search with the cut LP sees it.

use crate::heuristic::Tree;
use search::Cost;

/// Whoever holds the best tree.
pub(super) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
    /// No tree of the current node that is under the cutoff costs less than this.
    fn raise_bound(&mut self, bound: Cost);
}
