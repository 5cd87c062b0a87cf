//! Bottleneck Steiner distances in the graph of the last survey, with the walks that witness them.

use super::walks::{Ball, Walker, join};
use crate::graph::Vertex;
use proof::reduce::Piece;
use search::Cost;

const NEAREST_TERMINALS: usize = 3;
/// The solver knows the nearest terminals however far they are, so its narrowest searches are too narrow here.
const LEAST_WIDTH: usize = 24;
const MOST_RECENT: usize = 1 << 10;

pub(super) struct Shortcuts {
    /// How many vertices a search around one may settle.
    width: usize,
    /// Filled on demand.
    around: Vec<Option<Box<Surroundings>>>,
    /// Recent distances, by a hash of their ends.
    recent: Vec<([Vertex; 2], Cost)>,
    walker: Walker,
}

struct Surroundings {
    ball: Ball,
    /// Places in the ball, nearest first.
    terminals: Vec<usize>,
}

impl Shortcuts {
    pub fn new(piece: &Piece, width: usize) -> Self {
        let around = std::iter::repeat_with(|| None).take(piece.graph().vertex_count()).collect();
        let recent = vec![([0; 2], 0); piece.graph().vertex_count().min(MOST_RECENT).next_power_of_two() * 8];
        Self { width: width.max(LEAST_WIDTH), around, recent, walker: Walker::default() }
    }

    /// `Cost::MAX` if no walk is known.
    pub fn distance(&mut self, piece: &Piece, ends: [Vertex; 2]) -> Cost {
        let ends = [ends[0].min(ends[1]), ends[0].max(ends[1])];
        let slot = (ends[0].wrapping_mul(0x9E37_79B9) >> 8 ^ ends[1]) as usize & (self.recent.len() - 1);
        if self.recent[slot].0 != ends {
            self.recent[slot] = (ends, self.best(piece, ends).map_or(Cost::MAX, |(cost, _)| cost));
        }
        self.recent[slot].1
    }

    pub fn walk(&mut self, piece: &Piece, ends: [Vertex; 2]) -> Vec<Vertex> {
        match (self.best(piece, ends), ends.map(|end| &self.around[end as usize])) {
            (Some((_, [first, second])), [Some(from), Some(to)]) => {
                join(from.ball.way_to(first), to.ball.way_back(second))
            }
            _ => Vec::new(),
        }
    }

    /// The longest stretch, and the place in each end's ball where its half of the walk stops.
    fn best(&mut self, piece: &Piece, ends: [Vertex; 2]) -> Option<(Cost, [usize; 2])> {
        let graph = piece.surveyed_graph()?;
        for end in ends {
            self.around[end as usize].get_or_insert_with(|| {
                let ball = self.walker.small_ball(graph, end, None, Cost::MAX, self.width);
                let mut terminals: Vec<usize> = ball.terminals(graph).map(|(place, _)| place).collect();
                terminals.sort_by_key(|&place| ball.reached[place].distance);
                terminals.truncate(NEAREST_TERMINALS);
                Box::new(Surroundings { ball, terminals })
            });
        }
        let (from, to) = (self.around[ends[0] as usize].as_ref()?, self.around[ends[1] as usize].as_ref()?);
        let forward =
            from.ball.place_of(ends[1]).map(|place| (from.ball.reached[place].distance, [place, 0]));
        let backward =
            || to.ball.place_of(ends[0]).map(|place| (to.ball.reached[place].distance, [0, place]));
        let mut best = forward.into_iter().chain(backward()).min();
        for (&first, &second) in
            from.terminals.iter().flat_map(|first| to.terminals.iter().map(move |second| (first, second)))
        {
            let (near, far) = (from.ball.reached[first], to.ball.reached[second]);
            let (known, stretch) =
                (best.map_or(Cost::MAX, |(cost, _)| cost), near.distance.max(far.distance));
            if stretch < known
                && let Some(hop) = piece.bottleneck([near.vertex, far.vertex]).filter(|&hop| hop < known)
            {
                best = Some((stretch.max(hop), [first, second]));
            }
        }
        best
    }
}
