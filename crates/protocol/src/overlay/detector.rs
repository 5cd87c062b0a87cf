//! The failure detector: the one place that says how a peer is (rule 14).
//!
//! It weighs two kinds of evidence. The [`Roster`] has hearsay of every member, which is cheap and some beats old.
//! [`Probes`] has what a few peers have answered to this one, and anyone who cannot wait may ask it to probe now.

use super::Roster;
use super::member::{Member, Word, in_order_of_roles};
use super::probes::Probes;
use crate::base::message::Ailment;
use crate::base::outbox::Outbox;
use crate::base::tuning::{FLAT_SITE, LOST_KEPT_PER_SITE};
use crate::{Health, Identity, MemberView, PeerId, Process, Site, Time};
use std::collections::{BTreeMap, BTreeSet};

pub struct Detector<'a> {
    roster: &'a Roster,
    probes: &'a Probes,
    out: &'a Outbox,
    /// A relay's vouch runs out in the end, in case the news of a death was missed.
    oldest_vouch: Time,
    /// For each site, whether its members' ages are recent enough to go by.
    goes_by_age: Vec<bool>,
}

impl<'a> Detector<'a> {
    pub(super) fn new(roster: &'a Roster, probes: &'a Probes, out: &'a Outbox) -> Self {
        // A site that died whole has nobody to say so, but its front is heard of at every beat. A small site is all front.
        let goes_by_age = |site| {
            site != out.me().site
                && (roster.site(site).len() <= FLAT_SITE || !roster.site(site).any(|one| one.is_fresh(out)))
        };
        let oldest_vouch = out.now().saturating_sub(out.timing.lost() + out.timing.beat * roster.turns() * 2);
        Self {
            roster,
            probes,
            out,
            oldest_vouch,
            goes_by_age: (0..out.config().sites).map(goes_by_age).collect(),
        }
    }

    pub fn health(&self, member: &Member) -> Health {
        if !self.is_alive(member) {
            return Health::Dead;
        }
        match self.ailment(member) {
            None => Health::Well,
            Some(Ailment::CannotStore) => Health::CannotStore,
            Some(Ailment::Unreachable) => Health::Unreachable,
        }
    }

    pub fn is_alive(&self, member: &Member) -> bool {
        match self.goes_by_age[usize::from(member.peer.site)] {
            true => member.is_fresh(self.out),
            false => self.is_said_to_live(member),
        }
    }

    /// Most members of another site are heard of only every few beats, so their own gateways say when they die.
    fn is_said_to_live(&self, member: &Member) -> bool {
        let is_vouched_for = member.is_vouched_for() && member.heard() > self.oldest_vouch;
        match self.out.is_abroad(member.peer) {
            true => (is_vouched_for || !member.is_lost(self.out)) && !member.is_reported_dead(),
            false => is_vouched_for || member.is_fresh(self.out),
        }
    }

    fn ailment(&self, member: &Member) -> Option<Ailment> {
        match member.peer == self.out.me() {
            true => self.out.writes.trouble().map(|_| Ailment::CannotStore),
            false => self.probes.ailment(member.peer, self.out).or(member.reported_ailment()),
        }
    }

    /// That a whole site is silent is left out, since it may be so only from here.
    pub(super) fn word(&self, member: &Member) -> Word {
        let is_alive = self.is_said_to_live(member);
        Word { is_alive, ailment: self.ailment(member).filter(|_| is_alive) }
    }

    /// Of this very boot.
    pub fn health_of(&self, process: &Process) -> Health {
        let member = self.roster.get(process.peer).filter(|one| one.incarnation == process.incarnation);
        member.map_or(Health::Dead, |member| self.health(member))
    }

    /// Whether this boot is well, and says that its disk has all the fleet's jobs (rule 14).
    pub fn is_steady(&self, process: &Process) -> bool {
        let answer = self.probes.answer_since(process.peer, self.out.now() - self.out.timing.probe());
        let is_behind = match answer.filter(|answer| answer.process == *process) {
            Some(answer) => answer.is_behind,
            None => self.roster.get(process.peer).is_none_or(Member::is_behind),
        };
        !is_behind && self.health_of(process) == Health::Well
    }

