//! A drop that slants past what lies in the way of the straight one.

use super::Drops;
use crate::earth::{self, Plane, Position};
use crate::join::{Crowded, TOUCH_METRES};
use crate::price::avoid::FIRST_LOOK_METRES;
use crate::price::ground::shadow_over;
use crate::read::place::Place;
use crate::roads::streets::Foot;
use std::f64::consts::FRAC_1_SQRT_2;

impl Drops<'_> {
    /// The nearest spot of a segment that is allowed, if its foot is not.
    pub(super) fn aslant(self, at: &Place, foot: Foot, most: f64) -> Result<Option<Foot>, Crowded> {
        let (streets, ends) = (self.streets, self.streets.ends(foot.segment));
        let span = (most + 2.0 * at.radius) / streets.legs.all[foot.segment].metres;
        let span = [-span, span].map(|span| (foot.share + span).clamp(0.0, 1.0));
        let (mut starts, mut shares) = (vec![at.drop_to(foot.spot.at)[0]], Vec::new());
        if self.neighbours.is_some() {
            // A slanting drop leaves from a corner, which may have a gap between two houses in sight.
            let corners = span.map(|share| at.drop_to(earth::between(ends, share))[0]);
            starts = vec![corners[0], starts[0], corners[1]];
            starts.dedup();
        }
        for from in starts {
            let edges = self.in_sight(at, from, foot, span)?;
            shares.extend(edges.into_iter().take(if self.neighbours.is_some() { 2 } else { 1 }));
        }
        let in_sight =
            shares.into_iter().map(|share| (share, at.metres(streets.spot(foot.segment, share).at)));
        // Another corner of a building may have a clear way.
        let mut others = Vec::from_iter(in_sight.chain(at.approaches(ends, most)));
        others.sort_by(|one, other| one.1.total_cmp(&other.1));
        others.dedup();
        for other in others.into_iter().map(|other| streets.foot(foot.segment, other)) {
            if self.allows(at, other)? {
                return Ok(Some(other));
            }
        }
        if self.from_any_wall { self.by_a_door(at, foot, span) } else { Ok(None) }
    }

    /// Whether obstacles within so many metres hide all that lies beyond, from wherever a drop may start.
    pub(super) fn is_enclosed(self, at: &Place, metres: f64) -> Result<bool, Crowded> {
        for from in self.starts(at).chain(at.sides().map(|wall| earth::between(wall, 0.5))) {
            let plane = Plane::at(from);
            let round = [[-1.0, -1.0], [1.0, -1.0], [1.0, 1.0], [-1.0, 1.0]]
                .map(|corner| plane.position(geo::Coord::from(corner) * metres * FRAC_1_SQRT_2));
            let sides = self.ground.obstacles([round[0], round[2]], self.is_last_resort)?;
            let is_hidden = |side: usize| {
                let shadow =
                    shadow_over(from, [round[side], round[(side + 1) % 4]], 0.5, &sides, TOUCH_METRES);
                shadow.is_some_and(|[low, high]| low < 0.0 && 1.0 < high)
            };
            if !(0..4).all(is_hidden) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The shares of a segment on either side of a hidden foot that first come in sight from a spot, the nearer first.
    /// What stands close by mostly hides all of the `span`, so it looks ever further.
    fn in_sight(self, at: &Place, from: Position, foot: Foot, span: [f64; 2]) -> Result<Vec<f64>, Crowded> {
        let ends = self.streets.ends(foot.segment);
        let [first, last] = span.map(|share| earth::between(ends, share));
        let clearance = if self.streets.spares_buildings { TOUCH_METRES } else { 0.0 };
        let mut depth = 2.0 * FIRST_LOOK_METRES / foot.metres;
        loop {
            let [first, last] = [first, last].map(|end| earth::between([from, end], depth.min(1.0)));
            let corners = earth::bounds([from, first, last]);
            let mut sides = self.ground.obstacles(corners, self.is_last_resort)?;
            if let Some(neighbours) = self.neighbours {
                sides.extend(neighbours.walls(at, corners)?);
            }
            match shadow_over(from, ends, foot.share, &sides, clearance) {
                Some([low, high]) if low < span[0] && span[1] < high => return Ok(Vec::new()),
                _ if depth < 1.0 => depth *= 2.0,
                shadow => {
                    let is_on = |share: &f64| (span[0]..=span[1]).contains(share);
                    let mut edges = Vec::from_iter(shadow.into_iter().flatten().filter(is_on));
                    edges.sort_by(|one, other| {
                        (one - foot.share).abs().total_cmp(&(other - foot.share).abs())
                    });
                    return Ok(edges);
                }
            }
        }
    }
}
