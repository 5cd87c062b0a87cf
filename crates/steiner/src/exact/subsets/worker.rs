//! What is done with one set. Sets of one size do not depend on each other, so each thread has a worker.

use super::catalogue::{Ceiling, Entry};
use super::remainder::{Outlook, Set};
use super::table::{Label, NO_LABEL, Seeds, Table};
use crate::graph::{Graph, Vertex};
use crate::tuning::SUBSET_SEPARATOR_SHARE;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[repr(align(128))] // Threads that write to one cache line would slow each other.
pub struct Worker {
    outlook: Outlook,
    /// For the set at hand: its labels, the best one at each vertex, and the vertices that have one.
    labels: Vec<Label>,
    best: Vec<Label>,
    touched: Vec<Vertex>,
    /// These only keep their memory from one set to the next.
    queue: BinaryHeap<Reverse<u128>>,
    joined: Vec<Label>,
    stack: Vec<Vertex>,
    /// The size of the seeds that it has made.
    pub seeded: usize,
    pub work: u64,
}

impl Worker {
    pub fn new(table: &Table) -> Self {
        let none = |vertex| Label { cost: Cost::MAX, vertex, parts: [NO_LABEL; 2] };
        let best = table.digraph.vertices().map(none).collect();
        Self {
            outlook: Outlook::default(),
            labels: vec![],
            best,
            touched: vec![],
            queue: BinaryHeap::new(),
            joined: vec![],
            stack: vec![],
            seeded: 0,
            work: 0,
        }
    }

    /// What [`Table::enter`] needs, unless no label survives.
    pub fn label(
        &mut self,
        graph: &Graph,
        table: &Table,
        sinks: Set,
        seeds: Seeds,
    ) -> Option<(Entry, Vec<Label>)> {
        self.labels.clear();
        let mut ceiling = self.spread(graph, table, sinks, seeds);
        if SUBSET_SEPARATOR_SHARE * self.labels.len() > table.digraph.vertex_count() {
            ceiling.lower_to(self.separator_ceiling(table, sinks));
        }
        self.touched.drain(..).for_each(|vertex| self.best[vertex as usize].cost = Cost::MAX);
        let labels = &self.labels[..self.labels.partition_point(|label| label.cost <= ceiling.cost)];
        let regions =
            labels.iter().fold(0, |regions, label| regions | 1 << table.regions[label.vertex as usize]);
        (!labels.is_empty()).then(|| (Entry { sinks, regions, labels: 0..0, ceiling }, labels.to_vec()))
    }

    fn promising(&self, table: &Table, label: &Label) -> bool {
        label.cost.saturating_add(table.remainder.bound(&self.outlook, label.vertex)) <= table.dearest
    }

    fn improves(&mut self, label: Label) -> bool {
        let best = &mut self.best[label.vertex as usize];
        if best.cost == Cost::MAX {
            self.touched.push(label.vertex);
        }
        let better = label.cost < best.cost;
        if better {
            *best = label;
        }
        better
    }

    /// Dijkstra's algorithm from the seeds, towards the root. It stores the labels, cheapest first.
    fn spread(
        &mut self,
        graph: &Graph,
        table: &Table,
        sinks: Set,
        Seeds { labels, mut ceiling }: Seeds,
    ) -> Ceiling {
        let digraph = &table.digraph;
        table.remainder.look_past(sinks, &mut self.outlook);
        self.work += 200 + 6 * labels.len() as u64;
        labels
            .into_iter()
            .filter(|label| label.cost <= ceiling.cost)
            .for_each(|label| _ = self.improves(label));
        self.queue.clear();
        self.queue.extend(self.touched.iter().map(|&at| Reverse(pack(self.best[at as usize].cost, at))));
        while let Some((cost, vertex)) = self.queue.pop().map(|next| unpack(next.0))
            && cost <= ceiling.cost
        {
            if cost > self.best[vertex as usize].cost {
                continue;
            }
            let parts = [self.labels.len() as u32, NO_LABEL];
            self.labels.push(self.best[vertex as usize]);
            self.work += 50;
            let anchors = table.bits[vertex as usize] & !sinks;
            if anchors != 0 || vertex == digraph.root {
                ceiling.lower_to(Ceiling { cost, anchors });
            }
            for (tail, arc) in digraph.incoming(vertex) {
                let label = Label { cost: cost + graph.edges()[arc as usize / 2].cost, vertex: tail, parts };
                self.work += 6;
                if self.improves(label) && label.cost <= ceiling.cost && self.promising(table, &label) {
                    self.queue.push(Reverse(pack(label.cost, tail)));
                }
            }
        }
        ceiling
    }

