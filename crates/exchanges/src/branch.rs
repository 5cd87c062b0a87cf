//! Branch and bound. A node's code alone says what it holds (rule 4): the prices that it starts from are only a hint.

use crate::blueprint::Bound;
use crate::forest::Forest;
use crate::heuristic::mended;
use crate::map::{Kind, Map};
use crate::prices::Prices;
use crate::relaxation::{Relaxation, Relaxed};
use crate::tuning::ROUNDS;
use proof::format::ExchangeNode;
use rules::Stop;
use search::{
    Code, Context, Cost, Decision, Expansion, Failure, Fragment, Place, Problem, Receipt, Solution, Trie,
};
use std::sync::Arc;
use steiner::graph::Vertex;

pub struct Tree {
    pub map: Arc<Map>,
    pub root: Place,
    pub first: Solution,
    pub bound: Bound,
}

impl Problem for Tree {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Forest::decode(&self.map, solution).map(|forest| forest.cost(&self.map))
    }

    fn first_solution(&self) -> Solution {
        self.first.clone()
    }

    fn first_bound(&self) -> Cost {
        self.bound.receipt().bound_at(self.root)
    }

    fn root(&self) -> Option<Place> {
        Some(self.root)
    }

    fn cursor(self: Arc<Self>) -> Box<dyn search::Cursor> {
        let (code, bound, proof) = Default::default();
        Box::new(Cursor { tree: self, code, above: Vec::new(), bound, proof })
    }
}

struct Cursor {
    tree: Arc<Tree>,
    code: Code,
    /// The best prices of each ancestor since the last jump.
    above: Vec<ExchangeNode>,
    bound: Bound,
    /// Of the nodes that were closed since it was last taken.
    proof: Option<Fragment>,
}

impl search::Cursor for Cursor {
    fn jump(&mut self, code: &[Decision]) {
        (self.code, self.above, self.bound, self.proof) = (code.to_vec(), Vec::new(), Bound::default(), None);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let (map, root) = (&self.tree.map, &self.tree.bound);
        let is_proved =
            root.receipt().claim() >= context.cutoff() && (root.record.is_some() || !map.is_certifying());
        let expansion;
        (expansion, self.bound) = match root.split {
            _ if self.code.is_empty() && is_proved => (Expansion::Closed, root.clone()),
            Some(split) if self.code.is_empty() => (Expansion::Split(split), root.clone()),
            _ => expand(map, &self.code, self.above.last().unwrap_or(&root.node), context)?,
        };
        context.raise_bound(self.bound.receipt().claim());
        if let Some(record) = self.bound.record.take().filter(|_| expansion == Expansion::Closed) {
            let proof =
                self.proof.get_or_insert_with(|| Fragment { finished: Trie::default(), bytes: Vec::new() });
            proof.finished.merge(&Trie::at(&self.code, Trie::finished(1).with_receipt(self.bound.receipt())));
            proof.bytes.extend(record);
        }
        Ok(expansion)
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        self.above.push(std::mem::take(&mut self.bound).node);
    }

    fn ascend(&mut self) {
        self.code.pop();
        self.bound = Bound { node: self.above.pop().unwrap_or_default(), ..Bound::default() };
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        Some((self.tree.root, self.bound.receipt()))
    }

    fn take_fragment(&mut self, _however_small: bool) -> Option<Fragment> {
        self.proof.take()
    }
}

