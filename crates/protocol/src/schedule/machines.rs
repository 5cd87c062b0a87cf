//! What the other machines are doing. The roster's word can be ten beats old, and the claims on presolves are fresher.

use crate::PeerId;
use crate::base::holder::Holder;
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::Jobs;
use std::collections::BTreeSet;

/// Says whether a peer seems to have a free thread. A presolve takes all that it finds.
pub fn idle_machines<'a>(
    jobs: &Jobs,
    overlay: &'a Overlay,
    out: &Outbox,
) -> impl Fn(PeerId) -> bool + use<'a> {
    let planners = BTreeSet::from_iter(jobs.running().filter_map(|job| job.hints.presolver(out)));
    move |peer| {
        let member = overlay.roster.get(peer);
        member.is_some_and(|it| it.is_idle() && !planners.contains(&Holder::new(peer.site, it.incarnation)))
    }
}
