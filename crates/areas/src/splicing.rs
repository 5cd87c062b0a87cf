//! Makes a real move of one that leaves cable unfed, or closes a cycle.
//! One false entry would otherwise spoil all that an area has gained.

use crate::forest::{Change, Forest};
use crate::map::{Map, NONE, Vertex};
use crate::moves;
use crate::subtours::distinct;
use rustc_hash::{FxHashMap, FxHashSet};
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The laid vertices whose parents would be idle after the move.
pub fn unfed(map: &Map, forest: &Forest, changes: &[Change]) -> Vec<Vertex> {
    Draft::new(map, forest, changes).unfed(changes)
}

/// It joins each loose tree to the rest by its shortest way. `None` if one has none.
pub fn spliced(map: &Map, forest: &Forest, changes: &[Change]) -> Option<Vec<Change>> {
    let mut draft = Draft::new(map, forest, changes);
    for top in draft.unfed(changes) {
        // An earlier way may have laid its parent, or pruned it.
        if draft.is_unfed(top) {
            draft.join(top)?;
        }
    }
    // Two areas may each wish to be fed by the other.
    while let Some(cycle) = moves::cycle(forest, &draft.parents) {
        draft.join(cycle.into_iter().max_by_key(|&at| map.cost(at, draft.parent(at)))?)?;
    }
    let change = |head| Change { head, old: forest.parent(head), new: draft.parent(head) };
    Some(
        distinct(draft.parents.keys().copied())
            .into_iter()
            .map(change)
            .filter(|it| it.old != it.new)
            .collect(),
    )
}

/// The forest, with some other parents.
struct Draft<'a> {
    map: &'a Map,
    forest: &'a Forest,
    parents: FxHashMap<Vertex, Vertex>,
}

impl<'a> Draft<'a> {
    fn new(map: &'a Map, forest: &'a Forest, changes: &[Change]) -> Self {
        Self { map, forest, parents: changes.iter().map(|change| (change.head, change.new)).collect() }
    }

    fn parent(&self, vertex: Vertex) -> Vertex {
        self.parents.get(&vertex).copied().unwrap_or(self.forest.parent(vertex))
    }

    fn children(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        let neighbours = self.map.neighbours(vertex).iter().map(|next| next.vertex);
        neighbours.filter(move |&next| self.parent(next) == vertex && next != vertex)
    }

    fn is_unfed(&self, vertex: Vertex) -> bool {
        self.parent(vertex) != NONE && self.parent(self.parent(vertex)) == NONE
    }

    fn unfed(&self, changes: &[Change]) -> Vec<Vertex> {
        let orphans = changes.iter().filter(|it| it.new == NONE).flat_map(|it| self.children(it.head));
        distinct(changes.iter().map(|it| it.head).filter(|&head| self.is_unfed(head)).chain(orphans))
    }

    fn join(&mut self, top: Vertex) -> Option<()> {
        let (mut loose, mut due) = (FxHashSet::from_iter([top]), vec![top]);
        while let Some(vertex) = due.pop() {
            due.extend(self.children(vertex).filter(|&it| !self.map.is_group(it) && loose.insert(it)));
        }
        let (mut parent, towards_loose) = self.nearest(&loose)?;
        let mut vertex = towards_loose[&parent];
        loop {
            let onward = towards_loose.get(&vertex).copied().unwrap_or(self.parent(vertex));
            self.parents.insert(vertex, parent);
            if vertex == top {
                break;
            }
            (parent, vertex) = (vertex, onward);
        }
        let is_bare = |own: &Self, at| {
            own.map.prize(at) == 0 && own.children(at).next().is_none() && loose.contains(&at)
        };
        while is_bare(self, vertex) {
            let above = self.parent(vertex);
            self.parents.insert(vertex, NONE);
            vertex = above;
        }
        Some(())
    }

    /// Dijkstra's search for a laid junction that is not loose. It gives that, and each vertex's next on the way back.
    fn nearest(&self, loose: &FxHashSet<Vertex>) -> Option<(Vertex, FxHashMap<Vertex, Vertex>)> {
        let onward = |vertex: Vertex, distance: Cost| {
            let streets = self.map.neighbours(vertex).iter();
            let streets =
                streets.filter(|next| !self.map.is_group(next.vertex) && !loose.contains(&next.vertex));
            streets.map(move |next| Reverse((distance + next.cost, next.vertex, vertex)))
        };
        let mut queue = BinaryHeap::from_iter(loose.iter().flat_map(|&vertex| onward(vertex, 0)));
        let mut reached = FxHashMap::default();
        while let Some(Reverse((distance, vertex, from))) = queue.pop() {
            if reached.contains_key(&vertex) {
                continue;
            }
            reached.insert(vertex, from);
            if self.parent(vertex) != NONE {
                return Some((vertex, reached));
            }
            queue.extend(onward(vertex, distance));
        }
        None
    }
}

#[test]
fn a_move_that_feeds_a_tree_from_its_own_branch_is_joined_by_the_shortest_way() {
    let file = "SECTION Graph\nNodes 6\nEdges 7\nE 1 2 9\nE 2 3 1\nE 3 4 1\nE 4 2 2\nE 3 5 2\nE 5 6 2\nE 4 6 7\nEND\n\
        SECTION Terminals\nTerminals 3\nRootP 1\nRootP 6\nT 2\nT 3\nT 4\nEND\nEOF\n";
    let map = Map::new(steiner::Instance::read(file.as_bytes()).unwrap().into());
    let mut forest = Forest::new(&map, vec![0, 0, 1, 2, NONE, 5]).unwrap();
    let circular = [Change { head: 1, old: 0, new: 3 }];
    assert!(!forest.improve(&map, &circular));
    assert!(forest.improve(&map, &spliced(&map, &forest, &circular).unwrap()));
    assert_eq!((forest.parents(), forest.cost()), (&[0, 2, 4, 2, 5, 5][..], 6));
}
