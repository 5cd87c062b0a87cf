//! Lower bounds, and what their reduced costs rule out.
//!
//! All of them see a tree as an arborescence that grows from a root terminal, so each edge is two arcs.
//! [`dual_ascent`] is quick on any graph. `flow`, `star`, `cover` and `parents` are LP relaxations for graphs that
//! need much branching.

mod ascent;
pub(crate) mod cover;
pub mod dual_ascent;
pub(crate) mod flow;
pub(crate) mod lanes;
pub(crate) mod parents;
mod prices;
pub mod reduced_cost;
pub(crate) mod relaxation;
mod sites;
pub(crate) mod star;
pub(crate) mod subgraph;

use crate::graph::{EdgeId, Vertex};

/// The index of the arc from `tail` to `head` along `edge`. The opposite arc is `arc ^ 1`.
pub fn arc(edge: EdgeId, tail: Vertex, head: Vertex) -> usize {
    2 * edge as usize + usize::from(tail > head)
}

/// Which way a search for shortest paths follows the arcs.
#[derive(Clone, Copy)]
pub enum Direction {
    Along = 0,
    Against = 1,
}

impl Direction {
    /// The arc whose length counts when the search moves along `step`.
    #[inline]
    pub fn of(self, step: usize) -> usize {
        step ^ self as usize
    }
}
