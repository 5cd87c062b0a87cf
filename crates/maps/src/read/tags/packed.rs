//! Tags that are packed into one column, as GDAL and osm2pgsql do with those that have no column of their own.

use super::words::{RAILWAY, said};
use crate::read::gis::Fields;
use crate::read::records::{OF_TAGS, pairs};

pub const Z_ORDER: &str = "z_order";

/// Gives each tag its own field. `None` if there are none, or else whether all are there: a Shapefile keeps 254 bytes.
pub fn unpack(fields: &mut Fields) -> Option<bool> {
    let (column, (tags, is_whole)) =
        OF_TAGS.iter().find_map(|column| Some((column, pairs(&fields.text(&[column])?)?)))?;
    fields.remove(column);
    let own = fields.clone();
    for (key, value) in tags.into_iter().filter(|(key, _)| said(&own, &[key]).is_none()) {
        fields.set(&key, value);
    }
    if !is_whole {
        restore_level(fields);
    }
    Some(is_whole)
}

/// GDAL's `z_order` is under 10 for the class, plus 5 for rails, and 10 for a bridge and for each layer. A tunnel takes 10 off.
fn restore_level(fields: &mut Fields) {
    let number = |name| fields.text(&[name])?.parse::<f64>().ok();
    let Some(order) = number(Z_ORDER).filter(|_| fields.text(&["bridge", "tunnel"]).is_none()) else {
        return;
    };
    let rails = if said(fields, &[RAILWAY]).is_some() { 5.0 } else { 0.0 };
    let steps = ((order - rails) / 10.0).floor() - number("layer").unwrap_or(0.0);
    if steps != 0.0 {
        fields.set(if steps > 0.0 { "bridge" } else { "tunnel" }, "yes");
    }
    if steps.abs() > 1.0 && fields.text(&["layer"]).is_none() {
        fields.set("layer", (steps - steps.signum()).to_string());
    }
}