    /// The least cost at which the labels cut a sink off from the root. The rest of a tree meets one of them.
    fn separator_ceiling(&mut self, table: &Table, sinks: Set) -> Ceiling {
        let digraph = &table.digraph;
        self.work += 10 * digraph.edge_count() as u64;
        let all: Set = Set::MAX >> (Set::BITS as usize - digraph.sinks.len());
        let (mut missing, mut ceiling) = (all & !sinks, Ceiling::NONE);
        let mut seen = vec![false; digraph.vertex_count()];
        let mut blocked = BinaryHeap::from([pack(self.best[digraph.root as usize].cost, digraph.root)]);
        while let Some((cost, start)) = blocked.pop().map(unpack).filter(|_| missing != 0) {
            ceiling = Ceiling { cost, anchors: missing & missing.wrapping_neg() };
            let stack = &mut self.stack;
            stack.clear();
            stack.push(start);
            while let Some(vertex) = stack.pop().filter(|_| missing != 0) {
                missing &= !table.bits[vertex as usize];
                for (head, _) in digraph
                    .outgoing(vertex)
                    .filter(|link| !std::mem::replace(&mut seen[link.0 as usize], true))
                {
                    let there = self.best[head as usize].cost;
                    if there >= cost { stack.push(head) } else { blocked.push(pack(there, head)) }
                }
            }
        }
        ceiling
    }

    /// Seeds the unions of a set in the catalogue with each set before it.
    pub fn merge(&mut self, table: &Table, index: usize) {
        let entry = &table.catalogue.entries[index];
        let mine = &table.labels[entry.labels.start as usize..entry.labels.end as usize];
        for (index, label) in entry.labels.clone().zip(mine) {
            self.best[label.vertex as usize] = Label { parts: [index, NO_LABEL], ..*label };
        }
        let (partners, work) = table.catalogue.partners(index);
        self.work += work;
        let mut joined = std::mem::take(&mut self.joined);
        for other in partners {
            let (union, ceiling) = (entry.sinks | other.sinks, entry.joint_ceiling(&other));
            let most = ceiling.cost.min(table.dearest);
            // Both sets' labels are sorted by cost.
            let (theirs, room) =
                (other.labels.start as usize..other.labels.end as usize, most.saturating_sub(mine[0].cost));
            for (index, theirs) in other.labels.clone().zip(&table.labels[theirs]) {
                let mine = &self.best[theirs.vertex as usize];
                let cost = mine.cost.saturating_add(theirs.cost);
                if cost <= most {
                    joined.push(Label { cost, vertex: theirs.vertex, parts: [mine.parts[0], index] });
                } else if theirs.cost > room {
                    break;
                }
            }
            self.work += 20 + 2 * other.labels.len() as u64;
            if !joined.is_empty() {
                self.work += (4 + joined.len() as u64) * (4 + u64::from(union.count_ones()));
                table.remainder.look_past(union, &mut self.outlook);
                joined.retain(|label| self.promising(table, label));
            }
            if !joined.is_empty() {
                self.work += 100;
                self.seeded += table.seed(union, ceiling, &mut joined);
            }
        }
        self.joined = joined;
        for label in mine {
            self.best[label.vertex as usize].cost = Cost::MAX;
        }
    }
}

/// A heap sifts numbers without the branches that comparing pairs takes.
fn pack(cost: Cost, vertex: Vertex) -> u128 {
    u128::from(cost) << Cost::BITS | u128::from(vertex)
}

fn unpack(both: u128) -> (Cost, Vertex) {
    ((both >> Cost::BITS) as Cost, both as Vertex)
}
