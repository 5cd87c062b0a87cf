//! GDAL and Geofabrik spread over several layers of one file what an `.osm.pbf` gives as its roads and barriers.

use super::dataset::Feature;
use super::geometry::{Geometry, Shape};
use crate::read::word::is_blank;

pub const GDAL_LINES: &str = "lines";
pub const GEOFABRIK_ROADS: &str = "gis_osm_roads";

/// The layer of roads, if these are the layers of such a file.
pub fn roads(layers: &[String]) -> Option<usize> {
    let is_gdal = layers.iter().any(|name| name == "multilinestrings");
    let is_it = |name: &String| (is_gdal && name == GDAL_LINES) || name.starts_with(GEOFABRIK_ROADS);
    layers.iter().position(is_it).filter(|_| layers.iter().filter(|name| is_it(name)).count() == 1)
}

/// GDAL makes an area of a way round a square, or along a river's banks.
pub fn closed_way(feature: Feature) -> Option<Feature> {
    let has_tag = |key: &&str| {
        ["\\\"=>", "\\\":"].iter().any(|sign| feature.attributes.json().contains(&format!("\\\"{key}{sign}")))
    };
    ["highway", "waterway", "railway"].into_iter().find(has_tag)?;
    let mut fields = feature.attributes.fields();
    let id = fields.text(&["osm_way_id"])?;
    fields.remove("osm_way_id");
    // Here it is a column of its own, and no class.
    fields.remove("type");
    let geometry = Geometry { shape: Shape::Line, ..feature.geometry.ok()?? };
    let attributes = fields.with("osm_id", &id).into();
    Some(Feature { id: Some(format!("way/{id}")), geometry: Ok(Some(geometry)), attributes, ..feature })
}

/// Other exporters do so in the layer of roads itself, with a roundabout too.
pub fn is_closed_road(feature: &Feature) -> bool {
    let is_tagged = || {
        let fields = feature.attributes.fields();
        let packed = fields.text(&["other_tags", "all_tags", "tags"]).unwrap_or_default();
        fields.text(&["highway", "junction"]).is_some_and(|class| !is_blank(&class))
            || packed.contains("\"highway\"")
    };
    feature.shape() == Some(Shape::Area) && is_tagged()
}
