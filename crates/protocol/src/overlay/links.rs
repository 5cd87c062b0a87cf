//! A bounded overlay: the links that this peer has chosen by its [`Role`], and those that others have.
//!
//! Nobody is elected: each peer chooses from its own roster, serves whoever chose it, and passes over a
//! choice that does not answer. Views may differ, and a peer that is left alone is its own gateway.

use super::detours::Detours;
use super::extent::Extent;
use super::member::{Sender, in_order_of_roles};
use super::probes::Probes;
use super::pulse::Pulse;
use super::role::{Role, wanted_links};
use super::{Detector, Roster, Seeds};
use crate::base::message::{Attachment, Beat, Body, Digests, Pong};
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    FLAT_SITE, FRONT_ABROAD, GATEWAYS, MEMBERS_PER_TURN, MOST_ATTACHED, MOST_UNFIT_PROBED,
    ROSTER_NEWS_REPEATS, SMALL_FLEET, WHOLE_ROSTER_EVERY,
};
use crate::{PeerId, Site, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// Who gets which ledger traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    Parents,
    /// Those that are no leaves, and so get whole ledgers.
    Children,
    Abroad,
    Leaves,
}

#[derive(Clone, Copy)]
struct Link {
    attachment: Attachment,
    is_leaf: bool,
    heard: Time,
}

#[derive(Default)]
pub struct Overlay {
    pub roster: Roster,
    pub probes: Probes,
    pub seeds: Seeds,
    pub detours: Detours,
    pulse: Pulse,
    /// Whether this peer has failed to load a running job.
    pub cannot_load: bool,
    /// When a message last came from anyone, or else when this peer booted.
    last_message: Option<Time>,
    /// Since about when it has not heard of a quorum of keepers.
    no_quorum_since: Option<Time>,
    /// For each site, the peers that look alive and reachable, in order of rank.
    usable: Vec<Vec<PeerId>>,
    chosen: BTreeMap<PeerId, Link>,
    attached: BTreeMap<PeerId, Link>,
    /// When this peer last answered each parent's beat with its own.
    echoed: BTreeMap<PeerId, Time>,
    place: usize,
    /// What that place makes this peer.
    role: Role,
    gateway_since: Option<Time>,
    /// When a leaf's first relay last told it of the roster.
    relay_heard: Option<Time>,

    beats: u64,
    last_greeting: Time,
}

impl Overlay {
    pub fn detector<'a>(&'a self, out: &'a Outbox) -> Detector<'a> {
        Detector::new(&self.roster, &self.probes, out)
    }

    /// This peer's place in its site's order. 0 is the first gateway.
    pub fn place(&self) -> usize {
        self.place
    }

    /// A leaf is one of many, so it does without whole ledgers.
    /// A peer that ranks as one acts as a relay for as long as another takes it for one.
    pub fn is_leaf(&self) -> bool {
        self.role == Role::Leaf && self.attached.is_empty()
    }

    /// The gateways and relays of a site that has leaves.
    pub fn backbone(&self, site: Site) -> &[PeerId] {
        let usable = self.usable(site);
        let first_leaf = (0..usable.len()).find(|&place| Role::at(place, usable.len()) == Role::Leaf);
        &usable[..first_leaf.unwrap_or(0)]
    }

    /// The first half of a large site, in the order of roles. Members that have only lately fallen silent count too,
    /// since a site that has restarted is heard of bit by bit, and would pass for a small one meanwhile.
    pub fn upper_half(&self, site: Site, out: &Outbox) -> BTreeSet<PeerId> {
        let detector = self.detector(out);
        let all = in_order_of_roles(
            self.roster.site(site).filter(|one| detector.is_alive(one) || !one.is_lost(out)),
        );
        let half = if all.len() > FLAT_SITE { all.len() / 2 } else { 0 };
        all.take(half).map(|member| member.peer).collect()
    }

