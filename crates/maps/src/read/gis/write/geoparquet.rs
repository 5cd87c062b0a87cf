//! Layers as one GeoParquet file.

use super::columns::Columns;
use super::layer::{Row, Table};
use super::types::Type;
use crate::read::gis::attributes::{Fields, unquoted};
use crate::read::gis::geometry::Shape;
use crate::read::gis::geoparquet::HEAD;
use parquet::basic::{Compression, LogicalType, Repetition, Type as Stored};
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::Type as Schema;
use rayon::prelude::*;
use serde_json::json;
use std::io::{self, Write};
use std::sync::Arc;

const ROWS_PER_GROUP: usize = 1 << 16;
/// No other column has this heading.
const SHAPE: &str = "geom";
const WRITER: &str = "gridwise";

/// The fields of `head` go into its metadata.
pub fn geoparquet(
    head: &Fields,
    layers: &[&dyn Table],
    is_geographic: bool,
    mut out: impl Write,
) -> io::Result<()> {
    let columns = Columns::of_all(layers);
    let mut about = json!({"encoding": "WKB", "geometry_types": []});
    if !is_geographic {
        about["crs"] = json!(null);
    }
    let geo = json!({"version": "1.1.0", "primary_column": SHAPE, "columns": {SHAPE: about}});
    let metadata = [("geo", geo.to_string()), (HEAD, serde_json::to_string(head)?)];
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_created_by(WRITER.into())
        .set_key_value_metadata(Some(metadata.map(|(key, value)| KeyValue::new(key.into(), value)).into()));
    let mut file = SerializedFileWriter::new(Vec::new(), schema(&columns)?, properties.build().into())?;
    for layer in layers {
        layer.try_each(&mut |slab| {
            slab.chunks(ROWS_PER_GROUP).try_for_each(|rows| {
                let mut group = file.next_row_group()?;
                add_rows(&mut group, rows, layer.outline().shape, &columns)?;
                group.close()?;
                out.write_all(&std::mem::take(file.inner_mut()))
            })
        })?;
    }
    out.write_all(&file.into_inner()?)
}

fn schema(columns: &Columns) -> Result<Arc<Schema>> {
    let column = |(name, kind): (&str, Option<Type>)| {
        let stored = match kind {
            Some(Type::Boolean) => Stored::BOOLEAN,
            Some(Type::Integer) => Stored::INT64,
            Some(Type::Real) => Stored::DOUBLE,
            Some(Type::Text) | None => Stored::BYTE_ARRAY,
        };
        let meaning = (kind == Some(Type::Text)).then_some(LogicalType::String);
        let column = Schema::primitive_type_builder(name, stored).with_logical_type(meaning);
        column.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
    };
    let all = columns.headings.iter().zip(&columns.types).map(|(name, &kind)| (&**name, Some(kind)));
    let all = all.chain([(SHAPE, None)]).map(column).collect::<Result<_>>()?;
    Schema::group_type_builder("schema").with_fields(all).build().map(Arc::new)
}

type Group<'a> = SerializedRowGroupWriter<'a, Vec<u8>>;

fn add_rows(group: &mut Group, rows: &[Row], shape: Option<Shape>, columns: &Columns) -> Result<()> {
    let table = Vec::from_par_iter(rows.par_iter().map(|row| columns.cells(row)));
    for (column, kind) in columns.types.iter().enumerate() {
        let cells = table.par_iter().map(|row| row[column].as_deref());
        let whole = |json: &str| json.parse().unwrap_or(i64::from(json == "true"));
        match kind {
            Type::Boolean => add::<BoolType>(group, cells.map(|cell| Some(cell? == "true"))),
            Type::Integer => add::<Int64Type>(group, cells.map(|cell| cell.map(whole))),
            Type::Real => add::<DoubleType>(
                group,
                cells.map(|cell| cell.map(|own| own.parse().unwrap_or(whole(own) as f64))),
            ),
            Type::Text => {
                add::<ByteArrayType>(group, cells.map(|cell| Some(ByteArray::from(&*unquoted(cell?)))))
            }
        }?;
    }
    let wkb = |row: &Row| {
        let mut bytes = Vec::new();
        row.add_wkb(shape.filter(|_| !row.polyline.is_empty())?, &mut bytes);
        Some(bytes.into())
    };
    add::<ByteArrayType>(group, rows.par_iter().map(wkb))
}

fn add<T: DataType>(group: &mut Group, cells: impl ParallelIterator<Item = Option<T::T>>) -> Result<()> {
    let cells = Vec::from_par_iter(cells);
    let are_there = Vec::from_iter(cells.iter().map(|cell| i16::from(cell.is_some())));
    let mut column = group.next_column()?.expect("the schema has every column");
    column.typed::<T>().write_batch(&Vec::from_iter(cells.into_iter().flatten()), Some(&are_there), None)?;
    column.close()
}
