//! A map whose areas are all proved. It leaves nothing to search.

use crate::codec::{damaged, decode, encode};
use crate::solver::lock;
use proof::format::{Claim, Division, Record};
use proof::{AreaReceipt, Areas, FileHashes, frame};
use search::{Cost, Failure, Problem, Receipt, Solution};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex};
use steiner::Assurance;

/// The number of this format among stored plans. The plain solver has those before it.
pub const FORMAT: u8 = 3;

#[derive(Serialize, Deserialize)]
pub struct Proved {
    pub solution: Solution,
    pub division: Division,
    pub receipts: Vec<AreaReceipt>,
    /// The records of a certificate after its claim. Empty if none is wanted, or it was too large to travel.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

impl Proved {
    pub fn encode(&self) -> Vec<u8> {
        [vec![FORMAT], encode(self)].concat()
    }

    /// `None` for a plan of the plain solver.
    pub fn decode(plan: &[u8]) -> Option<Result<Self, Failure>> {
        plan.strip_prefix(&[FORMAT]).map(decode)
    }
}

pub fn records(division: &Division, certificates: Vec<Vec<u8>>) -> Result<Vec<u8>, Failure> {
    let all =
        [Record::Division(division.clone())].into_iter().chain(certificates.into_iter().map(Record::Area));
    Ok(all.map(|record| framed(&record)).collect::<Result<Vec<_>, _>>()?.concat())
}

fn framed(record: &Record) -> Result<Vec<u8>, Failure> {
    frame::encode(record).map_err(|error| Failure(format!("cannot write the certificate: {error}")))
}

/// The checker's memory of the areas' files. With that of the last bound, a country's plan opens in a tenth of the time.
pub type Made = Arc<Mutex<FileHashes>>;

/// What the checker makes of the areas' receipts, with the solver's offset. `None` if the job is not verified.
pub fn checked_bound(
    instance: &steiner::Instance,
    division: &Division,
    receipts: &[AreaReceipt],
    made: &Made,
) -> Result<Option<Cost>, Failure> {
    let Some(file) = instance.checkers_reading().transpose()? else { return Ok(None) };
    let (areas, mut hashes) =
        (Areas::new(&file, division).map_err(rejected)?, std::mem::take(&mut *lock(made)));
    let bound = areas.lower_bound(receipts, &mut hashes);
    *lock(made) = hashes;
    Ok(Some(bound + search::Instance::offset(instance)))
}

fn rejected(why: impl std::fmt::Display) -> Failure {
    Failure(format!("the checker rejected the solver's work, which is a bug: {why}"))
}

pub struct Plan {
    instance: Arc<steiner::Instance>,
    solution: Solution,
    records: Vec<u8>,
}

impl Plan {
    /// It opens only if the checker finds its solution optimal.
    pub fn open(instance: Arc<steiner::Instance>, proved: Proved, made: &Made) -> Result<Self, Failure> {
        let Proved { solution, division, receipts, records } = proved;
        let mut tree = instance.checkers_tree(&solution.bytes).ok_or_else(damaged)?;
        if let Some(file) = instance.checkers_reading().transpose()? {
            // The checker looks each up among its own, which are in this order.
            tree.sort_unstable_by_key(|&[a, b]| a.min(b));
            let cost = file.cost_of(&tree).map_err(rejected)?;
            let bound = checked_bound(&instance, &division, &receipts, made)?;
            if cost != solution.cost || bound < Some(cost) {
                return Err(rejected(format_args!(
                    "the tree costs {cost}, but its areas show only {}",
                    bound.unwrap_or(0)
                )));
            }
        }
        Ok(Self { instance, solution, records })
    }
}

impl search::Plan for Plan {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &[]
    }

    fn fixed_cost(&self) -> Cost {
        self.solution.cost
    }

    fn assemble(&self, _: &[&[u8]]) -> Vec<u8> {
        self.solution.bytes.clone()
    }

    fn confirm(&self, _: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        (solution.cost == self.solution.cost).then_some(()).ok_or_else(|| rejected("another tree was proved"))
    }

    fn is_certifying(&self) -> bool {
        self.instance.settings().assurance == Assurance::Certify
    }

    fn lacks_proof(&self) -> bool {
        self.is_certifying() && self.records.is_empty()
    }

    fn preamble(&self, _: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        let file = self.instance.checkers_reading().filter(|_| !self.records.is_empty());
        let file =
            file.ok_or_else(|| Failure("the plan has come without the proofs of its areas".into()))??;
        let tree = Some(self.instance.checkers_tree(solution).ok_or_else(damaged)?);
        let claim = framed(&Record::Claim(Claim { file_hash: file.hash(), tree, targets: Vec::new() }))?;
        Ok([&frame::MAGIC[..], &claim, &self.records].concat())
    }
}
