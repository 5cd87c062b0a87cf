//! Every peer that this one has heard of, and how long ago anyone last heard from it.

use crate::outbox::{EPOCH, Outbox};
use crate::work::Holder;
use crate::{Incarnation, MemberView, PeerId, Site, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const MOST_MEMBERS: usize = 20_000;

/// Members of other sites are heard of only every few beats, so "lost" takes longer than "not fresh".
const LOST_AFTER_BEATS: u32 = 25;

#[derive(Clone, Copy)]
pub struct Member {
    pub peer: PeerId,
    pub incarnation: Incarnation,
    heard: Time,
    threads: u16,
    busy: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RosterEntry {
    peer: PeerId,
    #[serde(with = "postcard::fixint::le")]
    incarnation: Incarnation,
    /// In tolls.
    age: u16,
    threads: u16,
    busy: u16,
}

#[derive(Default)]
pub struct Roster {
    /// By site, then by rank.
    members: BTreeMap<(Site, u64), Member>,
    holders: BTreeMap<Holder, PeerId>,
    /// When a peer last joined, restarted or came back.
    pub last_arrival: Time,
    pub unsaved: bool,
}

fn place_of(peer: PeerId) -> (Site, u64) {
    (peer.site, peer.rank())
}

impl Roster {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn addresses(&self) -> Vec<PeerId> {
        self.members.values().map(|member| member.peer).collect()
    }

    /// Adds addresses from the disk, as long silent.
    pub fn remember(&mut self, peers: Vec<PeerId>, out: &Outbox) {
        for peer in peers.into_iter().filter(|peer| peer.site < out.config.sites).take(MOST_MEMBERS) {
            let member = Member { peer, incarnation: 0, heard: Time::ZERO, threads: 0, busy: 0 };
            self.members.entry(place_of(peer)).or_insert(member);
        }
    }

    pub fn refresh_me(&mut self, out: &Outbox) {
        let count = |number: usize| u16::try_from(number).unwrap_or(u16::MAX);
        let (threads, busy) = (count(out.config.threads), count(out.stats.busy));
        self.update(
            Member { peer: out.me(), incarnation: out.config.incarnation, heard: out.now, threads, busy },
            out,
        );
    }

    /// Entries come in the roster's own order and seldom hold more than a new age, so most need no search.
    pub fn merge(&mut self, entries: &[RosterEntry], out: &Outbox) {
        let Some(first) = entries.first() else { return };
        let mut known = self.members.range_mut(place_of(first.peer)..).peekable();
        let (toll, mut others) = (out.timing.toll(), Vec::new());
        for &RosterEntry { peer, incarnation, age, threads, busy } in entries {
            if peer == out.me() || peer.site >= out.config.sites {
                continue;
            }
            let heard = out.now - (toll * (u32::from(age) + 1)).min(EPOCH);
            let (member, place) = (Member { peer, incarnation, heard, threads, busy }, place_of(peer));
            while known.next_if(|(other, _)| **other < place).is_some() {}
            match known.next_if(|(other, _)| **other == place) {
                Some((_, known)) if known.heard > heard => {}
                Some((_, known)) if known.incarnation == incarnation && !known.is_lost(out) => {
                    *known = member
                }
                _ => others.push(member),
            }
        }
        others.into_iter().for_each(|member| self.update(member, out));
    }

    fn update(&mut self, member: Member, out: &Outbox) {
        let key = place_of(member.peer);
        let known = self.members.get(&key).copied();
        match known {
            Some(known) if known.heard > member.heard => return,
            Some(_) => {}
            None if self.members.len() >= MOST_MEMBERS => self.forget_oldest(),
            None => self.unsaved = true,
        }
        if known.is_none_or(|known| known.incarnation != member.incarnation) {
            if let Some(known) = known {
                self.holders.remove(&known.holder());
            }
            self.holders.insert(member.holder(), member.peer);
            self.last_arrival = out.now;
        } else if known.is_some_and(|known| known.is_lost(out)) && !member.is_lost(out) {
            self.last_arrival = out.now;
        }
        self.members.insert(key, member);
    }

    fn forget_oldest(&mut self) {
        if let Some((&key, &oldest)) = self.members.iter().min_by_key(|(_, member)| member.heard) {
            self.members.remove(&key);
            self.holders.remove(&oldest.holder());
        }
    }

    /// In order of rank.
    pub fn site(&self, site: Site) -> impl Iterator<Item = &Member> {
        self.members.range((site, 0)..=(site, u64::MAX)).map(|(_, member)| member)
    }

    pub fn all(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    /// When anyone last heard from this boot of a peer.
    pub fn last_heard(&self, holder: Holder) -> Option<Time> {
        Some(self.members.get(&place_of(self.peer_of(holder)?))?.heard)
    }

    pub fn peer_of(&self, holder: Holder) -> Option<PeerId> {
        self.holders.get(&holder).copied()
    }

    pub fn view(&self, out: &Outbox) -> Vec<MemberView> {
        let view = |member: &Member| {
            let alive = if out.is_abroad(member.peer) { !member.is_lost(out) } else { member.is_fresh(out) };
            MemberView { peer: member.peer, alive, threads: member.threads, busy: member.busy }
        };
        self.all().map(view).collect()
    }
}

impl Member {
    pub fn is_fresh(&self, out: &Outbox) -> bool {
        self.peer == out.me() || self.age(out) < out.timing.fresh()
    }

    pub fn is_lost(&self, out: &Outbox) -> bool {
        self.age(out) > out.timing.beat * LOST_AFTER_BEATS
    }

    fn age(&self, out: &Outbox) -> Duration {
        out.since(self.heard)
    }

    fn holder(&self) -> Holder {
        Holder::new(self.peer.site, self.incarnation)
    }

    pub fn entry(&self, out: &Outbox) -> RosterEntry {
        let Self { peer, incarnation, threads, busy, .. } = *self;
        let age = self.age(out).div_duration_f32(out.timing.toll()) as u16;
        RosterEntry { peer, incarnation, age, threads, busy }
    }
}
