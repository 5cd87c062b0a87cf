//! This peer's workers, and the work that waits for them.
//!
//! The rest of `schedule` puts subtrees in and takes them out. Which [`Task`] runs on which thread is decided in
//! `scheduler`, and which job holds memory in `rooms`. Both go by the `shares`, through a `fair_queue`.

mod blame;
mod deputies;
mod deputising;
pub mod division;
mod exchanging;
mod fair_queue;
mod lending;
mod means;
mod memory;
mod outlooks;
mod presolves;
mod reports;
mod rooms;
mod scheduler;
mod seconding;
mod shares;
mod standby;
mod suspects;
mod task;
mod tasks;
mod workers;

use super::queue::{Queue, is_contested};
use crate::base::message::{Gift, Subtree};
use crate::base::outbox::Outbox;
use crate::base::tuning::{THREADS_PER_RESTART, TURN_PER_LOSS};
use crate::overlay::Overlay;
use crate::truth::{Held, Job, Jobs};
use crate::{JobId, Mib, Note, Order, Time};
use blame::Blame;
use deputies::Deputies;
use fair_queue::FairQueue;
use memory::Throttle;
use outlooks::Outlooks;
use presolves::{Presolves, reclaim};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use task::Task;
use tasks::Exchange;
use workers::{Slot, State, Workers};

#[derive(Default)]
pub struct Rooms {
    queue: FairQueue,
    /// Each with the beginning of its turn.
    tenants: BTreeMap<JobId, Time>,
    charged: Time,
}

#[derive(Default)]
pub struct Pool {
    pub queue: Queue,
    /// Claimed, but neither searched nor given away while there is other work.
    pub reserve: Queue,
    /// Gifts that may still be on their way. Their thieves cannot answer a roll call for them yet, so this peer does.
    given: Vec<(Gift, Time)>,
    /// A peer that gives work away with a thread free could not start it, and would only get it back if it stole at once.
    pub steals_from: Time,
    /// Presolves that have just come or made a draft, and so could move with nothing lost.
    pub to_place: BTreeSet<JobId>,
    /// Searches that this peer is leaving, to help with a root.
    pub to_hand_on: BTreeSet<JobId>,
    /// The queued presolves that will begin once their files are parsed.
    next: Vec<JobId>,
    standby: Option<JobId>,
    deputies: Deputies,
    /// For the threads.
    turns: FairQueue,
    /// Those of its jobs that are there for other planners' tasks.
    borrowing: Vec<JobId>,
    charged: Time,
    rooms: Rooms,
    workers: Workers,
    presolves: Presolves,
    exchange: Exchange,
    outlooks: Outlooks,
    throttle: Throttle,
    pub blame: Blame,
    /// How long the search that ended last had run, until the thief takes note of it.
    last_task_time: Option<Duration>,
    is_leaving: bool,
    /// Plans that a troubled disk has yet to take fill their share, so no presolve will start here for long.
    is_held_up: bool,
}

/// What thieves and victims may ask.
impl Pool {
    /// Workers that are searching or presolving.
    pub fn busy(&self) -> usize {
        self.workers.count(|slot| !slot.is_dismissed())
    }

    pub fn free_threads(&self, out: &Outbox) -> usize {
        self.workers.free_threads(out)
    }

    pub fn workers_on(&self, job: JobId) -> usize {
        self.workers.on(job)
    }

