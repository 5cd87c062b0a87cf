//! A first basis from dual ascent (Wong 1984).
//!
//! Each step raises one cut until one arc is paid for, and no later cut holds that arc. So the cuts and
//! those arcs form a triangular, dual feasible basis, and the simplex method starts at the ascent's bound.

use super::constraint::{Constraint, Tag, row};
use super::network::{Arc, Network};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::simplex::Program;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The ascent stops early once the cuts hold this many arcs in all.
const MOST_ENTRIES: usize = 8 << 20;

struct Ascent<'a> {
    network: &'a Network,
    unpaid: Vec<f64>,
    basic: Vec<bool>,
    /// The sinks that are still growing, and the root.
    active: Vec<bool>,
    visited: Vec<u32>,
    visit: u32,
    cut: Vec<(Vertex, Arc)>,
    work: u64,
}

pub fn crash(network: &Network, costs: Vec<f64>, program: &mut Program<Tag>, effort: &mut Effort) {
    let (basic, visited) = (vec![false; costs.len()], vec![0; network.vertex_count()]);
    let active = network.required.clone();
    let mut ascent = Ascent { network, unpaid: costs, basic, active, visited, visit: 0, cut: vec![], work: 0 };
    let mut queue: BinaryHeap<_> = network.sinks.iter().map(|&sink| Reverse((0, sink))).collect();
    let mut entries = 0;
    while let Some(Reverse((_, sink))) = queue.pop() {
        let turn = queue.peek().map_or(usize::MAX, |Reverse((size, _))| size + size / 4);
        ascent.visit += 1;
        ascent.cut.clear();
        let mut next = Some(sink);
        while let Some(vertex) = next {
            if !effort.spend(std::mem::take(&mut ascent.work)) || entries > MOST_ENTRIES {
                return;
            }
            if !ascent.grow(sink, vertex) {
                break;
            }
            if ascent.cut.len() > turn {
                queue.push(Reverse((ascent.cut.len(), sink)));
                break;
            }
            entries += ascent.cut.len();
            next = ascent.raise(sink, program);
        }
    }
}

impl Ascent<'_> {
    /// Takes in `start` and all that reaches it by paid arcs. False if that ends the sink's growth.
    fn grow(&mut self, sink: Vertex, start: Vertex) -> bool {
        let mut stack = vec![start];
        self.visited[start as usize] = self.visit;
        while let Some(vertex) = stack.pop() {
            if vertex != sink && self.active[vertex as usize] {
                self.active[sink as usize] = false;
                return false;
            }
            for (tail, arc) in self.network.incoming(vertex) {
                self.work += 4;
                if self.visited[tail as usize] == self.visit {
                } else if self.basic[arc as usize] {
                    self.visited[tail as usize] = self.visit;
                    stack.push(tail);
                } else {
                    self.cut.push((tail, arc));
                }
            }
        }
        self.cut.retain(|link| self.visited[link.0 as usize] != self.visit);
        true
    }

    /// Pays for the cut's cheapest arc, and returns its tail.
    fn raise(&mut self, sink: Vertex, program: &mut Program<Tag>) -> Option<Vertex> {
        let unpaid = |link: &(Vertex, Arc)| self.unpaid[link.1 as usize];
        let &(tail, cheapest) = self.cut.iter().min_by(|a, b| unpaid(a).total_cmp(&unpaid(b)))?;
        let dual = self.unpaid[cheapest as usize];
        let arcs: Vec<Arc> = self.cut.iter().map(|link| link.1).collect();
        arcs.iter().for_each(|&arc| self.unpaid[arc as usize] -= dual);
        self.work += 40 + 4 * arcs.len() as u64;
        self.basic[cheapest as usize] = true;
        program.add_tight_row(row(Constraint::Cut(sink), arcs, vec![]), dual, cheapest);
        Some(tail)
    }
}
