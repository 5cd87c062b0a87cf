//! A plan: the link that each vertex has chosen. As a solution it is a bitmap of the file's edges.

use crate::network::{FAR, LinkId, NONE, Network, Vertex};
use search::{Cost, Solution};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use steiner::graph::{EdgeId, TOO_DEAR, capped_sum};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Forest {
    pub chosen: Vec<LinkId>,
}

impl Forest {
    pub fn empty(network: &Network) -> Self {
        Self { chosen: (0..network.points.len() as Vertex).map(|vertex| network.absence(vertex)).collect() }
    }

    /// Every site has its shortest route, so it keeps the rule. A file's vertices are numbered along those.
    pub fn of_shortest_routes(network: &Network) -> Self {
        Self { chosen: network.nearest.clone() }.pruned_along(network, &Vec::from_iter(network.vertices()))
    }

    /// `None` unless the edges are a plan that keeps the rule. One that joins two roots is none.
    pub fn of_edges(network: &Network, edges: &[EdgeId]) -> Option<Self> {
        let mut bytes = vec![0; network.file_edges.div_ceil(8)];
        for &edge in edges {
            let (byte, bit) = (bytes.get_mut(edge as usize / 8)?, 1 << (edge % 8));
            (std::mem::replace(byte, *byte | bit) & bit == 0).then_some(())?;
        }
        Self::of_bitmap(network, &bytes)
    }

    /// The shortest routes along these sorted edges, if they keep the rule.
    pub fn within(network: &Network, edges: &[EdgeId], or_parallel: bool) -> Option<Self> {
        let mut forest = Self::empty(network);
        let mut open = BinaryHeap::from_iter((0..network.roots).map(|root| Reverse((0, root, NONE))));
        while let Some(Reverse((route, vertex, entry))) = open.pop() {
            if entry != NONE {
                if forest.has(network, vertex) || route > network.point(vertex).limit {
                    continue;
                }
                forest.chosen[vertex as usize] = entry;
            }
            let is_given = |id: &LinkId| edges.binary_search(&network.edge(*id)).is_ok();
            for given in network.ways_out(vertex).iter().copied().filter(is_given) {
                let head = network.link(given).head;
                let ways = if or_parallel { network.ways_in(head) } else { given..given + 1 };
                let ways = ways.filter(|&id| network.link(id).tail == vertex);
                open.extend(ways.map(|id| Reverse((route + i64::from(network.link(id).length), head, id))));
            }
        }
        Some(forest.pruned(network)).filter(|forest| forest.keeps_rule(network))
    }

    /// `None` if the bytes, which may be anything, are not a solution.
    pub fn decode(network: &Network, bytes: &[u8]) -> Option<Self> {
        let is_whole = bytes.len() == network.file_edges.div_ceil(8);
        is_whole.then(|| Self::of_bitmap(network, bytes))?.filter(|forest| forest.cost(network) < TOO_DEAR)
    }

    /// Whether each vertex of a stored one has a link of its own.
    pub fn fits(&self, network: &Network) -> bool {
        let is_own = |(&link, vertex): (&LinkId, Vertex)| {
            (network.absence(vertex)..network.ways_in(vertex).end).contains(&link)
        };
        self.chosen.len() == network.points.len() && self.chosen.iter().zip(0..).all(is_own)
    }

    fn of_bitmap(network: &Network, bytes: &[u8]) -> Option<Self> {
        let chosen = Vec::from_iter(Self::empty(network).chosen.into_iter().map(AtomicU32::new));
        let is_laid = |edge: EdgeId| bytes[edge as usize / 8] >> (edge % 8) & 1 == 1;
        let walk = |roots: Range<Vertex>| {
            let (mut stack, mut count) = (Vec::from_iter(roots.map(|root| (root, 0, NONE))), 0);
            while let Some((vertex, route, back)) = stack.pop() {
                (route <= network.point(vertex).limit).then_some(())?;
                for &id in
                    network.ways_out(vertex).iter().filter(|&&id| id != back && is_laid(network.edge(id)))
                {
                    let link = network.link(id);
                    (chosen[link.head as usize].swap(id, Relaxed) == network.absence(link.head))
                        .then_some(())?;
                    stack.push((link.head, route + i64::from(link.length), link.reverse));
                    count += 1;
                }
            }
            Some(count)
        };
        let count: u64 = network.in_parts(0..network.roots, walk).into_iter().sum::<Option<_>>()?;
        let forest = Self { chosen: chosen.into_iter().map(AtomicU32::into_inner).collect() };
        let is_served = |vertex| forest.has(network, vertex) || !network.point(vertex).is_required;
        let is_plan = count == bytes.iter().map(|byte| u64::from(byte.count_ones())).sum::<u64>()
            && network.is_feasible
            && !network.in_parts(network.vertices(), |mut own| own.all(is_served)).contains(&false);
        is_plan.then_some(forest)
    }

    pub fn solution(&self, network: &Network) -> Solution {
        let laid = |vertices: Range<Vertex>| {
            let served = vertices.filter(|&vertex| self.has(network, vertex));
            Vec::from_iter(served.map(|vertex| network.edge(self.chosen[vertex as usize])))
        };
        let mut bytes = vec![0; network.file_edges.div_ceil(8)];
        for edge in network.in_parts(network.vertices(), laid).into_iter().flatten() {
            bytes[edge as usize / 8] |= 1 << (edge % 8);
        }
        Solution { cost: self.cost(network), bytes }
    }

