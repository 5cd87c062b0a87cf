//! Route cuts: chooses the sites that the LP seems to serve too late, and tries a few cuts for each.

use super::corridor::{Corridor, Lane};
use super::late;
use super::streets::{Streets, View};
use super::weights::weigh;
use crate::crew::Stop;
use crate::network::{LinkId, Network, Vertex};
use crate::row::Cut;
use crate::tuning::{
    DRAWS, LATE_SITES, MOST_HITS, NESTED_ROUTE_CUTS, ROUTE_VIOLATION, ROUTE_WORK, SUPPORT, THRESHOLDS,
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
    may_weigh: bool,
    seed: u64,
    stop: &Stop,
) -> (Vec<Cut>, u64) {
    let mut queues = candidates(network, values, hits, may_weigh, seed);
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
            find_cuts(
                (network, streets),
                values,
                site,
                may_weigh,
                search::mix(seed ^ all_work) ^ index as u64,
            )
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
fn candidates(
    network: &Network,
    values: &[f64],
    hits: &Hits,
    may_weigh: bool,
    seed: u64,
) -> Vec<Vec<Vertex>> {
    let known = |site| f64::from(hits.sites.get(&site).copied().unwrap_or(0));
    let late = |index: usize| {
        let late = match may_weigh && index >= THRESHOLDS.len() - DRAWS {
            true => late::in_random_forest(network, values, search::mix(seed ^ index as u64)),
            false => late::along_shortest_routes(network, values, THRESHOLDS[index]),
        };
        Vec::from_iter(late.into_iter().map(|(site, lateness)| (site, (1.0 + known(site)) * lateness as f64)))
    };
    let mut lists: Vec<_> = (0..THRESHOLDS.len()).into_par_iter().map(late).collect();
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

/// A cut if there is one, and then those behind it.
fn find_cuts(
    (network, streets): (&Network, &Streets),
    values: &[f64],
    site: Vertex,
    may_weigh: bool,
    seed: u64,
) -> (Vec<Cut>, u64) {
    let (mut view, random) = (View::new(network, streets), Pcg64Mcg::seed_from_u64(seed));
    view.move_to(site);
    let mut search =
        Search { network, view, values, site, raised: FxHashSet::default(), whole: None, random, work: 0 };
    let mut cuts = Vec::new();
    while cuts.len() < NESTED_ROUTE_CUTS
        && let Some(cut) = search.cut(may_weigh && cuts.is_empty())
    {
        search.raised.extend(&cut.links);
        cuts.push(cut);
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
    fn cut(&mut self, may_weigh: bool) -> Option<Cut> {
        let Self { network, ref view, values, site, ref raised, .. } = *self;
        let value = |link: LinkId| if raised.contains(&link) { 1.0 } else { values[link as usize] };
        let most = Some(1.0 - ROUTE_VIOLATION - values[network.absence(site) as usize])
            .filter(|&most| most > 0.0)?;
        let (noise, salt, may_turn): (u8, u64, bool) =
            (self.random.random_range(0..3), self.random.random(), self.random.random());
        let luck = |link: LinkId| (search::mix(salt ^ u64::from(link)) >> 40) as f64 / f64::from(1 << 24);
        // The most used come first, and of the idle ones the cheapest. To turn a laid edge round costs nothing.
        let rank = |lane: &Lane| {
            let (link, luck) = (network.link(lane.link), luck(lane.link));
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
        let cut = |corridor: &mut Corridor, (margin, given): &(u8, Vec<(LinkId, u8)>), work: &mut u64| {
            corridor.lanes.sort_by_cached_key(rank);
            *work += 20 * corridor.lanes.len() as u64;
            let least = |link| given.binary_search_by_key(&link, |own| own.0).map_or(0, |at| given[at].1);
            corridor.cut((*margin, least), value, most, work)
        };
        let (mut used, mut weights) =
            (Corridor::new(network, view, site, |link| value(link) > SUPPORT), (1, Vec::new()));
        if cut(&mut used, &weights, &mut self.work).is_none() {
            weights = may_weigh.then(|| weigh(&used, value, luck, most, &mut self.work))??;
        }
        let whole = self.whole.get_or_insert_with(|| Corridor::new(network, view, site, |_| true));
        Some(Cut::weighted(site, weights.0, cut(whole, &weights, &mut self.work)?))
    }
}
