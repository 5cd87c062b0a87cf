//! Promise 1: a lower bound never exceeds the optimum, and meets it in a final answer.

use super::Evidence;
use super::evidence::Told;
use super::findings::Findings;
use super::require::require;
use crate::{Cost, Status};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let Some(best) = story.best_known() else { continue };
        for told in &story.answers {
            findings.judge_answer(told, is_valid(told, best));
        }
    }
}

fn is_valid(told: &Told, best: Cost) -> Result<(), String> {
    let bound = told.answer.lower_bound().unwrap_or_default();
    require!(bound <= best, "its lower bound is {bound} and {best} is possible");
    require!(told.answer.status != Status::Optimal || bound == best, "its lower bound is only {bound}");
    Ok(())
}
