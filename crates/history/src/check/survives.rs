//! Promise 4: what was acknowledged outlives any crash and the loss of a site, and every peer can serve it.

use super::Evidence;
use super::evidence::Story;
use super::findings::Findings;
use super::require::require;
use crate::{Call, Seconds, Status};
use std::collections::BTreeMap;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let Some((since, end)) = evidence.last_reads.zip(evidence.end) else { return };
    let timeline = &evidence.timeline;
    for (name, story) in &evidence.jobs {
        // A job that never ended is for `jobs_end` to report.
        if !story.answers.iter().any(|told| told.answer.status.has_ended()) {
            continue;
        }
        match is_still_there(evidence, story, since) {
            Err(_) if !timeline.last().can_acknowledge() || !timeline.must_survive(story) => {
                findings.excuse()
            }
            outcome => findings.judge(name, end, outcome),
        }
    }
}

fn is_still_there(evidence: &Evidence, story: &Story, since: Seconds) -> Result<(), String> {
    let closing =
        story.calls.iter().filter(|call| call.invoked >= since && evidence.timeline.last().runs(call.peer));
    let last_at_each_peer: BTreeMap<_, &Call> = closing.map(|&call| (call.peer, call)).collect();
    require!(!last_at_each_peer.is_empty(), "it was not read at the end");
    let best =
        story.answers.iter().filter(|told| told.returned < since).filter_map(|told| told.answer.cost()).min();
    let proved = story.answers.iter().any(|told| told.returned < since && told.answer.status.is_proved());
    for (peer, call) in last_at_each_peer {
        let answer = call.answer().and_then(Result::ok);
        let answer =
            answer.ok_or_else(|| format!("in the end peer {peer} could not serve it: {:?}", call.reply))?;
        let status = answer.status;
        require!(
            status.has_ended() && !(proved && status == Status::Cancelled),
            "in the end peer {peer} said {status:?}"
        );
        if let Some(best) = best {
            require!(
                answer.cost().is_some_and(|cost| cost <= best),
                "in the end peer {peer} had lost the solution of cost {best}"
            );
        }
    }
    Ok(())
}
