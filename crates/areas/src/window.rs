//! Cuts a subproblem out of the map, and reads its solution back.

use crate::forest::{Change, Forest};
use crate::map::{MUST, Map, NONE, Vertex};
use crate::subproblem::{ROOT, Site, Subproblem};
use crate::subtours::{Pool, distinct, holds};
use crate::tuning::{IDLE_STREETS_PER_HOP, OVERLAP_HOPS, Reach, WINDOW_VERTICES};
use crate::watershed::{Area, Borders};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use search::Cost;
use std::collections::VecDeque;

/// What windows are cut from.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub map: &'a Map,
    pub forest: &'a Forest,
    /// With these, a window lies in one area, pays the prices and takes the outside for its root.
    /// Without, it is a part of the true problem.
    pub relaxed: Option<(Area, &'a dyn Borders, &'a Pool)>,
}

/// What a subproblem's vertices are on the map. Each list leaves out the root.
pub struct Window {
    vertices: Vec<Vertex>,
    /// The vertex that each would be fed from, if its parent were the root.
    feeders: Vec<Vertex>,
    /// Their parents in the incumbent, on the map and in the subproblem.
    old: Vec<Vertex>,
    pub start: Vec<Vertex>,
}

impl Window {
    /// Each vertex and its parent on the map, for these parents in the subproblem.
    pub fn wishes<'a>(&'a self, parents: &'a [Vertex]) -> impl Iterator<Item = [Vertex; 2]> {
        (0..self.vertices.len()).zip(parents).map(|(place, &parent)| {
            let new =
                if parent == ROOT { self.feeders.get(place) } else { self.vertices.get(parent as usize - 1) };
            [self.vertices[place], new.map_or(NONE, |&new| new)]
        })
    }

    /// Their parents in the subproblem, for a whole area and the incumbent of today.
    pub fn restart(&self, forest: &Forest) -> Vec<Vertex> {
        let number = |((&vertex, &old), &start): ((&Vertex, &Vertex), &Vertex)| match forest.parent(vertex) {
            parent if parent == old => start,
            NONE => NONE,
            parent => self.vertices.binary_search(&parent).map_or(ROOT, |place| place as Vertex + 1),
        };
        self.vertices.iter().zip(&self.old).zip(&self.start).map(number).collect()
    }

    /// From the plan that it was cut from, to the one with these parents.
    pub fn changes(&self, parents: &[Vertex]) -> Vec<Change> {
        let changes =
            self.wishes(parents).zip(&self.old).map(|([head, new], &old)| Change { head, old, new });
        changes.filter(|it| it.old != it.new).collect()
    }
}

