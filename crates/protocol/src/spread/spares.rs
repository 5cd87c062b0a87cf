//! A search must not live in one site (rule 11). If only one site has the memory for a job, the smaller peers keep a
//! **spare** copy of its plan and ledgers, which they never open.

use crate::overlay::Overlay;
use crate::truth::{Fit, Job};
use crate::{Mib, PeerId};
use std::collections::BTreeSet;

/// The cache holds it like any plan that no work needs.
pub fn is_wanted(job: &Job, overlay: &Overlay) -> bool {
    !overlay.is_leaf() && !two_suit(job, overlay)
}

/// In two sites, if there are two.
pub fn two_suit(job: &Job, overlay: &Overlay) -> bool {
    let suits = |memory| job.fit.suits_peers_of(memory);
    let sites = |peers: Vec<PeerId>| BTreeSet::from_iter(peers.iter().map(|peer| peer.site)).len().min(2);
    let suited = gateways_with(suits, overlay);
    suited.len() > 1 && sites(suited) == sites(overlay.gateways().collect())
}

pub fn two_can_fetch(job: &Job, overlay: &Overlay) -> bool {
    gateways_with(|memory| Fit::fetches(memory, job.spec.file), overlay).len() > 1
}

/// The gateways are the largest peers.
fn gateways_with(is_enough: impl Fn(Mib) -> bool, overlay: &Overlay) -> Vec<PeerId> {
    let has_enough = |&peer: &PeerId| overlay.roster.get(peer).is_some_and(|it| is_enough(it.capacity().0));
    overlay.gateways().filter(has_enough).collect()
}
