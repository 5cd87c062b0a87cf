//! Promise 3: a job ends only once it is proved, or when a client asked for that.
//!
//! On a graph an early end shows only if it costs the optimum. The synthetic tree shows every missing node.

use super::Evidence;
use super::evidence::{File, Story, Told};
use super::findings::Findings;
use super::require::require;
use crate::{Request, Seconds, Status};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for story in evidence.jobs.values() {
        let earliest = earliest_proof(evidence, story);
        for told in story.answers.iter().filter(|told| told.answer.status.has_ended()) {
            let outcome = if told.answer.status.is_proved() {
                is_complete(story, told, earliest)
            } else {
                was_asked_for(story, told)
            };
            findings.judge_answer(told, outcome);
        }
        for (call, at) in &story.finished_alone {
            let fault = format!("peer {} called the search over before it can have been", call.peer);
            findings.judge(&call.job, *at, (earliest <= *at).then_some(()).ok_or(fault));
        }
    }
}

/// A time before which the job's search cannot have been over.
pub fn earliest_proof(evidence: &Evidence, story: &Story) -> Seconds {
    let began = evidence.predecessor(story).unwrap_or(story).first_submitted();
    match story.file {
        Ok(File::Synthetic { nodes: Some(nodes), .. }) => evidence.work.earliest_time_for(nodes, began),
        _ => began,
    }
}

fn is_complete(story: &Story, told: &Told, earliest: Seconds) -> Result<(), String> {
    let Ok(File::Synthetic { nodes: Some(nodes), .. }) = story.file else { return Ok(()) };
    let counted = told.answer.nodes.unwrap_or(0);
    require!(counted == nodes, "it counts {counted} of the tree's {nodes} nodes");
    require!(earliest <= told.returned, "the fleet had not yet expanded {nodes} nodes");
    Ok(())
}

fn was_asked_for(story: &Story, told: &Told) -> Result<(), String> {
    let mut cancels = story.calls.iter().filter(|call| matches!(call.request, Request::Cancel { .. }));
    let asked = match told.answer.status {
        Status::Cancelled => cancels.any(|call| call.invoked <= told.returned),
        Status::TimeLimit => has_met_a_limit(story, told),
        _ => false,
    };
    require!(asked, "no client asked for it to stop, or not yet");
    Ok(())
}

fn has_met_a_limit(story: &Story, told: &Told) -> bool {
    let limit = |wanted| story.job.parameter(wanted)?.parse::<f64>().ok();
    let gap = told
        .answer
        .rounded_cost()
        .or(told.answer.cost())
        .zip(told.answer.lower_bound())
        .map(|(cost, bound)| cost.gap_to(bound));
    limit("time_limit").is_some_and(|seconds| story.first_submitted() + seconds <= told.returned)
        || limit("gap").zip(gap).is_some_and(|(limit, gap)| gap <= limit)
}
