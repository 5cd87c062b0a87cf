//! Branching on the number of edges, which is that of the non-terminals but for a constant.
//!
//! Where edges cost about the same, a relaxation gains most of an edge by using a fraction of a vertex too few. No
//! decision on a vertex takes that away, since others stand in for it. One on the count does, for the whole subtree.

use super::relaxed::Relaxed;
use crate::bound::relaxation::Relaxation;
use crate::part::Part;
use crate::tuning::EDGE_COUNT_ROUNDS;
use search::{Context, Decision};

/// The split on the count, if its children gain more than those of `rival`. `state` is the node's own.
pub(super) fn split<R: Relaxation>(
    relaxed: &mut Relaxed<R>,
    part: &Part,
    state: &R::State,
    rival: Decision,
    context: &dyn Context,
) -> Option<Decision> {
    let edges = (relaxed.relaxation.edge_count()?.ceil() as u32).min(part.graph.vertex_count() as u32);
    let (by_count, closing) = (relaxed.node.at_least(edges), part.closing_bound(context.cutoff()) as f64);
    let mut estimate = |decision: Option<Decision>| {
        let checkpoint = relaxed.node.checkpoint();
        decision.map(|decision| relaxed.node.decide(decision));
        relaxed.relaxation.restore(state);
        relaxed.enter(part);
        relaxed.fit_count(context);
        let rounds = (0..EDGE_COUNT_ROUNDS).take_while(|_| !context.interrupted());
        let last = rounds.map(|_| relaxed.hot_round().estimate).last();
        relaxed.node.undo(checkpoint);
        last.unwrap_or(0.0).min(closing)
    };
    let own = estimate(None);
    let mut gain = |decision, from: f64| (estimate(Some(decision)) - from).max(0.0);
    // Every bound is rounded up to the divisor anyway, and a flat objective would leave the search blind.
    let rounded = own + part.divisor as f64;
    let fewer = Some(gain(by_count.complement(), rounded)).filter(|&fewer| fewer > 0.0)?;
    let more = gain(by_count, rounded);
    let is_better = more * fewer > gain(rival, own) * gain(rival.complement(), own);
    is_better.then_some(if more <= fewer { by_count } else { by_count.complement() })
}
