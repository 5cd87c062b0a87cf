//! Path codes: the names of subproblems.

use serde::{Deserialize, Serialize};
use std::fmt;

/// One branching decision: a variable (for Steiner trees, a vertex) is in the solution or out of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Decision(u32);

impl Decision {
    pub const MAX_VARIABLE: u32 = u32::MAX >> 1;

    pub fn new(variable: u32, included: bool) -> Self {
        debug_assert!(variable <= Self::MAX_VARIABLE);
        Self(variable << 1 | u32::from(included))
    }

    pub fn variable(self) -> u32 {
        self.0 >> 1
    }

    pub fn included(self) -> bool {
        self.0 & 1 == 1
    }

    /// The decision that admits exactly the solutions that this one rejects.
    pub fn complement(self) -> Self {
        Self(self.0 ^ 1)
    }
}

impl fmt::Debug for Decision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if self.included() { '+' } else { '-' }, self.variable())
    }
}

/// The decisions from the root to a node. It names the set of solutions that agree with all of them.
///
/// The variables are part of the name because two runs of one node may branch differently.
/// In sorted order a code comes straight before its descendants.
pub type Code = Vec<Decision>;

/// No longer code is published or given away; deeper work stays with its worker.
/// This bounds the recursion of everything that walks a trie.
pub const MAX_DEPTH: usize = 1024;
