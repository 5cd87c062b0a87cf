//! Finds where lines and points meet.

use super::flyovers::flyovers;
use super::index::{Crowded, Index};
use super::joined::{Gap, Line, NEAR_METRES, TOUCH_METRES};
use crate::earth::{self, Position, key};
use crate::hashing::{HashMap, HashSet};
use crate::parallel::{drop_aside, firsts, in_order, retain};
use disjoint::DisjointSet;
use geo::LineLocatePoint;
use rayon::prelude::*;
use steiner::lists::listed;

/// Lines that lie on one another are all cut by all that lies on them. Beyond this many cuts, and one for each
/// position given, the graph would outgrow its file.
const FREE_CUTS: usize = 100_000;

const BYTES_PER_CUT: usize = 300;

/// The most memory that cuts take, beyond what is reckoned for each position.
pub fn bytes_of_cuts(positions: usize, points: usize) -> usize {
    BYTES_PER_CUT * FREE_CUTS.min(positions.saturating_mul(positions + points))
}

/// A distinct position, by its number. Those of the points come first.
pub type Place = usize;

#[derive(Clone, Copy)]
pub struct Vertex {
    pub place: Place,
    /// Metres from the line's start.
    pub along: f64,
}

#[derive(Default)]
pub struct Meetings {
    pub positions: Vec<Position>,
    pub place_of_point: Vec<Place>,
    pub lines: Vec<Vec<Vertex>>,
    /// Places that are one node.
    pub sets: DisjointSet,
    /// Vertices to be added to each line.
    pub cuts: Vec<Vec<Vertex>>,
    pub touches: Vec<Gap>,
    pub partings: Vec<(usize, Position)>,
    pub snaps: Vec<Gap>,
    pub misses: Vec<Gap>,
    /// The first point at each place that has one.
    point_at: Vec<usize>,
    /// How often lines pass, end at or touch each place.
    uses: Vec<usize>,
    /// The same, without the lines that are built.
    new_uses: Vec<usize>,
    is_built: Vec<bool>,
    /// The lines that each point's place lies on.
    lies_on: HashSet<(Place, usize)>,
    /// Where a level passes over or under another. A line that ends there does not come down.
    aloft: HashSet<Place>,
    /// Where the file itself says which ends meet.
    stacked: HashSet<Place>,
    cuts_left: usize,
}

/// A line, and the first vertex of one of its segments.
type Segment = (usize, usize);

/// The spot on a segment that is nearest to some place.
struct Foot {
    line: usize,
    /// The vertex that it is at, if any.
    vertex: Option<Place>,
    position: Position,
    along: f64,
    metres: f64,
}

impl Foot {
    /// As GeoJSON has it, a segment is straight in longitude and latitude.
    fn on(line: usize, vertices: [Vertex; 2], positions: &[Position], place: Place) -> Self {
        let centre = positions[place];
        let [from, to] = vertices.map(|vertex| earth::beside(centre, positions[vertex.place]));
        let scale = earth::metres_per_degree(centre);
        let flat = |position: Position| [0, 1].map(|axis| (position[axis] - centre[axis]) * scale[axis]);
        let share = geo::Line::new(flat(from), flat(to)).line_locate_point(&geo::Point::new(0.0, 0.0));
        let between = |from: f64, to: f64| from + share.unwrap_or(0.0) * (to - from);
        let position = [0, 1].map(|axis| between(from[axis], to[axis]));
        let along = between(vertices[0].along, vertices[1].along);
        let off = |vertex: &Vertex| (vertex.along - along).abs();
        let vertex = nearest(vertices, off).filter(|vertex| off(vertex) <= TOUCH_METRES);
        let [east, north] = flat(position);
        let vertex = vertex.map(|vertex| vertex.place);
        Self { line, vertex, position: earth::wrapped(position), along, metres: east.hypot(north) }
    }
}

