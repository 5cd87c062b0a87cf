//! The `DD` lines, and what they say of the edges: those join vertices that are near, and cost by their length.

use crate::column::{BLOCK, Plain};
use crate::error::{Error, Result};
use crate::line::{self, Line};
use crate::number::Levelled;
use crate::stream::{Sink, Source};
use std::cell::OnceCell;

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
    curve: OnceCell<Curve>,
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
    pub fn of(text: &[u8]) -> Self {
        let (mut vertices, mut axes) = (Vec::new(), <[Levelled; 2]>::default());
        for start in starts(text) {
            if let (Line::Place(vertex, [x, y]), _) = line::take(&mut &text[start..]) {
                vertices.push(vertex);
                axes[0].push(x);
                axes[1].push(y);
            }
        }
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
        Self { vertices, axes, stretch, curve: OnceCell::new() }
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

    pub fn lines(&self) -> impl Iterator<Item = Line<'static>> {
        let [x, y] = &self.axes;
        self.vertices.iter().enumerate().map(|(at, &vertex)| Line::Place(vertex, [x.get(at), y.get(at)]))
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
fn hilbert(mut x: u32, mut y: u32) -> u32 {
    (0..16).rev().fold(0, |along, bit| {
        let (is_right, is_up) = (x >> bit & 1, y >> bit & 1);
        let flip = (is_right & !is_up).wrapping_neg();
        let swap = (x ^ y) & is_up.wrapping_sub(1);
        (x, y) = (x ^ flip ^ swap, y ^ flip ^ swap);
        along << 2 | (3 * is_right) ^ is_up
    })
}