    pub fn gateway_since(&self) -> Option<Time> {
        self.gateway_since
    }

    /// To a peer that was paused every lease looks expired, so it watches afresh before it rescues anything.
    pub fn wake_from_pause(&mut self, out: &Outbox) {
        self.gateway_since = self.gateway_since.map(|_| out.now());
        (self.last_message, self.no_quorum_since) = (Some(out.now()), None);
        self.pulse.asked = out.now();
        self.probes.forget();
    }

    pub fn usable(&self, site: Site) -> &[PeerId] {
        self.usable.get(usize::from(site)).map_or(&[], Vec::as_slice)
    }

    /// The same, in full. A leaf goes by the front of another site, and has the rest from its relay.
    pub fn whole_site(&self, site: Site, out: &Outbox) -> Vec<PeerId> {
        let mut all = self.usable(site).to_vec();
        if site != out.me().site && self.relay_heard.is_some() && all.len() == FRONT_ABROAD {
            let detector = self.detector(out);
            let rest =
                self.roster.site(site).filter(|one| detector.is_alive(one) && !all.contains(&one.peer));
            all.extend(Vec::from_iter(in_order_of_roles(rest).map(|member| member.peer)));
        }
        all
    }

    /// Of every site.
    pub fn gateways(&self) -> impl Iterator<Item = PeerId> {
        self.usable.iter().flat_map(|site| site.iter().copied().take(GATEWAYS))
    }

    pub fn has_relays(&self, out: &Outbox) -> bool {
        self.usable(out.me().site).len() > FLAT_SITE
    }

    /// Whether this peer is a relay or a leaf of a large site.
    pub fn is_below_gateways(&self, out: &Outbox) -> bool {
        self.role != Role::Gateway && self.has_relays(out)
    }

    /// A peer that has just lost sight of most of a large site is more likely overloaded than a survivor.
    /// If hundreds of such peers each rescued the whole search, they would keep each other overloaded.
    pub fn doubts_itself(&self, out: &Outbox) -> bool {
        let lately = self.roster.site(out.me().site).filter(|member| !member.is_lost(out)).count();
        lately > FLAT_SITE && 2 * self.usable(out.me().site).len() < lately
    }

    pub fn links(&self) -> impl Iterator<Item = PeerId> {
        let only_attached = self.attached.keys().filter(|peer| !self.chosen.contains_key(peer));
        self.chosen.keys().chain(only_attached).copied()
    }

    pub fn is_parent(&self, peer: PeerId, out: &Outbox) -> bool {
        !out.is_abroad(peer) && self.chosen.contains_key(&peer)
    }

    pub fn is_own_leaf(&self, peer: PeerId) -> bool {
        self.attached.get(&peer).is_some_and(|link| link.is_leaf)
    }

    /// Whether the peer is a leaf, and has another parent that comes first.
    pub fn is_backup_of_leaf(&self, peer: PeerId) -> bool {
        self.attached.get(&peer).is_some_and(|link| link.attachment == Attachment::Backup && link.is_leaf)
    }

    pub fn audience(&self, audience: Audience, out: &Outbox) -> Vec<PeerId> {
        self.links().filter(|&peer| self.is_in(audience, peer, out)).collect()
    }

    pub fn is_in(&self, audience: Audience, peer: PeerId, out: &Outbox) -> bool {
        let primary = |links: &BTreeMap<PeerId, Link>| {
            links.get(&peer).copied().filter(|link| link.attachment == Attachment::Primary)
        };
        let child = primary(&self.attached).filter(|_| !out.is_abroad(peer));
        match audience {
            Audience::Parents => self.is_parent(peer, out),
            Audience::Children => child.is_some_and(|link| !link.is_leaf),
            Audience::Leaves => child.is_some_and(|link| link.is_leaf),
            Audience::Abroad => {
                out.is_abroad(peer) && primary(&self.chosen).or(primary(&self.attached)).is_some()
            }
        }
    }

