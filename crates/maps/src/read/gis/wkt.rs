//! A sheet with a shape in each row, as well-known text, or as PostGIS writes it in hexadecimal.

use super::attributes::Fields;
use super::dataset::{Fault, Feature};
use super::found::Found;
use super::geometry::Geometry;
use super::purpose::Purpose;
use super::shapes::{MOST_DEPTH, Parts, refusal};
use super::system::Stated;
use crate::error::quote;
use crate::read::sheet::columns::SHAPE;
use crate::read::sheet::renames::Renames;
use crate::read::sheet::{CUT_SHORT, FEWEST_DIGITS, Line, NOT_WORKED_OUT, Sheet, WORK_IT_OUT, no_title};
use crate::read::word::is_blank;
use geozero::error::Result as Processed;
use geozero::{GeomProcessor, GeozeroGeometry};

const KINDS: &str = "POINT LINESTRING POLYGON MULTIPOINT MULTILINESTRING MULTIPOLYGON GEOMETRYCOLLECTION \
                     CIRCULARSTRING COMPOUNDCURVE MULTICURVE CURVEPOLYGON MULTISURFACE";

/// The most that parsing takes for each byte of a shape.
const GROWTH: usize = 100;

fn is_shape(text: &str) -> bool {
    let is_text = Text::of(without_system(text).1).is_some_and(|own| !own.kind.is_empty());
    (is_text && text.contains(|letter: char| letter.is_ascii_digit()))
        || (binary(text).is_some() && shape(text, Purpose::Roads).is_ok())
}

/// The column of shapes: the one that was named, or else by what it holds. Of several, the one with a usual heading.
pub fn column(sheet: &Sheet, renames: &Renames) -> Result<Option<usize>, String> {
    let at = |name: &str| sheet.headings.iter().position(|own| own == name);
    if let Some(named) = renames.choice(SHAPE[0], |name| at(name).is_some()) {
        return Ok(named.and_then(at));
    }
    // One that is cut short still shows what its column is for.
    let begins_one = |text: &str| {
        let start = text.split_once([',', ')']).map_or(text, |parts| parts.0);
        start.contains('(') && is_shape(&format!("{start})"))
    };
    let has_shapes = |&column: &usize| {
        let mut cells = sheet.rows.iter().map(|row| row.text(column)).filter(|text| !is_blank(text));
        match SHAPE.contains(&&*sheet.headings[column]) {
            true if sheet.rows.is_empty() => true,
            true => cells.any(|text| begins_one(text) || is_shape(text) || binary(text).is_some()),
            false => cells.next().is_some_and(|text| begins_one(text) || is_shape(text)),
        }
    };
    let mut all = Vec::from_iter((0..sheet.headings.len()).filter(has_shapes));
    if all.iter().any(|&column| SHAPE.contains(&&*sheet.headings[column])) {
        all.retain(|&column| SHAPE.contains(&&*sheet.headings[column]));
    }
    match all[..] {
        [one, other, ..] => {
            let [one, other] = [one, other].map(|column| quote(&sheet.headings[column]));
            Err(format!(
                "the columns {one} and {other} both hold shapes; name the one that counts, as --column shape=HEADING"
            ))
        }
        _ => Ok(all.pop()),
    }
}

pub fn is_mentioned(bytes: &[u8]) -> bool {
    let head = String::from_utf8_lossy(&bytes[..bytes.len().min(1 << 16)]).to_uppercase();
    KINDS.split_whitespace().any(|kind| head.contains(kind))
}

pub fn read(sheet: &Sheet, column: usize, found: &mut Found) -> Result<(), Fault> {
    if is_shape(&sheet.headings[column]) {
        Err(format!(
            "row {} has a shape where the headings are expected; put those first",
            sheet.heading_row
        ))?;
    }
    if let Some(title) = sheet.titles.iter().find(|row| is_shape(row.text(column))) {
        Err(no_title(title.number, sheet.heading_row))?;
    }
    found.account.has_named(&sheet.headings[column]);
    found.stated = Stated::Usually84;
    found.headings = sheet.headings.iter().cloned().collect();
    let mut stated = sheet.rows.iter().filter_map(|row| system(row.text(column)));
    let first = stated.next();
    if let Some((one, other)) = first.zip(stated.find(|&code| Some(code) != first)) {
        Err(format!("its shapes are in two coordinate systems, {one} and {other}"))?;
    }
    if let Some(code) = first {
        found.set_crs(Some(format!("EPSG:{code}").parse()))?;
    }
    for row in &sheet.rows {
        found.budget.borrow(GROWTH * row.text(column).len())?;
        let (geometry, attributes) =
            (shape(row.text(column), found.purpose), fields(sheet, row, column)?.into());
        found.add(Feature::new(row.number as i64, geometry, attributes))?;
    }
    if let Some(last) = sheet.rows.last().filter(|_| sheet.may_be_cut_short) {
        Err(format!("row {}: {}", last.number, CUT_SHORT))?;
    }

    Ok(())
}

fn fields(sheet: &Sheet, row: &Line, shapes: usize) -> Result<Fields, String> {
    let mut fields = Fields::default();
    for (column, (heading, cell)) in sheet.headings.iter().zip(&row.cells).enumerate() {
        let fault = |fault| Err(format!("row {}, column {}: {fault}", row.number, quote(heading)));
        match cell.text.trim() {
            text if text.is_empty() || heading.is_empty() || column == shapes => {}
            NOT_WORKED_OUT => return fault(WORK_IT_OUT),
            _ if fields.get(heading).is_some() => return fault("two columns have this heading"),
            text if cell.is_number => fields.set_number(heading, text),
            text => fields.set(heading, text),
        }
    }
    Ok(fields)
}

