//! The names of tags.

use crate::read::gis::Fields;
use crate::read::word::is_blank;

/// These stand for a road's class, whatever its own file calls that.
pub const CLASS: &[&str] = &["class", HIGHWAY, "fclass", "link_type", "road_class", "road_type", "type"];
pub const HIGHWAY: &str = "highway";
pub const RAILWAY: &str = "railway";
pub const WATERWAY: &str = "waterway";
pub const UNCLASSED: &str = "road";

/// The first of these that is filled in.
pub fn said(fields: &Fields, names: &[&str]) -> Option<String> {
    names.chunks(1).find_map(|name| fields.text(name).filter(|text| !is_blank(text)))
}
