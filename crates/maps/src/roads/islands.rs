//! Which connected parts of the streets a plan can use. They are found by the drops that are allowed, and not by what
//! merely lies nearest.

use super::drops::{Drops, Wanted};
use super::pieces::Piece;
use super::points::Point;
use super::streets::Foot;
use crate::join::{Crowded, TOUCH_METRES};
use crate::price::role::Role;
use crate::read::place::Place;
use crate::{Budget, ImportError};
use std::collections::{BTreeMap, BTreeSet};

const SITES_PER_SAMPLE: usize = 32;

/// Parts that one plan can use together.
pub type Net = BTreeSet<usize>;

/// A site's part if there were only roads, and its part as it is.
type Homes = [Option<usize>; 2];

/// Every part that an exchange has a drop to, and each exchange's drops.
pub fn of_exchanges(
    exchanges: &[&Place],
    sites: &[&Place],
    drops: Drops,
    budget: &Budget,
) -> Result<(Net, Vec<Vec<Foot>>), ImportError> {
    let part = |foot: &Foot| drops.streets.pieces[foot.spot.piece].part;
    let open = drops.through_buildings();
    let nearest = budget.map(exchanges, |at| open.all(at, &|_| true)).collect::<Result<Vec<_>, _>>()?;
    let homes_of = |sites: &[&Place]| {
        all_homes(sites, open, &|_| true, budget)
            .map(|all| Net::from_iter(all.into_iter().flatten().flatten()))
    };
    // Only an exchange beside a scrap needs all of them, and a few sites nearly always show that there is none.
    let mut settled = homes_of(&Vec::from_iter(sites.iter().copied().step_by(SITES_PER_SAMPLE)))?;
    if nearest.iter().filter_map(|feet| feet.first()).any(|foot| !settled.contains(&part(foot))) {
        settled = homes_of(sites)?;
    }
    let mut all = Vec::new();
    for (&at, mut feet) in exchanges.iter().zip(nearest) {
        budget.go_on()?;
        // A scrap that leads to no site does not make the drop to the street too long.
        if feet.first().is_some_and(|foot| !settled.contains(&part(foot))) {
            feet.extend(open.all(at, &|piece| settled.contains(&piece.part))?);
        }
        // A clear way to one part is no way to another.
        let blocked = feet.iter().map(|&foot| Ok(drops.crosses_a_building(at, foot)?.then(|| part(&foot))));
        for own in blocked.filter_map(Result::transpose).collect::<Result<Net, Crowded>>()? {
            feet.retain(|foot| part(foot) != own);
            feet.extend(drops.all(at, &|piece| piece.part == own)?);
        }
        all.push(feet);
    }
    Ok((all.iter().flatten().map(part).collect(), all))
}

/// With no exchange a plan is one tree, on the part that most sites are nearest to. If existing cable makes that another
/// part, the plan may be on either.
pub fn of_one_tree(sites: &[&Place], drops: Drops, budget: &Budget) -> Result<Vec<Net>, ImportError> {
    let (homes, lengths) = (all_homes(sites, drops, &|_| true, budget)?, drops.streets.lengths());
    let mut parts = Vec::from_iter([0, 1].into_iter().filter_map(|which| {
        let mut counts = BTreeMap::<usize, usize>::new();
        homes.iter().filter_map(|homes| homes[which]).for_each(|part| *counts.entry(part).or_default() += 1);
        let size = |(part, count): &(usize, usize)| (*count, lengths[part].0.to_bits());
        counts.into_iter().max_by_key(size).map(|(part, _)| part)
    }));
    parts.dedup();
    if let [one, other] = parts[..] {
        let reached = |part| {
            let homes = all_homes(sites, drops, &|piece| piece.part == part, budget)?;
            Ok::<BTreeSet<_>, ImportError>(
                (0..sites.len()).filter(|&site| homes[site][1].is_some()).collect(),
            )
        };
        let [first, second] = [reached(one)?, reached(other)?];
        // Otherwise no tree could serve them all.
        if !first.is_subset(&second) && !second.is_subset(&first) {
            parts = vec![if first.len() >= second.len() { one } else { other }];
        }
    }
    Ok(parts.into_iter().map(|part| Net::from([part])).collect())
}

/// With no exchange, the one tree need not lie on the `nets`. For each site, the other parts that it may be served from.
pub fn others(nets: &[Net], sites: &[Point], drops: Drops, budget: &Budget) -> Result<Vec<Net>, ImportError> {
    let mut all = shared(nets, sites, drops, budget)?;
    all.iter_mut().zip(beyond(nets, sites, drops, budget)?).for_each(|(own, part)| own.extend(part));
    Ok(all)
}

