//! The weights that the lanes in use must have, if a site cannot draw a whole flow along routes that are in time.
//!
//! They are the duals of that flow (Baier and others 2010). Where a route has many short cuts to choose from and needs
//! several, every plain cut holds at halves.

use super::corridor::{Corridor, ROOT, SITE};
use crate::network::{LinkId, NONE};
use crate::tuning::{MARGIN_LOSS, MOST_MARGIN, MOST_ROUTES, SUPPORT};
use linear::{Simplex, Status};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Weights are whole numbers, so that ties are exact. This many are the margin.
const UNIT: f64 = (1 << 20) as f64;

/// A margin, and weights in the links' order whose values add up to less than `most` of it.
pub fn weigh(
    corridor: &Corridor,
    value: impl Fn(LinkId) -> f64,
    luck: impl Fn(LinkId) -> f64,
    most: f64,
    work: &mut u64,
) -> Option<(u8, Vec<(LinkId, u8)>)> {
    let lanes = &corridor.lanes;
    // A whole lane never holds a flow back.
    let narrow = Vec::from_iter(lanes.iter().map(|own| own.link).filter(|&link| value(link) < 1.0 - SUPPORT));
    let mut routes = Routes::new(corridor, &narrow);
    let used = |weights: &[u32]| {
        narrow.iter().zip(weights).map(|(&link, &own)| value(link) * f64::from(own)).sum::<f64>()
    };
    let mut lp = Simplex::new(narrow.iter().map(|&link| (value(link) + SUPPORT * luck(link), [0.0, 1.0])));
    let (mut weights, mut best) = (vec![0; narrow.len()], (most, None));
    for _ in 0..MOST_ROUTES {
        let (lightest, route) = routes.lightest(&weights, work)?;
        let flow = used(&weights) / f64::from(lightest);
        if flow < best.0 {
            best =
                (flow, Some(Vec::from_iter(weights.iter().map(|&own| f64::from(own) / f64::from(lightest)))));
        }
        if f64::from(lightest) > (1.0 - SUPPORT) * UNIT || route.is_empty() {
            break;
        }
        lp.add_row(&route, 1);
        let status = lp.solve(f64::MAX, u64::MAX, &|| false);
        *work += std::mem::take(&mut lp.work) / 8;
        weights = lp.values().into_iter().map(|own| (own * UNIT) as u32).collect();
        if status != Status::Optimal || used(&weights) > most * UNIT {
            break;
        }
    }
    // The smallest margin that loses little.
    let (flow, exact, mut best) = (best.0, best.1?, (most, None));
    for scale in 1..=MOST_MARGIN {
        let weights = Vec::from_iter(exact.iter().map(|own| (own * f64::from(scale)).round() as u32));
        let margin = routes.lightest(&weights, work)?.0.min(scale);
        let weights = Vec::from_iter(weights.into_iter().map(|own| own.min(margin)));
        let own = used(&weights) / f64::from(margin);
        if own < best.0 - SUPPORT {
            best = (own, Some((margin, weights)));
        }
        if best.0 < flow + MARGIN_LOSS * (most - flow) {
            break;
        }
    }
    let (margin, weights) = best.1?;
    let terms = narrow.into_iter().zip(weights).filter(|own| own.1 > 0);
    let mut terms = Vec::from_iter(terms.map(|(link, weight)| (link, weight as u8)));
    terms.sort_unstable();
    Some((margin as u8, terms))
}

/// A lane as a search leaves its tail by it.
#[derive(Clone, Copy)]
struct Way {
    head: u32,
    length: u32,
    /// Among the narrow lanes, or [`NONE`].
    column: u32,
}

/// Finds the lightest route that is in time, by setting labels.
struct Routes<'a> {
    corridor: &'a Corridor,
    ways: Vec<Vec<Way>>,
    /// For each vertex, the longest way to it that is still of use.
    longest: Vec<i64>,
    /// The narrow lanes of the ways so far, each after the one before it.
    trail: Vec<(u32, u32)>,
    heap: BinaryHeap<Reverse<(u32, i64, u32, u32)>>,
}

impl<'a> Routes<'a> {
    /// The narrow links are in the lanes' order.
    fn new(corridor: &'a Corridor, narrow: &[LinkId]) -> Self {
        let (mut ways, mut columns) =
            (vec![Vec::new(); corridor.remaining.len()], (0..).zip(narrow).peekable());
        for lane in &corridor.lanes {
            let column = columns.next_if(|own| *own.1 == lane.link).map_or(NONE, |own| own.0);
            ways[lane.ends[0] as usize].push(Way { head: lane.ends[1], length: lane.length, column });
        }
        Self { corridor, ways, longest: Vec::new(), trail: Vec::new(), heap: BinaryHeap::new() }
    }

    /// Its weight, and its narrow lanes as a row. `None` if no route is in time.
    fn lightest(&mut self, weights: &[u32], work: &mut u64) -> Option<(u32, Vec<(u32, i32)>)> {
        let Self { corridor, ways, longest, trail, heap } = self;
        longest.clear();
        longest.extend(corridor.remaining.iter().map(|own| corridor.limit - own[0]));
        trail.clear();
        heap.clear();
        heap.push(Reverse((0, 0, ROOT, NONE)));
        while let Some(Reverse((borne, distance, vertex, last))) = heap.pop() {
            if vertex == SITE {
                let steps = std::iter::successors(trail.get(last as usize), |own| trail.get(own.0 as usize));
                return Some((borne, steps.map(|own| (own.1, 1)).collect()));
            } else if distance > longest[vertex as usize] {
                continue;
            }
            (longest[vertex as usize], *work) = (distance - 1, *work + 6);
            for &Way { head, length, column } in &ways[vertex as usize] {
                let further = distance + i64::from(length);
                if further <= longest[head as usize] {
                    let weight = weights.get(column as usize);
                    trail.extend(weight.map(|_| (last, column)));
                    let last = weight.map_or(last, |_| trail.len() as u32 - 1);
                    heap.push(Reverse((borne.saturating_add(*weight.unwrap_or(&0)), further, head, last)));
                }
            }
        }
        None
    }
}
