use crate::exit::Exit;
use crate::remote::{Remote, Session, reading};
use crate::show;
use anyhow::{Context, Result};
use api::{Answer, Edges, Export, JobEntry, RestoreParameters};
use std::path::{Path, PathBuf};

/// Bring exported jobs back, under new ids
///
/// They keep their trees, and those that were proved are proved again, unless you vouch for them with `--trust`.
/// A job that the fleet still has, or has restored already, is left as it is.
#[derive(clap::Args)]
pub struct Args {
    /// From `gridwise export`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,

    /// Take the file's word for a proof. The answer then names you as vouching for it
    #[arg(long)]
    trust: bool,

    #[command(flatten)]
    remote: Remote,
}

pub fn run(args: Args) -> Result<Exit> {
    args.remote.session(async |session| {
        let (held, mut answers, mut exit) = (session.client.jobs().await?.jobs, Vec::new(), Exit::Done);
        for path in &args.files {
            match restore(session, path, &held, args.trust).await {
                Ok(answer) if args.remote.json => show::json(&answer)?,
                Ok(answer) => answers.push(answer),
                Err(error) => {
                    eprintln!("error: {}: {error:#}", path.display());
                    exit = exit.worst(Exit::of(&error));
                }
            }
        }
        if !answers.is_empty() {
            show::jobs(&answers)?;
        }
        Ok(exit)
    })
}

fn exported_job(path: &Path, export: &[u8]) -> std::io::Result<String> {
    let (export, has_digests) = Export::unpack(export)?;
    if !has_digests {
        let path = path.display();
        eprintln!(
            "warning: {path}: an earlier release wrote it without digests, so some damage would not show"
        );
    }
    Ok(serde_json::from_slice::<Answer>(&export.answer)?.job)
}

async fn restore(session: &Session, path: &Path, held: &[JobEntry], trust: bool) -> Result<Answer> {
    let export = std::fs::read(path)?;
    let job = exported_job(path, &export).context("not an export")?;
    let is_it = |entry: &&JobEntry| entry.job == job || entry.restores.as_ref() == Some(&job);
    // An admin who vouches for a job that is being proved again wants the shortcut.
    for entry in held.iter().filter(is_it) {
        let answer = session.client.status(&entry.job, &reading(&entry.job, Edges::Always)).await?;
        let is_vouched_for = answer.restored.as_ref().is_some_and(|origin| origin.vouched_by.is_some());
        if answer.status != api::Status::Forgotten
            && (answer.status.is_proved() || is_vouched_for || !trust || entry.job == job)
        {
            return Ok(answer);
        }
    }
    Ok(session.client.restore(&RestoreParameters { ticket: None, trust: Some(trust) }, export.into()).await?)
}
