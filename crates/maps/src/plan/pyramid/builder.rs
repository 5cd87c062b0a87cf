//! Makes a pyramid of rows that come from any thread. Each batch is thinned by itself, so its rows should lie together.

use super::format::{Bounds, CELL_BITS, Chunk, Index, LAST_LEVEL, LOOKS, Mark, Point, Shapes};
use super::format::{folded, in_degrees, in_steps, short};
use crate::earth::Position;
use crate::plan::layers::Plan;
use crate::plan::{bill, equipment};
use crate::price::row::DROP;
use crate::read::gis::Fields;
use crate::read::gis::write::{Row, pack_fields};
use pieces::{Demand, File};
use rayon::prelude::*;
use serde_json::json;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

const FEATURES_PER_CHUNK: usize = 512;
/// The page takes its classes of cost and of route from about so many sites.
const SAMPLE: u64 = 4000;
/// Of the Hilbert curve.
const ORDER: u32 = CELL_BITS + LAST_LEVEL;
/// Half a turn, in steps.
const HALF_TURN: i32 = 1_800_000_000;
/// Along the curve, a site this far on is about four times as far away as its neighbour.
const FAR_NEIGHBOUR: usize = 12;
const WORDS_LEVEL: i32 = 1;

struct Feature<'a> {
    mark: Mark,
    polyline: &'a [Position],
    fields: Option<&'a Fields>,
    is_drop: bool,
    /// It may be anywhere, such as where its latitude and longitude were swapped.
    is_left_out: bool,
}

/// A feature's place in its batch, with where it belongs in the pyramid.
struct Ranked {
    level: u32,
    key: u64,
    place: usize,
}

#[derive(Default)]
struct Built {
    bytes: Vec<u8>,
    chunks: Vec<Chunk>,
    /// How many have each look.
    counts: [usize; LOOKS.len()],
    /// One of each look and phase, and the sample.
    kinds: BTreeSet<Mark>,
    sample: Vec<Mark>,
    spacings: Vec<f64>,
    /// Of each batch's sites, east of Greenwich and west of it.
    corners: [Vec<Point>; 2],
}

pub struct Builder {
    built: Mutex<Built>,
    sites_per_sample: usize,
}

fn look(name: &str) -> i32 {
    LOOKS.iter().position(|own| *own == name).expect("it is one of them") as i32
}

/// On the plane of the page's map, where the world is a square of side 1.
fn flat([longitude, latitude]: Position) -> [f64; 2] {
    let north = latitude.clamp(-85.0, 85.0).to_radians().tan().asinh();
    [0.5 + longitude / 360.0, 0.5 - north / std::f64::consts::TAU]
}

impl<'a> Feature<'a> {
    fn of(Row { polyline, fields }: &'a Row) -> Option<Self> {
        let number = |name| fields.cell(name)?.parse::<f64>().ok();
        let (kind, status) = (fields.cell("kind")?, fields.cell("status").unwrap_or_default());
        let is_customer = kind == "site" && fields.flag("source") != Some(true);
        let name = match (&*kind, &*status) {
            ("cable", "existing") => "existing",
            ("cable", _) => "new",
            (equipment::CABINET, _) => "cabinet",
            ("site", bill::DOES_NOT_PAY) => "unserved",
            ("site", _) if !is_customer => "exchange",
            ("site", bill::SERVED) => "served",
            ("site", _) => "unserved",
            // Splitters stand in their cabinets.
            _ => return None,
        };
        let cost = || Some(number("cost_share")? / number("premises").filter(|&own| own > 0.0)?);
        let [cost, route] = if is_customer { [cost(), number("route_metres")].map(short) } else { [0; 2] };
        let mark = [look(name), number("phase").map_or(0, |own| own as i32), cost, route];
        let (is_drop, is_left_out) =
            (kind == "cable" && bill::class(fields) == DROP, status == bill::LEFT_OUT);
        (!polyline.is_empty()).then_some(Self { mark, polyline, fields: Some(fields), is_drop, is_left_out })
    }

    fn points(&self) -> impl ExactSizeIterator<Item = Point> {
        self.polyline.iter().copied().map(in_steps)
    }

    /// The least at which it is longer than a cell.
    fn level_by_size(&self) -> u32 {
        if self.polyline.len() < 2 {
            return LAST_LEVEL;
        }
        let Bounds(low, high) = Bounds::of(self.points());
        let [low, high] = [low, high].map(in_degrees).map(flat);
        let size = (high[0] - low[0]).max(low[1] - high[1]);
        ((-size.log2()).ceil() as u32).saturating_sub(CELL_BITS).min(LAST_LEVEL)
    }
}

