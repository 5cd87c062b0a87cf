//! A tree in preorder from its first terminal, so that each subtree is a range of positions.

use crate::graph::{Graph, Vertex};
use crate::heuristic::{Tree, voronoi::NONE};
use search::Cost;

pub(super) struct Rooted {
    pub order: Vec<Vertex>,
    pub position: Vec<u32>,
    size: Vec<u32>,
    /// Each vertex's parent, and its distance from the root.
    pub parent: Vec<Vertex>,
    pub depth: Vec<Cost>,
}

impl Rooted {
    pub fn new(graph: &Graph, tree: &Tree) -> Self {
        let vertices = graph.vertex_count();
        let links = tree.as_graph(graph);
        let (mut position, mut size) = (vec![0; vertices], vec![1; vertices]);
        let (mut parent, mut depth) = (vec![NONE; vertices], vec![0; vertices]);
        let mut order = Vec::with_capacity(tree.edges.len() + 1);
        let mut stack = vec![graph.terminals()[0]];
        while let Some(vertex) = stack.pop() {
            position[vertex as usize] = order.len() as u32;
            order.push(vertex);
            for next in links.neighbours(vertex) {
                if next.vertex != parent[vertex as usize] {
                    parent[next.vertex as usize] = vertex;
                    depth[next.vertex as usize] = depth[vertex as usize] + next.cost;
                    stack.push(next.vertex);
                }
            }
        }
        for &vertex in order[1..].iter().rev() {
            size[parent[vertex as usize] as usize] += size[vertex as usize];
        }
        Self { order, position, size, parent, depth }
    }

    pub fn is_crucial(&self, graph: &Graph, vertex: Vertex) -> bool {
        graph.is_terminal(vertex) || self.children(vertex).take(2).count() != 1
    }

    pub fn subtree(&self, vertex: Vertex) -> std::ops::Range<u32> {
        self.position[vertex as usize]..self.position[vertex as usize] + self.size[vertex as usize]
    }

    pub fn children(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let range = self.subtree(vertex);
        let at = move |position: u32| (position < range.end).then(|| self.order[position as usize]);
        std::iter::successors(at(range.start + 1), move |&child| at(self.subtree(child).end))
    }

    /// The highest vertex below the crucial vertex above `vertex`.
    pub fn top_of_key_path(&self, graph: &Graph, mut vertex: Vertex) -> Vertex {
        while !self.is_crucial(graph, self.parent[vertex as usize]) {
            vertex = self.parent[vertex as usize];
        }
        vertex
    }

    /// The first crucial vertex at or below `vertex`.
    pub fn foot_of_key_path(&self, graph: &Graph, vertex: Vertex) -> Vertex {
        let below = &self.order[self.position[vertex as usize] as usize..];
        below.iter().copied().find(|&vertex| self.is_crucial(graph, vertex)).unwrap_or(vertex)
    }
}
