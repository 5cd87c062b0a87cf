//! The route along a line. A plan's cable has the very points of its edges, and is found by those. Only a line that was drawn
//! otherwise is matched by nearness.

use super::ground::{ROUNDING_METRES, Route, Routes, SAME_METRES};
use crate::ImportError;
use crate::earth::{self, Position};
use crate::model::legend::Edges;
use crate::plan::{Cover, Part, legs};
use crate::price::role::Role;
use std::collections::{BTreeMap, BTreeSet};

/// A road that leaves the line at a sharp angle lies on it for less than the second. The first holds for a short line.
const SHARED_METRES: [f64; 2] = [3.0, 10.0];
/// Twice as far from a line, a fork has twice the metres, and what lies on it has no more.
const FORKING: f64 = 1.5;
/// So much of a line may have no edge under it, or overshoot onto the next.
const SLACK_METRES: f64 = 1.0;
/// Any shorter, and what crosses the line lies as near to it as what runs along it.
const LEAST_METRES: f64 = 0.25;

/// The edges of a road or a duct, and the drop that an edge is of.
type Line = (Option<Edges>, Option<[usize; 2]>);

/// From and to so many metres along the line.
type Span = [f64; 2];

/// An edge that lies on the line, or on a part of it.
struct Course {
    edge: usize,
    polyline: Vec<Position>,
    /// Whether all its legs are the line's.
    is_exact: bool,
    /// How much of it lies there.
    metres: f64,
    spans: Vec<Span>,
}

fn spans(cover: &Cover, polyline: &[Position], beside: f64) -> Result<Vec<Span>, String> {
    let (parts, mut along) =
        (cover.split(polyline, beside).map_err(|fault| ImportError::from(fault).0)?, 0.0);
    let span = |part: &Part| {
        let from = along;
        along += earth::length(&part.polyline);
        part.is_covered.then_some([from, along])
    };
    let count = parts.iter().rposition(|part| part.is_covered).map_or(0, |last| last + 1);
    Ok(parts[..count].iter().filter_map(span).collect())
}

fn length(spans: &[Span]) -> f64 {
    spans.iter().map(|[from, to]| to - from).sum()
}

/// What the courses leave of these spans.
fn bare<'a>(spans: &[Span], courses: impl Iterator<Item = &'a Course>) -> Vec<Span> {
    courses.flat_map(|course| &course.spans).fold(spans.to_vec(), |left, &[start, end]| {
        if left.iter().all(|&[from, to]| to <= start || end <= from) {
            return left;
        }
        let rest = left.into_iter().flat_map(|[from, to]| [[from, to.min(start)], [from.max(end), to]]);
        rest.filter(|[from, to]| from < to).collect()
    })
}

impl Course {
    fn overhangs(&self) -> bool {
        earth::length(&self.polyline) - self.metres > SAME_METRES
    }

    /// Whether it may turn off a line of so many metres before that ends, or is too short to tell.
    fn is_doubtful(&self, line: f64) -> bool {
        !self.is_exact
            && length(&self.spans) < line - SAME_METRES
            && (self.overhangs() || self.metres < SLACK_METRES)
    }
}

