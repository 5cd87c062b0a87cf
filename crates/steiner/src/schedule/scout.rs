//! Tries a reduction on a copy of the piece, before a long race is ended for it.

use super::race::Race;
use crate::reduce::{Piece, Reduction, Run};
use crate::tuning::{SCOUT_LEAST_RACE_WORK, SCOUT_LEAST_SHARE, UNPAID_RATIO};

/// The reduction's work, if it would remove too little to repay the race. It is `expected` to take so much.
pub(super) fn veto(
    piece: &Piece,
    race: &Race,
    (reduction, expected): (Reduction, f64),
    run: Run,
) -> Option<u64> {
    let has_pruned =
        race.pruning().is_some_and(|pruning| pruning.is_decisive || pruning.share >= SCOUT_LEAST_SHARE);
    (!has_pruned && race.work() / UNPAID_RATIO > expected as u64 && race.work() > SCOUT_LEAST_RACE_WORK)
        .then_some(())?;
    // A copy has no trail, so nothing of this is checked.
    let (mut copy, before) = (Piece::new(piece.network.clone(), 0), run.work());
    reduction.run(&mut copy, run);
    let removed = 1.0 - copy.network.edge_count() as f64 / piece.network.edge_count() as f64;
    tracing::trace!(?reduction, removed, "scouted");
    (removed < SCOUT_LEAST_SHARE).then(|| run.work() - before)
}
