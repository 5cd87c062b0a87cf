//! Whether a file holds only what we wrote, and so can be written again with no loss.

use super::geopackage::LAST_CHANGE;
use super::geoparquet::WRITER;
use super::shapefiles::COMMENT;
use crate::error::quote_all;
use crate::read::gis::format::Format;
use crate::read::sheet::columns::{LATITUDE, SHAPE, X};
use parquet::file::metadata::ParquetMetaDataReader;
use rusqlite::{Connection, OpenFlags};
use std::fs::File;
use std::io::Read;
use std::path::Path;

const HEAD_BYTES: u64 = 1 << 16;

/// What a user would lose with it, in words: a layer, a workbook, or a sheet of places or tariffs, that we did not write or that
/// has been edited since. Any other file is overwritten, as by any command.
pub fn what_else_is_in(path: &Path) -> Option<String> {
    let mut head = Vec::new();
    File::open(path).ok()?.take(HEAD_BYTES).read_to_end(&mut head).ok()?;
    let text = String::from_utf8_lossy(&head);
    let (is_foreign, what) = match Format::of(&head) {
        Some(Format::GeoPackage) => return in_database(path),
        Some(Format::GeoJson) => (is_foreign_geojson(&text), "a layer"),
        Some(Format::Zip) => (!is_our_archive(path), "a workbook or an archive"),
        Some(Format::Xml) => (text.contains("<kml") || text.contains("<osm"), "a layer"),
        Some(Format::Parquet) => {
            let metadata = ParquetMetaDataReader::new().parse_and_finish(&File::open(path).ok()?);
            (!metadata.is_ok_and(|own| own.file_metadata().created_by() == Some(WRITER)), "a layer")
        }
        Some(_) => (true, "a layer"),
        None => (is_foreign_sheet(&text), "a sheet"),
    };
    is_foreign.then(|| format!("{what} that is not as Gridwise wrote it"))
}

fn in_database(path: &Path) -> Option<String> {
    let others = || {
        // Otherwise SQLite may leave a log beside it.
        let escaped = path.as_os_str().as_encoded_bytes().iter().map(|byte| format!("%{byte:02x}"));
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let database =
            Connection::open_with_flags(format!("file:{}?immutable=1", String::from_iter(escaped)), flags)?;
        let names = |condition: &str| {
            let query = format!(
                "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') \
                 AND name NOT GLOB 'gpkg_*' AND name NOT GLOB 'rtree_*' AND name NOT GLOB 'sqlite_*' {condition}"
            );
            database.prepare(&query)?.query_map([], |row| row.get(0))?.collect::<Result<Vec<String>, _>>()
        };
        names(&format!(
            "AND name NOT IN (SELECT table_name FROM gpkg_contents WHERE last_change = '{LAST_CHANGE}')"
        ))
        .or_else(|_| names(""))
    };
    match others() {
        Ok(names) if names.is_empty() => None,
        Ok(names) => Some(format!("layers that are not as Gridwise wrote them ({})", quote_all(&names))),
        Err(error) => Some(format!("a database that cannot be read ({error})")),
    }
}

/// Ours have no spaces, and say what they are before their features.
fn is_foreign_geojson(head: &str) -> bool {
    let ours = head
        .strip_prefix(r#"{"type":"FeatureCollection","#)
        .and_then(|rest| rest.split(r#""features":"#).next());
    let marks = [r#""status":"#, r#""difference":"#, r#""name":"report""#];
    head.contains("\"Feature") && !ours.is_some_and(|head| marks.iter().any(|mark| head.contains(mark)))
}

/// A spreadsheet that saves a workbook moves its date.
fn is_our_archive(path: &Path) -> bool {
    let Some(mut archive) = File::open(path).ok().and_then(|file| zip::ZipArchive::new(file).ok()) else {
        return false;
    };
    let mut facts = String::new();
    _ = archive.by_name("docProps/core.xml").map(|member| member.take(HEAD_BYTES).read_to_string(&mut facts));
    archive.comment() == COMMENT.as_bytes() || facts.contains(">2000-01-01T00:00:00Z</dcterms:modified>")
}

fn is_foreign_sheet(head: &str) -> bool {
    let line = head.lines().next().unwrap_or_default().to_lowercase();
    let headings =
        Vec::from_iter(line.split([',', ';', '\t']).map(|own| own.trim_matches(['"', ' ', '\u{feff}'])));
    let has = |names: &[&str]| headings.iter().any(|own| names.contains(own));
    let is_input =
        [LATITUDE, X, SHAPE].into_iter().any(has) || (has(&["class"]) && has(&["price"])) || has(&["from"]);
    // A plan's own cables have one of these.
    headings.len() > 1 && is_input && !has(&["metres", "from_name"])
}
