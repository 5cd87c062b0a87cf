//! What a straight drop or link may run into, and what it then costs.

use super::avoid::Areas;
use super::barriers::{Barriers, Crossed};
use super::tariffs::Tariffs;
use crate::earth::{Plane, Position};
use crate::hashing::HashMap;
use crate::join::Crowded;
use crate::read::table::yes_or_no;
use geo::{Distance, Euclidean};
use std::sync::{OnceLock, PoisonError, RwLock};

/// A drop that passes an obstacle keeps this far from its shadow, since positions are rounded.
const CLEAR_METRES: f64 = 0.05;

pub struct Ground {
    pub areas: Areas,
    pub barriers: Barriers,
    pub tariffs: Tariffs,
    known: KnownRates,
}

/// A map has a few kinds of barrier, and millions of drops to price.
#[derive(Default)]
struct KnownRates {
    plain: OnceLock<Option<Rate<'static>>>,
    /// By whether it is a road, and by its kind.
    across: [RwLock<HashMap<String, Option<Rate<'static>>>>; 2],
}

/// For a metre.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub struct Rate<'a> {
    /// The dearest of the barriers on its way.
    pub crosses: Option<&'a str>,
    pub price: f64,
    /// Whether it crosses a forbidden main road that no tariff gives leave to cross.
    pub is_last_resort: bool,
}

impl Ground {
    pub fn new(areas: Areas, barriers: Barriers, tariffs: Tariffs) -> Self {
        Self { areas, barriers, tariffs, known: KnownRates::default() }
    }

    /// `None` if nothing may be laid there.
    pub fn rate(&self, leg: [Position; 2]) -> Result<Option<Rate<'_>>, Crowded> {
        let kinds = if leg[0] == leg[1] { Vec::new() } else { self.barriers.across(leg)? };
        let dearest = match kinds[..] {
            [] => self.across(None),
            _ => kinds.into_iter().map(|kind| self.across(Some(kind))).collect::<Option<Vec<_>>>().and_then(
                |all| {
                    let is_last_resort = all.iter().any(|rate| rate.is_last_resort);
                    let dearest = all.into_iter().max_by(|one, other| one.price.total_cmp(&other.price))?;
                    Some(Rate { is_last_resort, ..dearest })
                },
            ),
        };
        Ok(if dearest.is_none() || self.areas.blocks(leg)? { None } else { dearest })
    }

    fn across<'a>(&self, crossed: Option<Crossed<'a>>) -> Option<Rate<'a>> {
        let Some(Crossed { kind, is_road }) = crossed else {
            return *self.known.plain.get_or_init(|| self.look_up(None));
        };
        let known = &self.known.across[usize::from(is_road)];
        let rate = known.read().unwrap_or_else(PoisonError::into_inner).get(kind).copied();
        let rate = rate.unwrap_or_else(|| {
            let rate = self.look_up(crossed);
            known.write().unwrap_or_else(PoisonError::into_inner).insert(kind.into(), rate);
            rate
        });
        Some(Rate { crosses: Some(kind), ..rate? })
    }

    /// Without what it crosses.
    fn look_up(&self, crossed: Option<Crossed>) -> Option<Rate<'static>> {
        let crosses = crossed.map(|crossed| crossed.kind);
        let row = || crosses.and_then(|kind| self.tariffs.word_for_crossing(kind));
        let is_last_resort = crossed.is_some_and(Crossed::is_main_road) && row().is_none();
        // A price for rivers and railways is not meant for a pavement.
        let is_plain =
            crossed.is_some_and(Crossed::is_path) && row().is_some_and(|word| yes_or_no(word).is_some());
        let price = self.tariffs.of_drops(crosses.filter(|_| !is_plain)).amount()?;
        Some(Rate {
            crosses: None,
            price: if is_last_resort { price.max(self.tariffs.dearest()) } else { price },
            is_last_resort,
        })
    }

    /// For a link, which is never a last resort.
    pub fn allows(&self, leg: [Position; 2]) -> Result<bool, Crowded> {
        Ok(self.rate(leg)?.is_some_and(|rate| !rate.is_last_resort))
    }

    /// At least the sides that no drop may cross, in the box with these corners.
    pub fn obstacles(
        &self,
        corners: [Position; 2],
        is_last_resort: bool,
    ) -> Result<Vec<[Position; 2]>, Crowded> {
        let mut sides = self.areas.sides(corners)?;
        let bars = |kind| self.across(Some(kind)).is_none_or(|rate| rate.is_last_resort && !is_last_resort);
        sides.extend(self.barriers.near(corners)?.filter(|&(_, kind)| bars(kind)).map(|(side, _)| side));
        Ok(sides)
    }
}

