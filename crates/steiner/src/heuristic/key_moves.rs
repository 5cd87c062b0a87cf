//! Key-path exchange and key-vertex elimination in one bottom-up pass (Uchoa and Werneck 2012).
//!
//! A vertex is crucial if it is a terminal or a fork, and a key path joins two crucial vertices. A move takes
//! out one key path, or a fork with all of its key paths, and joins the pieces again by shortest paths.
//! Those are found among the edges that cross between the Voronoi regions of the tree's vertices.

use super::mergeable_heap::{EMPTY, Heap, Heaps};
use super::tree::{DisjointSets, Tree};
use super::voronoi::{NONE, Voronoi};
use crate::graph::{Graph, Vertex};
use search::Cost;

const MAX_PIECES: usize = 256;

/// The tree after all the improving moves that one pass could combine, if there were any.
pub fn improve(graph: &Graph, tree: &Tree) -> Option<Tree> {
    let rooted = Rooted::new(graph, tree);
    let mut pass = Pass::new(graph, &rooted);
    for &vertex in rooted.order[1..].iter().rev().filter(|&&vertex| rooted.is_crucial(graph, vertex)) {
        pass.visit(vertex);
    }
    if pass.added.is_empty() {
        return None;
    }
    pass.added.iter().for_each(|&vertex| pass.kept[vertex as usize] = true);
    Tree::spanning(graph, &pass.kept)
}

/// A tree in preorder from its first terminal, so that each subtree is a range of positions.
struct Rooted {
    order: Vec<Vertex>,
    position: Vec<u32>,
    size: Vec<u32>,
    /// Each vertex's parent, and its distance from the root.
    parent: Vec<Vertex>,
    depth: Vec<Cost>,
}

impl Rooted {
    fn new(graph: &Graph, tree: &Tree) -> Self {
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

    fn is_crucial(&self, graph: &Graph, vertex: Vertex) -> bool {
        graph.is_terminal(vertex) || self.children(vertex).take(2).count() != 1
    }

    fn subtree(&self, vertex: Vertex) -> std::ops::Range<u32> {
        self.position[vertex as usize]..self.position[vertex as usize] + self.size[vertex as usize]
    }

    fn children(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let range = self.subtree(vertex);
        let at = move |position: u32| (position < range.end).then(|| self.order[position as usize]);
        std::iter::successors(at(range.start + 1), move |&child| at(self.subtree(child).end))
    }

    /// The highest vertex below the crucial vertex above `vertex`.
    fn top_of_key_path(&self, graph: &Graph, mut vertex: Vertex) -> Vertex {
        while !self.is_crucial(graph, self.parent[vertex as usize]) {
            vertex = self.parent[vertex as usize];
        }
        vertex
    }

    /// The first crucial vertex at or below `vertex`.
    fn foot_of_key_path(&self, graph: &Graph, vertex: Vertex) -> Vertex {
        let below = &self.order[self.position[vertex as usize] as usize..];
        below.iter().copied().find(|&vertex| self.is_crucial(graph, vertex)).unwrap_or(vertex)
    }
}

/// The length of the path between two bases through an edge, and that edge's ends, the nearer first.
type Link = (Cost, Vertex, Vertex);

struct Pass<'a> {
    graph: &'a Graph,
    rooted: &'a Rooted,
    voronoi: Voronoi<'a>,
    heaps: Heaps<Link>,
    /// The links out of each vertex's region, and once it is visited, out of its whole subtree.
    links_of: Vec<Heap>,
    kept: Vec<bool>,
    added: Vec<Vertex>,
    /// Vertices that an earlier move took out or hung elsewhere: nothing more may be attached to them.
    moved: Vec<bool>,
    /// Vertices that an earlier move attached something to: they must stay.
    pinned: Vec<bool>,
    /// The move under study: what it takes out, the tops of the subtrees it cuts off, and ways to join them.
    removed: Vec<Vertex>,
    pieces: Vec<Vertex>,
    links: Vec<Link>,
}

