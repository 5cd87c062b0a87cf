//! Presolve in slices: the relaxation unless the rule surely binds, a country's districts, and then the root.

use crate::blueprint::{Blueprint, FORMAT, Stage};
use crate::crew::Crew;
use crate::districts::{Planner, Progress};
use crate::forest::Forest;
use crate::heuristic::guide_of_edges;
use crate::lp::{Lp, SavedLp};
use crate::model::Model;
use crate::relaxation::{Relaxation, surely_binds};
use crate::root::Root;
use crate::shifts::Shifts;
use crate::stored::{self, foreign};
use crate::tuning::LEAST_LINKS_TO_LEAVE;
use search::{Context, Cost, Failure, Instance as _, Presolved, Receipt, Slice};
use std::sync::Arc;

pub struct Presolver {
    model: Arc<Model>,
    seed: u64,
    best: Forest,
    relaxed: Relaxed,
    state: State,
}

enum State {
    Undecided,
    Relaxing(Relaxation),
    Dividing(Box<Planner>, Option<Crew>),
    Bounding(Shifts),
}

/// What the plain solver ended with.
#[derive(Default)]
struct Relaxed {
    plan: Option<Vec<u8>>,
    bound: Cost,
    /// Whether that is its proved optimum.
    is_solved: bool,
}

impl Presolver {
    pub fn new(model: Arc<Model>, first: Forest, seed: u64) -> Self {
        Self { model, seed, best: first, relaxed: Relaxed::default(), state: State::Undecided }
    }

    fn relaxation(&self) -> State {
        State::Relaxing(Relaxation::new(self.model.relaxed.presolver(self.seed)))
    }

    fn may_leave_relaxation(&self) -> bool {
        self.model.is_divided() || self.model.network.links.len() >= LEAST_LINKS_TO_LEAVE
    }

    /// Takes the engine's best solution, or gives it a better one.
    fn exchange(&mut self, context: &mut dyn Context) {
        let (network, held) = (&self.model.network, context.best());
        let cost = self.best.cost(network);
        let cheaper = held.as_ref().filter(|held| held.cost < cost);
        if let Some(other) = cheaper.and_then(|held| Forest::decode(network, &held.bytes)) {
            self.best = other;
        } else if held.is_none_or(|held| cost < held.cost) {
            context.offer(self.best.solution(network));
        }
    }

    fn encode(&self, relaxed: Option<Vec<u8>>, stage: Stage) -> Result<Vec<u8>, Failure> {
        Blueprint { best: self.best.solution(&self.model.network), relaxed, stage, progress: None }.encode()
    }

    /// Returns the edges of its best tree.
    fn open_relaxed(&mut self, bytes: Option<Vec<u8>>) -> Result<Option<Vec<u32>>, Failure> {
        let Some(plan) = bytes.as_ref().map(|bytes| self.model.relaxed.open(bytes)).transpose()? else {
            return Ok(None);
        };
        let trees = Vec::from_iter(plan.parts().iter().map(|part| part.first_solution()));
        let tree = plan.assemble(&Vec::from_iter(trees.iter().map(|tree| &tree.bytes[..])));
        let bound = self.model.net(plan.lower_bound(&vec![0; trees.len()]));
        self.relaxed = Relaxed { plan: bytes, bound, is_solved: trees.is_empty() };
        Ok(self.model.file.edge_ids_of(&tree))
    }

    fn planner(&self, receipt: Receipt) -> Result<State, Failure> {
        Ok(State::Dividing(
            Planner::new(self.model.clone(), self.best.clone(), receipt, self.seed)?.into(),
            None,
        ))
    }

    fn root(&self, lp: SavedLp, receipt: Receipt) -> Root {
        let lp = Lp::new(&self.model.network, lp, self.best.mean_cost(&self.model.network), &[]);
        Root::new(lp, self.best.clone(), receipt, self.seed)
    }

