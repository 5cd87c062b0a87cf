//! What an LP remembers between the calls of a round.

use crate::graph::Vertex;
use crate::lp::digraph::Arc;
use crate::lp::gradient::Run;
use crate::lp::mending::Districts;
use crate::lp::row::Row;
use crate::lp::visits::Visits;
use rustc_hash::FxHashSet;
use search::tasks::Block;
use std::sync::atomic::AtomicU64;

pub(super) struct Abroad {
    pub(super) map: Block,
    /// How many of the sinks are terminals. They come first.
    pub(super) first_sinks: usize,
    /// Of the last round's flows, wherever they ran.
    pub flow_work: AtomicU64,
}

#[derive(Clone, Default)]
pub(super) struct Sweeping {
    pub(super) order: std::sync::Arc<[Arc]>,
    /// Those of this round that are over.
    pub(super) runs: u32,
    pub(super) districts: Districts,
    /// The sinks whose last growths found cuts.
    pub(super) restless: FxHashSet<Vertex>,
    /// For each arc, from 1 if it has no reduced cost down to 0. Only a tight arc stands in the way of a new cut's price.
    pub(super) tightness: std::sync::Arc<[f32]>,
}

/// The rows that the values violate, as far as they have been found.
#[derive(Default)]
pub(super) struct Violated {
    pub(super) seed: u64,
    pub(super) visits: Visits,
    /// The zero-half cuts, and the rows about one vertex.
    pub(super) others: Option<(Vec<Row>, Vec<Row>)>,
    /// Of the visits.
    pub(super) work: u64,
}

/// How far a round has come. Whatever is dropped of it costs only work.
#[derive(Default)]
pub(super) enum Round {
    #[default]
    Due,
    Seeking(Violated),
    /// The rows that the values violate have been added, and the cuts among them took this work.
    Separated(u64),
    Stepping(Run),
}

/// A copy does not take over a pause.
impl Clone for Round {
    fn clone(&self) -> Self {
        if let &Self::Separated(work) = self { Self::Separated(work) } else { Self::Due }
    }
}
