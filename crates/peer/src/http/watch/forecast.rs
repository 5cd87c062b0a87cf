//! How long a search may still take. See `journal/time-left.md` for how often the range holds.

use protocol::{JobSample, JobView, Status};
use serde::Serialize;
use utoipa::ToSchema;

/// The pace is taken over each of these shares of the run so far, counted back from now.
const WINDOWS: [f64; 3] = [1.0, 0.5, 0.25];
/// Subtrees differ wildly in size, so the range is this many times wider each way than the paces suggest.
const MARGIN: f64 = 3.0;
/// A search often spends most of its time at "99% done", so it may always need this many times its age.
const TAIL: f64 = 2.0;
const LEAST_SHARE_DONE: f64 = 0.01;
const LEAST_SAMPLES: usize = 3;

/// In seconds.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct TimeLeft {
    least: f64,
    /// Null if the search has lately shown no progress at all.
    most: Option<f64>,
}

pub fn time_left(view: &JobView, samples: &[JobSample]) -> Option<TimeLeft> {
    if !matches!(view.status, Status::Queued | Status::Running) {
        return None;
    }
    let forecast = forecast(samples, view.elapsed.as_secs_f64(), view.share_done);
    let Some(limit) = view.options.time_limit else { return forecast };
    let limit = limit.saturating_sub(view.elapsed).as_secs_f64();
    let TimeLeft { least, most } = forecast.unwrap_or(TimeLeft { least: 0.0, most: None });
    Some(TimeLeft { least: least.min(limit), most: Some(most.map_or(limit, |most| most.min(limit))) })
}

fn forecast(samples: &[JobSample], now: f64, share_done: f64) -> Option<TimeLeft> {
    if samples.len() < LEAST_SAMPLES || share_done < LEAST_SHARE_DONE {
        return None;
    }
    let at_pace_of = |window: f64| {
        let then = samples.iter().rfind(|sample| sample.elapsed.as_secs_f64() <= now * (1.0 - window));
        let (then, share_then) =
            then.map_or((0.0, 0.0), |then| (then.elapsed.as_secs_f64(), then.share_done));
        (now - then) * (1.0 - share_done) / (share_done - share_then).max(0.0)
    };
    let estimates = WINDOWS.map(at_pace_of);
    let (least, most) = (estimates.into_iter().reduce(f64::min)?, estimates.into_iter().reduce(f64::max)?);
    // A slow start says little: a better solution may yet prune most of the tree.
    Some(TimeLeft {
        least: (least / MARGIN).min(now),
        most: most.is_finite().then_some((most * MARGIN).max(now * TAIL)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// One share for each minute, of which the last is now.
    fn after(shares: &[f64]) -> Option<(f64, Option<f64>)> {
        let sample = |(&share_done, minute): (&f64, u64)| JobSample {
            elapsed: Duration::from_secs(60 * minute),
            cost: None,
            lower_bound: 0,
            share_done,
        };
        let samples: Vec<_> = shares.iter().zip(1..).map(sample).collect();
        let left = forecast(&samples, 60.0 * shares.len() as f64, *shares.last()?)?;
        Some(((left.least / 60.0).round(), left.most.map(|most| (most / 60.0).round())))
    }

    #[test]
    fn the_range_is_no_surer_than_its_evidence() {
        assert_eq!(after(&[0.1, 0.2, 0.3, 0.4]), Some((2.0, Some(18.0))), "steady: 6 minutes are left");
        assert_eq!(after(&[0.9, 0.99, 0.999, 0.9999]), Some((0.0, Some(8.0))), "a long tail");
        assert_eq!(after(&[0.2, 0.4, 0.4, 0.4]), Some((2.0, None)), "stalled");
        assert_eq!(after(&[0.01, 0.02, 0.03, 0.04]), Some((4.0, Some(288.0))), "a slow start");
        assert_eq!(after(&[0.0, 0.0, 0.0, 0.001]), None, "barely begun");
    }
}
