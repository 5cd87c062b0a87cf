//! GeoJSON, one feature at a time, so that a bad one does not fail the rest.

use super::attributes::Fields;
use super::crs::epsg;
use super::dataset::{BYTE_ORDER_MARK, Fault, Feature, Source};
use super::format::RECORD;
use super::found::{BYTES_PER_FEATURE, Found};
use super::geometry::{Geometry, Shape, wind};
use super::purpose::Purpose;
use super::system::Stated;
use crate::Budget;
use crate::error::quote;
use crate::read::encoding::{length_of_text, utf_16};
use geojson::{GeometryValue, Position};
use indexmap::IndexSet;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::sync::{PoisonError, RwLock};

/// The most that parsing takes for each byte of a whole file, and of one feature.
const LIST_GROWTH: usize = 16;
const FEATURE_GROWTH: usize = 100;
/// What a collection says of itself lies within so many bytes of an end.
const END_BYTES: usize = 1024;

#[derive(Default, Deserialize)]
struct Object<'a> {
    #[serde(borrow)]
    features: Option<Vec<&'a RawValue>>,
    /// From before RFC 7946. GDAL and QGIS still write it for a projected layer.
    crs: Option<NamedCrs>,
    #[serde(borrow)]
    name: Option<&'a RawValue>,
    /// A plan has this, and is in WGS 84.
    #[serde(borrow)]
    geographic: Option<&'a RawValue>,
    #[serde(borrow)]
    geometry: Option<&'a RawValue>,
    #[serde(borrow)]
    coordinates: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct NamedCrs {
    properties: CrsName,
}

#[derive(Deserialize)]
struct CrsName {
    #[serde(default)]
    name: String,
    /// Of EPSG, as GeoServer used to write it.
    code: Option<Box<RawValue>>,
}

impl NamedCrs {
    fn name(self) -> String {
        let CrsName { name, code } = self.properties;
        code.filter(|_| name.is_empty()).map_or(name, |code| format!("EPSG:{}", Fields::plain(&code)))
    }
}

#[derive(Default, Deserialize)]
struct Unparsed<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    geometry: Option<&'a RawValue>,
    properties: Option<Fields>,
    /// A line of a sequence may be a bare shape.
    coordinates: Option<serde::de::IgnoredAny>,
}

