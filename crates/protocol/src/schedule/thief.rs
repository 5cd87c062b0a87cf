//! The thief's side of stealing.
//!
//! A peer with a free thread asks a few random peers of its own site, then leaves its name with a few lifelines
//! (Saraswat et al. 2011) and goes quiet. Now and then it also asks abroad, but only for a subtree that looks
//! much larger than those it has lately found at home. So work flows to a site that is getting poor, before it
//! runs dry, and hardly moves between sites that are alike. A peer of many threads does the same towards its
//! neighbours, or its threads would cut one subtree into tiny pieces for each other before it asked for the next.

use super::Pool;
use crate::base::holder::Holder;
use crate::base::message::{Body, Gift, Motive, Steal};
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    ABROAD_AGE_FACTOR, CLAIMS_PER_DRAW, EARLY_THIEVES, HOME_AGE_FACTOR, IDLE_THIEVES_ABROAD,
    MOST_EARLY_GIFTS, RANDOM_TRIES, WAITS_PER_TASK,
};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Digest, JobId, Note, PeerId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;
use search::MAX_DEPTH;
use std::time::Duration;

#[derive(Default)]
pub struct Thief {
    idle: Option<Idle>,
    /// Those that came before their job or their plan, each with its giver and when it is dropped.
    early_gifts: Vec<(PeerId, Gift, Time)>,
    next_early_steal: Time,
    /// How long stolen work has lately lasted: a measure of how rich this site is.
    task_time: Duration,
}

struct Idle {
    ready: Vec<(JobId, Option<Digest>)>,
    since: Time,
    tries_left: u32,
    /// The victim that has yet to answer.
    asked: Option<PeerId>,
    next_try: Time,
    next_try_abroad: Time,
    lifelines: Vec<PeerId>,
    registered: Time,
}

impl Thief {
    pub fn idle_since(&self) -> Option<Time> {
        self.idle.as_ref().map(|idle| idle.since)
    }

    pub fn on_refusal(&mut self, from: PeerId, out: &Outbox) {
        if let Some(idle) = self.idle.as_mut().filter(|idle| idle.asked == Some(from)) {
            (idle.asked, idle.next_try) = (None, out.now());
        }
    }

    pub fn on_gift(&mut self, from: PeerId, gift: Gift, pool: &mut Pool, jobs: &mut Jobs, out: &mut Outbox) {
        // Peers that leave together would pass it to and fro without end. Its claim runs out instead.
        if pool.is_leaving() {
            return;
        }
        let Some(job) = jobs.wake(gift.job).filter(|job| job.is_running() && is_for(&gift, job)) else {
            if self.early_gifts.len() < MOST_EARLY_GIFTS {
                self.early_gifts.push((from, gift, out.now() + out.timing.lease()));
            }
            return;
        };
        let (across_sites, subtrees) = (out.is_abroad(from), gift.subtrees.len());
        for (subtree, generation) in gift.subtrees {
            let is_sound = subtree.part.map_or(subtree.code.is_empty(), |_| gift.plan.is_some());
            if subtree.code.len() <= MAX_DEPTH && is_sound {
                pool.queue.push(job, subtree, generation, out);
            }
        }
        // Until its claims are known, a roll call would take the gift for an orphan.
        job.hints.hurry();
        pool.to_place.extend(gift.plan.is_none().then_some(job.id));
        out.stats.steals += 1;
        out.stats.steals_across_sites += u64::from(across_sites);
        out.note(Note::Stole { job: job.id.to_string(), from, across_sites, subtrees });
        self.stop(out);
    }

    pub fn take_early_gifts(&mut self, pool: &mut Pool, jobs: &mut Jobs, out: &mut Outbox) {
        self.early_gifts.retain(|(.., until)| out.now() < *until);
        let has_its_plan =
            |gift: &Gift| jobs.get(gift.job).is_some_and(|job| job.is_running() && is_for(gift, job));
        let due: Vec<_> = self.early_gifts.extract_if(.., |(_, gift, _)| has_its_plan(gift)).collect();
        due.into_iter().for_each(|(from, gift, _)| self.on_gift(from, gift, pool, jobs, out));
    }

    fn stop(&mut self, out: &mut Outbox) {
        if let Some(idle) = self.idle.take() {
            out.multicast(idle.lifelines, Body::CancelSteal);
        }
    }