pub fn find(
    lines: &[Line],
    forbidden: &[Line],
    points: &[Position],
    reach: f64,
) -> Result<Meetings, Crowded> {
    let mut meetings = Meetings::new(lines, forbidden, points);
    let all = listed(true, meetings.lines.len(), |lines, all| {
        for (line, vertices) in lines.map(|line| (line, &meetings.lines[line])) {
            let ends = |pair: &[Vertex]| [pair[0], pair[1]].map(|vertex| meetings.positions[vertex.place]);
            all.extend(vertices.windows(2).map(ends).zip((0..).map(|start| (line, start))));
        }
    });
    let segments = Index::of(all.len(), |place| all[place]);
    drop(all);
    let mut probes: Vec<_> = meetings.lines.iter().flat_map(|line| ends(line)).collect();
    probes.extend(0..meetings.point_at.len());
    probes.par_sort_unstable();
    probes.dedup();
    // Most ends are near only the lines that they are on, and nothing comes of those.
    let Meetings { lines: traced, positions, point_at, .. } = &meetings;
    retain(&mut probes, |&place| {
        let is_other = |&(line, start): &Segment| {
            let own = [start, start + 1].map(|index| traced[line][index]);
            own.iter().all(|own| own.place != place)
                && Foot::on(line, own, positions, place).metres <= NEAR_METRES
        };
        place < point_at.len()
            || !segments.dismiss(segments.glance_around(positions[place], NEAR_METRES).keeping(is_other))
    });
    let mut misses = Vec::new();
    let positions = Vec::from_iter(probes.iter().map(|&place| meetings.positions[place]));
    for (place, glance) in
        probes.into_iter().zip(in_order(&positions, |&at| segments.glance_around(at, NEAR_METRES)))
    {
        misses.extend(meetings.touch(place, lines, segments.finish(glance)?)?.map(|foot| (place, foot)));
    }
    let mut snapped = meetings.snap_ends(lines, false, reach)?;
    let joined_to_new = snapped.clone();
    snapped.extend(meetings.snap_ends(lines, true, reach)?);
    for place in 0..meetings.point_at.len() {
        let is_alone = meetings.uses[place] == 0 && !snapped.contains(&place);
        if is_alone && meetings.snap_to_line(place, (lines, &segments), reach, true)? {
            snapped.insert(place);
        }
        // Built cable never keeps a point from the line that it would have had.
        let is_alone = meetings.new_uses[place] == 0 && !joined_to_new.contains(&place);
        if is_alone && meetings.snap_to_line(place, (lines, &segments), reach, false)? {
            snapped.insert(place);
        }
    }
    let closed: HashSet<_> = meetings.snaps.iter().map(|gap| (gap.point, gap.line)).collect();
    meetings.misses.retain(|gap| !closed.contains(&(gap.point, gap.line)));
    // A road's junction is often near a third road, and its points and loose ends are the ones to doubt.
    misses.retain(|&(place, _)| place < meetings.point_at.len() || meetings.uses[place] == 1);
    misses.retain(|(place, _)| !snapped.contains(place));
    let misses: Vec<_> = misses.iter().map(|(place, foot)| meetings.gap(*place, foot)).collect();
    meetings.misses.extend(misses);
    drop_aside(segments);
    Ok(meetings)
}

/// Of each position. Only an end has one, however often it is repeated.
fn storeys(line: &Line) -> impl Iterator<Item = u32> {
    let ([first, last], all) = ([line.positions.first(), line.positions.last()], &line.positions);
    let repeats = all.iter().take_while(|&at| Some(at) == first).count();
    all.iter().enumerate().map(move |(turn, at)| {
        let is_end = [turn < repeats, Some(at) == last];
        is_end.iter().position(|&is_it| is_it).map_or(0, |end| line.storeys[end])
    })
}

pub fn measure(line: &mut [Vertex], positions: &[Position]) {
    for end in 1..line.len() {
        let [from, to] = [end - 1, end].map(|index| positions[line[index].place]);
        line[end].along = line[end - 1].along + earth::metres(from, to);
    }
}

fn ends(line: &[Vertex]) -> [Place; 2] {
    [line[0].place, line[line.len() - 1].place]
}

