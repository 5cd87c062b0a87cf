//! The root: the plain solver bounds it at one set of prices after another, and then the heuristics take turns.

use crate::blueprint::{Blueprint, Bound};
use crate::branch::{decision, expand};
use crate::forest::Forest;
use crate::heuristic::{Effort, Pool};
use crate::map::Map;
use crate::prices::{Prices, covers};
use crate::relaxation::Relaxation;
use crate::tuning::{
    DRAFT_PAUSE, FINE_GAP, IDLE_TURNS, MENDING_SHARE, MOST_SEARCHED_SITES, NODES_FOR_A_PLAN, ROUGH_GAP,
    ROUNDS, TURNS_FOR_A_PLAN,
};
use local::Checkpoint;
use proof::format::ExchangeNode;
use rules::Crew;
use rules::stored::foreign;
use search::{Cheapest, Context, Cost, Expansion, Failure, Presolved, Slice};
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::graph::TOO_DEAR;

pub struct Presolver {
    map: Arc<Map>,
    seed: u64,
    pool: Pool,
    bound: Bound,
    stage: Stage,
    /// Of prices, and of the heuristics' turns in vain.
    rounds: u32,
    idle_turns: u32,
    /// Whether the relaxation's last tree broke a capacity, or needed a price to keep one.
    binds: bool,
    began: Instant,
    mending: Duration,
    drafted: Instant,
}

enum Stage {
    Fresh,
    Waiting(Prices, Option<Checkpoint>),
    /// With the cost of the last tree that was mended.
    Relaxing(Prices, Box<Relaxation>, Cost),
    Improving,
    Over,
}

impl Presolver {
    pub fn new(map: Arc<Map>, start: Option<Forest>, seed: u64) -> Self {
        let (bound, rounds, idle_turns, binds, mending) = Default::default();
        let (pool, began) = (Pool::new(start, seed), Instant::now());
        Self {
            map,
            seed,
            pool,
            bound,
            stage: Stage::Fresh,
            rounds,
            idle_turns,
            binds,
            began,
            mending,
            drafted: began,
        }
    }

    fn cost(&self) -> Cost {
        self.pool.best.as_ref().map_or(TOO_DEAR, |best| best.cost(&self.map))
    }

    fn is_closed(&self) -> bool {
        self.bound.receipt().claim() >= self.cost()
    }

    /// Takes the engine's best solution, or gives it a better one.
    fn exchange(&mut self, context: &mut dyn Context) {
        let (held, own) = (context.best(), self.cost());
        if let Some(held) = held.as_ref().filter(|held| held.cost < own) {
            self.pool.best = Forest::decode(&self.map, &held.bytes).or(self.pool.best.take());
        } else if let Some(best) = self.pool.best.as_ref().filter(|_| held.is_none_or(|held| own < held.cost))
        {
            context.offer(best.solution(&self.map));
        }
    }

    fn turn(&mut self, effort: Effort, threads: usize, context: &mut dyn Context) -> Result<(), Failure> {
        let (pool, map, stage) = (&mut self.pool, &*self.map, &self.stage);
        let is_enough = |context: &dyn Context| {
            // Its clock is kept by waiting for it.
            if let (Stage::Relaxing(_, own, _), Effort::Thorough) = (stage, effort) {
                _ = own.wait();
            }
            context.interrupted() || context.wants_pause() && effort == Effort::Thorough
        };
        Crew::new(threads)?.attend(context, is_enough, |stop, _| pool.turn(map, effort, stop));
        self.exchange(context);
        Ok(())
    }

    fn begin(&mut self, threads: usize, context: &mut dyn Context) -> Result<Stage, Failure> {
        let file = &self.map.file;
        let first =
            file.first_solution(&|| context.interrupted()).and_then(|own| file.edge_ids_of(&own.bytes));
        self.pool.guide = first.map(|edges| Forest::of_edges(&self.map, edges));
        self.turn(Effort::Quick, threads, context)?;
        let node = ExchangeNode { covers: covers(&self.map)?, ..ExchangeNode::default() };
        self.bound.node = node.clone();
        Ok(Stage::Waiting(Prices::new(node), None))
    }

