//! The sites that earlier plans served, and that have so paid for their connections.

use super::exchanges::{self, Fed, Found, Listed, Loads, Start, Told, WALL_METRES};
use super::live;
use crate::ImportError;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::{Crowded, Index, NEAR_METRES, TOUCH_METRES};
use crate::model::stated::Live;
use crate::plan::twins::{self, Identity, SAME_METRES};
use crate::read::gis::{Feature, Fields, Geometry, PREMISES_BEYOND, Shape, is_dropped, is_of_plan};
use crate::read::kinds::Status;
use crate::read::place::Place;
use crate::read::site::Site;
use indexmap::IndexMap;

/// A site of a plan.
pub struct Customer {
    identity: Identity,
    /// The end of a cable, unless it was not served.
    served_at: Option<String>,
    premises: i64,
    /// Whether it is served where its plan starts, so that no cable of that plan leads there.
    is_at_start: bool,
    /// It is then no customer, and only shows that its file has the plan's sites.
    is_exchange: bool,
    /// The id of the one that feeds it.
    exchange: Option<String>,
    was_served: bool,
    /// In metres, rounded up, if it was too far.
    long_route: Option<u32>,
    is_protected: bool,
}

/// Of one file.
pub struct Earlier {
    pub customers: Vec<Customer>,
    pub exchanges: Vec<Listed>,
    /// The others follow, and are only duct that it taps. A layer of sites may have those too.
    pub own_cables: usize,
}

/// Where a plan's cables end.
#[derive(Default)]
struct End {
    at: Position,
    /// Those that are served here, if it is fed.
    premises: i64,
    is_fed: bool,
    /// Whether it has the id of a customer.
    is_named: bool,
    /// Whether only a drop has that id, which ends short of its site.
    is_short: bool,
    exchange: Option<String>,
}

/// By their ids.
type Ends = IndexMap<String, End>;

fn count(fields: &Fields, names: &[&str]) -> Option<i64> {
    fields.text(names)?.parse().ok().map(|count: f64| i64::from(count as u32))
}

impl Customer {
    pub fn of(feature: Feature) -> Option<Self> {
        let fields = feature.attributes.fields();
        let is_customer = is_of_plan(&fields) && !is_dropped(&fields);
        let point = feature.geometry.ok()?.filter(|own| is_customer && own.shape == Shape::Point)?;
        let route = fields.text(&["route_metres", "route_metr"]).and_then(|own| own.parse::<f64>().ok());
        Some(Self {
            long_route: route.filter(|_| fields.flag("too_far") == Some(true)).map(|own| own.ceil() as u32),
            identity: Identity::of(&fields, point.parts[0][0]),
            served_at: fields
                .flag("served")?
                .then(|| fields.text(&["served_at", "site"]).unwrap_or_default()),
            premises: count(&fields, &["premises"]).unwrap_or(1),
            is_protected: fields.flag("protect") == Some(true),
            is_at_start: route == Some(0.0),
            is_exchange: fields.flag("source") == Some(true),
            exchange: fields.text(&["exchange"]),
            was_served: fields.flag("was_served") == Some(true),
        })
    }
}

