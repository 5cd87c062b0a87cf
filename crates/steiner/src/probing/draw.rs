//! Draws vertices by their streets' costs, and not by their numbers.
//!
//! A change to a map then moves only the draws beside it. So a variant has most of its original's windows, as a file that
//! is cut by its content keeps most of its chunks.

use super::model::Model;
use crate::graph::Vertex;
use rayon::prelude::*;
use search::mix;

/// So many of them, in an order that looks random.
pub(super) fn draw(model: &Model, among: &[Vertex], count: usize, seed: u64) -> Vec<Vertex> {
    let lot = |&vertex: &Vertex| {
        let costs = model[vertex].ways.iter().map(|way| mix(way.cost as u64));
        (costs.fold(mix(!seed), u64::wrapping_add), vertex)
    };
    let mut lots: Vec<_> = among.par_iter().map(lot).collect();
    lots.par_sort_unstable();
    // On a grid all may look alike.
    for alike in lots.chunk_by_mut(|a, b| a.0 == b.0) {
        (0..).zip(alike).for_each(|(place, (lot, _))| *lot = mix(mix(*lot) ^ place));
    }
    if count < lots.len() {
        lots.select_nth_unstable(count);
        lots.truncate(count);
    }
    lots.sort_unstable();
    lots.into_iter().map(|(_, vertex)| vertex).collect()
}
