//! Where each site can be served from: by a drop from a road, or by cable that comes within reach.

use super::drops::{Drops, SPARE_METRES};
use super::islands::{self, Net};
use super::neighbours::Neighbours;
use super::pieces::{Piece, Spot};
use super::points::Point;
use super::rules::Rules;
use super::streets::{Foot, Segment, Streets, Tap};
use super::{halves, links};
use crate::budget::Stage;
use crate::earth::{Plane, Position};
use crate::join::{Index, TOUCH_METRES};
use crate::parallel::make_room;
use crate::price::ground::Ground;
use crate::price::role::Role;
use crate::read::place::Place;
use crate::read::report::{Kind, Report};
use crate::read::site::Site;
use crate::{Budget, ImportError};
use rayon::prelude::*;

const BYTES_PER_TAP: usize = 500;
/// A drop may be so much shorter in a plan, whose positions are rounded.
const ROUNDING_METRES: f64 = 0.03;
/// The streets are cut for so many at a time.
const SITES_PER_CUT: usize = 1 << 18;

/// Nodes of the streets, each once.
#[derive(Default)]
pub struct Access {
    pub drops: Box<[usize]>,
    /// Those of them whose drops do not leave the building at its nearest point, each with where it does.
    pub doors: Box<[(usize, Position)]>,
    /// Where lines enter its circle. Cable from outside passes one of these, and need go no further.
    pub rim: Box<[usize]>,
    /// Its rim may still be empty, if the lines all lie inside.
    pub is_in_reach: bool,
}

impl Access {
    pub fn door_to(&self, node: usize) -> Option<Position> {
        self.doors.iter().find(|own| own.0 == node).map(|own| own.1)
    }

    /// Whether the site is part of the problem.
    pub fn is_some(&self) -> bool {
        self.is_in_reach || !self.drops.is_empty() || !self.rim.is_empty()
    }
}

/// The same, before the streets are cut.
struct Taps<F = Tap> {
    feet: Vec<F>,
    rim: Vec<Spot>,
    is_in_reach: bool,
    /// Whether every drop runs through another site's building.
    is_walled_in: bool,
}

/// For each point. `sites` are only for the report, each with its point.
pub fn find<'a>(
    points: &[Point],
    sites: impl ParallelIterator<Item = (&'a Site, &'a usize)>,
    streets: &mut Streets,
    ground: &Ground,
    rules: Rules,
    budget: &Budget,
    report: &mut Report,
) -> Result<Vec<Access>, ImportError> {
    let (mut all, mut parts) = search_twice(points, streets, ground, rules, budget)?;
    let gaps = halves::gaps(points, all.iter().map(|taps| &taps.feet[..]), streets, rules)?;
    if !gaps.links.is_empty() {
        links::lay(streets, &gaps.links, report);
        streets.find_parts();
        (all, parts) = search_twice(points, streets, ground, rules, budget)?;
    }
    for (point, foot) in gaps.feet {
        all[point].feet.extend(parts.contains(&streets.pieces[foot.spot.piece].part).then(|| foot.into()));
    }
    streets.keep(&parts, report);
    let findings = sites.filter_map(|(site, &point)| Some((site, all[point].finding(site, rules)?)));
    for (site, (kind, detail)) in Vec::from_par_iter(findings) {
        report.add(kind, &format!("site {}", site.id), detail, site.at);
    }
    // A drop of a few centimetres becomes one node once it is built, so a site that near to built cable needs none.
    // One that was served has some more to spare, or rounding would take it across that limit.
    let is_built = |foot: &mut Tap, site: &Point| {
        let most = TOUCH_METRES + ROUNDING_METRES * if site.was_served { 2.0 } else { 1.0 };
        let role = streets.way_of(foot.spot.piece).role;
        (role == Role::ExistingDrop || role == Role::Existing && streets.spares_buildings)
            && foot.metres > 0.0
            && foot.metres <= most
    };
    if streets.has(Role::ExistingDrop) || streets.has(Role::Existing) {
        all.par_iter_mut().zip(points).for_each(|(taps, site)| {
            taps.rim.extend(taps.feet.extract_if(.., |foot| is_built(foot, site)).map(|foot| foot.spot))
        });
    }
    let mut access = Vec::with_capacity(all.len());
    // Each chunk's taps are gone before the next one's nodes are there.
    for some in all.chunks_mut(SITES_PER_CUT) {
        budget.go_on()?;
        budget.tell(Stage::Cuts, access.len(), points.len());
        streets.cut_all(&steiner::lists::listed(true, some.len(), |sites, spots| {
            some[sites].iter().for_each(|taps| spots.extend(taps.drops().chain(taps.rim.iter().copied())))
        }));
        access.par_extend(some.par_iter_mut().map(|taps| taps.take_access(streets)));
    }
    Ok(access)
}

