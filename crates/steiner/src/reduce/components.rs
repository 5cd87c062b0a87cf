//! Keeps only the edges of the full components that an optimal tree may have.
//!
//! That is all or nothing. Where large subtrees can compete with the bottlenecks, as on roads, their number keeps
//! growing, and the listing is given up as soon as that shows.

use super::Run;
use super::network::Network;
use crate::components::Listing;
use crate::heuristic::pass_work;
use crate::tuning::{LISTING_FIRST_GROWTH, LISTING_GROWTH_DECAY, LISTING_MOST_PASSES};

pub(super) fn reduce(network: &mut Network, run: Run) {
    let graph = network.snapshot();
    let Some(mut listing) = Listing::new(&graph) else { return };
    let goes_on = |work| work < LISTING_MOST_PASSES * pass_work(&graph) && !run.stopped();
    let mut rise = LISTING_FIRST_GROWTH / LISTING_GROWTH_DECAY;
    while !listing.is_complete() && listing.grow(1.0 + rise, &goes_on) {
        rise *= LISTING_GROWTH_DECAY;
    }
    run.count(listing.work());
    tracing::trace!(labels = ?Vec::from_iter(listing.label_counts()), work = listing.work(), "listed");
    if listing.is_complete() {
        let union = listing.union();
        let witness = listing.witness(&graph, &union);
        drop((listing, graph));
        match network.trail.keep(witness, &|| run.stopped()) {
            Ok(()) => network.keep_edges(&union),
            Err(_) if run.stopped() => {}
            Err(failure) => network.trail.give_up(failure),
        }
    }
}
