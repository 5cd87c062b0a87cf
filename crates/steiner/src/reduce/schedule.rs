//! The order in which techniques are tried on a piece. Each stage costs more than the last, and is repeated
//! for as long as it pays.

use super::extension::{self, Reach, ReducedCosts};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, degree, exact_methods, root_bounds, short_links, split};
use crate::Technique;
use crate::exact::FEW_TERMINALS;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// The degree tests alone.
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

const LIGHT: Reach = Reach { width: 8, depth: 1, all_leaves_depth: 0, ways_on: 4 };
const SHALLOW: Reach = Reach { width: 32, depth: 3, all_leaves_depth: 0, ways_on: 6 };
const DEEP: Reach = Reach { width: 64, depth: 4, all_leaves_depth: 3, ways_on: 9 };

/// A stage is repeated for as long as it removes this share of the edges.
const CHEAP_PAYS: f64 = 0.5;
const LIGHT_PAYS: f64 = 0.3;
const SHALLOW_PAYS: f64 = 0.12;
const DEEP_PAYS: f64 = 0.02;
/// The exact methods get a turn once a deep step removes less than this share, and the piece has shrunk to
/// `EXACT_AGAIN_AT` of its size at their last turn.
const DEEP_BEATS_EXACT: f64 = 0.2;
const EXACT_AGAIN_AT: f64 = 0.8;
/// After a step that removes this share, the deep tests have something new to work on.
const REVIVES_DEEP: f64 = 0.15;

/// Where a piece is in the order of stages.
#[derive(Clone, Copy)]
pub(super) struct Course {
    pub stage: Stage,
    /// The piece's size when the exact methods last began.
    edges_at_exact: usize,
    deep_still_pays: bool,
    knows_first_tree: bool,
}

impl Course {
    pub const START: Self = Self {
        stage: Stage::Start,
        edges_at_exact: usize::MAX,
        deep_still_pays: true,
        knows_first_tree: false,
    };

    /// Moves on after a step that went from one number of edges to the other.
    fn advance(&mut self, before: usize, after: usize) {
        let removed = 1.0 - after as f64 / before as f64;
        match self.stage {
            Stage::Deep => self.deep_still_pays = removed >= DEEP_PAYS,
            Stage::Exact => self.edges_at_exact = before,
            _ => {}
        }
        let exact_is_due = (after as f64) < EXACT_AGAIN_AT * self.edges_at_exact as f64;
        self.stage = match self.stage {
            Stage::Cheap if removed < CHEAP_PAYS => Stage::FewTerminals,
            Stage::FewTerminals => Stage::Light,
            Stage::Light if removed < LIGHT_PAYS => Stage::Shallow,
            Stage::Shallow if removed < SHALLOW_PAYS => Stage::Deep,
            Stage::Deep if removed < DEEP_BEATS_EXACT && exact_is_due => Stage::Exact,
            // The search may take exponential time, so small gains are worth having before it.
            Stage::Deep | Stage::Exact if self.deep_still_pays || removed >= REVIVES_DEEP => Stage::Deep,
            Stage::Deep | Stage::Exact => Stage::Done,
            same => same,
        };
    }
}

/// Takes one step, and returns what became of the piece.
pub(super) fn advance(mut piece: Piece, run: Run) -> Vec<Piece> {
    if !run.settings.uses(Technique::Presolve) {
        piece.course.stage = Stage::Done;
    }
    let mut pieces = if piece.is_finished() || run.stopped() { vec![piece] } else { step(piece, run) };
    // Until bounds are in use, mending the tree after every step would only cost time.
    for piece in pieces.iter_mut().filter(|piece| piece.is_solved() || piece.course.stage > Stage::Shallow) {
        piece.snapshot();
    }
    pieces
}

fn step(mut piece: Piece, run: Run) -> Vec<Piece> {
    if !piece.course.knows_first_tree
        && let Some(inside) = run.first_tree.get()
    {
        piece.course.knows_first_tree = true;
        piece.network.remember_first_tree(inside);
    }
    if piece.course.stage == Stage::Start {
        apply(&mut piece.network, run, Technique::Degree, degree::reduce);
        piece.course.stage = Stage::Cheap;
        return vec![piece];
    }
    if piece.course.stage == Stage::FewTerminals && piece.network.terminal_count() > FEW_TERMINALS {
        piece.course.stage = Stage::Light;
    }
    let before = piece.network.edge_count();
    run_stage(&mut piece, run);
    apply(&mut piece.network, run, Technique::ShortLinks, short_links::reduce);
    piece.course.advance(before, piece.network.edge_count());
    let may_split = run.settings.uses(Technique::Split) && !run.stopped();
    match may_split.then(|| split::split(&mut piece.network)).flatten() {
        Some(blocks) => piece.divide(blocks),
        None => vec![piece],
    }
}

fn run_stage(piece: &mut Piece, run: Run) {
    match piece.course.stage {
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
fn apply(network: &mut Network, run: Run, technique: Technique, reduce: impl FnOnce(&mut Network, Run)) {
    if run.settings.uses(technique) && network.terminal_count() > 1 && !run.stopped() {
        reduce(network, run);
        if run.settings.uses(Technique::Degree) {
            degree::reduce(network, run);
        }
    }
}

fn extend(piece: &mut Piece, dual: Option<ReducedCosts>, reach: Reach, run: Run) {
    apply(&mut piece.network, run, Technique::Distances, |network, run| {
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
