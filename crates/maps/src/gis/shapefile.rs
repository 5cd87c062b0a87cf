//! A Shapefile, as loose files or zipped. Records are cut apart first, so that a bad one does not fail the rest.

use super::{Fault, Feature, Fields, Found, Geometry, Shape, Source};
use shapefile::dbase::encoding::DynEncoding;
use shapefile::dbase::{self, FieldValue};
use shapefile::{ReadableShape, Shape as Record};
use std::io::{Cursor, Read};

const HEADER_BYTES: usize = 100;
/// In a record, after its type and its bounds.
const COUNTS_AT: usize = 36;
const POINT_BYTES: usize = 16;
const DELETED: u8 = b'*';
/// A record, once parsed, over its size.
const GROWTH: usize = 10;
/// A member of an archive may be this many times the archive. A table of wide, empty columns comes near it.
const MOST_GROWTH: u64 = 500;

fn stem_and_extension(name: &str) -> (&str, String) {
    let (stem, extension) = name.rsplit_once('.').unwrap_or((name, ""));
    (stem, extension.to_lowercase())
}

pub fn read_zipped(bytes: &[u8], found: &mut Found) -> Result<(), Fault> {
    found.reader.budget.borrow(GROWTH * bytes.len())?;
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes))?;
    let names = (0..archive.len()).map(|index| Ok(archive.by_index_raw(index)?.name()?.to_string()));
    let names = names.collect::<Result<Vec<String>, Fault>>()?;
    let members =
        names.iter().filter(|name| !name.starts_with("__MACOSX")).map(|name| stem_and_extension(name));
    let stems: Vec<_> = members.filter(|(_, extension)| extension == "shp").map(|(stem, _)| stem).collect();
    let layers: Vec<_> = stems.iter().filter_map(|stem| stem.rsplit('/').next()).map(str::to_owned).collect();
    let chosen = stems[found.choose(&layers)?];
    let mut files = Vec::new();
    for extension in ["shp", "dbf", "prj", "cpg"] {
        let is_it = |name: &String| stem_and_extension(name) == (chosen, extension.into());
        let Some(index) = names.iter().position(is_it) else { continue };
        let member = archive.by_index(index)?;
        let size = member.size();
        if size > MOST_GROWTH * bytes.len() as u64 {
            Err("the archive unpacks to too much; unzip it first")?;
        }
        found.reader.budget.spend(2 * size as usize)?;
        let mut content = Vec::new();
        member.take(size).read_to_end(&mut content)?;
        files.push((&names[index], content));
    }
    let files: Vec<_> = files.iter().map(|(name, bytes)| Source { name, bytes }).collect();
    read(files[0], &files[1..], found)
}

pub fn read(shapes: Source, companions: &[Source], found: &mut Found) -> Result<(), Fault> {
    let companion = |wanted: &str| {
        companions.iter().find(|file| stem_and_extension(file.name).1 == wanted).map(|file| file.bytes)
    };
    let text = |extension| companion(extension).map(String::from_utf8_lossy);
    found.set_crs(text("prj").map(|text| text.parse()))?;
    let table = companion("dbf").ok_or("its .dbf file is missing")?;
    let mut table = Table::open(table, text("cpg").as_deref())?;
    let (mut rest, mut number) = (shapes.bytes.get(HEADER_BYTES..).ok_or("the file is cut short")?, 0);
    while let Some(([_, _, _, _, words @ ..], after)) = rest.split_first_chunk::<8>() {
        let length = (2 * u32::from_be_bytes(*words) as usize).min(after.len());
        let content;
        (content, rest) = after.split_at(length);
        found.reader.budget.borrow(GROWTH * length)?;
        let row = table.row(number);
        number += 1;
        let (geometry, fields) = match row {
            Ok(None) => continue,
            Ok(Some(fields)) => (geometry(content), fields),
            Err(fault) => (Err(format!("its attributes cannot be read: {fault}")), Fields::default()),
        };
        found.add(Feature { number: number as i64, id: None, geometry, attributes: fields.into() })?;
    }
    if number < table.reader.header().num_records as usize {
        Err(format!("the file is cut short: it has {number} shapes, and its .dbf has more rows"))?;
    }
    Ok(())
}

struct Table<'a> {
    bytes: &'a [u8],
    reader: dbase::Reader<Cursor<&'a [u8]>>,
}

