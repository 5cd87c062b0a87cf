//! Replaces keepers early, while the old quorum still stands.
//!
//! Each site's first gateway probes the keepers once a beat. If they are not the ones that there should be, the first
//! of those gateways that reaches a quorum proposes an epoch and hands over to it. Who does so is only a hint.

use super::attendance::Attendance;
use super::handover::{Handover, can_seal, has_disk, is_displaced};
use super::keepers::Keepers;
use super::recovery::Operators;
use super::succession::{choose, next_epoch};
use super::surveys::on_disk;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::{Body, Change, Page, Ping, Pong, Survey};
use crate::base::outbox::Outbox;
use crate::base::tuning::{KEEPERS_PER_SITE, SURVIVORS_PER_SITE};
use crate::overlay::Overlay;
use crate::truth::Jobs;
use crate::{Founding, Note, Obstacle, PeerId, Process, Reply, RequestId, Time};
use rand::Rng;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Upkeep {
    /// The first peer that has lately pinged this one with a quorum.
    leader: Option<(PeerId, Time)>,
    operators: Operators,
    attendance: Option<Attendance>,
    /// The first peer that the answers of this round have called their leader.
    rival: Option<PeerId>,
    last_round: Round,
    change: Option<Progress>,
    /// Since when only keepers that have restarted could make up a quorum.
    short_since: Option<Time>,
    /// Since when every round has found a quorum.
    in_touch_since: Option<Time>,
}

#[derive(Default)]
struct Round {
    started: Time,
    present: Vec<Process>,
    has_quorum: bool,
    /// A change is needed, and left to another peer, which may have died.
    is_impatient: bool,
}

struct Progress {
    handover: Handover,
    last_step: Time,
    next_send: Time,
    /// All that have been present since it began.
    seen: BTreeSet<Process>,
}

impl Upkeep {
    pub fn on_ping(&mut self, from: PeerId, ping: &Ping, keepers: &Keepers, out: &mut Outbox) {
        self.leader.take_if(|(_, heard)| out.since(*heard) > out.timing.probe() + out.timing.retry());
        if ping.has_quorum && self.leader.is_none_or(|(leader, _)| from <= leader) {
            self.leader = Some((from, out.now()));
        }
        let Some(is_able) = keepers.is_able(out) else { return };
        let Process { identity, incarnation, .. } = out.process();
        let (leader, epochs) = (self.leader.map(|(leader, _)| leader), keepers.unless_known(ping.epochs));
        out.send(from, Body::Change(Change::Pong(Pong { identity, incarnation, is_able, leader, epochs })));
    }

    pub fn on_pong(&mut self, pong: &Pong, keepers: &mut Keepers, out: &mut Outbox) {
        pong.epochs.iter().for_each(|epochs| keepers.learn(epochs, out));
        self.rival = self.rival.into_iter().chain(pong.leader).min();
    }

    pub fn on_page(&mut self, from: PeerId, page: &Page, keepers: &mut Keepers, out: &mut Outbox) {
        page.epochs.iter().for_each(|epochs| keepers.learn(epochs, out));
        let Some(change) = &mut self.change else { return };
        let has_advanced = change.handover.on_page(from, page);
        if has_advanced {
            change.last_step = out.now();
        }
        if has_advanced && page.listed != 0 {
            change.ask(from, true, keepers.epochs(), out);
        }
    }

    pub fn recover(&mut self, request: RequestId, overlay: &mut Overlay, out: &mut Outbox) {
        // What was found before the operator spoke may be out of date, and keepers may have just come back.
        overlay.probes.forget();
        (self.attendance, self.last_round) = Default::default();
        self.operators.add(request, out);
    }

