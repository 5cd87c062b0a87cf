//! New cable on ways that are closed to the public. Each owner must agree, and one refusal cuts off all that lies beyond.

use super::items::Item;
use crate::earth::Position;
use crate::hashing::HashMap;
use crate::read::gis::Fields;
use crate::read::gis::write::{Keyed, Row};
use crate::read::report::Finding;
use rayon::prelude::*;
use std::cmp::Reverse;

/// Marks such a cable.
pub const PRIVATE: &str = "private_way";

/// By OpenStreetMap's tag.
pub fn is_private(road: &Fields) -> bool {
    let is_closed =
        |own: &&str| ["private", "no", "customers"].iter().any(|word| own.eq_ignore_ascii_case(word));
    road.cell("access").is_some_and(|access| Fields::items(&access).iter().any(is_closed))
}

pub struct Cable {
    /// The ids of its ends.
    ends: [Option<String>; 2],
    premises: u64,
    metres: f64,
    name: Option<String>,
    at: Option<Position>,
}

/// Each with its key.
pub fn among(cables: Keyed) -> Vec<(u32, Cable)> {
    let cable = |Row { polyline, fields }: &Row| Cable {
        ends: ["from", "to"].map(|end| fields.text(&[end])),
        premises: fields.cell("premises_beyond").and_then(|own| own.parse().ok()).unwrap_or(0),
        metres: Item::of(fields).metres,
        name: fields.text(&["name"]),
        at: polyline.first().copied(),
    };
    let private = cables.par_iter().filter(|(_, own)| own.fields.flag(PRIVATE) == Some(true));
    private.map(|(key, own)| (key, cable(own))).collect()
}

/// One for each piece that hangs together, with the most premises first, and a note of them all.
pub fn findings(all: &[Cable]) -> (Vec<Finding>, Option<String>) {
    let ending = HashMap::from_iter(all.iter().map(|own| &own.ends[1]).zip(0..));
    let mut pieces = disjoint::DisjointSet::with_len(all.len());
    for (number, cable) in all.iter().enumerate() {
        ending.get(&cable.ends[0]).iter().for_each(|&&above| _ = pieces.join(above, number));
    }
    let piece = |cables: Vec<usize>| {
        let cables = cables.iter().map(|&own| &all[own]);
        Some((
            cables.clone().min_by_key(|own| Reverse(own.premises))?,
            cables.map(|own| own.metres).sum::<f64>(),
        ))
    };
    let mut pieces = Vec::from_iter(pieces.sets().into_iter().filter_map(piece));
    pieces.sort_by_key(|own| Reverse(own.0.premises));
    let note = pieces.first().map(|(Cable { premises, .. }, _)| {
        let (count, metres) = (pieces.len(), pieces.iter().map(|own| own.1).sum::<f64>());
        format!("Private ways that this plan digs: {count}, with {metres:.0} m. Premises beyond the busiest: {premises}.")
    });
    let finding = |(Cable { premises, name, at, .. }, metres): (&Cable, f64)| Finding {
        kind: PRIVATE.into(),
        feature: name.clone().unwrap_or_else(|| "a private way".into()),
        detail: format!("{metres:.0} m are dug on it. Premises beyond: {premises}"),
        at: *at,
    };
    (pieces.into_iter().map(finding).collect(), note)
}
