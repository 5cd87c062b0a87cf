//! What clients are told about a job, and how it is kept from going back (rules 8 and 9).
//!
//! A job's [`Verdict`](crate::base::verdict::Verdict) only grows, so its copies at the fleet's keepers form a register that
//! needs no leader. A client is shown a verdict only after a `poll` has read a quorum of them and written it back.
//!
//! The keepers change in numbered `epochs`. A first gateway (`upkeep`) proposes one when a keeper dies, restarts or
//! moves, or a site gains peers, and a `handover` installs it. Until then a poll needs a quorum of both.
//!
//! A `canvass` asks the keepers what they hold of many jobs at once. A handover rests on one. So does the `listing` of
//! jobs, and every change, whether a client asks for it or another peer passes it on (`orders`). Polls and canvasses are
//! put, repeated and heard in one way (`asking`).
//!
//! Safety rests on `base::ballot`, `base::epoch`, `base::epochs`, `poll`, `outrun`, `handover`, `disks`, `seal`, `outsiders` and `floors` alone. No timeout decides anything there, and `model` checks them.

mod arrears;
mod asking;
mod attendance;
mod canvass;
mod canvasses;
mod digests;
mod disks;
mod floors;
mod founders;
mod handover;
mod holdings;
mod identity;
mod keepers;
mod leftovers;
mod line_ends;
mod listing;
mod margin;
#[cfg(test)]
mod model;
mod orders;
mod outrun;
mod outsiders;
mod pages;
mod poll;
mod polling;
mod record;
mod recovery;
mod refusal;
mod register;
mod seal;
mod steadiness;
mod stocktaking;
mod succession;
mod tombstones;
mod upkeep;
mod voter;
mod word;

pub use canvasses::Share;
pub use disks::DiskPast;
pub use listing::{Listed, Listing, Pending};
pub use record::KeepersRecord;
pub use register::Waiter;
pub use steadiness::NoTicket;
pub use stocktaking::Stocktaking;

use crate::base::message::{Body, Change, Keep, Page, Question, Vote};
use crate::base::outbox::Outbox;
use crate::base::verdict::Verdict;
use crate::overlay::Overlay;
use crate::spread::Files;
use crate::truth::{Job, Jobs};
use crate::{
    Bytes, Effect, Founding, JobId, KeepersView, Key, Obstacle, PeerId, Process, Reply, RequestId, Ticket,
    Time,
};
use canvasses::Canvasses;
use disks::Disks;
use founders::{Founders, Hindrance};
use keepers::Keepers;
use leftovers::Leftovers;
use line_ends::LineEnds;
use orders::Orders;
use outsiders::Outsiders;
use pages::Pages;
use register::Register;
use std::collections::{BTreeMap, BTreeSet};
use tombstones::Tombstones;
use upkeep::Upkeep;

#[derive(Default)]
pub struct Answers {
    pub keepers: Keepers,
    pub canvasses: Canvasses,
    pages: Pages,
    founders: Founders,
    upkeep: Upkeep,
    leftovers: Leftovers,
    line_ends: LineEnds,
    orders: Orders,
    outsiders: Outsiders,
    tombstones: Tombstones,
    /// Only for jobs that run, or that someone is waiting for.
    registers: BTreeMap<JobId, Register>,
    /// How many of them have a poll under way.
    polls: u32,
    /// When this peer last heard that a file which was waiting for a second site has got there.
    crossed: Time,
}

impl Answers {
    /// Also gives the peer its identity. `jobs` are those of the `records` that could be read.
    pub fn boot(records: &[(Key, Bytes)], jobs: &Jobs, out: &mut Outbox) -> Self {
        Self { keepers: Keepers::boot(records, jobs, out), ..Self::default() }
    }

    /// Whether the keepers are still those of a fleet that had only one site.
    pub fn has_fleet_grown(&self, out: &Outbox) -> bool {
        self.keepers.epochs().installed().any(|epoch| !epoch.spans_enough_sites(out.config()))
    }

    pub fn beat(&mut self, jobs: &Jobs, overlay: &mut Overlay, out: &mut Outbox) {
        self.keepers.arrears.ask_for_trees(self.keepers.epochs(), jobs, out);
        self.keepers.pace.beat(out);
        self.upkeep.beat(&self.keepers, overlay, out);
    }

