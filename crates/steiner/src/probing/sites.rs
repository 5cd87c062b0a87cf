//! From a graph's leaves to clauses, and from what is left of those to the kernel's leaves.

use super::model::{Clause, ClauseId, HARD, Junction, MOST_TOTAL, Members, Model, Way, Weight, is_subset};
use crate::disjoint_sets::DisjointSets;
use crate::graph::{EdgeId, Neighbour, Role, Vertex, capped_sum};
use crate::tuning::{ITEMS_PER_TASK, PROBE_MOST_MEMBERS_PER_EDGE};
use rayon::prelude::*;
use search::Cost;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A graph that is simple, and whose costs are positive.
pub(crate) trait Map: Sync {
    fn vertex_count(&self) -> usize;
    /// All edges are below this.
    fn edge_limit(&self) -> EdgeId;
    fn role(&self, vertex: Vertex) -> Role;
    fn links(&self, vertex: Vertex) -> &[Neighbour];
    /// Whether a poor tree need not stand for one that costs no more.
    fn has_lean_tolls(&self) -> bool;
}

/// Each way is named by its edge. Also returns what it costs to lay every street. `None` unless the streets hang together,
/// and costs are moderate.
pub(super) fn model_of(map: &impl Map, stop: &AtomicBool) -> Option<(Model, Cost)> {
    let roles = Vec::from_iter((0..map.vertex_count() as Vertex).map(|vertex| map.role(vertex)));
    let mut is_leaf = Vec::from_iter(roles.iter().map(|role| role.is_leaf()));
    // If all are leaves, the last stays a terminal.
    let home = roles.iter().position(|&role| role != Role::Junction && !role.is_leaf());
    let home = home.or_else(|| is_leaf.iter().rposition(|&it| it))?;
    is_leaf[home] = false;
    let (model, streets) =
        rayon::join(|| with_clauses(map, &is_leaf, stop), || span_streets(map, &is_leaf, home as Vertex));
    let ((model, weights), (forest, costs)) = (model?, streets?);
    (weights + costs < MOST_TOTAL as u128).then_some((model, forest))
}

/// The cost of their minimum spanning tree, and twice that of all.
fn span_streets(map: &impl Map, is_leaf: &[bool], home: Vertex) -> Option<(Cost, u128)> {
    let is_street =
        |&at: &Vertex| !is_leaf[at as usize] && (map.role(at) != Role::Junction || !map.links(at).is_empty());
    let (corners, mut streets) = (Vec::from_iter((0..is_leaf.len() as Vertex).filter(is_street)), Vec::new());
    for &from in &corners {
        let links =
            map.links(from).iter().filter(|link| from < link.vertex && !is_leaf[link.vertex as usize]);
        streets.extend(links.map(|link| (link.cost, [from, link.vertex])));
    }
    streets.sort_unstable_by_key(|street| street.0);
    let mut sets = DisjointSets::new(is_leaf.len());
    let forest = capped_sum(streets.iter().filter(|street| sets.splice(street.1)).map(|street| street.0));
    let total = streets.iter().map(|street| 2 * u128::from(street.0)).sum();
    corners.iter().all(|&corner| sets.find(corner) == sets.find(home)).then_some((forest, total))
}