impl Scene<'_> {
    fn has(&self, vertex: Vertex) -> bool {
        self.relaxed.is_none_or(|(area, borders, _)| borders.area(vertex) == area)
    }

    fn neighbours(&self, vertex: Vertex) -> impl Iterator<Item = Vertex> {
        self.map.neighbours(vertex).iter().map(|next| next.vertex).filter(|&next| self.has(next))
    }

    pub fn whole(&self, members: &[Vertex]) -> (Subproblem, Window) {
        self.cut_out(members.to_vec(), &|_| true)
    }

    /// Only what is within so many streets of the seeds may be laid, or change its drop. The ways from there to the
    /// exchanges may be cut too, or fed from their other end.
    /// So may the nearest of the idle land beyond, of up to `hinterland` vertices. If it `may_part`, places that lie apart get windows of their own.
    pub fn around(
        &self,
        seeds: &[Vertex],
        Reach { hops, hinterland }: Reach,
        may_part: bool,
    ) -> Vec<(Subproblem, Window)> {
        let parts = if may_part { self.parts(self.near(seeds, hops)) } else { vec![self.near(seeds, hops)] };
        let share = hinterland / parts.len().max(1);
        let window = |mut free| {
            self.add_hinterland(&mut free, share);
            self.with_ways_in(&free)
        };
        parts.into_par_iter().map(window).collect()
    }

    /// Small components share a part, and a large one is cut into parts that overlap.
    fn parts(&self, mut rest: FxHashSet<Vertex>) -> Vec<FxHashSet<Vertex>> {
        let (mut parts, mut part, mut next) = (Vec::new(), Vec::new(), 0);
        for start in distinct(rest.iter().copied()) {
            part.extend(rest.take(&start));
            while next < part.len() && part.len() < WINDOW_VERTICES[1] {
                part.extend(self.neighbours(part[next]).filter(|other| rest.remove(other)));
                next += 1;
            }
            if part.len() >= WINDOW_VERTICES[0] {
                parts.push(std::mem::take(&mut part));
                next = 0;
            }
        }
        parts.extend((!part.is_empty()).then_some(part));
        let is_cut = parts.iter().any(|part| part.len() >= WINDOW_VERTICES[1]);
        let free =
            |part: Vec<_>| if is_cut { self.near(&part, OVERLAP_HOPS) } else { part.into_iter().collect() };
        parts.into_iter().map(free).collect()
    }

    fn add_hinterland(&self, free: &mut FxHashSet<Vertex>, count: usize) {
        let is_idle = |vertex: &Vertex| !self.forest.is_laid(*vertex);
        let rim = free.iter().copied().filter(|it| count > 0 && is_idle(it) && !self.map.is_group(*it));
        let (mut due, most) = (VecDeque::from(distinct(rim)), free.len() + count);
        while let Some(vertex) = due.pop_front().filter(|_| free.len() < most) {
            for next in self.neighbours(vertex).filter(|it| is_idle(it) || self.map.is_group(*it)) {
                due.extend((free.insert(next) && !self.map.is_group(next)).then_some(next));
            }
        }
    }

    fn with_ways_in(&self, free: &FxHashSet<Vertex>) -> (Subproblem, Window) {
        let mut kept = free.clone();
        for mut vertex in free.iter().flat_map(|&vertex| self.neighbours(vertex)) {
            while self.forest.is_laid(vertex) && !self.map.is_group(vertex) && kept.insert(vertex) {
                vertex = self.forest.parent(vertex);
            }
        }
        self.cut_out(distinct(kept.into_iter()), &|vertex| free.contains(&vertex))
    }

    fn near(&self, seeds: &[Vertex], hops: usize) -> FxHashSet<Vertex> {
        let is_group = |vertex: &Vertex| self.map.is_group(*vertex);
        let (groups, junctions): (Vec<_>, Vec<_>) =
            seeds.iter().filter(|&&seed| self.has(seed)).partition(|&it| is_group(it));
        let mut free = FxHashSet::from_iter(groups.iter().copied());
        let mut rings = vec![Vec::new(); hops * IDLE_STREETS_PER_HOP + 1];
        rings[0].extend(junctions.into_iter().chain(groups.iter().flat_map(|&group| self.neighbours(group))));
        for distance in 0..rings.len() {
            for vertex in std::mem::take(&mut rings[distance]) {
                if !free.insert(vertex) {
                    continue;
                }
                for next in self.neighbours(vertex) {
                    let is_laid = self.forest.is_laid(vertex) && self.forest.is_laid(next);
                    let length = if is_laid { IDLE_STREETS_PER_HOP } else { 1 };
                    if is_group(&next) {
                        free.insert(next);
                    } else if let Some(ring) = rings.get_mut(distance + length) {
                        ring.push(next);
                    }
                }
            }
        }
        free
    }

    fn cut_out(&self, mut vertices: Vec<Vertex>, is_free: &dyn Fn(Vertex) -> bool) -> (Subproblem, Window) {
        let Self { map, forest, relaxed } = *self;
        vertices.retain(|&vertex| !forest.is_exchange(vertex));
        let numbers: FxHashMap<Vertex, Vertex> = vertices.iter().copied().zip(1..).collect();
        let (mut subproblem, mut feeders, mut start) = (Subproblem::default(), Vec::new(), Vec::new());
        let free = Vec::from_iter(vertices.iter().map(|&vertex| is_free(vertex)));
        for (number, &vertex) in (1..).zip(&vertices) {
            let (parent, is_free) = (forest.parent(vertex), free[number as usize - 1]);
            let subtours = Vec::from_iter(relaxed.into_iter().flat_map(|(.., pool)| pool.priced_at(vertex)));
            let mut feed: Option<(Cost, bool, Vertex)> = None;
            for next in map.neighbours(vertex).iter().filter(|next| is_free || next.vertex == parent) {
                let charges = subtours.iter().filter(|subtour| holds(subtour, next.vertex));
                let cost = next.cost + charges.map(|subtour| subtour.price).sum::<Cost>();
                if let Some(&other) = numbers.get(&next.vertex) {
                    let ends = [number.min(other), number.max(other)];
                    let is_new = other > number || other < number && !free[other as usize - 1];
                    subproblem.edges.extend(is_new.then_some((ends, cost)));
                } else if forest.is_exchange(next.vertex)
                    || !self.has(next.vertex) && !map.is_group(next.vertex)
                {
                    feed = feed.into_iter().chain([(cost, next.vertex != parent, next.vertex)]).min();
                }
            }
            subproblem.edges.extend(feed.map(|(cost, ..)| ([ROOT, number], cost)));
            feeders.push(feed.map_or(NONE, |(.., feeder)| feeder));
            start.push(if parent == NONE { NONE } else { numbers.get(&parent).map_or(ROOT, |&it| it) });

            let bonuses =
                subtours.iter().filter(|subtour| subtour.sink != vertex).map(|subtour| subtour.price);
            let is_held = !is_free && forest.children(map, vertex).any(|child| !numbers.contains_key(&child));
            let prize = if is_held { MUST } else { bonuses.fold(map.prize(vertex), Cost::saturating_add) };
            subproblem.vertices.push(Site::new(prize, map.is_group(vertex)));
        }
        subproblem.edges.sort_unstable();
        subproblem.edges.dedup_by_key(|&mut (ends, _)| ends);
        let old = vertices.iter().map(|&vertex| forest.parent(vertex)).collect();
        (subproblem, Window { vertices, feeders, old, start })
    }
}
