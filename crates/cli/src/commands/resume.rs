use crate::exit::Exit;
use crate::progress::Line;
use crate::remote::Remote;
use crate::{input, seen};
use anyhow::Context;
use api::{Edges, ResumeParameters};
use indicatif::MultiProgress;
use std::time::Duration;

/// Carry on from where a cancelled, timed-out or failed job stopped
///
/// The stopped job stays as it is. A new job takes over its name, tree and finished work, and is printed.
/// Resuming the same job again prints that same new job. A job that runs or is proved is printed as it is.
#[derive(clap::Args)]
pub struct Args {
    /// A job's id, eight or more of its first characters, or its name
    job: String,

    #[command(flatten)]
    remote: Remote,

    /// Follow the job until it ends. It goes on if this command is stopped
    #[arg(long)]
    wait: bool,

    /// Stop unproved after this much more time [default: no limit, whatever the stopped job had]
    #[arg(long, value_name = "SECONDS", env = "GRIDWISE_TIME_LIMIT", value_parser = input::seconds)]
    time_limit: Option<Duration>,

    /// Stop unproved once the bounds are this close, such as 0.01 or 1% [default: go on to the proof]
    #[arg(long, env = "GRIDWISE_GAP", value_parser = input::share)]
    gap: Option<f64>,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let parameters = ResumeParameters {
        time_limit: args.time_limit.map(|limit| limit.as_secs_f64()),
        gap: args.gap,
        edges: Some(if args.remote.json { Edges::Always } else { Edges::Never }),
    };
    let answer = args.remote.session(async |session| {
        let job = session.find_to_change(&args.job).await?;
        let answer = session.client.resume(&job, &parameters).await.inspect(seen::remember)?;
        if answer.status.has_ended() && !answer.status.is_proved() {
            eprintln!("job {job} is carried on by {}, which has stopped too. Resume that one", answer.job);
        }
        if !args.wait {
            return Ok(answer);
        }
        let line = Line::new(&MultiProgress::new(), &answer.name);
        line.announce(format!("goes on as job {}", answer.job));
        let lost = format!("job {} goes on, but cannot be followed", answer.job);
        session.wait(&answer.job, Some(&answer), &line).await.context(lost)
    })?;
    args.remote.report(&answer)?;
    Ok(Exit::showing(answer.status, args.wait))
}
