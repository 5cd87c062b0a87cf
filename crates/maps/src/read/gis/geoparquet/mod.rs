//! GeoParquet. Its groups of rows are read side by side.

mod shapes;
mod values;

use super::attributes::Fields;
use super::dataset::{Fault, Feature};
use super::found::{BYTES_PER_FEATURE, Found};
use crate::error::quote;
use bytes::Bytes;
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Row;
use parquet::schema::types::Type;
use rayon::prelude::*;
use serde_json::Value;
use shapes::{Shapes, stated};

/// The key of what a plan says of its answer, among the file's metadata.
pub const HEAD: &str = "gridwise";
/// A group of rows, once parsed, over its unpacked size.
const GROWTH: usize = 4;
/// Begins the heading of pandas's old row numbers.
const ROW_NUMBERS: &str = "__index_level_";

fn open(bytes: &[u8]) -> parquet::errors::Result<SerializedFileReader<Bytes>> {
    SerializedFileReader::new(Bytes::copy_from_slice(bytes))
}

pub fn read(name: &str, bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    found.budget.spend(bytes.len())?;
    let file = open(bytes)?;
    let metadata = file.metadata().file_metadata();
    found.choose_file(name)?;
    let shapes = Shapes::of(metadata)?;
    shapes.state(metadata, found)?;
    let mut columns = metadata.schema().get_fields().to_vec();
    columns.retain(|own| {
        own.name() == shapes.column.name() || !(shapes.is_beside(own) || own.name().starts_with(ROW_NUMBERS))
    });
    for own in columns.extract_if(.., |own| !values::is_readable(own)) {
        if own.is_group() {
            Err(format!(
                "its column {} has an interval among its members; save that as a number",
                quote(own.name())
            ))?;
        }
        found.account.computed(own.name());
    }
    found.headings = columns.iter().map(|own| own.name().into()).collect();
    let schema = Type::group_type_builder(metadata.schema().name()).with_fields(columns).build()?;
    let (purpose, index) = (found.purpose, Index::of(metadata));
    let feature = |row: Row, before: i64| {
        let (mut geometry, mut fields) = (Ok(None), Fields::roomy());
        index.iter().for_each(|own| own.set(&mut fields, before));
        for ((name, value), column) in row.get_column_iter().zip(schema.get_fields()) {
            match name == shapes.column.name() {
                true => geometry = shapes.read(value, purpose),
                false => values::set(&mut fields, column, value),
            }
        }
        Feature::new(before.saturating_add(1), geometry, fields.into())
    };
    let groups = file.metadata().row_groups().iter().zip(0..).scan(0i64, |before, (own, group)| {
        Some((own, group, std::mem::replace(before, before.saturating_add(own.num_rows()))))
    });
    for groups in Vec::from_iter(groups).chunks(rayon::current_num_threads()) {
        let sizes = groups.iter().map(|(own, ..)| {
            (own.total_byte_size() as usize)
                .saturating_mul(GROWTH)
                .saturating_add((own.num_rows() as usize).saturating_mul(BYTES_PER_FEATURE))
        });
        found.budget.borrow(sizes.fold(0, usize::saturating_add))?;
        let read = |&(_, group, before): &(_, usize, i64)| {
            let group = file.get_row_group(group)?;
            let rows = group.get_row_iter(Some(schema.clone()))?.zip(0..);
            rows.map(|(row, turn)| Ok(feature(row?, before.saturating_add(turn))))
                .collect::<parquet::errors::Result<Vec<_>>>()
        };
        for features in groups.par_iter().map(read).collect::<Vec<_>>() {
            features?.into_iter().try_for_each(|own| found.add(own))?;
        }
    }
    Ok(())
}

/// A column of even steps that was a frame's index. pandas stores only its name and its range.
#[derive(serde::Deserialize)]
struct Index {
    name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl Index {
    /// Another program may have taken rows out, and kept the key.
    fn of(metadata: &FileMetaData) -> Option<Self> {
        let about: Value = serde_json::from_str(stated(metadata, "pandas")?).ok()?;
        let own: Self = serde_json::from_value(about["index_columns"][0].clone()).ok()?;
        let count = (own.stop.abs_diff(own.start)).div_ceil(own.step.unsigned_abs().max(1));
        (count == metadata.num_rows() as u64).then_some(own)
    }

    fn set(&self, fields: &mut Fields, row: i64) {
        fields.set(&self.name, self.start.saturating_add(self.step.saturating_mul(row)));
    }
}

pub fn facts(bytes: &[u8], names: &[&str]) -> Option<Fields> {
    super::geojson::facts(stated(open(bytes).ok()?.metadata().file_metadata(), HEAD)?.as_bytes(), names)
}
