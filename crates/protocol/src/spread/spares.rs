//! A search must not live in one site (rule 11). If only one site has the memory for a job, the smaller peers keep a
//! **spare** copy of its plan and ledgers, which they never open.

use crate::overlay::Overlay;
use crate::truth::{Fit, Job};
use crate::{BlobId, Mib, PeerId};
use std::collections::BTreeSet;

/// The cache holds it like any plan that no work needs.
pub fn is_wanted(job: &Job, overlay: &Overlay) -> bool {
    !overlay.is_leaf() && !two_suit(job, overlay)
}

pub fn two_suit(job: &Job, overlay: &Overlay) -> bool {
    two_sites_have(|memory| job.fit.suits_peers_of(memory), overlay)
}

/// The job's file, or a plan of it.
pub fn two_can_fetch(job: &Job, blob: BlobId, overlay: &Overlay) -> bool {
    let opens = |memory| blob != job.spec.file && job.fit.suits_peers_of(memory);
    two_sites_have(|memory| Fit::fetches(memory, blob) || opens(memory), overlay)
}

/// Two gateways of one site will do if there is no other.
fn two_sites_have(is_enough: impl Fn(Mib) -> bool, overlay: &Overlay) -> bool {
    let sites = |peers: Vec<PeerId>| BTreeSet::from_iter(peers.iter().map(|peer| peer.site)).len().min(2);
    let suited = gateways_with(is_enough, overlay);
    suited.len() > 1 && sites(suited) == sites(overlay.gateways().collect())
}

/// The gateways are the largest peers.
fn gateways_with(is_enough: impl Fn(Mib) -> bool, overlay: &Overlay) -> Vec<PeerId> {
    let has_enough = |&peer: &PeerId| overlay.roster.get(peer).is_some_and(|it| is_enough(it.capacity().0));
    overlay.gateways().filter(has_enough).collect()
}
