//! Simulated annealing on a rooted tree. A move hangs a vertex from another neighbour, perhaps by way of one new
//! vertex, and drops an edge on its old way to the root. Most moves are refused after a few lookups.

use gridwise_steiner::graph::{Graph, Vertex};
use gridwise_steiner::heuristic::{self, Tree};
use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;

const NONE: Vertex = Vertex::MAX;
/// The moves between two changes of the root, and of the temperature.
const STAGE: u64 = 4096;

#[derive(Clone, Copy)]
struct Node {
    parent: Vertex,
    /// Of the edge to its parent.
    cost: i64,
    /// Its children, and one more if it is a terminal.
    uses: u32,
    /// Its place among the tree's vertices, or [`NONE`].
    place: u32,
}

struct Rooted<'a> {
    graph: &'a Graph,
    nodes: Vec<Node>,
    members: Vec<Vertex>,
    root: Vertex,
    cost: i64,
}

/// Cools by equal ratios from each temperature to the next. The first two share nine tenths of the steps.
pub fn anneal(graph: &Graph, mut best: Tree, seed: u64, steps: u64, temperatures: &[f64]) -> Tree {
    let (mut tree, random) = (Rooted::new(graph, &best), &mut Pcg64Mcg::seed_from_u64(seed));
    let (stages, spans) = (steps / STAGE, temperatures.len() as f64 - 2.0);
    for stage in 0..stages {
        let done = stage as f64 / stages as f64 / if spans > 0.0 { 0.9 } else { 1.0 };
        let along = if done < 1.0 { done } else { 1.0 + (done - 1.0) * 9.0 * spans };
        let (from, to) = (temperatures[along as usize], temperatures[along as usize + 1]);
        let temperature = from * (to / from).powf(along.fract());
        let root = graph.terminals()[random.random_range(0..graph.terminals().len())];
        let old_root = std::mem::replace(&mut tree.root, root);
        tree.turn(root, old_root, NONE, 0);
        for _ in 0..STAGE {
            tree.try_a_move(random, temperature);
            if tree.cost < best.cost as i64 {
                let chosen: Vec<bool> = tree.nodes.iter().map(|node| node.place != NONE).collect();
                best = Tree::spanning(graph, &chosen).expect("it is a tree");
            }
        }
    }
    heuristic::local_search(graph, best, &|| false)
}

impl<'a> Rooted<'a> {
    fn new(graph: &'a Graph, start: &Tree) -> Self {
        let node =
            |vertex| Node { parent: NONE, cost: 0, uses: graph.is_terminal(vertex).into(), place: NONE };
        let (root, nodes) = (graph.terminals()[0], (0..graph.vertex_count() as Vertex).map(node).collect());
        let mut this = Self { graph, nodes, members: vec![root], root, cost: start.cost as i64 };
        this.nodes[root as usize].place = 0;
        let (edges, mut reached) = (start.as_graph(graph), 0);
        while let Some(&vertex) = this.members.get(reached) {
            for next in edges.neighbours(vertex) {
                if this.node(next.vertex).place == NONE {
                    this.add(next.vertex, vertex, next.cost as i64);
                }
            }
            reached += 1;
        }
        this
    }

    fn node(&self, vertex: Vertex) -> &Node {
        &self.nodes[vertex as usize]
    }

    fn add(&mut self, vertex: Vertex, parent: Vertex, cost: i64) {
        let node = &mut self.nodes[vertex as usize];
        (node.parent, node.cost, node.place) = (parent, cost, self.members.len() as u32);
        self.members.push(vertex);
        self.nodes[parent as usize].uses += 1;
    }

    /// Hangs `vertex` from `parent`, and turns round the path from it up to `top`, which loses its parent.
    fn turn(&mut self, mut vertex: Vertex, top: Vertex, mut parent: Vertex, mut cost: i64) {
        while parent != top {
            let node = &mut self.nodes[vertex as usize];
            let old_parent = std::mem::replace(&mut node.parent, parent);
            cost = std::mem::replace(&mut node.cost, cost);
            self.nodes.get_mut(parent as usize).into_iter().for_each(|node| node.uses += 1);
            self.nodes.get_mut(old_parent as usize).into_iter().for_each(|node| node.uses -= 1);
            (parent, vertex) = (vertex, old_parent);
        }
    }

    fn try_a_move(&mut self, random: &mut Pcg64Mcg, temperature: f64) {
        // One draw serves for all the choices, sixteen bits for each.
        let draw = random.next_u64();
        let choose = |turn: u32, count: usize| (usize::from((draw >> (16 * turn)) as u16) * count) >> 16;
        let neighbour = |turn, vertex| {
            let all = self.graph.neighbours(vertex);
            all[choose(turn, all.len())]
        };
        let vertex = self.members[choose(0, self.members.len())];
        let next = neighbour(1, vertex);
        let onward = (self.node(next.vertex).place == NONE).then(|| neighbour(2, next.vertex));
        let anchor = onward.unwrap_or(next).vertex;
        let is_edge =
            onward.is_none() && (self.node(vertex).parent == anchor || self.node(anchor).parent == vertex);
        if vertex == self.root || anchor == vertex || is_edge || self.node(anchor).place == NONE {
            return;
        }
        let (mut top, mut climbs) = (vertex, (draw >> 48).trailing_ones());
        while climbs > 0 && self.node(top).parent != self.root {
            (top, climbs) = (self.node(top).parent, climbs - 1);
        }
        if top != vertex && self.node(top).uses == 1 {
            return;
        }
        let mut change = (next.cost + onward.map_or(0, |onward| onward.cost)) as i64 - self.node(top).cost;
        let mut above = self.node(top).parent;
        while above != anchor && self.node(above).uses == 1 {
            (change, above) = (change - self.node(above).cost, self.node(above).parent);
        }
        let exponent = change as f64 / temperature;
        if change > 0 && !passes(exponent, random.random()) || self.is_below(anchor, top) {
            return;
        }
        onward.into_iter().for_each(|onward| self.add(next.vertex, anchor, onward.cost as i64));
        let left = self.node(top).parent;
        self.turn(vertex, top, next.vertex, next.cost as i64);
        self.prune(left);
        self.cost += change;
    }

    fn is_below(&self, mut vertex: Vertex, top: Vertex) -> bool {
        while vertex != top && vertex != self.root {
            vertex = self.node(vertex).parent;
        }
        vertex == top
    }

    fn prune(&mut self, mut vertex: Vertex) {
        while self.node(vertex).uses == 0 {
            let place = std::mem::replace(&mut self.nodes[vertex as usize].place, NONE);
            self.members.swap_remove(place as usize);
            self.members
                .get(place as usize)
                .into_iter()
                .for_each(|&moved| self.nodes[moved as usize].place = place);
            vertex = self.node(vertex).parent;
            self.nodes[vertex as usize].uses -= 1;
        }
    }
}

/// Whether `draw` is below e to the `-exponent`. The first test refuses nearly all, without a logarithm.
fn passes(exponent: f64, draw: f64) -> bool {
    draw * (1.0 + exponent * exponent * exponent / 6.0) < 1.0 && draw.ln() < -exponent
}
