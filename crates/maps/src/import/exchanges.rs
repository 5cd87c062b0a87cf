//! What earlier plans say of this import's exchanges: which are open and paid for, and whom each of them feeds.

use crate::ImportError;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::{Crowded, Index, NEAR_METRES};
use crate::plan::twins::{self, Identity, SAME_METRES};
use crate::read::gis::{Feature, Fields, Shape, is_dropped, is_of_plan};
use crate::read::kinds::Status;
use crate::read::place::Place;
use crate::read::site::Site;
use steiner::format::Amount;

/// From the middle of a large building to the end of its drop.
pub const WALL_METRES: f64 = 200.0;

/// An exchange that a plan uses or opens, or that it leaves closed.
pub struct Listed {
    pub identity: Identity,
    is_open: bool,
    opening_cost: Option<Amount>,
    /// Whether it is opened in any case, or by a phase that may have no money left for cable.
    needs_no_cable: bool,
}

/// Where a plan's cable leaves an exchange.
pub struct Start {
    pub id: String,
    pub at: Position,
    is_built: bool,
}

/// Of one file.
#[derive(Default)]
pub struct Told {
    pub listed: Vec<Listed>,
    pub starts: Vec<Start>,
    /// The ids of the exchanges that its served sites name.
    pub feeding: HashSet<String>,
}

/// A plan's site that has been connected.
pub struct Fed {
    pub identity: Identity,
    pub premises: u32,
    /// Among this import's.
    pub exchange: usize,
    /// Whether a plan before its own had served it.
    pub is_older: bool,
    /// The number of its file, and the id of the end that it is served at.
    pub end: (usize, String),
}

/// They are counted as in the list that they were looked for in.
pub struct Found {
    pub is_open: Vec<bool>,
    /// For each file, by the ids that it gives them.
    by_id: Vec<HashMap<String, usize>>,
}

/// A row's number tells nothing apart.
fn are_named_apart(one: &str, other: &str) -> bool {
    one != other && !twins::may_be_a_rows_number(one) && !twins::may_be_a_rows_number(other)
}

impl Listed {
    pub fn of(feature: &Feature) -> Option<Self> {
        let fields = feature.attributes.fields();
        (fields.flag("source")? && is_of_plan(&fields) && !is_dropped(&fields)).then_some(())?;
        let point = feature.geometry.as_ref().ok()?.as_ref().filter(|own| own.shape == Shape::Point)?;
        Some(Self {
            identity: Identity::of(&fields, point.parts[0][0]),
            needs_no_cable: fields.flag("required") == Some(true) || fields.text(&["phase"]).is_some(),
            is_open: fields.text(&["status"]).as_deref() == Some("served"),
            opening_cost: fields.text(&["opening_cost", "opening_co"]).and_then(|own| Amount::parse(&own)),
        })
    }
}

impl Start {
    /// `at` is where the cable begins.
    pub fn of(cable: &Fields, status: &Status, at: Option<Position>) -> Option<Self> {
        (is_of_plan(cable) && !is_dropped(cable)).then_some(())?;
        let id = cable.text(&["exchange"]).filter(|id| cable.text(&["from"]).as_ref() == Some(id))?;
        Some(Self { at: at?, id, is_built: !matches!(status, Status::Absent(_)) })
    }
}

impl Found {
    /// An exchange is open if built cable starts there. So is one that a plan paid for, unless all its cables are marked as not built.
    pub fn new(exchanges: &[&Site], files: &[Told]) -> Result<Self, Crowded> {
        let place = |site: &&Site| Place::new(site.at.unwrap_or_default(), &site.outline);
        let places = Vec::from_iter(exchanges.iter().map(place));
        let index = Index::new(places.iter().map(Place::bounds).zip(0usize..)).for_wide_searches();
        let identity = |(site, place): (&&Site, &Place)| Identity {
            id: Some(site.id.clone()),
            name: Some(site.name.clone()),
            at: place.at,
        };
        let now = Vec::from_iter(exchanges.iter().zip(&places).map(identity));
        let mut found =
            Self { is_open: vec![false; now.len()], by_id: vec![HashMap::default(); files.len()] };
        let mut starts = HashMap::<_, Vec<_>>::default();
        files
            .iter()
            .flat_map(|file| &file.starts)
            .for_each(|own| starts.entry(&own.id).or_default().push(own));
        let mut open = HashMap::<_, Vec<_>>::default();
        for (file, by_id) in files.iter().zip(&mut found.by_id) {
            let earlier = Vec::from_iter(file.listed.iter().map(|own| own.identity.clone()));
            for [number, twin] in twins::find(&now, &earlier)? {
                let (site, Listed { identity: Identity { id, at, .. }, is_open, opening_cost, .. }) =
                    (exchanges[number], &file.listed[twin]);
                let Some(id) = id.as_ref().filter(|_| *is_open) else { continue };
                // One plot may be offered in several sizes.
                if are_named_apart(id, &site.id)
                    && opening_cost.is_some()
                    && site.opening().is_some_and(|own| Some(own) != opening_cost.as_ref())
                {
                    continue;
                }
                by_id.insert(id.clone(), number);
                let own = starts
                    .get(id)
                    .into_iter()
                    .flatten()
                    .filter(|own| earth::is_within(own.at, *at, WALL_METRES));
                // One that has lost its cables and its customers was in a part that was not built.
                let is_bare = file.listed[twin].needs_no_cable || file.feeding.contains(id);
                let is_paid_bare = site.opening().is_none() || (opening_cost.is_some() && is_bare);
                let is_paid = own.map(|own| own.is_built).max().unwrap_or(is_paid_bare);
                found.is_open[number] |= is_paid && places[number].metres(*at) <= NEAR_METRES;
            }
            for Listed { identity, .. } in file.listed.iter().filter(|own| own.is_open) {
                open.entry(identity.id.as_ref()).or_default().push(identity.at);
            }
        }
        // A plan may come without its sites.
        for (file, by_id) in files.iter().zip(&mut found.by_id) {
            for Start { id, at, is_built } in &file.starts {
                if open
                    .get(&Some(id))
                    .into_iter()
                    .flatten()
                    .any(|own| earth::is_within(*own, *at, WALL_METRES))
                {
                    continue;
                }
                let rank = |own: usize| (exchanges[own].id != *id, places[own].metres(*at), own);
                let near = index.around(*at, NEAR_METRES)?.into_iter().map(rank);
                let near = near.filter(|own| own.1 <= if own.0 { SAME_METRES } else { NEAR_METRES });
                if let Some((.., number)) = near.min_by_key(|own| (own.0, own.1.to_bits(), own.2)) {
                    by_id.insert(id.clone(), number);
                    found.is_open[number] |= is_built;
                }
            }
        }
        Ok(found)
    }