/// The parts that several sites of the problem can get to, though another is nearer to each.
fn shared(nets: &[Net], sites: &[Point], drops: Drops, budget: &Budget) -> Result<Vec<Net>, ImportError> {
    let (streets, mut all) = (drops.streets, vec![Net::new(); sites.len()]);
    let is_chosen = |piece: &Piece| nets.iter().any(|net| net.contains(&piece.part));
    let is_loose = |piece: &Piece| !is_chosen(piece);
    if !streets.pieces.iter().any(is_loose) {
        return Ok(all);
    }
    // `None` for a site that is no part of the problem.
    let loose_parts = |site: &Point| {
        let Some(at) = site.wanted() else { return Ok(None) };
        if !drops.stays(site) && homes(at, drops, &is_chosen)?[1].is_none() {
            return Ok(None);
        }
        let mut feet = drops.all(at, &|_| true)?;
        if let Some(reach) = drops.rules.reach {
            // An earlier plan stopped just at the rim.
            feet.extend(streets.feet(at.at, reach + TOUCH_METRES, is_loose)?);
        }
        let pieces = feet.iter().map(|foot| &streets.pieces[foot.spot.piece]);
        Ok::<_, Crowded>(Some(pieces.filter(|piece| is_loose(piece)).map(|piece| piece.part).collect()))
    };
    // What every site that must be served can get to, and how many sites can get to each part.
    let (mut common, mut counts) = (None::<Net>, BTreeMap::<usize, usize>::new());
    for ((site, own), parts) in sites.iter().zip(&mut all).zip(budget.map(sites, loose_parts)) {
        if common.as_ref().is_some_and(Net::is_empty) {
            break;
        }
        let Some(parts) = parts? else { continue };
        *own = parts;
        own.iter().for_each(|&part| *counts.entry(part).or_default() += 1);
        if !site.is_optional() {
            common = Some(common.map_or_else(|| own.clone(), |common| &common & own));
        }
    }
    let is_of_use =
        |part: &usize| counts[part] > 1 && common.as_ref().is_none_or(|common| common.contains(part));
    all.iter_mut().for_each(|own| own.retain(is_of_use));
    Ok(all)
}

/// A variant may have cut some sites off from the `nets` that an import would choose, and they still count. For each site, the
/// part that it may then be served from too.
fn beyond(
    nets: &[Net],
    sites: &[Point],
    drops: Drops,
    budget: &Budget,
) -> Result<Vec<Option<usize>>, ImportError> {
    let home = |site: &Point, is_wanted: Wanted| match site.place.as_ref().filter(|_| drops.stays(site)) {
        Some(at) => homes(at, drops, is_wanted).map(|homes| homes[1]),
        None => Ok(None),
    };
    let is_chosen = |piece: &Piece| nets.iter().any(|net| net.contains(&piece.part));
    let is_required = |site: &Point| drops.stays(site) && !site.is_optional();
    let (has_required, mut parts) = (sites.iter().any(is_required), Net::new());
    let counted = Vec::from_iter(sites.iter().filter(|site| !has_required || is_required(site)));
    for (site, chosen) in counted.iter().zip(budget.map(&counted, |site| home(site, &is_chosen))) {
        if chosen?.is_none() {
            match home(site, &|_| true)? {
                // Every plan has this site, so all the others must come to it.
                part if has_required && drops.stays(site) => {
                    return Ok(sites.iter().map(|site| part.filter(|_| drops.stays(site))).collect());
                }
                part => parts.extend(part),
            }
        }
    }
    let own = |site| {
        Ok::<_, Crowded>(if parts.is_empty() {
            None
        } else {
            home(site, &|_| true)?.filter(|part| parts.contains(part))
        })
    };
    budget.map(sites, own).collect()
}

fn all_homes(
    sites: &[&Place],
    drops: Drops,
    is_wanted: Wanted,
    budget: &Budget,
) -> Result<Vec<Homes>, ImportError> {
    budget.map(sites, |at| homes(at, drops, is_wanted)).collect()
}

fn homes(at: &Place, drops: Drops, is_wanted: Wanted) -> Result<Homes, Crowded> {
    let streets = drops.streets;
    let nearest = |role, most| match (drops.shortest(at, role, most, is_wanted)?, drops.rules.reach) {
        (None, Some(reach)) if streets.has(role) => {
            let is_it = |piece: &Piece| streets.ways[piece.way].role == role && is_wanted(piece);
            Ok(streets.feet(at.at, reach, is_it)?.first().copied())
        }
        (foot, _) => Ok::<_, Crowded>(foot),
    };
    let longest = drops.rules.longest_drop;
    let road = nearest(Role::Road, longest)?;
    let cable = nearest(Role::Existing, road.map_or(longest, |road| road.metres.min(longest)))?;
    let all = road.into_iter().chain(cable).chain(drops.own(at, is_wanted)?);
    let any = all.min_by(|one, other| one.metres.total_cmp(&other.metres));
    if let Some(others) = drops.last_resort(at).filter(|_| road.is_none()) {
        return homes(at, others, is_wanted);
    }
    Ok([road, any].map(|foot| Some(streets.pieces[foot?.spot.piece].part)))
}
