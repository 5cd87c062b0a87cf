//! Dynamic programming over sets of terminals (Erickson, Monma and Veinott 1987), pruned as in Hougardy,
//! Silvanus and Vygen 2017 and Iwata and Shigemura 2019.
//!
//! A *label* is the cheapest tree on a set of sinks and one more vertex. It is dropped if no tree below the
//! cutoff can contain it, or if its sinks can be joined to the rest of any tree for strictly less.
//! So every subtree of every optimum survives.

mod catalogue;
mod remainder;

use super::best_dual;
use crate::Technique;
use crate::branch::Part;
use crate::effort::Effort;
use crate::evidence::argument;
use crate::graph::{Graph, Vertex};
use crate::heuristic::{self, Tree};
use crate::lp::digraph::Digraph;
use crate::race::{Gap, Method, Size, Turn};
use catalogue::{Catalogue, Ceiling, Entry};
use remainder::{Outlook, Remainder};
use rustc_hash::FxHashMap;
use search::{Context, Cost};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

/// One bit for each sink.
type Set = u64;

/// With their sets, these take under a gigabyte.
const MOST_LABELS: usize = 16 << 20;
const LABELS_PER_SET: usize = 6;
/// Looking for a separator takes a pass over the graph, so a set must cover one in this many vertices.
const SEPARATOR_SHARE: usize = 20;
const NO_LABEL: u32 = u32::MAX;

#[derive(Clone, Copy)]
struct Label {
    cost: Cost,
    vertex: Vertex,
    /// The labels that it was made from: two at its vertex, one at a neighbour, or none.
    parts: [u32; 2],
}

/// The labels of a set that come from merging two smaller ones.
struct Seeds {
    labels: Vec<Label>,
    ceiling: Ceiling,
}

struct Table {
    remainder: Remainder,
    outlook: Outlook,
    dearest: Cost,
    /// For each vertex, its bit if it is a sink.
    bits: Vec<Set>,
    regions: Vec<u8>,
    labels: Vec<Label>,
    catalogue: Catalogue,
    /// By the size of the set.
    waiting: Vec<FxHashMap<Set, Seeds>>,
    waiting_labels: usize,
    /// For the set at hand: the best label at each vertex, and the vertices that have one.
    best: Vec<Label>,
    touched: Vec<Vertex>,
    work: u64,
}

/// The sets are taken by size, and it can pause after any.
pub struct Subsets {
    part: Arc<Part>,
    state: Option<(Digraph, Table)>,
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
        Self { part, state: None, size: 0, sets: Vec::new(), sets_done: 0, work: 0, size_work: [0; 2] }
    }

    pub fn fits(size: Size) -> bool {
        size.terminals <= 1 + Set::BITS as usize && size.terminals * size.vertices <= MOST_LABELS
    }

    /// The pruning depends on a good tree, so it looks for one first. `None` if it is interrupted.
    fn begin(&mut self, context: &mut dyn Context) -> Option<(Digraph, Table)> {
        let (graph, stop) = (self.part.graph(), || context.interrupted());
        let effort = &mut Effort::new(u64::MAX, &stop);
        let dual = best_dual(graph, graph.terminals(), effort);
        let guided =
            self.part.settings().uses(Technique::Heuristics).then(|| heuristic::follow_dual(graph, &dual));
        let tree = guided.flatten().map(|tree| heuristic::local_search(graph, tree, &stop));
        let digraph = Digraph::new(graph, dual.root);
        let remainder = Remainder::new(graph, &digraph, effort);
        self.work += effort.spent() + heuristic::local_search_work(graph);
        tree.into_iter().for_each(|tree| self.part.offer(&tree.vertices(graph), context));
        context.raise_bound(dual.bound);
        let table = Table::new(&digraph, remainder?);
        Some((digraph, table))
    }
}

