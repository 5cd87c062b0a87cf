//! The joined lines as a graph that can be searched by place, and cut anywhere.

use super::chains::{self, Tracing};
pub use super::feet::{Approach, Foot, Segment, Side, Tap};
use super::legs::{Leg, Legs};
use super::pieces::{Piece, SAME_METRES, Spot};
use super::ways::{Way, Ways};
use crate::earth::Position;
use crate::hashing::HashSet;
use crate::join::{self, Crowded, Index, Joined};
use crate::parallel::drop_aside;
use crate::price::role::Role;
use crate::read::place::Place;
use crate::read::report::{Kind, Report};
use crate::{Budget, ImportError};
use disjoint::DisjointSet;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, RangeInclusive};
use steiner::lists::listed;

const BYTES_PER_FINDING: usize = 600;
const PIECES_PER_CHUNK: usize = 1024;

pub struct Streets {
    pub ways: Vec<Way>,
    pub nodes: Vec<Position>,
    pub pieces: Vec<Piece>,
    pub legs: Legs,
    pub tracing: Tracing,
    /// False for the variants of an instance from 0.4 or before, which has one wall for each road and joins up no half-built
    /// drop. They must differ from it by their change alone.
    pub is_of_this_release: bool,
    /// False likewise for 0.5, whose drops ran through other sites' buildings, and which linked fewer lines that touch.
    pub spares_buildings: bool,
    /// False likewise for 0.6, which placed a spot on a long leg by its degrees.
    pub measures_spots: bool,
    /// Straight new cable across a gap between two nodes.
    pub links: Vec<[usize; 2]>,
    /// So many of them, at the start, are between roads.
    pub gaps: usize,
    /// By piece, each node after its centimetres along that, in order.
    cuts: Vec<Vec<(u64, usize)>>,
    index: Index<Side>,
    roles: Vec<Role>,
}

impl Streets {
    pub fn new(ways: Vec<Way>, nodes: Vec<Position>, mut pieces: Vec<Piece>, tracing: Tracing) -> Self {
        let wholes = chains::wholes(&pieces, &ways, tracing);
        for whole in &wholes {
            whole.steps.iter().for_each(|&(piece, _)| pieces[piece].whole = (whole.steps[0].0, whole.ends));
        }
        let legs = Legs::new(&wholes, &pieces, &ways, tracing);
        drop(wholes);
        let side = |segment: usize| {
            let Leg { ends, piece, .. } = legs.all[segment];
            (ends, Side { segment: segment as u32, piece: piece as u32, ends })
        };
        let index = Index::of(legs.all.len(), side).for_wide_searches();
        let roles = [Role::Road, Role::Existing, Role::ExistingDrop].into_iter();
        let roles = roles.filter(|&role| ways.iter().any(|way| way.role == role)).collect();
        let cuts = vec![Vec::new(); pieces.len()];
        Self {
            ways,
            nodes,
            pieces,
            legs,
            tracing,
            is_of_this_release: true,
            spares_buildings: true,
            measures_spots: true,
            links: Vec::new(),
            gaps: 0,
            cuts,
            index,
            roles,
        }
    }

    pub fn has(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }

    pub fn way_of(&self, piece: usize) -> &Way {
        &self.ways[self.pieces[piece].way]
    }

    pub fn join(
        Ways { ways, lines, way_of_line, forbidden, .. }: Ways,
        budget: &Budget,
        report: &mut Report,
    ) -> Result<Self, ImportError> {
        budget.spend(join::bytes_of_cuts(lines.iter().map(|line| line.positions.len()).sum(), 0))?;
        let mut joined = join::join(&lines, &forbidden, &[], 0.0)?;
        // Existing cable runs along the roads, so its meetings with them are no news.
        let key = |at: &Position| at.map(f64::to_bits);
        let touched = HashSet::from_iter(joined.touches.iter().map(|gap| key(&gap.at)));
        let roads = lines.par_iter().zip(&way_of_line).filter(|(_, way)| ways[**way].role == Role::Road);
        let ends =
            roads.flat_map_iter(|(line, _)| line.positions.first().into_iter().chain(line.positions.last()));
        let road_ends = HashSet::from_par_iter(ends.map(key).filter(|own| touched.contains(own)));
        joined.touches.retain(|gap| road_ends.contains(&key(&gap.at)));
        drop_aside((lines, forbidden));
        budget.spend(BYTES_PER_FINDING * (joined.touches.len() + joined.crossings.found.len()))?;
        let nodes = std::mem::take(&mut joined.nodes);
        let piece = |join::Piece { line, ends, bends, .. }| {
            Piece::new(way_of_line[line], ends, bends.into_iter(), &nodes).in_short_strides(&nodes)
        };
        // A street that is drawn twice, and cut in other places each time, has a node at each position.
        let mut drawn = HashSet::default();
        joined.pieces.retain(|&join::Piece { line, ends: [one, other], ref bends, .. }| {
            let Way { role, class, level, price, .. } = &ways[way_of_line[line]];
            *role != Role::Road
                || !bends.is_empty()
                || drawn.insert((one.min(other), one.max(other), class, *level, price.to_bits()))
        });
        drop(drawn);
        let pieces = std::mem::take(&mut joined.pieces).into_par_iter().map(piece).collect();
        let streets = Self::new(ways, nodes, pieces, Tracing::ByShape);
        streets.report_meetings(&joined, &way_of_line, report);
        Ok(streets)
    }