    /// Returns the next stage once this relaxation has no more to give.
    fn relax(&mut self, threads: usize, context: &mut dyn Context) -> Result<Option<Stage>, Failure> {
        let (Stage::Relaxing(prices, relaxation, seen), map) = (&mut self.stage, &*self.map) else {
            return Ok(None);
        };
        let (has_ended, receipt) = (relaxation.wait()?, relaxation.receipt()?);
        if receipt.claim() > self.bound.receipt().claim() || has_ended && receipt == self.bound.receipt() {
            let record = if has_ended { relaxation.record(&|| !context.interrupted())? } else { None };
            self.bound =
                Bound { node: prices.node.clone(), receipt: receipt.to_parts(), record, ..self.bound };
            context.raise_bound(receipt.claim());
        }
        let (cost, gap) = relaxation.progress().unwrap_or((*seen, 1.0));
        let has_time = self.pool.best.is_none() || self.mending < self.began.elapsed().mul_f64(MENDING_SHARE);
        let is_due = has_ended || has_time && (cost < *seen || gap < ROUGH_GAP || self.binds);
        let Some(relaxed) = is_due.then(|| relaxation.best(map)).flatten() else {
            return Ok(has_ended.then_some(Stage::Improving));
        };
        let since = Instant::now();
        let next = prices.next(map, &relaxed)?.filter(|_| self.rounds < ROUNDS[0]);
        self.binds = relaxed.forest.overload(map) > 0 || prices.has_priced_cover();
        let is_large = map.site_count() > MOST_SEARCHED_SITES;
        let is_spent = has_ended
            || is_large && gap < if next.is_some() { ROUGH_GAP } else { FINE_GAP * f64::from(self.binds) };
        tracing::debug!(
            self.rounds,
            relaxed.value,
            gap,
            overload = relaxed.forest.overload(map),
            is_spent,
            "relaxed"
        );
        self.bound.split = decision(map, prices, &relaxed).ok().flatten().or(self.bound.split);
        let is_news = std::mem::replace(seen, cost) > cost;
        self.pool.guide = Some(relaxed.forest);
        if is_news || has_ended {
            self.turn(Effort::Quick, if is_spent { threads } else { threads.div_ceil(4) }, context)?;
        } else if self.binds && !is_spent && (next.is_none() || self.pool.best.is_none()) {
            self.turn(Effort::Thorough, threads.div_ceil(2), context)?;
        }
        self.mending += since.elapsed();
        let next = next.filter(|_| !self.is_closed());
        Ok(is_spent.then(|| next.map_or(Stage::Improving, |next| Stage::Waiting(next, None))))
    }

    fn improve(&mut self, threads: usize, context: &mut dyn Context) -> Result<Option<Stage>, Failure> {
        let (before, is_small) = (self.cost(), self.map.site_count() <= MOST_SEARCHED_SITES);
        let has_done = self.idle_turns >= IDLE_TURNS && is_small || !self.binds;
        if self.pool.best.is_some() && (has_done || self.is_closed()) {
            return Ok(Some(Stage::Over));
        }
        let nearest = self.pool.overload(&self.map);
        self.turn(Effort::Thorough, threads, context)?;
        let has_gained = self.cost() < before || self.pool.overload(&self.map) < nearest;
        self.idle_turns = if has_gained { 0 } else { self.idle_turns + u32::from(!context.wants_pause()) };
        if self.pool.best.is_none() && self.idle_turns >= TURNS_FOR_A_PLAN {
            self.pool.best = self.any_plan(if is_small { NODES_FOR_A_PLAN } else { 0 }, context)?;
        }
        Ok(None)
    }

