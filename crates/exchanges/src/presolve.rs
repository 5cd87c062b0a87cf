//! The plain solver bounds the root at one set of prices after another, and the heuristics take turns. Both run on threads
//! of their own, so this one is free to show, to save and to pause.

use crate::blueprint::{self, Blueprint, Stage, Work};
use crate::forest::Forest;
use crate::frontier::Frontier;
use crate::heuristic::{Effort, Pool};
use crate::known::Known;
use crate::map::Map;
use crate::node::decision;
use crate::prices::{Prices, covers};
use crate::relaxation::framed;
use crate::rounds::Rounds;
use crate::tuning::{
    FINE_GAP, IDLE_TURNS, LAST_REPORTS, MENDING_SHARE, MOMENT, MOST_KNOWN_NODES, MOST_SEARCHED_SITES,
    ROUGH_GAP, ROUNDS, TURNS_FOR_A_PLAN,
};
use proof::format::{ExchangeNode, ExchangeRecord, Record};
use rules::stored::foreign;
use rules::{Background, Crew};
use search::{Context, Cost, DraftTimer, Failure, Presolved, Slice};
use std::sync::Arc;
use std::time::{Duration, Instant};
use steiner::graph::TOO_DEAR;

pub struct Presolver {
    map: Arc<Map>,
    seed: u64,
    pool: Pool,
    known: Known,
    work: Work,
    /// Of the heuristics, on a copy of the pool.
    turn: Option<Background<Pool>>,
    /// Of the best plan, and of the last of this relaxation's trees that was mended.
    cost: Cost,
    seen: Cost,
    /// This presolver's time at work, and that of its turns.
    spent: Duration,
    mending: Duration,
    timer: DraftTimer,
}

impl Presolver {
    pub fn new(map: Arc<Map>, start: Option<Forest>, seed: u64) -> Self {
        let (known, work, spent, mending, timer) = Default::default();
        let (cost, pool) = (start.as_ref().map_or(TOO_DEAR, |own| own.cost(&map)), Pool::new(start, seed));
        Self { map, seed, pool, known, work, turn: None, cost, seen: Cost::MAX, spent, mending, timer }
    }

    fn is_closed(&self) -> Result<bool, Failure> {
        Ok(self.known.root.receipt().claim() >= self.cost.min(self.map.ceiling()?.unwrap_or(TOO_DEAR)))
    }

    fn is_small(&self) -> bool {
        self.map.site_count() <= MOST_SEARCHED_SITES
    }

    /// Takes the engine's best solution, or gives it a better one.
    fn exchange(&mut self, context: &mut dyn Context) {
        let held = context.best();
        let cheaper = held.as_ref().filter(|held| held.cost < self.cost);
        if let Some(other) = cheaper.and_then(|held| Forest::decode(&self.map, &held.bytes)) {
            (self.cost, self.pool.best) = (other.cost(&self.map), Some(other));
        } else if let Some(best) = &self.pool.best
            && held.is_none_or(|held| self.cost < held.cost)
        {
            context.offer(best.solution(&self.map));
        }
    }

    /// A bound that rules out every plan is no cost.
    fn show(&self, bound: Cost, context: &mut dyn Context) -> Result<(), Failure> {
        if self.pool.best.is_some() || bound < self.map.target(context)?.cutoff {
            context.raise_bound(bound);
        }
        Ok(())
    }

    fn begin_turn(&mut self, effort: Effort, threads: usize) -> Result<(), Failure> {
        let (map, mut pool) = (self.map.clone(), self.pool.clone());
        self.work.is_mended = effort != Effort::Quick;
        self.turn = Some(Crew::new(threads)?.in_background(move |stop| {
            pool.guide = pool.guide.or_else(|| {
                let first = map.file.first_solution(&|| stop.is_set())?;
                Some(Forest::of_edges(&map, map.file.edge_ids_of(&first.bytes)?))
            });
            pool.turn(&map, effort, stop);
            pool
        }));
        Ok(())
    }

    fn end_turn(&mut self, found: Pool) {
        let before = (self.cost, self.pool.overload(&self.map));
        self.pool.merge(&self.map, found);
        (self.turn, self.cost) = (None, self.pool.best.as_ref().map_or(TOO_DEAR, |own| own.cost(&self.map)));
        let is_idle = std::mem::replace(&mut self.work.is_mended, true)
            && matches!(self.work.stage, Stage::Improving)
            && (self.cost, self.pool.overload(&self.map)) >= before;
        self.work.idle_turns = if is_idle { self.work.idle_turns + 1 } else { 0 };
    }

    /// Takes the relaxation's bound. Returns whether that has ended.
    fn read_bound(&mut self, moment: Duration, context: &mut dyn Context) -> Result<bool, Failure> {
        let Stage::Pricing(rounds) = &mut self.work.stage else { return Ok(false) };
        let (Some(relaxation), root) = (rounds.begun(), &mut self.known.root) else { return Ok(false) };
        let (has_ended, receipt) = (relaxation.wait(moment)?, relaxation.receipt()?);
        let lacks_record = has_ended && root.record.is_none() && receipt.claim() == root.receipt().claim();
        if receipt.claim() > root.receipt().claim() || lacks_record {
            root.record = if has_ended { relaxation.record(&|| !context.interrupted())? } else { None };
            (root.node, root.receipt) = (relaxation.node.clone(), receipt.to_parts());
            self.show(receipt.claim(), context)?;
        }
        Ok(has_ended)
    }

