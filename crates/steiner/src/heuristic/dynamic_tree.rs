//! The minimum spanning tree of a vertex set that changes one vertex at a time, with undo.

use super::Tree;
use super::voronoi::NONE;
use crate::graph::{Graph, Vertex};
use search::Cost;

#[derive(Clone, Copy)]
struct Node {
    parent: Vertex,
    /// Of the edge to the parent.
    cost: Cost,
    first_child: Vertex,
    /// The previous and the next child of the same parent.
    siblings: [Vertex; 2],
}

pub struct DynamicTree {
    /// Each vertex's neighbours, cheapest first.
    neighbours: Vec<Vec<(Cost, Vertex)>>,
    nodes: Vec<Node>,
    pub inside: Vec<bool>,
    pub cost: Cost,
    /// The former parent and cost of each vertex that was hung elsewhere since the last commit.
    log: Vec<(Vertex, Vertex, Cost)>,
    /// The ends of the edges that the last insertion replaced.
    pub relieved: Vec<Vertex>,
    /// Vertices and edges looked at, for whoever keeps a budget to take.
    pub steps: u64,
    mark: Vec<u64>,
    visit: u64,
    subtree: Vec<Vertex>,
    orphans: Vec<Vertex>,
}

impl DynamicTree {
    /// The tree hangs from `root`, which must never be removed.
    pub fn new(graph: &Graph, tree: &Tree, root: Vertex) -> Self {
        let vertices = graph.vertex_count();
        let sorted = |vertex| {
            let mut list: Vec<_> =
                graph.neighbours(vertex).iter().map(|next| (next.cost, next.vertex)).collect();
            list.sort_unstable();
            list
        };
        let mut this = Self {
            neighbours: (0..vertices as Vertex).map(sorted).collect(),
            nodes: vec![Node { parent: NONE, cost: 0, first_child: NONE, siblings: [NONE; 2] }; vertices],
            inside: tree.vertices(graph),
            cost: 0,
            log: Vec::new(),
            relieved: Vec::new(),
            mark: vec![0; vertices],
            steps: 0,
            visit: 0,
            subtree: Vec::new(),
            orphans: Vec::new(),
        };
        let links = tree.as_graph(graph);
        let mut stack = vec![root];
        while let Some(vertex) = stack.pop() {
            for next in links.neighbours(vertex) {
                if next.vertex != this.nodes[vertex as usize].parent {
                    this.hang(next.vertex, vertex, next.cost);
                    stack.push(next.vertex);
                }
            }
        }
        this
    }

    pub fn commit(&mut self) {
        self.log.clear();
    }

    pub fn checkpoint(&self) -> usize {
        self.log.len()
    }

    /// Takes back the insertion or removal of `vertex`, which came straight after `checkpoint`.
    pub fn undo(&mut self, vertex: Vertex, checkpoint: usize) {
        self.inside[vertex as usize] ^= true;
        for index in (checkpoint..self.log.len()).rev() {
            let (child, parent, cost) = self.log[index];
            self.hang(child, parent, cost);
        }
        self.log.truncate(checkpoint);
    }

    /// Adds `vertex` by its edges that cost at most `dearest`. False if that leaves it a leaf, or outside.
    pub fn insert(&mut self, vertex: Vertex, dearest: Cost) -> bool {
        self.relieved.clear();
        self.inside[vertex as usize] = true;
        for index in 0..self.neighbours[vertex as usize].len() {
            let (cost, other) = self.neighbours[vertex as usize][index];
            self.steps += 1;
            if cost > dearest {
                break;
            } else if !self.inside[other as usize] {
                continue;
            } else if self.nodes[vertex as usize].parent == NONE {
                self.rehang(vertex, other, cost);
            } else {
                self.offer_edge(vertex, other, cost);
            }
        }
        !self.relieved.is_empty()
    }

