//! Large neighbourhood search: a window of the map is solved afresh, on the edges that the LP thinks well of.

mod choice;
mod contraction;
mod dive;
mod puzzle;
mod search;

pub use choice::{Window, centre};
pub use puzzle::{Method, Puzzle, Solved};

use crate::heuristic;
use crate::layout::Layout;
use proof::rings::Trenches;

/// What a window leaves of a plan.
pub struct Frame {
    rest: Vec<bool>,
    /// The map's edge for each of the puzzle's.
    origins: Vec<usize>,
}

impl Frame {
    pub fn new(map: &Trenches, plan: &Layout, window: &Window, method: Method) -> (Self, Puzzle) {
        let rest = Vec::from_iter(plan.has.iter().zip(&window.is_open).map(|(has, is_open)| has & !is_open));
        let (small, origins) = contraction::contracted(map, &rest, &window.is_inside, &window.is_open);
        let puzzle = Puzzle::new(&small, origins.iter().map(|&edge| plan.has[edge]).collect(), method);
        (Self { rest, origins }, puzzle)
    }

    /// With these edges of its puzzle, if that is a plan.
    pub fn filled(mut self, map: &Trenches, edges: &[u32]) -> Option<Layout> {
        for &edge in edges {
            self.rest[*self.origins.get(edge as usize)?] = true;
        }
        heuristic::round_shared_trenches(map, self.rest)
    }
}
