//! Memory that is asked for before it is taken. A packed file's size says nothing of what it unpacks to.
//!
//! It refuses early what cannot fit. A peer does not rely on it, and holds the whole process to a limit.

use crate::error::ImportError;
use crate::parallel::{in_order, pipe, try_in_order};
use std::cell::Cell;

/// What one item may take on another thread, before it is asked for.
const ADVANCE_BYTES: u64 = 1 << 18;
const STEP_BYTES: u64 = 1 << 20;
/// A grant is asked for again this often, even if it is large enough.
const REQUESTS_PER_LOOK: u32 = 256;

const ITEMS_PER_REPORT: usize = 1 << 14;
/// Each with the share of a country's import that comes before it.
const STAGES: [(&str, f64); 9] = [
    ("reading the sites", 0.0),
    ("reading the roads", 0.1),
    ("joining the roads", 0.25),
    ("finding the drops", 0.4),
    ("cutting the roads", 0.68),
    ("pricing the roads", 0.75),
    ("pricing the drops", 0.8),
    ("finishing", 0.9),
    ("", 1.0),
];

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Sites,
    Roads,
    Joining,
    Drops,
    Cuts,
    Streets,
    Graph,
    Rules,
}

pub struct Budget<'a> {
    /// Says whether so many bytes may be held in all.
    grant: &'a dyn Fn(u64) -> bool,
    is_unlimited: bool,
    /// Is told what is being done, and the share of all that is.
    progress: &'a dyn Fn(&str, f64),
    spent: Cell<u64>,
    granted: Cell<u64>,
    requests: Cell<u32>,
}

impl<'a> Budget<'a> {
    pub fn new(grant: &'a dyn Fn(u64) -> bool) -> Self {
        Self {
            grant,
            is_unlimited: false,
            progress: &|_, _| (),
            spent: Cell::new(0),
            granted: Cell::new(0),
            requests: Cell::new(0),
        }
    }

    pub fn unlimited() -> Self {
        Self { is_unlimited: true, ..Self::new(&|_| true) }
    }

    #[must_use]
    pub fn with_progress(self, progress: &'a dyn Fn(&str, f64)) -> Self {
        Self { progress, ..self }
    }

    /// So much of a stage is done.
    pub(crate) fn tell(&self, stage: Stage, done: usize, of: usize) {
        if done.is_multiple_of(ITEMS_PER_REPORT) {
            let ((doing, start), (_, end)) = (STAGES[stage as usize], STAGES[stage as usize + 1]);
            (self.progress)(doing, start + (end - start) * done as f64 / of.max(1) as f64);
        }
    }

    /// Side by side, unless memory must be asked for.
    pub(crate) fn join<A: Send, B: Send>(
        &self,
        first: impl FnOnce(&Budget) -> Result<A, ImportError> + Send,
        second: impl FnOnce(&Budget) -> Result<B, ImportError> + Send,
    ) -> Result<(A, B), ImportError> {
        if !self.is_unlimited {
            return Ok((first(self)?, second(self)?));
        }
        let both = rayon::join(|| first(&Self::unlimited()), || second(&Self::unlimited()));
        Ok((both.0?, both.1?))
    }

    /// For work that takes long and no memory. A grant may be withdrawn, once nobody waits for the result.
    pub(crate) fn go_on(&self) -> Result<(), ImportError> {
        (self.grant)(self.granted.get())
            .then_some(())
            .ok_or_else(|| ImportError("the work was stopped".into()))
    }

    /// What `work` makes of each item, on all threads, for as long as it may go on.
    pub(crate) fn map<'i, I: Sync, T: Send, E: Into<ImportError> + Send>(
        &self,
        items: &'i [I],
        work: impl Fn(&'i I) -> Result<T, E> + Sync,
    ) -> impl Iterator<Item = Result<T, ImportError>> {
        try_in_order(items, work).map(|outcome| self.go_on().and(outcome.map_err(E::into)))
    }

    /// The same, for work that spends. An item that needs more than a small advance, or fails, is done again in its turn.
    pub(crate) fn map_spending<'i, I: Sync, T: Send>(
        &self,
        items: &'i [I],
        work: impl Fn(&'i I, &Budget) -> Result<T, ImportError> + Copy + Sync,
    ) -> impl Iterator<Item = Result<T, ImportError>> {
        let most = self.advance();
        let ahead = in_order(items, move |item| Self::ahead(most, |advance| work(item, advance)));
        items.iter().zip(ahead).map(move |(item, made)| self.settle(made, |own| work(item, own)))
    }

    /// The same for a reader that takes long too, and so works beside the other threads.
    pub(crate) fn pipe<'i, I: Sync, T: Send>(
        &self,
        items: &'i [I],
        work: impl Fn(&'i I, &Budget) -> Result<T, ImportError> + Sync,
        mut take: impl FnMut(&'i I, T) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        let most = self.advance();
        let ahead = |item| Self::ahead(most, |advance| work(item, advance));
        pipe(items, ahead, |item, made| {
            self.go_on()?;
            take(item, self.settle(made, |own| work(item, own))?)
        })
    }

    fn advance(&self) -> u64 {
        if self.is_unlimited { u64::MAX } else { ADVANCE_BYTES }
    }

    /// With what it has spent.
    fn ahead<T>(most: u64, work: impl FnOnce(&Budget) -> Result<T, ImportError>) -> Option<(T, usize)> {
        let grant = |bytes| bytes <= most;
        let advance = Budget::new(&grant);
        advance.granted.set(most);
        work(&advance).ok().map(|made| (made, advance.spent.get() as usize))
    }

    fn settle<T>(
        &self,
        made: Option<(T, usize)>,
        again: impl FnOnce(&Budget) -> Result<T, ImportError>,
    ) -> Result<T, ImportError> {
        made.map_or_else(|| again(self), |(made, spent)| self.spend(spent).map(|()| made))
    }

    /// For what is held until the end.
    pub(crate) fn spend(&self, bytes: usize) -> Result<(), ImportError> {
        self.borrow(bytes)?;
        self.spent.update(|spent| spent + bytes as u64);
        Ok(())
    }

    /// For work that lets go of all that it spends, but for what it returns.
    pub(crate) fn for_now<T>(&self, work: impl FnOnce() -> T) -> T {
        let (before, outcome) = (self.spent.get(), work());
        self.spent.set(before);
        outcome
    }

    /// For what is let go before much more is spent.
    pub(crate) fn borrow(&self, bytes: usize) -> Result<(), ImportError> {
        let wanted = self.spent.get().saturating_add(bytes as u64);
        if wanted > self.granted.get() {
            let wanted = wanted.saturating_add(STEP_BYTES);
            if !(self.grant)(wanted) {
                return Err(ImportError("there is too little memory for these files".into()));
            }
            self.granted.set(wanted);
        }
        self.requests.update(|requests| (requests + 1) % REQUESTS_PER_LOOK);
        if self.requests.get() == 0 { self.go_on() } else { Ok(()) }
    }
}
