//! Where a plan passes from one duct to another, the two are joined, though their layer only has them cross.

use crate::earth::{self, Plane, Position};
use crate::join::{Crowded, Index, TOUCH_METRES};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// A plan may have several corners about one joint.
const ABOUT_METRES: f64 = 0.5;

type Leg = [Position; 2];

/// Gives a corner in common to any two `lines` between which the `copies` turn.
pub fn keep(copies: &[Vec<Position>], lines: &mut [&mut Vec<Position>]) -> Result<(), Crowded> {
    let copied =
        Index::new(copies.iter().flat_map(|own| legs(own)).map(|leg| (leg, leg))).for_wide_searches();
    let numbered = |(line, own): (usize, &&mut Vec<Position>)| {
        Vec::from_iter(legs(own).enumerate().map(|(place, leg)| (leg, ([line, place], leg))))
    };
    let index = Index::new(lines.iter().enumerate().flat_map(numbered)).for_wide_searches();
    let joints_at = |&at: &Position| {
        let mut near = index.around(at, TOUCH_METRES)?;
        near.retain(|own| is_near(at, own.1, TOUCH_METRES));
        let pairs = near.iter().flat_map(|one| near.iter().map(move |other| [*one, *other]));
        let is_shared =
            |end: &Position, other: Leg| other.contains(end) && earth::is_within(*end, at, ABOUT_METRES);
        let mut pairs = Vec::from_iter(pairs.filter(|[one, other]| {
            one.0[0] < other.0[0] && !one.1.iter().any(|end| is_shared(end, other.1))
        }));
        let used = if pairs.is_empty() { Vec::new() } else { copied.around(at, ABOUT_METRES)? };
        let lies_on = |leg: Leg, line: Leg| leg.iter().all(|&end| is_near(end, line, TOUCH_METRES));
        let takes = |one: Leg, other: Leg| {
            used.iter()
                .any(|&leg| is_near(at, leg, ABOUT_METRES) && lies_on(leg, one) && !lies_on(leg, other))
        };
        pairs.retain(|[one, other]| takes(one.1, other.1) && takes(other.1, one.1));
        Ok(Vec::from_iter(pairs.into_iter().map(|pair| (pair.map(|own| own.0), at))))
    };
    let joints = copies.par_iter().flatten().map(joints_at).collect::<Result<Vec<_>, Crowded>>()?;
    let joints = BTreeMap::from_iter(joints.into_iter().flatten());
    let along = |([line, place], at): ([usize; 2], Position)| {
        (line, place, Plane::at(at).foot([lines[line][place], lines[line][place + 1]]).0.to_bits(), at)
    };
    let mut corners =
        Vec::from_iter(joints.into_iter().flat_map(|(pair, at)| pair.map(|own| along((own, at)))));
    corners.sort_unstable_by_key(|&(line, place, share, _)| (line, place, share));
    for (line, place, _, at) in corners.into_iter().rev() {
        if !lines[line][place..place + 2].contains(&at) {
            lines[line].insert(place + 1, at);
        }
    }
    Ok(())
}

fn legs(polyline: &[Position]) -> impl Iterator<Item = Leg> {
    polyline.windows(2).map(|leg| [leg[0], leg[1]])
}

fn is_near(at: Position, leg: Leg, metres: f64) -> bool {
    Plane::at(at).foot(leg).1 <= metres
}
