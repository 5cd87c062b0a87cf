//! How jobs share the fleet by weight, without a scheduler.
//!
//! Once a beat a busy peer compares its job with one other, and with some chance steals from the one that has too
//! few peers. That leaves it with more jobs than threads, so it passes the richer job's work to a peer that has
//! that job anyway.

use super::Crew;
use super::giving::give;
use super::stealing::{ask, claimant};
use crate::PeerId;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::Duration;

/// In peers. Over a half, or one peer would go to and fro.
const LEAST_GAP: f64 = 0.6;
/// A job may be too small for its share, so the whole fleet must not ask for it at once.
const THIEVES_PER_HOLDER: f64 = 8.0;
const LARGEST_HAND_OVER: usize = 128;

pub fn share_fleet(crew: &mut Crew, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    if crew.free_threads(out) == 0 && !crew.leaving {
        join_poorer_job(crew, jobs, overlay, out);
        shed_richest_job(crew, jobs, overlay, out);
    }
}

fn join_poorer_job(crew: &Crew, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
    let lacking: Vec<&Job> = jobs.running().filter(|job| job.is_ready() && !crew.holds(job.id)).collect();
    let Some(&job) = lacking.choose(&mut out.rng) else { return };
    // Only the poorest job held here counts, or every peer would come to hold every job.
    let Some(&held) = held_by_wealth(crew, jobs, out).first() else { return };
    let (mine, theirs) = (held.holders(out) as f64, job.holders(out) as f64);
    let peers_to_move = (mine * job.weight() - theirs * held.weight()) / (job.weight() + held.weight());
    let movers = peers_to_move.min(theirs * THIEVES_PER_HOLDER);
    if peers_to_move > LEAST_GAP
        && mine > 1.0
        && out.rng.random_bool((movers / mine).min(1.0))
        && let Some(victim) = other_holder(job, overlay, out)
    {
        ask(victim, vec![(job.id, job.plan())], Duration::ZERO, false, out);
    }
}

fn shed_richest_job(crew: &mut Crew, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    let held = held_by_wealth(crew, jobs, out);
    let Some(&richest) = held.last().filter(|_| held.len() > out.config.threads) else { return };
    if crew.workers_on(richest.id) == 0
        && let Some(heir) = other_holder(richest, overlay, out)
        && let Some(job) = jobs.wake(richest.id)
    {
        give(heir, job, LARGEST_HAND_OVER, crew, out);
    }
}

/// Poorest first. This peer counts as half a holder, as in [`LEAST_GAP`], or it would shed a light job that it had
/// rightly just joined.
fn held_by_wealth<'a>(crew: &Crew, jobs: &'a Jobs, out: &Outbox) -> Vec<&'a Job> {
    let held = jobs.running().filter(|job| crew.holds(job.id));
    let mut held: Vec<(f64, &Job)> =
        held.map(|job| ((job.holders(out) as f64 - 0.5) / job.weight(), job)).collect();
    held.sort_by(|a, b| a.0.total_cmp(&b.0));
    held.into_iter().map(|(_, job)| job).collect()
}

fn other_holder(job: &Job, overlay: &Overlay, out: &mut Outbox) -> Option<PeerId> {
    [false, true].into_iter().find_map(|abroad| claimant(std::iter::once(job), abroad, overlay, out))
}