    fn report_meetings(&self, joined: &Joined, way_of_line: &[usize], report: &mut Report) {
        let road = |line: usize| Some(&self.ways[way_of_line[line]]).filter(|way| way.role == Role::Road);
        for (gap, way) in joined.touches.iter().filter_map(|gap| Some((gap, road(gap.line)?))) {
            report.add(
                Kind::Joined,
                &way.name,
                "another line ends on it here, and was joined to it",
                Some(gap.at),
            );
        }
        for (at, way) in joined.partings.iter().filter_map(|&(line, at)| Some((at, road(line)?))) {
            report.add(Kind::Bridge, &way.name, "it shares a point with a road on another level", Some(at));
        }
        for &([one, other], at) in &joined.crossings.found {
            let Some((one, other)) = road(one).zip(road(other)) else { continue };
            let (kind, why) = match one.level.layer == other.level.layer {
                true => (Kind::Crossing, "with no shared point, so one was taken for a bridge"),
                false => (Kind::Bridge, "on another level"),
            };
            report.add(kind, &one.name, format!("it crosses {} {why}", other.name), Some(at));
        }
        if !joined.crossings.is_complete {
            report.add(Kind::Crossing, "", "there are too many more crossings to list", None);
        }
    }

    /// At least those within so many metres.
    pub fn segments(&self, centre: Position, metres: f64) -> Result<Vec<Segment>, Crowded> {
        let used = self
            .index
            .around(centre, metres)?
            .into_iter()
            .filter(|side| self.pieces[side.piece as usize].is_used);
        Ok(used.map(|side| side.segment as usize).collect())
    }

    /// The same in any order, be they used or not.
    pub fn each_side(&self, centre: Position, metres: f64, found: impl FnMut(&Side)) -> Result<(), Crowded> {
        self.index.each_around(centre, metres, found)
    }

    /// At least those that cross a straight line.
    pub fn segments_along(&self, leg: [Position; 2]) -> Result<Vec<Segment>, Crowded> {
        Ok(self.index.within(leg)?.into_iter().map(|side| side.segment as usize).collect())
    }

    pub fn vertex(&self, piece: usize, index: usize) -> Spot {
        let (at, along) = self.pieces[piece].polyline[index];
        Spot { piece, along, at }
    }

    /// It stands for all that the segment runs along.
    pub fn piece_of(&self, segment: Segment) -> &Piece {
        &self.pieces[self.legs.all[segment].piece]
    }

    pub fn ends(&self, segment: Segment) -> [Position; 2] {
        self.legs.all[segment].ends
    }

    pub fn spot(&self, segment: Segment, share: f64) -> Spot {
        self.legs.spot(segment, share, self.measures_spots, &self.pieces)
    }

    /// Of each segment of the wanted pieces that is within so many metres, nearest first.
    pub fn feet(
        &self,
        centre: Position,
        most: f64,
        is_wanted: impl Fn(&Piece) -> bool,
    ) -> Result<Vec<Foot>, Crowded> {
        let place = std::cell::LazyCell::new(|| Place::point(centre));
        self.approaches_from(centre, 0.0, most, is_wanted, place).map(|all| self.landed(all))
    }

    /// The same, from a point or from walls.
    pub fn feet_of(
        &self,
        place: &Place,
        most: f64,
        is_wanted: impl Fn(&Piece) -> bool,
    ) -> Result<Vec<Foot>, Crowded> {
        self.approaches(place, most, is_wanted).map(|all| self.landed(all))
    }

    pub fn approaches(
        &self,
        place: &Place,
        most: f64,
        is_wanted: impl Fn(&Piece) -> bool,
    ) -> Result<Vec<Approach>, Crowded> {
        self.approaches_from(place.at, place.radius, most, is_wanted, place)
    }

