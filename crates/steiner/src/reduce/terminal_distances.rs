//! Each vertex's nearest terminals, and the bottlenecks between terminals. Together they bound the
//! bottleneck Steiner distance of any two vertices in constant time (Polzin and Vahdati Daneshmand 2001).

use super::network::Network;
use crate::bottlenecks::Bottlenecks;
use crate::disjoint_sets::DisjointSets;
use crate::frontier::Frontier;
use crate::graph::{Edge, EdgeId, Vertex};
use crate::tuning::NEAREST_TERMINALS;
use rayon::slice::ParallelSliceMut;
use search::Cost;
use std::sync::Arc;

/// Beyond every distance in an optimal tree, yet a few can be added without overflow.
pub(super) const FAR: Cost = 1 << 61;
const NONE: u32 = u32::MAX;

const UNKNOWN: Nearby = Nearby { distance: FAR, terminal: NONE, onward: NONE };

#[derive(Clone, Copy)]
pub(super) struct Nearby {
    pub distance: Cost,
    pub terminal: Vertex,
    /// The first leg of the way there. To the nearest terminal, that has the number of the next vertex.
    onward: u32,
}

/// A vertex on a way to a terminal, and the next leg. Ways share their ends, and outlive the edges that they took.
#[derive(Clone, Copy)]
struct Leg {
    vertex: Vertex,
    onward: u32,
}

pub(super) struct TerminalDistances {
    nearest: Vec<[Nearby; NEAREST_TERMINALS]>,
    legs: Arc<Vec<Leg>>,
    pub bottlenecks: Bottlenecks,
    /// A minimum spanning tree of the terminals' distances.
    joins: Vec<Join>,
}

/// A path between two terminals.
#[derive(Clone, Copy)]
struct Join {
    length: Cost,
    terminals: [Vertex; 2],
    /// Where it crosses from one's region to the other's.
    crossing: EdgeId,
}

impl TerminalDistances {
    pub fn new(network: &Network) -> Self {
        let (nearest, legs) = nearby_terminals(network);
        let joins = network.edges().filter_map(|(crossing, wire)| {
            let (a, b) = (nearest[wire.ends[0] as usize][0], nearest[wire.ends[1] as usize][0]);
            let (length, terminals) = (a.distance + wire.cost + b.distance, [a.terminal, b.terminal]);
            (a.terminal != b.terminal && length < FAR).then_some(Join { length, terminals, crossing })
        });
        let joins = joins.collect();
        Self::spanning(network, nearest, legs.into(), joins)
    }

    /// The same, if there were also these ways from vertices to terminals. It has no backbone.
    pub fn with_shortcuts(&self, network: &Network, ways: Vec<(Vertex, Vertex, Cost)>) -> Self {
        let (mut nearest, mut joins) = (self.nearest.clone(), self.joins.clone());
        for (vertex, terminal, distance) in ways {
            if network.is_terminal(vertex) {
                joins.push(Join { length: distance, terminals: [vertex, terminal], crossing: NONE });
            } else {
                note(&mut nearest[vertex as usize], Nearby { distance, terminal, onward: NONE });
            }
        }
        Self::spanning(network, nearest, self.legs.clone(), joins)
    }

