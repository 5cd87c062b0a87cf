//! A longest route: each edge's length, and what becomes of the sites that are too far.

use super::edits;
use super::lookup::{bends, count_sites, marks, remove_notes};
use super::shortest::Shortest;
use crate::hashing::{HashMap, HashSet};
use crate::model::buildings::Buildings;
use crate::model::draft::Draft;
use crate::model::legend::Entry;
use crate::model::limit::{Fate, Limit, Routes, TooFar};
use crate::read::site::{Demand, Site};
use crate::{ImportError, earth};
use rayon::prelude::*;
use std::collections::BTreeMap;

const RULE: &str = "No route from an exchange is over";
const TOO_FAR: &str = "Sites that are too far for that";
/// A plan's cable may measure so many millimetres more once it is imported.
const ROUNDING: u32 = 1000;
/// Drops to built cable save about so many at most. A site that has come further within the limit has a new way, and must take it.
const SHORTCUT: u64 = 200_000;
const AS_BUILT: &str = "Of those, the sites that may keep the longer route of an earlier plan";

/// Of the `earlier` allowances it keeps those that are less than the graph gives, and that a route can keep.
pub fn impose(
    draft: &mut Draft,
    limit: Limit,
    earlier: &mut BTreeMap<u32, u32>,
) -> Result<Vec<String>, ImportError> {
    if !draft.legend.iter().any(|entry| matches!(entry, Entry::Geographic)) {
        return Err(ImportError(
            "--max-route needs an instance that was imported, since only that has lengths".into(),
        ));
    } else if draft.those(&Demand::Root).next().is_none() {
        return Err(ImportError(
            "--max-route needs an exchange to measure from: give a site `source` 1".into(),
        ));
    }
    let (lengths, most) = (lengths(draft), limit.millimetres());
    let (shortest, (no_sites, required)) =
        rayon::join(|| Shortest::of(draft, &lengths), || special_vertices(draft));
    let mut allowances = BTreeMap::from_iter(no_sites.iter().map(|&vertex| (vertex, u32::MAX)));
    let (mut fates, mut stranded) = (BTreeMap::new(), Vec::new());
    for (&site, demand) in draft.demands.iter().filter(|(site, _)| !no_sites.contains(site)) {
        let Some(route) = shortest.to(site).filter(|&route| route > most.into()) else { continue };
        match (demand, limit.too_far) {
            (Demand::Prize(_), _) => _ = fates.insert(site, Fate::Forgone),
            (_, Some(TooFar::Leave)) if !required.contains(&site) => _ = fates.insert(site, Fate::LeftOut),
            (_, Some(TooFar::Serve)) => {
                let fault = |_| ImportError(format!("the route to {} is over 3,900 km", draft.name(site)));
                allowances.insert(site, (route + route / 10).try_into().map_err(fault)?);
                fates.insert(site, Fate::Served);
            }
            _ => stranded.push(site),
        }
    }
    let mut as_built = Vec::new();
    for (site, route) in if limit.too_far == Some(TooFar::Serve) { built_routes(draft) } else { Vec::new() } {
        let least = shortest.to(site).unwrap_or(0);
        let is_due = least > most.into() || u64::from(route) <= (least + SHORTCUT) * 11 / 10;
        if is_due && route > allowances.get(&site).map_or(most + ROUNDING, |&own| own) {
            allowances.insert(site, route);
            fates.insert(site, Fate::Served);
            as_built.push(site);
        }
    }
    earlier.retain(|&site, &mut old| {
        let site = (site as usize).wrapping_sub(1);
        let binds =
            |own: &&mut u32| old < **own && shortest.to(site).is_some_and(|route| route <= old.into());
        allowances.get_mut(&site).filter(binds).map(|own| *own = old).is_some()
    });
    if let Some(longest) = stranded.iter().filter_map(|&site| shortest.to(site)).max() {
        let (kind, remedy) = match limit.too_far {
            Some(_) => ("required sites", "--too-far serve"),
            None => ("sites", "--too-far serve or --too-far leave"),
        };
        return Err(ImportError(format!(
            "the shortest route to {} is over {} m. There are {} such {kind}, and the furthest needs {} m. \
             Raise --max-route, add an exchange, or give {remedy}",
            draft.names(&stranded),
            limit.metres,
            count_sites(draft, &stranded),
            longest.div_ceil(1000)
        )));
    }
    let mut notes = notes(draft, limit, &fates);
    as_built.sort_unstable();
    as_built.dedup();
    notes.extend((!as_built.is_empty()).then(|| format!("{AS_BUILT}: {}.", count_sites(draft, &as_built))));
    fates.iter().filter(|own| *own.1 == Fate::LeftOut).for_each(|own| _ = draft.demands.remove(own.0));
    if !allowances.is_empty() {
        bypass(draft, &mut fates);
    }
    draft.legend.push(Entry::MaxRoute(limit));
    draft.legend.extend(fates.into_iter().map(|(site, fate)| Entry::TooFar(site as u32 + 1, fate)));
    draft.routes = Some(Routes { limit: most, lengths, allowances });
    Ok(notes)
}

