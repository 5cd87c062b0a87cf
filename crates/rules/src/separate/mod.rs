//! Finds rows that the LP's values break.

mod connection;
mod corridor;
mod routes;

pub use routes::Hits;

use crate::crew::Stop;
use crate::network::{LinkId, NONE, Network};
use crate::row::Row;
use rayon::prelude::*;

/// If the values are whole and no plan, there is at least one. Also returns the work done.
pub fn separate(
    network: &Network,
    values: &[f64],
    hits: &mut Hits,
    seed: u64,
    stop: &Stop,
) -> (Vec<Row>, u64) {
    let links = (0..network.links.len() as LinkId).into_par_iter().with_min_len(1 << 12);
    let is_fed =
        |&link: &LinkId| network.link(link).tail != NONE && !network.is_root(network.link(link).tail);
    let feeds = links.filter(|&link| values[link as usize] > 0.0).filter(is_fed).map(Row::Feed);
    let mut rows: Vec<_> =
        feeds.filter(|row| row.slack(network, values) < -crate::tuning::VIOLATION).collect();
    let ((apart, flows), (late, searches)) = rayon::join(
        || connection::separate(network, values, seed, stop),
        || routes::separate(network, values, hits, seed, stop),
    );
    rows.extend(apart.into_iter().chain(late));
    (rows, network.links.len() as u64 + flows + searches)
}
