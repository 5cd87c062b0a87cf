//! What each fault did to the throughput.

use crate::evidence;
use gauges::Timeline;
use history::{Event, History, Seconds};
use serde::Serialize;

/// The throughput around a fault is the mean over this long.
const WINDOW: Seconds = 5.0;

/// Nodes a second for each live worker, around one fault or repair.
#[derive(Serialize)]
pub struct Aftermath {
    /// Since the first submission.
    pub at: Seconds,
    pub event: String,
    pub throughput_before: Option<f64>,
    pub throughput_after: Option<f64>,
    /// Until throughput is back to 90% of the run's upper quartile, and stays back.
    pub seconds_to_90_percent: Option<Seconds>,
}

pub fn aftermaths(history: &History, timeline: &Timeline) -> Vec<Aftermath> {
    let windows_from = |from: Seconds| {
        let starts = (0..).map(move |second| from + f64::from(second));
        let starts = starts.take_while(|start| start + WINDOW <= timeline.span.end);
        starts.filter_map(|start| Some((start + WINDOW, timeline.throughput(start..start + WINDOW)?)))
    };
    // Not the median, or a fleet that stalled for half of the run would set its own standard.
    let usual = gauges::percentile(windows_from(timeline.span.start).map(|(_, rate)| rate).collect(), 0.75);
    let is_fault = |event: &Event| {
        use Event::{Cut, Healed, Killed, Paused, Resumed, Started};
        matches!(
            event,
            Started { .. } | Killed { .. } | Paused { .. } | Resumed { .. } | Cut { .. } | Healed { .. }
        )
    };
    let faults =
        history.records.iter().filter(|record| timeline.span.contains(&record.at) && is_fault(&record.event));
    let seconds_to_90_percent = |at: Seconds| {
        let enough = 0.9 * usual?;
        let next = faults.clone().map(|fault| fault.at).find(|&next| next > at);
        history::seconds_to_recover(
            at,
            next,
            windows_from(at).map(|(end, rate)| (end - WINDOW..end, rate >= enough)),
        )
    };
    let aftermath = |&history::Record { at, ref event }| Aftermath {
        at: at - timeline.span.start,
        event: evidence::describe(event),
        throughput_before: timeline.throughput(at - WINDOW..at),
        throughput_after: timeline.throughput(at..at + WINDOW),
        seconds_to_90_percent: seconds_to_90_percent(at),
    };
    faults.clone().map(aftermath).collect()
}
