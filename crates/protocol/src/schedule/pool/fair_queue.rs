//! A weighted fair queue, after Stoica and Abdel-Wahab's EEVDF. It orders the jobs for threads, and for memory.
//!
//! A job's **debt** is the time that it has had beyond its share. The next turn goes to the job that would be the first
//! to have paid for it. Unlike EEVDF it lends each job one whole turn, so that a short job need not stop halfway.

use crate::JobId;
use crate::base::tuning::MOST_TURNS_SAVED;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct FairQueue {
    accounts: BTreeMap<JobId, Account>,
    /// The usual turn. It is in seconds, as debts are.
    turn: f64,
}

struct Account {
    /// They add up to one.
    share: f64,
    debt: f64,
}

/// The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    is_overdrawn: bool,
    micros_to_pay: i64,
}

impl FairQueue {
    pub fn charge(&mut self, job: JobId, time: Duration) {
        self.accounts.entry(job).and_modify(|account| account.debt += time.as_secs_f64());
    }

    /// From now on it holds these jobs, with shares in these proportions. One that is new to it owes nothing.
    pub fn line_up(&mut self, shares: Vec<(JobId, f64)>, turn: Duration) {
        self.turn = turn.as_secs_f64();
        self.pay_out();
        let all: f64 = shares.iter().map(|(_, share)| share).sum();
        let account = |(job, share): (JobId, f64)| {
            let debt = self.accounts.get(&job).map_or(0.0, |account| account.debt);
            (job, Account { share: share / all, debt })
        };
        self.accounts = shares.into_iter().map(account).collect();
        self.pay_out();
    }

    /// Gives each job its share of all that is owed. One that cannot use its share saves up little.
    fn pay_out(&mut self) {
        let owed: f64 = self.accounts.values().map(|account| account.debt).sum();
        for Account { share, debt } in self.accounts.values_mut() {
            *debt = (*debt - *share * owed).max(-MOST_TURNS_SAVED * self.turn);
        }
    }

    /// Of a job that asks for so much `more`.
    pub fn place(&self, job: JobId, more: Duration) -> Place {
        let Some(&Account { share, debt }) = self.accounts.get(&job) else {
            return Place { is_overdrawn: true, micros_to_pay: i64::MAX };
        };
        let owed = debt + more.as_secs_f64();
        // Of those that have paid already, the heavier still goes first.
        let seconds = if owed > 0.0 { owed / share } else { owed * share };
        Place { is_overdrawn: debt > self.turn, micros_to_pay: (seconds * 1e6) as i64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use search::mix;

    #[test]
    fn no_job_is_ever_more_than_a_few_turns_from_its_share() {
        let turn = Duration::from_secs(1);
        for seed in 0..50u64 {
            let job = |it: u64| (JobId::of(&it.to_le_bytes()), f64::from(1 << (mix(100 * seed + it) % 5)));
            let weights = Vec::from_iter((0..2 + seed % 9).map(job));
            let all: f64 = weights.iter().map(|(_, weight)| weight).sum();
            let (mut queue, mut had) = (FairQueue::default(), BTreeMap::<JobId, f64>::new());
            for turns in 1..500 {
                queue.line_up(weights.clone(), turn);
                let next =
                    weights.iter().map(|&(job, _)| job).min_by_key(|&job| queue.place(job, turn)).unwrap();
                queue.charge(next, turn);
                *had.entry(next).or_default() += 1.0;
                for (job, weight) in &weights {
                    let lead = had.get(job).unwrap_or(&0.0) - f64::from(turns) * weight / all;
                    assert!(lead.abs() <= 2.0, "seed {seed}: {lead} after {turns}");
                }
            }
        }
    }
}
