//! Keeps the areas' attempts going and rehearses their borders beside them, until the incumbent is optimal in every area.

use crate::bookmark::{Bookmark, Nested};
use crate::bounding::{Bounding, Wishes};
use crate::chore::{Chore, beside};
use crate::clustering;
use crate::codec::damaged;
use crate::division::Division;
use crate::map::Map;
use crate::marking::Marking;
use crate::pace::{Pace, Threads};
use crate::partition::Partition;
use crate::plan::{self, Proved};
use crate::rehearsal::{self, Rehearsal};
use crate::round::Round;
use crate::showing::Showing;
use crate::tuning::{
    ADOPTED_VERTICES, AREAS_PER_STRAGGLER, COST_PER_FIRST_TEMPTATION, COST_PER_LAST_GAP, COST_PER_LOSS,
    COST_PER_NEAR_GAP, JOINT_REHEARSALS, LEAST_SAVED_AGE, LOSS_PER_OWN_GAP, LOSS_PER_TEMPTATION,
    MOST_WINDOW_THREADS, NAP, OWN_GAPS_PER_LOSS, REHEARSALS_BEFORE_MERGES,
};
use crate::{opening, regret};
use rayon::ThreadPool;
use search::{Context, Cost, Failure, Presolved, Slice};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

pub struct Planner {
    instance: Arc<steiner::Instance>,
    division: Division,
    /// From the end of the first rehearsal on.
    bounding: Option<Bounding>,
    /// With its windows that are under way.
    rehearsal: Option<(Rehearsal, Option<Round<rehearsal::Note>>)>,
    /// What the borders lost at the last review.
    loss: Cost,
    /// Areas' plans that the incumbent has yet to take from.
    unadopted: Vec<Wishes>,
    pace: Pace,
    showing: Showing,
    reviewing: Chore,
    /// Every area has had an attempt once, so the map has a fair bound.
    is_bounded: bool,
    marking: Marking,
    born: Instant,
    limits: Limits,
}

#[derive(Clone, Copy)]
pub struct Limits {
    /// The share of the sites above which one area makes dividing useless.
    pub most_share: f64,
    pub first_mark: Duration,
    pub mark_every: Duration,
    /// For tests: the sites of an area with several exchanges, and by how much the areas' time is divided.
    pub most_sites: Option<usize>,
    pub haste: u32,
}

/// `None` means that the map had better be solved whole.
pub type Step = Result<Option<Slice>, Failure>;

const GO_ON: Step = Ok(Some(Slice::Paused));

impl Planner {
    /// From the best plan that is held, or else from a heuristic's. `None` if the map had better be solved whole.
    pub fn begin(
        mut showing: Showing,
        context: &dyn Context,
        pool: &ThreadPool,
        limits: Limits,
    ) -> Result<Option<Self>, Failure> {
        let instance = showing.instance.clone();
        let (born, settings, all) = (Instant::now(), settings(&instance), threads(context, pool).all);
        let map = Map::new(instance);
        let Some(forest) = opening::first_plan(&map, settings, context, pool)? else { return Ok(None) };
        tracing::debug!(cost = forest.cost(), at = ?born.elapsed(), "first plan");
        showing.offer(&forest, true, pool);
        let gap_ppm = context.gap_ppm();
        let limit = |sites| limits.most_sites.unwrap_or_else(|| clustering::most_sites(sites, all, gap_ppm));
        let divided = beside(pool, context, || opening::divide(map, forest, limit));
        let Some((division, most_sites)) = divided else { return Ok(None) };
        let mut sites = clustering::sites(&division.map, &division.watershed);
        sites.retain(|&count| count > 0);
        let largest = sites.iter().copied().max().unwrap_or(0);
        tracing::debug!(areas = sites.len(), largest, at = ?born.elapsed(), "divided");
        if largest == 0 || largest as f64 > limits.most_share * sites.iter().sum::<usize>() as f64 {
            return Ok(None);
        }
        let mut own =
            Self::new(division, showing, None, Pace::new(&sites, all, most_sites, limits.haste), limits);
        own.born = born;
        pool.install(|| own.rehearse(own.division.forest.cost() / COST_PER_FIRST_TEMPTATION));
        Ok(Some(own))
    }

    pub fn resume(
        showing: Showing,
        (bookmark, nested): (Bookmark, Nested),
        pool: &ThreadPool,
        limits: Limits,
    ) -> Result<Self, Failure> {
        let instance = showing.instance.clone();
        let settings = settings(&instance);
        pool.install(|| {
            let (division, partition, wishes) = bookmark.open(Map::new(instance))?;
            let bounding = Bounding::new(&division, (partition, wishes), nested, settings);
            Ok(Self::new(division, showing, Some(bounding), bookmark.pace, limits))
        })
    }

