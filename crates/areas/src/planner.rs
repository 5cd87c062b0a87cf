//! Rehearsals and rounds of areas in turn, until the incumbent is optimal in every area.

use crate::bookmark::Bookmark;
use crate::bounding::{self, Bounding};
use crate::clustering;
use crate::codec::damaged;
use crate::division::Division;
use crate::forest::Forest;
use crate::map::Map;
use crate::pace::{Knowledge, Pace};
use crate::plan::{self, Proved};
use crate::rehearsal::{self, Rehearsal};
use crate::round::{Outputs, Round};
use crate::sketch;
use crate::tuning::{
    COST_PER_FIRST_TEMPTATION, LEAST_OFFER_GAP, LISTEN_EVERY, OWN_GAPS_PER_LOSS, OWN_GAPS_PER_TEMPTATION,
    ROUNDS_BEFORE_MERGES, WORK_PER_OFFER,
};
use rayon::ThreadPool;
use search::{Context, Cost, Failure, Instance as _, Presolved, Slice, WORKER_STACK_BYTES};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

pub struct Planner {
    instance: Arc<steiner::Instance>,
    division: Division,
    known: Knowledge,
    pace: Pace,
    stage: Stage,
    /// The plan is new all over, so the next rehearsal first improves it along all borders.
    is_new: bool,
    born: Instant,
    /// The cost of the last plan that it offered.
    offered: Cost,
    /// Until then, rehearsals keep their gains to themselves.
    offer_due: Instant,
    limits: Limits,
}

#[derive(Clone, Copy)]
pub struct Limits {
    /// The share of the sites above which one area makes dividing useless.
    pub most_share: f64,
    /// For tests: the sites of an area with several exchanges, and by how much the areas' time is divided.
    pub most_sites: Option<usize>,
    pub haste: u32,
}

enum Stage {
    Rehearsing(Rehearsal, Option<Round<rehearsal::Note>>),
    /// It has just given a bookmark, and the round that belongs to that comes next. It may keep the last one's areas.
    Marked(Option<Bounding>),
    Bounding(Bounding, Round<bounding::Note>),
}

/// `None` means that the map had better be solved whole.
pub type Step = Result<Option<Slice>, Failure>;

const GO_ON: Step = Ok(Some(Slice::Paused));

impl Planner {
    /// From the best plan that is held, or else from a heuristic's. `None` if the map had better be solved whole.
    pub fn begin(
        instance: Arc<steiner::Instance>,
        context: &dyn Context,
        pool: &ThreadPool,
        limits: Limits,
    ) -> Option<Self> {
        read_beside(&instance);
        let (born, held) = (Instant::now(), context.best());
        let all = threads(context, pool);
        let settings = settings(&instance);
        let (division, most_sites) = beside(pool, context, |interrupted| {
            let map = Map::new(instance);
            let held = held.and_then(|best| Forest::of_solution(&map, &best));
            let forest = held.or_else(|| sketch::first_plan(&map, settings, interrupted))?;
            tracing::debug!(cost = forest.cost(), at = ?born.elapsed(), "first plan");
            let apart = (0..map.exchanges().len() as u32).collect();
            let mut division = Division::new(map, forest, apart, Vec::new());
            let count = clustering::sites(&division.map, &division.watershed).iter().sum();
            let most_sites = limits.most_sites.unwrap_or_else(|| clustering::most_sites(count, all));
            division.merge(&clustering::dense_borders(&division.map, &division.watershed, most_sites));
            Some((division, most_sites))
        })??;
        let mut sites = clustering::sites(&division.map, &division.watershed);
        sites.retain(|&count| count > 0);
        let largest = sites.iter().copied().max()?;
        tracing::debug!(areas = sites.len(), largest, at = ?born.elapsed(), "divided");
        if largest as f64 > limits.most_share * sites.iter().sum::<usize>() as f64 {
            return None;
        }
        let mut own = Self::new(
            division,
            Knowledge::default(),
            Pace::new(&sites, all, most_sites, limits.haste),
            limits,
        );
        (own.born, own.is_new) = (born, true);
        pool.install(|| own.rehearse(own.division.forest.cost() / COST_PER_FIRST_TEMPTATION));
        Some(own)
    }

