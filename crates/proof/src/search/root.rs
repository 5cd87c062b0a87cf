//! What a search knows at its root, for a solver that goes on in another process and keeps no proof.
//!
//! Like a receipt, it is the checker's word to itself, and whoever stores it must keep it from damage. No certificate holds one.

use super::Search;
use super::node::{Bits, Packed};
use crate::format::Literal;
use crate::rejection::ensure;
use crate::{Checked, Cost, Fingerprint};
use serde::{Deserialize, Serialize};

/// It has no inequalities. Those that are still needed must be derived again.
#[derive(Serialize, Deserialize)]
pub struct Root {
    problem: (Fingerprint, usize),
    target: Cost,
    bound: Cost,
    node: Option<Packed>,
    /// The excluded vertices, and the required ones.
    known: [Bits; 2],
}

impl Search {
    /// `None` while anything is assumed.
    pub fn root(&self) -> Option<Root> {
        let bits = |flags: &Vec<bool>| Bits::new(flags.len(), flags.iter().copied().enumerate());
        self.above.is_empty().then(|| Root {
            problem: (self.problem.name(), self.problem.is_terminal.len()),
            target: self.target,
            bound: self.current.bound,
            node: self.current.node.clone(),
            known: [&self.known.is_excluded, &self.known.is_required].map(bits),
        })
    }

    /// In place of all its own moves.
    pub fn go_on_from(self, root: Root) -> Checked<Self> {
        let vertex_count = self.problem.is_terminal.len();
        ensure!(root.problem == (self.problem.name(), vertex_count), "the root is of another graph");
        ensure!(root.target >= self.target, "the root had a lower target");
        let mut own = Self::new(self.problem, self.target, self.follow);
        (own.current.bound, own.current.node) = (root.bound.min(root.target), root.node);
        for (vertices, inside) in root.known.iter().zip([false, true]) {
            for vertex in (0..vertex_count).filter(|&vertex| vertices.has(vertex)) {
                own.known.learn(Literal { vertex: vertex as u32, inside });
            }
        }
        Ok(own)
    }
}