    fn new(
        division: Division,
        showing: Showing,
        bounding: Option<Bounding>,
        pace: Pace,
        limits: Limits,
    ) -> Self {
        Self {
            instance: division.map.instance.clone(),
            division,
            bounding,
            rehearsal: None,
            loss: 0,
            unadopted: Vec::new(),
            pace,
            showing,
            reviewing: Chore::default(),
            is_bounded: false,
            marking: Marking::new(limits.mark_every),
            born: Instant::now(),
            limits,
        }
    }

    pub fn step(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        self.pause_attempts(false);
        let (began, mut step) = (Instant::now(), self.advance(context, pool));
        self.marking.add(began.elapsed());
        // It may never run again.
        let waits = context.wants_pause() || context.best().is_none();
        self.showing.pass_on(waits, context)?;
        if matches!(step, Ok(Some(Slice::Paused))) && self.is_mark_due(context) {
            step = self.mark(context, pool);
        }
        self.pause_attempts(context.wants_pause());
        step
    }

    fn pause_attempts(&mut self, is_paused: bool) {
        self.bounding.iter_mut().flat_map(Bounding::attempts).for_each(|attempt| attempt.pause(is_paused));
    }

    fn advance(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        if let Some(bounding) = &mut self.bounding {
            let Some(better) = bounding.collect()? else { return Ok(None) };
            self.unadopted.extend(better);
            self.is_bounded |= bounding.untried() == 0;
        }
        let (threads, is_in_hand) = (threads(context, pool), self.post_attempts(context, pool)?);
        let is_windows_turn = self.rehearsal.as_ref().is_some_and(|(_, round)| round.is_some());
        // On one thread the planner and its hand take turns.
        if threads.all == 1 && is_in_hand {
            std::thread::sleep(NAP);
        } else if !self.unadopted.is_empty() && !is_windows_turn {
            self.adopt(pool);
        } else if self.rehearsal.is_some() {
            return self.advance_rehearsal(context, pool);
        } else if self.is_proved() {
            self.show(true, context, pool)?;
            return self.conclude().map(|plan| Some(Slice::Done(Presolved::Plan(plan))));
        } else {
            self.show(false, context, pool)?;
            let is_near = self.is_near(context);
            if self.is_review_due(threads, is_near) {
                pool.install(|| self.review(is_near));
            } else if !self.take_one_in_hand(threads)? {
                std::thread::sleep(NAP);
            }
        }
        GO_ON
    }

    /// Returns whether the planner has one in hand.
    fn post_attempts(&mut self, context: &dyn Context, pool: &ThreadPool) -> Result<bool, Failure> {
        let (threads, board) = (threads(context, pool), context.board());
        let Some(bounding) = &mut self.bounding else { return Ok(false) };
        // Hard areas are the critical path, but the first bound comes before them.
        let reserved = if self.is_bounded { threads.all.div_ceil(2) } else { threads.all };
        // Where the borders lose far more than the areas, those will begin again anyway.
        let for_windows = match self.rehearsal {
            None => 0,
            Some(_) if self.loss / LOSS_PER_OWN_GAP > bounding.partition.own_gaps() => {
                threads.all.min(MOST_WINDOW_THREADS.max(threads.all / 2))
            }
            Some(_) => threads.all / 2,
        };
        let means = (threads, reserved, for_windows);
        pool.install(|| bounding.post((&self.division.forest, &self.pace), means, &board));
        context.interrupted();
        Ok(bounding.attempts().any(|attempt| attempt.is_in_hand()))
    }

    /// The one that was posted last is the least likely to run elsewhere. Returns whether it took one.
    fn take_one_in_hand(&mut self, threads: Threads) -> Result<bool, Failure> {
        let attempts = Vec::from_iter(self.bounding.iter_mut().flat_map(Bounding::attempts));
        if attempts.iter().any(|attempt| attempt.is_in_hand()) {
            return Ok(false);
        }
        let waiting = attempts.into_iter().filter(|attempt| threads.all == 1 || attempt.is_waiting());
        waiting.max_by_key(|attempt| attempt.posted).map_or(Ok(false), |it| it.take_in_hand().map(|()| true))
    }

    fn adopt(&mut self, pool: &ThreadPool) {
        let mut vertices = 0;
        let fits = |wishes: &&Wishes| {
            vertices += wishes.len();
            vertices - wishes.len() < ADOPTED_VERTICES
        };
        let count = self.unadopted.iter().take_while(fits).count();
        let wishes = Vec::from_iter(self.unadopted.drain(..count));
        pool.install(|| self.division.adopt(&wishes));
    }

