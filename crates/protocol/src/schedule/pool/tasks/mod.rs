//! A presolve's [tasks](search::tasks), on this peer's threads and on other peers'.
//!
//! The peer that holds the presolve hands them out (`dispatch`). A helper needs only their blocks (`errands`),
//! and reads neither the job's file nor its draft. Nothing here waits for a beat, but to find that a helper is gone.

pub(super) mod dispatch;
pub(super) mod errands;
mod leases;
pub(super) mod offers;
mod shipping;
mod window;

use crate::{JobId, PeerId};
use dispatch::Dispatch;
use errands::Errands;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Exchange {
    pub(super) dispatches: BTreeMap<JobId, Dispatch>,
    /// By job and planner.
    pub(super) errands: BTreeMap<(JobId, PeerId), Errands>,
    /// The jobs whose tasks this peer has no memory to hand out.
    pub(super) unshared: BTreeSet<JobId>,
}