pub fn read(Source { name, bytes }: Source, found: &mut Found) -> Result<(), Fault> {
    if utf_16(bytes).is_some() {
        Err("it is in UTF-16, which GeoJSON may not be; save it as UTF-8")?;
    }
    let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
    let bytes = &bytes[..length_of_text(bytes)];
    found.budget.borrow(LIST_GROWTH * 2 * memchr::memchr_iter(b',', bytes).count())?;
    let not_geojson = |error| format!("not a GeoJSON FeatureCollection: {error}");
    let mut rest = bytes;
    let mut object: Object = next_of(&mut rest).ok_or("it is empty")?.map_err(not_geojson)?;
    if rest.iter().any(|byte| !byte.is_ascii_whitespace()) {
        let mut rest = bytes;
        let features = std::iter::from_fn(|| next_of(&mut rest)).zip(1..);
        let features = features
            .map(|(text, number)| text.map_err(|error| format!("feature {number} is not JSON: {error}")));
        if object.features.is_some() {
            Err("more follows its FeatureCollection; give each collection as a file of its own")?;
        }
        object = Object { features: Some(features.collect::<Result<_, _>>()?), ..Object::default() };
    }
    // ArcGIS says so before or after the features. The other pages may be further files.
    let is_cut = |own: &[u8]| memchr::memmem::find(own, br#""exceededTransferLimit":true"#).is_some();
    let ends = [&bytes[..bytes.len().min(END_BYTES)], &bytes[bytes.len().saturating_sub(END_BYTES)..]];
    if ends
        .iter()
        .any(|own| is_cut(&Vec::from_iter(own.iter().copied().filter(|own| !own.is_ascii_whitespace()))))
    {
        let words = "is only a part of its layer, since the server that sent it had reached its limit";
        found.account.warn(format!("it {words}"));
        found.account.note(words);
    }
    object.name.map_or_else(|| found.choose_file(name), |own| found.choose_all(&Fields::plain(own)))?;
    // By RFC 7946 it is in WGS 84.
    found.stated = if object.geographic.is_some() { Stated::Always84 } else { Stated::Usually84 };
    match add_features(bytes, object, found)? {
        Some(stated) => found.set_crs(Some(stated.parse())),
        None => Ok(()),
    }
}

/// Takes one of the values that follow each other, as on a line each.
fn next_of<'a, T: Deserialize<'a>>(text: &mut &'a [u8]) -> Option<serde_json::Result<T>> {
    *text = &text[text.iter().position(|byte| *byte != RECORD && !byte.is_ascii_whitespace())?..];
    let mut values = serde_json::Deserializer::from_slice(text).into_iter();
    let value = values.next();
    *text = &text[values.byte_offset()..];
    value
}

/// PostGIS names it in each shape.
fn own_system(feature: &str) -> Option<String> {
    #[derive(Deserialize)]
    struct Part {
        crs: Option<NamedCrs>,
        geometry: Option<Box<Part>>,
    }
    let Part { crs, geometry } =
        feature.contains("\"crs\"").then(|| serde_json::from_str(feature).ok())??;
    Some(geometry.and_then(|shape| shape.crs).or(crs)?.name())
}

/// Returns the system that they are said to be in.
fn add_features(bytes: &[u8], object: Object, found: &mut Found) -> Result<Option<String>, Fault> {
    let of_all = object.crs.map(NamedCrs::name);
    let whole =
        || serde_json::from_slice::<&RawValue>(bytes.trim_ascii().strip_prefix(&[RECORD]).unwrap_or(bytes));
    let features = match object.features {
        Some(features) => features,
        None if object.geometry.is_some() => vec![whole()?],
        None if object.coordinates.is_some() => {
            found.budget.borrow(FEATURE_GROWTH * bytes.len())?;
            let shape = Unparsed { geometry: Some(whole()?), ..Unparsed::default() };
            return found.add(feature(1, found.purpose, Ok(shape))).map(|()| of_all);
        }
        None => Err("not a GeoJSON FeatureCollection: it has no `features`")?,
    };
    let Found { budget, purpose, .. } = *found;
    budget.spend(LIST_GROWTH * features.capacity())?;
    let blank = RwLock::new(IndexSet::<String>::new());
    let parse = |text: &&RawValue, budget: &Budget| {
        budget.borrow(FEATURE_GROWTH * text.get().len())?;
        let parsed = serde_json::from_str(text.get()).map(|own: Unparsed| Unparsed {
            geometry: own.geometry.or(own.coordinates.map(|_| *text)),
            ..own
        });
        let cells = parsed.iter().flat_map(|own| &own.properties).flat_map(Fields::unparsed);
        for (name, _) in cells.filter(|own| own.1 == "null" || own.1.trim_matches(['"', ' ']).is_empty()) {
            if !blank.read().unwrap_or_else(PoisonError::into_inner).contains(name) {
                budget.spend(BYTES_PER_FEATURE + name.len())?;
                blank.write().unwrap_or_else(PoisonError::into_inner).insert(name.into());
            }
        }
        Ok((feature(0, purpose, parsed), own_system(text.get())))
    };
    let mut first = None;
    for (parsed, number) in budget.map_spending(&features, parse).zip(1..) {
        let (feature, own) = parsed?;
        if feature.shape().is_some() {
            let own = own.or_else(|| of_all.clone());
            let [one, other] = [&*first.get_or_insert_with(|| own.clone()), &own]
                .map(|name| name.as_deref().unwrap_or("EPSG:4326"));
            if one != other && (epsg(one).is_none() || epsg(one) != epsg(other)) {
                Err(format!(
                    "feature {number} is in the coordinate system {}, and others in {}",
                    quote(other),
                    quote(one)
                ))?;
            }
        }
        found.add(Feature { number, ..feature })?;
    }
    found.headings = blank.into_inner().unwrap_or_else(PoisonError::into_inner);
    found.headings.sort_unstable();
    Ok(first.unwrap_or(of_all))
}

pub fn facts(bytes: &[u8], names: &[&str]) -> Option<Fields> {
    let all: std::collections::HashMap<&str, &RawValue> = serde_json::from_slice(bytes).ok()?;
    Some(names.iter().fold(Fields::default(), |facts, name| facts.with(name, all.get(name))))
}

fn feature(number: i64, purpose: Purpose, parsed: serde_json::Result<Unparsed>) -> Feature {
    let fault = parsed.as_ref().err().map(ToString::to_string);
    let Unparsed { id, geometry, properties, .. } = parsed.unwrap_or_default();
    let geometry = geometry.map(|text| {
        let geometry: geojson::Geometry =
            serde_json::from_str(text.get()).map_err(|error| error.to_string())?;
        parts(geometry.value, purpose)
    });
    Feature {
        number,
        id: id.map(Fields::plain),
        geometry: fault.map_or(geometry.transpose(), Err),
        attributes: properties.unwrap_or_default().into(),
        folders: None,
    }
}

fn parts(value: GeometryValue, purpose: Purpose) -> Result<Geometry, String> {
    let mut outlines = vec![0];
    let (shape, parts) = match value {
        GeometryValue::Point { coordinates } => (Shape::Point, vec![vec![coordinates]]),
        GeometryValue::MultiPoint { coordinates } => (Shape::Point, vec![coordinates]),
        GeometryValue::LineString { coordinates } => (Shape::Line, vec![coordinates]),
        GeometryValue::MultiLineString { coordinates } => (Shape::Line, coordinates),
        GeometryValue::Polygon { coordinates } => (Shape::Area, coordinates),
        GeometryValue::MultiPolygon { coordinates } => {
            coordinates.iter().for_each(|rings| outlines.push(outlines[outlines.len() - 1] + rings.len()));
            (Shape::Area, coordinates.concat())
        }
        GeometryValue::GeometryCollection { geometries } => return collection(geometries, purpose),
    };
    // A height may follow.
    let flat = |at: Position| at.as_slice().first_chunk().copied().ok_or("a position needs two numbers");
    let parts = parts.into_iter().map(|part| part.into_iter().map(flat).collect());
    let mut parts: Vec<Vec<_>> = parts.collect::<Result<_, _>>()?;
    for (index, ring) in parts.iter_mut().enumerate().filter(|_| shape == Shape::Area) {
        wind(ring, outlines.binary_search(&index).is_ok());
    }
    Ok(Geometry { shape, parts })
}

/// A GIS makes one of a line or an area that it has clipped or mended.
fn collection(members: Vec<geojson::Geometry>, purpose: Purpose) -> Result<Geometry, String> {
    let all =
        members.into_iter().map(|member| parts(member.value, purpose)).collect::<Result<Vec<_>, _>>()?;
    Ok(all
        .into_iter()
        .reduce(|one, other| purpose.merge(one, other))
        .unwrap_or(Geometry { shape: Shape::Point, parts: Vec::new() }))
}
