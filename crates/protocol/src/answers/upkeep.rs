//! Replaces keepers early, while the old quorum still stands.
//!
//! Each site's first gateway probes the keepers once a beat. If by a quorum's `word` they are not the ones that there
//! should be, it proposes an epoch and hands over to it. None of the gateways leads, since rival proposals are safe.

use super::asking::Asking;
use super::attendance::Attendance;
use super::handover::Handover;
use super::holdings::held;
use super::keepers::Keepers;
use super::recovery::Operators;
use super::refusal;
use super::succession::{Round, Succession, choose, plan};
use super::word::{Watch, Words};
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::{Body, Buckets, Change, Marks, Page, Ping, Pong, Question};
use crate::base::outbox::Outbox;
use crate::base::tuning::{KEEPERS_PER_SITE, MOST_FOUNDERS, SURVIVORS_PER_SITE};
use crate::overlay::Overlay;
use crate::truth::Jobs;
use crate::{Founding, Note, PeerId, Process, Reply, RequestId, Time};
use rand::Rng;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Upkeep {
    watch: Watch,
    pub operators: Operators,
    /// The round that is under way, and what has been said in it.
    attendance: Option<Attendance>,
    words: Words,
    last_round: Round,
    next_round: Time,
    /// The peers that wait for a quorum to hear them, and since when they have been these.
    newcomers: (Vec<PeerId>, Time),
    change: Option<Progress>,
    /// It runs on when one attempt gives way to another.
    sealing_since: Option<Time>,
    /// Since when a proposal has waited for keepers that may yet boot. It runs on through rounds that find none to make.
    put_off_since: Option<Time>,
}

struct Progress {
    handover: Handover,
    last_step: Time,
    /// When the sealing ended.
    sealed: Option<Time>,
    asking: Asking,
    /// All that have been present since it began.
    seen: BTreeSet<Process>,
}

impl Upkeep {
    pub fn beat(&mut self, keepers: &Keepers, overlay: &mut Overlay, out: &mut Outbox) {
        self.watch.beat(keepers.epochs(), overlay, out);
        // A keeper's disk that has both another identity and another address would be looked for nowhere.
        if !keepers.past(out).formers.is_empty() {
            for gateway in Vec::from_iter(overlay.gateways()) {
                self.send_pong(gateway, None, keepers, overlay, out);
            }
        }
    }

    pub fn send_pong(
        &self,
        to: PeerId,
        ping: Option<&Ping>,
        keepers: &Keepers,
        overlay: &mut Overlay,
        out: &mut Outbox,
    ) {
        let Some(is_able) = keepers.is_able(out) else { return };
        let is_asked = ping.is_some_and(|ping| ping.to.is_none_or(|address| address == out.me().address));
        let (is_unasked, blank) = (!is_asked, Ping::default());
        let ping = ping.unwrap_or(&blank);
        let awaited_seed =
            keepers.epochs().all().next().is_none().then(|| overlay.awaited_seed(out)).flatten();
        let newcomers = if ping.newcomers.len() <= MOST_FOUNDERS { &ping.newcomers[..] } else { &[] };
        let word = self.watch.word(newcomers, keepers, overlay, out);
        let (Process { identity, incarnation, .. }, epochs) =
            (out.process(), keepers.unless_known(ping.epochs));
        let past = keepers.past(out);
        let pong = Pong { identity, incarnation, is_able, epochs, word, past, awaited_seed, is_unasked };
        out.send(to, Body::Change(Change::Pong(pong)));
    }

    pub fn on_pong(&mut self, from: PeerId, pong: &Pong, keepers: &mut Keepers, out: &mut Outbox) {
        pong.epochs.iter().for_each(|epochs| keepers.learn(epochs, out));
        self.watch.on_pong(from, pong);
        if self.attendance.is_some() {
            self.words.on_pong(from, pong);
        }
    }

    pub fn on_page(&mut self, from: PeerId, page: &Page, keepers: &Keepers, out: &mut Outbox) {
        let Some(change) = &mut self.change else { return };
        let has_advanced = change.handover.on_page(from, page);
        if has_advanced {
            change.last_step = out.now();
        }
        if has_advanced && page.listed != 0 {
            change.ask(from, true, keepers, out);
        }
    }

    pub fn recover(&mut self, request: RequestId, overlay: &mut Overlay, out: &mut Outbox) {
        // What was found before the operator spoke may be out of date, and keepers may have just come back.
        overlay.probes.forget();
        (self.attendance, self.last_round, self.next_round) = Default::default();
        self.operators.add(request, out);
    }

