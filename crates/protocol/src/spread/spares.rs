//! A search must not live on one machine (rule 11). If only one peer has the memory for a job, the smaller ones keep a
//! **spare** copy of its plan and ledgers, which they never open.

use crate::base::outbox::Outbox;
use crate::base::tuning::HELD_FRACTION;
use crate::overlay::Overlay;
use crate::truth::{Fit, Job, Jobs};
use crate::{BlobId, JobId, Mib};

/// Whether this peer should begin to keep one. Spares have a share of the memory, which one alone may exceed.
pub fn is_wanted(job: JobId, plan: BlobId, jobs: &Jobs, overlay: &Overlay, out: &Outbox) -> bool {
    let has_room = || {
        let spares = jobs.running().filter(|job| job.fit.keeps_a_spare && !job.fit.suits_peers_like_this());
        let plans = spares.filter_map(|job| job.plans.missing().or(job.plans.held().map(|offer| offer.id)));
        let taken: u64 = plans.map(|plan| u64::from(plan.length)).sum();
        taken == 0 || (taken + u64::from(plan.length)) >> 20 < u64::from(out.config().memory / HELD_FRACTION)
    };
    jobs.get(job).is_some_and(|job| !job.fit.holds_plans() && !overlay.is_leaf() && !two_suit(job, overlay))
        && has_room()
}

pub fn two_suit(job: &Job, overlay: &Overlay) -> bool {
    two_have(|memory| job.fit.suits_peers_of(memory), overlay)
}

pub fn two_can_fetch(job: &Job, overlay: &Overlay) -> bool {
    two_have(|memory| Fit::fetches(memory, job.spec.file), overlay)
}

/// The gateways are the largest peers.
fn two_have(is_enough: impl Fn(Mib) -> bool, overlay: &Overlay) -> bool {
    let gateways = overlay.gateways().filter_map(|peer| overlay.roster.get(peer));
    gateways.filter(|member| is_enough(member.capacity().0)).nth(1).is_some()
}
