//! The state machine: it routes each event to the part that it concerns, then lets every part do what is due.

use crate::answers::Answers;
use crate::base::message::{Body, Digests, Envelope};
use crate::base::outbox::Outbox;
use crate::base::record::{seal, unseal};
use crate::base::tuning::CLOCK_OFFSET;
use crate::base::version::{self, VERSION};
use crate::overlay::Overlay;
use crate::requests::Requests;
use crate::schedule::{Pool, RollCall, Setbacks, Thief, Victim, place_by_memory, rescue, share_fleet};
use crate::spread::Downloads;
use crate::spread::catch_up::{NotReady, Passes, Readiness};
use crate::truth::{Job, Jobs};
use crate::{
    BlobId, Bytes, Config, Effect, Event, Identity, JobId, JobSample, KeepersView, Key, PeerId, Stats, Time,
    WriteId,
};
use search::Ledger;

/// One peer of a fleet.
///
/// The host calls [`handle`](Self::handle) with each event and [`tick`](Self::tick) at
/// [`next_tick`](Self::next_tick). After either it carries out [`take_effects`](Self::take_effects) in order.
pub struct Peer {
    out: Outbox,
    overlay: Overlay,
    jobs: Jobs,
    answers: Answers,
    downloads: Downloads,
    passes: Passes,
    readiness: Readiness,
    pool: Pool,
    thief: Thief,
    victim: Victim,
    roll_call: RollCall,
    setbacks: Setbacks,
    requests: Requests,
    next_beat: Time,
    has_left: bool,
}

impl Peer {
    /// `records` are the disk's values for the keys that [are read at boot](Key::is_read_at_boot).
    pub fn boot(config: Config, now: Time, records: Vec<(Key, Bytes)>) -> Self {
        let mut out = Outbox::new(config, now + CLOCK_OFFSET);
        let (mut overlay, mut jobs) = (Overlay::default(), Jobs::default());
        let mut is_filled = false;
        let record = records.iter().find(|(key, _)| *key == Key::Keepers);
        let answers = Answers::boot(record.map(|(_, bytes)| &bytes[..]), &mut out);
        for (key, bytes) in records {
            match key {
                Key::Keepers => {}
                Key::Roster => overlay.roster.remember(unseal(&bytes).unwrap_or_default(), &out),
                Key::Filled => is_filled = true,
                _ => jobs.restore(key, &bytes, &mut out),
            }
        }
        let (downloads, pool, thief, victim, roll_call, requests) = Default::default();
        let next_beat = out.now();
        let mut peer = Self {
            passes: Passes::default(),
            readiness: Readiness::new(is_filled, &out),
            out,
            overlay,
            jobs,
            answers,
            downloads,
            pool,
            thief,
            victim,
            roll_call,
            setbacks: Setbacks::default(),
            requests,
            next_beat,
            has_left: false,
        };
        peer.tick(now);
        peer
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        self.set_time(now);
        let Self { out, overlay, jobs, pool, .. } = self;
        match event {
            Event::Received(bytes) => {
                let envelope = version::decode(out.config().version, &bytes);
                self.receive_envelope(envelope)
            }
            Event::Request(id, request) => self.requests.add(id, request, out),
            Event::Written(id, result) => self.on_written(id, result),
            Event::Read(key, bytes) => {
                if let Some(job) = key.job().and_then(|job| jobs.wake(job)) {
                    job.on_read(key, bytes, out);
                }
            }
            Event::Report(worker, report) => {
                if report.is_success() {
                    self.setbacks.on_success();
                }
                pool.on_report(worker, report, jobs, overlay, out);
            }
            Event::Died(deaths) => self.setbacks.on_deaths(deaths, out),
            Event::Loaded(done) => {
                if let Some(job) = jobs.wake(done.job) {
                    job.on_loaded(done.output, out);
                }
            }
            Event::Resolved { name, addresses } => {
                addresses.iter().for_each(|&address| out.add_seed(address));
                self.readiness.on_resolved(name, addresses);
            }
            Event::ShortOfMemory { requests } => pool.on_short_of_memory(requests, jobs, out),
            Event::Leave => {
                pool.leave(out);
                self.answers.leave();
            }
        }
        self.advance(false);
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
        self.advance(on_beat);
    }

    pub fn next_tick(&self) -> Time {
        self.out.next_tick() - CLOCK_OFFSET
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        let (mut effects, version) = (self.out.take_effects(), self.out.config().version);
        // A peer that is held back keeps a disk that the previous release can read.
        for effect in effects.iter_mut().filter(|_| version != VERSION) {
            if let Effect::Write(_, key, record) = effect
                && let Some(older) = crate::convert(*key, record, version)
            {
                *record = older;
            }
        }
        effects
    }

    /// After [`Event::Leave`]: whether the work is handed on and the disk is up to date.
    pub fn has_left(&self) -> bool {
        self.has_left && self.out.is_synced()
    }

