//! Passes on the best plan and the best bound. Each costs passes over the whole map, so each runs beside the planner.

use crate::chore::{Background, Chore};
use crate::forest::Forest;
use crate::partition::Partition;
use crate::plan::{self, Made};
use crate::tuning::GAP_PER_URGENT_GAIN;
use rayon::ThreadPool;
use search::{Context, Cost, Failure, Instance as _, Solution, WORKER_STACK_BYTES};
use std::sync::Arc;
use std::thread::JoinHandle;

pub struct Showing {
    pub instance: Arc<steiner::Instance>,
    /// The checker takes many seconds to read a country. If there is no thread for that, its first use reads it.
    reading: Option<JoinHandle<()>>,
    /// In each region, the areas that have shown the most. So the bound never waits for one that has begun again.
    best: Option<Arc<Partition>>,
    /// The bound of the areas that it last took from.
    kept: Cost,
    made: Made,
    /// The last that were taken up to be passed on, without the file's offset.
    cost: Option<Cost>,
    bound: Cost,
    offering: Background<Option<Solution>>,
    mixing: Chore,
    checking: Background<Result<Cost, Failure>>,
}

impl Showing {
    pub fn new(instance: Arc<steiner::Instance>, made: Made) -> Self {
        let (read, builder) = (instance.clone(), std::thread::Builder::new().stack_size(WORKER_STACK_BYTES));
        let reading = builder.spawn(move || drop(read.checkers_reading())).ok();
        let (best, kept, cost, bound, mixing) = Default::default();
        let (offering, checking) = (Background::new(), Background::new());
        Self { instance, reading, best, kept, made, cost, bound, offering, mixing, checking }
    }

    pub fn bound(&self) -> Cost {
        self.bound
    }

    /// Whether a gain is a large part of the gap.
    fn is_urgent(&self, gain: Cost) -> bool {
        gain >= self.cost.unwrap_or(0).saturating_sub(self.bound) / GAP_PER_URGENT_GAIN
    }

    /// Passes on what is ready. If it `waits`, that is all that has been begun.
    pub fn pass_on(&mut self, waits: bool, context: &mut dyn Context) -> Result<(), Failure> {
        self.offering.take(waits)?.flatten().into_iter().for_each(|solution| context.offer(solution));
        if let Some(checked) = self.checking.take(waits)? {
            context.raise_bound(checked?);
        }
        Ok(())
    }

    /// Begins on the plan, if it is better and its turn has come, or else `at_once`.
    pub fn offer(&mut self, forest: &Forest, at_once: bool, pool: &ThreadPool) {
        let gain = self.cost.unwrap_or(Cost::MAX).saturating_sub(forest.cost());
        if gain > 0 && (at_once || self.offering.is_due(self.is_urgent(gain))) {
            self.cost = Some(forest.cost());
            let (instance, laid) = (self.instance.clone(), pool.install(|| forest.laid()));
            self.offering.begin(pool, move || instance.solution_on(laid));
        }
    }

    /// Remembers what the areas show, before any of them begins again.
    pub fn keep(&mut self, partition: &Partition) {
        self.kept = partition.bound();
        self.mixing.run(|| match &mut self.best {
            Some(best) => Arc::make_mut(best).take_better(partition),
            None => self.best = Some(Arc::new(partition.clone())),
        });
    }

    /// The bound likewise. Returns whether it has risen.
    pub fn raise_bound(&mut self, partition: &Partition, at_once: bool, pool: &ThreadPool) -> bool {
        if !at_once && self.reading.as_ref().is_some_and(|it| !it.is_finished()) {
            return false;
        }
        // While an area counts for nothing, the bound says little.
        let is_urgent = |own: &Self, areas: &Partition| {
            own.is_urgent(areas.bound().saturating_sub(own.bound))
                && areas.areas().all(|it| it.1.attempts > 0)
        };
        if at_once || partition.bound() != self.kept && self.mixing.is_due(is_urgent(self, partition)) {
            pool.install(|| self.keep(partition));
        }
        let Some(best) = &self.best else { return false };
        let bound = best.bound();
        if !(at_once && bound >= self.bound
            || bound > self.bound && self.checking.is_due(is_urgent(self, best)))
        {
            return false;
        }
        let (instance, best, made) = (self.instance.clone(), best.clone(), self.made.clone());
        self.bound = bound;
        self.checking.begin(pool, move || {
            let checked = plan::checked_bound(&instance, &best.division, &best.receipts(), &made);
            let own = bound + instance.offset();
            debug_assert!(!matches!(checked, Ok(Some(checked)) if checked != own));
            Ok(checked?.unwrap_or(own))
        });
        true
    }
}