    /// After a search has ended: asks further afield for much more than is to be had nearby.
    fn steal_early(&mut self, task_time: Duration, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let threads = out.threads() as u32;
        self.task_time = (self.task_time * threads + task_time) / (threads + 1);
        if out.now() < self.next_early_steal {
            return;
        }
        self.next_early_steal = out.now() + out.timing.early_steal_gap();
        if is_among(EARLY_THIEVES, overlay, out) {
            let factor =
                (overlay.usable(out.me().site).len() as u32).clamp(HOME_AGE_FACTOR, ABROAD_AGE_FACTOR);
            ask_abroad(ready_jobs(jobs), self.task_time * factor, jobs, overlay, out);
        }
        if let Some(victim) = anyone_at_home(overlay, out).filter(|_| threads > 1) {
            ask(victim, ready_jobs(jobs), self.task_time * HOME_AGE_FACTOR, Motive::Idle, out);
        }
    }

    pub fn advance(&mut self, pool: &mut Pool, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let (free, task_time) = (pool.free_threads(out), pool.take_task_time());
        let is_ready = |job| jobs.get(job).is_some_and(|job| job.is_ready() && !job.hints.is_left_to_others);
        if free == 0 || pool.is_leaving() || pool.queue.jobs().any(is_ready) || !out.is_due(pool.steals_from)
        {
            return self.stop(out);
        }
        if let Some(task_time) = task_time {
            self.steal_early(task_time, jobs, overlay, out);
        }
        if free <= pool.shares_due(out) {
            return self.stop(out);
        }
        let mut ready = ready_jobs(jobs);
        ready.retain(|&(job, _)| jobs.get(job).is_some_and(|job| !pool.cannot_start(job)));
        if ready.is_empty() {
            *self = Self { early_gifts: std::mem::take(&mut self.early_gifts), ..Self::default() };
            return;
        }
        // A presolve takes the threads that look free here. A second is placed here only if no machine has fewer.
        if pool.has_presolve(jobs, out) {
            ready.retain(|(_, plan)| plan.is_some());
        }
        let idle = self.idle.get_or_insert_with(|| Idle::new(overlay, out));
        if ready.iter().any(|job| idle.ready.binary_search(job).is_err()) {
            // Hardly anyone has work on a new job, so its first nodes are better awaited than hunted.
            // Lifelines must hear of it, but not once for each of a batch of 40.
            if self.task_time.is_zero() || !idle.lifelines.is_empty() {
                (idle.asked, idle.tries_left) = (None, 0);
                idle.next_try = idle.next_try.min(
                    idle.registered
                        + (out.timing.lifeline_delay() * ready.len() as u32)
                            .min(out.timing.longest_lifeline_delay()),
                );
            }
            (idle.since, idle.next_try_abroad) =
                (out.now(), idle.next_try_abroad.min(out.now() + out.timing.moment()));
        }
        idle.ready = ready;
        if out.is_due(idle.next_try) {
            idle.try_at_home(overlay, out);
        }
        // A victim shares only between two nodes, and in a rich site that is worth waiting for.
        let patience = (self.task_time / WAITS_PER_TASK).min(out.timing.beat);
        let has_asked_at_home = !idle.lifelines.is_empty() || overlay.usable(out.me().site).len() <= 1;
        if has_asked_at_home && out.is_due(idle.since + patience) {
            idle.try_abroad(jobs, overlay, out);
        }
    }
}

impl Idle {
    fn new(overlay: &Overlay, out: &Outbox) -> Self {
        Self {
            ready: Vec::new(),
            since: out.now(),
            // A small site's lifelines are much of it, and are all asked at once.
            tries_left: if overlay.has_relays(out) { RANDOM_TRIES } else { 0 },
            asked: None,
            next_try: out.now(),
            next_try_abroad: out.now() + out.timing.moment(),
            lifelines: Vec::new(),
            registered: Time::ZERO,
        }
    }

    fn try_at_home(&mut self, overlay: &Overlay, out: &mut Outbox) {
        let home = overlay.usable(out.me().site);
        if self.tries_left > 0
            && let Some(victim) = anyone_at_home(overlay, out)
        {
            self.tries_left -= 1;
            ask(victim, self.ready.clone(), Duration::ZERO, Motive::Idle, out);
            (self.asked, self.next_try) = (Some(victim), out.timer(out.timing.steal()));
            return;
        }
        // Steps of 1, 2, 6, 18... round the site reach everyone in a few hops, and get past a dead neighbour.
        let steps = [1].into_iter().chain(std::iter::successors(Some(2), |step| Some(step * 3)));
        let steps = steps.take_while(|&step| step < home.len());
        self.lifelines = steps.map(|step| home[(overlay.place() + step) % home.len()]).collect();
        for &lifeline in &self.lifelines {
            ask(lifeline, self.ready.clone(), Duration::ZERO, Motive::Lifeline, out);
        }
        (self.asked, self.tries_left, self.registered) = (None, 1, out.now());
        self.next_try = out.timer(out.timing.lifeline_renewal());
    }

