//! Measures what the nodes of one search cost the thread that runs it.

use crate::stopwatch::cpu_time;
use crate::trace::{Mark, Trace};
use crate::units::Units;
use protocol::{Ending, JobId, Report, Task};
use rustix::time::ClockId;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

pub struct Meter {
    units: Arc<Units>,
    trace: Option<Arc<Trace>>,
    worker: usize,
    job: JobId,
    part: u32,
    /// The thread's CPU time at the last report.
    counted: Cell<Duration>,
}

impl Meter {
    pub fn start(units: Arc<Units>, trace: Option<Arc<Trace>>, worker: usize, task: &Task) -> Option<Self> {
        let (job, part) = task.searches()?;
        Some(Self { units, trace, worker, job, part, counted: thread_cpu_time().into() })
    }

    /// Puts the report's work in its part's one unit, and traces it.
    pub fn count(&self, report: &mut Report) {
        let (Report::Progress(progress) | Report::Ended(Ok(Ending::Searched(progress)))) = report else {
            return;
        };
        let now = thread_cpu_time();
        let cpu_time = now.saturating_sub(self.counted.replace(now));
        progress.work =
            self.units.convert((self.job, self.part), progress.work_unit, progress.work, cpu_time);
        if let Some(trace) = &self.trace {
            trace.record(Mark::Searched {
                worker: self.worker,
                job: self.job.to_string(),
                part: self.part,
                nodes: progress.nodes,
                work: progress.work,
                cpu_micros: cpu_time.as_micros() as u64,
            });
        }
    }
}

fn thread_cpu_time() -> Duration {
    cpu_time(ClockId::ThreadCPUTime)
}