impl<'a> Pass<'a> {
    fn new(graph: &'a Graph, rooted: &'a Rooted) -> Self {
        let vertices = graph.vertex_count();
        let voronoi = Voronoi::new(graph, &rooted.order);
        let (mut heaps, mut links_of) = (Heaps::new(), vec![EMPTY; vertices]);
        // Of the many links between two regions only the shortest can matter.
        let mut shortest = vec![(Cost::MAX, NONE, NONE); vertices];
        let mut others = Vec::new();
        for &base in &rooted.order {
            for near in voronoi.region(base) {
                let reached = voronoi.labels[near as usize].distance;
                for next in graph.neighbours(near) {
                    let far = voronoi.labels[next.vertex as usize];
                    let (length, known) =
                        (reached + next.cost + far.distance, &mut shortest[far.base as usize]);
                    if length < known.0 && far.base != base {
                        others.extend((known.1 == NONE).then_some(far.base));
                        *known = (length, near, next.vertex);
                    }
                }
            }
            for other in others.drain(..) {
                let link = std::mem::replace(&mut shortest[other as usize], (Cost::MAX, NONE, NONE));
                links_of[base as usize] = heaps.push(links_of[base as usize], link);
            }
        }
        let mut kept = vec![false; vertices];
        rooted.order.iter().for_each(|&vertex| kept[vertex as usize] = true);
        let (moved, pinned) = (vec![false; vertices], vec![false; vertices]);
        let (added, removed, pieces, links) = Default::default();
        Self { graph, rooted, voronoi, heaps, links_of, kept, added, moved, pinned, removed, pieces, links }
    }

    /// Tries both moves at a crucial vertex. Those below it have been visited.
    fn visit(&mut self, vertex: Vertex) {
        let rooted = self.rooted;
        let top = rooted.top_of_key_path(self.graph, vertex);
        let start = rooted.position[top as usize] as usize;
        let inner = &rooted.order[start..rooted.position[vertex as usize] as usize];
        let length = rooted.depth[vertex as usize] - rooted.depth[rooted.parent[top as usize] as usize];
        if !self.graph.is_terminal(vertex) && self.eliminate(vertex, top, inner, length) {
            return;
        }
        for child in rooted.children(vertex) {
            self.merge_links(vertex, child);
        }
        self.removed.clear();
        self.removed.extend(inner);
        self.pieces.clear();
        self.pieces.push(vertex);
        if !self.reconnect(top, length) {
            for &above in inner.iter().rev() {
                self.merge_links(above, rooted.order[rooted.position[above as usize] as usize + 1]);
            }
        }
    }

    /// Tries to do without the fork `vertex`, whose key path upwards has these `inner` vertices and `length`.
    fn eliminate(&mut self, vertex: Vertex, top: Vertex, inner: &[Vertex], mut length: Cost) -> bool {
        let rooted = self.rooted;
        self.removed.clear();
        self.removed.extend(inner);
        self.removed.push(vertex);
        self.pieces.clear();
        for child in rooted.children(vertex) {
            let foot = rooted.foot_of_key_path(self.graph, child);
            let path = rooted.position[child as usize] as usize..rooted.position[foot as usize] as usize;
            self.removed.extend(&rooted.order[path]);
            self.pieces.push(foot);
            length += rooted.depth[foot as usize] - rooted.depth[vertex as usize];
        }
        self.reconnect(top, length)
    }

    fn merge_links(&mut self, into: Vertex, from: Vertex) {
        let from = std::mem::replace(&mut self.links_of[from as usize], EMPTY);
        self.links_of[into as usize] = self.heaps.merge(self.links_of[into as usize], from);
    }

    /// Makes the move, which lies in the subtree of `top`, if the pieces can be joined for less than `budget`.
    fn reconnect(&mut self, top: Vertex, budget: Cost) -> bool {
        // The work grows with the square of the pieces, and a hub of that many is hardly ever needless.
        if self.pieces.len() > MAX_PIECES {
            return false;
        }
        let is_stuck = |&vertex: &Vertex| self.pinned[vertex as usize] || self.moved[vertex as usize];
        if self.removed.iter().any(is_stuck) || self.pieces.iter().any(|&piece| self.moved[piece as usize]) {
            return false;
        }
        self.links.clear();
        self.collect_old_links(top, budget);
        self.voronoi.remove(&self.removed, budget);
        self.collect_new_links(top, budget);
        let improves = self.choose_links(top, budget);
        if improves {
            self.apply(top);
        }
        self.voronoi.restore();
        improves
    }

