//! Jobs that nothing can change but a client's `forget`. A fleet holds very many, and the forgotten ones for good, or an
//! old disk would bring them back (rule 7).
//!
//! Once one is settled and there is nothing left to do for it, it is **buried**: little more than its record stays in
//! memory. It is dug up for as long as a message or a request is about it.

use super::job::Remains;
use super::{Job, JobRecord};
use crate::base::ballot::Ballot;
use crate::base::disk_format;
use crate::base::message::Capacity;
use crate::base::verdict::{EndKind, Mark, abridge};
use crate::{BlobId, JobId, Spec, Ticket};
use search::{Cost, Solution};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

#[derive(Default)]
pub struct Graves {
    each: BTreeMap<JobId, Grave>,
    proved: usize,
    me: Capacity,
}

struct Grave {
    end: EndKind,
    best: Option<Arc<Solution>>,
    ballot: Option<Box<Ballot>>,
    /// Every survey asks for these two.
    file: BlobId,
    is_file_checked: bool,
    /// The rest of its [`Remains`].
    encoded: Box<[u8]>,
}

impl Grave {
    fn mark(&self) -> Mark {
        let cost = self.best.as_ref().map_or(Cost::MAX, |best| best.cost);
        Mark { end: Some(self.end), ballot: self.ballot.as_deref().copied(), ..Mark::of_cost(cost) }
    }

    fn remains(&self) -> Remains {
        let mut remains: Remains = disk_format::decode(&self.encoded).expect("this process has encoded it");
        remains.record.verdict.best.clone_from(&self.best);
        remains
    }
}

impl Graves {
    pub fn mark(&self, job: JobId) -> Option<Mark> {
        self.each.get(&job).map(Grave::mark)
    }

    pub fn marks(&self) -> impl Iterator<Item = (JobId, Mark)> {
        self.each.iter().map(|(&job, grave)| (job, grave.mark()))
    }

    /// Of a proved job, and whether this boot has written it or read it back.
    pub fn file(&self, job: JobId) -> Option<(BlobId, bool)> {
        let grave = self.each.get(&job).filter(|grave| grave.end != EndKind::Forgotten)?;
        Some((grave.file, grave.is_file_checked))
    }

    pub fn count_of_proved(&self) -> usize {
        self.proved
    }

    pub fn first_proved(&self, start: Bound<JobId>, before: Option<JobId>) -> Option<JobId> {
        let mut span = self.each.range((start, before.map_or(Bound::Unbounded, Bound::Excluded)));
        span.find(|(_, grave)| grave.end != EndKind::Forgotten).map(|(&job, _)| job)
    }

    pub fn record(&self, job: JobId) -> Option<JobRecord> {
        self.each.get(&job).map(|grave| grave.remains().record)
    }

    /// A record begins with its ticket, so few are decoded.
    pub fn specs_with(&self, ticket: &Ticket) -> impl Iterator<Item = Spec> {
        let start = disk_format::encode(ticket);
        self.each.values().filter(move |it| it.encoded.starts_with(&start)).map(|it| it.remains().record.spec)
    }

    pub fn specs_of(&self, file: BlobId) -> impl Iterator<Item = Spec> {
        self.each.values().filter(move |it| it.file == file).map(|it| it.remains().record.spec)
    }

    pub fn bury(&mut self, job: &Job, is_swept: bool) {
        let (mut remains, mark) = (job.remains(is_swept), job.verdict().mark());
        let (best, end) = (remains.record.verdict.best.take(), mark.end.expect("a settled job has ended"));
        let (file, is_file_checked) = (job.spec.file, remains.is_file_checked);
        let (ballot, encoded) = (mark.ballot.map(Box::new), disk_format::encode(&remains));
        let grave = Grave { end, best, ballot, file, is_file_checked, encoded: encoded[..].into() };
        debug_assert_eq!(grave.mark(), mark, "a mark that cannot be beaten has only a tree and an end");
        (self.me, self.proved) = (job.fit.capacity(), self.proved + usize::from(mark.is_proved()));
        self.each.insert(job.id, grave);
    }

    pub fn abridge(&mut self, job: JobId) {
        self.each.get_mut(&job).and_then(|grave| grave.best.as_mut()).map(abridge);
    }

    /// As it would be if it were dug up.
    pub fn view(&self, job: JobId) -> Option<Job> {
        self.each.get(&job).map(|grave| Job::dug_up(grave.remains(), self.me))
    }

    pub fn dig_up(&mut self, job: JobId) -> Option<Job> {
        let grave = self.each.remove(&job)?;
        self.proved -= usize::from(grave.mark().is_proved());
        Some(Job::dug_up(grave.remains(), self.me))
    }
}
