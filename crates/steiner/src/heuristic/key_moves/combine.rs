//! Makes many moves at once, though each was judged against the same tree.
//!
//! Uchoa and Werneck freeze the whole subtree below a move, which on a large tree blocks most of the others.
//! Here the best moves that touch no common vertex are all tried: their new paths and their old key paths
//! compete for a place in one spanning tree.

use super::rooted::Rooted;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Vertex};
use crate::heuristic::Tree;
use search::Cost;
use std::cmp::Reverse;

pub(super) struct Move {
    /// The cost of what it takes out.
    pub length: Cost,
    pub gain: Cost,
    pub removed: Vec<Vertex>,
    /// The tops of the subtrees that it cuts off, and the vertex that they hung from.
    pub pieces: Vec<Vertex>,
    pub anchor: Vertex,
    /// Each has its length, and runs from one vertex of the tree to another.
    pub paths: Vec<(Cost, Vec<Vertex>)>,
}

impl Move {
    /// The vertices that lose the edge to their parent.
    fn cut(&self) -> impl Iterator<Item = usize> {
        self.removed.iter().chain(&self.pieces).map(|&vertex| vertex as usize)
    }

    fn landings(&self) -> impl Iterator<Item = usize> {
        self.paths.iter().flat_map(|(_, path)| ends(path)).map(|vertex| vertex as usize)
    }
}

fn ends(path: &[Vertex]) -> [Vertex; 2] {
    [path[0], path[path.len() - 1]]
}

/// A tree that gains at least as much over `cost` as the best move does.
pub(super) fn combine(graph: &Graph, rooted: &Rooted, cost: Cost, mut moves: Vec<Move>) -> Option<Tree> {
    moves.sort_unstable_by_key(|one| Reverse(one.gain));
    let target = cost - moves.first()?.gain;
    keep_apart(graph, &mut moves);
    loop {
        let better = Tree::spanning(graph, &vertices_after(graph, rooted, &moves))?;
        if better.cost <= target || moves.len() == 1 {
            return Some(better);
        }
        moves.truncate(moves.len().div_ceil(4));
    }
}

/// Drops each move that takes out what an earlier one needs, or needs what an earlier one takes out.
fn keep_apart(graph: &Graph, moves: &mut Vec<Move>) {
    let [mut cut, mut removed, mut pinned] = std::array::from_fn(|_| vec![false; graph.vertex_count()]);
    moves.retain(|one| {
        let clashes = one.cut().any(|vertex| cut[vertex])
            || one.removed.iter().any(|&vertex| pinned[vertex as usize])
            || one.landings().any(|vertex| removed[vertex]);
        if !clashes {
            one.cut().for_each(|vertex| cut[vertex] = true);
            one.removed.iter().for_each(|&vertex| removed[vertex as usize] = true);
            one.landings().for_each(|vertex| pinned[vertex] = true);
        }
        !clashes
    });
}

enum Join<'a> {
    New(&'a [Vertex]),
    Old(&'a Move),
}

/// Cuts the tree at every move, and joins it again by Kruskal's algorithm.
fn vertices_after(graph: &Graph, rooted: &Rooted, moves: &[Move]) -> Vec<bool> {
    let [mut inside, mut cut] = std::array::from_fn(|_| vec![false; graph.vertex_count()]);
    moves.iter().flat_map(Move::cut).for_each(|vertex| cut[vertex] = true);
    let mut sets = DisjointSets::new(graph.vertex_count());
    for &vertex in &rooted.order[1..] {
        if !cut[vertex as usize] {
            sets.join([rooted.parent[vertex as usize], vertex]);
        }
    }
    let mut mark = |vertices: &[Vertex], is_inside| {
        vertices.iter().for_each(|&vertex| inside[vertex as usize] = is_inside);
    };
    mark(&rooted.order, true);
    moves.iter().for_each(|one| mark(&one.removed, false));
    let new = moves.iter().flat_map(|one| &one.paths).map(|(length, path)| (*length, Join::New(path)));
    let mut joins: Vec<_> = new.chain(moves.iter().map(|one| (one.length, Join::Old(one)))).collect();
    joins.sort_unstable_by_key(|&(length, _)| length);
    for (_, join) in joins {
        match join {
            Join::New(path) if sets.join(ends(path)) => mark(path, true),
            Join::Old(one)
                if one.pieces.iter().filter(|&&piece| sets.join([one.anchor, piece])).count() > 0 =>
            {
                mark(&one.removed, true);
            }
            _ => {}
        }
    }
    inside
}
