use crate::exit::Exit;
use crate::map::Map;
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::remote::{Remote, Session};
use crate::{certificate, output, seen};
use anyhow::{Context, Result, anyhow};
use api::{Answer, Edges};
use indicatif::MultiProgress;
use peer::loader::Loaded;
use search::WORKER_STACK_BYTES;
use std::ops::Deref;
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

pub fn run(mut args: Args) -> Result<Exit> {
    args.remote.without_quorum = args.accepts_two_sites;
    if args.plan_files.are_wanted() {
        peer::Allocator::suit_maps();
    }
    output::ensure_usable(args.plan_files.paths().chain(&args.certificate), &[&args.remote.client])?;
    let (answer, atlas) =
        args.remote.session(async |session| args.fetch(session, &session.find(&args.job).await?).await)?;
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

impl Args {
    async fn fetch(&self, session: &Session, job: &str) -> Result<(Answer, Option<Map>)> {
        let (files, mut map) = (&self.plan_files, None);
        if files.are_wanted() || files.has_detail() {
            let file = session.file(job).await?;
            if files.are_wanted() && files.draws_by_districts(&file)? {
                return self.fetch_country(session, job, file).await;
            }
            let loaded = Loaded::parse_accepted(&file, crate::input::any_rounding())?;
            map = files.map(&file, &loaded, self.remote.json)?;
        }
        Ok((self.answer(session, job, !files.no_edges || map.is_some()).await?, map))
    }

    async fn answer(&self, session: &Session, job: &str, with_edges: bool) -> Result<Answer> {
        let edges = |wanted| if with_edges { wanted } else { Edges::Never };
        if !self.wait {
            return Ok(session.read(job, edges(Edges::Always)).await?);
        }
        let line = Line::new(&MultiProgress::new(), &self.job);
        Ok(session.wait_for(job, None, &line, edges(Edges::OnceEnded)).await?)
    }

    /// No peer lists its edges, which would have it read the file once the job has ended. That is done here, while the job runs.
    async fn fetch_country(
        &self,
        session: &Session,
        job: &str,
        file: impl Deref<Target = [u8]> + Send + 'static,
    ) -> Result<(Answer, Option<Map>)> {
        let (country, packed) = (self.plan_files.country(file.to_vec())?.into(), session.tree(job).await?);
        if packed.is_rounded() {
            return Ok((self.answer(session, job, true).await?, Some(Map::InPieces(country, None))));
        }
        let reader = std::thread::Builder::new().stack_size(WORKER_STACK_BYTES);
        let reader = reader.spawn(move || (packed.load(&file), packed, file))?;
        let mut latest = None;
        if self.wait {
            self.answer(session, job, false).await?;
            latest = Some(session.tree(job).await?);
        }
        let (loaded, first, file) = reader.join().map_err(|_| anyhow!("the job's file cannot be read"))?;
        let (answer, numbered) =
            match (latest.unwrap_or(first), self.remote.json && !self.plan_files.no_edges) {
                (packed, true) => (packed.listed(&file, loaded?)?.1, None),
                (packed, false) => packed.numbered(&file, loaded?)?,
            };
        seen::remember(&answer);
        Ok((answer, Some(Map::InPieces(country, numbered))))
    }
}
