//! Threads that share the open nodes of a plan.

use super::{lock, spawn};
use crate::{Archive, Code, Context, Cost, Cursor, Failure, Ledger, Solution, Standing, Step, Trie, Walk};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const PUBLISH_EVERY: Duration = Duration::from_millis(100);
const IDLE_POLL: Duration = Duration::from_millis(20);

pub struct Pool<'a> {
    archive: Option<&'a Archive>,
    fixed_cost: Cost,
    parts: Vec<Part>,
    queue: Mutex<VecDeque<(usize, Code)>>,
    /// The queue's length, for walks to read without the lock.
    queued: AtomicUsize,
    /// Threads without a node.
    hungry: AtomicUsize,
    /// Tasks that are queued or running.
    unfinished: AtomicUsize,
    work_arrived: Condvar,
}

struct Part {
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
    pub fn new(fixed_cost: Cost, ledgers: Vec<Ledger>, archive: Option<&'a Archive>) -> Self {
        let open = |(part, ledger): (usize, &Ledger)| {
            ledger.trie().frontier(&[]).into_iter().map(move |code| (part, code))
        };
        let queue: VecDeque<_> = ledgers.iter().enumerate().flat_map(open).collect();
        let part = |ledger: Ledger| Part {
            cutoff: ledger.best().cost.into(),
            at_root: ledger.trie().is_blank().into(),
            ledger: Mutex::new(ledger),
        };
        let count = queue.len();
        Self {
            archive,
            fixed_cost,
            parts: ledgers.into_iter().map(part).collect(),
            queue: Mutex::new(queue),
            queued: count.into(),
            hungry: 0.into(),
            unfinished: count.into(),
            work_arrived: Condvar::new(),
        }
    }

    pub fn ledgers(&self) -> Vec<Ledger> {
        self.parts.iter().map(|part| lock(&part.ledger).clone()).collect()
    }

    pub fn standing(&self) -> Standing {
        Standing::of(self.fixed_cost, &self.ledgers())
    }

    /// Returns when every part is finished, or once `stop` is set.
    pub fn search(&self, threads: usize, seed: u64, stop: &AtomicBool) -> Result<(), Failure> {
        let seeds = AtomicU64::new(seed);
        thread::scope(|scope| {
            let work = || {
                let _stop = StopOthers(stop);
                self.work(&seeds, stop)
            };
            let others: Vec<_> = (1..threads).filter_map(|_| spawn(scope, work).ok()).collect();
            others.into_iter().fold(work(), |outcome, other| {
                outcome.and(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            })
        })
    }

    fn work(&self, seeds: &AtomicU64, stop: &AtomicBool) -> Result<(), Failure> {
        let mut cursor: Option<(usize, Box<dyn Cursor>)> = None;
        while let Some((part, code)) = self.next_task(seeds, stop) {
            let kept = cursor.take().filter(|(last, _)| *last == part);
            let fresh = || (part, lock(&self.parts[part].ledger).problem().clone().cursor());
            let (_, cursor) = cursor.insert(kept.unwrap_or_else(fresh));
            self.walk(part, Walk::new(code), &mut **cursor, stop)?;
            if self.unfinished.fetch_sub(1, Relaxed) == 1 {
                let _queue = lock(&self.queue);
                self.work_arrived.notify_all();
            }
        }
        Ok(())
    }

    fn next_task(&self, seeds: &AtomicU64, stop: &AtomicBool) -> Option<(usize, Code)> {
        self.hungry.fetch_add(1, Relaxed);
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
        self.hungry.fetch_sub(1, Relaxed);
        task
    }

    fn improve(&self, seed: u64, stop: &AtomicBool) {
        let waiting: Vec<&Part> = self.parts.iter().filter(|part| part.at_root.load(Relaxed)).collect();
        if !waiting.is_empty() && self.queued.load(Relaxed) == 0 {
            let part = waiting[seed as usize % waiting.len()];
            let problem = lock(&part.ledger).problem().clone();
            let interrupted = || stop.load(Relaxed) || !part.at_root.load(Relaxed);
            problem.improve(seed, &mut PartContext { part, interrupted });
        }
    }

    fn walk(
        &self,
        index: usize,
        mut walk: Walk,
        cursor: &mut dyn Cursor,
        stop: &AtomicBool,
    ) -> Result<(), Failure> {
        let part = &self.parts[index];
        let mut context = PartContext { part, interrupted: || stop.load(Relaxed) };
        let mut published = Instant::now();
        loop {
            let step = walk.step(cursor, &mut context)?;
            if part.at_root.load(Relaxed) {
                part.at_root.store(false, Relaxed);
            }
            let is_over = step != Step::Expanded || stop.load(Relaxed);
            if let Some(archive) = self.archive
                && let Some(fragment) = cursor.take_fragment(is_over)
            {
                archive.keep(index, &fragment);
            }
            if is_over {
                part.publish(&walk.progress());
                return Ok(());
            }
            if self.hungry.load(Relaxed) > self.queued.load(Relaxed)
                && let Some(code) = walk.give_away()
            {
                self.unfinished.fetch_add(1, Relaxed);
                let mut queue = lock(&self.queue);
                queue.push_back((index, code));
                self.queued.store(queue.len(), Relaxed);
                self.work_arrived.notify_one();
            }
            if published.elapsed() > PUBLISH_EVERY {
                part.publish(&walk.progress());
                published = Instant::now();
            }
        }
    }
}

impl Part {
    fn publish(&self, trie: &Trie) {
        let mut ledger = lock(&self.ledger);
        // The cutoff comes from this very ledger, so the merge cannot be refused.
        let _ = ledger.merge(trie, self.cutoff.load(Relaxed));
    }
}

struct PartContext<'a, F> {
    part: &'a Part,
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
        if solution.cost < self.cutoff() {
            let mut ledger = lock(&self.part.ledger);
            let solution = Arc::new(solution);
            ledger.offer(&solution);
            debug_assert!(ledger.best().cost <= solution.cost, "offered a solution with the wrong cost");
            self.part.cutoff.store(ledger.best().cost, Relaxed);
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.part.publish(&Trie::bounded(bound));
    }

    fn interrupted(&self) -> bool {
        (self.interrupted)()
    }
}
