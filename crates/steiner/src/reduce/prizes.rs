//! One dual ascent from the hub, the tree that it suggests, and all that the two rule out.
//!
//! No test by distances can tell what does not pay, so this comes before them (as in Leitner, Ljubić, Luipersbeck and
//! Sinnl 2018). Where the ascent is nearly tight, it leaves a twentieth of the graph.

use super::apply::apply;
use super::network::Network;
use super::piece::Piece;
use super::rooting::Unrooted;
use super::{Run, root_bounds, serving};
use crate::Technique;
use crate::bound::dual_ascent::{Dual, follow_dual, noted_dual_ascent};
use crate::bound::reduced_cost::Detours;
use crate::graph::{EdgeId, Graph, Role};
use crate::heuristic::{self, local_search_work, pass_work};
use crate::hub::Hub;
use crate::part::Size;
use crate::tuning::{
    MESH_LARGE_EDGES, PROBE_LEAST_EDGES_PER_PLACE, PROBE_LEAST_LEFT_BY_ASCENT, PROBE_MOST_MEMBERS,
};
use search::Cost;

/// `None` if there is no hub.
pub(super) fn reduce(piece: &mut Piece, run: Run) -> Option<()> {
    // A graph with no prizes should not pay for a snapshot.
    let network = &mut piece.network;
    let hub = network.terminals().map(|at| network.role(at)).find(|role| role.is_hub())?;
    // A hanging hub is a toll away from every place.
    if hub == Role::Hub {
        apply(network, run, Technique::Serving, serving::reduce);
    }
    network.terminals().find(|&at| matches!(network.role(at), Role::Prize | Role::Relay))?;
    // The sweeps rule out the same, and on all threads.
    let is_swept = run.settings.uses(Technique::Sweeps) && network.size().is_fine_mesh();
    if is_swept && hub == Role::Hub && network.edge_count() > MESH_LARGE_EDGES {
        return Some(());
    }
    pass(piece, run.settings.uses(Technique::Rooting), &mut true, run)
}

/// Deletes only the edges to the places at which the plan need not start, unless the ascent rules out nearly all else too.
/// Says whether the rest is as it was.
pub(super) fn root(piece: &mut Piece, run: Run) -> bool {
    let mut prunes = false;
    pass(piece, true, &mut prunes, run);
    !prunes
}

fn pass(piece: &mut Piece, may_root: bool, prunes: &mut bool, run: Run) -> Option<()> {
    let (graph, held) = piece.snapshot()?;
    let (hub, stop, notes) = (Hub::of(&graph)?, &|| run.stopped(), piece.network.trail.notes());
    let size = Size::of(&graph);
    if (size.is_left_to_the_lp() || size.is_town_with_drops())
        && !hub.forgoes_many(&held.edges)
        && !may_start_anywhere(&piece.network)
    {
        return Some(());
    }
    let unrooted = may_root.then(|| Unrooted::of(&graph, hub, &held)).flatten();
    let dual = match &unrooted {
        Some(unrooted) => unrooted.ascend(stop, &notes),
        None => noted_dual_ascent(&graph, hub.vertex, stop, &notes),
    };
    let dual = dual.filter(|_| !stop())?;
    run.count(dual.work + 3 * pass_work(&graph));
    let guided = run.settings.uses(Technique::Heuristics).then(|| follow_dual(&graph, &dual)).flatten();
    let mut tree = guided.filter(|guided| guided.cost < held.cost).unwrap_or(held);
    // If so, local search can wait for the next pass, on a smaller graph.
    let left = share_left(&graph, &dual, tree.cost);
    let is_tight = left < 0.5;
    *prunes |= left < PROBE_LEAST_LEFT_BY_ASCENT;
    if !is_tight && run.settings.uses(Technique::Heuristics) {
        run.count(local_search_work(&graph));
        tree = heuristic::local_search(&graph, tree, stop);
    }
    piece.adopt(&graph, &tree);
    match unrooted.map_or(Some(tree.clone()), |unrooted| unrooted.root(piece, &dual, &tree, &notes)) {
        _ if !*prunes => None,
        Some(tree) => root_bounds::prune(piece, &graph, &tree, &[dual], &notes, run),
        // It takes a dual for all the places that are left.
        // With a reach that costs more than the LP would spend on what it rules out.
        None if size.plain_share() < 0.5 => None,
        None if is_tight || share_left(&graph, &dual, tree.cost) < 0.5 => pass(piece, false, &mut true, run),
        None => None,
    };
    Some(())
}

fn share_left(graph: &Graph, dual: &Dual, cutoff: Cost) -> f64 {
    let detours = Detours::new(graph, dual, cutoff);
    let left = (0..graph.edges().len() as EdgeId).filter(|&edge| detours.through_edge(edge) < cutoff);
    left.count() as f64 / graph.edges().len() as f64
}

/// Then no vertex is a dead end, and no probe is ever refuted.
pub(crate) fn may_start_anywhere(network: &Network) -> bool {
    let most = PROBE_MOST_MEMBERS.max(network.edge_count() / PROBE_LEAST_EDGES_PER_PLACE);
    let places = |hub| network.links(hub).iter().filter(|link| !network.is_leaf(link.vertex)).count();
    network.terminals().any(|at| network.role(at) == Role::HangingHub && places(at) > most)
}
