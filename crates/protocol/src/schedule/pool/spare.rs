//! What free threads do meanwhile. Spare work is not claimed, and is dropped as soon as real work comes.

use super::{Pool, State};
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::tuning::HEURISTIC_ROUNDS;
use crate::overlay::Overlay;
use crate::schedule::queue::End;
use crate::truth::{Job, Jobs};
use rand::Rng;
use search::Code;

impl Pool {
    /// Spare work is not worth a risk, or a second suspect.
    fn may_start_spare(&self, job: &Job) -> bool {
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

    /// Presolve dies with its peer, so one peer of each site runs it too, once it has waited idle for a while.
    /// The sites begin in turn, since plans that arrive together waste the search of all but one.
    pub fn back_up_presolve(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        let waiting = self.backup_due.take();
        if self.leaving || self.slots.len() >= out.threads() {
            return;
        }
        let (me, sites) = (out.me(), u32::from(out.config().sites));
        let home = overlay.usable(me.site);
        let is_mine = |job: &&Job| {
            let draw = usize::from(u16::from_le_bytes([job.id.0[2], job.id.0[3]]));
            job.search().is_none()
                && job.is_up_to_date()
                && self.may_start_spare(job)
                && draw.checked_rem(home.len()).is_some_and(|place| home[place] == me)
                && self.slots.values().all(|slot| slot.job != job.id)
                && self.has_memory_for(job, jobs, out)
        };
        let Some(id) = jobs.running().find(is_mine).map(|job| job.id) else { return };
        let turn = 1 + (u32::from(id.0[4]) + u32::from(me.site)) % sites;
        let wait = turn
            * if overlay.has_relays(out) {
                out.timing.backup_turn_with_relays()
            } else {
                out.timing.backup_turn()
            };
        let due = waiting.filter(|&(job, _)| job == id).map_or(out.now() + wait, |(_, due)| due);
        if !out.is_due(due) || jobs.get(id).is_some_and(|job| job.file.instance().is_none()) {
            self.backup_due = Some((id, due));
        } else if let Some(job) = jobs.wake(id) {
            self.start(job, Subtree::default(), 0, true, out);
        }
    }

    /// A peer that is given a presolve which it is backing up carries on, and does not begin again.
    pub(super) fn promote_backups(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        for slot in self.slots.values_mut() {
            if slot.is_spare
                && slot.state == State::Active
                && self.queue.len_of(slot.job) > 0
                && let Some(job) = jobs.wake(slot.job).filter(|job| job.search().is_none())
                && let Some((_, generation)) = self.queue.pop(job, End::Deepest, out)
            {
                (slot.is_spare, slot.generation, slot.heard) = (false, generation, out.now());
                job.hints.claim(&slot.subtree, generation, out);
            }
        }
    }
}