    fn spanning(
        network: &Network,
        nearest: Vec<[Nearby; NEAREST_TERMINALS]>,
        legs: Arc<Vec<Leg>>,
        mut joins: Vec<Join>,
    ) -> Self {
        joins.par_sort_unstable_by_key(|join| join.length);
        let mut sets = DisjointSets::new(network.vertex_limit());
        joins.retain(|join| sets.join(join.terminals));
        let tree = joins.iter().map(|join| Edge { ends: join.terminals, cost: join.length });
        let bottlenecks = Bottlenecks::new(network.vertex_limit(), network.terminals(), tree);
        Self { nearest, legs, bottlenecks, joins }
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

    /// The walk behind [`TerminalDistances::bottleneck`], which hops between two terminals. `shortcut` gives the walk
    /// of one of those.
    pub fn walk(
        &self,
        [a, b]: [Vertex; 2],
        stretch_limit: Cost,
        shortcut: impl Fn([Vertex; 2]) -> Option<Vec<Vertex>>,
    ) -> Option<Vec<Vertex>> {
        let near = |end: Vertex| {
            self.nearest[end as usize].iter().filter(move |near| near.distance < stretch_limit.min(FAR))
        };
        let pairs = near(a).flat_map(|from| near(b).map(move |to| (from, to)));
        let (from, to) = pairs.min_by_key(|(from, to)| {
            from.distance.max(to.distance).max(self.bottlenecks.between(from.terminal, to.terminal))
        })?;
        let mut walk = Vec::with_capacity(16);
        let mut follow = |start: Vertex, near: &Nearby| {
            if near.onward == NONE && start != near.terminal {
                walk.extend(shortcut([start, near.terminal])?);
            } else {
                let first = Leg { vertex: start, onward: near.onward };
                let legs = std::iter::successors(Some(&first), |leg| self.legs.get(leg.onward as usize));
                walk.extend(legs.map(|leg| leg.vertex));
            }
            Some(walk.len())
        };
        let half = follow(a, from)?;
        follow(b, to)?;
        walk[half..].reverse();
        walk.dedup();
        Some(walk)
    }

    /// The ends of the shortcuts that the bottlenecks rely on.
    pub fn shortcuts(&self) -> impl Iterator<Item = [Vertex; 2]> {
        self.joins.iter().filter(|join| join.crossing == NONE).map(|join| join.terminals)
    }

    /// Marks the edges of the paths between terminals that the bottlenecks rely on.
    pub fn backbone(&self, network: &Network) -> Vec<bool> {
        let mut used = vec![false; network.edge_limit()];
        let ends_of = |edge| network.edge(edge).map(|wire| wire.ends);
        for &Join { crossing, .. } in &self.joins {
            used[crossing as usize] = true;
            for mut vertex in ends_of(crossing).into_iter().flatten() {
                while let Some(link) = self
                    .legs
                    .get(self.legs[vertex as usize].onward as usize)
                    .and_then(|next| network.link_between(vertex, next.vertex))
                    && !std::mem::replace(&mut used[link.edge as usize], true)
                {
                    vertex = link.vertex;
                }
            }
        }
        used
    }
}

/// Each vertex's nearest terminal.
pub(super) fn nearest_terminals(network: &Network) -> Vec<Nearby> {
    let mut nearest = vec![UNKNOWN; network.vertex_limit()];
    let terminals: Vec<_> = network.terminals().collect();
    for &terminal in &terminals {
        nearest[terminal as usize] = Nearby { distance: 0, terminal, onward: NONE };
    }
    let mut queue = Frontier::new(terminals);
    while let Some((reached, vertex)) = queue.pop() {
        let Nearby { distance, terminal, .. } = nearest[vertex as usize];
        for link in network.links(vertex).iter().take_while(|_| distance == reached) {
            let known = &mut nearest[link.vertex as usize];
            if reached + link.cost < known.distance {
                *known = Nearby { distance: reached + link.cost, terminal, onward: vertex };
                queue.push(known.distance, link.vertex);
            }
        }
    }
    nearest
}

/// The nearest terminal first, and then others that are near by paths that pass no terminal. One sweep each way
/// finds nearly all that Dijkstra's algorithm would, and reads memory in order.
fn nearby_terminals(network: &Network) -> (Vec<[Nearby; NEAREST_TERMINALS]>, Vec<Leg>) {
    let listed = |nearest| std::array::from_fn(|slot| if slot == 0 { nearest } else { UNKNOWN });
    let mut nearby: Vec<[Nearby; NEAREST_TERMINALS]> =
        nearest_terminals(network).into_iter().map(listed).collect();
    let mut legs: Vec<_> =
        (0..).zip(&nearby).map(|(vertex, near)| Leg { vertex, onward: near[0].onward }).collect();
    for vertex in
        network.vertices().chain(network.vertices().rev()).filter(|&vertex| !network.is_terminal(vertex))
    {
        let mut known = nearby[vertex as usize];
        for link in network.links(vertex) {
            for near in &nearby[link.vertex as usize] {
                let distance = near.distance + link.cost;
                if distance >= known[NEAREST_TERMINALS - 1].distance {
                    break;
                }
                if note(&mut known, Nearby { distance, terminal: near.terminal, onward: legs.len() as u32 }) {
                    legs.push(Leg { vertex: link.vertex, onward: near.onward });
                }
            }
        }
        nearby[vertex as usize] = known;
    }
    (nearby, legs)
}

/// Enters a terminal in a sorted list, if that improves the list, and says so.
fn note(known: &mut [Nearby; NEAREST_TERMINALS], new: Nearby) -> bool {
    let mut slot =
        known.iter().position(|near| near.terminal == new.terminal).unwrap_or(NEAREST_TERMINALS - 1);
    let improves = new.distance < known[slot].distance;
    if improves {
        while slot > 0 && new.distance < known[slot - 1].distance {
            known[slot] = known[slot - 1];
            slot -= 1;
        }
        known[slot] = new;
    }
    improves
}
