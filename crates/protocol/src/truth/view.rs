//! A job as clients see it.

use super::Job;
use crate::base::outbox::Outbox;
use crate::base::verdict::{EndKind, Mark, Verdict};
use crate::{Acknowledged, JobSample, JobView, Status};
use search::flaws::{Flaw, is_planted};

pub fn job_sample(job: &Job, out: &Outbox) -> JobSample {
    let (cost, lower_bound) = (job.best_cost(), job.standing().lower_bound);
    JobSample { elapsed: job.elapsed(out), cost, lower_bound, share_done: job.hints.share.done() }
}

pub fn job_view(job: &Job, shown: &Verdict, acknowledged: Acknowledged, out: &Outbox) -> JobView {
    debug_assert!(job.verdict().mark().covers(shown.mark()), "a peer shows only what it holds");
    debug_assert!(!shown.is_abridged(), "a stub is no tree");
    let Mark { cost, end, .. } = shown.mark();
    let figures = shown.end.as_ref().or(job.verdict().end.as_ref());
    let nodes = figures.map_or_else(|| job.nodes(), |end| end.nodes);
    let lower_bound = if is_planted(Flaw::BoundsAreLocal) && end.is_none() {
        job.standing().lower_bound
    } else if shown.mark().is_forgotten() {
        // No quorum is asked for this one, so its successor need not have it.
        0
    } else {
        shown.lower_bound().max(shown.end.as_ref().map_or(0, |end| end.lower_bound))
    };
    let proved = matches!(end, Some(EndKind::Optimal | EndKind::Infeasible));
    let forecast = job.hints.forecast();
    // Presolve offers a solution at once. Unlike a claim or a plan, one that was shown never goes back (rule 9).
    let unended = if shown.best.is_some() { Status::Running } else { Status::Queued };
    JobView {
        job: job.id,
        options: job.options(),
        status: end.map_or(unended, EndKind::status),
        best: shown.best.clone(),
        cheapest: shown.cheapest.as_ref().map(|(_, solution)| solution.clone()),
        tree: shown.ballot.map(|ballot| ballot.tree),
        acknowledged,
        lower_bound: lower_bound.min(cost),
        is_bound_checked: shown.mark().is_final() || lower_bound.min(cost) <= shown.lower_bound(),
        nodes: nodes.max(proved.into()),
        share_done: if proved { 1.0 } else { job.hints.share.done() },
        seconds_left: forecast.and_then(|forecast| forecast.seconds_left(nodes)),
        elapsed: job.elapsed(out),
        last_plan: shown.end.as_ref().and_then(|end| end.plan),
        ended_by: shown.end.as_ref().and_then(|end| end.by),
        failure: shown.end.as_ref().and_then(|end| end.failure.clone()),
    }
}
