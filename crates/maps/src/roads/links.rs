//! Short new cable across gaps: from the loose end of a road or a duct to another, and between existing cable and the roads.
//!
//! They are found from the streets alone, so a variant has the links that a new import would have.

use super::chains::{self, Tracing};
use super::pieces::{Piece, Spot};
use super::streets::{Foot, Segment, Streets};
use super::ways::Way;
use crate::earth::{self, Position};
use crate::hashing::HashSet;
use crate::join::{Crowded, NEAR_METRES, TOUCH_METRES};
use crate::price::ground::Ground;
use crate::price::role::Role;
use crate::read::report::{Kind, Report};
use crate::{Budget, ImportError};
use disjoint::DisjointSet;

/// With its two cuts and its finding.
const BYTES_PER_LINK: usize = 2500;

struct Links<'a> {
    streets: &'a Streets,
    ground: &'a Ground,
    budget: &'a Budget<'a>,
    found: Vec<[Spot; 2]>,
    /// The wholes of existing cable that are on a bridge or in a tunnel, though they do not say so.
    carried: HashSet<usize>,
}

pub fn add(
    streets: &mut Streets,
    ground: &Ground,
    snap: f64,
    budget: &Budget,
    report: &mut Report,
) -> Result<(), ImportError> {
    let mut links = Links { streets, ground, budget, found: Vec::new(), carried: HashSet::default() };
    links.close_gaps(Role::Road, snap, |_, other| streets.ways[other.way].role == Role::Road, report)?;
    let between_roads = links.found.len();
    if streets.has(Role::Existing) {
        let mut cables = DisjointSet::with_len(streets.nodes.len());
        for piece in streets.pieces.iter().filter(|piece| streets.ways[piece.way].role == Role::Existing) {
            cables.join(piece.ends[0], piece.ends[1]);
        }
        let spans = chains::spans(&streets.pieces, &streets.ways, streets.tracing);
        links.find_carried()?;
        links.tie_in_existing(&cables, &spans)?;
        links.tie_in_crossings()?;
        links.tie_in_neighbours(&cables, &spans)?;
        let role = |piece: &Piece| streets.ways[piece.way].role;
        // Free cable is a way round a gap, however far it leads.
        let is_apart = |own: &Piece, other: &Piece| {
            role(other) == Role::Existing
                && (streets.ways[own.way].price > 0.0 || !cables.is_joined(own.ends[0], other.ends[0]))
        };
        links.close_gaps(Role::Existing, snap, is_apart, report)?;
        // Every drop has a loose end at its site, so it has a gap only if it meets nothing.
        let degrees = links.degrees(|_| true);
        let is_apart = |own: &Piece, other: &Piece| {
            role(other) != Role::ExistingDrop && own.ends.iter().all(|&end| degrees[end] == 1)
        };
        links.close_gaps(Role::ExistingDrop, snap, is_apart, report)?;
    }
    let found = links.found;
    lay(streets, &found[..between_roads], report);
    streets.gaps = streets.links.len();
    lay(streets, &found[between_roads..], report);
    streets.find_parts();
    Ok(())
}

/// Those that the streets do not have yet.
pub(super) fn lay(streets: &mut Streets, found: &[[Spot; 2]], report: &mut Report) {
    let key = |[one, other]: [usize; 2]| [one.min(other), one.max(other)];
    let mut known: HashSet<_> = streets.links.iter().copied().map(key).collect();
    for &spots @ [from, to] in found {
        let ends = spots.map(|spot| streets.cut(spot));
        if ends[0] != ends[1] && known.insert(key(ends)) {
            streets.links.push(ends);
            let metres = earth::metres(from.at, to.at);
            let detail = format!("cable may cross a gap of {metres:.1} m to it, at the price of a drop");
            report.add(Kind::Linked, &streets.way_of(to.piece).name, detail, Some(from.at));
        }
    }
}

