use crate::certificate::{Draft, ProofLimit};
use crate::exit::Exit;
use crate::input::{Input, Solving, Threads};
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::saves::{Saves, Saving};
use crate::{logging, output, show};
use anyhow::{Context, Result};
use api::{Answer, Assurance, Rounded, Status, TimeLeft};
use indicatif::MultiProgress;
use maps::Atlas;
use peer::loader::fall_back_on_start;
use search::local::{Options, Outcome, Progress, Run};
use search::outlook::Share;
use search::{ArchiveError, Failure, Solution};
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use steiner::format::Amount;

/// Prove an instance's optimum on this machine
///
/// At the time limit or on Ctrl-C it prints the best tree so far and a valid lower bound.
/// After that, or after a crash, --resume continues the run.
#[derive(clap::Args)]
pub struct Args {
    /// A SteinLib .stp or PACE .gr file
    pub(super) file: PathBuf,

    #[command(flatten)]
    threads: Threads,

    #[command(flatten)]
    pub(super) solving: Solving,

    #[command(flatten)]
    pub(super) plan_files: PlanFiles,

    /// Write a proof, for `check`
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,

    #[command(flatten)]
    limit: ProofLimit,

    #[command(flatten)]
    saving: Saving,

    /// Seeds the heuristics
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// Print the answer as JSON
    #[arg(long)]
    pub(super) json: bool,

    /// Report progress on standard error as JSON: an answer without its edges, once a second
    #[arg(long)]
    json_progress: bool,
}

impl Args {
    pub(super) fn outputs(&self) -> impl Iterator<Item = &PathBuf> {
        self.plan_files.paths().chain(&self.certificate)
    }
}

pub fn run(args: Args) -> Result<Exit> {
    logging::show_remarks();
    output::ensure_usable(args.outputs(), &[&args.file])?;
    prove(&args, &args.file, args.solving.start.as_deref(), |atlas, answer, _| {
        args.plan_files.deliver(atlas, answer, args.json)
    })
}

/// The run's saves are kept unless `deliver` succeeds.
pub(super) fn prove(
    args: &Args,
    file: &Path,
    start: Option<&Path>,
    deliver: impl FnOnce(Option<&Atlas>, &Answer, &Input) -> Result<()>,
) -> Result<Exit> {
    let started = Instant::now();
    let interrupted = catch_interrupts()?;
    let mut settings = args.solving.settings();
    if args.certificate.is_some() {
        settings.assurance = Assurance::Certify;
    }
    let input = Input::read_with_start(file, settings.solver()?, start)?;
    let atlas = args.plan_files.atlas(&input.bytes, &input.loaded, args.json)?;

    let hash = blake3::hash(&input.bytes);
    let (mut saves, mut checkpoint) = Saves::open(&args.saving, file, hash, &settings, started)?;
    let draft = args.certificate.as_ref().map(|path| {
        let fragments =
            saves.fragments(path, checkpoint.as_mut()).with_context(|| path.display().to_string())?;
        Draft::new(path, fragments, args.limit.proof_limit)
    });
    let draft = draft.transpose()?;
    let instance = input.loaded.instance();
    let mut run = Run::new(&*instance, draft.as_ref().map(|draft| &draft.archive))
        .within_gap((args.solving.gap.unwrap_or(0.0) * 1e6) as u32);
    if let Some(checkpoint) = checkpoint {
        run = run.restore(checkpoint).context("cannot continue the saved run")?;
    }

    let id = hash.to_hex()[..32].to_owned();
    let notes = maps::brief_notes(&input.bytes);
    let least = saves.cheapest.as_ref().and_then(|tree| input.loaded.unrounded_cost(tree));
    let assurance = input.loaded.assurance(settings.assurance);
    let mut job = Job { id, input, notes, least, started, saves, assurance, is_done: false };
    let mut answer =
        job.solve(args, &run, draft.as_ref(), &interrupted).unwrap_or_else(|failure| job.fail(failure, &run));
    if fall_back_on_start(&mut answer) {
        answer.edges = job.input.loaded.edges_of_start();
    }
    let delivered = deliver(atlas.as_ref(), &answer, &job.input);
    if job.is_done && answer.status.is_proved() && delivered.is_ok() {
        job.saves.discard();
    } else {
        job.saves.keep();
    }
    delivered.map(|()| Exit::after(answer.status))
}

/// A second signal does no more than the first, since `timeout` and shells often send two.
fn catch_interrupts() -> std::io::Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGTERM, interrupted.clone())?;
    signal_hook::flag::register(SIGINT, interrupted.clone())?;
    // Once caught, a limit on file sizes is an error of one save, like a full disk.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    Ok(interrupted)
}

struct Job {
    id: String,
    input: Input,
    notes: Vec<String>,
    started: Instant,
    saves: Saves,
    /// What the cheapest tree of `saves` costs.
    least: Option<Amount>,
    assurance: Assurance,
    /// Whether continuing could add nothing.
    is_done: bool,
}

