//! Positions on the Earth. Whatever subtracts longitudes does it here, the short way round, so that the date line is no border.

use geo::line_intersection::{LineIntersection, line_intersection};
use geo::{Bearing, Distance, Geodesic, Haversine, LineLocatePoint};
use std::cell::Cell;

/// Longitude and latitude in degrees, in GeoJSON's order.
pub type Position = [f64; 2];

type Vector = [f64; 3];

/// Positions along roads are kept to about a centimetre, as OpenStreetMap keeps them.
pub const STEPS_PER_DEGREE: f64 = 1e7;

const SLACK_METRES: f64 = 2e-7;

/// On a sphere, which is quick and up to 0.5% off.
pub fn kilometres(from: Position, to: Position) -> f64 {
    Haversine.distance(geo::Point::from(from), to.into()) / 1e3
}

/// On the ellipsoid, as a GIS measures.
pub fn metres(from: Position, to: Position) -> f64 {
    Geodesic.distance(geo::Point::from(from), to.into())
}

pub fn length(polyline: &[Position]) -> f64 {
    polyline.windows(2).fold(0.0, |sum, leg| sum + metres(leg[0], leg[1]))
}

/// The same to within [`SLACK_METRES`] a leg, and for short legs ten times as fast.
pub fn length_about(polyline: &[Position]) -> f64 {
    polyline
        .windows(2)
        .fold(0.0, |sum, leg| sum + short_metres(leg[0], leg[1]).unwrap_or_else(|| metres(leg[0], leg[1])))
}

/// A length that is `rounded` to what the exact one is. So an instance and its variants agree, whichever release made each.
pub fn length_for<T: PartialEq>(polyline: &[Position], rounded: impl Fn(f64) -> T) -> f64 {
    let (about, slack) = (length_about(polyline), SLACK_METRES * polyline.len() as f64);
    if rounded(about - slack) == rounded(about + slack) { about } else { length(polyline) }
}

/// By the radii of curvature at the middle, with the next term of a sphere's series. `None` beyond about a kilometre.
fn short_metres(from: Position, to: Position) -> Option<f64> {
    const RADIUS: f64 = 6_378_137.0;
    const FLATTENING: f64 = 1.0 / 298.257_223_563;
    const ECCENTRICITY_SQUARED: f64 = FLATTENING * (2.0 - FLATTENING);
    const MOST_SQUARED_RADIANS: f64 = 2.5e-8;
    let [east, north] = [0, 1].map(|axis| (to[axis] - from[axis]).to_radians().powi(2));
    (east + north <= MOST_SQUARED_RADIANS && from[1].abs().max(to[1].abs()) <= 90.0).then_some(())?;
    let width = from[1].midpoint(to[1]).to_radians().cos().powi(2);
    let bulge = 1.0 - ECCENTRICITY_SQUARED * (1.0 - width);
    let next = east * (north * (2.0 * width - 3.0) - east * width * (1.0 - width)) / 12.0;
    let flat = north * ((1.0 - ECCENTRICITY_SQUARED) / bulge).powi(2) + east * width;
    Some(RADIUS * ((flat + next).max(0.0) / bulge).sqrt())
}

pub fn is_within(one: Position, other: Position, metres: f64) -> bool {
    1e3 * kilometres(one, other) <= metres
}

pub fn to_centimetres([longitude, latitude]: Position) -> Position {
    let round = |degrees: f64| (degrees * STEPS_PER_DEGREE).round() / STEPS_PER_DEGREE + 0.0;
    [round(longitude), round(latitude)]
}

/// The same for two ways to write one position: 0 and -0, or 180 and -180.
pub fn key([longitude, latitude]: Position) -> [u64; 2] {
    [if longitude == -180.0 { 180.0 } else { longitude }, latitude].map(|degrees| (degrees + 0.0).to_bits())
}

/// The same place, with its longitude within 180 degrees of another's.
pub fn beside([centre, _]: Position, at @ [longitude, latitude]: Position) -> Position {
    let ahead = longitude - centre;
    if ahead.abs() > 180.0 { [longitude - 360f64.copysign(ahead), latitude] } else { at }
}

/// With a longitude from -180 to 180.
pub fn wrapped(position: Position) -> Position {
    beside([0.0; 2], position)
}

