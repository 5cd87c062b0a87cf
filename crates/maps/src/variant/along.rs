//! The edges that run along a line. A plan's cable is one: it passes many places at which its road is cut.

use crate::ImportError;
use crate::earth::{self, Position};
use crate::plan::Cover;
use std::collections::BTreeSet;

/// Lines that are this near lie on one another, as existing cable does on its road.
pub const SAME_METRES: f64 = 0.1;
/// A road that leaves the line at a sharp angle lies on it for less than this.
const SHARED_METRES: f64 = 10.0;
/// So much of a line may have no edge under it.
const SLACK_METRES: f64 = 1.0;

/// An edge, and its course.
pub type Course = (usize, Vec<Position>);

fn cover(courses: &[Course]) -> Cover {
    Cover::new(courses.iter().map(|(_, polyline)| &polyline[..]))
}

fn covered_metres(cover: &Cover, polyline: &[Position]) -> Result<f64, String> {
    let parts = cover.split(polyline, SAME_METRES).map_err(|fault| ImportError::from(fault).0)?;
    Ok(parts.iter().filter(|part| part.is_covered).map(|part| earth::length(&part.polyline)).sum())
}

/// They must make up all of the line, or a change would do less than it says.
pub fn on_line(line: &[Position], all: impl Iterator<Item = Course>) -> Result<Vec<Course>, String> {
    let (own, metres, mut found) = (Cover::new([line].into_iter()), earth::length(line), Vec::new());
    for course in all {
        let enough = SHARED_METRES.min(metres.min(earth::length(&course.1)) / 2.0);
        if covered_metres(&own, &course.1)? > enough {
            found.push(course);
        }
    }
    let bare = metres - covered_metres(&cover(&found), line)?;
    match found.is_empty() || bare > SLACK_METRES {
        true => Err(format!(
            "no route runs along {bare:.0} m of this line; it is banned, or is no road of this map"
        )),
        false => Ok(found),
    }
}

/// Where edges lie on one another, only one: that of which the line was drawn, or else that of the lowest rank.
pub fn single_file(
    line: &[Position],
    mut courses: Vec<Course>,
    rank: impl Fn(usize) -> u8,
) -> Result<Vec<usize>, String> {
    let leg = |leg: &[Position]| BTreeSet::from([leg[0], leg[1]].map(|at| at.map(f64::to_bits)));
    let legs = BTreeSet::from_iter(line.windows(2).map(leg));
    let rank =
        |(edge, polyline): &Course| (!polyline.windows(2).all(|own| legs.contains(&leg(own))), rank(*edge));
    courses.sort_by_cached_key(rank);
    let (own, mut kept) = (Cover::new([line].into_iter()), Vec::new());
    for same in courses.chunk_by(|one, other| rank(one) == rank(other)) {
        let better = cover(&kept);
        for course in same {
            if covered_metres(&better, &course.1)? < covered_metres(&own, &course.1)? / 2.0 {
                kept.push(course.clone());
            }
        }
    }
    Ok(kept.into_iter().map(|(edge, _)| edge).collect())
}
