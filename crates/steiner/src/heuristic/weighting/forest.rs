//! A forest that holds all terminals, in which each tree pays the fee of its root.
//!
//! A fee is an edge from its terminal to one more vertex, the top. So the forest is one tree that hangs from there.

use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;

pub const NONE: Vertex = Vertex::MAX;
pub const NEVER: f64 = f64::INFINITY;

#[derive(Clone, Copy)]
pub struct Node {
    pub parent: Vertex,
    first_child: Vertex,
    /// The previous and the next child of the same parent.
    siblings: [Vertex; 2],
    /// Of the edge to the parent.
    pub cost: f64,
    /// The last visit to come by.
    mark: u64,
}

/// An edge out of a subtree, from `near` to `far`.
#[derive(Clone, Copy)]
pub struct Exit {
    pub cost: f64,
    pub near: Vertex,
    pub far: Vertex,
}

/// Costs are floating point, since only the choice of vertices is ever used.
pub struct Forest {
    /// Each vertex's neighbours, cheapest first.
    pub neighbours: Vec<Vec<(f64, Vertex)>>,
    pub nodes: Vec<Node>,
    pub top: Vertex,
    pub inside: Vec<bool>,
    /// How many are inside.
    pub size: usize,
    /// [`NEVER`] for a vertex that is no terminal.
    fees: Vec<f64>,
    /// Of the edges, without the fees.
    pub cost: f64,
    /// Vertices and edges looked at, for whoever keeps a budget to take.
    pub steps: u64,
    /// Vertices that a move may have made cheaper to do without, for the caller to take.
    pub relieved: Vec<Vertex>,
    /// The former parent and cost of each vertex that the present move has hung elsewhere.
    pub log: Vec<(Vertex, Vertex, f64)>,
    visit: u64,
    subtree: Vec<Vertex>,
}

impl Node {
    pub fn is_leaf(&self) -> bool {
        self.first_child == NONE
    }
}

impl Forest {
    /// `tree` must join all terminals. Each one's fee is `surcharge` more than its cheapest edge.
    pub fn new(graph: &Graph, tree: &Tree, surcharge: f64) -> Self {
        let top = graph.vertex_count() as Vertex;
        let sorted = |vertex| {
            let mut list: Vec<_> =
                graph.neighbours(vertex).iter().map(|next| (next.cost as f64, next.vertex)).collect();
            list.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
            list
        };
        let loose = Node { parent: NONE, first_child: NONE, siblings: [NONE; 2], cost: 0.0, mark: 0 };
        let mut this = Self {
            neighbours: (0..top).map(sorted).collect(),
            nodes: vec![loose; top as usize + 1],
            top,
            inside: tree.vertices(graph),
            size: tree.edges.len() + 1,
            fees: vec![NEVER; top as usize],
            cost: 0.0,
            steps: 10 * (graph.edges().len() + graph.vertex_count()) as u64,
            relieved: Vec::new(),
            log: Vec::new(),
            visit: 0,
            subtree: Vec::new(),
        };
        for &terminal in graph.terminals() {
            this.fees[terminal as usize] = this.cheapest_edge(terminal) + surcharge;
        }
        let (links, root) = (tree.as_graph(graph), graph.terminals()[0]);
        this.hang(root, top, this.fee(root));
        let mut stack = vec![root];
        while let Some(vertex) = stack.pop() {
            for next in links.neighbours(vertex) {
                if next.vertex != this.parent(vertex) {
                    this.hang(next.vertex, vertex, next.cost as f64);
                    stack.push(next.vertex);
                }
            }
        }
        this
    }

    pub fn cheapest_edge(&self, terminal: Vertex) -> f64 {
        self.neighbours[terminal as usize][0].0
    }

    /// Those of its edges that cost at most `dearest`.
    pub fn edges(&self, vertex: Vertex, dearest: f64) -> impl Iterator<Item = (f64, Vertex)> {
        self.neighbours[vertex as usize].iter().copied().take_while(move |next| next.0 <= dearest)
    }

    pub fn fee(&self, vertex: Vertex) -> f64 {
        self.fees[vertex as usize]
    }

