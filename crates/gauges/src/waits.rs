//! The single cases behind the figures for spread and recovery, so that a report can name its worst.

use crate::Seconds;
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
