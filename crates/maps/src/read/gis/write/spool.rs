//! A layer whose rows come in any order and from any thread, and are kept packed. A country's then take a tenth of the memory.

use super::layer::{Keyed, Layer, Row, Table, around_both};
use super::types::Types;
use crate::earth::Position;
use crate::read::gis::attributes::Fields;
use crate::read::gis::named::Named;
use pieces::places;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// A slab has the rows of so many keys.
const KEYS_PER_SLAB: u32 = 1 << 19;
/// Enough to pack well, and few enough for every thread to have some of a slab's.
const ROWS_PER_BUNDLE: usize = 2048;
const USUAL_ROW_BYTES: usize = 256;
const LEVEL: i32 = 1;
const OWN: &str = "it was packed by this process";

pub struct Spool {
    outline: Layer,
    slabs: Mutex<BTreeMap<u32, Vec<Bundle>>>,
    types: Mutex<Types>,
}

struct Bundle {
    first_key: u32,
    count: usize,
    bounds: Option<[Position; 2]>,
    /// Each row's key, how many points it has, and its fields.
    rows: Box<[u8]>,
    points: Box<[u8]>,
}

/// Each row's fields, with something more of it.
pub fn pack_fields<'a, T: Serialize>(rows: impl Iterator<Item = (T, &'a Fields)>) -> io::Result<Vec<u8>> {
    let listed = Vec::from_iter(rows.map(|(more, fields)| (more, &fields.0)));
    let bytes = Vec::with_capacity(listed.len() * USUAL_ROW_BYTES);
    zstd::bulk::compress(&postcard::to_io(&listed, bytes).map_err(io::Error::other)?, LEVEL)
}

pub fn unpack_fields<T: DeserializeOwned>(
    packed: &[u8],
) -> Option<impl Iterator<Item = (T, Fields)> + use<T>> {
    let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    let listed: Vec<(T, Named)> =
        postcard::from_bytes(&zstd::bulk::decompress(packed, bytes as usize).ok()?).ok()?;
    Some(listed.into_iter().map(|(more, own)| (more, Fields(own))))
}

impl Bundle {
    fn of(keys: &[u32], rows: &[Row]) -> io::Result<Self> {
        let befores = [0].iter().chain(keys);
        let listed = keys.iter().zip(befores).zip(rows);
        let listed = listed.map(|((key, before), row)| ((key - before, row.polyline.len()), &row.fields));
        let mut points = Vec::with_capacity(rows.iter().map(|row| row.polyline.len()).sum());
        rows.iter().for_each(|row| points.extend((points.len() as u32..).zip(row.polyline.iter().copied())));
        Ok(Self {
            first_key: keys[0],
            count: rows.len(),
            bounds: rows.iter().filter_map(Row::bounds).reduce(around_both),
            rows: pack_fields(listed)?[..].into(),
            points: places::pack(&points).map_err(io::Error::other)?[..].into(),
        })
    }

    fn rows(&self) -> Vec<(u32, Row)> {
        let (mut points, mut key) = (places::unpack(&self.points, u32::MAX).expect(OWN).into_iter(), 0);
        let row = |((step, count), fields): ((u32, usize), _)| {
            key += step;
            (key, Row { polyline: points.by_ref().take(count).map(|own| own.1).collect(), fields })
        };
        unpack_fields(&self.rows).expect(OWN).map(row).collect()
    }
}

impl Spool {
    /// `outline` has no rows.
    pub fn new(outline: Layer) -> Self {
        Self { outline, slabs: Mutex::default(), types: Mutex::default() }
    }

    fn slabs(&self) -> MutexGuard<'_, BTreeMap<u32, Vec<Bundle>>> {
        self.slabs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// No other row has one of their keys. All rows are read in their order.
    pub fn add(&self, some: Keyed) -> io::Result<()> {
        let (Keyed { keys, mut rows }, types) =
            (some, Types::of(some.par_iter().map(|(key, row)| (key, &row.fields))));
        self.types.lock().unwrap_or_else(PoisonError::into_inner).merge(&types);
        let slabs = keys.chunk_by(|one, next| one / KEYS_PER_SLAB == next / KEYS_PER_SLAB);
        let bundles = slabs.flat_map(|keys| keys.chunks(ROWS_PER_BUNDLE));
        let bundles = Vec::from_iter(bundles.filter_map(|keys| Some((keys, rows.split_off(..keys.len())?))));
        bundles.into_par_iter().try_for_each(|(keys, rows)| {
            let bundle = Bundle::of(keys, rows)?;
            self.slabs().entry(keys[0] / KEYS_PER_SLAB).or_default().push(bundle);
            Ok(())
        })
    }

    pub fn into_layer(self) -> Layer {
        let mut rows = Vec::with_capacity(self.count());
        std::mem::take(&mut *self.slabs())
            .into_values()
            .for_each(|mut slab| rows.append(&mut unpacked(&mut slab)));
        Layer { rows, ..self.outline }
    }
}

fn unpacked(slab: &mut [Bundle]) -> Vec<Row> {
    slab.sort_unstable_by_key(|bundle| bundle.first_key);
    let bundles = Vec::from_par_iter(slab.par_iter().with_max_len(1).map(Bundle::rows));
    let mut rows = Vec::new();
    crate::parallel::make_room(&mut rows, slab.iter().map(|bundle| bundle.count).sum());
    bundles.into_iter().for_each(|mut own| rows.append(&mut own));
    rows.par_sort_by_key(|row| row.0);
    rows.into_par_iter().map(|row| row.1).collect()
}

impl Table for Spool {
    fn outline(&self) -> &Layer {
        &self.outline
    }

    fn count(&self) -> usize {
        self.slabs().values().flatten().map(|bundle| bundle.count).sum()
    }

    fn bounds(&self) -> Option<[Position; 2]> {
        self.slabs().values().flatten().filter_map(|bundle| bundle.bounds).reduce(around_both)
    }

    fn types(&self) -> Types {
        self.types.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Meanwhile the next slab is unpacked, and the last is freed. `work` must not read this spool.
    fn try_each(&self, work: &mut dyn FnMut(&[Row]) -> io::Result<()>) -> io::Result<()> {
        let (mut slabs, mut rows, mut last) = (self.slabs(), None::<Vec<Row>>, None::<Vec<Row>>);
        for slab in slabs.values_mut().map(Some).chain([None]) {
            let mut next = None;
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| next = slab.map(|own| unpacked(own)));
                scope.spawn(|_| last.take().unwrap_or_default().into_par_iter().for_each(drop));
                rows.iter().try_for_each(|own| work(own))
            })?;
            last = std::mem::replace(&mut rows, next);
        }
        Ok(())
    }
}
