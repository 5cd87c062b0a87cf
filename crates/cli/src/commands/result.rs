use crate::exit::Exit;
use crate::progress::Line;
use crate::remote::Remote;
use crate::show;
use api::Edges;
use indicatif::MultiProgress;

/// Print a job's best acknowledged tree
#[derive(clap::Args)]
pub struct Args {
    /// A job's id, the start of it, or its name
    job: String,

    #[command(flatten)]
    remote: Remote,

    /// Wait until the job ends
    #[arg(long)]
    wait: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let answer = args.remote.session(async |session| {
        let job = session.find(&args.job).await?;
        if !args.wait {
            return Ok(session.read(&job, Edges::Always).await?);
        }
        let line = Line::new(&MultiProgress::new(), &args.job);
        Ok(session.wait(&job, None, &line).await?)
    })?;
    if args.remote.json { show::json(&answer) } else { show::answer(&answer) }?;
    Ok(if args.wait { Exit::after(answer.status) } else { Exit::Done })
}
