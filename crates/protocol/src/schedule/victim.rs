//! The victim's side of stealing: thieves wait here until a worker has a node for them.

use super::Pool;
use super::queue::End;
use crate::base::message::{Body, Gift, Motive, Steal};
use crate::base::outbox::Outbox;
use crate::base::tuning::{CLOCK_OFFSET, MOST_WAITING_THIEVES, SMALL_GIFT, SMALLER_PEER};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId, Time};
use rand::seq::IndexedRandom;

#[derive(Default)]
pub struct Victim {
    waiting: Vec<Waiting>,
    /// When a smaller peer was last given work.
    tried_smaller: Time,
}

struct Waiting {
    thief: PeerId,
    steal: Steal,
    until: Time,
}

fn is_wanted(steal: &Steal, job: JobId, jobs: &Jobs) -> bool {
    jobs.get(job).is_some_and(|job| steal.ready.binary_search(&(job.id, job.plan())).is_ok())
}

fn suits(steal: &Steal, job: JobId, pool: &Pool, jobs: &Jobs, out: &Outbox) -> bool {
    // A presolve that was placed here waits for its file, or it would go straight back to those that have that.
    let awaits_file =
        |job: &Job| !job.file.is_held() && out.since(job.hints.watched_since()) < out.timing.retry();
    // A search's last subtree would only wait for its turn there instead, and be stolen back before that came.
    let would_only_move = |job: &Job| {
        steal.motive == Motive::Joining
            && job.search().is_some()
            && pool.workers_on(job.id) == 0
            && pool.queue.len_of(job.id) == 1
    };
    is_wanted(steal, job, jobs)
        && jobs.get(job).is_some_and(|job| {
            !awaits_file(job) && !would_only_move(job) && !pool.is_kept_from_thieves(job, out)
        })
}

fn is_hopeless(thief: PeerId, steal: &Steal, pool: &Pool, jobs: &Jobs, out: &Outbox) -> bool {
    let suits = |job| suits(steal, job, pool, jobs, out);
    // What is queued is mostly what lifelines gave at once. It is no larger than what a choosy thief has at home.
    let is_choosy = out.is_abroad(thief) && steal.min_age > out.timing.least_age_abroad();
    steal.motive != Motive::Lifeline
        && !pool.might_share(suits, steal.min_age, out)
        && (is_choosy || !pool.queue.jobs().any(suits))
}

impl Victim {
    pub fn on_steal(&mut self, thief: PeerId, mut steal: Steal, pool: &Pool, jobs: &Jobs, out: &mut Outbox) {
        steal.min_age = steal.min_age.min(CLOCK_OFFSET);
        steal.ready.sort_unstable();
        if is_hopeless(thief, &steal, pool, jobs, out) {
            return out.send(thief, Body::NothingToGive);
        }
        self.waiting.retain(|waiting| waiting.thief != thief || waiting.steal.motive != steal.motive);
        let until = out.now()
            + if steal.motive == Motive::Lifeline { out.timing.lifeline() } else { out.timing.steal() };
        if self.waiting.len() < MOST_WAITING_THIEVES {
            self.waiting.push(Waiting { thief, steal, until });
        }
    }

    /// The maker of a plan takes each other site's first gateway for a thief, before that has even heard of the plan.
    /// If they had to ask, this site would have taken all the large subtrees by then.
    pub fn push_new_plans(&mut self, pool: &Pool, jobs: &mut Jobs, overlay: &Overlay, out: &Outbox) {
        let mut made = None;
        jobs.for_each_running(|job| {
            if job.hints.take_is_plan_new() && pool.holds(job.id) {
                made = Some((job.id, job.plan()));
            }
        });
        // Sites that have other searches are not idle.
        let Some(made) = made.filter(|_| jobs.running().filter_map(Job::search).count() == 1) else { return };
        let abroad = (0..out.config().sites).filter(|&site| site != out.me().site);
        for &thief in abroad.filter_map(|site| overlay.usable(site).first()) {
            let steal = Steal {
                ready: vec![made],
                min_age: out.timing.least_age_at_home(),
                motive: Motive::Lifeline,
            };
            self.forget(thief);
            self.waiting.insert(0, Waiting { thief, steal, until: out.now() + out.timing.lifeline() });
        }
    }

