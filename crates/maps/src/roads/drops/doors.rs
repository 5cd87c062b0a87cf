//! A drop that leaves a building wherever a way out is in sight. It is for one that has no drop from its nearest point.

use super::Drops;
use crate::earth::{self, Position};
use crate::join::{Crowded, TOUCH_METRES};
use crate::price::avoid::FIRST_LOOK_METRES;
use crate::price::ground::shadow_over;
use crate::read::place::Place;
use crate::roads::streets::Foot;

/// Doors are tried so far apart, which finds every straight way that is as wide.
const APART_METRES: f64 = 0.5;
/// On a huge building they are further apart.
const MOST_DOORS: f64 = 1000.0;

impl Drops<'_> {
    /// `None` if that would find nothing more. A variant of an older instance gets the drops that it had.
    pub(super) fn by_any_wall(self, at: &Place) -> Option<Self> {
        (!self.from_any_wall && !at.is_point() && self.streets.spares_buildings)
            .then_some(Self { from_any_wall: true, ..self })
    }

    /// The corners, and any doors between them.
    pub(super) fn starts(self, at: &Place) -> impl Iterator<Item = Position> {
        let length = |[from, to]: [Position; 2]| earth::metres(from, to);
        let walls = move || at.sides().take_while(move |_| self.from_any_wall);
        let apart = APART_METRES.max(walls().map(length).sum::<f64>() / MOST_DOORS);
        at.corners().chain(walls().flat_map(move |wall| {
            let count = (length(wall) / apart).ceil();
            (1..count as usize).map(move |door| earth::between(wall, door as f64 / count))
        }))
    }

    /// The shortest way from any door to this `span` of a foot's segment.
    pub(super) fn by_a_door(self, at: &Place, foot: Foot, span: [f64; 2]) -> Result<Option<Foot>, Crowded> {
        let ends = self.streets.ends(foot.segment);
        let (reached, [low, high]) = (span.map(|share| earth::between(ends, share)), at.bounds());
        let mut doors = Vec::from_iter(self.starts(at).map(|door| {
            let nearest = earth::Plane::at(door).foot(ends).0.clamp(span[0], span[1]);
            (earth::to_centimetres(door), nearest, None)
        }));
        // What stands close by mostly hides all, so it looks ever further.
        let mut depth = FIRST_LOOK_METRES / foot.metres.max(TOUCH_METRES);
        loop {
            let [first, last] = reached.map(|end| earth::between([at.at, end], depth.min(1.0)));
            let [west, east] = earth::bounds([low, high, first]);
            let corners = earth::bounds([west, east, last]);
            let mut sides = self.ground.obstacles(corners, self.is_last_resort)?;
            if let Some(neighbours) = self.neighbours {
                sides.extend(neighbours.walls(at, corners)?);
            }
            doors.retain_mut(|(door, nearest, shadow)| {
                *shadow = shadow_over(*door, ends, *nearest, &sides, TOUCH_METRES);
                !shadow.is_some_and(|[low, high]| low < span[0] && span[1] < high)
            });
            if depth >= 1.0 || doors.is_empty() {
                break;
            }
            depth *= 2.0;
        }
        let ways = doors.into_iter().flat_map(|(door, nearest, shadow)| {
            let shares = shadow.unwrap_or([nearest; 2]).into_iter();
            shares.filter(|share| (span[0]..=span[1]).contains(share)).map(move |share| {
                let metres = earth::metres(door, self.streets.spot(foot.segment, share).at);
                Foot { door: Some(door), ..self.streets.foot(foot.segment, (share, metres)) }
            })
        });
        let mut ways = Vec::from_iter(ways);
        ways.sort_by(|one, other| one.metres.total_cmp(&other.metres));
        ways.dedup_by_key(|way| (way.door, way.share));
        for way in ways {
            if self.allows(at, way)? {
                return Ok(Some(way));
            }
        }
        Ok(None)
    }
}
