use crate::certificate::{Draft, ProofLimit};
use crate::exit::Exit;
use crate::formats;
use crate::input::{Input, Threads};
use crate::layers::Opened;
use crate::map::{Map, Tree};
use crate::output::Destination;
use crate::plan_files::PlanFiles;
use crate::progress::Line;
use crate::saves::{Saves, Saving, Spent};
use crate::seal::Kind;
use crate::solving::{Solving, proved_if_free, read_with_start};
use crate::stop::Stop;
use crate::{logging, output, show};
use anyhow::{Context, Result};
use api::{Answer, Assurance, Status};
use indicatif::MultiProgress;
use local::{Options, Run};
use peer::answer::{outline, with_edges, with_numbers};
use peer::loader::{JobSettings, Loaded, fall_back_on_start, gap_ppm};
use protocol::{Found, JobView};
use search::{ArchiveError, Failure};
use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Its first tree takes seconds, and so do the listing of one and its bill.
const LARGE_FILE_BYTES: usize = 8 << 20;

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
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::CERTIFICATE, Kind::Certificate))]
    pub(super) certificate: Option<Destination>,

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
    pub(super) fn outputs(&self) -> impl Iterator<Item = &Destination> {
        self.plan_files.paths().chain(&self.certificate)
    }
}

pub fn run(args: Args) -> Result<Exit> {
    logging::show_remarks();
    let start = args.solving.open_start()?;
    let inputs = Vec::from_iter(start.iter().map(|start| &start.path).chain([&args.file]));
    output::ensure_usable(args.outputs(), &inputs)?;
    let (exit, spent) =
        prove(&args, &args.file, None, start, args.certificate.as_ref(), args.json, |atlas, answer, _| {
            args.plan_files.deliver(atlas, answer, args.json)
        })?;
    spent.into_iter().for_each(Spent::discard);
    Ok(exit)
}