impl Meetings {
    fn new(lines: &[Line], forbidden: &[Line], points: &[Position]) -> Self {
        let (mut this, flyovers) = (Self::default(), flyovers(lines.iter().chain(forbidden)));
        // Each position that is given, with its level and its storey.
        let given = listed(true, points.len() + lines.len(), |numbers, given| {
            for number in numbers {
                let Some(line) = number.checked_sub(points.len()).map(|line| &lines[line]) else {
                    given.push((points[number], 0, 0));
                    continue;
                };
                given.extend(
                    line.positions.iter().zip(storeys(line)).map(|(&at, storey)| (at, line.level, storey)),
                );
            }
        });
        let apart = |&(at, level, storey): &(Position, i8, u32)| {
            let is_over = level != 0 && storey == 0 && flyovers.contains(&(key(at), level));
            // What has no storey there meets the first.
            (if is_over { level } else { 0 }, storey.max(1))
        };
        let mut places = firsts(given.len(), |own| Some((key(given[own].0), apart(&given[own]))));
        let mut place_of = |this: &mut Self, own: usize| {
            let (position, _, storey) = given[own];
            places[own] = match places[own] {
                first if first < own => places[first],
                _ => {
                    let apart = apart(&given[own]);
                    this.partings.extend((apart != (0, 1)).then_some((this.lines.len(), position)));
                    this.aloft.extend((apart.0 != 0).then_some(this.positions.len()));
                    this.add_place(position)
                }
            };
            this.stacked.extend((storey > 0).then_some(places[own]));
            places[own]
        };
        for point in 0..points.len() {
            let place = place_of(&mut this, point);
            this.place_of_point.push(place);
            this.point_at.resize(this.positions.len(), point);
        }
        let mut turns = points.len()..;
        for line in lines {
            let mut vertices: Vec<Vertex> = Vec::with_capacity(line.positions.len());
            for own in turns.by_ref().take(line.positions.len()) {
                let place = place_of(&mut this, own);
                if vertices.last().is_some_and(|last| last.place == place) {
                    continue;
                }
                vertices.push(Vertex { place, along: 0.0 });
                this.uses[place] += 1;
                this.new_uses[place] += usize::from(!line.is_built);
            }
            this.lines.push(vertices);
        }
        this.lines.par_iter_mut().for_each(|line| measure(line, &this.positions));
        this.is_built = lines.iter().map(|line| line.is_built).collect();
        this.cuts = vec![Vec::new(); lines.len()];
        this.cuts_left = FREE_CUTS + points.len() + this.uses.iter().sum::<usize>();
        this
    }

    fn add_place(&mut self, position: Position) -> Place {
        self.positions.push(position);
        self.uses.push(0);
        self.new_uses.push(0);
        self.sets.add_singleton()
    }

    /// Joins a place to each line that it lies on. Returns the nearest line that it just misses.
    fn touch(&mut self, place: Place, lines: &[Line], near: Vec<Segment>) -> Result<Option<Foot>, Crowded> {
        let (mut own, mut neighbours, mut feet) = (HashMap::default(), HashSet::default(), Vec::new());
        for segment in near {
            match self.vertices(segment) {
                [this, other] | [other, this] if this.place == place => {
                    own.insert(segment.0, this.along);
                    neighbours.insert((other.place, lines[segment.0].is_built));
                }
                _ => feet.push(self.foot(place, segment)),
            }
        }
        let levels: HashSet<_> = own.keys().map(|&line| lines[line].level).collect();
        // An end in the middle of a bridge stays up there.
        let lies_on =
            feet.iter().filter(|foot| foot.metres <= TOUCH_METRES).map(|foot| (&foot.line, &foot.along));
        let is_midway = lies_on.chain(&own).any(|(&line, along)| {
            let metres = self.lines[line].last().map_or(0.0, |end| end.along);
            !lines[line].is_built
                && levels.contains(&lines[line].level)
                && (TOUCH_METRES..metres - TOUCH_METRES).contains(along)
        });
        let comes_down = !is_midway
            && !self.aloft.contains(&place)
            && [self.uses[place], self.new_uses[place]].contains(&1);
        let is_level = |level| levels.is_empty() || levels.contains(&level) || (level == 0 && comes_down);
        let leads_to = |vertex, is_built| neighbours.contains(&(vertex, is_built));
        // What a place leads to anyway is no meeting, or a short line would be bypassed.
        feet.retain(|foot| {
            foot.metres <= NEAR_METRES
                && !(self.stacked.contains(&place)
                    && foot.vertex.is_some_and(|own| self.stacked.contains(&own)))
                && is_level(lines[foot.line].level)
                && !foot.vertex.is_some_and(|vertex| {
                    leads_to(vertex, false) || leads_to(vertex, lines[foot.line].is_built)
                })
                && own.get(&foot.line).is_none_or(|along| (along - foot.along).abs() > 2.0 * NEAR_METRES)
        });
        feet.sort_by(|one, other| one.line.cmp(&other.line).then(one.metres.total_cmp(&other.metres)));
        feet.dedup_by_key(|foot| foot.line);
        let (touched, missed): (Vec<_>, Vec<_>) =
            feet.into_iter().partition(|foot| foot.metres <= TOUCH_METRES);
        if place < self.point_at.len() {
            let lines = own.into_keys().chain(touched.iter().map(|foot| foot.line));
            self.lies_on.extend(lines.map(|line| (place, line)));
        }
        for foot in &touched {
            self.attach(place, foot)?;
            self.touches.push(self.gap(place, foot));
        }
        Ok(nearest(missed, |foot| foot.metres))
    }