    /// Any message is a sign of life. Under load, a beat can be stuck behind seconds of others.
    pub fn heard_from(&mut self, peer: PeerId, out: &Outbox) {
        self.last_message = Some(out.now());
        self.probes.on_message(peer, out);
        self.attached.entry(peer).and_modify(|link| link.heard = out.now());
    }

    /// A ping keeps no link alive. Keepers get them for ever, even from a peer that does not hear their answers.
    pub fn on_ping(&mut self, out: &Outbox) {
        self.pulse.asked = out.now();
    }

    /// A peer whose seeds are all dead may still hear of the keepers from a client's ticket, and joins through them.
    pub fn on_pong(&mut self, from: PeerId, pong: &Pong, out: &mut Outbox) {
        if self.roster.len() == 1 && from != out.me() {
            out.add_seed(from.address);
        }
        if !pong.is_unasked {
            self.probes.on_pong(from, pong, out);
            self.chosen.entry(from).and_modify(|link| link.heard = out.now());
        }
    }

    pub fn is_linked(&self, peer: PeerId) -> bool {
        self.chosen.contains_key(&peer) || self.attached.contains_key(&peer)
    }

    pub fn on_beat(&mut self, from: PeerId, beat: &Beat, digests: Digests, out: &mut Outbox) {
        self.merge_members(from, beat, out);
        // Only a link's beats and its answers to probes show that it hears this peer.
        if let Some(link) = self.chosen.get_mut(&from).filter(|_| beat.attachment != Attachment::Probe) {
            link.heard = out.now();
        }
        self.probes.on_beat(from, beat.attachment == Attachment::Leaving, out);
        let answer = match beat.attachment {
            // The answer to a call shows that this peer can hear, so it takes back what the call said.
            Attachment::None => {
                self.attached.remove(&from);
                let is_fit = self.roster.get(out.me()).is_some_and(|me| !me.is_unfit());
                if is_fit && beat.members.iter().any(|entry| entry.peer == out.me() && entry.profile.is_unfit)
                {
                    self.refresh_me(out);
                    self.send_beat([from], self.attachment_to(from), Extent::Me, digests, out);
                }
                false
            }
            Attachment::Probe => true,
            Attachment::Leaving => {
                self.attached.remove(&from);
                self.choose(digests, out);
                false
            }
            attachment => {
                if self.attached.is_empty() {
                    self.roster.look_for_news(&self.probes, out);
                }
                let room = self.attached.len() < MOST_ATTACHED || self.attached.contains_key(&from);
                let link = Link { attachment, is_leaf: beat.is_leaf, heard: out.now() };
                room && (self.attached.insert(from, link).is_none() || beat.is_greeting)
            }
        };
        self.learn_detours(from, beat, out);
        if answer {
            let is_child = beat.attachment == Attachment::Primary && !out.is_abroad(from);
            let extent = if is_child { Extent::Fleet } else { Extent::Fronts };
            self.send_beat([from], self.attachment_to(from), extent, digests, out);
        } else if self.is_parent(from, out) && self.is_below_gateways(out) {
            self.echo(from, digests, out);
        }
    }

    fn learn_detours(&mut self, from: PeerId, beat: &Beat, out: &mut Outbox) {
        if out.is_abroad(from) && self.is_linked(from) {
            self.detours.on_counterparts_beat(from.site, &beat.ways, out);
        } else if self.role != Role::Gateway && self.attachment_to(from) == Attachment::Primary {
            self.detours.on_parents_beat(&beat.ways);
            self.take_detours(out);
        }
    }

    fn take_detours(&self, out: &mut Outbox) {
        let gateways = |site| self.usable(site).iter().copied().take(GATEWAYS).collect();
        let detours = self.detours.ways.detours.iter();
        let abroad = detours.filter(|&&(to, via)| to != out.me().site && via != out.me().site);
        out.router.detours = abroad.map(|&(to, via)| (to, gateways(via))).collect();
    }