    fn leave_relaxation(&mut self, plan: Option<Vec<u8>>, context: &mut dyn Context) -> Result<(), Failure> {
        let (tree, network) = (self.open_relaxed(plan)?, &self.model.network);
        context.raise_bound(self.relaxed.bound);
        let kept = tree.as_ref().and_then(|edges| Forest::of_edges(network, edges));
        if let Some(kept) = kept.filter(|kept| kept.cost(network) < self.best.cost(network)) {
            self.best = kept;
        }
        let cost = self.best.cost(network);
        self.state = if self.model.is_divided() && cost > self.relaxed.bound {
            self.planner(Receipt::BLANK)?
        } else {
            let mut root = self.root(SavedLp::at(network, &self.best), Receipt::BLANK);
            if let Some(edges) = tree.filter(|_| cost > self.relaxed.bound) {
                root.begin_with(network, guide_of_edges(network, &edges));
            }
            State::Bounding(Shifts::new(root))
        };
        self.exchange(context);
        Ok(())
    }

    fn relax(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        let may_leave = self.may_leave_relaxation();
        let State::Relaxing(relaxation) = &mut self.state else { return Ok(Slice::Paused) };
        let slice = relaxation.run(&self.model, threads, context)?;
        let is_spent = may_leave && relaxation.is_spent(&self.model);
        if !matches!(slice, Slice::Paused) {
            self.exchange(context);
        }
        match slice {
            Slice::Paused => return Ok(Slice::Paused),
            Slice::Draft(draft) if is_spent => self.leave_relaxation(Some(draft), context)?,
            Slice::Bookmark(_) if is_spent => self.leave_relaxation(None, context)?,
            Slice::Draft(draft) => return self.encode(Some(draft), Stage::Relaxing).map(Slice::Draft),
            Slice::Bookmark(place) => return self.encode(Some(place), Stage::Relaxing).map(Slice::Bookmark),
            Slice::Done(Presolved::Plan(draft)) if context.interrupted() => {
                return Ok(Slice::Done(Presolved::Plan(self.encode(Some(draft), Stage::Relaxing)?)));
            }
            Slice::Done(Presolved::Plan(plan)) => self.leave_relaxation(Some(plan), context)?,
            Slice::Done(Presolved::Infeasible) => {
                return Err(Failure("the file has a plan with its rule, but none without".into()));
            }
        }
        search::Presolver::run(self, threads, context)
    }

    fn divide(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        let (State::Dividing(planner, crew), network) = (&mut self.state, &self.model.network) else {
            return Ok(Slice::Paused);
        };
        let crew = match crew.take().filter(|crew| crew.threads() == threads.max(1)) {
            Some(kept) => crew.insert(kept),
            None => crew.insert(Crew::new(threads)?),
        };
        let progress = planner.step(crew, &self.best, context)?;
        let is_stopped = context.interrupted() && !context.wants_pause();
        if is_stopped {
            planner.show(crew, context)?;
        } else if matches!(progress, Progress::Working) {
            return Ok(Slice::Paused);
        }
        let [cost, held] = crew.run(|| [&planner.plan, &self.best].map(|own| own.cost(network)));
        if cost <= held {
            self.best.chosen.clone_from(&planner.plan.chosen);
        }
        let (receipt, (best, outset)) = (planner.receipt, planner.outset.clone());
        let is_settled = self.relaxed.is_solved && cost.min(held) <= self.relaxed.bound;
        if (is_settled || matches!(progress, Progress::Outgrown)) && !is_stopped {
            self.state = State::Bounding(Shifts::new(self.root(SavedLp::at(network, &self.best), receipt)));
            return Ok(Slice::Paused);
        }
        self.exchange(context);
        let stage = Stage::Dividing { outset, receipt: receipt.to_parts() };
        let draft = Blueprint { best, relaxed: self.relaxed.plan.clone(), stage, progress: None }.encode()?;
        Ok(if is_stopped { Slice::Done(Presolved::Plan(draft)) } else { Slice::Draft(draft) })
    }

