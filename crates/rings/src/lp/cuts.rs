//! Finds violated cuts by a maximum flow to each sink. The sinks before it count as sources, so most searches are short.

use crate::Stop;
use crate::tuning::{ENTRIES_IN_SHARD, FRACTIONAL, MOST_PATHS, NESTED_CUTS, VIOLATION};
use proof::format::RingRow;
use proof::rings::Trenches;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// With the work that it took.
pub fn violated(map: &Trenches, values: &[f64], seed: u64, stop: Stop) -> (Vec<RingRow>, u64) {
    let value = |column: u32| values[column as usize];
    let arcs = || 0..2 * map.edges().len() as u32;
    let of_core = |arc: u32| f64::from(map.strength(arc)) * value(map.core_edge(arc / 2)) / 2.0;
    let ringed = |vertex: u32| match map.point(vertex) {
        point if point.is_group && point.is_protected => 1.0 - value(map.left_out(vertex)),
        _ => value(map.core_vertex(vertex)),
    };
    let served = |vertex: u32| match map.point(vertex) {
        point if point.is_protected || point.absence == Some(0) => 0.0,
        _ => 1.0 - value(map.left_out(vertex)),
    };
    let into_core =
        arcs().map(|arc| of_core(arc) + if map.point(map.head(arc)).is_protected { value(arc) } else { 0.0 });
    let (core, core_work) = sets(map, into_core.collect(), &ringed, seed, stop);
    let (any, work) = sets(map, arcs().map(|arc| of_core(arc) + value(arc)).collect(), &served, seed, stop);
    let core = core.into_iter().map(|(sink, set)| RingRow::Core { sink, set });
    (core.chain(any.into_iter().map(|(sink, set)| RingRow::Cut { sink, set })).collect(), core_work + work)
}

type Found = (Vec<(u32, Vec<u32>)>, u64);

/// Sorted sets that less than their sink's demand can enter.
fn sets(
    map: &Trenches,
    room: Vec<f64>,
    demand: &(dyn Fn(u32) -> f64 + Sync),
    seed: u64,
    stop: Stop,
) -> Found {
    let size = map.points().len();
    let mut sinks =
        Vec::from_iter((0..size as u32).filter(|&own| own != map.root() && demand(own) > FRACTIONAL));
    sinks.sort_by_cached_key(|&sink| {
        let is_sure = map.point(sink).is_protected;
        (
            std::cmp::Reverse(((demand(sink) * 50.0).round() as u32, is_sure)),
            search::mix(seed ^ u64::from(sink)),
        )
    });
    let mut ranks = vec![u32::MAX; size];
    sinks.iter().zip(1..).for_each(|(&sink, rank)| ranks[sink as usize] = rank);
    ranks[map.root() as usize] = 0;
    let shards = match rayon::current_thread_index() {
        Some(_) if room.len() > ENTRIES_IN_SHARD / 4 => rayon::current_num_threads(),
        _ => 1,
    };
    let shard = |first: usize, stop: Stop| {
        let (seen, towards) = (vec![0; size], vec![0; size]);
        let mut flow =
            Flow { map, room: room.clone(), ranks: ranks.clone(), seen, towards, stamp: 0, work: 0 };
        let own = sinks.iter().zip(1..).skip(first).step_by(shards).take_while(|_| !stop());
        let found = own.flat_map(|(&sink, rank)| {
            flow.feed(sink, rank, demand(sink)).into_iter().map(move |set| (sink, set))
        });
        (found.collect(), flow.work)
    };
    let all: Vec<Found> = match shards {
        1 => vec![shard(0, stop)],
        // Only this thread may ask whether to stop, so it tells the others.
        _ => {
            let (is_stopped, mut all) = (AtomicBool::new(false), vec![Found::default(); shards]);
            rayon::in_place_scope(|scope| {
                let (shard, is_stopped) = (&shard, &is_stopped);
                for (first, found) in all.iter_mut().enumerate().rev() {
                    match first {
                        0 => *found = shard(0, &|| is_stopped.fetch_or(stop(), Relaxed)),
                        _ => scope.spawn(move |_| *found = shard(first, &|| is_stopped.load(Relaxed))),
                    }
                }
            });
            all
        }
    };
    let work = all.iter().map(|own| own.1).sum();
    (all.into_iter().flat_map(|own| own.0).collect(), work)
}

