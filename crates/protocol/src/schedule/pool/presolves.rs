//! Keeps what a presolve has in memory: while it waits for its next turn, and if its peer is wrongly taken for dead.

use super::task::{Task, Told};
use super::workers::Slot;
use crate::base::outbox::Outbox;
use crate::base::task::{Means, Warm, Work};
use crate::truth::{Hints, Job};
use crate::{JobId, Time};
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Presolves {
    paused: BTreeMap<JobId, Paused>,
}

struct Paused {
    warm: Warm,
    /// A thief would have to begin from the last draft, so none gets it until it has waited as long as it has run.
    kept_until: Time,
}

impl Presolves {
    pub fn is_paused(&self, job: JobId) -> bool {
        self.paused.contains_key(&job)
    }

    pub fn retain(&mut self, keep: impl Fn(JobId) -> bool) {
        self.paused.retain(|&job, _| keep(job));
    }

    pub fn drop_all(&mut self) -> Vec<JobId> {
        std::mem::take(&mut self.paused).into_keys().collect()
    }

    /// Takes up what is paused here, if anything is.
    pub fn resume(
        &mut self,
        job: &mut Job,
        generation: u32,
        means: Means,
        out: &mut Outbox,
    ) -> Option<(Task, Work)> {
        let instance = job.file.instance()?.clone();
        if !self.is_paused(job.id) {
            job.hints.service.undrafted = Duration::ZERO;
        }
        let (warm, patience) = match self.paused.remove(&job.id) {
            Some(Paused { warm, kept_until }) => (warm, kept_until.saturating_sub(out.now())),
            None => (
                Warm::new(&*instance, job.alone.as_ref().map_or_else(|| out.rng.random(), |it| it.seed)),
                Duration::ZERO,
            ),
        };
        let task = Task::Presolve { generation, means, told: Told::all_of(job), patience };
        Some((task, Work::Presolve { instance, warm: Some(warm), means, draft: job.plans.draft() }))
    }

    pub fn pause(&mut self, slot: &Slot, warm: Warm, out: &Outbox) {
        if let Task::Presolve { patience, .. } = slot.task {
            let kept_until = out.now() + patience + out.since(slot.since);
            self.paused.insert(slot.job, Paused { warm, kept_until });
        }
    }

    pub fn is_warm(&self, job: JobId, out: &Outbox) -> bool {
        self.paused.get(&job).is_some_and(|paused| out.now() < paused.kept_until)
    }
}

/// A planner takes its claim back from a rival that has planned the job for less long. Each raises its generation by
/// the beats of its work, once in a contest, and the lower then yields.
pub fn reclaim(slot: &mut Slot, hints: &mut Hints, out: &Outbox) -> bool {
    let Task::Presolve { generation, .. } = &mut slot.task else { return false };
    let rival = hints.claims(None).and_then(|claims| claims.live(out).next());
    let rival = rival.map_or(*generation, |(_, lease)| lease.generation);
    // A rescuer is one generation ahead, and a bid must be two.
    let is_new_contest =
        rival <= generation.saturating_add(1) || out.since(hints.reclaimed) > out.timing.lease();
    let bid = generation.saturating_add(2 + hints.service.planned.div_duration_f64(out.timing.beat) as u32);
    let has_much_to_lose = out.since(slot.since).max(hints.service.undrafted) >= out.timing.first_claim();
    let wins = has_much_to_lose && is_new_contest && bid > rival.saturating_add(1);
    if wins {
        (*generation, hints.reclaimed) = (bid, out.now());
        hints.claim(&Default::default(), bid, out);
        hints.hurry();
    }
    wins
}
