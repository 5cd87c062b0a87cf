//! What the search asks of an LP relaxation that is solved by an augmented Lagrangian method.
//!
//! Such a method gives two numbers. Its estimate of the relaxation's value is no bound, but settles within a
//! few sweeps. Its bound is exact, and lags behind. A high penalty moves the estimate fast, and a low one
//! shrinks the lag.

use super::subgraph::Subgraph;
use crate::graph::{EdgeId, Graph, Vertex};
use proof::format::Move;
use search::Cost;

pub trait Relaxation: Send + 'static {
    type State: Hint;

    /// What a unit of its work comes to in those of [`crate::effort::Effort`].
    const UNIT: u64;
    /// Whether its search also dives at random. On covers the weighting search finds trees sooner.
    const DIVES: bool = false;

    fn new(graph: &Graph, root: Vertex) -> Self;

    fn state(&self) -> &Self::State;

    fn restore(&mut self, state: &Self::State);

    /// Turns to `node`. It must follow every change of the node or of the state.
    fn enter(&mut self, graph: &Graph, node: &mut Subgraph, penalty: f32);

    /// Makes a few sweeps, and prices the node.
    fn round(&mut self, node: &Subgraph, penalty: f32) -> Reading;

    /// The share of a full dual step that is taken. It is part of the state.
    fn stride(&mut self) -> &mut f32;

    /// Rules out, by the last prices, what no tree cheaper than `closing` uses, and marks `In` what all of
    /// them use. False if there is no such tree.
    fn eliminate(&mut self, node: &mut Subgraph, closing: Cost) -> bool;

    /// The last prices reached `closing`. Makes them as short to write as they can be while they do.
    fn coarsen(&mut self, _node: &Subgraph, _closing: Cost) {}

    /// What the checker needs in order to repeat the last pricing.
    fn witness(&self, node: &Subgraph) -> Move;

    /// Shows each undecided vertex, with how much of it is used and how much capacity leaves it.
    fn free_vertices(&mut self, node: &Subgraph, visit: impl FnMut(Vertex, f32, f32));

    /// How many edges are in use, if it heeds the node's limits on that.
    fn edge_count(&self) -> Option<f32> {
        None
    }

    /// Whether it has met other limits than its state was made for, since this was last asked.
    fn take_new_count(&mut self) -> bool {
        false
    }

    /// The edges in use, and how much of each.
    fn usage(&self) -> Vec<(EdgeId, f32)>;

    /// All work so far, in its own units.
    fn work(&self) -> u64;
}

/// A point on the method's way. Any node may start from any of them.
pub trait Hint: Default + Send {
    /// Like `clone_from`, and it reuses all memory.
    fn copy_from(&mut self, other: &Self);

    fn bytes(&self) -> usize;
}

/// What one round showed.
pub struct Reading {
    pub estimate: f64,
    /// How far the bound, before it was rounded up, is behind the estimate.
    pub lag: f64,
    /// `Cost::MAX` if the node holds no tree.
    pub bound: Cost,
}

/// The cost of what must not be used.
pub(super) const BARRED: f32 = 1e30;

/// Unlike `f32::max`, this is one instruction.
#[inline(always)]
pub(super) fn larger(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

/// Fisher and Yates's shuffle, with a generator that is just good enough, and far faster than the library's.
pub(super) fn shuffle(items: &mut [u32], seed: u64) {
    let mut state = seed.wrapping_mul(0xbf58_476d_1ce4_e5b9);
    for index in 1..items.len() {
        state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (state ^ state >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32;
        items.swap(index, ((mixed * (index as u64 + 1)) >> 32) as usize);
    }
}
