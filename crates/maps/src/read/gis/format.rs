//! A file's format, told from its content.

use super::archive::Archive;
use super::dataset::BYTE_ORDER_MARK;
use crate::read::encoding::utf_16;
use crate::read::sheet;
use crate::{Budget, ImportError};

const HEAD_BYTES: usize = 200;
pub const GZIP: &[u8] = b"\x1f\x8b";
/// Begins each feature of a GeoJSON text sequence.
pub const RECORD: u8 = 0x1e;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    FlatGeobuf,
    GeoJson,
    GeoPackage,
    Osm,
    Parquet,
    Shapefile,
    Zip,
    Xml,
}

impl Format {
    /// `None` for anything else, such as a sheet.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let head = utf_16(bytes).map(|own| own.decode(&bytes[..bytes.len().min(HEAD_BYTES)]).0);
        let text = head.as_deref().map_or(bytes, str::as_bytes);
        let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text).trim_ascii_start();
        let signs = [
            (Self::GeoPackage, bytes.starts_with(b"SQLite format 3\0")),
            (Self::FlatGeobuf, bytes.starts_with(b"fgb\x03fgb")),
            (Self::Parquet, bytes.starts_with(b"PAR1") && bytes.get(4).is_some_and(u8::is_ascii_control)),
            (Self::Osm, bytes.get(6..15) == Some(b"OSMHeader")),
            (Self::Shapefile, bytes.starts_with(&[0, 0, 0x27, 0x0a])),
            (Self::Zip, bytes.starts_with(b"PK\x03\x04")),
            (Self::GeoJson, text.starts_with(b"{") || text.starts_with(&[RECORD, b'{'])),
            (
                Self::Xml,
                ["<?xml", "<osm", "<kml", "<!--"].iter().any(|head| text.starts_with(head.as_bytes())),
            ),
        ];
        signs.into_iter().find_map(|(format, fits)| fits.then_some(format))
    }
}

pub(crate) fn is_sheet(bytes: &[u8], budget: &Budget) -> Result<bool, ImportError> {
    if bytes.starts_with(GZIP) {
        return Ok(false);
    }
    Format::of(bytes).map_or(Ok(true), |format| Ok(format == Format::Zip && sheet::is_one(bytes, budget)?))
}

/// Loose or zipped.
pub(crate) fn is_shapefile(bytes: &[u8], budget: &Budget) -> bool {
    match Format::of(bytes) {
        Some(Format::Zip) => Archive::open(bytes, budget).is_ok_and(|archive| archive.has("shp")),
        format => format == Some(Format::Shapefile),
    }
}
