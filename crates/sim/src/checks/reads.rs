//! Promise 4 and rule 9: no answer is worse than one that any client had before the question was asked.

use super::durability::strength;
use super::{Promise::NeverWorse, Verdict, require};
use crate::clients::{Ask, Call, Job};
use crate::world::{Damage, World};
use protocol::{Acknowledged, JobView, PeerId, Reply, Status, Ticket, Time};
use search::Cost;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq)]
struct Shown {
    cost: Cost,
    status: Status,
    how: Option<Acknowledged>,
}

#[derive(Default)]
pub(crate) struct Reads {
    /// For each job, every distinct answer and when it was first given.
    shown: BTreeMap<usize, Vec<(Time, Shown)>>,
    /// For each job, the peers that have lost a disk and have not caught up since.
    behind: BTreeMap<usize, BTreeMap<PeerId, Damage>>,
    /// The jobs of which too many keepers were behind at once.
    forgetful: BTreeSet<usize>,
    /// The reads that went back within the stated gaps.
    pub back_without_quorum: u64,
    pub back_after_lost_disks: u64,
}

impl Reads {
    pub fn disk_damaged(&mut self, peer: PeerId, damage: Damage, jobs: &[Job]) {
        for (index, job) in jobs.iter().enumerate() {
            let behind = self.behind.entry(index).or_default();
            if behind.get(&peer) != Some(&Damage::RolledBack) {
                behind.insert(peer, damage);
            }
            if job.ticket.as_ref().is_some_and(|ticket| may_forget(ticket, behind)) {
                self.forgetful.insert(index);
            }
        }
    }

    pub fn acted(&mut self, machine: usize, jobs: &[Job], world: &World) {
        let id = world.machines[machine].id;
        for (&index, behind) in self.behind.iter_mut().filter(|(_, behind)| behind.contains_key(&id)) {
            if world.peer(machine).zip(jobs[index].id).is_some_and(|(peer, job)| peer.is_caught_up(job)) {
                behind.remove(&id);
            }
        }
    }

    pub fn reply(&mut self, call: Call, reply: &Reply, job: &Job, world: &World) -> Verdict {
        let view = match reply {
            Reply::Job(view) => view,
            // A peer that has not heard of the end refuses to forget the job.
            Reply::Refused(_) if call.ask == Ask::Forget => return Ok(()),
            Reply::Refused(why) => return Err((NeverWorse, format!("{call:?} was refused: {why}"))),
            _ => return Ok(()),
        };
        require(Some(view.job) == job.id, NeverWorse, || "a retry made a second job".into())?;
        let now = Shown::of(view);
        if let Ask::Status { seen: Some(seen) } = call.ask {
            require(now.keeps(seen), NeverWorse, || {
                format!("a client that had seen {seen} was shown {now:?}")
            })?;
        }
        let shown = self.shown.entry(call.job).or_default();
        let mut better = shown.iter().filter(|(time, earlier)| *time < call.sent_at && !now.follows(earlier));
        let without_quorum = |shown: &Shown| shown.how == Some(Acknowledged::WithoutQuorum);
        if let Some((time, earlier)) = better.clone().find(|(_, earlier)| !without_quorum(earlier)) {
            let has_excuse = without_quorum(&now) || self.forgetful.contains(&call.job);
            require(has_excuse, NeverWorse, || {
                format!("{call:?} was shown {now:?}, after {earlier:?} at {time:.3?}")
            })?;
            *if without_quorum(&now) {
                &mut self.back_without_quorum
            } else {
                &mut self.back_after_lost_disks
            } += 1;
        } else if better.next().is_some() {
            self.back_without_quorum += 1;
        }
        if shown.iter().all(|(_, earlier)| *earlier != now) {
            shown.push((world.now(), now));
        }
        Ok(())
    }
}

impl Shown {
    fn of(view: &JobView) -> Self {
        let cost = view.best.as_ref().map_or(Cost::MAX, |best| best.cost);
        Self { cost, status: view.status, how: view.acknowledged }
    }

    /// A peer that says it awaits a second site, and shows no solution, claims nothing.
    fn keeps(&self, cost: Cost) -> bool {
        let withheld = self.status == Status::AwaitingSecondSite && self.cost == Cost::MAX;
        self.cost <= cost || withheld || self.status == Status::Forgotten
    }

    fn follows(&self, earlier: &Self) -> bool {
        let is_sure = self.status != Status::AwaitingSecondSite;
        // Deleting reaches each peer in its own time. Until then that peer shows the final answer.
        let least =
            strength(if earlier.status == Status::Forgotten { Status::Optimal } else { earlier.status });
        self.keeps(earlier.cost) && (!is_sure || strength(self.status) >= least)
    }
}

/// Whether the keepers that have lost their disks together are most, with every site weighing the same, or are
/// two, of which one came back with an old disk.
fn may_forget(ticket: &Ticket, behind: &BTreeMap<PeerId, Damage>) -> bool {
    let keepers = || ticket.keepers.iter().map(|&(keeper, _)| keeper);
    let weight = |keeper: PeerId| 60 / keepers().filter(|other| other.site == keeper.site).count();
    let losers = || keepers().filter(|keeper| behind.contains_key(keeper));
    let are_most = 2 * losers().map(weight).sum::<usize>() > keepers().map(weight).sum();
    are_most || (losers().count() >= 2 && losers().any(|keeper| behind[&keeper] == Damage::RolledBack))
}
