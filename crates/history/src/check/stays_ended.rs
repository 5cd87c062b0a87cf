//! A job that has ended stays ended, and a proof beats a cancellation.

use super::Evidence;
use super::evidence::Told;
use super::findings::Findings;
use crate::Status;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let ended: Vec<_> = story.answers.iter().filter(|told| told.answer.status.has_ended()).collect();
        for told in &story.answers {
            let before = &ended[..ended.partition_point(|earlier| earlier.returned < told.call.invoked)];
            if before.is_empty() {
                continue;
            }
            let undone = before.iter().rfind(|earlier| undoes(told, earlier));
            findings
                .judge_answer(told, undone.map_or(Ok(()), |earlier| Err(format!("before that {earlier}"))));
        }
    }
}

fn undoes(told: &Told, earlier: &Told) -> bool {
    let rank = |status: Status| (status.has_ended(), status.is_proved());
    rank(told.answer.status) < rank(earlier.answer.status)
}
