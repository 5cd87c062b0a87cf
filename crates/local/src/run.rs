//! Hosts a lone peer. It has no thread of its own: a worker that reports takes the lock and runs the protocol, and so has
//! its next task without waiting for anyone. The caller's thread keeps the time.

use crate::options::Options;
use crate::{Checkpoint, Orders, Threads};
use protocol::{
    Digest, Effect, Event, Found, JobView, Line, Lone, Order, ProofPiece, Report, Time, WorkerId,
};
use search::{Archive, Failure, Instance, Ledger, NO_THREAD, Plan, catching};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const WATCH_EVERY: Duration = Duration::from_millis(50);
const WATCH_PAUSE_EVERY: Duration = Duration::from_millis(3);

/// One solve. Dropping it stops its workers, and does not wait for them.
pub struct Run {
    pub(crate) instance: Arc<dyn Instance>,
    pub(crate) threads: usize,
    host: Arc<Host>,
}

struct Host {
    started: Instant,
    state: Mutex<State>,
    is_over: Condvar,
}

struct State {
    lone: Lone,
    threads: Threads,
    archive: Option<Archive>,
    /// The plan that the archive's fragments prove.
    archived: Option<Digest>,
    /// Of the protocol itself, on a worker's thread, or the lack of any thread.
    panic: Option<Failure>,
}

impl Run {
    /// It is at work at once. With a gap it proves no optimum, and with an archive it makes a certificate too.
    pub fn new(
        instance: Arc<dyn Instance>,
        &Options { threads, seed, .. }: &Options,
        gap_ppm: Option<u32>,
        archive: Option<Archive>,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Self, Failure> {
        let (threads, saved) = (threads.max(1), checkpoint.as_ref().map(|saved| &saved.job[..]));
        let lone = Lone::new(instance.clone(), threads, seed, gap_ppm, saved)?;
        if let Some((archive, saved)) = archive.as_ref().zip(checkpoint) {
            archive.restore(saved.proof);
        }
        let state = State { archived: lone.plan(), lone, threads: Threads::default(), archive, panic: None };
        let host = Arc::new(Host { started: Instant::now(), state: state.into(), is_over: Condvar::new() });
        host.carry_out(&mut host.lock());
        Ok(Self { instance, threads, host })
    }

    /// It is shown and saved from now on, wherever it beats what this run finds.
    pub fn offer(&self, found: &Found) {
        self.host.lock().lone.offer(found);
    }

    /// Returns once the job has ended, or `is_wanted` has said no. That is asked about 20 times a second. The workers then
    /// have some `patience` to find a first solution, and to report what they have done.
    pub fn finish(&self, patience: Duration, mut is_wanted: impl FnMut() -> bool) -> Result<(), Failure> {
        while !self.wait() && is_wanted() {}
        let since = Instant::now();
        while !self.has_solution() && since.elapsed() < patience && !self.wait() {}
        self.host.leave();
        // A search reports at once. Whoever takes longer is in a long pass of presolve, and has nothing to tell.
        let patience = patience.min(since.elapsed() + patience / 3);
        while !self.wait() && since.elapsed() < patience {}
        self.host.lock().failure()
    }

    /// Works on so many threads for as long as it `is_wanted`, and then pauses with nothing lost, which takes as long as
    /// the workers' present steps do. If it is `interrupted` it does not wait for those.
    pub fn work(
        &self,
        threads: usize,
        mut is_wanted: impl FnMut() -> bool,
        interrupted: &dyn Fn() -> bool,
    ) -> Result<(), Failure> {
        self.host.grant(threads);
        while !self.wait() && !interrupted() && is_wanted() {}
        self.host.grant(0);
        self.await_pause(interrupted);
        let mut state = self.host.lock();
        if state.threads.is_idle() {
            state.threads = Threads::default();
        }
        state.failure()
    }

    /// It goes on with so many threads. With none it pauses at the end of its workers' present steps, with nothing lost.
    pub fn grant(&self, threads: usize) {
        self.host.grant(threads);
    }

    /// For a run that has been granted no threads.
    pub fn await_pause(&self, is_enough: &dyn Fn() -> bool) {
        while !self.host.lock().threads.is_idle() && !is_enough() && !self.wait_for(WATCH_PAUSE_EVERY) {}
    }

    /// The same as [`Run::finish`], but it waits for no solution, and for as long as its workers take to stop.
    pub(crate) fn finish_or_stop(&self, is_wanted: &dyn Fn() -> bool) -> Result<(), Failure> {
        while !self.wait() && is_wanted() {}
        self.host.leave();
        self.finish(Duration::MAX, || false)
    }

    /// Keeps the time for a moment. Returns whether the run is over.
    pub fn wait(&self) -> bool {
        self.wait_for(WATCH_EVERY)
    }

    pub fn wait_for(&self, moment: Duration) -> bool {
        let (host, mut state) = (&self.host, self.host.lock());
        let until = host.started.elapsed() + moment;
        while !state.is_over() && host.started.elapsed() < until {
            let rest = until.min(state.lone.next_tick()).saturating_sub(host.started.elapsed());
            state = host.is_over.wait_timeout(state, rest).unwrap_or_else(PoisonError::into_inner).0;
            if !state.is_over() {
                state.lone.tick(host.started.elapsed());
                host.carry_out(&mut state);
            }
        }
        state.is_over()
    }

    pub fn has_solution(&self) -> bool {
        self.host.lock().lone.has_solution()
    }

    /// A job that was stopped from outside is still `Running`.
    pub fn view(&self) -> JobView {
        self.host.lock().lone.view()
    }

    pub fn found(&self) -> Found {
        self.host.lock().lone.found()
    }

    /// Names the draft or the plan that a checkpoint would hold.
    pub fn progress(&self) -> Option<Digest> {
        self.host.lock().lone.progress()
    }

    /// May be called at any moment.
    pub fn checkpoint(&self) -> Checkpoint {
        let mut state = self.host.lock();
        let (proof, encode) = (state.archive().map(Archive::contents), state.lone.checkpoint());
        drop(state);
        Checkpoint { job: encode(), proof: proof.unwrap_or_default(), unchecked_bound: 0 }
    }

    pub(crate) fn archive(&self) -> Option<Archive> {
        self.host.lock().archive().cloned()
    }

    pub(crate) fn ledgers(&self) -> Option<(Arc<dyn Plan>, Vec<Ledger>)> {
        self.host.lock().lone.ledgers()
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.host.leave();
    }
}

impl State {
    fn failure(&self) -> Result<(), Failure> {
        self.panic.as_ref().or(self.lone.failure()).cloned().map_or(Ok(()), Err)
    }

