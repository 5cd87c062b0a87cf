//! The solver of one subproblem, as `solve` would run it. It can be put aside and taken up again with nothing lost.

use crate::map::Vertex;
use crate::subproblem::Subproblem;
use local::{Options, Run};
use proof::AreaReceipt;
use search::{Archive, Cost, Failure, Instance as _, Tape};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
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
    run: Run,
    archive: Option<(Archive, Tape)>,
    pub age: Duration,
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
        start: &[Vertex],
        settings: Settings,
        threads: usize,
    ) -> Result<Option<Self>, Failure> {
        let (began, file) =
            (Instant::now(), [subproblem.start(start), subproblem.file().into_bytes()].concat());
        let Ok(instance) = steiner::Instance::parse(&file, settings).map(Arc::new) else { return Ok(None) };
        let archive = (settings.assurance == Assurance::Certify).then(Archive::in_memory);
        let options = Options { threads, ..Options::default() };
        let run = Run::new(instance.clone(), &options, None, archive.clone().map(|it| it.0), None)?;
        Ok(Some(Self { subproblem, instance, run, archive, age: began.elapsed() }))
    }

    pub fn nodes(&self) -> u64 {
        self.run.view().nodes
    }

    pub fn sites(&self) -> usize {
        self.subproblem.site_count()
    }

    /// Goes on for as long as it `is_wanted`, which is told the share of the cost that is still open.
    pub fn work(
        &mut self,
        threads: usize,
        is_wanted: impl Fn(f64) -> bool,
        interrupted: &dyn Fn() -> bool,
    ) -> Result<(), Failure> {
        let began = Instant::now();
        let gap = || {
            let view = self.run.view();
            view.best.map_or(1.0, |best| 1.0 - self.own(view.lower_bound) as f64 / self.own(best.cost) as f64)
        };
        self.run.work(threads, || is_wanted(gap()), interrupted)?;
        self.age += began.elapsed();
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
        let mut certificate = self.run.preamble(&|| !interrupted())?.unwrap_or_default();
        if let Some((archive, fragments)) = self.archive.as_ref().filter(|_| !certificate.is_empty()) {
            certificate.extend(fragments.since(archive.start()));
        }
        Ok(Solved {
            cost: self.subproblem.cost(&parents),
            parents,
            bound: self.own(view.lower_bound),
            receipt: self.instance.checkers_reading().transpose()?.map(issue),
            certificate,
            age: self.age,
        })
    }
}
