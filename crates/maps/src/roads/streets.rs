//! The joined lines as a graph that can be searched by place, and cut anywhere.

use super::report::{Kind, Report};
use super::ways::{Way, Ways};
use crate::avoid::Areas;
use crate::earth::{self, Plane, Position};
use crate::join::{self, Crowded, Index, Joined, NEAR_METRES};
use crate::legend::Role;
use crate::{Budget, ImportError};
use disjoint::DisjointSet;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

const BYTES_PER_FINDING: usize = 600;
/// A cut this near an end is that end.
const SAME_METRES: f64 = 0.02;

/// The part of a way between two nodes.
pub struct Piece {
    pub way: usize,
    pub ends: [usize; 2],
    /// Each position, and how many metres from the start it is.
    pub polyline: Vec<(Position, f64)>,
    /// False on an island.
    pub is_used: bool,
}

/// A piece, and the first position of one of its segments.
pub type Segment = (usize, usize);

#[derive(Clone, Copy)]
pub struct Spot {
    pub piece: usize,
    pub along: f64,
    pub at: Position,
}

pub struct Streets {
    pub ways: Vec<Way>,
    pub nodes: Vec<Position>,
    pub pieces: Vec<Piece>,
    /// Straight new cable across a gap between two nodes.
    pub links: Vec<[usize; 2]>,
    /// By piece, and by centimetres along it.
    cuts: BTreeMap<(usize, u64), usize>,
    index: Index<Segment>,
}

impl Piece {
    pub fn new(
        way: usize,
        ends: [usize; 2],
        bends: impl Iterator<Item = Position>,
        nodes: &[Position],
    ) -> Self {
        let positions = [nodes[ends[0]]].into_iter().chain(bends).chain([nodes[ends[1]]]);
        let measure = |last: &mut (Position, f64), at| {
            *last = (at, last.1 + if last.0 == at { 0.0 } else { earth::metres(last.0, at) });
            Some(*last)
        };
        Self { way, ends, polyline: positions.scan((nodes[ends[0]], 0.0), measure).collect(), is_used: true }
    }

    pub fn metres(&self) -> f64 {
        self.polyline.last().map_or(0.0, |&(_, along)| along)
    }
}

impl Streets {
    pub fn new(ways: Vec<Way>, nodes: Vec<Position>, pieces: Vec<Piece>) -> Self {
        let segments = pieces.iter().enumerate().flat_map(|(number, piece)| {
            piece
                .polyline
                .windows(2)
                .enumerate()
                .map(move |(start, leg)| ([leg[0].0, leg[1].0], (number, start)))
        });
        let index = Index::new(segments).for_wide_searches();
        Self { ways, nodes, pieces, links: Vec::new(), cuts: BTreeMap::new(), index }
    }

    /// Each node where a link ends inside a piece, that piece's place among those that are used, and the metres along it.
    pub fn cuts_of_links(&self) -> impl Iterator<Item = (usize, usize, f64)> {
        let used: Vec<_> = (0..self.pieces.len()).filter(|&piece| self.pieces[piece].is_used).collect();
        let ends: HashSet<_> = self.links.iter().flatten().collect();
        let cuts = self.cuts.iter().filter(move |(_, node)| ends.contains(node));
        cuts.filter_map(move |(&(piece, along), &node)| {
            Some((node, used.binary_search(&piece).ok()?, along as f64 / 100.0))
        })
    }

    /// `cuts` are as [`Self::cuts_of_links`] gave them. A link to a piece that is gone goes with it.
    pub fn restore_links(&mut self, mut links: Vec<[usize; 2]>, cuts: &[(usize, usize, f64)]) {
        self.cuts.extend(cuts.iter().map(|&(node, piece, along)| ((piece, centimetres(along)), node)));
        let nodes: HashSet<_> =
            self.pieces.iter().flat_map(|piece| piece.ends).chain(cuts.iter().map(|cut| cut.0)).collect();
        links.retain(|link| link.iter().all(|end| nodes.contains(end)));
        self.links = links;
    }