    pub fn stats(&self, now: Time) -> Stats {
        let mut stats = self.out.stats.clone();
        stats.busy_micros += self.busy_micros_until(now + CLOCK_OFFSET);
        stats.disk_error = self.out.disk_error().cloned();
        stats.queued = self.pool.queue.len();
        stats.running_jobs = self.jobs.running().count();
        stats.ledger_bytes = self.jobs.running().map(|job| job.ledger_bytes()).max().unwrap_or(0);
        stats
    }

    /// How each running job stood at the last event or tick.
    pub fn samples(&self, except: &[JobId]) -> Vec<(JobId, JobSample)> {
        let wanted = self.jobs.running().filter(|job| !except.contains(&job.id));
        wanted.map(|job| (job.id, job.sample(&self.out))).collect()
    }

    /// The plan that this peer is searching for a job, and its parts' ledgers.
    pub fn ledgers(&self, job: JobId) -> Option<(BlobId, Vec<&Ledger>)> {
        let search = self.jobs.get(job)?.search.as_ref()?;
        Some((search.offer.id, search.ledgers().collect()))
    }

    pub fn identity(&self) -> Identity {
        self.out.identity()
    }

    pub fn keepers(&self) -> Option<KeepersView> {
        self.answers.view(&self.overlay, &self.out)
    }

    /// Whether the peers with these identities are enough to answer for every job, as far as this one knows.
    pub fn would_suffice(&self, identities: &[Identity]) -> bool {
        self.answers.would_suffice(identities, &self.jobs)
    }

    /// Whether the fleet can rely on this peer, so that another may be taken down.
    pub fn readiness(&self) -> Result<(), NotReady> {
        let Self { out, overlay, jobs, .. } = self;
        let live_sites = (0..out.config().sites).filter(|&site| !overlay.usable(site).is_empty()).count();
        if let Some(error) = out.disk_error() {
            return Err(NotReady::Disk(error.clone()));
        } else if self.pool.leaving {
            return Err(NotReady::Leaving);
        } else if live_sites < out.sites_to_store() {
            return Err(NotReady::OneSite);
        } else if self.passes.is_refilling() {
            return Err(NotReady::Fetching(jobs.all().count()));
        }
        self.readiness.check(jobs, overlay, out)?;
        self.answers.unsteady(overlay, out).map_or(Ok(()), |why| Err(NotReady::Keepers(why)))
    }

    fn set_time(&mut self, now: Time) {
        self.out.stats.busy_micros += self.busy_micros_until(now + CLOCK_OFFSET);
        self.out.set_time(now + CLOCK_OFFSET);
    }

    fn busy_micros_until(&self, now: Time) -> u64 {
        now.saturating_sub(self.out.now()).as_micros() as u64 * self.out.stats.busy as u64
    }

    fn beat(&mut self) {
        let Self { out, overlay, jobs, answers, pool, .. } = self;
        overlay.beat(digests(jobs, answers), out);
        pool.renew_claims(jobs, out);
        rescue(pool, jobs, overlay, out);
        pool.release_reserve_of_poor_jobs(jobs, overlay, out);
        pool.even_out(jobs, out);
        share_fleet(pool, jobs, overlay, out);
        place_by_memory(pool, jobs, overlay, out);
        if overlay.gateway_since().is_some() {
            jobs.for_each_running(|job| job.stop_at_limits(out));
        }
        if !out.is_writing(Key::Roster) && std::mem::take(&mut overlay.roster.unsaved) {
            out.write(Key::Roster, seal(&overlay.roster.addresses()));
        }
    }

    fn advance(&mut self, on_beat: bool) {
        loop {
            let Self { out, overlay, jobs, answers, pool, downloads, .. } = self;
            if !self.has_left {
                overlay.greet_arrivals(digests(jobs, answers), out);
            }
            self.requests.advance(jobs, answers, pool, overlay, out);
            answers.advance(jobs, overlay, out);
            jobs.advance(overlay, downloads, out, |job, out| answers.advance_job(job, overlay, out));
            let Some(body) = out.next_message_to_self() else { break };
            self.receive(self.out.me(), body);
        }
        let Self { out, overlay, jobs, answers, pool, downloads, .. } = self;
        pool.throttle(jobs, out);
        jobs.announce(overlay, out);
        self.passes.advance(jobs, overlay, out);
        self.readiness.advance(on_beat, jobs, overlay, out);
        downloads.advance(overlay, jobs.running().any(Job::is_ready), out);
        self.roll_call.advance(self.thief.idle_since(), pool, jobs, overlay, out);
        pool.release_reserve_if_idle(self.thief.idle_since(), jobs, out);
        self.setbacks.advance(on_beat, pool, jobs, overlay, out);
        pool.review(jobs, out);
        pool.schedule(jobs, out);
        self.victim.serve(pool, jobs, out);
        self.thief.advance(pool, jobs, overlay, out);
        pool.improve_while_idle(jobs, out);
        pool.back_up_presolve(jobs, overlay, out);
        pool.admit_jobs(jobs, out);
        out.stats.busy = pool.busy().min(out.threads());
        let is_leaving_now = pool.leaving && pool.busy() == 0 && !self.has_left;
        if pool.leaving {
            Victim::hand_over(pool, jobs, overlay, out);
        }
        jobs.gossip(on_beat, is_leaving_now, overlay, out);
        if is_leaving_now {
            self.has_left = true;
            overlay.leave(digests(jobs, answers), out);
            jobs.for_each_running(|job| job.checkpoint_now(out));
        }
    }

