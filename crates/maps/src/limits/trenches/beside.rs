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
/// A line that keeps beside a straight route between towns for so long does not merely cross it.
const SKETCH_METRES: f64 = 1000.0;
/// Any nearer, and a line lies on another.
const ON_METRES: f64 = 0.5;

#[derive(Clone, Copy, Default)]
pub struct Overlap {
    pub metres: f64,
    /// The same, with each metre counted less the further apart the two are. From 1 on they share a trench: after 2 m
    /// on one another, or after four times their distance.
    pub weight: f64,
}

impl Overlap {
    /// Whether the two lie on one another, nearly all the way.
    pub fn is_exact(&self) -> bool {
        self.weight >= 0.9 * self.metres / (4.0 * ON_METRES)
    }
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
) -> Result<Vec<Vec<(usize, Overlap)>>, ImportError> {
    // A straight line between towns says nothing of the streets that it takes.
    let is_sketch = |line: usize| !lines[line].is_drawn && !lines[line].course.is_empty();
    let drawn = (0..lines.len()).filter(|&own| !is_sketch(own));
    let legs = drawn.flat_map(|own| lines[own].course.array_windows().map(move |&leg| (leg, (own, leg))));
    let index = Index::new(legs).for_wide_searches();
    let sketches = Sketches::new(lines, is_sketch);
    let beside = |own: usize, width: &dyn Fn(usize) -> Option<f64>| {
        let mut all = Vec::<(usize, Overlap)>::new();
        for &leg in lines[own].course.array_windows() {
            let frame = Frame::of(leg);
            for (other, its) in index.along(leg, NEAR_METRES)? {
                all.extend(width(other).and_then(|width| Some((other, frame.overlap(its, width)?))));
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
        // One search finds each pair. In different blocks, a ring gets round each of the two by itself.
        _ if other >= own && !is_sketch(own) || lines[own].block != lines[other].block => None,
        [Kind::Road(one), Kind::Road(two)] if one != two => None,
        // A plan's cable has the level of its road. It may have had several.
        [Kind::Dug, _] | [_, Kind::Dug]
            if lines[own].layer.zip(lines[other].layer).is_some_and(|(a, b)| a != b) =>
        {
            Some(ON_METRES)
        }
        // Links are short, and those that tie a duct to its road all run one way.
        [Kind::Link, _] | [_, Kind::Link] => Some(ON_METRES),
        _ if is_vague[own] || is_vague[other] => Some(NEAR_METRES),
        _ => Some(LANE_METRES),
    };
    let found = |own: usize| {
        let mut all = beside(own, &|other| width(own, other))?;
        if is_sketch(own) {
            all.retain(|&(other, overlap)| follows(lines, [own, other], overlap));
            all.extend(sketches.along(own, |other| width(own, other))?);
        }
        Ok(Vec::from_iter(
            all.into_iter().map(|(other, overlap)| ([own.min(other), own.max(other)], overlap)),
        ))
    };
    let found: Vec<_> = (0..lines.len()).into_par_iter().map(found).collect::<Result<_, ImportError>>()?;
    let whole =
        |pair: [usize; 2]| Overlap { metres: lines[pair[0]].metres.max(lines[pair[1]].metres), weight: 1.0 };
    let mut pairs = Vec::from_iter(twins(lines, ends).into_iter().map(|pair| (pair, whole(pair))));
    pairs.extend(found.into_iter().flatten());
    pairs.sort_by_key(|own| own.0);
    pairs.dedup_by_key(|own| own.0);
    let mut all = vec![Vec::new(); lines.len()];
    for ([one, other], overlap) in pairs {
        all[one].push((other, overlap));
        all[other].push((one, overlap));
    }
    Ok(all)
}

/// Of two lines, of which one is a sketch.
fn follows(lines: &[Line], pair: [usize; 2], overlap: Overlap) -> bool {
    overlap.metres > SKETCH_METRES || 2.0 * overlap.metres > lines[pair[0]].metres.min(lines[pair[1]].metres)
}

/// Straight lines between towns, by their ends. They may all cross, but one follows another only from an end on.
struct Sketches<'a> {
    lines: &'a [Line],
    ends: Vec<(Position, Vec<usize>)>,
    index: Index<usize>,
}

impl<'a> Sketches<'a> {
    fn new(lines: &'a [Line], is_sketch: impl Fn(usize) -> bool) -> Self {
        let mut ends = HashMap::<_, (_, Vec<_>)>::default();
        for own in (0..lines.len()).filter(|&own| is_sketch(own)) {
            lines[own]
                .course
                .iter()
                .for_each(|&at| ends.entry(earth::key(at)).or_insert((at, Vec::new())).1.push(own));
        }
        let ends = Vec::from_iter(ends.into_values());
        let index = Index::new(ends.iter().map(|end| [end.0; 2]).zip(0..)).for_wide_searches();
        Self { lines, ends, index }
    }

    fn along(
        &self,
        own: usize,
        width: impl Fn(usize) -> Option<f64>,
    ) -> Result<Vec<(usize, Overlap)>, ImportError> {
        let leg = |line: usize| [0, 1].map(|end| self.lines[line].course[end]);
        let frame = Frame::of(leg(own));
        let ends = self.index.along(leg(own), 3.0 * NEAR_METRES)?.into_iter().map(|end| &self.ends[end]);
        let others =
            ends.filter(|end| frame.place(end.0)[1].abs() <= 3.0 * NEAR_METRES).flat_map(|end| &end.1);
        let beside = |&other: &usize| {
            let overlap = frame.overlap(leg(other), width(other).filter(|_| other != own)?)?;
            follows(self.lines, [own, other], overlap).then_some((other, overlap))
        };
        Ok(others.filter_map(beside).collect())
    }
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

/// Metres along a leg, and beside it. A leg is straight in degrees.
struct Frame {
    start: Position,
    scale: [f64; 2],
    ahead: [f64; 2],
    length: f64,
}

impl Frame {
    fn of([start, end]: [Position; 2]) -> Self {
        let scale = earth::metres_per_degree(earth::between([start, end], 0.5));
        let [east, north] = [0, 1].map(|axis| (earth::beside(start, end)[axis] - start[axis]) * scale[axis]);
        let length = east.hypot(north);
        Self { start, scale, ahead: [east / length, north / length], length }
    }

    fn place(&self, at: Position) -> [f64; 2] {
        let [x, y] =
            [0, 1].map(|axis| (earth::beside(self.start, at)[axis] - self.start[axis]) * self.scale[axis]);
        [x * self.ahead[0] + y * self.ahead[1], y * self.ahead[0] - x * self.ahead[1]]
    }

    fn overlap(&self, other: [Position; 2], width: f64) -> Option<Overlap> {
        let [from, to] = other.map(|end| self.place(end));
        let slope = (to[1] - from[1]) / (to[0] - from[0]);
        (slope.abs() <= MOST_TANGENT).then_some(())?;
        let (mut start, mut end) = (from[0].min(to[0]).max(0.0), from[0].max(to[0]).min(self.length));
        if slope != 0.0 {
            let [one, two] = [-width, width].map(|aside| from[0] + (aside - from[1]) / slope);
            (start, end) = (start.max(one.min(two)), end.min(one.max(two)));
        }
        let aside = |share: f64| (from[1] + slope * (start + share * (end - start) - from[0])).abs();
        // Legs that only meet at their ends overlap by what is lost in rounding.
        let metres = Some(end - start).filter(|&metres| metres > 1e-3 && aside(0.5) <= width)?;
        let weight = (0..8)
            .map(|step| metres / 8.0 / (4.0 * aside((f64::from(step) + 0.5) / 8.0).max(ON_METRES)))
            .sum();
        Some(Overlap { metres, weight })
    }
}