    pub fn advance(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &mut Overlay, out: &mut Outbox) {
        self.operators.expire(out);
        overlay.probes.ping = Ping { epochs: keepers.digest(), has_quorum: self.last_round.has_quorum };
        let is_on_duty =
            overlay.place() == 0 && keepers.epochs().all().next().is_some() && keepers.is_awake(out);
        if !is_on_duty && !self.operators.are_waiting() && !self.is_recovering() {
            (self.attendance, self.last_round, self.change) = Default::default();
            (self.short_since, self.in_touch_since) = (None, None);
            return;
        }
        if self.take_attendance(keepers, overlay, out) {
            self.decide(keepers, jobs, overlay, out);
        }
        self.hand_over(keepers, jobs, overlay, out);
    }

    fn is_recovering(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.handover.is_recovery())
    }

    /// Returns whether a round has just ended. `is_impatient` is then set if another peer leads.
    fn take_attendance(&mut self, keepers: &Keepers, overlay: &mut Overlay, out: &mut Outbox) -> bool {
        let last = &mut self.last_round;
        let is_hurried = last.is_impatient || overlay.roster.last_arrival > last.started;
        if self.attendance.is_none()
            && out.is_due(
                last.started + if is_hurried { out.timing.hurried_ping_gap() } else { out.timing.beat },
            )
        {
            let candidates = if self.operators.are_waiting() { SURVIVORS_PER_SITE } else { KEEPERS_PER_SITE };
            (self.attendance, self.rival) =
                (Some(Attendance::new(candidates, keepers.epochs(), overlay, out)), None);
        }
        let is_over = |attendance: &mut Attendance| attendance.is_over(overlay, out);
        let Some(attendance) = self.attendance.take_if(is_over) else { return false };
        *last = Round {
            started: attendance.started(),
            present: attendance.present(overlay),
            has_quorum: false,
            is_impatient: self.rival.is_some_and(|leader| leader < out.me()),
        };
        out.timer(out.timing.moment());
        true
    }

    fn decide(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let (epochs, present) = (keepers.epochs(), self.last_round.present.clone());
        let is_in_reach = |founding: &Founding| {
            let chain = epochs.chain(*founding);
            !chain.is_empty() && chain.iter().all(|epoch| can_seal(epoch, &present))
        };
        let in_reach: BTreeSet<Founding> = epochs.foundings().into_iter().filter(is_in_reach).collect();
        let is_short =
            in_reach.iter().any(|&one| !epochs.has_quorums(one, |keeper| present.contains(keeper)));
        self.short_since = is_short.then(|| self.short_since.unwrap_or(out.now()));
        self.last_round.has_quorum = !in_reach.is_empty();
        let in_touch = self.in_touch_since.unwrap_or(self.last_round.started)..self.last_round.started;
        self.in_touch_since = self.last_round.has_quorum.then_some(in_touch.start);
        let is_led = std::mem::take(&mut self.last_round.is_impatient);
        if self.is_recovering() {
            return;
        }
        if self.operators.are_waiting() {
            let all = keepers.foundings_with(jobs);
            if all != in_reach {
                return self.begin_recovery(all, keepers, jobs, overlay, out);
            }
            self.operators
                .tell(&Reply::Recovered { was_needed: false, keepers: keepers.view(overlay, out) }, out);
        }
        let next = next_epoch(in_reach, present, in_touch, epochs, overlay, out);
        let Some(next) = next.filter(|next| next.spans_enough_sites(out)) else { return };
        self.last_round.is_impatient = is_led;
        // On a bad network each round sees other peers, so only a handover that is getting nowhere gives way.
        let is_kept = |change: &Progress| {
            *change.handover.target() == next || out.since(change.last_step) < out.timing.probe()
        };
        if !is_led && !self.change.as_ref().is_some_and(is_kept) {
            self.change = Some(Progress::new(next, keepers, jobs, out));
        }
    }

    fn begin_recovery(
        &mut self,
        foundings: BTreeSet<Founding>,
        keepers: &mut Keepers,
        jobs: &Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let newest = keepers.epochs().all().max().cloned().unwrap_or_else(|| Epoch::first(Vec::new()));
        let survivors = self.last_round.present.clone();
        let next = newest.next(foundings, choose(survivors.clone(), &newest, overlay)).recovered();
        if next.spans_enough_sites(out) {
            let change = Progress::new(next, keepers, jobs, out);
            self.change = Some(Progress { handover: change.handover.with_survivors(survivors), ..change });
        } else {
            let why = "keepers must span two sites. Start a peer in another site first: an empty one will do";
            self.operators.tell(&Reply::Withheld(Obstacle::AwaitingSecondSite, why.into()), out);
        }
    }

    fn hand_over(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let Some(mut change) = self.change.take() else { return };
        // It may be waiting for a verdict whose only holder has died. The next attempt keeps what was copied.
        let mut is_stalled = out.since(change.last_step) > out.timing.patience() + out.timing.silence();
        let may_give_up = is_stalled || (out.now() >= change.next_send && !change.handover.trusts_disks());
        if may_give_up && change.handover.give_up_on_the_unacknowledged() {
            (change.last_step, is_stalled) = (out.now(), false);
        }
        let (epochs, present, target) =
            (keepers.epochs(), &self.last_round.present, change.handover.target());
        if is_stalled || !change.handover.fits(epochs) {
            if !is_stalled && epochs.is_pending(target) && !change.handover.is_recovery() {
                self.change = Some(Progress::new(target.clone(), keepers, jobs, out));
                out.timer(std::time::Duration::from_micros(1));
            }
            return;
        }
        let has_waited = self.short_since.is_some_and(|since| out.is_due(since + out.timing.patience()));
        let was_sealing = change.handover.is_sealing();
        let is_given_up =
            |keeper: &Process| !has_disk(present, keeper) && (has_waited || is_displaced(present, keeper));
        if let Some(trust) = change.handover.advance(epochs, is_given_up).cloned() {
            let target = change.handover.target();
            if !trust.restarted.is_empty() {
                let (restarted, unheard) = (Vec::from_iter(trust.restarted), trust.unheard.len());
                out.note(Note::TrustedDisks { epoch: target.number(), restarted, unheard });
            }
            keepers.learn(&Epochs::with_installed(target.clone()), out);
            if change.handover.is_recovery() {
                self.operators
                    .tell(&Reply::Recovered { was_needed: true, keepers: keepers.view(overlay, out) }, out);
            }
            return;
        }
        if was_sealing != change.handover.is_sealing() {
            (change.last_step, change.next_send) = (out.now(), out.now());
        }
        change.send(present, epochs, out);
        self.change = Some(change);
    }
}