    pub fn resume(
        instance: Arc<steiner::Instance>,
        bookmark: Bookmark,
        pool: &ThreadPool,
        limits: Limits,
    ) -> Result<Self, Failure> {
        read_beside(&instance);
        let division = pool.install(|| bookmark.division(Map::new(instance)))?;
        Ok(Self::new(division, bookmark.known, bookmark.pace, limits))
    }

    fn new(division: Division, known: Knowledge, pace: Pace, limits: Limits) -> Self {
        let (instance, stage) = (division.map.instance.clone(), Stage::Marked(None));
        let born = Instant::now();
        Self {
            instance,
            division,
            known,
            pace,
            stage,
            is_new: false,
            born,
            offered: Cost::MAX,
            offer_due: born,
            limits,
        }
    }

    pub fn step(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        match std::mem::replace(&mut self.stage, Stage::Marked(None)) {
            Stage::Rehearsing(mut rehearsal, Some(mut round)) => {
                round.help(context)?;
                let Some(outputs) = round.outputs()? else {
                    self.stage = Stage::Rehearsing(rehearsal, Some(round));
                    return GO_ON;
                };
                let may_merge = self.pace.rounds >= ROUNDS_BEFORE_MERGES;
                pool.install(|| rehearsal.learn(&mut self.division, outputs, may_merge));
                self.stage = Stage::Rehearsing(rehearsal, None);
                GO_ON
            }
            Stage::Rehearsing(rehearsal, None) => self.post_windows(rehearsal, context, pool),
            Stage::Marked(kept) => self.post_areas(kept, context, pool),
            Stage::Bounding(bounding, mut round) => {
                round.help(context)?;
                if let Some(outputs) = round.outputs()? {
                    return self.end_areas(bounding, (outputs, round.posted.elapsed()), context, pool);
                }
                self.stage = Stage::Bounding(bounding, round);
                GO_ON
            }
        }
    }

    fn rehearse(&mut self, tolerance: Cost) {
        let is_new = std::mem::take(&mut self.is_new);
        if is_new {
            let Division { map, watershed, .. } = &self.division;
            self.division.merge(&clustering::dense_borders(map, watershed, self.pace.most_sites));
            self.division.stir_borders();
        }
        self.stage = Stage::Rehearsing(Rehearsal::new(is_new, self.pace.terms(tolerance)), None);
    }

    fn post_windows(
        &mut self,
        mut rehearsal: Rehearsal,
        context: &mut dyn Context,
        pool: &ThreadPool,
    ) -> Step {
        while pool.install(|| self.division.reprice()) {
            if context.wants_pause() || context.interrupted() {
                self.stage = Stage::Rehearsing(rehearsal, None);
                return GO_ON;
            }
        }
        let tasks = pool.install(|| rehearsal.tasks(&mut self.division, settings(&self.instance)));
        tracing::debug!(at = ?self.born.elapsed(), "cut");
        if tasks.is_empty() {
            return self.mark(None, context, pool);
        }
        self.stage = Stage::Rehearsing(rehearsal, Some(Round::post("windows", tasks, context)));
        // The first rehearsals gain little on a plan that the areas are about to replace.
        if self.offered == Cost::MAX || self.pace.rounds > 0 && Instant::now() >= self.offer_due {
            self.offer(context);
        }
        GO_ON
    }

    fn mark(&mut self, kept: Option<Bounding>, context: &dyn Context, pool: &ThreadPool) -> Step {
        self.pace.threads = threads(context, pool);
        self.stage = Stage::Marked(kept);
        Ok(Some(Slice::Bookmark(pool.install(|| Bookmark::write(&self.division, &self.known, self.pace)))))
    }

    fn post_areas(&mut self, kept: Option<Bounding>, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        let settings = settings(&self.instance);
        let bounding =
            kept.unwrap_or_else(|| pool.install(|| Bounding::new(&self.division, &mut self.known, settings)));
        let tasks = pool.install(|| bounding.tasks(&self.known, self.pace, settings));
        if tasks.is_empty() {
            return self.conclude(bounding).map(|plan| Some(Slice::Done(Presolved::Plan(plan))));
        } else if bounding.largest_share > self.limits.most_share {
            self.offer(context);
            return Ok(None);
        }
        self.stage = Stage::Bounding(bounding, Round::post("areas", tasks, context));
        tracing::debug!(at = ?self.born.elapsed(), "posted");
        if self.pace.rounds > 0 {
            self.offer(context);
        }
        GO_ON
    }

