//! How jobs share the fleet by weight, without a scheduler.
//!
//! Once a beat a busy peer compares its job with one other, and with some chance steals from the one that has too
//! few threads. If that leaves it with more jobs than threads, it passes the richer job's work to a peer that has
//! that job anyway. Where less than a whole peer should move, it shares its threads between the two.
//! A presolve's machine and its helpers are taken from the searches at once, since they cannot wait for the luck of the draw.

use super::Pool;
use super::pool::division::Division;
use super::thief::{ask, claimant, readiness};
use super::victim::give;
use crate::PeerId;
use crate::base::message::Motive;
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    LARGEST_GIFT, LEAST_SHARE_GAP, SEARCHERS_PER_HELPER, THIEVES_PER_HOLDER, WEALTH_TO_GO_ON_SHARING,
    WEALTH_TO_SHARE,
};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use rand::Rng;
use rand::seq::IndexedRandom;
use search::mix;
use std::time::Duration;

pub fn share_fleet(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let division = jobs.running().nth(1).map(|_| Division::new(pool, jobs, overlay, out));
    let portions = division.as_ref().map(Division::portions).unwrap_or_default();
    jobs.for_each_running(|job| job.hints.portion = portions.get(&job.id).copied().unwrap_or_default());
    leave_searches_for_root(pool, jobs, overlay, out);
    if let Some(division) = division.filter(|_| pool.free_threads(out) == 0 && !pool.is_leaving()) {
        join_poorer_job(pool, jobs, overlay, out);
        shed_a_job(division, pool, jobs, overlay, out);
    }
}

/// A search can use any number of peers, however hopeless it is, and would leave none to help with a root.
fn leave_searches_for_root(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let is_rich = place_among_helpers(pool, jobs, overlay, out).is_some_and(|(root, place)| {
        let searching: f64 = searches(jobs).map(|job| job.hints.portion.threads()).sum();
        let weight: f64 = searches(jobs).map(Job::weight).sum();
        searching.round() * root.weight() > SEARCHERS_PER_HELPER * place as f64 * weight
    });
    jobs.for_each_running(|job| {
        job.hints.is_left_to_others = is_rich && job.search().is_some();
        if job.hints.is_left_to_others && pool.holds(job.id) {
            pool.yield_all(job.id, out);
            pool.to_hand_on.insert(job.id);
        }
    });
}

/// Gives such a search away as soon as its workers have yielded, before a free thread takes it up again.
pub fn hand_on_searches(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    for id in std::mem::take(&mut pool.to_hand_on) {
        if let Some(job) = jobs.wake(id).filter(|_| pool.queue.len_of(id) > 0) {
            other_holder(job, overlay, out).map(|receiver| give(receiver, job, LARGEST_GIFT, pool, out));
        }
        pool.to_hand_on.extend(pool.is_yielding(id).then_some(id));
    }
}

fn searches(jobs: &Jobs) -> impl Iterator<Item = &Job> {
    jobs.running().filter(|job| job.search().is_some())
}

fn live_peers(overlay: &Overlay, out: &Outbox) -> usize {
    let detector = overlay.detector(out);
    overlay.roster.all().filter(|member| detector.is_alive(member)).count().max(1)
}

/// The root that this peer holds or is asked to help with, and about how many of the fleet's threads would have to go for
/// its own to be among them. Each site's last peers go first.
fn place_among_helpers<'a>(
    pool: &Pool,
    jobs: &'a Jobs,
    overlay: &Overlay,
    out: &Outbox,
) -> Option<(&'a Job, usize)> {
    if let Some(root) = jobs
        .running()
        .find(|job| job.search().is_none() && job.hints.was_invited_within(out.timing.silence(), out))
    {
        let from_last = overlay.usable(out.me().site).len().saturating_sub(overlay.place()).max(1);
        let gone = (0..out.config().sites)
            .flat_map(|site| overlay.whole_site(site, out).into_iter().rev().take(from_last));
        return Some((root, gone.filter_map(|peer| overlay.roster.get(peer)).map(|one| one.threads()).sum()));
    }
    let roots = || jobs.running().filter(|job| job.search().is_none());
    let own = roots().find(|job| pool.holds(job.id) && job.hints.service.is_long(out) && job.is_ready())?;
    Some((own, roots().count() * out.threads()))
}

