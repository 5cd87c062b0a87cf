//! Promise 4: the best solution that clients see never gets worse.

use super::evidence::Told;
use super::{Evidence, Findings};
use crate::{Cost, Status};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let lowest_so_far = |lowest: &mut Option<Cost>, told: &Told| {
            *lowest = told.answer.cost().into_iter().chain(*lowest).min();
            Some(*lowest)
        };
        let lowest: Vec<_> = story.answers.iter().scan(None, lowest_so_far).collect();
        for told in story.answers.iter().filter(|told| !withholds_its_cost(told)) {
            let before = story.before(told);
            if let Some(seen) = told.call.request.seen().filter(|&seen| is_worse(told, Some(seen))) {
                findings.judge_answer(told, Err(format!("the client sent that it had seen {seen}")));
            } else if lowest[..before.len()].last().is_some_and(|&lowest| is_worse(told, lowest)) {
                let mut better = before.iter().rev().filter(|earlier| is_worse(told, earlier.answer.cost()));
                match better.find(|earlier| !evidence.timeline.gap_between(earlier, told)) {
                    Some(earlier) => findings.judge_answer(told, Err(format!("before that {earlier}"))),
                    None => findings.excuse(),
                }
            } else {
                findings.judge_answer(told, Ok(()));
            }
        }
    }
}

/// A site that has finished alone may not show its optimum yet, and shows nothing worse in its place.
fn withholds_its_cost(told: &Told) -> bool {
    told.answer.status == Status::AwaitingSecondSite && told.answer.cost().is_none()
}

/// No solution is worse than any.
fn is_worse(told: &Told, than: Option<Cost>) -> bool {
    than.is_some_and(|than| told.answer.cost().is_none_or(|cost| cost > than))
}
