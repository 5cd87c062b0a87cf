//! GeoParquet, with its shapes as well-known binary. Its groups of rows are read side by side.

use super::attributes::Fields;
use super::dataset::{CONVERT, Fault, Feature, UNREADABLE};
use super::found::{BYTES_PER_FEATURE, Found};
use super::purpose::Purpose;
use super::shapes::Parts;
use super::system::Stated;
use bytes::Bytes;
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Field, Row};
use rayon::prelude::*;
use serde_json::Value;

/// The key of what a plan says of its answer, among the file's metadata.
pub const HEAD: &str = "gridwise";
/// A group of rows, once parsed, over its unpacked size.
const GROWTH: usize = 4;

fn open(bytes: &[u8]) -> parquet::errors::Result<SerializedFileReader<Bytes>> {
    SerializedFileReader::new(Bytes::copy_from_slice(bytes))
}

fn stated<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|own| own.key == key)?.value.as_deref()
}

pub fn read(name: &str, bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    found.budget.spend(bytes.len())?;
    let file = open(bytes)?;
    let metadata = file.metadata().file_metadata();
    found.choose_file(name)?;
    let geo: Value = stated(metadata, "geo").map(serde_json::from_str).transpose()?.unwrap_or_default();
    let column = geo["primary_column"].as_str().unwrap_or("geometry");
    let about = &geo["columns"][column];
    let is_binary =
        metadata.schema().get_fields().iter().any(|own| own.name() == column && own.is_primitive());
    if !is_binary || about["encoding"].as_str().is_some_and(|own| !own.eq_ignore_ascii_case("wkb")) {
        Err(format!(
            "this Parquet file has no column of shapes as WKB. Save a table of places as CSV. {CONVERT}"
        ))?;
    }
    match about.get("crs") {
        None => found.stated = Stated::Usually84,
        Some(Value::Null) => found.set_crs(None)?,
        Some(Value::String(text)) => found.set_crs(Some(text.parse()))?,
        Some(json) => found.set_crs(Some(
            code(json).ok_or("its coordinate system has no code".into()).and_then(|own| own.parse()),
        ))?,
    }
    // It only serves to search the file.
    let bounds = about["covering"]["bbox"]["xmin"][0].as_str().unwrap_or("bbox");
    let (purpose, mut numbers) = (found.purpose, 1..);
    let groups = Vec::from_iter(file.metadata().row_groups().iter().enumerate());
    for groups in groups.chunks(rayon::current_num_threads()) {
        let sizes = groups.iter().map(|(_, own)| {
            (own.total_byte_size() as usize)
                .saturating_mul(GROWTH)
                .saturating_add((own.num_rows() as usize).saturating_mul(BYTES_PER_FEATURE))
        });
        found.budget.borrow(sizes.fold(0, usize::saturating_add))?;
        let read = |&(group, _): &(usize, _)| {
            let group = file.get_row_group(group)?;
            let rows = group.get_row_iter(None)?.map(|row| Ok(feature(&row?, [column, bounds], purpose)));
            rows.collect::<parquet::errors::Result<Vec<_>>>()
        };
        for features in groups.par_iter().map(read).collect::<Vec<_>>() {
            features?
                .into_iter()
                .zip(&mut numbers)
                .try_for_each(|(own, number)| found.add(Feature { number, ..own }))?;
        }
    }
    Ok(())
}

/// Of a system in PROJJSON, or of its horizontal part.
fn code(system: &Value) -> Option<String> {
    let id = [&system["id"], &system["ids"][0], &system["components"][0]["id"], &system["source_crs"]["id"]];
    let id = id.into_iter().find(|own| own.is_object())?;
    Some(format!("{}:{}", id["authority"].as_str()?, id["code"].to_string().trim_matches('"')))
}

fn feature(row: &Row, [shape, bounds]: [&str; 2], purpose: Purpose) -> Feature {
    let (mut geometry, mut fields) = (Ok(None), Fields::roomy());
    for (name, value) in row.get_column_iter() {
        match value {
            Field::Bytes(blob) if name == shape => {
                geometry = Parts::of(purpose, |parts| geozero::wkb::process_wkb_geom(&mut blob.data(), parts))
            }
            Field::Group(_) if name == bounds => {}
            Field::Bytes(blob) => fields.set(name, blob.as_utf8().unwrap_or(UNREADABLE)),
            Field::Str(text) => fields.set(name, text),
            Field::Float(number) => fields.set(name, number),
            Field::Decimal(_) => fields.set_number(name, &value.to_string()),
            _ => fields.set(name, without_nulls(value.to_json_value())),
        }
    }
    Feature::new(0, geometry, fields.into())
}

/// A record has every member that any row has.
fn without_nulls(value: Value) -> Value {
    match value {
        Value::Array(items) => items.into_iter().map(without_nulls).collect(),
        Value::Object(members) => members
            .into_iter()
            .filter(|own| !own.1.is_null())
            .map(|(name, own)| (name, without_nulls(own)))
            .collect(),
        plain => plain,
    }
}

pub fn facts(bytes: &[u8], names: &[&str]) -> Option<Fields> {
    super::geojson::facts(stated(open(bytes).ok()?.metadata().file_metadata(), HEAD)?.as_bytes(), names)
}
