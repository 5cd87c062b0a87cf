//! An output is what its name says.

use crate::output::{self, Destination};
use crate::seal::Kind;
use anyhow::Result;
use clap::builder::{PathBufValueParser, TypedValueParser};
use maps::gis::write::{self, Table};
use std::path::Path;

pub const GEOPACKAGE: &[&str] = &["gpkg"];
pub const GEOJSON: &[&str] = &["geojson", "json"];
pub const PARQUET: &[&str] = &["parquet", "geoparquet"];
pub const ARCHIVE: &[&str] = &["zip"];
pub const MAP: &[&str] = &["geojson", "gpkg", "json"];
pub const SHEET: &[&str] = &["csv", "xlsx"];
pub const PLOT: &[&str] = &["svg"];
pub const INSTANCE: &[&str] = &["stp", "gr"];
pub const CERTIFICATE: &[&str] = &["proof"];
/// A program that opens a file by one of these endings expects another format. Any other ending promises nothing.
const OTHERS: &[&str] = &[
    "shp", "dbf", "fgb", "gdb", "gml", "kml", "kmz", "dxf", "dwg", "tab", "pbf", "osm", "geojsonl", "xls",
    "xlsm", "ods", "tsv", "pdf", "png", "jpg", "jpeg", "html", "gz", "zst", "toml",
];

fn has_ending(path: &Path, endings: &[&str]) -> bool {
    path.extension().is_some_and(|own| endings.iter().any(|ending| own.eq_ignore_ascii_case(ending)))
}

/// Of a flag that writes only these.
pub fn named(endings: &'static [&'static str], kind: Kind) -> impl TypedValueParser<Value = Destination> {
    PathBufValueParser::new().try_map(move |path| {
        let is_known = [MAP, PARQUET, ARCHIVE, SHEET, PLOT, INSTANCE, CERTIFICATE, OTHERS]
            .iter()
            .any(|all| has_ending(&path, all));
        match is_known && !has_ending(&path, endings) {
            true => Err(format!("this flag writes .{}, so that name would be false", endings.join(" or ."))),
            false => Ok(Destination::new(path, kind)),
        }
    })
}

pub fn is_geopackage(path: &Path) -> bool {
    has_ending(path, GEOPACKAGE)
}

pub fn is_workbook(path: &Path) -> bool {
    has_ending(path, &["xlsx"])
}

pub fn write_sheet(path: &Destination, layer: &dyn Table) -> Result<()> {
    output::write(
        path,
        |out| {
            if is_workbook(path) { write::xlsx(layer, out) } else { write::csv(layer, out) }
        },
    )
}