    fn is_over(&self) -> bool {
        self.panic.is_some() || self.lone.is_over()
    }

    /// It holds only the fragments of the present plan. What it held before the first is of that one.
    fn archive(&mut self) -> Option<&Archive> {
        let (archive, plan) = (self.archive.as_ref()?, self.lone.plan());
        if std::mem::replace(&mut self.archived, plan).is_some_and(|old| Some(old) != plan) {
            archive.begin_again();
        }
        Some(archive)
    }
}

impl Host {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn grant(self: &Arc<Self>, threads: usize) {
        let mut state = self.lock();
        if !state.is_over() {
            state.lone.grant(self.started.elapsed(), threads);
            self.carry_out(&mut state);
        }
    }

    fn leave(self: &Arc<Self>) {
        self.handle(&mut self.lock(), Event::Leave);
    }

    fn handle(self: &Arc<Self>, state: &mut State, event: Event) {
        if let Err(panic) = catching(|| state.lone.handle(self.started.elapsed(), event)) {
            state.panic.get_or_insert(panic);
        }
        self.carry_out(state);
        if state.is_over() {
            self.is_over.notify_one();
        }
    }

    fn carry_out(self: &Arc<Self>, state: &mut State) {
        for effect in state.lone.take_effects() {
            match effect {
                Effect::Start(id, task) => {
                    let host = self.clone();
                    let work = move |_, worker: &mut protocol::Worker, task, orders| {
                        worker.run(task, &LockingLine { id, orders, host }, || ())
                    };
                    state.threads.start(id, task, work);
                }
                Effect::Order(id, order) => state.threads.order(id, order),
                _ => {}
            }
        }
        if state.threads.is_stuck() {
            state.panic.get_or_insert(Failure(NO_THREAD.into()));
        }
    }
}

struct LockingLine {
    id: WorkerId,
    orders: Orders,
    host: Arc<Host>,
}

impl Line for LockingLine {
    fn now(&self) -> Time {
        self.host.started.elapsed()
    }

    fn order(&self) -> Option<Order> {
        self.orders.next()
    }

    fn report(&self, report: Report) {
        let mut state = self.host.lock();
        if matches!(report, Report::Ended(_)) {
            state.threads.ended(self.id);
        }
        self.host.handle(&mut state, Event::Report(self.id, report));
    }

    /// Its solution has been reported already, so the ledgers hold one as good (rule 2).
    fn keep(&self, piece: ProofPiece) {
        let mut state = self.host.lock();
        if let Some((part, _, fragment)) = piece.fragment.filter(|_| state.lone.plan() == Some(piece.plan)) {
            state.archive().map(|archive| archive.keep(part as usize, &fragment));
        }
    }
}