    /// The one that a file calls so. A plan's layers may be in several files, and one from 0.3 names none.
    pub fn called(&self, id: Option<&String>, file: usize) -> Option<usize> {
        match id {
            Some(id) => {
                self.by_id.get(file).into_iter().chain(&self.by_id).find_map(|own| own.get(id).copied())
            }
            None => (self.is_open.len() == 1).then_some(0),
        }
    }
}

/// Puts the earlier plans' customers on their exchanges, where a capacity makes that matter.
pub struct Loads {
    /// Among the sites.
    pub exchanges: Vec<usize>,
    pub found: Found,
    pub are_needed: bool,
    /// Of each plan, those that are no sites now.
    pub unlisted: Vec<Vec<Fed>>,
}

impl Loads {
    /// `pairs` are of a site and its place among the `customers`.
    pub fn add(&mut self, sites: &mut [Site], mut customers: Vec<Option<Fed>>, pairs: &[[usize; 2]]) {
        for &[site, twin] in pairs {
            // A shop may open in a block of flats.
            let is_it = |fed: &mut Fed| {
                let is_another = |id: &String| are_named_apart(id, &sites[site].id);
                fed.premises == sites[site].premises() || !fed.identity.id.iter().any(is_another)
            };
            let fed = customers[twin].take_if(is_it);
            if let Some(fed) = fed.filter(|fed| fed.is_older || sites[site].fed_by.is_none()) {
                sites[site].fed_by = Some(sites[self.exchanges[fed.exchange]].id.as_str().into());
            }
        }
        self.unlisted.push(customers.into_iter().flatten().collect());
    }

    /// Returns the unlisted customers.
    pub fn finish(&mut self, sites: &mut [Site]) -> Result<Vec<Fed>, Crowded> {
        let all = each_once(std::mem::take(&mut self.unlisted))?;
        let loads = loads(self.exchanges.len(), &all);
        self.exchanges.iter().zip(loads).for_each(|(&exchange, load)| sites[exchange].load = load);
        Ok(all)
    }
}

/// A customer that is in several plans is as the later has it.
pub fn each_once(plans: Vec<Vec<Fed>>) -> Result<Vec<Fed>, Crowded> {
    let mut all = Vec::<Fed>::new();
    for plan in plans {
        let [new, old] = [&plan, &all].map(|own| Vec::from_iter(own.iter().map(|fed| fed.identity.clone())));
        let twins = HashMap::from_iter(twins::find(&new, &old)?.into_iter().map(|[own, twin]| (own, twin)));
        for (number, fed) in plan.into_iter().enumerate() {
            match twins.get(&number) {
                Some(&twin) if fed.is_older => all[twin] = fed,
                Some(_) => {}
                None => all.push(fed),
            }
        }
    }
    Ok(all)
}

/// For each of so many exchanges, the premises of these customers.
pub fn loads(count: usize, all: &[Fed]) -> Vec<u32> {
    let mut loads = vec![0u32; count];
    all.iter().for_each(|fed| loads[fed.exchange] = loads[fed.exchange].saturating_add(fed.premises));
    loads
}

pub fn in_doubt(exchange: &Site) -> ImportError {
    ImportError(format!(
        "an earlier plan's cables alone do not say which premises count against the `capacity` of {}; \
         import with that plan's sites as --existing too, best in one file with its cables",
        crate::error::quote(&exchange.name)
    ))
}
