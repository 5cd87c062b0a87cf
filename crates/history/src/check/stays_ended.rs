//! A job that has ended stays ended, and a proof beats a cancellation.

use super::evidence::{Timeline, Told};
use super::{Evidence, Findings};
use crate::Status;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let ended: Vec<_> = story.answers.iter().filter(|told| told.answer.status.has_ended()).collect();
        for told in &story.answers {
            let before = &ended[..ended.partition_point(|earlier| earlier.returned < told.call.invoked)];
            if before.is_empty() {
                continue;
            }
            let mut undone = before.iter().rev().filter(|earlier| undoes(told, earlier)).peekable();
            let went_back = undone.peek().is_some();
            match undone.find(|earlier| !is_excused(&evidence.timeline, earlier, told)) {
                Some(earlier) => findings.judge_answer(told, Err(format!("before that {earlier}"))),
                None if went_back => findings.excuse(),
                None => findings.judge_answer(told, Ok(())),
            }
        }
    }
}

fn undoes(told: &Told, earlier: &Told) -> bool {
    let rank = |status: Status| (status.has_ended(), status.is_proved());
    rank(told.answer.status) < rank(earlier.answer.status)
}

/// A site that finished alone cannot know that the others have ended the job.
fn is_excused(timeline: &Timeline, earlier: &Told, told: &Told) -> bool {
    let alone =
        told.answer.status == Status::AwaitingSecondSite && timeline.may_not_have_heard(earlier, told);
    alone || timeline.gap_between(earlier, told)
}
