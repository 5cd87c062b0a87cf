use crate::copies::{has_better_bound, is_ahead};
use crate::exit::Exit;
use crate::remote::{Remote, report_losses};
use crate::show;
use anyhow::{Context, Result};
use api::{Answer, Edges, Export, JobList, Status};
use std::io;
use std::path::{Path, PathBuf};

/// Save ended jobs as tar files, each with its instance and its answer, for `restore`
#[derive(clap::Args)]
pub struct Args {
    /// Each job's id, the start of it, or its name
    #[arg(value_name = "JOB", required_unless_present = "all")]
    jobs: Vec<String>,

    /// Every job that has ended
    #[arg(long, conflicts_with = "jobs")]
    all: bool,

    /// Each is written here as ID.tar
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,

    #[command(flatten)]
    remote: Remote,
}

pub fn run(args: Args) -> Result<Exit> {
    durable::create_folder(&args.output, 0o777).with_context(|| args.output.display().to_string())?;
    args.remote.session(async |session| {
        let JobList { jobs: listed, lost, .. } =
            if args.all { session.client.jobs().await? } else { JobList::default() };
        let mut exit = report_losses(&lost);
        for wanted in args
            .jobs
            .iter()
            .chain(listed.iter().filter(|entry| entry.gaps_of.is_none()).map(|entry| &entry.job))
        {
            let export = async {
                let job = session.find(wanted).await?;
                let answer = session.read(&job, Edges::Never).await?;
                if args.all && (!answer.status.has_ended() || answer.status == Status::Forgotten) {
                    return Ok(());
                }
                anyhow::ensure!(crate::seen::is_job_id(&job), "the peer gave a bad id");
                let path = args.output.join(format!("{job}.tar"));
                save(&path, &session.client.export(&job).await?)
                    .with_context(|| path.display().to_string())?;
                anyhow::Ok(match args.remote.json {
                    true => show::json(
                        &serde_json::json!({"job": job, "name": answer.name, "file": path.to_string_lossy()}),
                    ),
                    false => show::line(format!("{}: {}, {}", path.display(), answer.name, answer.status)),
                }?)
            };
            if let Err(error) = export.await {
                eprintln!("error: {wanted}: {error:#}");
                exit = exit.worst(Exit::of(&error));
            }
        }
        Ok(exit)
    })
}

/// After a recovery, the file that is there may have the last copy of a better tree or bound.
fn save(path: &Path, export: &[u8]) -> io::Result<()> {
    let answer =
        |export: &[u8]| serde_json::from_slice::<Answer>(&Export::unpack(export).ok()?.0.answer).ok();
    let saved = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        saved => answer(&saved?),
    };
    if let Some(saved) = saved
        && answer(export).is_some_and(|new| is_ahead(&saved, &new) || has_better_bound(&saved, &new))
    {
        let path = path.display();
        eprintln!(
            "warning: {path} is kept, since it is ahead of the fleet's job. `gridwise restore` brings it back, and with --trust its bound"
        );
        return Ok(());
    }
    durable::replace(path, export, 0o600)
}
