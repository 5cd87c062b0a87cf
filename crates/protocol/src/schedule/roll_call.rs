//! An idle fleet does not wait for leases to run out.
//!
//! A gateway that finds no work asks the few peers that still hold some to renew their claims at once. What is
//! not renewed in a few round trips is rescued. The other gateways are asked too, and each answer carries a ledger,
//! so the caller also sees past a dead gateway. A holder that was only slow yields, and loses the node that it is in.

use super::claims::Lease;
use super::rescue::rescue_job;
use super::{Crew, Holder};
use crate::base::message::Body;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// With more holders than this the fleet is not idle, and work will turn up.
const MOST_HOLDERS: usize = 32;

#[derive(Default)]
pub struct RollCall {
    open: Option<Call>,
    not_before: Time,
    /// Each job's nodes at its last rescue. Until there are more it is not called again, or peers on a slow
    /// network could take one long node from each other for ever.
    rescued_at: BTreeMap<JobId, Option<u64>>,
}

struct Call {
    jobs: Vec<JobId>,
    /// With their leases' generations. A lease of another came with a gift, perhaps after its holder had answered.
    asked: BTreeSet<(Holder, u32)>,
    opened: Time,
    closes: Time,
}

impl RollCall {
    pub fn on_call(
        &mut self,
        from: PeerId,
        about: &[JobId],
        crew: &mut Crew,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        crew.renew_claims(jobs, out);
        jobs.for_each_running(|job| {
            if about.contains(&job.id) {
                job.tell_all(from, overlay, out);
            }
        });
        // Of the idle gateways, only the first rescues.
        if from < out.me() {
            (self.open, self.not_before) = (None, out.now + least_wait(out) * 3 / 2);
        }
    }

    /// `hungry_since` is when this peer began to look for work, if it has found none.
    pub fn advance(
        &mut self,
        hungry_since: Option<Time>,
        crew: &mut Crew,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let on_duty =
            overlay.gateway_since().is_some() && hungry_since.is_some() && !overlay.doubts_itself(out);
        let Some(since) = hungry_since.filter(|_| on_duty) else {
            self.open = None;
            return;
        };
        if let Some(call) = self.open.take_if(|call| out.is_due(call.closes))
            && self.close(&call, crew, jobs, overlay, out)
        {
            return;
        }
        if self.open.is_none() && out.is_due(self.not_before.max(since + out.timing.steal())) {
            // The longer the holders' nodes have been running, the more a mistake costs.
            self.not_before = out.timer((out.since(since) / 4).clamp(least_wait(out), out.timing.silence()));
            self.open = self.call(crew, jobs, overlay, out);
        }
    }

    fn call(
        &mut self,
        crew: &mut Crew,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> Option<Call> {
        self.rescued_at.retain(|&job, at| jobs.get(job).map(nodes) == Some(*at));
        let about = jobs.running().filter(|job| job.is_ready() && !self.rescued_at.contains_key(&job.id));
        let about: Vec<&Job> = about.collect();
        let tasks =
            about.iter().flat_map(|job| job.parts().filter_map(|part| job.claims(part).zip(job.trie(part))));
        let asked: BTreeSet<_> = tasks.flat_map(|(claims, trie)| claims.holders(trie)).collect();
        let holders: BTreeSet<Holder> = asked.iter().map(|&(holder, _)| holder).collect();
        if about.is_empty() || holders.len() > MOST_HOLDERS {
            return None;
        }
        let about: Vec<JobId> = about.iter().map(|job| job.id).collect();
        let mut peers: BTreeSet<PeerId> = overlay.gateways().collect();
        peers.extend(holders.iter().filter_map(|&holder| overlay.roster.peer_of(holder)));
        peers.remove(&out.me());
        out.multicast(peers, Body::RollCall(about.clone()));
        crew.renew_claims(jobs, out);
        Some(Call { jobs: about, asked, opened: out.now, closes: self.not_before })
    }

    /// Returns whether anything was rescued.
    fn close(
        &mut self,
        call: &Call,
        crew: &mut Crew,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> bool {
        // A renewal loses a toll on the way, and another to rounding.
        let if_renewed = call.opened + out.timing.lease() - out.timing.toll() * 2;
        let stands = |lease: &Lease| {
            lease.expires >= if_renewed || !call.asked.contains(&(lease.holder, lease.generation))
        };
        // If this peer itself stood still, the answers may be waiting to be read.
        let is_timely = out.since(call.closes) < out.timing.moment();
        let hops = if overlay.has_relays(out) { 3 } else { 1 };
        let first_claim = out.timing.beat * hops + out.timing.beat / 2;
        let mut any = false;
        jobs.for_each_running(|job| {
            // By now a live holder's first claim would have reached a gateway, even at a beat a hop.
            let unclaimed_too = out.since(job.watched_since) > first_claim;
            // Answers about a plan that this peer did not have yet were dropped.
            if is_timely
                && job.watched_since <= call.opened
                && call.jobs.contains(&job.id)
                && rescue_job(job, &stands, |last, _| last.is_some() || unclaimed_too, crew, overlay, out)
            {
                self.rescued_at.insert(job.id, nodes(job));
                any = true;
            }
        });
        any
    }
}

/// Long enough to open a connection to another site, and to hear back.
fn least_wait(out: &Outbox) -> Duration {
    out.timing.beat * 3 / 10
}

/// `None` during presolve.
fn nodes(job: &Job) -> Option<u64> {
    job.search.as_ref().map(|search| search.standing().nodes)
}