    /// Of a link, but never 0.
    pub fn mean_cost(&self, network: &Network) -> f64 {
        let laid = network.vertices().filter(|&vertex| self.has(network, vertex)).count();
        (self.cost(network) - network.forgone + 1) as f64 / (laid + 1) as f64
    }

    /// In the file's order.
    pub fn edges(&self, network: &Network) -> Vec<EdgeId> {
        let bytes = self.solution(network).bytes;
        (0..network.file_edges as EdgeId)
            .filter(|&edge| bytes[edge as usize / 8] >> (edge % 8) & 1 == 1)
            .collect()
    }

    pub fn has(&self, network: &Network, vertex: Vertex) -> bool {
        network.is_root(vertex) || self.chosen[vertex as usize] != network.absence(vertex)
    }

    pub fn uses(&self, network: &Network, link: LinkId) -> bool {
        self.chosen[network.link(link).head as usize] == link
    }

    pub fn cost(&self, network: &Network) -> Cost {
        let sum = |own: Range<Vertex>| {
            capped_sum(own.map(|vertex| network.link(self.chosen[vertex as usize]).cost))
        };
        capped_sum(network.in_parts(0..self.chosen.len() as Vertex, sum).into_iter().chain([network.forgone]))
    }

    pub fn children(&self, network: &Network, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let links = network.ways_out(vertex).iter().filter(|&&link| self.uses(network, link));
        links.map(|&link| network.link(link).head)
    }

    /// What the roots reach, each after its parent.
    pub fn top_down(&self, network: &Network) -> Vec<Vertex> {
        // Climbing reads one link of each vertex, where a descent would read all.
        let (mut order, mut path) = (Vec::from_iter(0..network.roots), Vec::new());
        let mut is_reached = vec![None; self.chosen.len()];
        is_reached[..network.roots as usize].fill(Some(true));
        for mut vertex in network.vertices() {
            while let Some(own @ None) = is_reached.get_mut(vertex as usize) {
                *own = Some(false);
                path.push(vertex);
                vertex = network.link(self.chosen[vertex as usize]).tail;
            }
            if is_reached.get(vertex as usize) == Some(&Some(true)) {
                path.iter().for_each(|&own| is_reached[own as usize] = Some(true));
                order.extend(path.iter().rev());
            }
            path.clear();
        }
        order
    }

    /// Each vertex's route and its root. The route is [`FAR`] where there is none.
    pub fn routes(&self, network: &Network) -> Vec<(i64, Vertex)> {
        let mut routes = Vec::from_iter((0..self.chosen.len() as Vertex).map(|vertex| (FAR, vertex)));
        for vertex in self.top_down(network) {
            let link = network.link(self.chosen[vertex as usize]);
            routes[vertex as usize] = match network.is_root(vertex) {
                true => (0, vertex),
                false => {
                    (routes[link.tail as usize].0 + i64::from(link.length), routes[link.tail as usize].1)
                }
            };
        }
        routes
    }

    /// Each vertex's root. One that the plan does not have goes with the one before it on its shortest route, or else with the first.
    pub fn owners(&self, network: &Network) -> Vec<Vertex> {
        let own = |vertex| AtomicU32::new(if network.is_root(vertex) { vertex } else { NONE });
        let owners = Vec::from_iter((0..self.chosen.len() as Vertex).map(own));
        let owner = |vertex: Vertex| owners.get(vertex as usize).map_or(0, |own| own.load(Relaxed));
        network.in_parts(network.vertices(), |vertices| {
            let mut path = Vec::new();
            for mut vertex in vertices {
                while owner(vertex) == NONE {
                    path.push(vertex);
                    let links = if self.has(network, vertex) { &self.chosen } else { &network.nearest };
                    vertex = network.link(links[vertex as usize]).tail;
                }
                path.drain(..).for_each(|own| owners[own as usize].store(owner(vertex), Relaxed));
            }
        });
        owners.into_iter().map(AtomicU32::into_inner).collect()
    }

    pub fn keeps_rule(&self, network: &Network) -> bool {
        let routes = self.routes(network);
        network.is_feasible
            && network.vertices().all(|vertex| match (self.has(network, vertex), routes[vertex as usize].0) {
                (true, route) => route < FAR && route <= network.point(vertex).limit,
                (false, _) => !network.point(vertex).is_required,
            })
    }

    /// Without the branches that do not pay, and what no root reaches.
    #[must_use]
    pub fn pruned(self, network: &Network) -> Self {
        let order = self.top_down(network);
        self.pruned_along(network, &order[network.roots as usize..])
    }

    /// Each vertex comes after its parent.
    fn pruned_along(self, network: &Network, order: &[Vertex]) -> Self {
        let own = |vertex| if network.point(vertex).is_required { Cost::MAX } else { network.prize(vertex) };
        let mut gains = Vec::from_iter((0..self.chosen.len() as Vertex).map(own));
        for &vertex in order.iter().rev() {
            let link = network.link(self.chosen[vertex as usize]);
            let gain = &mut gains[vertex as usize];
            *gain = if *gain == Cost::MAX { *gain } else { gain.saturating_sub(link.cost) };
            gains[link.tail as usize] = gains[vertex as usize].saturating_add(gains[link.tail as usize]);
        }
        let mut kept = Self::empty(network);
        for &vertex in order {
            let link = self.chosen[vertex as usize];
            if gains[vertex as usize] > 0 && kept.has(network, network.link(link).tail) {
                kept.chosen[vertex as usize] = link;
            }
        }
        kept
    }
}
