//! GeoPackage, read by an SQLite that is compiled in.

use super::attributes::Fields;
use super::crs::Crs;
use super::dataset::{Fault, Feature, UNREADABLE};
use super::found::Found;
use super::geometry::Shape;
use super::purpose::Purpose;
use super::shapes;
use super::sqlite_rows::{Batch, Stored};
use crate::Budget;
use crate::error::quote;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags, OptionalExtension};
use std::io::Read;
use std::path::Path;

/// A table may be a view that never ends. Reading a real one takes under one step for each byte.
const STEPS_PER_BYTE: usize = 20;
const STEPS_PER_LOOK: usize = 1000;
/// A database, with its schema parsed, over its size.
const GROWTH: usize = 3;
const MOST_LAYERS: usize = 1000;
/// SQLite allocates no more at a time.
const MOST_IN_MEMORY: usize = 0x7fff_fe00;
/// The first word that a layer's type has says what it holds.
const KINDS: [(&str, Shape); 5] = [
    ("POINT", Shape::Point),
    ("POLYGON", Shape::Area),
    ("SURFACE", Shape::Area),
    ("STRING", Shape::Line),
    ("CURVE", Shape::Line),
];

struct Layer {
    table: String,
    column: String,
    crs: Option<Result<Crs, String>>,
}

pub fn read(bytes: &[u8], path: Option<&Path>, found: &mut Found) -> Result<(), Fault> {
    found.budget.spend(GROWTH * bytes.len())?;
    let database = open(bytes, path)?;
    let Layer { table, column, crs } = layer(&database, found)?;
    found.set_crs(crs)?;
    // A view, or a column that is computed as it is read, could make any amount of anything.
    let columns = "SELECT name, pk, hidden = 2 FROM pragma_table_xinfo(?1) WHERE hidden <> 1 \
                   AND EXISTS (SELECT 1 FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE AND type = 'table')";
    let mut all = database.prepare(columns)?;
    let mut columns: Vec<(String, bool)> = Vec::new();
    for found_column in
        all.query_map([&table], |row| Ok((row.get::<_, String>(0)?, row.get(1)?, row.get(2)?)))?
    {
        match found_column? {
            (name, is_key, false) => columns.push((name, is_key)),
            (name, ..) if name.eq_ignore_ascii_case(&column) => {
                Err(format!("its column {} is computed and not stored; export the layer", quote(&name)))?
            }
            (name, ..) => {
                found.account.computed(&name);
                found.account.note(format!(
                    "was read without one column: {} is computed and not stored",
                    quote(&name)
                ));
            }
        }
    }
    if columns.is_empty() {
        Err("the layer is not a plain table; export it as one")?;
    }
    found.headings = columns.iter().map(|own| own.0.clone()).collect();
    let names: Vec<_> = columns.iter().map(|(name, _)| identifier(name)).collect();
    let mut query = database.prepare(&format!("SELECT {} FROM {}", names.join(","), identifier(&table)))?;
    let (mut rows, mut numbers) = (query.query([])?, 1..);
    let Found { budget, purpose, .. } = *found;
    loop {
        let batch = Batch::take(&mut rows, columns.len(), budget)?;
        let rows = Vec::from_iter(batch.cells.chunks(columns.len()).zip(&mut numbers));
        let convert = |&(row, number): &(&[Stored], i64), budget: &Budget| {
            let cells = row.iter().map(|cell| batch.value(cell));
            budget.borrow(
                20 * cells.clone().filter_map(|cell| cell.as_bytes().ok()).map(<[u8]>::len).sum::<usize>(),
            )?;
            Ok(feature(cells, number, &columns, &column, purpose))
        };
        budget.map_spending(&rows, convert).try_for_each(|feature| found.add(feature?))?;
        if rows.is_empty() {
            return Ok(());
        }
    }
}

pub fn facts(bytes: &[u8], names: &[&str]) -> Result<Fields, Fault> {
    let (database, mut facts) = (open(bytes, None)?, Fields::default());
    let mut query = database.prepare("SELECT value FROM about WHERE about = ?1")?;
    for name in names {
        facts.set(name, query.query_row([name], |row| row.get::<_, String>(0)).optional()?);
    }
    Ok(facts)
}

/// The names of those with shapes.
pub fn layers(bytes: &[u8], path: Option<&Path>) -> Result<Vec<String>, Fault> {
    let database = open(bytes, path)?;
    let mut query = database.prepare("SELECT table_name FROM gpkg_geometry_columns")?;
    Ok(query.query_map([], |row| row.get(0))?.take(MOST_LAYERS).collect::<Result<_, _>>()?)
}

/// Whether any layer has a plan's sites, by its name or by its points. If that cannot be told, reading it will say why.
pub fn has_sites(bytes: &[u8]) -> bool {
    let any = "SELECT count(*) > 0 FROM gpkg_geometry_columns \
               WHERE table_name LIKE 'sites' OR (geometry_type_name LIKE '%POINT%' AND table_name <> 'report')";
    open(bytes, None)
        .ok()
        .and_then(|database| database.query_row(any, [], |row| row.get(0)).ok())
        .unwrap_or(true)
}

