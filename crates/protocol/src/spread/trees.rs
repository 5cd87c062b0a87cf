//! How the trees of ended jobs travel, when a peer may have no room for all of them.

use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_ASKERS, TREES_IN_FLIGHT, TREES_IN_FLIGHT_AT_FIRST};
use crate::overlay::Overlay;
use crate::truth::{Job, Need};
use crate::{JobId, PeerId, Time};
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

/// The trees that have been asked for only to make one more copy. A history would otherwise come all at once.
#[derive(Default)]
pub(super) struct Copies {
    /// Each with its likely size, and when it is given up.
    asked: BTreeMap<JobId, (u64, Time)>,
    /// Of those that have come.
    largest: Option<u64>,
}

impl Copies {
    /// In each of the job's turns.
    pub fn notice(&mut self, job: &Job) {
        if !job.is_running() && self.asked.remove(&job.id).is_some() {
            self.largest = self.largest.max(Some(job.verdict().bytes()));
        }
    }

    /// Returns whether the job's tree may be asked for now, and takes it that it then is.
    pub fn admit(&mut self, job: &Job, out: &Outbox) -> bool {
        if job.is_asked_for() || job.verdict().best.is_some() || job.plans.held().is_some() {
            return true;
        }
        self.asked.retain(|&other, &mut (_, until)| other != job.id && out.now() < until);
        // No summary says how large a tree is. That of a graph is smaller than its file.
        let size = self
            .largest
            .unwrap_or(TREES_IN_FLIGHT / TREES_IN_FLIGHT_AT_FIRST)
            .max(job.spec.file.length.into());
        let taken: u64 = self.asked.values().map(|&(size, _)| size).sum();
        let has_room = !job.tree.is_crowded && (taken == 0 || taken + size <= TREES_IN_FLIGHT);
        self.asked.extend(has_room.then(|| (job.id, (size, out.now() + out.timing.silence()))));
        has_room
    }
}

/// At once, or when its tree has been read.
pub fn send_verdict(to: PeerId, job: &mut Job, out: &mut Outbox) {
    if !job.verdict().is_abridged() {
        out.send(to, Body::Verdict(job.id, job.verdict().clone()));
    } else if job.tree.askers.len() < MOST_ASKERS {
        job.tree.askers.insert(to);
    }
}

/// Serves those that waited for the tree, or asks a neighbour for one that the disk has lost.
pub(super) fn exchange(job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
    std::mem::take(&mut job.tree.askers).into_iter().for_each(|asker| send_verdict(asker, job, out));
    if !job.tree.askers.is_empty() {
        job.tree.need(Need::Now);
    }
    if job.tree.take_is_ask_due(out)
        && let Some(&neighbour) = Vec::from_iter(overlay.links()).choose(&mut out.rng)
    {
        out.send(neighbour, Body::WantVerdict(job.id));
    }
}
