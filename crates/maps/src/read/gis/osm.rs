//! OpenStreetMap's PBF. Roads are its ways with a `highway`, sites are its buildings, and barriers its rivers and railways.
//!
//! It is read in passes, from relations to ways to nodes, so that only what is wanted is ever held.

use super::attributes::Fields;
use super::dataset::{Fault, Feature};
use super::found::{BYTES_PER_FEATURE, Found};
use super::geometry::{Geometry, Shape};
use super::pbf::{HISTORY, Pbf};
use super::purpose::Purpose;
use super::system::Stated;
use crate::Budget;
use crate::earth::{self, Position};
use crate::error::quote_all;
use crate::hashing::{HashMap, HashSet};
use osmpbf::{Element, RelMemberType};
use std::collections::BTreeSet;
use std::hash::BuildHasher;

const BYTES_PER_NODE: usize = 80;
pub const WATERS: &[&str] = &["river", "canal", "stream", "riverbank"];
pub const RAILS: &[&str] =
    &["rail", "light_rail", "narrow_gauge", "tram", "subway", "funicular", "preserved"];

/// Whether a tag makes a line a barrier to drops.
pub fn is_barrier(key: &str, value: &str) -> bool {
    (key == "waterway" && WATERS.contains(&value)) || (key == "railway" && RAILS.contains(&value))
}

/// Where each node of a wanted way is, once that is known.
type Places = HashMap<i64, Option<Position>>;

struct Wanted {
    number: i64,
    id: String,
    fields: Fields,
    /// Each part's nodes.
    parts: Vec<Vec<i64>>,
}

pub fn read(bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    let shape = match found.purpose {
        Purpose::Roads | Purpose::Barriers => Shape::Line,
        Purpose::Sites => Shape::Area,
        Purpose::Cables | Purpose::Areas => Err("OpenStreetMap files give only roads and buildings")?,
    };
    found.choose_all("buildings")?;
    found.stated = Stated::Always84;
    let budget = found.budget;
    let (mut file, mut places) = (Pbf::new(bytes, budget)?, Places::default());
    let wanted = ways(&mut file, &mut places, found)?;
    let mut points = Vec::<(Wanted, _)>::new();
    file.each(|element| {
        // A building that nobody has outlined is a node.
        let is_for_sites = found.purpose == Purpose::Sites;
        let (node, at, tags): (_, _, Vec<_>) = match element {
            Element::Node(node) => (
                node.id(),
                [node.nano_lon(), node.nano_lat()],
                node.tags().take_while(|_| is_for_sites).collect(),
            ),
            Element::DenseNode(node) => (
                node.id(),
                [node.nano_lon(), node.nano_lat()],
                node.tags().take_while(|_| is_for_sites).collect(),
            ),
            _ => return Ok(()),
        };
        let at = degrees(at);
        match places.get_mut(&node) {
            Some(Some(known)) if *known != at => Err(two_versions("node", node))?,
            Some(place) => *place = Some(at),
            None => points.extend(
                pick("node", node, tags.into_iter(), found.purpose, budget)?.map(|point| (point, at)),
            ),
        }
        Ok(())
    })?;
    budget.borrow(BYTES_PER_NODE * places.len())?;
    let mut numbers = HashSet::default();
    points.retain(|(point, _)| numbers.insert(point.number));
    let mut taken = HashSet::default();
    found.twins.extend(
        places.values().flatten().filter(|&&at| !taken.insert(earth::key(earth::to_centimetres(at)))),
    );
    drop(taken);
    for Wanted { number, id, fields, parts } in wanted {
        // An extract may end in the middle of a way.
        let runs = parts.iter().flat_map(|part| part.split(|node| places[node].is_none()));
        let runs: Vec<Vec<_>> =
            runs.map(|run| run.iter().filter_map(|node| places[node]).collect()).collect();
        let attributes = fields.into();
        if (runs.len() > parts.len() || runs.iter().all(|run| run.len() < 2))
            && found.purpose == Purpose::Roads
        {
            let geometry = Err("some of its nodes are not in the file; the rest of it is used".into());
            found.add(Feature {
                id: Some(id.clone()),
                ..Feature::new(number, geometry, Default::default())
            })?;
        }
        let parts: Vec<_> = runs.into_iter().filter(|run| run.len() > 1).collect();
        if !parts.is_empty() || shape == Shape::Area {
            found.add(Feature {
                id: Some(id),
                ..Feature::new(number, Ok(Some(Geometry { shape, parts })), attributes)
            })?;
        }
    }
    points.into_iter().try_for_each(|(Wanted { number, id, fields, .. }, at)| {
        let geometry = Ok(Some(Geometry { shape, parts: vec![vec![at]] }));
        found.add(Feature { id: Some(id), ..Feature::new(number, geometry, fields.into()) })
    })
}

