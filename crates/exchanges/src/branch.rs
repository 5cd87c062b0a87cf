//! Branch and bound, as the engine walks it.

use crate::forest::Forest;
use crate::known::{Bound, Known, literal};
use crate::map::Map;
use crate::node::Node;
use crate::tuning::MOMENT;
use proof::format::ExchangeNode;
use search::{
    Code, Context, Cost, Decision, Expansion, Failure, Fragment, Place, Problem, Receipt, Solution, Trie,
};
use std::sync::Arc;

pub struct Tree {
    pub map: Arc<Map>,
    pub root: Place,
    pub first: Solution,
    pub known: Known,
}

impl Problem for Tree {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Forest::decode(&self.map, solution).map(|forest| forest.cost(&self.map))
    }

    fn first_solution(&self) -> Solution {
        self.first.clone()
    }

    fn first_bound(&self) -> Cost {
        self.known.root.receipt().bound_at(self.root)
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
        let Tree { map, known, .. } = &*self.tree;
        let (code, target) = (Vec::from_iter(self.code.iter().copied().map(literal)), map.target(context)?);
        let known_one = known.get(&code).and_then(|own| Some((own.expansion(target)?, own.clone())));
        let expansion;
        (expansion, self.bound) = match known_one {
            Some(own) => own,
            None => solve(map, Node::new(code, self.above.last().unwrap_or(&known.root.node)), context)?,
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

fn solve(map: &Map, mut node: Node, context: &mut dyn Context) -> Result<(Expansion, Bound), Failure> {
    loop {
        let expansion = node.advance(map, (1, MOMENT), context)?;
        if let Some(expansion) = expansion.or_else(|| context.interrupted().then_some(Expansion::Interrupted))
        {
            return Ok((expansion, node.bound));
        }
    }
}