    fn merge_members(&mut self, from: PeerId, beat: &Beat, out: &Outbox) {
        let sender = match self.is_parent(from, out) {
            true if self.role == Role::Leaf => Sender::Relay,
            true => Sender::Gateway,
            false if self.place == 0 && out.is_abroad(from) && self.is_linked(from) => {
                Sender::Counterpart(from.site)
            }
            false => Sender::Other,
        };
        self.roster.merge(&beat.members, sender, out);
        if sender == Sender::Relay
            && (self.relay_heard.is_none() || self.attachment_to(from) == Attachment::Primary)
        {
            self.relay_heard = Some(out.now());
        }
    }

    /// Waking is most of what an idle relay costs. If its children beat when it does, it wakes for all at once.
    fn echo(&mut self, parent: PeerId, digests: Digests, out: &mut Outbox) {
        if self.echoed.get(&parent).is_none_or(|&last| out.since(last) > out.timing.echo_gap()) {
            self.echoed.insert(parent, out.now());
            self.refresh_me(out);
            self.send_beat([parent], self.attachment_to(parent), Extent::Family, digests, out);
        }
    }

    /// Acts on arrivals without waiting for the next beat.
    pub fn greet_arrivals(&mut self, digests: Digests, out: &mut Outbox) {
        if self.roster.last_arrival >= self.last_greeting
            && out.is_due(self.last_greeting + out.timing.moment())
        {
            self.choose(digests, out);
            if self.roster.len() <= SMALL_FLEET {
                self.beat_links(true, digests, out);
            }
            self.last_greeting = out.now() + std::time::Duration::from_nanos(1);
        }
    }

    pub fn beat(&mut self, digests: Digests, has_quorum: bool, out: &mut Outbox) {
        self.last_message.get_or_insert(out.now());
        let last_heard = out.now() - out.timing.fresh().min(out.timing.beat * self.beats as u32);
        self.no_quorum_since = (!has_quorum).then(|| self.no_quorum_since.unwrap_or(last_heard));
        self.pulse.beat(self.beats, out);
        self.probes.forget_the_old(out);
        self.attached.retain(|_, link| out.since(link.heard) <= out.timing.silence());
        self.echoed.retain(|_, last| out.since(*last) < out.timing.echo_lasts());
        if self.relay_heard.take_if(|heard| out.since(*heard) > out.timing.relay_silence()).is_some() {
            self.roster.forget_vouches();
        }
        if !self.attached.is_empty() {
            self.roster.look_for_news(&self.probes, out);
        }
        if self.beats.is_multiple_of(WHOLE_ROSTER_EVERY) {
            self.roster.forget_the_gone(&self.probes, out);
        }
        self.choose(digests, out);
        let whole = self.beats.wrapping_add(out.me().rank()).is_multiple_of(WHOLE_ROSTER_EVERY);
        self.beat_links(whole, digests, out);
        self.probe(out);
        self.look_for_the_rest(digests, out);
        self.beats += 1;
    }

    /// A peer that hears nobody, or only a few others like it, is heard of by these calls alone. They must not win it a role.
    fn look_for_the_rest(&mut self, digests: Digests, out: &mut Outbox) {
        let addresses = self.addresses_to_try(self.beats, out);
        if !addresses.is_empty() {
            let mut call = self.new_beat(Attachment::Probe, Extent::Me, digests, out);
            call.members.iter_mut().for_each(|me| me.profile.is_unfit |= self.is_cut_off(out));
            let call = Body::Beat(call);
            addresses.into_iter().for_each(|address| out.send_to_address(address, &call));
        }
    }

    pub(super) fn is_cut_off(&self, out: &Outbox) -> bool {
        let mut absences = self.last_message.into_iter().chain(self.no_quorum_since);
        absences.any(|since| out.since(since) > out.timing.lasting_trouble())
    }

