//! Roads and existing cables, priced and ready to be joined.

use super::report::{Kind, Report};
use super::tariffs::{CLASS, DROP, EXISTING, Price, Tariffs};
use crate::ImportError;
use crate::avoid::Areas;
use crate::earth::{self, Position};
use crate::gis::{Attributes, Dataset, Fields, Format, Purpose, Reader, Shape};
use crate::join::{Line, spans_date_line};
use crate::legend::{Role, strip_plan};
use crate::table::yes_or_no;
use std::collections::HashSet;

const UNCLASSED: &str = "road";
/// For a line that an area has cut off.
const BYTES_PER_RUN: usize = 1400;

/// One feature of a file.
pub struct Way {
    pub name: String,
    pub role: Role,
    pub class: String,
    pub price: f64,
    pub level: i8,
    pub attributes: Attributes,
}

#[derive(Default)]
pub struct Ways {
    pub ways: Vec<Way>,
    pub lines: Vec<Line>,
    pub way_of_line: Vec<usize>,
}

/// Above the ground or below it, as OpenStreetMap and the layers made from it say.
pub fn level(fields: &Fields) -> i8 {
    let is = |name| {
        fields.text(&[name]).is_some_and(|text| yes_or_no(&text).unwrap_or(text != "building_passage"))
    };
    let layer = fields.text(&["layer"]).and_then(|text| text.parse::<f64>().ok()).map(|layer| layer as i8);
    layer.filter(|&layer| layer != 0).unwrap_or_else(|| i8::from(is("bridge")) - i8::from(is("tunnel")))
}

impl Ways {
    pub fn add_roads(
        &mut self,
        dataset: &Dataset,
        reader: Reader,
        tariffs: &Tariffs,
        areas: &Areas,
        report: &mut Report,
    ) -> Result<(), ImportError> {
        // There a shared node is a junction, by definition.
        let is_noded = Format::of(dataset.file.bytes) == Some(Format::Osm);
        let (mut unpriced, first) = (HashSet::new(), report.findings.len());
        for feature in reader.read(dataset, Purpose::Roads)? {
            reader.budget.go_on()?;
            let name = feature.name(Purpose::Roads);
            let geometry = match feature.geometry {
                Ok(Some(geometry)) if geometry.shape == Shape::Line => geometry,
                Ok(_) if Purpose::Roads.passes_over(&feature.attributes) => continue,
                other => {
                    let at = other.iter().flatten().map(|other| other.parts[0][0]).next();
                    report.add(Kind::Unreadable, &name, other.err().unwrap_or("it is not a line".into()), at);
                    continue;
                }
            };
            let (fields, at) = (feature.attributes.fields(), Some(geometry.parts[0][0]));
            let class = fields.text(CLASS).unwrap_or_else(|| UNCLASSED.into());
            let Some(price) =
                tariffs.of_road(&class, &fields).reported(&class, &name, at, &mut unpriced, report)
            else {
                continue;
            };
            let (mut polylines, mut inside) = (Vec::new(), None);
            for polyline in tidy(geometry.parts, &name, report) {
                let (runs, at) = areas.clip(polyline)?;
                reader.budget.spend(BYTES_PER_RUN * runs.len().saturating_sub(1))?;
                polylines.extend(runs);
                inside = inside.or(at);
            }
            if inside.is_some() {
                let share = if polylines.is_empty() { "all" } else { "part" };
                report.add(Kind::Avoided, &name, format!("{share} of it is in an area to avoid"), inside);
            }
            let (level, attributes) = (level(&fields), feature.attributes);
            self.add(Way { name, role: Role::Road, class, price, level, attributes }, polylines, is_noded);
        }
        if self.lines.is_empty() { Err(report.no_roads(dataset, first)) } else { Ok(()) }
    }

    /// It needs no digging, so it may run through an area to avoid.
    pub fn add_existing(
        &mut self,
        dataset: &Dataset,
        reader: Reader,
        tariffs: &Tariffs,
        report: &mut Report,
    ) -> Result<(), ImportError> {
        let Price::Listed(price) = tariffs.of_existing() else {
            return Err(ImportError::in_file(dataset.file.name, "the tariffs forbid existing cable"));
        };
        for (geometry, feature) in reader.read_all(dataset, Purpose::Cables)? {
            let (name, mut fields) = (feature.name(Purpose::Cables), feature.attributes.fields());
            let class = fields.text(CLASS).unwrap_or_else(|| EXISTING.into());
            let role = if class == DROP { Role::ExistingDrop } else { Role::Existing };
            strip_plan(&mut fields);
            let polylines = tidy(geometry.parts, &name, report);
            self.add(
                Way { name, role, class, price, level: level(&fields), attributes: fields.into() },
                polylines,
                true,
            );
        }
        Ok(())
    }

    fn add(&mut self, way: Way, polylines: Vec<Vec<Position>>, is_noded: bool) {
        for polyline in polylines {
            let positions = polyline.into_iter().map(earth::to_centimetres).collect();
            self.lines.push(Line { positions, may_snap: [false; 2], level: way.level, is_noded });
            self.way_of_line.push(self.ways.len());
        }
        self.ways.push(way);
    }
}

fn tidy(mut parts: Vec<Vec<Position>>, name: &str, report: &mut Report) -> Vec<Vec<Position>> {
    parts.retain(|part| {
        let fault = if part.iter().all(|at| *at == part[0]) {
            "it has no length"
        } else if part.windows(2).any(|leg| spans_date_line([leg[0], leg[1]])) {
            "it crosses the date line; cut it there"
        } else {
            return true;
        };
        report.add(Kind::Unreadable, name, fault, Some(part[0]));
        false
    });
    parts
}