    fn end_areas(
        &mut self,
        mut bounding: Bounding,
        (outputs, took): (Outputs<bounding::Note>, Duration),
        context: &mut dyn Context,
        pool: &ThreadPool,
    ) -> Step {
        self.division.shelved.clear();
        let Some(wishes) = pool.install(|| bounding.learn(&mut self.known, outputs)) else { return Ok(None) };
        let (receipts, is_first) = (bounding.receipts(&self.known), self.pace.rounds == 0);
        let (checked, is_new) = pool.join(
            || plan::checked_bound(&self.instance, &bounding.division, &receipts),
            || {
                let is_new = is_first && self.division.adopt(&wishes);
                if !is_new {
                    self.division.grant(&wishes);
                }
                is_new
            },
        );
        let (cost, bound) = (self.division.forest.cost(), bounding.bound(&self.known));
        context.raise_bound(checked?.unwrap_or(bound + self.instance.offset()));
        // The rest of the gap is lost at the borders, and only other prices mend that.
        let own_gaps = bounding.own_gaps(&self.known);
        let loss = cost.saturating_sub(bound + own_gaps);
        let subtours = bounding.division.subtours.len();
        tracing::debug!(cost, bound, own_gaps, loss, subtours, at = ?self.born.elapsed(), "bounded");
        self.pace.end_round(took, own_gaps > 0);
        self.is_new |= is_new;
        self.offer(context);
        if own_gaps > loss.saturating_mul(OWN_GAPS_PER_LOSS) {
            return self.mark(Some(bounding), context, pool);
        }
        pool.install(|| self.rehearse(own_gaps / OWN_GAPS_PER_TEMPTATION));
        GO_ON
    }

    fn offer(&mut self, context: &mut dyn Context) {
        if self.division.forest.cost() < self.offered {
            // This passes on the tasks that were just posted, so that others work while the plan is verified.
            context.interrupted();
            let began = Instant::now();
            self.offered = self.division.forest.cost();
            self.division.forest.solution(&self.division.map).into_iter().for_each(|it| context.offer(it));
            self.offer_due = Instant::now() + LEAST_OFFER_GAP.max(began.elapsed() * WORK_PER_OFFER);
            tracing::debug!(at = ?self.born.elapsed(), "offered");
        }
    }

    fn conclude(&self, bounding: Bounding) -> Result<Vec<u8>, Failure> {
        debug_assert_eq!(bounding.bound(&self.known), self.division.forest.cost());
        let solution = self.division.forest.solution(&self.division.map).ok_or_else(damaged)?;
        let records = match settings(&self.instance).assurance {
            Assurance::Certify => plan::records(&bounding.division, bounding.certificates(&self.known))?,
            _ => Vec::new(),
        };
        let receipts = bounding.receipts(&self.known);
        Ok(Proved { solution, receipts, records, division: bounding.division }.encode())
    }
}

/// Those of the job, for costs that have been rounded already.
fn settings(instance: &steiner::Instance) -> Settings {
    let mut settings = instance.settings();
    (settings.rounding, settings.accepted_tolls) = (None, 0);
    settings
}

/// Runs long work on the pool, while this thread listens to the context.
fn beside<T: Send>(
    pool: &ThreadPool,
    context: &dyn Context,
    work: impl FnOnce(&(dyn Fn() -> bool + Sync)) -> T + Send,
) -> Option<T> {
    let (is_interrupted, (done, result)) = (&AtomicBool::new(false), mpsc::channel());
    pool.in_place_scope(|scope| {
        scope.spawn(move |_| _ = done.send(work(&|| is_interrupted.load(Relaxed))));
        loop {
            match result.recv_timeout(LISTEN_EVERY) {
                Err(RecvTimeoutError::Timeout) => is_interrupted.store(context.interrupted(), Relaxed),
                ended => return ended.ok(),
            }
        }
    })
}

/// Of all machines that would take its tasks.
fn threads(context: &dyn Context, pool: &ThreadPool) -> usize {
    pool.current_num_threads() + context.helpers()
}

/// The checker takes seconds to read a large file. If there is no thread for that, its first use reads it.
fn read_beside(instance: &Arc<steiner::Instance>) {
    let instance = instance.clone();
    _ = std::thread::Builder::new()
        .stack_size(WORKER_STACK_BYTES)
        .spawn(move || drop(instance.checkers_reading()));
}
