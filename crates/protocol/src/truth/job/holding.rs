//! The one rule by which a disk **holds** a job's file or search now. Votes and inventories count nothing else.
//!
//! 1. This boot has synced it, or read it back intact. So it has the job's record.
//! 2. A [look](crate::base::looks) has just found it unchanged. Whatever a look finds amiss is read back, and mended.
//! 3. The disk works. One that is only full does.
//!
//! Before a wipe, a [read-back](crate::base::read_backs) must have found it intact as well.

use super::Job;
use crate::base::inventory::{FileCopy, Holding, SearchCopy};
use crate::base::outbox::Outbox;
use crate::{Expected, Key};
use search::flaws::{Flaw, is_planted};

impl Job {
    /// As of the last look.
    pub fn holding(&self, out: &Outbox) -> Holding {
        let is_sound = out.writes.keeps_what_it_has() && self.disk.has_intact_record();
        let is_checked = self.file.is_surely_on_disk() && self.disk.has_intact_record();
        let file = FileCopy::of(is_checked, self.on_disk().is_some(), &out.writes);
        let search = match self.disk.progress.stored() {
            Some(_) if !is_sound || self.doubts_progress => SearchCopy::InDoubt,
            // It is never read, so nothing would come of a doubt.
            Some(plan) if self.is_running() && !self.fit.has_room_for_plan(plan.id) => SearchCopy::InDoubt,
            Some(_) if self.has_legacy() => SearchCopy::Pending,
            Some(plan) if plan.is_draft() => SearchCopy::Draft,
            Some(_) => SearchCopy::Plan,
            None if !self.has_unread_progress() && !self.has_legacy() && self.kept.offer().is_none() => {
                SearchCopy::None
            }
            None if out.any_disk_trouble().is_some() => SearchCopy::InDoubt,
            None => SearchCopy::Pending,
        };
        let progress = self.kept.offer().map_or(0, |offer| offer.fingerprint as u32);
        Holding { file, search, awaits_read_back: false, progress, is_unsaved: self.kept.unsaved().is_some() }
    }

    /// Whether it is forgotten, and may still hold progress for its successor.
    pub fn has_legacy(&self) -> bool {
        self.verdict.mark().is_forgotten() && (self.kept.is_unread() || self.kept.offer().is_some())
    }

    /// Whether some disk may hold a search of it that is still of use.
    pub fn may_have_search(&self) -> bool {
        // The peer that ended it may have been too small to open its plan. No peer ended one that came from an export.
        let end = self.verdict.end.as_ref();
        let was_searched = end.is_none_or(|end| end.by.is_some() && (end.plan.is_some() || end.nodes > 0));
        was_searched && !self.verdict.mark().is_final() && !self.kept.is_released()
    }

    pub fn has_unread_progress(&self) -> bool {
        match self.is_running() {
            true => self.plans.awaits_disk,
            false => self.kept.is_unread() && !self.verdict.mark().is_final(),
        }
    }

    /// For a vote. A forgotten job needs none.
    pub fn holds_file(&self, out: &Outbox) -> bool {
        let is_held = self.holding(out).file == FileCopy::Sound && self.was_just_seen(out);
        self.stored()
            .is_some_and(|mark| is_held || mark.is_forgotten() || is_planted(Flaw::AcknowledgesUnsynced))
    }

    fn was_just_seen(&self, out: &Outbox) -> bool {
        out.since(self.seen) < out.timing.beat
    }

    /// The job is woken once [`Self::holds_file`] can tell.
    pub fn look_for_file(&self, out: &mut Outbox) {
        if self.file.is_surely_on_disk() && !self.was_just_seen(out) {
            out.looks.want(self.id);
        }
    }

    pub(in crate::truth) fn expected(&self) -> impl Iterator<Item = Expected> + use<> {
        let (id, plan) = (self.id, self.disk.progress.stored());
        // A boot takes it that each record has its file, and never reads one that is too large for this peer.
        let has_file =
            self.file.is_surely_on_disk() || (self.file.is_at_rest() && !self.fit.can_fetch(self.spec.file));
        let all = [
            self.disk.has_intact_record().then_some((Key::Job(id), None)),
            has_file.then_some((Key::File(id), Some(self.spec.file))),
            plan.map(|_| (Key::Ledgers(id), None)),
            plan.map(|plan| (Key::Plan(id), Some(plan.id))),
        ];
        all.into_iter().flatten()
    }

    pub(in crate::truth) fn on_amiss(&mut self, key: Key, out: &mut Outbox) {
        match key {
            Key::Job(_) => self.disk.on_record_lost(),
            Key::File(_) => self.file.doubt(self.id, out),
            _ => self.doubts_progress = true,
        }
    }

    /// Returns whether that is still to do, or under way.
    pub(super) fn read_doubted_progress(&mut self, out: &mut Outbox) -> bool {
        self.doubts_progress &= self.disk.progress.stored().is_some();
        if self.doubts_progress {
            self.check_progress(out);
        }
        self.doubts_progress
    }
}