impl Method for Subsets {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        if self.state.is_none() {
            self.state = self.begin(context);
        }
        let Some((digraph, table)) = &mut self.state else { return Turn::GaveUp };
        let (graph, stop) = (self.part.graph(), || context.interrupted());
        let mut effort = Effort::new(budget, &stop);
        table.dearest = context.cutoff().saturating_sub(1);
        while !self.sets.is_empty() || self.size < digraph.sinks.len() {
            let Some((sinks, seeds)) = self.sets.pop() else {
                self.size += 1;
                self.sets.extend(std::mem::take(&mut table.waiting[self.size]));
                (self.sets_done, self.size_work) = (0, [0, self.size_work[0]]);
                continue;
            };
            table.process(graph, digraph, sinks, seeds);
            let work = 2 * std::mem::take(&mut table.work);
            (self.sets_done, self.work) = (self.sets_done + 1, self.work + work);
            self.size_work[0] += work;
            if table.labels.len() + table.waiting_labels + LABELS_PER_SET * table.catalogue.entries.len()
                > MOST_LABELS
            {
                return Turn::GaveUp;
            } else if !effort.spend(work) {
                return Turn::Paused;
            }
        }
        table
            .whole_tree(graph, digraph)
            .into_iter()
            .for_each(|tree| self.part.offer(&tree.vertices(graph), context));
        let method =
            || proof::format::Method::Subsets { root: digraph.root, depths: table.remainder.depths.clone() };
        Turn::Proved(argument::program(graph, context.cutoff(), self.part.settings().assurance, method))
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

/// For each vertex, the sink that is the fewest edges away.
fn regions(digraph: &Digraph) -> Vec<u8> {
    let mut regions = vec![None; digraph.vertex_count()];
    let mut queue: VecDeque<(Vertex, u8)> = digraph.sinks.iter().copied().zip(0..).collect();
    while let Some((vertex, region)) = queue.pop_front() {
        if regions[vertex as usize].is_none() {
            regions[vertex as usize] = Some(region);
            queue.extend(digraph.links(vertex).iter().map(|link| (link.0, region)));
        }
    }
    regions.into_iter().map(Option::unwrap_or_default).collect()
}

impl Table {
    fn new(digraph: &Digraph, remainder: Remainder) -> Self {
        let count = digraph.sinks.len();
        let mut waiting: Vec<_> = (0..=count).map(|_| FxHashMap::default()).collect();
        let mut bits = vec![0; digraph.vertex_count()];
        for (bit, &vertex) in digraph.sinks.iter().enumerate() {
            bits[vertex as usize] = 1 << bit;
            let labels = vec![Label { cost: 0, vertex, parts: [NO_LABEL; 2] }];
            waiting[1].insert(1 << bit, Seeds { labels, ceiling: Ceiling::NONE });
        }
        Self {
            remainder,
            outlook: Outlook::default(),
            dearest: Cost::MAX,
            bits,
            regions: regions(digraph),
            labels: vec![],
            catalogue: Catalogue::new(count),
            waiting,
            waiting_labels: count * (1 + LABELS_PER_SET),
            best: digraph
                .vertices()
                .map(|vertex| Label { cost: Cost::MAX, vertex, parts: [NO_LABEL; 2] })
                .collect(),
            touched: vec![],
            work: 0,
        }
    }

    fn process(&mut self, graph: &Graph, digraph: &Digraph, sinks: Set, seeds: Seeds) {
        self.waiting_labels -= seeds.labels.len() + LABELS_PER_SET;
        let first = self.labels.len();
        let mut ceiling = self.spread(graph, digraph, sinks, seeds);
        if SEPARATOR_SHARE * (self.labels.len() - first) > digraph.vertex_count() {
            ceiling.lower_to(self.separator_ceiling(digraph, sinks));
        }
        self.labels
            .truncate(first + self.labels[first..].partition_point(|label| label.cost <= ceiling.cost));
        self.touched.drain(..).for_each(|vertex| self.best[vertex as usize].cost = Cost::MAX);
        if self.labels.len() > first {
            let region = |label: &Label| 1 << self.regions[label.vertex as usize];
            let regions = self.labels[first..].iter().fold(0, |regions, label| regions | region(label));
            let entry = Entry { sinks, regions, labels: first as u32..self.labels.len() as u32, ceiling };
            self.merge(&entry);
            self.catalogue.add(entry);
        }
    }

    fn promising(&self, label: &Label) -> bool {
        label.cost.saturating_add(self.remainder.bound(&self.outlook, label.vertex)) <= self.dearest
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
        digraph: &Digraph,
        sinks: Set,
        Seeds { labels, mut ceiling }: Seeds,
    ) -> Ceiling {
        self.remainder.look_past(sinks, &mut self.outlook);
        self.work += 200 + 6 * labels.len() as u64;
        labels
            .into_iter()
            .filter(|label| label.cost <= ceiling.cost)
            .for_each(|label| _ = self.improves(label));
        let mut queue: BinaryHeap<_> =
            self.touched.iter().map(|&vertex| Reverse((self.best[vertex as usize].cost, vertex))).collect();
        while let Some(Reverse((cost, vertex))) = queue.pop().filter(|next| next.0.0 <= ceiling.cost) {
            if cost > self.best[vertex as usize].cost {
                continue;
            }
            let parts = [self.labels.len() as u32, NO_LABEL];
            self.labels.push(self.best[vertex as usize]);
            self.work += 50;
            let anchors = self.bits[vertex as usize] & !sinks;
            if anchors != 0 || vertex == digraph.root {
                ceiling.lower_to(Ceiling { cost, anchors });
            }
            for (tail, arc) in digraph.incoming(vertex) {
                let label = Label { cost: cost + graph.edges()[arc as usize / 2].cost, vertex: tail, parts };
                self.work += 6;
                if self.improves(label) && label.cost <= ceiling.cost && self.promising(&label) {
                    queue.push(Reverse((label.cost, tail)));
                }
            }
        }
        ceiling
    }