/// Returns the limit that it had.
pub fn lift(draft: &mut Draft) -> Result<Option<Limit>, ImportError> {
    let (mut limit, own) = (None, |number: u32| (number as usize).wrapping_sub(1));
    for entry in &draft.legend {
        match *entry {
            Entry::MaxRoute(stated) => limit = Some(stated),
            Entry::TooFar(site, Fate::LeftOut) if own(site) < draft.positions.len() => {
                draft.demands.insert(own(site), Demand::Required);
            }
            _ => {}
        }
    }
    if draft.routes.take().map(|routes| routes.limit) != limit.map(Limit::millimetres) {
        return Err(ImportError(
            "its Routes section was written by hand, and this change would undo that".into(),
        ));
    }
    edits::undo(draft, |entry| matches!(entry, Entry::MaxRoute(_) | Entry::TooFar(..)));
    remove_notes(draft, &[RULE, TOO_FAR, AS_BUILT]);
    Ok(limit)
}

/// Built cable offers drops and links that its plan did not have, and so shorter routes. They must not make that plan too long,
/// so a site that it served though it was too far may keep its route. In millimetres.
fn built_routes(draft: &Draft) -> Vec<(usize, u32)> {
    let route = |site: &Site| {
        let vertex = site.vertex.map(|own| own as usize - 1).filter(|_| site.built_route.is_some())?;
        (draft.demands.get(&vertex) == Some(&Demand::Required)).then_some(())?;
        Some((vertex, site.built_route?.saturating_mul(1000).saturating_add(ROUNDING)))
    };
    draft.legend.par_iter().filter_map(Entry::site).filter_map(route).collect()
}

/// Cable that passes through a town serves it, which the limit forbids.
fn bypass(draft: &mut Draft, fates: &mut BTreeMap<usize, Fate>) {
    let mut twins = HashMap::default();
    for (&town, fate) in fates.iter_mut() {
        if *fate == Fate::Forgone && !draft.groups.contains(&town) {
            let twin = draft.add_vertex(draft.positions[town]);
            *fate = Fate::Bypassed(twin as u32 + 1);
            twins.insert(town, twin);
        }
    }
    edits::renumber(draft, &twins);
}

fn notes(draft: &Draft, limit: Limit, fates: &BTreeMap<usize, Fate>) -> Vec<String> {
    let count = |(fate, words): (Fate, &str)| {
        let sites = Vec::from_iter(fates.iter().filter(|own| *own.1 == fate).map(|own| *own.0));
        (!sites.is_empty()).then(|| format!("{TOO_FAR}, and {words}: {}.", count_sites(draft, &sites)))
    };
    let kinds = [
        (Fate::Served, "may have 1.1 times their shortest route"),
        (Fate::LeftOut, "are left out"),
        (Fate::Forgone, "forgo their revenue"),
    ];
    [format!("{RULE} {} m.", limit.metres)].into_iter().chain(kinds.into_iter().filter_map(count)).collect()
}

/// The terminals that only hold a forced route, and the sites that may not be left out.
fn special_vertices(draft: &Draft) -> (HashSet<usize>, HashSet<usize>) {
    let (mut no_sites, mut required) = (HashSet::from_iter(draft.anchor()), HashSet::default());
    let own = |number: u32| (number as usize).wrapping_sub(1);
    let ends = |edge: usize| draft.edges.get(edge.wrapping_sub(1)).map(|edge| edge.ends);
    required.par_extend(
        draft
            .legend
            .par_iter()
            .filter_map(|entry| entry.site().filter(|site| site.is_required)?.vertex.map(own)),
    );
    for entry in &draft.legend {
        match entry {
            Entry::Required(town) => _ = required.insert(own(*town)),
            Entry::Held(vertex, None) => _ = no_sites.insert(own(*vertex)),
            Entry::Forced(edge, _) => required.extend(ends(*edge).into_iter().flatten()),
            _ => {}
        }
    }
    (no_sites, required)
}

/// As a plan measures them, and rounded up.
fn lengths(draft: &Draft) -> Vec<u32> {
    let (bends, mut buildings) = (bends(draft), Buildings::default());
    let is_of_roads = draft.legend.iter().any(|entry| entry.site().is_some());
    let is_cable = if is_of_roads { marks(draft, |_| true) } else { vec![true; draft.edges.len()] };
    let walled = draft.legend.par_iter().filter_map(Entry::site).filter(|site| !site.outline.is_empty());
    Vec::from_par_iter(walled).into_iter().for_each(|site| buildings.add(site));
    let length = |edge: usize| {
        let ends = draft.edges[edge].ends;
        let [from, to] = [draft.positions[ends[0]].filter(|_| is_cable[edge])?, draft.positions[ends[1]]?];
        let polyline =
            buildings.polyline(ends[0] as u32 + 1, [from, to], bends.get(&edge).copied().unwrap_or_default());
        let millimetres = |metres: f64| (1e3 * metres).ceil() as u32;
        Some(millimetres(earth::length_for(&polyline, millimetres)))
    };
    (0..draft.edges.len()).into_par_iter().map(|edge| length(edge).unwrap_or(0)).collect()
}