    /// Takes `vertex` out. False, with the work half done, if the tree would then cost more than `limit`.
    pub fn remove(&mut self, vertex: Vertex, limit: Cost) -> bool {
        self.inside[vertex as usize] = false;
        self.orphans.clear();
        self.rehang(vertex, NONE, 0);
        while self.nodes[vertex as usize].first_child != NONE {
            let child = self.nodes[vertex as usize].first_child;
            self.rehang(child, NONE, 0);
            self.orphans.push(child);
        }
        while let Some(orphan) = self.orphans.pop() {
            let Some(allowance) = limit.checked_sub(self.cost) else { return false };
            let Some((cost, near, far)) = self.cheapest_exit(orphan, allowance) else { return false };
            self.reroot(orphan, near, far, cost);
        }
        self.cost <= limit
    }

    /// The cheapest edge out of the subtree of `top`, if it costs at most `allowance`.
    fn cheapest_exit(&mut self, top: Vertex, allowance: Cost) -> Option<(Cost, Vertex, Vertex)> {
        self.visit += 1;
        self.subtree.clear();
        self.subtree.push(top);
        let mut index = 0;
        while let Some(&vertex) = self.subtree.get(index) {
            self.mark[vertex as usize] = self.visit;
            let mut child = self.nodes[vertex as usize].first_child;
            while child != NONE {
                self.subtree.push(child);
                child = self.nodes[child as usize].siblings[1];
            }
            index += 1;
        }
        self.steps += 4 * self.subtree.len() as u64;
        let mut best = (allowance.saturating_add(1), NONE, NONE);
        for &near in &self.subtree {
            let mut cheaper = self.neighbours[near as usize].iter().take_while(|next| next.0 < best.0);
            let exit = cheaper
                .find(|next| self.inside[next.1 as usize] & (self.mark[next.1 as usize] != self.visit));
            best = exit.map_or(best, |&(cost, far)| (cost, near, far));
        }
        (best.1 != NONE).then_some(best)
    }

    /// Puts the edge from `a` to `b` in place of the dearest edge between them, unless that is cheaper.
    /// The other edges of `a` are no dearer, and stay.
    fn offer_edge(&mut self, a: Vertex, b: Vertex, cost: Cost) {
        let meeting = self.common_ancestor(a, b);
        let mut dearest = (cost, NONE, a, b);
        for (near, far) in [(a, b), (b, a)] {
            let mut at = near;
            while at != meeting {
                let node = self.nodes[at as usize];
                if node.cost >= dearest.0 && at != a && node.parent != a {
                    dearest = (node.cost, at, near, far);
                }
                at = node.parent;
                self.steps += 1;
            }
        }
        let (_, top, near, far) = dearest;
        if top != NONE {
            self.relieved.extend([top, self.nodes[top as usize].parent]);
            self.reroot(top, near, far, cost);
        }
    }

    fn common_ancestor(&mut self, mut a: Vertex, mut b: Vertex) -> Vertex {
        self.visit += 1;
        loop {
            if a != NONE {
                if std::mem::replace(&mut self.mark[a as usize], self.visit) == self.visit {
                    return a;
                }
                a = self.nodes[a as usize].parent;
            }
            (a, b) = (b, a);
        }
    }

    /// Cuts off the subtree of `top`, and hangs it from `parent` by its vertex `near`.
    fn reroot(&mut self, top: Vertex, mut near: Vertex, mut parent: Vertex, mut cost: Cost) {
        loop {
            let old = self.nodes[near as usize];
            self.rehang(near, parent, cost);
            (near, parent, cost) = (old.parent, near, old.cost);
            if parent == top {
                break;
            }
        }
    }

    fn rehang(&mut self, child: Vertex, parent: Vertex, cost: Cost) {
        let old = self.nodes[child as usize];
        self.steps += 4;
        self.log.push((child, old.parent, old.cost));
        self.hang(child, parent, cost);
    }

    fn hang(&mut self, child: Vertex, parent: Vertex, cost: Cost) {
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
        self.cost = self.cost - old.cost + cost;
    }
}
