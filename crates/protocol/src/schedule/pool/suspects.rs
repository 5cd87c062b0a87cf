//! A job that may have killed a peer runs alone, so it takes turns with the others for the whole peer.

use super::Pool;
use super::shares::is_new;
use super::workers::{Slot, State};
use crate::Order;
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_SLICES;
use crate::truth::{Job, Jobs};

/// What lies between a queued job and a worker.
pub enum Way {
    Clear,
    /// It is the turn of other jobs, which may use every thread.
    Taken,
    /// Its turn begins once the others have stopped.
    Clearing,
}

impl Slot {
    pub(super) fn bars(&self, job: &Job) -> bool {
        self.job != job.id && !self.is_dismissed() && (self.is_alone || job.hints.restrictions.alone)
    }
}

impl Pool {
    /// All workers in the job's way stop together.
    pub(super) fn part_from_suspects(&mut self, job: &Job, jobs: &Jobs, out: &mut Outbox) -> Way {
        if !self.workers.any(|slot| slot.bars(job)) {
            return Way::Clear;
        }
        let is_over = self.workers.iter().filter(|slot| slot.bars(job)).any(|slot| {
            let Some(served) = jobs.get(slot.job).filter(|_| slot.is_active()) else { return true };
            let slices = (served.weight() / job.weight()).clamp(1.0, MOST_SLICES);
            let is_hurried = is_new(job, out) && self.place(job, 1, out) < self.place(served, 1, out);
            let turn = if is_hurried { out.timing.short_slice() } else { out.timing.slice().mul_f64(slices) };
            out.is_due(slot.turn_began + turn)
        });
        if !is_over {
            return Way::Taken;
        }
        for slot in self.workers.iter_mut().filter(|slot| slot.bars(job) && slot.is_active()) {
            slot.stop(Order::Yield, State::Stopping, out);
        }
        Way::Clearing
    }

    /// The queued subtrees, but for those that must wait for their job's turn.
    pub(super) fn queued_for_this_turn(&self, jobs: &Jobs) -> usize {
        let is_barred = |job: &&Job| self.workers.any(|slot| slot.bars(job));
        let barred = jobs.running().filter(is_barred).map(|job| self.queue.len_of(job.id));
        self.queue.len() - barred.sum::<usize>()
    }
}
