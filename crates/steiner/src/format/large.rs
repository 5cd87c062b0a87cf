//! The passes of a model over a country, on all threads and in the order of memory. Kruskal's takes the edges by their costs,
//! and so misses the cache at each (journal/a-countrys-files.md).

use crate::graph::{Edge, EdgeId, Graph, Vertex, capped_sum};
use crate::heuristic::Tree;
use crate::lists::{append, mapped};
use rayon::prelude::*;
use search::Cost;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

const NONE: EdgeId = EdgeId::MAX;
const CHUNK: usize = 1 << 14;

/// A minimum spanning forest, whose ties go by the edges' numbers.
pub(super) struct Forest {
    /// In order.
    pub edges: Vec<EdgeId>,
    /// For each vertex, one of its tree's, which is the same for all of them.
    pub roots: Vec<Vertex>,
}

impl Forest {
    /// Borůvka's: in each round, every tree takes its cheapest edge.
    pub fn of(vertices: usize, all: &[Edge], is_usable: impl Fn(&Edge) -> bool + Sync) -> Self {
        let [above, cheapest] = [|own| own, |_| NONE].map(|first: fn(u32) -> u32| {
            Vec::from_par_iter((0..vertices as u32).into_par_iter().map(|own| AtomicU32::new(first(own))))
        });
        let root = |mut vertex: Vertex| loop {
            let parent = above[vertex as usize].load(Relaxed);
            let next = above[parent as usize].load(Relaxed);
            if parent == next {
                return parent;
            }
            above[std::mem::replace(&mut vertex, next) as usize].store(next, Relaxed);
        };
        // Each edge between two trees, with their roots.
        let of_chunk = |(chunk, own): (usize, &[Edge])| {
            let own = ((chunk * CHUNK) as EdgeId..).zip(own);
            Vec::from_iter(
                own.filter(|(_, edge)| edge.ends[0] != edge.ends[1] && is_usable(edge))
                    .map(|(id, edge)| (id, edge.ends)),
            )
        };
        let mut live = Vec::from_par_iter(all.par_chunks(CHUNK).enumerate().map(of_chunk));
        let mut taken = vec![Vec::new(); live.len()];
        let rank = |edge: EdgeId| (all[edge as usize].cost, edge);
        while live.iter().any(|own| !own.is_empty()) {
            live.par_iter().flatten_iter().for_each(|&(edge, ends)| {
                let offer = |best| (best == NONE || rank(edge) < rank(best)).then_some(edge);
                ends.iter().for_each(|&end| _ = cheapest[end as usize].fetch_update(Relaxed, Relaxed, offer));
            });
            live.par_iter().zip(&mut taken).for_each(|(live, taken)| {
                for &(edge, [a, b]) in live {
                    let [by_a, by_b] = [a, b].map(|end| cheapest[end as usize].load(Relaxed) == edge);
                    // Each tree hangs from the one that it chose, but of two that chose each other only the higher.
                    if by_a || by_b {
                        let (child, parent) = if by_a && (!by_b || a > b) { (a, b) } else { (b, a) };
                        above[child as usize].store(parent, Relaxed);
                        taken.push(edge);
                    }
                }
            });
            live.par_iter_mut().for_each(|live| {
                live.retain_mut(|(_, ends)| {
                    *ends = ends.map(root);
                    let offered = ends.iter().map(|&end| &cheapest[end as usize]);
                    offered.filter(|own| own.load(Relaxed) != NONE).for_each(|own| own.store(NONE, Relaxed));
                    ends[0] != ends[1]
                })
            });
        }
        drop(live);
        taken.par_iter_mut().for_each(|own| own.sort_unstable());
        let mut edges = Vec::new();
        append(&mut edges, &taken);
        Self { edges, roots: (0..vertices as Vertex).into_par_iter().map(root).collect() }
    }

