//! Routes that a plan must use, or must not.
//!
//! A banned edge is removed. A forced one is made free, and its ends terminals, so that some best tree has it. Its cost
//! moves to a *stub*: a new terminal with that one edge, which every tree pays for. The plan shows the two as one route.

use super::ground::{Routes, SAME_METRES};
use crate::ImportError;
use crate::earth;
use crate::model::draft::{Cost, Draft, Edge};
use crate::model::legend::Entry;
use crate::read::site::Demand;
use std::collections::BTreeSet;

/// Returns what was done in words, and whether `laid`, the edges of a plan, could decide what is forced.
pub fn force_and_ban(
    draft: &mut Draft,
    force: &[String],
    ban: &[String],
    laid: &[usize],
) -> Result<(Vec<String>, bool), ImportError> {
    if force.is_empty() && ban.is_empty() {
        return Ok((Vec::new(), false));
    }
    let (mut routes, mut has_rivals) = (Routes::new(draft, laid), false);
    let (mut words, mut forced, mut banned) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for text in force {
        let route = routes.find(text)?;
        forced.extend(route.cable);
        has_rivals |= route.has_rivals;
        words.push(format!("force {}", route.words));
    }
    // A ban takes all rivals, whichever the plan has.
    routes.laid.clear();
    for text in ban {
        let route = routes.find(text)?;
        banned.extend(route.edges);
        words.push(format!("ban {}", route.words));
    }
    close_candidates(draft, &mut banned);
    let marks: Vec<_> = banned.iter().map(|&edge| Entry::Banned(routes.polyline(edge))).collect();
    let tips = BTreeSet::from_iter(
        banned.iter().map(|&edge| draft.edges[edge].ends[0]).filter(|&end| routes.is_tip(end)),
    );
    let leads_to_one = |&edge: &usize| tips.contains(&draft.edges[edge].ends[1]) && !routes.is_route(edge);
    let in_reach = Vec::from_iter((0..draft.edges.len()).filter(leads_to_one));
    let is_drop = Vec::from_iter((0..draft.edges.len()).map(|edge| routes.is_drop(edge)));
    let is_of_roads = routes.is_of_roads;
    let held = draft
        .legend
        .iter()
        .filter_map(|entry| if let Entry::Forced(edge, stub) = entry { Some([*edge, *stub]) } else { None });
    let held: BTreeSet<_> = held.flatten().map(|number| number.wrapping_sub(1)).collect();
    for &edge in forced.difference(&held) {
        banned.extend(hold(draft, edge, &is_drop));
    }
    if let Some(&edge) = banned.iter().find(|edge| forced.contains(edge) || held.contains(edge)) {
        let ends = draft.edges[edge].ends;
        let route = match ends.map(|end| draft.positions[end]) {
            [Some(from), Some(to)] if is_of_roads => {
                let [longitude, latitude] = earth::between([from, to], 0.5);
                format!("at {latitude:.5},{longitude:.5}")
            }
            _ => format!("from {} to {}", draft.name(ends[0]), draft.name(ends[1])),
        };
        return Err(ImportError(format!("the route {route} is both forced and ruled out")));
    }
    draft.legend.extend(marks);
    banned.extend(in_reach);
    draft.remove_edges(&banned);
    Ok((words, has_rivals))
}

/// A candidate whose gate's edge is banned stays closed, so no cable may touch its ground.
fn close_candidates(draft: &Draft, banned: &mut BTreeSet<usize>) {
    let ends = banned.iter().flat_map(|&edge| draft.edges[edge].ends);
    let closed = BTreeSet::from_iter(ends.filter(|end| draft.terms.gates.contains(end)));
    if !closed.is_empty() {
        let grounds = draft.plots().into_iter().chain(draft.terms.yards.clone());
        let grounds = BTreeSet::from_iter(grounds.filter(|own| closed.contains(&own.1)).map(|own| own.0));
        let touches = |&edge: &usize| draft.edges[edge].ends.iter().any(|end| grounds.contains(end));
        banned.extend((0..draft.edges.len()).filter(touches));
    }
}