    pub fn join(
        Ways { ways, lines, way_of_line }: Ways,
        snap: f64,
        areas: &Areas,
        budget: &Budget,
        report: &mut Report,
    ) -> Result<Self, ImportError> {
        budget.spend(join::bytes_of_cuts(lines.iter().map(|line| line.positions.len()).sum(), 0))?;
        let mut joined = join::join(&lines, &[], 0.0)?;
        // Existing cable runs along the roads, so its meetings with them are no news.
        let roads = lines.iter().zip(&way_of_line).filter(|(_, way)| ways[**way].role == Role::Road);
        let ends = roads.flat_map(|(line, _)| [line.positions.first(), line.positions.last()]).flatten();
        let road_ends: HashSet<_> = ends.map(|at| at.map(f64::to_bits)).collect();
        joined.touches.retain(|gap| road_ends.contains(&gap.at.map(f64::to_bits)));
        drop((lines, road_ends));
        budget.spend(
            BYTES_PER_FINDING * (joined.touches.len() + joined.misses.len() + joined.crossings.found.len()),
        )?;
        let nodes = std::mem::take(&mut joined.nodes);
        let piece = |join::Piece { line, ends, bends, .. }| {
            Piece::new(way_of_line[line], ends, bends.into_iter(), &nodes)
        };
        let pieces = std::mem::take(&mut joined.pieces).into_iter().map(piece).collect();
        let mut streets = Self::new(ways, nodes, pieces);
        streets.report_meetings(&joined, &way_of_line, report);
        streets.close_gaps(&joined, &way_of_line, snap, areas, report)?;
        streets.tie_in_existing(areas, report)?;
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
            let (kind, why) = match one.level == other.level {
                true => (Kind::Crossing, "with no shared point, so one was taken for a bridge"),
                false => (Kind::Bridge, "on another level"),
            };
            report.add(kind, &one.name, format!("it crosses {} {why}", other.name), Some(at));
        }
        if !joined.crossings.is_complete {
            report.add(Kind::Crossing, "", "there are too many more crossings to list", None);
        }
    }

    fn close_gaps(
        &mut self,
        joined: &Joined,
        way_of_line: &[usize],
        snap: f64,
        areas: &Areas,
        report: &mut Report,
    ) -> Result<(), Crowded> {
        let key = |at: Position| at.map(f64::to_bits);
        let missing: HashSet<_> = joined.misses.iter().map(|gap| key(gap.at)).collect();
        let road_ends = self
            .pieces
            .iter()
            .filter(|piece| self.ways[piece.way].role == Role::Road)
            .flat_map(|piece| piece.ends);
        let ends: HashMap<_, _> =
            road_ends.map(|end| (key(self.nodes[end]), end)).filter(|(at, _)| missing.contains(at)).collect();
        for gap in &joined.misses {
            let way = way_of_line[gap.line];
            let Some(&end) = ends.get(&key(gap.at)).filter(|_| self.ways[way].role == Role::Road) else {
                continue;
            };
            let is_other = |piece: &Piece| piece.way == way && !piece.ends.contains(&end);
            let feet =
                if gap.metres <= snap { self.feet(gap.at, NEAR_METRES, is_other)? } else { Vec::new() };
            if !self.link(end, feet.first(), areas, report)? {
                let detail = format!("a road ends {:.1} m from it", gap.metres);
                report.add(Kind::NearMiss, &self.ways[way].name, detail, Some(gap.at));
            }
        }
        Ok(())
    }

    /// A cable may have been surveyed apart from the roads, or drawn along older ones. Where the two do not lie on one
    /// another, a node of either can be linked to the other if that is near.
    fn tie_in_existing(&mut self, areas: &Areas, report: &mut Report) -> Result<(), Crowded> {
        if self.ways.iter().all(|way| way.role != Role::Existing) {
            return Ok(());
        }
        let [mut on_road, mut on_cable] = [(); 2].map(|()| vec![false; self.nodes.len()]);
        for piece in &self.pieces {
            let marks = if self.ways[piece.way].role == Role::Road { &mut on_road } else { &mut on_cable };
            piece.ends.iter().for_each(|&end| marks[end] |= self.ways[piece.way].role != Role::ExistingDrop);
        }
        for node in (0..on_road.len()).filter(|&node| on_road[node] != on_cable[node]) {
            let is_other = |piece: &Piece| match &self.ways[piece.way] {
                Way { role: Role::Road, level: 0, .. } => on_cable[node],
                Way { role: Role::Existing, level: 0, .. } => {
                    on_road[node]
                        && (piece.polyline.len() > 2
                            || !piece.ends.iter().all(|&end| on_road.get(end) == Some(&true)))
                }
                _ => false,
            };
            let feet = self.feet(self.nodes[node], NEAR_METRES, is_other)?;
            self.link(node, feet.first(), areas, report)?;
        }
        Ok(())
    }

    fn link(
        &mut self,
        node: usize,
        foot: Option<&(Spot, f64)>,
        areas: &Areas,
        report: &mut Report,
    ) -> Result<bool, Crowded> {
        let Some(&(spot, metres)) = foot else { return Ok(false) };
        if areas.blocks([self.nodes[node], spot.at])? {
            return Ok(false);
        }
        let link = [node, self.cut(spot)];
        self.links.push(link);
        let detail = format!("cable may cross a gap of {metres:.1} m to it, at the price of a drop");
        report.add(
            Kind::Linked,
            &self.ways[self.pieces[spot.piece].way].name,
            detail,
            Some(self.nodes[node]),
        );
        Ok(true)
    }

    /// At least those within so many metres.
    pub fn segments(&self, centre: Position, metres: f64) -> Result<Vec<Segment>, Crowded> {
        let mut segments = self.index.around(centre, metres)?;
        segments.retain(|&(piece, _)| self.pieces[piece].is_used);
        segments.sort_unstable();
        Ok(segments)
    }

    pub fn ends(&self, (piece, start): Segment) -> [Position; 2] {
        [start, start + 1].map(|index| self.pieces[piece].polyline[index].0)
    }

    pub fn spot(&self, segment @ (piece, start): Segment, share: f64) -> Spot {
        let [from, to] = [start, start + 1].map(|index| self.pieces[piece].polyline[index].1);
        let at = earth::to_centimetres(earth::between(self.ends(segment), share));
        Spot { piece, along: from + share * (to - from), at }
    }

    /// The nearest spot of each wanted piece within so many metres, with its distance, nearest first.
    pub fn feet(
        &self,
        centre: Position,
        most: f64,
        is_wanted: impl Fn(&Piece) -> bool,
    ) -> Result<Vec<(Spot, f64)>, Crowded> {
        let mut segments = self.segments(centre, most)?;
        segments.retain(|&(piece, _)| is_wanted(&self.pieces[piece]));
        let plane = std::cell::LazyCell::new(|| Plane::at(centre));
        let nearest = |segments: &[Segment]| {
            let feet = segments.iter().map(|&segment| (segment, plane.foot(self.ends(segment))));
            let (segment, (share, metres)) = feet.min_by(|one, other| one.1.1.total_cmp(&other.1.1))?;
            (metres <= most).then(|| (self.spot(segment, share), metres))
        };
        let mut feet: Vec<_> = segments.chunk_by(|one, other| one.0 == other.0).filter_map(nearest).collect();
        feet.sort_by(|one, other| one.1.total_cmp(&other.1));
        Ok(feet)
    }

    /// The end of its piece that a spot is at.
    pub fn end_at(&self, Spot { piece, along, .. }: Spot) -> Option<usize> {
        let piece = &self.pieces[piece];
        [along, piece.metres() - along]
            .iter()
            .position(|&metres| metres <= SAME_METRES)
            .map(|end| piece.ends[end])
    }

    /// The node at a spot, which is made if need be.
    pub fn cut(&mut self, spot: Spot) -> usize {
        self.end_at(spot).unwrap_or_else(|| {
            *self.cuts.entry((spot.piece, centimetres(spot.along))).or_insert_with(|| {
                self.nodes.push(spot.at);
                self.nodes.len() - 1
            })
        })
    }

    /// The nodes on this much of a piece, in order, and how far along it each is.
    pub fn stops(&self, piece: usize, span: RangeInclusive<f64>) -> impl Iterator<Item = (usize, f64)> {
        let cuts = self.cuts.range((piece, centimetres(*span.start()))..=(piece, centimetres(*span.end())));
        let Piece { ends: [from, to], .. } = self.pieces[piece];
        let metres = self.pieces[piece].metres();
        let first = (*span.start() <= SAME_METRES).then_some((from, 0.0));
        let last = (*span.end() >= metres - SAME_METRES).then_some((to, metres));
        first.into_iter().chain(cuts.map(|(&(_, along), &node)| (node, along as f64 / 100.0))).chain(last)
    }

    /// A plan can use only the connected parts of the streets that have one of the `sources`. With none it is one tree, on
    /// the part that most of `wanted` is in. Both are pieces.
    pub fn keep_usable(&mut self, sources: &[usize], wanted: &[usize], report: &mut Report) {
        let mut parts = DisjointSet::with_len(self.nodes.len());
        let cuts = self.cuts.iter().map(|(&(piece, _), &node)| [self.pieces[piece].ends[0], node]);
        for [one, other] in
            self.pieces.iter().map(|piece| piece.ends).chain(cuts).chain(self.links.iter().copied())
        {
            parts.join(one, other);
        }
        // Each part's sites, its length and its first piece.
        let mut sizes: BTreeMap<usize, (usize, f64, usize)> = BTreeMap::new();
        for (number, piece) in self.pieces.iter().enumerate() {
            sizes.entry(parts.root_of(piece.ends[0])).or_insert((0, 0.0, number)).1 += piece.metres();
        }
        for &piece in wanted {
            sizes.entry(parts.root_of(self.pieces[piece].ends[0])).and_modify(|size| size.0 += 1);
        }
        let largest =
            sizes.iter().max_by(|(_, one), (_, other)| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
        let mut usable: HashSet<_> =
            sources.iter().map(|&piece| parts.root_of(self.pieces[piece].ends[0])).collect();
        usable.extend(largest.map(|(&part, _)| part).filter(|_| sources.is_empty()));
        for (_, &(_, metres, first)) in sizes.iter().filter(|(part, _)| !usable.contains(part)) {
            let Piece { way, ends, .. } = self.pieces[first];
            let detail = format!("it is part of {metres:.0} m that meet none of the other roads");
            report.add(Kind::Island, &self.ways[way].name, detail, Some(self.nodes[ends[0]]));
        }
        self.pieces
            .iter_mut()
            .for_each(|piece| piece.is_used = usable.contains(&parts.root_of(piece.ends[0])));
        self.links.retain(|link| usable.contains(&parts.root_of(link[0])));
    }
}

fn centimetres(metres: f64) -> u64 {
    (metres * 100.0).round() as u64
}
