//! The distance network of a forest's key vertices (Mehlhorn 1988), with each site's drop as it is.
//!
//! Every spanning forest of it is a forest of the map, since two of its links share a road only within one node's region.

use crate::forest::Forest;
use crate::map::{Kind, MUST, Map, NONE};
use rand::Rng;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use steiner::graph::{EdgeId, Vertex};

/// The premises that must be served, and all of them.
pub type Load = [i64; 2];

#[derive(Clone, Copy)]
pub struct Link {
    pub ends: [u32; 2],
    pub cost: Cost,
    /// Where it passes from one node's region to the other's.
    pub edge: EdgeId,
}

/// Its first nodes are the exchanges. A dead end is no node, and its load is on the node that it hangs from.
pub struct Skeleton {
    pub loads: Vec<Load>,
    /// For each node, its exchange in a spanning forest that is like the given one. [`NONE`] in a dead end.
    pub homes: Vec<u32>,
    /// Each with whether that forest has it.
    pub links: Vec<(Link, bool)>,
    /// The mean prize of an optional premise.
    pub prize: f64,
    /// For each vertex, the first edge of its way to the nearest key vertex.
    ways: Vec<EdgeId>,
    /// The drops and the gates, and the edges of the links in dead ends.
    fixed: [Vec<EdgeId>; 2],
}

pub fn add(sum: &mut Load, more: Load, sign: i64) {
    *sum = [0, 1].map(|part| sum[part] + sign * more[part]);
}

impl Skeleton {
    pub fn new(map: &Map, forest: &Forest) -> Self {
        let mut is_closed = vec![false; map.points.len()];
        let closed = map.candidates.iter().filter(|&&own| !forest.is_open(own));
        closed.flat_map(|&own| &map.exchanges[own].grounds).for_each(|&own| is_closed[own as usize] = true);
        // A site that hangs on the grounds of a closed candidate takes another drop.
        let drop_of = |site: Vertex| {
            let own = (forest.entries[site as usize], forest.parent(map, site));
            let others =
                map.graph().neighbours(site).iter().filter(|next| !map.point(next.vertex).is_private);
            let other = || {
                others
                    .min_by_key(|next| (!forest.has(next.vertex), next.cost))
                    .map(|next| (next.edge, next.vertex))
            };
            is_closed[own.1 as usize].then(other).flatten().unwrap_or(own)
        };
        let (mut nodes, mut owners) = key_vertices(map, forest, &is_closed, drop_of);
        let (mut loads, mut drops) = (vec![Load::default(); owners.len()], Vec::new());
        let (mut prizes, mut optional) = (0.0, 1.0);
        for &vertex in forest.trees.iter().flatten() {
            let (point, mut at) = (map.point(vertex), vertex);
            if point.kind == Kind::Group {
                let (edge, foot) = drop_of(vertex);
                drops.push(edge);
                at = foot;
            }
            let (count, is_firm) = (i64::from(point.premises), point.prize == MUST);
            loads
                .get_mut(nodes[at as usize] as usize)
                .into_iter()
                .for_each(|own| add(own, [i64::from(is_firm) * count, count], 1));
            if !is_firm {
                (prizes, optional) = (prizes + point.prize as f64, optional + count as f64);
            }
        }
        drops.extend(map.exchanges.iter().filter_map(|own| own.gate));
        let (ways, distances) = regions(map, &mut nodes);
        let link = |(edge, own): (usize, &steiner::graph::Edge)| {
            let [a, b] = own.ends.map(|end| nodes[end as usize]);
            let cost =
                own.ends.iter().fold(own.cost, |sum, &end| sum.saturating_add(distances[end as usize]));
            let is_link = a != b && a.max(b) != NONE && a.max(b) as usize >= map.exchanges.len();
            is_link.then_some(Link { ends: [a.min(b), a.max(b)], cost, edge: edge as EdgeId })
        };
        let mut links = Vec::from_iter(map.graph().edges().iter().enumerate().filter_map(link));
        links.sort_unstable_by_key(|own| (own.ends, own.cost));
        links.dedup_by_key(|own| own.ends);
        let mut own = Self {
            links: links.into_iter().map(|link| (link, false)).collect(),
            prize: prizes / optional,
            fixed: [drops, Vec::new()],
            homes: Vec::new(),
            loads,
            ways,
        };
        let incidence = own.incidence();
        own.span(map, forest, &mut owners, &incidence);
        own.homes = owners;
        own.fold_dead_ends(map, &incidence);
        own
    }

