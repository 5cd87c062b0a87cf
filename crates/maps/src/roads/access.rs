//! Where each site can be served from: by a drop from a road, or by cable that comes within reach.

use super::Rules;
use super::barriers::Barriers;
use super::report::{Kind, Report};
use super::streets::{Piece, Segment, Spot, Streets};
use super::tariffs::{Price, Tariffs};
use crate::avoid::Areas;
use crate::earth::{self, Plane, Position};
use crate::join::{Crowded, TOUCH_METRES};
use crate::legend::Role;
use crate::sites::Site;
use crate::{Budget, ImportError};
use geo::line_intersection::line_intersection;
use std::collections::HashSet;
use std::ops::RangeInclusive;

/// No drop is this much longer than a site's shortest, or the plan would leave the roads for the fields.
pub const SPARE_METRES: f64 = 100.0;
const FIRST_SEARCH_METRES: f64 = 50.0;
/// Each is held against every segment nearby.
const MOST_CANDIDATES: usize = 60;
/// An existing drop is a site's own if it ends this near.
const OWN_METRES: f64 = 1.0;
const BYTES_PER_TAP: usize = 500;

/// Nodes of the streets, each once.
pub enum Access {
    Drops(Vec<usize>),
    /// Where the roads enter its circle. They may all lie inside it.
    Reach(Vec<usize>),
}

impl Access {
    /// Whether the site is part of the problem.
    pub fn is_some(&self) -> bool {
        !matches!(self, Self::Drops(nodes) if nodes.is_empty())
    }

    pub fn nodes(&self) -> &[usize] {
        let (Self::Drops(nodes) | Self::Reach(nodes)) = self;
        nodes
    }
}

/// What a straight drop may run into.
pub struct Ground {
    pub areas: Areas,
    pub barriers: Barriers,
    pub tariffs: Tariffs,
}

impl Ground {
    fn allows(&self, leg: [Position; 2]) -> Result<bool, Crowded> {
        let is_forbidden = matches!(self.tariffs.of_drops(self.barriers.across(leg)?), Price::Forbidden);
        Ok(!is_forbidden && !self.areas.blocks(leg)?)
    }
}

pub fn find(
    sites: &[Site],
    streets: &mut Streets,
    ground: &Ground,
    rules: Rules,
    budget: &Budget,
    report: &mut Report,
) -> Result<Vec<Access>, ImportError> {
    let most = rules.longest_drop.max(rules.reach.unwrap_or(0.0));
    let (mut sources, mut wanted) = (Vec::new(), Vec::new());
    for (site, at) in sites.iter().filter(|site| !site.is_unwanted).filter_map(|site| Some((site, site.at?)))
    {
        budget.go_on()?;
        let nearest = |metres| Ok(streets.feet(at, metres, |_| true)?.first().map(|foot| foot.0.piece));
        if site.is_source { &mut sources } else { &mut wanted }.extend(widening(most, nearest)?);
    }
    streets.keep_usable(&sources, &wanted, report);
    let mut found = Vec::new();
    for site in sites {
        budget.go_on()?;
        // Cable starts at an exchange, and must really get there.
        let access = match (site.at.filter(|_| !site.is_unwanted), rules.reach.filter(|_| !site.is_source)) {
            (None, _) => {
                let (kind, why) = match site.is_unwanted {
                    false => (Kind::Unreachable, "its outline is not in the file"),
                    true => (Kind::Unwanted, "its `serve` is 0"),
                };
                report.add(kind, &format!("site {}", site.id), why, site.at);
                Access::Drops(Vec::new())
            }
            (Some(at), Some(reach)) if !spans(streets, at, reach)?.is_empty() => {
                Access::Reach(rim(streets, at, reach)?)
            }
            (Some(at), _) => Access::Drops(drops(site, at, streets, ground, rules, report)?),
        };
        budget.spend(BYTES_PER_TAP * access.nodes().len())?;
        found.push(access);
    }
    for Access::Drops(nodes) | Access::Reach(nodes) in &mut found {
        nodes.sort_unstable();
        nodes.dedup();
    }
    Ok(found)
}

/// Looks ever further, since most of what is sought is near.
fn widening<T>(
    most: f64,
    mut look: impl FnMut(f64) -> Result<Option<T>, Crowded>,
) -> Result<Option<T>, Crowded> {
    let mut metres = FIRST_SEARCH_METRES;
    loop {
        match look(metres.min(most))? {
            None if metres < most => metres *= 2.0,
            found => return Ok(found),
        }
    }
}

