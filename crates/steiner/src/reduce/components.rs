//! Keeps only the edges of the full components that an optimal tree may have.
//!
//! That is all or nothing. Where large subtrees can compete with the bottlenecks, as on roads, their number keeps
//! growing, and the listing is given up as soon as that shows.

use super::Run;
use super::network::Network;
use crate::components::{Listing, whole_witness};

pub(super) fn reduce(network: &mut Network, run: Run) {
    let graph = network.snapshot();
    let Some(mut listing) = Listing::new(&graph, &[]) else { return };
    let is_complete = listing.complete_if_shrinking(&|| run.stopped());
    run.count(listing.work());
    if is_complete {
        let union = listing.union(&|_| true);
        let witness = whole_witness(&graph, &[], &union);
        drop((listing, graph));
        match network.trail.keep(witness, &|| run.stopped()) {
            Ok(()) => network.keep_edges(&union),
            Err(_) if run.stopped() => {}
            Err(failure) => network.trail.leave_out(failure),
        }
    }
}
