//! How much of the roster a beat carries.
//!
//! Only the few links at the top of the overlay carry a whole site at every beat. Most carry a **front**: the
//! first members of each site, from which a peer can derive every role.

use super::member::{Member, in_order_of_roles};
use super::{Detector, Roster};
use crate::base::message::RosterEntry;
use crate::base::outbox::Outbox;
use crate::base::tuning::{FLAT_SITE, FRONT_ABROAD, GATEWAYS, SPARE_RELAYS};
use crate::{PeerId, Site};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Me,
    /// This peer and those that are attached to it.
    Family,
    /// This peer and the fronts, which is all that a stranger needs.
    Fronts,
    /// The fronts, the news, and the members whose turn it is at this beat.
    Turn(u64),
    Site,
    /// This peer's site, the fronts and the news.
    SiteAndFronts,
    Fleet,
}

impl Roster {
    pub fn entries(
        &self,
        extent: Extent,
        attached: impl Iterator<Item = PeerId>,
        detector: &Detector,
        out: &Outbox,
    ) -> Vec<RosterEntry> {
        let (me, turns) = (out.me(), self.turns());
        let fronts = (0..out.config().sites).flat_map(|site| self.front(site, out));
        let family = attached.chain([me]).filter_map(|peer| self.get(peer));
        let is_fresh_at_home = |member: &Member| member.peer.site == me.site && member.is_fresh(out);
        let mut members: Vec<&Member> = match extent {
            Extent::Me => self.get(me).into_iter().collect(),
            Extent::Family => family.collect(),
            Extent::Fronts => fronts.chain(self.get(me)).collect(),
            Extent::Turn(beat) => {
                let is_due = |member: &&Member| {
                    member.is_news() || (member.has_turn(beat, turns) && !member.is_lost(out))
                };
                fronts.chain(self.all().filter(is_due)).collect()
            }
            Extent::Site => {
                self.site(me.site).filter(|member| member.is_fresh(out) || member.is_news()).collect()
            }
            Extent::SiteAndFronts => {
                let rest = self.all().filter(|member| member.is_news() || is_fresh_at_home(member));
                fronts.chain(rest).collect()
            }
            Extent::Fleet => self.all().filter(|member| member.is_news() || !member.is_lost(out)).collect(),
        };
        members.sort_by_key(|member| member.place());
        members.dedup_by_key(|member| member.place());
        members.into_iter().map(|member| member.entry(detector.word(member), out)).collect()
    }

    /// A small site is all front, and even its doubtful members are worth a probe.
    fn front(&self, site: Site, out: &Outbox) -> impl Iterator<Item = &Member> {
        let size = self.site(site).len();
        let is_small = size <= FLAT_SITE;
        let at_home = (GATEWAYS + size.isqrt() + SPARE_RELAYS).max(FLAT_SITE + 1);
        let length = if is_small || site == out.me().site { at_home } else { FRONT_ABROAD };
        let belongs = move |member: &&Member| member.is_fresh(out) || (is_small && !member.is_lost(out));
        in_order_of_roles(self.site(site).filter(belongs)).take(length)
    }
}
