use crate::exit::Exit;
use crate::fetch::Fetch;
use crate::formats;
use crate::output::Destination;
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::remote::{Remote, Session};
use crate::seal::Kind;
use crate::{certificate, output};
use anyhow::{Context, Result};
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

    /// If no quorum of the keepers answers, accept a proved answer that two sites have stored. It is labelled so
    #[arg(long = "without-quorum")]
    accepts_two_sites: bool,

    /// Collect the proof of a job that was submitted with --certify, for `check`
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::CERTIFICATE, Kind::Certificate))]
    certificate: Option<Destination>,

    #[command(flatten)]
    plan_files: PlanFiles,
}

pub fn run(mut args: Args) -> Result<Exit> {
    args.remote.without_quorum = args.accepts_two_sites;
    if args.plan_files.are_wanted() {
        peer::Allocator::suit_maps();
    }
    output::ensure_usable(args.plan_files.paths().chain(&args.certificate), &[&args.remote.client])?;
    let (answer, atlas) = args.remote.session(async |session| {
        let (job, files) = (&session.find(&args.job).await?, &args.plan_files);
        Fetch { session, job, name: &args.job, files, waits: args.wait, as_json: args.remote.json }
            .run(None)
            .await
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
