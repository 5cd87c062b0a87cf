//! Which of a side's forests an optimum can need, when nothing is known of the outside but distances.
//!
//! An optimum's forest can be swapped for any as cheap that completes the same case. And no optimum has a forest
//! that costs more than another, together with walks that make that one join as much.

use super::crossings::{self, are_partners};
use super::table::Table;
use crate::effort::Effort;
use crate::graph::{TOO_DEAR, Vertex, capped_sum};
use crate::partition::{Partition, members};
use search::Cost;
use std::cmp::Reverse;
use std::ops::Range;

/// All lists go by the table's crossings.
pub(super) struct Needs {
    crossings: Vec<Partition>,
    partners: Vec<Vec<usize>>,
    /// From one crossing to an easier one, with the cost of a walk. None leads to the start of an earlier one.
    steps: Vec<(usize, usize, Cost)>,
    /// The costs of the known forests: by their own crossings, with walks, and for each case.
    known: Vec<Cost>,
    mended: Vec<Cost>,
    upper: Vec<Cost>,
}

impl Needs {
    /// `distance` bounds the bottleneck Steiner distance between two vertices of the whole graph.
    pub fn new(table: &Table, distance: impl Fn(Vertex, Vertex) -> Cost, effort: &mut Effort) -> Self {
        let (crossings, boundary) = (table.crossings().to_vec(), table.region.boundary());
        let distances: Vec<Vec<_>> =
            boundary.iter().map(|&a| boundary.iter().map(|&b| distance(a, b)).collect()).collect();
        let mut steps = Vec::new();
        for (from, &crossing) in crossings.iter().enumerate() {
            for (easier, [a, b]) in
                crossings::easier(crossing, boundary.len(), table.region.boundary_terminals())
            {
                let pairs =
                    members(a).flat_map(|a| members(b).map(move |b| (usize::from(a), usize::from(b))));
                let walk = pairs.map(|(a, b)| distances[a][b]).fold(TOO_DEAR, Cost::min);
                steps.push((from, crossings.partition_point(|&other| other < easier), walk));
            }
        }
        steps.sort_by_key(|&(from, ..)| {
            (crossings[from].link_count(), Reverse(crossings[from].used().count_ones()))
        });
        let partners = |&a| (0..crossings.len()).filter(|&b| are_partners(a, crossings[b])).collect();
        effort.spend((100 * steps.len() + 10 * crossings.len().pow(2)) as u64);
        let partners = crossings.iter().map(partners).collect();
        Self { crossings, partners, steps, known: Vec::new(), mended: Vec::new(), upper: Vec::new() }
    }

    pub fn update(&mut self, table: &Table, effort: &mut Effort) {
        self.known = vec![TOO_DEAR; self.crossings.len()];
        for (crossing, forest) in table.forests() {
            self.known[self.crossings.partition_point(|&other| other < crossing)] = forest.cost;
        }
        self.mended = self.known.clone();
        for &(from, to, walk) in &self.steps {
            self.mended[to] = self.mended[to].min(capped_sum([self.mended[from], walk]));
        }
        let cheapest =
            |partners: &Vec<usize>| partners.iter().map(|&other| self.known[other]).fold(TOO_DEAR, Cost::min);
        self.upper = self.partners.iter().map(cheapest).collect();
        effort.spend((5 * self.steps.len() + self.crossings.len().pow(2)) as u64);
    }

    /// A crossing that an optimum could take with a forest unlike the known ones, the case in which that would gain
    /// most, and the rise in its bound that would end that.
    pub fn open_crossing(&self, table: &Table) -> Option<(Partition, Partition, Range<Cost>)> {
        (0..self.crossings.len()).rev().find_map(|index| {
            let least = table.least(self.crossings[index], &[]);
            let &case = self.partners[index].iter().max_by_key(|&&case| self.upper[case])?;
            let enough = self.upper[case].min(self.mended[index] + 1);
            (least < enough).then(|| (self.crossings[index], self.crossings[case], least..enough))
        })
    }

    /// Once none is open, any optimum can be given the forest of one of these, with no change outside.
    pub fn crossings(&self) -> impl Iterator<Item = Partition> {
        let mut needed = Vec::new();
        for (partners, &upper) in self.partners.iter().zip(&self.upper).filter(|case| *case.1 < TOO_DEAR) {
            let mut best = partners.iter().copied().filter(|&index| self.known[index] == upper);
            // If one of its best forests is in no optimum, neither is the case.
            if best.clone().all(|index| self.mended[index] == upper && !needed.contains(&index)) {
                needed.extend(best.next());
            }
        }
        needed.into_iter().map(|index| self.crossings[index])
    }
}
