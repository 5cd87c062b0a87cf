//! A file that is to be read, and the features that it gives.

use super::attributes::Attributes;
use super::geometry::{Geometry, Shape};
use super::purpose::Purpose;
use crate::earth::Position;
use std::path::Path;
use std::sync::Arc;

pub const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

/// Stands for a value that is there and cannot be read, which must not pass for a blank.
pub const UNREADABLE: &str = "(binary data)";
pub const NO_LAYER: &str = "expected an .osm.pbf, a GeoPackage, a Shapefile (.shp or .zip), GeoJSON, GeoParquet, FlatGeobuf, KML, or a sheet with a column of WKT";
/// For a format that no well-kept library reads, such as Esri's File Geodatabase.
pub const CONVERT: &str = "GDAL converts any other format: `ogr2ogr -f GPKG layers.gpkg FILE`";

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
    /// Where the file lies, if it is the user's own. SQLite reads a very large GeoPackage only from there.
    pub path: Option<&'a Path>,
}

impl<'a> From<Source<'a>> for Dataset<'a> {
    fn from(file: Source<'a>) -> Self {
        Self { file, companions: Vec::new(), layer: None, path: None }
    }
}

pub struct Feature {
    /// From 1, or as the file numbers it.
    pub number: i64,
    pub id: Option<String>,
    /// Or why it cannot be read.
    pub geometry: Result<Option<Geometry>, String>,
    pub attributes: Attributes,
    /// The names of its layer or its folders, from the outermost.
    pub folders: Option<Arc<Vec<String>>>,
}

impl Feature {
    pub fn new(number: i64, geometry: Result<Option<Geometry>, String>, attributes: Attributes) -> Self {
        Self { number, id: None, geometry, attributes, folders: None }
    }

    pub fn folders(&self) -> &[String] {
        self.folders.as_deref().map_or(&[], |names| names)
    }

    pub fn shape(&self) -> Option<Shape> {
        Some(self.geometry.as_ref().ok()?.as_ref()?.shape)
    }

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
    /// The vertices that its long legs got as they were brought to degrees.
    pub added: Vec<Position>,
}

/// Why a whole file cannot be read.
pub type Fault = Box<dyn std::error::Error>;
