//! The edges that matter at one node: for each vertex, those that its price reaches or soon may.

use super::{HIGHEST, Model, Point};
use crate::bound::subgraph::Status;
use crate::graph::Vertex;
use crate::tuning::{PARENTS_SPARE_SUPPLY, SPARE_PARENTS};
use std::ops::Range;

pub struct Row {
    pub vertex: Vertex,
    /// Its undecided parents.
    pub parents: Range<usize>,
    /// The cost of the cheapest parent that is not listed. Its price stays at most this.
    pub ceiling: i64,
    /// The cost of its edge from the root, or far more than any price.
    pub from_root: i64,
}

#[derive(Default)]
pub struct Rows {
    /// Of the vertices that are not out, but the root.
    pub rows: Vec<Row>,
    /// Each parent with its cost, and those costs exactly.
    pub parents: Vec<(Vertex, f32)>,
    pub costs: Vec<i64>,
    /// Edges looked at.
    pub steps: u64,
}

impl Rows {
    /// False if a vertex that is in has no neighbour left.
    pub fn load(&mut self, model: &Model, point: &Point) -> bool {
        self.rows.clear();
        self.parents.clear();
        self.costs.clear();
        self.steps = point.statuses.len() as u64;
        let mut live = (0..)
            .zip(&point.statuses)
            .filter(|&(vertex, &status)| status != Status::Out && vertex != model.root);
        live.all(|(vertex, &status)| self.add(model, point, vertex) || status == Status::Free)
    }

    /// Whether it has any way in.
    fn add(&mut self, model: &Model, point: &Point, vertex: Vertex) -> bool {
        let (start, from_root) = (self.parents.len(), model.from_root[vertex as usize]);
        let (price, mut ceiling) = (point.prices[vertex as usize], from_root.unwrap_or(HIGHEST));
        let (mut spare, mut wanted) = (SPARE_PARENTS, PARENTS_SPARE_SUPPLY * point.shares[vertex as usize]);
        for &(cost, parent) in &model.parents[vertex as usize] {
            self.steps += 1;
            let status = point.statuses[parent as usize];
            if status == Status::Out {
                continue;
            } else if status == Status::In
                || cost >= ceiling
                || spare <= 0.0 && self.costs.last() != Some(&cost)
            {
                ceiling = ceiling.min(cost);
                break;
            }
            self.parents.push((parent, cost as f32));
            self.costs.push(cost);
            wanted -= point.shares[parent as usize];
            if cost as f32 > price {
                spare = if wanted > 0.0 { spare - 1.0 } else { 0.0 };
            } else {
                spare += 0.5;
            }
        }
        let parents = start..self.parents.len();
        let has_a_way_in = !parents.is_empty() || ceiling < HIGHEST;
        self.rows.push(Row { vertex, parents, ceiling, from_root: from_root.unwrap_or(4 * HIGHEST) });
        has_a_way_in
    }
}