    /// Joins the ends of the built lines, or of the others, to points within reach. Returns the places that it joined.
    fn snap_ends(&mut self, lines: &[Line], is_built: bool, reach: f64) -> Result<HashSet<Place>, Crowded> {
        let points = Index::new((0..self.point_at.len()).map(|place| ([self.positions[place]; 2], place)));
        let (mut seen, mut gaps, mut with_dead_ends) = (HashSet::default(), Vec::new(), HashSet::default());
        // New lines are judged together, as roads or as routes. A built one is judged alone, so that another never parts it.
        let judged = |line: usize| is_built.then_some(line);
        let uses = if is_built { &self.uses } else { &self.new_uses };
        for (line, given) in lines.iter().enumerate().filter(|(_, line)| line.is_built == is_built) {
            for (end, _) in ends(&self.lines[line]).into_iter().zip(given.may_snap).filter(|&(_, may)| may) {
                let at = self.positions[end];
                if !seen.insert(end) {
                    continue;
                }
                let apart = |point: Place| (point, 1e3 * earth::kilometres(self.positions[point], at));
                let candidates = points.around(at, reach)?.into_iter().map(apart);
                match nearest(candidates, |&(_, metres)| metres).filter(|&(_, metres)| metres <= reach) {
                    None => with_dead_ends.extend((uses[end] == 1).then(|| judged(line))),
                    Some((point, _))
                        if self.lies_on.contains(&(point, line)) || self.sets.is_joined(end, point) => {}
                    Some((point, metres)) => {
                        gaps.push((end, point, Gap { line, point: Some(self.point_at[point]), at, metres }));
                    }
                }
            }
        }
        let mut snapped = HashSet::default();
        for (end, point, gap) in gaps {
            if with_dead_ends.contains(&judged(gap.line)) || (uses[end] > 1 && uses[point] > 0) {
                self.misses.push(gap);
            } else {
                self.sets.join(end, point);
                snapped.extend([end, point]);
                self.snaps.push(gap);
            }
        }
        Ok(snapped)
    }

    /// Joins a place to the nearest line, if one is within reach, and to all that lie on that one there.
    fn snap_to_line(
        &mut self,
        place: Place,
        (lines, segments): (&[Line], &Index<Segment>),
        reach: f64,
        may_be_built: bool,
    ) -> Result<bool, Crowded> {
        let mut near = segments.around(self.positions[place], reach)?;
        near.retain(|own| {
            lines[own.0].passes.as_ref().is_none_or(|all| !all.contains(&self.point_at[place]))
        });
        let mut feet = Vec::from_iter(near.into_iter().map(|segment| self.foot(place, segment)));
        feet.sort_by(|one, other| one.metres.total_cmp(&other.metres));
        let first = feet.iter().find(|foot| may_be_built || !self.is_built[foot.line]);
        let Some(first) = first.filter(|foot| foot.metres <= reach) else { return Ok(false) };
        self.snaps.push(self.gap(place, first));
        let mut lines = HashSet::default();
        let is_there = |foot: &&Foot| earth::is_within(foot.position, first.position, TOUCH_METRES);
        for foot in feet.iter().filter(is_there).filter(|foot| lines.insert(foot.line)) {
            self.attach(place, foot)?;
        }
        Ok(true)
    }

    fn attach(&mut self, place: Place, foot: &Foot) -> Result<(), Crowded> {
        self.cuts_left = self.cuts_left.checked_sub(1).ok_or(Crowded(foot.position))?;
        let on_line = foot.vertex.unwrap_or_else(|| {
            let new = if foot.metres <= TOUCH_METRES { place } else { self.add_place(foot.position) };
            self.cuts[foot.line].push(Vertex { place: new, along: foot.along });
            new
        });
        self.sets.join(place, on_line);
        self.uses[place] += 1;
        self.uses[on_line] += 1;
        if !self.is_built[foot.line] && (self.new_uses[place] > 0 || place < self.point_at.len()) {
            self.new_uses[place] += 1;
            self.new_uses[on_line] += 1;
        }
        Ok(())
    }

    fn vertices(&self, (line, start): Segment) -> [Vertex; 2] {
        [start, start + 1].map(|index| self.lines[line][index])
    }

    fn foot(&self, place: Place, segment: Segment) -> Foot {
        Foot::on(segment.0, self.vertices(segment), &self.positions, place)
    }

    fn gap(&self, place: Place, foot: &Foot) -> Gap {
        let point = self.point_at.get(place).copied();
        Gap { line: foot.line, point, at: self.positions[place], metres: foot.metres }
    }
}

fn nearest<T>(items: impl IntoIterator<Item = T>, metres: impl Fn(&T) -> f64) -> Option<T> {
    items.into_iter().min_by(|one, other| metres(one).total_cmp(&metres(other)))
}
