//! Branch and cut on links. Nothing is deduced at a node but its bound, so a code alone says what it holds (rule 4).

use crate::crew::{Crew, News, Stop};
use crate::forest::Forest;
use crate::heuristic::{crossover, improved, repaired};
use crate::lp::Lp;
use crate::model::Model;
use crate::network::{LinkId, NONE};
use crate::tuning::{
    FRACTIONAL, NODE_HEURISTIC_SHARE, NODE_MOVES, NODE_ROUNDS, NODE_STEPS, SNAPSHOT_LINKS, VERTEX_STAKE,
    WORK_PER_MOVE,
};
use search::{
    Code, Context, Cost, Decision, Expansion, Failure, Fragment, Place, Problem, Receipt, Solution, Trie,
};
use std::collections::VecDeque;
use std::sync::mpsc::Sender;
use std::sync::{Arc, LazyLock};

pub struct Tree {
    pub model: Arc<Model>,
    pub checker: Arc<proof::routes::Network>,
    /// A hint, which every jump starts from. A draft is opened far more often than it is searched.
    pub root: LazyLock<Lp, Box<dyn FnOnce() -> Lp + Send>>,
    pub first: Solution,
    pub bound: Cost,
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
        let (code, above, receipt, proof, work, last_work, heuristic_work) = Default::default();
        let node = Node { lp: self.root.clone(), tree: self, code, receipt, proof, work, heuristic_work };
        Box::new(Cursor { node, above, crew: None, last_work })
    }
}

struct Cursor {
    node: Node,
    /// The LPs of the nearest ancestors, with their depths.
    above: VecDeque<(usize, Lp)>,
    crew: Option<Crew>,
    last_work: u64,
}

struct Node {
    tree: Arc<Tree>,
    code: Code,
    lp: Lp,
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
        (node.code, node.lp, node.receipt, node.proof) =
            (code.to_vec(), node.tree.root.clone(), Receipt::BLANK, None);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let crew = match &mut self.crew {
            Some(crew) => crew,
            none => none.insert(Crew::new(1)?),
        };
        let (node, best, cutoff) = (&mut self.node, context.best(), context.cutoff());
        let before = node.work;
        let bound = |stop: &_, news: &_| node.bound(best.as_deref(), cutoff, stop, news);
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
        match self.above.back().filter(|(depth, _)| *depth == node.code.len()) {
            Some((_, lp)) => node.lp.clone_from(lp),
            None => self.above.push_back((node.code.len(), node.lp.clone())),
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
        self.above.pop_back_if(|(depth, _)| *depth > self.node.code.len());
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        Some((self.node.tree.checker.root(), self.node.receipt))
    }

    fn take_fragment(&mut self, _however_small: bool) -> Option<Fragment> {
        self.node.proof.take()
    }
}

impl Node {
    fn bound(
        &mut self,
        best: Option<&Solution>,
        mut cutoff: Cost,
        stop: &Stop,
        news: &Sender<News>,
    ) -> Result<Expansion, Failure> {
        let tree = self.tree.clone();
        let network = &tree.model.network;
        let seed = self.code.iter().fold(0, |seed, own| search::mix(seed ^ u64::from(own.variable())));
        self.lp.enter(network, &self.code);
        let [least, usual, most] = NODE_ROUNDS;
        for round in 0.. {
            if self.lp.may_close(cutoff) && self.closes(cutoff)? {
                return Ok(Expansion::Closed);
            } else if stop.is_set() {
                return Ok(Expansion::Interrupted);
            }
            let link = self.most_doubtful();
            let is_whole = link.is_none_or(|link| self.doubt(link) < FRACTIONAL);
            let is_due = (self.heuristic_work as f64) < NODE_HEURISTIC_SHARE * self.work as f64;
            if round >= least && (is_whole && self.lp.cost < cutoff as f64 - 0.5 || is_due) {
                let found = self.find_plan(best.filter(|_| is_due), seed ^ round, stop);
                if found.cost < cutoff {
                    cutoff = found.cost;
                    _ = news.send(News::Solution(found));
                    continue;
                }
            }
            let is_hopeful = self.lp.cost.max(2.0 * self.lp.bound - self.lp.cost) > cutoff as f64 - 1.0;
            if round
                >= if is_whole {
                    most
                } else if is_hopeful {
                    usual
                } else {
                    least
                }
            {
                return match (self.closes(cutoff)?, link) {
                    (true, _) => Ok(Expansion::Closed),
                    (_, Some(link)) => Ok(Expansion::Split(Decision::new(
                        network.choice(link),
                        self.lp.values[link as usize] > 0.5,
                    ))),
                    (_, None) => {
                        Err(Failure(format!("node {:?} has no choice left, and will not close", self.code)))
                    }
                };
            }
            self.lp.work = 0;
            if round > 0 {
                self.lp.renew_cuts(network, seed ^ round, stop);
            }
            self.lp.step(network, NODE_STEPS, cutoff as f64, stop);
            self.work += self.lp.work;
        }
        Ok(Expansion::Interrupted)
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
        let mut forest = repaired(network, guide, stop);
        self.heuristic_work += WORK_PER_MOVE * 8 * network.links.len() as u64;
        if let Some(best) = best.and_then(|best| Forest::decode(network, &best.bytes)) {
            let (best, moves) = (crossover(network, best, forest.clone()), NODE_MOVES);
            let (better, tried) = improved(network, (best, &[forest]), guide, moves, seed, stop);
            (forest, self.heuristic_work) = (better, self.heuristic_work + WORK_PER_MOVE * tried);
        }
        forest.solution(network)
    }

    fn doubt(&self, link: LinkId) -> f64 {
        self.lp.values[link as usize].min(1.0 - self.lp.values[link as usize])
    }

    /// `None` only if no vertex has a choice.
    fn most_doubtful(&self) -> Option<LinkId> {
        let network = &self.tree.model.network;
        let options = network.vertices().map(|vertex| self.lp.options(network, vertex));
        let links = options.filter(|options| options.clone().nth(1).is_some()).flatten();
        let urgency = |&link: &LinkId| {
            let (doubt, own) = (self.doubt(link).max(0.0), network.link(link));
            // To bar a street's vertex bars both its directions, so it counts for more than the link that it is entered by.
            let paid = |way: LinkId| network.link(way).cost as f64 * self.lp.values[way as usize];
            let entry = || {
                network.ways_in(own.head).map(paid).sum::<f64>()
                    / (1.0 - self.lp.values[link as usize]).max(FRACTIONAL)
            };
            let stake = own.cost as f64 + if own.tail == NONE { VERTEX_STAKE * entry() } else { 0.0 };
            (doubt >= FRACTIONAL, (doubt * doubt * (stake + 1.0)).to_bits(), own.cost)
        };
        links.max_by_key(urgency)
    }
}