    pub fn is_well(&self, peer: PeerId) -> bool {
        self.roster.get(peer).is_some_and(|member| self.health(member) == Health::Well)
    }

    /// The members of a site that may hold a role, in that order. Of another site only the front need be known.
    pub fn present(&self, site: Site) -> std::vec::IntoIter<&'a Member> {
        let is_present = |member: &&Member| {
            self.is_alive(member)
                && (site == self.out.me().site || member.is_fresh(self.out))
                && !self.probes.is_silent(member.peer, self.out)
        };
        in_order_of_roles(self.roster.site(site).filter(is_present))
    }

    /// Where to look for a peer: at its old address, and wherever it has been heard since.
    pub fn addresses_of(&self, old: &Process) -> impl Iterator<Item = PeerId> {
        let moved = self.roster.all().filter(|one| one.identity() == old.identity && self.is_alive(one));
        moved.map(|one| one.peer).chain([old.peer])
    }

    /// Those that seem to run on a snapshot of this peer's disk. Its own last boot may seem so, if it has moved.
    pub(super) fn twins(&self) -> Vec<PeerId> {
        let me = self.out.process();
        let twins = self.roster.all().filter(|one| one.identity() == me.identity && one.peer != me.peer);
        twins.filter(|one| self.is_alive(one)).map(|one| one.peer).collect()
    }

    /// In whatever boot, and at whatever address.
    pub fn has_live_disk_of(&self, old: &Process) -> bool {
        self.roster.all().any(|one| one.identity() == old.identity && self.is_alive(one))
    }

    pub fn members(&self) -> Vec<MemberView> {
        let all = (0..self.out.config().sites).flat_map(|site| in_order_of_roles(self.roster.site(site)));
        let view = |member: &Member| {
            let answer = self.probes.answer_since(member.peer, self.out.now() - self.out.timing.fresh());
            let has_answered = answer.is_some_and(|answer| answer.process == member.process());
            member.view(self.health(member), has_answered, self.roster.booted, self.out)
        };
        all.map(view).collect()
    }
}

impl Roster {
    /// Forgets the lost addresses that their peers have moved from, and most of those that have long been silent.
    pub(super) fn forget_the_gone(&mut self, probes: &Probes, out: &Outbox) {
        let detector = Detector::new(self, probes, out);
        let is_alive = |member: &Member| detector.is_alive(member);
        let mut lost: Vec<Member> =
            self.all().filter(|one| one.is_lost(out) && !is_alive(one)).copied().collect();
        if lost.is_empty() {
            return;
        }
        let living: BTreeSet<Identity> =
            self.all().filter(|one| is_alive(one)).map(|one| one.identity()).collect();
        let (mut kept, mut gone) = (BTreeMap::<Site, usize>::new(), BTreeSet::new());
        lost.sort_by_key(|member| std::cmp::Reverse(member.heard()));
        for member in lost {
            let is_old = out.since(member.heard().max(self.booted)) > out.timing.forgotten();
            let kept = kept.entry(member.peer.site).or_default();
            if living.contains(&member.identity()) || (is_old && *kept >= LOST_KEPT_PER_SITE) {
                gone.insert(member.peer);
            } else {
                *kept += 1;
            }
        }
        self.unsaved |= !gone.is_empty();
        self.members.retain(|member| !gone.contains(&member.peer));
    }

    /// Once a beat, finds the members that this peer's children must hear of out of their turn.
    pub(super) fn look_for_news(&mut self, probes: &Probes, out: &Outbox) {
        let detector = Detector::new(self, probes, out);
        let words: Vec<_> = self.all().map(|member| detector.word(member)).collect();
        self.members.iter_mut().zip(words).for_each(|(member, word)| member.look_for_news(word));
    }
}
