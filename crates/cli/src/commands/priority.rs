use crate::exit::Exit;
use crate::remote::Remote;
use crate::seen;
use api::{Edges, PriorityParameters};

/// Change a job's share of the fleet. A job that has ended stays as it is
#[derive(clap::Args)]
pub struct Args {
    /// A job's id, eight or more of its first characters, or its name
    job: String,

    /// From -8 to 8. Each step up doubles the job's share
    #[arg(allow_negative_numbers = true, value_parser = clap::value_parser!(i8).range(-8..=8))]
    priority: i8,

    #[command(flatten)]
    remote: Remote,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let answer = args.remote.session(async |session| {
        let job = session.find_to_change(&args.job).await?;
        let edges = Some(if args.remote.json { Edges::Always } else { Edges::Never });
        let parameters = PriorityParameters { priority: args.priority, edges };
        Ok(session.client.set_priority(&job, &parameters).await.inspect(seen::remember)?)
    })?;
    args.remote.report(&answer)?;
    Ok(Exit::Done)
}
