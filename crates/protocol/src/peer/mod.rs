//! The state machine: it routes each event to the part that it concerns, then lets every part do what is due.

mod messages;
mod status;

use crate::answers::Answers;
use crate::base::message::Digests;
use crate::base::outbox::Outbox;
use crate::base::record::unseal;
use crate::base::sweeps::Sweeps;
use crate::base::tuning::{CLOCK_OFFSET, TASKS_PER_JOB_SWEPT};
use crate::base::wire;
use crate::context::Context;
use crate::overlay::{Overlay, Seeds};
use crate::requests::Requests;
use crate::schedule::Schedule;
use crate::spread::Spread;
use crate::spread::catch_up::{Debts, Passes, Readiness};
use crate::truth::{Jobs, Scrub, looking};
use crate::{Bytes, Config, Effect, Event, Key, Time, WriteId};

/// One peer of a fleet.
///
/// The host calls [`handle`](Self::handle) with each event and [`tick`](Self::tick) at
/// [`next_tick`](Self::next_tick). After either it carries out [`take_effects`](Self::take_effects) in order.
pub struct Peer {
    pub(crate) out: Outbox,
    overlay: Overlay,
    pub(crate) jobs: Jobs,
    answers: Answers,
    spread: Spread,
    passes: Passes,
    readiness: Readiness,
    debts: Debts,
    scrub: Scrub,
    schedule: Schedule,
    pub(crate) requests: Requests,
    sweeps: Sweeps,
    next_beat: Time,
    has_left: bool,
    /// The last message only moved a download on. A batch brings thousands a second, and no other layer need look.
    is_mere_chunk: bool,
}

impl Peer {
    /// `records` are the disk's values for the keys that [are read at boot](Key::is_read_at_boot).
    pub fn boot(config: Config, now: Time, records: Vec<(Key, Bytes)>) -> Self {
        let mut out = Outbox::new(config, now + CLOCK_OFFSET);
        let (mut overlay, mut jobs) = (Overlay::default(), Jobs::default());
        overlay.seeds = Seeds::new(&out.config().join);
        overlay.roster.booted = out.now();
        let mut is_filled = false;
        for (key, bytes) in &records {
            match key {
                Key::Roster => overlay.roster.remember(unseal(bytes).unwrap_or_default(), &out),
                Key::Filled => is_filled = true,
                Key::Job(_) => jobs.restore(*key, bytes, &mut out),
                _ => {}
            }
        }
        jobs.dig_up_predecessors();
        let answers = Answers::boot(&records, &jobs, &mut out);
        // Only now is it known whether the disk keeps its name.
        jobs.for_each_running(|job| job.fit.rename_this_peer(out.identity()));
        if answers.has_fleet_grown(&out) {
            jobs.unsettle();
        }
        let (mut spread, schedule, requests): (Spread, _, _) = Default::default();
        spread.catalog.notice_buried(&jobs);
        let next_beat = out.now();
        let mut peer = Self {
            passes: Passes::default(),
            debts: Debts::default(),
            scrub: Scrub::new(&jobs),
            sweeps: Sweeps::default(),
            readiness: Readiness::new(is_filled, &out),
            out,
            overlay,
            jobs,
            answers,
            spread,
            schedule,
            requests,
            next_beat,
            has_left: false,
            is_mere_chunk: false,
        };
        peer.tick(now);
        peer
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        self.set_time(now);
        let Self { out, overlay, jobs, schedule, .. } = self;
        match event {
            Event::Received(bytes) => {
                self.is_mere_chunk = false;
                self.receive_envelope(wire::decode(&bytes));
                if self.is_mere_chunk {
                    return self.spread.files.advance(&self.jobs, &self.overlay, &mut self.out);
                }
            }
            Event::Request(id, request) => self.requests.add(id, request, out),
            Event::Authorized(id, is_valid) => self.requests.on_authorized(id, is_valid),
            Event::Written(id, result) => self.on_written(id, result),
            Event::Read(key, read) => {
                out.on_read(key, read.as_ref().err().map(String::as_str));
                if let Some(job) = key.job().and_then(|job| jobs.wake(job)) {
                    job.on_read(key, read, out);
                }
            }
            Event::Orphans(orphans) => self.answers.on_orphans(orphans),
            Event::Looked(amiss) => looking::on_looked(jobs, amiss, out),
            Event::ReadBack(amiss) => looking::on_read_back(jobs, amiss, out),
            Event::Report(worker, report) => schedule.on_report(worker, report, jobs, overlay, out),
            Event::Died(deaths) => schedule.on_deaths(deaths, out),
            Event::Loaded(done) => {
                if let Some(job) = jobs.wake(done.job) {
                    job.on_loaded(done.output, out);
                }
            }
            Event::Cut(done) => {
                if let Some(job) = jobs.wake(done.0.job) {
                    job.on_cut(done);
                }
            }
            Event::Joined(job, joined) => {
                looking::on_joined(jobs, &joined, out);
                if let Some(job) = jobs.wake(job) {
                    job.on_joined(joined, out);
                }
            }
            Event::Unheeded(address) => overlay.seeds.on_unheeded(address, out),
            Event::Resolved { name, addresses } => {
                addresses.iter().for_each(|&address| out.add_seed(address));
                overlay.seeds.on_resolved(name, addresses);
            }
            Event::ShortOfMemory { requests, cursors } => {
                schedule.on_short_of_memory(requests, cursors, jobs, out)
            }
            Event::Measured(held) => schedule.on_measured(held, jobs, out),
            Event::Leave => schedule.leave(out),
        }
        self.advance(false, false);
    }

