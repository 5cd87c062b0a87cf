//! First-order steps: the reflected Halpern form of the primal-dual hybrid gradient method (Lu and Yang 2024), with
//! diagonal step sizes (Pock and Chambolle 2011). That each vertex makes one choice is kept by projection, and has no row.
//!
//! A step is bound by memory, so a run begins by packing the LP into shards.

use super::shard::{LANES, Pace, Pieces, Rows, SLOTS, Shard, VOID, Variables};
use crate::crew::Stop;
use crate::network::{LinkId, NONE};
use crate::tuning::LEAST_SHARD;
use rayon::prelude::*;

/// A link or a row, as a run begins.
#[derive(Clone, Copy, Default)]
pub struct Start {
    pub slope: f64,
    pub step: f64,
    pub value: f64,
}

impl Variables {
    fn set(&mut self, lane: usize, Start { slope, step, value }: Start) {
        (self.slopes[lane], self.steps[lane], self.floors[lane]) = (slope as f32, step as f32, -value as f32);
    }
}

/// Lists in one vector.
#[derive(Default)]
pub struct Lists {
    pub items: Vec<u32>,
    ends: Vec<u32>,
}

impl Lists {
    /// The items since the last one become a list.
    pub fn close(&mut self) {
        self.ends.push(self.items.len() as u32);
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, index: usize) -> &[u32] {
        let first = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.items[first as usize..self.ends[index] as usize]
    }
}

/// Where each link's column is.
pub struct Layout {
    /// For each link, its shard times [`SLOTS`] plus its slot there, or [`NONE`].
    pub slots: Vec<u32>,
    shards: Vec<Columns>,
}

/// The widths of a shard's blocks, and the link in each slot.
type Columns = (Vec<usize>, Vec<LinkId>);

impl Layout {
    /// Of the links that each vertex chooses among.
    pub fn new(choices: &Lists, links: usize) -> Self {
        let threads = rayon::current_num_threads();
        let count = choices.items.len().div_ceil(SLOTS * 3 / 4).next_multiple_of(threads).max(1);
        let size = choices.items.len().div_ceil(count).max(LEAST_SHARD);
        let (mut layout, mut rest) =
            (Self { slots: vec![NONE; links], shards: Vec::new() }, 0..choices.len());
        while !rest.is_empty() {
            let mut room = size;
            let fits = |&vertex: &usize| {
                let left = room;
                std::mem::replace(&mut room, left.saturating_sub(choices.get(vertex).len())) > 0
            };
            let mut own = Vec::from_iter(rest.clone().take_while(fits));
            while !layout.add_shard(Vec::from_iter(own.iter().map(|&vertex| choices.get(vertex)))) {
                own.truncate(own.len() / 2);
            }
            rest.start += own.len();
        }
        layout
    }

    /// Returns false if they need too many slots. A block is as wide as its widest vertex.
    fn add_shard(&mut self, mut vertices: Vec<&[LinkId]>) -> bool {
        vertices.sort_by_key(|links| std::cmp::Reverse(links.len()));
        let (mut widths, mut links) = (Vec::new(), Vec::new());
        for block in vertices.chunks(LANES) {
            widths.push(block[0].len());
            for (at, lane) in (0..block[0].len()).flat_map(|at| (0..LANES).map(move |lane| (at, lane))) {
                links.push(block.get(lane).and_then(|own| own.get(at)).copied().unwrap_or(NONE));
            }
        }
        if links.len() >= SLOTS {
            return false;
        }
        let slots = links.iter().zip((self.shards.len() * SLOTS) as u32..).filter(|own| *own.0 != NONE);
        slots.for_each(|(&link, slot)| self.slots[link as usize] = slot);
        self.shards.push((widths, links));
        true
    }
}

pub struct Program {
    layout: Layout,
    shards: Vec<Shard>,
    /// For each shard, the row in each lane.
    own_rows: Vec<Vec<u32>>,
    /// The rows that reach into several shards, the same in lanes, and where their pieces are.
    shared_rows: Vec<u32>,
    shared: Vec<Rows>,
    pieces: Lists,
}

