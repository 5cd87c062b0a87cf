//! A site that is added, left out, or wanted on other terms.

use super::forcing::set_demand;
use super::origin;
use super::routes::{place, vertex};
use crate::amounts::decimal;
use crate::earth::Position;
use crate::error::quote;
use crate::join::{Crowded, NEAR_METRES};
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::stated::Stated;
use crate::plan::twins::{self, Identity};
use crate::read::site::{Demand, Site};
use crate::{ImportError, earth, limits};
use api::Decimal;
use std::collections::{BTreeMap, HashSet};
use steiner::format::Amount;

/// An id may have a `=` of its own, before its place.
fn split(text: &str) -> Option<(&str, &str)> {
    text.rsplit_once('=').filter(|(_, terms)| !terms.contains('@'))
}

/// Splits `SITE=TERMS`. No demand leaves the site out.
fn terms(text: &str) -> Result<(&str, Option<Demand>, String), ImportError> {
    let (site, terms) = split(text).unwrap_or((text, "serve"));
    let (demand, words) = match (terms.trim(), Amount::parse(terms.trim())) {
        ("serve", _) => (Some(Demand::Required), "served".into()),
        ("skip", _) => (None, "left out".into()),
        ("source", _) => (Some(Demand::Root), "as an exchange".into()),
        (_, Some(revenue)) => (Some(Demand::Prize(revenue.clone())), format!("worth {revenue}")),
        _ => {
            return Err(ImportError(format!(
                "{}: expected serve, skip, source or a revenue after the =",
                quote(text)
            )));
        }
    };
    Ok((site.trim(), demand, words))
}

pub fn change_along_roads(sites: &mut Vec<Site>, stated: &Stated, text: &str) -> Result<String, ImportError> {
    let (named, demand, words) = terms(text)?;
    let placed =
        named.rsplit_once('@').and_then(|(id, at)| Some((id, Some(earth::to_centimetres(place(at)?)))));
    let (id, at) = placed.unwrap_or((named, None));
    let known = sites.iter().position(|site| site.id == id);
    if known.is_none() && at.is_none() {
        return Err(ImportError(format!("no site has the id {}; a new one is ID@LAT,LON", quote(id))));
    }
    if known.is_none() {
        if stated.may_lack_protection && sites.iter().all(|site| site.is_protected) {
            return Err(origin::forgotten("whether a new site is protected"));
        }
        sites.push(Site {
            id: id.into(),
            name: id.into(),
            is_protected: stated.protects_all,
            ..Site::default()
        });
    }
    let number = known.unwrap_or(sites.len() - 1);
    at.iter().try_for_each(|&at| leave_the_built_place(sites, number, at))?;
    let site = &mut sites[number];
    site.at = at.or(site.at);
    if known.is_some() && at.is_some() && split(text).is_none() {
        site.stays = !site.is_unwanted;
        return Ok(format!("{} moved", site.name));
    }
    if site.at.is_none() && demand.is_some() {
        return Err(ImportError(format!("{} has no place; give it as ID@LAT,LON", quote(id))));
    }
    // One that is left out keeps its `required` too, for when it is back.
    let stays_an_exchange = site.opening_cost.is_some() && matches!(demand, None | Some(Demand::Root));
    (site.stays, site.is_unwanted, site.is_source) =
        (demand.is_some(), demand.is_none(), demand == Some(Demand::Root));
    site.is_required = demand == Some(Demand::Required) || (site.is_required && stays_an_exchange);
    if let Some(Demand::Prize(revenue)) = demand {
        site.revenue = Some(revenue);
    }
    Ok(format!("{} {words}", site.name))
}

/// What an earlier plan built and paid for stays where it is, if an import would take the site at its new place for another.
fn leave_the_built_place(sites: &mut [Site], number: usize, at: Position) -> Result<(), Crowded> {
    let site = &mut sites[number];
    let Some(old) = site.at else { return Ok(()) };
    let [now, then] =
        [at, old].map(|at| [Identity { id: Some(site.id.clone()), name: Some(site.name.clone()), at }]);
    site.is_connected &= !site.is_source || earth::is_within(old, at, NEAR_METRES);
    if !twins::find(&now, &then)?.is_empty() {
        return Ok(());
    }
    site.is_connected &= site.is_source;
    (site.may_be_connected, site.was_protected, site.built_route, site.load) = (false, false, None, 0);
    let (id, exchange, premises) = (site.id.clone(), site.fed_by.take(), site.premises());
    for other in sites {
        other.fed_by.take_if(|own| **own == *id);
        if exchange.as_deref() == Some(&other.id) {
            other.load = other.load.saturating_add(premises);
        }
    }
    Ok(())
}

/// Of the sites that were `left_out`, and have come within reach. The old cost has nothing for them.
pub fn newcomers(draft: &Draft, left_out: &HashSet<String>) -> Option<String> {
    let named = draft.legend.iter().filter_map(Entry::named_vertex);
    let sites =
        Vec::from_iter(named.filter(|named| left_out.contains(named.1)).map(|named| named.0 as usize - 1));
    let (names, count) = (draft.names(&sites), sites.len());
    (count > 0).then(|| {
        format!("This takes in {names}, out of reach until now, so the two costs are over other sites. Taken in: {count}.")
    })
}

