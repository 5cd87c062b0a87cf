//! Finds cuts that the LP's values break.

mod connection;
mod corridor;
mod late;
mod routes;
mod streets;
mod weights;

pub use routes::Hits;
pub use streets::Streets;

use crate::crew::Stop;
use crate::network::Network;
use crate::row::Cut;
use crate::tuning::{FRESH_SHARE, OVERLAP, SHORT_ROW, VIOLATION};
use rayon::prelude::*;

/// If the values are whole, keep the feeds and are no plan, there is at least one. Also returns the work done.
pub fn separate(
    (network, streets): (&Network, &Streets),
    values: &[f64],
    hits: &mut Hits,
    (tolerance, may_weigh): (f64, bool),
    seed: u64,
    stop: &Stop,
) -> (Vec<Cut>, u64) {
    let ((apart, flows), (late, searches)) = rayon::join(
        || connection::separate((network, streets), values, tolerance, seed, stop),
        || routes::separate((network, streets), values, hits, may_weigh, seed, stop),
    );
    let mut rows = select(network, values, apart);
    rows.extend(select(network, values, late));
    rows.extend(round_the_roots(network, values));
    (rows, network.links.len() as u64 + flows + searches)
}

/// Some link leaves a root. Flows find that last, and where exchanges cost something to open it counts most.
fn round_the_roots(network: &Network, values: &[f64]) -> Option<Cut> {
    let mut links: Box<_> = (0..network.roots).flat_map(|root| network.ways_out(root)).copied().collect();
    links.sort_unstable();
    let (lack, absence) =
        (1.0 - VIOLATION - links.iter().map(|&link| values[link as usize]).sum::<f64>(), |site| {
            values[network.absence(site) as usize]
        });
    Some(Cut::plain(network.sites().take_while(|_| lack > 0.0).find(|&site| absence(site) < lack)?, links))
}

/// Neighbouring sites give nearly the same long cut, and each costs its length in every step. The deepest come first.
fn select(network: &Network, values: &[f64], cuts: Vec<Cut>) -> Vec<Cut> {
    let depth = |row: Cut| (row.slack(network, values) / (row.size() as f64).sqrt(), row);
    let mut cuts: Vec<_> = cuts.into_par_iter().map(depth).collect();
    cuts.par_sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut counts = vec![0u8; values.len()];
    let is_new = |row: &Cut| {
        if row.size() <= SHORT_ROW {
            return true;
        }
        let mut fresh = 0.0;
        row.terms(network).for_each(|link| fresh += f64::from(counts[link as usize] < OVERLAP));
        let is_new = fresh >= FRESH_SHARE * row.size() as f64;
        if is_new {
            row.terms(network)
                .for_each(|link| counts[link as usize] = counts[link as usize].saturating_add(1));
        }
        is_new
    };
    cuts.into_iter().map(|(_, row)| row).filter(is_new).collect()
}
