//! A search must not live on one machine (rule 11). If only one peer has the memory for a job, the smaller ones keep a
//! **spare** copy of its plan and ledgers, which they never open.

use crate::Mib;
use crate::overlay::Overlay;
use crate::truth::{Fit, Job};

/// The cache holds it like any plan that no work needs.
pub fn is_wanted(job: &Job, overlay: &Overlay) -> bool {
    !overlay.is_leaf() && !two_suit(job, overlay)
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
