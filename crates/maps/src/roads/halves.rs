//! A plan may stop part of the way along a drop that cable passes through, where that comes within reach of a site.
//! What has been built of such a drop is joined up along the same line.

use super::pieces::Spot;
use super::points::Point;
use super::rules::Rules;
use super::streets::{Foot, Streets, Tap};
use crate::earth::{self, Plane, Position};
use crate::join::{Crowded, Index, TOUCH_METRES};
use crate::price::role::Role;
use crate::price::row::LINK;
use crate::read::place::Place;

#[derive(Default)]
pub struct Gaps {
    /// From each point to the first built part of one of its drops.
    pub feet: Vec<(usize, Foot)>,
    /// From each part to the next, and from the last to the drop's foot.
    pub links: Vec<[Spot; 2]>,
}

/// `feet` are those of each point's drops.
pub fn gaps<'a>(
    points: &[Point],
    feet: impl Iterator<Item = &'a [Tap]>,
    streets: &Streets,
    rules: Rules,
) -> Result<Gaps, Crowded> {
    let mut gaps = Gaps::default();
    if !streets.has(Role::ExistingDrop) || !streets.is_of_this_release {
        return Ok(gaps);
    }
    let places = points.iter().filter_map(|point| point.place.as_ref());
    let places = Index::new(places.map(|place| (place.bounds(), place))).for_wide_searches();
    for (number, (point, feet)) in points.iter().zip(feet).enumerate() {
        let is_passed = point.is_source() || (rules.transit && !point.is_building);
        let Some(place) = point.wanted().filter(|_| is_passed) else { continue };
        for foot in feet.iter().filter(|foot| streets.way_of(foot.spot.piece).role != Role::ExistingDrop) {
            let mut last: Option<Foot> = None;
            for [near, far] in built_parts(foot.drop_from(place), streets, &places)? {
                match last {
                    None if near.metres > TOUCH_METRES => gaps.feet.push((number, near)),
                    Some(last) if near.metres > last.metres + TOUCH_METRES => {
                        gaps.links.push([last.spot, near.spot])
                    }
                    _ => {}
                }
                last = last.filter(|last| last.metres > far.metres).or(Some(far));
            }
            let last = last.filter(|last| !earth::is_within(last.spot.at, foot.spot.at, TOUCH_METRES));
            gaps.links.extend(last.map(|last| [last.spot, foot.spot]));
        }
    }
    Ok(gaps)
}

/// The two ends of each, in order from the site. Another site's drop on the same line is no part.
fn built_parts(
    leg: [Position; 2],
    streets: &Streets,
    places: &Index<&Place>,
) -> Result<Vec<[Foot; 2]>, Crowded> {
    let (mut parts, length) = (Vec::new(), earth::length(&leg));
    for segment in streets.segments(earth::between(leg, 0.5), length / 2.0 + TOUCH_METRES)? {
        let way = &streets.ways[streets.piece_of(segment).way];
        // The rest of a drop is planned as a link, and may be built in part too.
        if way.role != Role::ExistingDrop && (way.role != Role::Existing || way.class != LINK) {
            continue;
        }
        let ends = streets.ends(segment).map(|end| Plane::at(end).foot(leg));
        let mut part = [0, 1].map(|end| streets.foot(segment, (end as f64, ends[end].0 * length)));
        part.sort_by(|one, other| one.metres.total_cmp(&other.metres));
        let [near, far] = part;
        if ends.iter().any(|end| end.1 > TOUCH_METRES) || far.metres - near.metres <= TOUCH_METRES {
            continue;
        }
        // A building's own drop leaves it at once.
        let onward = earth::between(leg, (near.metres + 2.0 * TOUCH_METRES) / length);
        let begins_at =
            |place: &&Place| place.metres(near.spot.at) <= TOUCH_METRES && place.metres(onward) > 0.0;
        if near.metres <= TOUCH_METRES || !places.around(near.spot.at, TOUCH_METRES)?.iter().any(begins_at) {
            parts.push(part);
        }
    }
    parts.sort_by(|one, other| one[0].metres.total_cmp(&other[0].metres));
    Ok(parts)
}
