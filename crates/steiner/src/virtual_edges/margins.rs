//! What each virtual edge costs beyond its price. The less that is, the sooner a listing ends.

use super::prices::Join;
use crate::graph::{Edge, TOO_DEAR, Vertex};
use crate::tuning::{VIRTUAL_FIRST_MARGIN, VIRTUAL_LEAST_RAISE};
use search::Cost;

pub(super) struct Margins {
    joins: Vec<Join>,
    /// As shares of the mean price.
    pub shares: Vec<f64>,
}

impl Margins {
    pub fn new(joins: Vec<Join>) -> Self {
        Self { shares: vec![VIRTUAL_FIRST_MARGIN; joins.len()], joins }
    }

    pub fn edges(&self, terminals: &[Vertex]) -> impl Iterator<Item = Edge> {
        let mean = self.joins.iter().map(|join| join.price).sum::<f64>() / self.joins.len() as f64;
        self.joins.iter().zip(&self.shares).map(move |(join, share)| Edge {
            ends: join.ends.map(|end| terminals[end as usize]),
            cost: ((join.price + share * mean.max(1.0)) as Cost).min(TOO_DEAR - 1) + 1,
        })
    }

    /// An optimum has used the edges of these numbers.
    pub fn raise(&mut self, used: &[usize]) {
        used.iter().for_each(|&number| self.shares[number] = 2.0 * self.shares[number] + VIRTUAL_LEAST_RAISE);
    }
}
