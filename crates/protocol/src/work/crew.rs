//! This peer's workers: what they run, what they report, and how jobs share them.

use super::queue::{End, Queue, Subtree, is_contested};
use super::worker::{Ending, Order, Progress, Report, Task, Work};
use crate::fleet::Overlay;
use crate::job::{Job, Jobs};
use crate::message::PartId;
use crate::outbox::Outbox;
use crate::register::EndKind;
use crate::{Digest, Effect, JobId, Note, PeerId, Time, WorkerId};
use rand::Rng;
use search::{Code, Solution, Trie};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A worker that has been silent for this long is taken to be wedged, and its work is queued again.
const WEDGED_AFTER_BEATS: u32 = 60;

/// Heuristic rounds for each thread and plan, while there is no node to search.
const HEURISTIC_ROUNDS: usize = 2;

#[derive(Default)]
pub struct Crew {
    pub queue: Queue,
    slots: BTreeMap<WorkerId, Slot>,
    last_worker: WorkerId,
    pub leaving: bool,
}

struct Slot {
    job: JobId,
    plan: Option<Digest>,
    /// What the worker has left to do.
    subtree: Subtree,
    generation: u32,
    /// The nodes in `subtree` that the worker has itself reported.
    own_nodes: u64,
    state: State,
    is_heuristic: bool,
    since: Time,
    heard: Time,
    /// When it was told to share, and a node of what age, if it has not yet.
    asked: Option<(Time, Duration)>,
    aborted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Active,
    /// Told to stop. What it leaves is queued when it does.
    Stopping,
    /// Told to stop, and what it leaves is of no interest.
    Dismissed,
}

impl Slot {
    fn is_working(&self) -> bool {
        self.state == State::Active && !self.is_heuristic
    }

    fn stop(&mut self, worker: WorkerId, order: Order, state: State, out: &mut Outbox) {
        self.state = state;
        self.aborted |= matches!(order, Order::Abort);
        out.effects.push(Effect::Order(worker, order));
    }
}

impl Crew {
    /// Workers that are searching or presolving.
    pub fn busy(&self) -> usize {
        self.slots.values().filter(|slot| !slot.is_heuristic && slot.state != State::Dismissed).count()
    }

    pub fn free_threads(&self, out: &Outbox) -> usize {
        out.config.threads.saturating_sub(self.slots.values().filter(|slot| slot.is_working()).count())
    }

    pub fn workers_on(&self, job: JobId) -> usize {
        self.slots.values().filter(|slot| slot.job == job && slot.is_working()).count()
    }

    pub fn holds(&self, job: JobId) -> bool {
        self.workers_on(job) + self.queue.len_of(job) > 0
    }

    /// Whether any of the jobs has work here that is, or will soon be, as old as a thief wants.
    pub fn might_share(&self, wanted: impl Fn(JobId) -> bool, min_age: Duration, out: &Outbox) -> bool {
        let is_old = |slot: &Slot| out.since(slot.since) + out.timing.steal() >= min_age;
        let mut searching =
            self.slots.values().filter(|slot| slot.is_working() && slot.subtree.part.is_some());
        searching.any(|slot| is_old(slot) && wanted(slot.job)) || self.queue.jobs().any(&wanted)
    }

    /// Shares that were asked for a moment ago, and so should come soon.
    pub fn shares_due(&self, out: &mut Outbox) -> usize {
        let asked = self.slots.values().filter(|slot| slot.is_working()).filter_map(|slot| slot.asked);
        asked.filter(|&(asked, _)| !out.is_due(asked + out.timing.moment())).count()
    }