/// `cables`, `statuses` and `earlier` are those of each file. Returns the cable of the customers that are no sites now.
pub fn mark(
    sites: &mut [Site],
    cables: &[Vec<(Geometry, Feature)>],
    statuses: &[Vec<Status>],
    mut earlier: Vec<Earlier>,
    reach: Option<f64>,
) -> Result<Vec<Live>, ImportError> {
    let (exchanges, found) = mark_opened(sites, cables, statuses, &mut earlier)?;
    let are_needed = exchanges.iter().any(|&own| sites[own].capacity.is_some());
    let mut loads = Loads { exchanges, found, are_needed, unlisted: Vec::new() };
    let (cables, mut customers): (Vec<_>, Vec<_>) = (cables.iter().zip(earlier))
        .map(|(all, own)| {
            (if own.customers.is_empty() { &all[..] } else { &all[..own.own_cables] }, own.customers)
        })
        .unzip();
    let has_sites = Vec::from_iter(customers.iter().map(|own| !own.is_empty()));
    customers.iter_mut().for_each(|own| own.retain(|site| !site.is_exchange));
    let dark = Vec::from_iter(
        cables
            .iter()
            .zip(statuses)
            .map(|(own, statuses)| dark_ends(own.iter().map(|own| own.1.attributes.fields()), statuses)),
    );
    let without_sites = Vec::from_iter((0..cables.len()).filter(|&file| customers[file].is_empty()));
    let apart = Apart::new(without_sites.iter().map(|&file| (cables[file], &dark[file])));
    let alone = cables.iter().zip(&customers).filter(|own| own.0.is_empty() && !own.1.is_empty());
    let mut alone = Vec::from_iter(alone.map(|(_, own)| own));
    // A first phase may have only dug towards its customers.
    let names_none =
        |ends: &Option<Ends>| ends.as_ref().is_some_and(|ends| ends.values().all(|end| !end.is_named));
    let serves_none = |file: usize| has_sites[file] && names_none(&ends(cables[file]));
    let parts = without_sites.into_iter().filter(|&file| !serves_none(file));
    let mut parts = Vec::from_iter(parts.map(|file| cables[file]));
    // One plan's cables may be in several files.
    let whole =
        (parts.len() > 1 && alone.len() == 1).then(|| ends(parts.iter().copied().flatten())).flatten();
    if whole.is_some_and(|ends| are_served_at(alone[0], &ends)) {
        parts.clear();
    }
    // Otherwise each layer of a plan's sites goes with one layer of cables.
    let mut parts = Vec::from_iter(parts.into_iter().map(ends));
    parts.retain(|ends| {
        let belongs = |own: &&Vec<_>| ends.as_ref().is_none_or(|ends| are_served_at(own, ends));
        alone.iter().position(belongs).map(|place| alone.remove(place)).is_none()
    });
    // Such a phase's layer of sites has only exchanges. Any further cables alone leave open which it goes with.
    parts.retain(|ends| ends.as_ref().is_none_or(|ends| !ends.is_empty()));
    let is_bare = |&file: &usize| has_sites[file] && cables[file].is_empty() && customers[file].is_empty();
    if parts.len() == (0..cables.len()).filter(is_bare).count() && parts.iter().all(names_none) {
        parts.clear();
    }
    for ends in parts {
        match ends {
            Some(ends) => {
                let named = named(&ends, sites)?;
                let is_lit = |own: &Identity| !own.id.iter().any(|id| apart.is_dark(id, own.at));
                let pairs = connect(sites, &named, |twin| is_lit(&named[twin]))?;
                let known = pairs.iter().filter_map(|&[site, twin]| Some((named[twin].id.as_ref()?, site)));
                if !alone.iter().any(|own| are_of_one_plan(own, &ends)) {
                    doubt(sites, &ends, &known.collect(), reach)?;
                    if loads.are_needed {
                        load_by_ends(&mut loads, sites, &ends, (&named, &pairs), |id, at| {
                            !apart.is_dark(id, at)
                        })?;
                    }
                }
            }
            None => sites.iter_mut().for_each(|site| site.may_be_connected = true),
        }
    }
    for (file, own) in customers.into_iter().enumerate().filter(|(_, own)| !own.is_empty()) {
        let is_dark = |end: &String, at| match cables[file].is_empty() {
            true => apart.is_dark(end, at),
            false => dark[file].contains(end),
        };
        let mut fed = Vec::new();
        let rules = Vec::from_iter(own.iter().map(|site| (site.long_route, site.is_protected)));
        let (earlier, is_served): (Vec<_>, Vec<_>) = own
            .into_iter()
            .map(|Customer { identity, served_at, premises, exchange, was_served: is_older, .. }| {
                let is_served = served_at.as_ref().is_some_and(|end| !is_dark(end, identity.at));
                if loads.are_needed {
                    let (exchange, premises) = (loads.found.called(exchange.as_ref(), file), premises as u32);
                    let end = (file, served_at.unwrap_or_default());
                    let own =
                        |exchange| Fed { identity: identity.clone(), premises, exchange, is_older, end };
                    fed.push(exchange.filter(|_| is_served).map(own));
                }
                (identity, is_served)
            })
            .unzip();
        let pairs = connect(sites, &earlier, |twin| is_served[twin])?;
        for &[site, twin] in pairs.iter().filter(|own| is_served[own[1]]) {
            sites[site].built_route = sites[site].built_route.max(rules[twin].0);
            sites[site].was_protected |= rules[twin].1;
        }
        if loads.are_needed {
            loads.add(sites, fed, &pairs);
        }
    }
    let (unlisted, mut all) = (loads.finish(sites)?, live::Cables::default());
    for (file, own) in cables.into_iter().enumerate().filter(|_| !unlisted.is_empty()) {
        for (geometry, fields) in own.iter().map(|own| (&own.0, own.1.attributes.fields())) {
            if let (true, [Some(from), Some(to)]) =
                (is_of_plan(&fields), ["from", "to"].map(|end| fields.text(&[end])))
            {
                all.add(file, [from, to], geometry.parts.concat());
            }
        }
    }
    Ok(all.of(&unlisted, loads.exchanges.iter().map(|&own| sites[own].at)))
}

