//! The order in which techniques are tried on a piece. Each stage costs more than the last, and is repeated
//! for as long as it pays.

use super::extension::{self, Reach, ReducedCosts};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, degree, exact_methods, root_bounds, short_links, split};
use crate::Technique;
use crate::heuristic::local_search;
use std::cell::Cell;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// A first tree, for whoever cannot wait.
    Start,
    /// Tests that take about one pass over the edges.
    Cheap,
    /// A short try of dynamic programming.
    FewTerminals,
    /// Short extensions. While a piece is large, the gap between its bounds is too wide to be of use.
    Light,
    Shallow,
    /// Bounds, heuristics and longer extensions.
    Deep,
    /// The cut LP and dynamic programming.
    Exact,
    Done,
}

/// Later passes of local search on the whole graph gain little, and cost as much.
const FIRST_TREE_PASSES: u32 = 3;

const LIGHT: Reach = Reach { width: 8, depth: 1, all_leaves_depth: 0 };
const SHALLOW: Reach = Reach { width: 32, depth: 3, all_leaves_depth: 0 };
const DEEP: Reach = Reach { width: 64, depth: 4, all_leaves_depth: 3 };

impl Stage {
    /// The stage after a step that took this share of the edges away.
    fn next(self, removed: f64) -> Self {
        match self {
            Self::Cheap if removed < 0.5 => Self::FewTerminals,
            Self::FewTerminals => Self::Light,
            Self::Light if removed < 0.3 => Self::Shallow,
            Self::Shallow if removed < 0.12 => Self::Deep,
            Self::Deep if removed < 0.2 => Self::Exact,
            Self::Exact if removed < 0.15 => Self::Done,
            Self::Exact => Self::Deep,
            same => same,
        }
    }
}

/// Takes one step, and returns what became of the piece.
pub(super) fn advance(mut piece: Piece, run: Run) -> Vec<Piece> {
    if !run.settings.uses(Technique::Presolve) {
        piece.stage = Stage::Done;
    }
    let mut pieces = if piece.is_finished() || run.stopped() { vec![piece] } else { step(piece, run) };
    // Until bounds are in use, mending the tree after every step would only cost time.
    for piece in pieces.iter_mut().filter(|piece| piece.is_solved() || piece.stage > Stage::Shallow) {
        piece.snapshot();
    }
    pieces
}

fn step(mut piece: Piece, run: Run) -> Vec<Piece> {
    if piece.stage == Stage::Start {
        start(&mut piece, run);
        return vec![piece];
    }
    let before = piece.network.edge_count();
    run_stage(&mut piece, run);
    apply(&mut piece.network, run, Technique::ShortLinks, short_links::reduce);
    piece.stage = piece.stage.next(1.0 - piece.network.edge_count() as f64 / before as f64);
    match run.settings.uses(Technique::Split).then(|| split::split(&mut piece.network)).flatten() {
        Some(blocks) => piece.divide(blocks),
        None => vec![piece],
    }
}

fn start(piece: &mut Piece, run: Run) {
    apply(&mut piece.network, run, Technique::Degree, degree::reduce);
    if let Some((graph, tree)) = piece.snapshot()
        && run.settings.uses(Technique::Heuristics)
    {
        let passes = Cell::new(0);
        let stop = || passes.replace(passes.get() + 1) >= FIRST_TREE_PASSES || run.stopped();
        piece.adopt(&graph, &local_search(&graph, tree, &stop));
    }
    piece.stage = Stage::Cheap;
}

fn run_stage(piece: &mut Piece, run: Run) {
    match piece.stage {
        Stage::Cheap => apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce),
        Stage::FewTerminals => exact_methods::try_early(piece, run),
        Stage::Light => extend(piece, None, LIGHT, run),
        Stage::Shallow => extend(piece, None, SHALLOW, run),
        Stage::Deep => {
            let dual = run.settings.uses(Technique::RootBounds).then(|| root_bounds::reduce(piece, run));
            extend(piece, dual.flatten(), DEEP, run);
            apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce);
        }
        Stage::Exact => exact_methods::reduce(piece, run),
        Stage::Start | Stage::Done => {}
    }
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

fn extend(piece: &mut Piece, dual: Option<ReducedCosts>, reach: Reach, run: Run) {
    apply(&mut piece.network, run, Technique::Distances, |network| {
        // Reduced costs go by the present numbers.
        if dual.is_none() {
            network.compact();
        }
        let dual = dual.filter(|_| run.settings.uses(Technique::ExtensionBounds));
        let reduce = |network: &mut Network| extension::reduce(network, dual, reach, run);
        if run.settings.uses(Technique::TieBreaking) {
            network.with_ties_broken(&mut piece.random, reduce);
        } else {
            reduce(network);
        }
    });
}
