use crate::exit::Exit;
use crate::remote::{Remote, reading};
use crate::seen;
use api::Edges;

/// Stop a job. Its best tree and its progress stay, for `resume`, and a job that has ended stays as it is
#[derive(clap::Args)]
pub struct Args {
    /// A job's id, eight or more of its first characters, or its name
    job: String,

    #[command(flatten)]
    remote: Remote,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let answer = args.remote.session(async |session| {
        let job = session.find_to_change(&args.job).await?;
        let edges = if args.remote.json { Edges::Always } else { Edges::Never };
        Ok(session.client.cancel(&job, &reading(&job, edges)).await.inspect(seen::remember)?)
    })?;
    args.remote.report(&answer)?;
    Ok(Exit::Done)
}
