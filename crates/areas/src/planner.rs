//! Rounds of areas, with rehearsals of their borders in between, until the incumbent is optimal in every area.

use crate::bookmark::Bookmark;
use crate::bounding::{self, Bounding, Knowledge, Means};
use crate::codec::damaged;
use crate::division::Division;
use crate::forest::{Change, Forest};
use crate::map::{Map, NONE};
use crate::moves;
use crate::plan::{self, Proved};
use crate::rehearsal::{self, Rehearsal};
use crate::round::{Outputs, Round};
use crate::tuning::{LEAST_REHEARSAL, REHEARSAL_PER_ROUND};
use rayon::ThreadPool;
use rayon::prelude::*;
use search::{Context, Cost, Failure, Instance as _, Presolved, Slice};
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

pub struct Planner {
    instance: Arc<steiner::Instance>,
    division: Division,
    known: Knowledge,
    rehearsal: Rehearsal,
    stage: Stage,
    is_first: bool,
    /// When rehearsals give way to the next round of areas, though they could go on.
    rehearsed_by: Instant,
    /// The cost of the last plan that it offered.
    offered: Cost,
    /// The share of the sites above which one area makes dividing useless.
    most_share: f64,
}

enum Stage {
    Pricing,
    Rehearsing(Round<rehearsal::Note>),
    /// The bookmark for the next round of areas has been given.
    Marked,
    Bounding(Bounding, Round<bounding::Note>, Instant),
}

/// `None` means that the map had better be solved whole.
pub type Step = Result<Option<Slice>, Failure>;

impl Planner {
    /// From the best plan that is held, or else from a spanning forest.
    pub fn begin(
        instance: Arc<steiner::Instance>,
        context: &dyn Context,
        pool: &ThreadPool,
        most_share: f64,
    ) -> Option<Self> {
        let held = context.best();
        let division = pool.install(|| {
            let map = Map::new(instance.clone());
            let held = held.and_then(|best| Forest::of_solution(&map, &best));
            let forest = held.or_else(|| Forest::mended(&map, &vec![NONE; map.vertices().len()]))?;
            let areas = (0..map.exchanges().len() as u32).collect();
            Some(Division::new(map, forest, areas, Vec::new()))
        })?;
        Some(Self {
            stage: Stage::Pricing,
            ..Self::new(instance, division, Knowledge::new(), true, most_share)
        })
    }

    pub fn resume(
        instance: Arc<steiner::Instance>,
        bookmark: Bookmark,
        pool: &ThreadPool,
        most_share: f64,
    ) -> Result<Self, Failure> {
        let division = pool.install(|| bookmark.division(Map::new(instance.clone())))?;
        Ok(Self::new(instance, division, bookmark.known, bookmark.is_first, most_share))
    }

    fn new(
        instance: Arc<steiner::Instance>,
        division: Division,
        known: Knowledge,
        is_first: bool,
        most_share: f64,
    ) -> Self {
        // The checker takes seconds to read a large file. If there is no thread for that, its first use reads it.
        let unread = instance.clone();
        _ = std::thread::Builder::new()
            .stack_size(search::WORKER_STACK_BYTES)
            .spawn(move || drop(unread.checkers_reading()));
        let (rehearsal, stage, rehearsed_by) = (Rehearsal::default(), Stage::Marked, Instant::now());
        Self {
            instance,
            division,
            known,
            rehearsal,
            stage,
            is_first,
            rehearsed_by,
            offered: Cost::MAX,
            most_share,
        }
    }

    /// Those of the job, for costs that have been rounded already.
    fn settings(&self) -> Settings {
        let mut settings = self.instance.settings();
        (settings.rounding, settings.accepted_tolls) = (None, 0);
        settings
    }

    pub fn step(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        match &mut self.stage {
            Stage::Pricing => return Ok(Some(self.price(context, pool))),
            Stage::Rehearsing(round) => {
                if let Some(outputs) = round.advance(context)? {
                    trace("windows", &outputs);
                    pool.install(|| self.rehearsal.learn(&mut self.division, outputs));
                    self.stage = Stage::Pricing;
                }
            }
            Stage::Marked => return self.post_areas(context, pool),
            Stage::Bounding(_, round, _) => {
                if let Some(outputs) = round.advance(context)? {
                    trace("areas", &outputs);
                    return self.end_round(outputs, context, pool);
                }
            }
        }
        Ok(Some(Slice::Paused))
    }