    /// Drops the jobs whose uploads broke off long ago, unless this keeper has been handed a floor for them.
    pub fn drop_abandoned(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        let is_due =
            |job: &&Job| job.abandoned_for(out) > out.timing.broken_upload_kept() && !job.is_asked_for();
        for job in Vec::from_iter(jobs.awake().filter(is_due).map(|job| job.id)) {
            self.sweep(job, jobs, out);
        }
    }

    /// All but its file. Returns whether it could.
    fn sweep(&mut self, job: JobId, jobs: &mut Jobs, out: &mut Outbox) -> bool {
        let is_free = self.keepers.arrears.floors().get(job).is_none() && !out.writes.has_pending_of(job);
        if is_free {
            self.polls -= u32::from(self.registers.remove(&job).is_some_and(|it| it.is_polling()));
            jobs.drop_abandoned(job, out);
        }
        is_free
    }

    pub fn on_orphans(&mut self, orphans: Vec<JobId>) {
        self.leftovers.orphans.extend(orphans.into_iter().map(|job| (job, None)));
    }

    pub fn on_change(&mut self, from: PeerId, change: Change, overlay: &mut Overlay, out: &mut Outbox) {
        match change {
            Change::Epochs(epochs) => self.keepers.learn(&epochs, out),
            Change::WhoKeeps(asked) => {
                let (epochs, disk) = (self.keepers.epochs().clone(), self.keepers.identities.all(out));
                out.send(from, Body::Change(Change::TheseKeep(asked, epochs, disk)))
            }
            Change::TheseKeep(asked, epochs, disk) => {
                self.keepers.learn(&epochs, out);
                self.outsiders.heard.on_answer(asked, disk);
            }
            Change::Ping(ping) => {
                overlay.on_ping(out);
                self.upkeep.send_pong(from, Some(&ping), &self.keepers, overlay, out);
            }
            Change::Pong(pong) => {
                overlay.on_pong(from, &pong, out);
                self.keepers.disks.on_pong(from, &pong);
                self.founders.on_pong(from, &pong);
                self.upkeep.on_pong(from, &pong, &mut self.keepers, out);
            }
        }
    }

    pub fn on_canvass(&mut self, from: PeerId, question: Question, jobs: &mut Jobs, out: &mut Outbox) {
        self.pages.on_question(from, question, &mut self.keepers, jobs, out);
    }

    pub fn on_canvassed(&mut self, from: PeerId, page: &Page, out: &mut Outbox) {
        if self.keepers.heed(from, &page.echo, out) {
            self.upkeep.on_page(from, page, &self.keepers, out);
            self.canvasses.on_page(from, page, &self.keepers, out);
        }
    }

    /// Every verdict of another peer passes through this. Returns whether it is still whole.
    pub fn screen(&mut self, from: PeerId, verdict: &mut Verdict, job: &Job, out: &Outbox) -> bool {
        self.orders.screen(from, verdict, job, job.is_asked_for(), out)
    }

    pub fn on_keep(
        &mut self,
        from: PeerId,
        mut keep: Keep,
        job: &mut Job,
        files: &mut Files,
        out: &mut Outbox,
    ) {
        if let Some(verdict) = &mut keep.verdict {
            self.orders.screen(from, verdict, job, true, out);
        }
        self.keepers.learn_from(&job.spec.ticket, out);
        if keep.was_stored_twice {
            job.on_stored_twice();
        }
        if keep.has_file {
            job.on_file_at(from, out);
            match keep.file.take() {
                Some(bytes) => Files::on_whole_file(job, bytes.into_vec().into()),
                None => files.on_file_offer(from, job, out),
            }
        }
        self.registers.entry(job.id).or_default().on_keep(from, &keep, job, &self.keepers, out);
    }

    pub fn on_vote(&mut self, from: PeerId, mut vote: Vote, job: &mut Job, out: &mut Outbox) {
        if !self.keepers.heed(from, &vote.echo, out) {
            return;
        }
        vote.acknowledged.into_iter().for_each(|mark| job.acknowledged.raise(mark));
        if vote.was_stored_twice {
            job.on_stored_twice();
        } else if vote.stored.is_some() {
            job.on_crossed();
        }
        vote.stored.into_iter().chain(vote.ahead).for_each(|mark| job.take_from_mark(mark));
        let is_verified = vote
            .verdict
            .as_mut()
            .is_none_or(|verdict| self.screen(from, verdict, job, out) & job.merge(verdict, out));
        if let Some(register) = self.registers.get_mut(&job.id).filter(|_| is_verified) {
            register.on_vote(from, &vote, job, out);
        }
    }

