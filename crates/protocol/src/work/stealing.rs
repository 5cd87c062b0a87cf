//! The thief's side of stealing.
//!
//! A peer with a free thread asks a few peers of its own site, then leaves its name with a few lifelines
//! (Saraswat et al. 2011) and goes quiet. Only a site's scouts ask abroad, and only when that has failed, so a
//! whole site has a few such requests in flight. A busy peer steals too, when it sees a job with too small a
//! share of the fleet: that is how jobs share it without a scheduler.

use super::{Crew, Holder};
use crate::fleet::Overlay;
use crate::job::{Job, Jobs};
use crate::message::{Body, Gift, Steal};
use crate::outbox::Outbox;
use crate::{Digest, JobId, Note, PeerId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;
use search::MAX_DEPTH;
use std::collections::BTreeSet;

const RANDOM_TRIES: u32 = 3;
const SCOUTS: usize = 4;
/// A scout takes enough to feed others too.
const SCOUT_APPETITE: u16 = 4;
/// Of this many claims drawn at random, the shallowest names the victim.
const CLAIMS_SAMPLED: usize = 3;

#[derive(Default)]
pub struct Thief {
    hunger: Option<Hunger>,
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
}

impl Thief {
    pub fn on_refusal(&mut self, from: PeerId, out: &Outbox) {
        if let Some(hunger) = self.hunger.as_mut().filter(|hunger| hunger.asked == Some(from)) {
            (hunger.asked, hunger.next_try) = (None, out.now);
        }
    }

    pub fn on_gift(&mut self, from: PeerId, gift: Gift, crew: &mut Crew, jobs: &mut Jobs, out: &mut Outbox) {
        let Some(job) = jobs.wake(gift.job).filter(|job| job.is_running() && job.plan() == gift.plan) else {
            return;
        };
        let (across_sites, subtrees) = (out.is_abroad(from), gift.subtrees.len());
        for (subtree, generation) in gift.subtrees {
            if subtree.code.len() <= MAX_DEPTH && (subtree.part.is_some() || subtree.code.is_empty()) {
                crew.queue.push(job, subtree, generation, out);
            }
        }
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

    pub fn advance(&mut self, crew: &Crew, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let free = crew.free_threads(out);
        let is_ready = |job| jobs.get(job).is_some_and(Job::is_ready);
        if free == 0 || crew.leaving || free <= crew.shares_due(out) || crew.queue.jobs().any(is_ready) {
            return self.stop(out);
        }
        let ready: Vec<_> =
            jobs.running().filter(|job| job.is_ready()).map(|job| (job.id, job.plan())).collect();
        if ready.is_empty() {
            self.hunger = None;
            return;
        }
        let hunger = self.hunger.get_or_insert_with(|| Hunger::new(out));
        if ready.iter().any(|job| !hunger.ready.contains(job)) {
            *hunger = Hunger { lifelines: std::mem::take(&mut hunger.lifelines), ..Hunger::new(out) };
        }
        hunger.ready = ready;
        let want = u16::try_from(free).unwrap_or(u16::MAX);
        if out.is_due(hunger.next_try) {
            hunger.try_at_home(want, jobs, overlay, out);
        }
        if !hunger.lifelines.is_empty() || overlay.usable(out.me().site).len() <= 1 {
            hunger.try_abroad(want, jobs, overlay, out);
        }
    }

    /// Once a beat: with some chance, asks for work on a job that has under half the share of one held here.
    pub fn rebalance(crew: &Crew, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let lacking: Vec<&Job> = jobs.running().filter(|job| job.is_ready() && !crew.holds(job.id)).collect();
        let Some(&job) = lacking.choose(&mut out.rng).filter(|_| crew.free_threads(out) == 0) else { return };
        let holders = |job: &Job| {
            let leases = job.all_claims().flat_map(|claims| claims.live(out));
            leases.map(|(_, lease)| lease.holder).collect::<BTreeSet<Holder>>().len() as f64
        };
        let held = jobs.running().filter(|job| crew.holds(job.id)).map(|job| holders(job) / job.weight());
        // Only the smallest share held here counts, or every peer would come to hold every job.
        let mine = held.fold(f64::INFINITY, f64::min);
        let theirs = holders(job) / job.weight();
        if theirs > 0.0 && 2.0 * theirs + 1.0 / job.weight() <= mine && out.rng.random_bool(theirs / mine) {
            let at_home = claimant(std::iter::once(job), false, overlay, out);
            if let Some(victim) = at_home.or_else(|| claimant(std::iter::once(job), true, overlay, out)) {
                ask(victim, vec![(job.id, job.plan())], 1, false, out);
            }
        }
    }
}

impl Hunger {
    fn new(out: &Outbox) -> Self {
        Self {
            ready: Vec::new(),
            since: out.now,
            tries_left: RANDOM_TRIES,
            asked: None,
            next_try: out.now,
            next_trip: out.now + out.timing.moment(),
            lifelines: Vec::new(),
        }
    }

    fn try_at_home(&mut self, want: u16, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let home = overlay.usable(out.me().site);
        if self.tries_left > 0 && home.len() > 1 {
            self.tries_left -= 1;
            let anyone = home[(overlay.place() + out.rng.random_range(1..home.len())) % home.len()];
            let victim = claimant(jobs.running(), false, overlay, out).unwrap_or(anyone);
            ask(victim, self.ready.clone(), want, false, out);
            (self.asked, self.next_try) = (Some(victim), out.timer(out.timing.steal()));
            return;
        }
        // Steps of 1, 3, 9... round the site reach everyone in a few hops.
        let steps =
            std::iter::successors(Some(1), |step| Some(step * 3)).take_while(|&step| step < home.len());
        self.lifelines = steps.map(|step| home[(overlay.place() + step) % home.len()]).collect();
        for &lifeline in &self.lifelines {
            ask(lifeline, self.ready.clone(), want, true, out);
        }
        (self.asked, self.tries_left) = (None, 1);
        self.next_try = out.timer(out.timing.lifeline() * 3 / 4);
    }

    fn try_abroad(&mut self, want: u16, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let (starved, beat) = (out.since(self.since), out.timing.beat);
        let is_scout = overlay.place() < SCOUTS;
        if out.config.sites < 2 || !(is_scout || starved > beat) || !out.is_due(self.next_trip) {
            return;
        }
        self.next_trip = out.timer(if is_scout { (starved / 2).clamp(beat / 6, beat) } else { beat * 3 });
        // The scouts may all be stuck in long nodes, so now and then another peer goes.
        if !is_scout && out.rng.random_range(0..overlay.usable(out.me().site).len()) >= SCOUTS {
            return;
        }
        let sites = (0..out.config.sites).filter(|&site| site != out.me().site);
        let scouts: Vec<PeerId> =
            sites.flat_map(|site| overlay.usable(site).iter().take(SCOUTS)).copied().collect();
        let victim =
            claimant(jobs.running(), true, overlay, out).or_else(|| scouts.choose(&mut out.rng).copied());
        if let Some(victim) = victim {
            ask(victim, self.ready.clone(), want.saturating_mul(SCOUT_APPETITE), false, out);
        }
    }
}

fn ask(victim: PeerId, ready: Vec<(JobId, Option<Digest>)>, want: u16, lifeline: bool, out: &mut Outbox) {
    out.stats.steal_requests += 1;
    out.send(victim, Body::Steal(Steal { ready, want, lifeline }));
}

/// A peer, at home or abroad, that lately claimed a large subtree of one of the jobs.
fn claimant<'a>(
    jobs: impl Iterator<Item = &'a Job>,
    abroad: bool,
    overlay: &Overlay,
    out: &mut Outbox,
) -> Option<PeerId> {
    let me = Holder::me(out);
    let leases =
        jobs.filter(|job| job.is_ready()).flat_map(Job::all_claims).flat_map(|claims| claims.live(out));
    let there = leases.filter(|(_, lease)| lease.holder != me && (lease.holder.site != me.site) == abroad);
    let there: Vec<(usize, Holder)> = there.map(|(code, lease)| (code.len(), lease.holder)).collect();
    let (_, holder) =
        (0..CLAIMS_SAMPLED).filter_map(|_| there.choose(&mut out.rng)).min_by_key(|(depth, _)| depth)?;
    overlay.roster.peer_of(*holder).filter(|&peer| peer != out.me())
}
