//! Better solutions are flooded at once over the overlay, ahead of all other traffic.
//!
//! Each peer has two parents, so that a death delays no solution. A leaf's second copy follows a moment after the
//! first, since leaves are most of the fleet and their copies would get in each other's way.
//!
//! While several jobs run, a leaf is sent only the solutions of those that it works on. It asks for the others' when
//! the totals come, and is sent one as soon as it tells of work under a worse.

use crate::base::message::{Body, PartId};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::Job;
use crate::{Note, PeerId};
use search::Solution;
use std::sync::Arc;

/// A solution for one part, from a neighbour or from this peer's own worker. Returns whether it is better.
pub fn flood_solution(
    from: Option<PeerId>,
    id: PartId,
    solution: &Arc<Solution>,
    job: &mut Job,
    overlay: &Overlay,
    out: &mut Outbox,
) -> bool {
    let search = job.plans.search_mut().filter(|search| search.offer().id.digest == id.plan);
    let Some(search) = search else { return false };
    if !search.improve(id.part, solution) {
        return false;
    }
    // What came from above or from abroad has been sent to the other parent or the other sites too.
    let from_above = from.is_some_and(|from| overlay.is_parent(from, out));
    let from_abroad = from.is_some_and(|from| out.is_abroad(from));
    let has_it = |peer| {
        Some(peer) == from
            || (from_above && overlay.is_parent(peer, out))
            || (from_abroad && out.is_abroad(peer))
    };
    let (later, mut now): (Vec<_>, Vec<_>) = receivers(job, overlay, out)
        .filter(|&peer| !has_it(peer))
        .partition(|&peer| overlay.is_backup_of_leaf(peer));
    now.sort_by_key(|&peer| (!out.is_abroad(peer), peer.rank()));
    out.multicast(now, Body::Solution(id, solution.clone()));
    if !later.is_empty() {
        job.hints.second_copies.entry(id.part).or_insert_with(|| out.timer(out.timing.second_copy()));
    }
    let (job, part, cost) = (job.id.to_string(), id.part, solution.cost);
    out.note(Note::Solution { job, part, cost, found: from.is_none() });
    true
}

fn receivers(job: &Job, overlay: &Overlay, out: &Outbox) -> impl Iterator<Item = PeerId> {
    let is_at_work = |leaf| {
        job.hints.leaves_at_work.get(&leaf).is_some_and(|&told| out.since(told) < out.timing.silence())
    };
    overlay
        .links()
        .filter(move |&peer| !job.hints.has_rivals || !overlay.is_own_leaf(peer) || is_at_work(peer))
}

/// Of a burst of solutions only the last is copied.
pub fn send_second_copies(job: &mut Job, overlay: &Overlay, out: &mut Outbox) {
    let Some(search) = job.plans.search() else { return };
    for (part, _) in job.hints.second_copies.extract_if(.., |_, due| out.is_due(*due)).collect::<Vec<_>>() {
        let id = PartId { job: job.id, plan: search.offer().id.digest, part };
        let leaves: Vec<_> =
            receivers(job, overlay, out).filter(|&peer| overlay.is_backup_of_leaf(peer)).collect();
        if let Some(ledger) = search.ledger(part) {
            out.multicast(leaves, Body::Solution(id, ledger.best().clone()));
        }
    }
}

pub fn send_solution(to: PeerId, id: PartId, job: &Job, out: &mut Outbox) {
    let search = job.search().filter(|_| job.plan() == Some(id.plan));
    if let Some(ledger) = search.and_then(|search| search.ledger(id.part)) {
        out.send(to, Body::Solution(id, ledger.best().clone()));
    }
}
