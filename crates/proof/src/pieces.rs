//! The checker's own reading of a file that is in pieces. `crates/pieces/README.md` has the layout.

use crate::listing::{Listing, MAX_PLACES, MAX_VERTICES, Number};
use crate::rejection::{ensure, rejection};
use crate::units::Ends;
use crate::{Checked, Cost, MAX_COST, Vertex};
use bigdecimal::BigDecimal;
use rayon::prelude::*;
use serde::Deserialize;

const MAGIC: &[u8] = b"gridwise-0.6-instance-in-pieces\n";
const FORMAT: u32 = 1;
const MOST_PER_BYTE: u64 = 4096;
const MAX_EDGES: u64 = 300_000_000;
/// So many pieces for each thread are decoded at once.
const PIECES_EACH: usize = 2;

/// As far as the problem needs it.
#[derive(Deserialize)]
struct Manifest {
    _name: String,
    vertices: u32,
    decimals: u32,
    limit: Option<u32>,
    _is_of_roads: bool,
    head: Block,
    pieces: Vec<Piece>,
}

#[derive(Deserialize)]
struct Piece {
    edges: u32,
    sites: u32,
    _prizes: u32,
    _bounds: Option<[f64; 4]>,
    graph: Block,
    _places_and_legend: [Block; 2],
}

#[derive(Deserialize)]
struct Block {
    bytes: u64,
    hash: [u8; 32],
}

/// A file whose manifest has been read, and none of its blocks.
pub(crate) struct Opened<'a> {
    hash: [u8; 32],
    pub vertex_count: usize,
    pub edge_count: usize,
    pub decimals: u32,
    pub limit: Option<u32>,
    blocks: Vec<(Piece, &'a [u8])>,
}

/// What one piece lists.
pub(crate) struct Part {
    /// Each with its number and its length.
    pub edges: Vec<(u32, Ends, Cost, u32)>,
    /// A vertex, its role, and any prize and allowance.
    pub sites: Vec<(Vertex, u64, Option<Cost>, Option<u32>)>,
}

impl Number for u64 {
    fn places(&self) -> i64 {
        0
    }

    /// It is never counted in a finer place than its own.
    fn in_units(&self, places: i64) -> Cost {
        let unit = 10u64.checked_pow(places.unsigned_abs() as u32);
        MAX_COST.min(if places == 0 { *self } else { unit.map_or(0, |unit| self / unit) })
    }

    fn exactly(&self) -> Checked<BigDecimal> {
        Ok((*self).into())
    }
}

/// With the hash of its manifest. `None` for a file of another form.
pub(crate) fn read(file: &[u8]) -> Checked<Option<([u8; 32], Listing<u64>)>> {
    open(file)?.map(|file| Ok((file.hash, listing(&file).map_err(|why| why.at("the file"))?))).transpose()
}

/// `None` for a file of another form.
pub(crate) fn open(file: &[u8]) -> Checked<Option<Opened<'_>>> {
    file.strip_prefix(MAGIC).map(|rest| opened(rest).map_err(|why| why.at("the file"))).transpose()
}

fn take<'a>(unread: &mut &'a [u8], bytes: u64) -> Checked<&'a [u8]> {
    let taken = usize::try_from(bytes).ok().and_then(|bytes| unread.split_off(..bytes));
    taken.ok_or_else(|| rejection!("it is truncated"))
}

fn word(unread: &mut &[u8]) -> Checked<u32> {
    Ok(take(unread, 4)?.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte)))
}

