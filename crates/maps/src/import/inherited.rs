//! Up to 0.4 a plan did not say which of its columns were its roads'. Those are found by what the roads under its cables say.
//!
//! So is whether a road's column that the user names has been written over.

use crate::earth::{self, Plane};
use crate::hashing::{HashMap, HashSet};
use crate::join::{Crowded, Index, TOUCH_METRES};
use crate::parallel::in_order;
use crate::price::row::{DROP, LINK};
use crate::read::gis::{Feature, Fields, Geometry, OF_ROAD, ROAD_PREFIX, is_of_plan};
use crate::read::sheet::renames::STATUS;
use crate::read::table::{Hints, yes_or_no};
use crate::read::tags::progress::{self, is_heading_of, is_named};
use crate::read::word::is_blank;
use crate::roads::ways::Ways;
use std::cell::LazyCell;
use std::collections::BTreeSet;

/// Makes each of a file's cables list its road's columns. Returns those that may be a planner's, or an earlier survey's.
pub fn settle(
    cables: &mut [(Geometry, Feature)],
    roads: &Ways,
    hints: &Hints,
) -> Result<HashSet<String>, Crowded> {
    let (mut open, mut on_roads, mut on_drops) = (BTreeSet::new(), Vec::new(), HashSet::default());
    // The columns that are in doubt, and whether the cable is on a road, unless it is a drop.
    let doubts = |(_, cable): &(Geometry, Feature)| {
        let fields = cable.attributes.fields();
        (is_of_plan(&fields) && !progress::was_there(&fields)).then(|| fields.cell("metres"))??;
        let (names, listed) = (progress::others(&fields, hints).map(|own| own.0), progress::listed(&fields));
        Some(match (listed, fields.cell("class").as_deref()) {
            (None, Some(DROP)) => (names.collect(), None),
            (None, Some(LINK)) => (names.collect(), Some(false)),
            (None, _) => (names.collect(), Some(true)),
            (Some(listed), _) => {
                let is_open = |name: &String| {
                    is_named(name, hints) && listed.iter().any(|own| is_heading_of(name, own))
                };
                (Vec::from_iter(names.filter(is_open)), Some(true))
            }
        })
    };
    for (number, own) in in_order(cables, doubts).enumerate() {
        match own {
            Some((names, Some(is_on_road))) => {
                open.extend(names);
                on_roads.push((number, is_on_road));
            }
            Some((names, None)) => on_drops.extend(names),
            None => {}
        }
    }
    if open.is_empty() {
        return Ok(HashSet::default());
    }
    let under = ways_under(on_roads.iter().map(|own| &cables[own.0].0), roads)?;
    let mut others = Vec::from_iter(open.iter().filter(|&name| on_drops.contains(name)).cloned());
    open.retain(|name| !on_drops.contains(name));
    let headings = LazyCell::new(|| {
        let mut all = BTreeSet::new();
        for fields in roads.ways.iter().map(|way| way.attributes.fields()) {
            all.extend(fields.iter().map(|own| own.0.to_owned()));
        }
        all
    });
    let mut known = HashMap::<String, bool>::default();
    let mut is_known = |name: &String| {
        *known.entry(name.clone()).or_insert_with(|| headings.iter().any(|own| is_of(name, own)))
    };
    for (&(number, is_on_road), ways) in on_roads.iter().zip(under) {
        let fields = cables[number].1.attributes.fields();
        let ways = Vec::from_iter(ways.into_iter().map(|way| roads.ways[way].attributes.fields()));
        let differing = open.extract_if(.., |name| match fields.text(&[name]) {
            None if !is_on_road || ways.is_empty() => false,
            // The roads have been drawn anew.
            Some(_) if ways.is_empty() => !is_known(name),
            own => !ways.iter().any(|road| agrees(own.as_deref().unwrap_or_default(), road, name)),
        });
        others.extend(differing);
    }
    let mut doubtful = HashSet::from_iter(others.iter().cloned());
    doubtful.retain(|name| !on_drops.contains(name) && !is_named(name, hints));
    // A new survey may give a road another surface.
    open.extend(doubtful.extract_if(|name| progress::is_plain(name) && is_known(name)));
    if hints.columns.choice(STATUS, |_| false) == Some(None) {
        open.extend(doubtful.drain());
    }
    for (number, _) in on_roads {
        let fields = cables[number].1.attributes.fields();
        let mut names = progress::listed(&fields).unwrap_or_else(|| Vec::from_iter(open.iter().cloned()));
        names.retain(|own| !others.iter().any(|name| !open.contains(name) && is_heading_of(name, own)));
        cables[number].1.attributes =
            fields.with(OF_ROAD, progress::list(names.iter().map(|own| &**own))).into();
    }
    Ok(doubtful)
}

/// For each cable, those at the middle of its longest segment.
fn ways_under<'a>(
    cables: impl Iterator<Item = &'a Geometry>,
    roads: &Ways,
) -> Result<Vec<Vec<usize>>, Crowded> {
    let middle = |cable: &Geometry| {
        let legs = cable.parts.iter().flat_map(|part| part.windows(2).map(|leg| [leg[0], leg[1]]));
        let longest = legs.max_by(|one, other| earth::length(one).total_cmp(&earth::length(other)));
        longest.map_or(cable.parts[0][0], |leg| earth::between(leg, 0.5))
    };
    let middles = Vec::from_iter(cables.map(middle));
    let index = Index::new(middles.iter().map(|&at| [at; 2]).zip(0usize..)).for_wide_searches();
    let mut under = vec![Vec::new(); middles.len()];
    for (line, &way) in roads.lines.iter().zip(&roads.way_of_line) {
        for leg in line.positions.windows(2).map(|leg| [leg[0], leg[1]]) {
            for cable in index.along(leg, TOUCH_METRES)? {
                under[cable].extend((Plane::at(middles[cable]).foot(leg).1 <= TOUCH_METRES).then_some(way));
            }
        }
    }
    Ok(under)
}

/// Whether a plan would have a road's attribute under this heading.
fn is_of(heading: &str, name: &str) -> bool {
    is_heading_of(heading, name) || is_heading_of(heading, &format!("{ROAD_PREFIX}{name}"))
}

/// A cable lists the values of all its roads, and each format has its own way to write a yes.
fn agrees(own: &str, road: &Fields, heading: &str) -> bool {
    let is_listed = |item: &str| {
        own.split(';').map(str::trim).any(|own| {
            own == item
                || (is_blank(own) && is_blank(item))
                || yes_or_no(own).is_some_and(|flag| yes_or_no(item) == Some(flag))
        })
    };
    let mut all = road.iter().filter(|own| is_of(heading, own.0)).map(|own| Fields::plain(own.1)).peekable();
    (all.peek().is_none() && is_listed("")) || all.any(|text| text.split(';').map(str::trim).all(is_listed))
}