    /// Whether it has a claim on any of the job's work. Tasks are only lent.
    pub fn holds(&self, job: JobId) -> bool {
        let is_claimed = |slot: &Slot| slot.job == job && slot.is_active() && slot.task.errand().is_none();
        self.queue.len_of(job) > 0 || self.workers.any(is_claimed)
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    pub fn takes_presolves(&self) -> bool {
        !self.is_leaving && !self.is_held_up
    }

    pub fn take_task_time(&mut self) -> Option<Duration> {
        self.last_task_time.take()
    }

    /// Whether a worker on any of the jobs has a task that is, or will soon be, as old as a thief wants.
    pub fn might_share(&self, wanted: impl Fn(JobId) -> bool, min_age: Duration, out: &Outbox) -> bool {
        let is_old = |slot: &Slot| out.since(slot.since) + out.timing.steal() >= min_age;
        self.workers.any(|slot| slot.searching().is_some() && is_old(slot) && wanted(slot.job))
    }

    /// Shares that were asked for a moment ago, and so should come soon.
    pub fn shares_due(&self, out: &mut Outbox) -> usize {
        let asked = self.workers.iter().filter_map(|slot| slot.searching()?.asked);
        asked.filter(|&(asked, _)| !out.is_due(asked + out.timing.moment())).count()
    }

    /// Asks the worker with the largest subtree for a node. Returns whether there was one to ask.
    pub fn ask_to_share(
        &mut self,
        wanted: impl Fn(JobId) -> bool,
        min_age: Duration,
        out: &mut Outbox,
    ) -> bool {
        let is_unasked =
            |slot: &Slot| slot.searching().is_some_and(|it| it.asked.is_none_or(|(_, age)| age > min_age));
        let able = self.workers.iter_mut().filter(|slot| is_unasked(slot) && wanted(slot.job));
        let old_enough = able.filter(|slot| out.is_due(slot.since + min_age));
        let Some(slot) = old_enough.min_by_key(|slot| slot.depth()) else { return false };
        if let Task::Search(searching) = &mut slot.task {
            searching.asked = Some((out.now(), min_age));
        }
        slot.order(Order::Share(min_age), out);
        true
    }

    pub fn is_yielding(&self, job: JobId) -> bool {
        self.workers.any(|slot| slot.job == job && slot.state() == State::Stopping)
    }

    /// What its workers leave is queued.
    pub fn yield_all(&mut self, job: JobId, out: &mut Outbox) {
        for slot in self.workers.iter_mut().filter(|slot| slot.job == job && slot.is_active()) {
            slot.stop(Order::Yield, State::Stopping, out);
        }
    }

    /// Each subtree is with the generation of this peer's own claim.
    pub fn note_gift(&mut self, job: &Job, subtrees: &[(Subtree, u32)], out: &Outbox) {
        let gift = Gift { job: job.id, plan: job.plan(), subtrees: subtrees.to_vec() };
        self.given.extend((!subtrees.is_empty()).then(|| (gift, out.now())));
        if !subtrees.is_empty() && self.free_threads(out) > 0 {
            self.steals_from = out.now() + out.timing.steal();
        }
    }

    /// Whether its presolve has had a turn here, and would lose little elsewhere, or soon make that up with more threads.
    /// Where each job `has_a_machine`, no other move needs the idle one, so a few seconds count as little.
    pub fn could_move(&self, job: &Job, has_a_machine: bool, out: &Outbox) -> bool {
        let service = job.hints.service;
        let is_worth_it = |threads: usize| {
            service.undrafted * TURN_PER_LOSS <= service.total
                || (has_a_machine && service.undrafted <= out.timing.long_presolve())
                || threads * THREADS_PER_RESTART <= out.threads()
        };
        shares::is_tried(job, out)
            && self.workers.any(|slot| {
                slot.job == job.id
                    && slot.is_active()
                    && matches!(slot.task, Task::Presolve { means, .. } if is_worth_it(means.threads))
            })
    }

    pub fn has_just_begun(&self, job: &Job, out: &Outbox) -> bool {
        !shares::is_tried(job, out) && self.holds(job.id)
    }

    /// The worker that runs the job's presolve, with the generation of its claim.
    fn presolver(&mut self, job: JobId) -> Option<(&mut Slot, u32)> {
        self.workers.iter_mut().find_map(|slot| match slot.task {
            Task::Presolve { generation, .. } if slot.job == job && slot.is_active() => {
                Some((slot, generation))
            }
            _ => None,
        })
    }

    pub fn generation_of_presolve(&mut self, job: JobId) -> Option<u32> {
        self.presolver(job).map(|(_, generation)| generation)
    }

    /// Ends the job's presolve here, since another peer has `taken` it with that generation.
    pub fn release(&mut self, job: JobId, taken: u32, out: &mut Outbox) {
        if let Some((slot, _)) = self.presolver(job).filter(|&(_, own)| own < taken) {
            slot.stop(Order::Abort, State::Dismissed, out);
        }
    }

    /// Whether its presolve is better off waiting here.
    pub fn is_kept_from_thieves(&self, job: &Job, out: &Outbox) -> bool {
        // One that moved on while its file was being parsed would have every idle peer parse it in turn.
        let is_being_parsed =
            self.next.contains(&job.id) && job.file.instance().is_none() && !job.file.lacks_memory();
        let is_warm = self.presolves.is_warm(job.id, out) || self.workers.stands_by_for(job.id);
        job.is_ready() && job.search().is_none() && (is_being_parsed || is_warm)
    }

    /// Whether a free thread would be of no use to this job, for want of memory or because some job must run alone.
    /// Two such peers would steal it from each other without end, and it would be at neither when its turn came.
    pub fn cannot_start(&self, job: &Job) -> bool {
        self.workers.any(|slot| slot.bars(job))
            || (job.search().is_none() && (job.file.lacks_memory() || self.is_held_up))
    }

    /// Whether it holds a presolve, other than one whose file may never come.
    pub fn has_presolve(&self, jobs: &Jobs, out: &Outbox) -> bool {
        let will_run = |job: &Job| job.file.is_held() || job.elapsed(out) < out.timing.lease();
        jobs.running().any(|job| job.search().is_none() && self.holds(job.id) && will_run(job))
    }
}

/// Keeping what it holds in step with the fleet and the machine.
impl Pool {
    pub fn leave(&mut self, out: &mut Outbox) {
        self.is_leaving = true;
        for slot in self.workers.iter_mut().filter(|slot| !slot.is_dismissed()) {
            slot.stop(Order::Abort, State::Stopping, out);
        }
    }