    fn landed(&self, all: Vec<Approach>) -> Vec<Foot> {
        all.into_iter().map(|own| self.land(own)).collect()
    }

    pub fn land(&self, Approach { segment, share, metres, .. }: Approach) -> Foot {
        self.foot(segment, (share, metres))
    }

    /// Many searches find nothing, and then need no place to be worked out.
    fn approaches_from(
        &self,
        centre: Position,
        radius: f64,
        most: f64,
        is_wanted: impl Fn(&Piece) -> bool,
        place: impl Deref<Target = Place>,
    ) -> Result<Vec<Approach>, Crowded> {
        let mut all = Vec::new();
        self.each_side(centre, most + radius, |side| {
            let piece = &self.pieces[side.piece as usize];
            all.extend(
                (piece.is_used && is_wanted(piece)).then(|| Approach::of(side, &place, most)).flatten(),
            );
        })?;
        Approach::sort(&mut all);
        Ok(all)
    }

    /// Nothing can be found by its place from then on.
    pub fn drop_index(&mut self) {
        drop_aside((
            std::mem::take(&mut self.legs),
            std::mem::replace(&mut self.index, Index::new([].into_iter())),
        ));
    }

    pub fn foot(&self, segment: Segment, (share, metres): (f64, f64)) -> Foot {
        Foot { spot: self.spot(segment, share), segment, share, metres, rounds_barrier: false, door: None }
    }

    /// The end of its piece that a spot is at.
    pub fn end_at(&self, Spot { piece, along, .. }: Spot) -> Option<usize> {
        let piece = &self.pieces[piece];
        [along, piece.metres() - along]
            .iter()
            .position(|&metres| metres <= SAME_METRES)
            .map(|end| piece.ends[end])
    }

    pub fn is_end_of_whole(&self, spot: Spot) -> bool {
        self.end_at(spot).is_some_and(|node| self.pieces[spot.piece].whole.1.contains(&node))
    }

    /// The node at a spot, which is made if need be.
    pub fn cut(&mut self, spot: Spot) -> usize {
        self.node_at(spot).unwrap_or_else(|| {
            let (cuts, along) = (&mut self.cuts[spot.piece], centimetres(spot.along));
            cuts.insert(cuts.partition_point(|own| own.0 < along), (along, self.nodes.len()));
            self.nodes.push(spot.at);
            self.nodes.len() - 1
        })
    }

    /// As if each were [cut](Self::cut) in turn.
    pub fn cut_all(&mut self, spots: &[Spot]) {
        let key = |turn: usize| {
            let spot = spots[turn];
            self.node_at(spot).is_none().then(|| (spot.piece, centimetres(spot.along), turn))
        };
        let mut new = listed(true, spots.len(), |turns, new| new.extend(turns.filter_map(key)));
        new.par_sort_unstable();
        new.dedup_by_key(|&mut (piece, along, _)| (piece, along));
        let mut turns = Vec::from_par_iter(new.par_iter().map(|own| own.2));
        turns.par_sort_unstable();
        let mut nodes = vec![0; spots.len()];
        turns.iter().zip(self.nodes.len()..).for_each(|(&turn, node)| nodes[turn] = node);
        self.nodes.par_extend(turns.into_par_iter().map(|turn| spots[turn].at));
        self.cuts.par_chunks_mut(PIECES_PER_CHUNK).enumerate().for_each(|(chunk, all)| {
            let [from, to] =
                [chunk, chunk + 1].map(|end| new.partition_point(|own| own.0 < end * PIECES_PER_CHUNK));
            for own in new[from..to].chunk_by(|one, next| one.0 == next.0) {
                let cuts = &mut all[own[0].0 % PIECES_PER_CHUNK];
                cuts.reserve_exact(own.len());
                cuts.extend(own.iter().map(|&(_, along, turn)| (along, nodes[turn])));
                cuts.sort();
            }
        });
    }

    pub fn node_at(&self, spot: Spot) -> Option<usize> {
        let cuts = &self.cuts[spot.piece];
        let cut = || cuts.binary_search_by_key(&centimetres(spot.along), |own| own.0).ok();
        self.end_at(spot).or_else(|| Some(cuts[cut()?].1))
    }

