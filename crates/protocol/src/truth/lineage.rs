//! A stopped job stays stopped (rule 7). Resuming it makes another job, its successor, whose id every peer can
//! derive, so that there is never more than one.
//!
//! Each peer that knows both hands its own copy of the tree, the priority, the file and the progress from one to the
//! other. Nothing of that is sent, and what reaches the stopped job late still reaches its successor. If that is
//! forgotten, the **heir** is the first later job that is not.

use super::checkpoints::Progress;
use super::{Job, Need, SavePoint};
use crate::JobId;
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Inheritances {
    /// What each stopped job's heir has been given.
    given: BTreeMap<JobId, Inheritance>,
    /// Forgotten jobs whose codes may be at no other peer. Nobody fetches those any more, so even a leaf hands them on.
    unshared: BTreeSet<JobId>,
    /// Jobs whose lines seem to end in a forgotten one, each with the id that would come next. The keepers are asked.
    pub sought: BTreeMap<JobId, JobId>,
    /// Those of which they have said that there is no such job.
    pub absent: BTreeMap<JobId, JobId>,
}

/// What follows a job, and any forgotten ones after it.
pub(super) enum Sequel<'a> {
    Heir(&'a Job),
    Proved,
    /// It would have this id, unless the line is too long for another.
    Unknown(Option<JobId>),
}

struct Inheritance {
    heir: JobId,
    offer: KeptOffer,
    was_running: bool,
    has_codes: bool,
    /// What the successor's disk must reach to hold it.
    point: SavePoint,
}

impl Inheritances {
    /// Hands on what the heir lacks, which `is_direct` if it is the very next job. Returns whether there was anything.
    pub(super) fn hand_on(
        &mut self,
        job: &mut Job,
        successor: &mut Job,
        is_direct: bool,
        is_leaf: bool,
        out: &mut Outbox,
    ) -> bool {
        let before = (successor.verdict().mark(), successor.tree.awaits_predecessor);
        successor.take_verdict(job, out);
        if successor.tree.awaits_predecessor {
            job.tree.need(Need::Now);
        }
        if !is_direct {
            successor.tree.awaits_predecessor = before.1;
        }
        let mut gave = (successor.verdict().mark(), successor.tree.awaits_predecessor) != before;
        gave |= successor.merge_priority(job.priority_change());
        // Old disks can set a stopped job running again. Its trees are good, but its progress is its own again.
        if job.is_running() {
            return gave;
        }
        let lacks_file = !successor.file.is_held() && job.file.is_held();
        if lacks_file && job.fit.is_large() && job.file.bytes().is_none() {
            // It is then copied on the disk.
            let manifest = job.manifest(out).filter(|_| successor.pieces.manifest.is_none());
            gave |= manifest.is_some();
            successor.pieces.manifest = successor.pieces.manifest.take().or(manifest);
        } else if lacks_file {
            job.file.need_bytes(out);
            job.file.bytes().into_iter().for_each(|bytes| successor.file.receive(bytes.clone()));
            gave |= successor.file.is_held();
        }
        let can_hold = !successor.is_running() || successor.search().is_some() || successor.fit.holds_plans();
        // A successor that stops keeps only its own ledgers, which at a leaf have no codes.
        let given = self.given_to(job, successor).filter(|_| can_hold);
        if let Some(offer) = job.kept.offer().filter(|&offer| given.is_none_or(|given| given.offer != offer))
            && can_hold
            && !successor.kept.is_released()
            && job.kept.load(out)
        {
            // A leaf reports all that it holds with every beat, so it holds only its own paths.
            let has_codes = !is_leaf || !successor.is_running() || self.unshared.contains(&job.id);
            job.kept.progress().into_iter().for_each(|held| inherit(successor, held.clone(), has_codes, out));
            let (was_running, point) = (successor.is_running(), successor.save_point(false));
            self.given
                .insert(job.id, Inheritance { heir: successor.id, offer, was_running, has_codes, point });
            gave = true;
        }
        gave
    }

    /// A forgotten job's progress stays until its heir has stored it, and its proof fragments
    /// until the last of the line is forgotten too.
    pub(super) fn release_if_useless(
        &mut self,
        job: &mut Job,
        sequel: Sequel,
        is_direct: bool,
        out: &mut Outbox,
    ) {
        let (mark, absent) = (job.verdict().mark(), self.absent.remove(&job.id));
        let lacks_codes = self.given.get(&job.id).is_some_and(|given| !given.has_codes);
        if mark.is_forgotten() && lacks_codes && job.kept.is_at_rest() && !job.kept.is_shared() {
            self.given.remove(&job.id);
            self.unshared.insert(job.id);
        }
        let is_useless = match sequel {
            Sequel::Heir(heir) if heir.has_deleted_progress() => true,
            Sequel::Heir(heir) if mark.is_forgotten() => job.kept.is_at_rest() && self.has_stored(job, heir),
            Sequel::Proved => true,
            Sequel::Unknown(next) if mark.is_forgotten() || (!is_direct && !mark.is_proved()) => {
                next.is_none_or(|next| absent == Some(next) || !self.seeks(next, job, out))
            }
            Sequel::Heir(_) | Sequel::Unknown(_) => mark.is_proved(),
        };
        if is_useless {
            job.kept.release();
            self.given.remove(&job.id);
            self.unshared.remove(&job.id);
        }
        job.bequest.take_if(|left| match sequel {
            Sequel::Heir(heir) => heir.has_stored_findings(left.mark()),
            _ => is_useless,
        });
        if is_useless && mark.is_forgotten() && matches!(sequel, Sequel::Unknown(_)) {
            job.discard_proofs(out);
        }
    }

    /// Whether anything here might be of use to the `next` job, should there be one.
    fn seeks(&mut self, next: JobId, job: &mut Job, out: &mut Outbox) -> bool {
        let may_matter = job.kept.offer().is_some() || job.spec.options.lineage.is_some();
        if (!may_matter || job.kept.is_released()) && job.bequest.is_none() {
            return job.kept.looks_once();
        }
        if self.sought.insert(job.id, next).is_none() {
            out.timer(out.timing.moment());
        }
        true
    }

    fn given_to(&self, job: &Job, heir: &Job) -> Option<&Inheritance> {
        self.given.get(&job.id).filter(|it| it.heir == heir.id && it.was_running == heir.is_running())
    }

    fn has_stored(&self, job: &Job, successor: &Job) -> bool {
        let Some(offer) = job.kept.offer() else { return true };
        let given = self.given_to(job, successor).filter(|it| it.offer == offer);
        given.is_some_and(|given| successor.has_saved(given.point) && successor.has_stored_plan(offer.plan))
    }
}

fn inherit(job: &mut Job, Progress { ledgers, plan }: Progress, has_codes: bool, out: &Outbox) {
    if job.is_running() {
        let ledgers = if has_codes { ledgers } else { ledgers.without_codes() };
        job.plans.take_up(Progress { ledgers, plan });
    } else {
        job.kept.keep(Progress { ledgers, plan }, out);
    }
}