    fn bound(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        self.exchange(context);
        let Self { state: State::Bounding(shifts), relaxed, model, best, .. } = self else {
            return Ok(Slice::Paused);
        };
        let (network, threads) = (&model.network, threads.max(*context.threads().start()));
        let Some((root, is_over)) = shifts.run((model, best, relaxed.bound), threads, context)? else {
            return Ok(Slice::Paused);
        };
        if root.best.cost(network) <= best.cost(network) {
            best.clone_from(&root.best);
        }
        let is_done = is_over || context.interrupted() && !context.wants_pause();
        let stage = match relaxed.is_solved && best.cost(network) <= relaxed.bound {
            true => Stage::Settled,
            false => Stage::Bounding { lp: root.lp.save(), receipt: root.receipt.to_parts() },
        };
        let progress =
            (!is_over).then(|| stored::encode(FORMAT, &root.progress)).transpose()?.map(Into::into);
        let bytes =
            Blueprint { best: best.solution(network), relaxed: relaxed.plan.clone(), stage, progress }
                .encode()?;
        shifts.timer.on_draft(&bytes);
        Ok(if is_done { Slice::Done(Presolved::Plan(bytes)) } else { Slice::Draft(bytes) })
    }
}

impl search::Presolver for Presolver {
    fn run(&mut self, threads: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if matches!(self.state, State::Undecided) {
            let (model, may_leave, mut binds) = (self.model.clone(), self.may_leave_relaxation(), false);
            let begin = || {
                self.exchange(context);
                may_leave.then(|| drop(model.checker()))
            };
            Crew::new(1)?.beside(|| binds = may_leave && surely_binds(&model.network), begin);
            match binds {
                true => self.leave_relaxation(None, context)?,
                false => self.state = self.relaxation(),
            }
        }
        if context.best().is_none() {
            self.exchange(context);
        }
        match self.state {
            State::Undecided | State::Relaxing(_) => self.relax(threads, context),
            State::Dividing(..) => self.divide(threads, context),
            State::Bounding(_) => self.bound(threads, context),
        }
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        let (Blueprint { best, relaxed, stage, progress }, model) =
            (Blueprint::decode(draft)?, self.model.clone());
        let (network, receipt) = (&model.network, stage.receipt());
        if best.cost < self.best.cost(network) {
            self.best = Forest::decode(network, &best.bytes).ok_or_else(foreign)?;
        }
        if let (State::Undecided, Stage::Relaxing | Stage::Settled) = (&self.state, &stage) {
            self.state = self.relaxation();
        }
        match (&mut self.state, stage) {
            (State::Relaxing(own), Stage::Relaxing | Stage::Settled) => {
                own.presolver.follow(&relaxed.ok_or_else(foreign)?)?
            }
            (_, Stage::Relaxing | Stage::Settled) => {}
            (State::Dividing(own, _), Stage::Dividing { outset, .. }) => {
                own.receipt = own.receipt.or_higher(receipt);
                own.follow(best, outset)?;
            }
            (State::Bounding(own), Stage::Dividing { .. }) => own.receipt = own.receipt.or_higher(receipt),
            (State::Bounding(own), _) if own.receipt.claim() >= receipt.claim() => {}
            (_, Stage::Dividing { .. }) => {
                self.open_relaxed(relaxed)?;
                self.state = self.planner(receipt)?;
                return self.follow(draft);
            }
            (_, Stage::Bounding { lp, .. }) => {
                self.open_relaxed(relaxed)?;
                // An earlier release may have numbered the links otherwise.
                let lp = Some(lp)
                    .filter(|lp| lp.fits(network))
                    .unwrap_or_else(|| SavedLp::at(network, &self.best));
                let (mut root, progress) =
                    (self.root(lp, receipt), progress.map(|own| stored::decode(FORMAT, &own)));
                root.resume(network, progress.transpose()?.unwrap_or_default());
                self.state = State::Bounding(Shifts::new(root));
            }
        }
        Ok(())
    }
}
