//! The latest acknowledged view of each job. A read asks the job's keepers, so reads happen on a clock of
//! their own, and only while somebody watches.

use super::plans::version;
use crate::http::settings::settings;
use api::Answer;
use protocol::{JobId, JobView, Mark, Status};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::broadcast::{Receiver, Sender};
use tokio::time::Instant;

const BETWEEN_READS: Duration = Duration::from_secs(1);
/// Many running jobs are each read less often.
const MOST_READS_PER_SECOND: u32 = 10;
/// A job that was stopped may yet turn out to have been proved.
const BETWEEN_READS_OF_STOPPED: Duration = Duration::from_secs(30);
const LONGEST_KEPT_TREE: usize = 1 << 10;
const MOST_READS_AT_ONCE: usize = 64;
/// A view that is overdue by more than this dates from an earlier visit, and is not shown.
const GRACE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Readings(HashMap<JobId, Reading>, Option<Receiver<String>>);

#[derive(Default)]
struct Reading {
    view: Option<Arc<JobView>>,
    /// Of that view. A rounded job's takes a pass over its file.
    answer: Option<Box<Answer>>,
    /// Of this peer's own verdict, just before that view was read.
    mark: Option<Mark>,
    doubt: Option<String>,
    due: Option<Instant>,
    is_under_way: bool,
    /// This peer has heard of the job's end, which that view may be older than.
    may_have_ended: bool,
}

pub fn has_ended(view: &JobView) -> bool {
    !matches!(view.status, Status::Queued | Status::Running)
}

/// There is a reading of every job. Only a rounded one needs its tree to be described.
fn without_long_tree(mut view: JobView) -> JobView {
    let is_idle = has_ended(&view) && settings(&view.options).is_ok_and(|it| it.rounded_to.is_none());
    if let Some(best) = view.best.as_mut().filter(|best| is_idle && best.bytes.len() > LONGEST_KEPT_TREE) {
        *best = Arc::new(search::Solution { cost: best.cost, bytes: Vec::new() });
    }
    view
}

impl Readings {
    pub fn latest(&self, job: JobId) -> (Option<Arc<JobView>>, Option<String>) {
        self.0.get(&job).map_or((None, None), |reading| (reading.view.clone(), reading.doubt.clone()))
    }

    pub fn recent(&self, job: JobId, now: Instant) -> Option<Arc<JobView>> {
        self.0.get(&job).filter(|reading| reading.doubt.is_none() && !reading.is_overdue(now))?.view.clone()
    }

    /// An ended job's view, unless this peer's `mark` has moved since. It is then due at once.
    pub fn unchanged(&mut self, job: JobId, mark: Option<Mark>, now: Instant) -> Option<Arc<JobView>> {
        let view = self.recent(job, now).filter(|view| has_ended(view))?;
        let reading = self.0.get_mut(&job)?;
        if reading.mark == mark {
            return Some(view);
        }
        reading.due = Some(reading.due.map_or(now, |due| due.min(now)));
        None
    }

    /// The place for the answer of a view, while that is the latest.
    pub fn answer_of(&mut self, view: &Arc<JobView>) -> Option<&mut Option<Box<Answer>>> {
        let reading = self.0.get_mut(&view.job)?;
        Arc::ptr_eq(reading.view.as_ref()?, view).then_some(&mut reading.answer)
    }

    /// A job whose end this peer has heard of is due at once, however many are running.
    pub fn heed(&mut self, endings: &Sender<String>, now: Instant) {
        let endings = self.1.get_or_insert_with(|| endings.subscribe());
        let hurry = |reading: &mut Reading| {
            reading.may_have_ended = true;
            reading.due = reading.due.map(|due| due.min(now));
        };
        loop {
            match endings.try_recv() {
                Ok(job) => job.parse().ok().and_then(|job| self.0.get_mut(&job)).into_iter().for_each(hurry),
                Err(TryRecvError::Lagged(_)) => {
                    self.0.values_mut().filter(|it| it.is_running()).for_each(hurry)
                }
                Err(_) => return,
            }
        }
    }

    pub fn take_due(&mut self, jobs: &[JobId], now: Instant) -> Vec<JobId> {
        let existing: HashSet<_> = jobs.iter().collect();
        self.0.retain(|job, reading| existing.contains(job) && !reading.is_outdated(now));
        let room =
            MOST_READS_AT_ONCE.saturating_sub(self.0.values().filter(|reading| reading.is_under_way).count());
        let mut due = Vec::new();
        for &job in jobs.iter().rev() {
            let unread = Reading { due: Some(now), ..Reading::default() };
            let reading = self.0.entry(job).or_insert(unread);
            due.extend(reading.due.filter(|&due| due <= now && !reading.is_under_way).map(|due| (due, job)));
        }
        due.sort_by_key(|&(due, _)| due);
        let due: Vec<_> = due.into_iter().map(|(_, job)| job).take(room).collect();
        for &job in &due {
            self.0
                .entry(job)
                .and_modify(|reading| (reading.is_under_way, reading.may_have_ended) = (true, false));
        }
        due
    }