/// The run's saves are not spent unless `deliver` succeeds. It is not called if the run is stopped before the file is read.
/// Unless it `lists_edges`, a country's are only in its map.
pub(super) fn prove(
    args: &Args,
    file: &Path,
    text: Option<Vec<u8>>,
    start: Option<Opened>,
    certificate: Option<&Destination>,
    lists_edges: bool,
    deliver: impl FnOnce(Option<&Map>, &Answer, &Input) -> Result<()>,
) -> Result<(Exit, Option<Spent>)> {
    peer::Allocator::suit_a_solver(args.threads.count());
    let stop = Stop::after(args.solving.time_limit).or_at_a_signal()?;
    let mut settings = args.solving.settings();
    if certificate.is_some() {
        settings.assurance = Assurance::Certify;
    }
    let read = || read_unless_stopped(file, text, start, settings, args.saving.clone(), &stop);
    let Some((input, settings)) = Exit::refusing_what_does_not_fit(read)? else {
        let (name, seconds) = (Input::name_of(file), stop.started.elapsed().as_secs_f64());
        let answer =
            Answer { name, status: stop.status(), failure: stop.shortage(), seconds, ..Answer::default() };
        eprintln!("{}: stopped before the file was read, so there is no tree", answer.name);
        if args.json { show::json(&answer) } else { show::answer(&answer) }?;
        return Ok((Exit::Unproved, None));
    };
    let atlas = || args.plan_files.map(&input.bytes, &input.loaded, args.json);
    let mut atlas = Exit::refusing_what_does_not_fit(atlas)?;
    let lists_edges = lists_edges || !matches!(atlas, Some(Map::InPieces(..)));

    let hash = blake3::hash(&input.bytes);
    let instance = input.loaded.instance();
    let (mut saves, mut checkpoint) =
        Saves::open(&args.saving, file, hash, &settings, &instance, stop.started)?;
    let draft = certificate.map(|path| {
        let fragments =
            saves.fragments(path, checkpoint.as_mut()).with_context(|| path.display().to_string())?;
        Draft::new(path, fragments, args.limit.proof_limit)
    });
    let draft = draft.transpose()?;
    let options = Options { threads: args.threads.count(), seed: args.seed, time_limit: None };
    let gap_ppm = args.solving.gap.and_then(gap_ppm);
    let archive = draft.as_ref().map(|draft| draft.archive.clone());
    let run = Run::new(instance, &options, gap_ppm, archive, checkpoint)
        .context("cannot continue the saved run")?;
    let start = input.loaded.solution_of_start().map(Found::tree);
    saves.others.drain(..).chain(start).for_each(|found| run.offer(&found));

    let settings = settings.for_file(&input.loaded, maps::brief_notes(&input.bytes));
    let job = Job { id: hash.to_hex()[..32].to_owned(), input, settings, stop, run, lists_edges };
    let solved = job.solve(args, draft.as_ref(), &mut saves);
    let (mut answer, numbered) = match &solved {
        Ok(ending) => job.conclude(ending.view.clone(), None),
        Err(failure) => {
            let view = job.view(saves.elapsed());
            // Any other failure casts doubt on the bounds, which `--resume` would believe.
            if crate::stop::lacks_threads(failure) && job.run.has_solution() {
                saves.save(&job.run);
            } else {
                saves.save_trees(&job.run);
            }
            job.conclude(view, Some(failure))
        }
    };
    let lacks_certificate = solved.as_ref().is_ok_and(|ending| ending.lacks_certificate);
    if lacks_certificate {
        answer.assurance = Assurance::Verify;
    }
    let was_cut_short = solved.as_ref().is_ok_and(|ending| ending.was_cut_short);
    if let Some(Map::InPieces(_, own)) = &mut atlas {
        *own = numbered.map_or(Tree::Listed, Tree::Numbered);
        let is_late =
            job.stop.was_due() && !answer.status.is_proved() && job.input.bytes.len() > LARGE_FILE_BYTES;
        if is_late && !lists_edges && !args.plan_files.are_wanted() && !args.plan_files.has_detail() {
            eprintln!("{}: the bill is left out, so as to end on time. --bill would write it", answer.name);
            (atlas, answer.edges) = (None, None);
        }
    }
    let delivered = deliver(atlas.as_ref(), &answer, &job.input);
    let exit = if was_cut_short { Exit::Unproved } else { Exit::after(answer.status) };
    let exit = if lacks_certificate { exit.worst(Exit::BadInput) } else { exit };
    let is_done = solved.is_ok_and(|ending| ending.is_done);
    if is_done && answer.status.is_proved() && delivered.is_ok() {
        return Ok((exit, Some(Spent(saves, job.run.found()))));
    }
    // A proved run has made no last save, and its answer may have been shown before a file failed.
    if is_done {
        saves.save_trees(&job.run);
    }
    saves.keep();
    delivered.map(|()| (exit, None))
}

fn read_unless_stopped(
    file: &Path,
    text: Option<Vec<u8>>,
    start: Option<Opened>,
    asked: JobSettings,
    saving: Saving,
    stop: &Stop,
) -> Result<Option<(Input, JobSettings)>> {
    let file = file.to_owned();
    stop.wait_for(move || {
        let input = read_with_start(&file, text, asked.solver()?, start.as_ref())?;
        let again = |finer: &JobSettings| {
            anyhow::Ok(Loaded::parse(&[&input.start[..], &input.bytes].concat(), finer.solver()?).ok())
        };
        let mut settings = asked.clone();
        let mut loaded = settings.keep_prizes(input.loaded, again)?;
        // An earlier release's run goes on with the decimals that it had, as a fleet's job does.
        let has_run = |settings| saving.has_run(&file, &input.bytes, settings);
        if settings.round != asked.round && has_run(&asked) && !has_run(&settings) {
            drop(loaded);
            loaded = again(&asked)?.context("the file cannot be read again")?;
            settings = asked;
        }
        Ok((Input { loaded, ..input }, settings))
    })
}

struct Job {
    id: String,
    input: Input,
    settings: JobSettings,
    stop: Stop,
    run: Run,
    lists_edges: bool,
}

struct Ending {
    /// From before the last save. A worker that is slow to stop may report more, which is not saved and so not shown.
    view: JobView,
    /// Continuing could add nothing.
    is_done: bool,
    lacks_certificate: bool,
    /// The stop came before the certificate was whole, though perhaps after the proof.
    was_cut_short: bool,
}