    pub fn leave(&mut self, digests: Digests, out: &mut Outbox) {
        self.send_beat(self.links(), Attachment::Leaving, Extent::Me, digests, out);
    }

    /// Probes the chosen links that have gone quiet. A first gateway also finds out what ails its site's unfit peers.
    fn probe(&mut self, out: &mut Outbox) {
        for (&peer, link) in &self.chosen {
            if out.since(link.heard) > out.timing.probe() {
                self.probes.ask_quiet(peer, link.heard, out);
            }
        }
        // Or one that is heard of and hears nobody would keep getting its role back.
        let (detector, mut overdue) = (self.detector(out), self.probes.overdue(out));
        overdue.retain(|&peer| self.roster.get(peer).is_some_and(|member| detector.is_alive(member)));
        overdue.extend(detector.twins());
        self.probes.ask(overdue, out);
        if self.place == 0 {
            let detector = self.detector(out);
            let unfit =
                self.roster.site(out.me().site).filter(|one| one.is_unfit() && detector.is_alive(one));
            let unfit = unfit.map(|member| member.peer).filter(|&peer| peer != out.me());
            let unfit: Vec<PeerId> = unfit.take(MOST_UNFIT_PROBED).collect();
            self.probes.ask(unfit, out);
        }
    }

    /// A peer asks others to take its roles if it cannot load a job, or cannot store.
    fn refresh_me(&mut self, out: &Outbox) {
        self.roster.refresh_me(self.cannot_load || self.pulse.has_long_failed(out), out);
    }

    fn choose(&mut self, digests: Digests, out: &mut Outbox) {
        self.refresh_me(out);
        let (me, detector) = (out.me(), self.detector(out));
        let usable = |site| {
            let present = detector.present(site).map(|member| member.peer);
            let most = if site != me.site && self.relay_heard.is_some() { FRONT_ABROAD } else { usize::MAX };
            present.take(most).collect()
        };
        self.usable = (0..out.config().sites).map(usable).collect();
        let place = self.usable(me.site).iter().position(|&peer| peer == me).unwrap_or(0);
        if std::mem::replace(&mut self.place, place) > 0 && place == 0 {
            self.roster.forget_ailments();
        }
        let role = Role::at(self.place, self.usable(me.site).len());
        let last_role = std::mem::replace(&mut self.role, role);
        self.gateway_since = (role == Role::Gateway).then(|| self.gateway_since.unwrap_or(out.now()));

        out.is_site_large = self.roster.site(me.site).len() > FLAT_SITE;
        let routed = self.usable.iter().filter(|_| self.has_relays(out));
        out.router.gateways = routed.map(|site| site.iter().copied().take(GATEWAYS).collect()).collect();
        self.gateway_since.into_iter().for_each(|since| self.detours.judge(since, out));
        self.take_detours(out);

        let before = std::mem::take(&mut self.chosen);
        // A new leaf needs its parent's word on every member, even if the parent is the same.
        let is_new_leaf = role == Role::Leaf && last_role != Role::Leaf;
        for (peer, attachment) in wanted_links(me, self.place, &self.usable) {
            let known = before.get(&peer);
            let heard = known.map_or(out.now(), |link| link.heard);
            self.chosen.insert(peer, Link { attachment, is_leaf: false, heard });
            if is_new_leaf || known.is_none_or(|link| link.attachment != attachment) {
                let beat = self.new_beat(attachment, Extent::Fronts, digests, out);
                out.multicast([peer], Body::Beat(Beat { is_greeting: true, ..beat }));
            }
        }
    }

    fn attachment_to(&self, peer: PeerId) -> Attachment {
        self.chosen.get(&peer).map_or(Attachment::None, |link| link.attachment)
    }