/// Returns the edges that it rules out: a site has only one drop. Where a duct lies in the road, that may lead to either.
fn hold(draft: &mut Draft, edge: usize, is_drop: &[bool]) -> Vec<usize> {
    let ends = draft.edges[edge].ends;
    if let Some(site) = ends.into_iter().find(|end| draft.groups.contains(end)) {
        require(draft, site);
        let foot = |edge: usize| draft.positions[draft.edges[edge].ends[1]];
        let is_same = |&other: &usize| {
            let is_there =
                foot(edge).zip(foot(other)).is_some_and(|(own, its)| earth::is_within(own, its, SAME_METRES));
            other == edge || (is_there && is_drop[other])
        };
        let own = (0..draft.edges.len()).filter(|&other| draft.edges[other].ends.contains(&site));
        let (same, others): (Vec<_>, _) = own.partition(is_same);
        draft.legend.extend(same.into_iter().map(|edge| Entry::Forced(edge + 1, edge + 1)));
        return others;
    }
    let (stub, cost) =
        (draft.add_vertex(None), std::mem::replace(&mut draft.edges[edge].cost, Cost::Units(0)));
    [ends[0], ends[1], stub].into_iter().for_each(|vertex| require(draft, vertex));
    draft.edges.push(Edge { ends: [ends[0], stub], cost });
    draft.legend.push(Entry::Forced(edge + 1, draft.edges.len()));
    Vec::new()
}

fn require(draft: &mut Draft, vertex: usize) {
    let demand = draft.demands.get(&vertex).cloned();
    if !matches!(demand, Some(Demand::Required | Demand::Root)) {
        set_demand_of_held(draft, vertex, demand);
    }
}

/// The vertex stays in every plan, and the legend keeps what it is otherwise wanted for.
fn set_demand_of_held(draft: &mut Draft, vertex: usize, demand: Option<Demand>) {
    let number = vertex as u32 + 1;
    draft.demands.insert(vertex, if demand == Some(Demand::Root) { Demand::Root } else { Demand::Required });
    draft.legend.extend(match demand {
        Some(Demand::Required | Demand::Root) => None,
        Some(Demand::Prize(prize)) => Some(Entry::Held(number, prize.to_string().parse().ok())),
        None => Some(Entry::Held(number, None)),
    });
}

/// Gives a vertex other terms, and leaves every forced route forced.
pub fn set_demand(draft: &mut Draft, vertex: usize, demand: Option<Demand>) -> Result<(), ImportError> {
    let ends = |edge: usize| draft.edges.get(edge.wrapping_sub(1)).map_or(&[][..], |edge| &edge.ends);
    let (mut is_held, mut bears_a_route) = (false, false);
    for entry in &draft.legend {
        let &Entry::Forced(edge, stub) = entry else { continue };
        // A drop is forced by being the only one of a site that must be served.
        let is_drop = edge == stub;
        is_held |= ends(edge).contains(&vertex) && (!is_drop || draft.groups.contains(&vertex));
        bears_a_route |= match is_drop {
            true => is_held && draft.groups.contains(&vertex) && demand == Some(Demand::Root),
            false => ends(stub).contains(&vertex) && !ends(edge).contains(&vertex),
        };
    }
    if bears_a_route {
        let name = draft.name(vertex);
        return Err(ImportError(format!("{name} bears a forced route; change the original first")));
    }
    if demand == Some(Demand::Root) {
        draft.groups.remove(vertex);
    }
    draft.legend.retain(|entry| !matches!(entry, Entry::Held(held, _) if *held as usize == vertex + 1));
    match demand {
        _ if is_held => set_demand_of_held(draft, vertex, demand),
        Some(demand) => _ = draft.demands.insert(vertex, demand),
        None => _ = draft.demands.remove(&vertex),
    }
    Ok(())
}
