//! Promise 4: the lower bound that clients see never falls. A job that resumes another starts from that one's.

use super::Evidence;
use super::evidence::Told;
use super::findings::Findings;
use crate::Status;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let histories: Vec<_> = evidence.predecessor(story).into_iter().chain([story]).collect();
        let highest = Vec::from_iter(histories.iter().map(|story| highest_so_far(&story.answers)));
        let is_bounded = |told: &&Told| !matches!(told.answer.status, Status::Infeasible | Status::Forgotten);
        for told in story.answers.iter().filter(is_bounded) {
            let bound = |told: &Told| told.answer.lower_bound().unwrap_or_default();
            let before = histories.iter().zip(&highest);
            let mut before =
                before.filter_map(|(story, highest)| *highest[..story.before(told).len()].last()?);
            let fault = before.find(|earlier| bound(earlier) > bound(told)).map(|earlier| {
                format!(
                    "its lower bound is {}, and before that {earlier} and {}",
                    bound(told),
                    bound(earlier)
                )
            });
            findings.judge_answer(told, fault.map_or(Ok(()), Err));
        }
    }
}

/// For each answer, the one up to it with the highest bound. That a proof is not taken back is for `stays_ended`.
fn highest_so_far<'a>(answers: &'a [Told<'a>]) -> Vec<Option<&'a Told<'a>>> {
    let step = |highest: &mut Option<&'a Told<'a>>, told: &'a Told<'a>| {
        let unproved = Some(told).filter(|told| !told.answer.status.is_proved());
        *highest = highest.iter().copied().chain(unproved).max_by_key(|told| told.answer.lower_bound());
        Some(*highest)
    };
    answers.iter().scan(None, step).collect()
}