    fn beat_links(&self, whole: bool, digests: Digests, out: &mut Outbox) {
        let mut groups = BTreeMap::<(Attachment, Extent), Vec<PeerId>>::new();
        let owes_a_beat = |peer: &PeerId| !self.echoed.contains_key(peer) || self.attached.contains_key(peer);
        for peer in self.links().filter(owes_a_beat) {
            groups
                .entry((self.attachment_to(peer), self.extent_for(peer, whole, out)))
                .or_default()
                .push(peer);
        }
        for ((attachment, extent), peers) in groups {
            self.send_beat(peers, attachment, extent, digests, out);
        }
    }

    /// Ages go up the overlay and across it by site, and come down the primary links.
    fn extent_for(&self, peer: PeerId, whole: bool, out: &Outbox) -> Extent {
        let theirs = self.attached.get(&peer).map_or(Attachment::None, |link| link.attachment);
        let is_primary = self.attachment_to(peer).max(theirs) == Attachment::Primary;
        let (is_child, is_parent) = (theirs == Attachment::Primary, self.is_parent(peer, out));
        let is_long = self.usable(out.me().site).len() > MEMBERS_PER_TURN;
        match (out.is_abroad(peer), self.is_below_gateways(out)) {
            (true, _) if !is_primary => Extent::Me,
            // It takes this peer for a gateway, and need only learn better.
            (true, true) => Extent::Fronts,
            (false, true) if is_child => Extent::Turn(self.beats),
            (false, true) if is_parent => Extent::Family,
            (false, true) => Extent::Me,
            (_, false) if is_primary && whole => Extent::Fleet,
            (true, false) if is_long && !self.beats.is_multiple_of(ROSTER_NEWS_REPEATS.into()) => {
                Extent::Fronts
            }
            (true, false) => Extent::Site,
            (false, false) if is_child => Extent::SiteAndFronts,
            (false, false) if is_parent && !self.attached.is_empty() => Extent::Site,
            (false, false) => Extent::Me,
        }
    }

    fn send_beat(
        &self,
        to: impl IntoIterator<Item = PeerId>,
        attachment: Attachment,
        extent: Extent,
        digests: Digests,
        out: &mut Outbox,
    ) {
        out.multicast(to, Body::Beat(self.new_beat(attachment, extent, digests, out)));
    }

    fn new_beat(&self, attachment: Attachment, extent: Extent, digests: Digests, out: &Outbox) -> Beat {
        let members = self.roster.entries(extent, self.attached.keys().copied(), &self.detector(out), out);
        let ways = self.detours.ways.clone();
        Beat { attachment, is_greeting: false, is_leaf: self.is_leaf(), members, digests, ways }
    }
}

impl Overlay {
    /// For a peer that knows of no keepers: an entry of the list behind which an old fleet may be.
    ///
    /// The list may name the dead. Those are passed over once peers of every site have long been together, if there is
    /// only one, or more have been met. A few wiped peers in a cut are seldom so placed, and a new fleet nearly always is.
    pub fn awaited_seed(&mut self, out: &mut Outbox) -> Option<String> {
        let is_met = |address: &SocketAddr| self.roster.all().any(|member| member.peer.address == *address);
        let silent = self.seeds.unanswered().filter(|(_, addresses)| !addresses.iter().any(is_met));
        let silent: Vec<&String> = silent.map(|(name, _)| name).collect();
        let first = silent.first().filter(|_| !self.seeds.are_moot)?.to_string();
        let is_passed_over = (silent.len() == 1 || 2 * silent.len() < self.seeds.entries.len())
            && !silent.iter().any(|name| self.seeds.is_unheeded(name, out))
            && (self.roster.len() > 1 || silent.len() < self.seeds.entries.len())
            && out.config().sites_in_use().all(|site| !self.usable(site).is_empty())
            && out.is_due(self.roster.last_arrival + out.timing.founding_calm_with_absentees());
        self.seeds.ask(out);
        (!is_passed_over).then_some(first)
    }
}