    /// The terminal leaves its parent if the fee is now cheaper. A root finds the cheapest way to hang its tree.
    pub fn set_fee(&mut self, terminal: Vertex, fee: f64) {
        self.fees[terminal as usize] = fee;
        let node = &mut self.nodes[terminal as usize];
        if node.parent != self.top {
            if fee < node.cost {
                self.hang(terminal, self.top, fee);
            }
        } else if std::mem::replace(&mut node.cost, fee) < fee
            && let Some(exit) = self.cheapest_exit(terminal, fee)
        {
            self.log.clear();
            self.reroot(terminal, exit);
        }
    }

    pub fn parent(&self, vertex: Vertex) -> Vertex {
        self.nodes[vertex as usize].parent
    }

    pub fn children(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let some = |vertex: Vertex| (vertex != NONE).then_some(vertex);
        let first = some(self.nodes[vertex as usize].first_child);
        std::iter::successors(first, move |&child| some(self.nodes[child as usize].siblings[1]))
    }

    /// The terminals that pay.
    pub fn roots(&self) -> impl Iterator<Item = Vertex> {
        self.children(self.top)
    }

    pub fn root_of(&mut self, mut vertex: Vertex) -> Vertex {
        while self.parent(vertex) != self.top {
            vertex = self.parent(vertex);
            self.steps += 1;
        }
        vertex
    }

    /// Forgets all marks.
    pub fn start_visit(&mut self) {
        self.visit += 1;
    }

    /// Whether that was news.
    pub fn mark(&mut self, vertex: Vertex) -> bool {
        std::mem::replace(&mut self.nodes[vertex as usize].mark, self.visit) != self.visit
    }

    /// Lists and marks `top` and the vertices under it.
    pub fn subtree(&mut self, top: Vertex) -> &[Vertex] {
        self.start_visit();
        self.subtree.clear();
        self.subtree.push(top);
        let mut index = 0;
        while let Some(&vertex) = self.subtree.get(index) {
            self.mark(vertex);
            let mut child = self.nodes[vertex as usize].first_child;
            while child != NONE {
                self.subtree.push(child);
                child = self.nodes[child as usize].siblings[1];
            }
            index += 1;
        }
        self.steps += 2 * index as u64;
        &self.subtree
    }

    /// The cheapest way out of the subtree of `top`, by an edge or a fee, if it costs less than `limit`.
    pub fn cheapest_exit(&mut self, top: Vertex, limit: f64) -> Option<Exit> {
        self.subtree(top);
        let mut best = Exit { cost: limit, near: NONE, far: NONE };
        for &near in &self.subtree {
            for &(cost, far) in &self.neighbours[near as usize] {
                if cost >= best.cost {
                    break;
                } else if self.inside[far as usize] & (self.nodes[far as usize].mark != self.visit) {
                    best = Exit { cost, near, far };
                }
                self.steps += 1;
            }
            if self.fee(near) < best.cost {
                best = Exit { cost: self.fee(near), near, far: self.top };
            }
        }
        (best.near != NONE).then_some(best)
    }

    /// Cuts off the subtree of `top`, and hangs it by `exit`.
    pub fn reroot(&mut self, top: Vertex, exit: Exit) {
        let Exit { mut cost, mut near, mut far } = exit;
        while far != top {
            let old = self.nodes[near as usize];
            self.log.push((near, old.parent, old.cost));
            self.hang(near, far, cost);
            (near, far, cost) = (old.parent, near, old.cost);
        }
    }

    /// With [`NONE`] for a parent, it hangs nowhere.
    pub fn hang(&mut self, child: Vertex, parent: Vertex, cost: f64) {
        let old = self.nodes[child as usize];
        let [before, after] = old.siblings;
        if before != NONE {
            self.nodes[before as usize].siblings[1] = after;
        } else if old.parent != NONE {
            self.nodes[old.parent as usize].first_child = after;
        }
        if after != NONE {
            self.nodes[after as usize].siblings[0] = before;
        }
        let first =
            self.nodes.get_mut(parent as usize).map(|node| std::mem::replace(&mut node.first_child, child));
        let after = first.unwrap_or(NONE);
        if after != NONE {
            self.nodes[after as usize].siblings[0] = child;
        }
        self.nodes[child as usize] = Node { parent, cost, siblings: [NONE, after], ..old };
        let of_edge = |parent, cost| if parent == self.top { 0.0 } else { cost };
        self.cost += of_edge(parent, cost) - of_edge(old.parent, old.cost);
        self.steps += 3;
    }
}
