//! Route cuts: chooses the sites that the LP seems to serve too late, and tries a few cuts for each.

use super::corridor::{Corridor, Lane};
use super::streets::{Streets, View};
use crate::crew::Stop;
use crate::network::{FAR, Frontier, LinkId, NONE, Network, Vertex};
use crate::row::Cut;
use crate::tuning::{
    LATE_SITES, MOST_HITS, NESTED_ROUTE_CUTS, ROUTE_VIOLATION, ROUTE_WORK, SUPPORT, THRESHOLDS,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// What one round leaves to the next.
#[derive(Clone, Default)]
pub struct Hits {
    /// The sites that have lately given cuts, and how often. They are tried again.
    sites: BTreeMap<Vertex, u32>,
    /// The work that each exchange's sites have done beyond their share.
    debts: Vec<u64>,
}

/// Exchanges share the work equally. So a village gets many cuts, and a city few: those are dear, and gain little.
pub fn separate(
    (network, streets): (&Network, &Streets),
    values: &[f64],
    hits: &mut Hits,
    seed: u64,
    stop: &Stop,
) -> (Vec<Cut>, u64) {
    let mut queues = candidates(network, values, hits, seed);
    let budget = ROUTE_WORK * network.links.len() as u64;
    let (mut rows, mut all_work) = (Vec::new(), 0);
    hits.debts.resize(queues.len(), 0);
    while all_work < budget && !stop.is_set() {
        let waiting = Vec::from_iter((0..queues.len()).filter(|&root| !queues[root].is_empty()));
        let Some(least) = waiting.iter().map(|&root| hits.debts[root]).min() else { break };
        let even = least + budget / 4 / waiting.len() as u64;
        let due = Vec::from_iter(waiting.into_iter().filter(|&root| hits.debts[root] <= even));
        let mut wave = Vec::new();
        for &root in &due {
            let count = rayon::current_num_threads().div_ceil(due.len());
            wave.extend(std::iter::from_fn(|| Some((root, queues[root].pop()?))).take(count));
        }
        let find = |(index, &(_, site)): (usize, &(usize, Vertex))| {
            find_cuts((network, streets), values, site, search::mix(seed ^ all_work) ^ index as u64)
        };
        let found: Vec<_> = wave.par_iter().with_max_len(1).enumerate().map(find).collect();
        for ((root, site), (cuts, work)) in wave.into_iter().zip(found) {
            let count = hits.sites.entry(site).or_default();
            *count = if cuts.is_empty() { count.saturating_sub(1) } else { MOST_HITS.min(*count + 1) };
            rows.extend(cuts);
            (all_work, hits.debts[root]) = (all_work + work, hits.debts[root] + work);
        }
    }
    let waiting = hits.debts.iter().zip(&queues).filter(|(_, queue)| !queue.is_empty());
    let paid = waiting.map(|(&debt, _)| debt).min().unwrap_or(u64::MAX);
    hits.debts.iter_mut().for_each(|debt| *debt = debt.saturating_sub(paid));
    hits.sites.retain(|_, count| *count > 0);
    (rows, all_work + (8 * THRESHOLDS.len() * network.points.len()) as u64)
}

/// For each exchange, some of the sites that are nearest to it, with the most urgent last.
fn candidates(network: &Network, values: &[f64], hits: &Hits, seed: u64) -> Vec<Vec<Vertex>> {
    let known = |site| f64::from(hits.sites.get(&site).copied().unwrap_or(0));
    let late = |&threshold: &f64| {
        let late = late_sites(network, values, threshold).into_iter();
        Vec::from_iter(late.map(|(site, lateness)| (site, (1.0 + known(site)) * lateness as f64)))
    };
    let mut lists: Vec<_> = THRESHOLDS.par_iter().map(late).collect();
    lists.push(hits.sites.keys().map(|&site| (site, known(site))).collect());
    let mut queues = vec![Vec::new(); network.roots as usize];
    for (mut list, salt) in lists.into_iter().zip(1..) {
        let luck = |site: Vertex| (search::mix(seed ^ salt << 32 ^ u64::from(site)) % 1000 + 10) as f64;
        list.sort_by_cached_key(|&(site, urgency)| Reverse((urgency / luck(site)).to_bits()));
        let mut ranks = vec![0; queues.len()];
        for (site, _) in list {
            let root = network.point(site).nearest_root as usize;
            ranks[root] += 1;
            queues[root].extend((ranks[root] <= LATE_SITES).then_some((Reverse(ranks[root]), site)));
        }
    }
    queues.iter_mut().for_each(|queue| queue.sort_unstable());
    queues.into_iter().map(|queue| queue.into_iter().map(|(_, site)| site).collect()).collect()
}

/// Along the links that are used more than the threshold: the sites that are late, and later than all beyond them.
fn late_sites(network: &Network, values: &[f64], threshold: f64) -> Vec<(Vertex, i64)> {
    let mut routes = vec![(FAR, NONE); network.points.len()];
    routes[..network.roots as usize].fill((0, NONE));
    let (mut frontier, mut order) = (Frontier::of(0..network.roots), Vec::new());
    while let Some((route, vertex)) = frontier.pop() {
        if route > routes[vertex as usize].0 {
            continue;
        }
        order.push((route, vertex));
        for &id in network.ways_out(vertex).iter().filter(|&&id| values[id as usize] > threshold) {
            let link = network.link(id);
            let further = route + i64::from(link.length);
            if further < routes[link.head as usize].0 {
                routes[link.head as usize] = (further, vertex);
                frontier.push(network, further, link.head);
            }
        }
    }
    let (mut beyond, mut sites) = (vec![0; routes.len()], Vec::new());
    let is_final =
        |&(route, vertex): &(i64, Vertex)| route == routes[vertex as usize].0 && !network.is_root(vertex);
    for (_, vertex) in order.into_iter().rev().filter(is_final) {
        let (route, parent) = routes[vertex as usize];
        let lateness = route - network.point(vertex).limit;
        if lateness > beyond[vertex as usize] {
            sites.push((vertex, lateness));
        }
        beyond[parent as usize] = beyond[parent as usize].max(beyond[vertex as usize]).max(lateness);
    }
    sites
}

/// A cut if there is one, and then those behind it.
fn find_cuts(
    (network, streets): (&Network, &Streets),
    values: &[f64],
    site: Vertex,
    seed: u64,
) -> (Vec<Cut>, u64) {
    let (mut view, random) = (View::new(network, streets), Pcg64Mcg::seed_from_u64(seed));
    view.move_to(site);
    let mut search =
        Search { network, view, values, site, raised: FxHashSet::default(), whole: None, random, work: 0 };
    let mut cuts = Vec::new();
    while cuts.len() < NESTED_ROUTE_CUTS
        && let Some(links) = search.cut()
    {
        search.raised.extend(&links);
        cuts.push(Cut { site, links });
    }
    (cuts, search.work)
}

struct Search<'a> {
    network: &'a Network,
    view: View<'a>,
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
    fn cut(&mut self) -> Option<Box<[LinkId]>> {
        let Self { network, ref view, values, site, ref raised, .. } = *self;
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
                // What it costs to open an exchange.
                _ if link.length == 0 && network.is_root(link.tail) && link.cost > 0 => {
                    (4, (luck as f32).to_bits())
                }
                _ => (
                    3 - u8::from(turns),
                    ((view.stride(lane.link).length as f64 * (0.125 + luck)) as f32).to_bits(),
                ),
            }
        };
        let mut cut = |corridor: &mut Corridor| {
            corridor.lanes.sort_by_cached_key(rank);
            self.work += 20 * corridor.lanes.len() as u64;
            corridor.cut(value, most, &mut self.work)
        };
        cut(&mut Corridor::new(network, view, site, |link| value(link) > SUPPORT))?;
        cut(self.whole.get_or_insert_with(|| Corridor::new(network, view, site, |_| true)))
    }
}
