//! Local search on which non-terminals are in the tree, steered by weights on the terminals, as for set covers
//! (Yagiura, Kishida and Ibaraki 2006; Gao, Yao, Weise and Li 2015).
//!
//! A terminal may pay a fee instead of being joined, and then serves as a root for others. Each step joins one such
//! stray tree to the rest, drops the vertices that no longer pay their way, and raises the fees that are still paid.
//! Once none is, all fees fall until something is dropped. So the search passes between trees through forests,
//! and learns which terminals are hard to serve. Its costs are always those of the real edges.

mod forest;
mod moves;
mod strays;
#[cfg(test)]
mod tests;

use super::Tree;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex, capped_sum};
use crate::tuning::{
    WEIGHTING_CANDIDATES, WEIGHTING_FEE_FALL, WEIGHTING_FEE_RISE, WEIGHTING_TENURE, WORK_PER_READ,
};
use forest::{Forest, NEVER};
use moves::Gains;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::Cost;
use std::cmp::Reverse;
use strays::Strays;

pub struct Weighting {
    forest: Forest,
    strays: Strays,
    gains: Gains,
    random: Pcg64Mcg,
    rise: f64,
    /// The dearest edge of the first tree. Dearer ones are looked at only to save a fee.
    dearest: f64,
    step: u64,
    /// The step at which each vertex last came or went.
    moved: Vec<u64>,
    /// The vertices that may no longer pay their way.
    suspects: Vec<Vertex>,
    is_suspect: Vec<bool>,
    ranked: Vec<(f64, Vertex)>,
    candidates: Vec<Vertex>,
    /// The one being priced, and the best so far.
    paths: [Vec<Vertex>; 2],
}

impl Weighting {
    /// `start` must join two terminals or more.
    pub fn new(graph: &Graph, start: &Tree, seed: u64) -> Self {
        let costs = start.edges.iter().map(|&edge| graph.edges()[edge as usize].cost as f64);
        let unit = cost_of_a_fork(graph, start);
        let (forest, vertices) = (Forest::new(graph, start, unit), graph.vertex_count());
        Self {
            strays: Strays::new(vertices, graph.terminals()[0]),
            gains: Gains::new(&forest),
            forest,
            random: Pcg64Mcg::seed_from_u64(seed),
            rise: WEIGHTING_FEE_RISE * unit,
            dearest: costs.fold(0.0, f64::max),
            step: WEIGHTING_TENURE,
            moved: vec![0; vertices],
            suspects: Vec::new(),
            is_suspect: vec![false; vertices],
            ranked: Vec::new(),
            candidates: Vec::new(),
            paths: Default::default(),
        }
    }

    /// Scales how fast the fees rise. A search that has minutes does better with a slower rise.
    #[must_use]
    pub fn paced(self, factor: f64) -> Self {
        Self { rise: factor * self.rise, ..self }
    }

    /// Goes on until it comes by a tree that costs less than `cutoff`, or the effort is spent.
    pub fn find(&mut self, graph: &Graph, cutoff: Cost, effort: &mut Effort) -> Option<Tree> {
        while effort.spend(WORK_PER_READ * (std::mem::take(&mut self.forest.steps) + 20)) {
            self.step += 1;
            let mut found = self.drop_suspects(graph, cutoff, effort);
            self.strays.survey(&mut self.forest);
            let cutoff = found.as_ref().map_or(cutoff, |tree| tree.cost);
            found = self
                .strays
                .can_join_below(&self.forest, cutoff as f64)
                .then(|| self.tree(graph, cutoff))
                .flatten()
                .or(found);
            if self.strays.roots.is_empty() {
                self.lower_fees(graph);
            } else {
                self.join_a_stray();
                self.raise_fees();
            }
            if found.is_some() {
                return found;
            }
        }
        None
    }

    /// The best tree on the forest's vertices, with its exact cost.
    fn tree(&mut self, graph: &Graph, cutoff: Cost) -> Option<Tree> {
        self.forest.steps += 4 * graph.edges().len() as u64;
        Tree::spanning(graph, &self.forest.inside).filter(|tree| tree.cost < cutoff)
    }

