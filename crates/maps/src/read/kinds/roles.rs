//! Who reads a column: its publisher's schema, our own words, something else of the import, or nobody.

use super::census::{Census, FOLDER, Values};
use super::reading::{CABLE_KEYS, Role, mentions_unbuilt};
use crate::read::dates::Day;
use crate::read::gis::{Fields, Purpose, RAILS, WATERS};
use crate::read::ledger::Account;
use crate::read::schema::{OURS, Schema, has_heading};
use crate::read::sheet::columns::{NAME, PRICE, REMARKS};
use crate::read::table::Hints;
use crate::read::word::{CLASS, HIGHWAY};

/// An export of OpenStreetMap with one of these has a fixed set of columns.
const OF_FIXED_EXPORTS: [&str; 4] = ["other_tags", "all_tags", "tags", "fclass"];

const SURFACE: &str = "surface";

/// What a layer is read for, and with.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub purpose: Purpose,
    pub hints: &'a Hints,
    pub account: Account<'a>,
    /// The one that the user picked from that file.
    pub layer: Option<&'a str>,
    /// Whether something else reads this value of this column, as a tariff does.
    pub is_read: &'a (dyn Fn(&str, &str) -> bool + Sync),
    /// Whether its columns are a planner's notes on a plan.
    pub is_of_notes: bool,
    /// Whether it is taken row for row, unless its schema is known or the user says otherwise.
    pub is_own_list: bool,
    /// Whether the user has already said which features count, in some other way.
    pub is_chosen: bool,
    /// Whether none of its features is ever left out.
    pub are_exchanges: bool,
}

impl<'a> Setting<'a> {
    /// As a question has it, and an answer may.
    pub(super) fn name(&self) -> String {
        self.layer.map_or(self.account.file.into(), |layer| format!("{}:{layer}", self.account.file))
    }

    pub(super) fn answers(&self) -> impl Iterator<Item = (&'a str, &'a str)> + Clone + use<'a> {
        super::answers::given(self.purpose, self.hints, (self.account.file, self.layer))
    }

    pub fn new(
        purpose: Purpose,
        hints: &'a Hints,
        account: Account<'a>,
        is_read: &'a (dyn Fn(&str, &str) -> bool + Sync),
    ) -> Self {
        Self {
            purpose,
            hints,
            account,
            layer: None,
            is_read,
            is_of_notes: false,
            is_own_list: false,
            is_chosen: false,
            are_exchanges: false,
        }
    }
}

/// Whether somebody has added a column to what was published. Where tags are columns, a real map has hundreds of rare ones,
/// so there it takes one that most features have. Cable has few tags, and a mistake makes it free.
pub fn is_added(heading: &str, census: &Census, schema: &Schema, purpose: Purpose) -> bool {
    let may_be_a_tag = schema.has_free_tags
        && purpose != Purpose::Cables
        && 2 * census.columns[heading].filled < census.features
        && !OF_FIXED_EXPORTS.iter().any(|own| census.columns.contains_key(*own));
    let is_tag = schema.has_free_tags && census.columns[heading].is_tag;
    !(may_be_a_tag || is_tag || schema.lists(heading))
}

/// Whether it is one of ours that any layer may have.
pub fn is_plain(heading: &str) -> bool {
    heading == NAME[0] || has_heading(&OURS.headings.plain, heading)
}

