//! The proof for a file with an Exchanges section. Each closed node has the certificate of a file without one.
//!
//! With `c` candidates and `n` vertices, variable `j < c` says that candidate `j` opens. Variable `c + i * n + v` says that
//! the root with the `i`th capacity serves vertex `v`. Candidates and capacities count from 0, in the order of their roots.

use super::{Ends, items};
use crate::{Cost, Vertex};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExchangeRecord {
    /// The optimum's edges.
    Plan(Vec<Ends>),
    /// A closed node, and the whole certificate of its relaxation.
    Node(ExchangeNode, #[serde(with = "serde_bytes")] Vec<u8>),
    /// It stands for the plan of a file that has none within its capacities.
    NoPlan,
    /// A `Node` whose relaxation lacks the edges that cost so much or more.
    CappedNode(ExchangeNode, #[serde(with = "serde_bytes")] Vec<u8>, Cost),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeNode {
    /// Variables, and whether each holds.
    #[serde(with = "items")]
    pub code: Vec<(u32, bool)>,
    /// For edges at a plot or a yard, lower end first: the price of "it is laid only if that candidate opens".
    #[serde(with = "items")]
    pub surcharges: Vec<(Ends, Cost)>,
    #[serde(with = "items")]
    pub covers: Vec<CapacityCover>,
}

/// The exchanges that are open in one network have room for its premises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapacityCover {
    /// Any vertex of that network.
    pub within: Vertex,
    /// Each count of premises is divided by this, and rounded up.
    pub divisor: u32,
    /// Whether the sites with a prize count too. Each then makes room by being left out.
    pub has_optional: bool,
    pub price: Cost,
}