fn drops(
    site: &Site,
    at: Position,
    streets: &mut Streets,
    ground: &Ground,
    rules: Rules,
    report: &mut Report,
) -> Result<Vec<usize>, Crowded> {
    let within = |metres: f64| candidates(streets, ground, at, metres.min(rules.longest_drop), rules.drops);
    let shortest = widening(rules.longest_drop, |metres| Ok(within(metres)?.first().map(|foot| foot.1)))?;
    let mut feet = shortest.map_or(Ok(Vec::new()), |metres| within(metres + SPARE_METRES))?;
    let own = streets.feet(at, OWN_METRES, |piece| streets.ways[piece.way].role == Role::ExistingDrop)?;
    let name = format!("site {}", site.id);
    match shortest.filter(|_| own.is_empty()) {
        None if own.is_empty() => {
            let detail = format!(
                "no drop of up to {} m leads from {} to a usable road",
                rules.longest_drop, site.name
            );
            report.add(Kind::Unreachable, &name, detail, Some(at));
        }
        Some(metres) if metres > rules.reach.unwrap_or(2.0 * SPARE_METRES) => {
            report.add(Kind::LongDrop, &name, format!("its shortest drop is {metres:.0} m"), Some(at));
        }
        _ => {}
    }
    feet.extend(own);
    Ok(feet.into_iter().map(|(spot, _)| streets.cut(spot)).collect())
}

/// The nearest few roads, and as many existing cables, that a straight drop can lead to. Nearest first.
fn candidates(
    streets: &Streets,
    ground: &Ground,
    at: Position,
    metres: f64,
    few: usize,
) -> Result<Vec<(Spot, f64)>, Crowded> {
    let way = |piece: &Piece| &streets.ways[piece.way];
    let is_on_ground = |piece: &Piece| way(piece).level == 0 && way(piece).role != Role::ExistingDrop;
    let mut roads = streets.segments(at, metres)?;
    roads.retain(|&(piece, _)| {
        is_on_ground(&streets.pieces[piece]) && way(&streets.pieces[piece]).role == Role::Road
    });
    let (mut chosen, mut counts, mut passed) = (Vec::new(), [0; 2], HashSet::new());
    for (spot, metres) in streets.feet(at, metres, is_on_ground)?.into_iter().take(MOST_CANDIDATES) {
        let piece = &streets.pieces[spot.piece];
        // A road that only leads on from a nearer one is not another road.
        let is_sequel = streets.end_at(spot).is_some_and(|end| passed.contains(&end));
        passed.extend(piece.ends);
        let count = &mut counts[usize::from(way(piece).role == Role::Road)];
        if is_sequel || *count == few || !ground.allows([at, spot.at])? {
            continue;
        }
        // It stops short at both ends, where it may touch a road.
        let [from, to] =
            [TOUCH_METRES, metres - TOUCH_METRES].map(|along| earth::between([at, spot.at], along / metres));
        let crosses = |&segment: &_| {
            let [one, other] = streets.ends(segment);
            line_intersection(geo::Line::new(from, to), geo::Line::new(one, other)).is_some()
        };
        if *count == 0 || metres <= 2.0 * TOUCH_METRES || !roads.iter().any(crosses) {
            *count += 1;
            chosen.push((spot, metres));
        }
    }
    Ok(chosen)
}

/// Each segment that comes within reach, and the shares of it where its line enters and leaves the circle.
fn spans(
    streets: &Streets,
    centre: Position,
    reach: f64,
) -> Result<Vec<(Segment, RangeInclusive<f64>)>, Crowded> {
    let plane = Plane::at(centre);
    let span = |segment: Segment| {
        let [from, to] = streets.ends(segment).map(|end| plane.flat(end));
        let (step, dot) = (to - from, |one: geo::Coord, other: geo::Coord| one.x * other.x + one.y * other.y);
        let middle = -dot(from, step) / dot(step, step);
        let half = (middle * middle - (dot(from, from) - reach * reach) / dot(step, step)).sqrt();
        let is_trunk = streets.ways[streets.pieces[segment.0].way].role != Role::ExistingDrop;
        (is_trunk && middle - half <= 1.0 && middle + half >= 0.0)
            .then_some((segment, middle - half..=middle + half))
    };
    Ok(streets.segments(centre, reach)?.into_iter().filter_map(span).collect())
}

/// Cuts the roads where they come within reach. Cable from outside passes one of these nodes, and need go no further.
fn rim(streets: &mut Streets, centre: Position, reach: f64) -> Result<Vec<usize>, Crowded> {
    let mut nodes = Vec::new();
    for (segment, span) in spans(streets, centre, reach)? {
        for share in
            [*span.start(), *span.end()].into_iter().filter(|share| (-1e-9..=1.0 + 1e-9).contains(share))
        {
            nodes.push(streets.cut(streets.spot(segment, share.clamp(0.0, 1.0))));
        }
    }
    // Cable may also come in by a link.
    let plane = Plane::at(centre);
    let is_inside = |node: usize| plane.metres(streets.nodes[node]) <= reach;
    let crossing = streets.links.iter().filter(|link| is_inside(link[0]) != is_inside(link[1]));
    nodes.extend(crossing.flatten().filter(|&&node| is_inside(node)));
    Ok(nodes)
}