/// Along the curve, which passes through each cell of any size in one stretch.
fn ranked(features: &[Feature]) -> Vec<Ranked> {
    let mut all = Vec::from_par_iter(features.par_iter().enumerate().map(|(place, own)| {
        let [x, y] =
            flat(own.polyline[0]).map(|own| ((own * f64::from(1 << ORDER)) as u32).min((1 << ORDER) - 1));
        Ranked { level: own.level_by_size(), key: fast_hilbert::xy2h(x, y, ORDER as u8), place }
    }));
    all.par_sort_unstable_by_key(|own| (own.key, own.place));
    let mut last = [None; LOOKS.len()];
    // A drop's site stands for it, until it is long enough to be seen.
    for own in all.iter_mut().filter(|own| !features[own.place].is_drop) {
        let before = last[features[own.place].mark[0] as usize].replace(own.key);
        let shared =
            before.map_or(0, |before: u64| ((before ^ own.key) << (64 - 2 * ORDER)).leading_zeros() / 2);
        own.level = own.level.min((shared + 1).saturating_sub(CELL_BITS));
    }
    all
}

fn packed(level: u32, features: &[&Feature]) -> io::Result<(Chunk, [Vec<u8>; 3])> {
    let (mut shapes, mut words, mut has_names) = (Shapes::default(), String::new(), false);
    features.iter().for_each(|own| shapes.add(own.mark, own.points()));
    let all_fields = || features.iter().filter_map(|own| own.fields);
    for fields in all_fields().filter(|_| features[0].polyline.len() == 1) {
        let id = fields.cell("site").or_else(|| fields.cell(equipment::CABINET)).unwrap_or_default();
        let name = fields.cell("name").filter(|name| *name != id).unwrap_or_default();
        has_names |= !name.is_empty();
        words.extend(["\t", &folded(&id), "\t", &folded(&name), "\t\n"]);
    }
    let fields = all_fields().next().map(|_| pack_fields(all_fields().map(|own| ((), own)))).transpose()?;
    let words =
        (!words.is_empty()).then(|| zstd::bulk::compress(words.as_bytes(), WORDS_LEVEL)).transpose()?;
    let bounds = Bounds::of(features.iter().flat_map(|own| own.points()));
    let chunk = Chunk { level, bounds, has_names, shapes: 0..0, fields: 0..0, words: 0..0 };
    Ok((chunk, [shapes.bytes(), fields.unwrap_or_default(), words.unwrap_or_default()]))
}

impl Built {
    fn block(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    /// West, south, east and north. A country that straddles the date line stays in one piece.
    fn extent(&self) -> Option<[f64; 4]> {
        let Bounds(low, high) = Bounds::of(self.corners.concat());
        let ([mut west, south], [mut east, north]) = (in_degrees(low), in_degrees(high));
        let [eastern, western] = self.corners.clone().map(Bounds::of);
        let is_split = self.corners.iter().all(|own| !own.is_empty());
        if is_split && i64::from(eastern.0[0]) - i64::from(western.1[0]) > HALF_TURN.into() {
            (west, east) = (in_degrees(eastern.0)[0], in_degrees(western.1)[0] + 360.0);
        }
        (low[0] <= high[0]).then_some([west, south, east, north])
    }

    /// What the page would work out if it had all features.
    fn overview(&mut self) -> Fields {
        let count = |looks: &[&str]| looks.iter().map(|own| self.counts[look(own) as usize]).sum::<usize>();
        let (cables, sites) = (count(&["new", "existing"]), count(&["served", "unserved", "site"]));
        let tally = json!({"cables": cables, "sites": sites, "served": count(&["served"])});
        self.spacings.sort_unstable_by(f64::total_cmp);
        Fields::default()
            .with("tally", tally)
            .with("extent", self.extent())
            .with("spacing", self.spacings.get(self.spacings.len() / 2))
            .with("looks", LOOKS)
            .with("marks", Vec::from_iter(self.kinds.iter().chain(&self.sample)))
    }

    fn finish(mut self, head: &[u8], report: &[u8]) -> io::Result<Vec<u8>> {
        let (head, report) = (self.block(head), self.block(report));
        self.chunks.sort_by_key(|own| (own.level, own.bounds.0));
        let index = postcard::to_stdvec(&Index { chunks: std::mem::take(&mut self.chunks), head, report });
        let start = self.block(&index.map_err(io::Error::other)?).start as u64;
        self.block(&start.to_le_bytes());
        Ok(self.bytes)
    }
}

impl Builder {
    pub fn new(file: &File) -> Self {
        let sites_per_sample = (file.manifest.total(|piece| piece.sites) / SAMPLE).max(1) as usize;
        Self { built: Mutex::default(), sites_per_sample }
    }