/// The shares of a segment round `foot` that these sides hide from a place, if they hide that.
/// Rounding may put a corner just behind a wall that it lies on, so a side within `clearance` metres hides nothing.
pub fn shadow_over(
    from: Position,
    segment: [Position; 2],
    foot: f64,
    sides: &[[Position; 2]],
    clearance: f64,
) -> Option<[f64; 2]> {
    sides.first()?;
    let plane = Plane::at(from);
    let ends = segment.map(|end| plane.flat(end));
    let margin = CLEAR_METRES / (ends[1].x - ends[0].x).hypot(ends[1].y - ends[0].y);
    let shadows =
        sides.iter().map(|side| side.map(|end| plane.flat(end))).filter_map(|side @ [start, end]| {
            let is_beyond =
                |one: f64, other: f64| one.min(other).max(-one.max(other)) > 2.0 * clearance + CLEAR_METRES;
            shadow(ends, side).filter(|_| {
                is_beyond(start.x, end.x)
                    || is_beyond(start.y, end.y)
                    || Euclidean.distance(geo::Coord::zero(), &geo::Line::new(start, end)) >= clearance
            })
        });
    let mut shadows: Vec<_> = shadows.map(|[from, to]| [from - margin, to + margin]).collect();
    shadows.sort_by(|one, other| one[0].total_cmp(&other[0]));
    shadows.dedup_by(|next, last| (next[0] <= last[1]).then(|| last[1] = last[1].max(next[1])).is_some());
    shadows.into_iter().find(|[from, to]| (from..=to).contains(&&foot))
}

/// The shares of a segment that a side hides from the origin.
#[inline]
fn shadow([start, end]: [geo::Coord; 2], side: [geo::Coord; 2]) -> Option<[f64; 2]> {
    let wedge = |one: geo::Coord, other: geo::Coord| one.x * other.y - one.y * other.x;
    // Most sides lie wholly to one side of the triangle, and their signs show that.
    let is_aside =
        |weight: &dyn Fn(geo::Coord) -> f64| side.iter().all(|&at| weight(at) * wedge(start, end) < 0.0);
    if is_aside(&|at| wedge(at, end)) || is_aside(&|at| wedge(start, at)) {
        return None;
    }
    // Each end of the side as a sum of the segment's ends. In the triangle, both weights and the rest are positive.
    let [near, far] = side.map(|at| {
        let weights = [wedge(at, end), wedge(start, at)].map(|weight| weight / wedge(start, end));
        [weights[0], weights[1], 1.0 - weights[0] - weights[1]]
    });
    let mut inside = [0.0, 1.0];
    for (near, far) in near.into_iter().zip(far) {
        match (near >= 0.0, far >= 0.0) {
            (true, true) => {}
            (false, true) => inside[0] = f64::max(inside[0], near / (near - far)),
            (true, false) => inside[1] = f64::min(inside[1], near / (near - far)),
            (false, false) => return None,
        }
    }
    let [one, other] = inside.map(|along| {
        let [of_start, of_end] = [0, 1].map(|axis| near[axis] + along * (far[axis] - near[axis]));
        of_end / (of_start + of_end)
    });
    (inside[0] <= inside[1] && (one + other).is_finite()).then(|| [one.min(other), one.max(other)])
}
