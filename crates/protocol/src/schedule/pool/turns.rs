//! How the jobs held at one peer share its threads: by weight, and in turn if there are too few.

use super::{Pool, Slot, State};
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::task::Work;
use crate::base::tuning::MOST_SLICES;
use crate::schedule::queue::End;
use crate::truth::{Job, Jobs};
use crate::{Effect, JobId, Order, Task, Time, Timing};
use rand::Rng;
use std::time::Duration;

/// What lies between a queued job and a worker, where some job must run alone.
enum Way {
    Clear,
    /// It is the turn of other jobs, which may use every thread.
    Taken,
    /// Its turn begins once the others have stopped.
    Clearing,
}

impl Slot {
    fn bars(&self, job: &Job) -> bool {
        self.job != job.id
            && self.state != State::Dismissed
            && (self.is_alone || job.hints.restrictions.alone)
    }

    /// How long this worker runs before a job with no worker here gets one.
    pub(super) fn turn_before(&self, waiting: &Job, jobs: &Jobs, timing: Timing) -> Duration {
        let Some(job) = jobs.get(self.job) else { return Duration::ZERO };
        let weight = job.weight() / waiting.weight();
        let slices = if waiting.hints.last_served != Time::ZERO {
            weight.clamp(1.0, MOST_SLICES)
        } else if self.is_presolving() && self.patience.is_none() {
            // If a batch's presolves all began at once, they would share one core while other peers had none to steal.
            weight.min(1.0)
        } else {
            0.0
        };
        timing.slice().mul_f64(slices)
    }
}

impl Pool {
    /// Puts queued work on threads, and makes more of it if threads are free.
    pub fn schedule(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        while !self.leaving
            && let Some(job) = self.next_job(jobs, out)
            && let Some(job) = jobs.wake(job)
        {
            if let Some((subtree, generation)) = self.queue.pop(job, End::Deepest, out)
                && !self.is_searching(job, &subtree)
            {
                self.start(job, subtree, generation, false, out);
            }
        }
        let coming = self.shares_due(out) + self.queued_for_this_turn(jobs);
        let mut wanted = self.free_threads(out).saturating_sub(coming);
        while wanted > 0 && self.ask_to_share(|_| true, Duration::ZERO, out) {
            wanted -= 1;
        }
    }

    /// The most deserving job that a worker can start on.
    fn next_job(&mut self, jobs: &Jobs, out: &mut Outbox) -> Option<JobId> {
        for id in self.most_deserving_first(jobs) {
            match self.part_from_suspects(jobs.get(id)?, jobs, out) {
                Way::Clear if self.make_room(id, jobs, out) => return Some(id),
                Way::Clear | Way::Taken => {}
                // Those behind it wait too, or its turn might never come.
                Way::Clearing => return None,
            }
        }
        None
    }

    /// A job that must run alone takes turns for the whole peer, so all workers in `job`'s way stop together.
    fn part_from_suspects(&mut self, job: &Job, jobs: &Jobs, out: &mut Outbox) -> Way {
        let is_over = self.slots.values().filter(|slot| slot.bars(job) && !slot.is_spare).any(|slot| {
            slot.state == State::Stopping
                || out.is_due(slot.turn_began + slot.turn_before(job, jobs, out.timing))
        });
        for (&worker, slot) in &mut self.slots {
            if !slot.bars(job) || slot.state != State::Active {
                continue;
            } else if slot.is_spare {
                slot.stop(worker, Order::Abort, State::Dismissed, out);
            } else if is_over {
                slot.stop(worker, Order::Yield, State::Stopping, out);
            }
        }
        if !self.slots.values().any(|slot| slot.bars(job)) {
            Way::Clear
        } else if is_over {
            Way::Clearing
        } else {
            Way::Taken
        }
    }

    /// The queued subtrees, but for those that must wait for their job's turn.
    fn queued_for_this_turn(&self, jobs: &Jobs) -> usize {
        let is_barred = |job: &&Job| self.slots.values().any(|slot| slot.bars(job));
        let barred = jobs.running().filter(is_barred).map(|job| self.queue.len_of(job.id));
        self.queue.len() - barred.sum::<usize>()
    }

    /// Evens out the threads among the jobs held here. It runs once a beat.
    pub fn even_out(&mut self, jobs: &Jobs, out: &mut Outbox) {
        for job in jobs.running().filter(|job| self.queue.len_of(job.id) == 0).collect::<Vec<_>>() {
            if self.workers_on(job.id) > 0 && self.overserved_beside(job, jobs).is_some() {
                self.ask_to_share(|other| other == job.id, Duration::ZERO, out);
            }
        }
    }

    /// A subtree can reach a peer twice, and claims do not tell a peer's own workers apart.
    fn is_searching(&self, job: &Job, subtree: &Subtree) -> bool {
        let mut working = self.slots.values().filter(|slot| slot.is_working() && slot.job == job.id);
        working.any(|slot| slot.subtree.part == subtree.part && subtree.code.starts_with(&slot.subtree.code))
    }

    fn share_of(&self, job: &Job, extra_workers: usize) -> f64 {
        (self.workers_on(job.id) + extra_workers) as f64 / job.weight()
    }

