//! A file that is to be read, and the features that it gives.

use super::attributes::Attributes;
use super::geometry::Geometry;
use super::purpose::Purpose;
use crate::earth::Position;

pub const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

/// Stands for a value that is there and cannot be read, which must not pass for a blank.
pub const UNREADABLE: &str = "(binary data)";
pub const NO_LAYER: &str = "expected an .osm.pbf, a GeoPackage, a Shapefile (.shp or .zip), GeoJSON, KML, or a sheet with a column of WKT";

/// An input file. Its format is told from its content, and its name is for error messages.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub name: &'a str,
    pub bytes: &'a [u8],
}

/// One layer of a file.
#[derive(Clone)]
pub struct Dataset<'a> {
    pub file: Source<'a>,
    /// A Shapefile's `.dbf`, `.shx`, `.prj` and `.cpg`.
    pub companions: Vec<Source<'a>>,
    /// Needed only if several would do.
    pub layer: Option<&'a str>,
}

impl<'a> From<Source<'a>> for Dataset<'a> {
    fn from(file: Source<'a>) -> Self {
        Self { file, companions: Vec::new(), layer: None }
    }
}

pub struct Feature {
    /// From 1, or as the file numbers it.
    pub number: i64,
    pub id: Option<String>,
    /// Or why it cannot be read.
    pub geometry: Result<Option<Geometry>, String>,
    pub attributes: Attributes,
}

impl Feature {
    /// For a reader of the report.
    pub fn name(&self, purpose: Purpose) -> String {
        let id =
            self.id.as_ref().map_or_else(|| self.number.to_string(), |id| id.replace(char::is_control, " "));
        format!("{} {id}", purpose.noun())
    }
}

/// All that was read for one purpose.
pub struct Contents {
    pub features: Vec<Feature>,
    /// Where a file that numbers its nodes has more than one.
    pub twins: Vec<Position>,
    /// What was assumed, or could not be read.
    pub notes: Vec<String>,
}

/// Why a whole file cannot be read.
pub type Fault = Box<dyn std::error::Error>;
