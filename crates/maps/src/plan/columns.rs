//! The columns of a plan's layers.

use super::items::amount;
use crate::price::row::SHAPEFILE_LETTERS;
use crate::read::gis::{Fields, OF_ROAD, RATE, ROAD_PREFIX};
use crate::read::tags::progress;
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
/// Of an exchange. It is marked if this plan pays that.
pub const OPENING_COST: &str = "opening_cost";
pub const OPENED: &str = "opened";
/// Marks a site that an earlier plan served.
pub const WAS_SERVED: &str = "was_served";
/// Marks a site whose shortest route is over the limit.
pub const TOO_FAR: &str = "too_far";
pub const PROTECT: &str = "protect";
/// Marks a protected site that lies behind the only way in.
pub const EXPOSED: &str = "exposed";
pub const SECOND_ROUTE: &str = "second_route_metres";
/// Of a cable in a plan with rings: the premises that its cut would leave dark.
pub const DARK: &str = "premises_dark";
/// Ours only in some plans, or a GIS's.
const RESERVED: &[&str] = &[
    "id",
    "fid",
    "geom",
    "change",
    "phase",
    "served_at",
    TOO_FAR,
    PROTECT,
    EXPOSED,
    SECOND_ROUTE,
    DARK,
    WAS_SERVED,
    FEE,
    OPENED,
    "private_way",
    OF_ROAD,
];

/// A plan of 0.3 has no fees and no shares, so a column of that name is the user's own.
pub fn fee(site: &Fields) -> Option<Amount> {
    if site.flag(OPENED) == Some(true) && site.flag("source") == Some(true) {
        return amount(site, OPENING_COST).or_else(|| amount(site, &OPENING_COST[..SHAPEFILE_LETTERS]));
    }
    [FEE, &FEE[..SHAPEFILE_LETTERS]].into_iter().find_map(|name| site.cell(name))?;
    let is_cut =
        site.get(&"route_metres"[..SHAPEFILE_LETTERS]).is_some() && site.get("route_metres").is_none();
    amount(site, if is_cut { &FEE[..SHAPEFILE_LETTERS] } else { FEE })
        .filter(|_| site.get("cost_share").is_some())
}

pub fn with_its_sites(fields: Fields, attributes: &Fields) -> Fields {
    let own = apart(attributes, "site_", |name| is_among(name, SITE_COLUMNS) || fields.cell(name).is_some());
    with_all(fields, &own)
}

/// A cable says which they are. Where its planner may note the works, they leave the headings for that free.
pub fn with_its_roads(fields: Fields, attributes: &Fields, is_new: bool) -> Fields {
    let is_ours = |name: &str| is_among(name, CABLE_COLUMNS) || (is_new && progress::is_for_notes(name));
    let own = apart(attributes, ROAD_PREFIX, is_ours);
    with_all(fields.with(OF_ROAD, progress::list(own.unparsed().map(|own| own.0))), &own)
}

pub fn with_all(mut fields: Fields, more: &Fields) -> Fields {
    fields.extend(more);
    fields
}

fn is_among(name: &str, ours: &[&str]) -> bool {
    ours.iter().chain(RESERVED).any(|ours| ours.eq_ignore_ascii_case(name))
}

/// One that would clash with ours gets a prefix, and so does one whose name that takes.
fn apart(attributes: &Fields, prefix: &str, is_ours: impl Fn(&str) -> bool) -> Fields {
    let is_taken = |mut name: &str| {
        while let Some(rest) = name.strip_prefix(prefix)
            && attributes.text(&[rest]).is_some_and(|other| Some(other) != attributes.text(&[name]))
        {
            name = rest;
        }
        is_ours(name)
    };
    if !attributes.unparsed().any(|(name, json)| is_taken(name) || json == "null") {
        return attributes.clone();
    }
    attributes.iter().fold(Fields::default(), |all, (name, value)| match is_taken(name) {
        true => all.with(&format!("{prefix}{name}"), value),
        false => all.with(name, value),
    })
}

pub fn to_centimetres(metres: f64) -> f64 {
    (metres * 100.0).round() / 100.0 + 0.0
}
