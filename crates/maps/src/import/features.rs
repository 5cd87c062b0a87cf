//! A GeoJSON FeatureCollection as a table. Numbers stay text, so that costs stay exact.

use super::table::{Column, Dialect, ImportError, Row, Table};
use super::{Source, routes, towns};
use crate::earth::Position;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

const COLUMNS: [Column; 8] = [
    towns::ID,
    towns::NAME,
    towns::SERVE,
    towns::LONGITUDE,
    towns::LATITUDE,
    routes::FROM,
    routes::TO,
    routes::COST,
];

/// One file may hold both the towns and the routes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    Point,
    Line,
}

#[derive(Deserialize)]
struct Collection<'a> {
    #[serde(borrow)]
    features: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Feature {
    id: Option<Box<RawValue>>,
    geometry: Option<Geometry>,
    properties: Option<BTreeMap<String, Option<Box<RawValue>>>>,
}

/// A position may have a height after its longitude and latitude.
#[derive(Deserialize)]
#[serde(tag = "type", content = "coordinates")]
enum Geometry {
    Point(Vec<f64>),
    MultiPoint(Vec<Vec<f64>>),
    LineString(Vec<Vec<f64>>),
    MultiLineString(Vec<Vec<Vec<f64>>>),
}

pub fn read(Source { name, bytes }: Source<'_>, shape: Shape) -> Result<Table<'_>, ImportError> {
    let collection: Collection = serde_json::from_slice(bytes)
        .map_err(|error| ImportError(format!("{name}: not a GeoJSON FeatureCollection: {error}")))?;
    let mut rows = Vec::new();
    for (feature, number) in collection.features.into_iter().zip(1..) {
        let row = row(feature, number, shape);
        rows.extend(row.map_err(|fault| ImportError(format!("{name}: feature {number}: {fault}")))?);
    }
    // As in a sheet, a column that is there at all must be filled in.
    let is_used = |index: usize| rows.iter().any(|row| !row.cells[index].is_empty());
    let headings =
        COLUMNS.iter().enumerate().map(|(index, column)| if is_used(index) { column[0] } else { "" });
    Ok(Table { file: name, dialect: Dialect::GeoJson, headings: headings.map(str::to_owned).collect(), rows })
}

/// `None` for a feature of the other shape.
fn row(feature: &RawValue, number: usize, wanted: Shape) -> Result<Option<Row>, String> {
    let feature: Feature = serde_json::from_str(feature.get()).map_err(|error| error.to_string())?;
    let (shape, line) = feature.geometry.map_or(Ok((wanted, Vec::new())), Geometry::positions)?;
    if shape != wanted {
        return Ok(None);
    }
    let properties = feature.properties.into_iter().flatten();
    let mut values: BTreeMap<_, _> =
        properties.filter_map(|(key, value)| Some((key.to_lowercase(), text(&value?)))).collect();
    if !towns::ID.iter().any(|&key| values.contains_key(key)) {
        values.insert(towns::ID[0].into(), feature.id.map_or_else(|| number.to_string(), |id| text(&id)));
    }
    if let [[longitude, latitude]] = line[..] {
        values.insert(towns::LONGITUDE[0].into(), longitude.to_string());
        values.insert(towns::LATITUDE[0].into(), latitude.to_string());
    }
    let cell = |column: Column| column.iter().find_map(|&key| values.remove(key)).unwrap_or_default();
    Ok(Some(Row { number, cells: COLUMNS.map(cell).into(), line }))
}

fn text(value: &RawValue) -> String {
    serde_json::from_str(value.get()).unwrap_or_else(|_| value.get().to_owned())
}

impl Geometry {
    /// QGIS often writes a single point or line as a multiple of one.
    fn positions(self) -> Result<(Shape, Vec<Position>), String> {
        let (shape, positions) = match self {
            Self::Point(point) => (Shape::Point, vec![point]),
            Self::MultiPoint(points) if points.len() == 1 => (Shape::Point, points),
            Self::LineString(line) if line.len() >= 2 => (Shape::Line, line),
            Self::MultiLineString(lines) if lines.len() == 1 => {
                return Self::LineString(lines.concat()).positions();
            }
            _ => return Err("expected one point, or one line of two points or more".into()),
        };
        let checked = |position: Vec<f64>| match position[..] {
            [longitude, latitude, ..] if longitude.abs() <= 180.0 && latitude.abs() <= 90.0 => {
                Ok([longitude, latitude])
            }
            _ => {
                Err(format!("{position:?} is not a longitude and a latitude; export the layer as EPSG:4326"))
            }
        };
        Ok((shape, positions.into_iter().map(checked).collect::<Result<_, _>>()?))
    }
}