    /// The least cost at which the labels cut a sink off from the root. The rest of a tree meets one of them.
    fn separator_ceiling(&mut self, digraph: &Digraph, sinks: Set) -> Ceiling {
        self.work += 10 * digraph.edge_count() as u64;
        let all: Set = Set::MAX >> (Set::BITS as usize - digraph.sinks.len());
        let (mut missing, mut ceiling) = (all & !sinks, Ceiling::NONE);
        let mut seen = vec![false; digraph.vertex_count()];
        let mut blocked = BinaryHeap::from([(self.best[digraph.root as usize].cost, digraph.root)]);
        while let Some((cost, start)) = blocked.pop().filter(|_| missing != 0) {
            ceiling = Ceiling { cost, anchors: missing & missing.wrapping_neg() };
            let mut stack = vec![start];
            while let Some(vertex) = stack.pop() {
                missing &= !self.bits[vertex as usize];
                for (head, _) in digraph
                    .outgoing(vertex)
                    .filter(|link| !std::mem::replace(&mut seen[link.0 as usize], true))
                {
                    let there = self.best[head as usize].cost;
                    if there >= cost { stack.push(head) } else { blocked.push((there, head)) }
                }
            }
        }
        ceiling
    }

    /// Seeds the unions of a new set with each set before it.
    fn merge(&mut self, entry: &Entry) {
        let mine = &self.labels[entry.labels.start as usize..];
        for (index, label) in entry.labels.clone().zip(mine) {
            self.best[label.vertex as usize] = Label { parts: [index, NO_LABEL], ..*label };
        }
        let (partners, work) = self.catalogue.partners(entry);
        self.work += work;
        let mut joined = vec![];
        for other in partners {
            let (union, ceiling) = (entry.sinks | other.sinks, entry.joint_ceiling(&other));
            let most = ceiling.cost.min(self.dearest);
            joined.extend(other.labels.clone().filter_map(|index| {
                let theirs = &self.labels[index as usize];
                let mine = &self.best[theirs.vertex as usize];
                let cost = mine.cost.saturating_add(theirs.cost);
                (cost <= most).then_some(Label { cost, vertex: theirs.vertex, parts: [mine.parts[0], index] })
            }));
            self.work += 20 + 2 * other.labels.len() as u64;
            if !joined.is_empty() {
                self.work += (4 + joined.len() as u64) * (4 + u64::from(union.count_ones()));
                self.remainder.look_past(union, &mut self.outlook);
                joined.retain(|label| self.promising(label));
                self.seed(union, ceiling, &mut joined);
            }
        }
        for label in &self.labels[entry.labels.start as usize..] {
            self.best[label.vertex as usize].cost = Cost::MAX;
        }
    }

    fn seed(&mut self, sinks: Set, ceiling: Ceiling, labels: &mut Vec<Label>) {
        if labels.is_empty() {
            return;
        }
        self.work += 100;
        let seeds = self.waiting[sinks.count_ones() as usize].entry(sinks).or_insert_with(|| {
            self.waiting_labels += LABELS_PER_SET;
            Seeds { labels: vec![], ceiling }
        });
        seeds.ceiling.lower_to(ceiling);
        labels.retain(|label| label.cost <= seeds.ceiling.cost);
        self.waiting_labels += labels.len();
        seeds.labels.append(labels);
    }

    fn whole_tree(&self, graph: &Graph, digraph: &Digraph) -> Option<Tree> {
        let entry = self
            .catalogue
            .entries
            .last()
            .filter(|entry| entry.sinks.count_ones() as usize == digraph.sinks.len())?;
        let mut stack =
            vec![entry.labels.clone().find(|&index| self.labels[index as usize].vertex == digraph.root)?];
        let mut chosen = vec![false; graph.vertex_count()];
        while let Some(index) = stack.pop() {
            let label = &self.labels[index as usize];
            chosen[label.vertex as usize] = true;
            stack.extend(label.parts.into_iter().filter(|&part| part != NO_LABEL));
        }
        Tree::spanning(graph, &chosen)
    }
}