/// With no jump at the date line, so longitudes may pass 180.
pub fn unbroken(polyline: &[Position]) -> Vec<Position> {
    let follow = |last: &mut Position, &at: &Position| {
        *last = beside(*last, at);
        Some(*last)
    };
    polyline.iter().scan(polyline.first().copied().unwrap_or_default(), follow).collect()
}

/// The corners of a box round a few places.
pub fn bounds<const N: usize>(places: [Position; N]) -> [Position; 2] {
    places.iter().map(|&at| beside(places[0], at)).fold([places[0]; 2], |[low, high], [x, y]| {
        [[low[0].min(x), low[1].min(y)], [high[0].max(x), high[1].max(y)]]
    })
}

/// As GeoJSON has it, a segment is straight in longitude and latitude.
pub fn between([from, to]: [Position; 2], share: f64) -> Position {
    let to = beside(from, to);
    wrapped([from[0] + share * (to[0] - from[0]), from[1] + share * (to[1] - from[1])])
}

/// Where two segments meet, or begin to lie on one another.
pub fn intersection(one: [Position; 2], other: [Position; 2]) -> Option<Position> {
    let line = |[from, to]: [Position; 2]| {
        let from = beside(one[0], from);
        geo::Line::new(from, beside(from, to))
    };
    Some(wrapped(match line_intersection(line(one), line(other))? {
        LineIntersection::SinglePoint { intersection, .. } => intersection.into(),
        LineIntersection::Collinear { intersection } => intersection.start.into(),
    }))
}

/// Metres east and north of a centre, for what is near it.
pub struct Plane {
    centre: Position,
    metres_per_degree: [f64; 2],
}

