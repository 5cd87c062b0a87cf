//! The loop that feeds the protocol its events and the time, and carries out its effects.

use crate::autopsy::Worklog;
use crate::background::Background;
use crate::callers::Callers;
use crate::chronicle::Chronicle;
use crate::clock::Moment;
use crate::library::Library;
use crate::loader::JobSettings;
use crate::looker::Looker;
use crate::memory::mebibytes;
use crate::network::Network;
use crate::proofs::Desk;
use crate::stopwatch::{Sampler, Stopwatch};
use crate::store::{Operation, Queue};
use crate::trace::{SAMPLE_EVERY, Step};
use crate::workers::Workers;
use api::Serial;
use protocol::{
    Census, Effect, Event, JobId, JobOptions, JobSample, Key, Load, NotReady, Note, Peer, PeerId, Reply,
    Report, Request, Stats, Time,
};
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval, sleep};

/// The longest that a peer takes to hand its work on, once it is told to stop.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
/// Two beats.
const PAUSE: Duration = Duration::from_secs(2);

/// What the API's thread may ask of this one.
pub enum Question {
    /// With the credential of the user who asks, unless the peer itself does.
    Request(Request, Option<Serial>, oneshot::Sender<Reply>),
    Health(oneshot::Sender<Health>),
    /// If the peer is idle, its threads free what they keep. The reply says whether there was any.
    FreeIfIdle(oneshot::Sender<Option<bool>>),
    Census(oneshot::Sender<Census>),
    JobCount(oneshot::Sender<usize>),
    Neighbours(oneshot::Sender<Vec<PeerId>>),
    IdentityGivenUp(oneshot::Sender<Option<protocol::Identity>>),
    IsForgotten(JobId, oneshot::Sender<bool>),
    Mark(JobId, oneshot::Sender<Option<protocol::Mark>>),
    /// The jobs that search the gaps in the proof of a forgotten one.
    Orphans(oneshot::Sender<Vec<JobId>>),
    Options(JobId, oneshot::Sender<Option<JobOptions>>),
    Samples {
        except: Vec<JobId>,
        caller: oneshot::Sender<Vec<(JobId, JobSample)>>,
    },
}

pub struct Health {
    pub stats: Stats,
    pub readiness: Result<(), NotReady>,
    pub connections: u64,
    pub handshakes_refused: u64,
    pub messages_dropped: u64,
    pub revoked_connections: u64,
    pub memory_shortages: u64,
}

/// What the protocol last said of [`Peer::is_in_touch`], and when. It speaks at least once a beat.
#[derive(Clone, Copy)]
pub struct Touch {
    pub is_in_touch: bool,
    at: Moment,
    /// When it started, or last stood still.
    woke: Moment,
    /// How often it has stood still.
    pub pauses: u64,
}

impl Default for Touch {
    fn default() -> Self {
        Self { is_in_touch: false, at: Moment::now(), woke: Moment::now(), pauses: 0 }
    }
}

impl Touch {
    pub fn holds(&self) -> bool {
        self.is_in_touch && self.at.elapsed() <= PAUSE
    }

    /// Whether it is out of touch, though it has had this long to find the fleet.
    pub fn is_cut_off_after(&self, time: Duration) -> bool {
        !self.is_in_touch && self.at.elapsed() <= PAUSE && self.woke.elapsed() >= time
    }

    /// Returns whether more than the time has changed.
    fn renew(&mut self, is_in_touch: bool) -> bool {
        let (at, old) = (Moment::now(), *self);
        let has_paused = old.at.elapsed() > PAUSE;
        let (woke, pauses) = (if has_paused { at } else { old.woke }, old.pauses + u64::from(has_paused));
        *self = Self { is_in_touch, at, woke, pauses };
        (is_in_touch, self.pauses) != (old.is_in_touch, old.pauses)
    }
}

pub struct Host {
    pub peer: Peer,
    pub booted: Moment,
    pub network: Arc<Network>,
    pub disk: Arc<Queue>,
    pub looker: Arc<Looker>,
    pub workers: Workers,
    pub worklog: Arc<Worklog>,
    pub desk: Arc<Desk>,
    pub library: Arc<Library>,
    pub background: Background,
    pub stopwatch: Stopwatch,
    pub sampler: Sampler,
    pub events: mpsc::Sender<Event>,
    /// Carries the id of each job that ends, to wake the clients that wait for it.
    pub endings: broadcast::Sender<String>,
    pub touch: watch::Sender<Touch>,
    pub chronicle: Chronicle,
    pub memory_shortages: u64,
    pub callers: Callers,
    pub leaving_since: Option<Instant>,
}