    /// Takes each piece's links, up to its shortest one to the rest of the tree.
    fn collect_old_links(&mut self, top: Vertex, budget: Cost) {
        let rooted = self.rooted;
        for &piece in &self.pieces {
            // The piece's links have been merged up its key path, together with some that start on that path.
            let holder =
                if self.pieces.len() == 1 { piece } else { rooted.top_of_key_path(self.graph, piece) };
            let heap = &mut self.links_of[holder as usize];
            while let Some(link) = self.heaps.peek(*heap).filter(|link| link.0 < budget) {
                let [near, far] = [link.1, link.2].map(|end| self.voronoi.labels[end as usize].base as usize);
                let within =
                    |&piece: &Vertex, base: usize| rooted.subtree(piece).contains(&rooted.position[base]);
                let leaves = !rooted.subtree(top).contains(&rooted.position[far]);
                if within(&piece, near) && (leaves || self.pieces.iter().any(|other| within(other, far))) {
                    self.links.push(link);
                }
                if leaves && !self.moved[far] {
                    break;
                }
                *heap = self.heaps.pop(*heap);
            }
        }
    }

    /// Adds the links through the regions that lost their bases.
    fn collect_new_links(&mut self, top: Vertex, budget: Cost) {
        let labels = &self.voronoi.labels;
        let mut links = std::mem::take(&mut self.links);
        for &(near, _) in &self.voronoi.orphans {
            let Some(piece) = self.piece_of(top, near) else { continue };
            for next in self.graph.neighbours(near) {
                let length = (labels[near as usize].distance + next.cost)
                    .saturating_add(labels[next.vertex as usize].distance);
                if length < budget && self.piece_of(top, next.vertex) != Some(piece) {
                    links.push((length, near, next.vertex));
                }
            }
        }
        self.links = links;
    }

    /// The piece that holds the base of `vertex`. The rest of the tree comes after the subtrees.
    fn piece_of(&self, top: Vertex, vertex: Vertex) -> Option<u32> {
        let base = self.voronoi.labels[vertex as usize].base;
        if base == NONE || self.moved[base as usize] {
            return None;
        }
        let position = self.rooted.position[base as usize];
        if !self.rooted.subtree(top).contains(&position) {
            return Some(self.pieces.len() as u32);
        }
        Some(self.pieces.partition_point(|&piece| self.rooted.subtree(piece).end <= position) as u32)
    }

    /// Keeps the links of a minimum spanning tree of the pieces. True if it costs less than `budget`.
    fn choose_links(&mut self, top: Vertex, budget: Cost) -> bool {
        let mut links = std::mem::take(&mut self.links);
        links.sort_unstable();
        let mut sets = DisjointSets::new(self.pieces.len() + 1);
        links.retain(|&(length, near, far)| {
            let ends = self.piece_of(top, near).zip(self.piece_of(top, far));
            length < budget && ends.is_some_and(|ends| sets.join(ends.into()))
        });
        self.links = links;
        self.links.len() == self.pieces.len()
            && self.links.iter().fold(0, |sum: Cost, link| sum.saturating_add(link.0)) < budget
    }

    fn apply(&mut self, top: Vertex) {
        self.removed.iter().for_each(|&vertex| self.kept[vertex as usize] = false);
        for end in self.links.iter().flat_map(|&(_, near, far)| [near, far]) {
            self.added.extend(self.voronoi.path(end));
            self.pinned[self.voronoi.labels[end as usize].base as usize] = true;
        }
        let mut range = self.rooted.subtree(top);
        while !range.is_empty() {
            let vertex = self.rooted.order[range.start as usize] as usize;
            range.start += if self.moved[vertex] { self.rooted.size[vertex] } else { 1 };
            self.moved[vertex] = true;
        }
    }
}
