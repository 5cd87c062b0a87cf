//! The state machine: it routes each event to the part that it concerns, then lets every part do what is due.

use crate::answers::{Answers, DiskPast};
use crate::base::message::{Body, Change, Digests, Envelope};
use crate::base::outbox::Outbox;
use crate::base::record::unseal;
use crate::base::sweeps::Sweeps;
use crate::base::tuning::CLOCK_OFFSET;
use crate::base::verdict::Mark;
use crate::base::wire;
use crate::context::Context;
use crate::overlay::{Overlay, Seeds};
use crate::requests::Requests;
use crate::schedule::Schedule;
use crate::spread::catch_up::{Debts, NotReady, Passes, Readiness};
use crate::spread::{Spread, send_solution, send_verdict, takes_ends_on_trust};
use crate::truth::{Held, Job, Jobs, Scrub, Search, job_sample};
use crate::{
    BlobId, Bytes, Census, Config, Effect, Event, Founding, Identity, JobId, JobSample, KeepersView, Key,
    MemberView, PeerId, RunningJob, Stats, Status, Time, WriteId,
};
use search::Ledger;
use std::collections::BTreeSet;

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
        if answers.has_fleet_grown(&out) {
            jobs.unsettle();
        }
        let (mut spread, schedule, requests): (Spread, _, _) = Default::default();
        spread.catalog.notice_buried(&jobs, &out);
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
            Event::Report(worker, report) => schedule.on_report(worker, report, jobs, overlay, out),
            Event::Died(deaths) => schedule.on_deaths(deaths, out),
            Event::Loaded(done) => {
                if let Some(job) = jobs.wake(done.job) {
                    job.on_loaded(done.output, out);
                }
            }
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

    /// After [`Event::Leave`]: whether the work is handed on and the disk is up to date.
    pub fn has_left(&self) -> bool {
        self.has_left && self.out.is_synced() && !self.out.is_reading()
    }

    pub fn stats(&self, now: Time) -> Stats {
        let mut stats = self.out.stats.clone();
        stats.busy_micros += self.busy_micros_until(now + CLOCK_OFFSET);
        stats.disk_error = self.out.any_disk_trouble().map(String::from);
        stats.queued = self.schedule.queued();
        stats.running_jobs = self.jobs.running().filter(|job| !job.is_hollow()).count();
        stats.ledger_bytes =
            self.jobs.running().filter_map(Job::search).map(Search::encoded_bytes).max().unwrap_or(0);
        stats
    }

    /// Whether its writes have ceased to end.
    pub fn is_disk_stuck(&self) -> bool {
        self.out.is_disk_stuck()
    }

    /// Whether no job takes any of its memory.
    pub fn is_idle(&self) -> bool {
        self.jobs.running().all(Job::is_hollow)
            && self.jobs.cache.bytes(&[Held::Files, Held::Plans, Held::PlansInTransit]) == 0
            && self.out.stats.busy == 0
    }

    /// How each running job stood at the last event or tick.
    pub fn samples(&self, except: &[JobId]) -> Vec<(JobId, JobSample)> {
        let wanted = self.jobs.running().filter(|job| !except.contains(&job.id));
        wanted.map(|job| (job.id, job_sample(job, &self.out))).collect()
    }

    pub fn census(&self) -> Census {
        let running = self.jobs.running().filter(|job| !job.is_hollow()).map(|job| RunningJob {
            job: job.id,
            options: job.options(),
            sample: job_sample(job, &self.out),
            nodes: job.nodes(),
            peers: job.holders(&self.out),
        });
        let marks =
            self.jobs.all().map(|job| job.verdict().mark()).chain(self.jobs.buried().map(|(_, mark)| mark));
        let ended = marks.filter_map(|mark| Some(mark.end?.status()));
        let ended = ended.filter(|&status| status != Status::Forgotten).collect();
        Census { is_leaf: self.overlay.is_leaf(), running: running.collect(), ended }
    }

    pub fn members(&self) -> Vec<MemberView> {
        self.overlay.detector(&self.out).members()
    }

    /// Those that it beats with.
    pub fn neighbours(&self) -> Vec<PeerId> {
        self.overlay.links().collect()
    }

    /// The plan that this peer is searching for a job, and its parts' ledgers.
    pub fn ledgers(&self, job: JobId) -> Option<(BlobId, Vec<&Ledger>)> {
        let search = self.jobs.get(job)?.search()?;
        Some((search.offer().id, search.ledgers().collect()))
    }

    /// The tasks whose outputs it holds.
    pub fn tasks_done(&self) -> impl Iterator<Item = search::tasks::Name> {
        self.jobs.running().filter_map(|job| job.plans.outputs()).flat_map(|outputs| outputs.tasks())
    }

    pub fn options(&self, job: JobId) -> Option<crate::JobOptions> {
        self.jobs.look_at(job, |job| job.spec.options.clone())
    }

    /// Whether it knows of any job, and so may have been told something false.
    pub fn has_jobs(&self) -> bool {
        self.jobs.all().next().is_some() || self.jobs.buried().next().is_some()
    }

    /// Those that are not forgotten.
    pub fn job_count(&self) -> usize {
        self.jobs.count()
    }

    pub fn is_forgotten(&self, job: JobId) -> bool {
        self.jobs.mark(job).is_some_and(Mark::is_forgotten)
    }

    /// The jobs that are not forgotten, with their settings.
    pub fn settings(&self) -> impl Iterator<Item = (JobId, String)> {
        self.jobs.listed().map(|(job, options)| (job, options.settings))
    }

    pub fn identity(&self) -> Identity {
        self.out.identity()
    }

    pub fn keepers(&self) -> Option<KeepersView> {
        self.answers.view(&self.jobs, &self.overlay, &self.out)
    }

    /// Of every job that needs its keepers, as far as this peer knows.
    pub fn foundings(&self) -> BTreeSet<Founding> {
        self.answers.keepers.foundings_with(&self.jobs)
    }

    pub fn knows_keepers_of(&self, founding: Founding) -> bool {
        !self.answers.keepers.epochs().chain(founding).is_empty()
    }

    pub fn disk_past(&self) -> DiskPast {
        self.answers.disk_past(&self.out)
    }

    /// Whether these peers are enough to answer for the jobs of these foundings, with no operator.
    pub fn would_suffice(&self, peers: &[DiskPast], foundings: &BTreeSet<Founding>) -> bool {
        foundings.iter().all(|&founding| self.answers.would_suffice(peers, founding, &self.jobs))
    }

    /// Whether this peer has lately heard from a second site, or in a fleet of one site from a quorum of any keepers.
    pub fn is_in_touch(&self) -> bool {
        match self.out.config().sites {
            1 => self.answers.look_reachable(&self.overlay, &self.out),
            _ => self.live_sites() >= self.out.config().sites_to_store(),
        }
    }

    fn live_sites(&self) -> usize {
        (0..self.out.config().sites).filter(|&site| !self.overlay.usable(site).is_empty()).count()
    }

    /// Whether the fleet can rely on this peer, so that another may be taken down.
    pub fn readiness(&self) -> Result<(), NotReady> {
        let Self { out, overlay, .. } = self;
        if let Some(error) = out.any_disk_trouble() {
            return Err(NotReady::Disk(error.into()));
        } else if self.schedule.is_leaving() {
            return Err(NotReady::Leaving);
        } else if self.live_sites() < out.config().sites_to_store() {
            return Err(NotReady::OneSite);
        }
        self.holds_all()?;
        self.answers.keepers.unsteady(overlay, out).map_or(Ok(()), |why| Err(NotReady::Keepers(why)))
    }

    /// Whether its disk has all that its neighbours' do.
    fn holds_all(&self) -> Result<(), NotReady> {
        let Self { out, overlay, jobs, .. } = self;
        if self.passes.is_refilling() {
            return Err(NotReady::Fetching(jobs.count()));
        }
        self.readiness.check(overlay, out)?;
        if !self.scrub.is_done() {
            return Err(NotReady::Checking);
        }
        self.debts.check(jobs, overlay, out)
    }

    /// Before it tells others. No wait would bring what it has no room for, so the margin counts those copies apart.
    fn judge_own_disk(&mut self) {
        self.out.is_behind = self.holds_all().is_err_and(|why| !matches!(why, NotReady::NoRoom(_)))
            || self.answers.keepers.arrears.is_copying(&self.out);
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
        let Self { out, overlay, jobs, spread, answers, schedule, .. } = self;
        // 2. Tell the neighbours what has changed, and ask for what is missing. Readiness is judged by the passes.
        spread.catalog.announce(jobs, overlay, out);
        self.passes.advance(&spread.catalog, jobs, overlay, out);
        self.readiness.advance(on_beat, jobs, overlay, out);
        self.debts.advance(jobs, overlay, out);
        spread.files.advance(jobs, overlay, out);
        if !self.sweeps.begin(is_tick, schedule.is_hungry(out), jobs.swept(), out) {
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

    fn receive_envelope(&mut self, envelope: Option<Envelope>) {
        match envelope {
            Some(Envelope { from, body }) if from.site < self.out.config().sites && from != self.out.me() => {
                // A site that does not hear this one still sends some parcels straight.
                if !matches!(body, Body::Forward(_)) {
                    self.overlay.detours.on_message(from.site, &self.out);
                }
                // These pass between peers that have no link, and would keep alive one that an end has given up.
                if !matches!(body, Body::Change(_)) {
                    self.overlay.heard_from(from, &self.out);
                }
                self.receive(from, body);
            }
            // One of its seeds is another of its own addresses.
            Some(Envelope { from, body: body @ Body::IsDiskEmpty(_) }) if from == self.out.me() => {
                self.receive(from, body)
            }
            _ => self.out.stats.messages_refused += 1,
        }
    }

    fn receive(&mut self, from: PeerId, body: Body) {
        if matches!(body, Body::Change(Change::Ping(_))) {
            self.judge_own_disk();
        }
        let Self { out, overlay, jobs, spread, answers, passes, readiness, debts, .. } = self;
        match body {
            Body::Beat(_) | Body::Change(Change::Ping(_)) if self.has_left => {}
            Body::Beat(beat) => {
                overlay.on_beat(from, &beat, digests(spread, answers), out);
                answers.keepers.tell_if_different(from, beat.digests.epochs, out);
                // A stranger learns of the jobs from the parents that it is about to find.
                if overlay.is_linked(from) {
                    let is_alike = beat.digests.catalog == spread.catalog.digest();
                    let has_searches = debts.on_beat(from, is_alike, jobs, out);
                    if has_searches || !is_alike || readiness.is_comparing() {
                        passes.begin(from, has_searches, out);
                    }
                }
            }
            Body::Forward(parcel) => {
                if let Some(Envelope { from, body }) = out.on_forward(from, parcel) {
                    self.receive(from, body);
                }
            }
            Body::Comparison(_) if self.scrub.hides_progress(jobs) => {}
            Body::Comparison(comparison) => {
                let completeness = readiness.completeness(passes.is_refilling());
                passes.on_comparison(from, *comparison, completeness, &spread.catalog, jobs, out);
            }
            Body::Differences(answer) => {
                if let Some(outcome) = passes.on_differences(from, *answer, spread, jobs, overlay, out) {
                    readiness.on_outcome(from, outcome.clone());
                    debts.on_outcome(from, outcome, jobs, out);
                }
            }
            Body::IsDiskEmpty(asked) => readiness.on_is_disk_empty(from, asked, out),
            Body::DiskIsEmpty(asked) => overlay.seeds.on_empty(asked),
            Body::Summaries(summaries) => {
                summaries
                    .into_iter()
                    .for_each(|summary| spread.on_summary(from, summary, jobs, overlay, out));
            }
            Body::Placed(placed) => {
                let (job, generation) = (placed.summary.job, placed.generation);
                let file_at = placed.summary.has_file.then_some(from).or(placed.file_at);
                spread.on_summary(from, placed.summary, jobs, overlay, out);
                let is_wanted = !placed.is_running || !self.schedule.has_presolve(jobs, out);
                if let Some(job) = jobs.wake(job).filter(|_| is_wanted) {
                    job.hints.file_at = file_at;
                    placed
                        .file_at
                        .into_iter()
                        .for_each(|source| spread.files.on_file_offer(source, job, out));
                    self.schedule.on_placed(from, job, generation, overlay, out);
                }
            }
            Body::WantSummary(job) => spread.catalog.send_summary(from, job, jobs, out),
            Body::Gossip(batch) => spread.gossip.on_gossip(from, batch, jobs, overlay, out),
            Body::Keep(keep) => {
                if let Some(job) = jobs.learn(keep.spec.clone(), out) {
                    answers.on_keep(from, *keep, job, &mut spread.files, out);
                }
            }
            Body::Change(change) => answers.on_change(from, change, overlay, out),
            Body::Canvass(question) => answers.on_canvass(from, question, jobs, out),
            Body::Canvassed(page) => answers.on_canvassed(from, &page, out),
            Body::Solution(..)
            | Body::Steal(_)
            | Body::CancelSteal
            | Body::Gift(_)
            | Body::NothingToGive
            | Body::Taken(_)
            | Body::RollCall(_)
            | Body::Tasks(..)
            | Body::Setbacks(_)
            | Body::SetAside(_)
            | Body::Agreed(..) => self.schedule.receive(from, body, jobs, answers, overlay, out),
            body => self.receive_about_job(from, body),
        }
    }

    fn receive_about_job(&mut self, from: PeerId, body: Body) {
        let Self { out, jobs, overlay, spread: Spread { files, stopped, .. }, .. } = self;
        let Some(job) = body.job().and_then(|job| jobs.wake(job)) else { return };
        match body {
            Body::WantChunk { blob, index, .. } => {
                self.is_mere_chunk = !files.serve_chunk(from, job, blob, index, out)
            }
            Body::Chunk { blob, index, bytes, .. } => {
                self.is_mere_chunk = !files.on_chunk(job, blob, index, bytes.into_vec(), out)
            }
            Body::WantSolution(id) => send_solution(from, id, job, out),
            Body::Kept(_, ledgers) if job.is_running() => {
                job.plans.add_ledgers(ledgers);
                self.debts.on_ledgers(from, job.id);
            }
            Body::Kept(_, ledgers) => stopped.on_ledgers(from, ledgers, job, files, out),
            Body::WantKept(_) => stopped.on_asked(from, job, out),
            Body::Verdict(_, mut verdict) => {
                let is_trusted = verdict.end.is_some() && takes_ends_on_trust(overlay);
                self.answers.screen(from, &mut verdict, job, out);
                if is_trusted { job.merge_on_trust(&verdict, out) } else { _ = job.merge(&verdict, out) }
            }
            Body::WantVerdict(_) => {
                job.assemble_best(out);
                send_verdict(from, job, out);
            }
            Body::Vote(vote) => self.answers.on_vote(from, *vote, job, out),
            _ => {}
        }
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
