//! A plan as it is searched. It has one part, whose root closes at once if presolve has proved the optimum.

use crate::blueprint::{self, Blueprint};
use crate::branch::Tree;
use crate::forest::Forest;
use crate::map::{Map, rejected};
use crate::relaxation::framed;
use proof::format::{Claim, ExchangeRecord, Record};
use rules::stored::foreign;
use search::{Cost, Failure, Problem, Receipt, Solution};
use std::sync::Arc;
use steiner::graph::Vertex;

pub struct Plan {
    map: Arc<Map>,
    parts: [Arc<dyn Problem>; 1],
}

impl Plan {
    pub fn open(map: Arc<Map>, bytes: &[u8]) -> Result<Self, Failure> {
        let Blueprint { best, known, .. } = blueprint::decode(bytes)?;
        let best = best.ok_or_else(foreign)?;
        let (root, cost) = (proof::exchanges::root(&*map.checker()?), best.cost);
        let tree = Tree { map: map.clone(), root, first: best, known };
        (tree.cost_of(&tree.first.bytes) == Some(cost))
            .then(|| Self { map, parts: [Arc::new(tree)] })
            .ok_or_else(foreign)
    }

    fn ends_of(&self, solution: &[u8]) -> Result<Vec<[Vertex; 2]>, Failure> {
        let forest = Forest::decode(&self.map, solution).ok_or_else(foreign)?;
        Ok(forest.sorted_edges().into_iter().map(|edge| self.map.ends(edge)).collect())
    }
}

impl search::Plan for Plan {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.parts
    }

    fn fixed_cost(&self) -> Cost {
        0
    }

    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8> {
        parts.concat()
    }

    fn project(&self, whole: &[u8]) -> Vec<Option<Solution>> {
        vec![self.parts[0].cost_of(whole).map(|cost| Solution { cost, bytes: whole.to_vec() })]
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        let checker = self.map.checker()?;
        let cost = proof::exchanges::cost_of(&checker, &self.ends_of(&solution.bytes)?).map_err(rejected)?;
        let bound = roots.first().map_or(0, |own| own.bound_at(proof::exchanges::root(&checker)));
        let why = || {
            format!("the plan costs {cost}, is said to cost {}, and has a bound of {bound}", solution.cost)
        };
        (cost == solution.cost && bound >= cost)
            .then_some(())
            .ok_or_else(|| rejected(proof::Rejection(why())))
    }

    fn is_certifying(&self) -> bool {
        self.map.is_certifying()
    }

    fn preamble(&self, _optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        let plan = Record::Exchanges(ExchangeRecord::Plan(self.ends_of(solution)?));
        Ok([claim(&self.map)?, framed(&plan)?].concat())
    }
}

/// By itself it is the whole certificate that the sites cannot be joined.
pub fn claim(map: &Map) -> Result<Vec<u8>, Failure> {
    let claim = Record::Claim(Claim { file_hash: map.checker()?.hash(), tree: None, targets: Vec::new() });
    Ok([&proof::frame::MAGIC[..], &framed(&claim)?].concat())
}
