//! Who goes on with presolve beside a job's search, and when.
//!
//! One peer is drawn for each job, so each side of a partition has its own. It claims nothing, and a successor begins
//! from the plan. In its turns it takes a thread from the search, whose subtree is passed on.

use super::outlooks::{Duty, drawn};
use super::task::{Task, Told};
use super::workers::{Slot, State, Workers};
use crate::base::outbox::Outbox;
use crate::base::task::Work;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Digest, JobId, Order};
use rand::Rng;
use search::{Challenger, Rival, Turns};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Challenges {
    contests: BTreeMap<(JobId, Digest), Contest>,
    /// In this beat.
    has_made_way: bool,
}

#[derive(Default)]
struct Contest {
    /// `None` while a worker has it, and for good once it has failed or been aborted.
    challenger: Option<Box<dyn Challenger>>,
    turns: Turns,
    rival: Rival,
}

impl Challenges {
    /// Returns whether that frees any memory.
    pub fn drop_all(&mut self) -> bool {
        let has_begun = |contest: &Contest| contest.challenger.is_some() && contest.turns != Turns::default();
        std::mem::take(&mut self.contests).values().any(has_begun)
    }

    /// Whether closing the job's search would undo some of its challenger's work.
    pub fn has_begun(&self, job: &Job) -> bool {
        let contest = job.plan().and_then(|plan| self.contests.get(&(job.id, plan)));
        contest.is_some_and(|contest| contest.turns != Turns::default())
    }

    /// True once a beat, or two challengers could pass one subtree to and fro.
    pub fn may_make_way(&mut self) -> bool {
        !std::mem::replace(&mut self.has_made_way, true)
    }

    /// Once a beat: adds up the searches' effort, and tells challengers of it.
    pub fn review(
        &mut self,
        is_crowded: bool,
        workers: &mut Workers,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let mut known = std::mem::take(self).contests;
        jobs.for_each_running(|job| {
            let is_mine = !is_crowded && drawn(job, Duty::Challenge, overlay, out) == Some(out.me());
            let Some((plan, search)) = job.plan().zip(job.search()).filter(|_| is_mine) else { return };
            let new = || {
                let challenger = job.file.instance()?.challenger(search.plan_bytes(), out.rng.random());
                Some(Contest { challenger, ..Contest::default() })
            };
            let Some(mut contest) = known.remove(&(job.id, plan)).or_else(new) else { return };
            // The job's other holders are taken to be like this one.
            let own = workers.count(|slot| slot.job == job.id && slot.task.is_challenge());
            let threads = (job.holders(out) * out.threads()).saturating_sub(own);
            let effort = contest.rival.effort + out.timing.beat * threads as u32;
            contest.rival = Rival::new(effort, job.nodes(), job.hints.forecast());
            self.contests.insert((job.id, plan), contest);
        });
        for slot in workers.iter_mut().filter(|slot| slot.task.is_challenge() && slot.is_active()) {
            let Some(job) = jobs.wake(slot.job) else { continue };
            match slot.plan.and_then(|plan| self.contests.get(&(slot.job, plan))) {
                Some(contest) => {
                    slot.order(Order::Rival(contest.rival), out);
                    job.assemble_best(out);
                }
                None => slot.stop(Order::Yield, State::Dismissed, out),
            }
        }
    }

    /// The job whose challenger should have the next turn. They go one at a time.
    pub fn next<'a>(&self, workers: &Workers, jobs: &'a Jobs) -> Option<&'a Job> {
        let due = self.contests.iter().filter(|(_, it)| it.challenger.is_some() && it.turns.is_due(it.rival));
        let able = due.filter_map(|(&(job, plan), contest)| {
            let job = jobs.get(job).filter(|job| job.plan() == Some(plan) && workers.may_start_spare(job))?;
            Some((job, contest.turns))
        });
        let (job, _) = able.min_by_key(|&(_, turns)| turns)?;
        (!workers.any(|slot| slot.task.is_challenge())).then_some(job)
    }

    pub fn begin_turn(&mut self, job: &Job) -> Option<(Task, Work)> {
        let (instance, contest) =
            (job.file.instance()?.clone(), self.contests.get_mut(&(job.id, job.plan()?))?);
        let Contest { rival, turns, .. } = *contest;
        let work = Work::Challenge { instance, challenger: Some(contest.challenger.take()?), rival, turns };
        Some((Task::Challenge { told: Told::all_of(job) }, work))
    }

    pub fn end_turn(&mut self, slot: &Slot, challenger: Box<dyn Challenger>, was_idle: bool, out: &Outbox) {
        if let Some(contest) = slot.plan.and_then(|plan| self.contests.get_mut(&(slot.job, plan))) {
            contest.turns.end(out.since(slot.since), was_idle, contest.rival);
            contest.challenger = Some(challenger);
        }
    }
}
