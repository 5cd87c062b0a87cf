//! What a layer says of a line. Every schema is first put in OpenStreetMap's tags, and all is then decided from those, so
//! that one map gives one plan in whatever form it comes.

pub mod level;
mod overture;
mod packed;
pub mod progress;
pub mod status;
mod words;

pub use words::{CLASS, HIGHWAY};

use super::gis::{Attributes, Feature, Fields, Geometry, RAILS, WATERS, is_barrier, is_of_plan};
use super::kinds::is_about_works;
use super::ledger::Account;
use super::records::OF_TAGS;
use super::schema::OURS;
use super::sheet::renames::Renames;
use super::table::yes_or_no;
use super::word::{bare, is_bare};
use crate::{Budget, ImportError};
use rayon::prelude::*;
use words::{RAILWAY, UNCLASSED, WATERWAY, said};

/// With no class beside it, each of these says that a line is no road.
const OTHER_KEYS: &[&str] = &[WATERWAY, RAILWAY, "power", "aerialway", "aeroway"];
/// These do so only among lines that have a `highway`. Another layer may mean anything by them.
const OTHER_OSM_KEYS: &[&str] =
    &["barrier", "man_made", "natural", "boundary", "landuse", "leisure", "building", "route", "piste:type"];
const OSM_IDS: &[&str] = &["osm_id", "osmid", "@id", "connectors"];
/// For each further line that a feature is cut into, besides its attributes.
const BYTES_PER_PART: usize = 2000;
const BYTES_PER_LETTER: usize = 5;
/// A tag that is unpacked, over its size.
const UNPACKED_GROWTH: usize = 40;

/// A feature, or as much of it as has the same tags all along.
pub struct Tagged {
    pub geometry: Geometry,
    pub fields: Fields,
    /// The same as `fields`.
    pub attributes: Attributes,
    /// As the layer's own columns have it. A tag that is called `class` or `type` is anybody's word.
    class: Option<String>,
    /// Whether it is one of all the lines of a map, among which only roads have a `highway`.
    is_of_any_kind: bool,
    /// Whether its last tags are lost.
    pub is_cut_short: bool,
}

pub enum Meaning {
    /// With its class.
    Road(String),
    /// With the attribute that says so, and its value.
    Other(&'static str, String),
}

/// Whether any of a layer's lines has a `highway`.
pub fn has_highways(features: &[Feature]) -> bool {
    let may_have = |feature: &&Feature| feature.attributes.json().to_ascii_lowercase().contains(HIGHWAY);
    let likely = Vec::from_par_iter(features.par_iter().filter(may_have));
    likely.into_iter().any(|feature| {
        let mut fields = feature.attributes.fields();
        packed::unpack(&mut fields);
        said(&fields, &[HIGHWAY]).is_some()
    })
}

/// Whether an attribute of this name can change what a line is.
pub fn is_read(name: &str) -> bool {
    let lists = [CLASS, OTHER_KEYS, OF_TAGS, &[level::BRIDGE, level::TUNNEL, "layer", "kind", "subtype"]];
    lists.iter().any(|list| list.contains(&name)) || is_about_works(name)
}

/// Gives each line the class that stands in the column that the user named.
pub fn name_classes<'a>(
    features: impl Iterator<Item = &'a mut Feature>,
    renames: &Renames,
    account: Account,
) {
    let headings = Vec::from_iter(renames.all(CLASS[0]));
    for feature in features.filter(|_| !headings.is_empty()) {
        let mut fields = feature.attributes.fields();
        if let Some((heading, class)) = headings.iter().find_map(|own| Some((own, fields.text(&[own])?))) {
            account.has_named(heading);
            if !is_of_plan(&fields) {
                fields.remove(CLASS[0]);
                feature.attributes = fields.with(CLASS[0], class).into();
            }
        }
    }
}

/// The inner error says why this one feature cannot be read.
pub fn read(
    geometry: Geometry,
    attributes: Attributes,
    budget: &Budget,
) -> Result<Result<Vec<Tagged>, String>, ImportError> {
    let size = attributes.json().len();
    budget.borrow(UNPACKED_GROWTH * size)?;
    let mut line = Tagged::plain(geometry, attributes);
    line.class = said(&line.fields, CLASS);
    // A plan's cable lists what all its roads said, and is not as long as any of them.
    if is_of_plan(&line.fields) {
        return Ok(Ok(vec![line]));
    }
    line.is_of_any_kind = line.fields.get(packed::Z_ORDER).is_some();
    if let Some(is_whole) = packed::unpack(&mut line.fields) {
        (line.is_of_any_kind, line.is_cut_short) = (true, !is_whole);
        line.attributes = line.fields.clone().into();
    }
    line.read_geofabrik();
    let segment = match overture::Segment::of(&line.fields) {
        Ok(Some(segment)) => segment,
        other => return Ok(other.map(|_| vec![line])),
    };
    budget.spend((BYTES_PER_PART + BYTES_PER_LETTER * size) * segment.cut_count())?;
    let part = |(geometry, fields): (Geometry, Fields)| Tagged::plain(geometry, fields.into());
    Ok(Ok(segment.parts(line.geometry).into_iter().map(part).collect()))
}

