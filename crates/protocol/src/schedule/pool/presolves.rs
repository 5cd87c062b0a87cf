//! Presolves that no worker is running, and idle peers that race a presolve.
//!
//! One peer holds the claim on a job's presolve. Once that has lasted long enough to make a draft, a few idle peers
//! take seats beside it. They claim nothing and pause for any real work, but what they finish counts like the holder's.

use super::{Pool, Slot, State};
use crate::base::claims::Holder;
use crate::base::message::{Body, Subtree};
use crate::base::outbox::Outbox;
use crate::base::task::{Warm, Work};
use crate::base::tuning::RACERS;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Effect, JobId, Order, PeerId, Time};
use rand::Rng;
use search::{Cost, Seat, mix};
use std::time::Duration;

pub(super) struct Paused {
    warm: Warm,
    /// A thief would have to begin from the last draft, so none gets it until it has waited as long as it has run.
    kept_until: Time,
}

impl Pool {
    /// Takes up what is paused here, if anything is. With it comes how long it may still be kept waiting.
    pub(super) fn presolve(
        &mut self,
        job: &Job,
        is_spare: bool,
        out: &mut Outbox,
    ) -> Option<(Work, Option<Duration>)> {
        let seat = self.racing.filter(|_| is_spare).map_or(Seat::FIRST, |(_, seat)| seat);
        let instance = job.file.instance()?.clone();
        let (warm, patience) = match self.paused.remove(&job.id) {
            Some(Paused { warm, kept_until }) => (warm, Some(kept_until.saturating_sub(out.now()))),
            None => (Warm { presolver: instance.presolver(out.rng.random()), draft: None }, None),
        };
        let threads = (self.free_threads(out) / (1 + self.queue.len())).max(1);
        Some((
            Work::Presolve { instance, warm: Some(warm), seat, threads, draft: job.plans.draft() },
            patience,
        ))
    }

    pub(super) fn pause(&mut self, slot: &Slot, warm: Warm, out: &Outbox) {
        let kept_until = out.now() + slot.patience.unwrap_or_default() + out.since(slot.since);
        self.paused.insert(slot.job, Paused { warm, kept_until });
    }

    /// While a racer here is pausing to take it over, too. Two such peers would pass it to and fro.
    pub fn is_kept_from_thieves(&self, job: &Job, out: &Outbox) -> bool {
        let is_warm = self.paused.get(&job.id).is_some_and(|paused| out.now() < paused.kept_until);
        job.is_ready() && job.search().is_none() && (is_warm || self.is_pausing(job.id, out))
    }

    /// Whether a worker that does not count as the job's is about to hand back its presolve.
    pub(super) fn is_pausing(&self, job: JobId, out: &Outbox) -> bool {
        self.slots.values().any(|slot| {
            (slot.job, slot.plan) == (job, None)
                && !slot.is_working()
                && !slot.aborted
                && out.since(slot.heard) <= out.timing.wedged()
        })
    }

    /// Tells presolves of newer drafts and cheaper trees. Racers pause if there is real work here.
    pub(super) fn review_presolves(&mut self, jobs: &Jobs, out: &mut Outbox) {
        self.paused
            .retain(|&job, _| jobs.get(job).is_some_and(|job| job.is_running() && job.search().is_none()));
        let has_work = self.queue.len() > 0 || self.slots.values().any(Slot::is_working);
        for (&worker, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.subtree.part.is_none()) {
            let Some(job) = jobs.get(slot.job).filter(|_| slot.state == State::Active) else { continue };
            if slot.is_spare && !slot.is_challenging() && has_work {
                slot.stop(worker, Order::Yield, State::Dismissed, out);
                continue;
            }
            if let Some((id, bytes)) = job.plans.draft().filter(|&(id, _)| slot.draft != Some(id)) {
                slot.draft = Some(id);
                out.emit(Effect::Order(worker, Order::Draft(id, bytes)));
            }
            if let Some(best) = job.verdict().best.as_ref().filter(|best| best.cost < slot.cutoff) {
                slot.cutoff = best.cost;
                out.emit(Effect::Order(worker, Order::Solution(best.clone())));
            }
        }
    }

    /// `idle_since` is when this peer began to look for work, if it has found none.
    pub fn race(&mut self, idle_since: Option<Time>, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.racing = None;
        if !self.slots.is_empty() || self.queue.len() > 0 || out.threads() == 0 {
            return;
        }
        let open = jobs.running().filter(|job| {
            job.plans.draft().is_some()
                && job.is_up_to_date()
                && self.may_start_spare(job)
                && self.has_memory_for(job, jobs, out)
        });
        let seats = open.filter_map(|job| Some((job.id, seat(job.id, overlay, out)?)));
        // Peers that have seats at the same jobs spread out over them.
        let liking =
            |&(job, Seat(seat)): &_| (self.paused.contains_key(&job), mix(draw(job) ^ u64::from(seat)));
        let Some((id, seat)) = seats.max_by_key(liking) else { return };
        if idle_since.is_some_and(|since| out.is_due(since + out.timing.race_wait()))
            && let Some(job) = jobs.wake(id)
        {
            self.racing = Some((id, seat));
            self.start(job, Subtree::default(), 0, true, out);
        }
    }

    /// Once a beat. The holder is the hub through which the racers' trees reach each other.
    pub fn compare_trees(&self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let racers = self.slots.values().filter(|slot| slot.plan.is_none() && slot.is_spare);
        racers.filter_map(|slot| jobs.get(slot.job)).for_each(|job| tell_holder(job, overlay, out));
    }
}

pub(super) fn tell_holder(job: &Job, overlay: &Overlay, out: &mut Outbox) {
    let holder =
        job.hints.claims(None).and_then(|claims| claims.live(out).next()).map(|(_, lease)| lease.holder);
    if let Some(peer) =
        holder.filter(|&holder| holder != Holder::me(out)).and_then(|it| overlay.roster.peer_of(it))
    {
        out.send(peer, Body::Racing(job.id, job.verdict().mark().cost));
    }
}

/// Whoever has the cheaper tree sends it.
pub fn on_racing(from: PeerId, cost: Cost, job: &Job, out: &mut Outbox) {
    let own = job.verdict().mark().cost;
    if own < cost {
        out.send(from, Body::Verdict(job.id, job.verdict().clone()));
    } else if cost < own {
        out.send(from, Body::WantVerdict(job.id));
    }
}

fn draw(job: JobId) -> u64 {
    u16::from_le_bytes([job.0[2], job.0[3]]).into()
}

/// Each site has its share of a job's seats, at a place in its ranks that the job's hash picks.
pub(super) fn seat(job: JobId, overlay: &Overlay, out: &Outbox) -> Option<Seat> {
    let (site, sites) = (usize::from(out.me().site), usize::from(out.config().sites));
    let offset = (overlay.place() + draw(job) as usize).checked_rem(overlay.usable(out.me().site).len())?;
    (offset < RACERS.div_ceil(sites)).then(|| Seat((1 + offset * sites + site) as u32))
}