    /// With no threads the workers yield, and lose nothing.
    pub fn grant(&mut self, threads: usize, out: &mut Outbox) {
        self.throttle.is_suspended = threads == 0;
        if threads > 0 {
            return out.configure_threads(threads);
        }
        for slot in self.workers.iter_mut().filter(|slot| slot.is_active()) {
            slot.stop(Order::Yield, State::Stopping, out);
        }
    }

    pub fn on_short_of_memory(&mut self, requests: Mib, cursors: bool, jobs: &mut Jobs, out: &mut Outbox) {
        if !self.throttle.is_paused() {
            let paused = self.presolves.drop_all();
            jobs.blocks.forget_unused();
            let had_more = self.outlooks.give_up(jobs) | self.stop_sharing(jobs, out);
            let loose = requests.saturating_add(jobs.free_what_is_idle(out));
            if let Some(job) = self.throttle.on_shortage(loose, paused, had_more, &mut self.workers, out) {
                self.blame.consider(job, loose, cursors, jobs, out);
            }
        }
    }

    /// Sets the threads that the rest of the protocol may count on, and what each job has had of them and is due.
    pub fn take_stock(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.throttle.advance(&mut self.blame, &self.workers, jobs, out);
        self.is_held_up = jobs.cache.is_full(Held::UnsavedPlans, out) && out.writes.trouble().is_some();
        self.charge(jobs, out);
        shares::weigh(jobs, out);
    }

    pub fn renew_claims(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.given.retain(|&(_, sent)| out.since(sent) < out.timing.gift_on_its_way());
        for (gift, _) in &self.given {
            let Some(job) = jobs.wake(gift.job).filter(|job| job.plan() == gift.plan) else { continue };
            gift.subtrees.iter().for_each(|(subtree, generation)| job.hints.claim(subtree, *generation, out));
        }
        for slot in self.workers.iter_mut() {
            let Some((subtree, generation)) = slot.task.claim() else { continue };
            let Some(job) = jobs.wake(slot.job).filter(|job| slot.is_current(job) && !slot.is_dismissed())
            else {
                continue;
            };
            if out.since(slot.heard) > out.timing.wedged() {
                slot.stop(Order::Yield, State::Dismissed, out);
                self.queue.push(job, subtree, generation, out);
            } else {
                job.hints.claim(&subtree, generation, out);
            }
        }
        jobs.for_each_running(|job| self.queue.renew(job, out));
        jobs.for_each_running(|job| self.reserve.renew(job, out));
    }

    /// Stops workers whose work is finished, superseded or in other hands, and tells presolves of drafts and trees.
    pub fn review(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.queue.drop_all_stale(jobs);
        self.reserve.drop_all_stale(jobs);
        for slot in self.workers.iter_mut().filter(|slot| !(slot.is_dismissed() && slot.is_aborted())) {
            let Some(job) = jobs.get(slot.job).filter(|job| job.is_running() && slot.is_current(job)) else {
                slot.stop(Order::Abort, State::Dismissed, out);
                continue;
            };
            if slot.is_active() && job.hints.is_disturbed() && is_overtaken(slot, job, out) {
                if jobs.hints_mut(slot.job).is_some_and(|hints| reclaim(slot, hints, out)) {
                    continue;
                }
                slot.abort(out);
                out.note(Note::Yielded { job: slot.job.to_string() });
            } else if slot.state() == State::Standby
                && self.deputies.duty() == Some(job.id)
                && slot.task.told().is_some_and(|told| told.lacks_first_draft(job))
            {
                // Its first step may be waiting for outputs that went with the draft before.
                slot.abort(out);
            } else if matches!(slot.state(), State::Active | State::Standby)
                && let Some(told) = slot.task.told()
            {
                told.bring_up_to_date(job).into_iter().for_each(|order| slot.order(order, out));
            }
        }
        self.presolves.retain(|job| {
            self.queue.len_of(job) > 0 && jobs.get(job).is_some_and(|it| it.search().is_none())
        });
        jobs.for_each_running(|job| job.hints.set_disturbed(false));
    }

    /// Once a beat: what goes on beside the claimed work.
    pub fn beat(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        let silent = self.workers.iter().filter(|slot| out.since(slot.heard) > out.timing.silence());
        silent.collect::<Vec<_>>().into_iter().for_each(|slot| slot.order(Order::Ping, out));
        self.review_tasks(jobs, out);
    }

    pub fn look_ahead(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let holds = |job| self.workers.on(job) + self.queue.len_of(job) > 0;
        self.outlooks.beat(holds, &self.workers, jobs, overlay, out);
    }
}

/// Whether another peer is working in the slot's subtree, or has.
fn is_overtaken(slot: &Slot, job: &Job, out: &Outbox) -> bool {
    let Some((subtree, _)) = slot.task.claim() else { return false };
    let own_nodes = slot.searching().map_or(0, |searching| searching.own_nodes);
    let known = job.trie(subtree.part).and_then(|trie| trie.wanted(&subtree.code));
    is_contested(job, &subtree, out) || known.is_some_and(|known| known.nodes() > own_nodes)
}
