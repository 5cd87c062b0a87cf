//! Which of several equally cheap trees is shown (journal/one-tree.md).
//!
//! Trees of one price race in rounds. A poll takes the leader to the next round once a quorum has stored it as the leader,
//! and **chooses** it once a quorum has stored it two rounds ahead of every rival. Any two quorums meet, so no rival
//! can then reach its round. This is obstruction-free consensus, on a register that only grows.

use super::tuning::INHERITED_ROUND;
use crate::Digest;
use search::flaws::{Flaw, is_planted};
use search::{Cost, Solution, Unrounded};
use serde::{Deserialize, Serialize};

/// What the tree that is shown costs. The cheaper is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Price {
    Unrounded(Unrounded),
    Counted(Cost),
}

/// The leader among the trees of one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub tree: Digest,
    /// The last of all stands for "chosen".
    round: u32,
    /// The latest round that any other tree has reached, or 0.
    rival: u32,
}

impl Ballot {
    pub fn of(tree: &Solution) -> Self {
        Self::first(if is_planted(Flaw::NamesTreesByCost) {
            Digest::default()
        } else {
            Digest::of(&tree.bytes)
        })
    }

    pub fn first(tree: Digest) -> Self {
        Self { tree, round: 1, rival: 0 }
    }

    /// For a tree that a release before 0.7 acknowledged. It beats any new find, and races only its like.
    pub fn inherited(self) -> Self {
        Self { round: INHERITED_ROUND, rival: INHERITED_ROUND - 1, ..self }
    }

    pub fn is_chosen_or_inherited(self) -> bool {
        self.round >= INHERITED_ROUND
    }

    /// No tree is shown before a quorum has voted for it in a second round.
    pub fn is_in_first_round(self) -> bool {
        self.round == 1
    }

    pub fn chosen(self) -> Self {
        Self { round: u32::MAX, rival: 0, ..self }
    }

    pub fn is_chosen(self) -> bool {
        self.round == u32::MAX
    }

    /// Two trees are both chosen only after a recovery. Their digests then decide.
    pub fn join(self, other: Self) -> Self {
        let is_ahead = (self.round, self.tree) >= (other.round, other.tree);
        let (leader, second) = if is_ahead { (self, other) } else { (other, self) };
        let rival = if leader.tree == second.tree { second.rival } else { second.round };
        if leader.is_chosen() { leader } else { Self { rival: leader.rival.max(rival), ..leader } }
    }

    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }

    /// A quorum has stored this one, and `count` joins all that its keepers had. The same tree must lead there.
    pub fn next(self, count: Self) -> Self {
        debug_assert!(count.tree == self.tree && count.covers(self));
        let lead = if is_planted(Flaw::ChoosesOnAShortLead) { 1 } else { 2 };
        if count.is_chosen() || self.round >= count.rival.saturating_add(lead) {
            return self.chosen();
        }
        Self { round: count.round.max(self.round + 1), ..count }
    }

    pub fn fingerprint(self) -> u64 {
        self.tree.short() ^ search::mix(u64::from(self.round) << 32 | u64::from(self.rival))
    }
}

impl std::fmt::Display for Ballot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.is_chosen() { write!(f, "chosen") } else { write!(f, "in round {}", self.round) }
    }
}

#[test]
fn ballots_merge_in_any_order() {
    let of_tree = |tree| {
        let first = Ballot::first(Digest([tree; 16]));
        let raced =
            (1..4).flat_map(move |round| (0..=round).map(move |rival| Ballot { round, rival, ..first }));
        raced.chain([first.chosen()])
    };
    let all = Vec::from_iter((0..3).flat_map(of_tree));
    for (&a, &b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        assert!(a.join(b) == b.join(a) && a.join(b).covers(a) && a.covers(a));
        assert!(all.iter().all(|&c| a.join(b).join(c) == a.join(b.join(c))));
    }
}

#[test]
fn an_inherited_tree_is_chosen_only_beyond_the_reach_of_any_other_old_disk() {
    let [shown, late] = [1, 2].map(|tree| Ballot::first(Digest([tree; 16])).inherited());
    let stored = shown.next(shown);
    assert!(!stored.is_chosen() && stored.next(stored).is_chosen());
    assert!(stored.join(late).tree == shown.tree && shown.covers(Ballot::first(Digest([3; 16]))));
}