    /// The queued jobs, by their share of this peer and then by how long they have waited.
    fn most_deserving_first(&self, jobs: &Jobs) -> Vec<JobId> {
        let mut ready: Vec<&Job> =
            self.queue.jobs().filter_map(|job| jobs.get(job)).filter(|job| job.is_ready()).collect();
        ready.retain(|job| job.file.instance().is_some());
        let wait = |job: &Job| (job.hints.last_served, job.submitted());
        ready.sort_by(|a, b| self.share_of(a, 0).total_cmp(&self.share_of(b, 0)).then(wait(a).cmp(&wait(b))));
        ready.into_iter().map(|job| job.id).collect()
    }

    /// A job that would have the larger share even after giving `job` a thread.
    fn overserved_beside(&self, job: &Job, jobs: &Jobs) -> Option<JobId> {
        let others = jobs.running().filter(|other| self.workers_on(other.id) > 1);
        let largest = others.max_by(|a, b| self.share_of(a, 0).total_cmp(&self.share_of(b, 0)))?;
        (self.share_of(largest, 0) > self.share_of(job, 1)).then_some(largest.id)
    }

    /// Returns whether a worker can start on `job`, having stopped another if need be.
    fn make_room(&mut self, job: JobId, jobs: &Jobs, out: &mut Outbox) -> bool {
        let Some(job) = jobs.get(job).filter(|job| job.search().is_some() || !self.is_pausing(job.id, out))
        else {
            return false;
        };
        if !self.make_memory_for(job, jobs, out) {
            return false;
        }
        let (overserved, starved) = (self.overserved_beside(job, jobs), self.workers_on(job.id) == 0);
        let (threads, has_thread) = (out.threads(), self.slots.len() < self.throttle.most_workers(out));
        let in_the_way = self.slots.values().filter(|slot| slot.state == State::Active).count();
        let will_have_thread = has_thread || self.slots.values().any(|slot| slot.state != State::Active);
        if in_the_way < threads && will_have_thread {
            return has_thread;
        }
        let mut must_yield = |slot: &Slot| {
            (slot.is_spare && !slot.is_challenging())
                || (!slot.is_spare && Some(slot.job) == overserved)
                || (starved && out.is_due(slot.since + slot.turn_before(job, jobs, out.timing)))
        };
        let able = self.slots.iter_mut().filter(|(_, slot)| slot.state == State::Active && must_yield(slot));
        match able.min_by_key(|(_, slot)| (!slot.is_spare, slot.since)) {
            Some((&worker, slot)) if slot.is_challenging() => {
                slot.stop(worker, Order::Yield, State::Dismissed, out)
            }
            Some((&worker, slot)) if slot.is_spare => slot.stop(worker, Order::Abort, State::Dismissed, out),
            Some((&worker, slot)) => slot.stop(worker, Order::Yield, State::Stopping, out),
            None => return false,
        }
        has_thread
    }

    pub(super) fn start(
        &mut self,
        job: &mut Job,
        subtree: Subtree,
        generation: u32,
        is_spare: bool,
        out: &mut Outbox,
    ) {
        let part = job.search().zip(subtree.part);
        let part = part.and_then(|(search, index)| Some((search, index, search.ledger(index)?)));
        let (work, best, patience) = match part {
            Some((search, index, ledger)) => {
                let (problem, code) = (ledger.problem().clone(), subtree.code.clone());
                let work = if is_spare {
                    Work::Improve { problem, seed: out.rng.random() }
                } else {
                    Work::Search {
                        problem,
                        code,
                        plan: (search.offer().id.digest, search.plan_bytes().clone()),
                        part: index,
                        tolerance: ledger.tolerance(),
                    }
                };
                (work, Some(ledger.best().clone()), None)
            }
            None if job.search().is_some() => match self.take_challenger(job) {
                Some(work) => (work, job.verdict().best.clone(), None),
                None => return,
            },
            None => match self.presolve(job, is_spare, out) {
                Some((work, patience)) => (work, job.verdict().best.clone(), patience),
                None => return,
            },
        };
        if !is_spare {
            job.hints.last_served = out.now();
        }
        self.last_worker += 1;
        let (since, heard, state, plan) = (out.now(), out.now(), State::Active, job.plan());
        let working = self.slots.values().filter(|slot| slot.is_working());
        let turn_began = working.map(|slot| slot.turn_began).min().unwrap_or(since);
        let slot = Slot {
            job: job.id,
            plan,
            subtree,
            generation,
            own_nodes: 0,
            state,
            is_spare,
            is_alone: job.hints.restrictions.alone,
            since,
            turn_began,
            heard,
            asked: None,
            aborted: false,
            draft: job.plans.draft().map(|(id, _)| id),
            cutoff: job.verdict().mark().cost,
            patience,
        };
        self.slots.insert(self.last_worker, slot);
        debug_assert!(
            self.slots.len() <= out.config().most_workers(),
            "the host has a thread for each worker"
        );
        out.emit(Effect::Start(
            self.last_worker,
            Task { job: job.id, work, best, nodes: job.nodes(), report_every: out.timing.beat },
        ));
    }
}