/// For barriers and cables, of which none may be missed.
pub fn read_all(
    features: Vec<(Geometry, Feature)>,
    file: &str,
    budget: &Budget,
) -> Result<Vec<(Geometry, Feature)>, ImportError> {
    let parts = |(geometry, feature): &(Geometry, Feature), budget: &Budget| {
        let Feature { number, id, attributes, folders, .. } = feature;
        let fault = |fault| ImportError::in_file(file, format!("feature {number}: {fault}"));
        let part = |Tagged { geometry, attributes, .. }| {
            (
                geometry,
                Feature {
                    number: *number,
                    id: id.clone(),
                    geometry: Ok(None),
                    attributes,
                    folders: folders.clone(),
                },
            )
        };
        Ok(Vec::from_iter(
            read(geometry.clone(), attributes.clone(), budget)?.map_err(fault)?.into_iter().map(part),
        ))
    };
    let mut all = Vec::with_capacity(features.len());
    for own in budget.map_spending(&features, parts) {
        all.extend(own?);
    }
    crate::parallel::drop_aside(features);
    Ok(all)
}

impl Tagged {
    /// A way of an `.osm.pbf`.
    pub fn of_osm(geometry: Geometry, attributes: Attributes) -> Self {
        let line = Self::plain(geometry, attributes);
        Self { class: line.fields.text(&[HIGHWAY]), ..line }
    }

    fn plain(geometry: Geometry, attributes: Attributes) -> Self {
        let fields = attributes.fields();
        Self { geometry, fields, attributes, class: None, is_of_any_kind: false, is_cut_short: false }
    }

    /// Geofabrik folds a track's grade into its class.
    fn read_geofabrik(&mut self) {
        let Some(class) = self.class.as_ref().filter(|_| self.fields.text(&CLASS[..2]).is_none()) else {
            return;
        };
        if let Some(grade) = class.strip_prefix("track_").filter(|grade| grade.starts_with("grade")) {
            self.fields.set(HIGHWAY, "track");
            self.fields.set("tracktype", grade);
            self.attributes = self.fields.clone().into();
        }
    }

    /// `has_highways` is of its layer.
    pub fn meaning(&self, has_highways: bool) -> Meaning {
        let highway = said(&self.fields, &[HIGHWAY]);
        let by_class = |class: String| {
            let word = bare(&class);
            let mut others = [RAILS, WATERS, &[RAILWAY, WATERWAY, "railroad"]].into_iter().flatten();
            match highway.is_none()
                && (others.any(|other| is_bare(other, &word)) || OURS.classes.is_other(&word))
            {
                true => Meaning::Other(CLASS[0], class),
                false => Meaning::Road(class),
            }
        };
        // In a layer of OpenStreetMap the tags decide. A `type` there is `way` or `route`, or that of a planner's own line.
        let is_only_typed = has_highways && said(&self.fields, &CLASS[..CLASS.len() - 1]).is_none();
        if let Some(class) = self.class.clone().or(highway.clone()).filter(|_| !is_only_typed) {
            return by_class(class);
        }
        let is_of_osm = has_highways || self.is_of_any_kind;
        let tag = |key: &&'static str| {
            let value = said(&self.fields, &[key]).filter(|value| match yes_or_no(value) {
                Some(flag) => flag && is_of_osm,
                None => value.starts_with(char::is_alphabetic),
            });
            Some(Meaning::Other(key, value?))
        };
        let is_ferry = said(&self.fields, &["route"]).is_some_and(|route| bare(&route) == "ferry");
        let keys = OTHER_KEYS.iter().chain(OTHER_OSM_KEYS.iter().filter(|_| is_of_osm));
        keys.chain(is_ferry.then_some(&"route")).find_map(tag).unwrap_or_else(|| {
            // One that a planner has drawn into such a layer has no id.
            let is_element = self.class.as_deref().is_some_and(|own| ["way", "relation"].contains(&own));
            match has_highways && (self.is_of_any_kind || self.has_osm_nodes() || is_element) {
                true => Meaning::Other(HIGHWAY, "empty".into()),
                false => by_class(self.class.clone().unwrap_or(UNCLASSED.into())),
            }
        })
    }

    /// Whether its vertices were OpenStreetMap's nodes, or Overture's connectors. What shares one then meets there.
    pub fn has_osm_nodes(&self) -> bool {
        said(&self.fields, OSM_IDS).is_some() && !is_of_plan(&self.fields)
    }

    /// Whether it is a river or a railway, which a road with tram rails is too.
    pub fn is_barrier(&self, meaning: &Meaning) -> bool {
        let is_tagged = |key: &&str| {
            said(&self.fields, &[key]).is_some_and(|value| is_barrier(key, &value.to_lowercase()))
        };
        let is_classed = |class: &str| {
            let class = bare(class);
            RAILS.iter().chain(WATERS).chain(&[RAILWAY, WATERWAY, "railroad"]).any(|own| is_bare(own, &class))
        };
        [RAILWAY, WATERWAY].iter().any(is_tagged)
            || matches!(meaning, Meaning::Other(key, class) if *key == CLASS[0] && is_classed(class))
    }
}