/// Of the sites for which a rule gives way, and did not in the original. Its cost is for a stricter rule.
pub fn newly_exempt(draft: &Draft, before: &BTreeMap<String, usize>) -> Option<String> {
    let new = limits::exempt(draft).into_iter().filter(|own| !before.contains_key(&own.0));
    let sites = Vec::from_iter(new.map(|own| own.1));
    let what = if draft.protected.is_empty() {
        "too far for the longest route"
    } else {
        "protected only up to the one way in"
    };
    (!sites.is_empty()).then(|| format!("This leaves {} {what}: {}.", draft.names(&sites), sites.len()))
}

pub fn change_in_graph(draft: &mut Draft, stated: &Stated, text: &str) -> Result<String, ImportError> {
    let (named, demand, words) = terms(text)?;
    let unknown = || {
        format!(
            "nothing has the id or the number {}; a new town needs its routes, so import it",
            quote(named)
        )
    };
    let site = vertex(draft, named).ok_or_else(|| ImportError(unknown()))?;
    let (number, revenue) = (site as u32 + 1, revenue(draft, site));
    let is_a_candidates = |(ground, gate): (&usize, &usize)| [ground, gate].contains(&&site);
    if draft.legend.iter().filter_map(Entry::gate).any(|own| own.contains(&number))
        || draft.plots().iter().chain(&draft.terms.yards).any(is_a_candidates)
    {
        return Err(ImportError(format!(
            "{} has an `opening_cost`; import it with its new terms",
            draft.name(site)
        )));
    }
    let was_served =
        draft.legend.iter().any(|entry| matches!(entry, Entry::WasServed(own) if *own == number));
    if was_served
        && draft.demands.get(&site) != Some(&Demand::Root)
        && !draft.terms.capacities.is_empty()
        && demand != Some(Demand::Required)
    {
        return Err(ImportError(format!(
            "an earlier plan served {}, so it counts against a `capacity`; import it with its new terms",
            draft.name(site)
        )));
    }
    let is_held = draft.legend.iter().any(|entry| matches!(entry, Entry::Held(own, None) if *own == number));
    let was = draft.demands.get(&site).filter(|_| !is_held).cloned();
    if stated.may_lack_protection && was.is_none() && demand.is_some() && !draft.protected.contains(&site) {
        return Err(origin::forgotten("the `protect` of a town that is not served"));
    } else if stated.may_lack_capacities
        && (was != demand && demand == Some(Demand::Root))
        && !draft.terms.capacities.contains_key(&site)
    {
        return Err(origin::forgotten("the `capacity` of a town that is no exchange"));
    }
    draft
        .legend
        .retain(|entry| !matches!(entry, Entry::Revenue(own, _) | Entry::Required(own) if *own == number));
    draft.legend.extend((demand == Some(Demand::Required)).then_some(Entry::Required(number)));
    let kept = revenue.filter(|_| !matches!(demand, Some(Demand::Prize(_))));
    draft.legend.extend(kept.map(|revenue| Entry::Revenue(number, revenue)));
    count_premises(draft, site, [&was, &demand]);
    set_demand(draft, site, demand)?;
    Ok(format!("{} {words}", draft.name(site).replace('`', "")))
}

/// Against a capacity, as it goes from one demand to another. Only a site has any.
fn count_premises(draft: &mut Draft, town: usize, [was, demand]: [&Option<Demand>; 2]) {
    let is_a_site = |demand: &Option<Demand>| demand.as_ref().is_some_and(|own| *own != Demand::Root);
    let listed = draft.legend.iter().find_map(|entry| match *entry {
        Entry::Premises(own, count) if own as usize == town + 1 => Some(count),
        _ => None,
    });
    let known = draft.terms.premises.get(&town).copied().filter(|&count| count > 0 || is_a_site(was));
    let count = listed.or(known).unwrap_or(1);
    if was != demand {
        // A written file has them only in its section.
        let is_lost = listed.is_none() && count != 1 && !is_a_site(demand);
        draft.legend.extend(is_lost.then_some(Entry::Premises(town as u32 + 1, count)));
        draft.terms.premises.insert(town, count * u32::from(is_a_site(demand)));
    }
}

/// A town that is required, or on a forced route, is a terminal, and its revenue is in the legend.
fn revenue(draft: &Draft, town: usize) -> Option<Decimal> {
    match draft.demands.get(&town) {
        Some(Demand::Prize(prize)) => decimal(prize),
        _ => draft.legend.iter().find_map(|entry| match entry {
            Entry::Held(own, Some(revenue)) | Entry::Revenue(own, revenue) if *own as usize == town + 1 => {
                Some(revenue.clone())
            }
            _ => None,
        }),
    }
}

pub fn multiply_in_graph(draft: &mut Draft, factor: &Amount) -> Result<(), ImportError> {
    let held = draft.legend.iter_mut().filter_map(|entry| match entry {
        Entry::Held(_, Some(stated)) | Entry::Revenue(_, stated) => {
            Some((Amount::parse(stated.as_str())?, stated))
        }
        _ => None,
    });
    let mut held = Vec::from_iter(held);
    let prizes = draft.demands.values_mut().filter_map(|demand| match demand {
        Demand::Prize(prize) => Some(prize),
        _ => None,
    });
    multiply(prizes.chain(held.iter_mut().map(|held| &mut held.0)), factor)?;
    for (revenue, stated) in held {
        *stated = revenue.to_string().parse().expect("an amount is a JSON number");
    }
    Ok(())
}

pub fn multiply<'a>(
    revenues: impl Iterator<Item = &'a mut Amount>,
    factor: &Amount,
) -> Result<(), ImportError> {
    match revenues.map(|revenue| *revenue = revenue.times(factor)).count() {
        0 => Err(ImportError("no site has a revenue".into())),
        _ => Ok(()),
    }
}
