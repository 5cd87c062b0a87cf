//! A plan as it is searched. It has one part, or none if the plain optimum has settled it.

use crate::blueprint::{Blueprint, Stage};
use crate::branch::Tree;
use crate::forest::Forest;
use crate::lp::{Lp, SavedLp};
use crate::model::{Model, rejected};
use crate::stored::foreign;
use proof::format::{Claim, Record, RouteRecord};
use search::{Cost, Failure, Instance as _, Problem, Receipt, Solution};
use std::sync::{Arc, LazyLock, Mutex};

pub struct Plan {
    model: Arc<Model>,
    checker: Arc<proof::routes::Network>,
    /// The plain solver's, if it has settled it.
    settled: Option<Arc<dyn search::Plan>>,
    best: Solution,
    /// What the checker had passed when the plan was made.
    bound: Cost,
    parts: Vec<Arc<dyn Problem>>,
}

impl Plan {
    pub fn open(model: Arc<Model>, bytes: &[u8]) -> Result<Self, Failure> {
        let (Blueprint { best, relaxed, stage, .. }, checker) = (Blueprint::decode(bytes)?, model.checker()?);
        let (network, relaxed) = (&model.network, relaxed.map(|own| model.relaxed.open(&own)).transpose()?);
        let forest = Forest::decode(network, &best.bytes).filter(|forest| forest.cost(network) == best.cost);
        let floor = relaxed.as_ref().map_or(0, |own| model.net(own.lower_bound(&vec![0; own.parts().len()])));
        let (forest, bound) =
            (forest.ok_or_else(foreign)?, floor.max(stage.receipt().bound_at(checker.root())));
        let settled = relaxed.filter(|own| matches!(stage, Stage::Settled) && own.parts().is_empty());
        let saved = match stage {
            Stage::Bounding { lp, .. } => Some(lp).filter(|lp| lp.fits(network)),
            _ => None,
        };
        let root_model = model.clone();
        let root = move || {
            let network = &root_model.network;
            Lp::new(
                network,
                saved.unwrap_or_else(|| SavedLp::at(network, &forest)),
                forest.mean_cost(network),
                &[],
            )
        };
        let root = LazyLock::new(Box::new(root) as _);
        let tree = Tree {
            model: model.clone(),
            checker: checker.clone(),
            root,
            first: best.clone(),
            bound,
            pseudocosts: Mutex::default(),
        };
        let parts = Vec::from_iter(settled.is_none().then(|| Arc::new(tree) as _));
        Ok(Self { model, checker, settled, best, bound, parts })
    }

    fn edges_of(&self, solution: &[u8]) -> Result<Vec<u32>, Failure> {
        let forest = Forest::decode(&self.model.network, solution).ok_or_else(foreign)?;
        Ok(forest.edges(&self.model.network))
    }
}

fn optimum(settled: &dyn search::Plan) -> Solution {
    Solution { cost: settled.fixed_cost(), bytes: settled.assemble(&[]) }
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
        let bound = match &self.settled {
            Some(plain) => plain.confirm(&[], &optimum(&**plain)).map(|()| self.bound)?,
            None => roots.first().map_or(0, |receipt| receipt.bound_at(self.checker.root())),
        };
        let why = || {
            format!("the plan costs {cost}, is said to cost {}, and has a bound of {bound}", solution.cost)
        };
        (cost == solution.cost && bound >= cost)
            .then_some(())
            .ok_or_else(|| rejected(proof::Rejection(why())))
    }

    fn is_certifying(&self) -> bool {
        self.model.is_certifying()
    }

    fn lacks_proof(&self) -> bool {
        self.settled.as_ref().is_some_and(|plain| plain.lacks_proof())
    }

    fn preamble(&self, _optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        match &self.settled {
            Some(plain) => plain.preamble(&[], &optimum(&**plain).bytes),
            None => preamble(&self.model, Some(self.edges_of(solution)?)),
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