    fn is_proved(&self) -> bool {
        let cost = self.division.forest.cost();
        self.bounding.as_ref().is_some_and(|it| it.is_closed() && it.partition.bound() >= cost)
    }

    fn show(&mut self, at_once: bool, context: &mut dyn Context, pool: &ThreadPool) -> Result<(), Failure> {
        self.showing.pass_on(at_once, context)?;
        self.showing.offer(&self.division.forest, at_once, pool);
        if let Some(bounding @ Bounding { partition, .. }) = &self.bounding
            && self.showing.raise_bound(partition, at_once, pool)
        {
            let (cost, own_gaps, untried) =
                (self.division.forest.cost(), partition.own_gaps(), bounding.untried());
            let open = partition.areas().filter(|it| it.1.is_open()).count();
            tracing::debug!(cost, bound = self.showing.bound(), own_gaps, untried, open, at = ?self.born.elapsed(), "bounded");
        }
        self.showing.pass_on(at_once, context)
    }

    /// Whether only a proof is left to gain: the areas are nearly closed, or the gap is small and the job asks for none.
    fn is_near(&self, context: &dyn Context) -> bool {
        let Some(bounding @ Bounding { partition, .. }) = &self.bounding else { return false };
        let cost = self.division.forest.cost();
        bounding.untried() == 0 && partition.own_gaps() < partition.bound() / COST_PER_LAST_GAP
            || context.gap_ppm() == 0 && cost.saturating_sub(self.showing.bound()) <= cost / COST_PER_NEAR_GAP
    }

    /// Borders are rehearsed once nearly all their areas have a plan of their own.
    fn is_review_due(&self, threads: Threads, is_near: bool) -> bool {
        self.bounding.as_ref().is_some_and(|bounding| {
            let stragglers = (bounding.partition.areas().count() / AREAS_PER_STRAGGLER).min(threads.all / 2);
            bounding.is_closed()
                || (is_near || bounding.untried() <= stragglers) && self.reviewing.is_due(false)
        })
    }

    /// Begins a rehearsal, if the borders lose enough beside the areas' own gaps.
    fn review(&mut self, is_near: bool) {
        let Some(bounding @ Bounding { partition, wishes, .. }) = &self.bounding else { return };
        self.division.shelved.clear();
        let regrets = self.reviewing.run(|| regret::all(&self.division, partition, wishes));
        let least =
            (partition.own_gaps() / OWN_GAPS_PER_LOSS).min(self.division.forest.cost() / COST_PER_LOSS);
        let (least, (_, loss)) =
            (if is_near { 0 } else { least }, regret::pins(partition, &regrets, is_near));
        self.loss = loss;
        if loss > least || bounding.is_closed() {
            let all: Cost = regrets.iter().map(|it| it.loss).sum();
            tracing::debug!(loss, all, least, is_near, at = ?self.born.elapsed(), "reviewed");
            self.division.grant(regrets.into_iter().map(|it| it.changes).filter(|it| !it.is_empty()));
            let [of_least, of_loss, of_cost] = LOSS_PER_TEMPTATION;
            let rough = (loss / of_loss).min(self.division.forest.cost() / of_cost);
            self.rehearse(if is_near { 1 } else { rough.max(least / of_least) });
        }
    }

    fn rehearse(&mut self, tolerance: Cost) {
        // The plan is then new all over, so it is first improved along all borders.
        let is_new = self.pace.rehearsals < JOINT_REHEARSALS;
        if is_new {
            let Division { map, watershed, .. } = &self.division;
            self.division.merge(&clustering::dense_borders(map, watershed, self.pace.most_sites));
            self.division.stir_borders();
        }
        self.rehearsal = Some((Rehearsal::new(is_new, self.pace.terms(tolerance)), None));
    }

    fn advance_rehearsal(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        let Some((rehearsal, windows)) = &mut self.rehearsal else { return GO_ON };
        if let Some(round) = windows {
            round.help(context)?;
            if let Some(outputs) = round.outputs(pool)? {
                let may_merge = self.pace.rehearsals >= REHEARSALS_BEFORE_MERGES;
                pool.install(|| rehearsal.learn(&mut self.division, outputs, may_merge));
                *windows = None;
            }
        } else if !pool.install(|| self.division.reprice()) {
            let wishes = pool.install(|| rehearsal.wishes(&mut self.division));
            if wishes.is_empty() {
                return self.end_rehearsal(context, pool);
            }
            let (division, settings) = (&self.division, settings(&self.instance));
            let tasks = |wish| rehearsal.tasks(division, wish, settings);
            *windows = Some(Round::post("windows", (wishes, tasks), context, pool));
            // The first rehearsal gains little on a plan that the areas are about to replace.
            if self.pace.rehearsals > 0 {
                self.show(false, context, pool)?;
            }
        }
        GO_ON
    }

