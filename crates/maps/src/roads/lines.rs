//! Which of a layer's lines are roads on the ground. Each one that is left out is reported.

use crate::error::quote;
use crate::price::role::Role;
use crate::price::tariffs::Tariffs;
use crate::read::gis::{Feature, Geometry, Purpose, Shape};
use crate::read::report::{Kind, Report};
use crate::read::tags::status::{self, Saying};
use crate::read::tags::{self, CLASS, HIGHWAY, Meaning, Tagged};
use crate::{Budget, ImportError};

pub struct Sorter<'a> {
    pub is_osm: bool,
    pub has_highways: bool,
    pub tariffs: &'a Tariffs,
    pub budget: &'a Budget<'a>,
    /// The rivers and railways so far. An `.osm.pbf` is read for them apart.
    pub barriers: Vec<(Geometry, Feature)>,
}

impl Sorter<'_> {
    /// Each with its class.
    pub fn roads(
        &mut self,
        feature: Feature,
        name: &str,
        report: &mut Report,
    ) -> Result<Vec<(String, Tagged)>, ImportError> {
        self.budget.go_on()?;
        let at = feature.geometry.iter().flatten().map(|geometry| geometry.parts[0][0]).next();
        let lines = match feature.geometry {
            Ok(Some(geometry)) if geometry.shape == Shape::Line => match self.is_osm {
                true => Ok(vec![Tagged::of_osm(geometry, feature.attributes)]),
                false => tags::read(geometry, feature.attributes, self.budget)?,
            },
            Ok(_) if Purpose::Roads.passes_over(&feature.attributes) => Ok(Vec::new()),
            other => Err(other.err().unwrap_or("it is not a line".into())),
        };
        let mut roads = Vec::new();
        for line in
            lines.inspect_err(|fault| report.add(Kind::Unreadable, name, fault, at)).unwrap_or_default()
        {
            let (meaning, at) = (line.meaning(self.has_highways), Some(line.geometry.parts[0][0]));
            if !self.is_osm && line.is_barrier(&meaning) {
                let attributes = line.attributes.clone();
                self.barriers.push((
                    line.geometry.clone(),
                    Feature { number: 0, id: None, geometry: Ok(None), attributes },
                ));
            }
            if line.is_cut_short && matches!(meaning, Meaning::Road(_)) {
                report.add(
                    Kind::CutShort,
                    name,
                    "its last tags are cut off; a GeoPackage keeps them all",
                    at,
                );
            }
            match self.class(&line, meaning) {
                Ok(class) => roads.push((class, line)),
                Err((kind, (key, value))) => report.add(kind, name, unnamed(&key, &value), at),
            }
        }
        Ok(roads)
    }

    /// Or what says that it is no road on the ground, unless a tariff names that.
    fn class(&self, Tagged { fields, .. }: &Tagged, meaning: Meaning) -> Result<String, (Kind, Saying)> {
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
        match status::of_road(fields).into_iter().find(|saying| !is_named(saying)) {
            Some(saying) => Err((Kind::Unbuilt, saying)),
            None => Ok(class),
        }
    }
}

pub fn unnamed(key: &str, value: &str) -> String {
    format!("its `{key}` is {}, and no tariff names that", quote(value))
}
