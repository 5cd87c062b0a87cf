//! Threads that share the open nodes of a plan.

use super::{lock, spawn};
use crate::outlook::{Allowance, Forecast, Outlook, SHARE, Share};
use crate::{
    Archive, Code, Context, Cost, Cursor, Failure, Ledger, Plan, Solution, Standing, Step, Trie, Walk,
};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const PUBLISH_EVERY: Duration = Duration::from_millis(100);
/// A walk then makes way for another part, if one is waiting. Each turn is twice as long as the last.
const FIRST_TURN: Duration = Duration::from_millis(250);
/// Nobody needs a forecast of a shorter search.
const OUTLOOK_AFTER: Duration = Duration::from_secs(1);
const IDLE_POLL: Duration = Duration::from_millis(20);

pub struct Pool<'a> {
    archive: Option<&'a Archive>,
    parts: Vec<SharedPart>,
    queue: Mutex<VecDeque<Task>>,
    /// The queue's length, for walks to read without the lock.
    queued: AtomicUsize,
    /// Threads without a node.
    idle: AtomicUsize,
    /// Tasks that are queued or running.
    unfinished: AtomicUsize,
    work_arrived: Condvar,
    /// With when the search began, and its threads. Any thread gives it a turn.
    outlook: Mutex<Option<(Outlook, Instant, usize)>>,
    forecast: Mutex<Option<Forecast>>,
    pub share: Mutex<Share>,
}

/// Other work, for which a thread puts its walk back now and then.
pub trait Sideline: Sync {
    fn is_due(&self) -> bool;
    fn take_turn(&self) -> Result<(), Failure>;
}

struct Task {
    part: usize,
    walk: Walk,
    /// The walk's own, if it has begun and made way.
    cursor: Option<Box<dyn Cursor>>,
    turn: Duration,
}

impl Task {
    fn new(part: usize, code: Code) -> Self {
        Self { part, walk: Walk::new(code), cursor: None, turn: FIRST_TURN }
    }
}

struct SharedPart {
    ledger: Mutex<Ledger>,
    cutoff: AtomicU64,
    /// Until the root splits there is nothing to share, so idle threads run heuristics.
    at_root: AtomicBool,
}

/// Stops every thread when one fails or panics.
struct StopOthers<'a>(&'a AtomicBool);

impl Drop for StopOthers<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl<'a> Pool<'a> {
    /// It will search what the ledgers leave open.
    pub fn new(mut ledgers: Vec<Ledger>, archive: Option<&'a Archive>) -> Self {
        // What they have refused so far is open, and will simply be searched.
        ledgers.iter_mut().for_each(|ledger| drop(ledger.take_refusal()));
        let open = |(part, ledger): (usize, &Ledger)| {
            ledger.trie().frontier(&[]).into_iter().map(move |code| Task::new(part, code))
        };
        let queue: VecDeque<_> = ledgers.iter().enumerate().flat_map(open).collect();
        let part = |ledger: Ledger| SharedPart {
            cutoff: ledger.cutoff().into(),
            at_root: ledger.trie().is_blank().into(),
            ledger: Mutex::new(ledger),
        };
        let count = queue.len();
        Self {
            archive,
            parts: ledgers.into_iter().map(part).collect(),
            queue: Mutex::new(queue),
            queued: count.into(),
            idle: 0.into(),
            unfinished: count.into(),
            work_arrived: Condvar::new(),
            outlook: Mutex::default(),
            forecast: Mutex::default(),
            share: Mutex::default(),
        }
    }

    pub fn ledgers(&self) -> Vec<Ledger> {
        self.parts.iter().map(|part| lock(&part.ledger).clone()).collect()
    }

    pub fn standing(&self, plan: &dyn Plan) -> Standing {
        Standing::of(plan, &self.ledgers())
    }

    pub fn nodes(&self) -> u64 {
        self.parts.iter().map(|part| lock(&part.ledger).trie().nodes()).fold(0, u64::saturating_add)
    }

    /// One for each part.
    pub fn offer(&self, solutions: Vec<Option<Solution>>) {
        for (part, solution) in self.parts.iter().zip(solutions) {
            solution.into_iter().for_each(|solution| part.offer(&Arc::new(solution)));
        }
    }

    pub fn forecast(&self) -> Option<Forecast> {
        *lock(&self.forecast)
    }

