//! Finds where lines cross without being joined.

use super::index::Index;
use super::joined::{Crossings, Joined, Piece};
use crate::earth::{self, Position};
use crate::hashing::HashSet;
use crate::parallel::{drop_aside, in_order};
use rayon::prelude::*;
use steiner::lists::listed;

/// Every line may cross every other. So no more are listed than this, and one for every few segments.
const MOST: usize = 10_000;
const SEGMENTS_PER_CROSSING: usize = 20;

pub fn find(joined: &Joined) -> Crossings {
    let mut segments = listed(true, joined.pieces.len(), |pieces, segments| {
        for Piece { line, ends: [from, to], bends, .. } in &joined.pieces[pieces] {
            let polyline =
                || [&joined.nodes[*from]].into_iter().chain(bends).chain([&joined.nodes[*to]]).copied();
            segments.extend(polyline().zip(polyline().skip(1)).map(|(from, to)| ([from, to], *line, 0)));
        }
    });
    segments.par_iter_mut().enumerate().for_each(|(number, own)| own.2 = number);
    let index = Index::of(segments.len(), |number| (segments[number].0, number));
    let most = MOST.max(segments.len() / SEGMENTS_PER_CROSSING);
    let across = |&(ends, _, number): &([Position; 2], usize, usize), other: usize| {
        (other > number).then(|| Some((segments[other].1, crossing(ends, segments[other].0)?)))?
    };
    let glance = |own: &(_, _, _)| index.glance_within(own.0).keeping(|&other| across(own, other).is_some());
    let (mut crossings, mut seen) = (Crossings::default(), HashSet::default());
    // Nearly all cross nothing.
    let others = Vec::from_par_iter(segments.par_iter().filter(|own| !index.dismiss(glance(own))).copied());
    for (own @ &(_, line, _), glance) in others.iter().zip(in_order(&others, glance)) {
        let Ok(near) = index.finish(glance) else { return crossings };
        let all = near.into_iter().filter_map(|other| across(own, other));
        // A line that passes through another's vertex meets two of its segments.
        for (other, at) in all.filter(|&(other, at)| seen.insert((line, other, at.map(f64::to_bits)))) {
            crossings.found.push(([line, other], at));
            if crossings.found.len() >= most {
                return crossings;
            }
        }
    }
    drop_aside(index);
    Crossings { is_complete: true, ..crossings }
}

fn crossing(one: [Position; 2], other: [Position; 2]) -> Option<Position> {
    let is_joined = one.iter().any(|end| other.map(earth::key).contains(&earth::key(*end)));
    earth::intersection(one, other).filter(|_| !is_joined)
}
