//! Rounds of windows and rounds of areas, side by side, until the incumbent is optimal in every area.

use crate::bookmark::Bookmark;
use crate::bounding::{self, Bounding, Knowledge, Means};
use crate::codec::damaged;
use crate::division::Division;
use crate::forest::Forest;
use crate::map::{Map, NONE};
use crate::plan::{self, Proved};
use crate::rehearsal::{self, Phase, Rehearsal};
use crate::round::{Outputs, Round};
use crate::tuning::{LEAST_REHEARSAL, REHEARSAL_PER_ROUND, ROUNDS_BEFORE_MERGES};
use rayon::ThreadPool;
use search::{Context, Cost, Failure, Instance as _, Presolved, Slice, WORKER_STACK_BYTES};
use std::sync::Arc;
use std::time::Instant;
use steiner::{Assurance, Settings};

pub struct Planner {
    instance: Arc<steiner::Instance>,
    division: Division,
    known: Knowledge,
    rehearsal: Rehearsal,
    windows: Option<Round<rehearsal::Note>>,
    areas: Option<(Bounding, Round<bounding::Note>)>,
    /// It has just given a bookmark, and the round that belongs to that comes next.
    is_marked: bool,
    /// Whether the last round of windows left most workers idle.
    is_in_tail: bool,
    /// A round of areas begins beside rehearsals that are in their tail from the first of these on, and beside any from the second.
    areas_due: [Instant; 2],
    born: Instant,
    /// Of areas, that have been posted.
    rounds: u32,
    /// The cost of the last plan that it offered.
    offered: Cost,
    /// The share of the sites above which one area makes dividing useless.
    most_share: f64,
}

/// `None` means that the map had better be solved whole.
pub type Step = Result<Option<Slice>, Failure>;

const GO_ON: Step = Ok(Some(Slice::Paused));

impl Planner {
    /// From the best plan that is held, or else from a spanning forest.
    pub fn begin(
        instance: Arc<steiner::Instance>,
        context: &dyn Context,
        pool: &ThreadPool,
        most_share: f64,
    ) -> Option<Self> {
        read_beside(&instance);
        let held = context.best();
        let division = pool.install(|| {
            let map = Map::new(instance);
            let held = held.and_then(|best| Forest::of_solution(&map, &best));
            let forest = held.or_else(|| Forest::mended(&map, &vec![NONE; map.vertices().len()]))?;
            let areas = (0..map.exchanges().len() as u32).collect();
            Some(Division::new(map, forest, areas, Vec::new()))
        })?;
        Some(Self {
            is_marked: false,
            ..Self::new(division, Knowledge::new(), (Phase::Tiles, 0), most_share)
        })
    }

    pub fn resume(
        instance: Arc<steiner::Instance>,
        bookmark: Bookmark,
        pool: &ThreadPool,
        most_share: f64,
    ) -> Result<Self, Failure> {
        read_beside(&instance);
        let division = pool.install(|| bookmark.division(Map::new(instance)))?;
        Ok(Self::new(division, bookmark.known, (bookmark.phase, bookmark.rounds), most_share))
    }

