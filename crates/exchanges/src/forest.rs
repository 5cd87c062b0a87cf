//! A tree for each exchange, which need not keep the terms. As a solution it is a bitmap of the file's edges.

use crate::map::{Exchange, Kind, MUST, Map, NONE};
use search::{Cost, Solution};
use steiner::graph::{EdgeId, TOO_DEAR, Vertex, capped_sum};

#[derive(Clone)]
pub struct Forest {
    /// For each vertex, the edge that it is entered by, and its exchange. Both are [`NONE`] if it is left out.
    pub entries: Vec<EdgeId>,
    pub owners: Vec<u32>,
    /// For each exchange, its root and then its other vertices, each after its parent.
    pub trees: Vec<Vec<Vertex>>,
}

impl Forest {
    /// What the roots reach along these edges.
    pub fn of_edges(map: &Map, edges: impl IntoIterator<Item = EdgeId>) -> Self {
        let mut is_laid = vec![false; map.graph().edges().len()];
        edges.into_iter().for_each(|edge| is_laid[edge as usize] = true);
        let (mut entries, mut owners) = (vec![NONE; map.points.len()], vec![NONE; map.points.len()]);
        // A plot belongs to its own gate, though free cable from another exchange may reach it too.
        for (own, number) in map.exchanges.iter().zip(0..) {
            owners[own.root as usize] = number;
            if let Some(gate) = own.gate.filter(|&gate| is_laid[gate as usize]) {
                (entries[own.start as usize], owners[own.start as usize]) = (gate, number);
            }
        }
        let tree = |&Exchange { root, start, gate, .. }: &Exchange| {
            let is_open = gate.is_some_and(|gate| is_laid[gate as usize]);
            let (mut order, mut stack) =
                if is_open { (vec![root], vec![start]) } else { (Vec::new(), vec![root]) };
            while let Some(vertex) = stack.pop() {
                order.push(vertex);
                let ways = map.graph().neighbours(vertex).iter().filter(|next| is_laid[next.edge as usize]);
                for next in ways.filter(|_| map.point(vertex).kind != Kind::Group) {
                    if owners[next.vertex as usize] == NONE {
                        (entries[next.vertex as usize], owners[next.vertex as usize]) =
                            (next.edge, owners[root as usize]);
                        stack.push(next.vertex);
                    }
                }
            }
            order
        };
        let trees = map.exchanges.iter().map(tree).collect();
        Self { entries, owners, trees }
    }

    /// `None` unless the edges are a plan that keeps the terms.
    pub fn of_plan(map: &Map, edges: &[EdgeId]) -> Option<Self> {
        let is_in_range = edges.iter().all(|&edge| (edge as usize) < map.graph().edges().len());
        let forest = is_in_range.then(|| Self::of_edges(map, edges.iter().copied()))?;
        (forest.edges().count() == edges.len() && forest.is_plan(map)).then_some(forest)
    }

    /// `None` if the bytes, which may be anything, are not a solution.
    pub fn decode(map: &Map, bytes: &[u8]) -> Option<Self> {
        Self::of_plan(map, &edges_in(map, bytes)?)
    }

    /// The same of any forest's [`bitmap`](Self::bitmap).
    pub fn of_bitmap(map: &Map, bytes: &[u8]) -> Option<Self> {
        Some(Self::of_edges(map, edges_in(map, bytes)?))
    }

    pub fn bitmap(&self, map: &Map) -> Vec<u8> {
        let mut bytes = vec![0; map.graph().edges().len().div_ceil(8)];
        self.edges().for_each(|edge| bytes[edge as usize / 8] |= 1 << (edge % 8));
        bytes
    }

    pub fn solution(&self, map: &Map) -> Solution {
        Solution { cost: self.cost(map), bytes: self.bitmap(map) }
    }

    /// In the file's order.
    pub fn sorted_edges(&self) -> Vec<EdgeId> {
        let mut edges = Vec::from_iter(self.edges());
        edges.sort_unstable();
        edges
    }

    pub fn edges(&self) -> impl Iterator<Item = EdgeId> {
        (0..self.trees.len()).flat_map(|exchange| self.edges_of(exchange))
    }

    pub fn edges_of(&self, exchange: usize) -> impl Iterator<Item = EdgeId> {
        self.trees[exchange][1..].iter().map(|&vertex| self.entries[vertex as usize])
    }

    pub fn has(&self, vertex: Vertex) -> bool {
        self.owners[vertex as usize] != NONE
    }

    pub fn parent(&self, map: &Map, vertex: Vertex) -> Vertex {
        map.across(self.entries[vertex as usize], vertex)
    }

    /// [`TOO_DEAR`] if it leaves out a site that must be served.
    pub fn cost(&self, map: &Map) -> Cost {
        let forgone = map.points.iter().zip(&self.owners).filter(|own| *own.1 == NONE).map(|own| own.0.prize);
        capped_sum(self.edges().map(|edge| map.cost(edge)).chain(forgone))
    }

    /// One tree's cable, less the prizes that it wins.
    pub fn net_cost(&self, map: &Map, exchange: usize) -> i128 {
        let prizes =
            self.trees[exchange].iter().map(|&vertex| map.point(vertex).prize).filter(|&own| own != MUST);
        let cable = self.edges_of(exchange).map(|edge| i128::from(map.cost(edge)));
        cable.sum::<i128>() - prizes.map(i128::from).sum::<i128>()
    }

    pub fn load(&self, map: &Map, exchange: usize) -> u64 {
        self.trees[exchange].iter().map(|&vertex| u64::from(map.point(vertex).premises)).sum()
    }

    /// Each exchange that serves too many premises, with how many.
    pub fn overloads(&self, map: &Map) -> impl Iterator<Item = (usize, u64)> {
        let overload = |&own: &usize| (own, map.exchanges[own].overload(self.load(map, own)));
        map.limited.iter().map(overload).filter(|own| own.1 > 0)
    }

    pub fn overload(&self, map: &Map) -> u64 {
        self.overloads(map).map(|own| own.1).sum()
    }

    pub fn is_open(&self, exchange: usize) -> bool {
        self.trees[exchange].len() > 1
    }

    /// Whether cable touches the grounds of a candidate that is closed.
    pub fn trespasses(&self, map: &Map, exchange: usize) -> bool {
        !self.is_open(exchange) && map.exchanges[exchange].grounds.iter().any(|&own| self.has(own))
    }

    pub fn is_plan(&self, map: &Map) -> bool {
        !map.candidates.iter().any(|&own| self.trespasses(map, own))
            && self.overload(map) == 0
            && self.cost(map) < TOO_DEAR
    }
}

fn edges_in(map: &Map, bitmap: &[u8]) -> Option<Vec<EdgeId>> {
    let count = map.graph().edges().len();
    let is_laid = |&edge: &EdgeId| bitmap[edge as usize / 8] >> (edge % 8) & 1 == 1;
    let edges = Vec::from_iter((0..8 * bitmap.len() as EdgeId).filter(is_laid));
    (bitmap.len() == count.div_ceil(8) && edges.last().is_none_or(|&last| (last as usize) < count))
        .then_some(edges)
}
