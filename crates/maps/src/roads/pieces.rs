//! The edges of the joined lines.

use crate::earth::{self, Position};

/// A cut this near an end is that end, and a position this near a straight line is on it.
pub const SAME_METRES: f64 = 0.02;

/// The parts of a stride that is no longer add up to its length, within a millimetre short of the Arctic.
const LONGEST_STRIDE_METRES: f64 = 5000.0;

/// The part of a way between two nodes.
pub struct Piece {
    pub way: usize,
    pub ends: [usize; 2],
    /// Each position, and how many metres from the start it is.
    pub polyline: Vec<(Position, f64)>,
    /// The first piece, and the two ends, of its [whole](super::chains::wholes).
    pub whole: (usize, [usize; 2]),
    /// The same for all pieces that are joined, or linked.
    pub part: usize,
    /// The same for roads that are joined without existing cable, and for free cables that are joined without roads.
    pub cluster: usize,
    /// False on an island.
    pub is_used: bool,
}

#[derive(Clone, Copy)]
pub struct Spot {
    pub piece: usize,
    pub along: f64,
    pub at: Position,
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
        Self {
            way,
            ends,
            polyline: positions.scan((nodes[ends[0]], 0.0), measure).collect(),
            whole: (0, ends),
            part: 0,
            cluster: 0,
            is_used: true,
        }
    }

    /// A stride is straight in degrees, and measured as the crow flies. So the parts of a long one would be longer than it is.
    #[must_use]
    pub fn in_short_strides(self, nodes: &[Position]) -> Self {
        if self.metres() <= LONGEST_STRIDE_METRES {
            return self;
        }
        let bends = self.polyline.windows(2).flat_map(|own| {
            let count = ((own[1].1 - own[0].1) / LONGEST_STRIDE_METRES).ceil();
            let within =
                move |step| earth::to_centimetres(earth::between([own[0].0, own[1].0], step as f64 / count));
            [own[0].0].into_iter().chain((1..count as usize).map(within))
        });
        Self::new(self.way, self.ends, bends.skip(1), nodes)
    }

    pub fn metres(&self) -> f64 {
        self.polyline.last().map_or(0.0, |&(_, along)| along)
    }
}