/// Sets which exchanges are open. Returns their places among the sites, and what the plans call them.
fn mark_opened(
    sites: &mut [Site],
    cables: &[Vec<(Geometry, Feature)>],
    statuses: &[Vec<Status>],
    earlier: &mut [Earlier],
) -> Result<(Vec<usize>, Found), Crowded> {
    let has_terms = sites.iter().any(Site::has_a_past);
    let numbers = Vec::from_iter((0..sites.len()).filter(|&own| has_terms && sites[own].is_source));
    let start = |((geometry, cable), status): (&(Geometry, Feature), &Status)| {
        Start::of(&cable.attributes.fields(), status, Some(geometry.parts[0][0]))
    };
    let told = |((cables, statuses), earlier): ((&Vec<_>, &Vec<_>), &mut Earlier)| Told {
        listed: std::mem::take(&mut earlier.exchanges),
        starts: cables.iter().zip(statuses).filter_map(start).collect(),
        feeding: earlier
            .customers
            .iter()
            .filter(|own| !own.is_exchange)
            .filter_map(|own| own.exchange.clone())
            .collect(),
    };
    let files = Vec::from_iter(cables.iter().zip(statuses).zip(earlier).filter(|_| has_terms).map(told));
    let found = Found::new(&Vec::from_iter(numbers.iter().map(|&own| &sites[own])), &files)?;
    for (&number, &is_open) in numbers.iter().zip(&found.is_open) {
        let site = &mut sites[number];
        site.is_connected = is_open && (site.opening().is_some() || site.revenue.is_some());
    }
    Ok((numbers, found))
}

/// For a plan's cables alone. Fails if an exchange with a capacity has premises that they do not name.
fn load_by_ends(
    loads: &mut Loads,
    sites: &mut [Site],
    ends: &Ends,
    (named, pairs): (&[Identity], &[[usize; 2]]),
    is_lit: impl Fn(&String, Position) -> bool,
) -> Result<(), ImportError> {
    let site_of = HashMap::from_iter(pairs.iter().map(|&[site, twin]| (twin, site)));
    let mut customers = Vec::new();
    for (id, end) in ends {
        let exchange = loads.found.called(end.exchange.as_ref(), usize::MAX).filter(|_| is_lit(id, end.at));
        let known = site_of.get(&customers.len()).map_or(end.premises, |&site| sites[site].premises().into());
        if let Some(exchange) = exchange.map(|own| &sites[loads.exchanges[own]])
            && exchange.capacity.is_some()
            && end.is_fed
            && end.premises > if end.is_named { known } else { 0 }
        {
            return Err(exchanges::in_doubt(exchange));
        } else if end.is_named {
            let (identity, premises) = (named[customers.len()].clone(), end.premises.max(0) as u32);
            let end = (usize::MAX, id.clone());
            customers.push(exchange.map(|exchange| Fed {
                identity,
                premises,
                exchange,
                is_older: false,
                end,
            }));
        }
    }
    loads.add(sites, customers, pairs);
    Ok(())
}

/// The files that have cables and no sites, each with its dark ends. They may be of several plans.
struct Apart<'a>(Vec<(Ends, &'a HashSet<String>)>);

impl<'a> Apart<'a> {
    fn new(files: impl Iterator<Item = (&'a [(Geometry, Feature)], &'a HashSet<String>)> + Clone) -> Self {
        let has_dark = files.clone().any(|own| !own.1.is_empty());
        let read = |(cables, dark)| (ends(cables).unwrap_or_default(), dark);
        Self(files.filter(|_| has_dark).map(read).collect())
    }

    /// Of the end that serves a site at this place. A later plan may have reached a customer, and gives its numbers to other ends.
    fn is_dark(&self, id: &String, at: Position) -> bool {
        let verdicts = self.0.iter().filter_map(|(ends, dark)| {
            let end = ends.get(id).filter(|end| end.is_fed && !end.is_short)?;
            Some((if end.is_named { 0 } else { earth::metres(end.at, at) as u64 }, dark.contains(id)))
        });
        self.0.iter().any(|own| own.1.contains(id)) && verdicts.min().is_none_or(|own| own.1)
    }
}

