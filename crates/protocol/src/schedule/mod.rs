//! Who searches what. All of it is hints, apart from what workers report as finished.

mod fitting;
mod hindsight;
mod machines;
mod placement;
mod pool;
mod queue;
mod rescue;
mod reserve;
mod roll_call;
mod set_aside;
mod setbacks;
mod sharing;
mod thief;
mod victim;
pub mod worker;

use crate::answers::Answers;
use crate::base::message::{Body, Subtree};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Death, Mib, PeerId, Report, WorkerId};
use placement::Placement;
use pool::Pool;
use roll_call::RollCall;
use set_aside::SetAside;
use setbacks::Setbacks;
use thief::Thief;
use victim::Victim;

#[derive(Default)]
pub struct Schedule {
    pool: Pool,
    placement: Placement,
    thief: Thief,
    victim: Victim,
    roll_call: RollCall,
    setbacks: Setbacks,
    set_aside: SetAside,
}

impl Schedule {
    /// Queues the root of a part, or with `None` the presolve.
    pub fn start(&mut self, job: &mut Job, part: Option<u32>, out: &Outbox) {
        match part {
            Some(_) => self.pool.queue.push(job, Subtree { part, ..Subtree::default() }, 0, out),
            None => self.placement.on_submission(job, &mut self.pool, out),
        }
    }

    pub fn on_placed(
        &mut self,
        from: PeerId,
        job: &mut Job,
        generation: u32,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        self.placement.on_placed(from, job, generation, &mut self.pool, overlay, out);
    }

    pub fn has_presolve(&self, jobs: &Jobs, out: &Outbox) -> bool {
        self.pool.has_presolve(jobs, out)
    }

    pub fn queued(&self) -> usize {
        self.pool.queue.len()
    }

    pub fn tasks_given(&self) -> usize {
        self.pool.tasks_given()
    }

    /// Whether a thread is free while work is queued.
    pub fn is_hungry(&self, out: &Outbox) -> bool {
        self.pool.queue.jobs().next().is_some() && self.pool.free_threads(out) > 0
    }

    pub fn leave(&mut self, out: &mut Outbox) {
        self.pool.leave(out);
    }

    pub fn grant(&mut self, threads: usize, out: &mut Outbox) {
        self.pool.grant(threads, out);
    }

    pub fn is_leaving(&self) -> bool {
        self.pool.is_leaving()
    }

    /// Whether every worker has stopped since, and reported what it had done.
    pub fn has_left(&self) -> bool {
        self.pool.is_leaving() && self.pool.busy() == 0
    }

    pub fn on_report(
        &mut self,
        worker: WorkerId,
        report: Report,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        if report.is_success() {
            self.setbacks.on_success();
        }
        self.pool.on_report(worker, report, jobs, overlay, out);
    }

    pub fn on_deaths(&mut self, deaths: Vec<Death>, out: &mut Outbox) {
        self.setbacks.on_deaths(deaths, out);
    }

    pub fn on_short_of_memory(&mut self, requests: Mib, cursors: bool, jobs: &mut Jobs, out: &mut Outbox) {
        self.pool.on_short_of_memory(requests, cursors, jobs, out);
    }

    pub fn on_measured(&mut self, held: Mib, jobs: &mut Jobs, out: &mut Outbox) {
        self.pool.blame.on_measured(held, jobs, out);
    }

    /// It ignores messages that are not about work.
    pub fn receive(
        &mut self,
        from: PeerId,
        body: Body,
        jobs: &mut Jobs,
        answers: &Answers,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let Self { pool, placement, thief, victim, roll_call, setbacks, set_aside } = self;
        match body {
            Body::Solution(id, solution) => {
                if let Some(job) = jobs.wake(id.job) {
                    pool.spread_solution(Some(from), id, &solution, job, overlay, out);
                }
            }
            Body::Steal(steal) => victim.on_steal(from, steal, pool, jobs, out),
            Body::CancelSteal => victim.forget(from),
            Body::Gift(gift) => thief.on_gift(from, gift, pool, jobs, out),
            Body::Taken(taken) => placement.on_taken(taken, pool, jobs, out),
            Body::NothingToGive => thief.on_refusal(from, out),
            Body::RollCall(about) => roll_call.on_call(from, &about, pool, jobs, overlay, out),
            Body::Tasks(job, message) => pool.on_tasks(from, job, message, jobs, overlay, out),
            Body::Setbacks(report) => setbacks.on_report(from, report, jobs, overlay, out),
            Body::SetAside(proposal) => set_aside.on_proposal(from, proposal, setbacks, jobs, overlay, out),
            Body::Agreed(proposal, by) => set_aside.on_agreed(proposal, by, jobs, answers, out),
            _ => {}
        }
    }

    pub fn beat(&mut self, jobs: &mut Jobs, answers: &Answers, overlay: &Overlay, out: &mut Outbox) {
        let pool = &mut self.pool;
        // First, or this peer would take its own work for orphans.
        pool.renew_claims(jobs, out);
        rescue::rescue(pool, jobs, overlay, out);
        pool.release_reserve_of_poor_jobs(jobs, overlay, out);
        // What it now holds is shared out: among its threads, among the jobs, and to peers with the memory for it.
        pool.even_out(jobs, out);
        sharing::share_fleet(pool, jobs, overlay, out);
        pool.beat(jobs, out);
        fitting::place_by_memory(pool, jobs, overlay, out);
        pool.look_ahead(jobs, overlay, out);
        self.set_aside.propose(&mut self.setbacks, jobs, answers, overlay, out);
    }

    pub fn advance(
        &mut self,
        on_beat: bool,
        jobs: &mut Jobs,
        answers: &Answers,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) {
        let Self { pool, placement, thief, victim, roll_call, setbacks, .. } = self;
        // What may run here: how many threads, which work, and which jobs.
        pool.take_stock(jobs, out);
        roll_call.advance(thief.idle_since(), pool, jobs, overlay, out);
        pool.release_reserve_if_idle(thief.idle_since(), jobs, out);
        setbacks.advance(on_beat, pool, jobs, overlay, out);
        pool.review(jobs, out);
        victim.push_new_plans(pool, jobs, overlay, out);
        thief.take_early_gifts(pool, jobs, out);
        pool.promote_standby(jobs, out);
        placement.advance(on_beat, pool, jobs, answers.keepers.epochs(), overlay, out);
        sharing::hand_on_searches(pool, jobs, overlay, out);
        // The queue goes to this peer's own threads first, and only then to thieves.
        pool.schedule(on_beat, jobs, overlay, out);
        pool.exchange_tasks(on_beat, jobs, overlay, out);
        victim.serve(pool, jobs, overlay, out);
        // Threads that are still free look for work elsewhere.
        thief.advance(pool, jobs, overlay, out);
        pool.stand_by(on_beat, jobs, overlay, out);
        // All that has decided which jobs are worth their memory.
        pool.admit(jobs, overlay, out);
        out.stats.busy = pool.busy().min(out.threads());
        out.threads_in_use = (pool.busy() + pool.threads_in_pools(None)).min(out.threads());
        if pool.is_leaving() {
            Victim::hand_over(pool, jobs, overlay, out);
        }
    }
}
