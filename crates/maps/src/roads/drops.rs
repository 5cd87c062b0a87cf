//! The spots that a site's straight drops lead to. What is allowed is decided first, and only then are the nearest kept.

use super::Rules;
use super::ground::Ground;
use super::streets::{Foot, Piece, Streets};
use crate::earth::{self, Plane, Position};
use crate::join::{Crowded, Index, NEAR_METRES, TOUCH_METRES};
use crate::legend::Role;
use std::collections::{HashMap, HashSet};

/// No drop is this much longer than a site's shortest straight one, or the plan would leave the roads for the fields.
pub const SPARE_METRES: f64 = 100.0;
const FIRST_SEARCH_METRES: f64 = 50.0;
/// An existing drop is a site's own if it ends this near, whatever other sites there are.
const OWN_METRES: f64 = 1.0;

#[derive(Clone, Copy)]
pub struct Drops<'a> {
    pub streets: &'a Streets,
    pub ground: &'a Ground,
    pub rules: Rules,
    /// Of all sites, wanted or not.
    pub places: &'a Index<Position>,
    /// Whether a drop may slant round the end of a forbidden barrier.
    pub may_round: bool,
}

/// Which pieces a search may end at.
pub type Wanted<'a> = &'a dyn Fn(&Piece) -> bool;

