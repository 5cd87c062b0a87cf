//! Branch and cut on links. Nothing is deduced at a node but its bound, so a code alone says what it holds (rule 4).

use crate::crew::{Crew, News, Stop};
use crate::forest::Forest;
use crate::heuristic::{crossover, improved, rounded};
use crate::lp::Lp;
use crate::model::Model;
use crate::splits::{choose, is_whole};
use crate::tuning::{
    CATCHING_UP, FIRST_DEBT, NODE_AGES, NODE_HEURISTIC_SHARE, NODE_MOVES, NODE_REST, NODE_ROUNDS, NODE_STEPS,
    SHARPENING, SNAPSHOT_LINKS, WORK_PER_MOVE,
};
use linear::{Candidate, Pseudocosts};
use search::{
    Code, Context, Cost, Decision, Expansion, Failure, Fragment, Place, Problem, Receipt, Solution, Trie,
};
use std::collections::VecDeque;
use std::sync::mpsc::Sender;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

pub struct Tree {
    pub model: Arc<Model>,
    pub checker: Arc<proof::routes::Network>,
    /// A hint, which every jump starts from. A draft is opened far more often than it is searched.
    pub root: LazyLock<Lp, Box<dyn FnOnce() -> Lp + Send>>,
    pub first: Solution,
    pub bound: Cost,
    /// Of all this machine's cursors.
    pub pseudocosts: Mutex<Pseudocosts>,
}

impl Tree {
    fn pseudocosts(&self) -> MutexGuard<'_, Pseudocosts> {
        self.pseudocosts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Problem for Tree {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.model.cost_of(solution)
    }

    fn first_solution(&self) -> Solution {
        self.first.clone()
    }

    fn first_bound(&self) -> Cost {
        self.bound
    }

    fn root(&self) -> Option<Place> {
        Some(self.checker.root())
    }

    fn cursor(self: Arc<Self>) -> Box<dyn search::Cursor> {
        let (code, above, split, receipt, proof, work, last_work) = Default::default();
        let heuristic_work = FIRST_DEBT * self.model.network.links.len() as u64;
        let node =
            Node { lp: self.root.clone(), tree: self, code, split, receipt, proof, work, heuristic_work };
        Box::new(Cursor { node, above, crew: None, last_work })
    }
}

/// A node's choice, and the level of its LP.
type Split = (Candidate, f64);

struct Cursor {
    node: Node,
    /// The LPs of the nearest ancestors, with their depths and their splits.
    above: VecDeque<(usize, Lp, Option<Split>)>,
    crew: Option<Crew>,
    last_work: u64,
}

struct Node {
    tree: Arc<Tree>,
    code: Code,
    lp: Lp,
    /// Its parent's, and then its own.
    split: Option<Split>,
    receipt: Receipt,
    /// Of the nodes that were closed since it was last taken.
    proof: Option<Fragment>,
    /// Of all the nodes that it has been.
    work: u64,
    heuristic_work: u64,
}

impl search::Cursor for Cursor {
    fn jump(&mut self, code: &[Decision]) {
        self.above.clear();
        let node = &mut self.node;
        (node.code, node.lp, node.split, node.receipt, node.proof) =
            (code.to_vec(), node.tree.root.clone(), None, Receipt::BLANK, None);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let crew = match &mut self.crew {
            Some(crew) => crew,
            none => none.insert(Crew::new(1)?),
        };
        let (node, best, cutoff) = (&mut self.node, context.best(), context.cutoff());
        let before = node.work;
        let bound = |stop: &_, news: &_| node.expand(best.as_deref(), cutoff, stop, news);
        let expansion = crew.attend(context, |context| context.interrupted(), bound)?;
        self.last_work = (node.work - before).max(1);
        context.raise_bound(node.receipt.claim());
        Ok(expansion)
    }

    fn last_work(&self) -> u64 {
        self.last_work
    }

    fn descend(&mut self, decision: Decision) {
        let node = &mut self.node;
        match self.above.back().filter(|(depth, ..)| *depth == node.code.len()) {
            Some((_, lp, split)) => {
                node.lp.clone_from(lp);
                node.split = *split;
            }
            None => self.above.push_back((node.code.len(), node.lp.clone(), node.split)),
        }
        if self.above.len() > (SNAPSHOT_LINKS / node.lp.values.len()).max(1) {
            self.above.pop_front();
        }
        node.code.push(decision);
        node.receipt = Receipt::BLANK;
    }

    fn ascend(&mut self) {
        self.node.code.pop();
        self.node.receipt = Receipt::BLANK;
        self.above.pop_back_if(|(depth, ..)| *depth > self.node.code.len());
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        Some((self.node.tree.checker.root(), self.node.receipt))
    }

    fn take_fragment(&mut self, _however_small: bool) -> Option<Fragment> {
        self.node.proof.take()
    }
}

