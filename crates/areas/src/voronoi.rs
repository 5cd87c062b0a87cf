//! For each vertex, the nearest of some sources, its *anchor*. No way passes through a group.

use crate::map::{Map, NONE, Vertex};
use rayon::prelude::*;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A rounded distance above an anchor. That order leaves no ties, so the threads' luck changes nothing.
type Label = u64;
type Queue = BinaryHeap<Reverse<(Label, Vertex)>>;

const ADRIFT: Label = Label::MAX;
/// A median edge is about two to this power long.
const PRECISION: u32 = 8;
/// A queue for so many vertices stays in the cache.
const VERTICES_PER_QUEUE: usize = 1 << 14;

pub struct Voronoi {
    labels: Vec<AtomicU64>,
    shift: u32,
}

impl Voronoi {
    pub fn new(map: &Map, is_source: impl Fn(Vertex) -> bool + Sync) -> Self {
        let label = |vertex| AtomicU64::new(if is_source(vertex) { Label::from(vertex) } else { ADRIFT });
        let shift = map.median_cost().ilog2().saturating_sub(PRECISION);
        let own = Self { labels: map.vertices().into_par_iter().map(label).collect(), shift };
        let queue = |first: Vertex| {
            let idle = (first..map.vertices().end).take(VERTICES_PER_QUEUE).filter(|&it| !is_source(it));
            let mut queue = own.queue(map, idle, &is_source);
            queue.retain(|&Reverse((_, vertex))| !map.is_group(vertex));
            queue
        };
        let mut queues: Vec<_> =
            map.vertices().into_par_iter().step_by(VERTICES_PER_QUEUE).map(queue).collect();
        // The searches advance in step, so that none runs far into what is another's.
        let mut reach: Label = 1 << (32 + PRECISION);
        while !queues.is_empty() {
            queues
                .par_iter_mut()
                .with_max_len(1)
                .for_each(|queue| own.search(map, queue, reach, &mut |_, _| ()));
            queues.retain(|queue| !queue.is_empty());
            reach = reach.saturating_add(reach / 2);
        }
        own
    }

    /// [`NONE`] if no source reaches it.
    pub fn anchor(&self, vertex: Vertex) -> Vertex {
        self.label(vertex) as Vertex
    }

    /// Of the way along this edge between the anchors of its ends, in units of its own.
    pub fn length_across(&self, ends: [Vertex; 2], cost: Cost) -> u64 {
        (self.label(ends[0]) >> 32) + (self.label(ends[1]) >> 32) + (cost >> self.shift)
    }

    /// The next vertex on the way to its anchor, or else [`NONE`].
    pub fn towards_anchor(&self, map: &Map, vertex: Vertex) -> Vertex {
        let (own, mut feeders) = (self.label(vertex), map.neighbours(vertex).iter());
        let nearer =
            feeders.find(|it| !map.is_group(it.vertex) && self.along(self.label(it.vertex), it.cost) == own);
        nearer.filter(|_| own != ADRIFT).map_or(NONE, |it| it.vertex)
    }

    /// Sets these vertices adrift, and all that hang on their anchors. Returns all of them.
    pub fn loosen(&mut self, map: &Map, mut shaken: Vec<Vertex>) -> Vec<Vertex> {
        let mut loose = Vec::new();
        while let Some(vertex) = shaken.pop() {
            let anchor = self.labels[vertex as usize].swap(ADRIFT, Relaxed) as Vertex;
            loose.push(vertex);
            let neighbours = map.neighbours(vertex).iter().map(|next| next.vertex);
            shaken.extend(neighbours.filter(|&next| anchor != NONE && self.anchor(next) == anchor));
        }
        loose
    }

    pub fn add_source(&mut self, vertex: Vertex) {
        self.labels[vertex as usize].store(vertex.into(), Relaxed);
    }