    fn receive_envelope(&mut self, envelope: Option<Envelope>) {
        match envelope {
            Some(Envelope { from, body }) if from.site < self.out.config().sites && from != self.out.me() => {
                // Keepers are pinged for ever, so that would keep alive a link that one end has given up.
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
        let Self { out, overlay, jobs, answers, pool, downloads, .. } = self;
        match body {
            Body::Beat(_) if self.has_left => {}
            Body::Beat(beat) => {
                overlay.on_beat(from, &beat, digests(jobs, answers), out);
                answers.on_digest(from, beat.digests.epochs, out);
                // A stranger learns of the jobs from the parents that it is about to find.
                let is_comparing = self.readiness.is_comparing();
                if overlay.is_linked(from) && (is_comparing || beat.digests.catalog != jobs.catalog()) {
                    self.passes.begin(from, is_comparing);
                }
            }
            Body::Comparison(comparison) => {
                let completeness = self.readiness.completeness(self.passes.is_refilling());
                self.passes.on_comparison(from, *comparison, completeness, jobs, out);
            }
            Body::Differences(answer) => {
                if let Some(outcome) =
                    self.passes.on_differences(from, *answer, jobs, overlay, downloads, out)
                {
                    self.readiness.on_outcome(from, outcome);
                }
            }
            Body::IsDiskEmpty(asked) => self.readiness.on_is_disk_empty(from, asked, out),
            Body::DiskIsEmpty(asked) => self.readiness.on_disk_is_empty(asked),
            Body::Forward(parcel) => {
                if let Some(Envelope { from, body }) = out.on_forward(from, parcel) {
                    self.receive(from, body);
                }
            }
            Body::Summaries(summaries) => {
                summaries
                    .into_iter()
                    .for_each(|summary| jobs.on_summary(from, summary, overlay, downloads, out));
            }
            Body::Gossip(batch) => jobs.on_gossip(from, batch, overlay, out),
            Body::Keep(keep) => {
                if let Some(job) = jobs.learn(keep.spec.clone(), out) {
                    answers.on_keep(from, &keep, job, downloads, out);
                }
            }
            Body::Change(change) => answers.on_change(from, change, jobs, out),
            Body::Steal(steal) => self.victim.on_steal(from, steal, pool, jobs, out),
            Body::CancelSteal => self.victim.forget(from),
            Body::Gift(gift) => self.thief.on_gift(from, gift, pool, jobs, out),
            Body::RollCall(about) => self.roll_call.on_call(from, &about, pool, jobs, overlay, out),
            Body::Setbacks(report) => self.setbacks.on_report(from, report, jobs, overlay, out),
            Body::NothingToGive => self.thief.on_refusal(from, out),
            body => self.receive_about_job(from, body),
        }
    }

    fn receive_about_job(&mut self, from: PeerId, body: Body) {
        let Self { out, overlay, jobs, pool, downloads, .. } = self;
        let Some(job) = body.job().and_then(|job| jobs.wake(job)) else { return };
        match body {
            Body::WantChunk { blob, index, .. } => job.serve_chunk(from, blob, index, out),
            Body::Chunk { blob, index, bytes, .. } => {
                if let Some(whole) = downloads.on_chunk(job.id, blob, index, bytes.into_vec(), out) {
                    job.on_downloaded(blob, whole, out);
                }
            }
            Body::Solution(id, solution) => {
                pool.spread_solution(Some(from), id, &solution, job, overlay, out)
            }
            Body::WantSolution(id) => job.send_solution(from, id, out),
            Body::Kept(id, ledgers) => job.kept.on_ledgers(id, from, ledgers, downloads, out),
            Body::WantKept(_) => job.kept.on_asked(from, out),
            Body::Verdict(_, verdict) => _ = job.merge(&verdict, out),
            Body::WantVerdict(id) => out.send(from, Body::Verdict(id, job.verdict.clone())),
            Body::Vote(vote) => self.answers.on_vote(from, &vote, job, out),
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
            None if key == Key::Keepers => self.answers.on_written(result.is_ok(), out),
            None if key == Key::Filled => self.readiness.on_written(result.is_ok(), out),
            None => self.overlay.roster.unsaved |= result.is_err(),
        }
    }
}

fn digests(jobs: &Jobs, answers: &Answers) -> Digests {
    Digests { catalog: jobs.catalog(), epochs: answers.digest() }
}