    /// They are all lines, or all points.
    pub fn add(&self, rows: &[Row]) -> io::Result<()> {
        self.add_features(&Vec::from_par_iter(rows.par_iter().filter_map(Feature::of)))
    }

    fn add_features(&self, features: &[Feature]) -> io::Result<()> {
        let mut all = ranked(features);
        let sites =
            Vec::from_iter(all.iter().map(|own| &features[own.place]).filter(|own| own.polyline.len() == 1));
        all.par_sort_by_key(|own| own.level);
        let chunks =
            all.chunk_by(|one, next| one.level == next.level).flat_map(|own| own.chunks(FEATURES_PER_CHUNK));
        let pack = |some: &[Ranked]| {
            packed(some[0].level, &Vec::from_iter(some.iter().map(|own| &features[own.place])))
        };
        let chunks = Vec::from_iter(chunks).into_par_iter().map(pack).collect::<io::Result<Vec<_>>>()?;
        let (mut counts, mut kinds) = ([0; LOOKS.len()], BTreeSet::new());
        for &Feature { mark: [look, phase, ..], .. } in features {
            counts[look as usize] += 1;
            kinds.insert([look, phase, 0, 0]);
        }
        let wanted = || sites.iter().filter(|own| !own.is_left_out).map(|own| in_steps(own.polyline[0]));
        let sides = [false, true].map(|is_west| Bounds::of(wanted().filter(|at| (at[0] < 0) == is_west)));

        let built = &mut *self.built.lock().unwrap_or_else(PoisonError::into_inner);
        for (chunk, blocks) in chunks {
            let [shapes, fields, words] = blocks.map(|own| built.block(&own));
            built.chunks.push(Chunk { shapes, fields, words, ..chunk });
        }
        built.counts.iter_mut().zip(counts).for_each(|(all, own)| *all += own);
        built.kinds.append(&mut kinds);
        for (corners, Bounds(low, high)) in built.corners.iter_mut().zip(sides) {
            corners.extend([low, high].into_iter().filter(|_| low[0] <= high[0]));
        }
        for place in (self.sites_per_sample / 2..sites.len()).step_by(self.sites_per_sample) {
            built.sample.push(sites[place].mark);
            let other =
                sites.get(place + FAR_NEIGHBOUR).unwrap_or(&sites[place.saturating_sub(FAR_NEIGHBOUR)]);
            let [own, other] = [sites[place], other].map(|own| flat(own.polyline[0]));
            built.spacings.push((own[0] - other[0]).hypot(own[1] - other[1]) / 4.0);
        }
        Ok(())
    }

    /// With the rows that the plan still has.
    pub fn finish_plan(self, mut plan: Plan) -> io::Result<Vec<u8>> {
        [&plan.cables, &plan.sites]
            .into_iter()
            .chain(&plan.equipment)
            .try_for_each(|own| self.add(&own.rows))?;
        let mut built = self.built.into_inner().unwrap_or_else(PoisonError::into_inner);
        let (mut head, mut report) = (Vec::new(), Vec::new());
        // A country's tree is tens of megabytes, and the others change while it stays.
        ["tree", "status", "lower_bound"].into_iter().for_each(|name| plan.head.remove(name));
        plan.geojson(plan.head.clone().with("overview", built.overview()), &[], &mut head)?;
        crate::read::gis::write::geojson(&Fields::default(), &[&plan.report], &mut report)?;
        built.finish(&head, &report)
    }

    /// Of a file's sites, with no plan.
    pub fn of_sites(file: &File) -> io::Result<Vec<u8>> {
        let builder = Self::new(file);
        (0..file.pieces()).into_par_iter().with_max_len(1).try_for_each(|piece| {
            let (sites, places) =
                file.sites(piece).and_then(|own| Ok((own, file.places(piece)?))).map_err(io::Error::other)?;
            let mut places = places.iter().peekable();
            let feature = |site: &pieces::Site| {
                while places.next_if(|own| own.0 < site.vertex).is_some() {}
                let polyline = std::slice::from_ref(&places.next_if(|own| own.0 == site.vertex)?.1);
                let mark = [look(if site.demand? == Demand::Root { "exchange" } else { "site" }), 0, 0, 0];
                Some(Feature { mark, polyline, fields: None, is_drop: false, is_left_out: false })
            };
            builder.add_features(&Vec::from_iter(sites.iter().filter_map(feature)))
        })?;
        let mut built = builder.built.into_inner().unwrap_or_else(PoisonError::into_inner);
        let head = json!({"geographic": true, "notes": [], "bill": [], "overview": built.overview()});
        built.finish(head.to_string().as_bytes(), br#"{"features":[]}"#)
    }
}
