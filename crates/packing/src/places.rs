//! The `DD` lines, and what they say of the edges: those join vertices that are near, and cost by their length.

use crate::column::{BLOCK, Plain};
use crate::error::{Error, Result};
use crate::line::{self, Line};
use crate::number::Levelled;
use crate::stream::{Sink, Source};
use std::sync::OnceLock;

pub const SHORTEST_LINE: u64 = "DD 1 0 0\n".len() as u64;
/// Its three numbers, and its share of the curve.
pub const BYTES_EACH: u64 = 48;
/// So many decimals are taken for degrees, of which those of longitude are the shorter.
const PLACES_OF_DEGREES: u8 = 5;

pub struct Places {
    vertices: Vec<i64>,
    axes: [Levelled; 2],
    /// How long a unit of the first axis is, in those of the second.
    stretch: f32,
    curve: OnceLock<Curve>,
}

/// The lines in the order of a Hilbert curve, on which neighbours get near numbers.
struct Curve {
    lines: Vec<u32>,
    ranks: Vec<u32>,
}

/// Of the lines that may be places.
pub fn starts(text: &[u8]) -> impl Iterator<Item = usize> {
    text.starts_with(b"DD ")
        .then_some(0)
        .into_iter()
        .chain(memchr::memmem::find_iter(text, b"\nDD ").map(|at| at + 1))
}

impl Places {
    pub fn of(pieces: &[&[u8]]) -> Self {
        let read = |text: &[u8]| {
            let (mut vertices, mut axes) = (Vec::new(), <[Levelled; 2]>::default());
            for start in starts(text) {
                if let (Line::Place(vertex, [x, y]), _) = line::take(&mut &text[start..]) {
                    vertices.push(vertex);
                    axes[0].push(x);
                    axes[1].push(y);
                }
            }
            (vertices, axes)
        };
        let joined =
            crate::threads::map(pieces.to_vec(), read).into_iter().reduce(|mut all, (vertices, axes)| {
                all.0.extend(vertices);
                for (axis, more) in all.1.iter_mut().zip(axes) {
                    axis.values.extend(more.values);
                    axis.padded.extend(more.padded);
                }
                all
            });
        let (vertices, axes) = joined.unwrap_or_default();
        Self::new(vertices, axes.map(Levelled::level))
    }

    fn new(vertices: Vec<i64>, axes: [Levelled; 2]) -> Self {
        let unit = |axis: &Levelled| 10u32.pow(axis.places.into()) as f32;
        let [x, y] = &axes;
        let latitude =
            y.values.first().filter(|_| y.places >= PLACES_OF_DEGREES).map(|&it| it as f32 / unit(y));
        // Bhaskara's cosine, since the library's is not the same on all machines.
        let square = latitude.filter(|degrees| degrees.abs() < 89.0).map_or(0.0, |degrees| degrees * degrees);
        let stretch = (32_400.0 - 4.0 * square) / (32_400.0 + square) * unit(y) / unit(x);
        Self { vertices, axes, stretch, curve: OnceLock::new() }
    }

    pub fn pack(&self) -> Result<Vec<u8>> {
        let mut sink = Sink::new()?;
        self.axes.iter().for_each(|axis| sink.number(axis.places.into()));
        for (block, vertices) in self.vertices.chunks(BLOCK).enumerate() {
            sink.number(vertices.len() as u64);
            sink.block(vertices, &Plain)?;
            for axis in &self.axes {
                sink.levelled(axis, block * BLOCK..block * BLOCK + vertices.len(), &Plain)?;
            }
        }
        Ok(sink.bytes)
    }

    pub fn unpack(mut source: Source, most: u64) -> Result<Self> {
        let (mut vertices, mut axes) = (Vec::new(), [source.level()?, source.level()?]);
        while !source.0.is_empty() {
            let count = source.count()?;
            if (vertices.len() + count) as u64 > most {
                return Err(Error::Damaged);
            }
            vertices.extend(source.block(count, &Plain)?);
            axes.iter_mut().try_for_each(|axis| source.levelled(count, &Plain, axis))?;
        }
        Ok(Self::new(vertices, axes))
    }

