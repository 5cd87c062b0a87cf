//! What workers report, and where it goes.

use super::presolves::tell_holder;
use super::{Pool, Slot, State};
use crate::base::activity::Activity;
use crate::base::message::{PartId, Subtree};
use crate::base::outbox::Outbox;
use crate::base::task::Needless;
use crate::base::verdict::EndKind;
use crate::overlay::Overlay;
use crate::spread::flood_solution;
use crate::truth::{Job, Jobs};
use crate::{Effect, Ending, Note, Order, PeerId, Progress, Report, WorkerId};
use search::flaws::{Flaw, is_planted};
use search::{Code, Solution, Trie};
use std::sync::Arc;

impl Pool {
    /// If the solution is better, every worker on its part prunes with it at once (rule 8).
    pub fn spread_solution(
        &self,
        from: Option<PeerId>,
        id: PartId,
        solution: &Arc<Solution>,
        job: &mut Job,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        if !flood_solution(from, id, solution, job, overlay, out) {
            return;
        }
        for (&worker, slot) in &self.slots {
            if (slot.job, slot.plan, slot.subtree.part) == (id.job, Some(id.plan), Some(id.part)) {
                out.emit(Effect::Order(worker, Order::Solution(solution.clone())));
            }
        }
    }

    /// Hands the job's best whole solution to the search.
    fn project_best(&self, job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
        let Some((plan, search)) = job.plan().zip(job.search()) else { return };
        for (part, solution) in search.project(job.verdict().best.as_deref()) {
            self.spread_solution(None, PartId { job: job.id, plan, part }, &solution, job, overlay, out);
        }
    }

    pub fn on_report(
        &mut self,
        worker: WorkerId,
        report: Report,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        if let Report::Progress(progress) | Report::Ended(Ok(Ending::Searched(progress))) = &report {
            out.stats.nodes += progress.nodes;
        }
        if let Report::LookedAhead(job, plan, findings) = report {
            if let Some(job) = jobs.wake(job).filter(|job| job.plan() == Some(plan)) {
                self.on_findings(job, plan, findings, overlay, out);
            }
            return;
        }
        let Some(mut slot) = self.slots.remove(&worker) else { return };
        slot.heard = out.now();
        let ended = matches!(report, Report::Ended(_));
        let is_stale = |job: &Job| job.plan() != slot.plan && !is_planted(Flaw::ReportsOutlivePlan);
        if let Some(job) = jobs.wake(slot.job).filter(|job| job.is_running() && !is_stale(job)) {
            self.apply(&mut slot, report, job, overlay, out);
        } else if let Report::Progress(last) | Report::Ended(Ok(Ending::Searched(last))) = &report
            && let (Some(job), Some(plan), Some(part)) = (jobs.wake(slot.job), slot.plan, slot.subtree.part)
        {
            job.kept.add(plan, part, &last.trie, last.cutoff);
        }
        if !ended {
            self.slots.insert(worker, slot);
        }
    }

    fn apply(&mut self, slot: &mut Slot, report: Report, job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
        let part = slot.plan.zip(slot.subtree.part).map(|(plan, part)| PartId { job: job.id, plan, part });
        match (report, part) {
            (Report::Found(solution), None) => {
                slot.cutoff = slot.cutoff.min(solution.cost);
                job.found_whole(solution, out);
                if slot.is_challenging() {
                    self.project_best(job, overlay, out);
                } else if slot.is_spare {
                    tell_holder(job, overlay, out);
                }
            }
            (Report::Draft(id, bytes), _) => {
                slot.draft = Some(id);
                job.plans.add_draft(id, bytes);
            }
            (Report::Found(solution), Some(part)) => {
                self.spread_solution(None, part, &solution, job, overlay, out)
            }
            (Report::Bound(bound), None) => job.raise_bound(bound),
            // A bound that is capped by its cutoff holds whatever solution a peer has.
            (Report::Bound(bound), Some(id)) => {
                job.add_progress(id.part, &Trie::bounded(bound), search::Cost::MAX, out)
            }
            (Report::Needless(Needless { held, ages }), Some(PartId { part, .. })) => {
                out.note(Note::Needless { job: job.id.to_string(), part, held, ages })
            }
            (Report::Progress(progress), _) => _ = self.on_progress(slot, progress, job, out),
            (Report::Ended(Ok(Ending::Searched(progress))), _) => {
                if self.on_progress(slot, progress, job, out) && slot.state != State::Dismissed {
                    self.queue.push(job, slot.subtree.clone(), slot.generation, out);
                }
                self.last_task_time = Some(out.since(slot.since));
                job.hints.hurry();
            }
            (Report::Ended(Ok(Ending::Planned(id, bytes, plan))), _) => {
                let parts = plan.parts().len() as u32;
                let is_too_late = slot.is_spare && job.plans.awaits_search() && parts > 0;
                if !is_too_late && job.adopt(id, bytes, plan, out) {
                    (0..parts).for_each(|part| {
                        self.queue.push(job, Subtree { part: Some(part), code: Code::new() }, 0, out)
                    });
                    job.hints.hurry();
                }
            }
            (Report::Ended(Ok(Ending::Challenged(challenger, was_idle))), _) => {
                self.end_turn(slot, challenger, was_idle, out.since(slot.since))
            }
            (Report::Ended(Ok(Ending::Infeasible)), _) => job.end(EndKind::Infeasible, None, out),
            (Report::Ended(Ok(ending @ (Ending::Nothing | Ending::Paused(_)))), None) => {
                if let (Ending::Paused(warm), false) = (ending, slot.aborted) {
                    self.pause(slot, warm, out);
                }
                if slot.state == State::Stopping && !slot.is_challenging() {
                    self.queue.push(job, Subtree::default(), slot.generation, out);
                }
            }
            (Report::Ended(Err(failure)), _) => {
                if !slot.is_spare && slot.state != State::Dismissed {
                    self.queue.push(job, slot.subtree.clone(), slot.generation, out);
                }
                let activity = match part {
                    _ if slot.is_spare => Activity::Search,
                    None => Activity::Presolve,
                    Some(PartId { plan, part, .. }) => {
                        Activity::Subtree { plan, part, code: slot.subtree.code.clone() }
                    }
                };
                job.set_back(activity, failure);
            }
            (
                Report::Ended(Ok(Ending::Nothing | Ending::Paused(_)))
                | Report::Alive
                | Report::Needless(_)
                | Report::LookedAhead(..),
                _,
            ) => {}
        }
    }

    /// Returns whether the worker has work left.
    fn on_progress(&mut self, slot: &mut Slot, progress: Progress, job: &mut Job, out: &mut Outbox) -> bool {
        let Some(part) = slot.subtree.part else { return false };
        job.add_progress(part, &progress.trie, progress.cutoff, out);
        if let Some(code) = progress.gift {
            slot.asked = None;
            if slot.state != State::Dismissed {
                self.queue.push(job, Subtree { part: Some(part), code }, slot.generation, out);
            }
        }
        let Some(remaining) = progress.remaining else { return false };
        slot.own_nodes = progress.trie.wanted(&remaining).map_or(0, Trie::nodes);
        slot.subtree.code = remaining;
        true
    }
}