impl Plane {
    pub fn at(centre @ [_, latitude]: Position) -> Self {
        const STEP: f64 = 1e-3;
        const REMEMBERED: usize = 1 << 10;
        // It takes two geodesics, and a building's doors, or the sites within a reach, are asked about again and again.
        type Scale = (f64, [f64; 2]);
        thread_local!(static KNOWN: Box<[Cell<Scale>]> = vec![Cell::new((f64::NAN, [0.0; 2])); REMEMBERED].into());
        let place = latitude.to_bits().wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - REMEMBERED.ilog2());
        KNOWN.with(|all| {
            let known = &all[place as usize];
            if known.get().0 != latitude || latitude == 0.0 {
                let steps = [[STEP, latitude], [0.0, latitude - STEP.copysign(latitude)]];
                known.set((latitude, steps.map(|step| metres([0.0, latitude], step) / STEP)));
            }
            Self { centre, metres_per_degree: known.get().1 }
        })
    }

    pub fn flat(&self, position: Position) -> geo::Coord {
        let position = beside(self.centre, position);
        let along = |axis: usize| (position[axis] - self.centre[axis]) * self.metres_per_degree[axis];
        geo::Coord { x: along(0), y: along(1) }
    }

    pub fn position(&self, flat: geo::Coord) -> Position {
        wrapped([0, 1].map(|axis| self.centre[axis] + [flat.x, flat.y][axis] / self.metres_per_degree[axis]))
    }

    pub fn metres(&self, position: Position) -> f64 {
        let flat = self.flat(position);
        flat.x.hypot(flat.y)
    }

    /// How far along a segment it comes nearest to the centre, as a share, and how near.
    pub fn foot(&self, segment: [Position; 2]) -> (f64, f64) {
        let line = geo::Line::new(self.flat(segment[0]), self.flat(segment[1]));
        let share = line.line_locate_point(&geo::Point::new(0.0, 0.0)).unwrap_or(0.0);
        (share, self.metres(between(segment, share)))
    }

    /// No more than the square of that distance, in a fifth of the time.
    #[inline]
    pub fn least_square(&self, segment: [Position; 2]) -> f64 {
        let [from, to] = segment.map(|end| [end[0] - self.centre[0], end[1] - self.centre[1]]);
        if from[0].abs() > 90.0 || to[0].abs() > 90.0 {
            return 0.0;
        }
        let [across, up] = self.metres_per_degree;
        let ([x, y], [dx, dy]) =
            ([from[0] * across, from[1] * up], [(to[0] - from[0]) * across, (to[1] - from[1]) * up]);
        let share = (-(x * dx + y * dy) / (dx * dx + dy * dy + f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        0.999 * ((x + share * dx).powi(2) + (y + share * dy).powi(2)) - 1e-3
    }

    /// The shares of a segment where its line enters and leaves a circle, if the segment itself comes that near.
    pub fn span(&self, segment: [Position; 2], radius: f64) -> Option<[f64; 2]> {
        let [from, to] = segment.map(|end| self.flat(end));
        let (step, dot) = (to - from, |one: geo::Coord, other: geo::Coord| one.x * other.x + one.y * other.y);
        let middle = -dot(from, step) / dot(step, step);
        let half = (middle * middle - (dot(from, from) - radius * radius) / dot(step, step)).sqrt();
        (middle - half <= 1.0 && middle + half >= 0.0).then_some([middle - half, middle + half])
    }

    /// Those shares of a span that are on its segment.
    pub fn rim(span: [f64; 2]) -> impl Iterator<Item = f64> {
        span.into_iter()
            .filter(|share| (-1e-9..=1.0 + 1e-9).contains(share))
            .map(|share| share.clamp(0.0, 1.0))
    }
}

/// Roughly, for a degree of longitude and one of latitude.
pub fn metres_per_degree([_, latitude]: Position) -> [f64; 2] {
    let north = Haversine.radius().to_radians();
    [north * latitude.to_radians().cos(), north]
}

/// The point that joins three places with the least cable, unless that is one of the three.
///
/// This is the Fermat point of the flat triangle between them, lifted to the surface.
pub fn meeting_point(places: [Position; 3]) -> Option<Position> {
    let corners = places.map(vector);
    let mut sum = [0.0; 3];
    for (index, &corner) in corners.iter().enumerate() {
        let [left, right] = [1, 2].map(|step| add(corners[(index + step) % 3], corner, -1.0));
        let angle = (dot(left, right) / (norm(left) * norm(right))).acos();
        let weight = norm(add(left, right, -1.0)) / (angle + 60f64.to_radians()).sin();
        // At 120 degrees the point reaches the corner, and the weight turns negative.
        if !(weight.is_finite() && weight > 0.0) {
            return None;
        }
        sum = add(sum, corner, weight);
    }
    Some(position(sum))
}

/// The stereographic projection about the places' centre. It maps circles to circles, so towns that are
/// neighbours in the plane are neighbours on the globe, even across the date line.
pub fn flatten(places: &[Position]) -> Vec<[f64; 2]> {
    let centre = position(places.iter().fold([0.0; 3], |sum, &place| add(sum, vector(place), 1.0)));
    let project = |&place: &Position| {
        let (centre, place) = (geo::Point::from(centre), geo::Point::from(place));
        let radius = (Haversine.distance(centre, place) / Haversine.radius() / 2.0).tan();
        let (east, north) = Haversine.bearing(centre, place).to_radians().sin_cos();
        [radius * east, radius * north]
    };
    places.iter().map(project).collect()
}

fn vector(place: Position) -> Vector {
    let [longitude, latitude] = place.map(f64::to_radians);
    [latitude.cos() * longitude.cos(), latitude.cos() * longitude.sin(), latitude.sin()]
}

fn position([x, y, z]: Vector) -> Position {
    [y.atan2(x), z.atan2(x.hypot(y))].map(f64::to_degrees)
}

fn add(base: Vector, other: Vector, times: f64) -> Vector {
    std::array::from_fn(|axis| base[axis] + times * other[axis])
}

fn dot(left: Vector, right: Vector) -> f64 {
    (0..3).map(|axis| left[axis] * right[axis]).sum()
}

fn norm(vector: Vector) -> f64 {
    dot(vector, vector).sqrt()
}

#[test]
fn a_short_leg_is_measured_well_within_the_slack_anywhere() {
    use rand::{Rng, SeedableRng};
    let mut dice = rand_pcg::Pcg64Mcg::seed_from_u64(1);
    for round in 0..100_000 {
        let latitude: f64 = dice.random_range(-90.0..90.0);
        let from = [
            dice.random_range(-180.0..180.0),
            if round % 5 == 0 { 90.0 - latitude.abs() / 1e4 } else { latitude },
        ];
        let most = 0.009 / f64::from(1 << (round % 12));
        let to = from.map(|degrees| degrees + dice.random_range(-most..most));
        let error = short_metres(from, to).map_or(0.0, |short| (short - metres(from, to)).abs());
        assert!(error < SLACK_METRES / 4.0, "{from:?} {to:?} {error}");
    }
}
