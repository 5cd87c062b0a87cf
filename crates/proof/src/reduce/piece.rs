//! A piece of the graph, and what has been shown of it.

use super::survey::Survey;
use crate::format::{Ends, PieceId};
use crate::{Cost, Fingerprint, Graph, Instance, PieceReceipt, Summary, Vertex};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stretch {
    pub cost: Cost,
    /// It may not be there once the step is taken, so it cannot settle a tie.
    pub is_doubtful: bool,
}

#[derive(Clone)]
pub struct Piece {
    pub(super) id: PieceId,
    /// As it was made, and the pieces that were detached from it and need a tree.
    pub(super) whole: Fingerprint,
    pub(super) detached: Vec<Fingerprint>,
    pub(super) graph: Graph,
    pub(super) survey: Option<Survey>,
    /// In a run of trims: their anchor, and some vertices' neighbours that are no leaves or that anchor. No trim changes those.
    pub(super) ways_in: Option<(Vertex, FxHashMap<Vertex, Vec<Vertex>>)>,
    /// How many low bits of each cost are noise.
    pub(super) shift: u32,
    pub(super) summary: Summary,
    pub(super) supposition: Supposition,
}

/// What is assumed of the tree in the present case. It is kept from step to step, only for its memory.
#[derive(Clone, Default)]
pub(super) struct Supposition {
    /// The edges that it has, in order.
    pub(super) inside: Vec<Ends>,
    pub(super) details: Vec<Detail>,
    /// Those of the graph that it does not have.
    pub(super) outside: Vec<Ends>,
    /// For each of the step's walks: its longest, and whether it both earns profits and reaches a terminal.
    pub(super) stretches: Vec<(Stretch, bool)>,
    /// The walks of the next exchange.
    pub(super) mends: Vec<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct Detail {
    /// `None` if there is no such edge, so that no tree is in this case.
    pub(super) cost: Option<Cost>,
    /// The bit of each end.
    pub(super) bits: [u64; 2],
    /// How many edges were outside when it was assumed.
    pub(super) outside: usize,
}

impl Piece {
    pub fn whole(instance: &Instance) -> Self {
        let plain = instance.plain();
        let graph =
            Graph::new(plain.vertex_count, plain.edges.iter().copied(), plain.terminals.iter().copied());
        Self { whole: instance.fingerprint(), ..Self::first(graph.with_leaves(plain.leaves.iter().copied())) }
    }

    pub fn first(graph: Graph) -> Self {
        Self::new(0, None, graph)
    }

    pub(super) fn new(id: PieceId, parent: Option<PieceId>, graph: Graph) -> Self {
        Self {
            id,
            whole: graph.name(),
            detached: Vec::new(),
            graph,
            survey: None,
            ways_in: None,
            supposition: Supposition::default(),
            shift: 0,
            summary: Summary { parent, fixed: 0, cap: Cost::MAX, floor: 0 },
        }
    }

    pub fn id(&self) -> PieceId {
        self.id
    }

    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// Of the graph that it was made with.
    pub fn fingerprint(&self) -> Fingerprint {
        self.whole
    }

    /// Its summary, for another machine. It is good only once the steps' lemmas have been checked.
    pub fn receipts(&self) -> Vec<PieceReceipt> {
        let Summary { fixed, cap, floor, .. } = self.summary;
        let edges = self.graph.edges().map(|(ends, cost)| (ends, cost >> self.shift));
        let left = (self.graph.terminal_count() > 1).then(|| Fingerprint::of(edges, self.graph.terminals()));
        let named = left.map(|left| left.with_leaves(self.graph.leaves()));
        let rest = self.detached.iter().copied().chain(named).collect();
        // A search names what is left without its leaves.
        let plain = named.zip(left).filter(|(named, left)| named != left);
        let plain = plain.map(|(named, left)| PieceReceipt::issue(named, Cost::MAX, 0, vec![left]));
        let floor =
            (floor > fixed.min(cap)).then(|| PieceReceipt::issue(self.whole, floor, floor, Vec::new()));
        plain.into_iter().chain(floor).chain([PieceReceipt::issue(self.whole, cap, fixed, rest)]).collect()
    }
}
