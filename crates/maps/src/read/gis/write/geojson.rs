//! Layers as GeoJSON.

use super::layer::{Row, Table};
use crate::parallel::in_chunks;
use crate::read::gis::attributes::Fields;
use crate::read::gis::geometry::Shape;
use geojson::GeometryValue;
use serde::Serialize;
use std::io::{self, Write};

/// A FeatureCollection of all the layers' rows. The fields of `head` go at its top.
pub fn geojson(head: &Fields, layers: &[&dyn Table], mut out: impl Write) -> io::Result<()> {
    #[derive(Serialize)]
    #[serde(tag = "type")]
    struct Feature<'a> {
        geometry: Option<geojson::Geometry>,
        properties: &'a Fields,
    }
    // Each after a comma.
    let features = |rows: &[Row], shape| {
        let mut text = Vec::new();
        for Row { polyline, fields } in rows {
            let geometry = polyline.first().map(|&first| match shape {
                Some(Shape::Line) => GeometryValue::new_line_string(polyline.iter().copied()),
                _ => GeometryValue::new_point(first),
            });
            text.push(b',');
            serde_json::to_writer(
                &mut text,
                &Feature { geometry: geometry.map(geojson::Geometry::new), properties: fields },
            )?;
        }
        io::Result::Ok(text)
    };
    out.write_all(br#"{"type":"FeatureCollection","#)?;
    head.iter().try_for_each(|(name, value)| write!(out, "\"{name}\":{value},"))?;
    out.write_all(br#""features":["#)?;
    let mut is_first = true;
    for (layer, shape) in layers.iter().map(|layer| (layer, layer.outline().shape)) {
        layer.try_each(&mut |rows| {
            in_chunks(rows, |rows| features(rows, shape))
                .try_for_each(|text| out.write_all(&text?[usize::from(std::mem::take(&mut is_first))..]))
        })?;
    }
    out.write_all(b"]}")
}