fn join_poorer_job(pool: &Pool, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
    let lacking: Vec<&Job> =
        jobs.running().filter(|job| job.is_worth_asking_about() && !pool.holds(job.id)).collect();
    let Ok(&job) = lacking.choose_weighted(&mut out.rng, |job| job.weight()) else { return };
    // Only the poorest job held here counts, or every peer would come to hold every job.
    let wealth = |job: &Job| job.hints.portion.threads() / job.weight();
    let Some(held) = held(pool, jobs).min_by(|a, b| wealth(a).total_cmp(&wealth(b))) else { return };
    // In peers of this one's size.
    let [mine, theirs] = [held, job].map(|job| job.hints.portion.threads() / out.threads().max(1) as f64);
    let peers_to_move = (mine * job.weight() - theirs * held.weight()) / (job.weight() + held.weight());
    // The counts are beats old, so shares would swing if the whole gap were closed at each. The nearer the job is to
    // its share, the less of the gap moves.
    let part_missing = peers_to_move / (peers_to_move + theirs);
    let movers = (peers_to_move * part_missing).max(peers_to_move.min(1.0));
    let most_thieves = job.holders(out) as f64 * THIEVES_PER_HOLDER;
    let chance = if peers_to_move > LEAST_SHARE_GAP && held.holders(out) > 1 {
        Some(movers.min(most_thieves) / mine)
    } else {
        let may_share = job.search().is_some() && !pool.has_presolve(jobs, out);
        let few = || (most_thieves / live_peers(overlay, out) as f64).min(LEAST_SHARE_GAP / mine);
        (may_share && wealth(held) > WEALTH_TO_SHARE * wealth(job)).then(few)
    };
    if chance.is_some_and(|chance| out.rng.random_bool(chance.min(1.0)))
        && let Some(victim) = other_holder(job, overlay, out)
    {
        ask(victim, vec![readiness(job)], Duration::ZERO, Motive::Joining, out);
    }
}

/// Gives up the one that depends least on this peer, unless that would leave it the poorest.
fn shed_a_job(division: Division, pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let part = |job: &Job| job.hints.portion.here / job.hints.portion.threads().max(f64::EPSILON);
    let Some(spare) = held(pool, jobs).min_by(|a, b| part(a).total_cmp(&part(b))) else { return };
    let is_needed = || {
        let portions = division.without(spare.id).portions();
        let wealth = |job: &Job| portions.get(&job.id).map_or(0.0, |it| it.threads()) / job.weight();
        held(pool, jobs)
            .all(|job| job.id == spare.id || wealth(job) > WEALTH_TO_GO_ON_SHARING * wealth(spare))
    };
    // Work goes only one way between two peers, or those that beat in step would swap it before its turn had come.
    let order = |peer: PeerId| mix(spare.id.short() ^ peer.rank());
    if held(pool, jobs).count() > out.threads()
        && pool.workers_on(spare.id) == 0
        && let Some(receiver) = other_holder(spare, overlay, out)
        && order(receiver) < order(out.me())
        && !is_needed()
        && let Some(job) = jobs.wake(spare.id)
    {
        give(receiver, job, LARGEST_GIFT, pool, out);
    }
}

fn held<'a>(pool: &Pool, jobs: &'a Jobs) -> impl Iterator<Item = &'a Job> {
    jobs.running().filter(|job| pool.holds(job.id))
}

fn other_holder(job: &Job, overlay: &Overlay, out: &mut Outbox) -> Option<PeerId> {
    [false, true].into_iter().find_map(|abroad| claimant(std::iter::once(job), abroad, overlay, out))
}