    /// Has the search that is about to begin raise its lower bound, and forecast its end.
    pub fn keep_outlook(&self, threads: usize, seed: u64) {
        *lock(&self.outlook) = Some((Outlook::new(seed), Instant::now(), threads));
    }

    /// Returns when every part is finished, or once `stop` is set.
    pub fn search(
        &self,
        threads: usize,
        seed: u64,
        sideline: Option<&dyn Sideline>,
        stop: &AtomicBool,
    ) -> Result<(), Failure> {
        let seeds = AtomicU64::new(seed);
        thread::scope(|scope| {
            let work = || {
                let _stop = StopOthers(stop);
                self.work(&seeds, sideline, stop)
            };
            let others: Vec<_> = (1..threads).filter_map(|_| spawn(scope, work).ok()).collect();
            others.into_iter().fold(work(), |outcome, other| {
                outcome.and(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            })
        })
    }

    fn work(
        &self,
        seeds: &AtomicU64,
        sideline: Option<&dyn Sideline>,
        stop: &AtomicBool,
    ) -> Result<(), Failure> {
        let mut last: Option<(usize, Box<dyn Cursor>)> = None;
        // How long this thread's first node took.
        let mut cold_start = None;
        while let Some(mut task) = self.next_task(seeds, stop) {
            let kept = last.take().filter(|(part, _)| *part == task.part).map(|(_, cursor)| cursor);
            let fresh = || lock(&self.parts[task.part].ledger).problem().clone().cursor();
            let mut cursor = task.cursor.take().or(kept).unwrap_or_else(fresh);
            let due = || sideline.filter(|sideline| sideline.is_due());
            if !self.walk(&mut task, &mut *cursor, &mut cold_start, &|| due().is_some(), stop)? {
                let due = due();
                let turn = if due.is_some() { task.turn } else { 2 * task.turn };
                self.enqueue(Task { cursor: Some(cursor), turn, ..task });
                due.map_or(Ok(()), Sideline::take_turn)?;
                continue;
            }
            last = Some((task.part, cursor));
            if self.unfinished.fetch_sub(1, Relaxed) == 1 {
                let _queue = lock(&self.queue);
                self.work_arrived.notify_all();
            }
        }
        Ok(())
    }

    fn next_task(&self, seeds: &AtomicU64, stop: &AtomicBool) -> Option<Task> {
        self.idle.fetch_add(1, Relaxed);
        let task = loop {
            let mut queue = lock(&self.queue);
            if stop.load(Relaxed) || self.unfinished.load(Relaxed) == 0 {
                break None;
            }
            if let Some(task) = queue.pop_front() {
                self.queued.store(queue.len(), Relaxed);
                break Some(task);
            }
            drop(self.work_arrived.wait_timeout(queue, IDLE_POLL));
            self.improve(seeds.fetch_add(1, Relaxed), stop);
        };
        self.idle.fetch_sub(1, Relaxed);
        task
    }

    fn improve(&self, seed: u64, stop: &AtomicBool) {
        let waiting: Vec<&SharedPart> = self.parts.iter().filter(|part| part.at_root.load(Relaxed)).collect();
        if !waiting.is_empty() && self.queued.load(Relaxed) == 0 {
            let part = waiting[seed as usize % waiting.len()];
            let problem = lock(&part.ledger).problem().clone();
            let interrupted = || stop.load(Relaxed) || !part.at_root.load(Relaxed);
            problem.improve(seed, &mut PartContext { part, interrupted });
        }
    }

    fn enqueue(&self, task: Task) {
        let mut queue = lock(&self.queue);
        queue.push_back(task);
        self.queued.store(queue.len(), Relaxed);
        self.work_arrived.notify_one();
    }

    /// Whether another part is waiting. Only one walk of a part waits at a time, since each holds a cursor.
    fn should_make_way(&self, part: usize) -> bool {
        let queue = lock(&self.queue);
        queue.iter().any(|task| task.part != part)
            && !queue.iter().any(|task| task.part == part && task.cursor.is_some())
    }

    fn keep_fragment(&self, part: usize, cursor: &mut dyn Cursor, however_small: bool) {
        if let Some(archive) = self.archive
            && let Some(fragment) = cursor.take_fragment(however_small)
        {
            archive.keep(part, &fragment);
        }
    }

    /// Gives the outlook a turn, unless another thread is doing so.
    fn look_ahead(&self, cold_start: Duration, stop: &AtomicBool) {
        let Ok(mut guard) = self.outlook.try_lock() else { return };
        let Some((outlook, began, threads)) =
            guard.as_mut().filter(|(_, began, _)| began.elapsed() > OUTLOOK_AFTER)
        else {
            return;
        };
        let (start, stop) = (began.elapsed(), || stop.load(Relaxed));
        let each = start.mul_f64(SHARE * *threads as f64);
        let earned = Allowance { survey: each, lift: each };
        outlook.begin(self.ledgers(), earned, cold_start, start);
        while began.elapsed() < start + PUBLISH_EVERY && !stop() && outlook.step(began.elapsed(), &stop) {}
        let findings = outlook.end(began.elapsed());
        findings.solutions.iter().for_each(|(part, solution)| self.parts[*part as usize].offer(solution));
        findings.bounds.iter().for_each(|(part, trie)| self.parts[*part as usize].raise_bounds(trie));
        findings.forecast.into_iter().for_each(|forecast| lock(&self.share).advance(forecast));
        let mut forecast = lock(&self.forecast);
        *forecast = findings.forecast.or(*forecast);
    }

    /// False if the walk is not over, and makes way for another.
    fn walk(
        &self,
        task: &mut Task,
        cursor: &mut dyn Cursor,
        cold_start: &mut Option<Duration>,
        is_called_away: &dyn Fn() -> bool,
        stop: &AtomicBool,
    ) -> Result<bool, Failure> {
        let (index, walk, started) = (task.part, &mut task.walk, Instant::now());
        let part = &self.parts[index];
        let mut context = PartContext { part, interrupted: || stop.load(Relaxed) };
        let mut published = Instant::now();
        loop {
            let step = walk.step(cursor, &mut context)?;
            let cold_start = *cold_start.get_or_insert_with(|| started.elapsed());
            if part.at_root.load(Relaxed) {
                part.at_root.store(false, Relaxed);
            }
            let is_over = step != Step::Expanded || stop.load(Relaxed);
            self.keep_fragment(index, cursor, is_over);
            if is_over {
                return part.publish(&walk.progress()).map(|()| true);
            }
            if self.idle.load(Relaxed) > self.queued.load(Relaxed)
                && let Some(code) = walk.give_away()
            {
                self.unfinished.fetch_add(1, Relaxed);
                self.enqueue(Task::new(index, code));
            }
            if published.elapsed() > PUBLISH_EVERY {
                part.publish(&walk.progress())?;
                self.look_ahead(cold_start, stop);
                published = Instant::now();
                if started.elapsed() > task.turn && self.should_make_way(index) || is_called_away() {
                    self.keep_fragment(index, cursor, true);
                    return Ok(false);
                }
            }
        }
    }
}

impl SharedPart {
    fn offer(&self, solution: &Arc<Solution>) {
        let mut ledger = lock(&self.ledger);
        ledger.offer(solution);
        debug_assert!(ledger.best().cost <= solution.cost, "offered a solution with the wrong cost");
        self.cutoff.store(ledger.cutoff(), Relaxed);
    }

    /// For a trie that finishes nothing.
    fn raise_bounds(&self, trie: &Trie) {
        _ = lock(&self.ledger).merge(trie, Cost::MAX);
    }

    fn publish(&self, trie: &Trie) -> Result<(), Failure> {
        let mut ledger = lock(&self.ledger);
        // The cutoff comes from this very ledger, so the merge cannot be refused.
        let _ = ledger.merge(trie, self.cutoff.load(Relaxed));
        ledger.take_refusal().map_or(Ok(()), |(_, failure)| Err(failure))
    }
}

struct PartContext<'a, F> {
    part: &'a SharedPart,
    interrupted: F,
}

impl<F: Fn() -> bool> Context for PartContext<'_, F> {
    fn cutoff(&self) -> Cost {
        self.part.cutoff.load(Relaxed)
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(lock(&self.part.ledger).best().clone())
    }

    fn offer(&mut self, solution: Solution) {
        self.part.offer(&Arc::new(solution));
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.part.raise_bounds(&Trie::bounded(bound));
    }

    fn interrupted(&self) -> bool {
        (self.interrupted)()
    }
}
