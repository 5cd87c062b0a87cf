//! Solves an instance on this machine's threads, with the same walks and ledgers as a fleet.

mod checkpoint;
mod contest;
mod pool;
mod presolving;
mod proving;

pub use checkpoint::Checkpoint;
pub(crate) use presolving::presolve;
pub use proving::{certify, fill_gaps, search_gaps};

use crate::outlook::{Forecast, Share};
use crate::{Archive, Context, Cost, Failure, Instance, Ledger, Plan, Presolved, Solution};
use contest::Contest;
use pool::Pool;
use presolving::Latest;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

/// Solvers recurse, and so does everything that walks a trie.
pub const WORKER_STACK_BYTES: usize = 64 << 20;

const WATCH_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct Options {
    pub threads: usize,
    pub seed: u64,
    pub time_limit: Option<Duration>,
}

impl Default for Options {
    fn default() -> Self {
        Self { threads: 1, seed: 0, time_limit: None }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub best: Option<Cost>,
    pub lower_bound: Cost,
    pub nodes: u64,
    pub forecast: Option<Forecast>,
    pub share: Share,
}

#[derive(Clone, Debug)]
pub enum Outcome {
    Optimal { best: Solution, nodes: u64 },
    Infeasible,
    Stopped { best: Solution, lower_bound: Cost, nodes: u64 },
}

/// Searches until the optimum is proved, the time is up or `watch` returns false.
/// `watch` is called on this thread, about 20 times a second.
pub fn solve(
    instance: &dyn Instance,
    options: &Options,
    watch: impl FnMut(Progress) -> bool,
) -> Result<Outcome, Failure> {
    Run::new(instance, None).finish(options, watch).map(|(outcome, _)| outcome)
}

pub(crate) fn panicked() -> Failure {
    Failure("the solver panicked".into())
}

/// One solve, which can be [saved](Run::checkpoint) as it goes and [continued](Run::restore) by another process.
pub struct Run<'a> {
    instance: &'a dyn Instance,
    /// The caller wants no more.
    halted: AtomicBool,
    /// Ends the current pool's threads. A pool sets it too, when it is done.
    stop: AtomicBool,
    early: Mutex<Early>,
    /// Until there is a plan to search.
    presolved: Mutex<Latest>,
    archive: Option<&'a Archive>,
    gap_ppm: u32,
    searching: Mutex<Option<Arc<Searching<'a>>>>,
}

struct Searching<'a> {
    plan: Arc<dyn Plan>,
    /// `None` if presolve was cut short. Such a plan is valid, but only a draft.
    bytes: Option<Vec<u8>>,
    pool: Pool<'a>,
}

/// What presolve, or an earlier process, has said of the whole instance.
#[derive(Clone, Default)]
struct Early {
    best: Option<Arc<Solution>>,
    bound: Cost,
}

impl<'a> Run<'a> {
    /// With an archive, it makes a certificate too.
    pub fn new(instance: &'a dyn Instance, archive: Option<&'a Archive>) -> Self {
        Self {
            instance,
            halted: AtomicBool::new(false),
            stop: AtomicBool::new(false),
            early: Mutex::default(),
            presolved: Mutex::default(),
            archive,
            gap_ppm: 0,
            searching: Mutex::default(),
        }
    }

    /// Has a new run prune whatever could not improve its best solution by so many millionths. It then proves no optimum.
    pub fn within_gap(self, gap_ppm: u32) -> Self {
        Self { gap_ppm, ..self }
    }

    fn new_ledgers(&self, plan: &dyn Plan) -> Vec<Ledger> {
        Ledger::of_parts(plan, self.gap_ppm, self.instance.offset())
    }