    /// The engine searches only from a plan. `None` if it was interrupted.
    fn any_plan(&self, nodes: u32, outer: &dyn Context) -> Result<Option<Forest>, Failure> {
        let (map, mut open, mut found) = (&*self.map, vec![Vec::new()], Lacking(Cheapest::default()));
        for _ in 0..nodes {
            let Some(code) = open.pop() else { break };
            if let Expansion::Split(decision) = expand(map, &code, &self.bound.node, &mut found)?.0 {
                open.extend([decision.complement(), decision].map(|own| [&code[..], &[own]].concat()));
            }
            if found.0.best.is_some() || outer.interrupted() {
                return Ok(found.0.best.and_then(|best| Forest::decode(map, &best.bytes)));
            }
        }
        let overloads = Vec::from_iter(self.pool.nearest.iter().flat_map(|own| own.overloads(map)));
        let roots = Vec::from_iter(overloads.iter().map(|own| map.exchanges[own.0].root));
        Err(Failure(format!(
            "{} the capacities, since two exchanges share no cable. The nearest has {} premises too many, at {}",
            if open.is_empty() { "no plan keeps" } else { "no plan was found that keeps" },
            self.pool.overload(map),
            map.names(&roots),
        )))
    }

    /// `None` while there is no plan.
    fn blueprint(&self) -> Result<Option<Vec<u8>>, Failure> {
        let at_work = match &self.stage {
            Stage::Waiting(prices, checkpoint) => Some((prices.node.clone(), checkpoint.clone())),
            Stage::Relaxing(prices, relaxation, _) => Some((prices.node.clone(), relaxation.checkpoint())),
            Stage::Over => None,
            // A draft must differ from a plan, and its successor needs a tree to follow.
            Stage::Fresh | Stage::Improving => Some((self.bound.node.clone(), None)),
        };
        let best = self.pool.best.as_ref().map(|best| best.solution(&self.map));
        best.map(|best| Blueprint { best, bound: self.bound.clone(), at_work }.encode()).transpose()
    }

    fn put_aside(&mut self) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Over) {
            Stage::Relaxing(prices, relaxation, _) => Stage::Waiting(prices, relaxation.checkpoint()),
            other => other,
        };
    }
}

/// A context with no solution at first, in which a node that holds none closes.
struct Lacking(Cheapest);

impl Context for Lacking {
    fn cutoff(&self) -> Cost {
        self.0.cutoff().min(TOO_DEAR)
    }

    fn best(&self) -> Option<Arc<search::Solution>> {
        self.0.best()
    }

    fn offer(&mut self, solution: search::Solution) {
        self.0.offer(solution);
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

impl search::Presolver for Presolver {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        loop {
            self.exchange(context);
            let threads = threads.max(*context.threads().start());
            let next = match &mut self.stage {
                Stage::Fresh => Some(self.begin(threads, context)?),
                Stage::Waiting(prices, checkpoint) => {
                    let (hint, node) =
                        (self.pool.guide.as_ref().or(self.pool.best.as_ref()), prices.node.clone());
                    let relaxation =
                        Relaxation::start(&self.map, node, hint, (threads, self.seed), checkpoint.take())?;
                    self.rounds += 1;
                    Some(Stage::Relaxing(prices.clone(), relaxation.into(), Cost::MAX))
                }
                Stage::Relaxing(_, own, _) if 2 * own.threads <= threads => {
                    self.put_aside();
                    None
                }
                Stage::Relaxing(..) => self.relax(threads, context)?,
                Stage::Improving => self.improve(threads, context)?,
                Stage::Over => None,
            };
            if let Some(next) = next {
                self.stage = next;
            }
            if context.wants_pause() {
                self.put_aside();
                return Ok(Slice::Paused);
            } else if context.interrupted() || matches!(self.stage, Stage::Over) {
                self.put_aside();
                return Ok(self
                    .blueprint()?
                    .map_or(Slice::Paused, |plan| Slice::Done(Presolved::Plan(plan))));
            } else if self.drafted.elapsed() > DRAFT_PAUSE
                && let Some(draft) = self.blueprint()?
            {
                self.drafted = Instant::now();
                return Ok(Slice::Draft(draft));
            }
        }
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let Blueprint { best, bound, at_work } = Blueprint::decode(draft)?;
        if best.cost < self.cost() {
            self.pool.best = Some(Forest::decode(&self.map, &best.bytes).ok_or_else(foreign)?);
        }
        if let (Stage::Fresh, Some((node, checkpoint))) = (&self.stage, at_work) {
            self.stage = Stage::Waiting(Prices::new(node), checkpoint);
        }
        if bound.receipt().claim() > self.bound.receipt().claim() {
            self.bound = bound;
        }
        Ok(())
    }
}
