//! One peer's copy of a job's verdict, with what only that peer knows of it.

use crate::base::verdict::{Mark, Verdict};
use search::{Cost, Instance, Solution};
use std::ops::Deref;
use std::sync::Arc;

#[derive(Default)]
pub struct HeldVerdict {
    verdict: Verdict,
    /// Its solutions were taken on another peer's word, and have not been verified since.
    is_unread: bool,
    /// The last that the host was given to verify, and whether it is still at that.
    reading: Option<(Mark, bool)>,
    /// The greatest checked bound that this peer has heard of. The verdict takes it in only when someone will look.
    heard_bound: Cost,
}

/// What a peer goes by when it is offered a solution.
#[derive(Clone, Copy)]
pub enum Basis<'a> {
    Instance(&'a dyn Instance),
    /// Another of its own threads has verified it.
    Verified,
    /// The sender has verified it. Nothing here prunes with it until this peer has too.
    SendersWord,
    /// It takes none.
    Nothing,
}

impl Deref for HeldVerdict {
    type Target = Verdict;

    fn deref(&self) -> &Verdict {
        &self.verdict
    }
}

impl HeldVerdict {
    pub fn new(verdict: Verdict, is_unread: bool) -> Self {
        Self { verdict, is_unread, reading: None, heard_bound: 0 }
    }

    pub fn is_unread(&self) -> bool {
        self.is_unread
    }

    /// The best whole solution, for a worker to prune with (rule 2).
    pub fn verified_best(&self) -> Option<&Arc<Solution>> {
        self.best.as_ref().filter(|_| !self.is_unread)
    }

    /// What is known of the optimum, whether or not it has been shown.
    pub fn heard_bound(&self) -> Cost {
        self.heard_bound.max(self.lower_bound())
    }

    pub fn hear_bound(&mut self, bound: Cost) {
        self.heard_bound = self.heard_bound.max(bound);
    }

    /// For one that a client may be shown, or has been.
    pub fn raise_bound(&mut self, bound: Option<Cost>) {
        self.verdict.raise_bound(bound);
    }

    pub fn take_ballot_of(&mut self, mark: Mark) {
        self.verdict.take_ballot_of(mark);
    }

    pub fn merge(&mut self, other: &Verdict, basis: Basis) {
        let before = self.mark();
        match basis {
            Basis::Instance(instance) => self.verdict.merge(other, Some(instance)),
            Basis::Verified | Basis::SendersWord => self.verdict.merge_unread(other),
            Basis::Nothing => self.verdict.merge(other, None),
        }
        debug_assert!(self.mark().covers(before), "a verdict only grows (rule 9)");
        let is_theirs = |own: &Arc<Solution>| other.solutions().any(|theirs| Arc::ptr_eq(own, theirs));
        match basis {
            Basis::Verified => self.is_unread = self.is_unread && !self.solutions().all(is_theirs),
            _ if !self.mark().has_better_tree_than(before) => {}
            Basis::Instance(instance) => self.read(instance),
            Basis::SendersWord | Basis::Nothing => self.is_unread = true,
        }
    }

    /// Takes the solutions and the bound, and not the end or the ballot, of a copy that is about the same file.
    pub fn take_findings(&mut self, other: &Self) {
        let theirs = other.mark();
        if theirs.is_cheaper_than(self.mark()) {
            self.is_unread |= other.is_unread;
            self.verdict.merge_unread(&Verdict { end: None, ballot: None, ..other.verdict.clone() });
        }
        self.raise_bound(theirs.bound);
    }

    pub fn abridge(&mut self) {
        self.verdict.abridge();
    }

    /// Unless it is this peer's own record, it comes on the sender's word.
    pub fn fill_from(&mut self, whole: &Verdict, is_own: bool) {
        self.verdict.fill_from(whole);
        self.is_unread |= !is_own;
    }

    /// Verifies what was taken on trust.
    pub fn read(&mut self, instance: &dyn Instance) {
        self.is_unread = self.is_unread && !self.is_priced_as_in(instance);
    }

    /// The same on another thread. Returns what to give it, unless that has been tried.
    pub fn begin_reading(&mut self) -> Option<Verdict> {
        let is_new =
            self.reading.is_none_or(|(last, is_busy)| !is_busy && self.mark().has_better_tree_than(last));
        (self.is_unread && is_new && !self.is_abridged()).then(|| {
            self.reading = Some((self.mark(), true));
            Verdict { end: None, ..self.verdict.clone() }
        })
    }

    /// For trees that it does not hold yet. Returns whether the host is free for them.
    pub fn begin_reading_another(&mut self) -> bool {
        let is_free = !self.is_being_read();
        if is_free {
            self.reading = Some((self.mark(), true));
        }
        is_free
    }

    pub fn is_being_read(&self) -> bool {
        matches!(self.reading, Some((_, true)))
    }

    /// With its trees, if they have turned out to be true.
    pub fn end_reading(&mut self, true_trees: Option<&Verdict>) {
        self.reading = self.reading.filter(|_| true_trees.is_none()).map(|(mark, _)| (mark, false));
        true_trees.into_iter().for_each(|trees| self.merge(trees, Basis::Verified));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::Problem;
    use search::synthetic::Synthetic;

    #[test]
    fn a_solution_on_trust_prunes_once_it_has_been_read_and_only_if_it_is_true() {
        let tree = Synthetic::new(3, 0);
        let true_one = tree.first_solution();
        let false_one = Solution { cost: true_one.cost - 1, ..true_one.clone() };
        for (solution, is_true) in [(true_one, true), (false_one, false)] {
            let mut held = HeldVerdict::default();
            held.merge(&Verdict::of(Arc::new(solution)), Basis::SendersWord);
            assert!(held.best.is_some() && held.verified_best().is_none());
            held.read(&tree);
            assert_eq!((held.verified_best().is_some(), held.is_unread()), (is_true, !is_true));
        }
    }
}
