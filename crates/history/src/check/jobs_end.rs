//! Promise 2: no subtree is lost, so once the faults are over every job ends.

use super::Evidence;
use super::evidence::Story;
use super::findings::Findings;
use super::require::require;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let Some(end) = evidence.end else { return };
    let fleet = evidence.timeline.last();
    for (name, story) in &evidence.jobs {
        let must_end = match story.answers.first() {
            Some(_) => fleet.cuts.is_empty() && evidence.timeline.must_survive(story),
            None => fleet.can_acknowledge(),
        };
        match has_ended(story, fleet.can_acknowledge()) {
            Err(_) if !must_end => findings.excuse(),
            outcome => findings.judge(name, end, outcome),
        }
    }
}

fn has_ended(story: &Story, can_acknowledge: bool) -> Result<(), String> {
    let last = story.answers.last().ok_or("it was never acknowledged")?;
    let ended = story.answers.iter().any(|told| told.answer.status.has_ended())
        || (!can_acknowledge && !story.finished_alone.is_empty());
    require!(ended, "it never ended: last, {last}");
    Ok(())
}