    pub fn forget(&mut self, thief: PeerId) {
        self.waiting.retain(|waiting| waiting.thief != thief);
    }

    pub fn serve(&mut self, pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.waiting.retain(|waiting| waiting.until > out.now());
        let mut served = Vec::new();
        let mut shares_due = if self.waiting.is_empty() { 0 } else { pool.shares_due(out) };
        for Waiting { thief, steal, .. } in &self.waiting {
            let queued: Vec<JobId> =
                pool.queue.jobs().filter(|&job| suits(steal, job, pool, jobs, out)).collect();
            let is_smaller = overlay.roster.get(*thief).is_some_and(|member| {
                f64::from(member.capacity().0) < SMALLER_PEER * f64::from(out.config().memory)
            });
            // A new plan may outgrow such peers, so each has time to say so before the next tries.
            let is_untried = |job: &Job| out.since(job.hints.watched_since()) < out.timing.lease();
            let must_wait = is_smaller
                && queued.iter().filter_map(|&job| jobs.get(job)).any(is_untried)
                && !out.is_due(self.tried_smaller + out.timing.retry());
            if served.contains(thief) || must_wait {
                continue;
            } else if !queued.is_empty() {
                if is_smaller {
                    self.tried_smaller = out.now();
                }
                // Every other job, so that a batch submitted to one peer spreads by halves.
                for &job in queued.iter().step_by(2) {
                    let given = jobs
                        .wake(job)
                        .is_some_and(|job| give(*thief, job, pool.queue.half_of(job), pool, out));
                    served.extend(given.then_some(*thief));
                }
            } else if shares_due > 0 {
                shares_due -= 1;
            } else {
                pool.ask_to_share(|job| is_wanted(steal, job, jobs), steal.min_age, out);
            }
        }
        self.waiting.retain(|waiting| !served.contains(&waiting.thief));
        // Near a job's end most tasks are over before they can be shared, and their thieves should not wait on.
        for Waiting { thief, .. } in self
            .waiting
            .extract_if(.., |waiting| is_hopeless(waiting.thief, &waiting.steal, pool, jobs, out))
            .collect::<Vec<_>>()
        {
            out.send(thief, Body::NothingToGive);
        }
    }

    /// Passes all queued work to other peers, before this one stops.
    pub fn hand_over(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        if pool.queue.len() == 0 {
            return;
        }
        let me = out.me();
        let mut sites = [me.site].into_iter().chain(0..out.config().sites);
        let others =
            |site| overlay.usable(site).iter().copied().filter(|&peer| peer != me).collect::<Vec<_>>();
        let Some(receivers) = sites.find_map(|site| Some(others(site)).filter(|peers| !peers.is_empty()))
        else {
            return;
        };
        jobs.for_each_running(|job| {
            while let Some(&receiver) = receivers.choose(&mut out.rng)
                && give(receiver, job, SMALL_GIFT, pool, out)
            {}
        });
    }
}

/// The gift stays under this peer's last claim until that runs out, and is not finished by being given (rule 5).
pub(super) fn give(thief: PeerId, job: &mut Job, count: usize, pool: &mut Pool, out: &mut Outbox) -> bool {
    let next = || pool.queue.pop(job, End::Shallowest, out);
    let popped: Vec<_> = std::iter::from_fn(next).take(count).collect();
    pool.note_gift(job, &popped, out);
    let subtrees: Vec<_> =
        popped.into_iter().map(|(subtree, generation)| (subtree, generation.saturating_add(1))).collect();
    let any = !subtrees.is_empty();
    let plan = job.plan();
    if any {
        out.send(thief, Body::Gift(Gift { job: job.id, plan, subtrees }));
    }
    any
}
