//! Dynamic programming over sets of terminals (Erickson, Monma and Veinott 1987), pruned as in Hougardy,
//! Silvanus and Vygen 2017 and Iwata and Shigemura 2019.
//!
//! A *label* is the cheapest tree on a set of sinks and one more vertex. It is dropped if no tree below the
//! cutoff can contain it, or if its sinks can be joined to the rest of any tree for strictly less.
//! So every subtree of every optimum survives.

mod catalogue;
mod remainder;
mod table;
mod worker;

use super::most_central;
use crate::bound::dual_ascent::{best_dual, follow_dual};
use crate::effort::Effort;
use crate::evidence::argument;
use crate::lp::digraph::Digraph;
use crate::method::{Gap, Method, Turn};
use crate::part::{Part, Size};
use crate::share::{share_out, workers_for};
use crate::tuning::{METHOD_MOST_BYTES, SUBSETS_PER_THREAD};
use crate::{Technique, heuristic};
use catalogue::Ceiling;
use remainder::{Remainder, Set};
use search::Context;
use std::sync::Arc;
use table::{Label, NO_LABEL, Seeds, Table};
use worker::Worker;

/// With its share of the sets, a label takes under 64 bytes.
const MOST_LABELS: usize = METHOD_MOST_BYTES / 64;

/// The sets are taken by size, and it can pause after any.
pub struct Subsets {
    part: Arc<Part>,
    table: Option<Table>,
    workers: Vec<Worker>,
    /// The size of the seeds that wait.
    waiting: usize,
    /// The size of the sets at hand, those that are left, and how many are done.
    size: usize,
    sets: Vec<(Set, Seeds)>,
    sets_done: usize,
    work: u64,
    /// The work on this size and on the one before.
    size_work: [u64; 2],
}

impl Subsets {
    pub fn new(part: Arc<Part>) -> Self {
        Self {
            part,
            table: None,
            workers: Vec::new(),
            waiting: 0,
            size: 0,
            sets: Vec::new(),
            sets_done: 0,
            work: 0,
            size_work: [0; 2],
        }
    }

    pub fn fits(size: Size) -> bool {
        size.terminals <= 1 + Set::BITS as usize && size.terminals * size.vertices <= MOST_LABELS
    }

    /// The pruning depends on a good tree, so it looks for one first. `None` if it is interrupted.
    fn begin(&mut self, context: &mut dyn Context) -> Option<Table> {
        let (graph, stop) = (self.part.graph(), || context.interrupted());
        let effort = &mut Effort::new(u64::MAX, &stop);
        // Ten times more sets can survive with a root at the rim, whatever its bound.
        let root = most_central(graph, effort);
        let dual = best_dual(graph, &[root], effort);
        let guided = self.part.settings().uses(Technique::Heuristics).then(|| follow_dual(graph, &dual));
        let tree = guided.flatten().map(|tree| heuristic::local_search(graph, tree, &stop));
        let digraph = Digraph::new(graph, dual.root);
        let remainder = Remainder::new(graph, &digraph, effort);
        self.work += effort.spent() + heuristic::local_search_work(graph);
        tree.into_iter().for_each(|tree| self.part.offer(&tree.vertices(graph), context));
        context.raise_bound(dual.bound);
        let workers = workers_for(graph.vertex_count());
        let table = Table::new(digraph, remainder?, workers);
        self.workers = (0..workers).map(|_| Worker::new(&table)).collect();
        for &vertex in &table.digraph.sinks {
            let labels = &mut vec![Label { cost: 0, vertex, parts: [NO_LABEL; 2] }];
            self.waiting += table.seed(table.bits[vertex as usize], Ceiling::NONE, labels);
        }
        Some(table)
    }
}

impl Method for Subsets {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        if self.table.is_none() {
            self.table = self.begin(context);
        }
        let Some(table) = &mut self.table else { return Turn::GaveUp };
        let (graph, stop) = (self.part.graph(), || context.interrupted());
        let mut effort = Effort::new(budget, &stop);
        table.dearest = context.cutoff().saturating_sub(1);
        while !self.sets.is_empty() || self.size < table.digraph.sinks.len() {
            if self.sets.is_empty() {
                self.size += 1;
                self.sets = table.take_sets(self.size);
                (self.sets_done, self.size_work) = (0, [0, self.size_work[0]]);
                continue;
            }
            let count = self.sets.len().min(1 + SUBSETS_PER_THREAD * (self.workers.len() - 1));
            let sets = self.sets.drain(self.sets.len() - count..);
            self.waiting -= sets.as_slice().iter().map(|(_, seeds)| seeds.size()).sum::<usize>();
            let label = |worker: &mut Worker, (sinks, seeds)| worker.label(graph, table, sinks, seeds);
            let (labelled, first) =
                (share_out(&mut self.workers, sets, label), table.catalogue.entries.len());
            labelled.into_iter().flatten().for_each(|(entry, labels)| table.enter(entry, &labels));
            let entered = first..table.catalogue.entries.len();
            share_out(&mut self.workers, entered, |worker, index| worker.merge(table, index));
            let mut work = 0;
            for worker in &mut self.workers {
                work += 2 * std::mem::take(&mut worker.work);
                self.waiting += std::mem::take(&mut worker.seeded);
            }
            (self.sets_done, self.work) = (self.sets_done + count, self.work + work);
            self.size_work[0] += work;
            if table.size() + self.waiting > MOST_LABELS {
                return Turn::GaveUp;
            } else if !effort.spend(work) {
                return Turn::Paused;
            }
        }
        table.whole_tree(graph).into_iter().for_each(|tree| self.part.offer(&tree.vertices(graph), context));
        let (root, depths) = (table.digraph.root, &table.remainder.depths);
        let method = || proof::format::Method::Subsets { root, depths: depths.clone() };
        Turn::Proved(argument::program(context.cutoff(), self.part.settings().assurance, method))
    }

    fn work(&self) -> u64 {
        self.work
    }

    /// The work for one size rises, levels off and falls. The faster it still rises, the higher that level.
    fn forecast(&self, _: Gap) -> f64 {
        let [this, last] = self.size_work.map(|work| work as f64);
        let whole = this * (1.0 + self.sets.len() as f64 / self.sets_done.max(1) as f64);
        let sizes_left = (self.part.graph().terminals().len() - self.size) as f64;
        let growth = if last > 0.0 { (whole / last / 1.5).max(1.0) } else { 1.0 };
        whole.max(last) * sizes_left / 2.0 * growth
    }
}