struct Flow<'a> {
    map: &'a Trenches,
    room: Vec<f64>,
    /// A vertex is a source for the sinks of a higher rank.
    ranks: Vec<u32>,
    seen: Vec<u32>,
    /// The arc that leads on from each vertex to the sink.
    towards: Vec<u32>,
    stamp: u32,
    work: u64,
}

impl Flow<'_> {
    fn feed(&mut self, sink: u32, rank: u32, demand: f64) -> Vec<Vec<u32>> {
        let map = self.map;
        let (mut sets, mut undo, mut flow) = (Vec::new(), Vec::new(), 0.0);
        for _ in 0..MOST_PATHS {
            if flow > demand - 2.5 * VIOLATION
                || sets.len() == NESTED_CUTS
                || self.ranks[sink as usize] < rank
            {
                break;
            }
            match self.search(sink, rank) {
                Ok(source) => {
                    let onward = |vertex: u32| (vertex != sink).then(|| self.towards[vertex as usize]);
                    let path =
                        Vec::from_iter(std::iter::successors(onward(source), |&arc| onward(map.head(arc))));
                    let more = path.iter().map(|&arc| self.room[arc as usize]).fold(demand - flow, f64::min);
                    for (arc, change) in path.into_iter().flat_map(|arc| [(arc, -more), (arc ^ 1, more)]) {
                        undo.push((arc, self.room[arc as usize]));
                        self.room[arc as usize] += change;
                    }
                    flow += more;
                }
                Err(mut set) => {
                    let entering = set.iter().flat_map(|&vertex| map.arcs_from(vertex)).map(|arc| arc ^ 1);
                    for arc in entering.filter(|&arc| self.seen[map.tail(arc) as usize] != self.stamp) {
                        if !map.point(map.tail(arc)).is_group && map.strength(arc) > 0 {
                            undo.push((arc, self.room[arc as usize]));
                            self.room[arc as usize] += 1.0;
                        }
                    }
                    set.sort_unstable();
                    self.work += 100 * set.len() as u64;
                    sets.push(set);
                    // A sink that is partly in the core takes many cuts to no purpose.
                    if demand < 1.0 - FRACTIONAL {
                        break;
                    }
                }
            }
        }
        for &(arc, _) in
            undo.iter().filter(|&&(arc, before)| before - self.room[arc as usize] > 1.0 - 2.5 * VIOLATION)
        {
            let own = &mut self.ranks[map.tail(arc) as usize];
            *own = rank.min(*own);
        }
        undo.into_iter().rev().for_each(|(arc, before)| self.room[arc as usize] = before);
        sets
    }

    /// Backwards from the sink. It gives the nearest source, or else all that can reach the sink.
    fn search(&mut self, sink: u32, rank: u32) -> Result<u32, Vec<u32>> {
        self.stamp += 1;
        self.seen[sink as usize] = self.stamp;
        let (mut queue, mut next) = (vec![sink], 0);
        while let Some(&vertex) = queue.get(next) {
            next += 1;
            self.work += 40;
            for arc in self.map.arcs_from(vertex).iter().map(|arc| arc ^ 1) {
                let tail = self.map.tail(arc);
                if self.room[arc as usize] > VIOLATION && self.seen[tail as usize] != self.stamp {
                    (self.seen[tail as usize], self.towards[tail as usize]) = (self.stamp, arc);
                    if self.ranks[tail as usize] < rank {
                        return Ok(tail);
                    }
                    queue.push(tail);
                }
            }
        }
        Err(queue)
    }
}
