//! The names of tags.

use crate::read::gis::Fields;
use crate::read::word::is_blank;
pub use crate::read::word::{CLASS, HIGHWAY};

pub const RAILWAY: &str = "railway";
pub const WATERWAY: &str = "waterway";
pub const UNCLASSED: &str = "road";

/// The first of these that is filled in.
pub fn said(fields: &Fields, names: &[&str]) -> Option<String> {
    names.chunks(1).find_map(|name| fields.text(name).filter(|text| !is_blank(text)))
}
