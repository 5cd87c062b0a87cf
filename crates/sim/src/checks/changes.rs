//! Rule 15: lists, cancels and deletions go by all that any client was told before they were asked for.

use super::Promise::NeverWorse;
use super::durability::held;
use super::lost_disks::LostDisks;
use super::promise::{Checked, require};
use crate::clients::{Ask, Call, Job, has_ended};
use crate::world::World;
use protocol::inspect::Stored;
use protocol::{Acknowledged, JobId, Reply, Status, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Exists,
    Ended,
    Forgotten,
}

#[derive(Default)]
pub(crate) struct Changes {
    /// When each was first asked for, and first told.
    told: BTreeMap<(usize, Fact), (Time, Time)>,
    /// Jobs that were shown as stopped at their limits before anybody had cancelled them, and when that was asked.
    stopped_first: BTreeMap<usize, Time>,
    booted: BTreeMap<usize, Time>,
    /// The disks that have stored each job as forgotten. Only damage takes one out, so a peer that drops it is not excused.
    deletions: BTreeMap<JobId, BTreeSet<usize>>,
    /// Jobs that were deleted anew after damage had left no such disk. Only a new acknowledgement binds the fleet to that.
    deleted_anew: BTreeSet<JobId>,
}

impl Changes {
    pub fn booted(&mut self, machine: usize, world: &World) {
        self.booted.insert(machine, world.now());
    }

    pub fn synced(&mut self, machine: usize, job: JobId, world: &World) {
        if holds_deletion(machine, job, world) {
            self.stored_deletion(machine, job);
        }
    }

    fn stored_deletion(&mut self, machine: usize, job: JobId) {
        self.deleted_anew.extend(self.deletions.get(&job).filter(|disks| disks.is_empty()).map(|_| job));
        self.deletions.entry(job).or_default().insert(machine);
    }

    fn release_from_lost_deletions(&mut self, id_of: impl Fn(usize) -> Option<JobId>) {
        for anew in std::mem::take(&mut self.deleted_anew) {
            self.told.retain(|&(job, fact), _| fact != Fact::Forgotten || id_of(job) != Some(anew));
        }
    }

    pub fn damaged(&mut self, machine: usize, world: &World) {
        for (&job, disks) in &mut self.deletions {
            match holds_deletion(machine, job, world) {
                true => disks.insert(machine),
                false => disks.remove(&machine),
            };
        }
    }

    pub fn reply(
        &mut self,
        call: Call,
        reply: &Reply,
        jobs: &[Job],
        lost: &LostDisks,
        world: &World,
    ) -> Checked {
        self.release_from_lost_deletions(|job| jobs[job].id);
        // Whether a client had been told it by then, and no lost disk can have taken it along.
        let is_known = |job: usize, fact: Fact, then: Time| {
            self.told.get(&(job, fact)).is_some_and(|&(asked, given)| {
                given < then && !lost.may_have_forgotten(&jobs[job], asked, |stored| fact.is_in(stored))
            })
        };
        // Damage can take a deletion from every disk without any loss that `lost` knows of.
        let is_on_no_disk = |id: JobId| self.deletions.get(&id).is_some_and(BTreeSet::is_empty);
        let mut news = Vec::new();
        match reply {
            Reply::List(listed) | Reply::PartialList { jobs: listed, .. } => {
                let is_listed = |id: JobId| listed.iter().any(|(one, _)| *one == id);
                let is_named_lost =
                    |id| matches!(reply, Reply::PartialList { lost, .. } if lost.contains(&id));
                for (index, job) in jobs.iter().enumerate() {
                    let (Some(id), Some(ticket)) = (job.id, &job.ticket) else { continue };
                    // A rival founding that has yet to meet this one is another fleet.
                    let is_ours =
                        world.peer(call.machine).is_some_and(|peer| peer.knows_keepers_of(ticket.founding));
                    let is_due =
                        is_known(index, Fact::Exists, call.sent_at) && !job.forget_sent && !is_named_lost(id);
                    let is_gone = is_known(index, Fact::Forgotten, call.sent_at) && !is_on_no_disk(id);
                    require(!is_ours || if is_listed(id) { !is_gone } else { !is_due }, NeverWorse, || {
                        format!("{call:?} is wrong about job {index}: {listed:?}")
                    })?;
                    news.extend((is_ours && is_listed(id)).then_some((index, Fact::Exists)));
                }
            }
            Reply::Refused(why) if call.ask == Ask::Forget => {
                require(!is_known(call.job, Fact::Ended, call.sent_at), NeverWorse, || {
                    format!("{call:?} of a job that had ended was refused: {why}")
                })?;
            }
            Reply::Job(view) if view.acknowledged == Acknowledged::ByQuorum => {
                let (job, status) = (&jobs[call.job], view.status);
                let was_down = is_known(call.job, Fact::Forgotten, self.booted[&call.machine])
                    && !is_on_no_disk(view.job);
                require(!was_down || status == Status::Forgotten, NeverWorse, || {
                    format!(
                        "{call:?} was shown {status:?}, of a job that was forgotten before that peer started"
                    )
                })?;
                let is_kept =
                    |&asked: &Time| !lost.may_have_forgotten(job, asked, |it| Fact::Ended.is_in(it));
                let had_stopped = self.stopped_first.get(&call.job).is_some_and(is_kept);
                require(!had_stopped || status != Status::Cancelled, NeverWorse, || {
                    format!("{call:?} was shown that a job is cancelled which had stopped before")
                })?;
                if status == Status::TimeLimit && !job.cancel_sent {
                    self.stopped_first.entry(call.job).or_insert(call.sent_at);
                }
                let facts = [
                    (Fact::Exists, true),
                    (Fact::Ended, has_ended(status)),
                    (Fact::Forgotten, status == Status::Forgotten),
                ];
                news.extend(facts.into_iter().filter(|&(_, holds)| holds).map(|(fact, _)| (call.job, fact)));
            }
            _ => {}
        }
        news.into_iter().for_each(|key| _ = self.told.entry(key).or_insert((call.sent_at, world.now())));
        Ok(())
    }
}

fn holds_deletion(machine: usize, job: JobId, world: &World) -> bool {
    held(machine, job, world).is_some_and(|stored| Fact::Forgotten.is_in(&stored))
}

impl Fact {
    fn is_in(self, stored: &Stored) -> bool {
        match self {
            Self::Exists => true,
            Self::Ended => stored.end.is_some(),
            Self::Forgotten => stored.end == Some(Status::Forgotten),
        }
    }
}

#[test]
fn only_a_new_acknowledgement_binds_once_no_disk_has_the_deletion() {
    for (disks_left, binds) in [(vec![0], true), (vec![], false)] {
        let (job, mut changes) = (protocol::Digest([1; 16]), Changes::default());
        changes.told.insert((0, Fact::Forgotten), Default::default());
        changes.deletions.insert(job, disks_left.into_iter().collect());
        changes.stored_deletion(1, job);
        changes.release_from_lost_deletions(|_| Some(job));
        assert_eq!(changes.told.contains_key(&(0, Fact::Forgotten)), binds);
    }
}