    fn incidence(&self) -> Vec<Vec<u32>> {
        let mut incidence = vec![Vec::new(); self.loads.len()];
        for ((link, _), number) in self.links.iter().zip(0..) {
            link.ends.iter().for_each(|&end| incidence[end as usize].push(number));
        }
        incidence
    }

    /// Prim's algorithm, in which a node keeps its owner if any link allows that.
    fn span(&mut self, map: &Map, forest: &Forest, owners: &mut [u32], incidence: &[Vec<u32>]) {
        let count = map.exchanges.len();
        let mut heap =
            BinaryHeap::from_iter((0..count as u32).map(|root| Reverse((false, 0, root, root, NONE))));
        let mut is_reached = vec![false; owners.len()];
        while let Some(Reverse((_, _, node, home, by))) = heap.pop() {
            if std::mem::replace(&mut is_reached[node as usize], true) {
                continue;
            }
            owners[node as usize] = home;
            self.links.get_mut(by as usize).into_iter().for_each(|link| link.1 = true);
            let gate = map
                .exchanges
                .get(node as usize)
                .and_then(|own| own.gate)
                .filter(|_| !forest.is_open(node as usize));
            for &number in &incidence[node as usize] {
                let Link { ends: [a, b], cost, .. } = self.links[number as usize].0;
                let (next, cost) = (a ^ b ^ node, cost.saturating_add(gate.map_or(0, |edge| map.cost(edge))));
                if next as usize >= count && !is_reached[next as usize] {
                    heap.push(Reverse((owners[next as usize] != home, cost, next, home, number)));
                }
            }
        }
        owners.iter_mut().zip(is_reached).filter(|own| !own.1).for_each(|own| *own.0 = NONE);
    }

    fn fold_dead_ends(&mut self, map: &Map, incidence: &[Vec<u32>]) {
        let (mut degrees, mut is_folded) =
            (Vec::from_iter(incidence.iter().map(Vec::len)), vec![false; self.links.len()]);
        for mut node in map.exchanges.len()..degrees.len() {
            while node >= map.exchanges.len() && degrees[node] == 1 {
                let Some(&only) = incidence[node].iter().find(|&&own| !is_folded[own as usize]) else {
                    break;
                };
                let Link { ends: [a, b], edge, .. } = self.links[only as usize].0;
                let (next, load) = ((a ^ b) as usize ^ node, self.loads[node]);
                (is_folded[only as usize], degrees[node], self.homes[node]) = (true, 0, NONE);
                degrees[next] -= 1;
                add(&mut self.loads[next], load, 1);
                self.fixed[1].push(edge);
                node = next;
            }
        }
        let mut is_folded = is_folded.into_iter();
        self.links.retain(|_| is_folded.next() == Some(false));
    }

    /// With the links that have these edges.
    pub fn forest(&self, map: &Map, links: impl Iterator<Item = EdgeId>) -> Forest {
        let (mut edges, mut is_walked) = (self.fixed[0].clone(), vec![false; self.ways.len()]);
        for edge in links.chain(self.fixed[1].iter().copied()) {
            edges.push(edge);
            for mut vertex in map.ends(edge) {
                while self.ways[vertex as usize] != NONE
                    && !std::mem::replace(&mut is_walked[vertex as usize], true)
                {
                    edges.push(self.ways[vertex as usize]);
                    vertex = map.across(self.ways[vertex as usize], vertex);
                }
            }
        }
        Forest::of_edges(map, edges)
    }