    /// The nodes on this much of a piece, in order, and how far along it each is.
    pub fn stops(&self, piece: usize, span: RangeInclusive<f64>) -> impl Iterator<Item = (usize, f64)> {
        let (cuts, [first, last]) =
            (&self.cuts[piece], [span.start(), span.end()].map(|&end| centimetres(end)));
        let cuts =
            cuts[cuts.partition_point(|own| own.0 < first)..].iter().take_while(move |own| own.0 <= last);
        let Piece { ends: [from, to], .. } = self.pieces[piece];
        let metres = self.pieces[piece].metres();
        let first = (*span.start() <= SAME_METRES).then_some((from, 0.0));
        let last = (*span.end() >= metres - SAME_METRES).then_some((to, metres));
        first.into_iter().chain(cuts.map(|&(along, node)| (node, along as f64 / 100.0))).chain(last)
    }

    pub fn count_cuts(&self, piece: usize) -> usize {
        self.cuts[piece].len()
    }

    /// Each piece, with each node that it was cut at.
    fn all_cuts(&self) -> impl Iterator<Item = (usize, usize)> {
        self.cuts.iter().enumerate().flat_map(|(piece, cuts)| cuts.iter().map(move |own| (piece, own.1)))
    }

    pub fn find_parts(&mut self) {
        let is_free = |way: &Way| way.role != Role::Road && way.price == 0.0;
        let all = self.joined(|_| true, &self.links);
        let roads = self.joined(|way| way.role == Role::Road, &self.links[..self.gaps]);
        let free = self.joined(is_free, &[]);
        for piece in &mut self.pieces {
            piece.part = all.root_of(piece.ends[0]);
            piece.cluster = match &self.ways[piece.way] {
                way if way.role == Role::Road => roads.root_of(piece.ends[0]),
                way if is_free(way) => free.root_of(piece.ends[0]),
                _ => self.nodes.len() + piece.whole.0,
            };
        }
    }

    fn joined(&self, is_wanted: impl Fn(&Way) -> bool, links: &[[usize; 2]]) -> DisjointSet {
        let mut parts = DisjointSet::with_len(self.nodes.len());
        let cuts = self.all_cuts();
        let ends = self.pieces.iter().map(|piece| piece.ends[1]).enumerate();
        let own = ends.chain(cuts).filter(|&(piece, _)| is_wanted(self.way_of(piece)));
        for [one, other] in
            own.map(|(piece, node)| [self.pieces[piece].ends[0], node]).chain(links.iter().copied())
        {
            parts.join(one, other);
        }
        parts
    }

    /// Looks at the streets as they would be with no existing cable, if there is any. Their parts are then the clusters.
    pub fn without_cable<T>(&mut self, look: impl FnOnce(&Self) -> T) -> Option<T> {
        (self.has(Role::Road) && self.roles.len() > 1).then(|| {
            let roles = std::mem::replace(&mut self.roles, vec![Role::Road]);
            let parts = Vec::from_iter(self.pieces.iter().map(|piece| piece.part));
            for piece in &mut self.pieces {
                (piece.part, piece.is_used) = (piece.cluster, self.ways[piece.way].role == Role::Road);
            }
            let seen = look(self);
            self.pieces
                .iter_mut()
                .zip(parts)
                .for_each(|(piece, part)| (piece.part, piece.is_used) = (part, true));
            self.roles = roles;
            seen
        })
    }

    /// Each part's metres, and its first piece.
    pub fn lengths(&self) -> BTreeMap<usize, (f64, usize)> {
        let mut lengths = BTreeMap::new();
        for (number, piece) in self.pieces.iter().enumerate().filter(|(_, piece)| piece.is_used) {
            lengths.entry(piece.part).or_insert((0.0, number)).0 += piece.metres();
        }
        lengths
    }

    /// All other parts are islands.
    pub fn keep(&mut self, parts: &BTreeSet<usize>, report: &mut Report) {
        for (_, (metres, first)) in self.lengths().into_iter().filter(|(part, _)| !parts.contains(part)) {
            let detail = format!("it is part of {metres:.0} m that meet none of the other roads");
            report.add(Kind::Island, &self.way_of(first).name, detail, Some(self.vertex(first, 0).at));
        }
        self.pieces.iter_mut().for_each(|piece| piece.is_used = parts.contains(&piece.part));
        let ends = self.pieces.iter().filter(|piece| !piece.is_used).flat_map(|piece| piece.ends);
        let cuts = self.all_cuts().filter(|(piece, _)| !self.pieces[*piece].is_used);
        let lost: HashSet<_> = ends.chain(cuts.map(|(_, node)| node)).collect();
        self.links.retain(|link| !lost.contains(&link[0]));
    }
}

fn centimetres(metres: f64) -> u64 {
    (metres * 100.0).round() as u64
}
