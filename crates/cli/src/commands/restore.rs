use crate::copies::{has_better_bound, is_ahead};
use crate::exit::Exit;
use crate::remote::{Remote, Session};
use crate::show;
use anyhow::{Context, Result};
use api::{Answer, Edges, Export, JobEntry, ReadParameters, RestoreParameters, Status};
use std::collections::HashMap;
use std::path::{Path, PathBuf};

/// Bring exported jobs back, under new ids
///
/// They keep their trees, and those that were proved are proved again, unless you vouch for them with `--trust`.
/// A job that the fleet still has, or has restored already, is left as it is, unless the export has come further.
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

/// For the id in an export, the fleet's jobs that are that one, or were made of it.
type Held = HashMap<String, Vec<String>>;

pub fn run(args: Args) -> Result<Exit> {
    args.remote.session(async |session| {
        let (mut held, mut answers, mut exit) = (Held::new(), Vec::new(), Exit::Done);
        for JobEntry { job, restores, .. } in session.client.jobs().await?.jobs {
            for exported in restores.into_iter().chain([job.clone()]) {
                held.entry(exported).or_default().push(job.clone());
            }
        }
        for path in &args.files {
            match restore(session, path, &mut held, args.trust).await {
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

fn exported_job(path: &Path, export: &[u8]) -> std::io::Result<Answer> {
    let (export, has_digests) = Export::unpack(export)?;
    if !has_digests {
        let path = path.display();
        eprintln!(
            "warning: {path}: an earlier release wrote it without digests, so some damage would not show"
        );
    }
    Ok(serde_json::from_slice(&export.answer)?)
}

async fn restore(session: &Session, path: &Path, held: &mut Held, trust: bool) -> Result<Answer> {
    let export = std::fs::read(path)?;
    let exported = exported_job(path, &export).context("not an export")?;
    let (job, original) = (&exported.job, exported.original());
    let copies = held.get(job).into_iter().chain(held.get(original).filter(|_| original != job)).flatten();
    // Without `seen`: this client may have made the export, and a job that is behind it would then be refused.
    let reading = ReadParameters { edges: Some(Edges::Always), ..Default::default() };
    // An admin who vouches for a job that is being proved again wants the shortcut.
    for id in copies {
        let advice = || format!("the fleet has it as job {id}. If that is lost for good, forget it first");
        let answer = session.client.status(id, &reading).await.with_context(advice)?;
        let is_vouched_for = answer.restored.as_ref().is_some_and(|origin| origin.vouched_by.is_some());
        if answer.status != Status::Forgotten
            && !is_ahead(&exported, &answer)
            && !(trust && has_better_bound(&exported, &answer))
            && (answer.status.is_proved() || is_vouched_for || !trust || id == job)
        {
            return Ok(answer);
        }
    }
    let parameters = RestoreParameters { ticket: None, trust: Some(trust), once: Some(true) };
    let answer = session.client.restore(&parameters, export.into()).await?;
    held.entry(original.into()).or_default().push(answer.job.clone());
    Ok(answer)
}
