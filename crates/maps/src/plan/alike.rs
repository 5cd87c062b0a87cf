//! What two countries' plans have in common just as it is. That is nearly all, so only the rest need be unpacked to be compared.

use super::bill;
use super::drawing::{Drawing, is_drop, is_served};
use super::items::Item;
use super::layers::Plan;
use super::twins;
use crate::earth;
use crate::parallel::in_chunks;
use crate::read::gis::write::{Row, Spool, Table};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// By class, of each plan.
pub type Alike = BTreeMap<String, [Item; 2]>;

/// Of a cable's course from either end, or of a site's id and place.
fn digest(row: &Row) -> u128 {
    let (mut keys, mut hasher) =
        (Vec::from_iter(row.polyline.iter().copied().map(earth::key)), blake3::Hasher::new());
    if keys.first() > keys.last() {
        keys.reverse();
    }
    keys.as_flattened().iter().for_each(|own| _ = hasher.update(&own.to_le_bytes()));
    match keys.len() {
        1 => hasher.update(twins::id(&row.fields).unwrap_or_default().as_bytes()),
        _ => hasher.update(&[is_drop(row).into()]),
    };
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// The digests that each of the two has exactly once, in order.
fn common(layers: [&Spool; 2], counts: fn(&Row) -> bool) -> Vec<u128> {
    let [mut one, other] = layers.map(|layer| {
        let mut all = Vec::with_capacity(layer.count());
        layer.each(&mut |rows| all.par_extend(rows.par_iter().filter(|row| counts(row)).map(digest)));
        all.par_sort_unstable();
        Vec::from_par_iter(
            all.par_chunk_by(|one, next| one == next).filter(|own| own.len() == 1).map(|own| own[0]),
        )
    });
    let mut others = other.into_iter().peekable();
    one.retain(|own| {
        while others.next_if(|other| other < own).is_some() {}
        others.peek() == Some(own)
    });
    one
}

/// Each plan with only the cables and the served sites that the other has not, and the cables that are left out of both.
pub fn set_aside(plans: [&Plan<Spool>; 2]) -> ([Drawing; 2], Alike) {
    let (mut alike, mut rests) = (
        Alike::new(),
        plans.map(|plan| Drawing { head: plan.head.clone(), cables: Vec::new(), sites: Vec::new() }),
    );
    let copy = |row: &Row| Row { polyline: row.polyline.clone(), fields: row.fields.clone() };
    let shared = common(plans.map(|plan| &plan.cables), |row| !row.polyline.is_empty());
    let part = |rows: &[Row]| {
        let (mut sums, mut rest) = (BTreeMap::<String, Item>::new(), Vec::new());
        for row in rows.iter().filter(|row| !row.polyline.is_empty()) {
            match shared.binary_search(&digest(row)) {
                Ok(_) => sums.entry(bill::class(&row.fields)).or_default().add(&Item::measured(row)),
                Err(_) => rest.push(copy(row)),
            }
        }
        (sums, rest)
    };
    for (side, plan) in plans.into_iter().enumerate() {
        plan.cables.each(&mut |rows| {
            for (sums, rest) in in_chunks(rows, part) {
                sums.into_iter().for_each(|(class, own)| alike.entry(class).or_default()[side].add(&own));
                rests[side].cables.extend(rest);
            }
        });
    }
    let shared = common(plans.map(|plan| &plan.sites), is_served);
    let is_own = |row: &&Row| is_served(row) && shared.binary_search(&digest(row)).is_err();
    for (rest, plan) in rests.iter_mut().zip(plans) {
        plan.sites.each(&mut |rows| rest.sites.par_extend(rows.par_iter().filter(is_own).map(copy)));
    }
    (rests, alike)
}