/// A row, or its place among the shared ones, with its slots in one shard.
type Stretch<'a> = (u32, &'a [u32]);

impl Program {
    /// `terms` has each row's slots, and `row` its sign. A row with no terms stays as it is.
    pub fn new(
        layout: Layout,
        terms: &mut Lists,
        column: impl Fn(LinkId) -> Start + Sync,
        row: impl Fn(usize) -> (f32, Start) + Sync,
    ) -> Self {
        let shard_of = |slot: &u32| *slot as usize / SLOTS;
        let is_shared = |slots: &[u32]| slots.iter().any(|slot| shard_of(slot) != shard_of(&slots[0]));
        let mut shared_rows = Vec::new();
        for index in 0..terms.len() {
            if is_shared(terms.get(index)) {
                let end = terms.ends[index] as usize;
                let first = end - terms.get(index).len();
                terms.items[first..end].sort_unstable();
                shared_rows.push(index as u32);
            }
        }
        let mut stretches = vec![[Vec::new(), Vec::new()]; layout.shards.len()];
        let mut place = 0;
        for (index, slots) in (0..terms.len()).map(|index| (index as u32, terms.get(index))) {
            if shared_rows.get(place) == Some(&index) {
                let pieces = slots.chunk_by(|a, b| shard_of(a) == shard_of(b));
                pieces.for_each(|piece| stretches[shard_of(&piece[0])][1].push((place as u32, piece)));
                place += 1;
            } else if let Some(first) = slots.first() {
                stretches[shard_of(first)][0].push((index, slots));
            }
        }
        let in_lanes = |depth, members: &mut dyn Iterator<Item = u32>| {
            let mut rows = Rows { depth, ..Rows::default() };
            for (lane, (sign, start)) in members.map(|index| row(index as usize)).enumerate() {
                rows.signs[lane] = sign;
                rows.duals.set(lane, start);
            }
            rows
        };
        let pack = |((widths, links), [rows, pieces]): (&Columns, &mut [Vec<Stretch>; 2])| {
            let mut shard = Shard::default();
            pack_columns(&mut shard, widths, links, &column);
            for (depth, block) in pack_terms(rows, &mut shard.terms) {
                shard.rows.push(in_lanes(depth, &mut block.iter().map(|own| own.0)));
            }
            for (depth, block) in pack_terms(pieces, &mut shard.terms_of_pieces) {
                let rows = std::array::from_fn(|lane| block.get(lane).map_or(0, |own| own.0));
                shard.pieces.push(Pieces { depth, rows });
            }
            shard.sums = vec![[0.0; LANES]; shard.pieces.len()];
            shard
        };
        let shards = layout.shards.par_iter().zip(&mut stretches).map(pack).collect();
        Self {
            layout,
            shards,
            own_rows: stretches.iter().map(|own| own[0].iter().map(|row| row.0).collect()).collect(),
            shared: shared_rows.chunks(LANES).map(|block| in_lanes(0, &mut block.iter().copied())).collect(),
            pieces: pieces_of_rows(&stretches, shared_rows.len().next_multiple_of(LANES)),
            shared_rows,
        }
    }

    pub fn run(&mut self, steps: u32, stop: &Stop) {
        let mut changes = vec![[0.0; LANES]; self.shared.len()];
        let (mut sums, count) = (Vec::new(), self.shards.len());
        for step in 0..steps {
            // The last step ends at a point of the method itself, and not at its reflection.
            let is_last = step + 1 == steps || stop.is_set();
            let kept = (step + 1) as f32 / (step + 2) as f32;
            let pace = if is_last { Pace { reach: 1.0, kept: 1.0 } } else { Pace { reach: 2.0, kept } };
            let shards = self.shards.par_iter_mut().with_max_len(count.div_ceil(64));
            shards.for_each(|shard| shard.step(changes.as_flattened(), pace));
            sums.clear();
            self.shards.iter().for_each(|shard| sums.extend_from_slice(shard.sums.as_flattened()));
            let sum = |row| self.pieces.get(row).iter().map(|&piece| sums[piece as usize]).sum();
            let blocks = self.shared.par_iter_mut().zip(&mut changes).enumerate().with_min_len(256);
            blocks.for_each(|(block, (rows, changes))| {
                *changes = rows.step(std::array::from_fn(|lane| sum(block * LANES + lane)), pace);
            });
            if is_last {
                break;
            }
        }
    }