    /// Like [`solve`]. If the outcome is a proof and the archive holds all of it, a certificate's preamble comes too.
    pub fn finish(
        &self,
        options: &Options,
        mut watch: impl FnMut(Progress) -> bool,
    ) -> Result<(Outcome, Option<Vec<u8>>), Failure> {
        let started = Instant::now();
        let work = || {
            let outcome = self.solve(options)?;
            self.preamble(&outcome, options.threads).map(|preamble| (outcome, preamble))
        };
        thread::scope(|scope| {
            let (sender, receiver) = channel();
            let solver = spawn(scope, move || sender.send(work()))?;
            loop {
                match receiver.recv_timeout(WATCH_EVERY) {
                    Ok(outcome) => return outcome,
                    Err(RecvTimeoutError::Disconnected) => {
                        // A panic that is not collected here would be raised again by the scope.
                        let _panic = solver.join();
                        return Err(panicked());
                    }
                    Err(RecvTimeoutError::Timeout) => {}
                }
                let is_wanted = watch(self.progress()) && !self.interrupted();
                if !is_wanted || options.time_limit.is_some_and(|limit| started.elapsed() >= limit) {
                    self.halted.store(true, Ordering::Relaxed);
                    self.stop.store(true, Ordering::Relaxed);
                }
            }
        })
    }

    /// `None` if it was stopped with a solution in hand. The last draft then stands, since a large plan takes seconds.
    fn presolve(&self, threads: usize, seed: u64) -> Result<Option<Presolved>, Failure> {
        presolve(&mut *self.instance.presolver(seed), threads, &mut &*self, &self.presolved)
    }

