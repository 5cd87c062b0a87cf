//! Where a window goes, and what it holds.

use crate::layout::Layout;
use crate::lp::Guide;
use crate::tuning::{FRACTIONAL, VIOLATION};
use proof::rings::Trenches;
use rand::Rng;

pub struct Window {
    /// The nearest to its centre first, and with no groups.
    pub vertices: Vec<u32>,
    pub(super) is_inside: Vec<bool>,
    /// The edges that are chosen afresh.
    pub(super) is_open: Vec<bool>,
}

/// A vertex to put a window round: where the plan differs most from the guide, and seldom twice.
pub fn centre(map: &Trenches, best: &Layout, guide: &Guide, visits: &[u32], rng: &mut impl Rng) -> u32 {
    let doubt = |edge: usize| {
        let (ends, cost) = map.edges()[edge];
        let gap = (f64::from(best.has[edge]) - guide.usage[edge]).abs() + 1e-6;
        let junction = ends[usize::from(map.point(ends[0]).is_group)];
        (junction, cost as f64 * gap / f64::from(1 + visits[junction as usize]).powi(4))
    };
    let doubts = Vec::from_iter((0..best.has.len()).map(doubt));
    let mut left = rng.random::<f64>() * doubts.iter().map(|own| own.1).sum::<f64>();
    let found = doubts.into_iter().find(|own| {
        left -= own.1;
        left <= 0.0
    });
    found.map_or(map.root(), |own| own.0)
}

impl Window {
    /// The edges that only one of two plans has.
    pub fn between(map: &Trenches, one: &Layout, other: &Layout) -> Self {
        let is_open = Vec::from_iter(one.has.iter().zip(&other.has).map(|(one, other)| one != other));
        let mut is_inside = vec![false; map.points().len()];
        let ends =
            map.edges().iter().zip(&is_open).filter(|(_, is_open)| **is_open).flat_map(|(edge, _)| edge.0);
        ends.for_each(|end| is_inside[end as usize] = true);
        Self { vertices: Vec::new(), is_inside, is_open }
    }

    /// So many junctions. If it `is_narrow` it has only those at which the plan and the guide differ, and so reaches much
    /// further (Danna, Rothberg and Le Pape 2005). An edge that neither has is left out if its reduced cost is above `dearest`.
    pub fn around(
        map: &Trenches,
        (best, guide): (&Layout, &Guide),
        centre: u32,
        size: usize,
        is_narrow: bool,
        dearest: f64,
    ) -> Self {
        let is_likely = |edge: usize| {
            best.has[edge] || guide.usage[edge] > 5.0 * VIOLATION || guide.reduced[edge] < dearest
        };
        let differs = |&arc: &u32| {
            (f64::from(best.has[arc as usize / 2]) - guide.usage[arc as usize / 2]).abs() > FRACTIONAL
        };
        let (mut queue, mut is_seen, mut vertices) =
            (vec![centre], vec![false; map.points().len()], Vec::new());
        is_seen[centre as usize] = true;
        for next in 0.. {
            let Some(&vertex) = queue.get(next).filter(|_| vertices.len() < size) else { break };
            let arcs = map.arcs_from(vertex);
            vertices.extend((!is_narrow || arcs.iter().any(differs)).then_some(vertex));
            let others = arcs.iter().filter(|&&arc| is_likely(arc as usize / 2)).map(|&arc| map.head(arc));
            queue.extend(others.filter(|&own| {
                !map.point(own).is_group && !std::mem::replace(&mut is_seen[own as usize], true)
            }));
        }
        let (mut is_inside, mut is_open) = (vec![false; is_seen.len()], vec![false; best.has.len()]);
        vertices.iter().for_each(|&vertex| is_inside[vertex as usize] = true);
        for &arc in vertices.iter().flat_map(|&vertex| map.arcs_from(vertex)) {
            let (edge, other) = (arc as usize / 2, map.head(arc));
            if map.point(other).is_group {
                let mut drops = map.arcs_from(other).iter().filter(|&&arc| best.has[arc as usize / 2]);
                is_inside[other as usize] = drops.all(|&arc| is_inside[map.head(arc) as usize]);
            }
            is_open[edge] = is_inside[other as usize] && is_likely(edge);
        }
        Self { vertices, is_inside, is_open }
    }
}
