//! A leg is straight in its file's own system, and from here on in longitude and latitude. Where those differ, it gets more vertices.

use super::crs::{self, Crs};
use super::geometry::{Geometry, Shape};
use crate::earth::{self, Position};
use geo::{Distance, Euclidean, Geodesic, Haversine, InterpolatePoint};

/// How far a leg may lie from where it was drawn.
const STRAY_METRES: f64 = 0.01;
/// No shorter leg strays so far, short of the last degree before a pole.
const SHORT_METRES: f64 = 90.0;
/// The golden section. Lines often cross at their middles, where a vertex of each would make a junction of a bridge.
const SPLIT: f64 = 0.381_966_011_250_105;

/// The way of a leg between its ends.
#[derive(Clone, Copy, Default)]
pub enum Edges {
    #[default]
    Planar,
    GreatCircles,
    Geodesics,
}

/// Brings one file's shapes to longitude and latitude.
pub struct Placer<'a> {
    pub system: Option<&'a Crs>,
    pub edges: Edges,
    /// How many more vertices the file may get.
    pub spare: usize,
    /// Those that it has got.
    pub added: &'a mut Vec<Position>,
}

/// In the file's system, and in degrees.
type Vertex = [Position; 2];

impl Placer<'_> {
    pub fn place(&mut self, Geometry { shape, parts }: &mut Geometry) -> Result<(), String> {
        let is_bent = !matches!(self.edges, Edges::Planar) || self.system.is_some_and(Crs::is_projected);
        for part in parts {
            let (mut before, mut first, mut added) = (None, None, Vec::new());
            for (place, at) in part.iter_mut().enumerate() {
                let own = [*at, crs::degrees(self.system, *at)?];
                if let Some(before) = before.replace(own).filter(|_| is_bent && *shape != Shape::Point) {
                    self.follow([before, own], &mut |at| added.push((place, at)));
                }
                (first, *at) = (first.or(Some(own)), own[1]);
            }
            // A ring need not repeat its first vertex.
            if let Some(ends) = before.zip(first).filter(|_| is_bent && *shape == Shape::Area) {
                self.follow(ends.into(), &mut |at| added.push((part.len(), at)));
            }
            if !added.is_empty() {
                added.extend(part.iter().copied().enumerate());
                added.sort_by_key(|own| own.0);
                *part = added.into_iter().map(|own| own.1).collect();
            }
        }
        Ok(())
    }

    /// Hands on the vertices that a leg needs between its ends. They are the same from either end.
    fn follow(&mut self, ends @ [from, to]: [Vertex; 2], add: &mut impl FnMut(Position)) {
        let scale = earth::metres_per_degree([0.0, from[1][1].midpoint(to[1][1])]);
        let [start, end] = if from[0] <= to[0] { ends } else { [to, from] };
        let flat = |at| {
            let at = earth::beside(start[1], at);
            geo::Coord::from([0, 1].map(|axis| (at[axis] - start[1][axis]) * scale[axis]))
        };
        let chord = geo::Line::new(flat(start[1]), flat(end[1]));
        let metres = chord.dx().hypot(chord.dy());
        if metres <= SHORT_METRES || self.spare == 0 {
            return;
        }
        // Across the equator it strays to both sides.
        let [Some(split), Some(other)] = [SPLIT, 1.0 - SPLIT].map(|own| self.between([start, end], own))
        else {
            return;
        };
        let [strays, other] = [split, other].map(|own| Euclidean.distance(flat(own[1]), &chord));
        // One that strays by more than its length jumps the edge of its map, as at the date line.
        if (STRAY_METRES..metres).contains(&strays.max(other)) {
            self.spare -= 1;
            self.follow([from, split], add);
            add(split[1]);
            self.added.push(split[1]);
            self.follow([split, to], add);
        }
    }

    fn between(&self, ends: [Vertex; 2], share: f64) -> Option<Vertex> {
        let [from, to] = ends.map(|own| geo::Point::from(own[1]));
        let curved = |at: geo::Point| Some([earth::wrapped(at.into()); 2]);
        match self.edges {
            Edges::GreatCircles => curved(Haversine.point_at_ratio_between(from, to, share)),
            Edges::Geodesics => curved(Geodesic.point_at_ratio_between(from, to, share)),
            Edges::Planar => {
                let own = [0, 1].map(|axis| ends[0][0][axis] + share * (ends[1][0][axis] - ends[0][0][axis]));
                Some([own, crs::degrees(self.system, own).ok()?])
            }
        }
    }
}