    fn new(division: Division, known: Knowledge, (phase, rounds): (Phase, u32), most_share: f64) -> Self {
        Self {
            instance: division.map.instance.clone(),
            division,
            known,
            rehearsal: Rehearsal::new(phase),
            windows: None,
            areas: None,
            is_marked: true,
            is_in_tail: false,
            areas_due: [Instant::now(); 2],
            born: Instant::now(),
            rounds,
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
        if let Some(round) = &mut self.windows {
            round.help(context)?;
            if let Some(outputs) = round.outputs()? {
                self.end_windows(outputs, context, pool);
            }
            return GO_ON;
        }
        if let Some((_, round)) = &mut self.areas
            && let Some(outputs) = round.outputs()?
        {
            return self.end_areas(outputs, context, pool);
        }
        if std::mem::take(&mut self.is_marked) {
            if self.rehearsal.phase == Phase::Prices {
                return self.post_areas(context, pool);
            }
            self.post_windows(context, pool);
            return GO_ON;
        }
        while pool.install(|| self.division.reprice()) {
            if context.wants_pause() || context.interrupted() {
                return GO_ON;
            }
        }
        let is_bookmark_due = match self.rehearsal.phase {
            Phase::Tiles => true,
            Phase::Joints => false,
            // A conflict that a bookmark left out would only come back, after a whole round.
            Phase::Prices => {
                let is_due = Instant::now() >= self.areas_due[usize::from(!self.is_in_tail)];
                is_due && self.areas.is_none() && self.division.conflicts.is_empty()
            }
        };
        if !is_bookmark_due && self.post_windows(context, pool) {
            return GO_ON;
        } else if let Some((_, round)) = &mut self.areas {
            return round.help(context).and(GO_ON);
        }
        self.is_marked = true;
        Ok(Some(Slice::Bookmark(
            pool.install(|| Bookmark::write(&self.division, &self.known, self.rehearsal.phase, self.rounds)),
        )))
    }

    /// Returns false if the rehearsals are over.
    fn post_windows(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> bool {
        let settings = self.settings();
        let tasks = pool.install(|| self.rehearsal.tasks(&mut self.division, settings));
        if tasks.is_empty() && self.rehearsal.phase == Phase::Prices {
            return false;
        }
        self.windows = Some(Round::post("windows", tasks, context));
        if matches!(self.rehearsal.phase, Phase::Tiles | Phase::Joints) {
            self.offer(context);
        }
        true
    }

    fn end_windows(&mut self, outputs: Outputs<rehearsal::Note>, context: &dyn Context, pool: &ThreadPool) {
        self.windows = None;
        let is_planning = self.rehearsal.phase != Phase::Prices;
        self.is_in_tail = !is_planning && outputs.len() < pool.current_num_threads() + context.helpers();
        pool.install(|| {
            self.rehearsal.learn(&mut self.division, outputs, self.rounds >= ROUNDS_BEFORE_MERGES)
        });
        tracing::debug!(cost = self.division.forest.cost(), at = ?self.born.elapsed(), "learnt");
        if is_planning {
            self.areas_due[1] = Instant::now() + LEAST_REHEARSAL.max(self.born.elapsed() / 2);
        }
    }

    fn post_areas(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        // Another machine may have fewer threads, and they are not this job's to take.
        let threads = if context.helpers() == 0 { pool.current_num_threads() } else { 1 };
        let means = Means { settings: self.settings(), threads };
        let (bounding, tasks) = pool.install(|| Bounding::new(&self.division, &mut self.known, means));
        if tasks.is_empty() {
            return self.conclude(bounding).map(|plan| Some(Slice::Done(Presolved::Plan(plan))));
        }
        self.rounds += 1;
        let is_lopsided = bounding.largest_share > self.most_share;
        self.areas = (!is_lopsided).then(|| (bounding, Round::post("areas", tasks, context)));
        self.offer(context);
        if is_lopsided { Ok(None) } else { GO_ON }
    }

    fn end_areas(
        &mut self,
        outputs: Outputs<bounding::Note>,
        context: &mut dyn Context,
        pool: &ThreadPool,
    ) -> Step {
        let Some((bounding, round)) = self.areas.take() else { return GO_ON };
        self.division.shelved.clear();
        if !pool.install(|| Bounding::learn(&mut self.division, &mut self.known, outputs)) {
            return Ok(None);
        }
        let receipts = bounding.receipts(&self.known);
        let checked = pool.install(|| plan::checked_bound(&self.instance, &bounding.division, &receipts))?;
        let (cost, bound) = (self.division.forest.cost(), bounding.bound(&self.known));
        context.raise_bound(checked.unwrap_or(bound + self.instance.offset()));
        tracing::debug!(cost, bound, subtours = bounding.division.subtours.len(), at = ?self.born.elapsed(), "bounded");
        self.offer(context);
        let rest = LEAST_REHEARSAL.max(round.posted.elapsed());
        (self.is_in_tail, self.areas_due) =
            (false, REHEARSAL_PER_ROUND.map(|share| Instant::now() + rest.mul_f64(share)));
        GO_ON
    }

    fn offer(&mut self, context: &mut dyn Context) {
        if self.division.forest.cost() < self.offered {
            // This passes on the tasks that were just posted, so that others work while the plan is verified.
            context.interrupted();
            self.offered = self.division.forest.cost();
            self.division.forest.solution(&self.division.map).into_iter().for_each(|it| context.offer(it));
        }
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

/// The checker takes seconds to read a large file. If there is no thread for that, its first use reads it.
fn read_beside(instance: &Arc<steiner::Instance>) {
    let instance = instance.clone();
    _ = std::thread::Builder::new()
        .stack_size(WORKER_STACK_BYTES)
        .spawn(move || drop(instance.checkers_reading()));
}
