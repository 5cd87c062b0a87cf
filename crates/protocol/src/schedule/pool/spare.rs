//! What free threads do meanwhile. Spare work is not claimed, and is dropped as soon as real work comes.

use super::Pool;
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::tuning::HEURISTIC_ROUNDS;
use crate::truth::{Job, Jobs};
use rand::Rng;
use search::Code;

impl Pool {
    /// Spare work is not worth a risk, or a second suspect.
    pub(super) fn may_start_spare(&self, job: &Job) -> bool {
        job.is_ready() && !job.hints.restrictions.alone && self.slots.values().all(|slot| !slot.is_alone)
    }

    /// Runs heuristics on free threads, while a plan's search is too young to have nodes for them.
    pub fn improve_while_idle(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        jobs.for_each_running(|job| {
            while !self.leaving
                && self.may_start_spare(job)
                && self.slots.len() < out.threads()
                && out.since(job.hints.watched_since()) < out.timing.lease()
                && let Some(search) = job.plans.search()
                && job.hints.heuristic_rounds < HEURISTIC_ROUNDS * out.threads()
                && search.part_count() > 0
            {
                job.hints.heuristic_rounds += 1;
                let part = out.rng.random_range(0..search.part_count());
                if search.trie(part).is_some_and(|trie| !trie.is_finished()) {
                    self.start(job, Subtree { part: Some(part), code: Code::new() }, 0, true, out);
                }
            }
        });
    }
}
