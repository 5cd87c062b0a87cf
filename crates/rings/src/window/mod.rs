//! Large neighbourhood search: a window of the map is solved afresh, on the edges that the LP thinks well of.

mod choice;
mod contraction;
mod dive;
mod search;

pub use choice::{Window, centre};

use crate::layout::Layout;
use crate::{Stop, heuristic};
use proof::rings::Trenches;

/// What a window has found, as a change that may also fit a later plan.
pub struct Change(Vec<(usize, bool)>);

impl Change {
    pub fn between(from: &Layout, to: &Layout) -> Self {
        Self(
            to.has.iter().copied().enumerate().filter(|&(edge, is_laid)| is_laid != from.has[edge]).collect(),
        )
    }

    /// `None` unless that is a better plan.
    pub fn apply(&self, map: &Trenches, best: &Layout) -> Option<Layout> {
        let mut has = best.has.clone();
        self.0.iter().for_each(|&(edge, is_laid)| has[edge] = is_laid);
        Layout::new(map, has).filter(|layout| layout.cost < best.cost)
    }
}

/// How a window is solved.
#[derive(Clone, Copy)]
pub enum Method {
    /// With so much work at most. It takes less if it comes to an end.
    Search(u64),
    /// With this seed. The plan that it gives may be dearer.
    Dive(u64),
}

/// The plan with that window solved afresh, if that is another. With the work that it took.
pub fn redo(
    map: &Trenches,
    plan: &Layout,
    window: &Window,
    method: Method,
    stop: Stop,
) -> (Option<Layout>, u64) {
    let mut has = Vec::from_iter(plan.has.iter().zip(&window.is_open).map(|(has, is_open)| has & !is_open));
    let (small, origins) = contraction::contracted(map, &has, &window.is_inside, &window.is_open);
    let (found, work) = match method {
        Method::Search(budget) => {
            search::solve(small, &Vec::from_iter(origins.iter().map(|&edge| plan.has[edge])), budget, stop)
        }
        Method::Dive(seed) => dive::dive(small, seed, stop),
    };
    let other = found.and_then(|found| {
        origins.iter().zip(&found.has).for_each(|(&edge, &is_laid)| has[edge] |= is_laid);
        (has != plan.has).then(|| heuristic::without_dead_ends(map, has))?
    });
    (other, work + 100 * plan.has.len() as u64)
}
