//! Capacities, and exchanges that may stay closed. No cable may use the drops of one that does.

use super::lookup::remove_notes;
use crate::ImportError;
use crate::error::quote;
use crate::hashing::HashMap;
use crate::model::draft::Draft;
use crate::model::legend::{Entry, Stretch};
use crate::model::openings;
use crate::model::stated::Stated;
use crate::model::terms::Terms;
use crate::price::role::Role;
use crate::read::site::{Demand, Site};
use rayon::prelude::*;
use std::collections::BTreeSet;

const RULE: &str = "Exchanges that may serve no more premises than their capacity, and share no cable";
const LOAD: &str = "Other premises, which earlier plans connected, and which are taken off those capacities";

/// Returns its notes, if any exchange has a capacity. It fails if those are too few.
pub fn impose(draft: &mut Draft, stated: &mut Stated) -> Result<Vec<String>, ImportError> {
    let has_terms = |site: &Site| site.is_source && (site.capacity.is_some() || site.gate.is_some());
    let mut load = stated.load.unwrap_or(0);
    if draft.legend.par_iter().filter_map(Entry::site).any(has_terms) {
        (draft.terms, load) = of_sites(draft)?;
    }
    settle_candidates(draft);
    set_aside(draft, stated);
    let (count, load) = (draft.terms.capacities.len(), (load > 0).then(|| format!("{LOAD}: {load}.")));
    match shortfall(draft) {
        Some(words) => Err(ImportError(Vec::from_iter([words].into_iter().chain(load)).join(". "))),
        None => Ok((count > 0).then(|| format!("{RULE}: {count}.")).into_iter().chain(load).collect()),
    }
}

/// A town that is no exchange has no capacity for now.
fn set_aside(Draft { terms, demands, .. }: &mut Draft, stated: &mut Stated) {
    let numbered = |(vertex, count): (usize, u32)| (vertex as u32 + 1, count);
    let idle = terms.capacities.extract_if(.., |own, _| demands.get(own) != Some(&Demand::Root));
    stated.capacities = idle.map(numbered).collect();
    if terms.capacities.is_empty() && !stated.capacities.is_empty() {
        stated.premises = std::mem::take(&mut terms.premises).into_iter().map(numbered).collect();
    }
}

pub fn lift(draft: &mut Draft, stated: &mut Stated) {
    let count = draft.positions.len();
    let own =
        |(number, own): (u32, u32)| Some(((number as usize).checked_sub(1).filter(|&own| own < count)?, own));
    draft.terms.capacities.extend(std::mem::take(&mut stated.capacities).into_iter().filter_map(own));
    if !stated.premises.is_empty() {
        draft.terms.premises = std::mem::take(&mut stated.premises).into_iter().filter_map(own).collect();
    }
    remove_notes(draft, &[RULE, LOAD]);
}

/// What the `load` of earlier plans leaves of an exchange's capacity.
pub fn room(exchange: &str, capacity: u32, load: u32) -> Result<u32, ImportError> {
    capacity.checked_sub(load).ok_or_else(|| {
        let name = quote(exchange);
        ImportError(format!(
            "earlier plans put {load} premises on {name}, whose `capacity` of {capacity} is its total"
        ))
    })
}

/// In words, if the capacities are too few for what must be served.
pub fn shortfall(draft: &Draft) -> Option<String> {
    let section = draft.terms.section(&draft.demands).filter(|own| !own.capacities.is_empty())?;
    let edges = draft.edges.iter().map(|edge| edge.ends.map(|end| end as u32));
    let roots = Vec::from_iter(draft.those(&Demand::Root).map(|root| root as u32));
    let required = draft.those(&Demand::Required).map(|site| site as u32).chain(roots.iter().copied());
    let plots = draft.legend.iter().filter_map(Entry::gate).map(|[own, gate]| (gate - 1, own - 1));
    let plots = HashMap::from_iter(plots);
    let names = |vertices: &[u32]| {
        draft.names(&Vec::from_iter(vertices.iter().map(|own| *plots.get(own).unwrap_or(own) as usize)))
    };
    Some(section.shortfalls((draft.positions.len(), edges), &roots, required).first()?.in_words(names))
}

