//! Asks peers directly whether they are there, and whether their disks complete writes.
//!
//! Whoever asks, the answers go into one table, so a peer that has missed a roll call is also replaced sooner as a
//! keeper, and passed over as a parent. Each asker waits for as long as a mistake of its own is worth.

use crate::base::message::{Ailment, Body, Change, Ping, Pong};
use crate::base::outbox::Outbox;
use crate::{PeerId, Process, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Probes {
    /// Only the peers that were lately asked.
    contacts: BTreeMap<PeerId, Contact>,
    /// What every ping says of the keepers.
    pub ping: Ping,
    repeat_at: Option<Time>,
}

#[derive(Default)]
struct Contact {
    asked: Time,
    /// When the first ping went out that no answer has followed.
    unanswered_since: Option<Time>,
    answer: Option<Answer>,
    /// Since when it has not been able to store, if that is what it last said.
    unable_since: Option<Time>,
    /// When anything but an answer last came from it. That does not show that it hears this peer.
    heard: Time,
    has_left: bool,
}

impl Contact {
    fn missed_since(&self) -> Option<Time> {
        self.unable_since.or(self.unanswered_since)
    }
}

#[derive(Clone, Copy)]
pub struct Answer {
    pub at: Time,
    pub process: Process,
    pub can_store: bool,
    /// It may have no room for some job, and still take part in a handover.
    pub can_sync: bool,
    pub is_behind: bool,
}

impl Probes {
    /// Pings the peers now, and again for a while if they do not answer.
    pub fn ask(&mut self, peers: impl IntoIterator<Item = PeerId>, out: &mut Outbox) {
        let now = out.now();
        for peer in peers {
            let contact = self.contact(peer, now);
            contact.asked = now;
            contact.unanswered_since.get_or_insert(now);
            self.repeat_at.get_or_insert(now + out.timing.retry());
            let ping = Ping { to: Some(peer.address), ..self.ping.clone() };
            out.send(peer, Body::Change(Change::Ping(ping)));
        }
    }

    /// The same, for a peer that should have spoken and has not since then.
    pub(super) fn ask_quiet(&mut self, peer: PeerId, since: Time, out: &mut Outbox) {
        self.contact(peer, since);
        self.ask([peer], out);
    }

    fn contact(&mut self, peer: PeerId, heard: Time) -> &mut Contact {
        self.contacts.entry(peer).or_insert(Contact { asked: heard, heard, ..Contact::default() })
    }

    pub(super) fn on_pong(&mut self, from: PeerId, pong: &Pong, out: &Outbox) {
        let Some(contact) = self.contacts.get_mut(&from) else { return };
        let process = Process { peer: from, identity: pong.identity, incarnation: pong.incarnation };
        let can_sync = pong.is_able || pong.word.lacks_only_room;
        let (can_store, is_behind) = (pong.is_able, pong.word.is_behind);
        contact.answer = Some(Answer { at: out.now(), process, can_store, can_sync, is_behind });
        let began = out.now() - pong.word.unable_for.get(out);
        contact.unable_since =
            (!pong.is_able).then(|| contact.missed_since().map_or(began, |at| at.min(began)));
        (contact.unanswered_since, contact.has_left) = (None, false);
    }

    pub(super) fn on_message(&mut self, from: PeerId, out: &Outbox) {
        self.contacts.entry(from).and_modify(|contact| contact.heard = out.now());
    }

    /// A peer that says it is leaving will answer no more, so nobody need wait to find that out.
    pub(super) fn on_beat(&mut self, from: PeerId, is_leaving: bool, out: &Outbox) {
        if is_leaving {
            self.contact(from, out.now()).asked = out.now();
        }
        self.contacts.entry(from).and_modify(|contact| contact.has_left = is_leaving);
    }

    /// Gives every peer the benefit of the doubt again.
    pub fn forget(&mut self) {
        self.contacts.clear();
    }

    /// Once a beat.
    pub(super) fn forget_the_old(&mut self, out: &Outbox) {
        self.contacts.retain(|_, contact| out.since(contact.asked) < out.timing.probe_memory());
    }

    /// Those that have not answered, and that nobody has just asked again.
    pub(super) fn overdue(&self, out: &Outbox) -> Vec<PeerId> {
        self.select(|contact| {
            contact.unanswered_since.is_some() && out.since(contact.asked) > out.timing.retry()
        })
    }

    /// Those that have lately said that they are leaving.
    pub(super) fn leavers(&self) -> Vec<PeerId> {
        self.select(|contact| contact.has_left)
    }

    /// Call it after anything that may have asked.
    pub fn advance(&mut self, out: &mut Outbox) {
        let Some(at) = self.repeat_at else { return };
        let is_awaited = |since| out.since(since) < out.timing.probe();
        let awaited = self.select(|contact| contact.unanswered_since.is_some_and(is_awaited));
        if awaited.is_empty() || out.is_due(at) {
            self.repeat_at = None;
            self.ask(awaited, out);
            self.advance(out);
        }
    }

    fn select(&self, wanted: impl Fn(&Contact) -> bool) -> Vec<PeerId> {
        self.contacts.iter().filter(|(_, contact)| wanted(contact)).map(|(&peer, _)| peer).collect()
    }

    pub fn answer_since(&self, peer: PeerId, moment: Time) -> Option<Answer> {
        self.contacts.get(&peer)?.answer.filter(|answer| answer.at >= moment)
    }

    pub fn has_spoken_since(&self, peer: PeerId, moment: Time) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| contact.heard > moment)
    }

    pub fn unanswered_since(&self, peer: PeerId) -> Option<Time> {
        self.contacts.get(&peer)?.unanswered_since
    }

    /// Since when it has not answered that it can store.
    pub fn missed_since(&self, peer: PeerId) -> Option<Time> {
        self.contacts.get(&peer)?.missed_since()
    }

    /// Whether it has missed two pings, and sent nothing else either. Under load, an answer can be stuck behind
    /// seconds of other messages. But a peer that hears nobody still sends some, so they do not count for long.
    pub(super) fn is_silent(&self, peer: PeerId, out: &Outbox) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| {
            let last_sign = contact.answer.map_or(contact.heard, |answer| answer.at.max(contact.heard));
            let is_quiet = out.since(last_sign) >= out.timing.silence();
            let wait = if is_quiet { out.timing.retry() * 2 } else { out.timing.silence() * 2 };
            let is_overdue = contact.unanswered_since.is_some_and(|since| out.since(since) >= wait);
            peer != out.me() && (contact.has_left || is_overdue)
        })
    }

    pub(super) fn ailment(&self, peer: PeerId, out: &Outbox) -> Option<Ailment> {
        let contact = self.contacts.get(&peer)?;
        if contact.unanswered_since.is_some_and(|since| out.since(since) >= out.timing.silence()) {
            Some(Ailment::Unreachable)
        } else {
            contact.answer.filter(|answer| !answer.can_store).map(|_| Ailment::CannotStore)
        }
    }
}
