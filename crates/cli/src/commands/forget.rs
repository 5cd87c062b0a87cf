use crate::exit::Exit;
use crate::remote::Remote;
use crate::{seen, show};

/// Delete ended jobs from every peer's disk, for good
#[derive(clap::Args)]
pub struct Args {
    /// Each job's id, eight or more of its first characters, or its name
    #[arg(required = true, value_name = "JOB")]
    jobs: Vec<String>,

    #[command(flatten)]
    remote: Remote,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    args.remote.session(async |session| {
        for job in &args.jobs {
            let answer =
                session.client.forget(&session.find_to_change(job).await?).await.inspect(seen::remember)?;
            if args.remote.json {
                show::json(&answer)?;
            } else {
                show::line(format!("{}: {}", answer.job, answer.status))?;
            }
        }
        Ok(Exit::Done)
    })
}