impl Job {
    fn solve(&self, args: &Args, draft: Option<&Draft>, saves: &mut Saves) -> Result<Ending, Failure> {
        let line = Line::new(&MultiProgress::new(), &self.input.name);
        self.run
            .finish(self.stop.patience(), || {
                saves.save_if_due(&self.run);
                let answer = line.is_due().then(|| self.progress(saves.elapsed()));
                match answer.filter(|_| saves.may_show(&self.run)) {
                    Some(answer) if args.json_progress => line.update_as_json(&answer),
                    Some(answer) => line.update(show::summary(&answer)),
                    None => {}
                }
                if self.run.has_solution() || self.input.bytes.len() > LARGE_FILE_BYTES {
                    self.stop.rehearse(|| self.conclude(self.view(Duration::ZERO), None));
                }
                !self.stop.is_due()
            })
            .inspect_err(|failure| self.stop.look_into(failure, args.threads.count()))?;
        drop(line);
        // What is lost of a certificate may take as long as the search did.
        let saving = RefCell::new(&mut *saves);
        let preamble = self.run.preamble(&|| {
            saving.borrow_mut().save_if_due(&self.run);
            !self.stop.is_due()
        })?;
        let was_cut_short =
            draft.is_some_and(|draft| preamble.is_none() && draft.archive.trouble().is_none());
        let error = draft.and_then(|draft| draft.finish(preamble).err());
        error.iter().for_each(|error| eprintln!("no certificate: {error:#}"));
        let view = self.view(saves.elapsed());
        // A proof that is over its limit is not left on the disk.
        let is_done = self.outline(&view).status.is_proved()
            && error.as_ref().is_none_or(|error| matches!(error.downcast_ref(), Some(ArchiveError::Full(_))));
        if !is_done {
            saves.save(&self.run);
        }
        Ok(Ending { view, is_done, lacks_certificate: error.is_some(), was_cut_short })
    }

    /// With the time of all the processes that this one continues.
    fn view(&self, elapsed: Duration) -> JobView {
        let mut view = JobView { elapsed, ..proved_if_free(self.run.view(), &self.settings) };
        view.options.time_limit = view.seconds_left.and(self.stop.time_left()).map(|left| elapsed + left);
        view
    }

    fn outline(&self, view: &JobView) -> Answer {
        let (job, name) = (self.id.clone(), self.input.name.clone());
        Answer { job, name, ended_by: None, ..outline(view, &self.settings) }
    }

    fn progress(&self, elapsed: Duration) -> Answer {
        let view = self.view(elapsed);
        let mut answer = Answer { status: Status::Running, ..self.outline(&view) };
        // After rounding, only the tree itself says what it costs in the file's own numbers.
        let rounded =
            answer.rounded.as_ref().and_then(|_| with_edges(answer.clone(), &view, &self.input.loaded));
        fall_back_on_start(&mut answer);
        Answer { edges: None, ..rounded.unwrap_or(answer) }
    }

    /// A failure costs the bounds. The best tree is checked against the file by itself, and still stands.
    /// Any numbers stand for the answer's edges.
    fn conclude(&self, mut view: JobView, failure: Option<&Failure>) -> (Answer, Option<Vec<u32>>) {
        if view.best.is_none() && failure.is_none() && self.settings.start.is_none() {
            view.best = self.input.loaded.simplest_solution().map(Into::into);
        }
        if failure.is_some() {
            (view.lower_bound, view.nodes) = (0, 0);
        }
        let mut answer =
            Answer { time_left: None, failure: failure.map(Failure::to_string), ..self.outline(&view) };
        if failure.is_some_and(|failure| !self.stop.explains(failure)) {
            answer.status = Status::Failed;
        } else if !answer.status.is_proved() {
            (answer.status, answer.failure) = (self.stop.status(), self.stop.shortage());
        }
        let invalid = || Answer {
            status: Status::Failed,
            cost: None,
            failure: Some("the solver's tree is not valid".into()),
            ..answer.clone()
        };
        match self.lists_edges {
            true => with_edges(answer.clone(), &view, &self.input.loaded).map(|own| (own, None)),
            false => with_numbers(answer.clone(), &view, &self.input.loaded),
        }
        .unwrap_or_else(|| (invalid(), None))
    }
}
