//! The tickets of submissions that brought none, and have just failed.
//!
//! Such a submission may still have become a job. If each retry made another, a fleet that is too busy to answer in time
//! would be given more work for it, and stay so. So a retry at the same peer gets the ticket of the attempt before.

use super::dated::Dated;
use crate::lock;
use protocol::JobId;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Whoever waits longer adds little load, and may mean a new job.
const RETRY_WITHIN: Duration = Duration::from_secs(10);
const MOST_KEPT: usize = 1024;

#[derive(Default)]
pub struct Unanswered(Mutex<Vec<Failed>>);

struct Failed {
    likeness: JobId,
    ticket: Dated,
    at: Instant,
}

/// If it is dropped unanswered, as when its client hangs up, its ticket is kept for one retry.
pub struct Try<'a> {
    unanswered: &'a Unanswered,
    likeness: JobId,
    pub ticket: Dated,
    pub is_answered: bool,
}

impl Unanswered {
    /// Submissions have one `likeness` if only their tickets differ.
    pub fn begin(&self, likeness: JobId, fresh: Dated) -> Try<'_> {
        let mut failed = lock(&self.0);
        failed.retain(|one| one.at.elapsed() < RETRY_WITHIN);
        let earlier = failed.iter().position(|one| one.likeness == likeness).map(|at| failed.remove(at));
        Try {
            unanswered: self,
            likeness,
            ticket: earlier.map_or(fresh, |one| one.ticket),
            is_answered: false,
        }
    }
}

impl Drop for Try<'_> {
    fn drop(&mut self) {
        let mut failed = lock(&self.unanswered.0);
        if !self.is_answered && failed.len() < MOST_KEPT {
            failed.push(Failed { likeness: self.likeness, ticket: self.ticket.clone(), at: Instant::now() });
        }
    }
}
