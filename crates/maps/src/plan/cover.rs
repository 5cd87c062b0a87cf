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

impl Cover {
    pub fn new<'a>(polylines: impl Iterator<Item = &'a [Position]>) -> Self {
        let segments = polylines.flat_map(|polyline| polyline.windows(2).map(|leg| [leg[0], leg[1]]));
        Self { segments: Index::new(segments.map(|leg| (leg, leg))).for_wide_searches() }
    }

    /// Cuts a polyline where it joins or leaves the lines. It may be so many metres beside them.
    pub fn split(&self, polyline: &[Position], metres: f64) -> Result<Vec<Part>, Crowded> {
        let mut parts: Vec<Part> = Vec::new();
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
            for [from, to] in self.spans(leg, metres)? {
                extend(from, false);
                extend(to, true);
            }
            extend(1.0, false);
        }
        Ok(parts)
    }

    /// As shares of the leg, in order and apart.
    fn spans(&self, leg: [Position; 2], metres: f64) -> Result<Vec<[f64; 2]>, Crowded> {
        let scale = earth::metres_per_degree(leg[0]);
        let flat = |at: Position| {
            Coord::from([0, 1].map(|axis| (earth::beside(leg[0], at)[axis] - leg[0][axis]) * scale[axis]))
        };
        let length = flat(leg[1]).magnitude();
        let ahead = flat(leg[1]) / length;
        let span = |other: [Position; 2]| {
            // How far along the leg each end is, and how far beside it.
            let mut ends = other.map(flat).map(|end| (end.dot_product(ahead), end.wedge_product(ahead)));
            ends.sort_by(|one, other| one.0.total_cmp(&other.0));
            let [(start, off), (end, end_off)] = ends;
            let (along, aside) = (end - start, end_off - off);
            let is_parallel =
                along >= LEAST_COSINE * along.hypot(aside) - SLACK_METRES || length < 4.0 * SLACK_METRES;
            let slope = aside / along.max(1e-9);
            let beside = |at: f64| (off + slope * (at - start)).abs();
            // The stretch of the leg that has the other line near enough beside it.
            let [near, far] = [-metres, metres].map(|limit| start + (limit - off) / slope);
            let (first, last) = match slope == 0.0 {
                true => (start.max(0.0), if off.abs() <= metres { end.min(length) } else { f64::MIN }),
                false => (near.min(far).max(start).max(0.0), near.max(far).min(end).min(length)),
            };
            // On the outside of a bend, a line that runs beside another is the longer.
            let margin = |at: f64, own: f64| if at == own { beside(at) + SLACK_METRES } else { 0.0 };
            let span = [first - margin(first, start), last + margin(last, end)];
            (is_parallel && first <= last && start < length && end > 0.0)
                .then(|| span.map(|at| (at / length).clamp(0.0, 1.0)))
        };
        let mut spans: Vec<_> = self.segments.along(leg, metres)?.into_iter().filter_map(span).collect();
        spans.sort_by(|one, other| one[0].total_cmp(&other[0]));
        spans.dedup_by(|next, last| (next[0] <= last[1]).then(|| last[1] = last[1].max(next[1])).is_some());
        Ok(spans)
    }
}
