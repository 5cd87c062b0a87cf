//! A plan as it is searched. It has one part, which is the whole map.

use crate::blueprint;
use crate::branch::Tree;
use crate::findings::Shared;
use crate::layout::Layout;
use crate::lp::Program;
use proof::format::{Claim, Record, RingRecord};
use search::{Cost, Failure, Problem, Receipt, Solution};
use std::sync::Arc;
use steiner::Assurance;

pub struct Plan {
    file: Arc<steiner::Instance>,
    program: Arc<Program>,
    parts: [Arc<dyn Problem>; 1],
}

impl Plan {
    pub fn open(file: Arc<steiner::Instance>, program: Arc<Program>, bytes: &[u8]) -> Result<Self, Failure> {
        let (first, root, _) = blueprint::decode(&program, bytes)?;
        let (bound, is_certifying) =
            (root.lp.checked(&program), file.settings().assurance == Assurance::Certify);
        let windows = Shared::new(&program, first.clone(), bound);
        let pseudocosts = Arc::default();
        let tree = Tree { program: program.clone(), root, first, bound, windows, pseudocosts, is_certifying };
        Ok(Self { file, program, parts: [Arc::new(tree)] })
    }

    fn layout(&self, solution: &[u8]) -> Result<Layout, Failure> {
        Layout::decode(&self.program.whole, solution).ok_or_else(|| Failure("the solution is no plan".into()))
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
        vec![self.layout(whole).ok().map(|layout| layout.solution())]
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        let bound = roots.first().map_or(0, |receipt| receipt.bound_at(self.program.model.place()));
        let (cost, stated) = (self.layout(&solution.bytes)?.cost, solution.cost);
        let why =
            || format!("the plan costs {cost}, is said to cost {stated}, and has a checked bound of {bound}");
        (cost == stated && bound >= cost).then_some(()).ok_or_else(|| Failure(why()))
    }

    fn is_certifying(&self) -> bool {
        self.file.settings().assurance == Assurance::Certify
    }

    fn preamble(&self, _optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        preamble(&self.file, Some(self.layout(solution)?.edges()))
    }
}

/// With no edges it is the whole certificate that there is no plan.
pub fn preamble(file: &steiner::Instance, edges: Option<Vec<u32>>) -> Result<Vec<u8>, Failure> {
    let reading = file.checkers_reading().transpose()?;
    let file_hash = reading.ok_or_else(|| Failure("the file was not read for a certificate".into()))?.hash();
    let claim = Record::Claim(Claim { file_hash, tree: None, targets: Vec::new() });
    let records = [claim].into_iter().chain(edges.map(|edges| Record::Rings(RingRecord::Plan(edges))));
    let encoded = records.map(|record| proof::frame::encode(&record)).collect::<Result<Vec<_>, _>>();
    let encoded = encoded.map_err(|error| Failure(format!("cannot write the certificate: {error}")))?;
    Ok([&proof::frame::MAGIC[..], &encoded.concat()].concat())
}
