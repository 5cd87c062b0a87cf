//! Presolve in slices: first the relaxation, and then the root.

use crate::blueprint::{Blueprint, Stage, foreign};
use crate::crew::Crew;
use crate::forest::Forest;
use crate::heuristic::{crossover, guide_of_edges};
use crate::lp::Lp;
use crate::model::Model;
use crate::relaxation::Relaxation;
use crate::root::{Root, Shift};
use crate::tuning::DRAFT_WORK;
use search::{Context, Cost, Failure, Instance as _, Presolved, Receipt, Slice};
use std::sync::Arc;

pub struct Presolver {
    model: Arc<Model>,
    seed: u64,
    best: Forest,
    state: State,
}

enum State {
    Relaxing(Relaxation),
    Bounding(Box<Root>, Relaxed),
}

/// What the plain solver ended with.
struct Relaxed {
    plan: Vec<u8>,
    bound: Cost,
    /// Whether that is its proved optimum.
    is_solved: bool,
}

impl Presolver {
    pub fn new(model: Arc<Model>, first: Forest, seed: u64) -> Self {
        let relaxation = Relaxation { presolver: model.relaxed.presolver(seed), tree: None };
        Self { model, seed, best: first, state: State::Relaxing(relaxation) }
    }

    /// Takes what it can from the engine's best solution, and gives back the result.
    fn exchange(&mut self, context: &mut dyn Context) {
        let (network, held) = (&self.model.network, context.best());
        let cheaper = held.as_ref().filter(|held| held.cost < self.best.cost(network));
        if let Some(other) = cheaper.and_then(|held| Forest::decode(network, &held.bytes)) {
            self.best = crossover(network, self.best.clone(), other);
        }
        if held.is_none_or(|held| self.best.cost(network) < held.cost) {
            context.offer(self.best.solution(network));
        }
    }

    fn encode(&self, relaxed: Vec<u8>, stage: Stage) -> Result<Vec<u8>, Failure> {
        Blueprint { best: self.best.solution(&self.model.network), relaxed, stage }.encode()
    }

    /// Also returns the edges of its best tree.
    fn open_relaxed(&self, bytes: Vec<u8>) -> Result<(Relaxed, Option<Vec<u32>>), Failure> {
        let plan = self.model.relaxed.open(&bytes)?;
        let trees = Vec::from_iter(plan.parts().iter().map(|part| part.first_solution()));
        let tree = plan.assemble(&Vec::from_iter(trees.iter().map(|tree| &tree.bytes[..])));
        let bound = self.model.net(plan.lower_bound(&vec![0; trees.len()]));
        Ok((Relaxed { plan: bytes, bound, is_solved: trees.is_empty() }, self.model.file.edge_ids_of(&tree)))
    }

    fn begin_root(&mut self, plan: Vec<u8>, context: &mut dyn Context) -> Result<(), Failure> {
        let ((relaxed, tree), network) = (self.open_relaxed(plan)?, &self.model.network);
        context.raise_bound(relaxed.bound);
        if let Some(kept) = tree.as_ref().and_then(|edges| Forest::of_edges(network, edges)) {
            self.best = crossover(network, self.best.clone(), kept);
        }
        let mut root = Root::new(Lp::new(network, &self.best), self.best.clone(), Receipt::BLANK, self.seed);
        let is_open = self.best.cost(network) > relaxed.bound;
        root.guide = tree.filter(|_| is_open).map(|edges| guide_of_edges(network, &edges));
        self.state = State::Bounding(root.into(), relaxed);
        Ok(())
    }

    fn bound(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        let (State::Bounding(root, relaxed), model) = (&mut self.state, &*self.model) else {
            return Ok(Slice::Paused);
        };
        let threads = threads.max(*context.threads().start());
        let is_enough = |context: &dyn Context| {
            context.interrupted() || context.wants_pause() || *context.threads().start() > threads
        };
        root.best = self.best.clone();
        // A draft is as large as the map, and each waits for as long as all before it, within limits.
        let [least, most] = DRAFT_WORK.map(|work| work * threads as u64);
        let (floor, until) = (relaxed.bound, root.work() + root.work().clamp(least, most));
        let advance = |stop: &_, news: &_| root.advance(&Shift { model, floor, stop, news }, until);
        let is_over = Crew::new(threads)?.attend(context, is_enough, advance)?;
        self.best = root.best.clone();
        let is_done = is_over || context.interrupted() && !context.wants_pause();
        if !is_done && root.work() < until {
            return Ok(Slice::Paused);
        }
        let (plan, stage) = match relaxed.is_solved && self.best.cost(&model.network) <= floor {
            true => (relaxed.plan.clone(), Stage::Settled),
            false => (
                relaxed.plan.clone(),
                Stage::Bounding { lp: root.lp.save(), receipt: root.receipt.to_parts() },
            ),
        };
        let bytes = self.encode(plan, stage)?;
        Ok(if is_done { Slice::Done(Presolved::Plan(bytes)) } else { Slice::Draft(bytes) })
    }
}

impl search::Presolver for Presolver {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        self.exchange(context);
        if let State::Relaxing(relaxation) = &mut self.state {
            let slice = relaxation.run(&self.model, threads, context)?;
            self.exchange(context);
            match slice {
                Slice::Paused => return Ok(Slice::Paused),
                Slice::Draft(draft) => return self.encode(draft, Stage::Relaxing).map(Slice::Draft),
                Slice::Bookmark(place) => return self.encode(place, Stage::Relaxing).map(Slice::Bookmark),
                Slice::Done(Presolved::Plan(draft)) if context.interrupted() => {
                    return Ok(Slice::Done(Presolved::Plan(self.encode(draft, Stage::Relaxing)?)));
                }
                Slice::Done(Presolved::Plan(plan)) => self.begin_root(plan, context)?,
                Slice::Done(Presolved::Infeasible) => {
                    return Err(Failure("the file has a plan with its rule, but none without".into()));
                }
            }
            self.exchange(context);
        }
        self.bound(threads, context)
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let (Blueprint { best, relaxed, stage }, network) = (Blueprint::decode(draft)?, &self.model.network);
        let (best, receipt) = (Forest::decode(network, &best.bytes).ok_or_else(foreign)?, stage.receipt());
        self.best = crossover(network, self.best.clone(), best);
        match (&mut self.state, stage) {
            (State::Relaxing(own), Stage::Relaxing | Stage::Settled) => own.presolver.follow(&relaxed)?,
            (State::Bounding(own, _), _) if own.receipt.claim() >= receipt.claim() => {}
            (_, Stage::Bounding { lp, .. }) => {
                let root = Root::new(
                    Lp::restore(network, lp).ok_or_else(foreign)?,
                    self.best.clone(),
                    receipt,
                    self.seed,
                );
                self.state = State::Bounding(root.into(), self.open_relaxed(relaxed)?.0);
            }
            (State::Bounding(..), _) => {}
        }
        Ok(())
    }
}
