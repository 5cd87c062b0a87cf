//! Judges a history against `docs/reference/promises.md`. Each check has a file, and all read the same evidence.

mod evidence;
mod gap_never_grows;
mod jobs_end;
mod lists;
mod lower_bounds;
mod never_early;
mod never_worse;
mod one_job;
mod optimal;
mod stays_ended;
mod survives;
mod throughput;
mod two_sites;
mod well_formed;

use crate::{History, Seconds};
use evidence::{Evidence, Told};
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

type Check = fn(&Evidence, &mut Findings);

const CHECKS: [(&str, Check); 13] = [
    ("well_formed", well_formed::check),
    ("optimal", optimal::check),
    ("lower_bounds", lower_bounds::check),
    ("jobs_end", jobs_end::check),
    ("never_early", never_early::check),
    ("never_worse", never_worse::check),
    ("gap_never_grows", gap_never_grows::check),
    ("two_sites", two_sites::check),
    ("survives", survives::check),
    ("stays_ended", stays_ended::check),
    ("one_job", one_job::check),
    ("lists", lists::check),
    ("throughput", throughput::check),
];

pub fn check(history: &History) -> Judgement {
    check_with_control(history, None)
}

/// A control is a run of the same jobs on the same fleet with no faults. It can only make `throughput` stricter.
pub fn check_with_control(history: &History, control: Option<&History>) -> Judgement {
    let evidence = Evidence::gather(history, control);
    let mut verdict = Judgement::default();
    for (name, check) in CHECKS {
        verdict.checked.insert(name, 0);
        check(&evidence, &mut Findings { check: name, verdict: &mut verdict });
    }
    verdict
}

/// Where one check reports.
struct Findings<'a> {
    check: &'static str,
    verdict: &'a mut Judgement,
}

impl Findings<'_> {
    fn judge(&mut self, job: &str, at: Seconds, outcome: Result<(), String>) {
        let check = self.check;
        *self.verdict.checked.entry(check).or_default() += 1;
        if let Err(detail) = outcome
            && !self.verdict.broken.iter().any(|known| known.check == check && known.job == job)
        {
            self.verdict.broken.push(Violation { check, job: job.into(), at, detail });
        }
    }

    fn judge_answer(&mut self, told: &Told, outcome: Result<(), String>) {
        self.judge(&told.call.job, told.returned, outcome.map_err(|fault| format!("{told}, but {fault}")));
    }

    fn excuse(&mut self) {
        *self.verdict.excused.entry(self.check).or_default() += 1;
    }
}

fn quantile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * share) as usize).copied()
}

/// Returns from a judgement with this message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($message)+));
        }
    };
}
use require;

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let job = if self.job.is_empty() { String::new() } else { format!(", job {}", self.job) };
        write!(out, "{}{job}, at {:.3} s: {}", self.check, self.at, self.detail)
    }
}
