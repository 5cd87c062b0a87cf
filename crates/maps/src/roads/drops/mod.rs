//! The spots that a site's straight drops lead to. What is allowed is decided first, and only then are the nearest kept.

mod doors;
mod nearby;
mod slanting;

use self::nearby::Nearby;
use super::chains::Tracing;
use super::neighbours::Neighbours;
use super::pieces::{Piece, SAME_METRES};
use super::points::Point;
use super::rules::Rules;
use super::streets::{Approach, Foot, Streets};
use crate::earth;
use crate::hashing::{HashMap, HashSet};
use crate::join::{Crowded, Index, NEAR_METRES, TOUCH_METRES};
use crate::price::ground::Ground;
use crate::price::role::Role;
use crate::read::place::Place;

/// No drop is this much longer than a site's shortest straight one, or the plan would leave the roads for the fields.
pub const SPARE_METRES: f64 = 100.0;
const FIRST_SEARCH_METRES: f64 = 50.0;
/// Beyond this a search costs more than to see whether anything leads out at all.
const WIDE_SEARCH_METRES: f64 = 200.0;
/// An existing drop is a site's own if it ends this near, whatever other sites there are.
const OWN_METRES: f64 = 1.0;
/// A wall that runs beside a road for this long has a drop at each end, since the cable may come from either side.
const FRONT_METRES: f64 = 25.0;
/// A further drop to a road ends this many times its length from the others. So a street corner gets none, and a hairpin does.
const APART: f64 = 1.5;
/// That a site looks at.
const USUAL_ROADS: usize = 14;

#[derive(Clone, Copy)]
pub struct Drops<'a> {
    pub streets: &'a Streets,
    pub ground: &'a Ground,
    pub rules: Rules,
    /// Of all sites, wanted or not, if any drop is built already.
    pub places: &'a Index<&'a Place>,
    /// `None` if a drop may run through another site's building.
    pub neighbours: Option<&'a Neighbours<'a>>,
    /// Whether a drop may slant round the end of a forbidden barrier.
    pub may_round: bool,
    /// Whether a drop may leave a building anywhere, and not only where that is nearest to its foot.
    pub from_any_wall: bool,
    /// Whether it may cross a forbidden main road that the tariffs have no price for.
    pub is_last_resort: bool,
    /// Whether to look at the sites as an import does, for which none [stays](Point::stays).
    pub is_as_imported: bool,
}

/// Which pieces a search may end at.
pub type Wanted<'a> = &'a (dyn Fn(&Piece) -> bool + Sync);

