//! Promise 4: the best solution that clients see never gets worse.

use super::Evidence;
use super::evidence::{Story, Told};
use super::findings::Findings;
use crate::Cost;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        check_rounded_and_resumed(story, evidence.predecessor(story), findings);
        let lowest_so_far = |lowest: &mut Option<Cost>, told: &Told| {
            *lowest = told.answer.cost().into_iter().chain(*lowest).min();
            Some(*lowest)
        };
        let lowest: Vec<_> = story.answers.iter().scan(None, lowest_so_far).collect();
        for told in &story.answers {
            let before = story.before(told);
            if let Some(seen) = told.call.request.seen().filter(|&seen| is_worse(told, Some(seen))) {
                findings.judge_answer(told, Err(format!("the client sent that it had seen {seen}")));
            } else if lowest[..before.len()].last().is_some_and(|&lowest| is_worse(told, lowest)) {
                let better = before.iter().rfind(|earlier| is_worse(told, earlier.answer.cost()));
                findings.judge_answer(
                    told,
                    better.map_or(Ok(()), |earlier| Err(format!("before that {earlier}"))),
                );
            } else {
                findings.judge_answer(told, Ok(()));
            }
        }
    }
}

/// Nor does its rounded cost, and a job that resumes another starts from what that one has shown.
fn check_rounded_and_resumed(story: &Story, predecessor: Option<&Story>, findings: &mut Findings) {
    if predecessor.is_none() && story.job.parameter("round").is_none() {
        return;
    }
    for told in &story.answers {
        let is_better = |earlier: &&Told| {
            let rounded = earlier.answer.rounded_cost();
            is_worse(told, earlier.answer.cost())
                || rounded.is_some_and(|than| told.answer.rounded_cost().is_none_or(|cost| cost > than))
        };
        let mut before = predecessor.into_iter().chain([story]).flat_map(|story| story.before(told));
        if let Some(earlier) = before.rfind(is_better) {
            findings.judge_answer(
                told,
                Err(format!("before that {earlier}, which is better as it is or rounded")),
            );
        }
    }
}

/// No solution is worse than any.
fn is_worse(told: &Told, than: Option<Cost>) -> bool {
    than.is_some_and(|than| told.answer.cost().is_none_or(|cost| cost > than))
}
