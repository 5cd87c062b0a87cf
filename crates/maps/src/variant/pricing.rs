//! Every premise at one price, in place of its revenue. The best plan at a price is the cheapest for as many premises as it
//! serves (Everett, 1963).

use crate::ImportError;
use crate::amounts::decimal;
use crate::error::quote;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::limit::Fate;
use crate::read::site::Demand;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use steiner::format::Amount;

/// In place of a price: whatever it takes.
pub const ALL: &str = "all";

/// The vertices that a plan may then leave unserved, with their premises. Where some site has a revenue to lose, those that
/// have none must still be served. Otherwise only those that are marked as required must.
pub fn options(draft: &Draft) -> BTreeMap<usize, u64> {
    let (mut fixed, mut premises) =
        (HashSet::<usize>::from_iter(draft.anchor()), HashMap::<usize, u64>::new());
    let mut has_prizes = draft.demands.values().any(|demand| matches!(demand, Demand::Prize(_)));
    let own = |number: u32| (number as usize).wrapping_sub(1);
    for entry in &draft.legend {
        fixed.extend(entry.gate().map(|[_, gate]| own(gate)));
        match entry {
            Entry::Site(site) => {
                let Some(vertex) = site.vertex.map(own) else { continue };
                *premises.entry(vertex).or_default() += u64::from(site.premises());
                fixed.extend((site.is_required || site.is_kept).then_some(vertex));
                has_prizes |= site.is_kept && site.revenue.is_some() && !site.is_required;
            }
            Entry::Premises(town, count) => _ = premises.insert(own(*town), (*count).into()),
            Entry::Required(town) => _ = fixed.insert(own(*town)),
            Entry::WasServed(town) if !draft.terms.capacities.is_empty() => _ = fixed.insert(own(*town)),
            Entry::Live(_, held) => fixed.extend(held.iter().copied().map(own)),
            Entry::Held(_, revenue) => has_prizes |= revenue.is_some(),
            Entry::Forced(edge, stub) => {
                let edges = [edge, stub].into_iter().filter_map(|edge| draft.edges.get(edge.wrapping_sub(1)));
                fixed.extend(edges.flat_map(|edge| edge.ends));
            }
            _ => {}
        }
    }
    let is_open = |(vertex, demand): &(&usize, &Demand)| match demand {
        Demand::Prize(_) => true,
        Demand::Required => !has_prizes && !fixed.contains(vertex),
        Demand::Root => false,
    };
    draft
        .demands
        .iter()
        .filter(is_open)
        .map(|(&vertex, _)| (vertex, premises.get(&vertex).copied().unwrap_or(1)))
        .collect()
}

/// Returns the change in words.
pub fn apply(draft: &mut Draft, text: &str) -> Result<String, ImportError> {
    let price = Amount::parse(text);
    if price.is_none() && text != ALL {
        return Err(ImportError(format!(
            "expected an amount for each premise, or `{ALL}`, found {}",
            quote(text)
        )));
    }
    let options = options(draft);
    if !draft.legend.iter().any(|entry| entry.site().is_some()) {
        for &town in options.keys() {
            let Demand::Prize(revenue) = &draft.demands[&town] else { continue };
            draft.legend.extend(decimal(revenue).map(|revenue| Entry::Revenue(town as u32 + 1, revenue)));
        }
    }
    let offer = |draft: &mut Draft, price: &Amount| {
        let prize = |premises: u64| Demand::Prize(price.times(&Amount::default().plus(premises)));
        draft.demands.extend(options.iter().map(|(&site, &premises)| (site, prize(premises))));
    };
    offer(draft, &price.clone().unwrap_or_default());
    if price.is_none() {
        let is_held = draft.has_one_mainland();
        let mut lost = if is_held { draft.cut_off() } else { BTreeSet::new() };
        lost.extend(draft.legend.iter().filter_map(|entry| match *entry {
            Entry::TooFar(site, fate) if fate != Fate::Served => (site as usize).checked_sub(1),
            _ => None,
        }));
        let wanted = options.iter().filter(|(site, premises)| **premises > 0 && !lost.contains(site));
        draft.demands.extend(wanted.map(|(&site, _)| (site, Demand::Required)));
        // With nothing to hold it to one part of the map, only the solver can choose the part. So it is with any capacity.
        if !is_held && !draft.cut_off().is_empty() || !draft.terms.capacities.is_empty() {
            let costs = Vec::from_iter(draft.edges.iter().map(|edge| draft.amount(&edge.cost)));
            offer(draft, &costs.iter().sum::<Amount>().plus(1));
        }
    }
    draft.legend.push(Entry::Priced(price.as_ref().map_or(ALL.into(), Amount::to_string)));
    Ok(price.map_or("all premises served".into(), |price| format!("{price} a premise")))
}
