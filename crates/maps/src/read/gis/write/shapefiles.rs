//! Layers as Shapefiles in one archive. A table with no shapes is a CSV file there.

use super::columns::Columns;
use super::layer::{Layer, Row};
use super::sheets::csv;
use super::types::Type;
use crate::hashing::HashSet;
use crate::read::gis::attributes::unquoted;
use crate::read::gis::dbf::{HEADINGS, Headings};
use crate::read::gis::geometry::Shape;
use shapefile::dbase::{
    self, FieldError, FieldName, FieldValue, FieldWriter, TableWriterBuilder, WritableRecord,
};
use shapefile::{Point, Polyline, ShapeWriter};
use std::error::Error;
use std::io::{self, Cursor, Seek, Write};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

/// Of the archive.
const COMMENT: &str = "gridwise";
const MOST_LETTERS: usize = 10;
const MOST_TEXT_BYTES: usize = 254;
/// Of one .shp or .dbf.
const MOST_BYTES: usize = i32::MAX as usize;
const WGS_84: &str = r#"GEOGCS["GCS_WGS_1984",DATUM["D_WGS_1984",SPHEROID["WGS_1984",6378137.0,298.257223563]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]]"#;

/// A row with no place is left out, and so is a layer with no other rows.
pub fn shapefiles(layers: &[&Layer], is_geographic: bool, out: impl Write + Seek) -> io::Result<()> {
    let (mut archive, options) = (ZipWriter::new(out), SimpleFileOptions::DEFAULT.compression_level(Some(3)));
    archive.set_comment(COMMENT)?;
    for layer in layers {
        let Some(shape) = layer.shape else {
            archive.start_file(format!("{}.csv", layer.name), options)?;
            csv(*layer, &mut archive)?;
            continue;
        };
        let rows = Vec::from_iter(layer.rows.iter().filter(|row| !row.polyline.is_empty()));
        if rows.is_empty() {
            continue;
        }
        let fault = |error: Box<dyn Error>| io::Error::other(error.to_string());
        let ((dbf, headings), [shp, shx]) =
            (table(layer, &rows).map_err(fault)?, shapes(shape, &rows).map_err(fault)?);
        let headings = serde_json::to_vec(&headings)?;
        let system = is_geographic.then_some(("prj", WGS_84.as_bytes()));
        for (ending, bytes) in
            [("shp", &shp[..]), ("shx", &shx), ("dbf", &dbf), ("cpg", b"UTF-8"), (HEADINGS, &headings)]
                .into_iter()
                .chain(system)
        {
            archive.start_file(format!("{}.{ending}", layer.name), options)?;
            archive.write_all(bytes)?;
        }
    }
    archive.finish()?.flush()
}

fn ensure_fits(bytes: usize) -> Result<(), Box<dyn Error>> {
    if bytes > MOST_BYTES {
        Err("a Shapefile holds 2 GiB, and this plan is larger; write a GeoPackage")?
    } else {
        Ok(())
    }
}

fn shapes(shape: Shape, rows: &[&Row]) -> Result<[Vec<u8>; 2], Box<dyn Error>> {
    ensure_fits(rows.iter().map(|row| 72 + 16 * row.polyline.len()).sum())?;
    let [mut shp, mut shx] = [Vec::new(), Vec::new()];
    let mut writer = ShapeWriter::with_shx(Cursor::new(&mut shp), Cursor::new(&mut shx));
    for row in rows {
        let points = row.polyline.iter().map(|&[x, y]| Point::new(x, y));
        match shape {
            // The library takes no line of one point.
            Shape::Line => writer
                .write_shape(&Polyline::new(points.cycle().take(row.polyline.len().max(2)).collect()))?,
            _ => points.take(1).try_for_each(|point| writer.write_shape(&point))?,
        }
    }
    writer.finalize()?;
    drop(writer);
    Ok([shp, shx])
}

struct Record(Vec<FieldValue>);

impl WritableRecord for Record {
    fn write_using<W: Write>(&self, writer: &mut FieldWriter<'_, W>) -> Result<(), FieldError> {
        self.0.iter().try_for_each(|value| writer.write_next_field_value(value))
    }
}

fn table(layer: &Layer, rows: &[&Row]) -> Result<(Vec<u8>, Headings), Box<dyn Error>> {
    let columns = Columns::of(layer);
    // The most letters, and the most decimal places, in each column.
    let mut sizes = vec![[1, 0]; columns.types.len()];
    for (cell, column) in rows.iter().flat_map(|row| columns.cells(row).into_iter().zip(0..)) {
        let (Some(json), [letters, places]) = (cell, &mut sizes[column]) else { continue };
        *letters = unquoted(&json).len().clamp(*letters, MOST_TEXT_BYTES);
        *places = if json.contains('e') {
            15
        } else {
            json.split('.').nth(1).map_or(0, str::len).clamp(*places, 15)
        };
    }
    let (mut builder, mut taken) = (TableWriterBuilder::with_encoding(dbase::Unicode), HashSet::default());
    // A reader holds a number as a double, so longer ones stay text.
    let is_text = |column: usize| {
        columns.types[column] == Type::Text
            || (columns.types[column] == Type::Integer && sizes[column][0] > 15)
    };
    let (mut width, mut headings) = (1, Headings::new());
    for (column, heading) in columns.headings.iter().enumerate() {
        let short = shortened(heading, &mut taken);
        let (name, [letters, places]) = (FieldName::try_from(&*short)?, sizes[column].map(|own| own as u8));
        headings.extend((short != *heading).then(|| (short, heading.clone())));
        let (own, letters) = match columns.types[column] {
            _ if is_text(column) => (builder.add_character_field(name, letters), letters),
            Type::Real => (builder.add_numeric_field(name, 20 + places, places), 20 + places),
            _ => (builder.add_numeric_field(name, letters, 0), letters),
        };
        (builder, width) = (own, width + usize::from(letters));
    }
    ensure_fits(width * rows.len())?;
    let mut dbf = Vec::new();
    let mut writer = builder.build_with_dest(Cursor::new(&mut dbf));
    for row in rows {
        let value = |(cell, column): (Option<std::borrow::Cow<str>>, usize)| match is_text(column) {
            true => FieldValue::Character(cell.map(|json| cut(&unquoted(&json), MOST_TEXT_BYTES).into())),
            false => FieldValue::Numeric(cell.map(|json| json.parse().unwrap_or(f64::from(json == "true")))),
        };
        writer.write_record(&Record(columns.cells(row).into_iter().zip(0..).map(value).collect()))?;
    }
    writer.finalize()?;
    drop(writer);
    // Its date, so that the same plan always gives the same bytes.
    dbf[1..4].copy_from_slice(&[100, 1, 1]);
    Ok((dbf, headings))
}

fn cut(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}

/// As GDAL does it.
fn shortened(heading: &str, taken: &mut HashSet<String>) -> String {
    let numbered = (1..)
        .map(|number| format!("_{number}"))
        .map(|tail| cut(heading, MOST_LETTERS - tail.len()).to_owned() + &tail);
    let mut all = [cut(heading, MOST_LETTERS).to_owned()].into_iter().chain(numbered);
    all.find(|name| taken.insert(name.to_lowercase())).unwrap_or_default()
}
