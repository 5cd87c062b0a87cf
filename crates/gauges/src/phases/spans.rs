//! Pairs the lines that say when a step began and when it finished.

use crate::{Boot, Note, Seconds, Step};
use std::collections::HashMap;
use std::ops::Range;

/// One step of one job on one machine.
#[derive(Clone)]
pub struct Span<'a> {
    pub boot: &'a Boot,
    pub step: Step,
    pub job: &'a str,
    pub time: Range<Seconds>,
    /// What the whole process used meanwhile.
    pub cpu_seconds: Seconds,
    /// Otherwise it ends where the trace of that life does.
    pub is_whole: bool,
}

impl Span<'_> {
    pub fn seconds(&self) -> Seconds {
        self.time.end - self.time.start
    }
}

pub fn of(boot: &Boot) -> Vec<Span<'_>> {
    let finished = HashMap::<_, _>::from_iter(boot.notes.iter().filter_map(|(at, note)| match *note {
        Note::Finished { lap, cpu_micros } => Some((lap, (*at, cpu_micros))),
        _ => None,
    }));
    let spans = boot.notes.iter().filter_map(|(at, note)| {
        let Note::Began { lap, step, job, cpu_micros } = note else { return None };
        let cut = (boot.life.end.max(*at), boot.last_stats().cpu_micros);
        let (end, used) = finished.get(lap).copied().unwrap_or(cut);
        let cpu_seconds = used.saturating_sub(*cpu_micros) as f64 / 1e6;
        Some(Span {
            boot,
            step: *step,
            job,
            time: *at..end,
            cpu_seconds,
            is_whole: finished.contains_key(lap),
        })
    });
    spans.collect()
}
