//! One idle machine runs a second copy of a long presolve, as a second helper runs a slow task.
//!
//! That **standby** claims nothing, makes no drafts, hands out no tasks and ends for any other work. It follows the
//! planner's drafts, and its plan counts if it comes first: if the planner is slow, or dies, or has an unlucky seed.

use super::Pool;
use super::means::within_memory;
use super::task::Task;
use super::workers::State;
use crate::base::bookmark::is_bookmark;
use crate::base::outbox::Outbox;
use crate::base::task::Means;
use crate::overlay::Overlay;
use crate::schedule::machines::idle_machines;
use crate::schedule::queue::End;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId};

impl Pool {
    /// A standby whose peer has got the presolve itself becomes its planner.
    pub fn promote_standby(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.succeed_silent_planner(jobs, out);
        if let Some(slot) = self.workers.iter_mut().find(|slot| slot.state() == State::Standby)
            && self.deputies.duty() != Some(slot.job)
            && self.queue.len_of(slot.job) > 0
            && let Some(job) = jobs.wake(slot.job)
            && let Task::Presolve { generation, .. } = &mut slot.task
            && let Some((_, claimed)) = self.queue.pop(job, End::Deepest, out)
        {
            *generation = claimed;
            slot.set_state(State::Active);
        }
    }

    pub fn stand_by(&mut self, on_beat: bool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.appoint_deputies(jobs, overlay, out);
        self.have_trees_seconded(jobs, out);
        let was_deputy = std::mem::take(&mut self.deputies.is_on_duty);
        if self.deputise(jobs, out) {
            self.deputies.is_on_duty = true;
            return;
        }
        if self.busy() + self.queue.len() > 0 || was_deputy || self.is_leaving || out.threads() == 0 {
            self.standby = None;
            self.workers
                .iter_mut()
                .filter(|slot| slot.state() == State::Standby)
                .for_each(|slot| slot.abort(out));
        } else if self.workers.len() == 0 {
            if on_beat {
                let is_idle = idle_machines(jobs, overlay, out);
                self.standby = jobs
                    .running()
                    .find(|job| drawn(job, &is_idle, overlay, out) == Some(out.me()))
                    .map(|job| job.id);
            }
            if let Some(job) = self.standby.and_then(|job| jobs.get(job)) {
                self.start_standby(job.id, within_memory(job, out.threads(), 0, out), jobs, out);
            }
        }
    }

    pub(super) fn start_standby(&mut self, id: JobId, means: Means, jobs: &mut Jobs, out: &mut Outbox) {
        let job = jobs.wake(id).filter(|job| job.plans.missing().is_none());
        if let Some(job) = job.filter(|job| job.is_ready() && job.search().is_none())
            && let Some((task, work)) = self.presolves.resume(job, 0, means, out)
        {
            self.workers.start(job, task, work, out);
            self.workers.iter_mut().last().into_iter().for_each(|slot| slot.set_state(State::Standby));
        }
    }
}

/// An idle peer of the planner's site, or of the next if it is alone there. A root that is shared as tasks has none.
fn drawn(job: &Job, is_idle: impl Fn(PeerId) -> bool, overlay: &Overlay, out: &Outbox) -> Option<PeerId> {
    let is_due = (job.plans.put_off().is_some()
        || job.plans.draft().is_some_and(|(_, draft)| !is_bookmark(&draft)))
        && job.elapsed(out) >= out.timing.long_presolve()
        && !job.hints.was_invited_within(out.timing.block_kept(), out)
        && !job.hints.restrictions.alone
        && job.is_up_to_date();
    let planner = overlay.roster.peer_of(job.hints.presolver(out).filter(|_| is_due)?)?;
    let is_able = |peer: &PeerId| {
        is_idle(*peer) && overlay.roster.get(*peer).is_some_and(|it| job.fit.suits(it.capacity()))
    };
    (planner.site..out.config().sites).chain(0..planner.site).find_map(|site| {
        let able = overlay.usable(site).iter().copied().filter(is_able);
        able.min_by_key(|peer| search::mix(job.id.short() ^ peer.rank()))
    })
}