/// Also returns the premises that are taken off the capacities: the built customers that are no part of the problem.
fn of_sites(draft: &Draft) -> Result<(Terms, u64), ImportError> {
    let (mut absent, mut total) = (HashMap::<_, u32>::default(), 0);
    for site in draft.legend.iter().filter_map(Entry::site).filter(|site| site.vertex.is_none()) {
        let load = absent.entry(site.fed_by.as_deref()).or_default();
        *load = load.saturating_add(site.premises());
    }
    let (mut terms, mut exchanges, mut grounds) = (Terms::default(), HashMap::default(), HashMap::default());
    let own = |number: u32| number as usize - 1;
    for site in draft.legend.iter().filter_map(Entry::site) {
        let Some(vertex) = site.vertex.map(own) else { continue };
        let count = terms.premises.entry(vertex).or_default();
        *count = count.saturating_add(site.premises());
        let other = site.is_source.then(|| exchanges.insert(vertex, site)).flatten();
        if let Some(other) = other.filter(|other| other.capacity.or(site.capacity).is_some()) {
            let [one, other] = [other, site].map(|own| quote(&own.id));
            return Err(ImportError(format!(
                "the exchanges {one} and {other} stand at one place; make them one, with both their capacities"
            )));
        }
        let gate = site.gate.map(own).filter(|gate| draft.demands.get(gate) == Some(&Demand::Root));
        if let Some(most) = site.capacity.filter(|_| site.is_source) {
            let load = site.load.saturating_add(absent.get(&Some(&*site.id)).copied().unwrap_or(0));
            terms.capacities.insert(gate.unwrap_or(vertex), room(&site.name, most, load)?);
            total += u64::from(load);
        }
        terms.gates.extend(gate);
        grounds.extend(gate.map(|gate| (vertex, gate)));
    }
    // A drop is cut where it comes within reach of a site.
    for entry in draft.legend.iter().take_while(|_| !grounds.is_empty()).collect::<Vec<_>>() {
        let Entry::Stretch(Stretch((first, count), Role::Drop, ..)) = entry else { continue };
        let edges = draft.edges.get(first.saturating_sub(1)..).and_then(|rest| rest.get(..*count));
        for pair in edges.unwrap_or_default().windows(2).filter(|pair| pair[0].ends[1] == pair[1].ends[0]) {
            if let Some(&gate) = grounds.get(&pair[0].ends[0]) {
                grounds.insert(pair[0].ends[1], gate);
                terms.yards.insert(pair[0].ends[1], gate);
            }
        }
    }
    Ok((terms, total))
}

/// A candidate is opened if a forced route lies on its ground. Candidates that all have one bare drop need no rule.
fn settle_candidates(draft: &mut Draft) {
    let mut plots = draft.plots();
    let grounds = plots.iter().chain(&draft.terms.yards);
    let held = BTreeSet::from_iter(grounds.filter(|own| draft.demands.contains_key(own.0)).map(|own| *own.1));
    for (plot, gate) in plots.extract_if(.., |_, gate| held.contains(gate)) {
        openings::open(draft, plot, gate);
    }
    let Draft { terms, edges, .. } = draft;
    terms.gates = plots.values().copied().collect();
    terms.yards.retain(|_, gate| terms.gates.contains(gate));
    let mut degrees = HashMap::<_, u32>::default();
    let ends = edges.iter().take_while(|_| !plots.is_empty()).flat_map(|edge| edge.ends);
    ends.filter(|end| plots.contains_key(end)).for_each(|end| *degrees.entry(end).or_default() += 1);
    if terms.capacities.is_empty() && terms.yards.is_empty() && degrees.values().all(|&own| own <= 2) {
        terms.gates.clear();
    }
}
