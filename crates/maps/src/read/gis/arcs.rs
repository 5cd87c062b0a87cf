//! Circular arcs, as cadastres and CAD draw bends, become polylines.

use crate::earth::Position;
use std::f64::consts::TAU;

/// Chords of this angle are 0.005% shorter than their arc, and lie within 0.2 m of it up to a radius of 1.3 km.
const STEP: f64 = 2.0 * TAU / 360.0;
/// Three points that turn by less are on a line, as far as their digits tell.
const STRAIGHT: f64 = 1e-9;

/// Each arc runs through three points, and begins where the last ended. All of those stay as they are, since other lines
/// may meet them. As in a GIS, the circle is one in the file's own coordinates.
pub fn polyline(points: &[Position]) -> impl Iterator<Item = Position> {
    let arcs = points.windows(3).step_by(2).flat_map(|arc| {
        let circle = circle([arc[0], arc[1], arc[2]]);
        arc.windows(2).flat_map(move |half| {
            let bends = circle.into_iter().flat_map(|(centre, turn)| between(half[0], half[1], centre, turn));
            bends.chain([half[1]])
        })
    });
    points.first().copied().into_iter().chain(arcs)
}

/// Its centre, and 1 if it turns left or -1 if right.
fn circle([start, middle, end]: [Position; 3]) -> Option<(Position, f64)> {
    let [[ax, ay], [bx, by]] = [middle, end].map(|[x, y]| [x - start[0], y - start[1]]);
    if start == end {
        return (start != middle).then_some(([start[0] + ax / 2.0, start[1] + ay / 2.0], 1.0));
    }
    let (cross, a, b) = (ax * by - ay * bx, ax * ax + ay * ay, bx * bx + by * by);
    let centre = [start[0] + (by * a - ay * b) / (2.0 * cross), start[1] + (ax * b - bx * a) / (2.0 * cross)];
    (cross.abs() > STRAIGHT * (a * b).sqrt()).then_some((centre, cross.signum()))
}

fn between(from: Position, to: Position, [x, y]: Position, turn: f64) -> impl Iterator<Item = Position> {
    let [first, last] = [from, to].map(|at| (at[1] - y).atan2(at[0] - x));
    let (sweep, radius) = ((turn * (last - first)).rem_euclid(TAU), (from[0] - x).hypot(from[1] - y));
    let steps = (sweep / STEP).ceil();
    (1..steps as usize).map(move |step| {
        let (sine, cosine) = (first + turn * sweep * step as f64 / steps).sin_cos();
        [x + radius * cosine, y + radius * sine]
    })
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn an_arc_is_as_long_as_its_polyline(
        radius in 0.5..5e3f64, first in 0.0..TAU, sweep in 0.01..6.2f64, share in 0.05..0.95f64, is_left: bool,
    ) {
        let turn = if is_left { sweep } else { -sweep };
        let at = |share: f64| (first + share * turn).sin_cos();
        let points = [0.0, share, 1.0].map(at).map(|(sine, cosine)| [5e5 + radius * cosine, 5e6 + radius * sine]);
        let line = Vec::from_iter(polyline(&points));
        let length: f64 = line.windows(2).map(|ends| (ends[0][0] - ends[1][0]).hypot(ends[0][1] - ends[1][1])).sum();
        assert!((length / (radius * sweep) - 1.0).abs() < 1e-4 && points.iter().all(|point| line.contains(point)));
    }
}
