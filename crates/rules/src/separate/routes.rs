//! Route cuts: chooses the sites that the LP seems to serve too late, and tries a few cuts for each.

use super::corridor::Corridor;
use crate::crew::Stop;
use crate::network::{FAR, LinkId, NONE, Network, Vertex};
use crate::row::Row;
use crate::tuning::{LATE_SITES, MOST_HITS, ROUTE_VIOLATION, SUPPORT, THRESHOLDS, WEIGHTED_TRIES};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// The sites that have lately given cuts, and how often. They are tried again.
#[derive(Clone, Default)]
pub struct Hits(BTreeMap<Vertex, u32>);

pub fn separate(
    network: &Network,
    values: &[f64],
    hits: &mut Hits,
    seed: u64,
    stop: &Stop,
) -> (Vec<Row>, u64) {
    let most = LATE_SITES * network.roots as usize;
    let draw = |site: Vertex, urgency: f64| {
        (urgency / (search::mix(seed ^ u64::from(site)) % 1000 + 10) as f64, site)
    };
    let first = |mut sites: Vec<(f64, Vertex)>| {
        sites.sort_by(|a, b| b.0.total_cmp(&a.0));
        sites.into_iter().take(most).map(|(_, site)| site)
    };
    let known = |site| f64::from(hits.0.get(&site).copied().unwrap_or(0));
    let late = THRESHOLDS.par_iter().flat_map_iter(|&threshold| {
        let late = late_sites(network, values, threshold).into_iter();
        first(late.map(|(site, lateness)| draw(site, (1.0 + known(site)) * lateness as f64)).collect())
    });
    let mut sites: Vec<_> = late.collect();
    sites.extend(first(hits.0.keys().map(|&site| draw(site, known(site))).collect()));
    let tries =
        sites.par_iter().with_max_len(1).enumerate().filter(|_| !stop.is_set()).map(|(index, &site)| {
            let (mut random, mut work) = (Pcg64Mcg::seed_from_u64(search::mix(seed) ^ index as u64), 0);
            (site, find_cut(network, values, site, &mut random, &mut work), work)
        });
    let (mut rows, mut all_work) = (Vec::new(), (8 * THRESHOLDS.len() * network.points.len()) as u64);
    for (site, row, work) in tries.collect::<Vec<_>>() {
        let count = hits.0.entry(site).or_default();
        *count = if row.is_some() { MOST_HITS.min(*count + 1) } else { count.saturating_sub(1) };
        rows.extend(row);
        all_work += work;
    }
    hits.0.retain(|_, count| *count > 0);
    (rows, all_work)
}

/// Along the links that are used more than the threshold: the sites that are late, and later than all beyond them.
fn late_sites(network: &Network, values: &[f64], threshold: f64) -> Vec<(Vertex, i64)> {
    let mut routes = vec![(FAR, NONE); network.points.len()];
    routes[..network.roots as usize].fill((0, NONE));
    let (mut heap, mut order) =
        (BinaryHeap::from_iter((0..network.roots).map(|root| Reverse((0, root)))), Vec::new());
    while let Some(Reverse((route, vertex))) = heap.pop() {
        if route > routes[vertex as usize].0 {
            continue;
        }
        order.push(vertex);
        for &id in network.ways_out(vertex).iter().filter(|&&id| values[id as usize] > threshold) {
            let link = network.link(id);
            let further = route + i64::from(link.length);
            if further < routes[link.head as usize].0 {
                routes[link.head as usize] = (further, vertex);
                heap.push(Reverse((further, link.head)));
            }
        }
    }
    let (mut beyond, mut sites) = (vec![0; routes.len()], Vec::new());
    for vertex in order.into_iter().rev().filter(|&vertex| !network.is_root(vertex)) {
        let (route, parent) = routes[vertex as usize];
        let lateness = route - network.point(vertex).limit;
        if lateness > beyond[vertex as usize] {
            sites.push((vertex, lateness));
        }
        beyond[parent as usize] = beyond[parent as usize].max(beyond[vertex as usize]).max(lateness);
    }
    sites
}

/// Each try is made on the links in use first, which are few.
fn find_cut(
    network: &Network,
    values: &[f64],
    site: Vertex,
    random: &mut Pcg64Mcg,
    work: &mut u64,
) -> Option<Row> {
    let most = 1.0 - ROUTE_VIOLATION - values[network.absence(site) as usize];
    let mut support = Corridor::new(network, site, |link| values[link as usize] > SUPPORT);
    let mut whole = None;
    let tries = WEIGHTED_TRIES;
    (0..=tries).filter(|_| most > 0.0).find_map(|attempt| {
        let share = if attempt == 0 { 0.0 } else { random.random_range(-6.0..-1.0f64).exp2() };
        let margin = ((share * network.point(site).limit as f64) as u32).max(1);
        let (noise, salt) =
            (f64::from(random.random_range(0..3 - u8::from(attempt > 0))), random.random::<u64>());
        // The most used come first, and of the idle ones the cheapest.
        let rank = |link: LinkId| {
            let luck = (search::mix(salt ^ u64::from(link)) >> 40) as f64 / f64::from(1 << 24);
            match values[link as usize] {
                used if used > SUPPORT => (0, !((used * (1.0 + noise * luck)) as f32).to_bits()),
                used if used > 1e-4 => (1, !(used as f32).to_bits()),
                _ => (2, ((network.link(link).cost as f64 * (0.125 + luck)) as f32).to_bits()),
            }
        };
        support.lanes.sort_by_cached_key(|lane| rank(lane.link));
        *work += 20 * support.lanes.len() as u64;
        support.cut(margin, values, most, work)?;
        let whole = whole.get_or_insert_with(|| Corridor::new(network, site, |_| true));
        whole.lanes.sort_by_cached_key(|lane| rank(lane.link));
        *work += 40 * whole.lanes.len() as u64;
        Some(Row::Cut { site, margin, weights: whole.cut(margin, values, most, work)? })
    })
}