    fn try_abroad(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        if out.config().sites > 1 && out.is_due(self.next_try_abroad) {
            let (least, most) = (out.timing.steal_abroad_gap(), out.timing.beat);
            self.next_try_abroad = out.timer((out.since(self.since) / 2).clamp(least, most));
            if is_among(IDLE_THIEVES_ABROAD, overlay, out) {
                ask_abroad(self.ready.clone(), Duration::ZERO, jobs, overlay, out);
            }
        }
    }
}

fn ready_jobs(jobs: &Jobs) -> Vec<(JobId, Option<Digest>)> {
    jobs.running().filter(|job| job.is_worth_asking_about()).map(readiness).collect()
}

/// What a thief says of one job.
pub(super) fn readiness(job: &Job) -> (JobId, Option<Digest>) {
    (job.id, job.plan())
}

/// Whether it is of the job's present plan, or is its presolve.
pub(super) fn is_for(gift: &Gift, job: &Job) -> bool {
    gift.plan == job.plan()
}

fn is_among(count: usize, overlay: &Overlay, out: &mut Outbox) -> bool {
    out.rng.random_range(0..=overlay.usable(out.me().site).len()) < count
}

fn anyone_at_home(overlay: &Overlay, out: &mut Outbox) -> Option<PeerId> {
    let home = overlay.usable(out.me().site);
    (home.len() > 1).then(|| home[(overlay.place() + out.rng.random_range(1..home.len())) % home.len()])
}

fn ask_abroad(
    ready: Vec<(JobId, Option<Digest>)>,
    age: Duration,
    jobs: &Jobs,
    overlay: &Overlay,
    out: &mut Outbox,
) {
    let anyone = |out: &mut Outbox| {
        let sites = out.config().sites_in_use().filter(|&site| site != out.me().site);
        sites
            .flat_map(|site| overlay.usable(site))
            .collect::<Vec<_>>()
            .choose(&mut out.rng)
            .map(|&&peer| peer)
    };
    if let Some(victim) = claimant(jobs.running(), true, overlay, out).or_else(|| anyone(out)) {
        ask(victim, ready, age, Motive::Idle, out);
    }
}

pub(super) fn ask(
    victim: PeerId,
    ready: Vec<(JobId, Option<Digest>)>,
    age: Duration,
    motive: Motive,
    out: &mut Outbox,
) {
    let worth_moving =
        if out.is_abroad(victim) { out.timing.least_age_abroad() } else { out.timing.least_age_at_home() };
    if !ready.is_empty() {
        out.stats.steal_requests += 1;
        out.send(victim, Body::Steal(Steal { ready, min_age: age.max(worth_moving), motive }));
    }
}

/// A peer, at home or abroad, that lately claimed a large subtree of one of the jobs.
pub(super) fn claimant<'a>(
    jobs: impl Iterator<Item = &'a Job>,
    abroad: bool,
    overlay: &Overlay,
    out: &mut Outbox,
) -> Option<PeerId> {
    let me = Holder::me(out);
    let mut there: Vec<Vec<(usize, Holder)>> = Vec::new();
    for job in jobs.filter(|job| job.is_ready()) {
        let leases = job.hints.all_claims().flat_map(|claims| claims.live(out));
        let leases =
            leases.filter(|(_, lease)| lease.holder != me && (lease.holder.site != me.site) == abroad);
        there.push(leases.map(|(code, lease)| (code.len(), lease.holder)).collect());
    }
    // Depths say nothing across jobs, so the job is drawn first.
    let claims = there.choose_weighted(&mut out.rng, Vec::len).ok()?;
    let sample = (0..CLAIMS_PER_DRAW).filter_map(|_| claims.choose(&mut out.rng));
    let (_, holder) = sample.min_by_key(|(depth, _)| depth)?;
    overlay.roster.peer_of(*holder).filter(|&peer| peer != out.me())
}
