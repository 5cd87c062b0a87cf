//! What a peer knows of one other, and how it weighs what it is told of it.

use crate::base::message::{Ailment, Capacity, Profile, RosterEntry};
use crate::base::outbox::Outbox;
use crate::base::tuning::{CLOCK_OFFSET, ROSTER_NEWS_REPEATS};
use crate::{Health, Identity, Incarnation, MemberView, PeerId, Process, Site, Time};
use std::time::Duration;

/// What a peer passes on of a member.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Word {
    pub is_alive: bool,
    pub ailment: Option<Ailment>,
}

#[derive(Clone, Copy)]
pub struct Member {
    pub peer: PeerId,
    identity: Identity,
    pub incarnation: Incarnation,
    rank: u64,
    heard: Time,
    /// By its own clock, which tells later news from the same news told again.
    stamp: u32,
    profile: Profile,
    /// A leaf's relay last called it alive.
    is_vouched_for: bool,
    /// Its own site has called it dead, and knew of it up to about then.
    reported_dead: Time,
    /// What a first gateway's probes found, of this peer's site or of the member's.
    reported_ailment: Option<Ailment>,
    /// What this peer last told its own children, and how often it will yet repeat that.
    word: Word,
    repeats_left: u8,
}

/// Whom some entries came from.
#[derive(Clone, Copy, PartialEq)]
pub enum Sender {
    /// A parent of this peer, which is a leaf.
    Relay,
    /// A parent of this peer, which is no leaf.
    Gateway,
    /// A gateway of that site, if this peer is the first of its own.
    Counterpart(Site),
    Other,
}

impl Sender {
    /// What probes find goes only down the overlay, and out of the member's own site. So it cannot go round in circles.
    fn speaks_for(self, member: PeerId) -> bool {
        matches!(self, Self::Relay | Self::Gateway) || self == Self::Counterpart(member.site)
    }
}

/// The most memory first, and otherwise by rank, as they come. So a job that fits a peer fits its parents, which must
/// parse it to pass its ledgers on (rule 2). An unfit peer comes last.
pub fn in_order_of_roles<'a>(members: impl Iterator<Item = &'a Member>) -> std::vec::IntoIter<&'a Member> {
    let mut members: Vec<&Member> = members.collect();
    members.sort_by_key(|member| (member.is_unfit(), std::cmp::Reverse(member.profile.memory)));
    members.into_iter()
}

impl Member {
    fn new(Process { peer, identity, incarnation }: Process, profile: Profile, heard: Time) -> Self {
        Self {
            peer,
            identity,
            incarnation,
            rank: peer.rank(),
            heard,
            stamp: 0,
            profile,
            is_vouched_for: false,
            reported_dead: Time::ZERO,
            reported_ailment: None,
            word: Word::default(),
            repeats_left: 0,
        }
    }

    /// An address from the disk, as long silent.
    pub(super) fn remembered(peer: PeerId, identity: Identity) -> Self {
        let profile = Profile { is_behind: true, ..Profile::default() };
        Self::new(Process { peer, identity, incarnation: 0 }, profile, Time::ZERO)
    }

    pub(super) fn me(is_unfit: bool, out: &Outbox) -> Self {
        let count = |number: usize| u16::try_from(number).unwrap_or(u16::MAX);
        let profile = Profile {
            threads: count(out.threads()),
            busy: count(out.threads_in_use),
            is_unfit,
            is_behind: out.is_behind,
            memory: out.config().memory,
            api_port: out.config().api_port,
        };
        let stamp = out.since(CLOCK_OFFSET).as_nanos() / out.timing.age_step().as_nanos().max(1);
        Self { stamp: stamp as u32, ..Self::new(out.process(), profile, out.now()) }
    }

    pub(super) fn told(entry: RosterEntry, sender: Sender, out: &Outbox) -> Self {
        let RosterEntry { peer, identity, incarnation, stamp, profile, .. } = entry;
        let heard = out.now() - (out.timing.age_step() * (u32::from(entry.age) + 1)).min(CLOCK_OFFSET);
        Self {
            stamp,
            is_vouched_for: entry.is_alive && sender == Sender::Relay,
            reported_dead: if entry.is_alive { Time::ZERO } else { heard + out.timing.beat },
            reported_ailment: entry.ailment.filter(|_| sender.speaks_for(entry.peer)),
            ..Self::new(Process { peer, identity, incarnation }, profile, heard)
        }
    }

    pub(super) fn into_news(self) -> Self {
        Self { repeats_left: ROSTER_NEWS_REPEATS, ..self }
    }

    pub(super) fn identity(&self) -> Identity {
        self.identity
    }

    pub fn process(&self) -> Process {
        Process { peer: self.peer, identity: self.identity, incarnation: self.incarnation }
    }

