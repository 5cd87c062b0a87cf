//! A keeper's record has only the ballot of its cheapest tree. A running job's trees may come faster than polls can end,
//! so the keeper remembers the ballots that it has voted in, and a poll of a dearer tree still finishes.
//!
//! Memory will do: a later boot votes only in a later epoch, whose polls read the cheaper tree first.
//!
//! So it also knows which of its trees nobody can have been shown. A poll that has a new tree of its own need not read
//! those, and its read is then its first round too.

use crate::base::ballot::{Ballot, Price};
use crate::base::message::Outrun;
use crate::base::tuning::OUTRUN_BALLOTS;
use crate::base::verdict::Mark;
use search::flaws::{Flaw, is_planted};
use std::collections::BTreeMap;

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub struct PastBallots {
    each: BTreeMap<Price, Ballot>,
    /// Of this price and above it may have forgotten some.
    horizon: Option<Price>,
    /// It has voted for no cheaper tree beyond a first round, and had none when it first voted under these epochs.
    shown: Option<(u64, Price)>,
}

impl PastBallots {
    /// At every vote. It `is_whole` if it has been told of all votes on the job since the boot.
    pub fn on_vote(&mut self, asked: Mark, stored: Mark, is_whole: bool) -> Option<Outrun> {
        self.add(stored);
        let price = Some(asked.price()).filter(|&price| stored.price() < price && !asked.is_chosen())?;
        self.add(asked);
        Some((price, self.each.get(&price).copied().filter(|_| is_whole)))
    }

    /// After each vote that counts. Whether the asker can do without this keeper's `own` verdict.
    pub fn has_nothing_shown_beyond(&mut self, asked: Mark, own: Mark, epochs: u64) -> bool {
        // Any tree that a handover has brought may have been shown.
        self.shown.take_if(|(then, _)| *then != epochs && !is_planted(Flaw::SkipsHandedTrees));
        let (_, shown) = *self.shown.get_or_insert((epochs, own.price()));
        self.add(own);
        let is_only_cheaper = own.cost < asked.cost && own.end.is_none() && own.unrounded.is_none();
        is_only_cheaper && asked.price() <= shown
    }

    fn add(&mut self, mark: Mark) {
        if let Some((_, shown)) = &mut self.shown
            && mark.ballot.is_some_and(|it| !it.is_in_first_round() && !is_planted(Flaw::SkipsShownTrees))
        {
            *shown = mark.price().min(*shown);
        }
        if let Some(ballot) = mark.ballot.filter(|_| self.horizon.is_none_or(|it| mark.price() < it)) {
            self.each.entry(mark.price()).and_modify(|own| *own = own.join(ballot)).or_insert(ballot);
        }
        if self.each.len() > OUTRUN_BALLOTS {
            self.horizon = self.each.pop_last().map(|(price, _)| price);
        }
    }
}

#[test]
fn a_keeper_that_may_have_forgotten_a_rival_abstains() {
    let ballot = |tree| Ballot::first(crate::Digest([tree; 16]));
    let mark = |cost, tree| Mark { ballot: Some(ballot(tree)), ..Mark::of_cost(cost) };
    let (mut past, price) = (PastBallots::default(), Price::Counted(1000));
    assert_eq!(past.on_vote(mark(1000, 2), mark(1000, 2), true), None);
    let both = Some(ballot(1).join(ballot(2)));
    assert_eq!(past.on_vote(mark(1000, 1), mark(999, 0), true), Some((price, both)));
    assert_eq!(past.on_vote(mark(1000, 1), mark(999, 0), false), Some((price, None)));
    (0..OUTRUN_BALLOTS as u64).for_each(|cost| _ = past.on_vote(mark(cost, 0), mark(cost, 0), true));
    assert_eq!(past.on_vote(mark(1000, 1), mark(0, 0), true), Some((price, None)));
}
