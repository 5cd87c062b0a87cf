//! A covering problem whose value bounds every tree, checked once, so that a node needs no pass over the graph.
//!
//! Its columns are the non-terminals and some bundles of arcs, and the tree *has* a bundle if it has one of its arcs.
//! The tree costs at least a constant, the prices of the columns that it has, and the penalties of the rows that it
//! fails. It fails a row if it has the row's first member and none of its columns.

use super::dual::Prices;
use super::known::Known;
use super::node::Node;
use super::problem::{Problem, Scaled};
use crate::format::{Cover, Dual};
use crate::rejection::{ensure, rejection};
use crate::stop::{Poll, go_on};
use crate::{Checked, MAX_COST, Vertex};

/// No price is higher, so that they can be added up.
const DEAREST: Scaled = 1 << 64;
/// Each later move visits the rows, so they may name only so many columns for each vertex and edge.
const MOST_ENTRIES: usize = 256;

/// The constant, and the price of each vertex and then of each bundle.
pub(super) fn prices(problem: &Problem, cover: &Cover, stop: Poll) -> Checked<(Scaled, Vec<Scaled>)> {
    let (root, scale, vertices) = (cover.root, cover.scale, problem.is_terminal.len());
    check_shape(problem, cover)?;
    let (known, mut node) = (Known::new(&problem.is_terminal), Node::new(problem));
    known.ensure_required(root)?;
    node.restrict(&known);
    node.direct_from(root);
    let entries = node.drop_dead_ends(problem);
    let dual =
        Dual { root, scale, layers: cover.layers.clone(), feeds: cover.feeds.clone(), ..Dual::default() };
    let Prices { mut bound, mut reduced, absence } =
        Prices::new(problem, &node, &entries, Default::default(), &dual, &mut Vec::new(), stop)?;

    let arcs_of = |bundle: usize| {
        let (head, tails) = (cover.bundles[bundle].head, &cover.bundles[bundle].tails);
        entries.of(head).filter(|(_, tail)| tails.binary_search(tail).is_ok()).map(|(arc, _)| arc)
    };
    // For each vertex and each arc, the last row to name it.
    let (mut vertex_row, mut arc_row) = (vec![usize::MAX; vertices], vec![usize::MAX; reduced.len()]);
    for (index, row) in cover.rows.iter().enumerate() {
        go_on(stop)?;
        row.members.iter().chain(&row.choices).for_each(|&vertex| vertex_row[vertex as usize] = index);
        row.bundles.iter().flat_map(|&bundle| arcs_of(bundle as usize)).for_each(|arc| arc_row[arc] = index);
        // The way from the root enters the members from a choice, by a bundle, or by an arc that pays the penalty.
        for (arc, tail) in row.members.iter().flat_map(|&member| entries.of(member)) {
            if node.is_open[arc] && vertex_row[tail as usize] != index && arc_row[arc] != index {
                let penalty = row.penalty.ok_or_else(|| rejection!("a tree can fail row {index}"))?;
                reduced[arc] -= Scaled::from(penalty);
            }
        }
    }
    for (index, bundle) in cover.bundles.iter().enumerate() {
        arcs_of(index).for_each(|arc| reduced[arc] -= Scaled::from(bundle.price));
    }
    // A vertex's price is its cheapest way in, less what the dual has already charged for that.
    let mut prices = vec![0; vertices];
    for vertex in node.vertices().filter(|&vertex| vertex != root) {
        let ways_in = entries.of(vertex).filter(|&(arc, _)| node.is_open[arc]).map(|(arc, _)| reduced[arc]);
        prices[vertex as usize] = ways_in.fold(DEAREST, Scaled::min) - absence[vertex as usize];
        bound += absence[vertex as usize];
    }
    prices.extend(cover.bundles.iter().map(|bundle| Scaled::from(bundle.price)));
    Ok((bound, prices))
}

fn check_shape(problem: &Problem, cover: &Cover) -> Checked {
    ensure!((1..=MAX_COST).contains(&cover.scale), "the scale is out of range");
    let exists = |vertex: &Vertex| (*vertex as usize) < problem.is_terminal.len();
    let mut entries = 0;
    for bundle in &cover.bundles {
        ensure!(exists(&bundle.head) && bundle.tails.iter().all(exists), "a bundle names no vertex");
        entries += 1 + bundle.tails.len();
    }
    for row in &cover.rows {
        ensure!(row.members.iter().chain(&row.choices).all(exists), "a row names no vertex");
        ensure!(row.bundles.iter().all(|&bundle| (bundle as usize) < cover.bundles.len()), "no such bundle");
        ensure!(!row.members.is_empty() && !row.members.contains(&cover.root), "no tree need enter a row");
        entries += 1 + row.choices.len() + row.bundles.len();
    }
    let most = MOST_ENTRIES * (problem.is_terminal.len() + problem.edges.len());
    ensure!(entries <= most, "the cover is too large");
    Ok(())
}