    /// Gives each column's link, with what has become of its value.
    pub fn values(&self) -> impl Iterator<Item = (LinkId, impl Fn(f64) -> f64)> {
        let links = self.layout.shards.iter().flat_map(|own| &own.1).copied();
        let columns = self.shards.iter().flat_map(|shard| &shard.columns);
        links.zip(columns.flat_map(outcomes)).filter(|own| own.0 != NONE)
    }

    /// The same of the rows.
    pub fn duals(&self) -> impl Iterator<Item = (u32, impl Fn(f64) -> f64)> {
        let own = self.own_rows.iter().zip(self.shards.iter().map(|shard| &shard.rows));
        let all = own.chain([(&self.shared_rows, &self.shared)]);
        all.flat_map(|(rows, blocks)| {
            rows.iter().copied().zip(blocks.iter().flat_map(|own| outcomes(&own.duals)))
        })
    }
}

/// What has come to its floor is 0, however that was rounded.
fn outcomes(own: &Variables) -> impl Iterator<Item = impl Fn(f64) -> f64 + use<>> + use<> {
    let pairs = own.changes.into_iter().zip(own.floors);
    pairs.map(|(change, floor)| {
        move |old: f64| if change > floor { (old + f64::from(change)).max(0.0) } else { 0.0 }
    })
}

fn pack_columns(shard: &mut Shard, widths: &[usize], mut links: &[LinkId], column: impl Fn(LinkId) -> Start) {
    // It is never worth taking, and its step is too short to matter.
    const PADDING: Start = Start { slope: 1e30, step: 1e-24, value: 0.0 };
    for &width in widths {
        let mut lacks = [1.0; LANES];
        for links in links.split_off(..width * LANES).unwrap_or_default().chunks(LANES) {
            let mut columns = Variables::default();
            for (lane, &link) in links.iter().enumerate() {
                let start = if link == NONE { PADDING } else { column(link) };
                lacks[lane] -= start.value;
                columns.set(lane, start);
            }
            shard.columns.push(columns);
        }
        shard.blocks.push((width, lacks.map(|lack| lack as f32)));
    }
}

/// Sorts them by length, and returns them in blocks, each with its depth.
fn pack_terms<'a>(rows: &'a mut [Stretch], terms: &mut Vec<[u16; LANES]>) -> Vec<(usize, &'a [Stretch<'a>])> {
    rows.sort_by_key(|row| std::cmp::Reverse(row.1.len()));
    let pack = |block: &'a [Stretch]| {
        let (first, depth) = (terms.len(), block[0].1.len());
        terms.resize(first + depth, [VOID; LANES]);
        for (lane, (_, slots)) in block.iter().enumerate() {
            terms[first..].iter_mut().zip(*slots).for_each(|(term, &slot)| term[lane] = slot as u16);
        }
        (depth, block)
    };
    rows.chunks(LANES).map(pack).collect()
}

/// For each shared row, the places of its pieces among the lanes of all shards.
fn pieces_of_rows(stretches: &[[Vec<Stretch>; 2]], rows: usize) -> Lists {
    let (mut all, mut first) = (Vec::new(), 0);
    for [_, pieces] in stretches {
        all.extend(pieces.iter().map(|own| own.0).zip(first..));
        first += pieces.len().next_multiple_of(LANES) as u32;
    }
    all.sort_unstable();
    let ends = (0..rows as u32).map(|row| all.partition_point(|own| own.0 <= row) as u32).collect();
    Lists { items: all.into_iter().map(|own| own.1).collect(), ends }
}
