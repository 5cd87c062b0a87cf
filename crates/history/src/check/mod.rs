//! Judges a history against `docs/reference/promises.md`. Each check has a file, and all read the same evidence.

mod evidence;
mod findings;
mod gap_never_grows;
mod jobs_end;
mod lists;
mod lower_bounds;
mod never_early;
mod never_worse;
mod one_job;
mod one_tree;
mod optimal;
mod require;
mod stays_ended;
mod survives;
mod throughput;
mod two_sites;
mod well_formed;

pub use findings::{Judgement, Violation};

use crate::History;
use evidence::Evidence;
use findings::Findings;

type Check = fn(&Evidence, &mut Findings);

const CHECKS: [(&str, Check); 14] = [
    ("well_formed", well_formed::check),
    ("optimal", optimal::check),
    ("lower_bounds", lower_bounds::check),
    ("jobs_end", jobs_end::check),
    ("never_early", never_early::check),
    ("never_worse", never_worse::check),
    ("one_tree", one_tree::check),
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