fn connect(bytes: &[u8], path: Option<&Path>) -> Result<Connection, Fault> {
    if bytes.len() > MOST_IN_MEMORY {
        let path = path.ok_or("over 2 GiB is too large, except for a file on disk; export the layer")?;
        return Ok(Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?);
    }
    // A database in memory cannot have a write-ahead log, which these two bytes would ask for.
    let (head, tail) = (bytes.get(..18), bytes.get(20..));
    let patched = head.zip(tail).map(|(head, tail)| head.chain(&[1, 1][..]).chain(tail));
    let mut database = Connection::open_in_memory()?;
    database.deserialize_read_exact("main", patched.ok_or("the file is cut short")?, bytes.len(), true)?;
    Ok(database)
}

fn open(bytes: &[u8], path: Option<&Path>) -> Result<Connection, Fault> {
    let mut database = connect(bytes, path)?;
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, bytes.len().try_into().unwrap_or(i32::MAX))?;
    database.set_limit(Limit::SQLITE_LIMIT_SQL_LENGTH, 100_000)?;
    let mut looks_left = STEPS_PER_BYTE * bytes.len() / STEPS_PER_LOOK;
    let is_spent = move || {
        looks_left = looks_left.saturating_sub(1);
        looks_left == 0
    };
    database.progress_handler(STEPS_PER_LOOK as i32, Some(is_spent))?;
    database.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
    database.pragma_update(None, "trusted_schema", false)?;
    // SQLite fills up a last page with zeros, which pass for features with no shape and no attributes.
    let [count, size] = ["page_count", "page_size"]
        .map(|name| database.pragma_query_value(None, name, |row| row.get::<_, u32>(0)));
    if u64::from(count?) * u64::from(size?) > bytes.len() as u64 {
        Err("the file is cut short")?;
    }
    Ok(database)
}

fn layer(database: &Connection, found: &mut Found) -> Result<Layer, Fault> {
    let not_one = |error| format!("not a GeoPackage: {error}");
    let listing =
        "SELECT table_name, column_name, upper(geometry_type_name), srs_id FROM gpkg_geometry_columns";
    let mut listing = database.prepare(listing).map_err(not_one)?;
    let mut rows = listing.query([])?;
    let (mut tables, mut details) = (Vec::new(), Vec::new());
    while let Some(row) = rows.next()?.filter(|_| tables.len() < MOST_LAYERS) {
        let (table, column, kind): (String, String, String) = (row.get(0)?, row.get(1)?, row.get(2)?);
        found.budget.spend(100 + 2 * table.len() + column.len())?;
        found.layers.push(table.clone());
        if KINDS
            .iter()
            .find(|(word, _)| kind.contains(word))
            .is_none_or(|&(_, shape)| found.purpose.takes(shape))
        {
            tables.push(table);
            details.push((column, row.get::<_, i64>(3)?));
        }
    }
    let chosen = found.choose(&tables)?;
    let (column, system) = details.swap_remove(chosen);
    let lookup = "SELECT organization || ':' || organization_coordsys_id, definition \
                  FROM gpkg_spatial_ref_sys WHERE srs_id = ?1";
    let (code, text): (String, String) =
        database.query_row(lookup, [system], |row| Ok((row.get(0)?, row.get(1)?))).map_err(not_one)?;
    let by_code = code.to_uppercase().starts_with("EPSG:").then(|| code.parse().ok()).flatten();
    let is_stated = system > 0 && !text.contains("Undefined SRS");
    let crs = is_stated.then(|| by_code.map_or_else(|| text.parse(), Ok));
    Ok(Layer { table: tables.swap_remove(chosen), column, crs })
}

pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\"").replace('\0', ""))
}

/// Each column comes with whether it is the key.
fn feature<'a>(
    cells: impl Iterator<Item = ValueRef<'a>>,
    mut number: i64,
    columns: &[(String, bool)],
    shape: &str,
    purpose: Purpose,
) -> Feature {
    let (mut geometry, mut fields) = (Ok(None), Fields::roomy());
    for ((name, is_key), cell) in columns.iter().zip(cells) {
        match cell {
            ValueRef::Blob(blob) if name.eq_ignore_ascii_case(shape) => {
                geometry = shapes::of_geopackage(blob, purpose)
            }
            ValueRef::Integer(value) => {
                number = if *is_key { value } else { number };
                // A key by any other name may be the user's own.
                fields.set(name, (!is_key || !name.eq_ignore_ascii_case("fid")).then_some(value));
            }
            ValueRef::Real(value) if value.is_finite() => fields.set(name, value),
            ValueRef::Real(value) => fields.set(name, value.to_string()),
            ValueRef::Text(text) => fields.set(name, String::from_utf8_lossy(text)),
            ValueRef::Blob(_) => fields.set(name, UNREADABLE),
            ValueRef::Null => {}
        }
    }
    Feature::new(number, geometry, fields.into())
}