fn opened(mut unread: &[u8]) -> Checked<Opened<'_>> {
    ensure!(word(&mut unread)? == FORMAT, "its format is not one that the checker knows");
    let length = word(&mut unread)?;
    let (stated, manifest) = (take(&mut unread, 32)?, take(&mut unread, length.into())?);
    let hash = blake3::hash(manifest);
    ensure!(hash.as_bytes() == stated, "its manifest is damaged");
    let manifest: Manifest =
        postcard::from_bytes(manifest).map_err(|_| rejection!("its manifest is malformed"))?;
    let count: u64 = manifest.pieces.iter().map(|piece| u64::from(piece.edges)).sum();
    let sites: u64 = manifest.pieces.iter().map(|piece| u64::from(piece.sites)).sum();
    let vertex_count = manifest.vertices as usize;
    ensure!(
        count <= MAX_EDGES && vertex_count <= MAX_VERTICES && sites <= vertex_count as u64,
        "it is too large"
    );
    ensure!(i64::from(manifest.decimals) <= MAX_PLACES, "too many decimals: the limit is {MAX_PLACES}");
    take(&mut unread, manifest.head.bytes)?;
    let is_dense =
        |piece: &Piece| u64::from(piece.edges.max(piece.sites)) / MOST_PER_BYTE > piece.graph.bytes;
    let Manifest { decimals, limit, pieces, .. } = manifest;
    let blocks = pieces.into_iter().map(|piece| take(&mut unread, piece.graph.bytes).map(|own| (piece, own)));
    let blocks = blocks.collect::<Checked<Vec<_>>>()?;
    ensure!(!blocks.iter().any(|own| is_dense(&own.0)), "a block is too short for its counts");
    Ok(Opened { hash: hash.into(), vertex_count, edge_count: count as usize, decimals, limit, blocks })
}

impl Opened<'_> {
    /// What `read` makes of each piece, in order. Only a few are decoded at once.
    pub fn parts<T: Send>(
        &self,
        read: impl Fn(Part) -> Checked<T> + Sync,
    ) -> impl Iterator<Item = Checked<T>> {
        self.blocks.chunks(PIECES_EACH * rayon::current_num_threads()).flat_map(move |some| {
            let own = |(piece, block): &(Piece, &[u8])| read(Part::of(piece, block, self.limit.is_some())?);
            Vec::from_par_iter(some.par_iter().map(own))
        })
    }
}

fn listing(file: &Opened) -> Checked<Listing<u64>> {
    let mut listing = Listing {
        vertex_count: file.vertex_count,
        scale: file.decimals.into(),
        // An edge that no piece lists stays out of range. So none can be listed twice.
        edges: rayon::iter::repeat_n(([Vertex::MAX; 2], 0), file.edge_count).collect(),
        limit: file.limit,
        lengths: vec![0; file.limit.map_or(0, |_| file.edge_count)],
        ..Listing::default()
    };
    file.parts(Ok).try_for_each(|part| part?.add_to(&mut listing))?;
    Ok(listing)
}

impl Part {
    fn of(piece: &Piece, mut block: &[u8], has_lengths: bool) -> Checked<Self> {
        ensure!(blake3::hash(block) == piece.graph.hash, "a block is damaged");
        let (count, sites) = (piece.edges as usize, piece.sites as usize);
        let mut columns = Vec::new();
        for most in [count; 6].into_iter().chain([sites; 5]) {
            columns.push(column(&mut block, most)?);
        }
        let [gaps, runs, froms, tos, costs, lengths, site_gaps, site_runs, roles, prizes, allowances] =
            <[_; 11]>::try_from(columns).map_err(|_| rejection!("a column is missing"))?;
        let sizes = [&froms, &tos, &costs, &lengths, &roles].map(Vec::len);
        ensure!(
            sizes == [count, count, count, count * usize::from(has_lengths), sites],
            "a column is too short"
        );

        let (mut edges, mut last, mut highest) = (Vec::with_capacity(count), [0; 2], 0);
        for (place, number) in rising(&gaps, &runs, count)?.into_iter().enumerate() {
            let from = if froms[place] == 0 { last[1] } else { stepped(last[0], froms[place])? };
            let to =
                if tos[place] == 0 { short(u64::from(highest) + 1)? } else { stepped(last[1], tos[place])? };
            (last, highest) = ([from, to], from.max(to).max(highest));
            edges.push((number, last, costs[place], short(lengths.get(place).copied().unwrap_or(0))?));
        }
        let (mut prizes, mut allowances) = (prizes.into_iter(), allowances.into_iter());
        let site = |(vertex, role): (Vertex, u64)| {
            ensure!(role <= 48, "a role is not one that the checker knows");
            let missing = || rejection!("a column is too short");
            let prize = (role & 3 == 2).then(|| prizes.next().ok_or_else(missing)).transpose()?;
            let allowance =
                (role >= 16).then(|| short(allowances.next().ok_or_else(missing)?)).transpose()?;
            Ok((vertex, role, prize, allowance))
        };
        let sites = rising(&site_gaps, &site_runs, sites)?.into_iter().zip(roles).map(site);
        Ok(Self { edges, sites: sites.collect::<Checked<_>>()? })
    }

