//! A scenario, in the terms of the recording clients.

use anyhow::{Context, Result};
use history::{Job, Moment, Optimum, Reason, Status};
use scenario::{Scenario, Step, Submission};
use std::path::Path;

pub fn read(path: &Path, seed: u64) -> Result<(Scenario, Vec<Submission>)> {
    let (scenario, submissions) = Scenario::read(path, seed)?;
    for step in scenario.steps() {
        if let Step::Until(name, _) = step {
            moment(name).with_context(|| format!("{}: `until {name}`", path.display()))?;
        }
    }
    Ok((scenario, submissions))
}

pub fn moment(name: &str) -> Result<Moment> {
    Ok(match name {
        "job_acknowledged" => Moment::JobAcknowledged,
        "solution_acknowledged" => Moment::SolutionAcknowledged,
        "ended" => Moment::Ended,
        "awaiting_second_site" => Moment::Refused(Reason::AwaitingSecondSite),
        "no_quorum" => Moment::Refused(Reason::NoQuorum),
        status => Moment::Status(serde_json::from_value::<Status>(status.into())?),
    })
}

pub fn job(Submission { name, file, optimum, options, .. }: &Submission) -> Job {
    // The checker knows a synthetic tree's planted optimum by itself.
    let known = optimum.map_or(Optimum::Unknown, |cost| Optimum::Cost(cost.into()));
    let mut job = Job::new(name.clone(), file.clone(), known);
    job.parameters.push(("priority".into(), options.priority.to_string()));
    job.parameters.extend(options.without.clone().map(|names| ("without".into(), names)));
    job.parameters.extend(options.time_limit.map(|limit| ("time_limit".into(), limit.to_string())));
    job.parameters.extend(options.gap.map(|gap| ("gap".into(), gap.to_string())));
    if options.is_rounded {
        (job.optimum, job.rounded_optimum) = (Optimum::Unknown, optimum.map(Into::into));
        job.parameters.push(("round".into(), "0".into()));
    }
    job.parameters.extend(options.is_certified.then(|| ("assurance".into(), "certify".into())));
    job
}

#[test]
fn a_moment_that_no_client_could_see_is_named_before_anything_runs() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = |moment| {
        let job = "jobs = [{ name = 'x', synthetic = { nodes = 1 } }]";
        std::fs::write(&file, format!("timeout = 9\n{job}\nfaults = [{{ steps = ['until {moment}'] }}]"))
            .unwrap();
        read(file.path(), 1).map(drop).map_err(|error| format!("{error:#}"))
    };
    assert_eq!(read("running"), Ok(()));
    assert!(read("dawn").unwrap_err().contains("until dawn"));
}
