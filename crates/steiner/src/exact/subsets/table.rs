//! The labels of the sets that are done, and the seeds of those that wait.

use super::catalogue::{Catalogue, Ceiling, Entry};
use super::remainder::{Remainder, Set};
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use crate::lp::digraph::Digraph;
use crate::share::lock;
use crate::tuning::LABELS_PER_SUBSET;
use rustc_hash::FxHashMap;
use search::{Cost, mix};
use std::collections::VecDeque;
use std::sync::Mutex;

pub const NO_LABEL: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct Label {
    pub cost: Cost,
    pub vertex: Vertex,
    /// The labels that it was made from: two at its vertex, one at a neighbour, or none.
    pub parts: [u32; 2],
}

/// The labels of a set that come from merging two smaller ones.
pub struct Seeds {
    pub labels: Vec<Label>,
    pub ceiling: Ceiling,
}

pub struct Table {
    pub digraph: Digraph,
    pub remainder: Remainder,
    pub dearest: Cost,
    /// For each vertex, its bit if it is a sink.
    pub bits: Vec<Set>,
    pub regions: Vec<u8>,
    pub labels: Vec<Label>,
    pub catalogue: Catalogue,
    /// By the size of the set, and then by a hash, so that two threads seldom want the same.
    waiting: Vec<Vec<Mutex<FxHashMap<Set, Seeds>>>>,
}

impl Seeds {
    /// In labels.
    pub fn size(&self) -> usize {
        self.labels.len() + LABELS_PER_SUBSET
    }
}

impl Table {
    pub fn new(digraph: Digraph, remainder: Remainder, threads: usize) -> Self {
        let count = digraph.sinks.len();
        let mut bits = vec![0; digraph.vertex_count()];
        digraph.sinks.iter().enumerate().for_each(|(bit, &sink)| bits[sink as usize] = 1 << bit);
        let maps = |_| (0..threads * threads).map(|_| Mutex::default()).collect();
        Self {
            remainder,
            dearest: Cost::MAX,
            bits,
            regions: regions(&digraph),
            labels: vec![],
            catalogue: Catalogue::new(count),
            waiting: (0..=count).map(maps).collect(),
            digraph,
        }
    }

    /// In labels, without the seeds.
    pub fn size(&self) -> usize {
        self.labels.len() + LABELS_PER_SUBSET * self.catalogue.entries.len()
    }

    /// Takes the `labels` that are below the set's ceiling, and returns how much the seeds have grown.
    pub fn seed(&self, sinks: Set, ceiling: Ceiling, labels: &mut Vec<Label>) -> usize {
        let maps = &self.waiting[sinks.count_ones() as usize];
        let (mut map, mut growth) =
            (lock(&maps[(((mix(sinks) >> 32) * maps.len() as u64) >> 32) as usize]), 0);
        let seeds = map.entry(sinks).or_insert_with(|| {
            growth = LABELS_PER_SUBSET;
            Seeds { labels: vec![], ceiling }
        });
        seeds.ceiling.lower_to(ceiling);
        labels.retain(|label| label.cost <= seeds.ceiling.cost);
        growth += labels.len();
        seeds.labels.append(labels);
        growth
    }

    pub fn take_sets(&mut self, size: usize) -> Vec<(Set, Seeds)> {
        self.waiting[size].iter().flat_map(|map| std::mem::take(&mut *lock(map))).collect()
    }

    /// The `labels` refer to each other by their places in this list.
    pub fn enter(&mut self, entry: Entry, labels: &[Label]) {
        let first = self.labels.len() as u32;
        self.labels.extend(labels.iter().map(|&label| match label.parts {
            [own, NO_LABEL] if own != NO_LABEL => Label { parts: [first + own, NO_LABEL], ..label },
            _ => label,
        }));
        self.catalogue.add(Entry { labels: first..self.labels.len() as u32, ..entry });
    }

    pub fn whole_tree(&self, graph: &Graph) -> Option<Tree> {
        let digraph = &self.digraph;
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
