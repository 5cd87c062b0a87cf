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
use rayon::prelude::*;

/// With its two cuts and its finding.
const BYTES_PER_LINK: usize = 2500;

/// For each node, one that stands for all that existing cable joins it to.
type Cables = Vec<usize>;
type Link = [Spot; 2];

/// Each kind is sought on all threads, and listed in the order of the streets.
struct Links<'a> {
    streets: &'a Streets,
    ground: &'a Ground,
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
    let mut links = Links { streets, ground, carried: HashSet::default() };
    let mut found = links.close_gaps(
        Role::Road,
        snap,
        |_, other| streets.ways[other.way].role == Role::Road,
        budget,
        report,
    )?;
    let between_roads = found.len();
    if streets.has(Role::Existing) {
        let mut cables = DisjointSet::with_len(streets.nodes.len());
        for piece in streets.pieces.iter().filter(|piece| streets.ways[piece.way].role == Role::Existing) {
            cables.join(piece.ends[0], piece.ends[1]);
        }
        let cables = Cables::from_iter((0..streets.nodes.len()).map(|node| cables.root_of(node)));
        let spans = chains::spans(&streets.pieces, &streets.ways, streets.tracing);
        links.find_carried(budget)?;
        found.extend(links.tie_in_existing(&cables, &spans, budget)?);
        found.extend(links.tie_in_crossings(budget)?);
        found.extend(links.tie_in_neighbours(&found, &cables, &spans, budget)?);
        let role = |piece: &Piece| streets.ways[piece.way].role;
        // Free cable is a way round a gap, however far it leads.
        let is_apart = |own: &Piece, other: &Piece| {
            role(other) == Role::Existing
                && (streets.ways[own.way].price > 0.0 || cables[own.ends[0]] != cables[other.ends[0]])
        };
        found.extend(links.close_gaps(Role::Existing, snap, is_apart, budget, report)?);
        // Every drop has a loose end at its site, so it has a gap only if it meets nothing.
        let degrees = links.degrees(|_| true);
        let is_apart = |own: &Piece, other: &Piece| {
            role(other) != Role::ExistingDrop && own.ends.iter().all(|&end| degrees[end] == 1)
        };
        found.extend(links.close_gaps(Role::ExistingDrop, snap, is_apart, budget, report)?);
    }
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

/// The links that `find` makes of each item.
fn gather<I: Sync>(
    items: &[I],
    budget: &Budget,
    find: impl Fn(&I) -> Result<Vec<Link>, Crowded> + Sync,
) -> Result<Vec<Link>, ImportError> {
    let paid = |item: &I, budget: &Budget| {
        let links = find(item)?;
        budget.spend(BYTES_PER_LINK * links.len()).map(|()| links)
    };
    let mut all = Vec::new();
    for links in budget.map_spending(items, paid) {
        budget.go_on()?;
        all.extend(links?);
    }
    Ok(all)
}

