//! Which area each vertex is in: a laid one in its exchange's, and an idle one in that of the nearest that is laid.

use crate::forest::{self, Change, Forest};
use crate::map::{Map, NONE, Vertex};
use crate::voronoi::Voronoi;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// It has the number of the first of its exchanges.
pub type Area = u32;

pub trait Borders: Sync {
    fn area(&self, vertex: Vertex) -> Area;
}

impl Borders for Watershed {
    fn area(&self, vertex: Vertex) -> Area {
        self.area(vertex)
    }
}

pub struct Watershed {
    /// The number of each vertex's exchange.
    homes: Vec<u32>,
    /// Of the laid vertices.
    voronoi: Voronoi,
    /// Of each exchange.
    areas: Vec<Area>,
}

impl Watershed {
    pub fn new(map: &Map, forest: &Forest, areas: Vec<Area>) -> Self {
        let laid: Vec<_> = map.vertices().into_par_iter().map(|_| AtomicU32::new(0)).collect();
        map.exchanges().par_iter().enumerate().with_max_len(1).for_each(|(home, &exchange)| {
            let tree = forest::tree(map, forest.parents(), exchange);
            tree.into_iter().for_each(|(vertex, _)| laid[vertex as usize].store(home as u32, Relaxed));
        });
        let voronoi = Voronoi::new(map, |vertex| forest.is_laid(vertex));
        let home = |vertex| laid.get(voronoi.anchor(vertex) as usize).map_or(0, |home| home.load(Relaxed));
        Self { homes: map.vertices().into_par_iter().map(home).collect(), voronoi, areas }
    }

    pub fn area(&self, vertex: Vertex) -> Area {
        self.areas[self.homes[vertex as usize] as usize]
    }

    /// The number of its exchange.
    pub fn home(&self, vertex: Vertex) -> u32 {
        self.homes[vertex as usize]
    }

    /// An idle vertex's next on its shortest way to a laid one.
    pub fn towards_plan(&self, map: &Map, vertex: Vertex) -> Vertex {
        self.voronoi.towards_anchor(map, vertex)
    }

    pub fn areas_of_exchanges(&self) -> &[Area] {
        &self.areas
    }

    pub fn merge(&mut self, pairs: &[[Area; 2]]) {
        pairs.iter().for_each(|&pair| _ = forest::join(&mut self.areas, pair));
        (0..self.areas.len())
            .for_each(|home| self.areas[home] = forest::leader(&mut self.areas, home as u32));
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
        let home = |vertex: Vertex| self.homes[vertex as usize];
        let crosses = changes.iter().any(|it| it.new != NONE && home(it.new) != home(it.head));
        for change in changes {
            if change.old == NONE || change.new == NONE {
                shaken.push(change.head);
            }
            if crosses && change.new != NONE {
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
        let loose = self.voronoi.loosen(map, shaken);
        let (laid, mut idle): (Vec<_>, Vec<_>) =
            loose.into_iter().partition(|&vertex| forest.is_laid(vertex));
        for vertex in laid {
            self.voronoi.add_source(vertex);
            idle.extend(
                map.neighbours(vertex).iter().map(|next| next.vertex).filter(|&it| !forest.is_laid(it)),
            );
        }
        self.voronoi.spread(map, idle, &mut |vertex, anchor| {
            let home = self.homes[anchor as usize];
            moved.extend(
                (std::mem::replace(&mut self.homes[vertex as usize], home) != home).then_some(vertex),
            );
        });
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
}
