//! The order in which techniques are tried on a piece. Each stage costs more than the last, and is repeated
//! for as long as it pays.

use super::extension::{self, Reach, ReducedCosts};
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, degree, root_bounds, short_links, small_parts, split};
use crate::Technique;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Tests that take about one pass over the edges.
    Cheap,
    Light,
    /// Short extensions. While a piece is large, the gap between its bounds is too wide to be of use.
    Shallow,
    /// Bounds, heuristics and longer extensions.
    Deep,
    Done,
}

/// Takes one step, and returns what became of the piece.
pub(super) fn advance(mut piece: Piece, run: Run) -> Vec<Piece> {
    if !run.settings.uses(Technique::Presolve) {
        piece.stage = Stage::Done;
    }
    if piece.is_finished() || run.stopped() {
        return vec![piece];
    }
    let before = piece.network.edge_count();
    let k = super::knob;
    let shallow = Reach { width: k(2, 32), depth: k(3, 3) as u32, all_leaves_depth: k(4, 0) as u32 };
    let deep = Reach { width: k(5, 64), depth: k(6, 4) as u32, all_leaves_depth: k(7, 3) as u32 };
    let (worthwhile_percent, next) = match piece.stage {
        Stage::Cheap => {
            apply(&mut piece.network, run, Technique::Degree, degree::reduce);
            piece.network.compact();
            apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce);
            (k(8, 50), Stage::Light)
        }
        Stage::Light => {
            piece.network.compact();
            extend(&mut piece, None, Reach { width: k(11, 16), depth: k(12, 2) as u32, all_leaves_depth: 0 }, run);
            (k(13, 30), Stage::Shallow)
        }
        Stage::Shallow => {
            piece.network.compact();
            extend(&mut piece, None, shallow, run);
            (k(9, 7), Stage::Deep)
        }
        Stage::Deep | Stage::Done => {
            let dual = run.settings.uses(Technique::RootBounds).then(|| root_bounds::reduce(&mut piece, run));
            extend(&mut piece, dual.flatten(), deep, run);
            apply(&mut piece.network, run, Technique::Bottleneck, bottleneck::reduce);
            if run.settings.uses(Technique::SmallParts) {
                small_parts::finish(&mut piece, run);
            }
            (k(10, 2), Stage::Done)
        }
    };
    apply(&mut piece.network, run, Technique::ShortLinks, short_links::reduce);
    if !shrank(before, &piece.network, worthwhile_percent) {
        piece.stage = next;
    }
    if super::knob(0, 0) == 1 && before > 300 { static T: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now); eprintln!("{:.3} stage {} edges {before} -> {} terms {} gap {}", T.elapsed().as_secs_f64(), piece.stage as u8, piece.network.edge_count(), piece.network.terminal_count(), piece.best.cost - piece.lower_bound()); } // KNOB
    if run.settings.uses(Technique::Split)
        && let Some(blocks) = split::split(&mut piece.network)
    {
        return piece.divide(blocks);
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