    fn add_to(self, listing: &mut Listing<u64>) -> Checked {
        for (number, ends, cost, length) in self.edges {
            let edge = listing.edges.get_mut(number as usize);
            *edge.ok_or_else(|| rejection!("an edge is out of range"))? = (ends, cost);
            listing.lengths.get_mut(number as usize).into_iter().for_each(|own| *own = length);
        }
        for (vertex, role, prize, allowance) in self.sites {
            ensure!((vertex as usize) < listing.vertex_count, "a vertex is out of range");
            listing.terminals.extend((role & 3 == 1).then_some(vertex));
            listing.prizes.extend(prize.map(|prize| (vertex, prize)));
            listing.roots.extend((role & 3 == 3).then_some(vertex));
            listing.groups.extend((role & 4 > 0).then_some(vertex));
            listing.protected.extend((role & 8 > 0).then_some(vertex));
            if let Some(trench) = allowance.filter(|_| role == 48) {
                listing.shared.push((vertex, trench));
                continue;
            } else if let Some(gate) = allowance.filter(|_| role >= 32) {
                let terms = listing.terms.get_or_insert_default();
                if gate == vertex {
                    terms.gates.push(gate)
                } else {
                    terms.yards.push([vertex, gate])
                }
                continue;
            }
            let earlier = allowance.and_then(|own| listing.allowances.insert(vertex, own));
            ensure!(earlier.is_none(), "a site has two limits");
        }
        Ok(())
    }
}

fn short(number: u64) -> Checked<u32> {
    number.try_into().map_err(|_| rejection!("a number is out of range"))
}

/// 1 stands for no step, and then come one back, one on, two back and so on.
fn stepped(from: Vertex, code: u64) -> Checked<Vertex> {
    let (from, step) = (u64::from(from), code / 2);
    short(if code % 2 == 1 { from + step } else { from.checked_sub(step).unwrap_or(u64::MAX) })
}

/// Exactly so many numbers.
fn rising(gaps: &[u64], runs: &[u64], count: usize) -> Checked<Vec<u32>> {
    let (mut numbers, mut next) = (Vec::with_capacity(count), 0);
    for (&gap, &more) in gaps.iter().zip(runs) {
        let first = short(gap.saturating_add(next))?;
        let last = short(more.saturating_add(first.into()))?;
        ensure!(more < (count - numbers.len()) as u64, "a column is too long");
        numbers.extend(first..=last);
        next = u64::from(last) + 1;
    }
    ensure!(numbers.len() == count, "a column is too short");
    Ok(numbers)
}

fn column(unread: &mut &[u8], most: usize) -> Checked<Vec<u64>> {
    let malformed = || rejection!("a column is malformed");
    let mut stream = |most: usize| {
        let length = word(unread)?;
        zstd::bulk::decompress(take(unread, length.into())?, most).map_err(|_| malformed())
    };
    let firsts = stream(most)?;
    let mut later = [stream(most)?.into_iter(), stream(8 * most)?.into_iter()];
    let mut numbers = Vec::with_capacity(firsts.len());
    for mut byte in firsts {
        let (mut number, mut place) = (u64::from(byte % 128), 0);
        while byte >= 128 {
            byte = later[place.min(1)].next().filter(|_| place < 9).ok_or_else(malformed)?;
            place += 1;
            number |= u64::from(byte % 128) << (7 * place);
        }
        numbers.push(number);
    }
    Ok(numbers)
}
