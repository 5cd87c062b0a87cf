use crate::batch::{self, Submission};
use crate::exit::Exit;
use crate::fetch::Fetch;
use crate::input::Input;
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::remote::{Remote, Session};
use crate::solving::{Solving, text_with_start};
use crate::{output, seen, show};
use anyhow::{Context, Result, bail};
use api::{Answer, Assurance, Client, Edges, SubmitParameters};
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use indicatif::MultiProgress;
use peer::loader::JobSettings;
use std::path::PathBuf;
use tokio::sync::Semaphore;

/// Files are uploaded while those that are not yet acknowledged come to less than this. Work on a job starts at its
/// upload, so a whole quarter should fit. Each counts as a 256th of it at least.
const BYTES_AT_ONCE: u32 = 256 << 20;

/// Hand instances to a fleet
///
/// If any file is bad, none is submitted. Each acknowledgement and end is told on standard error as it comes. Answers are
/// printed in the order of the files.
#[derive(clap::Args)]
pub struct Args {
    /// SteinLib .stp or PACE .gr files
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,

    #[command(flatten)]
    remote: Remote,

    /// Follow the jobs until they end. They go on if this command is stopped
    #[arg(long)]
    wait: bool,

    /// Each step up doubles a job's part of its user's share of the fleet
    #[arg(long, default_value_t = 0, allow_negative_numbers = true, value_parser = clap::value_parser!(i8).range(-8..=8))]
    priority: i8,

    #[command(flatten)]
    solving: Solving,

    /// Keep a proof, for `result --certificate`
    #[arg(long)]
    certify: bool,

    #[command(flatten)]
    plan_files: PlanFiles,
}

impl Args {
    fn prints_edges(&self) -> bool {
        self.remote.json && !self.plan_files.no_edges && !self.plan_files.are_wanted()
    }

    /// Refuses a plan that cannot be written. With a start the job's file is another, and a pipe cannot be read twice.
    fn file_of_the_plan(&self) -> Result<Option<Vec<u8>>> {
        let ([file], true) = (&self.files[..], self.wait) else {
            bail!("a plan's files need --wait, and one FILE. `gridwise result` writes them for any job");
        };
        self.plan_files.detail()?;
        let start = self.solving.start.as_deref().map(|start| crate::layers::split(start).0);
        let inputs = Vec::from_iter([file, &self.remote.client].into_iter().chain(&start));
        output::ensure_usable(self.plan_files.paths(), &inputs)?;
        (self.solving.start.is_none() && file.is_file()).then(|| text_with_start(file, None)).transpose()
    }

    fn settings(&self) -> JobSettings {
        let settings = self.solving.settings();
        if self.certify { JobSettings { assurance: Assurance::Certify, ..settings } } else { settings }
    }
}

