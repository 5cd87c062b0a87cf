//! Dynamic programming over sets of terminals (Erickson, Monma and Veinott 1987), pruned as in Hougardy,
//! Silvanus and Vygen 2017 and Iwata and Shigemura 2019.
//!
//! A *label* is the cheapest tree on a set of sinks and one more vertex. It is dropped if no tree below the
//! cutoff can contain it, or if its sinks can be joined to the rest of any tree for strictly less.
//! So every subtree of every optimum survives.

mod catalogue;
mod remainder;

use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::digraph::Digraph;
use catalogue::{Catalogue, Ceiling, Entry};
use remainder::{Outlook, Remainder};
use rustc_hash::FxHashMap;
use search::Cost;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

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

struct Table<'a> {
    graph: &'a Graph,
    digraph: &'a Digraph,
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

/// Makes `tree` optimal, or returns false if the effort or the memory runs out first.
pub fn solve(graph: &Graph, digraph: &Digraph, tree: &mut Tree, effort: &mut Effort) -> bool {
    let count = digraph.sinks.len();
    if count > Set::BITS as usize || count * graph.vertex_count() > MOST_LABELS {
        return false;
    }
    let Some(remainder) = Remainder::new(graph, digraph, effort) else { return false };
    let mut table = Table::new(graph, digraph, remainder, tree.cost - 1);
    for size in 1..=count {
        let before = effort.spent();
        for (sinks, seeds) in std::mem::take(&mut table.waiting[size]) {
            table.process(sinks, seeds);
            let stored =
                table.labels.len() + table.waiting_labels + LABELS_PER_SET * table.catalogue.entries.len();
            if !effort.spend(std::mem::take(&mut table.work)) || stored > MOST_LABELS {
                return false;
            }
        }
        // The work for one size rises, levels off and falls, so this is a fair guess at the least that is to come.
        if (effort.spent() - before) * (count - size) as u64 / 2 > effort.left() {
            return false;
        }
    }
    if let Some(better) = table.whole_tree() {
        *tree = better;
    }
    true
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

impl<'a> Table<'a> {
    fn new(graph: &'a Graph, digraph: &'a Digraph, remainder: Remainder, dearest: Cost) -> Self {
        let count = digraph.sinks.len();
        let mut waiting: Vec<_> = (0..=count).map(|_| FxHashMap::default()).collect();
        let mut bits = vec![0; graph.vertex_count()];
        for (bit, &vertex) in digraph.sinks.iter().enumerate() {
            bits[vertex as usize] = 1 << bit;
            let labels = vec![Label { cost: 0, vertex, parts: [NO_LABEL; 2] }];
            waiting[1].insert(1 << bit, Seeds { labels, ceiling: Ceiling::NONE });
        }
        Self {
            graph,
            digraph,
            remainder,
            outlook: Outlook::default(),
            dearest,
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

    fn process(&mut self, sinks: Set, seeds: Seeds) {
        self.waiting_labels -= seeds.labels.len() + LABELS_PER_SET;
        let first = self.labels.len();
        let mut ceiling = self.spread(sinks, seeds);
        if SEPARATOR_SHARE * (self.labels.len() - first) > self.digraph.vertex_count() {
            ceiling.lower_to(self.separator_ceiling(sinks));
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
    fn spread(&mut self, sinks: Set, Seeds { labels, mut ceiling }: Seeds) -> Ceiling {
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
            if anchors != 0 || vertex == self.digraph.root {
                ceiling.lower_to(Ceiling { cost, anchors });
            }
            for (tail, arc) in self.digraph.incoming(vertex) {
                let label =
                    Label { cost: cost + self.graph.edges()[arc as usize / 2].cost, vertex: tail, parts };
                self.work += 6;
                if self.improves(label) && label.cost <= ceiling.cost && self.promising(&label) {
                    queue.push(Reverse((label.cost, tail)));
                }
            }
        }
        ceiling
    }

    /// The least cost at which the labels cut a sink off from the root. The rest of a tree meets one of them.
    fn separator_ceiling(&mut self, sinks: Set) -> Ceiling {
        self.work += 10 * self.digraph.edge_count() as u64;
        let all: Set = Set::MAX >> (Set::BITS as usize - self.digraph.sinks.len());
        let (mut missing, mut ceiling) = (all & !sinks, Ceiling::NONE);
        let mut seen = vec![false; self.digraph.vertex_count()];
        let mut blocked = BinaryHeap::from([(self.best[self.digraph.root as usize].cost, self.digraph.root)]);
        while let Some((cost, start)) = blocked.pop().filter(|_| missing != 0) {
            ceiling = Ceiling { cost, anchors: missing & missing.wrapping_neg() };
            let mut stack = vec![start];
            while let Some(vertex) = stack.pop() {
                missing &= !self.bits[vertex as usize];
                for (head, _) in self
                    .digraph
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

    fn whole_tree(&self) -> Option<Tree> {
        let entry = self
            .catalogue
            .entries
            .last()
            .filter(|entry| entry.sinks.count_ones() as usize == self.digraph.sinks.len())?;
        let mut stack = vec![
            entry.labels.clone().find(|&index| self.labels[index as usize].vertex == self.digraph.root)?,
        ];
        let mut chosen = vec![false; self.graph.vertex_count()];
        while let Some(index) = stack.pop() {
            let label = &self.labels[index as usize];
            chosen[label.vertex as usize] = true;
            stack.extend(label.parts.into_iter().filter(|&part| part != NO_LABEL));
        }
        Tree::spanning(self.graph, &chosen)
    }
}