    pub(super) fn heard(&self) -> Time {
        self.heard
    }

    /// A hint, some seconds old.
    pub fn is_idle(&self) -> bool {
        self.profile.busy < self.profile.threads
    }

    pub fn threads(&self) -> usize {
        self.profile.threads.into()
    }

    pub fn capacity(&self) -> Capacity {
        (self.profile.memory, self.identity)
    }

    pub fn place(&self) -> (Site, u64) {
        (self.peer.site, self.rank)
    }

    /// Returns whether it has restarted or come back.
    pub(super) fn merge(&mut self, told: &Self, sender: Sender, out: &Outbox) -> bool {
        self.reported_dead = self.reported_dead.max(told.reported_dead);
        let has_arrived = self.hear(told, out);
        if matches!(sender, Sender::Relay | Sender::Gateway) {
            self.is_vouched_for = told.is_vouched_for;
        }
        if sender.speaks_for(self.peer) {
            self.reported_ailment = told.reported_ailment;
        }
        has_arrived
    }

    fn hear(&mut self, told: &Self, out: &Outbox) -> bool {
        let (is_same_boot, later_by) =
            (self.incarnation == told.incarnation, told.stamp.wrapping_sub(self.stamp) as i32);
        if self.heard > told.heard || is_same_boot && later_by < 0 {
            return false;
        }
        // An age leaves out the time that its messages were on their way. So the same news is younger whenever it
        // comes round again, and among peers that answer late the dead would live on.
        let told =
            &Self { heard: if is_same_boot && later_by == 0 { self.heard } else { told.heard }, ..*told };
        let is_back = !self.is_vouched_for && self.is_lost(out) && !told.is_lost(out);
        let has_arrived = is_back || !is_same_boot;
        if self.is_unfit() != told.is_unfit() || has_arrived {
            self.repeats_left = ROSTER_NEWS_REPEATS;
        }
        (self.identity, self.incarnation) = (told.identity, told.incarnation);
        (self.heard, self.stamp, self.profile) = (told.heard, told.stamp, told.profile);
        has_arrived
    }

    pub(super) fn is_vouched_for(&self) -> bool {
        self.is_vouched_for
    }

    pub(super) fn forget_vouch(&mut self) {
        self.is_vouched_for = false;
    }

    pub(super) fn reported_ailment(&self) -> Option<Ailment> {
        self.reported_ailment
    }

    pub(super) fn forget_ailment(&mut self) {
        self.reported_ailment = None;
    }

    pub fn is_unfit(&self) -> bool {
        self.profile.is_unfit
    }

    pub(super) fn is_behind(&self) -> bool {
        self.profile.is_behind
    }

    pub(super) fn is_fresh(&self, out: &Outbox) -> bool {
        self.age(out) < out.timing.fresh() || self.peer == out.me()
    }

    pub fn is_lost(&self, out: &Outbox) -> bool {
        self.age(out) > out.timing.lost()
    }

    pub(super) fn is_reported_dead(&self) -> bool {
        self.heard < self.reported_dead
    }

    /// Once a beat.
    pub(super) fn look_for_news(&mut self, word: Word) {
        let has_changed = std::mem::replace(&mut self.word, word) != word;
        self.repeats_left =
            if has_changed { ROSTER_NEWS_REPEATS } else { self.repeats_left.saturating_sub(1) };
    }

    /// Whether it has lately arrived, died or fallen ill.
    pub fn is_news(&self) -> bool {
        self.repeats_left > 0
    }

    pub fn has_turn(&self, beat: u64, turns: u32) -> bool {
        self.rank as u32 % turns == beat as u32 % turns
    }

    pub fn age(&self, out: &Outbox) -> Duration {
        out.since(self.heard)
    }

    pub(super) fn view(&self, health: Health, has_answered: bool, booted: Time, out: &Outbox) -> MemberView {
        let Self { peer, identity, incarnation, .. } = *self;
        let Profile { threads, busy, is_behind, memory, api_port, .. } = self.profile;
        MemberView {
            peer,
            identity,
            incarnation,
            silent_for: self.age(out),
            has_answered,
            health,
            alive: health != Health::Dead,
            is_behind,
            threads,
            busy,
            memory,
            may_be_larger: memory == 0 && out.since(booted) < out.timing.large_peer_absence(),
            api_port,
        }
    }

    pub(super) fn entry(&self, Word { is_alive, ailment }: Word, out: &Outbox) -> RosterEntry {
        let Self { peer, identity, incarnation, stamp, profile, .. } = *self;
        let age = self.age(out).div_duration_f32(out.timing.age_step()) as u16;
        RosterEntry { peer, identity, incarnation, age, stamp, is_alive, profile, ailment }
    }
}
