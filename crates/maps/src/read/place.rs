//! Where a drop may end: at a point, or anywhere on a building's walls.

use super::walls::{self, Walls};
use crate::earth::{self, Plane, Position, STEPS_PER_DEGREE};
use geo::line_intersection::{LineIntersection, line_intersection};
use geo::{Coord, Line};
use serde::{Deserialize, Serialize};

/// A spot this near a wall is on it, since positions are rounded.
const SAME_METRES: f64 = 0.02;

/// A building's rings, and none for a point. A legend holds one for each building, so it is short: each corner is the steps east
/// and north from the one before, and a ring's first from the site's position.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outline(Vec<Vec<i64>>);

impl Outline {
    pub fn new(at: Position, rings: &[Vec<Position>]) -> Self {
        let steps =
            |corner| earth::beside(at, corner).map(|degrees| (degrees * STEPS_PER_DEGREE).round() as i64);
        let ring = |ring: &Vec<Position>| {
            let mut corners = Vec::from_iter(ring.iter().copied().map(steps));
            corners.dedup();
            if corners.len() > 1 && corners.first() == corners.last() {
                corners.pop();
            }
            // So that two drawings of one building are equal.
            let least = (0..corners.len()).min_by_key(|&corner| corners[corner]).unwrap_or(0);
            corners.rotate_left(least);
            if corners.len() > 2 && corners.get(1) > corners.last() {
                corners[1..].reverse();
            }
            let before = [steps(at)].into_iter().chain(corners.iter().copied());
            before.zip(&corners).flat_map(|(from, to)| [to[0] - from[0], to[1] - from[1]]).collect()
        };
        Self(rings.iter().map(ring).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub struct Place {
    /// Of a building, its middle.
    pub at: Position,
    /// From there to the farthest corner.
    pub radius: f64,
    plane: Plane,
    /// A point has none.
    walls: Option<Box<Walls>>,
}

impl Place {
    pub fn point(at: Position) -> Self {
        Self { at, radius: 0.0, plane: Plane::at(at), walls: None }
    }

    pub fn new(at: Position, outline: &Outline) -> Self {
        let (mut place, mut walls) = (Self::point(at), Vec::new());
        for ring in &outline.0 {
            let follow = |last: &mut Position, step: &[i64; 2]| {
                *last = [0, 1].map(|axis| last[axis] + step[axis] as f64 / STEPS_PER_DEGREE);
                Some(place.plane.flat(*last))
            };
            let corners = Vec::from_iter(ring.as_chunks().0.iter().scan(at, follow));
            let sides = corners.iter().zip(corners.iter().cycle().skip(1));
            walls.extend(sides.map(|(&from, &to)| Line::new(from, to)));
        }
        place.radius = walls.iter().map(|wall| length(wall.start)).fold(0.0, f64::max);
        place.walls = (!walls.is_empty()).then(|| Walls::new(walls).into());
        place
    }

    fn walls(&self) -> &Walls {
        self.walls.as_deref().unwrap_or(&walls::NONE)
    }

    pub fn is_point(&self) -> bool {
        self.walls.is_none()
    }

    /// A point is its own one corner.
    pub fn corners(&self) -> impl Iterator<Item = Position> {
        let corners = self.walls().all.iter().map(|wall| self.plane.position(wall.start));
        corners.chain(self.is_point().then_some(self.at))
    }

    pub fn sides(&self) -> impl Iterator<Item = [Position; 2]> {
        self.walls().all.iter().map(|wall| [wall.start, wall.end].map(|end| self.plane.position(end)))
    }

    /// Whether all of another's corners are in it, or on its walls.
    pub fn holds(&self, other: &Self) -> bool {
        let is_in = |at| length(at) <= self.radius + SAME_METRES && self.nearest(at).1 <= SAME_METRES;
        other.corners().all(|corner| is_in(self.plane.flat(corner)))
    }

    /// Whether a straight line enters it. To run along a wall, or to touch a corner, is not to.
    pub fn is_crossed_by(&self, leg: [Position; 2]) -> bool {
        let line = Line::new(self.plane.flat(leg[0]), self.plane.flat(leg[1]));
        if length(foot(line, Coord::zero()).1) >= self.radius {
            return false;
        }
        let (step, mut stops) = (line.delta(), vec![0.0, 1.0]);
        let aside = |at: Coord| step.x * (at.y - line.start.y) - step.y * (at.x - line.start.x);
        for wall in self.walls().near(line, 2.0 * SAME_METRES).iter() {
            let [from, to] = [wall.start, wall.end].map(aside);
            if from.abs() <= 2.0 * SAME_METRES * length(step) {
                stops.push(foot(line, wall.start).0);
            }
            if from * to < 0.0 {
                stops.push(foot(line, wall.start + wall.delta() * (from / (from - to))).0);
            }
        }
        stops.sort_by(f64::total_cmp);
        stops.dedup();
        stops.windows(2).map(|pair| line.start + step * pair[0].midpoint(pair[1])).any(|spot| {
            let is_clear = |&wall: &Line| length(foot(wall, spot).1 - spot) > SAME_METRES;
            self.surrounds(spot) && self.walls().near(Line::new(spot, spot), SAME_METRES).iter().all(is_clear)
        })
    }

    /// The corners of a box round it.
    pub fn bounds(&self) -> [Position; 2] {
        self.corners().fold([self.at; 2], |[low, high], corner| earth::bounds([low, high, corner]))
    }

    /// The shortest drop to a spot. It has no length if the spot is in the building.
    pub fn drop_to(&self, spot: Position) -> [Position; 2] {
        if self.is_point() {
            return [self.at, spot];
        }
        let (end, metres) = self.nearest(self.plane.flat(spot));
        [if metres <= SAME_METRES { spot } else { earth::to_centimetres(self.plane.position(end)) }, spot]
    }

    pub fn metres(&self, spot: Position) -> f64 {
        self.nearest(self.plane.flat(spot)).1
    }

    /// How far along a segment it comes nearest, as a share, and how near. `None` if that is further than `most`.
    pub fn foot(&self, segment: [Position; 2], most: f64) -> Option<(f64, f64)> {
        let of_middle = Some(self.plane.foot(segment)).filter(|foot| foot.1 <= most + self.radius)?;
        if self.is_point() {
            return Some(of_middle);
        }
        let most = most.min(self.walls().range(self.plane.flat(segment[0])) + SAME_METRES);
        self.approaches(segment, most).min_by(|one, other| one.1.total_cmp(&other.1))
    }

    /// Such a foot is no nearer than the root of this, less the radius.
    #[inline]
    pub fn least_square(&self, segment: [Position; 2]) -> f64 {
        self.plane.least_square(segment)
    }

    /// The same for each spot where a segment may be nearest to a building: opposite a corner, through a wall, and at its ends.
    pub fn approaches(&self, segment: [Position; 2], most: f64) -> impl Iterator<Item = (f64, f64)> {
        let road = Line::new(self.plane.flat(segment[0]), self.plane.flat(segment[1]));
        let walls = self.walls().near(road, most);
        let walls = (0..walls.len()).map(move |wall| walls[wall]);
        let of_wall = move |wall: Line| {
            let crossing = match line_intersection(road, wall) {
                Some(LineIntersection::SinglePoint { intersection, .. }) => Some(intersection),
                _ => None,
            };
            crossing.into_iter().chain([wall.start]).map(move |from| {
                let (share, foot) = foot(road, from);
                (share, length(foot - from))
            })
        };
        let ends = [(0.0, road.start), (1.0, road.end)].into_iter().filter(|_| !self.is_point());
        let all = walls.flat_map(of_wall).chain(ends.map(|(share, end)| (share, self.nearest(end).1)));
        all.filter(move |approach| approach.1 <= most)
    }

    fn surrounds(&self, spot: Coord) -> bool {
        let is_east = |wall: &&Line| {
            (wall.start.y > spot.y) != (wall.end.y > spot.y)
                && spot.x < wall.start.x + (spot.y - wall.start.y) / wall.dy() * wall.dx()
        };
        let eastward = Line::new(spot, Coord { x: self.radius, ..spot });
        self.walls().near(eastward, 0.0).iter().filter(is_east).count() % 2 == 1
    }

    /// Its nearest point, and how far that is.
    fn nearest(&self, spot: Coord) -> (Coord, f64) {
        if self.surrounds(spot) {
            return (spot, 0.0);
        }
        let walls = self.walls().near(Line::new(spot, spot), self.walls().range(spot));
        let feet = walls.iter().map(|&wall| foot(wall, spot).1).map(|foot| (foot, length(foot - spot)));
        feet.min_by(|one, other| one.1.total_cmp(&other.1)).unwrap_or((Coord::zero(), length(spot)))
    }
}

fn dot(one: Coord, other: Coord) -> f64 {
    one.x * other.x + one.y * other.y
}

fn length(step: Coord) -> f64 {
    dot(step, step).sqrt()
}

/// The nearest point of a line, after its share.
fn foot(line: Line, from: Coord) -> (f64, Coord) {
    let step = line.delta();
    let share = (dot(from - line.start, step) / dot(step, step).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
    (share, line.start + step * share)
}

#[test]
fn an_index_of_the_walls_changes_no_answer() {
    use rand::{Rng, SeedableRng};
    let (at, mut dice) = ([9.0, 48.0], rand_pcg::Pcg64Mcg::seed_from_u64(1));
    let ring = Vec::from_iter((0..300).map(|step| {
        let (angle, radius) = (f64::from(step) / 48.0, dice.random_range(0.001..0.002));
        [at[0] + radius * angle.cos(), at[1] + radius * angle.sin()]
    }));
    let outline = Outline::new(at, &[ring, vec![[9.0025, 48.0]]]);
    let (indexed, mut plain) = (Place::new(at, &outline), Place::point(at));
    (plain.walls.get_or_insert_default().all, plain.radius) = (indexed.walls().all.clone(), indexed.radius);
    for _ in 0..2000 {
        let segment = [at; 2].map(|end| end.map(|degrees| degrees + dice.random_range(-0.003..0.003)));
        let most = dice.random_range(0.0..200.0);
        let ask = |place: &Place| {
            (
                place.foot(segment, most),
                place.drop_to(segment[0]),
                Vec::from_iter(place.approaches(segment, most)),
            )
        };
        assert_eq!(ask(&indexed), ask(&plain));
    }
}