/// The ends of a plan's cables that lie beyond one that is not built.
pub fn dark_ends(cables: impl Iterator<Item = Fields>, statuses: &[Status]) -> HashSet<String> {
    let is_unbuilt = |status: &Status| matches!(status, Status::Absent(_));
    let (mut dark, mut left, mut onward) = (HashSet::default(), Vec::new(), HashMap::<_, Vec<_>>::default());
    let statuses = if statuses.iter().any(is_unbuilt) { statuses } else { &[] };
    for (status, fields) in statuses.iter().zip(cables) {
        if let (true, [Some(from), Some(to)]) =
            (is_of_plan(&fields), ["from", "to"].map(|end| fields.text(&[end])))
        {
            if is_unbuilt(status) { left.push(to) } else { onward.entry(from).or_default().push(to) }
        }
    }
    while let Some(end) = left.pop() {
        left.extend(onward.remove(&end).into_iter().flatten());
        dark.insert(end);
    }
    dark
}

/// Returns the pairs of a site and an earlier one that are the same.
fn connect(
    sites: &mut [Site],
    earlier: &[Identity],
    is_served: impl Fn(usize) -> bool,
) -> Result<Vec<[usize; 2]>, Crowded> {
    // A customer that has become an exchange keeps its own fee, which would otherwise pay for a neighbour.
    let was_one = |site: &Site| earlier.iter().any(|own| own.id.as_ref() == Some(&site.id));
    let identity = |(number, site): (usize, &Site)| {
        let at = site.at.filter(|_| !site.is_source || was_one(site))?;
        Some((number, Identity { id: Some(site.id.clone()), name: Some(site.name.clone()), at }))
    };
    let (numbers, now): (Vec<_>, Vec<_>) = sites.iter().enumerate().filter_map(identity).unzip();
    let pairs =
        Vec::from_iter(twins::find(&now, earlier)?.into_iter().map(|[site, twin]| [numbers[site], twin]));
    pairs.iter().for_each(|&[site, twin]| {
        sites[site].is_connected |= is_served(twin) && sites[site].opening().is_none()
    });
    Ok(pairs)
}

/// `None` for a plan from 0.3, whose cables say nothing of its sites.
fn ends<'a>(cables: impl IntoIterator<Item = &'a (Geometry, Feature)>) -> Option<Ends> {
    let (mut ends, mut exchanges, mut drops) = (Ends::new(), HashSet::default(), IndexMap::new());
    for (geometry, cable) in cables {
        let fields = cable.attributes.fields();
        // A town pays no fee.
        if !is_of_plan(&fields) || fields.text(&["metres"]).is_none() {
            continue;
        }
        let (premises, polyline) = (count(&fields, PREMISES_BEYOND)?, geometry.parts.first()?);
        for (column, &at, sign) in [("from", polyline.first()?, -1), ("to", polyline.last()?, 1)] {
            let end = ends.entry(fields.text(&[column])?).or_insert(End { at, ..End::default() });
            end.premises += sign * premises;
            end.is_fed |= sign > 0;
            end.exchange = end.exchange.take().or_else(|| fields.text(&["exchange"]));
        }
        exchanges.extend(fields.text(&["exchange"]));
        drops.extend(fields.text(&["site"]).zip(polyline.last().map(|&at| (at, fields.text(&["exchange"])))));
    }
    // A drop may stop where it comes within reach.
    for (id, (at, exchange)) in drops {
        ends.entry(id).or_insert(End { at, is_fed: true, is_short: true, exchange, ..End::default() });
    }
    for (id, end) in &mut ends {
        end.is_named =
            !exchanges.contains(id) && !id.strip_prefix('#').is_some_and(twins::may_be_a_rows_number);
        end.is_fed &= !exchanges.contains(id);
    }
    Some(ends)
}

/// Whether these are the sites of the plan that has these ends.
fn are_served_at(customers: &[Customer], ends: &Ends) -> bool {
    let mut premises = HashMap::<_, i64>::default();
    for (end, own) in customers.iter().filter_map(|own| Some((own.served_at.as_ref()?, own.premises))) {
        *premises.entry(end).or_default() += own;
    }
    let served = customers.iter().filter(|own| own.served_at.is_some());
    let served: HashSet<_> = served.filter_map(|own| own.identity.id.as_ref()).collect();
    let agrees = |(id, end): (&String, &End)| match premises.get(id) {
        // A drop that stops within reach names its site, which is served at an end of another name.
        None if end.is_named => end.premises == 0 && served.contains(id),
        count => !end.is_fed || count.unwrap_or(&0) == &end.premises,
    };
    premises.keys().any(|&id| ends.contains_key(id)) && ends.iter().all(agrees)
}

