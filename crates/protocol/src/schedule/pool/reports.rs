//! What workers report, and where it goes.

use super::Pool;
use super::task::Task;
use super::workers::{Slot, State};
use crate::base::activity::Activity;
use crate::base::message::{PartId, Subtree};
use crate::base::outbox::Outbox;
use crate::base::task::Needless;
use crate::base::verdict::{EndKind, Verdict};
use crate::overlay::Overlay;
use crate::spread::flood_solution;
use crate::truth::{Job, Jobs};
use crate::{Digest, Ending, Note, Order, PeerId, Progress, Report, WorkerId};
use search::flaws::{Flaw, is_planted};
use search::outlook::Findings;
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
        for slot in self.workers.iter() {
            if (slot.job, slot.plan, slot.task.part()) == (id.job, Some(id.plan), Some(id.part)) {
                slot.order(Order::Solution(solution.clone()), out);
            }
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
            out.stats.work = out.stats.work.saturating_add(progress.work);
        }
        if let Report::LookedAhead(job, plan, findings) = report {
            if let Some(job) = jobs.wake(job).filter(|job| job.plan() == Some(plan)) {
                self.on_findings(job, plan, findings, overlay, out);
            }
            return;
        }
        if matches!(report, Report::Ended(_)) {
            self.charge(jobs, out);
        }
        let Some(mut slot) = self.workers.take(worker) else { return };
        slot.heard = out.now();
        let ended = matches!(report, Report::Ended(_));
        let is_stale = |job: &Job| !slot.is_current(job) && !is_planted(Flaw::ReportsOutlivePlan);
        if let Some(job) = jobs.wake(slot.job).filter(|job| job.is_running() && !is_stale(job)) {
            self.apply(&mut slot, report, job, overlay, out);
        } else if let (Some(job), Some(plan), Some(part)) = (jobs.wake(slot.job), slot.plan, slot.task.part())
        {
            job.kept.amend(plan, |ledgers| match report {
                Report::Found(solution, _) => ledgers.offer(part, solution),
                Report::Progress(last) | Report::Ended(Ok(Ending::Searched(last))) => {
                    ledgers.add(part, &last.trie, last.cutoff);
                }
                _ => {}
            });
        }
        if !ended {
            self.workers.put_back(slot);
        }
    }

    fn apply(&mut self, slot: &mut Slot, report: Report, job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
        let part = slot.plan.zip(slot.task.part()).map(|(plan, part)| PartId { job: job.id, plan, part });
        match (report, part) {
            (Report::Found(solution, unrounded), None) => {
                slot.task.told().into_iter().for_each(|told| told.cost = told.cost.min(solution.cost));
                self.on_whole_tree(Verdict::found(solution, unrounded), job);
            }
            (Report::Draft(..), _) if slot.is_dismissed() => {}
            (Report::Notice(_), _) if slot.state() == State::Dismissed => {}
            (Report::Draft(id, bytes), _) => {
                slot.task.told().into_iter().for_each(|told| told.knows(id));
                job.plans.add_draft(id, bytes);
                job.hints.service.on_draft();
                self.to_place.insert(job.id);
            }
            (Report::Notice(notice), _) => self.on_notice(slot, notice, job, overlay, out),
            (Report::Ended(ending), _) if slot.task.errand().is_some() => {
                let output =
                    if let Ok(Ending::Ran(_, output)) = &ending { Some(output.clone()) } else { None };
                self.on_errand_ended(slot, output, job, out);
                ending.err().into_iter().for_each(|failure| job.set_back(Activity::Search, failure));
            }
            (Report::Found(solution, _), Some(part)) => {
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
                if self.on_progress(slot, progress, job, out) {
                    self.queue_again(slot, job, out);
                }
                self.last_task_time = Some(out.since(slot.since));
                job.hints.hurry();
            }
            (Report::Ended(Ok(Ending::Planned(id, bytes, plan))), _) => {
                self.do_without_seconding(job);
                let parts = plan.parts().len() as u32;
                let is_too_late = slot.is_dismissed() && job.plans.awaits_search() && parts > 0;
                if !is_too_late && job.adopt(id, bytes, plan, out) {
                    (0..parts).for_each(|part| {
                        self.queue.push(job, Subtree { part: Some(part), code: Code::new() }, 0, out)
                    });
                    job.hints.hurry();
                }
            }
            (Report::Ended(Ok(Ending::Infeasible)), _)
                if job.file.instance().is_some_and(|it| it.has_solution()) =>
            {
                self.queue_again(slot, job, out);
                job.set_back(
                    Activity::Presolve,
                    search::Failure("presolve found no solution, and there is one".into()),
                );
            }
            (Report::Ended(Ok(Ending::Infeasible)), _) => job.end(EndKind::Infeasible, None, out),
            (Report::Ended(Ok(ending @ (Ending::Nothing | Ending::Paused(_)))), None) => {
                if let (Ending::Paused(warm), false) = (ending, slot.is_aborted()) {
                    self.presolves.pause(slot, warm, out);
                }
                if slot.state() == State::Stopping {
                    self.queue_again(slot, job, out);
                }
            }
            (Report::Ended(Err(failure)), _) => {
                self.queue_again(slot, job, out);
                let activity = match (&slot.task, slot.plan) {
                    (Task::Presolve { .. }, _) => Activity::Presolve,
                    (Task::Search(it), Some(plan)) => {
                        Activity::Subtree { plan, part: it.part, code: it.code.clone() }
                    }
                    _ => Activity::Search,
                };
                job.set_back(activity, failure);
            }
            (
                Report::Ended(Ok(Ending::Nothing | Ending::Paused(_) | Ending::Ran(..)))
                | Report::Alive
                | Report::Needless(_)
                | Report::LookedAhead(..),
                _,
            ) => {}
        }
    }

    /// What a worker that has ended leaves undone.
    fn queue_again(&mut self, slot: &Slot, job: &mut Job, out: &Outbox) {
        if let Some((subtree, generation)) = slot.task.claim().filter(|_| !slot.is_dismissed()) {
            self.queue.push(job, subtree, generation, out);
        }
    }

    /// Returns whether the worker has work left.
    fn on_progress(&mut self, slot: &mut Slot, progress: Progress, job: &mut Job, out: &mut Outbox) -> bool {
        let is_dismissed = slot.is_dismissed();
        let Task::Search(searching) = &mut slot.task else { return false };
        job.add_progress(searching.part, &progress.trie, progress.cutoff, out);
        if let Some(code) = progress.gift {
            searching.asked = None;
            if !is_dismissed {
                self.queue.push(job, Subtree { part: Some(searching.part), code }, searching.generation, out);
            }
        }
        let Some(remaining) = progress.remaining else { return false };
        searching.own_nodes = progress.trie.wanted(&remaining).map_or(0, Trie::nodes);
        searching.code = remaining;
        true
    }

    fn on_findings(
        &self,
        job: &mut Job,
        plan: Digest,
        findings: Findings,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        for (part, solution) in findings.solutions {
            self.spread_solution(None, PartId { job: job.id, plan, part }, &solution, job, overlay, out);
        }
        findings.bounds.iter().for_each(|(part, trie)| job.add_progress(*part, trie, search::Cost::MAX, out));
        job.hints.note_forecast(findings.forecast);
        findings.forecast.into_iter().for_each(|forecast| job.hints.share.advance(forecast));
    }
}
