use crate::exit::Exit;
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::remote::Remote;
use crate::show;
use api::Edges;
use indicatif::MultiProgress;
use peer::loader::Loaded;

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

    #[command(flatten)]
    plan_files: PlanFiles,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let (answer, atlas) = args.remote.session(async |session| {
        let job = session.find(&args.job).await?;
        let mut atlas = None;
        if args.plan_files.are_wanted() {
            let file = session.client.file(&job).await?;
            atlas = args.plan_files.atlas(&file, &Loaded::parse(&file, Default::default())?)?;
        }
        if !args.wait {
            return Ok((session.read(&job, Edges::Always).await?, atlas));
        }
        let line = Line::new(&MultiProgress::new(), &args.job);
        Ok((session.wait(&job, None, &line).await?, atlas))
    })?;
    args.plan_files.write(atlas.as_ref(), &answer)?;
    if args.remote.json { show::json(&answer) } else { show::answer(&answer) }?;
    Ok(if args.wait { Exit::after(answer.status) } else { Exit::Done })
}