impl Job {
    fn solve(
        &mut self,
        args: &Args,
        run: &Run,
        draft: Option<&Draft>,
        interrupted: &AtomicBool,
    ) -> Result<Answer, Failure> {
        let options = Options {
            threads: args.threads.count(),
            seed: args.seed,
            time_limit: args.solving.time_limit.map(|limit| limit.saturating_sub(self.started.elapsed())),
        };
        let line = Line::new(&MultiProgress::new(), &self.input.name);
        let mut last = Progress::default();
        let watch = |progress: Progress| {
            if progress.best != last.best && self.input.loaded.rounded_to().is_some() {
                run.best_so_far().iter().for_each(|best| self.offer(best));
            }
            last = progress;
            self.saves.save_if_due(run);
            let mut answer = self.answer(Status::Running, progress);
            let search = progress.forecast.and_then(|forecast| forecast.seconds_left(progress.nodes));
            let until_limit = args
                .solving
                .time_limit
                .map(|limit| limit.saturating_sub(self.started.elapsed()).as_secs_f64());
            answer.time_left = TimeLeft::new(search, until_limit).filter(|_| search.is_some());
            fall_back_on_start(&mut answer);
            let shown = self.unrounded(answer.clone());
            if args.json_progress {
                line.update_as_json(&shown)
            } else {
                line.update(show::summary(&shown))
            }
            let is_close =
                args.solving.gap.zip(answer.gap).is_some_and(|(wanted, gap)| wanted > 0.0 && gap <= wanted);
            !is_close && !interrupted.load(Ordering::Relaxed)
        };
        let (outcome, preamble) = run.finish(&options, watch)?;
        drop(line);
        self.is_done = !matches!(outcome, Outcome::Stopped { .. });
        if let Some(Err(error)) = draft.map(|draft| draft.finish(preamble)) {
            eprintln!("no certificate: {error:#}");
            self.assurance = Assurance::Verify;
            // A proof that is over its limit is not left on the disk.
            self.is_done &= matches!(error.downcast_ref(), Some(ArchiveError::Full(_)));
        }
        if let Outcome::Optimal { best, .. } | Outcome::Stopped { best, .. } = &outcome {
            self.offer(best);
        }
        if !self.is_done {
            self.saves.save(run);
        }
        let stopped = if interrupted.load(Ordering::Relaxed) { Status::Cancelled } else { Status::TimeLimit };
        self.conclude(outcome, stopped, last)
    }

    /// A tree that is better after rounding may be dearer before it, and what is shown never gets worse (rule 9).
    fn offer(&mut self, tree: &Solution) {
        let Some(cost) = self.input.loaded.unrounded_cost(tree) else { return };
        if self.least.as_ref().is_none_or(|least| cost < *least) {
            (self.saves.cheapest, self.least) = (Some(tree.clone()), Some(cost));
        }
    }

    /// For a line of progress.
    fn unrounded(&self, answer: Answer) -> Answer {
        let Some(cost) = &self.least else { return answer };
        let bound = answer.lower_bound.as_ref().and_then(|bound| Amount::parse(bound.as_str()));
        Answer {
            cost: cost.to_string().parse().ok(),
            gap: bound.map(|bound| cost.share_above(&bound)),
            ..answer
        }
    }

    fn conclude(&self, outcome: Outcome, stopped: Status, last: Progress) -> Result<Answer, Failure> {
        match outcome {
            Outcome::Optimal { best, nodes } => {
                let progress =
                    Progress { best: Some(best.cost), lower_bound: best.cost, nodes, ..Progress::default() };
                self.with_tree(self.answer(Status::Optimal, progress), &best)
            }
            Outcome::Stopped { best, lower_bound, nodes } => {
                let progress = Progress { best: Some(best.cost), lower_bound, nodes, ..last };
                self.with_tree(self.answer(stopped, progress), &best)
            }
            Outcome::Infeasible => {
                Ok(Answer { lower_bound: None, ..self.answer(Status::Infeasible, Progress::default()) })
            }
        }
    }

    /// A failure costs the bounds. The best tree is checked against the file by itself, and still stands.
    fn fail(&self, Failure(failure): Failure, run: &Run) -> Answer {
        let answer = |best| self.answer(Status::Failed, Progress { best, ..Progress::default() });
        let with_tree =
            run.best_so_far().and_then(|best| self.with_tree(answer(Some(best.cost)), &best).ok());
        Answer { failure: Some(failure), ..with_tree.unwrap_or_else(|| answer(None)) }
    }

    fn with_tree(&self, answer: Answer, best: &Solution) -> Result<Answer, Failure> {
        let shown = self.saves.cheapest.as_ref().unwrap_or(best);
        self.input.loaded.with_tree(answer, shown).ok_or(Failure("the solver's tree is not valid".into()))
    }

    fn answer(&self, status: Status, progress: Progress) -> Answer {
        let units = self.input.loaded.units();
        let gap = progress.best.map(|cost| units.gap(cost, progress.lower_bound));
        Answer {
            job: self.id.clone(),
            name: self.input.name.clone(),
            owner: None,
            restored: None,
            status,
            cost: progress.best.map(|cost| units.format(cost)),
            lower_bound: Some(units.format(progress.lower_bound)),
            edges: None,
            nodes: progress.nodes,
            seconds: self.saves.elapsed().as_micros() as f64 / 1e6,
            gap,
            share_done: match progress.nodes {
                _ if status.is_proved() => 1.0,
                0 => gap.map_or(0.0, |gap| Share::of_root(gap, self.saves.elapsed().as_secs_f64())),
                _ => progress.share.done(),
            },
            time_left: None,
            priority: 0,
            acknowledged: None,
            assurance: self.assurance,
            ended_by: None,
            failure: None,
            rounded: self.input.loaded.rounded_to().map(|decimals| Rounded { decimals, cost: None }),
            notes: self.notes.clone(),
            start: self.input.loaded.start(),
            resumes: None,
        }
    }
}
