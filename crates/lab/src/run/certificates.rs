//! Collects and checks the certificates of a scenario's jobs, as a planner would.

use crate::fleet::Fleet;
use crate::process::{Binary, succeed};
use anyhow::{Context, Result};
use scenario::Submission;
use std::fs::{self, File};
use std::path::Path;
use std::time::Instant;

/// Returns why any failed.
pub fn check_all(submissions: &[Submission], fleet: &Fleet, binary: &Binary, dir: &Path) -> Vec<String> {
    let certified = submissions.iter().filter(|submission| submission.options.is_certified);
    let outcomes = certified.map(|job| {
        check(job, fleet, binary, dir).with_context(|| format!("the certificate of {}", job.name))
    });
    outcomes.filter_map(|outcome| Some(format!("{:#}", outcome.err()?))).collect()
}

fn check(job: &Submission, fleet: &Fleet, binary: &Binary, dir: &Path) -> Result<()> {
    let [file, answer, proof] =
        ["certified.stp", "certified.json", "certified.proof"].map(|name| dir.join(name));
    fs::write(&file, &job.file)?;
    let started = Instant::now();
    let mut result = binary.command("result");
    result.args([&job.name, "--json", "--peer", &fleet.apis(), "--client"]).arg(fleet.client_file());
    succeed(result.arg("--certificate").arg(&proof).stdout(File::create(&answer)?))?;
    let collected = started.elapsed();
    succeed(binary.command("check").args([&file, &answer]).arg("--certificate").arg(&proof))?;
    let (megabytes, checked) = (proof.metadata()?.len() as f64 / 1e6, started.elapsed() - collected);
    eprintln!(
        "{}: a certificate of {megabytes:.1} MB, collected in {collected:.1?} and checked in {checked:.1?}",
        job.name
    );
    Ok([file, answer, proof].iter().try_for_each(fs::remove_file)?)
}
