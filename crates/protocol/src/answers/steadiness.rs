//! Whether the keepers could take a new job, or outlive one more peer.

use super::keepers::Keepers;
use super::margin::{self, margin};
use super::refusal;
use crate::base::epoch::Epoch;
use crate::base::outbox::Outbox;
use crate::base::tuning::KEEPERS_PER_SITE;
use crate::overlay::Overlay;
use crate::{Founding, Health, Process, Ticket};
use rand::Rng;

pub enum NoTicket {
    /// With what keeps this peer from choosing the first keepers.
    Unfounded(String),
    /// The words for this take long to find, so they wait until the request is refused.
    NoQuorum(Founding),
}

impl Keepers {
    /// Only for a peer that knows of an installed epoch.
    pub fn ticket(&self, overlay: &Overlay, out: &mut Outbox) -> Result<Ticket, NoTicket> {
        let founding = self.current(overlay, out).expect("an installed epoch has a founding");
        if !self.look_reachable(founding, overlay, out) {
            return Err(NoTicket::NoQuorum(founding));
        }
        // Until a founding is on this peer's disk it may be on none, and a blackout would leave only the ticket.
        let is_unstored = |epoch: &&Epoch| epoch.number() == 1 && !self.has_stored(founding);
        let mut firsts = self.unconfirmed.iter().chain(self.epochs.installed().filter(is_unstored));
        let first = firsts.find(|first| first.foundings().contains(&founding));
        let founders = first.map_or(Vec::new(), |first| first.keepers().to_vec());
        Ok(Ticket { nonce: out.rng.random(), founding, founders })
    }

    /// Why the keepers could not be counted on to outlive one more peer, if so.
    pub fn unsteady(&self, overlay: &Overlay, out: &Outbox) -> Option<String> {
        let (chain, me) = (self.current_chain(overlay, out), out.process());
        let epoch = chain.first()?;
        let is_stale =
            |keeper: &Process| *keeper != me && (keeper.peer == me.peer || keeper.identity == me.identity);
        let has_room = epoch.is_silent(me.peer.site) || epoch.count_at(me.peer.site) < KEEPERS_PER_SITE;
        if margin(&chain, overlay, out).is_none() {
            Some(refusal::no_quorum(&chain, self, overlay, out))
        } else if chain.len() > 1 {
            Some("the keepers are handing over to new ones".into())
        } else if self.arrears.is_copying(out) {
            Some(format!(
                "this keeper has yet to copy {} jobs that it was handed",
                self.arrears.floors().len()
            ))
        } else if !margin::is_enough(epoch, |keeper| overlay.detector(out).health_of(keeper) == Health::Well)
        {
            Some(margin::TOO_THIN.into())
        } else if !margin::is_enough(epoch, |keeper| overlay.detector(out).is_steady(keeper)) {
            Some(margin::STILL_COPYING.into())
        } else if epoch.keepers().iter().any(is_stale) || (has_room && !epoch.keepers().contains(&me)) {
            Some("this peer has yet to take its place among the keepers".into())
        } else {
            None
        }
    }
}