/// PostGIS puts `SRID=25832;` in front.
fn without_system(text: &str) -> (Option<u32>, &str) {
    let is_there = text.get(..5).is_some_and(|head| head.eq_ignore_ascii_case("SRID="));
    let parts = text.split_once(';').filter(|_| is_there);
    parts.and_then(|(head, rest)| Some((Some(head[5..].parse().ok()?), rest))).unwrap_or((None, text))
}

fn system(text: &str) -> Option<u32> {
    let of_binary = || {
        let mut parts = Parts::default();
        _ = geozero::wkb::process_ewkb_geom(
            &mut &binary(text.trim_start_matches("\\x").get(..FEWEST_DIGITS)?)?[..],
            &mut parts,
        );
        parts.system
    };
    without_system(text).0.or_else(of_binary).filter(|&code| code > 0)
}

fn binary(text: &str) -> Option<Vec<u8>> {
    let digits = text.trim_start_matches("\\x");
    let is_one = digits.len() >= FEWEST_DIGITS && (digits.starts_with("00") || digits.starts_with("01"));
    is_one.then(|| hex::decode(digits).ok())?
}

fn shape(text: &str, purpose: Purpose) -> Result<Option<Geometry>, String> {
    match binary(text) {
        _ if is_blank(text) => Ok(None),
        // PostGIS marks heights in its own way, or in ISO's.
        Some(bytes) => Parts::of(purpose, |parts| geozero::wkb::process_ewkb_geom(&mut &bytes[..], parts))
            .or_else(|fault| {
                Parts::of(purpose, |parts| geozero::wkb::process_wkb_geom(&mut &bytes[..], parts))
                    .map_err(|_| fault)
            }),
        None => {
            Parts::of(purpose, |parts| walk(&without_system(text).1.replace('\u{a0}', " "), "", 0, 0, parts))
        }
    }
}

/// `KIND Z (body)`. A member of a curve or a surface may have no kind.
struct Text<'a> {
    kind: &'static str,
    /// `None` if it is empty.
    body: Option<&'a str>,
}

impl<'a> Text<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let (head, body) = match text.trim().split_once('(') {
            Some((head, rest)) => (head.to_uppercase(), Some(rest.strip_suffix(')')?)),
            None => (text.trim().to_uppercase().strip_suffix("EMPTY")?.to_owned(), None),
        };
        let head =
            head.trim_end_matches(|letter: char| letter.is_whitespace() || ['Z', 'M'].contains(&letter));
        Some(Self { kind: KINDS.split_whitespace().chain([""]).find(|&kind| kind == head)?, body })
    }
}

/// The library reads no curves, and no third number without a `Z`. So it is given each plain part, with the tag that it needs.
fn walk(text: &str, usual: &str, index: usize, depth: usize, parts: &mut Parts) -> Processed<()> {
    let own = Text::of(text).filter(|_| depth <= MOST_DEPTH);
    let own =
        own.ok_or_else(|| refusal(&format!("{} is no well-known text, or is cut short", quote(text))))?;
    let Some(body) = own.body else { return Ok(()) };
    let each = |usual, parts: &mut Parts| {
        let mut level = 0;
        let members = body.split(|letter| {
            level += i32::from(letter == '(') - i32::from(letter == ')');
            level == 0 && letter == ','
        });
        members.enumerate().try_for_each(|(index, member)| walk(member, usual, index, depth + 1, parts))
    };
    let plain = |kind: &str| {
        let first = body.split([',', ')']).next().unwrap_or_default().replace('(', " ");
        let tag = ["", "", "", "Z", "ZM"].get(first.split_whitespace().count()).unwrap_or(&"");
        geozero::wkt::Wkt(format!("{kind} {tag} ({body})"))
    };
    match if own.kind.is_empty() { usual } else { own.kind } {
        "GEOMETRYCOLLECTION" => each("", parts),
        "MULTICURVE" => each("LINESTRING", parts),
        "MULTISURFACE" => each("POLYGON", parts),
        "CURVEPOLYGON" => {
            parts.curvepolygon_begin(0, index)?;
            each("LINESTRING", parts).and_then(|()| parts.curvepolygon_end(index))
        }
        "COMPOUNDCURVE" => {
            parts.compoundcurve_begin(0, index)?;
            each("LINESTRING", parts).and_then(|()| parts.compoundcurve_end(index))
        }
        kind @ ("CIRCULARSTRING" | "LINESTRING") => {
            let line = Parts::of(Purpose::Roads, |own| plain("LINESTRING").process_geom(own))
                .map_err(|fault| refusal(&fault))?;
            let positions = line.into_iter().flat_map(|line| line.parts).flatten();
            parts.circularstring_begin(0, index)?;
            positions.enumerate().try_for_each(|(place, [x, y])| parts.xy(x, y, place))?;
            if kind == "LINESTRING" {
                parts.linestring_end(false, index)
            } else {
                parts.circularstring_end(index)
            }
        }
        kind => plain(kind).process_geom(parts),
    }
}