    /// Returns the best tree below `cutoff` that it has passed.
    fn drop_suspects(&mut self, graph: &Graph, mut cutoff: Cost, effort: &mut Effort) -> Option<Tree> {
        let (tenure, mut found) = (self.random.random_range(1..=WEIGHTING_TENURE), None);
        while self.rank_suspects(graph, tenure) {
            for index in 0..self.ranked.len() {
                if self.forest.cost < cutoff as f64
                    && self.forest.roots().nth(1).is_none()
                    && let Some(tree) = self.tree(graph, cutoff)
                {
                    (cutoff, found) = (tree.cost, Some(tree));
                }
                // Each removal may visit the whole forest.
                effort.spend(WORK_PER_READ * std::mem::take(&mut self.forest.steps));
                if effort.has_stopped() {
                    return found;
                }
                let vertex = self.ranked[index].1;
                if self.forest.remove(vertex) {
                    self.moved[vertex as usize] = self.step;
                }
            }
        }
        found
    }

    /// Lists those that are free to go and seem worth dropping, the best first. False if there are none.
    fn rank_suspects(&mut self, graph: &Graph, tenure: u64) -> bool {
        while let Some(vertex) = self.forest.relieved.pop() {
            let is_movable = self.forest.inside[vertex as usize] && !graph.is_terminal(vertex);
            if is_movable && !std::mem::replace(&mut self.is_suspect[vertex as usize], true) {
                self.suspects.push(vertex);
            }
        }
        self.ranked.clear();
        self.suspects.retain(|&vertex| {
            let stays = self.step <= self.moved[vertex as usize] + tenure;
            self.is_suspect[vertex as usize] = stays;
            let loss = if stays { NEVER } else { self.forest.least_loss(vertex) };
            self.ranked.extend((loss < 0.0).then_some((loss, vertex)));
            stays
        });
        let moved = |vertex: Vertex| self.moved[vertex as usize];
        self.ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(moved(a.1).cmp(&moved(b.1))));
        !self.ranked.is_empty()
    }

    /// Takes in the best vertex or path for a random stray tree, even at a loss. Of equals, the longest out wins.
    fn join_a_stray(&mut self) {
        let root = self.strays.roots[self.random.random_range(0..self.strays.roots.len())];
        let (tenure, dearest) =
            (self.random.random_range(0..WEIGHTING_TENURE), self.dearest.max(self.forest.fee(root)));
        self.strays.list_neighbours(&mut self.forest, root, dearest, &mut self.candidates);
        self.candidates.retain(|&vertex| self.step >= self.moved[vertex as usize] + tenure);
        let ([path, best_path], mut best) = (&mut self.paths, (-NEVER, Reverse(0)));
        for _ in 0..self.candidates.len().min(WEIGHTING_CANDIDATES) {
            let start = self.candidates.swap_remove(self.random.random_range(0..self.candidates.len()));
            if let Some(length) = self.strays.way_out(&mut self.forest, [root, start], dearest, path) {
                let gain = self.gains.of(&mut self.forest, path, dearest) - length;
                let merit = (gain, Reverse(self.moved[start as usize]));
                if merit > best {
                    best = merit;
                    std::mem::swap(path, best_path);
                }
            }
        }
        for vertex in best_path.drain(..) {
            self.forest.insert(vertex, dearest);
            self.moved[vertex as usize] = self.step;
        }
    }

    fn raise_fees(&mut self) {
        self.strays.find_roots(&mut self.forest);
        for &root in &self.strays.roots {
            self.forest.set_fee(root, self.forest.fee(root) + self.rise);
        }
    }

    fn lower_fees(&mut self, graph: &Graph) {
        for &terminal in graph.terminals() {
            let least = self.forest.cheapest_edge(terminal);
            self.forest.set_fee(terminal, least + WEIGHTING_FEE_FALL * (self.forest.fee(terminal) - least));
        }
        self.forest.relieved.extend(0..graph.vertex_count() as Vertex);
        self.forest.steps += graph.vertex_count() as u64;
    }
}

/// What the tree pays for each of its non-terminals, beyond the cheapest edge at each terminal.
pub(crate) fn cost_of_a_fork(graph: &Graph, tree: &Tree) -> f64 {
    let cheapest = |&terminal: &Vertex| graph.neighbours(terminal).iter().map(|next| next.cost).min();
    let unavoidable = capped_sum(graph.terminals()[1..].iter().filter_map(cheapest));
    let forks = (tree.edges.len() + 1 - graph.terminals().len()).max(1);
    tree.cost.saturating_sub(unavoidable).max(1) as f64 / forks as f64
}