impl Drops<'_> {
    /// Nearest first.
    pub fn all(self, at: &Place, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (mut feet, new_ones) = (self.own(at, is_wanted)?, self.new_ones(at, is_wanted)?);
        if let Some(others) = self.last_resort(at).filter(|_| new_ones.is_empty()) {
            return others.all(at, is_wanted);
        }
        feet.extend(new_ones);
        // A drop round a barrier is one more choice, and takes no other away.
        if feet.iter().any(|foot| foot.rounds_barrier) {
            feet.extend(Self { may_round: false, ..self }.new_ones(at, is_wanted)?);
        }
        feet.sort_by(|one, other| one.metres.total_cmp(&other.metres));
        Ok(feet)
    }

    pub fn stays(self, point: &Point) -> bool {
        point.stays && !self.is_as_imported
    }

    /// For a site that has none of these drops.
    pub fn last_resort(self, at: &Place) -> Option<Self> {
        let may_cross = !self.is_last_resort && self.ground.barriers.has_roads();
        self.by_any_wall(at).or(may_cross.then_some(Self {
            is_last_resort: true,
            from_any_wall: false,
            ..self
        }))
    }

    pub fn through_buildings(self) -> Self {
        Self { neighbours: None, ..self }
    }

    pub fn crosses_a_building(self, at: &Place, foot: Foot) -> Result<bool, Crowded> {
        self.neighbours.map_or(Ok(false), |all| all.block(at, foot.drop_from(at)))
    }

    fn allows(self, at: &Place, foot: Foot) -> Result<bool, Crowded> {
        Ok(!self.crosses_a_building(at, foot)? && self.ground_allows(at, foot)?)
    }

    fn ground_allows(self, at: &Place, foot: Foot) -> Result<bool, Crowded> {
        let rate = self.ground.rate(foot.drop_from(at))?;
        Ok(rate.is_some_and(|rate| self.is_last_resort || !rate.is_last_resort))
    }

    /// Roads are chosen as if there were no existing cable, so that more of it never takes a drop away.
    fn new_ones(self, at: &Place, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (open, longest) = (self.through_buildings(), self.rules.longest_drop);
        let shortest = match open.shortest(at, Role::Road, longest, is_wanted)? {
            None => open.shortest(at, Role::Existing, longest, is_wanted)?,
            road => road,
        };
        let Some(most) = shortest.map(|foot| longest.min(foot.metres + SPARE_METRES)) else {
            return Ok(Vec::new());
        };
        let mut feet = self.within(at, most, is_wanted)?;
        // A house in a closed yard is still to be served.
        for others in self.by_any_wall(at).into_iter().chain([open]).filter(|_| self.neighbours.is_some()) {
            if feet.is_empty() {
                feet = others.within(at, most, is_wanted)?;
            }
        }
        Ok(feet)
    }

    fn within(self, at: &Place, most: f64, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let mut feet = Vec::new();
        for foot in self.nearest(at, Role::Road, most, Some(self.rules.drops), is_wanted)? {
            feet.push(foot);
            feet.extend(self.ends_of_front(at, foot)?.into_iter().filter(|end| end.metres <= most));
        }
        feet.extend(self.at_walls(at, is_wanted)?);
        feet.extend(self.to_cables(at, most, is_wanted)?);
        Ok(feet)
    }

    /// Wherever a line that costs anything meets a building's wall. All are as near, and the cable may come by any.
    fn at_walls(self, at: &Place, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (streets, mut feet) = (self.streets, Vec::new());
        if at.is_point() || !streets.is_of_this_release {
            return Ok(feet);
        }
        let is_open = |piece: &Piece| {
            let way = &streets.ways[piece.way];
            way.role != Role::ExistingDrop && way.price > 0.0 && way.level.is_on_ground && is_wanted(piece)
        };
        for Foot { segment, .. } in streets.feet_of(at, SAME_METRES, is_open)? {
            for approach in at.approaches(streets.ends(segment), SAME_METRES) {
                let foot = streets.foot(segment, approach);
                feet.extend(self.allows(at, foot)?.then_some(foot));
            }
        }
        Ok(feet)
    }

    /// The first and the last spot of a foot's road that are as near to a building as the foot is, if they are far from it.
    fn ends_of_front(self, at: &Place, foot: Foot) -> Result<Vec<Foot>, Crowded> {
        let (streets, most, mut front) = (self.streets, foot.metres + TOUCH_METRES, Vec::new());
        if 2.0 * at.radius < FRONT_METRES {
            return Ok(front);
        }
        let road = streets.pieces[foot.spot.piece].whole.0;
        for Foot { segment, .. } in streets.feet_of(at, most, |piece| piece.whole.0 == road)? {
            for approach in at.approaches(streets.ends(segment), most) {
                let other = streets.foot(segment, approach);
                front.extend(self.allows(at, other)?.then_some(other));
            }
        }
        front.sort_by_key(|other| (other.segment, other.share.abs().to_bits()));
        let ends = front.first().into_iter().chain(front.last()).copied();
        Ok(ends.filter(|end| !earth::is_within(end.spot.at, foot.spot.at, FRONT_METRES / 2.0)).collect())
    }

    /// To each existing cable, so that none takes another's place. Beyond the first few, a drop is left out if it is of no use:
    /// free cable leads to its end from one that costs no more, and there is no reach by which it might serve a neighbour.
    fn to_cables(self, at: &Place, most: f64, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (mut kept, mut clusters) = (Vec::new(), HashMap::default());
        if !self.streets.has(Role::Existing) {
            return Ok(kept);
        }
        for foot in self.nearest(at, Role::Existing, most, Some(usize::MAX), is_wanted)? {
            let cost = self.ground.rate(foot.drop_from(at))?.map_or(0.0, |rate| rate.price * foot.metres);
            let (count, least) =
                clusters.entry(self.streets.pieces[foot.spot.piece].cluster).or_insert((0, cost));
            if *count < self.rules.drops || cost < *least || self.rules.reach.is_some() {
                (*count, *least) = (*count + 1, least.min(cost));
                kept.push(foot);
            }
        }
        Ok(kept)
    }

    /// On the drops that were built to this place. One that was surveyed ends at a wall, or some metres off, and is then the
    /// nearest site's.
    pub fn own(self, at: &Place, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (streets, mut pieces, mut own) = (self.streets, HashSet::default(), Vec::new());
        if !streets.has(Role::ExistingDrop) {
            return Ok(own);
        }
        let is_drop = |piece: &Piece| streets.ways[piece.way].role == Role::ExistingDrop;
        let mut feet = streets.feet_of(at, NEAR_METRES, |piece| is_drop(piece) && is_wanted(piece))?;
        feet.retain(|foot| pieces.insert(foot.spot.piece));
        for foot in feet {
            let polyline = &streets.pieces[foot.spot.piece].polyline;
            // One that passes a building's corner is still the neighbour's.
            let mut is_own = at.is_point() && foot.metres <= OWN_METRES;
            for end in [0, polyline.len() - 1].map(|index| polyline[index].0) {
                let metres = at.metres(end);
                let is_nearer = |other: &&Place| other.metres(end) < metres;
                is_own = is_own
                    || metres <= OWN_METRES
                    || (metres <= NEAR_METRES
                        && streets.feet(end, TOUCH_METRES, |piece| !is_drop(piece))?.is_empty()
                        && !self.places.around(end, metres)?.iter().any(is_nearer)
                        && self.ground_allows(at, foot)?);
            }
            own.extend(is_own.then_some(foot));
        }
        Ok(own)
    }

    /// Looks ever further, since most of what is sought is near.
    pub fn shortest(
        self,
        at: &Place,
        role: Role,
        most: f64,
        is_wanted: Wanted,
    ) -> Result<Option<Foot>, Crowded> {
        let is_outside = |corner| self.ground.areas.surround(corner).map(|is_inside| !is_inside);
        if !self.streets.has(role)
            || self.starts(at).map(is_outside).find(|own| !matches!(own, Ok(false))).transpose()?.is_none()
        {
            return Ok(None);
        }
        let mut metres = FIRST_SEARCH_METRES;
        loop {
            match self.nearest(at, role, metres.min(most), None, is_wanted)?.first() {
                None if metres < most
                    && !(metres >= WIDE_SEARCH_METRES && self.is_enclosed(at, metres)?) =>
                {
                    metres *= 2.0
                }
                found => return Ok(found.copied()),
            }
        }
    }

    /// So `few` on each cluster, lest scraps of road crowd out the street. The nearest is first, and with `None` is the only one.
    fn nearest(
        self,
        at: &Place,
        role: Role,
        most: f64,
        few: Option<usize>,
        is_wanted: Wanted,
    ) -> Result<Vec<Foot>, Crowded> {
        let (streets, way) = (self.streets, |piece: &Piece| &self.streets.ways[piece.way]);
        let is_open =
            |piece: &Piece| way(piece).role == role && way(piece).level.is_on_ground && is_wanted(piece);
        let mut all = Nearby::new(streets, at, most, is_open)?;
        let (mut next, mut slanting) = (0, Vec::<Foot>::new());
        let (mut chosen, mut counts) = (Vec::<Foot>::new(), HashMap::default());
        let (is_alone, few) = (few.is_none(), few.unwrap_or(1));
        let roads = if is_alone { 0 } else { USUAL_ROADS };
        let mut done = HashSet::with_capacity_and_hasher(roads, Default::default());
        let mut passed = HashSet::with_capacity_and_hasher(2 * roads, Default::default());
        loop {
            if next == all.known().len() {
                let are_full =
                    slanting.is_empty() && !chosen.is_empty() && counts.values().all(|&count| count == few);
                let last = chosen
                    .last()
                    .map(|own| streets.pieces[own.spot.piece].cluster)
                    .filter(|own| counts.contains_key(own));
                if are_full
                    && all.are_the_rest(|piece| {
                        Some(piece.cluster) == last || counts.contains_key(&piece.cluster)
                    })
                {
                    return Ok(chosen);
                }
                all.widen();
            }
            let straight = all.known().get(next).copied();
            // Of two that are as near, one that slants comes later.
            let other = slanting.pop_if(|own| straight.is_none_or(|next| own.metres < next.metres));
            let approach = other.map(|Foot { segment, share, metres, .. }| Approach {
                segment,
                piece: streets.legs.all[segment].piece,
                share,
                metres,
            });
            let Some(approach) = approach.or(straight) else { break };
            next += usize::from(other.is_none());
            let piece = &streets.pieces[approach.piece];
            let count = counts.entry(piece.cluster).or_insert(0);
            if *count == few
                || done.contains(&piece.whole.0)
                || (other.is_some_and(|own| own.rounds_barrier) && !chosen.is_empty())
            {
                continue;
            }
            let foot = other.unwrap_or_else(|| streets.land(approach));
            let (end, price) = (streets.end_at(foot.spot), streets.way_of(foot.spot.piece).price.to_bits());
            // A road that only leads on from a nearer one, at the same price, is not another road.
            let is_sequel = role == Role::Road
                && end.is_some_and(|end| {
                    passed.contains(&(end, price))
                        || chosen.iter().any(|other| streets.end_at(other.spot) == Some(end))
                });
            if !is_sequel {
                if !self.allows(at, foot)? {
                    // The end of a barrier may only be where it was no longer drawn, so that is a last resort.
                    let rounds_barrier =
                        !self.ground_allows(at, foot)? && !self.ground.areas.blocks(foot.drop_from(at))?;
                    if (!rounds_barrier || (self.may_round && chosen.is_empty()))
                        && let Some(other) = self.aslant(at, foot, most)?.filter(|other| other.metres <= most)
                    {
                        slanting.insert(
                            slanting.partition_point(|own| own.metres > other.metres),
                            Foot { rounds_barrier, ..other },
                        );
                    }
                    continue;
                }
                *count += 1;
                chosen.push(foot);
                if is_alone {
                    break;
                }
            }
            done.insert(piece.whole.0);
            passed.extend(piece.whole.1.map(|end| (end, price)));
        }
        // A road that bends round the site gets the drops that are left over, and so crowds out no other.
        let all = all.known();
        for (rank, &approach) in
            all.iter().enumerate().filter(|_| streets.tracing == Tracing::ByShape && few > 1)
        {
            let cluster = streets.pieces[approach.piece].cluster;
            if let Some(count) = counts.get_mut(&cluster).filter(|count| **count < few)
                && let foot = streets.land(approach)
                && (role == Role::Road || streets.way_of(foot.spot.piece).price > 0.0)
                && self.comes_back(foot, &all[..rank], &chosen)
                && self.allows(at, foot)?
            {
                *count += 1;
                chosen.push(foot);
            }
        }
        Ok(chosen)
    }

    /// Whether a line is nearer at a foot than just before and after it, and on another side of the site than its drops.
    fn comes_back(self, foot: Foot, nearer: &[Approach], chosen: &[Foot]) -> bool {
        let streets = self.streets;
        let price = |foot: &Foot| streets.way_of(foot.spot.piece).price;
        let leads_here = |&other: &Approach| {
            let other = streets.ends(other.segment).contains(&foot.spot.at).then(|| streets.land(other));
            other.is_some_and(|other| other.spot.at != foot.spot.at && price(&other) == price(&foot))
        };
        let is_beside = |other: &Foot| earth::is_within(other.spot.at, foot.spot.at, APART * foot.metres);
        !nearer.iter().rev().any(leads_here) && !chosen.iter().any(is_beside)
    }
}
