//! OpenStreetMap's PBF. Roads are its ways with a `highway`, sites are its buildings, and barriers its rivers and railways.
//!
//! It is read in passes, from relations to ways to nodes, so that only what is wanted is ever held.

use super::{BYTES_PER_FEATURE, Fault, Feature, Fields, Found, Geometry, Purpose, Shape};
use crate::Budget;
use crate::earth::{self, Position};
use flate2::read::ZlibDecoder;
use osmpbf::{BlobDecode, BlobReader, Element, RelMemberType};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::BuildHasher;
use std::io::Read;

/// The most that the library takes for each byte of a block. A real one takes a tenth of that.
const BLOCK_GROWTH: usize = 160;
/// It reserves up to this for a damaged length, before it finds that the data is not there.
const MOST_RESERVED: usize = 80_000_000;
/// A file may unpack to this many times its size. Real ones come to about three.
const MOST_GROWTH: u64 = 100;
const BYTES_PER_NODE: usize = 80;
pub const WATERS: &[&str] = &["river", "canal", "stream", "riverbank"];
pub const RAILS: &[&str] =
    &["rail", "light_rail", "narrow_gauge", "tram", "subway", "funicular", "preserved"];

/// The only features that a file may require. With any other, such as history, its elements mean something else.
const KNOWN: &[&str] = &["OsmSchema-V0.6", "DenseNodes"];

const HISTORY: &str = "If it has history, `osmium time-filter` makes today's map of it";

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
    let budget = found.reader.budget;
    budget.spend(MOST_RESERVED + BLOCK_GROWTH * largest_block(bytes, budget)?)?;
    let wanted = ways(bytes, found.purpose, budget)?;
    let nodes = wanted.iter().flat_map(|wanted| wanted.parts.iter().flatten());
    let mut points = Vec::<(Wanted, _)>::new();
    let mut places: HashMap<i64, Option<Position>> = nodes.map(|&node| (node, None)).collect();
    each(bytes, budget, |element| {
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
        let at = at.map(|nano| nano as f64 / 1e9);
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
    let mut numbers = HashSet::new();
    points.retain(|(point, _)| numbers.insert(point.number));
    let mut taken = HashSet::new();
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
            found.add(Feature { number, id: Some(id.clone()), geometry, attributes: Default::default() })?;
        }
        let parts: Vec<_> = runs.into_iter().filter(|run| run.len() > 1).collect();
        if !parts.is_empty() || shape == Shape::Area {
            found.add(Feature {
                number,
                id: Some(id),
                geometry: Ok(Some(Geometry { shape, parts })),
                attributes,
            })?;
        }
    }
    points.into_iter().try_for_each(|(Wanted { number, id, fields, .. }, at)| {
        let geometry = Ok(Some(Geometry { shape, parts: vec![vec![at]] }));
        found.add(Feature { number, id: Some(id), geometry, attributes: fields.into() })
    })
}

fn each(
    bytes: &[u8],
    budget: &Budget,
    mut take: impl FnMut(Element) -> Result<(), Fault>,
) -> Result<(), Fault> {
    for blob in BlobReader::new(bytes) {
        budget.go_on()?;
        match blob?.decode()? {
            BlobDecode::OsmData(block) => block.elements().try_for_each(&mut take)?,
            BlobDecode::OsmHeader(header) => {
                if let Some(other) =
                    header.required_features().iter().find(|own| !KNOWN.contains(&own.as_str()))
                {
                    Err(format!("it needs {}, which is not read. {HISTORY}", crate::error::quote(other)))?;
                }
            }
            BlobDecode::Unknown(_) => {}
        }
    }
    Ok(())
}

fn ways(bytes: &[u8], purpose: Purpose, budget: &Budget) -> Result<Vec<Wanted>, Fault> {
    let mut wanted = Vec::new();
    // The buildings that each way is an outline of.
    let mut outlines: HashMap<i64, Vec<usize>> = HashMap::new();
    // Two extracts that were put together both have what is on their border.
    let (mut relations, mut digests) = (HashSet::new(), HashMap::new());
    if purpose == Purpose::Sites {
        each(bytes, budget, |element| {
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
            }
            wanted.push(building);
            Ok(())
        })?;
    }
    each(bytes, budget, |element| {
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
        let own = own.map(|own| {
            wanted.push(own);
            wanted.len() - 1
        });
        for owner in outlines.remove(&way.id()).into_iter().flatten().chain(own) {
            budget.spend(BYTES_PER_NODE * way.raw_refs().len())?;
            wanted[owner].parts.push(way.refs().collect());
        }
        Ok(())
    })?;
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
        Purpose::Barriers => {
            (key == "waterway" && WATERS.contains(&value)) || (key == "railway" && RAILS.contains(&value))
        }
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

/// Unpacked. The library does not tell, and would take the memory for it unasked.
fn largest_block(mut file: &[u8], budget: &Budget) -> Result<usize, Fault> {
    const DAMAGED: &str = "the file is damaged or cut short";
    let (mut largest, mut left) = (0, MOST_GROWTH * file.len() as u64);
    while let Some((length, rest)) = file.split_first_chunk() {
        budget.go_on()?;
        let (header, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize).ok_or(DAMAGED)?;
        let size = fields(header).ok_or(DAMAGED)?.into_iter().rfind(|field| field.0 == 3).ok_or(DAMAGED)?.1;
        let blob;
        (blob, file) = rest.split_at_checked(size as usize).ok_or(DAMAGED)?;
        for (number, _, content) in fields(blob).ok_or(DAMAGED)? {
            let size = match number {
                3 => std::io::copy(&mut ZlibDecoder::new(content).take(left), &mut std::io::sink())?,
                _ => content.len() as u64,
            };
            left = left.checked_sub(size).filter(|&left| left > 0).ok_or("the file unpacks to too much")?;
            largest = largest.max(size as usize);
        }
    }
    Ok(largest)
}

/// The few fields of a block's header or wrapper: each one's number, and its value or its content.
fn fields(mut message: &[u8]) -> Option<Vec<(u64, u64, &[u8])>> {
    let varint = |bytes: &mut &[u8]| {
        let digits = bytes.split_off(..=bytes.iter().take(9).position(|byte| byte & 0x80 == 0)?)?;
        Some(digits.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
    };
    let mut fields = Vec::new();
    while !message.is_empty() && fields.len() < 8 {
        let (key, value) = (varint(&mut message)?, varint(&mut message)?);
        let length = if key & 7 == 2 { value as usize } else { 0 };
        fields.push((key >> 3, value, message.split_off(..length).filter(|_| key & 5 == 0)?));
    }
    message.is_empty().then_some(fields)
}