    fn price(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Slice {
        let began = Instant::now();
        while pool.install(|| self.division.reprice()) {
            if context.wants_pause() || context.interrupted() {
                return Slice::Paused;
            }
        }
        tracing::trace!(took = ?began.elapsed(), cost = self.division.forest.cost(), "priced");
        // A conflict that is left would only come back, after a whole round.
        if Instant::now() < self.rehearsed_by || !self.division.conflicts.is_empty() {
            let settings = self.settings();
            let tasks = pool.install(|| self.rehearsal.tasks(&mut self.division, settings));
            if !tasks.is_empty() {
                self.stage = Stage::Rehearsing(Round::post(tasks, context));
                return Slice::Paused;
            }
        }
        self.stage = Stage::Marked;
        Slice::Bookmark(pool.install(|| Bookmark::write(&self.division, &self.known, self.is_first)))
    }

    fn post_areas(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        // Another machine may have fewer threads, and they are not this job's to take.
        let threads = if context.helpers() == 0 { pool.current_num_threads() } else { 1 };
        let means = Means { settings: self.settings(), threads, is_first: self.is_first };
        let (bounding, tasks) = pool.install(|| Bounding::new(&self.division, &mut self.known, means));
        if tasks.is_empty() {
            return self.conclude(bounding).map(|plan| Some(Slice::Done(Presolved::Plan(plan))));
        } else if bounding.largest_share > self.most_share {
            self.offer(context);
            return Ok(None);
        }
        self.stage = Stage::Bounding(bounding, Round::post(tasks, context), Instant::now());
        // This passes the tasks on, so that others work while the plan is verified.
        context.interrupted();
        self.offer(context);
        Ok(Some(Slice::Paused))
    }

    fn offer(&mut self, context: &mut dyn Context) {
        if self.division.forest.cost() < self.offered {
            self.offered = self.division.forest.cost();
            self.division.forest.solution(&self.division.map).into_iter().for_each(|it| context.offer(it));
        }
    }

    fn end_round(
        &mut self,
        outputs: Outputs<bounding::Note>,
        context: &mut dyn Context,
        pool: &ThreadPool,
    ) -> Step {
        let Stage::Bounding(bounding, _, began) = std::mem::replace(&mut self.stage, Stage::Pricing) else {
            return Ok(Some(Slice::Paused));
        };
        let Some(changes) = Bounding::learn(&self.division, &mut self.known, outputs, self.is_first) else {
            return Ok(None);
        };
        let receipts = bounding.receipts(&self.known);
        let checked = pool.install(|| plan::checked_bound(&self.instance, &bounding.division, &receipts))?;
        let claimed = bounding.bound(&self.known);
        context.raise_bound(checked.unwrap_or(claimed + self.instance.offset()));
        let before = self.division.forest.cost();
        if std::mem::take(&mut self.is_first) {
            pool.install(|| self.put_together(changes.concat()));
        } else {
            let forest = &self.division.forest;
            let moves: Vec<_> =
                pool.install(|| changes.par_iter().flat_map_iter(|it| moves::split(forest, it)).collect());
            self.division.learn(moves.into_iter().map(|changes| (changes, true)).collect());
        }
        let (cost, subtours) = (self.division.forest.cost(), bounding.division.subtours.len());
        tracing::debug!(before, cost, bound = claimed, subtours, took = ?began.elapsed(), "a round of areas");
        self.offer(context);
        self.rehearsed_by =
            Instant::now() + LEAST_REHEARSAL.max(began.elapsed().mul_f64(REHEARSAL_PER_ROUND));
        Ok(Some(Slice::Paused))
    }

    /// The first plan is poor, so nearly all of it changes. Each area has counted on its neighbours for nothing.
    fn put_together(&mut self, changes: Vec<Change>) {
        let mut wishes = self.division.forest.parents().to_vec();
        changes.iter().for_each(|change| wishes[change.head as usize] = change.new);
        let mut seams = Vec::new();
        let mended = Forest::mended(&self.division.map, &wishes);
        if let Some(forest) = mended.filter(|forest| forest.cost() < self.division.forest.cost()) {
            let is_unwished = |&at: &u32| forest.is_laid(at) != (wishes[at as usize] != NONE);
            seams.extend(self.division.map.vertices().filter(is_unwished));
            let areas = self.division.watershed.areas_of_exchanges().to_vec();
            self.division = Division::new(Map::new(self.instance.clone()), forest, areas, Vec::new());
        }
        self.rehearsal = Rehearsal::first(&self.division, seams);
    }

    fn conclude(&self, bounding: Bounding) -> Result<Vec<u8>, Failure> {
        debug_assert_eq!(bounding.bound(&self.known), self.division.forest.cost());
        let solution = self.division.forest.solution(&self.division.map).ok_or_else(damaged)?;
        let records = match self.settings().assurance {
            Assurance::Certify => plan::records(&bounding.division, bounding.certificates(&self.known))?,
            _ => Vec::new(),
        };
        let receipts = bounding.receipts(&self.known);
        Ok(Proved { solution, receipts, records, division: bounding.division }.encode())
    }
}

/// These lines of the log add up to the work, and to the critical path.
fn trace<Note>(kind: &str, outputs: &Outputs<Note>) {
    let solved = || outputs.iter().filter_map(|(_, solved)| solved.as_ref());
    let (work, longest) = (solved().map(|it| it.took).sum::<Duration>(), solved().map(|it| it.took).max());
    let open = solved().filter(|it| !it.is_optimal).count();
    tracing::debug!(kind, count = outputs.len(), open, ?work, longest = ?longest.unwrap_or_default(), "solved");
}