impl Links<'_> {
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
        &self,
        role: Role,
        snap: f64,
        is_apart: impl Fn(&Piece, &Piece) -> bool + Sync,
        budget: &Budget,
        report: &mut Report,
    ) -> Result<Vec<Link>, ImportError> {
        let (streets, degrees) = (self.streets, self.degrees(|way| way.role == role));
        let noun = if role == Role::Road { "a road" } else { "an existing cable" };
        let is_loose = |&(segment, side): &(Segment, usize)| {
            let piece = streets.piece_of(segment);
            let is_it = |&end: &usize| degrees[end] == 1 && streets.nodes[end] == streets.ends(segment)[side];
            streets.ways[piece.way].role == role && piece.whole.1.iter().any(is_it)
        };
        let ends = (0..2 * streets.legs.all.len()).into_par_iter().map(|end| (end / 2, end % 2));
        let gaps = |&(segment, side): &(Segment, usize), budget: &Budget| {
            let (end, piece) = (streets.spot(segment, side as f64), streets.piece_of(segment));
            let feet = self.ahead(segment, side, |other| is_apart(piece, other))?;
            let links = self
                .allowed(end.at, &feet[..feet.partition_point(|foot| snap > 0.0 && foot.metres <= snap)])?;
            let miss = feet.first().copied().filter(|_| links.is_empty());
            budget.spend(BYTES_PER_LINK * (links.len() + miss.iter().len()))?;
            Ok((end, links, miss))
        };
        let mut found = Vec::new();
        for gaps in budget.map_spending(&Vec::from_par_iter(ends.filter(is_loose)), gaps) {
            budget.go_on()?;
            let (end, links, miss) = gaps?;
            found.extend(links.iter().map(|foot| [end, foot.spot]));
            if let Some(miss) = miss {
                let detail = format!("{noun} ends {:.1} m from it", miss.metres);
                report.add(Kind::NearMiss, &streets.way_of(miss.spot.piece).name, detail, Some(end.at));
            }
        }
        Ok(found)
    }

    /// What is near a loose end, nearest first. What the end leads to anyway is no gap, or a short road would be bypassed.
    fn ahead(
        &self,
        segment: Segment,
        side: usize,
        is_apart: impl Fn(&Piece) -> bool,
    ) -> Result<Vec<Foot>, Crowded> {
        let (streets, mut behind) = (self.streets, self.behind(segment, side));
        let own = &streets.ways[streets.piece_of(segment).way];
        let is_level = |way: &Way| way.level.is_on_ground || way.level == own.level;
        let is_open = |other: &Piece| is_level(&streets.ways[other.way]) && is_apart(other);
        let mut feet = streets.feet(streets.spot(segment, side as f64).at, NEAR_METRES, is_open)?;
        let (mut seen, mut met) = (HashSet::default(), HashSet::default());
        feet.retain(|foot| {
            let line = self.line(foot.segment);
            let is_behind = behind.iter().any(|&at| earth::is_within(at, foot.spot.at, TOUCH_METRES));
            met.extend((seen.insert(line) && is_behind && line != self.line(segment)).then_some(line));
            behind.extend(self.onward(foot).filter(|_| is_behind));
            !is_behind && !met.contains(&line)
        });
        Ok(feet)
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
    fn find_carried(&mut self, budget: &Budget) -> Result<(), ImportError> {
        let (streets, aloft) = (self.streets, self.degrees(Way::is_road_aloft));
        let is_aloft = |piece: &Piece| streets.ways[piece.way].is_road_aloft();
        let mut strays = HashSet::default();
        for (segment, leg) in streets.legs.all.iter().enumerate() {
            let (whole, ends) = streets.pieces[leg.piece].whole;
            if streets.way_of(leg.piece).role != Role::Existing || ends.iter().any(|&end| aloft[end] == 0) {
                continue;
            }
            budget.go_on()?;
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
    fn tie_in_existing(
        &self,
        cables: &Cables,
        spans: &[[usize; 2]],
        budget: &Budget,
    ) -> Result<Vec<Link>, ImportError> {
        let (streets, mut found) = (self.streets, Vec::new());
        let pairs: HashSet<_> = spans.iter().flat_map(|&[one, other]| [[one, other], [other, one]]).collect();
        // Whether a line leads from a spot to a node, and meets nothing on the way.
        let leads = |from: Spot, node| {
            spans[from.piece].contains(&node)
                || streets.end_at(from).is_some_and(|own| pairs.contains(&[own, node]))
        };
        for (role, other) in [(Role::Road, Role::Existing), (Role::Existing, Role::Road)] {
            let is_other = |piece: &Piece| {
                streets.ways[piece.way].role == other && streets.ways[piece.way].level.is_on_ground
            };
            // Where the two meet, the line itself is the way there.
            let is_joined = |from: Spot, to: Spot| {
                let is_on_it = |node: Option<usize>, cable: Spot| {
                    node.is_some_and(|node| cables[node] == cables[streets.pieces[cable.piece].ends[0]])
                };
                match (role, streets.end_at(to)) {
                    (Role::Road, _) if is_on_it(streets.end_at(from), to) => true,
                    (Role::Road, Some(end)) => leads(from, end),
                    (_, end) => is_on_it(end, from),
                }
            };
            found.extend(gather(&self.corners(role), budget, |&from| {
                let feet = self.allowed(from.at, &streets.feet(from.at, NEAR_METRES, is_other)?)?;
                Ok(feet
                    .iter()
                    .filter(|foot| !is_joined(from, foot.spot) || self.touches(foot))
                    .map(|foot| [from, foot.spot])
                    .collect())
            })?);
        }
        Ok(found)
    }

    /// Lines that touch are linked even if existing cable joins them already, since that may be rented.
    fn touches(&self, foot: &Foot) -> bool {
        self.streets.spares_buildings && foot.metres <= TOUCH_METRES
    }

    /// The corners and the junctions of the lines of one role that are on the ground, each once.
    fn corners(&self, role: Role) -> Vec<Spot> {
        let (streets, degrees) = (self.streets, self.degrees(|way| way.role == role));
        let (aloft, arms) = (self.degrees(Way::is_road_aloft), self.degrees(|_| true));
        let legs = streets.legs.all.iter().filter(|leg| streets.way_of(leg.piece).role == role);
        let corners: HashSet<_> = legs.flat_map(|leg| leg.ends.map(earth::key)).collect();
        let is_open = |&spot: &Spot| {
            let node = streets.end_at(spot);
            (node.is_some_and(|node| arms[node] != 2) || corners.contains(&earth::key(spot.at)))
                // A loose end comes down to the ground, unless the bridge that it lies on goes on.
                && (self.is_on_ground(spot.piece) || node.is_some_and(|node| degrees[node] == 1 && aloft[node] < 2))
        };
        let pieces =
            (0..streets.pieces.len()).into_par_iter().filter(|&piece| streets.way_of(piece).role == role);
        let spots = |piece: usize| {
            (0..streets.pieces[piece].polyline.len()).map(move |index| streets.vertex(piece, index))
        };
        let (mut all, mut is_done) = (
            Vec::from_par_iter(pieces.flat_map_iter(spots).filter(is_open)),
            vec![false; streets.nodes.len()],
        );
        all.retain(|&spot| {
            streets.end_at(spot).is_none_or(|node| !std::mem::replace(&mut is_done[node], true))
        });
        all
    }

    fn tie_in_crossings(&self, budget: &Budget) -> Result<Vec<Link>, ImportError> {
        let streets = self.streets;
        let lies_on_ground = |segment: Segment, role| {
            let piece = streets.legs.all[segment].piece;
            streets.way_of(piece).role == role && self.is_on_ground(piece)
        };
        let crossing = |segments: [Segment; 2]| {
            let legs = segments.map(|segment| streets.ends(segment));
            let at = earth::intersection(legs[0], legs[1]).filter(|at| !legs.as_flattened().contains(at));
            at.map(earth::Plane::at)
                .map(|plane| segments.map(|own| streets.spot(own, plane.foot(streets.ends(own)).0)))
        };
        let cables =
            Vec::from_iter((0..streets.legs.all.len()).filter(|&own| lies_on_ground(own, Role::Existing)));
        gather(&cables, budget, |&cable| {
            let roads = streets.segments_along(streets.ends(cable))?.into_iter();
            Ok(roads
                .filter(|&own| lies_on_ground(own, Role::Road))
                .filter_map(|road| crossing([cable, road]))
                .collect())
        })
    }

    /// Where one cable crosses a road, or ends beside it, another that runs along that road may have no vertex.
    fn tie_in_neighbours(
        &self,
        found: &[Link],
        cables: &Cables,
        spans: &[[usize; 2]],
        budget: &Budget,
    ) -> Result<Vec<Link>, ImportError> {
        let streets = self.streets;
        let arrives = |&[cable, road]: &Link| {
            streets.way_of(cable.piece).role == Role::Existing
                && (streets.end_at(cable).is_some_and(|end| spans[cable.piece].contains(&end))
                    || earth::is_within(cable.at, road.at, TOUCH_METRES))
        };
        gather(&Vec::from_iter(found.iter().copied().filter(arrives)), budget, |&[cable, road]| {
            let is_cable = |piece: &Piece| {
                let Way { role, level, .. } = streets.ways[piece.way];
                role == Role::Existing && level.is_on_ground
            };
            let cable_of = |spot: Spot| cables[streets.pieces[spot.piece].ends[0]];
            let mut feet = streets.feet(road.at, NEAR_METRES, is_cable)?;
            feet.retain(|foot| cable_of(foot.spot) != cable_of(cable) || self.touches(foot));
            let feet = self.allowed(road.at, &feet)?;
            Ok(feet.iter().map(|foot| [road, foot.spot]).collect())
        })
    }
}