    fn price(&mut self, threads: usize, context: &mut dyn Context) -> Result<(), Failure> {
        let (has_ended, is_large) = (self.read_bound(MOMENT, context)?, !self.is_small());
        let is_over = self.is_closed()? && (self.known.root.record.is_some() || !self.map.is_certifying());
        let Self { map, pool, work: Work { stage: Stage::Pricing(rounds), binds, .. }, .. } = self else {
            return Ok(());
        };
        let round = rounds.count;
        if is_over {
            self.end_pricing(round, threads);
            return Ok(());
        }
        let hint = pool.guide.as_ref().or(pool.best.as_ref());
        let (relaxation, prices) =
            rounds.work(map, (hint, map.target(context)?.cutoff), (threads, self.seed))?;
        let (cost, gap) = relaxation.progress().unwrap_or((self.seen, 1.0));
        let has_time = pool.best.is_none() || self.mending < self.spent.mul_f64(MENDING_SHARE);
        let is_due = has_ended || has_time && (cost < self.seen || gap < ROUGH_GAP || *binds);
        let Some(relaxed) = is_due.then(|| relaxation.best(map)).flatten() else {
            has_ended.then(|| self.end_pricing(round, threads));
            return Ok(());
        };
        let next = prices.next(map, &relaxed)?.filter(|_| round < ROUNDS[0]);
        let overload = relaxed.forest.overload(map);
        *binds = overload > 0 || prices.has_priced_cover();
        let is_spent = has_ended
            || is_large && gap < if next.is_some() { ROUGH_GAP } else { FINE_GAP * f64::from(*binds) };
        tracing::debug!(round, relaxed.value, gap, overload, is_spent, "relaxed");
        self.known.root.split = decision(map, prices, &relaxed).ok().flatten().or(self.known.root.split);
        let is_news = std::mem::replace(&mut self.seen, if is_spent { Cost::MAX } else { cost }) > cost;
        let needs_more = *binds && !is_spent && (next.is_none() || pool.best.is_none());
        pool.guide = Some(relaxed.forest);
        match next {
            _ if !is_spent => {}
            Some(next) => rounds.go_on(next),
            None => self.end_pricing(round, threads),
        }
        if is_news || has_ended {
            self.begin_turn(Effort::Quick, if is_spent { threads } else { threads.div_ceil(4) })?;
        } else if needs_more {
            self.begin_turn(Effort::Thorough, threads.div_ceil(2))?;
        }
        Ok(())
    }

    fn end_pricing(&mut self, rounds: u32, threads: usize) {
        (self.work.stage, self.work.per_round) =
            (Stage::Improving, self.work.spent * threads as u32 / rounds);
    }

    fn improve(&mut self, threads: usize) -> Result<(), Failure> {
        let Work { idle_turns, binds, .. } = self.work;
        let has_done = match self.pool.best {
            Some(_) => !binds || idle_turns >= IDLE_TURNS && self.is_small(),
            None => idle_turns >= TURNS_FOR_A_PLAN && self.is_small(),
        };
        if has_done || self.is_closed()? {
            self.work.stage = Stage::Searching(Frontier::default());
            return Ok(());
        }
        if let (None, Some(nearest), TURNS_FOR_A_PLAN) = (&self.pool.best, &self.pool.nearest, idle_turns) {
            let roots =
                Vec::from_iter(nearest.overloads(&self.map).map(|own| self.map.exchanges[own.0].root));
            let (count, places) = (nearest.overload(&self.map), self.map.names(&roots));
            tracing::warn!(
                "no plan keeps the capacities so far, and there may be none. The nearest has {count} premises too many, at {places}"
            );
        }
        self.begin_turn(Effort::Thorough, threads)
    }

    fn search(&mut self, threads: usize, context: &mut dyn Context) -> Result<(), Failure> {
        let Work { stage: Stage::Searching(frontier), per_round, .. } = &mut self.work else { return Ok(()) };
        let has_long_nodes = *per_round >= self.map.long_node && self.known.count() < MOST_KNOWN_NODES;
        let may_begin = self.pool.best.is_none() || has_long_nodes && context.helpers() == 0;
        if frontier.advance((&self.map, &mut self.known), (threads, may_begin), context)? {
            self.work.stage = Stage::Over;
        }
        Ok(())
    }

