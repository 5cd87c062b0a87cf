//! Which exchanges share an area. A border through a town is dear to price, and one between towns is cheap.

use crate::forest::{join, leader};
use crate::map::Map;
use crate::tuning::{
    GAIN_OF_THREADS, LEAST_DENSITY, MOST_SITES, NARROW_GAP_PPM, SITES_PER_GROWTH, SMALL_AREA,
    THREADS_FOR_A_NARROW_GAP,
};
use crate::watershed::{Area, Watershed};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use search::Cost;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// How many sites an area of several exchanges may have, so that so many threads do not wait for it.
/// But the borders within a city lose more than a narrow gap allows, so for that those threads had better wait.
pub fn most_sites(sites: usize, threads: usize, gap_ppm: u32) -> usize {
    let threads = if gap_ppm < NARROW_GAP_PPM { threads.min(THREADS_FOR_A_NARROW_GAP) } else { threads };
    (sites * GAIN_OF_THREADS / threads).clamp(MOST_SITES[0], MOST_SITES[1])
}

/// By the area's number.
pub fn sites(map: &Map, watershed: &Watershed) -> Vec<usize> {
    let mut sites = vec![0; map.exchanges().len()];
    let areas = map.vertices().into_par_iter().filter(|&at| map.prize(at) > 0).map(|at| watershed.area(at));
    areas.collect_vec_list().into_iter().flatten().for_each(|area| sites[area as usize] += 1);
    sites
}

/// The pairs of areas that should merge, in order. The densest borders go first, as long as no area gets over `most_sites`.
pub fn dense_borders(map: &Map, watershed: &Watershed, most_sites: usize) -> Vec<[Area; 2]> {
    let (count, mut sites) = (map.exchanges().len(), sites(map, watershed));
    let sides = map.graph().edges().par_iter().map(|edge| edge.ends.map(|end| watershed.area(end)));
    let mut borders = vec![FxHashMap::<Area, usize>::default(); count];
    for [a, b] in sides.filter(|[a, b]| a != b).collect::<Vec<_>>() {
        *borders[a as usize].entry(b).or_default() += 1;
        *borders[b as usize].entry(a).or_default() += 1;
    }
    // A straight border through a town has edges in proportion to the root of its sites.
    let density = |edges: usize, sites: [usize; 2]| 1000 * edges / (sites[0] + sites[1]).isqrt();
    let offers = |area: Area, borders: &[FxHashMap<Area, usize>], sites: &[usize]| {
        let offer = |(&other, &edges): (&Area, &usize)| {
            (density(edges, [area, other].map(|it| sites[it as usize])), [area.min(other), area.max(other)])
        };
        Vec::from_iter(borders[area as usize].iter().map(offer))
    };
    let mut queue = BinaryHeap::from_iter((0..count as Area).flat_map(|area| offers(area, &borders, &sites)));
    let mut merges = Vec::new();
    while let Some((offered, [kept, gone])) = queue.pop().filter(|&(density, _)| density >= LEAST_DENSITY) {
        let both = [kept, gone].map(|it| sites[it as usize]);
        let is_current = borders[kept as usize].get(&gone).is_some_and(|&it| density(it, both) == offered);
        if !is_current || both[0] + both[1] > most_sites {
            continue;
        }
        merges.push([kept, gone]);
        sites[kept as usize] = both[0] + both[1];
        for (other, edges) in std::mem::take(&mut borders[gone as usize]) {
            borders[other as usize].remove(&gone);
            if other != kept {
                *borders[other as usize].entry(kept).or_default() += edges;
                *borders[kept as usize].entry(other).or_default() += edges;
            }
        }
        queue.extend(offers(kept, &borders, &sites));
    }
    merges
}

/// How many sites each area has, and may come to have. Left to itself a city would swallow all round it.
pub struct Room(Vec<[usize; 2]>);

impl Room {
    pub fn new(map: &Map, watershed: &Watershed, most_sites: usize) -> Self {
        let limit = |sites: usize| (sites + sites / SITES_PER_GROWTH).max(SMALL_AREA).min(most_sites);
        Self(sites(map, watershed).into_iter().map(|own| [own, limit(own)]).collect())
    }

    /// For borders that will not settle. They are worse than an area that holds up a round.
    pub fn widen(&mut self, most_sites: usize) {
        self.0.iter_mut().for_each(|[_, limit]| *limit = MOST_SITES[1].min(most_sites));
    }

    /// The pairs of areas that should merge, of those between which moves would gain so much. The greatest gains go first.
    pub fn tempting_borders(&mut self, gains: Vec<([Area; 2], Cost)>) -> Vec<[Area; 2]> {
        let mut borders = BTreeMap::<[Area; 2], Cost>::new();
        gains
            .into_iter()
            .for_each(|([a, b], gain)| *borders.entry([a.min(b), a.max(b)]).or_default() += gain);
        let mut borders = Vec::from_iter(borders);
        borders.sort_by_key(|&(_, gain)| Reverse(gain));
        let mut leaders = Vec::from_iter(0..self.0.len() as Area);
        let merge = |(sides, _): ([Area; 2], Cost)| {
            let sides = sides.map(|side| leader(&mut leaders, side));
            let [a, b] = sides.map(|side| self.0[side as usize]);
            let (sites, limit) = (a[0] + b[0], a[1].max(b[1]));
            (sites <= limit && join(&mut leaders, sides)).then(|| {
                self.0[sides[0].min(sides[1]) as usize] = [sites, limit];
                sides
            })
        };
        borders.into_iter().filter_map(merge).collect()
    }
}
