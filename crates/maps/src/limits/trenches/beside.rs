//! Which lines lie side by side, and for how far.

use super::lines::{Kind, Line};
use crate::ImportError;
use crate::earth::{self, Position};
use crate::hashing::HashMap;
use crate::join::{Index, NEAR_METRES};
use rayon::prelude::*;

/// Of the widest angle at which two lines still run side by side, and do not fork: 15 degrees.
const MOST_TANGENT: f64 = 0.268;
/// Two lines whose courses are known share a trench within a lane's width. A surveyed duct may be [`NEAR_METRES`] off.
const LANE_METRES: f64 = 3.5;
/// Any nearer, and a line lies on another.
const ON_METRES: f64 = 0.5;

#[derive(Clone, Copy, Default)]
pub struct Overlap {
    pub metres: f64,
    /// The same, with each metre counted less the further apart the two are. From 1 on they share a trench: after 2 m
    /// on one another, or after four times their distance.
    pub weight: f64,
}

impl std::ops::AddAssign for Overlap {
    fn add_assign(&mut self, other: Self) {
        (self.metres, self.weight) = (self.metres + other.metres, self.weight + other.weight);
    }
}

/// For each line, the others that it runs beside. `ends` are those of a line's edge.
pub fn overlaps(
    lines: &[Line],
    ends: impl Fn(&Line) -> [usize; 2],
    is_of_roads: bool,
) -> Result<Vec<Vec<(usize, Overlap)>>, ImportError> {
    let legs = lines
        .iter()
        .enumerate()
        .flat_map(|(own, line)| line.course.array_windows().map(move |&leg| (leg, (own, leg))));
    let index = Index::new(legs).for_wide_searches();
    let beside = |own: usize, width: &dyn Fn(usize) -> Option<f64>| {
        let mut all = Vec::<(usize, Overlap)>::new();
        for &leg in lines[own].course.array_windows() {
            let scale = earth::metres_per_degree(earth::between(leg, 0.5));
            for (other, its) in index.along(leg, NEAR_METRES)? {
                all.extend(width(other).and_then(|width| Some((other, overlap(leg, its, scale, width)?))));
            }
        }
        all.sort_by_key(|pair| pair.0);
        all.dedup_by(|next, last| (next.0 == last.0).then(|| last.1 += next.1).is_some());
        Ok::<_, ImportError>(all)
    };
    // Duct that is drawn on a road is in that road's trench, and no nearer to the next one than the road is.
    let is_vague = |own: usize| {
        let is_road = |other: usize| matches!(lines[other].kind, Kind::Road(_)).then_some(ON_METRES);
        let on_roads = || beside(own, &is_road).map(|all| all.iter().map(|pair| pair.1.metres).sum::<f64>());
        Ok(lines[own].kind == Kind::Duct && on_roads()? < 0.9 * lines[own].metres)
    };
    let is_vague: Vec<bool> =
        (0..lines.len()).into_par_iter().map(is_vague).collect::<Result<_, ImportError>>()?;
    let width = |own: usize, other: usize| match [own, other].map(|line| lines[line].kind) {
        _ if other >= own => None,
        [Kind::Road(one), Kind::Road(two)] if one != two => None,
        // Links are short, and those that tie a duct to its road all run one way.
        [Kind::Link, _] | [_, Kind::Link] => Some(ON_METRES),
        _ if is_vague[own] || is_vague[other] => Some(NEAR_METRES),
        _ => Some(LANE_METRES),
    };
    let cheaper = |own: usize| {
        let mut all = beside(own, &|other| width(own, other))?;
        // Straight lines between towns say nothing of the streets by which they leave.
        let is_sketch = |line: usize| !is_of_roads && lines[line].course.len() == 2;
        all.retain(|&(other, overlap)| {
            !(is_sketch(own) && is_sketch(other))
                || 2.0 * overlap.metres > lines[own].metres.min(lines[other].metres)
        });
        Ok(all)
    };
    let mut all: Vec<_> =
        (0..lines.len()).into_par_iter().map(cheaper).collect::<Result<_, ImportError>>()?;
    for [other, own] in twins(lines, ends) {
        all[own].retain(|pair| pair.0 != other);
        all[own].push((other, Overlap { metres: lines[own].metres.max(lines[other].metres), weight: 1.0 }));
    }
    for own in 0..all.len() {
        let (before, rest) = all.split_at_mut(own);
        rest[0].iter().for_each(|&(other, overlap)| before[other].push((own, overlap)));
    }
    Ok(all)
}

/// Lines between the same two towns that may be one for all that is known: neither is drawn, or one is not and one is built.
fn twins(lines: &[Line], ends: impl Fn(&Line) -> [usize; 2]) -> Vec<[usize; 2]> {
    let (mut earlier, mut twins) = (HashMap::<_, Vec<usize>>::default(), Vec::new());
    let has_undrawn = lines.iter().any(|line| !line.is_drawn);
    for (own, line) in lines.iter().enumerate().filter(|_| has_undrawn) {
        let [from, to] = ends(line);
        let others = earlier.entry([from.min(to), from.max(to)]).or_default();
        let is_twin = |other: &Line| match [line, other].map(|own| own.is_drawn) {
            [true, true] => false,
            [false, false] => true,
            _ => line.is_built() || other.is_built(),
        };
        match others.iter().find(|&&other| is_twin(&lines[other])) {
            Some(&other) => twins.push([other, own]),
            None => others.push(own),
        }
    }
    twins
}

/// Of two legs, which are straight in degrees. `scale` has the metres of a degree there.
fn overlap(leg: [Position; 2], other: [Position; 2], scale: [f64; 2], width: f64) -> Option<Overlap> {
    let flat =
        |at: Position| [0, 1].map(|axis| (earth::beside(leg[0], at)[axis] - leg[0][axis]) * scale[axis]);
    let [east, north] = flat(leg[1]);
    let length = east.hypot(north);
    let [from, to] =
        other.map(flat).map(|[x, y]| [(x * east + y * north) / length, (y * east - x * north) / length]);
    let slope = (to[1] - from[1]) / (to[0] - from[0]);
    (slope.abs() <= MOST_TANGENT).then_some(())?;
    let (mut start, mut end) = (from[0].min(to[0]).max(0.0), from[0].max(to[0]).min(length));
    if slope != 0.0 {
        let [one, two] = [-width, width].map(|aside| from[0] + (aside - from[1]) / slope);
        (start, end) = (start.max(one.min(two)), end.min(one.max(two)));
    }
    let aside = |share: f64| (from[1] + slope * (start + share * (end - start) - from[0])).abs();
    // Legs that only meet at their ends overlap by what is lost in rounding.
    let metres = Some(end - start).filter(|&metres| metres > 1e-3 && aside(0.5) <= width)?;
    let weight =
        (0..8).map(|step| metres / 8.0 / (4.0 * aside((f64::from(step) + 0.5) / 8.0).max(ON_METRES))).sum();
    Some(Overlap { metres, weight })
}
