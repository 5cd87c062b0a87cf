//! The order in which techniques are tried on a piece. Each stage costs more than the last, and is repeated
//! for as long as it pays.

use super::extension::{self, Reach, ReducedCosts};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, degree, exact_methods, root_bounds, short_links, small_parts, split};
use crate::Technique;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Tests that need no bounds. While a piece is large, the gap between its bounds is too wide to be of use.
    Shallow,
    /// Bounds, heuristics and longer extensions.
    Deep,
    /// The cut LP and dynamic programming.
    Exact,
    Done,
}

const SHALLOW: Reach = Reach { width: 32, depth: 3, all_leaves_depth: 0 };
const DEEP: Reach = Reach { width: 64, depth: 4, all_leaves_depth: 3 };

/// Takes one step, and returns what became of the piece.
pub(super) fn advance(mut piece: Piece, run: Run) -> Vec<Piece> {
    if !run.settings.uses(Technique::Presolve) {
        piece.stage = Stage::Done;
    }
    if piece.is_finished() || run.stopped() {
        return vec![piece];
    }
    reduce_cheaply(&mut piece.network, run);
    if run.settings.uses(Technique::Split)
        && let Some(blocks) = split::split(&mut piece.network)
    {
        return piece.divide(blocks);
    }
    let before = piece.network.edge_count();
    if piece.stage == Stage::Shallow {
        extend(&mut piece, None, SHALLOW, run);
        if !shrank(before, &piece.network, 7) {
            piece.stage = Stage::Deep;
        }
    } else if piece.stage == Stage::Exact {
        exact_methods::reduce(&mut piece, run);
        piece.stage = if shrank(before, &piece.network, 15) { Stage::Deep } else { Stage::Done };
    } else {
        let dual = run.settings.uses(Technique::RootBounds).then(|| root_bounds::reduce(&mut piece, run));
        extend(&mut piece, dual.flatten(), DEEP, run);
        if run.settings.uses(Technique::SmallParts) {
            small_parts::finish(&mut piece, run);
        }
        if !shrank(before, &piece.network, 2) {
            piece.stage = Stage::Exact;
        }
    }
    piece.snapshot();
    vec![piece]
}

/// Runs one technique, and then the degree tests on what it changed.
fn apply(network: &mut Network, run: Run, technique: Technique, reduce: impl FnOnce(&mut Network)) {
    if run.settings.uses(technique) && network.terminal_count() > 1 {
        reduce(network);
        if run.settings.uses(Technique::Degree) {
            degree::reduce(network);
        }
    }
}

fn reduce_cheaply(network: &mut Network, run: Run) {
    apply(network, run, Technique::Degree, degree::reduce);
    while network.terminal_count() > 1 && !run.stopped() {
        let before = network.edge_count();
        network.compact();
        apply(network, run, Technique::Bottleneck, bottleneck::reduce);
        apply(network, run, Technique::ShortLinks, short_links::reduce);
        if !shrank(before, network, 2) {
            break;
        }
    }
}

fn extend(piece: &mut Piece, dual: Option<ReducedCosts>, reach: Reach, run: Run) {
    apply(&mut piece.network, run, Technique::Distances, |network| {
        network.tracks_conflicts = run.settings.uses(Technique::Conflicts);
        let reduce = |network: &mut Network| extension::reduce(network, dual, reach, run);
        if run.settings.uses(Technique::TieBreaking) {
            network.with_ties_broken(&mut piece.random, reduce);
        } else {
            reduce(network);
        }
    });
}

fn shrank(edges_before: usize, network: &Network, percent: usize) -> bool {
    100 * network.edge_count() < (100 - percent) * edges_before
}