/// With the existing cable, and without it.
fn search_twice(
    points: &[Point],
    streets: &mut Streets,
    ground: &Ground,
    rules: Rules,
    budget: &Budget,
) -> Result<(Vec<Taps>, Net), ImportError> {
    let (mut all, mut parts) = search(points, false, streets, ground, rules, budget)?;
    // Existing cable changes which parts are near, and which are of use. It must take away nothing that a site had without it.
    let bare = streets.without_cable(|streets| search(points, true, streets, ground, rules, budget));
    if let Some((bare, clusters)) = bare.transpose()? {
        let has_exchange = points.iter().any(|point| point.is_source() && point.wanted().is_some());
        for (taps, bare) in all.iter_mut().zip(bare) {
            // With no exchange, one tree must be able to serve them all.
            if has_exchange || taps.is_in_reach || !taps.feet.is_empty() {
                taps.feet.extend(bare.feet);
                taps.rim.extend(bare.rim);
                taps.is_in_reach |= bare.is_in_reach;
            }
        }
        let roads = streets.pieces.iter().filter(|piece| streets.ways[piece.way].role == Role::Road);
        parts.extend(roads.filter(|piece| clusters.contains(&piece.cluster)).map(|piece| piece.part));
    }
    Ok((all, parts))
}

/// Each site's taps, and the parts that a plan can use.
fn search(
    sites: &[Point],
    is_as_imported: bool,
    streets: &Streets,
    ground: &Ground,
    rules: Rules,
    budget: &Budget,
) -> Result<(Vec<Taps>, Net), ImportError> {
    let [exchanges, others] = [true, false].map(|is_source| {
        Vec::from_iter(sites.iter().filter(|site| site.is_source() == is_source).filter_map(Point::wanted))
    });
    let has_built_drops = streets.has(Role::ExistingDrop);
    let places = sites.iter().filter(|_| has_built_drops).flat_map(|site| &site.place);
    let places = &Index::new(places.map(|place| (place.bounds(), place))).for_wide_searches();
    let neighbours = streets.spares_buildings.then(|| Neighbours::of(sites)).flatten();
    let drops = Drops {
        streets,
        ground,
        rules,
        places,
        neighbours: neighbours.as_ref(),
        may_round: true,
        from_any_wall: false,
        is_last_resort: false,
        is_as_imported,
    };
    // A building in the way changes where a drop runs, but not which parts are of use.
    let open = drops.through_buildings();
    let (nets, feet) = match exchanges[..] {
        [] => (islands::of_one_tree(&others, open, budget)?, Vec::new()),
        _ => {
            islands::of_exchanges(&exchanges, &others, drops, budget).map(|(net, feet)| (vec![net], feet))?
        }
    };
    let beyond = match exchanges[..] {
        [] => islands::others(&nets, sites, open, budget)?,
        _ => Vec::new(),
    };
    let parts = nets.iter().chain(&beyond).flatten().copied().collect();
    let mut all = Vec::new();
    make_room(&mut all, sites.len());
    let tap = |(number, site): (usize, &Point)| {
        let mut taps = Taps::of(Vec::new());
        if let Some(at) = site.wanted().filter(|_| !site.is_source()) {
            let own = Vec::from_iter(beyond.get(number).into_iter().flatten().map(|&part| Net::from([part])));
            nets.iter().chain(&own).try_for_each(|net| taps.add(at, net, drops))?;
            taps.note_walls(at, drops)?;
        }
        Ok::<_, ImportError>(taps.kept())
    };
    let mut of_exchanges = feet.into_iter();
    for first in (0..sites.len()).step_by(SITES_PER_CUT) {
        let some = Vec::from_iter(sites.iter().enumerate().skip(first).take(SITES_PER_CUT));
        for (&(_, site), taps) in some.iter().zip(budget.map(&some, |&own| tap(own))) {
            let mut taps = taps?;
            budget.tell(Stage::Drops, all.len(), sites.len());
            // Cable starts at an exchange, and must really get there.
            if let Some(at) = site.wanted().filter(|_| site.is_source()) {
                let mut own = Taps::of(of_exchanges.next().unwrap_or_default());
                own.note_walls(at, drops)?;
                taps = own.kept();
            }
            budget.spend(BYTES_PER_TAP * (taps.feet.len() + taps.rim.len()))?;
            all.push(taps);
        }
    }
    Ok((all, parts))
}

/// Two plans may hold the same cable. Its copies are traced as one line, which turns back where they end.
fn turns_back(streets: &Streets, segment: Segment, end: usize, near: &[Segment]) -> bool {
    let own = streets.ends(segment);
    let (plane, role) = (Plane::at(own[end]), |segment| streets.ways[streets.piece_of(segment).way].role);
    let back = plane.flat(own[1 - end]);
    let is_behind = |at: geo::Coord| at.x * back.x + at.y * back.y > 0.0;
    near.iter()
        .filter(|&&other| other != segment && role(other) == role(segment))
        .map(|&other| streets.ends(other))
        .any(|ends| ends.contains(&own[end]) && ends.iter().any(|&at| is_behind(plane.flat(at))))
}

