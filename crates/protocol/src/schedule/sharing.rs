//! How jobs share the fleet by weight, without a scheduler.
//!
//! Once a beat a busy peer compares its job with one other, and with some chance steals from the one that has too
//! few peers. That leaves it with more jobs than threads, so it passes the richer job's work to a peer that has
//! that job anyway. A search with one holder can spare no peer, and may be due less than two, so there a peer shares its threads.
//! A presolve's machine and its helpers are taken from the searches at once, since they cannot wait for the luck of the draw.

use super::Pool;
use super::thief::{ask, claimant, readiness};
use super::victim::give;
use crate::PeerId;
use crate::base::message::Motive;
use crate::base::outbox::Outbox;
use crate::base::tuning::{LARGEST_GIFT, LEAST_SHARE_GAP, SEARCHERS_PER_HELPER, THIEVES_PER_HOLDER};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use rand::Rng;
use rand::seq::IndexedRandom;
use search::mix;
use std::time::Duration;

pub fn share_fleet(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let has_rivals = jobs.running().nth(1).is_some();
    jobs.for_each_running(|job| {
        let holders = if has_rivals && job.search().is_some() { job.holders(out) } else { 0 };
        job.hints.other_holders = holders.saturating_sub(usize::from(pool.holds(job.id)));
    });
    leave_searches_for_root(pool, jobs, overlay, out);
    if pool.free_threads(out) == 0 && !pool.is_leaving() {
        join_poorer_job(pool, jobs, overlay, out);
        shed_richest_job(pool, jobs, overlay, out);
    }
}

/// A search can use any number of peers, however hopeless it is, and would leave none to help with a root.
fn leave_searches_for_root(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let is_rich = place_among_helpers(pool, jobs, overlay, out).is_some_and(|(root, place)| {
        let searchers =
            searches(jobs).map(|job| job.holders(out)).sum::<usize>().min(live_peers(overlay, out));
        let weight: f64 = searches(jobs).map(Job::weight).sum();
        searchers as f64 * root.weight() > SEARCHERS_PER_HELPER * place as f64 * weight
    });
    jobs.for_each_running(|job| {
        job.hints.is_left_to_others = is_rich && job.search().is_some();
        if job.hints.is_left_to_others && pool.holds(job.id) {
            pool.yield_all(job.id, out);
            other_holder(job, overlay, out).map(|receiver| give(receiver, job, LARGEST_GIFT, pool, out));
        }
    });
}

fn searches(jobs: &Jobs) -> impl Iterator<Item = &Job> {
    jobs.running().filter(|job| job.search().is_some())
}

fn live_peers(overlay: &Overlay, out: &Outbox) -> usize {
    let detector = overlay.detector(out);
    overlay.roster.all().filter(|member| detector.is_alive(member)).count().max(1)
}

/// The root that this peer holds or is asked to help with, and about how many of the fleet would have to go for it to be
/// among them.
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
        return Some((root, from_last * usize::from(out.config().sites)));
    }
    let roots = || jobs.running().filter(|job| job.search().is_none());
    let own = roots().find(|job| pool.holds(job.id) && job.hints.service.is_long(out) && job.is_ready())?;
    Some((own, roots().count()))
}

fn join_poorer_job(pool: &Pool, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
    let lacking: Vec<&Job> =
        jobs.running().filter(|job| job.is_worth_asking_about() && !pool.holds(job.id)).collect();
    let Ok(&job) = lacking.choose_weighted(&mut out.rng, |job| job.weight()) else { return };
    // Only the poorest job held here counts, or every peer would come to hold every job.
    let Some(&held) = held_by_wealth(pool, jobs, out).first() else { return };
    let (mine, theirs) = (held.holders(out) as f64, job.holders(out) as f64);
    let peers_to_move = (mine * job.weight() - theirs * held.weight()) / (job.weight() + held.weight());
    // The counts are beats old, so shares would swing if the whole gap were closed at each. The nearer the job is to
    // its share, the less of the gap moves.
    let part_missing = peers_to_move / (peers_to_move + theirs);
    let movers = (peers_to_move * part_missing).max(peers_to_move.min(1.0)).min(theirs * THIEVES_PER_HOLDER);
    let chance = if peers_to_move > LEAST_SHARE_GAP && mine > 1.0 {
        Some(movers / mine)
    } else {
        let few = || theirs * THIEVES_PER_HOLDER / live_peers(overlay, out) as f64;
        has_time_for(job, pool, jobs, overlay, out).then(few)
    };
    if chance.is_some_and(|chance| out.rng.random_bool(chance.min(1.0)))
        && let Some(victim) = other_holder(job, overlay, out)
    {
        ask(victim, vec![readiness(job)], Duration::ZERO, Motive::Joining, out);
    }
}

/// A search lays equal parts of its weight on its holders, so each has its share once all peers bear the same. This one
/// has time if its part of `job` brings it nearer to that.
fn has_time_for(job: &Job, pool: &Pool, jobs: &Jobs, overlay: &Overlay, out: &Outbox) -> bool {
    // Where both sides have several holders, whole peers move instead.
    let has_one_holder = |one: &Job| match one.id == job.id {
        true => one.hints.other_holders == 1,
        false => one.hints.other_holders == 0 && pool.holds(one.id),
    };
    if !searches(jobs).any(has_one_holder) {
        return false;
    }
    let part = |job: &Job| job.weight() / (1 + job.hints.other_holders) as f64;
    let borne: f64 = searches(jobs).filter(|held| held.id != job.id && pool.holds(held.id)).map(part).sum();
    let even = searches(jobs).map(Job::weight).sum::<f64>() / live_peers(overlay, out) as f64;
    job.search().is_some() && !pool.has_presolve(jobs, out) && borne + LEAST_SHARE_GAP * part(job) < even
}

fn shed_richest_job(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let held = held_by_wealth(pool, jobs, out);
    let Some(&richest) = held.last().filter(|_| held.len() > out.threads()) else { return };
    // Work goes only one way between two peers, or those that beat in step would swap it before its turn had come.
    let order = |peer: PeerId| mix(richest.id.short() ^ peer.rank());
    if pool.workers_on(richest.id) == 0
        && !has_time_for(richest, pool, jobs, overlay, out)
        && let Some(receiver) = other_holder(richest, overlay, out)
        && order(receiver) < order(out.me())
        && let Some(job) = jobs.wake(richest.id)
    {
        give(receiver, job, LARGEST_GIFT, pool, out);
    }
}

/// Poorest first. This peer counts as half a holder, as in [`LEAST_SHARE_GAP`], or it would shed a light job that it had
/// rightly just joined.
fn held_by_wealth<'a>(pool: &Pool, jobs: &'a Jobs, out: &Outbox) -> Vec<&'a Job> {
    let held = jobs.running().filter(|job| pool.holds(job.id));
    let mut held: Vec<(f64, &Job)> =
        held.map(|job| ((job.holders(out) as f64 - 0.5) / job.weight(), job)).collect();
    held.sort_by(|a, b| a.0.total_cmp(&b.0));
    held.into_iter().map(|(_, job)| job).collect()
}

fn other_holder(job: &Job, overlay: &Overlay, out: &mut Outbox) -> Option<PeerId> {
    [false, true].into_iter().find_map(|abroad| claimant(std::iter::once(job), abroad, overlay, out))
}