    /// Some neighbouring exchanges. Those with a longer border are likelier to be together.
    pub fn window(&self, map: &Map, random: &mut impl Rng) -> Vec<bool> {
        let homes = self.links.iter().map(|own| own.0.ends.map(|end| self.homes[end as usize] as usize));
        let borders = Vec::from_iter(homes.filter(|[a, b]| a != b));
        let mut window = vec![false; map.exchanges.len()];
        window[random.random_range(0..map.exchanges.len())] = true;
        for _ in 1..random.random_range(2f64.ln()..(window.len() as f64 + 2.0).ln()).exp() as usize {
            let rim = Vec::from_iter(borders.iter().filter(|&&[a, b]| window[a] != window[b]));
            if !rim.is_empty() {
                rim[random.random_range(0..rim.len())].iter().for_each(|&own| window[own] = true);
            }
        }
        window
    }
}

/// The node of each vertex where the forest serves a site, forks or leaves an exchange, and the owner of each node.
fn key_vertices(
    map: &Map,
    forest: &Forest,
    is_closed: &[bool],
    drop_of: impl Fn(Vertex) -> (EdgeId, Vertex),
) -> (Vec<u32>, Vec<u32>) {
    let (mut nodes, mut owners) =
        (vec![NONE; map.points.len()], Vec::from_iter(0..map.exchanges.len() as u32));
    for (own, number) in map.exchanges.iter().zip(0..) {
        (nodes[own.root as usize], nodes[own.start as usize]) = (number, number);
    }
    let mut has_child = vec![false; map.points.len()];
    for &vertex in forest.trees.iter().flat_map(|tree| &tree[1..]) {
        let (kind, parent) = (map.point(vertex).kind, forest.parent(map, vertex));
        let is_first = matches!(map.point(parent).kind, Kind::Root | Kind::Plot);
        let is_fork = std::mem::replace(&mut has_child[parent as usize], true);
        let keys = match kind {
            Kind::Group => [Some(drop_of(vertex).1), None],
            _ => [(is_first || kind == Kind::Site).then_some(vertex), is_fork.then_some(parent)]
                .map(|own| own.filter(|&own| !is_closed[own as usize])),
        };
        for key in keys.into_iter().flatten().map(|key| key as usize) {
            if nodes[key] == NONE {
                nodes[key] = owners.len() as u32;
                owners.push(forest.owners[vertex as usize]);
            }
        }
    }
    (nodes, owners)
}

/// Gives each other vertex the node that is nearest, but no exchange, since cable passes none. Returns the ways and their costs.
fn regions(map: &Map, nodes: &mut [u32]) -> (Vec<EdgeId>, Vec<Cost>) {
    let mut distances = Vec::from_iter(nodes.iter().map(|&node| if node == NONE { Cost::MAX } else { 0 }));
    let (mut ways, mut heap) = (vec![NONE; nodes.len()], BinaryHeap::new());
    let is_street = |vertex: Vertex| matches!(map.point(vertex).kind, Kind::Junction | Kind::Site);
    let mut keys = Vec::from_iter(
        (0..nodes.len() as Vertex).filter(|&own| nodes[own as usize] != NONE && is_street(own)),
    );
    while let Some((distance, vertex)) =
        keys.pop().map(|key| (0, key)).or_else(|| heap.pop().map(|Reverse(own)| own))
    {
        let ahead = map.graph().neighbours(vertex).iter().filter(|next| is_street(next.vertex));
        for next in if distance > distances[vertex as usize] { continue } else { ahead } {
            let (further, own) = (next.cost.saturating_add(distance), next.vertex as usize);
            if further < distances[own] {
                (distances[own], ways[own], nodes[own]) = (further, next.edge, nodes[vertex as usize]);
                heap.push(Reverse((further, next.vertex)));
            }
        }
    }
    (ways, distances)
}