impl Taps<Foot> {
    fn of(feet: Vec<Foot>) -> Self {
        Self { feet, rim: Vec::new(), is_in_reach: false, is_walled_in: false }
    }

    /// With no room to spare.
    fn kept(&self) -> Taps {
        let Self { ref feet, ref rim, is_in_reach, is_walled_in } = *self;
        Taps {
            feet: feet.iter().copied().map(Tap::from).collect(),
            rim: rim.clone(),
            is_in_reach,
            is_walled_in,
        }
    }

    /// A site gets new drops unless a road is within reach. Existing cable takes none away.
    fn add(&mut self, at: &Place, net: &Net, drops: Drops) -> Result<(), ImportError> {
        let (streets, is_wanted) = (drops.streets, |piece: &Piece| net.contains(&piece.part));
        let mut has_road = false;
        if let Some(reach) = drops.rules.reach {
            let plane = Plane::at(at.at);
            let near =
                streets.segments(at.at, reach + TOUCH_METRES).map_err(|crowded| crowded.by_reach(reach))?;
            for &segment in &near {
                let (piece, ends) = (streets.piece_of(segment), streets.ends(segment));
                if !is_wanted(piece) {
                    continue;
                }
                let (is_road, span) = (streets.ways[piece.way].role == Role::Road, plane.span(ends, reach));
                let mut shares = Vec::from_iter(span.into_iter().flat_map(Plane::rim));
                // An earlier plan stopped just at the rim, and its end has since been joined to what it touches.
                if !is_road && span.is_none() {
                    let is_near = |end: &usize| plane.metres(ends[*end]) <= reach + TOUCH_METRES;
                    let stops = |&end: &usize| {
                        streets.is_end_of_whole(streets.spot(segment, end as f64))
                            || turns_back(streets, segment, end, &near)
                    };
                    shares.extend((0..2).filter(is_near).filter(stops).map(|end| end as f64));
                }
                self.is_in_reach |= span.is_some() || !shares.is_empty();
                has_road |= is_road && span.is_some();
                self.rim.extend(shares.into_iter().map(|share| streets.spot(segment, share)));
            }
        }
        if let Some(reach) = drops.rules.reach.filter(|_| has_road) {
            // A wide building's walls lie beyond the reach.
            let is_beyond = |foot: &Foot| Plane::at(at.at).metres(foot.spot.at) > reach;
            self.feet.extend(drops.own(at, &is_wanted)?.into_iter().filter(is_beyond));
        } else {
            self.feet.extend(drops.all(at, &is_wanted)?);
        }
        Ok(())
    }

    fn note_walls(&mut self, at: &Place, drops: Drops) -> Result<(), ImportError> {
        let mut crossings = self.feet.iter().map(|&foot| drops.crosses_a_building(at, foot));
        let clear = crossings.find(|crosses| !matches!(crosses, Ok(true))).transpose()?;
        self.is_walled_in = !self.feet.is_empty() && clear.is_none();
        Ok(())
    }
}

impl Taps {
    fn drops(&self) -> impl Iterator<Item = Spot> {
        self.feet.iter().map(|foot| foot.spot)
    }

    /// Once the streets are cut for them.
    fn take_access(&mut self, streets: &Streets) -> Access {
        let nodes = |spots: &mut dyn Iterator<Item = Spot>| {
            let mut nodes = Vec::from_iter(spots.filter_map(|spot| streets.node_at(spot)));
            nodes.sort_unstable();
            nodes.dedup();
            nodes[..].into()
        };
        let drops = nodes(&mut self.drops());
        let door = |foot: Tap| foot.door.and_then(|door| Some((streets.node_at(foot.spot)?, *door)));
        let doors = Vec::from_iter(std::mem::take(&mut self.feet).into_iter().filter_map(door))[..].into();
        Access {
            drops,
            doors,
            rim: nodes(&mut std::mem::take(&mut self.rim).into_iter()),
            is_in_reach: self.is_in_reach,
        }
    }

    fn finding(&self, site: &Site, rules: Rules) -> Option<(Kind, String)> {
        let shortest = self.feet.iter().map(|foot| foot.metres).min_by(f64::total_cmp);
        Some(match shortest {
            _ if site.is_unwanted => (Kind::Unwanted, "its `serve` is 0".into()),
            _ if site.at.is_none() => (Kind::Unreachable, "its outline is not in the file".into()),
            _ if self.is_in_reach => return None,
            None => (
                Kind::Unreachable,
                format!(
                    "no drop of up to {} m leads from {} to a usable road",
                    rules.longest_drop, site.name
                ),
            ),
            Some(_) if self.is_walled_in => {
                (Kind::ThroughBuilding, "every drop from it crosses another site's building".into())
            }
            Some(metres) if metres > rules.reach.unwrap_or(2.0 * SPARE_METRES) => {
                (Kind::LongDrop, format!("its shortest drop is {metres:.0} m"))
            }
            Some(_) => return None,
        })
    }
}
