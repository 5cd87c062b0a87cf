//! Passes on the best plan and the best bound. Each costs passes over the whole map, so each waits its turn.

use crate::division::Division;
use crate::partition::Partition;
use crate::plan;
use crate::tuning::{GAP_PER_URGENT_GAIN, LEAST_WAIT, WAIT_PER_WORK};
use proof::FileHashes;
use rayon::ThreadPool;
use search::{Context, Cost, Failure, Instance as _, WORKER_STACK_BYTES};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Work that is repeated, and must leave the planner most of its time.
#[derive(Default)]
pub struct Chore(Option<(Instant, Duration)>);

impl Chore {
    pub fn is_due(&self, is_urgent: bool) -> bool {
        let times = WAIT_PER_WORK[usize::from(is_urgent)];
        self.0.is_none_or(|(ended, took)| ended.elapsed() >= (took.max(LEAST_WAIT)) * times)
    }

    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        self.0 = Some((Instant::now(), began.elapsed()));
        result
    }
}

pub struct Showing {
    instance: Arc<steiner::Instance>,
    /// The checker takes many seconds to read a country. If there is no thread for that, its first use reads it.
    reading: Option<JoinHandle<()>>,
    /// In each region, the areas that have shown the most. So the bound never waits for one that has begun again.
    best: Option<Partition>,
    made: FileHashes,
    /// As they were passed on, without the file's offset.
    cost: Option<Cost>,
    bound: Cost,
    offering: Chore,
    mixing: Chore,
    checking: Chore,
}

impl Showing {
    pub fn new(instance: Arc<steiner::Instance>) -> Self {
        let (read, builder) = (instance.clone(), std::thread::Builder::new().stack_size(WORKER_STACK_BYTES));
        let reading = builder.spawn(move || drop(read.checkers_reading())).ok();
        let (best, made, cost, bound, offering, mixing, checking) = Default::default();
        Self { instance, reading, best, made, cost, bound, offering, mixing, checking }
    }

    pub fn bound(&self) -> Cost {
        self.bound
    }

    /// Whether a gain is a large part of the gap.
    fn is_urgent(&self, gain: Cost) -> bool {
        gain >= self.cost.unwrap_or(0).saturating_sub(self.bound) / GAP_PER_URGENT_GAIN
    }

    /// The plan, if it is better and its turn has come, or else `at_once`.
    pub fn offer(&mut self, division: &Division, at_once: bool, context: &mut dyn Context) {
        let gain = self.cost.unwrap_or(Cost::MAX).saturating_sub(division.forest.cost());
        if gain > 0 && (at_once || self.offering.is_due(self.is_urgent(gain))) {
            // This passes on the tasks that were just posted, so that others work while the plan is verified.
            context.interrupted();
            self.cost = Some(division.forest.cost());
            self.offering.run(|| division.forest.solution(&division.map).map(|it| context.offer(it)));
        }
    }

    /// Remembers what the areas show, before any of them begins again.
    pub fn keep(&mut self, partition: &Partition) {
        self.mixing.run(|| match &mut self.best {
            Some(best) => best.take_better(partition),
            None => self.best = Some(partition.clone()),
        });
    }

    /// The bound likewise. Returns whether it has risen.
    pub fn raise_bound(
        &mut self,
        partition: &Partition,
        at_once: bool,
        context: &mut dyn Context,
        pool: &ThreadPool,
    ) -> Result<bool, Failure> {
        if !at_once && self.reading.as_ref().is_some_and(|it| !it.is_finished()) {
            return Ok(false);
        }
        if at_once || self.mixing.is_due(true) && self.checking.is_due(true) {
            pool.install(|| self.keep(partition));
        }
        let Some(best) = &self.best else { return Ok(false) };
        let (instance, bound) = (&self.instance, best.bound());
        // While an area counts for nothing, the bound says little.
        let is_urgent = || self.is_urgent(bound - self.bound) && best.areas().all(|it| it.1.attempts > 0);
        if bound <= self.bound || !(at_once || self.checking.is_due(is_urgent())) {
            return Ok(false);
        }
        let check = || plan::checked_bound(instance, &best.division, &best.receipts(), &mut self.made);
        let checked = self.checking.run(|| pool.install(check))?;
        debug_assert!(checked.is_none_or(|checked| checked == bound + instance.offset()) || bound == 0);
        context.raise_bound(checked.unwrap_or(bound + instance.offset()));
        self.bound = bound;
        Ok(true)
    }
}
