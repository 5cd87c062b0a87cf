//! Answers a map's questions. Each answer is small, whatever the plan's size.

use super::format::{Bounds, CELL_BITS, Chunk, Index, Shapes, folded, in_degrees, in_steps};
use crate::read::gis::write::{self, Layer, Row, unpack_fields};
use crate::read::gis::{Fields, Shape};
use bytes::Bytes;
use memchr::memmem;
use rayon::prelude::*;

/// A tile has under a tenth as many, unless a city is finer than the last level.
const MOST_SHAPES: usize = 1 << 20;
const MOST_FEATURES: usize = 2000;
const MOST_NAMES: usize = 200;
const MOST_MATCHES: usize = 8;
/// A cell of zoom 0 is about 2^25 steps wide, and a shape's points are sent to a 32nd of one.
const SHIFT_AT_ZOOM_0: u32 = 32 - CELL_BITS - 5;

/// What a map shows.
#[derive(Clone, Copy)]
pub struct Window {
    /// At 0 a tile of 256 pixels is the world.
    pub zoom: u32,
    /// West, south, east and north.
    pub sides: [f64; 4],
}

pub struct Pyramid {
    bytes: Bytes,
    index: Index,
}

impl Window {
    fn bounds(&self) -> Bounds {
        let [west, south, east, north] = self.sides;
        Bounds(in_steps([west, south]), in_steps([east, north]))
    }
}

fn geojson(head: Fields, rows: Vec<Row>) -> Vec<u8> {
    let (lines, points) = rows.into_iter().partition(|own| own.polyline.len() > 1);
    let layer = |shape, rows| Layer { name: "", shape: Some(shape), columns: &[], rows };
    let mut out = Vec::new();
    write::geojson(&head, &[&layer(Shape::Line, lines), &layer(Shape::Point, points)], &mut out)
        .expect("memory takes any bytes");
    out
}

impl Pyramid {
    pub fn open(bytes: Bytes) -> Option<Self> {
        let start = u64::from_le_bytes(*bytes.last_chunk()?) as usize;
        Some(Self { index: postcard::from_bytes(bytes.get(start..)?).ok()?, bytes })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The plan's GeoJSON with no features, and with an `overview` of those.
    pub fn head(&self) -> Bytes {
        self.bytes.slice(self.index.head.clone())
    }

    pub fn report(&self) -> Bytes {
        self.bytes.slice(self.index.report.clone())
    }

    fn chunks(&self, window: Window) -> impl Iterator<Item = &Chunk> {
        let bounds = window.bounds();
        self.index
            .chunks
            .iter()
            .take_while(move |own| own.level <= window.zoom)
            .filter(move |own| own.bounds.meets(&bounds))
    }

    /// All that is to be painted: a byte that says by how many bits the points are shifted, and then [`Shapes`].
    pub fn shapes(&self, window: Window) -> Vec<u8> {
        let (bounds, shift) = (window.bounds(), SHIFT_AT_ZOOM_0.saturating_sub(window.zoom));
        let (mut shapes, mut count, mut coarse) = (Shapes::default(), 0, Vec::new());
        for chunk in self.chunks(window) {
            Shapes::each(&self.bytes[chunk.shapes.clone()], |mark, points| {
                if Bounds::of(points.iter().copied()).meets(&bounds) {
                    coarse.clear();
                    coarse.extend(points.iter().map(|at| at.map(|own| own >> shift)));
                    coarse.dedup();
                    // A line stays one.
                    coarse.resize(coarse.len().max(points.len().min(2)), coarse[0]);
                    shapes.add(mark, coarse.iter().copied());
                    count += 1;
                }
            });
            if count > MOST_SHAPES {
                break;
            }
        }
        [vec![shift as u8], shapes.bytes()].concat()
    }

    /// Those that are `wanted`, by their places in the chunk and their bounds.
    fn rows(&self, chunk: &Chunk, wanted: impl Fn(usize, Bounds) -> bool) -> Vec<Row> {
        let mut lines = Vec::new();
        Shapes::each(&self.bytes[chunk.shapes.clone()], |_, points| {
            let is_wanted = wanted(lines.len(), Bounds::of(points.iter().copied()));
            lines.push(is_wanted.then(|| Vec::from_iter(points.iter().copied().map(in_degrees))));
        });
        let fields =
            lines.iter().any(Option::is_some).then(|| unpack_fields::<()>(&self.bytes[chunk.fields.clone()]));
        let row = |(polyline, ((), fields))| Some(Row { polyline: polyline?, fields });
        lines.into_iter().zip(fields.flatten().into_iter().flatten()).filter_map(row).collect()
    }

    /// The GeoJSON of what is painted in a small window.
    pub fn features(&self, window: Window) -> Vec<u8> {
        let bounds = window.bounds();
        let rows = self.chunks(window).flat_map(|chunk| self.rows(chunk, |_, own| own.meets(&bounds)));
        geojson(Fields::default(), rows.take(MOST_FEATURES).collect())
    }

    /// The same of some sites that have names, spread over a window of any size.
    pub fn names(&self, window: Window) -> Vec<u8> {
        let (bounds, chunks) =
            (window.bounds(), self.chunks(window).filter(|own| own.has_names).take(MOST_NAMES));
        let rows = chunks.flat_map(|chunk| self.rows(chunk, |_, own| own.meets(&bounds)));
        let named = rows.filter(|Row { fields, .. }| {
            fields.cell("name").is_some_and(|own| Some(own) != fields.cell("site"))
        });
        geojson(Fields::default(), named.take(MOST_NAMES).collect())
    }

    /// The same of the first sites whose id or name has every word, with the `count` of all. Whole matches come first, then starts.
    pub fn search(&self, text: &str) -> Vec<u8> {
        let wanted = folded(text.trim());
        let words = Vec::from_iter(wanted.split_whitespace().map(memmem::Finder::new));
        let forms = [format!("\t{wanted}\t"), format!("\t{wanted}"), String::new()];
        let forms = forms.each_ref().map(memmem::Finder::new);
        let first = |mut found: Vec<_>| {
            found.sort_unstable();
            found.truncate(MOST_MATCHES);
            found
        };
        let of_chunk = |zstd: &mut zstd::bulk::Decompressor, (number, chunk): (usize, &Chunk)| {
            let packed = &self.bytes[chunk.words.clone()];
            let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
            let has_all = |text: &[u8]| words.iter().all(|word| word.find(text).is_some());
            let text = zstd.decompress(packed, bytes as usize).ok().filter(|text| has_all(text))?;
            let lines = text.split(|&byte| byte == b'\n').enumerate().filter(|(_, line)| has_all(line));
            let rank = |line| forms.iter().position(|form| form.find(line).is_some());
            let found = Vec::from_iter(lines.map(|(place, line)| (rank(line), number, place)));
            Some((found.len(), first(found)))
        };
        let chunks = self
            .index
            .chunks
            .par_iter()
            .enumerate()
            .filter(|(_, own)| !own.words.is_empty() && !words.is_empty());
        let (count, found) = chunks
            .map_init(Default::default, of_chunk)
            .flatten()
            .reduce(Default::default, |one, other| (one.0 + other.0, first([one.1, other.1].concat())));
        let rows = found
            .into_iter()
            .flat_map(|(_, chunk, place)| self.rows(&self.index.chunks[chunk], |own, _| own == place));
        geojson(Fields::default().with("count", count), rows.collect())
    }
}
