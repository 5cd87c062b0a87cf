//! What each virtual edge costs beyond its price. The less that is, the sooner a listing ends.

use super::prices::Join;
use crate::graph::{Edge, TOO_DEAR, Vertex};
use crate::tuning::{VIRTUAL_FIRST_MARGIN, VIRTUAL_RAISE};
use search::Cost;

#[derive(Default)]
pub(crate) struct Margins {
    /// Their ends are places in the list of terminals.
    joins: Vec<Join>,
    /// As shares of the mean price.
    pub(super) shares: Vec<f64>,
}

impl Margins {
    pub(super) fn new(joins: Vec<Join>) -> Self {
        Self { shares: vec![VIRTUAL_FIRST_MARGIN; joins.len()], joins }
    }

    /// For edges between some of the `terminals` that have their first margins already.
    pub fn of_edges(edges: &[Edge], terminals: &[Vertex]) -> Self {
        let place = |end| terminals.partition_point(|&terminal| terminal < end) as u32;
        let join = |edge: &Edge| Join { ends: edge.ends.map(place), price: (edge.cost - 1) as f64 };
        Self { joins: edges.iter().map(join).collect(), shares: vec![0.0; edges.len()] }
    }

    pub(super) fn edges(&self, terminals: &[Vertex]) -> Vec<Edge> {
        let mean = self.mean_price();
        let edge = |(join, share): (&Join, &f64)| Edge {
            ends: join.ends.map(|end| terminals[end as usize]),
            cost: ((join.price + share * mean) as Cost).min(TOO_DEAR - 1) + 1,
        };
        self.joins.iter().zip(&self.shares).map(edge).collect()
    }

    /// An optimum has used the edges of these numbers, and so beaten the best real tree by the `saving`.
    /// Much more than that would only lengthen the next listing.
    pub(super) fn raise(&mut self, used: &[usize], saving: Cost) {
        let each = saving as f64 / used.len() as f64;
        let raise = VIRTUAL_RAISE.min(each.ceil() / self.mean_price());
        used.iter().for_each(|&number| self.shares[number] = 2.0 * self.shares[number] + raise);
    }

    fn mean_price(&self) -> f64 {
        (self.joins.iter().map(|join| join.price).sum::<f64>() / self.joins.len() as f64).max(1.0)
    }
}
