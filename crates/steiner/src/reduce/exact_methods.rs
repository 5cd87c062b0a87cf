//! Hands a piece that the cheap tests cannot shrink to [`crate::exact`].

use super::Run;
use super::piece::Piece;
use crate::effort::Effort;
use crate::heuristic::Tree;
use crate::{Technique, exact};

pub(super) fn reduce(piece: &mut Piece, run: Run) {
    let Some((graph, mut tree)) = piece.snapshot() else { return };
    let stop = || run.stopped();
    let notes = piece.network.trail.notes();
    // This step can be long, so whoever watches should not have to wait for its end.
    let mut report = |tree: &Tree, bound| {
        if tree.cost < piece.upper_bound() {
            piece.adopt(&graph, tree);
        }
        piece.raise_bound(bound);
        run.progress.refresh(piece);
    };
    let mut verdict = exact::attack(
        &graph,
        &mut tree,
        run.settings,
        &notes,
        &mut report,
        &mut Effort::new(u64::MAX, &stop),
    );
    piece.adopt(&graph, &tree);
    piece.raise_bound(verdict.bound);
    if verdict.bound == tree.cost {
        return piece.settle(&tree, &notes);
    }
    tree.edges.iter().for_each(|&edge| verdict.useful[edge as usize] = true);
    piece.network.trail.start_pruning();
    for (edge, _) in (0..).zip(verdict.useful).filter(|&(_, useful)| !useful) {
        piece.network.delete_edge(edge);
    }
    piece.network.trail.finish_pruning(tree.cost, &notes);
}

/// With few terminals, a short run of the dynamic program is often cheaper than reducing any further.
pub(super) fn try_early(piece: &mut Piece, run: Run) {
    if !run.settings.uses(Technique::Subsets) && !run.settings.uses(Technique::AllSubsets) {
        return;
    }
    let Some((graph, mut tree)) = piece.snapshot() else { return };
    let stop = || run.stopped();
    let solved = exact::try_subsets(&graph, &mut tree, run.settings, &mut Effort::new(u64::MAX, &stop));
    piece.adopt(&graph, &tree);
    if solved {
        let notes = piece.network.trail.notes();
        piece.settle(&tree, &notes);
    }
}
