//! What an LP remembers between the calls of a round.

use crate::lp::gradient::{Run, Steps};
use crate::lp::mesh::MeshLp;
use crate::lp::row::Row;
use crate::lp::visits::Visits;
use crate::share::Background;
use search::tasks::Block;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

pub(super) struct Abroad {
    pub(super) map: Block,
    /// How many of the sinks are terminals. They come first.
    pub(super) first_sinks: usize,
    /// Of the last round's flows, wherever they ran.
    pub flow_work: AtomicU64,
}

/// A place as other machines have it, before any decision.
pub(super) struct Origin {
    pub(super) block: Block,
    pub(super) rows: Vec<Row>,
    pub(super) alive: Vec<bool>,
    pub(super) sinks: usize,
    pub(super) steps: Steps,
}

#[derive(Default)]
pub(super) struct Sweeping {
    /// Those of this round that are over.
    pub(super) runs: u32,
    /// It is made from the rows when it is first needed. From then on those only show what its last round left.
    pub(super) mesh: Option<Box<MeshLp>>,
    pub(super) ahead: Option<Ahead>,
    /// How many of the rows it knows. Before it is made, those are an earlier mesh's [borders](MeshLp::borders).
    pub(super) known: usize,
    /// What flows take the values to be.
    pub(super) widths: Option<Vec<f64>>,
}

/// A mesh that has begun its next round on other threads.
pub(super) struct Ahead {
    /// Has it come back after this run.
    pub(super) is_wanted: Arc<AtomicBool>,
    /// With its work.
    pub(super) task: Mutex<Background<(Box<MeshLp>, u64)>>,
}

/// A copy goes on from the rows.
impl Clone for Sweeping {
    fn clone(&self) -> Self {
        Self::default()
    }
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