    /// Asks the worker with the largest subtree for a node. Returns whether there was one to ask.
    pub fn ask_to_share(
        &mut self,
        wanted: impl Fn(JobId) -> bool,
        min_age: Duration,
        out: &mut Outbox,
    ) -> bool {
        let searching =
            self.slots.iter_mut().filter(|(_, slot)| slot.is_working() && slot.subtree.part.is_some());
        let able =
            searching.filter(|(_, slot)| slot.asked.is_none_or(|(_, age)| age > min_age) && wanted(slot.job));
        let old_enough = able.filter(|(_, slot)| out.is_due(slot.since + min_age));
        let Some((&worker, slot)) = old_enough.min_by_key(|(_, slot)| slot.subtree.code.len()) else {
            return false;
        };
        slot.asked = Some((out.now, min_age));
        out.effects.push(Effect::Order(worker, Order::Share(min_age)));
        true
    }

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
        if !job.on_solution(from, id, solution, overlay, out) {
            return;
        }
        for (&worker, slot) in &self.slots {
            if (slot.job, slot.plan, slot.subtree.part) == (id.job, Some(id.plan), Some(id.part)) {
                out.effects.push(Effect::Order(worker, Order::Solution(solution.clone())));
            }
        }
    }

    pub fn leave(&mut self, out: &mut Outbox) {
        self.leaving = true;
        for (&worker, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.state != State::Dismissed) {
            slot.stop(worker, Order::Abort, State::Stopping, out);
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
        let Some(mut slot) = self.slots.remove(&worker) else { return };
        slot.heard = out.now;
        let ended = matches!(report, Report::Ended(_));
        if let Some(job) = jobs.wake(slot.job).filter(|job| job.is_running() && job.plan() == slot.plan) {
            self.apply(&mut slot, report, job, overlay, out);
        }
        if !ended {
            self.slots.insert(worker, slot);
        }
    }

    fn apply(&mut self, slot: &mut Slot, report: Report, job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
        let part = slot.plan.zip(slot.subtree.part).map(|(plan, part)| PartId { job: job.id, plan, part });
        match (report, part) {
            (Report::Found(solution), None) => job.found_whole(solution, out),
            (Report::Found(solution), Some(part)) => {
                self.spread_solution(None, part, &solution, job, overlay, out)
            }
            (Report::Bound(bound), None) => job.presolve_bound = job.presolve_bound.max(bound),
            // A bound that is capped by its cutoff holds whatever solution a peer has.
            (Report::Bound(bound), Some(id)) => {
                job.add_progress(id.part, &Trie::bounded(bound), search::Cost::MAX)
            }
            (Report::Progress(progress), _) => _ = self.on_progress(slot, progress, job, out),
            (Report::Ended(Ok(Ending::Searched(progress))), _) => {
                if self.on_progress(slot, progress, job, out) && slot.state != State::Dismissed {
                    self.queue.push(job, slot.subtree.clone(), slot.generation, out);
                }
                job.hurry();
            }
            (Report::Ended(Ok(Ending::Planned(id, bytes, plan))), _) => {
                let parts = plan.parts().len() as u32;
                if job.adopt(id, bytes, plan, out) {
                    (0..parts).for_each(|part| {
                        self.queue.push(job, Subtree { part: Some(part), code: Code::new() }, 0, out)
                    });
                    job.hurry();
                }
            }
            (Report::Ended(Ok(Ending::Infeasible)), _) => job.end(EndKind::Infeasible, None, out),
            (Report::Ended(Ok(Ending::Nothing)), None) if slot.state == State::Stopping => {
                self.queue.push(job, Subtree::default(), slot.generation, out);
            }
            (Report::Ended(Err(failure)), _) => job.fail(failure, out),
            (Report::Ended(Ok(Ending::Nothing)) | Report::Alive, _) => {}
        }
    }

    /// Returns whether the worker has work left.
    fn on_progress(&mut self, slot: &mut Slot, progress: Progress, job: &mut Job, out: &mut Outbox) -> bool {
        let Some(part) = slot.subtree.part else { return false };
        job.add_progress(part, &progress.trie, progress.cutoff);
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

    pub fn renew_claims(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        for (&worker, slot) in self.slots.iter_mut().filter(|(_, slot)| !slot.is_heuristic) {
            let Some(job) = jobs.wake(slot.job).filter(|job| job.plan() == slot.plan) else { continue };
            if slot.state != State::Dismissed && out.since(slot.heard) > out.timing.beat * WEDGED_AFTER_BEATS
            {
                slot.stop(worker, Order::Yield, State::Dismissed, out);
                self.queue.push(job, slot.subtree.clone(), slot.generation, out);
            } else if slot.state != State::Dismissed {
                job.claim(&slot.subtree, slot.generation, out);
            }
        }
        jobs.for_each_running(|job| self.queue.renew(job, out));
    }

    /// Stops workers whose work is finished, superseded or in other hands.
    pub fn review(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        let is_current = |job, plan| jobs.get(job).is_some_and(|job| job.is_running() && job.plan() == plan);
        self.queue.retain_jobs(is_current);
        for (&worker, slot) in &mut self.slots {
            let Some(job) = jobs.get(slot.job).filter(|_| slot.state != State::Dismissed || !slot.aborted)
            else {
                continue;
            };
            if !is_current(slot.job, slot.plan) {
                slot.stop(worker, Order::Abort, State::Dismissed, out);
            } else if slot.is_working() && job.disturbed && is_overtaken(slot, job, out) {
                slot.stop(worker, Order::Abort, State::Stopping, out);
                out.note(Note::Yielded { job: job.id.to_string() });
            }
        }
        jobs.for_each_running(|job| job.disturbed = false);
    }

    /// Puts queued work on threads, and makes more of it if threads are free.
    pub fn schedule(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        while !self.leaving
            && let Some(job) = self.most_deserving(jobs)
            && self.make_room(job, jobs, out)
            && let Some(job) = jobs.wake(job)
        {
            if let Some((subtree, generation)) = self.queue.pop(job, End::Deepest, out)
                && !self.is_searching(job, &subtree)
            {
                self.start(job, subtree, generation, false, out);
            }
        }
        let mut wanted = self.free_threads(out).saturating_sub(self.shares_due(out) + self.queue.len());
        while wanted > 0 && self.ask_to_share(|_| true, Duration::ZERO, out) {
            wanted -= 1;
        }
    }

    /// Evens out the threads among the jobs held here. It runs once a beat.
    pub fn even_out(&mut self, jobs: &Jobs, out: &mut Outbox) {
        for job in jobs.running().filter(|job| self.queue.len_of(job.id) == 0).collect::<Vec<_>>() {
            if self.workers_on(job.id) > 0 && self.overserved_beside(job, jobs).is_some() {
                self.ask_to_share(|other| other == job.id, Duration::ZERO, out);
            }
        }
    }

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

    /// A subtree can reach a peer twice, and claims do not tell a peer's own workers apart.
    fn is_searching(&self, job: &Job, subtree: &Subtree) -> bool {
        let mut working = self.slots.values().filter(|slot| slot.is_working() && slot.job == job.id);
        working.any(|slot| slot.subtree.part == subtree.part && subtree.code.starts_with(&slot.subtree.code))
    }

    fn share_of(&self, job: &Job, extra_workers: usize) -> f64 {
        (self.workers_on(job.id) + extra_workers) as f64 / job.weight()
    }

    /// The queued job with the smallest share of this peer, and of those the one that has waited longest.
    fn most_deserving(&self, jobs: &Jobs) -> Option<JobId> {
        let ready = self.queue.jobs().filter_map(|job| jobs.get(job)).filter(|job| job.is_ready());
        let order = |a: &&Job, b: &&Job| {
            self.share_of(a, 0).total_cmp(&self.share_of(b, 0)).then(a.last_served.cmp(&b.last_served))
        };
        ready.min_by(order).map(|job| job.id)
    }

    /// A job that would have the larger share even after giving `job` a thread.
    fn overserved_beside(&self, job: &Job, jobs: &Jobs) -> Option<JobId> {
        let others = jobs.running().filter(|other| self.workers_on(other.id) > 1);
        let largest = others.max_by(|a, b| self.share_of(a, 0).total_cmp(&self.share_of(b, 0)))?;
        (self.share_of(largest, 0) > self.share_of(job, 1)).then_some(largest.id)
    }

    /// Returns whether a worker can start on `job`, having stopped another if need be.
    fn make_room(&mut self, job: JobId, jobs: &Jobs, out: &mut Outbox) -> bool {
        let Some(job) = jobs.get(job) else { return false };
        let active = self.slots.values().filter(|slot| slot.state == State::Active).count();
        let has_thread = self.slots.len() < out.config.most_workers();
        if active < out.config.threads {
            return has_thread;
        }
        let (overserved, starved) = (self.overserved_beside(job, jobs), self.workers_on(job.id) == 0);
        let mut must_yield = |slot: &Slot| {
            let weight = jobs.get(slot.job).map_or(0.0, Job::weight);
            let turn = out.timing.slice().mul_f64((weight / job.weight()).clamp(1.0, 64.0));
            let turn_is_over = job.last_served == Time::ZERO || out.is_due(slot.since + turn);
            slot.is_heuristic || (has_thread && (Some(slot.job) == overserved || (starved && turn_is_over)))
        };
        let able = self.slots.iter_mut().filter(|(_, slot)| slot.state == State::Active && must_yield(slot));
        // Presolve cannot stop halfway, so it is the last to be asked.
        let order =
            |(_, slot): &(_, &mut Slot)| (!slot.is_heuristic, slot.subtree.part.is_none(), slot.since);
        match able.min_by_key(order) {
            Some((&worker, slot)) if slot.is_heuristic => {
                slot.stop(worker, Order::Abort, State::Dismissed, out)
            }
            Some((&worker, slot)) => slot.stop(worker, Order::Yield, State::Stopping, out),
            None => return false,
        }
        has_thread
    }

    fn start(
        &mut self,
        job: &mut Job,
        subtree: Subtree,
        generation: u32,
        is_heuristic: bool,
        out: &mut Outbox,
    ) {
        let seed = out.rng.random();
        let part = job.search.as_ref().zip(subtree.part);
        let part = part.and_then(|(search, index)| Some((search, index, search.parts.get(index as usize)?)));
        let (work, best) = match (part, job.file.instance.clone()) {
            (Some((search, index, part)), _) => {
                let (problem, code) = (part.ledger.problem().clone(), subtree.code.clone());
                let work = if is_heuristic {
                    Work::Improve { problem, seed }
                } else {
                    Work::Search {
                        problem,
                        code,
                        plan: (search.offer.id.digest, search.bytes.clone()),
                        part: index,
                    }
                };
                (work, Some(part.ledger.best().clone()))
            }
            (None, Some(instance)) => {
                let threads = (self.free_threads(out) / (1 + self.queue.len())).max(1);
                (Work::Presolve { instance, threads, seed }, None)
            }
            (None, None) => return,
        };
        if !is_heuristic {
            job.last_served = out.now;
        }
        self.last_worker += 1;
        let (since, heard, state, plan) = (out.now, out.now, State::Active, job.plan());
        let slot = Slot {
            job: job.id,
            plan,
            subtree,
            generation,
            own_nodes: 0,
            state,
            is_heuristic,
            since,
            heard,
            asked: None,
            aborted: false,
        };
        self.slots.insert(self.last_worker, slot);
        out.effects.push(Effect::Start(
            self.last_worker,
            Task { job: job.id, work, best, report_every: out.timing.beat },
        ));
    }
}

/// Whether another peer is working in the slot's subtree, or has.
fn is_overtaken(slot: &Slot, job: &Job, out: &Outbox) -> bool {
    let known = job.trie(slot.subtree.part).and_then(|trie| trie.wanted(&slot.subtree.code));
    is_contested(job, &slot.subtree, out) || known.is_some_and(|known| known.nodes() > slot.own_nodes)
}
