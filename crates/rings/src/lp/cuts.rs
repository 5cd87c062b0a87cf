//! Finds violated cuts by a maximum flow to each sink. The sinks before it count as sources, so most searches are short.

use super::flow::Flow;
use super::hinterland::Hinterland;
use super::runs::packed;
use crate::Stop;
use crate::tuning::{FRACTIONAL, SHARED_COLUMNS, VIOLATION};
use proof::format::RingRow;
use proof::rings::{Model, Trenches};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// With the work that it took.
pub fn violated(model: &Model, values: &[f64], seed: u64, stop: Stop) -> (Vec<RingRow>, u64) {
    let (map, value) = (model.map(), |column: u32| values[column as usize]);
    let arcs = || 0..2 * map.edges().len() as u32;
    let of_core = |arc: u32| f64::from(map.strength(arc)) * value(model.core_edge(arc / 2)) / 2.0;
    let of_tree = |arc: u32| value(model.tree_arc(arc));
    let ringed = |vertex: u32| match map.point(vertex) {
        point if point.is_group && point.is_protected => 1.0 - value(model.left_out(vertex)),
        _ => value(model.core_vertex(vertex)),
    };
    let served = |vertex: u32| match map.point(vertex) {
        point if point.is_protected || point.absence == Some(0) => 0.0,
        _ => 1.0 - value(model.left_out(vertex)),
    };
    let into_core = arcs()
        .map(|arc| of_core(arc) + if map.point(map.head(arc)).is_protected { of_tree(arc) } else { 0.0 });
    let (core, core_work) = sets(map, into_core.collect(), &ringed, seed, stop);
    let (any, work) = sets(map, arcs().map(|arc| of_core(arc) + of_tree(arc)).collect(), &served, seed, stop);
    let core = core.into_iter().map(|(sink, set)| RingRow::Core { sink, set });
    (core.chain(any.into_iter().map(|(sink, set)| RingRow::Cut { sink, set })).collect(), core_work + work)
}

type Found = (Vec<(u32, Vec<u32>)>, u64);

/// Packed sets that less than their sink's demand can enter.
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
            map.point(sink).is_group,
            std::cmp::Reverse(((demand(sink) * 50.0).round() as u32, is_sure)),
            search::mix(seed ^ u64::from(sink)),
        )
    });
    if sinks.is_empty() {
        return Found::default();
    }
    let mut ranks = vec![u32::MAX; size];
    sinks.iter().zip(1..).for_each(|(&sink, rank)| ranks[sink as usize] = rank);
    ranks[map.root() as usize] = 0;
    let network = Flow::new(map, &room, &ranks);
    let is_used = |&arc: &u32| room[arc as usize].max(room[arc as usize ^ 1]) > VIOLATION;
    let hinterland =
        Hinterland::new(map, |own| ranks[own as usize] < u32::MAX || map.arcs_from(own).iter().any(is_used));
    let shards = match rayon::current_thread_index() {
        Some(_) if room.len() > SHARED_COLUMNS => rayon::current_num_threads(),
        _ => 1,
    };
    let shard = |first: usize, stop: Stop| {
        let mut flow = network.clone();
        let own = sinks.iter().zip(1..).skip(first).step_by(shards).take_while(|_| !stop());
        let found = own.flat_map(|(&sink, rank)| {
            flow.feed(sink, rank, demand(sink), &hinterland).into_iter().map(move |set| (sink, packed(&set)))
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