impl Routes<'_> {
    /// The edges must make up all of the line, or a change would do less than it says.
    pub fn along(&self, among: impl Iterator<Item = usize>, line: &[Position]) -> Result<Route, String> {
        let (metres, among) = (earth::length(line), Vec::from_iter(among));
        let mut courses = self.courses(among.iter().copied(), line)?;
        let forks = self.forks(&courses, &among, line)?;
        let is_fork = |course: &Course| !course.is_exact && forks.contains(&self.line_of(course.edge));
        // The line may itself take a fork, from a road that goes straight on.
        let is_spare = |own: &Course| {
            length(&bare(&own.spans, courses.iter().filter(|it| !is_fork(it)))) <= SLACK_METRES
        };
        let spare = BTreeSet::from_iter(
            courses.iter().filter(|own| is_fork(own) && is_spare(own)).map(|own| own.edge),
        );
        courses.retain(|course| !spare.contains(&course.edge));
        // What merely lies beside a banned cable is not that cable.
        let (own, banned) =
            (BTreeSet::from_iter(legs(line)), self.banned().flat_map(|polyline| legs(polyline)));
        let mut gone = BTreeSet::from_iter(banned.filter(|leg| own.contains(leg)));
        courses.iter().flat_map(|course| legs(&course.polyline)).for_each(|leg| _ = gone.remove(&leg));
        courses.retain(|course| course.is_exact || gone.is_empty());
        let cable = self.single_file(&courses, line);
        let mut gaps = bare(&[[0.0, metres]], cable.iter().copied());
        gaps.retain(|[from, to]| cable.is_empty() || to - from > SLACK_METRES);
        if !gaps.is_empty() {
            let bare = length(&gaps);
            return Err(format!(
                "no route runs along {bare:.0} m of this line; it is banned, or is no road of this map"
            ));
        }
        let mut edges = self.on_top_of(&cable, &courses, metres)?;
        let has_rivals = edges.len() > cable.len();
        self.spare_the_neighbours(&mut edges, &cable, line);
        self.spare_built_drops(&mut edges, &cable, &courses, metres);
        let cable = Vec::from_iter(BTreeSet::from_iter(cable.iter().map(|course| course.edge)));
        let road = self.words(cable[0], earth::between([line[0], line[1]], 0.5));
        Ok(Route { edges, cable, has_rivals, words: format!("{metres:.0} m of {road}") })
    }

    fn courses(&self, among: impl Iterator<Item = usize>, line: &[Position]) -> Result<Vec<Course>, String> {
        let (cover, own, mut courses) =
            (Cover::new([line].into_iter()), BTreeSet::from_iter(legs(line)), Vec::new());
        for edge in among {
            let polyline = self.polyline(edge);
            let is_exact = match legs(&polyline).next() {
                Some(_) => legs(&polyline).all(|leg| own.contains(&leg)),
                None => {
                    own.is_empty() && polyline.first().is_some_and(|&at| legs(&[at, line[0]]).count() == 0)
                }
            };
            let metres = length(&spans(&cover, &polyline, SAME_METRES)?);
            if is_exact || metres > 0.0 {
                let spans = spans(&Cover::new([&polyline[..]].into_iter()), line, SAME_METRES)?;
                courses.push(Course { edge, polyline, is_exact, metres, spans });
            }
        }
        Ok(courses)
    }

    fn line_of(&self, edge: usize) -> Line {
        (self.stretches[edge].map(|stretch| stretch.0), self.drop_of(edge))
    }

    /// The lines that part from this one at a steady angle, however small. Each stays half as near for twice as long.
    fn forks(
        &self,
        courses: &[Course],
        among: &[usize],
        line: &[Position],
    ) -> Result<BTreeSet<Line>, String> {
        let mut metres = BTreeMap::<_, [f64; 2]>::new();
        courses
            .iter()
            .for_each(|course| metres.entry(self.line_of(course.edge)).or_default()[0] += course.metres);
        metres.retain(|_, own| own[0] > SLACK_METRES);
        let cover = Cover::new([line].into_iter());
        for &edge in among {
            if let Some([_, wide]) = metres.get_mut(&self.line_of(edge)) {
                *wide += length(&spans(&cover, &self.polyline(edge), 2.0 * SAME_METRES)?);
            }
        }
        Ok(metres.into_iter().filter(|(_, [near, wide])| *wide > FORKING * near).map(|own| own.0).collect())
    }

    /// One edge for each part of the line.
    fn single_file<'a>(&self, courses: &'a [Course], line: &[Position]) -> Vec<&'a Course> {
        let (metres, mut open) = (earth::length(line), BTreeSet::from_iter(legs(line)));
        let ranks = self.ranks(&Vec::from_iter(courses.iter().map(|course| course.edge)));
        let mut ranked = Vec::from_iter(courses.iter().zip(&ranks));
        ranked.sort_by_cached_key(|&(course, rank)| {
            (
                !course.is_exact,
                course.is_doubtful(metres),
                self.is_drop(course.edge) && course.overhangs(),
                rank,
            )
        });
        let mut cable = Vec::<&Course>::new();
        for &(course, _) in &ranked {
            let is_needed = if course.is_exact {
                legs(&course.polyline).all(|leg| open.contains(&leg))
            } else {
                let least = if course.overhangs() { SLACK_METRES } else { LEAST_METRES }.min(metres / 2.0);
                course.metres.min(length(&bare(&course.spans, cable.iter().copied()))) > least
            };
            if is_needed {
                legs(&course.polyline).filter(|_| course.is_exact).for_each(|leg| _ = open.remove(&leg));
                cable.push(course);
                if open.is_empty() {
                    return self.with_specks_in_line(cable, courses);
                }
            }
        }
        for course in cable.clone() {
            let others = Vec::from_iter(cable.iter().copied().filter(|other| other.edge != course.edge));
            if course.metres > LEAST_METRES && bare(&course.spans, others.iter().copied()).is_empty() {
                cable = others;
            }
        }
        let ends = |course: &Course| self.draft.edges[course.edge].ends;
        let mut loose = BTreeSet::new();
        cable.iter().flat_map(|own| ends(own)).for_each(|end| _ = loose.insert(end) || loose.remove(&end));
        let fills_a_gap = |course: &&Course| {
            course.metres <= LEAST_METRES
                && !course.overhangs()
                && ends(course).iter().all(|end| loose.contains(end))
        };
        cable.extend(courses.iter().filter(fills_a_gap));
        cable
    }

    /// Two lines that part at a sharp angle have their first centimetres in common. Of such twins, this takes the one that leads on.
    fn with_specks_in_line<'a>(&self, mut cable: Vec<&'a Course>, courses: &'a [Course]) -> Vec<&'a Course> {
        let ends = |course: &Course| self.draft.edges[course.edge].ends;
        let shape = |course: &Course| BTreeSet::from_iter(legs(&course.polyline));
        for place in 0..cable.len() {
            let own = cable[place];
            if own.is_exact && earth::length(&own.polyline) <= LEAST_METRES {
                let others = cable.iter().filter(|other| other.edge != own.edge);
                let others = BTreeSet::from_iter(others.flat_map(|other| ends(other)));
                let loose =
                    |course: &&Course| ends(course).iter().filter(|end| !others.contains(end)).count();
                let twins = courses.iter().filter(|other| other.is_exact && shape(other) == shape(own));
                cable[place] = [own].into_iter().chain(twins).min_by_key(loose).unwrap_or(own);
            }
        }
        cable
    }

    /// The edges of a cable of so many metres, and of the other lines that lie on it for more than a junction explains.
    fn on_top_of(&self, cable: &[&Course], courses: &[Course], metres: f64) -> Result<Vec<usize>, String> {
        let cover = Cover::new(cable.iter().map(|course| &course.polyline[..]));
        let exact = courses.iter().filter(|course| course.is_exact);
        let mut edges = BTreeSet::from_iter(exact.chain(cable.iter().copied()).map(|course| course.edge));
        let mut lines = BTreeMap::<_, (Vec<_>, f64, f64)>::new();
        for course in courses.iter().filter(|own| own.metres > LEAST_METRES && !edges.contains(&own.edge)) {
            let (own, near, on) = lines.entry(self.line_of(course.edge)).or_default();
            own.push(course.edge);
            *near += course.metres;
            *on += length(&spans(&cover, &course.polyline, ROUNDING_METRES)?).min(course.metres);
        }
        let most = 0.9 * metres;
        for (own, near, on) in lines.into_values() {
            if near >= most.clamp(SHARED_METRES[0], SHARED_METRES[1]) || on >= most.min(SLACK_METRES) {
                edges.extend(own);
            }
        }
        Ok(edges.into_iter().collect())
    }

    /// Built drops from one spot may lie on one another for metres. One that turns off a drop's line is a neighbour's.
    fn spare_built_drops(&self, edges: &mut Vec<usize>, cable: &[&Course], courses: &[Course], metres: f64) {
        let built =
            |edge: usize| self.stretches[edge].filter(|own| own.1 == Role::ExistingDrop).map(|own| own.0);
        let is_new = cable.iter().all(|course| self.is_drop(course.edge));
        if !is_new && cable.iter().any(|course| built(course.edge).is_none()) {
            return;
        }
        let leaves = |course: &&Course| course.overhangs() && (is_new || course.is_doubtful(metres));
        let mut others = BTreeSet::from_iter(courses.iter().filter(leaves).filter_map(|own| built(own.edge)));
        let own = courses.iter().filter(|course| course.is_exact).chain(cable.iter().copied());
        own.filter_map(|course| built(course.edge)).for_each(|drop| _ = others.remove(&drop));
        // A line that ends within an edge does not say whose drop it is.
        if cable.iter().all(|course| !course.overhangs()) {
            edges.retain(|&edge| built(edge).is_none_or(|drop| !others.contains(&drop)));
        }
    }

    /// The line of a drop is that site's. A longer or shorter drop that lies on it begins at another.
    fn spare_the_neighbours(&self, edges: &mut Vec<usize>, cable: &[&Course], line: &[Position]) {
        let start = |edge: usize| self.polyline(self.drop_of(edge)?[0]).first().copied();
        let walls = cable.iter().map(|course| match self.role(course.edge)? {
            Role::ExistingDrop => Some([line[0], line[line.len() - 1]]),
            _ => Some([start(course.edge)?; 2]),
        });
        if let Some(walls) = walls.collect::<Option<Vec<_>>>() {
            let is_own = |at| walls.iter().flatten().any(|&wall| earth::is_within(wall, at, SAME_METRES));
            // A part of a built drop does not say whose it is.
            if cable.iter().any(|course| self.is_drop(course.edge))
                || edges.iter().filter_map(|&edge| start(edge)).any(is_own)
            {
                edges.retain(|&edge| start(edge).is_none_or(is_own));
            }
        }
    }
}