    pub fn tick(&mut self, now: Time) {
        self.set_time(now);
        self.out.begin_tick();
        let on_beat = self.out.is_due(self.next_beat) && !self.has_left;
        if on_beat {
            if self.out.since(self.next_beat) > self.out.timing.pause() {
                self.overlay.wake_from_pause(&self.out);
            }
            self.next_beat = self.out.timer(self.out.timing.beat);
            self.beat();
        }
        self.out.timer(self.out.timing.beat);
        self.jobs.wake_for_timers();
        self.advance(true, on_beat);
    }

    pub fn next_tick(&self) -> Time {
        self.sweeps.next_tick(self.schedule.is_hungry(&self.out), &self.out) - CLOCK_OFFSET
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.out.take_effects()
    }

    pub(crate) fn grant(&mut self, threads: usize) {
        self.schedule.grant(threads, &mut self.out);
    }

    /// After [`Event::Leave`]: whether the work is handed on and the disk is up to date.
    pub fn has_left(&self) -> bool {
        self.has_left && self.out.writes.have_ended() && !self.out.reads.are_under_way()
    }

    fn set_time(&mut self, now: Time) {
        self.out.stats.busy_micros += self.busy_micros_until(now + CLOCK_OFFSET);
        self.out.set_time(now + CLOCK_OFFSET);
    }

    fn busy_micros_until(&self, now: Time) -> u64 {
        now.saturating_sub(self.out.now()).as_micros() as u64 * self.out.stats.busy as u64
    }

    /// What is done once a beat, before the steps that follow every event.
    fn beat(&mut self) {
        self.judge_own_disk();
        let Self { out, overlay, jobs, spread, answers, schedule, .. } = self;
        // The roles come first, since a gateway has duties.
        overlay.beat(digests(spread, answers), answers.look_reachable(overlay, out), out);
        answers.beat(jobs, overlay, out);
        schedule.beat(jobs, answers, overlay, out);
        if overlay.gateway_since().is_some() {
            jobs.for_each_running(|job| job.stop_at_limits(out));
        }
        // Or after a crash and a move it would take its own entry for a machine that is missing.
        if answers.keepers.has_stored_identity() {
            overlay.roster.save(out);
        }
        out.retry_reads();
        self.debts
            .silent_creditors(overlay, out)
            .into_iter()
            .for_each(|peer| self.passes.begin(peer, true, out));
    }