impl Node {
    /// Its LP gets so many rounds more for its `lag`.
    fn bound(
        &mut self,
        best: Option<&Solution>,
        mut cutoff: Cost,
        lag: u64,
        stop: &Stop,
        news: &Sender<News>,
    ) -> Result<Expansion, Failure> {
        let tree = self.tree.clone();
        let network = &tree.model.network;
        let seed = self.code.iter().fold(0, |seed, own| search::mix(seed ^ u64::from(own.variable())));
        self.lp.enter(network, &self.code);
        self.lp.may_weigh = true;
        let ([least, usual, most], [young, ageing, old], mut is_at_rest) =
            (NODE_ROUNDS.map(|rounds| rounds + lag), NODE_AGES, false);
        for round in 0.. {
            if self.lp.may_close(cutoff) && self.closes(cutoff)? {
                return Ok(Expansion::Closed);
            } else if stop.is_set() {
                return Ok(Expansion::Interrupted);
            }
            let (is_whole, is_ripe) = (is_whole(&self.lp), round >= least || is_at_rest);
            let is_due = (self.heuristic_work as f64) < NODE_HEURISTIC_SHARE * self.work as f64;
            if is_ripe && (is_whole && self.lp.cost < cutoff as f64 - 0.5 || is_due) {
                let found = self.find_plan(best.filter(|_| is_due), seed ^ round, stop);
                if found.cost < cutoff {
                    cutoff = found.cost;
                    _ = news.send(News::Solution(found));
                    continue;
                }
            }
            let is_hopeful = self.lp.cost.max(2.0 * self.lp.bound - self.lp.cost) > cutoff as f64 - 1.0;
            if is_ripe && round >= if is_whole { most } else { usual * u64::from(is_hopeful) } {
                return if self.closes(cutoff)? { Ok(Expansion::Closed) } else { self.split() };
            }
            (self.lp.work, self.lp.age) =
                (0, (young * ageing.powi(round.saturating_sub(lag) as i32)).min(old) as u32);
            let added = (round > 0).then(|| self.lp.renew_cuts(network, seed ^ round, stop));
            if added != Some(0) || !self.is_converged(cutoff) || is_ripe {
                self.lp.step(network, NODE_STEPS, cutoff as f64, stop);
            } else {
                is_at_rest = true;
            }
            self.work += self.lp.work;
        }
        Ok(Expansion::Interrupted)
    }

    fn is_converged(&self, cutoff: Cost) -> bool {
        (self.lp.cost - self.lp.bound).abs() < NODE_REST * (cutoff as f64 - self.lp.bound)
    }

    fn split(&mut self) -> Result<Expansion, Failure> {
        let network = &self.tree.model.network;
        let chosen = choose(network, &self.lp, &self.tree.pseudocosts());
        let own = chosen
            .ok_or_else(|| Failure(format!("node {:?} has no choice left, and will not close", self.code)))?;
        self.split = Some((own, self.lp.level()));
        Ok(Expansion::Split(Decision::new(network.choice(own.column), own.value > 0.5)))
    }

    /// Bounds it, and learns what its parent's split has gained.
    fn expand(
        &mut self,
        best: Option<&Solution>,
        cutoff: Cost,
        stop: &Stop,
        news: &Sender<News>,
    ) -> Result<Expansion, Failure> {
        let parent = self.split.take().zip(self.code.last().copied());
        let lag = if parent.is_some() { 0 } else { (self.code.len() as u64).min(CATCHING_UP) };
        let expansion = self.bound(best, cutoff, lag, stop, news)?;
        if let Some(((split, level), last)) = parent.filter(|_| !stop.is_set())
            && self.tree.model.network.choice(split.column) == last.variable()
        {
            // A node that holds no plan has any bound.
            let gain = (self.lp.level() - level).min(2.0 * (cutoff as f64 - level));
            self.tree.pseudocosts().learn(split, last.included(), gain);
        }
        Ok(expansion)
    }

    /// By the checker's word.
    fn closes(&mut self, cutoff: Cost) -> Result<bool, Failure> {
        let witness = self.lp.audit(&self.tree.model.network, &self.tree.checker, &self.code)?;
        self.receipt = self.receipt.or_higher(witness.receipt);
        let is_closed = witness.receipt.claim() >= cutoff;
        if is_closed && self.tree.model.is_certifying() {
            let finished = Trie::at(&self.code, Trie::finished(1).with_receipt(witness.receipt));
            let bytes =
                proof::frame::encode(&witness.record()).map_err(|error| Failure(error.to_string()))?;
            let proof =
                self.proof.get_or_insert_with(|| Fragment { finished: Trie::default(), bytes: Vec::new() });
            proof.finished.merge(&finished);
            proof.bytes.extend(bytes);
        }
        Ok(is_closed)
    }

    /// With `best` it takes the time to anneal.
    fn find_plan(&mut self, best: Option<&Solution>, seed: u64, stop: &Stop) -> Solution {
        let (network, guide) = (&self.tree.model.network, &self.lp.values);
        let (sharp, work) = if best.is_some() {
            self.lp.clone().sharpened(network, SHARPENING, seed, stop)
        } else {
            (guide.clone(), 0)
        };
        self.heuristic_work += work;
        let mut forest = rounded(network, &sharp, seed, stop);
        self.heuristic_work += WORK_PER_MOVE * 8 * network.links.len() as u64;
        if let Some(best) = best.and_then(|best| Forest::decode(network, &best.bytes)) {
            let (best, moves) = (crossover(network, best, forest.clone()), NODE_MOVES);
            let (better, tried) = improved(network, (best, forest), guide, moves, seed, stop);
            (forest, self.heuristic_work) = (better, self.heuristic_work + WORK_PER_MOVE * tried);
        }
        forest.solution(network)
    }
}
