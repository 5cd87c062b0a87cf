//! Each running job's bounds over time, from what this peer hears anyway. It is kept whether or not anybody
//! watches, so a page opened in the tenth hour shows the first nine. It sends nothing, and dies with the process.

use protocol::{JobId, JobSample, JobView};
use std::collections::HashMap;
use tokio::time::Instant;

/// A sample walks the ledger, so an older job gets fewer: 30 hours take about 150.
const SAMPLES_PER_AGE: u32 = 15;
const MOST_TIMELINES: usize = 256;

#[derive(Default)]
pub struct Timelines(HashMap<JobId, Timeline>);

struct Timeline {
    samples: Vec<JobSample>,
    next: Instant,
}

impl Timelines {
    pub fn of(&self, job: JobId) -> &[JobSample] {
        self.0.get(&job).map_or(&[], |timeline| &timeline.samples)
    }

    pub fn not_due(&self, now: Instant) -> Vec<JobId> {
        self.0.iter().filter(|(_, timeline)| timeline.next > now).map(|(&job, _)| job).collect()
    }

    pub fn record(&mut self, job: JobId, sample: JobSample, now: Instant) {
        let timeline = self.0.entry(job).or_insert(Timeline { samples: Vec::new(), next: now });
        timeline.next = now + sample.elapsed / SAMPLES_PER_AGE;
        timeline.samples.retain(|earlier| earlier.elapsed < sample.elapsed);
        timeline.samples.push(sample);
        if self.0.len() > MOST_TIMELINES {
            let stalest = self.0.iter().min_by_key(|(_, timeline)| timeline.next).map(|(&job, _)| job);
            self.0.retain(|&job, _| Some(job) != stalest);
        }
    }
}

/// The samples before a view, and then the view. No cost shows that is better than the acknowledged one.
pub fn up_to(view: &JobView, samples: &[JobSample]) -> Vec<JobSample> {
    let (acknowledged, lower_bound) = (view.best.as_ref().map(|best| best.cost), view.lower_bound);
    let earlier = samples.iter().filter(|sample| sample.elapsed < view.elapsed).map(|sample| JobSample {
        cost: sample.cost.zip(acknowledged).map(|(heard, acknowledged)| heard.max(acknowledged)),
        lower_bound: sample.lower_bound.min(lower_bound),
        ..*sample
    });
    let last =
        JobSample { elapsed: view.elapsed, cost: acknowledged, lower_bound, share_done: view.share_done };
    earlier.chain([last]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::watched::running_job;
    use search::Solution;
    use std::sync::Arc;
    use std::time::Duration;

    #[test]
    fn a_cost_that_was_only_heard_of_never_shows() {
        let heard = |seconds, cost| JobSample {
            elapsed: Duration::from_secs(seconds),
            cost: Some(cost),
            lower_bound: 5,
            share_done: 0.0,
        };
        let costs = |acknowledged: Option<u64>| {
            let best = acknowledged.map(|cost| Arc::new(Solution { cost, bytes: Default::default() }));
            let view = JobView { best, ..running_job() };
            let shown = up_to(&view, &[heard(1, 30), heard(2, 10), heard(4, 9)]);
            shown.iter().map(|sample| sample.cost).collect::<Vec<_>>()
        };
        assert_eq!(costs(Some(20)), [Some(30), Some(20), Some(20)]);
        assert_eq!(costs(None), [None; 3]);
    }
}
