//! A **read-back** has the disk read all that it holds of every job, which finds the rot that no [look](super::looks) can.
//!
//! Each question about a wipe is an **occasion**, and is served by a round that began after it came. A round that
//! outlasts any one question serves all that come soon after it, or a long history would never get a yes.

use super::timing::Timing;
use super::tuning::{JOBS_PER_LOOK, MOST_INVENTORIES};
use crate::{JobId, Time};
use std::collections::{BTreeSet, VecDeque};

/// It is random.
pub type Occasion = u64;

#[derive(Default)]
pub struct ReadBacks {
    waiting: BTreeSet<Occasion>,
    round: Option<Round>,
    /// The last few, oldest first.
    served: VecDeque<Occasion>,
    serves_all_until: Time,
}

struct Round {
    began: Time,
    occasions: BTreeSet<Occasion>,
    unread: Vec<JobId>,
    awaits_disk: bool,
}

impl ReadBacks {
    pub fn has_served(&self, occasion: Occasion, now: Time) -> bool {
        self.served.contains(&occasion) || now < self.serves_all_until
    }

    pub fn want(&mut self, occasion: Occasion, now: Time) {
        let is_under_way = self.round.as_ref().is_some_and(|round| round.occasions.contains(&occasion));
        if !self.has_served(occasion, now) && !is_under_way && self.waiting.len() < MOST_INVENTORIES {
            self.waiting.insert(occasion);
        }
    }

    /// The jobs of the next batch, if one is due.
    pub fn begin(&mut self, all: impl FnOnce() -> Vec<JobId>, now: Time) -> Option<Vec<JobId>> {
        if self.round.is_none() && !self.waiting.is_empty() {
            let occasions = std::mem::take(&mut self.waiting);
            self.round = Some(Round { began: now, occasions, unread: all(), awaits_disk: false });
        }
        let round = self.round.as_mut().filter(|round| !round.awaits_disk)?;
        round.awaits_disk = true;
        Some(round.unread.split_off(round.unread.len().saturating_sub(JOBS_PER_LOOK)))
    }

    pub fn end(&mut self, now: Time, timing: &Timing) {
        self.round.iter_mut().for_each(|round| round.awaits_disk = false);
        let Some(round) = self.round.take_if(|round| round.unread.is_empty()) else { return };
        self.served.extend(round.occasions);
        self.served.drain(..self.served.len().saturating_sub(MOST_INVENTORIES));
        let taken = now.saturating_sub(round.began);
        if taken > timing.long_read_back() {
            self.serves_all_until = now + taken.max(timing.read_back_lasts());
            self.waiting.clear();
        }
    }
}

#[test]
fn a_round_serves_those_who_came_before_it_and_a_long_one_also_those_who_come_soon_after() {
    let (mut rounds, timing, at) = (ReadBacks::default(), Timing::default(), Time::from_secs);
    let all = || vec![crate::Digest::of(b""); JOBS_PER_LOOK + 1];
    let finish = |rounds: &mut ReadBacks, began, ended| {
        while rounds.begin(all, at(began)).is_some() {
            rounds.end(at(ended), &timing);
        }
    };
    rounds.want(1, at(1));
    for size in [JOBS_PER_LOOK, 1] {
        assert_eq!(rounds.begin(all, at(1)).map(|jobs| jobs.len()), Some(size));
        [1, 2].into_iter().for_each(|occasion| rounds.want(occasion, at(1)));
        assert!(rounds.begin(all, at(1)).is_none() && ![1, 2].iter().any(|&it| rounds.has_served(it, at(1))));
        rounds.end(at(2), &timing);
    }
    assert!(rounds.has_served(1, at(2)) && !rounds.has_served(2, at(2)));
    finish(&mut rounds, 2, 60);
    assert!(rounds.has_served(2, at(60)) && rounds.has_served(3, at(600)) && !rounds.has_served(4, at(700)));
}