pub fn run(args: Args) -> Result<Exit> {
    peer::Allocator::suit_maps();
    args.plan_files.warn_of_idle_detail();
    let own_file = args.plan_files.are_wanted().then(|| args.file_of_the_plan()).transpose()?;
    let (paths, settings, start) =
        (args.files.clone(), args.settings().solver()?, args.solving.open_start()?);
    let check = move || {
        let files = batch::check(&paths, settings, start)?;
        files.iter().filter_map(|file| file.as_ref().err()).for_each(|fault| eprintln!("error: {fault}"));
        anyhow::Ok(files.into_iter().collect::<Result<Vec<_>, _>>().ok())
    };
    if let Some(file) = own_file {
        let Some(submissions) = check()? else { return Ok(Exit::BadInput) };
        match (&file, &args.files[0]) {
            (Some(file), _) => args.plan_files.try_out(file)?,
            (None, path) if path.is_file() => args.plan_files.try_out(&Input::text(path)?)?,
            // A pipe has been read.
            _ => {}
        }
        return submissions.into_iter().next().map_or(Ok(Exit::Done), |job| draw(&args, job, file));
    }
    args.remote.session(async |session| {
        let client = session.client.clone();
        tokio::spawn(async move { client.meet_peers().await });
        let Some(submissions) = tokio::task::spawn_blocking(check).await?? else { return Ok(Exit::BadInput) };
        let (screen, uploads) = (MultiProgress::new(), Semaphore::new(BYTES_AT_ONCE as usize));
        let bytes: usize = submissions.iter().map(|job| job.bytes).sum();
        let client = session.client.clone().for_batch(bytes.min(BYTES_AT_ONCE as usize));
        let lines: Vec<_> = submissions.iter().map(|job| Line::new(&screen, &job.name)).collect();
        let jobs = submissions.into_iter().zip(&lines);
        let jobs = jobs.map(|(file, line)| see_through(&args, session, (&client, &uploads), file, line));
        let mut jobs: FuturesOrdered<_> = jobs.collect();

        let (mut answers, mut exit) = (Vec::new(), Exit::Done);
        while let Some(outcome) = jobs.next().await {
            match outcome {
                Ok(answer) => {
                    if args.remote.json {
                        screen.suspend(|| show::json(&answer))?;
                    }
                    exit = exit.worst(Exit::showing(answer.status, args.wait));
                    answers.push(answer);
                }
                Err(error) => {
                    screen.suspend(|| eprintln!("error: {error:#}"));
                    exit = exit.worst(Exit::of(&error));
                }
            }
        }
        drop(jobs);
        drop(lines);
        if !args.remote.json && !answers.is_empty() {
            show::jobs(&answers)?;
        }
        Ok(exit)
    })
}

/// Waits for the one job, and writes its plan as `result` would.
fn draw(args: &Args, job: Submission, file: Option<Vec<u8>>) -> Result<Exit> {
    let (files, as_json) = (&args.plan_files, args.remote.json);
    let (answer, map) = args.remote.session(async |session| {
        let (name, uploads) = (&job.name.clone(), Semaphore::new(BYTES_AT_ONCE as usize));
        let client = session.client.clone().for_batch(job.bytes.min(BYTES_AT_ONCE as usize));
        let line = Line::new(&MultiProgress::new(), name);
        let job = &see_through(args, session, (&client, &uploads), job, &line).await?.job;
        drop(line);
        Fetch { session, job, name, files, waits: true, as_json }
            .run(file)
            .await
            .with_context(|| format!("{name}: job {job} goes on, but its plan is not written"))
    })?;
    files.deliver(map.as_ref(), &answer, as_json).map(|()| Exit::showing(answer.status, true))
}

async fn see_through(
    args: &Args,
    session: &Session,
    (client, uploads): (&Client, &Semaphore),
    Submission { name, packed, .. }: Submission,
    line: &Line,
) -> Result<Answer> {
    let parameters = SubmitParameters {
        ticket: None,
        name: Some(name.clone()),
        priority: Some(args.priority),
        time_limit: args.solving.time_limit.map(|limit| limit.as_secs_f64()),
        gap: args.solving.gap,
        without: Some(args.solving.without.join(",")),
        round: args.solving.round.clone(),
        assurance: Some(args.settings().assurance),
        edges: if args.prints_edges() { args.wait.then_some(Edges::OnceEnded) } else { Some(Edges::Never) },
    };
    let file = packed.await?.context(name.clone())?;
    let turn = uploads
        .acquire_many(file.0.len().clamp(BYTES_AT_ONCE as usize / 256, BYTES_AT_ONCE as usize) as u32)
        .await?;
    let answer = client.submit(&parameters, &file).await.context(name.clone())?;
    drop((turn, file));
    seen::remember(&answer);
    if args.wait || args.files.len() > 1 {
        line.announce(format!("acknowledged as job {}", answer.job));
    }
    if !args.wait || args.plan_files.are_wanted() {
        return Ok(answer);
    }
    let lost = format!("{name}: job {} goes on, but cannot be followed", answer.job);
    let edges = if args.prints_edges() { Edges::OnceEnded } else { Edges::Never };
    let answer = session.wait_for(&answer.job, Some(&answer), line, edges).await.context(lost)?;
    line.announce(show::summary(&answer));
    Ok(answer)
}
