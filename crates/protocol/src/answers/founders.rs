//! Chooses a fleet's first keepers, among the peers that answer a ping.
//!
//! The roster will not do. It names a peer before its identity is on its disk, and a founder that lost its identity in
//! a restart would be missed for good, though no disk was lost.

use super::attendance::{Attendance, candidates};
use crate::Process;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::outbox::Outbox;
use crate::base::tuning::KEEPERS_PER_SITE;
use crate::overlay::Overlay;

#[derive(Default)]
pub struct Founders {
    round: Option<Attendance>,
    /// Whether the last round's answers made no epoch.
    were_too_few: bool,
}

impl Founders {
    /// The first epoch, once this peer has stopped meeting new ones or it `is_urgent`. Otherwise why not yet.
    pub fn choose(
        &mut self,
        is_urgent: bool,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) -> Result<Epoch, &'static str> {
        // Left over from a client that has given up.
        self.round.take_if(|round| out.since(round.started()) > out.timing.probe() + out.timing.retry());
        let round = self
            .round
            .get_or_insert_with(|| Attendance::new(KEEPERS_PER_SITE, &Epochs::default(), overlay, out));
        if round.is_over(overlay, out) {
            let wanted = candidates(KEEPERS_PER_SITE, overlay, out);
            let is_wanted = |one: &Process| wanted.contains(&one.peer);
            let first = Epoch::first(round.present(overlay).into_iter().filter(is_wanted).collect());
            let calm = if out.config().sites_in_use().all(|site| first.count_at(site) > 0) {
                out.timing.founding_calm()
            } else {
                out.timing.founding_calm_with_site_missing()
            };
            self.were_too_few = !first.spans_enough_sites(out);
            if !self.were_too_few && (is_urgent || out.is_due(overlay.roster.last_arrival + calm)) {
                *self = Self::default();
                return Ok(first);
            } else if out.is_due(round.started() + out.timing.hurried_ping_gap()) {
                self.round = None;
                return self.choose(is_urgent, overlay, out);
            }
        }
        let sites = (0..out.config().sites).filter(|&site| !overlay.usable(site).is_empty()).count();
        Err(if sites < out.sites_to_store() {
            "a job must be stored at two sites, and no second site can be reached"
        } else if self.were_too_few {
            "too few sites have a peer that answers and can store a job. Are their disks full?"
        } else {
            "this peer is still joining the fleet"
        })
    }
}
