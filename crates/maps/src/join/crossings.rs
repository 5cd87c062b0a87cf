//! Finds where lines cross without being joined.

use super::index::Index;
use super::joined::{Crossings, Joined, Piece};
use crate::earth::{self, Position};
use std::collections::HashSet;

/// Every line may cross every other. So no more are listed than this, and one for every few segments.
const MOST: usize = 10_000;
const SEGMENTS_PER_CROSSING: usize = 20;

pub fn find(joined: &Joined) -> Crossings {
    let mut segments = Vec::new();
    for Piece { line, ends: [from, to], bends, .. } in &joined.pieces {
        let polyline =
            || [&joined.nodes[*from]].into_iter().chain(bends).chain([&joined.nodes[*to]]).copied();
        segments.extend(polyline().zip(polyline().skip(1)).map(|(from, to)| ([from, to], *line)));
    }
    let index = Index::new(segments.iter().map(|&(ends, _)| ends).zip(0..));
    let (mut crossings, mut seen) = (Crossings::default(), HashSet::new());
    for (number, &(ends, line)) in segments.iter().enumerate() {
        let Ok(mut near) = index.within(ends) else { return crossings };
        near.retain(|&other| other > number);
        near.sort_unstable();
        for (other_ends, other_line) in near.into_iter().map(|other: usize| segments[other]) {
            // A line that passes through another's vertex meets two of its segments.
            let is_new = |at: &Position| seen.insert((line, other_line, at.map(f64::to_bits)));
            crossings
                .found
                .extend(crossing(ends, other_ends).filter(is_new).map(|at| ([line, other_line], at)));
            if crossings.found.len() >= MOST.max(segments.len() / SEGMENTS_PER_CROSSING) {
                return crossings;
            }
        }
    }
    Crossings { is_complete: true, ..crossings }
}

fn crossing(one: [Position; 2], other: [Position; 2]) -> Option<Position> {
    let is_joined = one.iter().any(|end| other.map(earth::key).contains(&earth::key(*end)));
    earth::intersection(one, other).filter(|_| !is_joined)
}
