//! A plan: the link that each vertex has chosen. As a solution it is a bitmap of the file's edges.

use crate::network::{FAR, LinkId, NONE, Network, Vertex};
use search::{Cost, Solution};
use steiner::graph::{EdgeId, TOO_DEAR, capped_sum};

#[derive(Clone, PartialEq)]
pub struct Forest {
    pub chosen: Vec<LinkId>,
}

impl Forest {
    pub fn empty(network: &Network) -> Self {
        Self { chosen: (0..network.points.len() as Vertex).map(|vertex| network.absence(vertex)).collect() }
    }

    /// Every site has its shortest route, so it keeps the rule.
    pub fn of_shortest_routes(network: &Network) -> Self {
        Self { chosen: network.nearest.clone() }.pruned(network)
    }

    /// `None` unless the edges are a plan that keeps the rule. One that joins two roots is none.
    pub fn of_edges(network: &Network, edges: &[EdgeId]) -> Option<Self> {
        let mut is_laid = vec![false; network.file_edges];
        for &edge in edges {
            *is_laid.get_mut(edge as usize)? = true;
        }
        let (mut forest, mut count) = (Self::empty(network), 0);
        let mut stack = Vec::from_iter((0..network.roots).map(|root| (root, 0)));
        while let Some((vertex, route)) = stack.pop() {
            if route > network.point(vertex).limit {
                return None;
            }
            for &id in network.ways_out(vertex).iter().filter(|&&link| is_laid[network.edge(link) as usize]) {
                let link = network.link(id);
                if !forest.has(network, link.head) {
                    forest.chosen[link.head as usize] = id;
                    stack.push((link.head, route + i64::from(link.length)));
                    count += 1;
                }
            }
        }
        let is_served = |vertex| forest.has(network, vertex) || !network.point(vertex).is_required;
        (count == edges.len() && network.is_feasible && network.vertices().all(is_served)).then_some(forest)
    }

    /// `None` if the bytes, which may be anything, are not a solution.
    pub fn decode(network: &Network, bytes: &[u8]) -> Option<Self> {
        if bytes.len() != network.file_edges.div_ceil(8) {
            return None;
        }
        let edges =
            (0..8 * bytes.len() as EdgeId).filter(|&edge| bytes[edge as usize / 8] >> (edge % 8) & 1 == 1);
        Self::of_edges(network, &Vec::from_iter(edges)).filter(|forest| forest.cost(network) < TOO_DEAR)
    }

    pub fn solution(&self, network: &Network) -> Solution {
        let mut bytes = vec![0; network.file_edges.div_ceil(8)];
        self.laid(network).for_each(|edge| bytes[edge as usize / 8] |= 1 << (edge % 8));
        Solution { cost: self.cost(network), bytes }
    }

    /// Of a link, but never 0.
    pub fn mean_cost(&self, network: &Network) -> f64 {
        let laid = network.vertices().filter(|&vertex| self.has(network, vertex)).count();
        (self.cost(network) - network.forgone + 1) as f64 / (laid + 1) as f64
    }

    /// In the file's order.
    pub fn edges(&self, network: &Network) -> Vec<EdgeId> {
        let mut edges = Vec::from_iter(self.laid(network));
        edges.sort_unstable();
        edges
    }

    fn laid(&self, network: &Network) -> impl Iterator<Item = EdgeId> {
        let served = network.vertices().filter(|&vertex| self.has(network, vertex));
        served.map(|vertex| network.edge(self.chosen[vertex as usize]))
    }

    pub fn has(&self, network: &Network, vertex: Vertex) -> bool {
        network.is_root(vertex) || self.chosen[vertex as usize] != network.absence(vertex)
    }

    pub fn uses(&self, network: &Network, link: LinkId) -> bool {
        self.chosen[network.link(link).head as usize] == link
    }

    pub fn cost(&self, network: &Network) -> Cost {
        capped_sum(self.chosen.iter().map(|&link| network.link(link).cost).chain([network.forgone]))
    }

    pub fn children(&self, network: &Network, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let links = network.ways_out(vertex).iter().filter(|&&link| self.uses(network, link));
        links.map(|&link| network.link(link).head)
    }

    /// What the roots reach, each after its parent.
    pub fn top_down(&self, network: &Network) -> Vec<Vertex> {
        // Depth first, since that keeps to one part of memory.
        let (mut order, mut stack) = (Vec::from_iter(0..network.roots), Vec::new());
        for root in 0..network.roots {
            stack.extend(self.children(network, root));
            while let Some(vertex) = stack.pop() {
                order.push(vertex);
                stack.extend(self.children(network, vertex));
            }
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

    /// Each vertex's root. One that the plan does not have goes with the nearest that it has, or else with the first.
    pub fn owners(&self, network: &Network) -> Vec<Vertex> {
        let (mut owners, mut order) = (vec![NONE; self.chosen.len()], self.top_down(network));
        for &vertex in &order {
            let tail = network.link(self.chosen[vertex as usize]).tail;
            owners[vertex as usize] = owners.get(tail as usize).copied().unwrap_or(vertex);
        }
        for index in 0.. {
            let Some(&vertex) = order.get(index) else { break };
            for head in network.ways_out(vertex).iter().map(|&link| network.link(link).head) {
                if owners[head as usize] == NONE {
                    owners[head as usize] = owners[vertex as usize];
                    order.push(head);
                }
            }
        }
        owners.into_iter().map(|owner| if owner == NONE { 0 } else { owner }).collect()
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
        let order = &order[network.roots as usize..];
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
