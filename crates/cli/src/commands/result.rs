use crate::exit::Exit;
use crate::map::Map;
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::remote::{Remote, Session};
use crate::{certificate, output};
use anyhow::Context;
use api::Edges;
use indicatif::MultiProgress;
use peer::loader::Loaded;
use std::path::PathBuf;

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

    /// If no quorum of the keepers answers, accept a proved answer that two sites have stored. It is labelled so
    #[arg(long = "without-quorum")]
    accepts_two_sites: bool,

    /// Collect the proof of a job that was submitted with --certify, for `check`
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,

    #[command(flatten)]
    plan_files: PlanFiles,
}

pub fn run(mut args: Args) -> anyhow::Result<Exit> {
    args.remote.without_quorum = args.accepts_two_sites;
    if args.plan_files.are_wanted() {
        peer::Allocator::suit_maps();
    }
    output::ensure_usable(args.plan_files.paths().chain(&args.certificate), &[&args.remote.client])?;
    let (answer, atlas) = args.remote.session(async |session| {
        let job = session.find(&args.job).await?;
        let mut atlas = None;
        if args.plan_files.are_wanted() || args.plan_files.has_detail() {
            let file = session.file(&job).await?;
            atlas = match args.plan_files.are_wanted() && args.plan_files.draws_by_districts(&file)? {
                true => Some(Map::InPieces(args.plan_files.country(file.to_vec())?.into())),
                false => {
                    let loaded = Loaded::parse_accepted(&file, crate::input::any_rounding())?;
                    args.plan_files.map(&file, &loaded, args.remote.json)?
                }
            };
        }
        if !args.wait {
            let edges =
                if args.plan_files.no_edges && atlas.is_none() { Edges::Never } else { Edges::Always };
            return Ok((session.read(&job, edges).await?, atlas));
        }
        let line = Line::new(&MultiProgress::new(), &args.job);
        Ok((session.wait(&job, None, &line).await?, atlas))
    })?;
    args.plan_files.deliver(atlas.as_ref(), &answer, args.remote.json)?;
    if let Some(path) = &args.certificate {
        if !answer.status.is_proved() {
            eprintln!("no certificate: the job's status is {}", answer.status);
            return Ok(Exit::after(answer.status));
        }
        let line = Line::new(&MultiProgress::new(), &args.job);
        let download =
            async |session: &Session| certificate::download(&session.client, &answer.job, path, &line).await;
        args.remote.session(download).context("no certificate")?;
    }
    Ok(Exit::showing(answer.status, args.wait))
}
