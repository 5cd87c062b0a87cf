//! Packs the LP into shards, on all threads.

use super::layout::{Columns, Layout, Lists};
use super::shard::{LANES, Pieces, Rows, SLOTS, Shard, VOID, Variables};
use crate::network::{LinkId, NONE};
use std::ops::Range;

/// A column or a row, as a run begins.
#[derive(Clone, Copy)]
pub struct Start {
    /// A reduced cost, or what a row lacks.
    pub slope: f64,
    pub value: f64,
}

/// An LP as a run begins.
pub trait Source: Sync {
    /// How much further a dual moves in a step than a value does.
    fn balance(&self) -> f64;

    fn rows(&self) -> usize;

    /// Returns its sign too, and visits each of its links with its factor.
    fn row(&self, row: usize, visit: impl FnMut(LinkId, f32)) -> (f32, Start);

    fn column(&self, link: LinkId) -> Start;
}

#[derive(Clone, Copy)]
pub struct Row {
    pub index: u32,
    pub start: Start,
    sign: f32,
    /// A dual that is high has far to go, and gets longer steps at its columns' expense.
    weight: f32,
    step: f32,
}

/// A row's terms in one shard that have one factor.
struct Stretch {
    shard: u32,
    /// Its row's place among the batch's own rows, or else among its shared ones.
    row: u32,
    is_piece: bool,
    factor: f32,
    slots: Range<u32>,
}

/// Some consecutive rows.
#[derive(Default)]
pub struct Batch {
    own: Vec<Row>,
    /// They reach into several shards, or have several factors.
    pub shared: Vec<Row>,
    /// They have no column, and yet a dual or a lack.
    pub stuck: Vec<Row>,
    pub slots: Vec<u32>,
    /// By their shards.
    stretches: Vec<Stretch>,
}

impl Batch {
    pub fn new(lp: &impl Source, layout: &Layout, rows: Range<usize>) -> Self {
        let (mut batch, balance) = (Self::default(), lp.balance());
        let mut partial = Vec::new();
        for index in rows {
            let (mut first, slots) = (batch.slots.len(), &mut batch.slots);
            let (sign, start) = lp.row(index, |link, factor| match layout.slots[link as usize] {
                NONE => {}
                slot if factor == 1.0 => slots.push(slot),
                slot => partial.push((factor.to_bits(), slot)),
            });
            let (slots, weight) = (&mut slots[first..], (1.0 + start.value / balance).sqrt());
            let mass = slots.len() as f32 + partial.iter().map(|own| f32::from_bits(own.0)).sum::<f32>();
            let step = (weight * balance) as f32 / mass;
            let row = Row { index: index as u32, start, sign, weight: weight as f32, step };
            let shard_of = |slot: &u32| slot / SLOTS as u32;
            let is_piece =
                !partial.is_empty() || slots.iter().any(|slot| shard_of(slot) != shard_of(&slots[0]));
            if mass == 0.0 {
                batch.stuck.extend((start.slope > 0.0 || start.value > 0.0).then_some(row));
                continue;
            } else if is_piece {
                slots.sort_unstable();
            }
            let rows = if is_piece { &mut batch.shared } else { &mut batch.own };
            partial.sort_unstable();
            let whole = slots.chunk_by(|a, b| shard_of(a) == shard_of(b)).map(|own| (1.0, own[0], own.len()));
            let parts = partial.chunk_by(|a, b| (a.0, shard_of(&a.1)) == (b.0, shard_of(&b.1)));
            for (factor, slot, count) in
                whole.chain(parts.map(|own| (f32::from_bits(own[0].0), own[0].1, own.len())))
            {
                let slots = first as u32..(first + count) as u32;
                batch.stretches.push(Stretch {
                    shard: shard_of(&slot),
                    row: rows.len() as u32,
                    is_piece,
                    factor,
                    slots,
                });
                first += count;
            }
            rows.push(row);
            batch.slots.extend(partial.drain(..).map(|own| own.1));
        }
        batch.stretches.sort_by_key(|own| own.shard);
        batch
    }
}

/// A shard, with the row in each of its lanes, and the shared row of each of its pieces.
pub struct Packed {
    pub shard: Shard,
    pub rows: Vec<u32>,
    pub pieces: Vec<u32>,
}

/// A row, its place among the shared ones if it is one, and some of its slots in one shard, with their factor.
type Terms<'a> = (&'a Row, u32, &'a [u32], f32);