impl<'a> Table<'a> {
    fn open(bytes: &'a [u8], code_page: Option<&str>) -> Result<Self, Fault> {
        // With no word on it, older tools mean Latin-1.
        let rows = bytes
            .get(8..10)
            .and_then(|start| bytes.get(usize::from(start[0]) + 256 * usize::from(start[1])..));
        let guess = if rows.is_some_and(|rows| str::from_utf8(rows).is_ok()) { "UTF-8" } else { "1252" };
        let encoding = code_page.and_then(DynEncoding::from_name).or_else(|| DynEncoding::from_name(guess));
        let builder =
            dbase::ReaderBuilder::new().with_encoding(encoding.ok_or("its text cannot be decoded")?);
        Ok(Self {
            bytes,
            reader: builder.build(Cursor::new(bytes)).map_err(|error| format!("its .dbf: {error}"))?,
        })
    }

    /// `None` if it was deleted. The library would hand over the next row instead, for the wrong shape.
    fn row(&mut self, index: usize) -> Result<Option<Fields>, Fault> {
        let header = self.reader.header();
        let start = usize::from(header.offset_to_first_record) + index * usize::from(header.size_of_record);
        if self.bytes.get(start) == Some(&DELETED) {
            return Ok(None);
        }
        self.reader.seek(index)?;
        let record = self.reader.iter_records().next().ok_or("there is no row for it")??;
        let mut fields = Fields::default();
        for name in self.reader.fields().iter().map(dbase::FieldInfo::name) {
            match record.get(name) {
                Some(FieldValue::Character(text)) => fields.set(name, text),
                Some(FieldValue::Memo(text)) => fields.set(name, text),
                Some(FieldValue::Logical(flag)) => fields.set(name, flag),
                Some(FieldValue::Integer(value)) => fields.set(name, value),
                Some(FieldValue::Float(value)) => fields.set(name, value),
                Some(FieldValue::Date(date)) => fields.set(name, date.map(|date| date.to_string())),
                Some(
                    &(FieldValue::Numeric(Some(value))
                    | FieldValue::Double(value)
                    | FieldValue::Currency(value)),
                ) => match value as i64 {
                    whole if whole as f64 == value => fields.set(name, whole),
                    _ => fields.set(name, value),
                },
                _ => {}
            }
        }
        Ok(Some(fields))
    }
}

/// The library reserves whatever a record's counts ask for, and a failure to do so would end the process.
fn counts_fit(content: &[u8]) -> bool {
    let word = |at: usize| Some(u32::from_le_bytes(*content.get(at..)?.first_chunk()?) as usize);
    let fits = |count: Option<usize>| count.filter(|&count| count <= content.len() / POINT_BYTES);
    match word(0) {
        Some(0 | 1 | 11 | 21) => true,
        Some(8 | 18 | 28) => fits(word(COUNTS_AT)).is_some(),
        _ => fits(word(COUNTS_AT)).zip(fits(word(COUNTS_AT + 4))).is_some_and(|(parts, points)| {
            (0..parts).map(|part| word(COUNTS_AT + 8 + 4 * part)).chain([Some(points)]).is_sorted()
        }),
    }
}

fn geometry(content: &[u8]) -> Result<Option<Geometry>, String> {
    if !counts_fit(content) {
        return Err("its shape is damaged".into());
    }
    // Each kind comes in three types, with and without heights and measures.
    macro_rules! parts {
        ($shape:ident, $parts:expr) => {
            (Shape::$shape, $parts.map(|part| part.iter().map(|at| [at.x, at.y]).collect()).collect())
        };
    }
    let record = Record::read_from(&mut Cursor::new(content), content.len() as i32);
    let (shape, parts) = match record.map_err(|error| error.to_string())? {
        Record::NullShape => return Ok(None),
        Record::Point(point) => parts!(Point, [[point]].iter()),
        Record::PointM(point) => parts!(Point, [[point]].iter()),
        Record::PointZ(point) => parts!(Point, [[point]].iter()),
        Record::Multipoint(points) => parts!(Point, [points.points()].iter()),
        Record::MultipointM(points) => parts!(Point, [points.points()].iter()),
        Record::MultipointZ(points) => parts!(Point, [points.points()].iter()),
        Record::Polyline(line) => parts!(Line, line.parts().iter()),
        Record::PolylineM(line) => parts!(Line, line.parts().iter()),
        Record::PolylineZ(line) => parts!(Line, line.parts().iter()),
        Record::Polygon(area) => parts!(Area, area.rings().iter().map(|ring| ring.points())),
        Record::PolygonM(area) => parts!(Area, area.rings().iter().map(|ring| ring.points())),
        Record::PolygonZ(area) => parts!(Area, area.rings().iter().map(|ring| ring.points())),
        Record::Multipatch(_) => return Err("a multipatch is not read".into()),
    };
    Ok(Some(Geometry { shape, parts }))
}