impl Progress {
    fn new(target: Epoch, keepers: &mut Keepers, jobs: &Jobs, out: &mut Outbox) -> Self {
        keepers.learn(&Epochs::with_pending(target.clone()), out);
        let handover = Handover::new(target, keepers.epochs(), out.me(), on_disk(jobs), out.rng.random());
        Self { handover, last_step: out.now(), next_send: out.now(), seen: BTreeSet::new() }
    }

    /// Asks the keepers that have answered a ping, wherever they are now, and whoever has taken their addresses.
    fn send(&mut self, present: &[Process], epochs: &Epochs, out: &mut Outbox) {
        if !out.is_due(self.next_send) {
            return;
        }
        self.next_send =
            out.timer((out.since(self.last_step) / 2).clamp(out.timing.survey_retry(), out.timing.beat));
        // Often a quorum holds everything already, and what the others lack need not be listed.
        let lists = self.handover.is_sealing() || self.last_step < out.now();
        self.seen.extend(present);
        let seen = Vec::from_iter(self.seen.iter().copied());
        let subjects = self.handover.subjects(&seen);
        let is_subject = |one: &&Process| {
            has_disk(&subjects, one) || subjects.iter().any(|keeper| keeper.peer == one.peer)
        };
        for peer in BTreeSet::from_iter(seen.iter().filter(is_subject).map(|one| one.peer)) {
            self.ask(peer, lists, epochs, out);
        }
    }

    fn ask(&self, peer: PeerId, lists: bool, epochs: &Epochs, out: &mut Outbox) {
        if let Some(survey) = self.handover.survey(peer, epochs) {
            out.send(peer, Body::Change(Change::Survey(Survey { lists, ..survey })));
        }
    }
}