fn degrees(nanos: [i64; 2]) -> Position {
    nanos.map(|nano| nano as f64 / 1e9)
}

fn ways(file: &mut Pbf, places: &mut Places, found: &Found) -> Result<Vec<Wanted>, Fault> {
    let Found { purpose, budget, account, .. } = *found;
    let mut wanted = Vec::new();
    // The buildings that each way is an outline of.
    let mut outlines: HashMap<i64, Vec<usize>> = HashMap::default();
    // The building that each way is an outer wall of, and those ways that are tagged as one too.
    let (mut walls, mut twice) = (HashMap::default(), Vec::new());
    // Two extracts that were put together both have what is on their border.
    let (mut relations, mut digests) = (HashSet::default(), std::collections::HashMap::new());
    if purpose == Purpose::Sites {
        file.each(|element| {
            let Element::Relation(relation) = element else { return Ok(()) };
            if !relation.tags().any(|tag| tag == ("type", "multipolygon")) || !relations.insert(relation.id())
            {
                return Ok(());
            }
            let Some(building) = pick("relation", relation.id(), relation.tags(), purpose, budget)? else {
                return Ok(());
            };
            for member in relation.members().filter(|member| member.member_type == RelMemberType::Way) {
                budget.spend(2 * BYTES_PER_NODE)?;
                outlines.entry(member.member_id).or_default().push(wanted.len());
                walls.extend((member.role()? != "inner").then_some((member.member_id, wanted.len())));
            }
            wanted.push(building);
            Ok(())
        })?;
    }
    file.each(|element| {
        let Element::Way(way) = element else { return Ok(()) };
        let digest = || digests.hasher().hash_one((way.raw_refs(), BTreeSet::from_iter(way.tags())));
        match digests.get(&way.id()) {
            Some(&known) if known == digest() && way.info().visible() => return Ok(()),
            Some(_) => Err(two_versions("way", way.id()))?,
            None if !way.info().visible() => return Ok(()),
            None => {}
        }
        let own = pick("way", way.id(), way.tags(), purpose, budget)?;
        digests.extend(own.is_some().then(digest).map(|digest| (way.id(), digest)));
        let own = own.and_then(|own| {
            let Some(&whole) = walls.get(&way.id()) else {
                wanted.push(own);
                return Some(wanted.len() - 1);
            };
            let whole = &mut wanted[whole].fields;
            for (key, value) in own.fields.iter() {
                whole.set(key, whole.get(key).is_none().then_some(value));
            }
            twice.push(own.id);
            None
        });
        for owner in outlines.remove(&way.id()).into_iter().flatten().chain(own) {
            budget.spend(BYTES_PER_NODE * way.raw_refs().len())?;
            wanted[owner].parts.push(way.refs().collect());
            // A file may have the locations on its ways, and no nodes. One that is not known is off the earth.
            let mut locations = way.node_locations().map(|at| degrees([at.nano_lon(), at.nano_lat()]));
            for node in way.refs() {
                let (place, at) = (places.entry(node).or_default(), locations.next());
                *place =
                    place.or(
                        at.filter(|[longitude, latitude]| longitude.abs() <= 180.0 && latitude.abs() <= 90.0)
                    );
            }
        }
        Ok(())
    })?;
    if !twice.is_empty() {
        account
            .say(format!("these are a relation's outer walls, and no second building: {}", quote_all(twice)));
    }
    Ok(wanted)
}

fn two_versions(kind: &str, id: i64) -> String {
    format!("it has two versions of {kind} {id}. {HISTORY}")
}

fn pick<'a>(
    kind: &str,
    number: i64,
    tags: impl Iterator<Item = (&'a str, &'a str)> + Clone,
    purpose: Purpose,
    budget: &Budget,
) -> Result<Option<Wanted>, Fault> {
    let is_wanted = |(key, value): (&str, &str)| match purpose {
        Purpose::Roads => key == "highway",
        Purpose::Barriers => is_barrier(key, value),
        _ => key == "building" && value != "no",
    };
    if !tags.clone().any(is_wanted) {
        return Ok(None);
    }
    let mut fields = Fields::default().with("osm_id", number);
    budget.spend(BYTES_PER_FEATURE)?;
    for (key, value) in tags {
        budget.spend(150 + key.len() + 6 * value.len())?;
        fields.set(key, value);
    }
    Ok(Some(Wanted { number, id: format!("{kind}/{number}"), fields, parts: Vec::new() }))
}
