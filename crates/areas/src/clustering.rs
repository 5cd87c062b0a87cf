//! Which exchanges share an area. A border through a town is dear to price, and one between towns is cheap.

use crate::forest::leader;
use crate::map::Map;
use crate::tuning::{LEAST_DENSITY, MOST_SITES, SITES_PER_THREAD, USEFUL_THREADS};
use crate::watershed::{Area, Watershed};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::collections::BinaryHeap;

/// Each exchange's area, and how many sites each area has. `threads` are those of one machine, and of all.
/// The densest borders go first, as long as no area would hold up a round. With no threads, all borders stay.
pub fn areas(map: &Map, watershed: &Watershed, threads: Option<[usize; 2]>) -> (Vec<Area>, Vec<usize>) {
    let count = map.exchanges().len();
    let mut sites = vec![1; count];
    map.vertices().filter(|&at| map.prize(at) > 0).for_each(|at| sites[watershed.area(at) as usize] += 1);
    let most_sites = threads.map_or(0, |[own, all]| {
        let share = sites.iter().sum::<usize>() * own.min(USEFUL_THREADS) / all;
        share.max(own * SITES_PER_THREAD).min(MOST_SITES)
    });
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
    let mut leaders = Vec::from_iter(0..count as Area);
    while let Some((offered, [kept, gone])) = queue.pop().filter(|&(density, _)| density >= LEAST_DENSITY) {
        let both = [kept, gone].map(|it| sites[it as usize]);
        let is_current = borders[kept as usize].get(&gone).is_some_and(|&it| density(it, both) == offered);
        if !is_current || both[0] + both[1] > most_sites {
            continue;
        }
        (leaders[gone as usize], sites[kept as usize]) = (kept, both[0] + both[1]);
        for (other, edges) in std::mem::take(&mut borders[gone as usize]) {
            borders[other as usize].remove(&gone);
            if other != kept {
                *borders[other as usize].entry(kept).or_default() += edges;
                *borders[kept as usize].entry(other).or_default() += edges;
            }
        }
        queue.extend(offers(kept, &borders, &sites));
    }
    let sites = (0..count).filter(|&it| leaders[it] as usize == it).map(|it| sites[it]).collect();
    ((0..count as Area).map(|area| leader(&mut leaders, area)).collect(), sites)
}