/// The same, where features have been taken out, such as those of later phases. The sites must include all that the cables name.
fn are_of_one_plan(customers: &[Customer], ends: &Ends) -> bool {
    let served = || customers.iter().filter_map(|own| Some((own.served_at.as_ref()?, own.identity.at)));
    let is_there =
        |&(id, at): &(&String, _)| ends.get(id).is_some_and(|end| earth::is_within(end.at, at, WALL_METRES));
    let met: HashSet<_> = served().filter(is_there).map(|own| own.0).collect();
    let mut named = ends.iter().filter(|(_, end)| end.is_named).peekable();
    // An exchange is in every quarter's plan, so it shows nothing.
    let is_shown = named.peek().is_some()
        || (met.iter().any(|&id| ends[id].is_fed) && served().all(|own| is_there(&own)));
    // A plan with no cable is only a layer of sites too, and the next may have an end of the same name.
    let needs_cable = customers.iter().any(|own| own.served_at.is_some() && !own.is_at_start);
    is_shown && needs_cable && named.all(|(id, _)| met.contains(id))
}

/// A plan's cables alone tell of one customer at an end. They have its id and its wall, but not its name or its middle.
fn named(ends: &Ends, sites: &[Site]) -> Result<Vec<Identity>, Crowded> {
    let places =
        Vec::from_iter(sites.iter().filter_map(|site| Some((site, Place::new(site.at?, &site.outline)))));
    let buildings = places.iter().filter(|(site, place)| !site.is_source && !place.is_point());
    let walls = Index::new(buildings.map(|(_, place)| (place.bounds(), place))).for_wide_searches();
    let by_id: HashMap<_, _> = places.iter().map(|own| (&own.0.id, own)).collect();
    let identity = |(id, &End { at: end, .. }): (&String, &End)| {
        let namesake = by_id.get(id);
        let place = match namesake.filter(|(_, place)| place.metres(end) <= NEAR_METRES) {
            Some((_, place)) => Some(place),
            None => walls.around(end, TOUCH_METRES)?.into_iter().find(|own| own.metres(end) <= TOUCH_METRES),
        };
        let name = namesake.filter(|_| !twins::may_be_a_rows_number(id)).map(|(site, _)| site.name.clone());
        Ok(Identity { id: Some(id.clone()), name, at: place.map_or(end, |place| place.at) })
    };
    ends.iter().filter(|(_, end)| end.is_named).map(identity).collect()
}

/// Marks the sites that the cables may have served without naming them. `known` is the site that each end is named for.
fn doubt(
    sites: &mut [Site],
    ends: &Ends,
    known: &HashMap<&String, usize>,
    reach: Option<f64>,
) -> Result<(), Crowded> {
    let has_others = ends.iter().any(|(id, end)| {
        let own = known.get(id).map_or(end.is_named.into(), |&site| sites[site].premises.unwrap_or(1));
        end.is_fed && end.premises > own.into()
    });
    // A plan also starts at an exchange that has no cable.
    let exchanges = sites
        .iter()
        .filter(|site| site.is_source)
        .filter_map(|site| Some(Place::new(site.at?, &site.outline)));
    let walls = exchanges.clone().map(|place| place.radius).fold(0.0, f64::max);
    let exchanges = Vec::from_iter(exchanges.map(|place| End { at: place.at, ..End::default() }));
    let index = Index::new(ends.values().chain(&exchanges).map(|end| ([end.at; 2], end))).for_wide_searches();
    let reach = reach.unwrap_or(0.0) + walls + SAME_METRES;
    for site in sites.iter_mut().filter(|site| !site.is_connected && !site.is_source) {
        let Some(place) = site.at.map(|at| Place::new(at, &site.outline)) else { continue };
        // No cable counts a site that has no premises, or is served where the plan starts.
        let hides_it = |end: &End| (!end.is_fed || site.premises() == 0) && place.metres(end.at) <= reach;
        // The plan's own reach is not known, so its other premises may be anywhere.
        site.may_be_connected |=
            has_others || index.around(place.at, place.radius + reach)?.into_iter().any(hides_it);
    }
    Ok(())
}
