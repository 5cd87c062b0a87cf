//! How the progress of a stopped job becomes the same on every disk.
//!
//! The catalog finds where neighbours differ, and this only fetches. A peer whose neighbour's summary shows another
//! fingerprint reads its own copy, merges the neighbour's, and writes the result.
//! So the last seconds of work, both sides of a partition and a wiped disk all end in one copy, and then nothing is sent.
//! A peer that had no room for the plan while the job ran does without it now too.

use super::Files;
use crate::base::message::{Body, KeptOffer};
use crate::base::outbox::Outbox;
use crate::base::snapshot::Snapshot;
use crate::truth::Job;
use crate::{BlobId, JobId, PeerId, Time};
use search::tasks::Name;
use std::collections::{BTreeMap, BTreeSet};

/// Only for jobs whose progress is in use.
#[derive(Default)]
pub struct Stopped(BTreeMap<JobId, Exchange>);

#[derive(Default)]
struct Exchange {
    /// Neighbours that keep something else.
    sources: BTreeMap<PeerId, KeptOffer>,
    next_ask: Time,
    askers: BTreeMap<PeerId, Held>,
}

/// As in [`Body::WantKept`].
type Held = Option<(BlobId, BTreeSet<Name>)>;

impl Stopped {
    pub(super) fn on_offer(
        &mut self,
        from: PeerId,
        offer: KeptOffer,
        job: &mut Job,
        files: &mut Files,
        out: &Outbox,
    ) {
        job.kept.on_offer(offer);
        if job.declines(offer) {
            return;
        }
        if job.kept.wanted_plan() == Some(offer.plan.id) {
            files.fetch_plan(from, job.id, offer.plan.id, out);
            job.kept.await_plan(out);
        } else if job.kept.could_gain_from(offer) {
            self.0.entry(job.id).or_default().sources.insert(from, offer);
        }
    }

    pub fn on_asked(&mut self, by: PeerId, held: Held, job: &mut Job, out: &mut Outbox) {
        if let Some(ledgers) = job.plans.ledgers() {
            out.send(by, Body::Kept(job.id, ledgers));
        } else if job.kept.offer().is_some() {
            self.0.entry(job.id).or_default().askers.insert(by, held);
            job.kept.load(out);
        }
    }

    pub fn on_ledgers(
        &mut self,
        from: PeerId,
        ledgers: Snapshot,
        job: &mut Job,
        files: &mut Files,
        out: &Outbox,
    ) {
        let offer = KeptOffer::of(&ledgers);
        // A greater plan is waited for only while somebody offers it, since its last copy may be lost.
        if job.kept.awaited_plan().is_some_and(|plan| {
            plan.id != offer.plan.id && plan > offer.plan && files.is_fetching(job.id, plan.id)
        }) {
            return;
        }
        job.kept.on_ledgers(ledgers, out);
        if job.kept.wanted_plan() == Some(offer.plan.id) {
            self.on_offer(from, offer, job, files, out);
        }
    }

    /// Keeps the job's progress in memory while a neighbour has something to add.
    pub(super) fn judge_need(&mut self, job: &mut Job, out: &Outbox) {
        let Some(Exchange { sources, .. }) = self.0.get_mut(&job.id) else { return };
        sources.retain(|_, &mut offer| job.kept.could_gain_from(offer));
        if !sources.is_empty() {
            job.kept.load(out);
        }
    }

    /// Asks for each fingerprint once, at home if it can.
    pub(super) fn exchange(&mut self, job: &Job, out: &mut Outbox) {
        let Some(Exchange { sources, next_ask, askers }) = self.0.get_mut(&job.id) else { return };
        if !job.kept.is_in_use(out) {
            if job.kept.is_at_rest() || job.kept.is_released() {
                self.0.remove(&job.id);
            }
            return;
        }
        let (askers, own) = (std::mem::take(askers), job.kept.progress().map(|held| &held.ledgers));
        if let Some(own) = own {
            let mut by_tasks = BTreeMap::<_, Vec<_>>::new();
            for (asker, held) in askers {
                let tasks = held.filter(|(plan, _)| *plan == own.plan.id).unzip().1;
                by_tasks.entry(tasks.unwrap_or_default()).or_default().push(asker);
            }
            for (tasks, askers) in by_tasks {
                out.multicast(askers, Body::Kept(job.id, own.without_outputs_of(&tasks)));
            }
        }
        if !sources.is_empty() && out.is_due(*next_ask) {
            *next_ask = out.now() + out.timing.stopped_ledgers_gap();
            let mut sources = Vec::from_iter(std::mem::take(sources));
            sources.sort_by_key(|&(peer, offer)| (offer, out.is_abroad(peer)));
            sources.dedup_by_key(|&mut (_, offer)| offer);
            let held = own.map(|own| (own.plan.id, own.tasks().collect()));
            out.multicast(sources.into_iter().map(|(peer, _)| peer), Body::WantKept(job.id, held));
        }
    }
}