    pub fn has_keepers(&self) -> bool {
        self.keepers.epochs().installed().next().is_some()
    }

    /// How long a request may wait beyond its deadline.
    pub fn grace(&self, out: &Outbox) -> std::time::Duration {
        if self.founders.await_stragglers(out) {
            out.timing.slow_quorum()
        } else {
            self.keepers.pace.grace(out)
        }
    }

    /// For a request that has waited in vain for the keepers of this founding, or of all.
    pub fn no_quorum(&self, founding: Option<Founding>, overlay: &Overlay, out: &Outbox) -> Reply {
        let epochs = self.keepers.epochs();
        let chain = founding.map_or_else(|| epochs.all().collect(), |founding| epochs.chain(founding));
        Reply::Withheld(Obstacle::NoQuorum, refusal::no_quorum(&chain, &self.keepers, overlay, out))
    }

    pub fn advice_on_missing_job(&self, out: &Outbox) -> &'static str {
        refusal::advice_on_missing_job(&self.keepers, out)
    }

    /// Or else why none can be had yet. A peer that knows of no keepers founds a fleet.
    pub fn ticket(&mut self, overlay: &mut Overlay, out: &mut Outbox) -> Result<Ticket, NoTicket> {
        if !self.has_keepers() {
            let first = self.founders.choose(false, overlay, out);
            let refuse = |why| NoTicket::Unfounded(format!("{why}{}", refusal::own_disk(out)));
            self.keepers.found(first.map_err(refuse)?, out);
        }
        self.keepers.ticket(overlay, out)
    }

    /// The client gets its reply by the waiter's deadline.
    pub fn wait(&mut self, waiter: Waiter, job: &mut Job, out: &mut Outbox) {
        self.keepers.learn_from(&job.spec.ticket, out);
        job.last_wanted = out.now();
        self.registers.entry(job.id).or_default().wait(waiter, job);
    }

    pub fn waiters(&self, job: JobId) -> usize {
        self.registers.get(&job).map_or(0, Register::waiters)
    }

    /// An operator declares that the keepers which do not answer are gone for good.
    pub fn recover(&mut self, request: RequestId, overlay: &mut Overlay, out: &mut Outbox) {
        self.founders = Founders::default();
        self.upkeep.recover(request, overlay, out);
    }

    pub fn identity_given_up(&self) -> Option<crate::Identity> {
        self.keepers.identities.given_up
    }

    /// Whether a recovery that has succeeded since the last call was needed.
    pub fn take_recovery(&mut self) -> Option<bool> {
        self.upkeep.operators.outcome.take()
    }

    pub fn check_margin(&self, asked: Time, overlay: &mut Overlay, out: &mut Outbox) -> Option<Reply> {
        margin::check(asked, &self.keepers.current_chain(overlay, out), overlay, out)
    }

    /// Does what is due about the keepers. It comes before the jobs' turn, and wakes those that it concerns.
    pub fn advance(&mut self, has_caught_up: bool, jobs: &mut Jobs, overlay: &mut Overlay, out: &mut Outbox) {
        self.keepers.arrears.has_caught_up = has_caught_up;
        let may_seal = self.upkeep.has_duty(overlay) || self.upkeep.operators.are_waiting();
        let Keepers { disks, epochs, identities, .. } = &mut self.keepers;
        let is_needed = self.outsiders.heard.hold_against(disks.doubted_among(epochs));
        disks.silent_outsider =
            is_needed.then(|| self.outsiders.ask(identities.all(out), may_seal, overlay, out)).flatten();
        let has_word = self.upkeep.operators.are_waiting() && !self.has_keepers();
        if has_word && self.keepers.foundings_with(jobs).is_empty() {
            self.found_for_operators(overlay, out);
        } else {
            self.upkeep.advance(&mut self.keepers, jobs, overlay, out);
        }
        if self.keepers.advance(self.pages.are_owed(), jobs, overlay, out) {
            self.registers.keys().for_each(|&job| _ = jobs.wake(job));
        }
        self.pages.advance(&self.keepers, jobs, out);
        // A peer that is far behind would be sent every mark by every keeper.
        let is_worth = || has_caught_up && self.keepers.may_answer(overlay, out);
        self.tombstones.advance(is_worth, &mut self.canvasses, jobs);
        self.line_ends.advance(&mut self.canvasses, jobs, out);
        if has_caught_up {
            for job in self.leftovers.advance(&mut self.canvasses, jobs, out) {
                if self.sweep(job, jobs, out) {
                    out.emit(Effect::Delete(Key::File(job)));
                }
            }
        }
        self.orders.advance(&mut self.canvasses, out);
        self.canvasses.advance(&mut self.keepers, jobs, overlay, out);
    }

    /// Where there are no keepers to recover, an operator's word is that the fleet is new.
    fn found_for_operators(&mut self, overlay: &mut Overlay, out: &mut Outbox) {
        let operators = &mut self.upkeep.operators;
        if operators.await_a_survivor(overlay, out) {
            return;
        }
        match self.founders.choose(true, overlay, out) {
            Ok(first) => {
                self.keepers.found(first, out);
                let keepers = self.keepers.view(overlay, out);
                operators.tell(&Reply::Recovered { was_needed: true, keepers }, out);
            }
            Err(Hindrance::Joining) => operators.expire(out),
            Err(_) => operators.tell(&refusal::of_recovery(), out),
        }
    }

    /// Does what is due about one job. Returns whether there is more to wait for.
    pub fn advance_job(&mut self, job: &mut Job, overlay: &Overlay, out: &mut Outbox) -> bool {
        job.hints.has_order = self.orders.has(job.id);
        let is_saving = self.keepers.arrears.advance_job(job, out);
        let register = self.registers.entry(job.id).or_default();
        self.polls -= u32::from(register.is_polling());
        register.polls_at_peer = self.polls;
        let is_queued = !job.was_stored_twice();
        if std::mem::replace(&mut job.acknowledged.is_queued, is_queued) && !is_queued {
            self.crossed = out.now();
        }
        if is_queued || self.crossed == out.now() {
            register.wait_behind(self.crossed);
        }
        let is_busy =
            register.advance(job, self.tombstones.may_skip_poll(job), &mut self.keepers, overlay, out);
        if !is_busy && !job.is_running() {
            self.registers.remove(&job.id);
        } else {
            self.polls += u32::from(register.is_polling());
        }
        is_busy || is_saving
    }

    /// Whether a quorum looks alive, or there are no keepers yet.
    pub fn look_reachable(&self, overlay: &Overlay, out: &Outbox) -> bool {
        let mut foundings =
            self.keepers.epochs().installed().filter_map(|epoch| epoch.foundings().first()).peekable();
        foundings.peek().is_none()
            || foundings.any(|&founding| self.keepers.look_reachable(founding, overlay, out))
    }

    /// Where the keepers of the job's chain are.
    pub fn keepers_of(&self, job: &Job) -> Vec<PeerId> {
        let chain = self.keepers.epochs().chain(job.spec.ticket.founding);
        let peers = chain.iter().flat_map(|epoch| epoch.keepers()).map(|keeper| keeper.peer);
        Vec::from_iter(peers.collect::<BTreeSet<_>>())
    }

    pub fn is_quorum(&self, job: &Job, among: impl Fn(&Process) -> bool) -> bool {
        self.keepers.epochs().has_quorums(job.spec.ticket.founding, among)
    }

    pub fn view(&self, jobs: &Jobs, overlay: &Overlay, out: &Outbox) -> Option<KeepersView> {
        let view = self.keepers.view(overlay, out)?;
        let most =
            jobs.large_files().next().map_or(usize::MAX, |(_, file)| margin::margin_of(file, overlay, out));
        Some(KeepersView { margin: view.margin.map(|margin| margin.min(most)), ..view })
    }

    pub fn disk_past(&self, out: &Outbox) -> DiskPast {
        DiskPast(out.process(), self.keepers.past(out))
    }

    pub fn would_suffice(&self, all: &[DiskPast], founding: Founding, jobs: &Jobs) -> bool {
        let mut disks = Disks::default();
        disks.silent_outsider.clone_from(&self.keepers.disks.silent_outsider);
        all.iter().for_each(|DiskPast(process, past)| disks.hear(*process, past));
        let present: Vec<Process> = all.iter().map(|one| one.0).collect();
        disks.can_take_over(&self.keepers.epochs().chain(founding), &present, jobs)
            && !self.keepers.arrears.floors().has_lost_job()
    }
}
