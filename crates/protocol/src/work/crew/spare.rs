//! What free threads do meanwhile. Spare work is not claimed, and is dropped as soon as real work comes.

use super::{Crew, State};
use crate::fleet::Overlay;
use crate::job::Jobs;
use crate::outbox::Outbox;
use crate::work::queue::{End, Subtree};
use rand::Rng;
use search::Code;

/// Heuristic rounds for each thread and plan, while there is no node to search.
const HEURISTIC_ROUNDS: usize = 2;

impl Crew {
    /// Runs heuristics on free threads, while a plan's search is too young to have nodes for them.
    pub fn improve_while_idle(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        jobs.for_each_running(|job| {
            while !self.leaving
                && self.slots.len() < out.config.threads
                && out.since(job.watched_since) < out.timing.lease()
                && let Some(search) = &mut job.search
                && search.heuristic_rounds < HEURISTIC_ROUNDS * out.config.threads
                && !search.parts.is_empty()
            {
                search.heuristic_rounds += 1;
                let part = out.rng.random_range(0..search.parts.len() as u32);
                if search.trie(part).is_some_and(|trie| !trie.is_finished()) {
                    self.start(job, Subtree { part: Some(part), code: Code::new() }, 0, true, out);
                }
            }
        });
    }

    /// Presolve dies with its peer, so once it has taken a while one idle peer of each site runs it too.
    /// The sites begin in turn, since plans that arrive together waste the search of all but one.
    pub fn back_up_presolve(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        let (home, gap) = (overlay.usable(out.me().site), out.timing.beat / 4);
        jobs.for_each_running(|job| {
            let draw = usize::from(u16::from_le_bytes([job.id.0[2], job.id.0[3]]));
            let turn = (u32::from(job.id.0[4]) + u32::from(out.me().site)) % u32::from(out.config.sites);
            if !self.leaving
                && self.slots.len() < out.config.threads
                && job.search.is_none()
                && job.is_up_to_date()
                && draw.checked_rem(home.len()).is_some_and(|place| home[place] == out.me())
                && self.slots.values().all(|slot| slot.job != job.id)
                && out.is_due((job.watched_since + gap * (1 + turn)).max(self.last_backup) + gap)
            {
                self.last_backup = out.now;
                self.start(job, Subtree::default(), 0, true, out);
            }
        });
    }

    /// A peer that is given a presolve which it is backing up carries on, and does not begin again.
    pub(super) fn promote_backups(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        for slot in self.slots.values_mut() {
            if slot.is_spare
                && slot.state == State::Active
                && self.queue.len_of(slot.job) > 0
                && let Some(job) = jobs.wake(slot.job).filter(|job| job.search.is_none())
                && let Some((_, generation)) = self.queue.pop(job, End::Deepest, out)
            {
                (slot.is_spare, slot.generation, slot.heard) = (false, generation, out.now);
                job.claim(&slot.subtree, generation, out);
            }
        }
    }
}