/// `None` for a column that says nothing of what is there.
pub fn of(
    heading: &str,
    census: &Census,
    schema: Option<&'static Schema>,
    setting: Setting,
    today: Day,
) -> Option<Role> {
    let (purpose, ours, values) = (setting.purpose, &OURS.headings, &census.columns[heading]);
    let is_cable = purpose == Purpose::Cables;
    if values.filled == 0 {
        return None;
    } else if let Some(column) = schema.and_then(|own| own.column(heading)) {
        return Some(Role::Published(column));
    } else if has_heading(&ours.status, heading) {
        return Some(Role::Status);
    }
    // Duct with a `spare_capacity` of 0 is there, and of no use.
    let are_kinds = values.are_kinds(heading, census.features, today)
        || (is_cable && !PRICE.contains(&heading) && values.count_to_nought());
    // Even a publisher's own column is looked at if it has one of our statuses.
    let is_accounted_for = schema.is_some_and(|own| {
        !is_added(heading, census, own, purpose)
            && (!values.has_unbuilt() || (own.has_free_tags && !is_cable))
    });
    match Role::of_works(heading).filter(|_| is_cable) {
        // A `status_date` is none, and a schema's `phase` is its own.
        Some(Role::Status) if !are_kinds || is_accounted_for => return None,
        Some(role) => return Some(role),
        None => {}
    }
    let unread = || (!is_accounted_for && are_kinds).then_some(Role::Unread);
    let is_read = |value: &str| (setting.is_read)(heading, value);
    let is_of_ends = || ours.end_levels.iter().chain(&ours.end_nodes).any(|own| has_heading(own, heading));
    match heading {
        FOLDER if values.counts.len() == 1 && values.filled == census.features => Some(Role::Label),
        FOLDER => unread().or(Some(Role::Label)),
        _ if heading == NAME[0] => is_cable.then_some(Role::Label),
        // A remark may mention anything.
        _ if REMARKS.contains(&heading) => {
            let is_stated = |own: &str| own.split(['\n', ';', ',', ':', '=']).any(|own| OURS.is_unbuilt(own));
            let sorts = purpose != Purpose::Sites && values.sort(census.features, today);
            unread().filter(|_| sorts).or((is_cable && values.all().any(is_stated)).then_some(Role::Label))
        }
        // A ferry may have nothing but its `boat` here.
        SURFACE if purpose == Purpose::Roads => {
            let is_known =
                |own: &str| OURS.classes.is_surface(own.split(':').next().unwrap_or(own)) || is_read(own);
            let items = || values.all().flat_map(Fields::items);
            let is_of_all = values.counts.len() == 1 && values.filled == census.features;
            unread().filter(|_| !is_of_all && !items().all(is_known))
        }
        _ if purpose != Purpose::Sites && CLASS.contains(&heading) => {
            of_class(heading, (values, census.features), unread().is_some(), setting)
        }
        _ if is_cable && CABLE_KEYS.contains(&heading) && schema.is_some_and(|own| own.has_free_tags) => {
            Some(Role::Class)
        }
        // As a plan has it.
        "kind" if is_cable && values.all().all(|own| own == "cable") => None,
        "layer" if values.all().flat_map(Fields::items).all(|own| own.parse::<f64>().is_ok()) => None,
        // A merged layer's `source` or `path` is often all that tells a design from what was surveyed.
        _ if has_heading(&ours.plain, heading) => {
            (is_cable && values.all().any(|own| mentions_unbuilt(heading, own))).then_some(Role::Label)
        }
        _ if has_heading(ours.of(purpose), heading) => None,
        _ if purpose == Purpose::Roads && is_of_ends() => None,
        _ => unread().filter(|_| !values.all().all(is_read) && !setting.hints.columns.names(heading)),
    }
}

/// A class is read if it is one of our words, or has a tariff.
fn of_class(
    heading: &str,
    (values, features): (&Values, usize),
    is_unread: bool,
    setting: Setting,
) -> Option<Role> {
    let (is_cable, is_ours) = (setting.purpose == Purpose::Cables, CLASS[..3].contains(&heading));
    // A road's `class` of `planned` is a route that the planner has drawn.
    let has_statuses = is_cable || CLASS[1..3].contains(&heading);
    let is_known = |own: &str| {
        (setting.is_read)(heading, own)
            // Geofabrik folds a track's grade into its class.
|| OURS.classes.is_road(own.split_once("_grade").map_or(own, |own| own.0))
            || OURS.classes.is_cable(own)
            || ((is_cable || is_ours) && OURS.state(own).is_some())
            || match heading {
                _ if is_cable => false,
                // That heading itself says that it is a road.
                HIGHWAY => !own.split(|letter: char| !letter.is_alphabetic()).any(is_no_road),
                _ => is_no_road(own),
            }
    };
    // Whoever gives lines of one class as roads has said what they are.
    let is_of_all = is_ours && !is_cable && values.counts.len() == 1 && values.filled == features;
    match is_unread && !is_of_all && !values.all().flat_map(Fields::items).all(is_known) {
        true if is_ours && has_statuses => Some(Role::OwnClass),
        true => Some(Role::Unread),
        false => has_statuses.then_some(Role::Class),
    }
}

fn is_no_road(class: &str) -> bool {
    OURS.classes.is_other(class) || RAILS.iter().chain(WATERS).any(|own| own.eq_ignore_ascii_case(class))
}