/// With the total of its weights.
fn with_clauses(map: &impl Map, is_leaf: &[bool], stop: &AtomicBool) -> Option<(Model, u128)> {
    let (vertices, is_leaf) = (0..is_leaf.len() as Vertex, |vertex: Vertex| is_leaf[vertex as usize]);
    let junction = |vertex| {
        let links = if is_leaf(vertex) { &[] } else { map.links(vertex) };
        let streets = links.iter().filter(|link| !is_leaf(link.vertex));
        let ways =
            streets.map(|link| Way { to: link.vertex, name: link.edge, cost: link.cost as Weight }).collect();
        Junction {
            ways,
            is_terminal: map.role(vertex) != Role::Junction && !is_leaf(vertex),
            ..Junction::default()
        }
    };
    let mut model =
        Model::new(vertices.clone().into_par_iter().with_min_len(ITEMS_PER_TASK).map(junction).collect());
    let (mut total, mut tolls) = (0u128, 0u128);
    let mut room =
        PROBE_MOST_MEMBERS_PER_EDGE * vertices.clone().map(|it| map.links(it).len()).sum::<usize>() / 2;
    let mut links = Vec::new();
    for leaf in vertices.filter(|&vertex| is_leaf(vertex)) {
        (!stop.load(Relaxed)).then(|| links.clear())?;
        links.extend(map.links(leaf).iter().map(|link| (link.cost as Weight, link.vertex)));
        links.sort_unstable();
        let (toll, dearest) = (links.first()?.0, links.last()?.0);
        (total, tolls) = (total + (dearest - toll) as u128, tolls + toll as u128);
        (total < MOST_TOTAL as u128 && tolls < HARD as u128 && links.iter().all(|it| !is_leaf(it.1)))
            .then_some(())?;
        model.offset += toll;
        for count in 1..=links.len() {
            let weight = links.get(count).map_or(HARD, |link| link.0 - links[count - 1].0);
            if weight > 0 {
                room = room.checked_sub(count)?;
                let members = links[..count].iter().map(|link| link.1).collect();
                model.add(Clause { members, weight });
            }
        }
        model.touched.clear();
    }
    Some((model, total))
}

/// Packs nested clauses into sites again. What may be left out gets an edge to the `fallback` of one of its members.
/// `None` if it is stopped.
pub(super) fn pack(
    mut model: Model,
    fallback: impl Fn(Vertex) -> Vertex,
    stop: &AtomicBool,
) -> Option<Vec<Vec<(Vertex, Cost)>>> {
    let mut largest_first = Vec::from_iter(0..model.clauses.len() as ClauseId);
    largest_first.retain(|&id| !model.clause(id).members.is_empty());
    largest_first.sort_by_key(|&id| std::cmp::Reverse(model.clause(id).members.len()));
    let prize_of = |model: &mut Model, vertex: Vertex| {
        let weight = std::mem::take(&mut model[vertex].prize);
        (weight > 0).then(|| Clause { members: Members::from_slice(&[vertex]), weight })
    };
    let (mut sites, mut chain) = (Vec::new(), Vec::new());
    for id in largest_first {
        let mut next = Some(id).filter(|&id| !model.clause(id).members.is_empty());
        while let Some(id) = next {
            let clause = (!stop.load(Relaxed)).then(|| model.take(id))?;
            let others = clause.members.iter().flat_map(|&member| model[member].clauses.iter().copied());
            let inner = others.filter(|&other| is_subset(&model.clause(other).members, &clause.members));
            next = inner.max_by_key(|&other| model.clause(other).members.len());
            let prize =
                next.is_none().then(|| clause.members.iter().find_map(|&it| prize_of(&mut model, it)));
            chain.extend([clause].into_iter().chain(prize.flatten()));
        }
        sites.extend(site(chain.drain(..).rev(), &fallback));
    }
    sites.extend(
        model.vertices().filter_map(|vertex| site(prize_of(&mut model, vertex).into_iter(), &fallback)),
    );
    crate::share::discard(model);
    Some(sites)
}

/// The smallest clause comes first.
fn site(
    chain: impl Iterator<Item = Clause>,
    fallback: impl Fn(Vertex) -> Vertex,
) -> Option<Vec<(Vertex, Cost)>> {
    let (mut links, mut paid, mut inner) = (Vec::new(), 0, Members::new());
    for Clause { members, weight } in chain {
        for &member in &members {
            if inner.binary_search(&member).is_err() {
                links.push((member, paid));
            }
        }
        if weight == HARD {
            return Some(links);
        }
        (paid, inner) = (paid + weight as Cost, members);
    }
    links.push((fallback(links.first()?.0), paid));
    Some(links)
}
