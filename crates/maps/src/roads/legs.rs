//! The straight parts of the [chains](super::chains). Drops and links are found from these *legs* alone, whose ends, direction
//! and order follow from the shape of the lines. So not even a tie falls by how they were drawn.

use super::chains::{Chain, Tracing};
use super::pieces::{Piece, SAME_METRES, Spot};
use super::ways::Way;
use crate::earth::{self, Position};
use crate::parallel::pipe;
use geo::{Distance, Euclidean};
use rayon::prelude::*;
use std::convert::Infallible;
use std::ops::Range;

/// How often a line may be split anywhere. Real roads need fewer.
const MOST_FREE_SPLITS: u32 = 100;

#[derive(Clone)]
pub struct Leg {
    pub ends: [Position; 2],
    /// The first that it runs along. Any others are of the same whole.
    pub piece: usize,
    pub metres: f64,
    strides: Range<usize>,
}

/// From one position of a piece to the next, or to the one before.
#[derive(Clone, Copy)]
struct Stride {
    piece: usize,
    indices: [u32; 2],
}

#[derive(Default)]
pub struct Legs {
    /// Chain by chain, and along each.
    pub all: Vec<Leg>,
    /// Each with how far along its leg it begins.
    strides: Vec<(Stride, f64)>,
}

impl Stride {
    fn ends(self, pieces: &[Piece]) -> [(Position, f64); 2] {
        self.indices.map(|index| pieces[self.piece].polyline[index as usize])
    }
}

impl Legs {
    pub fn new(chains: &[Chain], pieces: &[Piece], ways: &[Way], tracing: Tracing) -> Self {
        let trace = |chain| {
            let mut course = course(chain, pieces);
            let corners = match tracing {
                Tracing::ByShape => {
                    orient(&mut course, chain.is_ring, pieces);
                    corners(positions(&course, pieces))
                }
                Tracing::ByFeature => Vec::from_iter(0..=course.len()),
            };
            (course, corners)
        };
        let (mut legs, mut unsorted, mut of_chains) = (Self::default(), Vec::new(), Vec::new());
        let Ok(()) = pipe(chains, trace, |_, (course, corners)| {
            let first = unsorted.len();
            unsorted.extend(corners.windows(2).map(|pair| legs.leg(&course[pair[0]..pair[1]], pieces)));
            of_chains.push(first..unsorted.len());
            Ok::<_, Infallible>(())
        });
        let key = |leg: &Leg| (leg.ends.map(earth::key), ways[pieces[leg.piece].way].price.to_bits());
        // A chain's first position nearly always decides, and spares a look at its legs.
        let first = |own: Range<usize>| {
            (unsorted[own.clone()].first().map(|leg| earth::key(leg.ends[0])), &unsorted[own])
        };
        let mut of_chains = Vec::from_par_iter(of_chains.into_par_iter().map(first));
        of_chains.par_sort_by(|(first, one), (second, other)| match tracing {
            Tracing::ByShape => {
                first.cmp(second).then_with(|| one.iter().map(key).cmp(other.iter().map(key)))
            }
            Tracing::ByFeature => one[0].piece.cmp(&other[0].piece),
        });
        let order = Vec::from_iter(of_chains.into_iter().flat_map(|own| own.1));
        legs.all = order.into_par_iter().cloned().collect();
        legs
    }

    fn leg(&mut self, course: &[Stride], pieces: &[Piece]) -> Leg {
        let (first, mut metres) = (self.strides.len(), 0.0);
        for &stride in course {
            self.strides.push((stride, metres));
            let [from, to] = stride.ends(pieces);
            metres += (to.1 - from.1).abs();
        }
        let ends = [course[0].ends(pieces)[0].0, course[course.len() - 1].ends(pieces)[1].0];
        Leg { ends, piece: course[0].piece, metres, strides: first..self.strides.len() }
    }

    pub fn spot(&self, leg: usize, share: f64, is_measured: bool, pieces: &[Piece]) -> Spot {
        let leg = &self.all[leg];
        let (strides, at) = (&self.strides[leg.strides.clone()], earth::between(leg.ends, share));
        let metres = if is_measured && leg.is_skewed() && 0.0 < share && share < 1.0 {
            let (start, afar) = (|own: &Stride| own.ends(pieces)[0].0, earth::metres(leg.ends[0], at));
            let passed =
                strides[1..].partition_point(|own| earth::metres(leg.ends[0], start(&own.0)) <= afar);
            (strides[passed].1 + earth::metres(start(&strides[passed].0), at)).min(leg.metres)
        } else {
            share * leg.metres
        };
        let (stride, start) = strides[strides[1..].partition_point(|&(_, start)| start <= metres)];
        let [(_, from), (_, to)] = stride.ends(pieces);
        let along = (from + (metres - start).copysign(to - from)).max(0.0);
        Spot { piece: stride.piece, along, at: earth::to_centimetres(at) }
    }
}

