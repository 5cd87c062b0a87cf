//! A job has outgrown this peer only by its own needs (rule 11).
//!
//! The host measures the whole process, so a shortage does not say who took the memory. If other jobs hold much, the job
//! gets the peer to itself in its turns. If nothing is known to, the host measures again once the worker has stopped.
//! What is left then, beyond the job's own file, plan and ledgers, was somebody else's.

use crate::base::outbox::Outbox;
use crate::base::tuning::{BYSTANDERS_FRACTION, HELD_FRACTION, LEDGER_MEMORY_FACTOR};
use crate::truth::{Job, Jobs, Search};
use crate::{Effect, JobId, Mib, Note};

pub const CROWDED: &str = "short of memory because of requests or other jobs, so the workers start again";

#[derive(Default)]
pub enum Blame {
    #[default]
    Nobody,
    Suspect(JobId),
    Measuring(JobId),
}

impl Blame {
    /// The job had the only worker when memory ran short. Requests and idle files and plans held what was `loose`,
    /// and threads may have kept other jobs' `cursors`.
    pub fn consider(&mut self, id: JobId, loose: Mib, cursors: bool, jobs: &mut Jobs, out: &mut Outbox) {
        let others = jobs.running().filter(|job| job.id != id && job.is_in_work());
        let others = others.map(Job::memory).fold(0, Mib::saturating_add);
        let has_rivals = jobs.running().nth(1).is_some();
        if !cursors && loose.saturating_add(others) <= out.config().memory / BYSTANDERS_FRACTION {
            *self = Self::Suspect(id);
        } else if let Some(job) = jobs.wake(id) {
            job.fit.needs_the_whole_peer |= has_rivals || cursors;
            out.note(Note::trouble(id, CROWDED));
        }
    }

    /// Once the worker has stopped.
    pub fn is_decided(&mut self, out: &mut Outbox) -> bool {
        if let Self::Suspect(job) = *self {
            *self = Self::Measuring(job);
            out.emit(Effect::Measure);
        }
        matches!(self, Self::Nobody)
    }

    pub fn on_measured(&mut self, held: Mib, jobs: &mut Jobs, out: &mut Outbox) {
        let Self::Measuring(id) = std::mem::take(self) else { return };
        let Some(job) = jobs.wake(id).filter(|job| job.is_running()) else { return };
        let ledgers = (job.search().map_or(0, Search::encoded_bytes) * LEDGER_MEMORY_FACTOR) >> 20;
        let own = job.memory().saturating_add(job.spec.options.needs.to_work).saturating_add(ledgers as Mib);
        // A long history of jobs is held for good, and must not keep one that is too large waiting for ever.
        let memory = out.config().memory;
        let message = if held.saturating_sub(own) <= memory / HELD_FRACTION {
            job.fit.outgrew_this_peer();
            format!("the job outgrew this peer's {memory} MiB, and is left to others")
        } else {
            format!(
                "short of memory, but {held} MiB are held with no worker running, so the job is tried again"
            )
        };
        out.note(Note::trouble(id, message));
    }
}
