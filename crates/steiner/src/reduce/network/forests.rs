//! Keeps only some forests behind separators.

use super::Network;
use crate::graph::EdgeId;

impl Network {
    /// One optimum must have none of the `needless` edges and all the `needed` ones. The trail has been told.
    pub fn keep_forests(&mut self, needless: &[EdgeId], needed: &[EdgeId]) {
        needless.iter().for_each(|&edge| _ = self.detach(edge));
        // All are paid for first, so that none is dropped for a parallel edge when another is contracted.
        for &edge in needed {
            if let Some(mut wire) = self.detach(edge) {
                self.fixed_cost += std::mem::take(&mut wire.cost);
                self.attach(edge, wire);
            }
        }
        needed.iter().for_each(|&edge| self.contract_edge(edge));
    }
}