/// The requests that the protocol has yet to answer.
impl Host {
    /// Returns once the peer has left.
    pub async fn run(mut self, mut events: mpsc::Receiver<Event>, mut questions: mpsc::Receiver<Question>) {
        tokio::spawn(self.network.clone().report_unheeded());
        let mut samples = interval(SAMPLE_EVERY);
        samples.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut alarm, mut alarm_at) = (pin!(sleep(Duration::ZERO)), Time::ZERO);
        self.carry_out();
        while !self.has_left() {
            let due = self.next_wake();
            if std::mem::replace(&mut alarm_at, due) != due || alarm.is_elapsed() {
                alarm.as_mut().reset((Instant::now() + due.saturating_sub(self.now())).into());
            }
            tokio::select! {
                Some(event) = events.recv() => self.handle(event),
                Some(question) = questions.recv() => self.answer(question),
                () = &mut alarm => self.peer.tick(self.booted.elapsed()),
                _ = samples.tick(), if self.stopwatch.0.is_some() => self.sample(),
            }
            self.touch.send_if_modified(|touch| touch.renew(self.peer.is_in_touch()));
            self.library.memory().allow_for_a_fleet(self.peer.is_one_thread_of_a_fleet());
            self.carry_out();
            self.chronicle.look(&self.peer, self.booted.elapsed());
        }
        self.sample();
        self.network.close(Duration::from_millis(500)).await;
    }

    fn now(&self) -> Time {
        self.booted.elapsed()
    }

    fn next_wake(&self) -> Time {
        let longest =
            if self.leaving_since.is_some() { Duration::from_millis(20) } else { Duration::from_secs(60) };
        self.peer.next_tick().min(self.now() + longest)
    }

    fn has_left(&self) -> bool {
        let is_done = || self.peer.has_left() && self.disk.is_empty();
        self.leaving_since.is_some_and(|since| is_done() || since.elapsed() > LEAVE_WITHIN)
    }

    fn handle(&mut self, mut event: Event) {
        match &mut event {
            Event::Report(id, Report::Ended(_)) => self.workers.threads.ended(*id),
            Event::ShortOfMemory { requests, cursors } => {
                self.memory_shortages += 1;
                *cursors = self.workers.threads.free_cursors();
                *requests = requests.saturating_add(mebibytes(self.library.let_go()));
            }
            Event::Written(id, _) => self.sampler.on_written(*id),
            Event::Joined(job, _) => drop(self.sampler.joins.remove(job)),
            Event::Leave => self.leaving_since = Some(Instant::now()),
            _ => {}
        }
        self.peer.handle(self.now(), event);
        self.network.revocations.has_jobs.fetch_or(self.peer.has_jobs(), Ordering::Relaxed);
    }

    fn answer(&mut self, question: Question) {
        match question {
            Question::Request(request, credential, caller) => {
                if let Some(id) = self.callers.admit(&request, credential, caller) {
                    self.handle(Event::Request(id, request));
                }
            }
            Question::FreeIfIdle(caller) => {
                let await_idle = self.peer.is_idle().then(|| self.workers.threads.await_idle());
                tokio::task::spawn_blocking(move || caller.send(await_idle.map(|wait| wait())));
            }
            Question::Census(caller) => drop(caller.send(self.peer.census())),
            Question::JobCount(caller) => drop(caller.send(self.peer.job_count())),
            Question::Neighbours(caller) => drop(caller.send(self.peer.neighbours())),
            Question::IdentityGivenUp(caller) => _ = caller.send(self.peer.identity_given_up()),
            Question::IsForgotten(job, caller) => drop(caller.send(self.peer.is_forgotten(job))),
            Question::Mark(job, caller) => _ = caller.send(self.peer.mark(job)),
            Question::Orphans(caller) => {
                let is_orphan = |settings: &str| {
                    JobSettings::parent(settings).is_some_and(|job| self.peer.is_forgotten(job))
                };
                let orphans = self.peer.settings().filter(|(_, settings)| is_orphan(settings));
                drop(caller.send(orphans.map(|(job, _)| job).collect()));
            }
            Question::Options(job, caller) => drop(caller.send(self.peer.options(job))),
            Question::Samples { except, caller } => drop(caller.send(self.peer.samples(&except))),
            Question::Health(caller) => {
                let counters = &self.network.counters;
                let _ = caller.send(Health {
                    stats: self.stats(),
                    readiness: self.peer.readiness(),
                    connections: counters.connections.load(Ordering::Relaxed),
                    handshakes_refused: counters.handshakes_refused.load(Ordering::Relaxed),
                    revoked_connections: self.network.admission.revoked_connections.load(Ordering::Relaxed),
                    memory_shortages: self.memory_shortages,
                    messages_dropped: counters.messages_dropped.load(Ordering::Relaxed),
                });
            }
        }
    }

    fn stats(&self) -> Stats {
        let (mut stats, saved) = (self.peer.stats(self.now()), &self.network.counters.bytes_saved);
        for sent in [&mut stats.bytes_sent, &mut stats.bytes_sent_across_sites] {
            *sent = sent.saturating_sub(saved.load(Ordering::Relaxed));
        }
        stats
    }

    fn sample(&self) {
        self.stopwatch.mark(|| self.sampler.sample(self.stats()));
    }

    fn carry_out(&mut self) {
        let mut effects = VecDeque::from(self.peer.take_effects());
        while let Some(effect) = effects.pop_front() {
            if let Some(event) = self.perform(effect) {
                self.handle(event);
                effects.extend(self.peer.take_effects());
            }
        }
    }

    /// Returns the effect's answer, if it has one at once.
    fn perform(&mut self, effect: Effect) -> Option<Event> {
        match effect {
            // A record that is written now could not be told from one that the revoked machine has spoilt.
            Effect::Write(id, key, _) if key.job().is_some() && self.network.admission.is_being_judged() => {
                return Some(Event::Written(id, Err("this peer has missed a machine's revocation".into())));
            }
            Effect::Write(id, key, value) => {
                self.sampler.on_write(&self.stopwatch, id, key);
                return self.use_disk(key, Operation::Write(id, value));
            }
            Effect::Read(key) => return self.use_disk(key, Operation::Read),
            Effect::Join(join) => {
                self.sampler.joins.insert(join.job, self.stopwatch.begin(Step::Store, join.job));
                return self.use_disk(Key::File(join.job), Operation::Join(join));
            }
            Effect::Cut(cut) => {
                let events = self.events.clone();
                tokio::task::spawn_blocking(move || drop(events.blocking_send(Event::Cut(cut.run()))));
            }
            Effect::Look(expected) => {
                let (looker, events) = (self.looker.clone(), self.events.clone());
                tokio::task::spawn_blocking(move || {
                    drop(events.blocking_send(Event::Looked(looker.look(&expected))))
                });
            }
            Effect::ReadBack(expected) => {
                let (looker, events) = (self.looker.clone(), self.events.clone());
                tokio::task::spawn_blocking(move || {
                    drop(events.blocking_send(Event::ReadBack(looker.read_back(&expected))))
                });
            }
            Effect::Bequeath { job, heir } => {
                self.looker.on_deleted(Key::File(job));
                return self.use_disk(Key::File(job), Operation::Bequeath(heir));
            }
            Effect::Delete(key) => {
                self.looker.on_deleted(key);
                return self.use_disk(key, Operation::Delete);
            }
            Effect::DiscardProof(job) => {
                self.desk.discard(job);
            }
            Effect::Send { to, lane, topic, is_abroad, message } => {
                let message = if is_abroad { self.network.compress(message) } else { message };
                self.network.send_on(topic, to, lane, message)
            }
            Effect::Reply(id, reply) => self.callers.reply(id, reply),
            Effect::Authorize(id) => {
                let revoked = self.callers.credential(id)?.and_then(|it| self.network.revocations.holder(it));
                return Some(Event::Authorized(id, revoked.is_none()));
            }
            Effect::Start(id, task) => self.workers.start(id, task),
            Effect::Order(id, order) => self.workers.threads.order(id, order),
            Effect::Load(load) => self.start_load(load),
            Effect::Free(unused) => drop(tokio::task::spawn_blocking(move || drop(unused))),
            Effect::Measure => self.measure(),
            Effect::Note(note) => self.note(note),
        }
        None
    }

    fn use_disk(&self, key: Key, operation: Operation) -> Option<Event> {
        self.disk.set_stuck(self.peer.is_disk_stuck());
        self.disk.push(key, operation)
    }

    fn measure(&mut self) {
        let (await_idle, events) = (self.workers.threads.await_idle(), self.events.clone());
        let memory = self.library.memory().clone();
        tokio::task::spawn_blocking(move || {
            await_idle();
            let _ = events.blocking_send(Event::Measured(memory.held_beyond_an_idle_peer()));
        });
    }

    fn start_load(&self, load: Load) {
        let (background, library, events) =
            (self.background.clone(), self.library.clone(), self.events.clone());
        let (load, worklog) = (Arc::new(load), self.worklog.clone());
        let lap = self.stopwatch.begin(Step::Load, load.assignment().job);
        tokio::spawn(async move {
            let running = load.clone();
            let done =
                background.run(move || worklog.during(running.assignment(), || running.run(&*library))).await;
            drop(lap);
            let _ = events.send(Event::Loaded(done.unwrap_or_else(|failure| load.failed(failure)))).await;
        });
    }

    fn note(&self, note: Note) {
        if let Some(trace) = &self.stopwatch.0 {
            trace.record(&note);
        }
        match note {
            Note::Ended { job, status } => {
                tracing::info!(job, ?status, "job ended");
                let _ = self.endings.send(job);
            }
            Note::Rescued { job, subtrees, holders, .. } => {
                tracing::info!(job, subtrees, ?holders, "rescued work")
            }
            Note::Keepers { epoch, recoveries, keepers, silent } => {
                tracing::info!(epoch, recoveries, ?keepers, ?silent, "keepers changed")
            }
            Note::TrustedDisks { epoch, restarted, unheard } => {
                let restarted: Vec<_> = restarted.iter().map(|keeper| keeper.peer).collect();
                tracing::info!(
                    epoch,
                    ?restarted,
                    unheard = unheard.len(),
                    "took over from the disks of keepers that had restarted"
                )
            }
            Note::Trouble { job, message } => tracing::error!(job, "{message}"),
            note => tracing::debug!(?note),
        }
    }
}