    /// The areas follow the new borders and prices, wherever that is worth their work so far.
    fn end_rehearsal(&mut self, context: &mut dyn Context, pool: &ThreadPool) -> Step {
        (self.rehearsal, self.pace.rehearsals) = (None, self.pace.rehearsals + 1);
        let is_near = self.is_near(context);
        let Self { division, bounding, showing, instance, .. } = self;
        let count = pool.install(|| match bounding {
            Some(bounding) => {
                let Bounding { partition, wishes, .. } = &*bounding;
                showing.keep(partition);
                let (pinned, _) = regret::pins(partition, &regret::all(division, partition, wishes), is_near);
                let count = bounding.redraw(division, &pinned);
                // Whatever keeps a last loss from going, it cannot outlast all pins.
                let is_stuck = bounding.is_closed() && bounding.partition.bound() < division.forest.cost();
                if is_stuck { bounding.redraw(division, &vec![false; pinned.len()]) } else { count }
            }
            None => bounding.insert(Bounding::first(division, settings(instance))).untried(),
        });
        tracing::debug!(count, at = ?self.born.elapsed(), "cut out");
        let is_lopsided = |it: &Bounding| it.partition.largest_share() > self.limits.most_share;
        if self.bounding.as_ref().is_some_and(is_lopsided) {
            self.show(true, context, pool)?;
            return Ok(None);
        }
        self.post_attempts(context, pool)?;
        // Near a proof a few areas begin again every few seconds, and a bookmark is of all.
        if count > 0 && !is_near { self.mark(context, pool) } else { GO_ON }
    }

    fn is_mark_due(&self, context: &dyn Context) -> bool {
        let has_news = self.rehearsal.is_none() && self.bounding.as_ref().is_some_and(|it| it.has_news);
        // A successor would skip the rest of the first rehearsal, which is still better than to begin again for ever.
        let has_begun =
            self.bounding.is_some() || context.wants_pause() || self.born.elapsed() > self.limits.first_mark;
        has_begun && self.marking.is_due(has_news && self.unadopted.is_empty(), context)
    }

    fn mark(&mut self, context: &dyn Context, pool: &ThreadPool) -> Step {
        let Self { division, bounding, pace, .. } = self;
        let least_age = (context.helpers() == 0).then_some(LEAST_SAVED_AGE / self.limits.haste);
        let write = || match bounding {
            Some(own) => {
                own.has_news = false;
                let solvers = least_age.map(|least| own.solvers(least)).unwrap_or_default();
                Bookmark::write(division, (&own.partition, &own.wishes), (&own.certificates, solvers), *pace)
            }
            None => {
                let first = (&Partition::of(division), division.forest.parents());
                Bookmark::write(division, first, (&BTreeMap::new(), BTreeMap::new()), *pace)
            }
        };
        let bookmark = self.marking.write(|| pool.install(write));
        tracing::debug!(bytes = bookmark.len(), at = ?self.born.elapsed(), "marked");
        Ok(Some(Slice::Bookmark(bookmark)))
    }

    fn conclude(&mut self) -> Result<Vec<u8>, Failure> {
        let Bounding { partition, certificates, .. } = self.bounding.take().ok_or_else(damaged)?;
        debug_assert_eq!(partition.bound(), self.division.forest.cost());
        let solution = self.instance.solution_on(self.division.forest.laid()).ok_or_else(damaged)?;
        let division = partition.renumbered();
        let records = match settings(&self.instance).assurance {
            Assurance::Certify => {
                plan::records(&division, certificates.into_values().map(|it| it.into_vec()).collect())?
            }
            _ => Vec::new(),
        };
        Ok(Proved { solution, receipts: partition.receipts(), records, division }.encode())
    }
}

/// Those of the job, for costs that have been rounded already.
fn settings(instance: &steiner::Instance) -> Settings {
    let mut settings = instance.settings();
    (settings.rounding, settings.accepted_tolls) = (None, 0);
    settings
}

fn threads(context: &dyn Context, pool: &ThreadPool) -> Threads {
    Threads { all: pool.current_num_threads() + context.helpers(), here: pool.current_num_threads() }
}
