//! Sets of edges around some seeds. A chain is always taken whole.

use super::set::Set;
use crate::disjoint_sets::DisjointSets;
use crate::graph::Vertex;
use crate::lp::chains::Chains;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::rims::Chain;
use rustc_hash::FxHashMap;

/// The whole map, from which places are cut.
#[derive(Clone, Copy)]
pub(in crate::lp) struct Ground<'a> {
    pub digraph: &'a Digraph,
    pub chains: Option<&'a Chains>,
    /// From [`tails`].
    pub tails: &'a [Vertex],
}

/// Of each arc.
pub(in crate::lp) fn tails(digraph: &Digraph, chains: Option<&Chains>) -> Vec<Vertex> {
    let mut tails = vec![digraph.root; digraph.alive.len()];
    for &(tail, arc) in digraph.vertices().flat_map(|head| digraph.links(head)) {
        tails[arc as usize] = tail;
    }
    // A chain keeps the edges that the digraph has forgotten.
    if let Some(chains) = chains {
        for chain in 0..chains.count() as Chain {
            let steps = chains.arcs_of(chain).iter().zip(chains.vertices_of(chain));
            steps.for_each(|(&arc, &tail)| tails[arc as usize] = tail);
        }
    }
    tails
}

impl Ground<'_> {
    pub fn no_edges(&self) -> Set {
        Set::new(self.digraph.costs.len())
    }

    /// The tail and the head of its first arc.
    pub fn ends(&self, edge: u32) -> [Vertex; 2] {
        [0, 1].map(|end| self.tails[2 * edge as usize + end])
    }

    /// Adds an edge with its chain, or with the chain within which it ends.
    #[inline]
    pub fn take(&self, edge: u32, edges: &mut Set) {
        if !edges.has(edge) {
            self.take_new(edge, edges);
        }
    }

    fn take_new(&self, edge: u32, edges: &mut Set) {
        let ends = self.ends(edge);
        // It has been ruled out.
        if ends[0] == ends[1] {
            return;
        }
        edges.insert(edge);
        let Some(chains) = self.chains else { return };
        let within =
            ends.into_iter().filter(|&end| chains.junction(end).is_none() && !self.digraph.is_leaf(end));
        let mut arcs =
            [2 * edge].into_iter().chain(within.flat_map(|end| self.digraph.links(end)).map(|it| it.1));
        if let Some(chain) = arcs.find_map(|arc| chains.chain_of(arc)) {
            chains.arcs_of(chain).iter().for_each(|arc| _ = edges.insert(arc / 2));
        }
    }

    /// All edges within so many `hops` of these.
    pub fn around(&self, seeds: impl IntoIterator<Item = u32>, hops: u32) -> Set {
        let (Self { digraph, chains, .. }, mut edges) = (*self, self.no_edges());
        seeds.into_iter().for_each(|edge| self.take(edge, &mut edges));
        let (mut seen, mut scanned) = (Set::new(digraph.vertex_count()), 0);
        seen.insert(digraph.root);
        // A site with a reach lies along many streets, and most never need a row.
        let leads_on =
            |vertex| chains.is_none_or(|chains| !chains.are_long() || chains.junction(vertex).is_some());
        for _ in 0..hops {
            for index in std::mem::replace(&mut scanned, edges.list.len())..scanned {
                for end in self.ends(edges.list[index]) {
                    if leads_on(end) && seen.insert(end) {
                        digraph.links(end).iter().for_each(|link| self.take(link.1 / 2, &mut edges));
                    }
                }
            }
        }
        edges
    }

    /// The connected parts of some edges. The root joins nothing, and each of the `ties` all its own edges.
    pub fn parts(&self, edges: &[u32], ties: &[Vec<u32>]) -> Vec<Vec<u32>> {
        let (root, mut sets) = (self.digraph.root, DisjointSets::new(self.digraph.vertex_count()));
        for ends in edges.iter().map(|&edge| self.ends(edge)).filter(|ends| !ends.contains(&root)) {
            sets.join(ends);
        }
        let end = |edge: u32| self.ends(edge).into_iter().find(|&end| end != root).unwrap_or(root);
        for pair in ties.iter().flat_map(|tie| tie.windows(2)) {
            sets.join([end(pair[0]), end(pair[1])]);
        }
        let (mut parts, mut numbers) = (Vec::<Vec<u32>>::new(), FxHashMap::default());
        for &edge in edges {
            let number = *numbers.entry(sets.find(end(edge))).or_insert(parts.len());
            parts.resize(parts.len().max(number + 1), vec![]);
            parts[number].push(edge);
        }
        parts
    }

    pub fn vertices(&self, edges: &[u32]) -> Set {
        let mut vertices = Set::new(self.digraph.vertex_count());
        edges.iter().flat_map(|&edge| self.ends(edge)).for_each(|end| _ = vertices.insert(end));
        vertices
    }

    /// The sinks among these vertices, and the leaves next to them.
    pub fn sinks(&self, vertices: &[Vertex]) -> Vec<Vertex> {
        let (digraph, mut sinks) = (self.digraph, Set::new(self.digraph.vertex_count()));
        for &vertex in vertices.iter().filter(|&&vertex| vertex != digraph.root) {
            let leaves =
                digraph.links(vertex).iter().map(|link| link.0).filter(|&next| digraph.is_leaf(next));
            for sink in leaves.chain(digraph.required[vertex as usize].then_some(vertex)) {
                sinks.insert(sink);
            }
        }
        sinks.list
    }

    /// Takes the free edges of each leaf by the `core` that lacks no other, so that it can be a sink of the place.
    pub fn add_leaves(&self, sinks: &[Vertex], edges: &mut Set) {
        let (digraph, vertices) = (self.digraph, self.vertices(&edges.list));
        for leaf in sinks.iter().copied().filter(|&sink| digraph.is_leaf(sink)) {
            let is_near = |&(tail, arc): &(Vertex, Arc)| {
                edges.has(arc / 2) || digraph.costs[arc as usize / 2] == 0 && vertices.has(tail)
            };
            if digraph.links(leaf).iter().all(is_near) {
                digraph.links(leaf).iter().for_each(|link| self.take(link.1 / 2, edges));
            }
        }
    }
}
