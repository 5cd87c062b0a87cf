//! What each of the outlook's duties works on.

use super::forecast::Forecast;
use crate::estimate::held::Held;
use crate::{Context, Cost, Cursor, Ledger, Solution, Trie};
use std::sync::Arc;

/// Each solution and trie is for the part with that index.
#[derive(Default)]
pub struct Findings {
    pub solutions: Vec<(u32, Arc<Solution>)>,
    /// They hold only bounds, which are true whatever solution their reader has.
    pub bounds: Vec<(u32, Trie)>,
    pub forecast: Option<Forecast>,
}

/// What a step works with.
pub(super) struct Scene<'a> {
    pub(super) ledgers: &'a mut [Ledger],
    pub(super) findings: &'a mut Findings,
    pub(super) stop: &'a dyn Fn() -> bool,
}

impl Scene<'_> {
    /// Runs `work` on a part with a cutoff of at most `most`, and keeps any better solution that it finds.
    pub(super) fn within<T>(&mut self, part: usize, most: Cost, work: impl FnOnce(&mut Held) -> T) -> T {
        let ledger = &mut self.ledgers[part];
        let problem = ledger.problem().clone();
        let cost_of = |solution: &[u8]| problem.cost_of(solution);
        let mut held = Held::new(&cost_of, Some(most.min(ledger.cutoff())))
            .holding(ledger.best().clone())
            .until(self.stop);
        let outcome = work(&mut held);
        self.findings
            .solutions
            .extend(held.best().filter(|best| ledger.offer(best)).map(|best| (part as u32, best)));
        outcome
    }
}

/// The side cursor that was used last, with its part and its method.
#[derive(Default)]
pub(super) struct Kept(Option<((usize, u64), Box<dyn Cursor>)>);

impl Kept {
    /// For a new search of the part.
    pub(super) fn renew(&mut self, part: usize, ledger: &Ledger) -> &mut dyn Cursor {
        let wanted = (part, ledger.problem().method());
        self.0.take_if(|(kept, _)| *kept != wanted);
        &mut *self.0.get_or_insert_with(|| (wanted, ledger.problem().clone().side_cursor())).1
    }

    pub(super) fn get(&mut self) -> Option<&mut dyn Cursor> {
        self.0.as_mut().map(|(_, cursor)| &mut **cursor as _)
    }
}
