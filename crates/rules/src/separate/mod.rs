//! Finds rows that the LP's values break.

mod connection;
mod corridor;
mod routes;

pub use routes::Hits;

use crate::crew::Stop;
use crate::network::{LinkId, NONE, Network};
use crate::row::Row;
use crate::tuning::{FRESH_SHARE, OVERLAP, SHORT_ROW, VIOLATION};
use rayon::prelude::*;

/// If the values are whole and no plan, there is at least one. Also returns the work done.
pub fn separate(
    network: &Network,
    values: &[f64],
    hits: &mut Hits,
    tolerance: f64,
    seed: u64,
    stop: &Stop,
) -> (Vec<Row>, u64) {
    let links = (0..network.links.len() as LinkId).into_par_iter().with_min_len(1 << 12);
    let is_fed =
        |&link: &LinkId| network.link(link).tail != NONE && !network.is_root(network.link(link).tail);
    let feeds = links.filter(|&link| values[link as usize] > 0.0).filter(is_fed).map(Row::Feed);
    let mut rows: Vec<_> = feeds.filter(|row| row.slack(network, values) < -VIOLATION).collect();
    let ((apart, flows), (late, searches)) = rayon::join(
        || connection::separate(network, values, tolerance, seed, stop),
        || routes::separate(network, values, hits, seed, stop),
    );
    rows.extend(select(network, values, apart));
    rows.extend(select(network, values, late));
    (rows, network.links.len() as u64 + flows + searches)
}

/// Neighbouring sites give nearly the same long cut, and each costs its length in every step. The deepest come first.
fn select(network: &Network, values: &[f64], cuts: Vec<Row>) -> Vec<Row> {
    let depth = |row: Row| (row.slack(network, values) / (row.size(network) as f64).sqrt(), row);
    let mut cuts: Vec<_> = cuts.into_par_iter().map(depth).collect();
    cuts.par_sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut counts = vec![0u8; values.len()];
    let is_new = |row: &Row| {
        if row.size(network) <= SHORT_ROW {
            return true;
        }
        let mut fresh = 0.0;
        row.for_each_term(network, |link, _| fresh += f64::from(counts[link as usize] < OVERLAP));
        let is_new = fresh >= FRESH_SHARE * row.size(network) as f64;
        if is_new {
            row.for_each_term(network, |link, _| {
                counts[link as usize] = counts[link as usize].saturating_add(1)
            });
        }
        is_new
    };
    cuts.into_iter().map(|(_, row)| row).filter(is_new).collect()
}
