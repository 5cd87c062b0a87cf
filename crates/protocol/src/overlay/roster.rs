//! Every peer that this one has heard of, and how long ago anyone last heard from it.
//!
//! Gateways and relays hear every age often enough to judge by it. A leaf hears of most members only now and
//! then, and between times takes its relay's word: the relay says at once when it changes its mind.

use super::member::{Member, Sender};
use crate::base::holder::Holder;
use crate::base::message::RosterEntry;
use crate::base::outbox::Outbox;
use crate::base::record::seal;
use crate::base::tuning::{FEWEST_TURNS, MEMBERS_PER_TURN, MOST_MEMBERS};
use crate::{Identity, Key, PeerId, Site, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Roster {
    /// By site, then by rank.
    pub(super) members: Vec<Member>,
    /// When a peer last joined, restarted or came back.
    pub last_arrival: Time,
    pub(super) unsaved: bool,
    /// The members from the disk count as silent since then.
    pub booted: Time,
}

impl Roster {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// Writes the addresses, if they have changed.
    pub fn save(&mut self, out: &mut Outbox) {
        if !out.writes.is_pending(Key::Roster) && std::mem::take(&mut self.unsaved) {
            let addresses: Vec<_> = self.all().map(|member| (member.peer, member.identity())).collect();
            out.write(Key::Roster, seal(&addresses));
        }
    }

    pub fn on_written(&mut self, synced: bool) {
        self.unsaved |= !synced;
    }

    /// Adds addresses from the disk, as long silent. One alone is this disk's own, whatever it was called then.
    pub fn remember(&mut self, peers: Vec<(PeerId, Identity)>, out: &Outbox) {
        let peers = peers.iter().filter(|(peer, _)| peers.len() > 1 && peer.site < out.config().sites);
        self.admit(peers.map(|&(peer, identity)| Member::remembered(peer, identity)).collect());
        self.booted = out.now();
    }

    pub fn refresh_me(&mut self, is_unfit: bool, out: &Outbox) {
        self.update([Member::me(is_unfit, out)].into_iter(), Sender::Other, out);
    }

    pub fn merge(&mut self, entries: &[RosterEntry], sender: Sender, out: &Outbox) {
        let others =
            entries.iter().filter(|entry| entry.peer != out.me() && entry.peer.site < out.config().sites);
        self.update(others.map(|entry| Member::told(*entry, sender, out)), sender, out);
    }

    fn update(&mut self, told: impl Iterator<Item = Member>, sender: Sender, out: &Outbox) {
        let (mut newcomers, mut next) = (Vec::new(), 0);
        for member in told {
            // Entries mostly come in the roster's own order, and then need no search.
            let is_next = self.members.get(next).is_some_and(|known| known.place() == member.place());
            let Some(index) = is_next.then_some(next).or_else(|| self.index_of(member.place())) else {
                newcomers.push(member.into_news());
                continue;
            };
            let known = &mut self.members[index];
            self.unsaved |= known.identity() != member.identity() && known.heard() <= member.heard();
            if known.merge(&member, sender, out) {
                self.last_arrival = out.now();
            }
            next = index + 1;
        }
        if !newcomers.is_empty() {
            (self.last_arrival, self.unsaved) = (out.now(), true);
            self.admit(newcomers);
        }
    }

    fn admit(&mut self, newcomers: Vec<Member>) {
        self.members.reserve_exact(newcomers.len());
        self.members.extend(newcomers);
        if self.members.len() > MOST_MEMBERS {
            self.members.sort_by_key(|member| std::cmp::Reverse(member.heard()));
            self.members.truncate(MOST_MEMBERS);
        }
        self.members.sort_by_key(Member::place);
        self.members.dedup_by_key(|member| member.place());
    }

    /// The word of a relay that has fallen silent counts for nothing.
    pub fn forget_vouches(&mut self) {
        self.members.iter_mut().for_each(Member::forget_vouch);
    }

    /// A first gateway has no parent to take back what one once said.
    pub fn forget_ailments(&mut self) {
        self.members.iter_mut().for_each(Member::forget_ailment);
    }

    /// After this many beats a leaf has heard of every member.
    pub fn turns(&self) -> u32 {
        (self.len() / MEMBERS_PER_TURN).max(FEWEST_TURNS) as u32
    }

    fn index_of(&self, place: (Site, u64)) -> Option<usize> {
        self.members.binary_search_by_key(&place, Member::place).ok()
    }

    pub fn get(&self, peer: PeerId) -> Option<&Member> {
        Some(&self.members[self.index_of((peer.site, peer.rank()))?])
    }

    /// In order of rank.
    pub fn site(&self, site: Site) -> std::slice::Iter<'_, Member> {
        let start = self.members.partition_point(|member| member.peer.site < site);
        self.members[start..self.members.partition_point(|member| member.peer.site <= site)].iter()
    }

    pub fn all(&self) -> impl Iterator<Item = &Member> {
        self.members.iter()
    }

    /// How many machines the site is known to have had, and how many of them have been heard of since then.
    pub fn heard_and_known(&self, site: Site, since: Time) -> (usize, usize) {
        let known: BTreeSet<Identity> = self.site(site).map(Member::identity).collect();
        (self.site(site).filter(|member| member.heard() >= since).count(), known.len())
    }

    pub fn peer_of(&self, holder: Holder) -> Option<PeerId> {
        self.site(holder.site)
            .find(|member| Holder::new(holder.site, member.incarnation) == holder)
            .map(|member| member.peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::tuning::LOST_KEPT_PER_SITE;
    use crate::overlay::Detector;
    use crate::overlay::probes::Probes;

    const OTHER: u16 = 7;

    fn tell(roster: &mut Roster, age: u16, sender: Sender, out: &Outbox) {
        let entry = RosterEntry {
            peer: PeerId::for_test(0, OTHER),
            identity: Identity(1),
            incarnation: 1,
            age,
            stamp: out.now().as_secs() as u32,
            is_alive: age < 70,
            profile: Default::default(),
            ailment: Default::default(),
        };
        roster.merge(&[entry], sender, out);
    }

    /// Whether a peer that heard of another in this way still counts on it 20 beats later.
    fn is_present_later(sender: Sender, meanwhile: impl Fn(&mut Roster, &mut Outbox)) -> bool {
        let (mut roster, mut out) = (Roster::default(), Outbox::for_test(0, 0));
        tell(&mut roster, 0, sender, &out);
        out.set_time(out.now() + out.timing.beat * 20);
        meanwhile(&mut roster, &mut out);
        Detector::new(&roster, &Probes::default(), &out).present(0).count() == 1
    }

    #[test]
    fn only_a_relays_word_outlasts_an_age_and_not_for_ever() {
        assert!(is_present_later(Sender::Relay, |_, _| {}));
        assert!(is_present_later(Sender::Relay, |roster, out| tell(roster, 300, Sender::Other, out)));
        assert!(!is_present_later(Sender::Gateway, |_, _| {}));
        assert!(!is_present_later(Sender::Other, |_, _| {}));
        assert!(!is_present_later(Sender::Relay, |roster, out| tell(roster, 300, Sender::Relay, out)));
        assert!(!is_present_later(Sender::Relay, |roster, _| roster.forget_vouches()));
        assert!(!is_present_later(Sender::Relay, |_, out| out.set_time(out.now() + out.timing.beat * 30)));
    }

    #[test]
    fn an_address_is_forgotten_once_its_peer_has_moved_or_it_has_long_been_silent() {
        let (mut roster, mut out) = (Roster::default(), Outbox::for_test(0, 0));
        roster.remember(
            (1..=40).map(|port| (PeerId::for_test(0, port + OTHER), Identity(port.into()))).collect(),
            &out,
        );
        tell(&mut roster, 0, Sender::Other, &out);
        roster.forget_the_gone(&Probes::default(), &out);
        assert!(roster.len() == 40 && roster.get(PeerId::for_test(0, 1 + OTHER)).is_none());
        out.set_time(out.now() + out.timing.forgotten() + out.timing.beat);
        roster.forget_the_gone(&Probes::default(), &out);
        assert!(roster.len() == LOST_KEPT_PER_SITE && roster.get(PeerId::for_test(0, OTHER)).is_some());
    }

    #[test]
    fn an_arrival_and_a_death_are_each_news_for_three_beats() {
        let (mut roster, mut out) = (Roster::default(), Outbox::for_test(0, 0));
        tell(&mut roster, 0, Sender::Other, &out);
        let is_news = |_: &u32| {
            roster.look_for_news(&Probes::default(), &out);
            out.set_time(out.now() + out.timing.beat);
            roster.all().any(Member::is_news)
        };
        assert_eq!((0..40).filter(is_news).collect::<Vec<_>>(), [0, 1, 2, 7, 8, 9]);
    }
}
