//! Augmenting paths to one sink after another, along the arcs that an LP's values use.

use super::hinterland::Hinterland;
use crate::tuning::{FRACTIONAL, MOST_PATHS, NESTED_CUTS, VIOLATION};
use proof::rings::Trenches;

const NOISE: f32 = VIOLATION as f32;

/// Listed at its head.
#[derive(Clone, Copy)]
struct Arc {
    tail: u32,
    reverse: u32,
    room: f32,
    /// Whether a plan may use it.
    is_open: bool,
}

#[derive(Clone, Copy, Default)]
struct Vertex {
    /// Its arcs. Those with any room either way come first, and a search ends at `used`.
    first: u32,
    used: u32,
    end: u32,
    /// It is a source for the sinks of a higher rank.
    rank: u32,
    is_group: bool,
    seen: u32,
    /// The arc that leads on from it to the sink.
    towards: u32,
}

#[derive(Clone)]
pub struct Flow {
    vertices: Vec<Vertex>,
    arcs: Vec<Arc>,
    queue: Vec<u32>,
    /// Arcs with their earlier room, and vertices with their earlier `used`.
    changed: Vec<(u32, f32)>,
    widened: Vec<(u32, u32)>,
    stamp: u32,
    pub work: u64,
}

impl Flow {
    pub fn new(map: &Trenches, room: &[f64], ranks: &[u32]) -> Self {
        let (mut order, mut vertices) = (Vec::with_capacity(room.len()), Vec::new());
        let is_used = |arc: &u32| room[*arc as usize].max(room[*arc as usize ^ 1]) > VIOLATION;
        for (vertex, &rank) in (0..).zip(ranks) {
            let (first, entering) = (order.len() as u32, map.arcs_from(vertex).iter().map(|arc| arc ^ 1));
            order.extend(entering.clone().filter(is_used));
            let used = order.len() as u32;
            order.extend(entering.filter(|arc| !is_used(arc)));
            vertices.push(Vertex {
                first,
                used,
                end: order.len() as u32,
                rank,
                is_group: map.point(vertex).is_group,
                ..Vertex::default()
            });
        }
        let mut places = vec![0; room.len()];
        order.iter().zip(0..).for_each(|(&arc, place)| places[arc as usize] = place);
        let arc = |arc: u32| {
            let (tail, reverse) = (map.tail(arc), places[arc as usize ^ 1]);
            Arc {
                tail,
                reverse,
                room: room[arc as usize] as f32,
                is_open: !map.point(tail).is_group && map.strength(arc) > 0,
            }
        };
        let (queue, changed, widened) = Default::default();
        Self {
            vertices,
            arcs: order.into_iter().map(arc).collect(),
            queue,
            changed,
            widened,
            stamp: 0,
            work: 20 * room.len() as u64,
        }
    }

    /// Sorted sets that less than the demand can enter, each within the next.
    pub fn feed(&mut self, sink: u32, rank: u32, demand: f64, hinterland: &Hinterland) -> Vec<Vec<u32>> {
        // A sink that is partly in the core takes many cuts to no purpose.
        let most = if demand < 1.0 - FRACTIONAL { 1 } else { NESTED_CUTS };
        let (mut sets, mut lack) = (Vec::new(), demand as f32);
        for _ in 0..MOST_PATHS {
            if lack < 2.5 * NOISE || sets.len() >= most || self.vertices[sink as usize].rank < rank {
                break;
            }
            match self.search(sink, rank) {
                Some(source) => lack -= self.augment(source, sink, lack),
                None => sets.push(self.open_cut(hinterland)),
            }
        }
        // What passes all of a unit on to the sink is as well fed as the sink.
        for &(arc, before) in &self.changed {
            let Arc { tail, room, .. } = self.arcs[arc as usize];
            let own = &mut self.vertices[tail as usize].rank;
            *own = if before - room > 1.0 - 2.5 * NOISE { rank.min(*own) } else { *own };
        }
        self.changed.drain(..).rev().for_each(|(arc, before)| self.arcs[arc as usize].room = before);
        self.widened.drain(..).rev().for_each(|(vertex, used)| self.vertices[vertex as usize].used = used);
        // Nothing leaves a group, so the vertex that feeds most of it stands for it as a source.
        let Vertex { first, used, is_group, .. } = self.vertices[sink as usize];
        for arc in self.arcs[first as usize..used as usize].iter().filter(|arc| is_group && arc.room > 0.3) {
            let own = &mut self.vertices[arc.tail as usize].rank;
            *own = rank.min(*own);
        }
        sets
    }

    /// Backwards from the sink, to the nearest source. Failing one, the queue has all that can reach the sink.
    fn search(&mut self, sink: u32, rank: u32) -> Option<u32> {
        self.stamp += 1;
        self.vertices[sink as usize].seen = self.stamp;
        self.queue.clear();
        self.queue.push(sink);
        for next in 0.. {
            let Vertex { first, used, .. } = self.vertices[*self.queue.get(next)? as usize];
            self.work += 15;
            for (place, arc) in (first..).zip(&self.arcs[first as usize..used as usize]) {
                let tail = &mut self.vertices[arc.tail as usize];
                if (arc.room > NOISE) & (tail.seen != self.stamp) {
                    (tail.seen, tail.towards) = (self.stamp, place);
                    if tail.rank < rank {
                        return Some(arc.tail);
                    }
                    self.queue.push(arc.tail);
                }
            }
        }
        None
    }

    /// Returns how much it has sent.
    fn augment(&mut self, source: u32, sink: u32, mut most: f32) -> f32 {
        let (begin, mut vertex) = (self.changed.len(), source);
        while vertex != sink {
            let place = self.vertices[vertex as usize].towards;
            let (arc, reverse) =
                (self.arcs[place as usize], self.arcs[self.arcs[place as usize].reverse as usize]);
            self.changed.extend([(place, arc.room), (arc.reverse, reverse.room)]);
            (most, vertex) = (most.min(arc.room), reverse.tail);
        }
        for [(arc, _), (reverse, _)] in self.changed[begin..].as_chunks().0 {
            self.arcs[*arc as usize].room -= most;
            self.arcs[*reverse as usize].room += most;
        }
        most
    }

    /// The set that the last search was caught in, with its hinterland. Each arc into it gets a whole unit more.
    fn open_cut(&mut self, hinterland: &Hinterland) -> Vec<u32> {
        hinterland.fill(&mut self.queue, |vertex| {
            let own = &mut self.vertices[vertex as usize];
            own.rank == u32::MAX && std::mem::replace(&mut own.seen, self.stamp) != self.stamp
        });
        for &vertex in &self.queue {
            let Vertex { first, used, end, .. } = self.vertices[vertex as usize];
            for (place, arc) in (first..).zip(&mut self.arcs[first as usize..end as usize]) {
                if arc.is_open && self.vertices[arc.tail as usize].seen != self.stamp {
                    self.changed.push((place, arc.room));
                    arc.room += 1.0;
                    self.widened.push((vertex, used));
                    self.vertices[vertex as usize].used = end;
                }
            }
        }
        self.work += 100 * self.queue.len() as u64;
        let mut set = self.queue.clone();
        set.sort_unstable();
        set
    }
}
