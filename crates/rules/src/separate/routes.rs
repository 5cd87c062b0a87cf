//! Route cuts: chooses the sites that the LP seems to serve too late, and tries a few cuts for each.

use super::corridor::{Corridor, Lane};
use crate::crew::Stop;
use crate::network::{FAR, LinkId, NONE, Network, Vertex};
use crate::row::Row;
use crate::tuning::{
    LATE_SITES, MARGINS, MOST_HITS, NESTED_ROUTE_CUTS, ROUTE_VIOLATION, SUPPORT, THRESHOLDS, WEIGHTED_TRIES,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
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
    let tries = sites.par_iter().with_max_len(1).enumerate().filter(|_| !stop.is_set());
    let tries = tries
        .map(|(index, &site)| (site, find_cuts(network, values, site, search::mix(seed) ^ index as u64)));
    let (mut rows, mut all_work) = (Vec::new(), (8 * THRESHOLDS.len() * network.points.len()) as u64);
    for (site, (cuts, work)) in tries.collect::<Vec<_>>() {
        let count = hits.0.entry(site).or_default();
        *count = if cuts.is_empty() { count.saturating_sub(1) } else { MOST_HITS.min(*count + 1) };
        rows.extend(cuts);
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

/// A plain cut if there is one, and then those behind it. Otherwise one with a wide margin.
fn find_cuts(network: &Network, values: &[f64], site: Vertex, seed: u64) -> (Vec<Row>, u64) {
    let mut search = Search {
        network,
        values,
        site,
        raised: FxHashSet::default(),
        whole: None,
        random: Pcg64Mcg::seed_from_u64(seed),
        work: 0,
    };
    let mut cuts = Vec::new();
    while cuts.len() < NESTED_ROUTE_CUTS
        && let Some(weights) = search.cut(1)
    {
        search.raised.extend(weights.iter().map(|&(link, _)| link));
        cuts.push(Row::Cut { site, margin: 1, weights });
    }
    for _ in 0..WEIGHTED_TRIES {
        if cuts.is_empty() {
            let share = search.random.random_range(MARGINS).exp2();
            let margin = ((share * network.point(site).limit as f64) as u32).max(1);
            cuts.extend(search.cut(margin).map(|weights| Row::Cut { site, margin, weights }));
        }
    }
    (cuts, search.work)
}

struct Search<'a> {
    network: &'a Network,
    values: &'a [f64],
    site: Vertex,
    /// The links of the cuts so far. They count as wholly used.
    raised: FxHashSet<LinkId>,
    whole: Option<Corridor>,
    random: Pcg64Mcg,
    work: u64,
}

impl Search<'_> {
    /// It is tried on the links in use first, which are few.
    fn cut(&mut self, margin: u32) -> Option<Vec<(LinkId, u32)>> {
        let Self { network, values, site, ref raised, .. } = *self;
        let value = |link: LinkId| if raised.contains(&link) { 1.0 } else { values[link as usize] };
        let most = Some(1.0 - ROUTE_VIOLATION - values[network.absence(site) as usize])
            .filter(|&most| most > 0.0)?;
        let (noise, salt, may_turn): (u8, u64, bool) =
            (self.random.random_range(0..3), self.random.random(), self.random.random());
        // The most used come first, and of the idle ones the cheapest. To turn a laid edge round costs nothing.
        let rank = |lane: &Lane| {
            let link = network.link(lane.link);
            let luck = (search::mix(salt ^ u64::from(lane.link)) >> 40) as f64 / f64::from(1 << 24);
            let turns = may_turn && values.get(link.reverse as usize).is_some_and(|&back| back > 0.5);
            match value(lane.link) {
                used if used > SUPPORT => (0, !((used * (1.0 + f64::from(noise) * luck)) as f32).to_bits()),
                used if used > SUPPORT * SUPPORT => (1, !(used as f32).to_bits()),
                _ => (3 - u8::from(turns), ((link.cost as f64 * (0.125 + luck)) as f32).to_bits()),
            }
        };
        let mut cut = |corridor: &mut Corridor| {
            corridor.lanes.sort_by_cached_key(rank);
            self.work += 20 * corridor.lanes.len() as u64;
            corridor.cut(margin, value, most, &mut self.work)
        };
        cut(&mut Corridor::new(network, site, |link| value(link) > SUPPORT))?;
        cut(self.whole.get_or_insert_with(|| Corridor::new(network, site, |_| true)))
    }
}