    pub fn record(&mut self, job: JobId, mark: Option<Mark>, outcome: Result<JobView, String>) {
        let running = self.0.values().filter(|reading| reading.is_running()).count() as u32;
        let Some(reading) = self.0.get_mut(&job) else { return };
        (reading.is_under_way, reading.mark) = (false, mark);
        reading.doubt = outcome.map(|view| reading.show(without_long_tree(view))).err();
        let pause = match reading.view.as_ref().map(|view| view.status) {
            Some(Status::Optimal | Status::Infeasible | Status::Forgotten) => None,
            // A doubt sounds the page's alarm, so it is not left standing.
            Some(Status::TimeLimit | Status::Cancelled | Status::Failed) if reading.doubt.is_none() => {
                Some(BETWEEN_READS_OF_STOPPED)
            }
            _ if reading.may_have_ended => Some(Duration::ZERO),
            _ => Some(BETWEEN_READS.max(Duration::from_secs(1) * running / MOST_READS_PER_SECOND)),
        };
        reading.due = pause.map(|pause| Instant::now() + pause);
    }
}

impl Reading {
    fn show(&mut self, view: JobView) {
        let is_same = has_ended(&view) && self.view.as_deref().map(version) == Some(version(&view));
        self.answer.take_if(|_| !is_same);
        self.view = Some(Arc::new(view));
    }

    fn is_overdue(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| now > due + GRACE)
    }

    fn is_running(&self) -> bool {
        self.view.as_ref().is_some_and(|view| !has_ended(view))
    }

    fn is_outdated(&self, now: Instant) -> bool {
        self.is_running() && !self.is_under_way && self.is_overdue(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::watched::running_job;

    #[test]
    fn an_answer_is_kept_until_its_view_changes() {
        let view = JobView { status: Status::Cancelled, ..running_job() };
        let (job, mut readings) = (view.job, Readings::default());
        readings.take_due(&[job], Instant::now());
        let mut was_kept = |view: &JobView| {
            readings.record(job, None, Ok(view.clone()));
            let latest = readings.latest(job).0.unwrap();
            readings.answer_of(&latest).unwrap().replace(Box::default()).is_some()
        };
        let proved = JobView { status: Status::Optimal, ..view.clone() };
        assert_eq!([&view, &view, &proved].map(&mut was_kept), [false, true, false]);
    }

    #[test]
    fn a_stopped_job_is_read_again_once_this_peer_has_heard_of_a_better_tree() {
        let view = JobView { status: Status::Cancelled, ..running_job() };
        let (job, mut readings, now) = (view.job, Readings::default(), Instant::now());
        let [old, new] = [9, 8].map(|cost| Some(Mark::of_cost(cost)));
        readings.take_due(&[job], now);
        readings.record(job, old, Ok(view));
        assert!(readings.unchanged(job, old, now).is_some() && readings.take_due(&[job], now).is_empty());
        assert!(readings.unchanged(job, new, now).is_none());
        assert_eq!(readings.take_due(&[job], now), [job]);
    }

    #[test]
    fn one_of_many_running_jobs_is_read_as_soon_as_it_ends_even_during_a_read() {
        let jobs = Vec::from_iter((0..60).map(|number| JobId::of(&[number])));
        let (mut readings, endings) = (Readings::default(), Sender::new(8));
        let look = |readings: &mut Readings| {
            readings.heed(&endings, Instant::now());
            readings.take_due(&jobs, Instant::now())
        };
        let read =
            |readings: &mut Readings, job| readings.record(job, None, Ok(JobView { job, ..running_job() }));
        look(&mut readings).into_iter().for_each(|job| read(&mut readings, job));
        endings.send(jobs[0].to_string()).unwrap();
        assert_eq!(look(&mut readings), [jobs[0]]);
        endings.send(jobs[0].to_string()).unwrap();
        assert!(look(&mut readings).is_empty());
        read(&mut readings, jobs[0]);
        assert_eq!(look(&mut readings), [jobs[0]]);
    }

    #[test]
    fn a_failed_read_of_a_stopped_job_is_soon_repeated() {
        let view = JobView { status: Status::Cancelled, ..running_job() };
        let (job, mut readings) = (view.job, Readings::default());
        let is_due_soon =
            |readings: &mut Readings| readings.take_due(&[job], Instant::now() + BETWEEN_READS) == [job];
        assert!(is_due_soon(&mut readings));
        readings.record(job, None, Ok(view));
        assert!(!is_due_soon(&mut readings));
        readings.record(job, None, Err("cut off".into()));
        assert!(is_due_soon(&mut readings));
    }
}
