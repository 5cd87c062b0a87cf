//! Which parts of a line run along other lines. Two plans are matched so, since their roads may have been drawn anew.

use crate::earth::{self, Position};
use crate::join::{Crowded, Index};
use geo::{Coord, Vector2DOps};

/// What crosses at a steeper angle than 30 degrees does not run along.
const LEAST_COSINE: f64 = 0.866;
/// Positions are kept to a centimetre, so a shorter segment has no direction to speak of.
const SLACK_METRES: f64 = 0.05;

pub struct Cover {
    segments: Index<[Position; 2]>,
}

/// A part of a polyline.
pub struct Part {
    pub polyline: Vec<Position>,
    pub is_covered: bool,
}

pub fn without(mut spans: Vec<[f64; 2]>, others: &[[f64; 2]]) -> Vec<[f64; 2]> {
    for other in others {
        let rest = |[from, to]: [f64; 2]| [[from, to.min(other[0])], [from.max(other[1]), to]];
        spans = spans.into_iter().flat_map(rest).filter(|[from, to]| from + 1e-9 < *to).collect();
    }
    spans
}

impl Cover {
    pub fn new<'a>(polylines: impl Iterator<Item = &'a [Position]>) -> Self {
        let segments = polylines.flat_map(|polyline| polyline.windows(2).map(|leg| [leg[0], leg[1]]));
        Self { segments: Index::new(segments.map(|leg| (leg, leg))).for_wide_searches() }
    }

    /// Cuts a polyline where it joins or leaves the lines. It may be so many metres beside them.
    pub fn split(&self, polyline: &[Position], metres: f64) -> Result<Vec<Part>, Crowded> {
        self.split_but_for(polyline, metres, &[])
    }

    /// The same, but these `stretches`, in metres along it, are not covered.
    pub fn split_but_for(
        &self,
        polyline: &[Position],
        metres: f64,
        stretches: &[[f64; 2]],
    ) -> Result<Vec<Part>, Crowded> {
        let (mut parts, mut passed) = (Vec::<Part>::new(), 0.0);
        for leg in polyline.windows(2).map(|leg| [leg[0], leg[1]]).filter(|leg| leg[0] != leg[1]) {
            let mut reached = 0.0;
            let mut extend = |until: f64, is_covered: bool| {
                if until > reached {
                    if parts.last().is_none_or(|last| last.is_covered != is_covered) {
                        let from = parts.last().and_then(|last| last.polyline.last().copied());
                        parts.push(Part { polyline: vec![from.unwrap_or(leg[0])], is_covered });
                    }
                    let at =
                        if until < 1.0 { earth::to_centimetres(earth::between(leg, until)) } else { leg[1] };
                    parts.iter_mut().rev().take(1).for_each(|last| last.polyline.push(at));
                    reached = until;
                }
            };
            let length = if stretches.is_empty() { 0.0 } else { earth::length(&leg) };
            let bare = Vec::from_iter(stretches.iter().map(|own| own.map(|at| (at - passed) / length)));
            passed += length;
            for [from, to] in without(self.spans(leg, metres)?, &bare) {
                extend(from, false);
                extend(to, true);
            }
            extend(1.0, false);
        }
        Ok(parts)
    }

    /// As shares of the leg, in order and apart.
    fn spans(&self, leg: [Position; 2], metres: f64) -> Result<Vec<[f64; 2]>, Crowded> {
        let span = |other| Some(Beside::of(leg, other, metres)?.with_margins);
        let mut spans: Vec<_> = self.segments.along(leg, metres)?.into_iter().filter_map(span).collect();
        spans.sort_by(|one, other| one[0].total_cmp(&other[0]));
        spans.dedup_by(|next, last| (next[0] <= last[1]).then(|| last[1] = last[1].max(next[1])).is_some());
        Ok(spans)
    }
}

/// The stretch of a leg that has another near enough beside it.
pub struct Beside {
    /// Where it begins and ends, on the leg and on the other.
    pub shares: [f64; 2],
    pub its_shares: [f64; 2],
    /// In metres, at its middle.
    pub apart: f64,
    /// On the outside of a bend, a line that runs beside another is the longer.
    with_margins: [f64; 2],
}

impl Beside {
    pub fn of(leg: [Position; 2], other: [Position; 2], metres: f64) -> Option<Self> {
        let scale = earth::metres_per_degree(leg[0]);
        let flat = |at: Position| {
            Coord::from([0, 1].map(|axis| (earth::beside(leg[0], at)[axis] - leg[0][axis]) * scale[axis]))
        };
        let length = flat(leg[1]).magnitude();
        let ahead = flat(leg[1]) / length;
        // How far along the leg each end is, and how far beside it.
        let mut ends = other.map(flat).map(|end| (end.dot_product(ahead), end.wedge_product(ahead)));
        let [its_first, its_last] = ends.map(|end| end.0);
        ends.sort_by(|one, other| one.0.total_cmp(&other.0));
        let [(start, off), (end, end_off)] = ends;
        let (along, aside) = (end - start, end_off - off);
        let is_parallel =
            along >= LEAST_COSINE * along.hypot(aside) - SLACK_METRES || length < 4.0 * SLACK_METRES;
        let slope = aside / along.max(1e-9);
        let beside = |at: f64| (off + slope * (at - start)).abs();
        let [near, far] = [-metres, metres].map(|limit| start + (limit - off) / slope);
        let (first, last) = match slope == 0.0 {
            true => (start.max(0.0), if off.abs() <= metres { end.min(length) } else { f64::MIN }),
            false => (near.min(far).max(start).max(0.0), near.max(far).min(end).min(length)),
        };
        let margin = |at: f64, own: f64| if at == own { beside(at) + SLACK_METRES } else { 0.0 };
        let share = |at: f64| (at / length).clamp(0.0, 1.0);
        (is_parallel && first <= last && start < length && end > 0.0).then(|| Self {
            shares: [first, last].map(share),
            its_shares: [first, last].map(|at| (at - its_first) / (its_last - its_first)),
            apart: beside(first.midpoint(last)),
            with_margins: [first - margin(first, start), last + margin(last, end)].map(share),
        })
    }
}
