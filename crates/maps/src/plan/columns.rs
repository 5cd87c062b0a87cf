//! The columns of a plan's layers.

use super::items::amount;
use crate::read::gis::{Fields, RATE};
use steiner::format::Amount;

/// QGIS takes a property called `id` for the feature's own, so a town's is called `town`, and a site's `site`.
pub const ROUTE_COLUMNS: &[&str] =
    &["from", "to", "cost", "from_name", "to_name", "km", "status", "exchange", "premises_beyond"];
pub const TOWN_COLUMNS: &[&str] = &[
    "town",
    "name",
    "serve",
    "connected",
    "status",
    "revenue",
    "source",
    "required",
    "premises",
    "exchange",
    "route_metres",
    "cost_share",
];
pub const CABLE_COLUMNS: &[&str] = &[
    "kind",
    "class",
    "status",
    "metres",
    "cost",
    "from",
    "to",
    "site",
    "exchange",
    "premises_beyond",
    RATE,
    "tariff_row",
];
pub const SITE_COLUMNS: &[&str] = &[
    "kind",
    "site",
    "name",
    "served",
    "status",
    "revenue",
    "source",
    "required",
    "premises",
    "exchange",
    "route_metres",
    "cost_share",
];
/// Of a site.
pub const FEE: &str = "connection_cost";
/// Ours only in some plans, or a GIS's.
const RESERVED: &[&str] = &["id", "fid", "geom", "change", "phase", "served_at", FEE];

/// A plan of 0.3 has no fees and no shares, so a column of that name is the user's own.
pub fn fee(site: &Fields) -> Option<Amount> {
    amount(site, FEE).filter(|_| site.get("cost_share").is_some())
}

/// A feature's own attributes go after ours. One that would clash with those gets a prefix, and so does one whose name that takes.
pub fn with_attributes(mut fields: Fields, attributes: &Fields, ours: &[&str], prefix: &str) -> Fields {
    for (name, value) in attributes.iter() {
        match is_taken(name, attributes, ours, prefix) {
            true => fields.set(&format!("{prefix}{name}"), value),
            false => fields.set(name, value),
        }
    }
    fields
}

fn is_taken(mut name: &str, attributes: &Fields, ours: &[&str], prefix: &str) -> bool {
    while let Some(rest) = name.strip_prefix(prefix)
        && attributes.text(&[rest]).is_some_and(|other| Some(other) != attributes.text(&[name]))
    {
        name = rest;
    }
    ours.iter().chain(RESERVED).any(|ours| ours.eq_ignore_ascii_case(name))
}

pub fn to_centimetres(metres: f64) -> f64 {
    (metres * 100.0).round() / 100.0 + 0.0
}