    pub fn advance(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &mut Overlay, out: &mut Outbox) {
        self.operators.expire(out);
        overlay.probes.ping.epochs = keepers.digest();
        let is_on_duty =
            self.has_duty(overlay) && keepers.epochs().all().next().is_some() && keepers.is_awake(out);
        if !is_on_duty && !self.operators.are_waiting() && !self.is_recovering() {
            (self.attendance, self.last_round, self.change) = Default::default();
            (self.newcomers, overlay.probes.ping.newcomers, self.put_off_since) = Default::default();
            return;
        }
        if self.take_attendance(keepers, overlay, out) {
            self.decide(keepers, jobs, overlay, out);
        }
        self.hand_over(keepers, jobs, overlay, out);
    }

    /// A gateway that gives up its place ends its handover, since the next may take a beat to come on duty.
    pub fn has_duty(&self, overlay: &Overlay) -> bool {
        overlay.place() == 0 || self.change.is_some()
    }

    fn is_recovering(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.handover.is_recovery())
    }

    /// Returns whether a round has just ended.
    fn take_attendance(&mut self, keepers: &Keepers, overlay: &mut Overlay, out: &mut Outbox) -> bool {
        let (started, (newcomers, since)) = (self.last_round.started, &self.newcomers);
        let is_hurried = overlay.roster.last_arrival > started
            || (!newcomers.is_empty() && out.since(*since) < out.timing.probe());
        let due = if is_hurried { started + out.timing.hurried_ping_gap() } else { self.next_round };
        if self.attendance.is_none() && out.is_due(due) {
            let candidates = if self.operators.are_waiting() { SURVIVORS_PER_SITE } else { KEEPERS_PER_SITE };
            overlay.probes.ping.newcomers.clone_from(newcomers);
            let attendance =
                self.attendance.insert(Attendance::new(candidates, keepers.epochs(), overlay, out));
            let renamed = keepers.epochs().all().flat_map(|epoch| keepers.disks.renamed(epoch.keepers()));
            attendance.ask_too(renamed, overlay, out);
            self.words = Words::default();
        }
        let is_over = |attendance: &mut Attendance| attendance.is_over(overlay, out);
        let Some(attendance) = self.attendance.take_if(is_over) else { return false };
        let (started, words) = (attendance.started(), std::mem::take(&mut self.words));
        self.last_round = Round {
            started,
            present: attendance.can_sync(overlay),
            able: attendance.present(overlay),
            words,
        };
        self.next_round = started + out.timing.beat;
        out.timer(out.timing.moment());
        true
    }

    fn decide(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let (epochs, present) = (keepers.epochs(), self.last_round.present.clone());
        let is_in_reach = |one: &Founding| keepers.disks.can_take_over(&epochs.chain(*one), &present, jobs);
        let in_reach: BTreeSet<Founding> = epochs.foundings().into_iter().filter(is_in_reach).collect();
        if self.is_recovering() {
            return;
        }
        if self.operators.are_waiting() {
            let all = keepers.foundings_with(jobs);
            let is_stranded = |epoch| self.last_round.words.are_stranded(epoch);
            if all != in_reach || epochs.installed().any(is_stranded) {
                if !self.operators.await_a_survivor(overlay, out) {
                    self.begin_recovery(all, keepers, jobs, overlay, out);
                }
                return;
            }
            self.operators
                .tell(&Reply::Recovered { was_needed: false, keepers: keepers.view(overlay, out) }, out);
        }
        let Some(Succession { next, newcomers, due_in }) =
            plan(in_reach, &self.last_round, epochs, overlay, out)
        else {
            return;
        };
        if newcomers != self.newcomers.0 {
            self.newcomers = (newcomers, out.now());
        }
        if let Some(wait) = due_in {
            self.next_round = self.next_round.min(self.last_round.started + wait + out.timing.moment());
        }
        let Some(next) = next.filter(|next| next.spans_enough_sites(out.config())) else { return };
        // The seal would wait for them anyway. Chosen now, the keepers would be a bare quorum until a second handover.
        let mut earlier = next.foundings().iter().flat_map(|&founding| epochs.chain(founding));
        let put_off_since = self.put_off_since.take().unwrap_or(out.now());
        if self.change.is_none() && earlier.any(|epoch| keepers.disks.would_pass_over(epoch, &present)) {
            if !epochs.is_pending(&next) && !out.is_due(put_off_since + out.timing.late_boots()) {
                self.put_off_since = Some(put_off_since);
                return;
            }
            // Only a wait that has just ended counts as the seal's.
            if out.since(put_off_since) < out.timing.stragglers() {
                self.sealing_since.get_or_insert(put_off_since);
            }
        }
        // On a bad network each round sees other peers, so only a handover that is getting nowhere gives way.
        let is_kept = |change: &Progress| {
            *change.handover.target() == next || out.since(change.last_step) < out.timing.probe()
        };
        if !self.change.as_ref().is_some_and(is_kept) {
            // The sites begin in turn, since one handover is usually over before the next would repeat it.
            let before = present.iter().map(|one| one.peer.site).filter(|&site| site < out.me().site);
            let asking =
                Asking::from(out.timer(out.timing.retry() * BTreeSet::from_iter(before).len() as u32));
            self.change = Some(Progress { asking, ..Progress::new(next, Marks::All, keepers, jobs, out) });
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
        let next =
            newest.next(foundings, choose(self.last_round.able.clone(), &newest, overlay, out)).recovered();
        if next.spans_enough_sites(out.config()) {
            let change = Progress::new(next, Marks::WithFiles, keepers, jobs, out);
            self.change = Some(Progress { handover: change.handover.with_survivors(survivors), ..change });
        } else {
            self.operators.tell(&refusal::of_recovery(), out);
        }
    }

    fn hand_over(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        let sealing_since = self.sealing_since.take();
        let Some(mut change) = self.change.take() else { return };
        self.sealing_since = change.handover.is_sealing().then(|| sealing_since.unwrap_or(out.now()));
        // It may be waiting for a verdict whose only holder has died. The next attempt keeps what was copied.
        let mut is_stalled = out.since(change.last_step) > out.timing.stalled_handover();
        let may_give_up = is_stalled || change.asking.is_due(out);
        if may_give_up && change.handover.give_up_on_the_unacknowledged(is_stalled, &keepers.disks) {
            (change.last_step, is_stalled) = (out.now(), false);
        }
        let (epochs, present, target) =
            (keepers.epochs(), &self.last_round.present, change.handover.target());
        if is_stalled || !change.handover.fits(epochs) {
            if !is_stalled && epochs.is_pending(target) && !change.handover.is_recovery() {
                self.change = Some(Progress::new(target.clone(), Marks::All, keepers, jobs, out));
                out.timer(std::time::Duration::from_micros(1));
            }
            return;
        }
        let was_sealing = change.handover.is_sealing();
        // No wait makes a seal sound. But whoever is heard meanwhile outvotes any number of snapshots.
        let is_early = change.handover.would_pass_over(&keepers.disks)
            && self.sealing_since.is_some_and(|since| !out.is_due(since + out.timing.stragglers()));
        if !is_early && let Some(trust) = change.handover.advance(epochs, &keepers.disks).cloned() {
            let target = change.handover.target();
            debug_assert!(epochs.is_pending(target) && target.spans_enough_sites(out.config()), "rule 8");
            if !trust.restarted.is_empty() {
                let (restarted, unheard) = (Vec::from_iter(trust.restarted), Vec::from_iter(trust.unheard));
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
            (change.last_step, change.asking, change.sealed) = (out.now(), Asking::new(out), Some(out.now()));
        }
        // A holder that died since it was sealed is not among those that have answered lately.
        if change.sealed.is_some_and(|sealed| out.is_due(sealed + out.timing.fill())) {
            let lately = out.now() - out.timing.fill();
            let is_there = |peer: &PeerId| overlay.probes.answer_since(*peer, lately).is_some();
            let others = change.seen.iter().map(|one| one.peer).filter(is_there);
            change.handover.lay_floors(others.chain([out.me()]).collect());
        }
        change.send(present, keepers, out);
        self.change = Some(change);
    }
}

impl Progress {
    fn new(target: Epoch, marks: Marks, keepers: &mut Keepers, jobs: &Jobs, out: &mut Outbox) -> Self {
        let own = held(marks, Buckets::MAX, jobs, keepers.arrears.floors(), out);
        keepers.learn(&Epochs::with_pending(target.clone()), out);
        let handover = Handover::new(target, keepers.epochs(), out.me(), own, out.rng.random());
        Self { handover, last_step: out.now(), sealed: None, asking: Asking::new(out), seen: BTreeSet::new() }
    }

    /// Asks the keepers that have answered a ping, wherever they are now, and whoever has taken their addresses.
    fn send(&mut self, present: &[Process], keepers: &mut Keepers, out: &mut Outbox) {
        if !self.asking.is_due(out) {
            return;
        }
        // Often a quorum holds everything already, and what the others lack need not be listed.
        let lists = self.handover.is_sealing() || self.last_step < out.now();
        self.seen.extend(present);
        let seen = Vec::from_iter(self.seen.iter().copied());
        let subjects = self.handover.subjects(&seen);
        let is_subject = |one: &&Process| {
            subjects.iter().any(|keeper| keeper.peer == one.peer || keepers.disks.has_disk_of(one, keeper))
        };
        let unheard = Vec::from_iter(BTreeSet::from_iter(seen.iter().filter(is_subject).map(|one| one.peer)));
        let (round, least_gap) = (self.handover.round(), out.timing.handover_retry());
        for peer in self.asking.choose(round, unheard, least_gap, &mut keepers.pace, out) {
            self.ask(peer, lists, keepers, out);
        }
    }

    fn ask(&self, peer: PeerId, lists: bool, keepers: &Keepers, out: &mut Outbox) {
        if let Some(question) = self.handover.question(peer, keepers.epochs(), keepers.digest()) {
            out.send(peer, Body::Canvass(Question { lists, ..question }));
        }
    }
}