pub fn pack(lp: &impl Source, batches: &[Batch], number: u32, columns: &Columns) -> Packed {
    let ([mut rows, mut pieces], mut before) = ([const { Vec::<Terms>::new() }; 2], 0);
    let mut masses = vec![0.0; columns.1.len()];
    for batch in batches {
        let first = batch.stretches.partition_point(|own| own.shard < number);
        for own in batch.stretches[first..].iter().take_while(|own| own.shard == number) {
            let (all, list) =
                if own.is_piece { (&batch.shared, &mut pieces) } else { (&batch.own, &mut rows) };
            let (row, slots) =
                (&all[own.row as usize], &batch.slots[own.slots.start as usize..own.slots.end as usize]);
            slots.iter().for_each(|&slot| masses[slot as usize % SLOTS] += row.weight * own.factor);
            list.push((row, before + own.row, slots, own.factor));
        }
        before += batch.shared.len() as u32;
    }
    let mut shard = Shard::default();
    pack_columns(lp, &mut shard, columns, &masses);
    for (depth, block) in pack_terms(&mut rows, &mut shard.terms) {
        shard.rows.push(in_lanes(depth, block.iter().map(|own| own.0)));
    }
    for (depth, block) in pack_terms(&mut pieces, &mut shard.terms_of_pieces) {
        let rows = std::array::from_fn(|lane| block.get(lane).map_or(0, |own| own.1));
        let factors = std::array::from_fn(|lane| block.get(lane).map_or(0.0, |own| own.3));
        shard.pieces.push(Pieces { depth, rows, factors });
    }
    shard.sums = vec![[0.0; LANES]; shard.pieces.len()];
    Packed {
        shard,
        rows: rows.iter().map(|own| own.0.index).collect(),
        pieces: pieces.iter().map(|own| own.1).collect(),
    }
}

pub fn in_lanes<'a>(depth: usize, members: impl Iterator<Item = &'a Row>) -> Rows {
    let mut rows = Rows { depth, ..Rows::default() };
    for (lane, row) in members.enumerate() {
        rows.signs[lane] = row.sign;
        set(&mut rows.duals, lane, row.start, row.step);
    }
    rows
}

fn set(own: &mut Variables, lane: usize, Start { slope, value }: Start, step: f32) {
    (own.slopes[lane], own.steps[lane], own.floors[lane]) = (slope as f32, step, -value as f32);
}

fn pack_columns(lp: &impl Source, shard: &mut Shard, (widths, links): &Columns, masses: &[f32]) {
    // It is never worth taking, and its step is too short to matter.
    const PADDING: (Start, f32) = (Start { slope: 1e30, value: 0.0 }, 1e-24);
    let (mut vectors, balance) = (links.chunks(LANES).zip(masses.chunks(LANES)), lp.balance() as f32);
    for &width in widths {
        let mut lacks = [1.0; LANES];
        for (links, masses) in vectors.by_ref().take(width) {
            let mut columns = Variables::default();
            for (lane, (&link, mass)) in links.iter().zip(masses).enumerate() {
                let (start, step) =
                    if link == NONE { PADDING } else { (lp.column(link), 1.0 / (mass.max(0.5) * balance)) };
                lacks[lane] -= start.value;
                set(&mut columns, lane, start, step);
            }
            shard.columns.push(columns);
        }
        shard.blocks.push((width, lacks.map(|lack| lack as f32)));
    }
}

/// Sorts them by length, and returns them in blocks, each with its depth.
fn pack_terms<'a>(rows: &'a mut [Terms], terms: &mut Vec<[u16; LANES]>) -> Vec<(usize, &'a [Terms<'a>])> {
    rows.sort_by_key(|row| std::cmp::Reverse(row.2.len()));
    let pack = |block: &'a [Terms]| {
        let (first, depth) = (terms.len(), block[0].2.len());
        terms.resize(first + depth, [VOID; LANES]);
        for (lane, (_, _, slots, _)) in block.iter().enumerate() {
            terms[first..].iter_mut().zip(*slots).for_each(|(term, &slot)| term[lane] = slot as u16);
        }
        (depth, block)
    };
    rows.chunks(LANES).map(pack).collect()
}

/// For each shared row, the places of its pieces among the lanes of all shards.
pub fn pieces_of_rows(shards: &[Packed], rows: usize) -> Lists {
    let mut ends = vec![0; rows];
    shards.iter().flat_map(|own| &own.pieces).for_each(|&row| ends[row as usize] += 1);
    (1..rows).for_each(|row| ends[row] += ends[row - 1]);
    let (mut items, mut next, mut first) =
        (vec![0; ends.last().map_or(0, |&end| end as usize)], ends.clone(), 0);
    for Packed { pieces, .. } in shards {
        for (&row, place) in pieces.iter().zip(first..) {
            next[row as usize] -= 1;
            items[next[row as usize] as usize] = place;
        }
        first += pieces.len().next_multiple_of(LANES) as u32;
    }
    Lists { items, ends }
}