impl Drops<'_> {
    /// Nearest first.
    pub fn all(self, at: Position, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let mut feet = self.own(at, is_wanted)?;
        feet.extend(self.new_ones(at, is_wanted)?);
        // A drop round a barrier is one more choice, and takes no other away.
        if feet.iter().any(|foot| foot.rounds_barrier) {
            feet.extend(Self { may_round: false, ..self }.new_ones(at, is_wanted)?);
        }
        feet.sort_by(|one, other| one.metres.total_cmp(&other.metres));
        Ok(feet)
    }

    /// Roads are chosen as if there were no existing cable, so that more of it never takes a drop away.
    fn new_ones(self, at: Position, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (mut feet, longest) = (Vec::new(), self.rules.longest_drop);
        let shortest = match self.shortest(at, Role::Road, longest, is_wanted)? {
            None => self.shortest(at, Role::Existing, longest, is_wanted)?,
            road => road,
        };
        if let Some(most) = shortest.map(|foot| longest.min(foot.metres + SPARE_METRES)) {
            feet.extend(self.nearest(at, Role::Road, most, self.rules.drops, is_wanted)?);
            feet.extend(self.to_cables(at, most, is_wanted)?);
        }
        Ok(feet)
    }

    /// To each existing cable, so that none takes another's place. Beyond the first few, a drop is left out if it is of no use:
    /// free cable leads to its end from one that costs no more, and there is no reach by which it might serve a neighbour.
    fn to_cables(self, at: Position, most: f64, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (mut kept, mut clusters) = (Vec::new(), HashMap::new());
        if !self.streets.has(Role::Existing) {
            return Ok(kept);
        }
        for foot in self.nearest(at, Role::Existing, most, usize::MAX, is_wanted)? {
            let cost = self.ground.rate([at, foot.spot.at])?.map_or(0.0, |rate| rate.price * foot.metres);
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
    pub fn own(self, at: Position, is_wanted: Wanted) -> Result<Vec<Foot>, Crowded> {
        let (streets, mut pieces, mut own) = (self.streets, HashSet::new(), Vec::new());
        if !streets.has(Role::ExistingDrop) {
            return Ok(own);
        }
        let is_drop = |piece: &Piece| streets.ways[piece.way].role == Role::ExistingDrop;
        let mut feet = streets.feet(at, NEAR_METRES, |piece| is_drop(piece) && is_wanted(piece))?;
        feet.retain(|foot| pieces.insert(foot.spot.piece));
        for foot in feet {
            let polyline = &streets.pieces[foot.spot.piece].polyline;
            let mut is_own = foot.metres <= OWN_METRES;
            for end in [0, polyline.len() - 1].map(|index| polyline[index].0) {
                let metres = earth::metres(at, end);
                let is_nearer = |&other: &Position| earth::metres(other, end) < metres;
                is_own = is_own
                    || (metres <= NEAR_METRES
                        && streets.feet(end, TOUCH_METRES, |piece| !is_drop(piece))?.is_empty()
                        && !self.places.around(end, metres)?.iter().any(is_nearer)
                        && self.ground.allows([at, foot.spot.at])?);
            }
            own.extend(is_own.then_some(foot));
        }
        Ok(own)
    }

    /// Looks ever further, since most of what is sought is near.
    pub fn shortest(
        self,
        at: Position,
        role: Role,
        most: f64,
        is_wanted: Wanted,
    ) -> Result<Option<Foot>, Crowded> {
        if !self.streets.has(role) || self.ground.areas.surround(at)? {
            return Ok(None);
        }
        let mut metres = FIRST_SEARCH_METRES;
        loop {
            match self.nearest(at, role, metres.min(most), 1, is_wanted)?.first() {
                None if metres < most => metres *= 2.0,
                found => return Ok(found.copied()),
            }
        }
    }

    /// So `few` on each cluster, lest scraps of road crowd out the street. Nearest first.
    fn nearest(
        self,
        at: Position,
        role: Role,
        most: f64,
        few: usize,
        is_wanted: Wanted,
    ) -> Result<Vec<Foot>, Crowded> {
        let (streets, way) = (self.streets, |piece: &Piece| &self.streets.ways[piece.way]);
        let is_open =
            |piece: &Piece| way(piece).role == role && way(piece).level.is_on_ground && is_wanted(piece);
        let mut feet = Vec::from_iter(streets.feet(at, most, is_open)?.into_iter().rev());
        let (mut chosen, mut counts) = (Vec::<Foot>::new(), HashMap::new());
        let (mut done, mut passed) = (HashSet::new(), HashSet::new());
        while let Some(foot) = feet.pop() {
            let (piece, end) = (&streets.pieces[foot.spot.piece], streets.end_at(foot.spot));
            let (count, price) = (counts.entry(piece.cluster).or_insert(0), way(piece).price.to_bits());
            if *count == few || done.contains(&piece.whole.0) || (foot.rounds_barrier && !chosen.is_empty()) {
                continue;
            }
            // A road that only leads on from a nearer one, at the same price, is not another road.
            let is_sequel = role == Role::Road
                && end.is_some_and(|end| {
                    passed.contains(&(end, price))
                        || chosen.iter().any(|other| streets.end_at(other.spot) == Some(end))
                });
            if !is_sequel {
                if !self.ground.allows([at, foot.spot.at])? {
                    // The end of a barrier may only be where it was no longer drawn, so that is a last resort.
                    let rounds_barrier = !self.ground.areas.blocks([at, foot.spot.at])?;
                    if (!rounds_barrier || (self.may_round && chosen.is_empty()))
                        && let Some(other) = self.aslant(at, foot)?.filter(|other| other.metres <= most)
                    {
                        feet.insert(
                            feet.partition_point(|own| own.metres > other.metres),
                            Foot { rounds_barrier, ..other },
                        );
                    }
                    continue;
                }
                *count += 1;
                chosen.push(foot);
            }
            done.insert(piece.whole.0);
            passed.extend(piece.whole.1.map(|end| (end, price)));
        }
        Ok(chosen)
    }

    /// The nearest spot of a segment that is allowed, if its foot is not.
    fn aslant(self, at: Position, foot: Foot) -> Result<Option<Foot>, Crowded> {
        let share = self.ground.in_sight(at, self.streets.ends(foot.segment), foot.share)?;
        let Some(share) = share else { return Ok(None) };
        let spot = self.streets.spot(foot.segment, share);
        let metres = Plane::at(at).metres(spot.at);
        Ok(self.ground.allows([at, spot.at])?.then_some(Foot { spot, share, metres, ..foot }))
    }
}
