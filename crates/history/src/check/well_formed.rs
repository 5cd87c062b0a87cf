//! The history can be judged, and every reply is one that `docs/reference/api.md` allows for a valid request.

use super::Evidence;
use super::findings::Findings;
use super::require::require;
use crate::{Call, Event, Reply, Status};

/// Busy, cut off, or tired of a stalled upload.
const ALLOWED_ERRORS: [u16; 2] = [503, 408];

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    findings.judge("", 0.0, is_complete(evidence));
    for record in evidence.records {
        match &record.event {
            Event::Call(call) => findings.judge(&call.job, record.at, is_allowed(evidence, call)),
            Event::Job(job) => {
                let story = &evidence.jobs[job.name.as_str()];
                let readable =
                    story.file.as_ref().map(drop).map_err(|fault| format!("its file is unreadable: {fault}"));
                let unique = std::ptr::eq(story.job, job).then_some(()).ok_or("its name is taken".into());
                findings.judge(&job.name, record.at, readable.and(unique));
            }
            _ => {}
        }
    }
}

fn is_complete(evidence: &Evidence) -> Result<(), String> {
    require!(evidence.records.is_sorted_by(|one, next| one.at <= next.at), "the records are out of order");
    require!(!evidence.timeline.last().sites.is_empty(), "the history does not name the sites");
    require!(evidence.last_reads.and(evidence.end).is_some(), "the history was not closed");
    require!(evidence.answers().next().is_some(), "no client ever got an answer");
    Ok(())
}

fn is_allowed(evidence: &Evidence, call: &Call) -> Result<(), String> {
    require!(
        call.job.is_empty() || evidence.jobs.contains_key(call.job.as_str()),
        "the job was not declared"
    );
    let Reply::Http { code, body } = &call.reply else { return Ok(()) };
    let peer = call.peer;
    require!(
        call.reply.success().is_some() || ALLOWED_ERRORS.contains(code),
        "peer {peer} replied {code}: {body}"
    );
    let Some(answer) = call.answer() else { return Ok(()) };
    let answer = answer.map_err(|fault| format!("peer {peer} sent an unreadable answer: {fault}"))?;
    match (answer.status, answer.cost()) {
        (Status::Queued, Some(_)) => Err(format!("peer {peer} showed a solution of a queued job")),
        (Status::Running, None) => Err(format!("peer {peer} called a job running that has no solution")),
        _ => Ok(()),
    }
}
