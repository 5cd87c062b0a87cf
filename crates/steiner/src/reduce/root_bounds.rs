//! Dual ascent from several roots: its reduced costs guide the heuristics, and then rule out edges and
//! vertices (Duin 1993; Polzin and Vahdati Daneshmand 2001).

use super::Run;
use super::piece::Piece;
use crate::Technique;
use crate::bound::dual_ascent::{Dual, follow_dual};
use crate::bound::{dual_ascent::noted_dual_ascent, reduced_cost::Detours};
use crate::evidence::Notes;
use crate::graph::{EdgeId, Graph};
use crate::heuristic::{Tree, local_search, local_search_work, pass_work};
use crate::hub;
use crate::tuning::ASCENT_ROOTS_PER_PASS;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

pub(super) fn reduce(piece: &mut Piece, run: Run) {
    let Some((graph, mut tree)) = piece.snapshot() else { return };
    let stop = || run.stopped();
    let roots: Vec<_> =
        hub::roots(&graph).choose_multiple(&mut piece.random, ASCENT_ROOTS_PER_PASS).copied().collect();
    let notes = piece.network.trail.notes();
    let duals: Vec<_> =
        roots.into_par_iter().filter_map(|root| noted_dual_ascent(&graph, root, &stop, &notes)).collect();
    run.count(duals.iter().map(|dual| dual.work + pass_work(&graph)).sum());
    if run.stopped() {
        return;
    } else if run.settings.uses(Technique::Heuristics) {
        run.count((1 + duals.len() as u64) * local_search_work(&graph));
        let trees = duals.par_iter().filter_map(|dual| follow_dual(&graph, dual)).chain([tree.clone()]);
        let improved = trees.map(|tree| local_search(&graph, tree, &stop)).min_by_key(|tree| tree.cost);
        tree = improved.unwrap_or(tree);
        piece.adopt(&graph, &tree);
    }
    prune(piece, &graph, &tree, &duals, &notes, run);
}

/// Deletes what the noted duals rule out of the latest snapshot. `None` if they close the piece, or are rejected.
pub(super) fn prune(
    piece: &mut Piece,
    graph: &Graph,
    tree: &Tree,
    duals: &[Dual],
    notes: &Notes,
    run: Run,
) -> Option<()> {
    let bound = duals.iter().map(|dual| dual.bound).max().unwrap_or(0);
    tracing::trace!(bound, cutoff = tree.cost, "ascended");
    piece.raise_bound(bound);
    if bound >= piece.cutoff(tree) {
        let verdict = piece.settle(tree, notes, run);
        verdict.unwrap_or_else(|failure| piece.bar(Technique::RootBounds, failure, run));
        return None;
    }
    // What can only tie with the tree may go too, so long as the tree itself stays.
    let cutoff = tree.cost.min(piece.upper_bound() + 1);
    let mut kept = vec![false; graph.edges().len()];
    for &edge in &tree.edges {
        kept[edge as usize] = true;
    }
    let mut dear = vec![false; kept.len()];
    for dual in duals {
        let detours = Detours::new(graph, dual, cutoff);
        (0..).zip(&mut dear).for_each(|(edge, dear)| *dear |= detours.through_edge(edge) >= cutoff);
    }
    let is_needless =
        |&edge: &EdgeId| dear[edge as usize] && !kept[edge as usize] && piece.network.edge(edge).is_some();
    let edges: Vec<_> = (0..kept.len() as EdgeId).filter(is_needless).collect();
    if let Err(failure) = piece.network.prune(&edges, cutoff, &notes.copy(), run) {
        piece.bar(Technique::RootBounds, failure, run);
        return None;
    }
    // Pruning has had the bound checked, if there was anything to prune.
    if edges.is_empty() && piece.network.trail.checked_bound() < Some(bound) {
        piece.network.trail.check_bound(cutoff, &notes.copy(), &|| run.stopped());
    }
    Some(())
}
