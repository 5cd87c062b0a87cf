//! Probing: a graph becomes a [`Model`] of streets and clauses, edits shrink that, and what is left becomes a *kernel*.

mod edits;
mod lists;
mod model;
mod probe;
#[cfg(test)]
mod search_tests;
#[cfg(test)]
mod tests;

use crate::format::Probing;
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::stop::{Stop, go_on};
use crate::{Checked, Cost, Graph, MAX_COST, Vertex};
use model::{MEMBERS_PER_EDGE, Model, Weight, anchor, clauses_of};

/// The graph that the step leaves. It is no larger, so no later step can be made to take longer.
pub(crate) fn kernel(graph: &Graph, probing: &Probing) -> Checked<Graph> {
    let (Probing { streets, terminals, sites, toll, .. }, vertex_count) = (probing, graph.vertex_count());
    let places = sites.iter().flatten().map(|link| &link.0);
    let mut vertices = streets.iter().flat_map(|edge| &edge.0).chain(terminals).chain(places);
    ensure!(vertices.all(|&vertex| (vertex as usize) < vertex_count), "no such vertex");
    let anchor = anchor(graph);
    let leaves = Vec::from_iter(graph.leaves().filter(|&leaf| Some(leaf) != anchor).take(sites.len()));
    ensure!(leaves.len() == sites.len(), "there are more sites than leaves");
    let drops = leaves.iter().zip(sites).flat_map(|(&leaf, links)| {
        links.iter().map(move |&(place, cost)| ([place, leaf], cost.saturating_add(*toll)))
    });
    let edges = streets.iter().copied().chain(drops);
    ensure!(edges.clone().all(|(_, cost)| cost <= MAX_COST), "an edge costs too much");
    ensure!(edges.clone().count() <= graph.edges().count(), "there are more edges than before");
    check_toll(vertex_count, probing)?;
    let terminals = terminals.iter().chain(&leaves).copied();
    Ok(Graph::simplified(vertex_count, edges, terminals).with_leaves(leaves))
}

/// A tree with two edges at a site could trade one for streets, which cost less than the toll.
fn check_toll(vertex_count: usize, Probing { streets, sites, toll, .. }: &Probing) -> Checked {
    let mut sets = Sets::new(vertex_count);
    let forest = streets.iter().filter(|&&([a, b], _)| sets.join(a, b, 0));
    let forest = forest.map(|edge| u128::from(edge.1)).sum::<u128>();
    let radius = || Graph::simplified(vertex_count, streets.iter().copied(), std::iter::empty()).radius();
    ensure!(forest < (*toll).into() || 2 * radius() < MAX_COST.min(*toll), "the toll is too low");
    let is_whole =
        |links: &Vec<(Vertex, Cost)>| links.iter().all(|it| sets.root(it.0) == sets.root(links[0].0));
    ensure!(sites.iter().all(is_whole), "no streets join the neighbours of a site");
    Ok(())
}

/// The graph's optimum is at least the kernel's, plus what is fixed. [`kernel`] must have passed.
pub(crate) fn check(graph: Graph, probing: &Probing, stop: Stop) -> Checked {
    let (mut model, mut findings) = (Model::new(&graph)?, probe::Findings::default());
    drop(graph);
    for (index, edit) in probing.edits.iter().enumerate() {
        go_on(stop)?;
        model.edit(edit, &mut findings).map_err(|why| why.at(format_args!("edit {index}")))?;
    }
    check_streets(&model, probing)?;
    let mut room =
        MEMBERS_PER_EDGE * (probing.streets.len() + probing.sites.iter().map(Vec::len).sum::<usize>());
    for clause in probing.sites.iter().flat_map(|links| clauses_of(links)) {
        let left = room.checked_sub(clause.members.len());
        room = left.ok_or_else(|| rejection!("the sites make too many clauses"))?;
        spend(&mut model, &clause.members, clause.weight)?;
    }
    let tolls = Weight::from(probing.toll) * probing.sites.len() as Weight;
    ensure!(Weight::from(probing.fixed) + tolls <= model.offset, "too much is fixed");
    Ok(())
}

/// Each tree of the model must be one of the kernel's streets.
fn check_streets(model: &Model, Probing { streets, terminals, .. }: &Probing) -> Checked {
    let mut edges = Vec::from_iter(model.streets.edges());
    edges.sort_unstable_by_key(|&(ends, cost)| (cost, ends));
    ensure!(edges == *streets, "the streets are not those that the edits have left");
    ensure!(
        model.streets.terminals().eq(terminals.iter().copied()),
        "the terminals are not those that are left"
    );
    Ok(())
}

/// A clause of the kernel may cost an optimal tree no more than the model's does.
fn spend(model: &mut Model, members: &[Vertex], weight: Weight) -> Checked {
    let left = match (members, model.find(members)) {
        _ if members.iter().any(|&member| model.streets.is_terminal(member)) => return Ok(()),
        ([], _) => &mut model.offset,
        (&[only], _) => &mut model.prizes[only as usize],
        (_, Some(id)) if model.clauses[id as usize].is_sure => return Ok(()),
        (_, Some(id)) => &mut model.clauses[id as usize].weight,
        (_, None) => return Err(rejection!("there is no clause {members:?}")),
    };
    ensure!(weight <= *left, "the clause {members:?} weighs too much");
    *left -= weight;
    Ok(())
}
