//! Marks that a keeper has been handed ahead of their verdicts and files.
//!
//! A history can take minutes to copy, and the old keepers may not last that long. So a handover that is slow hands
//! over only the marks, which a keeper syncs in one write. Each is a **floor**: the keeper lists it like a verdict, and
//! casts no vote on that job until its record has come as far. So a job that is not yet copied is refused, and no other.

use crate::JobId;
use crate::base::job_set::JobSet;
use crate::base::message::Marks;
use crate::base::tuning::MOST_FLOORS;
use crate::base::verdict::Mark;
use search::flaws::{Flaw, is_planted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floors(BTreeMap<JobId, Mark>);

impl Floors {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, job: JobId) -> Option<Mark> {
        self.0.get(&job).copied()
    }

    /// Returns whether that has changed anything.
    pub fn raise(&mut self, job: JobId, mark: Mark) -> bool {
        let floor = self.get(job).map_or(mark, |floor| floor.join(mark));
        self.len() < MOST_FLOORS && self.0.insert(job, floor) != Some(floor)
    }

    /// Whether a keeper with this on its disk must not vote.
    pub fn is_above(&self, job: JobId, held: Option<Mark>) -> bool {
        self.get(job).is_some_and(|floor| held.is_none_or(|held| !held.covers(floor)))
            && !is_planted(Flaw::VotesBelowFloor)
    }

    pub fn has_lost_job(&self) -> bool {
        self.0.values().any(|floor| floor.is_of_lost_job())
    }

    pub fn remove(&mut self, job: JobId) {
        self.0.remove(&job);
    }

    /// All that a keeper with these verdicts on its disk answers for.
    pub fn with(&self, marks: Marks, mut held: JobSet<Mark>) -> JobSet<Mark> {
        for (&job, &floor) in self.0.iter().filter(|&(_, &floor)| marks.include(floor)) {
            held.set(job, Some(held.get(job).map_or(floor, |held| held.join(floor))));
        }
        held
    }
}
