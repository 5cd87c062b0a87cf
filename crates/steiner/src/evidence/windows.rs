//! The checker's word on one window of a listing, which then need not be listed again.

use crate::graph::Graph;
use crate::tuning::STATED_WORK_MARGIN;
use proof::Stop;
use proof::format::{Listing, Window, WindowReceipt};

pub(super) const UNMEASURED: u64 = u64::MAX;

/// Its receipt, and the work that a certificate should state. `None` if it is stopped or rejected, which is a bug unless
/// the window `is_guess`.
pub(crate) fn check_window(
    graph: &Graph,
    listing: &Listing,
    window: &Window,
    is_guess: bool,
    stop: Stop,
) -> Option<(WindowReceipt, u64)> {
    let edges = graph.edges_among(&window.vertices).map(|(_, edge)| graph.edges()[edge as usize]);
    let (edges, terminals) = (edges.map(|edge| (edge.ends, edge.cost)), graph.terminals().iter().copied());
    let verdict = proof::check_window(
        &proof::Graph::simplified(graph.vertex_count(), edges, terminals),
        listing,
        window,
        stop,
    );
    if let Some(why) = verdict.as_ref().err().filter(|_| !stop()) {
        tracing::trace!(window.number, %why);
        (!is_guess).then_some(())?;
        debug_assert!(false, "{why}");
        tracing::error!("{}", super::failure(why.clone()));
    }
    verdict.ok().map(|(receipt, work)| (receipt, STATED_WORK_MARGIN * work))
}

/// A certificate states the work of each window, and counting that is checking it.
pub(super) fn state_work(listing: &mut Listing, graph: &proof::Graph, stop: Stop) {
    let mut windows = std::mem::take(&mut listing.windows);
    for window in windows.iter_mut().filter(|window| window.work == UNMEASURED) {
        let (receipt, work) = proof::check_window(graph, listing, window, stop).ok().unzip();
        (window.receipt, window.work) = (receipt, STATED_WORK_MARGIN * work.unwrap_or(0));
    }
    listing.windows = windows;
}
