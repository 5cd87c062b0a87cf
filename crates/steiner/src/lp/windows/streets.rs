//! A window's own graph. Its root stands for all that lies outside, so each of its cuts is a cut of the whole graph.

use super::homes::{Home, NO_HOME};
use crate::graph::{Edge, EdgeId, Graph, Role, Vertex};
use crate::lp::chains::Chains;
use crate::lp::digraph::{Arc, Digraph};
use rustc_hash::FxHashMap;
use search::Cost;
use serde::{Deserialize, Serialize};

pub(super) const NO_ARC: Arc = Arc::MAX;
const ROOT: Vertex = 0;

/// A whole graph, and which window has what. A window has the arcs into its vertices, and the chains into its junctions.
pub(super) struct Division<'a> {
    graph: &'a Graph,
    digraph: &'a Digraph,
    chains: &'a Chains,
    homes: Vec<Home>,
    /// For each arc.
    pub owners: Vec<Home>,
    /// For each window.
    pub edges: Vec<Vec<EdgeId>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Streets {
    places: Vec<Place>,
    lines: Vec<Line>,
    has_prizes: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Place {
    Junction,
    /// A junction from which the tree may go on outside.
    Exit,
    /// It lies within a chain.
    Point,
    Terminal,
    Leaf,
}

#[derive(Serialize, Deserialize)]
struct Line {
    edge: Edge,
    /// Its cost less its size.
    toll: Cost,
    alive: [bool; 2],
}

/// What a window's vertices and arcs are in the whole graph.
pub(super) struct Names {
    pub vertices: Vec<Vertex>,
    pub arcs: Vec<Arc>,
    pub numbers: FxHashMap<Vertex, Vertex>,
}

impl<'a> Division<'a> {
    pub fn new(
        graph: &'a Graph,
        digraph: &'a Digraph,
        chains: &'a Chains,
        homes: (Vec<Home>, usize),
    ) -> Self {
        let (homes, mut edges) = (homes.0, vec![vec![]; homes.1]);
        let heads = graph.edges().iter().flat_map(|&Edge { ends: [a, b], .. }| [a.max(b), a.min(b)]);
        let mut owners = Vec::from_iter(heads.map(|head| homes[head as usize]));
        let mut is_open = digraph.alive.clone();
        for arcs in chains.long_ones() {
            let (owner, is_entered) = (owners[arcs[arcs.len() - 1] as usize], is_open[arcs[0] as usize]);
            arcs.iter().for_each(|&arc| (owners[arc as usize], is_open[arc as usize]) = (owner, is_entered));
        }
        owners.iter_mut().zip(is_open).filter(|pair| !pair.1).for_each(|pair| *pair.0 = NO_HOME);
        for (edge, owners) in (0..).zip(owners.chunks(2)) {
            let distinct = &owners[usize::from(owners[0] == owners[1])..];
            distinct
                .iter()
                .filter(|&&home| home != NO_HOME)
                .for_each(|&home| edges[home as usize].push(edge));
        }
        Self { graph, digraph, chains, homes, owners, edges }
    }

    /// The vertices at which windows meet.
    pub fn rims(&self) -> Vec<Vertex> {
        let is_between = |ends: &[Vertex; 2]| {
            let [a, b] = ends.map(|end| self.homes[end as usize]);
            a != b && a.max(b) != NO_HOME
        };
        self.graph.edges().iter().map(|edge| edge.ends).filter(is_between).map(|ends| ends[0]).collect()
    }

    pub fn window(&self, home: Home) -> (Streets, Names) {
        let Self { graph, digraph, .. } = *self;
        let mut names = Names { vertices: vec![digraph.root], arcs: vec![], numbers: FxHashMap::default() };
        let mut lines = Vec::with_capacity(self.edges[home as usize].len());
        for &edge in &self.edges[home as usize] {
            let ends = graph.edges()[edge as usize].ends;
            let is_drop = ends.iter().any(|&end| digraph.is_leaf(end));
            let own = ends.map(|end| if self.holds(home, end, is_drop) { names.number(end) } else { ROOT });
            let first = 2 * edge + Arc::from((ends[0] > ends[1]) != (own[0] > own[1]));
            let arcs =
                [first, first ^ 1].map(|arc| if self.owners[arc as usize] == home { arc } else { NO_ARC });
            names.arcs.extend(arcs);
            let cost = digraph.costs[edge as usize];
            lines.push(Line {
                edge: Edge { ends: own, cost },
                toll: cost - digraph.sizes[edge as usize],
                alive: arcs.map(|arc| arc != NO_ARC && digraph.alive[arc as usize]),
            });
        }
        let places = names.vertices.iter().map(|&vertex| self.place(home, vertex)).collect();
        (Streets { places, lines, has_prizes: digraph.with_prizes.is_some() }, names)
    }

    /// A point of a street that leaves the window is there for the chain that leads in. Its sites may be served from either end.
    fn holds(&self, home: Home, vertex: Vertex, is_drop: bool) -> bool {
        let Self { digraph, chains, .. } = *self;
        if digraph.is_leaf(vertex) || chains.junction(vertex).is_some() {
            return self.homes[vertex as usize] == home;
        }
        let mut ways = digraph.incoming(vertex).peekable();
        !is_drop || ways.peek().is_some() && ways.all(|way| self.owners[way.1 as usize] == home)
    }

    fn place(&self, home: Home, vertex: Vertex) -> Place {
        let Self { digraph, chains, .. } = *self;
        match chains.junction(vertex) {
            _ if digraph.is_leaf(vertex) => Place::Leaf,
            None => Place::Point,
            _ if digraph.required[vertex as usize] => Place::Terminal,
            _ if digraph.outgoing(vertex).any(|way| self.owners[way.1 as usize] != home) => Place::Exit,
            _ => Place::Junction,
        }
    }
}

impl Names {
    fn number(&mut self, vertex: Vertex) -> Vertex {
        *self.numbers.entry(vertex).or_insert_with(|| {
            self.vertices.push(vertex);
            self.vertices.len() as Vertex - 1
        })
    }
}

impl Streets {
    pub(in crate::lp) fn build(&self) -> (Digraph, Chains) {
        let those = |place| (0..).zip(&self.places).filter(move |it| *it.1 == place).map(|it| it.0);
        // Any toll makes a leaf.
        let edges = self.lines.iter().map(|line| Edge { cost: 1, ..line.edge }).collect();
        let terminals = those(Place::Terminal).chain(those(Place::Leaf)).collect();
        let graph = Graph::new(self.places.len(), edges, terminals)
            .with_roles(those(Place::Leaf).map(|leaf| (leaf, Role::Group)));
        let mut digraph = Digraph::new(&graph, ROOT).with_leaves(&graph);
        digraph.alive = self.lines.iter().flat_map(|line| line.alive).collect();
        digraph.costs = self.lines.iter().map(|line| line.edge.cost).collect();
        digraph.sizes = self.lines.iter().map(|line| line.edge.cost - line.toll).collect();
        digraph.with_prizes = self.has_prizes.then(|| graph.into());
        // It is no sink, but like one it may end a branch.
        those(Place::Exit).for_each(|exit| digraph.required[exit as usize] = true);
        let is_junction = self.places.iter().map(|place| !matches!(place, Place::Point | Place::Leaf));
        let chains = Chains::with_junctions(&digraph, is_junction.collect());
        (digraph, chains)
    }
}
