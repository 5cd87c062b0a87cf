//! Each vertex's nearest terminals, and the bottlenecks between terminals. Together they bound the
//! bottleneck Steiner distance of any two vertices in constant time (Polzin and Vahdati Daneshmand 2001).

use super::network::Network;
use crate::graph::{EdgeId, Vertex};
use crate::heuristic::tree::DisjointSets;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Beyond every real distance, yet a few can be added without overflow.
pub(super) const FAR: Cost = 1 << 61;
const NEAREST: usize = 3;
const NONE: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(super) struct Nearby {
    pub distance: Cost,
    pub terminal: Vertex,
    /// The first edge on the way there.
    edge: EdgeId,
}

pub(super) struct TerminalDistances {
    nearest: Vec<[Nearby; NEAREST]>,
    bottlenecks: Bottlenecks,
    /// The edges between regions that a minimum spanning tree of the terminals' distances uses.
    crossings: Vec<EdgeId>,
}

impl TerminalDistances {
    pub fn new(network: &Network) -> Self {
        let nearest = nearest_terminals(network, NEAREST);
        let mut joins: Vec<_> = network
            .edges()
            .filter_map(|(edge, wire)| {
                let [a, b] = wire.ends.map(|end| nearest[end as usize][0]);
                let length = a.distance + wire.cost + b.distance;
                (a.terminal != b.terminal).then_some((length, edge, [a.terminal, b.terminal]))
            })
            .collect();
        joins.sort_unstable_by_key(|&(length, ..)| length);
        let mut sets = DisjointSets::new(network.vertex_limit());
        joins.retain(|&(.., terminals)| sets.join(terminals));
        let bottlenecks = Bottlenecks::new(network, joins.iter().map(|&(length, _, ends)| (length, ends)));
        Self { nearest, bottlenecks, crossings: joins.iter().map(|&(_, edge, _)| edge).collect() }
    }

    /// The least bottleneck of the known walks from `a` through terminals to `b`, if that is below `limit`,
    /// and otherwise `limit`. The first and last stretches are always below `stretch_limit`.
    pub fn bottleneck(&self, a: Vertex, b: Vertex, stretch_limit: Cost, limit: Cost) -> Cost {
        let mut best = limit;
        for from in &self.nearest[a as usize] {
            for to in &self.nearest[b as usize] {
                let stretch = from.distance.max(to.distance);
                if stretch >= best.min(stretch_limit) {
                    break;
                }
                best = best.min(stretch.max(self.bottlenecks.between(from.terminal, to.terminal)));
            }
        }
        best
    }

    /// Marks the edges of the paths between terminals that the bottlenecks rely on.
    pub fn backbone(&self, network: &Network) -> Vec<bool> {
        let mut used = vec![false; network.edge_limit()];
        let ends_of = |edge| network.edge(edge).map(|wire| wire.ends);
        for &crossing in &self.crossings {
            used[crossing as usize] = true;
            for mut vertex in ends_of(crossing).into_iter().flatten() {
                while let edge = self.nearest[vertex as usize][0].edge
                    && edge != NONE
                    && !std::mem::replace(&mut used[edge as usize], true)
                    && let Some([a, b]) = ends_of(edge)
                {
                    vertex ^= a ^ b;
                }
            }
        }
        used
    }
}

/// Up to `wanted` terminals for each vertex, nearest first, by paths that pass no other terminal.
pub(super) fn nearest_terminals(network: &Network, wanted: usize) -> Vec<[Nearby; NEAREST]> {
    let unknown = Nearby { distance: FAR, terminal: NONE, edge: NONE };
    let mut nearest = vec![[unknown; NEAREST]; network.vertex_limit()];
    let mut queue = BinaryHeap::new();
    for terminal in network.terminals() {
        nearest[terminal as usize][0] = Nearby { distance: 0, terminal, edge: NONE };
        queue.push(Reverse((0, terminal, terminal)));
    }
    while let Some(Reverse((reached, vertex, terminal))) = queue.pop() {
        if !nearest[vertex as usize].iter().any(|near| near.terminal == terminal && near.distance == reached)
        {
            continue;
        }
        for link in network.links(vertex).iter().filter(|link| !network.is_terminal(link.vertex)) {
            let (known, distance) = (&mut nearest[link.vertex as usize][..wanted], reached + link.cost);
            let mut slot = known.iter().position(|near| near.terminal == terminal).unwrap_or(wanted - 1);
            // Ties go to the lower terminal everywhere, so that a first edge leads to the same nearest one.
            let beats = |other: Nearby| (distance, terminal) < (other.distance, other.terminal);
            if beats(known[slot]) {
                while slot > 0 && beats(known[slot - 1]) {
                    known[slot] = known[slot - 1];
                    slot -= 1;
                }
                known[slot] = Nearby { distance, terminal, edge: link.edge };
                queue.push(Reverse((distance, link.vertex, terminal)));
            }
        }
    }
    nearest
}

/// The longest edge on the path between two terminals of a spanning tree.
///
/// Kruskal's algorithm lines the terminals up so that each component is a run. The answer is then the largest
/// join between the two in the line, which a table of maxima over runs of 2^k gives at once.
struct Bottlenecks {
    position: Vec<u32>,
    maxima: Vec<Vec<Cost>>,
}

impl Bottlenecks {
    /// The tree's edges come shortest first.
    fn new(network: &Network, tree: impl Iterator<Item = (Cost, [Vertex; 2])>) -> Self {
        let mut sets = DisjointSets::new(network.vertex_limit());
        let mut last: Vec<Vertex> = network.vertices().collect();
        let mut next = vec![(NONE, FAR); network.vertex_limit()];
        for (length, ends) in tree {
            let [a, b] = ends.map(|end| sets.find(end));
            sets.join([a, b]);
            next[last[a as usize] as usize] = (b, length);
            last[a as usize] = last[b as usize];
        }
        let mut position = vec![0; network.vertex_limit()];
        let mut joins = Vec::new();
        for mut terminal in network.terminals().filter(|&terminal| sets.find(terminal) == terminal) {
            while terminal != NONE {
                position[terminal as usize] = joins.len() as u32;
                joins.push(next[terminal as usize].1);
                terminal = next[terminal as usize].0;
            }
        }
        let mut maxima = vec![joins];
        while let run = 1 << (maxima.len() - 1)
            && let shorter = &maxima[maxima.len() - 1]
            && shorter.len() > run
        {
            maxima.push(shorter.iter().zip(&shorter[run..]).map(|(&a, &b)| a.max(b)).collect());
        }
        Self { position, maxima }
    }

    fn between(&self, a: Vertex, b: Vertex) -> Cost {
        let (a, b) = (self.position[a as usize] as usize, self.position[b as usize] as usize);
        let Some(level) = a.abs_diff(b).checked_ilog2() else { return 0 };
        let maxima = &self.maxima[level as usize];
        maxima[a.min(b)].max(maxima[a.max(b) - (1 << level)])
    }
}
