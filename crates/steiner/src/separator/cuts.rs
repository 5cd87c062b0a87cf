//! Small vertex cuts between sources and sinks that keep growing, after Hamann and Strasser (2018).
//!
//! Each vertex carries one unit of flow, from its entry to its exit. The flow is only ever augmented, so all the
//! cuts of up to `k` vertices take `k` passes over the graph. Sources and sinks can be cut too, so one that lies
//! on the wrong side makes a cut larger by one, and does not hide it.

use crate::graph::{Graph, Vertex};
use crate::tuning::SEPARATOR_LEAP;

const NONE: u32 = u32::MAX;
const SOURCE: u32 = u32::MAX - 1;

#[derive(Clone, Copy)]
pub(super) enum Seed {
    Source(Vertex),
    Sink(Vertex),
}

/// Vertex `v` has the entry `2v` and the exit `2v + 1`. A search touches only what the sinks enclose.
pub(super) struct Flow<'a> {
    graph: &'a Graph,
    /// For each vertex, where its unit comes from, and the vertices that ever had one.
    feeder: Vec<Vertex>,
    fed: Vec<Vertex>,
    sources: Vec<Vertex>,
    sinks: Vec<Vertex>,
    is_sink: Vec<bool>,
    /// The entries and exits that more flow could reach, in the order found, and how it would get to each.
    reached: Vec<u32>,
    parent: Vec<u32>,
    pub work: u64,
}

impl<'a> Flow<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        let vertices = graph.vertex_count();
        Self {
            graph,
            feeder: vec![NONE; vertices],
            fed: Vec::new(),
            sources: Vec::new(),
            sinks: Vec::new(),
            is_sink: vec![false; vertices],
            reached: Vec::new(),
            parent: vec![NONE; 2 * vertices],
            work: 10 * vertices as u64,
        }
    }

    /// For each size up to `most`, the last cut of that size that parted the seeds so far, nearest to the sources.
    /// A cut is given by the vertices behind it, on the sources' side.
    pub fn cuts(&mut self, seeds: impl Iterator<Item = Seed>, most: usize) -> Vec<Vec<Vertex>> {
        let (mut cuts, mut value) = (Vec::new(), 0);
        for seed in seeds {
            let known = self.reached.len();
            let mut end = self.add(seed);
            if end.is_some() || (self.reached.len() - known) * SEPARATOR_LEAP > self.parent.len() {
                cuts.push(self.behind(known));
            }
            while let Some(exit) = end.filter(|_| value <= most) {
                (end, value) = (self.augment(exit), value + 1);
            }
            if value > most {
                break;
            }
        }
        cuts.extend((value <= most).then(|| self.behind(self.reached.len())));
        cuts.retain(|behind| !behind.is_empty());
        self.sources.clear();
        self.sinks.drain(..).for_each(|sink| self.is_sink[sink as usize] = false);
        self.fed.drain(..).for_each(|vertex| self.feeder[vertex as usize] = NONE);
        self.reached.drain(..).for_each(|node| self.parent[node as usize] = NONE);
        cuts
    }

    /// Returns a sink's exit, if more flow can now reach one.
    fn add(&mut self, seed: Seed) -> Option<u32> {
        match seed {
            Seed::Source(vertex) => {
                self.sources.push(vertex);
                let scanned = self.reached.len();
                self.reach(2 * vertex, SOURCE);
                self.search(scanned)
            }
            Seed::Sink(vertex) => {
                self.sinks.push(vertex);
                self.is_sink[vertex as usize] = true;
                Some(2 * vertex + 1).filter(|&exit| self.parent[exit as usize] != NONE)
            }
        }
    }

    fn reach(&mut self, node: u32, parent: u32) {
        if self.parent[node as usize] == NONE {
            self.parent[node as usize] = parent;
            self.reached.push(node);
        }
    }

    fn search(&mut self, mut scanned: usize) -> Option<u32> {
        while let Some(&node) = self.reached.get(scanned) {
            scanned += 1;
            let vertex = node / 2;
            match (node % 2 == 0, self.feeder[vertex as usize]) {
                (true, NONE) => self.reach(node + 1, node),
                (true, SOURCE) => {}
                (true, feeder) => self.reach(2 * feeder + 1, node),
                _ if self.is_sink[vertex as usize] => return Some(node),
                (_, feeder) => {
                    if feeder != NONE {
                        self.reach(node - 1, node);
                    }
                    let around = self.graph.neighbours(vertex);
                    self.work += 15 + 4 * around.len() as u64;
                    around.iter().for_each(|next| self.reach(2 * next.vertex, node));
                }
            }
        }
        None
    }

    /// Sends one more unit to `end`, and searches afresh.
    fn augment(&mut self, end: u32) -> Option<u32> {
        let mut node = end;
        while node != SOURCE {
            let parent = self.parent[node as usize];
            if node.is_multiple_of(2) {
                self.fed.push(node / 2);
                self.feeder[node as usize / 2] = match parent {
                    SOURCE => SOURCE,
                    _ if parent == node + 1 => NONE,
                    _ => parent / 2,
                };
            }
            node = parent;
        }
        self.reached.drain(..).for_each(|node| self.parent[node as usize] = NONE);
        (0..self.sources.len()).for_each(|source| self.reach(2 * self.sources[source], SOURCE));
        self.search(0)
    }

    /// The vertices whose exits are among the first nodes reached.
    fn behind(&self, count: usize) -> Vec<Vertex> {
        self.reached[..count].iter().filter(|&node| node % 2 == 1).map(|exit| exit / 2).collect()
    }
}
