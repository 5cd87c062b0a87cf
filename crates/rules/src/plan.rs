//! A plan as it is searched. It has one part, or none if the plain optimum has settled it.

use crate::blueprint::{Blueprint, Stage, foreign};
use crate::branch::Tree;
use crate::forest::Forest;
use crate::lp::Lp;
use crate::model::{Model, rejected};
use proof::format::{Claim, Record, RouteRecord};
use search::{Cost, Failure, Instance as _, Problem, Receipt, Solution};
use std::sync::Arc;

pub struct Plan {
    model: Arc<Model>,
    checker: Arc<proof::routes::Network>,
    relaxed: Arc<dyn search::Plan>,
    best: Solution,
    /// What the checker had passed when the plan was made.
    bound: Cost,
    parts: Vec<Arc<dyn Problem>>,
}

impl Plan {
    pub fn open(model: Arc<Model>, bytes: &[u8]) -> Result<Self, Failure> {
        let (Blueprint { best, relaxed, stage }, checker) = (Blueprint::decode(bytes)?, model.checker()?);
        let (network, relaxed) = (&model.network, model.relaxed.open(&relaxed)?);
        let forest = Forest::decode(network, &best.bytes).filter(|forest| forest.cost(network) == best.cost);
        let (forest, floor) =
            (forest.ok_or_else(foreign)?, relaxed.lower_bound(&vec![0; relaxed.parts().len()]));
        let bound = model.net(floor).max(stage.receipt().bound_at(checker.root()));
        let lp = match stage {
            Stage::Settled if relaxed.parts().is_empty() => None,
            Stage::Settled | Stage::Relaxing => Some(Lp::new(network, &forest)),
            Stage::Bounding { lp, .. } => Some(Lp::restore(network, lp).ok_or_else(foreign)?),
        };
        let is_certifying = relaxed.is_certifying();
        let tree = |root| Tree {
            model: model.clone(),
            checker: checker.clone(),
            root,
            first: best.clone(),
            bound,
            is_certifying,
        };
        let parts = lp.into_iter().map(|lp| Arc::new(tree(lp)) as _).collect();
        Ok(Self { model, checker, relaxed, best, bound, parts })
    }

    fn edges_of(&self, solution: &[u8]) -> Result<Vec<u32>, Failure> {
        let forest = Forest::decode(&self.model.network, solution).ok_or_else(foreign)?;
        Ok(forest.edges(&self.model.network))
    }

    /// Of a plan that it has settled.
    fn plain_optimum(&self) -> Solution {
        Solution { cost: self.relaxed.fixed_cost(), bytes: self.relaxed.assemble(&[]) }
    }
}

impl search::Plan for Plan {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.parts
    }

    fn fixed_cost(&self) -> Cost {
        if self.parts.is_empty() { self.best.cost } else { 0 }
    }

    fn lower_bound(&self, searched: &[Cost]) -> Cost {
        searched.iter().copied().fold(self.bound, Cost::max)
    }

    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8> {
        parts.first().map_or_else(|| self.best.bytes.clone(), |only| only.to_vec())
    }

    fn project(&self, whole: &[u8]) -> Vec<Option<Solution>> {
        let same = |_| Some(Solution { cost: self.model.cost_of(whole)?, bytes: whole.to_vec() });
        self.parts.iter().map(same).collect()
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        let cost = self.checker.cost_of(&self.edges_of(&solution.bytes)?).map_err(rejected)?;
        let bound = match roots.first() {
            Some(receipt) => receipt.bound_at(self.checker.root()),
            None => self.relaxed.confirm(&[], &self.plain_optimum()).map(|()| self.bound)?,
        };
        let why = || {
            format!("the plan costs {cost}, is said to cost {}, and has a bound of {bound}", solution.cost)
        };
        (cost == solution.cost && bound >= cost)
            .then_some(())
            .ok_or_else(|| rejected(proof::Rejection(why())))
    }

    fn is_certifying(&self) -> bool {
        self.relaxed.is_certifying()
    }

    fn lacks_proof(&self) -> bool {
        self.parts.is_empty() && self.relaxed.lacks_proof()
    }

    fn preamble(&self, _optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        match self.parts.is_empty() {
            true => self.relaxed.preamble(&[], &self.plain_optimum().bytes),
            false => preamble(&self.model, Some(self.edges_of(solution)?)),
        }
    }
}

/// With no edges it is the whole certificate that there is no plan.
pub fn preamble(model: &Model, edges: Option<Vec<u32>>) -> Result<Vec<u8>, Failure> {
    let reading = model.file.checkers_reading().transpose()?.ok_or_else(foreign)?;
    let claim = Record::Claim(Claim { file_hash: reading.hash(), tree: None, targets: Vec::new() });
    let records = [claim].into_iter().chain(edges.map(|edges| Record::Routes(RouteRecord::Plan(edges))));
    let encoded = records.map(|record| proof::frame::encode(&record)).collect::<Result<Vec<_>, _>>();
    let encoded = encoded.map_err(|error| Failure(format!("cannot write the certificate: {error}")))?;
    Ok([&proof::frame::MAGIC[..], &encoded.concat()].concat())
}