    fn searching(&self) -> Option<Arc<Searching<'a>>> {
        lock(&self.searching).clone()
    }

    /// Drops the search of any other plan, but not its solution or its bound.
    fn adopt(&self, bytes: Vec<u8>, is_whole: bool) -> Result<Arc<Searching<'a>>, Failure> {
        let plan = self.instance.open(&bytes)?;
        let pool = Pool::new(self.new_ledgers(&*plan), self.archive);
        *lock(&pool.share) = self.progress().share.for_next_plan();
        self.searching().inspect(|old| self.take_up(old));
        (&mut &*self).raise_bound(self.progress().lower_bound);
        match &mut *lock(&self.presolved) {
            latest if is_whole => *latest = Latest::default(),
            latest if !latest.is_within_round() => *latest = Latest::of_draft(bytes.clone()),
            _ => {}
        }
        let new = Arc::new(Searching { plan, bytes: is_whole.then_some(bytes), pool });
        self.hand_down(&new);
        let mut searching = lock(&self.searching);
        // What an archive holds before the first plan is of that plan.
        self.archive.filter(|_| searching.is_some()).inspect(|archive| archive.begin_again());
        Ok(searching.insert(new).clone())
    }

    /// Gives the search the best whole solution, if that is cheaper than its own.
    fn hand_down(&self, Searching { plan, pool, .. }: &Searching) {
        if let Some(best) = self.best().filter(|best| best.cost < pool.standing(&**plan).upper_bound) {
            pool.offer(plan.project(&best.bytes));
        }
    }

    /// The other way round.
    fn take_up(&self, Searching { plan, pool, .. }: &Searching) {
        if pool.standing(&**plan).upper_bound < self.cutoff()
            && let Ok(best) = crate::ledger::assemble(self.instance, &**plan, &pool.ledgers())
        {
            (&mut &*self).offer(best);
        }
    }

    /// Searches one plan after another, and returns the last.
    fn search(
        &self,
        mut searching: Arc<Searching<'a>>,
        options: &Options,
    ) -> Result<Arc<Searching<'a>>, Failure> {
        let threads = options.threads.max(1);
        loop {
            let (pool, contest) = (&searching.pool, Contest::new(self, &searching, threads, options.seed));
            pool.keep_outlook(threads, options.seed);
            pool.search(threads, options.seed, contest.as_ref().map(|contest| contest as _), &self.stop)?;
            let is_finished = pool.ledgers().iter().all(|ledger| ledger.trie().is_finished());
            let Some(winner) = contest.and_then(Contest::into_winner).filter(|_| !is_finished) else {
                return Ok(searching);
            };
            searching = self.adopt(winner, true)?;
            self.stop.store(self.interrupted(), Ordering::Relaxed);
        }
    }

    fn solve(&self, options: &Options) -> Result<Outcome, Failure> {
        let first = match self.searching() {
            Some(restored) => restored,
            None => match self.presolve(options.threads.max(1), options.seed)? {
                Some(Presolved::Plan(bytes)) => self.adopt(bytes, !self.interrupted())?,
                Some(Presolved::Infeasible) => return Ok(Outcome::Infeasible),
                None => {
                    let best = self.best_so_far().ok_or_else(|| Failure("presolve paused unasked".into()))?;
                    return Ok(Outcome::Stopped { best, lower_bound: self.progress().lower_bound, nodes: 0 });
                }
            },
        };
        let Searching { plan, pool, .. } = &*self.search(first, options)?;
        let ledgers = pool.ledgers();
        let found = crate::ledger::assemble(self.instance, &**plan, &ledgers)?;
        let Progress { lower_bound, nodes, .. } = self.progress();
        let early = lock(&self.early).best.clone().filter(|early| early.cost < found.cost);
        if !ledgers.iter().all(Ledger::is_proved) {
            let best = early.map_or(found, Arc::unwrap_or_clone);
            return Ok(Outcome::Stopped { lower_bound: lower_bound.min(best.cost), best, nodes });
        }
        match early {
            Some(early) => {
                Err(Failure(format!("proved {} but saw a solution of {}", found.cost, early.cost)))
            }
            None => Ok(Outcome::Optimal { best: found, nodes: nodes.max(1) }),
        }
    }

    /// The best whole solution so far. It copies the ledgers, so it is dearer than [`progress`](Self::progress).
    pub fn best_so_far(&self) -> Option<Solution> {
        let assemble = |Searching { plan, pool, .. }: &Searching| {
            crate::ledger::assemble(self.instance, &**plan, &pool.ledgers()).ok()
        };
        let early = lock(&self.early).best.as_deref().cloned();
        self.searching().as_deref().and_then(assemble).into_iter().chain(early).min_by_key(|best| best.cost)
    }

    pub fn progress(&self) -> Progress {
        let searching = self.searching();
        let standing = searching.as_ref().map(|searching| searching.pool.standing(&*searching.plan));
        let early = lock(&self.early);
        let costs =
            [early.best.as_ref().map(|best| best.cost), standing.map(|standing| standing.upper_bound)];
        let best = costs.into_iter().flatten().min();
        let standing = standing.unwrap_or_default();
        Progress {
            best,
            lower_bound: standing.lower_bound.max(early.bound).min(best.unwrap_or(Cost::MAX)),
            nodes: standing.nodes,
            share: searching.as_ref().map(|searching| *lock(&searching.pool.share)).unwrap_or_default(),
            forecast: searching.and_then(|searching| searching.pool.forecast()),
        }
    }
}

impl Context for &Run<'_> {
    fn cutoff(&self) -> Cost {
        self.best().map_or(Cost::MAX, |best| best.cost)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        lock(&self.early).best.clone()
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.cutoff() && self.instance.cost_of(&solution.bytes) == Some(solution.cost) {
            lock(&self.early).best = Some(Arc::new(solution));
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        let mut early = lock(&self.early);
        early.bound = early.bound.max(bound);
    }

    fn interrupted(&self) -> bool {
        self.halted.load(Ordering::Relaxed)
    }

    fn wants_pause(&self) -> bool {
        self.interrupted() && self.best().is_some()
    }
}

/// A panic reaches the caller through the thread's scope, so poisoning need not report it again.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    body: impl FnOnce() -> T + Send + 'scope,
) -> Result<thread::ScopedJoinHandle<'scope, T>, Failure> {
    let builder = thread::Builder::new().name("search".into()).stack_size(WORKER_STACK_BYTES);
    builder.spawn_scoped(scope, body).map_err(|error| Failure(format!("cannot start a thread: {error}")))
}
