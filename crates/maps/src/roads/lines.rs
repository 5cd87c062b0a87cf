//! Which of a layer's lines are roads on the ground. Each one that is left out is reported.

use super::junctions::{Ends, Marks};
use crate::error::quote;
use crate::price::role::Role;
use crate::price::tariffs::{Price, Tariffs};
use crate::read::gis::{Attributes, Feature, Fields, Geometry, Purpose, Shape};
use crate::read::kinds::{Saying, Sieve, Status, with_folders};
use crate::read::report::{Kind, Report};
use crate::read::schema::{Column, OURS};
use crate::read::tags::level::{self, Level};
use crate::read::tags::{self, CLASS, HIGHWAY, Meaning, Tagged};
use crate::{Budget, ImportError};

pub struct Sorter<'a> {
    pub is_osm: bool,
    pub has_highways: bool,
    pub tariffs: &'a Tariffs,
    pub sieve: &'a Sieve<'a>,
    /// The layer or the folders that the user asked for.
    pub asked: Option<&'a str>,
    /// The columns that its schema puts in OpenStreetMap's tags, with their headings.
    pub tagged: Vec<(&'a str, &'static Column)>,
    pub ends: Option<Ends>,
}

/// What one feature is.
#[derive(Default)]
pub struct Sorted {
    pub name: String,
    pub roads: Vec<Road>,
    /// Its rivers and railways. An `.osm.pbf` is read for them apart.
    pub barriers: Vec<(Geometry, Feature)>,
    pub report: Report,
}

pub struct Road {
    pub class: String,
    pub geometry: Geometry,
    pub attributes: Attributes,
    pub level: Level,
    pub price: Price,
    pub has_osm_nodes: bool,
    /// For a bridge or a tunnel.
    pub unknown_words: Vec<String>,
    pub marks: Marks,
}

impl Sorter<'_> {
    pub fn sort(&self, feature: &Feature, budget: &Budget) -> Result<Sorted, ImportError> {
        let mut sorted = Sorted { name: feature.name(Purpose::Roads), ..Sorted::default() };
        let Sorted { name, roads, barriers, report } = &mut sorted;
        let at = feature.geometry.iter().flatten().map(|geometry| geometry.parts[0][0]).next();
        let lines = match feature.geometry.clone() {
            Ok(Some(geometry)) if geometry.shape == Shape::Line => match self.is_osm {
                true => Ok(vec![Tagged::of_osm(geometry, feature.attributes.clone())]),
                false => tags::read(geometry, self.in_tags(&feature.attributes), budget)?,
            },
            Ok(_) if Purpose::Roads.passes_over(&feature.attributes) => Ok(Vec::new()),
            other => Err(other.err().unwrap_or("it is not a line".into())),
        };
        // The user was shown the layer's own columns, some of which are no tags.
        let own = self
            .sieve
            .is_answered()
            .then(|| with_folders(feature.attributes.fields(), feature.folders(), self.asked));
        let is_whole = matches!(&lines, Ok(lines) if lines.len() == 1 && lines[0].geometry.parts.len() == 1);
        for line in
            lines.inspect_err(|fault| report.add(Kind::Unreadable, name, fault, at)).unwrap_or_default()
        {
            let (meaning, at) = (line.meaning(self.has_highways), Some(line.geometry.parts[0][0]));
            if !self.is_osm && line.is_barrier(&meaning) {
                let attributes = line.attributes.clone();
                barriers.push((line.geometry.clone(), Feature::new(0, Ok(None), attributes)));
            }
            if line.is_cut_short && matches!(meaning, Meaning::Road(_)) {
                report.add(
                    Kind::CutShort,
                    name,
                    "its last tags are cut off; a GeoPackage keeps them all",
                    at,
                );
            }
            match self.class(&line, meaning, own.as_ref()) {
                Ok(class) => roads.push(Road {
                    level: Level::of(&line.fields),
                    price: self.tariffs.of_road(&class, &line.fields),
                    has_osm_nodes: line.has_osm_nodes(),
                    unknown_words: level::unknown_words(&line.fields).collect(),
                    marks: self
                        .ends
                        .as_ref()
                        .filter(|_| is_whole)
                        .map(|ends| ends.read(&line.geometry.parts[0], &line.fields))
                        .unwrap_or_default(),
                    class,
                    geometry: line.geometry,
                    attributes: line.attributes,
                }),
                Err((kind, (key, value))) => report.add(kind, name, unnamed(&key, &value), at),
            }
        }
        Ok(sorted)
    }

    fn in_tags(&self, attributes: &Attributes) -> Attributes {
        if self.tagged.is_empty() {
            return attributes.clone();
        }
        let mut fields = attributes.fields();
        for (heading, column) in &self.tagged {
            fields.text(&[heading]).into_iter().for_each(|value| column.add_tags(&value, &mut fields));
        }
        fields.into()
    }

    /// Or what says that it is no road on the ground, unless a tariff names that.
    fn class(
        &self,
        Tagged { fields, .. }: &Tagged,
        meaning: Meaning,
        own: Option<&Fields>,
    ) -> Result<String, (Kind, Saying)> {
        let class = match meaning {
            // Geofabrik's own word for a track still finds its row.
            Meaning::Road(class)
                if class.starts_with("track_grade") && !self.tariffs.names(&class, fields) =>
            {
                "track".into()
            }
            Meaning::Road(class) => class,
            Meaning::Other(key, value)
                if self.tariffs.asks_for(Role::Road, &value, fields, (key, &value)) =>
            {
                value
            }
            Meaning::Other(key, value) => return Err((Kind::NoRoad, (key.into(), value))),
        };
        let is_named = |(key, word): &Saying| {
            let (plain, is_class) = (fields.clone().with(key, word), CLASS.contains(&&**key));
            let has_own_class = key == HIGHWAY && fields.text(&[HIGHWAY]).as_ref() != Some(&class);
            self.tariffs.asks_for(Role::Road, if is_class { word } else { &class }, &plain, (key, word))
                || (has_own_class && self.tariffs.names(&class, fields))
        };
        let value = |heading: &str| fields.text(&[heading]).or_else(|| own?.text(&[heading]));
        let Status::Absent(reasons) = self.sieve.status(value) else { return Ok(class) };
        // One that may not be dug for its class is still there, and in the way of drops.
        if !self.sieve.denies(&reasons)
            && reasons.iter().all(|own| self.tariffs.forbids_for(&own.0, &class, fields))
        {
            return Ok(class);
        }
        // A tariff keeps a road that is planned. What the user has left out stays out.
        match reasons.into_iter().find(|saying| !OURS.is_unbuilt(&saying.1) || !is_named(saying)) {
            Some(saying) => Err((Kind::Unbuilt, saying)),
            None => Ok(class),
        }
    }
}

pub fn unnamed(key: &str, value: &str) -> String {
    let value = if value.is_empty() { "blank".into() } else { quote(value) };
    format!("its {} is {value}, and no tariff names that", quote(key))
}
