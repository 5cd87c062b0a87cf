//! Key-path exchange and key-vertex elimination in one bottom-up pass (Uchoa and Werneck 2012).
//!
//! A vertex is crucial if it is a terminal or a fork, and a key path joins two crucial vertices. A move takes
//! out one key path, or a fork with all of its key paths, and joins the pieces again by shortest paths.
//! Those are found among the edges that cross between the Voronoi regions of the tree's vertices.

mod combine;
mod rooted;

use super::Tree;
use super::mergeable_heap::{EMPTY, Heap, Heaps};
use super::voronoi::{NONE, Voronoi};
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Vertex};
use crate::tuning::{ITEMS_PER_TASK, KEY_VERTEX_MOST_PIECES};
use combine::{Move, combine};
use rooted::Rooted;
use search::Cost;

/// The tree after all the improving moves that one pass could combine, if there were any.
pub fn improve(graph: &Graph, tree: &Tree, stop: &dyn Fn() -> bool) -> Option<Tree> {
    let rooted = Rooted::new(graph, tree);
    let mut pass = Pass::new(graph, &rooted);
    let crucial = rooted.order[1..].iter().rev().filter(|&&vertex| rooted.is_crucial(graph, vertex));
    for (_, &vertex) in crucial.enumerate().take_while(|(turn, _)| turn % ITEMS_PER_TASK > 0 || !stop()) {
        pass.visit(vertex);
    }
    combine(graph, &rooted, tree.cost, pass.moves)
}

/// The path between two bases through the edge from `near` to `far`. The shortest sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Link {
    length: Cost,
    near: Vertex,
    far: Vertex,
}

const NO_LINK: Link = Link { length: Cost::MAX, near: NONE, far: NONE };

struct Pass<'a> {
    graph: &'a Graph,
    rooted: &'a Rooted,
    voronoi: Voronoi<'a>,
    heaps: Heaps<Link>,
    /// The links out of each vertex's region, and once it is visited, out of its whole subtree.
    links_of: Vec<Heap>,
    moves: Vec<Move>,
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
        let mut shortest = vec![NO_LINK; vertices];
        let mut others = Vec::new();
        for &base in &rooted.order {
            for near in voronoi.region(base) {
                let reached = voronoi.labels[near as usize].distance;
                // Nothing is joined by way of a leaf.
                for next in graph.neighbours(near).iter().filter(|next| !graph.is_leaf(next.vertex)) {
                    let far = voronoi.labels[next.vertex as usize];
                    let (length, known) =
                        (reached + next.cost + far.distance, &mut shortest[far.base as usize]);
                    if length < known.length && far.base != base {
                        others.extend((known.near == NONE).then_some(far.base));
                        *known = Link { length, near, far: next.vertex };
                    }
                }
            }
            for other in others.drain(..) {
                let link = std::mem::replace(&mut shortest[other as usize], NO_LINK);
                links_of[base as usize] = heaps.push(links_of[base as usize], link);
            }
        }
        let (moves, removed, pieces, links) = Default::default();
        Self { graph, rooted, voronoi, heaps, links_of, moves, removed, pieces, links }
    }

    /// Tries both moves at a crucial vertex. Those below it have been visited.
    fn visit(&mut self, vertex: Vertex) {
        let rooted = self.rooted;
        let top = rooted.top_of_key_path(self.graph, vertex);
        let start = rooted.position[top as usize] as usize;
        let inner = &rooted.order[start..rooted.position[vertex as usize] as usize];
        let length = rooted.depth[vertex as usize] - rooted.depth[rooted.parent[top as usize] as usize];
        if !self.graph.is_terminal(vertex) {
            self.eliminate(vertex, top, inner, length);
        }
        for child in rooted.children(vertex) {
            self.merge_links(vertex, child);
        }
        self.removed.clear();
        self.removed.extend(inner);
        self.pieces.clear();
        self.pieces.push(vertex);
        self.reconnect(top, length);
        for &above in inner.iter().rev() {
            self.merge_links(above, rooted.order[rooted.position[above as usize] as usize + 1]);
        }
    }

    /// Tries to do without the fork `vertex`, whose key path upwards has these `inner` vertices and `length`.
    fn eliminate(&mut self, vertex: Vertex, top: Vertex, inner: &[Vertex], mut length: Cost) {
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
        self.reconnect(top, length);
    }

    fn merge_links(&mut self, into: Vertex, from: Vertex) {
        let from = std::mem::replace(&mut self.links_of[from as usize], EMPTY);
        self.links_of[into as usize] = self.heaps.merge(self.links_of[into as usize], from);
    }

    /// Records the move, which lies in the subtree of `top`, if the pieces can be joined for less than `budget`.
    fn reconnect(&mut self, top: Vertex, budget: Cost) {
        if self.pieces.len() > KEY_VERTEX_MOST_PIECES {
            return;
        }
        self.links.clear();
        self.collect_old_links(top, budget);
        // A link crosses between two regions at its middle.
        self.voronoi.remove(&self.removed, budget.div_ceil(2));
        self.collect_new_links(top, budget);
        if self.choose_links(top, budget) {
            self.record(top, budget);
        }
        self.voronoi.restore();
    }

    /// Takes each piece's links, up to its shortest one to the rest of the tree.
    fn collect_old_links(&mut self, top: Vertex, budget: Cost) {
        let rooted = self.rooted;
        for &piece in &self.pieces {
            // The piece's links have been merged up its key path, together with some that start on that path.
            let holder =
                if self.pieces.len() == 1 { piece } else { rooted.top_of_key_path(self.graph, piece) };
            let heap = &mut self.links_of[holder as usize];
            while let Some(link) = self.heaps.peek(*heap).filter(|link| link.length < budget) {
                let [near, far] =
                    [link.near, link.far].map(|end| self.voronoi.labels[end as usize].base as usize);
                let within =
                    |&piece: &Vertex, base: usize| rooted.subtree(piece).contains(&rooted.position[base]);
                let leaves = !rooted.subtree(top).contains(&rooted.position[far]);
                if within(&piece, near) && (leaves || self.pieces.iter().any(|other| within(other, far))) {
                    self.links.push(link);
                }
                if leaves {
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
                    links.push(Link { length, near, far: next.vertex });
                }
            }
        }
        self.links = links;
    }

    /// The piece that holds the base of `vertex`. The rest of the tree comes after the subtrees.
    fn piece_of(&self, top: Vertex, vertex: Vertex) -> Option<u32> {
        let base = self.voronoi.labels[vertex as usize].base;
        if base == NONE {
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
        links.retain(|&Link { length, near, far }| {
            let ends = self.piece_of(top, near).zip(self.piece_of(top, far));
            length < budget && ends.is_some_and(|ends| sets.join(ends.into()))
        });
        self.links = links;
        self.links.len() == self.pieces.len()
            && self.links.iter().fold(0, |sum: Cost, link| sum.saturating_add(link.length)) < budget
    }

    fn record(&mut self, top: Vertex, length: Cost) {
        let path = |&Link { length, near, far }: &Link| {
            let mut path: Vec<_> = self.voronoi.path(near).collect();
            path.reverse();
            path.extend(self.voronoi.path(far));
            (length, path)
        };
        self.moves.push(Move {
            length,
            gain: length - self.links.iter().map(|link| link.length).sum::<Cost>(),
            removed: self.removed.clone(),
            pieces: self.pieces.clone(),
            anchor: self.rooted.parent[top as usize],
            paths: self.links.iter().map(path).collect(),
        });
    }
}
