//! A piece as a search takes it.

use crate::format::Ends;
use crate::graph::{Graph, sorted};
use crate::rejection::rejection;
use crate::{Cost, Fingerprint, Rejection, Vertex};
use std::sync::OnceLock;

/// A cost times a scale. Both are at most 2^60, and a record holds at most 2^30 numbers of 64 bits, so nothing overflows.
pub(super) type Scaled = i128;

/// A piece that no longer changes.
#[derive(Debug)]
pub struct Problem {
    /// Sorted, lower end first.
    pub(super) edges: Vec<(Ends, Cost)>,
    pub(super) is_terminal: Vec<bool>,
    /// Terminals with one edge in every optimal tree.
    pub(super) is_leaf: Vec<bool>,
    /// Every tree costs a multiple of this.
    divisor: Cost,
    pub(super) fingerprint: Fingerprint,
    graph: OnceLock<Box<Graph>>,
}

impl Problem {
    /// The graph must be simple, with all vertices in range and no cost over [`crate::MAX_COST`].
    pub fn new(
        vertex_count: usize,
        edges: impl Iterator<Item = (Ends, Cost)>,
        terminals: impl Iterator<Item = Vertex>,
    ) -> Self {
        let edges = sorted(edges.collect());
        let mut is_terminal = vec![false; vertex_count];
        terminals.for_each(|terminal| is_terminal[terminal as usize] = true);
        let divisor = edges.iter().fold(0, |divisor, &(_, cost)| common_divisor(cost, divisor)).max(1);
        let terminals = (0..).zip(&is_terminal).filter(|pair| *pair.1).map(|(vertex, _)| vertex);
        let fingerprint = Fingerprint::of(edges.iter().copied(), terminals);
        let is_leaf = vec![false; vertex_count];
        Self { edges, is_terminal, is_leaf, divisor, fingerprint, graph: OnceLock::new() }
    }

    /// They must be in range. What a search then shows counts only for a piece that has left it under this [name](Self::name).
    #[must_use]
    pub fn with_leaves(mut self, leaves: impl Iterator<Item = Vertex>) -> Self {
        leaves.for_each(|leaf| self.is_leaf[leaf as usize] = true);
        self
    }

    /// Of its edges and terminals alone, as stored receipts have it.
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    pub fn name(&self) -> Fingerprint {
        self.fingerprint.with_leaves((0..).zip(&self.is_leaf).filter(|pair| *pair.1).map(|pair| pair.0))
    }

    /// Each vertex's links come cheapest first.
    pub(super) fn graph(&self) -> &Graph {
        self.graph.get_or_init(|| {
            let mut edges = self.edges.clone();
            edges.sort_unstable_by_key(|&(_, cost)| cost);
            let terminals = (0..).zip(&self.is_terminal).filter(|&(_, &is_terminal)| is_terminal);
            Graph::new(self.is_terminal.len(), edges, terminals.map(|(vertex, _)| vertex)).into()
        })
    }

    /// By how much a tree below `target` can exceed a scaled bound, if there can be one.
    pub(super) fn slack(&self, bound: Scaled, scale: u64, target: Cost) -> Option<Scaled> {
        let dearest = target.saturating_sub(1) / self.divisor * self.divisor;
        Some(Scaled::from(dearest) * Scaled::from(scale) - bound).filter(|&slack| slack >= 0)
    }

    /// The least cost that a scaled bound allows. It must have some slack.
    pub(super) fn round_up(&self, bound: Scaled, scale: u64) -> Cost {
        let unit = Scaled::from(scale) * Scaled::from(self.divisor);
        ((bound.max(0) + unit - 1) / unit) as Cost * self.divisor
    }
}

impl Eq for Problem {}

impl PartialEq for Problem {
    fn eq(&self, other: &Self) -> bool {
        self.edges == other.edges && self.is_terminal == other.is_terminal && self.is_leaf == other.is_leaf
    }
}

pub(super) fn common_divisor(a: Cost, b: Cost) -> Cost {
    if b == 0 { a } else { common_divisor(b, a % b) }
}

pub(super) fn no_cover() -> Rejection {
    rejection!("no cover has been stated")
}