    /// Takes leaves away for as long as they `may_go`, on all threads. `went` is told of each, with its edge and the vertex at the
    /// other end, before that can go. It may be told of a tree's last edge from both ends.
    fn peel(
        &self,
        all: &[Edge],
        may_go: impl Fn(Vertex) -> bool + Sync,
        went: impl Fn(Vertex, EdgeId, Vertex) + Sync,
    ) {
        // Each vertex has the sum of its edges' numbers above their count. So a leaf has its only edge.
        let (links, link) =
            (mapped(true, self.roots.len(), |_| AtomicU64::new(0)), |edge| u64::from(edge) << 32 | 1);
        self.edges.par_iter().for_each(|&edge| {
            all[edge as usize]
                .ends
                .into_iter()
                .for_each(|end| _ = links[end as usize].fetch_add(link(edge), Relaxed))
        });
        let take = |&leaf: &Vertex| {
            let if_alone = |own: u64| (own as u32 == 1 && may_go(leaf)).then_some(0);
            let edge = (links[leaf as usize].fetch_update(AcqRel, Acquire, if_alone).ok()? >> 32) as EdgeId;
            let other = all[edge as usize].ends.into_iter().fold(leaf, |other, end| other ^ end);
            went(leaf, edge, other);
            links[other as usize].fetch_sub(link(edge), AcqRel);
            Some(other)
        };
        (0..links.len() as Vertex)
            .into_par_iter()
            .for_each(|leaf| std::iter::successors(Some(leaf), take).for_each(drop));
    }

    /// Its edges, less the branches in which no vertex `is_needed`.
    pub fn pruned(self, all: &[Edge], is_needed: impl Fn(Vertex) -> bool + Sync) -> Vec<EdgeId> {
        let is_idle = mapped(true, all.len(), |_| AtomicBool::new(false));
        self.peel(all, |leaf| !is_needed(leaf), |_, edge, _| is_idle[edge as usize].store(true, Relaxed));
        let mut edges = self.edges;
        edges.retain(|&edge| !is_idle[edge as usize].load(Relaxed));
        edges
    }

    /// No less than its longest path. No two vertices that the edges join lie further apart.
    pub fn diameter(&self, all: &[Edge]) -> Cost {
        let (heights, longest) = (mapped(true, self.roots.len(), |_| AtomicU64::new(0)), AtomicU64::new(0));
        let went = |leaf: Vertex, edge: EdgeId, other: Vertex| {
            let height = capped_sum([heights[leaf as usize].load(Relaxed), all[edge as usize].cost]);
            let path = capped_sum([height, heights[other as usize].fetch_max(height, Relaxed)]);
            if path > longest.load(Relaxed) {
                longest.fetch_max(path, Relaxed);
            }
        };
        self.peel(all, |_| true, went);
        longest.into_inner()
    }
}

/// As [`Tree::spanning`], but the edges of a large graph's tree come by their numbers.
pub(super) fn spanning(graph: &Graph, chosen: &[bool]) -> Option<Tree> {
    if Graph::is_large(graph.edges()) { on_all_threads(graph, chosen) } else { Tree::spanning(graph, chosen) }
}

fn on_all_threads(graph: &Graph, chosen: &[bool]) -> Option<Tree> {
    let is_inside = |edge: &Edge| edge.ends.iter().all(|&end| chosen[end as usize]);
    let forest = Forest::of(graph.vertex_count(), graph.edges(), is_inside);
    let is_joined = |pair: &[Vertex]| forest.roots[pair[0] as usize] == forest.roots[pair[1] as usize];
    graph.terminals().windows(2).all(is_joined).then_some(())?;
    Some(Tree::new(graph, forest.pruned(graph.edges(), |leaf| graph.is_terminal(leaf))))
}

#[test]
fn the_tree_is_kruskals_and_no_way_is_longer_than_its_diameter() {
    use rand::{Rng, SeedableRng};
    for seed in 0..60u64 {
        let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let vertices = if seed == 0 { CHUNK as u32 } else { dice.random_range(1..400) };
        let edge = |_| {
            let from = dice.random_range(0..vertices);
            Edge {
                ends: [from, (from + dice.random_range(0..30)) % vertices],
                cost: dice.random_range(0..3 + seed * seed),
            }
        };
        let edges = Vec::from_iter((0..vertices * (1 + (seed as u32 + 3) % 4)).map(edge));
        let graph =
            Graph::new(vertices as usize, edges, (0..3).map(|_| dice.random_range(0..vertices)).collect());
        let chosen = Vec::from_iter((0..vertices).map(|own| graph.is_terminal(own) || dice.random_bool(0.9)));
        let mut expected = Tree::spanning(&graph, &chosen);
        expected.iter_mut().for_each(|tree| tree.edges.sort_unstable());
        assert_eq!(on_all_threads(&graph, &chosen), expected, "{seed}");
        let diameter = Forest::of(graph.vertex_count(), graph.edges(), |_| true).diameter(graph.edges());
        assert!(crate::radius::radius(graph.vertex_count(), graph.edges().into()) <= diameter, "{seed}");
        let on = |threads| Graph::on_threads(graph.vertex_count(), graph.edges().into(), Vec::new(), threads);
        assert!(format!("{:?}", on(3)) == format!("{:?}", on(1)), "{seed}");
    }
}