    /// About a moment's work.
    fn step(&mut self, threads: usize, context: &mut dyn Context) -> Result<(), Failure> {
        if let Some(turn) = &self.turn {
            self.work.stage.rounds().into_iter().filter_map(Rounds::begun).for_each(|own| own.grant(threads));
            match turn.wait_for(MOMENT)? {
                Some(found) => self.end_turn(found),
                None => _ = self.read_bound(MOMENT / 100, context)?,
            }
            return Ok(());
        }
        match self.work.stage {
            _ if !self.work.is_mended => self.begin_turn(Effort::Quick, threads),
            Stage::Fresh => {
                self.known.root.node = ExchangeNode { covers: covers(&self.map)?, ..ExchangeNode::default() };
                self.work.stage =
                    Stage::Pricing(Rounds::new(Prices::new(self.known.root.node.clone())).into());
                Ok(())
            }
            Stage::Pricing(_) => self.price(threads, context),
            Stage::Improving => self.improve(threads),
            Stage::Searching(_) => self.search(threads, context),
            Stage::Over => Ok(()),
        }
    }

    fn pause(&mut self, is_enough: &dyn Fn() -> bool) {
        self.turn.iter().for_each(|turn| turn.pause(true));
        let mut begun = Vec::from_iter(self.work.stage.rounds().into_iter().filter_map(Rounds::begun));
        begun.iter_mut().for_each(|own| own.grant(0));
        begun.iter().for_each(|own| own.await_pause(is_enough));
    }

    fn draft(&mut self, context: &mut dyn Context) -> Result<Vec<u8>, Failure> {
        self.read_bound(Duration::ZERO, context)?;
        if matches!(self.work.stage, Stage::Searching(_)) {
            let open = self.known.all_open(self.map.target(context)?);
            self.show(open.iter().map(|own| own.bound).min().unwrap_or(0), context)?;
        }
        let (Pool { best, guide, nearest, .. }, map) = (&self.pool, &*self.map);
        let guides = [guide, nearest].map(|own| Some(own.as_ref()?.bitmap(map).into()));
        let best = best.as_ref().map(|own| own.solution(map));
        let draft = blueprint::encode(best.as_ref(), &self.known, Some((&self.work, &guides)))?;
        self.timer.on_draft(&draft);
        Ok(draft)
    }

    fn conclude(&mut self) -> Result<Presolved, Failure> {
        if let Some(best) = &self.pool.best {
            return blueprint::encode(Some(&best.solution(&self.map)), &self.known, None)
                .map(Presolved::Plan);
        } else if self.map.ceiling()?.is_none() {
            return Err(Failure(
                "cost overflow: no plan that keeps the capacities costs less than 2^60 units".into(),
            ));
        }
        let mut records = framed(&Record::Exchanges(ExchangeRecord::NoPlan))?;
        let target = self.map.target(&search::Cheapest::default())?;
        records.extend(self.known.closing_records(target).flatten());
        _ = self.map.refutation.set(records);
        Ok(Presolved::Infeasible)
    }
}

impl search::Presolver for Presolver {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        self.turn.iter().for_each(|turn| turn.pause(false));
        self.exchange(context);
        loop {
            let (began, was_mending) = (Instant::now(), self.turn.is_some());
            self.step(threads.max(*context.threads().start()), context)?;
            self.exchange(context);
            let took = began.elapsed();
            (self.spent, self.work.spent) = (self.spent + took, self.work.spent + took);
            self.mending += took * u32::from(was_mending);
            self.timer.add(took);
            if matches!(self.work.stage, Stage::Over) {
                return self.conclude().map(Slice::Done);
            }
            let (is_pausing, since) = (context.wants_pause(), Instant::now());
            let is_due = self.timer.is_due(is_pausing);
            if context.interrupted() {
                self.pause(&|| true);
                let has_plan = self.pool.best.is_some() && !is_pausing;
                return Ok(if has_plan {
                    Slice::Done(Presolved::Plan(self.draft(context)?))
                } else {
                    Slice::Paused
                });
            } else if is_pausing {
                self.pause(&|| context.interrupted() || is_due && since.elapsed() > LAST_REPORTS);
            }
            if is_due {
                return self.draft(context).map(Slice::Draft);
            } else if is_pausing {
                return Ok(Slice::Paused);
            }
        }
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let Blueprint { best, known, work } = blueprint::decode(draft)?;
        if let Some(best) = best.filter(|best| best.cost < self.cost) {
            let forest = Forest::decode(&self.map, &best.bytes).ok_or_else(foreign)?;
            (self.cost, self.pool.best) = (forest.cost(&self.map), Some(forest));
        }
        let is_ahead = |own: &Work| own.spent > self.work.spent || self.work.spent.is_zero();
        if let Some((work, guides)) = work.filter(|own| is_ahead(&own.0)) {
            [self.pool.guide, self.pool.nearest] = guides.map(|own| Forest::of_bitmap(&self.map, &own?));
            (self.known, self.work, self.turn, self.seen) = (known, work, None, Cost::MAX);
            // Its turns must not repeat those of the last life.
            self.pool.reseed(self.work.spent.as_nanos() as u64);
        } else if known.root.receipt().claim() > self.known.root.receipt().claim() {
            self.known.root = known.root;
        }
        Ok(())
    }
}