impl Leg {
    /// Whether a share of its degrees is measurably not that share of its length. Degrees of longitude shrink towards the
    /// poles, and those of latitude grow by a hundredth for each radian.
    fn is_skewed(&self) -> bool {
        const LEAST_METRES: f64 = 200.0;
        self.metres > LEAST_METRES && {
            let [from, to] = self.ends.map(|at| at[1].to_radians());
            let (rise, slope) = ((to - from).abs(), from.abs().max(to.abs()).tan());
            let north = rise.to_degrees() * earth::metres_per_degree(self.ends[0])[1] / self.metres;
            self.metres * rise * (slope * (1.0 - north * north).max(0.0) + 0.015) / 8.0 > SAME_METRES
        }
    }
}

fn course(chain: &Chain, pieces: &[Piece]) -> Vec<Stride> {
    let mut course = Vec::new();
    for &(piece, side) in &chain.steps {
        let (first, count) = (course.len(), pieces[piece].polyline.len() as u32);
        course.extend((1..count).map(|end| Stride { piece, indices: [end - 1, end] }));
        if side == 1 {
            reverse(&mut course[first..]);
        }
    }
    course
}

fn reverse(course: &mut [Stride]) {
    course.reverse();
    course.iter_mut().for_each(|stride| stride.indices.reverse());
}

fn positions(course: &[Stride], pieces: &[Piece]) -> impl DoubleEndedIterator<Item = Position> {
    [course[0].ends(pieces)[0].0].into_iter().chain(course.iter().map(|stride| stride.ends(pieces)[1].0))
}

fn orient(course: &mut [Stride], is_ring: bool, pieces: &[Piece]) {
    if is_ring {
        // It begins at a corner: the farthest in a direction that no grid of streets is likely to face.
        let some = course[0].ends(pieces)[0].0;
        let height = |stride: usize| {
            let [east, north] = earth::beside(some, course[stride].ends(pieces)[0].0);
            east + std::f64::consts::E * north
        };
        let first = (0..course.len()).min_by(|&one, &other| height(one).total_cmp(&height(other)));
        course.rotate_left(first.unwrap_or(0));
    }
    let all = earth::unbroken(&Vec::from_iter(positions(course, pieces)));
    let (first, last) = (all[0], all[all.len() - 1]);
    let area =
        || all.windows(2).map(|leg| (leg[1][0] - leg[0][0]) * (leg[0][1] + leg[1][1] - 2.0 * first[1]));
    if first > last || (first == last && area().sum::<f64>() < 0.0) {
        reverse(course);
    }
}

/// The numbers of a line's ends, and of the positions where it bends by more than rounding explains.
fn corners(positions: impl Iterator<Item = Position>) -> Vec<usize> {
    let all = earth::unbroken(&Vec::from_iter(positions));
    let scale = earth::metres_per_degree(all[0]);
    let flat = all.iter().map(|at| [0, 1].map(|axis| (at[axis] - all[0][axis]) * scale[axis]));
    let (line, mut corners) = (geo::LineString::from_iter(flat), Vec::new());
    for next in simplified(&line.0) {
        // Of a side that is parallel to a chord, any point may have been kept as the farthest.
        if let [.., before, last] = corners[..]
            && Euclidean.distance(line[last], &geo::Line::new(line[before], line[next])) <= SAME_METRES
        {
            corners.pop();
        }
        corners.push(next);
    }
    corners
}

/// The numbers of the points that Douglas and Peucker (1973) keep. Of a line that winds evenly, each split would take off only
/// one point. So a part that has been split often is split within its middle half.
fn simplified(points: &[geo::Coord]) -> Vec<usize> {
    let (mut kept, mut parts) = (vec![0], vec![(0, points.len() - 1, 0)]);
    while let Some((first, last, splits)) = parts.pop() {
        let chord = geo::Line::new(points[first], points[last]);
        let farthest = |margin: usize| {
            let inner =
                (first + 1 + margin..last - margin).map(|at| (at, Euclidean.distance(points[at], &chord)));
            inner.max_by(|one, other| one.1.total_cmp(&other.1))
        };
        let split = match farthest(0).filter(|&(_, metres)| metres > SAME_METRES) {
            Some(_) if splits >= MOST_FREE_SPLITS => farthest((last - first) / 4),
            split => split,
        };
        match split {
            Some((at, _)) => parts.extend([(at, last, splits + 1), (first, at, splits + 1)]),
            None => kept.push(last),
        }
    }
    kept
}
