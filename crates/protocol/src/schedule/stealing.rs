//! The thief's side of stealing.
//!
//! A peer with a free thread asks a few random peers of its own site, then leaves its name with a few lifelines
//! (Saraswat et al. 2011) and goes quiet. Now and then it also asks abroad, but only for a subtree that looks
//! much larger than those it has lately found at home. So work flows to a site that is getting poor, before it
//! starves, and hardly moves between sites that are alike. A peer of many threads does the same towards its
//! neighbours, or its threads would cut one subtree into crumbs for each other before it asked for the next.

use super::{Crew, Holder};
use crate::base::message::{Body, Gift, Steal};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{Digest, JobId, Note, PeerId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;
use search::MAX_DEPTH;
use std::time::Duration;

const RANDOM_TRIES: u32 = 2;
/// A peer that has just run out of work asks abroad for a subtree this many times as old as its recent meals were long.
const ABROAD_GREED: u32 = 5;
/// A peer whose threads can still feed each other asks at home for this many times.
const HOME_GREED: u32 = 2;
/// About this many of a site's peers do so. With fewer, sites drift apart and the tail is longer.
const FORAGERS: usize = 60;
/// Of a starving site's peers, about this many ask abroad at a time.
const SCOUTS: usize = 32;
/// Of this many claims drawn at random, the shallowest names the victim.
const CLAIMS_SAMPLED: usize = 8;

#[derive(Default)]
pub struct Thief {
    hunger: Option<Hunger>,
    next_forage: Time,
    /// How long stolen work has lately lasted: a measure of how rich this site is.
    meal: Duration,
}

struct Hunger {
    ready: Vec<(JobId, Option<Digest>)>,
    since: Time,
    tries_left: u32,
    /// The victim that has yet to answer.
    asked: Option<PeerId>,
    next_try: Time,
    next_trip: Time,
    lifelines: Vec<PeerId>,
    registered: Time,
}

impl Thief {
    pub fn hungry_since(&self) -> Option<Time> {
        self.hunger.as_ref().map(|hunger| hunger.since)
    }

    pub fn on_refusal(&mut self, from: PeerId, out: &Outbox) {
        if let Some(hunger) = self.hunger.as_mut().filter(|hunger| hunger.asked == Some(from)) {
            (hunger.asked, hunger.next_try) = (None, out.now);
        }
    }

    pub fn on_gift(&mut self, from: PeerId, gift: Gift, crew: &mut Crew, jobs: &mut Jobs, out: &mut Outbox) {
        // Peers that leave together would pass it to and fro without end. Its claim runs out instead.
        if crew.leaving {
            return;
        }
        let Some(job) = jobs.wake(gift.job).filter(|job| job.is_running() && job.plan() == gift.plan) else {
            return;
        };
        let (across_sites, subtrees) = (out.is_abroad(from), gift.subtrees.len());
        for (subtree, generation) in gift.subtrees {
            if subtree.code.len() <= MAX_DEPTH && (subtree.part.is_some() || subtree.code.is_empty()) {
                crew.queue.push(job, subtree, generation, out);
            }
        }
        // Until its claims are known, a roll call would take the gift for an orphan.
        job.hurry();
        out.stats.steals += 1;
        out.stats.steals_across_sites += u64::from(across_sites);
        out.note(Note::Stole { job: job.id.to_string(), from, across_sites, subtrees });
        self.stop(out);
    }

    fn stop(&mut self, out: &mut Outbox) {
        if let Some(hunger) = self.hunger.take() {
            out.multicast(hunger.lifelines, Body::NoLongerHungry);
        }
    }

    /// After a search has ended: asks further afield for much more than is to be had nearby.
    fn forage(&mut self, meal: Duration, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let threads = out.config.threads as u32;
        self.meal = (self.meal * threads + meal) / (threads + 1);
        if out.now < self.next_forage {
            return;
        }
        self.next_forage = out.now + out.timing.beat / 50;
        if is_scout(FORAGERS, overlay, out) {
            ask_abroad(ready_jobs(jobs), self.meal * ABROAD_GREED, jobs, overlay, out);
        }
        if let Some(victim) = anyone_at_home(overlay, out).filter(|_| threads > 1) {
            ask(victim, ready_jobs(jobs), self.meal * HOME_GREED, false, out);
        }
    }

    pub fn advance(&mut self, crew: &mut Crew, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let (free, meal) = (crew.free_threads(out), crew.last_meal.take());
        let is_ready = |job| jobs.get(job).is_some_and(Job::is_ready);
        if free == 0 || crew.leaving || crew.queue.jobs().any(is_ready) {
            return self.stop(out);
        }
        if let Some(meal) = meal {
            self.forage(meal, jobs, overlay, out);
        }
        if free <= crew.shares_due(out) {
            return self.stop(out);
        }
        let ready = ready_jobs(jobs);
        if ready.is_empty() {
            *self = Self::default();
            return;
        }
        let hunger = self.hunger.get_or_insert_with(|| Hunger::new(overlay, out));
        if ready.iter().any(|job| hunger.ready.binary_search(job).is_err()) {
            // Hardly anyone has work on a new job, so its first nodes are better awaited than hunted.
            // Lifelines must hear of it, but not once for each of a batch of 40.
            if self.meal.is_zero() || !hunger.lifelines.is_empty() {
                (hunger.asked, hunger.tries_left) = (None, 0);
                hunger.next_try = hunger
                    .next_try
                    .min(hunger.registered + out.timing.beat / 100 * ready.len().min(40) as u32);
            }
            (hunger.since, hunger.next_trip) = (out.now, hunger.next_trip.min(out.now + out.timing.moment()));
        }
        hunger.ready = ready;
        if out.is_due(hunger.next_try) {
            hunger.try_at_home(overlay, out);
        }
        if !hunger.lifelines.is_empty() || overlay.usable(out.me().site).len() <= 1 {
            hunger.try_abroad(jobs, overlay, out);
        }
    }
}

impl Hunger {
    fn new(overlay: &Overlay, out: &Outbox) -> Self {
        Self {
            ready: Vec::new(),
            since: out.now,
            // A small site's lifelines are much of it, and are all asked at once.
            tries_left: if overlay.has_relays(out) { RANDOM_TRIES } else { 0 },
            asked: None,
            next_try: out.now,
            next_trip: out.now + out.timing.moment(),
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
            ask(victim, self.ready.clone(), Duration::ZERO, false, out);
            (self.asked, self.next_try) = (Some(victim), out.timer(out.timing.steal()));
            return;
        }
        // Steps of 1, 2, 6, 18... round the site reach everyone in a few hops, and get past a dead neighbour.
        let steps = [1].into_iter().chain(std::iter::successors(Some(2), |step| Some(step * 3)));
        let steps = steps.take_while(|&step| step < home.len());
        self.lifelines = steps.map(|step| home[(overlay.place() + step) % home.len()]).collect();
        for &lifeline in &self.lifelines {
            ask(lifeline, self.ready.clone(), Duration::ZERO, true, out);
        }
        (self.asked, self.tries_left, self.registered) = (None, 1, out.now);
        self.next_try = out.timer(out.timing.lifeline() * 3 / 4);
    }

    fn try_abroad(&mut self, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        if out.config.sites > 1 && out.is_due(self.next_trip) {
            let beat = out.timing.beat;
            self.next_trip = out.timer((out.since(self.since) / 2).clamp(beat / 6, beat));
            if is_scout(SCOUTS, overlay, out) {
                ask_abroad(self.ready.clone(), Duration::ZERO, jobs, overlay, out);
            }
        }
    }
}

fn ready_jobs(jobs: &Jobs) -> Vec<(JobId, Option<Digest>)> {
    jobs.running().filter(|job| job.is_ready()).map(|job| (job.id, job.plan())).collect()
}

fn is_scout(count: usize, overlay: &Overlay, out: &mut Outbox) -> bool {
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
        let sites = (0..out.config.sites).filter(|&site| site != out.me().site);
        sites
            .flat_map(|site| overlay.usable(site))
            .collect::<Vec<_>>()
            .choose(&mut out.rng)
            .map(|&&peer| peer)
    };
    if let Some(victim) = claimant(jobs.running(), true, overlay, out).or_else(|| anyone(out)) {
        ask(victim, ready, age, false, out);
    }
}

pub(super) fn ask(
    victim: PeerId,
    ready: Vec<(JobId, Option<Digest>)>,
    age: Duration,
    lifeline: bool,
    out: &mut Outbox,
) {
    // A younger subtree is likely too small to repay the move.
    let worth_moving = out.timing.beat / if out.is_abroad(victim) { 10 } else { 100 };
    out.stats.steal_requests += 1;
    out.send(victim, Body::Steal(Steal { ready, min_age: age.max(worth_moving), lifeline }));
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
        let leases = job.all_claims().flat_map(|claims| claims.live(out));
        let leases =
            leases.filter(|(_, lease)| lease.holder != me && (lease.holder.site != me.site) == abroad);
        there.push(leases.map(|(code, lease)| (code.len(), lease.holder)).collect());
    }
    // Depths say nothing across jobs, so the job is drawn first.
    let claims = there.choose_weighted(&mut out.rng, Vec::len).ok()?;
    let sample = (0..CLAIMS_SAMPLED).filter_map(|_| claims.choose(&mut out.rng));
    let (_, holder) = sample.min_by_key(|(depth, _)| depth)?;
    overlay.roster.peer_of(*holder).filter(|&peer| peer != out.me())
}
