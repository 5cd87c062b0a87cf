//! How soon the fleet makes up for deaths, and restarted peers get back to work.

use super::timeline::Timeline;
use crate::evidence::{self, Boot, Note};
use history::{Event, History, Seconds};
use serde::Serialize;
use std::ops::Range;

/// The throughput around a fault is the mean over this long.
const WINDOW: Seconds = 5.0;

#[derive(Default)]
pub struct Recovery {
    /// For each death, until the last rescue that names the dead peer. One that names nobody counts for the
    /// latest death.
    pub rescues: Vec<Seconds>,
    /// For each restart or join, until the peer searches, dies or is paused, or the jobs end.
    pub restarts: Vec<Seconds>,
    /// Deaths of busy peers with no such rescue, as when the peer handed its work on.
    pub unattributed_deaths: usize,
}

pub fn measure(boots: &[Boot], span: &Range<Seconds>) -> Recovery {
    let notes = boots.iter().flat_map(|boot| &boot.notes);
    let rescues: Vec<_> = notes
        .filter_map(
            |(at, note)| if let Note::Rescued { holders } = note { Some((*at, holders)) } else { None },
        )
        .collect();
    let mut recovery = Recovery::default();
    let deaths = || boots.iter().filter(|boot| boot.killed && span.contains(&boot.life.end));
    for boot in deaths() {
        let death = boot.life.end;
        let later = boots.iter().filter(|other| other.peer == boot.peer && other.life.start > death);
        let next_fault =
            later.filter_map(|other| other.live_until(other.life.start)).fold(span.end, f64::min);
        let later_deaths = deaths().map(|other| other.life.end).filter(|&at| at > death);
        let next_death = later_deaths.fold(span.end, f64::min);
        let own = rescues.iter().filter(|(at, holders)| {
            let named = holders.iter().any(|holder| holder.address == boot.address);
            (named && (death..next_fault).contains(at))
                || (holders.is_empty() && (death..next_death).contains(at))
        });
        match own.map(|&(at, _)| at).reduce(f64::max) {
            Some(last) => recovery.rescues.push(last - death),
            None => recovery.unattributed_deaths += usize::from(boot.last_stats().busy > 0),
        }
    }
    for boot in boots.iter().filter(|boot| span.contains(&boot.started)) {
        let searching = boot.stats.iter().find(|(_, stats)| stats.busy > 0 || stats.busy_micros > 0);
        let next_fault = boot.live_until(boot.life.start).unwrap_or(boot.life.start).min(span.end);
        recovery.restarts.push(searching.map_or(next_fault, |&(at, _)| at.min(next_fault)) - boot.started);
    }
    recovery
}

/// Nodes a second for each live worker, around one fault or repair.
#[derive(Serialize)]
pub struct Aftermath {
    /// Since the first submission.
    pub at: Seconds,
    pub event: String,
    pub throughput_before: Option<f64>,
    pub throughput_after: Option<f64>,
    /// Until the end of the first 5 s with 90% of the run's median throughput.
    pub seconds_to_90_percent: Option<Seconds>,
}

pub fn aftermaths(history: &History, timeline: &Timeline) -> Vec<Aftermath> {
    let windows_from = |from: Seconds| {
        let starts = (0..).map(move |second| from + f64::from(second));
        let starts = starts.take_while(|start| start + WINDOW <= timeline.span.end);
        starts.filter_map(|start| Some((start + WINDOW, timeline.throughput(start..start + WINDOW)?)))
    };
    let usual = super::percentile(windows_from(timeline.span.start).map(|(_, rate)| rate).collect(), 0.5);
    let is_fault = |event: &Event| {
        use Event::{Cut, Healed, Killed, Paused, Resumed, Started};
        matches!(
            event,
            Started { .. } | Killed { .. } | Paused { .. } | Resumed { .. } | Cut { .. } | Healed { .. }
        )
    };
    let faults =
        history.records.iter().filter(|record| timeline.span.contains(&record.at) && is_fault(&record.event));
    let aftermath = |&history::Record { at, ref event }| Aftermath {
        at: at - timeline.span.start,
        event: evidence::describe(event),
        throughput_before: timeline.throughput(at - WINDOW..at),
        throughput_after: timeline.throughput(at..at + WINDOW),
        seconds_to_90_percent: usual
            .and_then(|usual| windows_from(at).find(|&(_, rate)| rate >= 0.9 * usual))
            .map(|(end, _)| end - at),
    };
    faults.map(aftermath).collect()
}