    /// Lets every layer do what is due. A handler only records what has happened, so what follows from it is decided
    /// in one place, whichever event came first. Each step reads what the ones before it have settled.
    fn advance(&mut self, is_tick: bool, on_beat: bool) {
        // 1. Truth. A peer may be its own keeper, so a poll can take several rounds without touching the network.
        if !self.has_left {
            self.scrub.advance(&mut self.jobs, &mut self.out);
        }
        self.advance_truth();
        while let Some(body) = self.out.next_message_to_self() {
            self.receive(self.out.me(), body);
            self.advance_truth();
        }
        if let Some(was_needed) = self.answers.take_recovery() {
            let lacks_a_site = self.live_sites() < self.out.config().sites_in_use().count();
            self.readiness.on_recovery(was_needed, lacks_a_site, &self.overlay);
        }
        let Self { out, overlay, jobs, spread, answers, schedule, .. } = self;
        looking::look_at_disk(jobs, out);
        if on_beat {
            answers.drop_abandoned(jobs, out);
        }
        // 2. Tell the neighbours what has changed, and ask for what is missing. Readiness is judged by the passes.
        spread.catalog.announce(jobs, overlay, out);
        self.passes.advance(&spread.catalog, jobs, overlay, out);
        self.readiness.advance(on_beat, jobs, overlay, out);
        self.debts.advance(jobs, overlay, out);
        spread.files.advance(jobs, overlay, out);
        let walked = || jobs.swept() + schedule.tasks_given() / TASKS_PER_JOB_SWEPT;
        if !self.sweeps.begin(is_tick, schedule.is_hungry(out), walked, out) {
            return overlay.probes.advance(out);
        }
        out.stats.jobs_swept += jobs.swept() as u64;
        // 3. Work, now that it is known which jobs have ended and which plans stand.
        schedule.advance(on_beat, jobs, answers, overlay, out);
        // 4. Gossip, so that it carries the claims that step 3 has made. A peer that leaves says so after its last.
        let is_leaving_now = schedule.has_left() && !self.has_left;
        spread.gossip.advance(on_beat, is_leaving_now, jobs, overlay, out);
        overlay.probes.advance(out);
        if is_leaving_now {
            self.has_left = true;
            overlay.leave(digests(spread, answers), out);
            jobs.for_each_running(|job| job.checkpoint_now(out));
        }
    }

    fn advance_truth(&mut self) {
        let Self { out, overlay, jobs, spread, answers, schedule, .. } = self;
        // Links first, since all that follows sends over them.
        if !self.has_left {
            overlay.greet_arrivals(digests(spread, answers), out);
        }
        // Requests and changes of keepers touch jobs, so they come before the jobs' turns.
        self.requests.advance(Context { jobs, answers, schedule, overlay, out });
        answers.advance(!self.readiness.is_comparing(), jobs, overlay, out);
        jobs.advance(overlay.is_leaf(), out, |job, out| {
            // A job concludes and saves before its register votes, and the vote may settle it before it is announced.
            let is_waiting = spread.advance_job(job, overlay, out) | answers.advance_job(job, overlay, out);
            spread.catalog.notice(job, out);
            is_waiting
        });
    }

    fn on_written(&mut self, id: WriteId, result: Result<(), String>) {
        let out = &mut self.out;
        let Some(key) = out.on_written(id, result.clone()) else { return };
        match key.job() {
            Some(job) => {
                self.jobs.wake(job).into_iter().for_each(|job| job.on_written(key, result.is_ok(), out))
            }
            None if matches!(key, Key::Keepers | Key::Identities) => {
                self.answers.keepers.on_written(key, result.is_ok(), out)
            }
            None if key == Key::Filled => self.readiness.on_written(result.is_ok(), out),
            None if key == Key::Roster => self.overlay.roster.on_written(result.is_ok()),
            None => {}
        }
    }
}

fn digests(spread: &Spread, answers: &Answers) -> Digests {
    Digests { catalog: spread.catalog.digest(), epochs: answers.keepers.digest() }
}