impl Links<'_> {
    fn link(&mut self, from: Spot, to: Spot) -> Result<(), ImportError> {
        self.found.push([from, to]);
        self.budget.spend(BYTES_PER_LINK)
    }

    /// The same for all segments that share one link.
    fn line(&self, segment: Segment) -> usize {
        let piece = self.streets.piece_of(segment);
        if self.streets.tracing == Tracing::ByShape { piece.whole.0 } else { piece.way }
    }

    /// The corners that a foot's segment leads on to.
    fn onward(&self, foot: &Foot) -> impl Iterator<Item = Position> {
        self.streets.ends(foot.segment).into_iter().filter(|_| self.streets.tracing == Tracing::ByShape)
    }

    /// Of each line's feet, the nearest that a link may lead to, unless the line only leads on from a nearer one at its price.
    fn allowed(&self, from: Position, feet: &[Foot]) -> Result<Vec<Foot>, Crowded> {
        let (mut lines, mut passed, mut allowed) = (HashSet::default(), HashSet::default(), Vec::new());
        for foot in feet.iter().filter(|foot| !self.is_carried(foot.spot.piece)) {
            let key = |at| (earth::key(at), self.streets.way_of(foot.spot.piece).price.to_bits());
            if !lines.contains(&self.line(foot.segment)) && !passed.contains(&key(foot.spot.at)) {
                if !self.ground.allows([from, foot.spot.at])? {
                    continue;
                }
                lines.insert(self.line(foot.segment));
                allowed.push(*foot);
            }
            passed.extend(self.onward(foot).map(key));
        }
        Ok(allowed)
    }

    /// How many pieces of the wanted ways end at each node.
    fn degrees(&self, is_wanted: impl Fn(&Way) -> bool) -> Vec<u8> {
        let mut degrees = vec![0u8; self.streets.nodes.len()];
        let pieces = self.streets.pieces.iter().filter(|piece| is_wanted(&self.streets.ways[piece.way]));
        pieces.flat_map(|piece| piece.ends).for_each(|end| degrees[end] = degrees[end].saturating_add(1));
        degrees
    }

    /// From the loose ends of the lines of one role. `is_apart` is whether such a piece may have a gap to another.
    fn close_gaps(
        &mut self,
        role: Role,
        snap: f64,
        is_apart: impl Fn(&Piece, &Piece) -> bool,
        report: &mut Report,
    ) -> Result<(), ImportError> {
        let (streets, degrees) = (self.streets, self.degrees(|way| way.role == role));
        let noun = if role == Role::Road { "a road" } else { "an existing cable" };
        for segment in 0..streets.legs.all.len() {
            let piece = streets.piece_of(segment);
            let own = &streets.ways[piece.way];
            for side in (0..2).filter(|_| own.role == role) {
                let is_loose =
                    |&end: &usize| degrees[end] == 1 && streets.nodes[end] == streets.ends(segment)[side];
                if !piece.whole.1.iter().any(is_loose) {
                    continue;
                }
                self.budget.go_on()?;
                let (end, mut behind) = (streets.spot(segment, side as f64), self.behind(segment, side));
                let is_level = |way: &Way| way.level.is_on_ground || way.level == own.level;
                let is_open = |other: &Piece| is_level(&streets.ways[other.way]) && is_apart(piece, other);
                let mut feet = streets.feet(end.at, NEAR_METRES, is_open)?;
                // What the end leads to anyway is no gap, or a short road would be bypassed.
                let (mut seen, mut met) = (HashSet::default(), HashSet::default());
                feet.retain(|foot| {
                    let line = self.line(foot.segment);
                    let is_behind = behind.iter().any(|&at| earth::is_within(at, foot.spot.at, TOUCH_METRES));
                    met.extend(
                        (seen.insert(line) && is_behind && line != self.line(segment)).then_some(line),
                    );
                    behind.extend(self.onward(foot).filter(|_| is_behind));
                    !is_behind && !met.contains(&line)
                });
                let links = self.allowed(
                    end.at,
                    &feet[..feet.partition_point(|foot| snap > 0.0 && foot.metres <= snap)],
                )?;
                links.iter().try_for_each(|foot| self.link(end, foot.spot))?;
                if let Some(miss) = feet.first().filter(|_| links.is_empty()) {
                    self.budget.spend(BYTES_PER_LINK)?;
                    let detail = format!("{noun} ends {:.1} m from it", miss.metres);
                    report.add(Kind::NearMiss, &streets.way_of(miss.spot.piece).name, detail, Some(end.at));
                }
            }
        }
        Ok(())
    }

    /// The first few corners of a line, from one end of one of its segments.
    fn behind(&self, mut segment: Segment, side: usize) -> Vec<Position> {
        let (legs, line) = (&self.streets.legs.all, self.line(segment));
        let (mut corners, mut walked) = (vec![legs[segment].ends[side]], 0.0);
        while let Some(leg) = legs.get(segment)
            && self.line(segment) == line
            && corners.last() == Some(&leg.ends[side])
            && walked + leg.metres <= 2.0 * NEAR_METRES
        {
            corners.push(leg.ends[1 - side]);
            walked += leg.metres;
            segment = if side == 0 { segment + 1 } else { segment.wrapping_sub(1) };
        }
        corners
    }

    /// Those that are joined to a bridge or a tunnel at both ends, and lie on it all the way.
    fn find_carried(&mut self) -> Result<(), ImportError> {
        let (streets, aloft) = (self.streets, self.degrees(Way::is_road_aloft));
        let is_aloft = |piece: &Piece| streets.ways[piece.way].is_road_aloft();
        let mut strays = HashSet::default();
        for (segment, leg) in streets.legs.all.iter().enumerate() {
            let (whole, ends) = streets.pieces[leg.piece].whole;
            if streets.way_of(leg.piece).role != Role::Existing || ends.iter().any(|&end| aloft[end] == 0) {
                continue;
            }
            self.budget.go_on()?;
            self.carried.insert(whole);
            for share in [0.0, 0.5] {
                let at = streets.spot(segment, share).at;
                strays.extend(streets.feet(at, TOUCH_METRES, is_aloft)?.is_empty().then_some(whole));
            }
        }
        self.carried.retain(|whole| !strays.contains(whole));
        Ok(())
    }

    fn is_carried(&self, piece: usize) -> bool {
        self.carried.contains(&self.streets.pieces[piece].whole.0)
    }

    fn is_on_ground(&self, piece: usize) -> bool {
        self.streets.way_of(piece).level.is_on_ground && !self.is_carried(piece)
    }

    /// A cable may have been surveyed apart from the roads, or drawn along older ones. Two lines that do not cross come
    /// nearest at a corner of one of them, so each corner and each junction is linked to what is near it.
    fn tie_in_existing(&mut self, cables: &DisjointSet, spans: &[[usize; 2]]) -> Result<(), ImportError> {
        let streets = self.streets;
        let (aloft, arms) = (self.degrees(Way::is_road_aloft), self.degrees(|_| true));
        let pairs: HashSet<_> = spans.iter().flat_map(|&[one, other]| [[one, other], [other, one]]).collect();
        // Whether a line leads from a spot to a node, and meets nothing on the way.
        let leads = |from: Spot, node| {
            spans[from.piece].contains(&node)
                || streets.end_at(from).is_some_and(|own| pairs.contains(&[own, node]))
        };
        for (role, other) in [(Role::Road, Role::Existing), (Role::Existing, Role::Road)] {
            let (degrees, mut done) = (self.degrees(|way| way.role == role), HashSet::default());
            let is_other = |piece: &Piece| {
                streets.ways[piece.way].role == other && streets.ways[piece.way].level.is_on_ground
            };
            let legs = streets.legs.all.iter().filter(|leg| streets.way_of(leg.piece).role == role);
            let corners: HashSet<_> = legs.flat_map(|leg| leg.ends.map(earth::key)).collect();
            for number in (0..streets.pieces.len()).filter(|&piece| streets.way_of(piece).role == role) {
                self.budget.go_on()?;
                let piece = &streets.pieces[number];
                for from in (0..piece.polyline.len()).map(|index| streets.vertex(number, index)) {
                    let node = streets.end_at(from);
                    if node.is_none_or(|node| arms[node] == 2) && !corners.contains(&earth::key(from.at)) {
                        continue;
                    }
                    // A loose end comes down to the ground, unless the bridge that it lies on goes on.
                    let is_open = self.is_on_ground(number)
                        || node.is_some_and(|node| degrees[node] == 1 && aloft[node] < 2);
                    if !is_open || node.is_some_and(|node| !done.insert(node)) {
                        continue;
                    }
                    for Foot { spot: to, .. } in
                        self.allowed(from.at, &streets.feet(from.at, NEAR_METRES, is_other)?)?
                    {
                        // Where the two meet, the line itself is the way there.
                        let is_joined = match (role, streets.end_at(to)) {
                            (Role::Road, _)
                                if node.is_some_and(|node| {
                                    cables.is_joined(node, streets.pieces[to.piece].ends[0])
                                }) =>
                            {
                                true
                            }
                            (Role::Road, Some(end)) => leads(from, end),
                            (_, end) => end.is_some_and(|end| cables.is_joined(end, piece.ends[0])),
                        };
                        if !is_joined {
                            self.link(from, to)?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn tie_in_crossings(&mut self) -> Result<(), ImportError> {
        let streets = self.streets;
        let is_road = |way: &Way| way.role == Role::Road && way.level.is_on_ground;
        for (cable, piece) in streets.legs.all.iter().map(|leg| leg.piece).enumerate() {
            if streets.way_of(piece).role == Role::Existing && self.is_on_ground(piece) {
                self.budget.go_on()?;
                for road in streets
                    .segments_along(streets.ends(cable))?
                    .into_iter()
                    .filter(|&road| is_road(&streets.ways[streets.piece_of(road).way]))
                {
                    let legs = [cable, road].map(|segment| streets.ends(segment));
                    let at =
                        earth::intersection(legs[0], legs[1]).filter(|at| !legs.as_flattened().contains(at));
                    if let Some(plane) = at.map(earth::Plane::at) {
                        let [from, to] =
                            [cable, road].map(|own| streets.spot(own, plane.foot(streets.ends(own)).0));
                        self.link(from, to)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Where one cable crosses a road, or ends beside it, another that runs along that road may have no vertex.
    fn tie_in_neighbours(&mut self, cables: &DisjointSet, spans: &[[usize; 2]]) -> Result<(), ImportError> {
        let streets = self.streets;
        let arrives = |&[cable, road]: &[Spot; 2]| {
            streets.way_of(cable.piece).role == Role::Existing
                && (streets.end_at(cable).is_some_and(|end| spans[cable.piece].contains(&end))
                    || earth::is_within(cable.at, road.at, TOUCH_METRES))
        };
        for [cable, road] in Vec::from_iter(self.found.iter().copied().filter(arrives)) {
            self.budget.go_on()?;
            let is_other = |piece: &Piece| {
                let Way { role, level, .. } = streets.ways[piece.way];
                role == Role::Existing
                    && level.is_on_ground
                    && !cables.is_joined(piece.ends[0], streets.pieces[cable.piece].ends[0])
            };
            let feet = self.allowed(road.at, &streets.feet(road.at, NEAR_METRES, is_other)?)?;
            feet.iter().try_for_each(|foot| self.link(road, foot.spot))?;
        }
        Ok(())
    }
}
