//! A Shapefile, as loose files or zipped. Records are cut apart first, so that a bad one does not fail the rest.

use super::archive::{Archive, stem_and_extension};
use super::dataset::{Fault, Feature, Source};
use super::dbf::{Dbf, HEADINGS};
use super::found::Found;
use super::geometry::{Geometry, Shape};
use crate::read::ledger::Account;
use shapefile::{ReadableShape, Shape as Record};
use std::io::Cursor;

const HEADER_BYTES: usize = 100;
/// In a record, after its type and its bounds.
const COUNTS_AT: usize = 36;
const POINT_BYTES: usize = 16;
/// Of a record's number and length, and of its place and length in the index.
const HEAD_BYTES: usize = 8;
/// A record, once parsed, over its size.
const GROWTH: usize = 10;

pub fn read_zipped(mut archive: Archive, found: &mut Found) -> Result<(), Fault> {
    let names = archive.names.clone();
    let members = names.iter().map(|name| stem_and_extension(name));
    let stems: Vec<_> = members.filter(|(_, extension)| extension == "shp").map(|(stem, _)| stem).collect();
    let mut layers: Vec<_> =
        stems.iter().filter_map(|stem| stem.rsplit('/').next()).map(str::to_owned).collect();
    // Tiles may differ only in their folders.
    let by_folder = stems.iter().position(|&stem| Some(stem) == found.layer && stem.contains('/'));
    let is_unique = |place: &usize| layers.iter().filter(|own| **own == layers[*place]).count() == 1;
    let place = match by_folder {
        Some(place) if is_unique(&place) => Ok(place),
        Some(place) => {
            layers[place] = stems[place].into();
            Ok(place)
        }
        None => found
            .choose(&layers)
            .map_err(|fault| format!("{fault}. Of roads or sites, FILE:A,B or FILE:*Link takes several")),
    }?;
    let chosen = stems[place];
    found.chosen.get_or_init(|| layers[place].clone());
    found.layers = layers;
    let mut files = Vec::new();
    for extension in ["shp", "dbf", "shx", "prj", "cpg", HEADINGS] {
        let is_it = |name: &String| stem_and_extension(name) == (chosen, extension.into());
        // Windows does not tell the cases apart.
        let wanted = format!("{chosen}.{extension}").to_lowercase();
        let in_any_case = || names.iter().position(|name| name.to_lowercase() == wanted);
        let Some(index) = names.iter().position(is_it).or_else(in_any_case) else { continue };
        files.push((&names[index], archive.unpack(index, found.budget)?));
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
    let mut table = Dbf::open(table, text("cpg").as_deref())?;
    let headings = companion(HEADINGS).map(serde_json::from_slice).transpose();
    table.restore(&headings.map_err(|_| format!("its .{HEADINGS} file is damaged"))?.unwrap_or_default());
    found.headings = table.headings().collect();
    table.note().into_iter().for_each(|note| Account { file: shapes.name, ..found.account }.note(note));
    let indexed = companion("shx").and_then(|index| by_index(shapes.bytes, index));
    let records = indexed.filter(|records| records.len() == table.row_count());
    let records = records.map_or_else(|| in_order(shapes.bytes, table.row_count()), Ok)?;
    for (row, content) in records.into_iter().enumerate() {
        found.budget.borrow(GROWTH * content.len())?;
        let Some(fields) = table.row(row) else { continue };
        let (number, geometry) = (row as i64 + 1, geometry(content));
        found.add(Feature::new(number, geometry, fields.into()))?;
    }
    Ok(())
}

/// Two counts, as a record and an entry of the index begin.
fn head(bytes: &[u8]) -> Option<[usize; 2]> {
    let word = |at: usize| Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
    Some([word(0)?, word(4)?])
}

/// A GIS writes an edited shape over the old one or at the end, and only the `.shx` says which bytes still count. `None` if
/// that is not this file's.
fn by_index<'a>(shapes: &'a [u8], index: &[u8]) -> Option<Vec<&'a [u8]>> {
    let mut left = shapes.len();
    let record = |entry| {
        let [start, words] = head(entry)?;
        let record =
            shapes.get(2 * start..).filter(|record| head(record).is_some_and(|own| own[1] == words))?;
        left = left.checked_sub(HEAD_BYTES + 2 * words)?;
        record[HEAD_BYTES..].get(..2 * words)
    };
    index.get(HEADER_BYTES..)?.chunks_exact(HEAD_BYTES).map(record).collect()
}

/// One for each of so many rows. Any after those must replace an earlier one, and bear its number.
fn in_order(shapes: &[u8], rows: usize) -> Result<Vec<&[u8]>, Fault> {
    let (mut rest, mut records) = (shapes.get(HEADER_BYTES..).ok_or("the file is cut short")?, Vec::new());
    let unsure = "its shapes do not fit the rows of its .dbf; give its .shx too, or save it anew";
    let mut is_numbered = true;
    while let Some([number, words]) = head(rest).filter(|&head| head != [0, 0]) {
        let content;
        (content, rest) = rest[HEAD_BYTES..].split_at_checked(2 * words).ok_or(unsure)?;
        if records.len() < rows {
            records.push(content);
            is_numbered &= number == records.len();
        } else {
            *records.get_mut(number.wrapping_sub(1)).filter(|_| is_numbered).ok_or(unsure)? = content;
        }
    }
    if records.len() < rows {
        Err(format!("the file is cut short: it has {} shapes, and its .dbf has more rows", records.len()))?;
    }
    if rest.iter().any(|&byte| byte != 0) && rest.len() >= HEAD_BYTES {
        Err(unsure)?;
    }
    Ok(records)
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