    /// Dijkstra's search into these vertices, and on from them. It tells of each new anchor, after its vertex.
    pub fn spread(&mut self, map: &Map, idle: Vec<Vertex>, anchored: &mut dyn FnMut(Vertex, Vertex)) {
        self.search(map, &mut self.queue(map, idle.into_iter(), &|_| true), ADRIFT, anchored);
    }

    fn queue(&self, map: &Map, idle: impl Iterator<Item = Vertex>, feeds: &impl Fn(Vertex) -> bool) -> Queue {
        let nearest = |vertex: Vertex| {
            let feeders =
                map.neighbours(vertex).iter().filter(|it| !map.is_group(it.vertex) && feeds(it.vertex));
            let best = feeders.map(|it| self.along(self.label(it.vertex), it.cost)).min()?;
            self.lower(vertex, best).then_some(Reverse((best, vertex)))
        };
        idle.filter_map(nearest).collect()
    }

    fn search(&self, map: &Map, queue: &mut Queue, reach: Label, anchored: &mut dyn FnMut(Vertex, Vertex)) {
        while let Some(&Reverse((label, vertex))) = queue.peek().filter(|next| next.0.0 <= reach) {
            queue.pop();
            if label != self.label(vertex) {
                continue;
            }
            anchored(vertex, label as Vertex);
            for next in map.neighbours(vertex).iter().filter(|_| !map.is_group(vertex)) {
                let further = self.along(label, next.cost);
                queue.extend(self.lower(next.vertex, further).then_some(Reverse((further, next.vertex))));
            }
        }
    }

    fn label(&self, vertex: Vertex) -> Label {
        self.labels[vertex as usize].load(Relaxed)
    }

    fn lower(&self, vertex: Vertex, label: Label) -> bool {
        label < self.label(vertex) && label < self.labels[vertex as usize].fetch_min(label, Relaxed)
    }

    fn along(&self, label: Label, cost: Cost) -> Label {
        let distance = ((label >> 32) + (cost >> self.shift) + 1).min(u32::MAX.into());
        distance << 32 | label & Label::from(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use std::fmt::Write;

    /// A grid that needs several queues, with free streets and ties.
    fn grid(random: &mut impl Rng) -> Map {
        let (side, mut edges) = (190, String::new());
        for (at, step) in (1..=side * side - side).flat_map(|at| [(at, 1), (at, side)]) {
            _ = writeln!(edges, "E {at} {} {}", at + step, random.random_range(0..4) * 1000);
        }
        let (nodes, count) = (side * side, edges.lines().count());
        let file = format!(
            "SECTION Graph\nNodes {nodes}\nEdges {count}\n{edges}END\nSECTION Terminals\nTerminals 1\nT 1\nEND\nEOF\n"
        );
        Map::new(steiner::Instance::read(file.as_bytes()).unwrap().into())
    }

    #[test]
    fn all_threads_at_once_find_what_one_search_does_source_by_source() {
        let random = &mut rand_pcg::Pcg64Mcg::seed_from_u64(3);
        let map = grid(random);
        for share in [0.0002, 0.2] {
            let is_source = Vec::from_iter(map.vertices().map(|_| random.random_bool(share)));
            let (at_once, mut in_turn) =
                (Voronoi::new(&map, |it| is_source[it as usize]), Voronoi::new(&map, |_| false));
            for source in map.vertices().filter(|&it| is_source[it as usize]) {
                let mut idle = in_turn.loosen(&map, vec![source]);
                idle.extend(map.neighbours(source).iter().map(|next| next.vertex));
                idle.iter()
                    .chain([&source])
                    .filter(|&&it| it <= source && is_source[it as usize])
                    .for_each(|&it| in_turn.add_source(it));
                in_turn.spread(&map, idle, &mut |_, _| ());
            }
            assert!(
                map.vertices().all(|it| at_once.anchor(it) != NONE && at_once.label(it) == in_turn.label(it))
            );
        }
    }
}
