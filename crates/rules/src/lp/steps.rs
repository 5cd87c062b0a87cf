//! First-order steps: the reflected Halpern form of the primal-dual hybrid gradient method (Lu and Yang 2024), with
//! diagonal step sizes (Pock and Chambolle 2011). That each vertex makes one choice is kept by projection, and has no row.
//!
//! A step is bound by memory, so a run begins by packing the LP into shards.

use super::layout::{Layout, Lists};
use super::packing::{Batch, Packed, Row, Source, in_lanes, pack, pieces_of_rows};
use super::shard::{LANES, Pace, Rows, Variables};
use crate::crew::Stop;
use crate::network::{LinkId, NONE};
use crate::tuning::LEAST_SHARD;
use rayon::prelude::*;

pub struct Program {
    layout: Layout,
    shards: Vec<Packed>,
    /// The rows that reach into several shards, the same in lanes, and where their pieces are.
    shared_rows: Vec<u32>,
    shared: Vec<Rows>,
    pieces: Lists,
    /// The rows that no step can change.
    pub stuck: Vec<Row>,
    pub terms: usize,
}

impl Program {
    pub fn new(lp: &impl Source, layout: Layout) -> Self {
        let batch = |first: usize| Batch::new(lp, &layout, first..lp.rows().min(first + LEAST_SHARD));
        let batches: Vec<_> = (0..lp.rows()).into_par_iter().step_by(LEAST_SHARD).map(batch).collect();
        let shards = layout.shards.par_iter().enumerate().with_max_len(1);
        let shards: Vec<_> =
            shards.map(|(number, columns)| pack(lp, &batches, number as u32, columns)).collect();
        let shared = Vec::from_iter(batches.iter().flat_map(|own| &own.shared));
        Self {
            pieces: pieces_of_rows(&shards, shared.len().next_multiple_of(LANES)),
            shared_rows: shared.iter().map(|row| row.index).collect(),
            shared: shared.chunks(LANES).map(|block| in_lanes(0, block.iter().copied())).collect(),
            stuck: batches.iter().flat_map(|own| &own.stuck).copied().collect(),
            terms: batches.iter().map(|own| own.slots.len()).sum(),
            layout,
            shards,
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
            shards.for_each(|own| own.shard.step(changes.as_flattened(), pace));
            sums.clear();
            self.shards.iter().for_each(|own| sums.extend_from_slice(own.shard.sums.as_flattened()));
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
        let columns = self.shards.iter().flat_map(|own| &own.shard.columns);
        links.zip(columns.flat_map(outcomes)).filter(|own| own.0 != NONE)
    }

    /// The same of the rows.
    pub fn duals(&self) -> impl Iterator<Item = (u32, impl Fn(f64) -> f64)> {
        let own = self.shards.iter().map(|own| (&own.rows, &own.shard.rows));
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
