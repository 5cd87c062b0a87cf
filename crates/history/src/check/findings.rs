//! What the checks find.

use super::evidence::Told;
use crate::Seconds;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Judgement {
    /// The first violation of each check by each job.
    pub broken: Vec<Violation>,
    /// How many cases each check judged. A check that judged none has shown nothing.
    pub checked: BTreeMap<&'static str, usize>,
    /// How many more cases each check let pass only because of a documented limit.
    pub excused: BTreeMap<&'static str, usize>,
    /// The longest wait after a crash or restart until throughput was back and stayed back, or the search ended.
    pub throughput_recovery_seconds_max: Option<Seconds>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// Its name in `docs/reference/promises.md`.
    pub check: &'static str,
    pub job: String,
    pub at: Seconds,
    pub detail: String,
}

/// Where one check reports.
pub struct Findings<'a> {
    pub(super) check: &'static str,
    pub(super) verdict: &'a mut Judgement,
}

impl Findings<'_> {
    pub(super) fn judge(&mut self, job: &str, at: Seconds, outcome: Result<(), String>) {
        let check = self.check;
        *self.verdict.checked.entry(check).or_default() += 1;
        if let Err(detail) = outcome
            && !self.verdict.broken.iter().any(|known| known.check == check && known.job == job)
        {
            self.verdict.broken.push(Violation { check, job: job.into(), at, detail });
        }
    }

    pub(super) fn judge_answer(&mut self, told: &Told, outcome: Result<(), String>) {
        self.judge(&told.call.job, told.returned, outcome.map_err(|fault| format!("{told}, but {fault}")));
    }

    pub(super) fn excuse(&mut self) {
        *self.verdict.excused.entry(self.check).or_default() += 1;
    }
}

pub fn quantile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * share) as usize).copied()
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let job = if self.job.is_empty() { String::new() } else { format!(", job {}", self.job) };
        write!(out, "{}{job}, at {:.3} s: {}", self.check, self.at, self.detail)
    }
}
