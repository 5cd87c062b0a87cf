//! The single cases behind the figures for spread and recovery, so that a report can name its worst.

use history::{Event, History, Seconds};
use std::collections::HashSet;
use std::ops::Range;

const NAMED: usize = 5;

#[derive(Clone)]
pub struct Wait {
    pub time: Range<Seconds>,
    /// Who waited for what.
    pub story: String,
}

impl Wait {
    pub fn seconds(&self) -> Seconds {
        self.time.end - self.time.start
    }

    pub fn meets(&self, cuts: &[Range<Seconds>]) -> bool {
        cuts.iter().any(|cut| cut.start <= self.time.end && self.time.start <= cut.end)
    }
}

/// The longest first, timed from the first submission.
pub fn name_longest(mut waits: Vec<Wait>, start: Seconds, cuts: &[Range<Seconds>]) -> Vec<String> {
    waits.sort_by(|one, other| other.seconds().total_cmp(&one.seconds()));
    let name = |wait: &Wait| {
        let cut = if wait.meets(cuts) { ", with a link cut" } else { "" };
        format!("{:.3} s from {:.2} s{cut}: {}", wait.seconds(), wait.time.start - start, wait.story)
    };
    waits.iter().take(NAMED).map(name).collect()
}

/// The times when some link was cut.
pub fn cuts(history: &History) -> Vec<Range<Seconds>> {
    let (mut times, mut down) = (Vec::new(), HashSet::new());
    for record in &history.records {
        let was_whole = down.is_empty();
        match &record.event {
            Event::Cut { links } => down.extend(links),
            Event::Healed { links } => down.retain(|link| !links.contains(link)),
            _ => {}
        }
        match (was_whole, down.is_empty()) {
            (true, false) => times.push(record.at..f64::INFINITY),
            (false, true) => times.last_mut().into_iter().for_each(|cut| cut.end = record.at),
            _ => {}
        }
    }
    times
}