    pub fn lines_from(&self, first: usize) -> impl Iterator<Item = Line<'static>> {
        let [x, y] = &self.axes;
        (first..self.count()).map(|at| Line::Place(self.vertices[at], [x.get(at), y.get(at)]))
    }

    pub fn count(&self) -> usize {
        self.vertices.len()
    }

    /// All that follows takes line `n` for vertex `n`. If it is another's, the guesses are merely bad.
    #[inline(always)]
    fn line_of(&self, vertex: i64) -> Option<usize> {
        usize::try_from(vertex).ok()?.checked_sub(1).filter(|&line| line < self.count())
    }

    /// At least 1.
    #[inline(always)]
    pub fn distance(&self, from: i64, to: i64) -> f32 {
        let Some((from, to)) = self.line_of(from).zip(self.line_of(to)) else { return 1.0 };
        let apart = |axis: &Levelled| axis.values[from].wrapping_sub(axis.values[to]) as f32;
        let (x, y) = (apart(&self.axes[0]) * self.stretch, apart(&self.axes[1]));
        (x * x + y * y).sqrt().max(1.0)
    }

    /// Numbers the vertices along the curve. Those with no place keep their numbers.
    pub fn rank(&self, vertices: &mut [i64]) {
        self.renumber(vertices, &self.curve().ranks);
    }

    pub fn unrank(&self, ranks: &mut [i64]) {
        self.renumber(ranks, &self.curve().lines);
    }

    fn renumber(&self, numbers: &mut [i64], table: &[u32]) {
        for number in numbers {
            *number = self.line_of(*number).map_or(*number, |line| i64::from(table[line]) + 1);
        }
    }

    fn curve(&self) -> &Curve {
        self.curve.get_or_init(|| {
            let [x, y] = self.axes.each_ref().map(|axis| {
                let least = axis.values.iter().copied().min().unwrap_or(0);
                let span = axis.values.iter().map(|value| value.abs_diff(least)).max().unwrap_or(0);
                let scale = f64::from(u16::MAX) / span.max(1) as f64;
                axis.values.iter().map(move |value| (value.abs_diff(least) as f64 * scale) as u32)
            });
            let keys =
                x.zip(y).zip(0..).map(|((x, y), line): (_, u64)| u64::from(hilbert(x, y)) << 32 | line);
            let mut keys = Vec::from_iter(keys);
            keys.sort_unstable();
            let (lines, mut ranks) =
                (Vec::from_iter(keys.iter().map(|&key| key as u32)), vec![0; keys.len()]);
            lines.iter().zip(0..).for_each(|(&line, rank)| ranks[line as usize] = rank);
            Curve { lines, ranks }
        })
    }
}

/// How far along the curve a point of 16 bits by 16 lies.
fn hilbert(x: u32, y: u32) -> u32 {
    let step = |(along, turn): (u32, u32), shift: u32| {
        let entry = u32::from(STEPS[(turn << 8 | (x >> shift & 15) << 4 | y >> shift & 15) as usize]);
        (along << 8 | entry >> 2, entry & 3)
    };
    [12, 8, 4, 0].into_iter().fold((0, 0), step).0
}

/// From how the curve is flipped and swapped, and four bits of each axis, to eight bits along it and its next turn.
static STEPS: [u16; 1024] = {
    let (mut steps, mut index) = ([0; 1024], 0);
    while index < steps.len() {
        let (mut flip, mut swap, mut along, mut bit) = (index >> 9, index >> 8 & 1, 0, 4);
        while bit > 0 {
            bit -= 1;
            let (x, y) = ((index >> (4 + bit) & 1) ^ flip, (index >> bit & 1) ^ flip);
            let (is_right, is_up) = if swap == 1 { (y, x) } else { (x, y) };
            (flip, swap) = (flip ^ (is_right & !is_up), swap ^ is_up ^ 1);
            along = along << 2 | (3 * is_right) ^ is_up;
        }
        steps[index] = (along << 2 | flip << 1 | swap) as u16;
        index += 1;
    }
    steps
};

#[test]
fn the_curve_goes_from_neighbour_to_neighbour() {
    for shift in [0, 5, 10] {
        let mut cells = Vec::from_iter((0..64u32).flat_map(|x| (0..64u32).map(move |y| (x, y))));
        cells.sort_by_key(|&(x, y)| hilbert(x << shift, y << shift));
        assert!(cells.windows(2).all(|it| it[0].0.abs_diff(it[1].0) + it[0].1.abs_diff(it[1].1) == 1));
    }
}
