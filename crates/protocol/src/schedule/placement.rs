//! Work goes to the peers that have the memory for it, and a job that fits none is set aside.

use super::Pool;
use super::victim::give;
use crate::PeerId;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use rand::seq::IndexedRandom;
use search::Failure;

/// Once a beat.
pub fn place_by_memory(pool: &mut Pool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
    jobs.for_each_running(|job| {
        if !job.fit.suits_this_peer() {
            pass_on(job, pool, overlay, out);
            set_aside_if_it_fits_nowhere(job, overlay, out);
        }
    });
}

fn pass_on(job: &mut Job, pool: &mut Pool, overlay: &Overlay, out: &mut Outbox) {
    pool.reserve.move_to(&mut pool.queue, job, out);
    if pool.queue.len_of(job.id) == 0 {
        return;
    }
    let present = (0..out.config().sites).flat_map(|site| overlay.roster.present(site, out));
    let receivers: Vec<PeerId> =
        present.filter(|member| job.fit.suits(member.capacity())).map(|member| member.peer).collect();
    if let Some(&receiver) = receivers.choose(&mut out.rng) {
        give(receiver, job, usize::MAX, pool, out);
    }
}

/// Only a gateway judges, and not while it is still meeting the fleet.
fn set_aside_if_it_fits_nowhere(job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
    let Some(on_duty) = overlay.gateway_since() else { return };
    let (roster, absence) = (&overlay.roster, out.timing.large_peer_absence());
    let may_fit = roster.all().any(|member| match member.capacity() {
        // Only its address is known, from the disk.
        (0, _) => out.since(on_duty) < absence,
        capacity => job.fit.suits(capacity) && member.age(out) < absence,
    });
    let has_met = |address| roster.all().any(|member| member.peer.address == address);
    let has_met_all = out.config().join.iter().copied().all(has_met)
        && (0..out.config().sites).all(|site| roster.site(site).len() > 0);
    // A job from before its time may have run on peers that its disk has forgotten.
    let has_looked = (has_met_all && job.submitted() > on_duty) || out.since(on_duty) > out.timing.meeting();
    if !may_fit && has_looked && out.since(roster.last_arrival) > out.timing.silence() {
        let largest = roster.all().filter(|member| !member.is_lost(out)).map(|member| member.capacity().0);
        let complaint = job.fit.complaint(largest.max().unwrap_or(out.config().memory));
        job.fail(Failure(complaint), out);
    }
}
