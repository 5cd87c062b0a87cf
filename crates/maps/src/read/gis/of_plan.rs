//! A plan's own features, when it is read again as roads, sites or existing cable.

use super::attributes::{Fields, is_same_word};
use super::unused_duct;

/// Marks existing cable that an earlier plan dug, so that no rent is due on it.
pub const OWN_TRENCH: &str = "own_trench";
/// Each cable has it since 0.4. A Shapefile keeps ten letters.
pub const PREMISES_BEYOND: &[&str] = &["premises_beyond", "premises_b"];
/// The status of a site that is no part of the problem.
pub const LEFT_OUT: &str = "left_out";
/// The price of a metre.
pub const RATE: &str = "rate";
/// Goes before the name of a road's attribute, if a plan has a column of that name itself, or its planner may add one.
pub const ROAD_PREFIX: &str = "road_";
/// Lists the columns that a cable has from its road or its duct.
pub const OF_ROAD: &str = "of_road";

const OF_ALL: &[&str] = &["kind", "class", "status", "metres", "cost", "served", "connected"];
const OF_CABLES: &[&str] = &[
    "from",
    "to",
    "site",
    "exchange",
    "premises_beyond",
    "premises_dark",
    RATE,
    "tariff_row",
    "phase",
    "private_way",
    "fibres",
    "cable_size",
    "cable_cost",
    "feeder_fibres",
    "feeder_cost",
    OF_ROAD,
];

/// A Shapefile keeps ten letters of it.
fn cut(name: &str) -> &str {
    &name[..name.len().min(10)]
}

/// Of a cable.
pub fn is_a_plans_column(name: &str) -> bool {
    OF_ALL.iter().chain(OF_CABLES).any(|&own| own == name || cut(own) == name)
}

/// Whether a feature is one of a plan's. A planner's own layer may have a `kind` too.
pub fn is_of_plan(fields: &Fields) -> bool {
    // Between towns, an early release wrote no status.
    let status = || fields.cell("status").map(|status| ["new", "existing"].contains(&&*status));
    let marks: &[_] = match fields.cell("kind").as_deref() {
        Some("cable") => match status() {
            Some(true) if fields.cell("metres").is_some() => &["class", "cost"],
            // Its planner has noted how far the works are.
            Some(false) => PREMISES_BEYOND,
            _ if fields.cell("metres").is_some() => PREMISES_BEYOND,
            _ => &["from_name"],
        },
        Some("site") => &["served"],
        Some("town") => &["connected"],
        _ => &[],
    };
    marks.iter().any(|name| fields.cell(name).is_some())
}

/// A plan's cabinet or splitter is a point, and no site.
pub fn is_equipment(fields: &Fields) -> bool {
    matches!(fields.cell("kind").as_deref(), Some("cabinet" | "splitter"))
        && ["cabinet", "model", "at"].iter().all(|name| fields.cell(name).is_some())
}

/// A map of changes has the later plan, and these features of the earlier one.
pub fn is_dropped(fields: &Fields) -> bool {
    fields.cell("change").as_deref() == Some("dropped") && is_of_plan(fields)
}

/// Whether it may be a plan's copy of a cable that no plan dug.
pub fn is_borrowed(fields: &Fields) -> bool {
    is_of_plan(fields)
        && fields.cell("status").as_deref() != Some("new")
        && fields.flag(OWN_TRENCH) != Some(true)
}

/// Leaves of a plan's feature only what it had from its road or its site, and whether the plan dug it.
pub fn strip_plan(fields: &mut Fields) {
    if is_of_plan(fields) {
        fields.set(OWN_TRENCH, (fields.cell("status").as_deref() == Some("new")).then_some(true));
        unused_duct::take(fields);
        let is_cable = fields.cell("kind").as_deref() == Some("cable");
        // Before 0.4 these could only be its road's or its site's.
        let of_tree: &[_] = match [PREMISES_BEYOND, &["premises"]].map(|mark| fields.text(mark).is_some()) {
            [true, _] => OF_CABLES,
            [_, true] => &[
                "exchange",
                "route_metres",
                "second_route_metres",
                "too_far",
                "exposed",
                "cost_share",
                "served_at",
                "was_served",
                "connection_cost",
                "opened",
                "phase",
            ],
            _ => &[],
        };
        let is_it =
            |own: &str, name| is_same_word(own, name) || (own.len() == 10 && is_same_word(own, cut(name)));
        fields.retain(|own| !OF_ALL.iter().chain(of_tree).any(|name| is_it(own, name)));
        // A tariff may ask for these. The longer name stays too, since it may have been the road's own.
        let is_ours = |name: &&str| {
            OF_ALL
                .iter()
                .chain(of_tree)
                .chain(&["id", "fid", "change"])
                .any(|own| own.eq_ignore_ascii_case(name))
        };
        let has_roads = is_cable && fields.unparsed().any(|(name, _)| name.starts_with(ROAD_PREFIX));
        for (name, value) in has_roads.then(|| fields.clone()).iter().flat_map(Fields::iter) {
            // A Shapefile keeps ten letters.
            let name = if name == "road_statu" { "road_status" } else { name };
            name.strip_prefix(ROAD_PREFIX)
                .filter(|rest| is_ours(&rest.trim_start_matches(ROAD_PREFIX)))
                .iter()
                .for_each(|name| fields.set(name, value));
        }
    }
}
