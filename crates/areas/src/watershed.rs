//! Which area each vertex is in: a laid one in its exchange's, and an idle one in that of the nearest that is laid.

use crate::forest::{Change, Forest};
use crate::map::{Map, NONE, Vertex};
use rustc_hash::FxHashMap;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// It has the number of the first of its exchanges.
pub type Area = u32;

/// The distance to the nearest laid vertex, and that vertex. The pair's order leaves no ties.
type Anchor = (Cost, Vertex);

const ADRIFT: Anchor = (Cost::MAX, NONE);

pub struct Watershed {
    /// The number of each vertex's exchange.
    homes: Vec<u32>,
    anchors: Vec<Anchor>,
    /// Of each exchange.
    areas: Vec<Area>,
}

impl Watershed {
    pub fn new(map: &Map, forest: &Forest, areas: Vec<Area>) -> Self {
        let count = map.vertices().len();
        let mut own = Self { homes: vec![0; count], anchors: vec![ADRIFT; count], areas };
        (0..).zip(map.exchanges()).for_each(|(home, &root)| own.homes[root as usize] = home);
        for vertex in forest.top_down(map) {
            own.homes[vertex as usize] = own.homes[forest.parent(vertex) as usize];
            own.anchors[vertex as usize] = (0, vertex);
        }
        own.spread(map, map.vertices().filter(|&vertex| !forest.is_laid(vertex)), &mut |_| ());
        own
    }

    pub fn area(&self, vertex: Vertex) -> Area {
        self.areas[self.homes[vertex as usize] as usize]
    }

    pub fn areas_of_exchanges(&self) -> &[Area] {
        &self.areas
    }

    pub fn regroup(&mut self, areas: Vec<Area>) {
        self.areas = areas;
    }

    pub fn merge(&mut self, areas: [Area; 2]) {
        let (kept, gone) = (areas[0].min(areas[1]), areas[0].max(areas[1]));
        self.areas.iter_mut().filter(|area| **area == gone).for_each(|area| *area = kept);
    }

    /// Each area's vertices, in order.
    pub fn members(&self) -> Vec<Vec<Vertex>> {
        let mut members = vec![Vec::new(); self.areas.len()];
        (0..self.homes.len() as Vertex).for_each(|vertex| members[self.area(vertex) as usize].push(vertex));
        members.retain(|own| !own.is_empty());
        members
    }

    pub fn is_on_border(&self, map: &Map, vertex: Vertex) -> bool {
        map.neighbours(vertex).iter().any(|next| self.area(next.vertex) != self.area(vertex))
    }

    /// Follows changes that the forest has made. Returns the vertices that now have another exchange.
    pub fn follow(&mut self, map: &Map, forest: &Forest, changes: &[Change]) -> Vec<Vertex> {
        let (mut tops, mut moved, mut shaken) = (FxHashMap::default(), Vec::new(), Vec::new());
        for change in changes {
            if change.old == NONE || change.new == NONE {
                shaken.push(change.head);
            }
            if change.new != NONE {
                let (home, mut due) = (self.home_of_top(forest, change.head, &mut tops), vec![change.head]);
                while let Some(vertex) = due.pop() {
                    if std::mem::replace(&mut self.homes[vertex as usize], home) != home {
                        moved.push(vertex);
                        due.extend(forest.children(map, vertex));
                    }
                }
            }
        }
        // All that hangs on these is anchored afresh.
        shaken.extend(&moved);
        let mut loose = Vec::new();
        while let Some(vertex) = shaken.pop() {
            let anchor = std::mem::replace(&mut self.anchors[vertex as usize], ADRIFT).1;
            loose.push(vertex);
            let neighbours = map.neighbours(vertex).iter().map(|next| next.vertex);
            shaken
                .extend(neighbours.filter(|&next| anchor != NONE && self.anchors[next as usize].1 == anchor));
        }
        let (laid, mut idle): (Vec<_>, Vec<_>) =
            loose.into_iter().partition(|&vertex| forest.is_laid(vertex));
        for vertex in laid {
            self.anchors[vertex as usize] = (0, vertex);
            idle.extend(
                map.neighbours(vertex).iter().map(|next| next.vertex).filter(|&it| !forest.is_laid(it)),
            );
        }
        self.spread(map, idle.into_iter(), &mut |vertex| moved.push(vertex));
        moved
    }

    fn home_of_top(&self, forest: &Forest, mut vertex: Vertex, known: &mut FxHashMap<Vertex, u32>) -> u32 {
        let mut way = Vec::new();
        while !forest.is_exchange(vertex) && !known.contains_key(&vertex) {
            way.push(vertex);
            vertex = forest.parent(vertex);
        }
        let home = known.get(&vertex).copied().unwrap_or(self.homes[vertex as usize]);
        known.extend(way.into_iter().map(|vertex| (vertex, home)));
        home
    }

    /// Dijkstra's search into these idle vertices, and on from them.
    fn spread(&mut self, map: &Map, idle: impl Iterator<Item = Vertex>, moved: &mut dyn FnMut(Vertex)) {
        let along = |(distance, anchor): Anchor, cost: Cost| match anchor {
            NONE => ADRIFT,
            _ => (distance.saturating_add(cost + 1), anchor),
        };
        let nearest = |vertex: Vertex| {
            let feeders = map.neighbours(vertex).iter().filter(|next| !map.is_group(next.vertex));
            let best = feeders.map(|next| along(self.anchors[next.vertex as usize], next.cost)).min()?;
            (best < self.anchors[vertex as usize]).then_some(Reverse((best, vertex)))
        };
        let mut queue = BinaryHeap::from_iter(idle.filter_map(nearest));
        while let Some(Reverse((anchor, vertex))) = queue.pop() {
            if anchor >= self.anchors[vertex as usize] {
                continue;
            }
            self.anchors[vertex as usize] = anchor;
            let home = self.homes[anchor.1 as usize];
            if std::mem::replace(&mut self.homes[vertex as usize], home) != home {
                moved(vertex);
            }
            for next in map.neighbours(vertex).iter().filter(|_| !map.is_group(vertex)) {
                if along(anchor, next.cost) < self.anchors[next.vertex as usize] {
                    queue.push(Reverse((along(anchor, next.cost), next.vertex)));
                }
            }
        }
    }
}
