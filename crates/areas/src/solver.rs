//! The solver of one subproblem, as `solve` would run it. It can be put aside and taken up again with nothing lost.

use crate::map::Vertex;
use crate::subproblem::Subproblem;
use local::{Nested, Options, SavedNested};
use proof::AreaReceipt;
use search::{Cost, Failure, Instance as _};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

#[derive(Serialize, Deserialize)]
pub struct Solved {
    /// Of each vertex in the best plan.
    #[serde(with = "crate::columns::parents")]
    pub parents: Vec<Vertex>,
    pub cost: Cost,
    pub bound: Cost,
    pub receipt: Option<AreaReceipt>,
    #[serde(with = "serde_bytes")]
    pub certificate: Vec<u8>,
    /// How long its solver has run in all.
    pub age: Duration,
}

pub struct Solver {
    subproblem: Subproblem,
    instance: Arc<steiner::Instance>,
    run: Nested,
    pub settings: Settings,
    clock: Mutex<Clock>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Clock {
    age: Duration,
    /// The last that it has worked on, and for how long. One that was interrupted goes on with the time that it had left.
    attempt: Option<u32>,
    spent: Duration,
    /// Whether that began with a new solver.
    was_cold: bool,
}

/// As a bookmark has it.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSolver {
    #[serde(skip)]
    pub settings: Settings,
    clock: Clock,
    run: SavedNested,
}

impl SavedSolver {
    pub fn bytes(&self) -> usize {
        self.run.bytes()
    }
}

/// A fair plan in a few passes over the graph, with no bound.
pub fn sketch(subproblem: &Subproblem, settings: Settings, interrupted: &dyn Fn() -> bool) -> Option<Solved> {
    let began = Instant::now();
    let instance = steiner::Instance::parse(subproblem.file().as_bytes(), settings).ok()?;
    let parents = subproblem.parents(&instance, &instance.first_solution(interrupted)?)?;
    let cost = subproblem.cost(&parents);
    Some(Solved { parents, cost, bound: 0, receipt: None, certificate: Vec::new(), age: began.elapsed() })
}

impl Solver {
    /// `None` if its costs are too large for an instance of its own.
    pub fn new(
        subproblem: Subproblem,
        (start, saved): (&[Vertex], Option<SavedSolver>),
        settings: Settings,
        threads: usize,
    ) -> Result<Option<Self>, Failure> {
        let file = [subproblem.start(start), subproblem.file().into_bytes()].concat();
        let Ok(instance) = steiner::Instance::parse(&file, settings).map(Arc::new) else { return Ok(None) };
        let (options, (clock, saved)) =
            (Options { threads, ..Options::default() }, saved.map(|own| (own.clock, own.run)).unzip());
        let run = Nested::new(instance.clone(), &options, settings.assurance == Assurance::Certify, saved)?;
        Ok(Some(Self { subproblem, instance, run, settings, clock: clock.unwrap_or_default().into() }))
    }

    /// It may be at work meanwhile.
    pub fn save(&self) -> SavedSolver {
        let clock = *lock(&self.clock);
        SavedSolver { settings: self.settings, clock, run: self.run.save() }
    }

    /// How long it has run in all.
    pub fn age(&self) -> Duration {
        lock(&self.clock).age
    }

    /// Or takes up again an attempt, whose task `began` then. Returns whether that has to catch up.
    pub fn begin(&self, attempt: u32, began: Instant, is_cold: bool) -> bool {
        let mut clock = lock(&self.clock);
        if clock.attempt.replace(attempt) != Some(attempt) {
            (clock.spent, clock.was_cold) = (began.elapsed(), is_cold);
            clock.age += began.elapsed();
        }
        clock.was_cold
    }

    pub fn nodes(&self) -> u64 {
        self.run.view().nodes
    }

    pub fn sites(&self) -> usize {
        self.subproblem.site_count()
    }

    /// Goes on for as long as it `is_wanted`, which is told the attempt's time and the share of the cost that is still open.
    pub fn work(
        &self,
        threads: usize,
        is_wanted: impl Fn(Duration, f64) -> bool,
        interrupted: &dyn Fn() -> bool,
    ) -> Result<(), Failure> {
        let mut last = Instant::now();
        let mut spent = || {
            let (lap, mut clock) =
                (std::mem::replace(&mut last, Instant::now()).elapsed(), lock(&self.clock));
            (clock.age, clock.spent) = (clock.age + lap, clock.spent + lap);
            clock.spent
        };
        let gap = || {
            let view = self.run.view();
            view.best.map_or(1.0, |best| 1.0 - self.own(view.lower_bound) as f64 / self.own(best.cost) as f64)
        };
        self.run.work(threads, || is_wanted(spent(), gap()), interrupted)?;
        spent();
        Ok(())
    }

    fn own(&self, cost: Cost) -> Cost {
        cost.saturating_sub(self.instance.offset())
    }

    /// `start` stands in if it has no plan yet.
    pub fn report(&self, start: Vec<Vertex>, interrupted: &dyn Fn() -> bool) -> Result<Solved, Failure> {
        let view = self.run.view();
        let parents =
            view.best.and_then(|best| self.subproblem.parents(&self.instance, &best)).unwrap_or(start);
        let issue =
            |area: Arc<_>| AreaReceipt::issue(self.subproblem.file().as_bytes(), &area, view.lower_bound);
        let certificate = self.run.certificate(&|| !interrupted())?.unwrap_or_default();
        Ok(Solved {
            cost: self.subproblem.cost(&parents),
            parents,
            bound: self.own(view.lower_bound),
            receipt: self.instance.checkers_reading().transpose()?.map(issue),
            certificate,
            age: self.age(),
        })
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
