//! A pyramid's bytes: the chunks' blocks, the index, and where that begins. Only the build that wrote them reads them.

use crate::earth::{Position, STEPS_PER_DEGREE};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// A tile of zoom 0 is the world, and has 2^7 cells each way.
pub const CELL_BITS: u32 = 7;
/// Its cells are under five metres wide.
pub const LAST_LEVEL: u32 = 16;

/// As the page names them.
pub const LOOKS: [&str; 7] = ["new", "existing", "served", "unserved", "exchange", "cabinet", "site"];

/// In steps of a ten-millionth of a degree.
pub type Point = [i32; 2];

pub fn in_steps(at: Position) -> Point {
    at.map(|degrees| (degrees * STEPS_PER_DEGREE).round() as i32)
}

pub fn in_degrees(at: Point) -> Position {
    at.map(|steps| f64::from(steps) / STEPS_PER_DEGREE)
}

/// The south-west corner, and the north-east one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bounds(pub Point, pub Point);

impl Bounds {
    pub fn of(points: impl IntoIterator<Item = Point>) -> Self {
        let nothing = Self([i32::MAX; 2], [i32::MIN; 2]);
        points.into_iter().fold(nothing, |Self(low, high), at| {
            Self([0, 1].map(|axis| low[axis].min(at[axis])), [0, 1].map(|axis| high[axis].max(at[axis])))
        })
    }

    pub fn meets(&self, other: &Self) -> bool {
        (0..2).all(|axis| self.0[axis] <= other.1[axis] && other.0[axis] <= self.1[axis])
    }
}

/// What colours a feature: its place in [`LOOKS`], its phase, its cost for each premise and its route's length. 0 is none, and the
/// last two are [`short`].
pub type Mark = [i32; 4];

/// The first 20 bits of a float, plus one.
pub fn short(figure: Option<f64>) -> i32 {
    figure.map_or(0, |own| ((own as f32).to_bits() >> 12) as i32 + 1)
}

/// Each is its mark, how many points it has, and a step to each from the one before. As bytes, those are zigzag LEB128, after
/// their count.
#[derive(Default)]
pub struct Shapes {
    numbers: Vec<i32>,
    last: Point,
}

impl Shapes {
    pub fn add(&mut self, mark: Mark, points: impl ExactSizeIterator<Item = Point>) {
        self.numbers.extend(mark);
        self.numbers.push(points.len() as i32);
        for at in points {
            self.numbers.extend([0, 1].map(|axis| at[axis].wrapping_sub(self.last[axis])));
            self.last = at;
        }
    }

    pub fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.numbers).expect("they are only numbers")
    }

    pub fn each(bytes: &[u8], mut work: impl FnMut(Mark, &[Point])) {
        let numbers: Vec<i32> = postcard::from_bytes(bytes).unwrap_or_default();
        let (mut rest, mut points, mut last) = (&numbers[..], Vec::new(), [0i32; 2]);
        while let [look, phase, cost, route, count, ref more @ ..] = *rest {
            let steps;
            (steps, rest) = more.split_at(2 * count as usize);
            points.clear();
            for step in steps.as_chunks::<2>().0 {
                last = [0, 1].map(|axis| last[axis].wrapping_add(step[axis]));
                points.push(last);
            }
            work([look, phase, cost, route], &points);
        }
    }
}

/// Features of one level that lie together.
#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub level: u32,
    pub bounds: Bounds,
    pub has_names: bool,
    pub shapes: Range<usize>,
    /// Empty until there is a plan.
    pub fields: Range<usize>,
    /// Under zstd, each one's id and name, [`folded`], with a tab before each of those and a line feed after. Empty for cables.
    pub words: Range<usize>,
}

#[derive(Serialize, Deserialize)]
pub struct Index {
    /// The coarsest first.
    pub chunks: Vec<Chunk>,
    /// These two are GeoJSON.
    pub head: Range<usize>,
    pub report: Range<usize>,
}

/// With no case, no accents and no breaks.
pub fn folded(text: &str) -> String {
    let plain = match text.is_ascii() {
        true => text.to_ascii_lowercase(),
        false => String::from_iter(text.nfd().filter(|&own| !is_combining_mark(own)))
            .to_lowercase()
            .replace('ß', "ss"),
    };
    if plain.contains(['\t', '\n']) { plain.replace(['\t', '\n'], " ") } else { plain }
}
