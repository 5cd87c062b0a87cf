//! The column of shapes, as the key `geo` describes it, or its own logical type.

use super::values::logical;
use crate::error::{quote, quote_all};
use crate::read::gis::dataset::{CONVERT, Fault};
use crate::read::gis::edges::Edges;
use crate::read::gis::found::Found;
use crate::read::gis::geometry::Geometry;
use crate::read::gis::purpose::Purpose;
use crate::read::gis::shapes::{Parts, refusal};
use crate::read::gis::system::Stated;
use geozero::GeomProcessor;
use geozero::error::Result as Processed;
use parquet::basic::{EdgeInterpolationAlgorithm, LogicalType};
use parquet::file::metadata::FileMetaData;
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::Value;

const USUAL_NAME: &str = "geometry";

/// What one level of a shape's nested lists is.
#[derive(Clone, Copy)]
enum Level {
    Points,
    Line,
    Polygon,
    Several,
}

pub struct Shapes<'a> {
    pub column: &'a Type,
    geo: Value,
    /// From the outermost, unless it is well-known binary.
    levels: Option<&'static [Level]>,
}

pub fn stated<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|own| own.key == key)?.value.as_deref()
}

fn has_shapes(column: &Type) -> bool {
    matches!(logical(column), Some(LogicalType::Geometry(_) | LogicalType::Geography(_)))
}

impl<'a> Shapes<'a> {
    pub fn of(metadata: &'a FileMetaData) -> Result<Self, Fault> {
        let geo: Value = stated(metadata, "geo").map(serde_json::from_str).transpose()?.unwrap_or_default();
        let columns = || metadata.schema().get_fields().iter().map(|own| &**own);
        let typed = Vec::from_iter(columns().filter(|own| has_shapes(own)).map(Type::name));
        let name = match (geo["primary_column"].as_str(), &typed[..]) {
            (Some(name), _) | (_, &[name]) => name,
            _ if typed.is_empty() || typed.contains(&USUAL_NAME) => USUAL_NAME,
            _ => Err(format!(
                "it has shapes in {}; call the column that counts `{USUAL_NAME}`",
                quote_all(&typed)
            ))?,
        };
        let levels: Option<&[_]> =
            match geo["columns"][name]["encoding"].as_str().map(str::to_lowercase).as_deref() {
                None | Some("wkb") => None,
                Some("point") => Some(&[]),
                Some("multipoint") => Some(&[Level::Points]),
                Some("linestring") => Some(&[Level::Line]),
                Some("multilinestring") => Some(&[Level::Several, Level::Line]),
                Some("polygon") => Some(&[Level::Polygon, Level::Line]),
                Some("multipolygon") => Some(&[Level::Several, Level::Polygon, Level::Line]),
                Some(other) => {
                    Err(format!("its shapes have the unknown encoding {}. {CONVERT}", quote(other)))?
                }
            };
        let column = columns().find(|own| own.name() == name && own.is_primitive() == levels.is_none());
        let column = column.ok_or_else(|| {
            format!("this Parquet file has no column of shapes. Save a table of places as CSV. {CONVERT}")
        })?;
        Ok(Self { column, geo, levels })
    }

    /// Whether a column has further shapes, or bounds that only serve to search the file.
    pub fn is_beside(&self, column: &Type) -> bool {
        let described = self.geo["columns"].as_object().into_iter().flatten();
        let mut bounds = described.filter_map(|(_, own)| own["covering"]["bbox"]["xmin"][0].as_str());
        let is_bounds =
            column.is_group() && (column.name() == "bbox" || bounds.any(|own| own == column.name()));
        is_bounds || has_shapes(column) || self.geo["columns"].get(column.name()).is_some()
    }

    /// Tells what the coordinates mean. Where both say so, the column's own type holds.
    pub fn state(&self, metadata: &FileMetaData, found: &mut Found) -> Result<(), Fault> {
        let about = &self.geo["columns"][self.column.name()];
        let (own, edges) = match logical(self.column) {
            Some(LogicalType::Geography(own)) => match own.algorithm.unwrap_or_default() {
                EdgeInterpolationAlgorithm::SPHERICAL => (own.crs.as_deref(), Some(Edges::GreatCircles)),
                _ => (own.crs.as_deref(), Some(Edges::Geodesics)),
            },
            Some(LogicalType::Geometry(own)) => (own.crs.as_deref(), None),
            _ => (None, None),
        };
        found.edges = edges.unwrap_or(match about["edges"].as_str() {
            None | Some("planar") => Edges::Planar,
            Some("spherical") => Edges::GreatCircles,
            Some(_) => Edges::Geodesics,
        });
        let own = own.filter(|own| !own.is_empty()).map(|own| match own.split_once(':') {
            Some(("srid", "0")) => Value::Null,
            Some(("srid", code)) => format!("EPSG:{code}").into(),
            Some(("projjson", key)) => stated(metadata, key).unwrap_or(own).into(),
            _ => own.into(),
        });
        let read = |system: &Value| match system {
            Value::Null => None,
            Value::String(text) => Some(text.parse()),
            json => Some(json.to_string().parse()),
        };
        let all = Vec::from_iter(own.iter().chain(about.get("crs")).map(read));
        match all.iter().find(|own| matches!(own, Some(Ok(_)))).or(all.first()) {
            Some(system) => found.set_crs(system.clone())?,
            None => found.stated = Stated::Usually84,
        }
        Ok(())
    }

    pub fn read(&self, value: &Field, purpose: Purpose) -> Result<Option<Geometry>, String> {
        Parts::of(purpose, |parts| match (value, self.levels) {
            (Field::Null, _) => Ok(()),
            (Field::Bytes(blob), _) => geozero::wkb::process_wkb_geom(&mut blob.data(), parts),
            (_, Some([])) => nested(value, &[], 0, parts).and_then(|()| parts.point_end(0)),
            (_, Some(levels)) => nested(value, levels, 0, parts),
            _ => Err(refusal("its shape is not well-known binary")),
        })
    }
}

fn nested(value: &Field, levels: &[Level], index: usize, parts: &mut Parts) -> Processed<()> {
    let damaged = || refusal("its shape does not have the encoding that the file states");
    let ([level, inner @ ..], Field::ListInternal(list)) = (levels, value) else {
        let axis = |name: &str| match value {
            Field::Group(row) if levels.is_empty() => match row.get_column_iter().find(|own| own.0 == name) {
                Some((_, &Field::Double(own))) => Ok(own),
                _ => Err(damaged()),
            },
            _ => Err(damaged()),
        };
        return parts.xy(axis("x")?, axis("y")?, index);
    };
    if let Level::Polygon = level {
        parts.polygon_begin(false, list.len(), index)?;
    }
    list.elements().iter().zip(0..).try_for_each(|(own, index)| nested(own, inner, index, parts))?;
    match level {
        Level::Points => parts.multipoint_end(index),
        Level::Line => parts.linestring_end(false, index),
        Level::Polygon => parts.polygon_end(false, index),
        Level::Several => Ok(()),
    }
}
