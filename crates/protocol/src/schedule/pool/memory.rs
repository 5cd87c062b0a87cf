//! Keeps this peer's work within its memory (rule 11).
//!
//! It parses only the jobs that it has something to do for, as far as they fit. What a worker will grow to cannot be
//! foreseen, so the host measures it. When memory runs short all workers stop, and half as many start again.
//! A job that is too much for one thread alone may be to [blame](super::blame).

use super::blame::{Blame, CROWDED};
use super::workers::Workers;
use crate::base::outbox::Outbox;
use crate::base::tuning::HELD_FRACTION;
use crate::truth::Jobs;
use crate::{Digest, JobId, Mib, Note, Time};
use std::collections::BTreeSet;

/// A job, and its plan if it has one.
type Stage = (JobId, Option<Digest>);

/// How many workers may run, since memory last ran short.
#[derive(Default)]
pub struct Throttle {
    /// With the jobs and plans that were running then. It is lifted once any of them is over.
    limit: Option<(usize, Vec<Stage>)>,
    /// But not before this if a presolve was dropped twice, or each job of a batch would cost a shortage.
    held_until: Time,
    /// The presolves that a shortage has dropped, and that have yet to end.
    dropped: BTreeSet<JobId>,
    /// None may start before this, nor before the stopped ones have ended.
    pause: Option<Time>,
    /// A lone peer's host has put it aside.
    pub is_suspended: bool,
}

impl Throttle {
    pub fn limit(&self) -> Option<usize> {
        self.limit.as_ref().map(|&(workers, _)| workers)
    }

    pub fn most_workers(&self, out: &Outbox) -> usize {
        self.limit().unwrap_or(out.most_workers())
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// The presolves of the `paused` jobs have been dropped, and so have other things if it `had_more`. So much
    /// is `loose`: requests hold it, or idle files and plans did. Returns the job if only one worker was running.
    pub fn on_shortage(
        &mut self,
        loose: Mib,
        paused: Vec<JobId>,
        had_more: bool,
        workers: &mut Workers,
        out: &mut Outbox,
    ) -> Option<JobId> {
        let job = workers.iter().next()?.job;
        let is_alone = workers.len() == 1 && paused.is_empty() && out.threads() == 1 && !had_more;
        let paused = paused.into_iter().map(|job| (job, None));
        let stopped = Vec::from_iter(workers.iter().map(|slot| (slot.job, slot.plan)).chain(paused));
        let presolves = BTreeSet::from_iter(stopped.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        // What was loose has filled up again, as a batch's files do.
        let has_recurred = !self.dropped.is_disjoint(&presolves);
        self.dropped.extend(presolves);
        if is_alone {
        } else if !has_recurred && loose > out.config().memory / HELD_FRACTION {
            out.note(Note::trouble(job, CROWDED));
        } else {
            let most = (workers.len() / 2).clamp(1, out.config().threads.max(1));
            self.limit = Some((most, stopped));
            if has_recurred {
                self.held_until = out.now() + out.timing.room_turn();
            }
            out.note(Note::trouble(
                job,
                format!("short of memory, so only {most} of the threads work for now"),
            ));
        }
        workers.iter_mut().for_each(|slot| slot.abort(out));
        self.pause = Some(out.timer(out.timing.memory_pause()));
        is_alone.then_some(job)
    }

    pub fn advance(&mut self, blame: &mut Blame, workers: &Workers, jobs: &Jobs, out: &mut Outbox) {
        let have_stopped =
            |out: &Outbox| workers.iter().all(|slot| out.since(slot.heard) > out.timing.wedged());
        let is_decided = self.pause.is_some() && have_stopped(out) && blame.is_decided(out);
        self.pause.take_if(|until| out.is_due(*until) && is_decided);
        let goes_on = |&(job, plan): &_| {
            jobs.get(job)
                .is_some_and(|job| job.is_running() && job.plan() == plan && job.fit.suits_this_peer())
        };
        self.dropped.retain(|&job| goes_on(&(job, None)));
        let is_held =
            || out.now() < self.held_until && jobs.running().filter(|job| job.plan().is_none()).count() > 1;
        self.limit.take_if(|(_, running)| !running.iter().all(goes_on) && !is_held());
        out.set_threads(match self {
            Self { pause: Some(_), .. } | Self { is_suspended: true, .. } => 0,
            Self { limit: Some((workers, _)), .. } => *workers,
            _ => out.config().threads,
        });
    }
}
