//! Takes out the edges that a plan does not need.

use super::spare::Probe;
use crate::Stop;
use crate::tuning::CHORD_WORK;
use proof::rings::Trenches;
use rustc_hash::FxHashMap;

/// For each edge, a hash of the cycles that it lies on. It is 0 for a bridge, and the same for two edges that make a
/// cut (Pritchard and Thurimella 2011). Edges that lie apart from the root are dropped.
fn cycles(map: &Trenches, has: &mut [bool]) -> Vec<u64> {
    let walk = map.walk([map.root()], |edge| has[edge]);
    let (mut hashes, mut through) = (vec![0; has.len()], vec![0; map.points().len()]);
    for (edge, &(ends, _)) in map.edges().iter().enumerate() {
        has[edge] = has[edge] && ends[0] != ends[1] && ends.iter().all(|&end| walk.has_reached(end));
        if has[edge]
            && ends.iter().all(|&end| walk.by[end as usize].is_none_or(|arc| arc as usize / 2 != edge))
        {
            hashes[edge] = search::mix(edge as u64 + 1);
            ends.iter().for_each(|&end| through[end as usize] ^= hashes[edge]);
        }
    }
    for &vertex in walk.order.iter().rev() {
        let Some(arc) = walk.by[vertex as usize] else { continue };
        hashes[arc as usize / 2] = through[vertex as usize];
        through[map.tail(arc) as usize] ^= through[vertex as usize];
    }
    hashes
}

/// Opens each cycle that protects nothing, at its dearest edge.
pub fn chords(map: &Trenches, has: &mut [bool], prices: &[f64], stop: Stop) {
    let hashes = cycles(map, has);
    let mut dearest = FxHashMap::<u64, usize>::default();
    for edge in (0..has.len()).filter(|&edge| hashes[edge] != 0) {
        let known = dearest.entry(hashes[edge]).or_insert(edge);
        *known = if prices[edge] > prices[*known] { edge } else { *known };
    }
    // A protected site with only two routes needs both, and all that makes a cut with them.
    for site in
        (0..map.points().len() as u32).filter(|&site| map.point(site).is_protected && site != map.root())
    {
        let own = Vec::from_iter(map.arcs_from(site).iter().filter(|&&arc| hashes[arc as usize / 2] != 0));
        if let [&arc, _] = own[..]
            && map.arcs_from(site).iter().all(|&arc| map.strength(arc ^ 1) != 2)
        {
            dearest.remove(&hashes[arc as usize / 2]);
        }
    }
    let mut edges = Vec::from_iter(dearest.into_values());
    edges.sort_by(|&a, &b| prices[b].total_cmp(&prices[a]).then(a.cmp(&b)));
    let (mut probe, mut walks) = (Probe::new(map), 0..CHORD_WORK[1].max(CHORD_WORK[0] / has.len().max(1)));
    for edge in edges.into_iter().take_while(|_| !stop()) {
        has[edge] = false;
        has[edge] = !probe.is_spare(has, edge).unwrap_or_else(|| {
            walks.next().map(|_| map.walk([map.root()], |edge| has[edge])).is_some_and(|walk| {
                map.edges()[edge].0.iter().all(|&end| walk.has_reached(end))
                    && map.exposed_site(&walk).is_none()
            })
        });
    }
}

/// Drops all behind each bridge that costs more than the prizes there, unless a site there must be served.
pub fn branches(map: &Trenches, has: &mut [bool]) {
    let walk = map.walk([map.root()], |edge| has[edge]);
    let worth = |point: &proof::rings::Point| point.absence.map_or(1 << 90, i128::from);
    let mut worths = Vec::from_iter(map.points().iter().map(worth));
    for &(ends, cost) in map.edges().iter().zip(&*has).filter(|(_, has)| **has).map(|(edge, _)| edge) {
        let later = usize::from(walk.entered[ends[1] as usize] > walk.entered[ends[0] as usize]);
        worths[ends[later] as usize] -= i128::from(cost);
    }
    for &vertex in walk.order.iter().rev() {
        match walk.by[vertex as usize] {
            Some(arc) if walk.is_bridged(vertex) && worths[vertex as usize] <= 0 => {
                has[arc as usize / 2] = false
            }
            Some(arc) => worths[map.tail(arc) as usize] += worths[vertex as usize],
            None => {}
        }
    }
    let walk = map.walk([map.root()], |edge| has[edge]);
    (0..has.len()).for_each(|edge| has[edge] &= map.edges()[edge].0.iter().all(|&end| walk.has_reached(end)));
}
