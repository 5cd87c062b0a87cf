//! Promise 4 and rule 9: no answer is worse than one that any client had before the question was asked.

use super::Promise::NeverWorse;
use super::durability::strength;
use super::lost_disks::LostDisks;
use super::promise::{Checked, require};
use crate::clients::{Ask, Call, Job};
use crate::workload::unrounded;
use crate::world::World;
use protocol::inspect::Stored;
use protocol::{Acknowledged, Digest, JobView, Reply, Status, Time};
use search::Cost;
use search::flaws::{Flaw, is_planted};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Shown {
    cost: Cost,
    /// Of the tree that is shown, if the job is rounded.
    unrounded: Cost,
    tree: Option<Digest>,
    bound: Cost,
    status: Status,
}

#[derive(Default)]
pub(crate) struct Reads {
    /// For each job, every distinct answer, and when it was first asked for and first given.
    shown: BTreeMap<usize, Vec<(Time, Time, Shown)>>,
    pub lost_disks: LostDisks,
    /// The pairs of answers that went back within the stated limit.
    pub back_after_lost_disks: u64,
}

impl Reads {
    pub fn reply(&mut self, call: Call, reply: &Reply, jobs: &[Job], world: &World) -> Checked {
        let job = &jobs[call.job];
        let view = match reply {
            Reply::Job(view) => view,
            // The check of changes judges that.
            Reply::Refused(_) if call.ask == Ask::Forget => return Ok(()),
            Reply::Refused(_) if job.intent.resumes.is_some_and(|stopped| jobs[stopped].forget_sent) => {
                return Ok(());
            }
            Reply::Refused(why) => return Err((NeverWorse, format!("{call:?} was refused: {why}"))),
            _ => return Ok(()),
        };
        require(Some(view.job) == job.id, NeverWorse, || "a retry made a second job".into())?;
        let now = Shown::of(view);
        // Caches of plans go by that name.
        require(view.tree == now.tree || is_planted(Flaw::NamesTreesByCost), NeverWorse, || {
            format!("{now:?} was shown under the name {:?}", view.tree)
        })?;
        if let Ask::Status { seen: Some(seen) } = call.ask {
            require(now.keeps(seen), NeverWorse, || {
                format!("a client that had seen {seen} was shown {now:?}")
            })?;
        }
        let lacks_quorum = view.acknowledged == Acknowledged::WithoutQuorum;
        let is_proved = matches!(view.status, Status::Optimal | Status::Infeasible);
        require(!lacks_quorum || (call.ask == Ask::StatusWithoutQuorum && is_proved), NeverWorse, || {
            format!("{call:?} was shown {now:?} without a quorum")
        })?;
        // A resumed job must also keep the tree and the bound that the stopped job showed.
        let histories = [call.job].into_iter().chain(job.intent.resumes);
        let answers =
            histories.flat_map(|of| self.shown.get(&of).into_iter().flatten().map(move |shown| (of, shown)));
        for (of, &(asked, given, earlier)) in answers.filter(|(_, (_, given, _))| *given < call.sent_at) {
            if now.follows(&earlier) || (of != call.job && now.keeps_bounds_of(&earlier)) {
                continue;
            }
            let has_it = |stored: &_| Shown::stored(stored).follows(&earlier);
            require(self.lost_disks.may_have_forgotten(&jobs[of], asked, has_it), NeverWorse, || {
                format!("{call:?} was shown {now:?}, after {earlier:?} at {given:.3?}")
            })?;
            self.back_after_lost_disks += 1;
        }
        // Equal trees have no order, so overlapping calls must agree too.
        let rivals = self.shown.get(&call.job).into_iter().flatten().filter(|it| now.is_rival_of(&it.2));
        for &(asked, given, other) in rivals.filter(|_| !lacks_quorum) {
            let has_it = |stored: &Stored| stored.tree == other.tree && stored.is_chosen;
            require(
                self.lost_disks.may_have_forgotten(job, asked.min(call.sent_at), has_it),
                NeverWorse,
                || format!("{call:?} was shown {now:?}, and another {other:?} at {given:.3?}"),
            )?;
        }
        // Such an answer is not acknowledged. It must not go back itself, but binds no later one.
        // And one that has been forgotten within the limit is promised again once it is shown again.
        let has_it = |stored: &_| Shown::stored(stored).follows(&now);
        let shown = self.shown.entry(call.job).or_default();
        if !lacks_quorum {
            shown.retain(|&(asked, _, it)| {
                it != now || !self.lost_disks.may_have_forgotten(job, asked, has_it)
            });
            if !shown.iter().any(|&(_, _, it)| it == now) {
                shown.push((call.sent_at, world.now(), now));
            }
        }
        Ok(())
    }
}

impl Shown {
    fn of(view: &JobView) -> Self {
        let cost = view.best.as_ref().map_or(Cost::MAX, |best| best.cost);
        let shown = view.cheapest.as_ref();
        let unrounded = shown.map_or(Cost::MAX, |tree| unrounded(tree.cost, &tree.bytes));
        let tree = shown.or(view.best.as_ref()).map(|tree| Digest::of(&tree.bytes));
        Self { cost, unrounded, tree, bound: view.lower_bound, status: view.status }
    }

    fn stored(stored: &Stored) -> Self {
        let unrounded = stored.unrounded.map_or(Cost::MAX, |cost| cost.0[3]);
        Self {
            cost: stored.cost,
            unrounded,
            tree: stored.tree,
            bound: stored.bound,
            status: stored.end.unwrap_or(Status::Running),
        }
    }

    fn is_rival_of(&self, other: &Self) -> bool {
        let price = |it: &Self| (it.unrounded, (it.unrounded == Cost::MAX).then_some(it.cost));
        price(self) == price(other) && self.tree != other.tree
    }

    fn keeps_bounds_of(&self, earlier: &Self) -> bool {
        let keeps_bound = self.bound >= earlier.bound || self.status == Status::Infeasible;
        let keeps_all = self.cost <= earlier.cost && self.unrounded <= earlier.unrounded && keeps_bound;
        keeps_all || self.status == Status::Forgotten
    }

    fn keeps(&self, cost: Cost) -> bool {
        self.cost <= cost || self.status == Status::Forgotten
    }

    fn follows(&self, earlier: &Self) -> bool {
        // Deleting reaches each peer in its own time. Until then that peer shows the final answer.
        let least =
            strength(if earlier.status == Status::Forgotten { Status::Optimal } else { earlier.status });
        self.keeps_bounds_of(earlier) && strength(self.status) >= least
    }
}
