//! Promise 4 and rule 9: no answer is worse than one that any client had before the question was asked.

use super::durability::strength;
use super::{Promise::NeverWorse, Verdict, require};
use crate::clients::{Ask, Call, Job};
use crate::faults::Loss;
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
    pub in_stated_gaps: u64,
}

impl Reads {
    pub fn reply(&mut self, call: Call, reply: &Reply, job: &Job, losses: &[Loss], world: &World) -> Verdict {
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
            require(now.keeps(seen), NeverWorse, || format!("a client that had seen {seen} was shown {now:?}"))?;
        }
        let shown = self.shown.entry(call.job).or_default();
        for (time, earlier) in shown.iter().filter(|(time, earlier)| *time < call.sent_at && !now.follows(earlier)) {
            let without_quorum = [earlier.how, now.how].contains(&Some(Acknowledged::WithoutQuorum));
            let forgot = job.ticket.as_ref().is_some_and(|ticket| keepers_may_forget(ticket, losses, world));
            require(without_quorum || forgot, NeverWorse, || {
                format!("{call:?} was shown {now:?}, after {earlier:?} at {time:.3?}")
            })?;
            self.in_stated_gaps += 1;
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
        self.keeps(earlier.cost) && (!is_sure || strength(self.status) >= strength(earlier.status))
    }
}

/// Whether most keepers have lost their disks, with every site weighing the same.
fn keepers_may_forget(ticket: &Ticket, losses: &[Loss], world: &World) -> bool {
    let keepers: Vec<PeerId> = ticket.keepers.iter().map(|&(keeper, _)| keeper).collect();
    let lost: BTreeSet<PeerId> = losses.iter().map(|loss| world.machines[loss.machine].id).collect();
    let weight = |keeper: &PeerId| 1.0 / keepers.iter().filter(|other| other.site == keeper.site).count() as f64;
    let lost_weight: f64 = keepers.iter().filter(|keeper| lost.contains(keeper)).map(weight).sum();
    let _ = Damage::None;
    2.0 * lost_weight > keepers.iter().map(weight).sum::<f64>() + 1e-9
}
