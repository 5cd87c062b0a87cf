//! A name for a graph, which is the same on every machine.

use crate::units::{Cost, Ends, Vertex};
use receipt::{Place, hash};
use serde::{Deserialize, Serialize};

/// Of a graph's edges and terminals, in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    /// Each edge has its lower end first.
    pub(crate) fn of(
        edges: impl Iterator<Item = (Ends, Cost)>,
        terminals: impl Iterator<Item = Vertex>,
    ) -> Self {
        let edges = edges.map(|([a, b], cost)| hash(u64::from(a) << 32 | u64::from(b), cost));
        let terminals = terminals.map(|terminal| hash(u64::MAX, terminal.into()));
        Self(edges.chain(terminals).fold(0, u64::wrapping_add).to_le_bytes())
    }

    /// The name of the same graph, given that these are leaves. With none it is the same.
    pub(crate) fn with_leaves(self, leaves: impl Iterator<Item = Vertex>) -> Self {
        let leaves = leaves.map(|leaf| hash(u64::MAX - 1, leaf.into()));
        Self(leaves.fold(self.number(), u64::wrapping_add).to_le_bytes())
    }

    pub fn root(self) -> Place {
        Place::root(self.number())
    }

    pub(crate) fn number(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}