/// Bounds a node, beginning at the prices of `hint`, and closes or splits it.
pub fn expand(
    map: &Map,
    code: &[Decision],
    hint: &ExchangeNode,
    context: &mut dyn Context,
) -> Result<(Expansion, Bound), Failure> {
    let seed = code.iter().fold(0, |seed, own| search::mix(seed ^ u64::from(own.variable())));
    let code = code.iter().map(|own| (own.variable(), own.included())).collect();
    let mut prices = Prices::new(ExchangeNode { code, ..hint.clone() });
    let (mut bound, mut split) = (Bound { node: prices.node.clone(), ..Bound::default() }, None);
    let mut held = context.best().and_then(|best| Forest::decode(map, &best.bytes));
    for round in 1.. {
        let relaxation = Relaxation::start(map, prices.node.clone(), held.as_ref(), (1, seed), None)?;
        while !relaxation.wait()? {
            if context.interrupted() {
                return Ok((Expansion::Interrupted, bound));
            } else if !map.is_certifying() && relaxation.receipt()?.claim() >= context.cutoff() {
                break;
            }
        }
        let (receipt, relaxed) = (relaxation.receipt()?, relaxation.best(map));
        let is_higher = receipt.claim() >= bound.receipt().claim();
        if is_higher {
            bound = Bound { node: prices.node.clone(), receipt: receipt.to_parts(), ..Bound::default() };
        }
        let forest = relaxed.as_ref().map(|own| &own.forest).filter(|_| receipt.claim() < context.cutoff());
        let plan = forest.and_then(|own| mended(map, own, seed, &Stop::default()).ok());
        if let Some(plan) = plan.filter(|own| own.cost(map) < context.cutoff()) {
            context.offer(plan.solution(map));
        }
        if receipt.claim() >= context.cutoff() {
            bound.record = relaxation.record(&|| !context.interrupted())?;
            let is_proved = bound.record.is_some() || !map.is_certifying();
            return Ok((if is_proved { Expansion::Closed } else { Expansion::Interrupted }, bound));
        }
        let Some(relaxed) = relaxed else { break };
        let own = decision(map, &prices, &relaxed)?;
        split = if is_higher { own.or(split) } else { split.or(own) };
        match (prices.next(map, &relaxed)?.filter(|_| round < ROUNDS[1]), split) {
            (Some(next), _) => prices = next,
            (None, Some(decision)) => return Ok((Expansion::Split(decision), bound)),
            // With no prices, a tree that breaks no term closes the node.
            (None, None) if !prices.are_none() => prices.clear(),
            (None, None) => break,
        }
        held = Some(relaxed.forest);
    }
    Err(Failure(format!("node {:?} has no choice left, and will not close", prices.node.code)))
}

/// One that the tree's faults call for, if it has any.
pub fn decision(
    map: &Map,
    prices: &Prices,
    Relaxed { forest, shared, .. }: &Relaxed,
) -> Result<Option<Decision>, Failure> {
    let undecided =
        || map.candidates.iter().copied().enumerate().filter(|own| prices.choice(own.0).is_none());
    let overloaded = forest.overloads(map).max_by_key(|own| own.1).map(|own| own.0);
    let is_priced = prices.has_priced_cover();
    let is_in_doubt = |&(_, own): &(usize, usize)| {
        let is_surcharged =
            |edge: &([Vertex; 2], Cost)| edge.0.iter().any(|end| map.exchanges[own].grounds.contains(end));
        forest.is_open(own)
            && (is_priced || overloaded.is_some() || prices.node.surcharges.iter().any(is_surcharged))
    };
    let candidate =
        undecided().find(|own| forest.trespasses(map, own.1)).or_else(|| undecided().find(is_in_doubt));
    if let Some((number, own)) = candidate.or_else(|| undecided().find(|_| is_priced && overloaded.is_some()))
    {
        return Ok(Some(Decision::new(number as u32, forest.is_open(own))));
    }
    let variable = |root: Vertex, vertex: Vertex| {
        let place = map.limited.partition_point(|&own| map.exchanges[own].root < root);
        map.candidates.len() + place * map.points.len() + vertex as usize
    };
    let of_tree = |exchange: usize| {
        let root = map.exchanges[exchange].root;
        let is_open = |&&vertex: &&Vertex| {
            map.point(vertex).premises > 0
                && map.point(vertex).kind != Kind::Root
                && prices.node.code.iter().all(|own| own.0 as usize != variable(root, vertex))
        };
        // The farthest is the likeliest to go, and once it stays so does the way to it.
        let mut routes = vec![0; map.points.len()];
        for &vertex in &forest.trees[exchange][1..] {
            let before: Cost = routes[forest.parent(map, vertex) as usize];
            routes[vertex as usize] = before.saturating_add(map.cost(forest.entries[vertex as usize]));
        }
        forest.trees[exchange]
            .iter()
            .filter(is_open)
            .max_by_key(|&&own| routes[own as usize])
            .map(|&own| (own, root))
    };
    let Some((vertex, root)) = shared.or_else(|| of_tree(overloaded?)) else { return Ok(None) };
    let variable = u32::try_from(variable(root, vertex)).ok().filter(|&own| own <= Decision::MAX_VARIABLE);
    let variable =
        variable.ok_or_else(|| Failure("the map is too large to search for its capacities".into()))?;
    Ok(Some(Decision::new(variable, false)))
}
