//! Each job's way through the fleet.

use super::spans::Span;
use crate::{Boot, Note, Seconds, Step};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Job<'a> {
    pub name: &'a str,
    /// Packed.
    pub bytes: u64,
    pub began: Seconds,
    pub uploaded: Seconds,
    pub checked: Seconds,
    /// When the first peer knew that, and when the first client was told.
    pub ended: Option<Seconds>,
    pub answered: Option<Seconds>,
    /// In the order of their starts.
    pub spans: Vec<Span<'a>>,
}

impl<'a> Job<'a> {
    pub fn steps(&self, step: Step) -> impl Iterator<Item = &Span<'a>> {
        self.spans.iter().filter(move |span| span.step == step)
    }

    pub fn first(&self, step: Step) -> Option<&Span<'a>> {
        self.steps(step).next()
    }

    /// No client need have waited for it.
    pub fn done(&self) -> Option<Seconds> {
        self.answered.or(self.ended)
    }
}

pub fn all<'a>(boots: &'a [Boot], spans: &[Span<'a>]) -> Vec<Job<'a>> {
    let mut notes = Vec::from_iter(boots.iter().flat_map(|boot| &boot.notes));
    notes.sort_by(|one, other| one.0.total_cmp(&other.0));
    let mut jobs = BTreeMap::new();
    for &&(checked, ref note) in &notes {
        if let Note::Submitted { job, name, bytes, upload_micros, check_micros } = note {
            let uploaded = checked - *check_micros as f64 / 1e6;
            let began = uploaded - *upload_micros as f64 / 1e6;
            // A client that tries again has waited since its first try.
            jobs.entry(job.as_str()).or_insert(Job {
                name,
                bytes: *bytes,
                began,
                uploaded,
                checked,
                ..Job::default()
            });
        }
    }
    jobs.retain(|_, job| job.began >= 0.0);
    for (at, note) in notes {
        let (Note::Ended { job } | Note::Answered { job }) = note else { continue };
        if let Some(job) = jobs.get_mut(job.as_str()) {
            if matches!(note, Note::Ended { .. }) { &mut job.ended } else { &mut job.answered }
                .get_or_insert(*at);
        }
    }
    for span in spans {
        jobs.entry(span.job).and_modify(|job| job.spans.push(span.clone()));
    }
    let mut jobs = Vec::from_iter(jobs.into_values());
    jobs.sort_by(|one, other| {
        one.done().unwrap_or(f64::INFINITY).total_cmp(&other.done().unwrap_or(f64::INFINITY))
    });
    jobs
}
