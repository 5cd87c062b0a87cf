//! Finds the sets that a solution of the model joins to the root only at a high cost, or not at all.

use super::model::Model;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Vertex};
use crate::tuning::{COVER_MOST_MEMBERS, LOOSE_SET_LEAST_SURCHARGE, MOST_LOOSE_SETS};
use rand::Rng;
use rand_pcg::Pcg64Mcg;

/// Chosen vertices that nothing joins to the others at this level.
pub(super) struct Loose {
    pub holds: Vec<bool>,
    pub level: i64,
    /// Of both.
    pub hash: u64,
}

#[derive(Clone, Copy)]
struct Component {
    /// The level at which it was formed.
    since: i64,
    size: usize,
    has_non_terminal: bool,
    hash: u64,
}

impl Model {
    /// Kruskal's algorithm on the chosen vertices.
    pub(super) fn loose_sets(&self, graph: &Graph, is_chosen: impl Fn(Vertex) -> bool) -> Vec<Loose> {
        let vertices = 0..graph.vertex_count() as Vertex;
        let mut found = Vec::new();
        let mut consider = |sets: &mut DisjointSets, name: Vertex, set: Component, level: i64| {
            let has_rows = set.size == 1 || !set.has_non_terminal && set.size <= COVER_MOST_MEMBERS;
            let is_loose = (level - set.since) as f32 > LOOSE_SET_LEAST_SURCHARGE * self.typical_price
                && sets.find(self.root) != name;
            let hash = set.hash ^ level as u64;
            if is_loose && !has_rows && found.len() < MOST_LOOSE_SETS && !self.settled.contains(&hash) {
                let holds = vertices.clone().map(|vertex| sets.find(vertex) == name).collect();
                found.push(Loose { holds, level, hash });
            }
        };
        let edges = self.costs.iter().copied().zip(graph.edges().iter().map(|edge| edge.ends));
        let mut edges: Vec<_> = edges.filter(|(_, ends)| ends.iter().all(|&end| is_chosen(end))).collect();
        edges.sort_unstable();
        let (mut sets, mut random) = (DisjointSets::new(vertices.len()), Pcg64Mcg::new(1));
        let single = |vertex| Component {
            since: 0,
            size: 1,
            has_non_terminal: !graph.is_terminal(vertex),
            hash: random.random(),
        };
        let mut components: Vec<Component> = vertices.clone().map(single).collect();
        for (level, ends) in edges {
            let names = ends.map(|end| sets.find(end));
            if names[0] != names[1] {
                let [a, b] = names.map(|name| components[name as usize]);
                consider(&mut sets, names[0], a, level - 1);
                consider(&mut sets, names[1], b, level - 1);
                sets.join(names);
                components[names[0] as usize] = Component {
                    since: level,
                    size: a.size + b.size,
                    has_non_terminal: a.has_non_terminal || b.has_non_terminal,
                    hash: a.hash ^ b.hash,
                };
            }
        }
        for (name, set) in vertices.clone().zip(components) {
            if sets.find(name) == name {
                consider(&mut sets, name, set, set.since + self.typical_price as i64);
            }
        }
        found
    }
}
