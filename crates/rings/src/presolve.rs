//! Runs the root on threads of its own, while the engine's thread passes its findings on.

use crate::abroad::Abroad;
use crate::blueprint::Counts;
use crate::findings::Shared;
use crate::layout::Layout;
use crate::lp::{Lp, Program, Saved};
use crate::root::Root;
use crate::{Stop, blueprint};
use search::{Context, DraftTimer, Failure, Presolved, Slice, WORKER_STACK_BYTES};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(3);
/// More do not speed its steps up.
const MOST_LP_THREADS: usize = 12;

pub struct Presolver {
    program: Arc<Program>,
    root: Root,
    shared: Shared,
    abroad: Abroad,
    timer: DraftTimer,
    /// A pause cuts a round of steps or a window short. If none has fitted between two pauses, the next waits so long.
    patience: Duration,
}

impl Presolver {
    pub fn new(program: Arc<Program>, first: Layout, seed: u64) -> Self {
        let root = Root::new(&program, Saved { lp: Lp::new(&program), basis: None }, 0);
        Self {
            shared: Shared::new(&program, first, seed),
            program,
            root,
            abroad: Abroad::default(),
            timer: DraftTimer::default(),
            patience: Duration::ZERO,
        }
    }

    /// Gives the engine what it lacks, and takes its plan if that is better.
    pub fn exchange(&self, context: &mut dyn Context) {
        exchange(&self.program, &self.shared, context);
    }

    fn progress(&self) -> (u32, u64) {
        (self.root.rounds, self.root.owed.min(self.shared.lock().window_work))
    }

    /// Returns whether the root has ended.
    fn work(&mut self, threads: usize, context: &mut dyn Context) -> Result<bool, Failure> {
        let Self { program, root, shared, abroad, .. } = self;
        let (program, shared, started) = (&**program, &*shared, Instant::now());
        let lp_threads = threads.div_ceil(2).min(MOST_LP_THREADS);
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(lp_threads).stack_size(WORKER_STACK_BYTES).build();
        let pool = pool.map_err(Failure::of_thread)?;
        let (is_due, is_stopped, (done, ending)) =
            (AtomicBool::new(false), AtomicBool::new(false), channel());
        let stop = || is_stopped.load(Relaxed);
        let windows = || {
            while !stop() {
                if shared.improve(program, &stop).is_none() {
                    std::thread::sleep(POLL);
                }
            }
        };
        std::thread::scope(|scope| {
            // Those that the machine refuses are done without.
            let spawn = |_| {
                std::thread::Builder::new().stack_size(WORKER_STACK_BYTES).spawn_scoped(scope, windows).ok()
            };
            let helpers = Vec::from_iter((lp_threads..threads).map_while(spawn));
            pool.in_place_scope(|scope| {
                let (is_alone, is_due) = (helpers.is_empty(), &is_due);
                scope.spawn(move |_| _ = done.send(advance(program, root, shared, is_alone, is_due, &stop)));
                loop {
                    let is_pausing = context.wants_pause() || *context.threads().start() > threads;
                    is_due.store(is_pausing || started.elapsed() > self.timer.left(false), Relaxed);
                    is_stopped.fetch_or(
                        context.interrupted() || is_pausing && started.elapsed() >= self.patience,
                        Relaxed,
                    );
                    let news = ending.recv_timeout(POLL);
                    abroad.tend(program, shared, context);
                    exchange(program, shared, context);
                    if news != Err(RecvTimeoutError::Timeout) {
                        is_stopped.store(true, Relaxed);
                        return Ok(news == Ok(true));
                    }
                }
            })
        })
    }
}

/// Returns whether the root has ended. If it `is_alone`, it sees that windows get as much work as the LP.
fn advance(
    program: &Program,
    root: &mut Root,
    shared: &Shared,
    is_alone: bool,
    is_due: &AtomicBool,
    stop: Stop,
) -> bool {
    while !stop() && !is_due.load(Relaxed) {
        let (best, window_work) = {
            let findings = shared.lock();
            (findings.best.cost, findings.window_work)
        };
        let has_stalled = root.has_stalled(best);
        if shared.is_proved() || has_stalled && shared.is_exhausted() {
            return true;
        } else if has_stalled || is_alone && window_work < root.owed && !shared.is_exhausted() {
            shared.improve(program, stop);
        } else {
            let work = root.round(program, shared, stop);
            root.owed = if shared.is_exhausted() { window_work } else { root.owed + work };
        }
    }
    false
}

fn exchange(program: &Program, shared: &Shared, context: &mut dyn Context) {
    let (best, bound) = {
        let findings = shared.lock();
        (findings.best.clone(), findings.bound)
    };
    match context.best() {
        Some(held) if held.cost == best.cost => {}
        Some(held) if held.cost < best.cost => {
            program.decode(&held.bytes).into_iter().for_each(|layout| shared.offer(layout))
        }
        _ => context.offer(program.expanded(&best).solution()),
    }
    context.raise_bound(bound);
}

impl search::Presolver for Presolver {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        self.exchange(context);
        let (began, before) = (Instant::now(), self.progress());
        let has_ended = self.work(threads.max(*context.threads().start()), context)?;
        self.timer.add(began.elapsed());
        // The simplex method goes on where it was.
        if self.progress() == before && !self.root.is_exact {
            self.patience = self.patience.max(2 * began.elapsed());
        }
        self.exchange(context);
        let is_done = has_ended || context.interrupted() && !context.wants_pause();
        if !is_done && !self.timer.is_due(context.wants_pause()) {
            return Ok(Slice::Paused);
        }
        // A draft's bytes are never those of a plan.
        let rounds = if has_ended { u32::MAX } else { self.root.rounds };
        let (history, is_ripe) = (self.root.history.clone(), self.root.is_ripe);
        let counts = Counts { rounds, history, is_ripe, fruitless: self.shared.lock().errands.fruitless };
        let bytes = blueprint::encode(&self.program, &self.shared.lock().best, &self.root.peak.1, &counts)?;
        self.timer.on_draft(&bytes);
        Ok(if is_done { Slice::Done(Presolved::Plan(bytes)) } else { Slice::Draft(bytes) })
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let (best, lp, Counts { rounds, history, is_ripe, fruitless }) =
            blueprint::decode(&self.program, draft)?;
        self.shared.offer(best);
        let mut other = Root::new(&self.program, lp, rounds.min(u32::from(u16::MAX)));
        if other.peak.0 > self.root.peak.0 {
            other.resume(history, is_ripe);
            let mut findings = self.shared.lock();
            (findings.bound, findings.errands.fruitless) = (other.peak.0, fruitless);
            self.root = other;
        }
        Ok(())
    }
}
