use crate::exit::Exit;
use crate::remote::{Remote, Session, report_losses};
use crate::show;
use anyhow::Result;
use api::{Edges, JobList, Status};
use futures_util::{StreamExt, stream};

const READS_AT_ONCE: usize = 32;

/// Show a job's best cost, lower bound and gap, or the sites and all jobs: those that run, and then the newest
#[derive(clap::Args)]
pub struct Args {
    /// A job's id, the start of it, or its name
    job: Option<String>,

    #[command(flatten)]
    remote: Remote,

    /// Show only the sites and their peers
    #[arg(long, conflicts_with = "job")]
    sites: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let json = args.remote.json;
    args.remote.session(async |session| {
        if let Some(job) = &args.job {
            let edges = if json { Edges::Always } else { Edges::Never };
            args.remote.report(&session.read(&session.find(job).await?, edges).await?)?;
            return Ok(Exit::Done);
        }
        if args.sites || !json {
            let fleet = session.client.fleet().await?;
            if json { show::json(&fleet) } else { show::sites(&fleet) }?;
        }
        if args.sites { Ok(Exit::Done) } else { all_jobs(session, json).await }
    })
}

async fn all_jobs(session: &Session, json: bool) -> Result<Exit> {
    let JobList { jobs, lost, .. } = session.client.jobs().await?;
    let edges = if json { Edges::Always } else { Edges::Never };
    let reads =
        stream::iter(jobs.iter().rev()).map(async |entry| (entry, session.read(&entry.job, edges).await));
    let mut reads = reads.buffered(READS_AT_ONCE);
    let (mut answers, mut exit) = (Vec::new(), report_losses(&lost));
    while let Some((entry, outcome)) = reads.next().await {
        match outcome {
            Ok(answer) if answer.status == Status::Forgotten => {}
            Ok(answer) => answers.push(answer),
            Err(error) => {
                eprintln!("error: {} ({}): {error}", entry.name, entry.job);
                exit = Exit::Unavailable;
            }
        }
    }
    answers.sort_by_key(|answer| answer.status.has_ended());
    if json {
        answers.iter().try_for_each(show::json)?;
    } else if !answers.is_empty() {
        show::line("")?;
        show::jobs(&answers)?;
    }
    Ok(exit)
}
