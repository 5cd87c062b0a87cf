//! A plan or a draft, as it is stored and sent.

use local::Checkpoint;
use proof::format::ExchangeNode;
use rules::stored;
use search::{Decision, Failure, Receipt, Solution};
use serde::{Deserialize, Serialize};

/// The first byte. It also covers what a solution's bytes and a code mean.
const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Blueprint {
    pub best: Solution,
    pub bound: Bound,
    /// The prices at which the plain solver is at work, and how far it has come.
    pub at_work: Option<(ExchangeNode, Option<Checkpoint>)>,
}

/// The highest of the root.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bound {
    /// Its prices.
    pub node: ExchangeNode,
    /// The parts of the checker's receipt.
    pub receipt: (u64, u32),
    /// For a certificate, if the plain solver has ended at those prices.
    #[serde(with = "serde_bytes")]
    pub record: Option<Vec<u8>>,
    /// What the relaxation's tree called for, so that the search need not solve the root again.
    pub split: Option<Decision>,
}

impl Bound {
    pub fn receipt(&self) -> Receipt {
        Receipt::from_parts(self.receipt.0, self.receipt.1)
    }
}

impl Blueprint {
    pub fn encode(&self) -> Result<Vec<u8>, Failure> {
        stored::encode(FORMAT, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Failure> {
        stored::decode(FORMAT, bytes)
    }
}
