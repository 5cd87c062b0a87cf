//! A round's visits to its sinks, which threads share and which can be paused.
//!
//! Each sink's flow may search the whole graph, so on a cover one round takes the square of its size.

use super::row::Row;
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::share::lock;
use crate::tuning::SINK_STRETCHES_PER_THREAD;
use std::ops::Range;
use std::sync::Mutex;

/// Whoever goes on with them must bring the same sinks, in the same order.
#[derive(Default)]
pub(super) struct Visits {
    /// The places that are left in that order, once they have begun.
    left: Option<Vec<Range<usize>>>,
    pub found: Found,
}

#[derive(Default)]
pub(super) struct Found {
    pub cuts: Vec<Row>,
    /// The spare groups that failed their tests.
    pub missed: Vec<(Vertex, Row)>,
}

impl Visits {
    pub fn ended_with(found: Found) -> Self {
        Self { left: Some(vec![]), found }
    }

    pub fn have_begun(&self) -> bool {
        self.left.is_some()
    }

    pub fn are_over(&self) -> bool {
        self.left.as_ref().is_some_and(Vec::is_empty)
    }

    /// Goes on for about `quota`. Each thread makes a visitor, which is given rising places, with those that it has
    /// passed over, and returns its work.
    pub fn go_on<Visitor: FnMut(Range<usize>, usize, &mut Found) -> u64>(
        &mut self,
        sinks: usize,
        quota: u64,
        effort: &mut Effort,
        visitor: impl Fn() -> Visitor + Sync,
    ) {
        let (threads, stretch) =
            (effort.threads().min(sinks), effort.stretch(sinks).div_ceil(SINK_STRETCHES_PER_THREAD));
        // The first sinks have few sources to draw on, and may take half of the work.
        let least = if threads > 1 { stretch.min(SINK_STRETCHES_PER_THREAD) } else { stretch };
        let from = |start: usize| {
            let length = (start / (2 * threads.max(1))).clamp(least, stretch);
            (start < sinks).then(|| start..sinks.min(start + length))
        };
        let all = || std::iter::successors(from(0), |last| from(last.end)).collect();
        let queue = Mutex::new(self.left.take().unwrap_or_else(all).into_iter());
        let shares = effort.share(0..threads, |_, effort| {
            let (mut visit, mut found, mut passed, before) = (visitor(), Found::default(), 0, effort.spent());
            for Range { start, end } in std::iter::from_fn(|| lock(&queue).next()) {
                for place in start..end {
                    let work = visit(std::mem::replace(&mut passed, place + 1)..place, place, &mut found);
                    if !effort.spend(work) || effort.spent() - before > quota / threads as u64 {
                        return (found, passed..end);
                    }
                }
            }
            (found, 0..0)
        });
        let mut left = Vec::from_iter(&mut *lock(&queue));
        for (Found { cuts, missed }, rest) in shares {
            self.found.cuts.extend(cuts);
            self.found.missed.extend(missed);
            left.extend(Some(rest).filter(|rest| !rest.is_empty()));
        }
        left.sort_unstable_by_key(|places| places.start);
        self.left = Some(left);
    }
}
