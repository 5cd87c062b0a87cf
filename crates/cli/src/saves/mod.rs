//! Saves a local solve as it goes, so that `--resume` can continue it. Trouble with saving never stops a search.

mod directory;
mod folder;
mod fragments;
mod listing;
mod pace;
mod resume;

pub use listing::{Place, SavedRun};

use crate::logging::say;
use anyhow::{Context, Result, ensure};
use directory::Directory;
use folder::{Header, Locked};
use fragments::Fragments;
use local::{Checkpoint, Run};
use pace::Pace;
use peer::loader::JobSettings;
use protocol::{Digest, Found};
use resume::Resumed;
use search::Instance;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[derive(Clone, clap::Args)]
pub struct Saving {
    /// Continue the furthest saved run of this file with these settings, if there is one
    #[arg(long)]
    resume: bool,

    #[command(flatten)]
    place: Place,

    /// Save nothing, and leave saved runs alone
    #[arg(long, env = "GRIDWISE_NO_SAVE", value_parser = clap::builder::BoolishValueParser::new())]
    no_save: bool,
}

impl Saving {
    /// Whether `--resume` has a run of the file with these settings to look at.
    pub fn has_run(&self, source: &Path, text: &[u8], settings: &JobSettings) -> bool {
        self.resume && self.directory(source, blake3::hash(text), settings).is_some_and(|it| it.has_run())
    }

    fn directory(&self, source: &Path, file: blake3::Hash, settings: &JobSettings) -> Option<Directory> {
        let mut settings = settings.clone();
        settings.without.sort();
        settings.without.dedup();
        let settings = blake3::hash(settings.encode().as_bytes());
        let path = self.place.path().filter(|_| !self.no_save)?;
        Some(Directory::new(path, source, file.into(), settings.into()))
    }
}

pub struct Saves {
    /// `None` if nothing is to be saved.
    directory: Option<Directory>,
    /// Made when it is first needed, unless the run is a continued one.
    own: Option<Locked>,
    /// What the last process saved, if this one continues it.
    earlier: Option<Header>,
    /// What the runs that it does not continue had found.
    pub others: Vec<Found>,
    fragments: Option<Fragments>,
    started: Instant,
    pace: Pace,
    /// What the last save holds, and the name of its draft or plan.
    saved: (Found, Option<Digest>),
    is_failing: bool,
}

impl Saves {
    /// Also returns the checkpoint to start from, which is only ever there on request.
    pub fn open(
        flags: &Saving,
        source: &Path,
        file: blake3::Hash,
        settings: &JobSettings,
        instance: &Arc<dyn Instance>,
        started: Instant,
    ) -> Result<(Self, Option<Checkpoint>)> {
        let is_checked = settings.assurance != api::Assurance::Plain;
        let directory = flags.directory(source, file, settings);
        ensure!(
            directory.is_some() || !flags.resume,
            "--resume needs a --save-dir, and cannot go with --no-save"
        );
        let Resumed { run, others } = match &directory {
            Some(directory) if flags.resume => Resumed::furthest(directory, instance, is_checked)?,
            directory => {
                directory.iter().for_each(resume::mention_furthest);
                Resumed::default()
            }
        };
        let (run, checkpoint) = run.map(|(own, header, checkpoint)| ((own, header), checkpoint)).unzip();
        let ((own, earlier), pace) = (run.unzip(), Pace::new(started));
        let saved = (checkpoint.as_ref().and_then(Checkpoint::found).unwrap_or_default(), None);
        Ok((
            Self {
                directory,
                own,
                earlier,
                others,
                fragments: None,
                started,
                pace,
                saved,
                is_failing: false,
            },
            checkpoint,
        ))
    }

    /// The file to append a certificate's fragments to. It holds all those that the checkpoint then relies on.
    pub fn fragments(&mut self, certificate: &Path, checkpoint: Option<&mut Checkpoint>) -> Result<File> {
        if self.directory.is_none() {
            return Ok(tempfile::tempfile_in(
                std::path::absolute(certificate)?.parent().unwrap_or(certificate),
            )?);
        }
        let mut fragments = None;
        if let (Some(checkpoint), Some(own), Some(earlier)) = (checkpoint, &self.own, &self.earlier) {
            if let Some(path) = own.folder.fragments() {
                fragments =
                    Fragments::reopen(&path, checkpoint.proof.written, earlier.proof).with_context(|| {
                        format!(
                            "cannot read {}. Try again, or delete it to search that part afresh",
                            path.display()
                        )
                    })?;
            }
            if fragments.is_none() && checkpoint.proof.written > 0 {
                say("the saved part of the certificate is lost or damaged, and will be searched again");
                checkpoint.proof = Default::default();
            }
        }
        let fragments = fragments.map_or_else(|| Fragments::create(certificate), Ok)?;
        // Linked at once, so that a crash before the first save strands nothing. That save will tell of any trouble.
        let _ = self.own().map(|own| own.adopt_fragments(&fragments.path));
        Ok(self.fragments.insert(fragments).appender()?)
    }

    /// The time taken, with that of the processes that this one continues.
    pub fn elapsed(&self) -> Duration {
        self.started.elapsed() + self.earlier.map_or(Duration::ZERO, |earlier| earlier.elapsed)
    }

    pub fn save_if_due(&mut self, run: &Run) {
        let now = Instant::now();
        if now >= self.pace.anyway || (now >= self.pace.for_draft && run.progress() != self.saved.1) {
            self.save(run);
        }
    }

    /// Whether what the run has found by now may be shown. It is saved first, so that no crash takes it back.
    pub fn may_show(&mut self, run: &Run) -> bool {
        if self.directory.is_none() || self.is_failing || self.saved.0.covers(&run.found()) {
            return true;
        }
        (Instant::now() >= self.pace.for_news).then(|| self.save(run)).is_some()
    }

    pub fn save(&mut self, run: &Run) {
        let (began, nodes) = (Instant::now(), run.view().nodes);
        self.saved = (run.found(), run.progress());
        let outcome = self.write(run, nodes);
        self.note(outcome);
        self.pace = Pace::after(began, self.started, nodes == 0);
    }

    /// For a run whose bounds are in doubt. Its trees hold by themselves, and are saved as a run of their own, so that the
    /// last save stays as it is.
    pub fn save_trees(&mut self, run: &Run) {
        let trees = run.found().without_bound();
        if run.has_solution() && (self.is_failing || trees.is_cheaper_than(&self.saved.0)) {
            let outcome = self.write_apart(trees);
            self.note(outcome);
        }
    }

    fn write_apart(&mut self, found: Found) -> Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let apart = directory.create()?;
        apart.write(&directory.header(Default::default(), 0, self.elapsed())?, &Checkpoint::of(found))?;
        self.own.take_if(|own| !own.folder.has_state()).into_iter().for_each(Locked::remove);
        self.own.get_or_insert(apart);
        Ok(())
    }

    fn note(&mut self, outcome: Result<()>) {
        if let (Err(error), false) = (&outcome, self.is_failing) {
            say(format!("cannot save the run (see --save-dir): {error:#}"));
        }
        self.is_failing = outcome.is_err();
    }

    /// Makes the folder if there is none yet, or if someone has deleted it.
    fn own(&mut self) -> Result<&Locked> {
        let directory = self.directory.as_ref().context("there is nowhere to save")?;
        let own = self.own.take().filter(|own| own.folder.0.is_dir());
        Ok(self.own.insert(own.map_or_else(|| directory.create(), Ok)?))
    }

    fn write(&mut self, run: &Run, nodes: u64) -> Result<()> {
        if self.directory.is_some() {
            self.own()?;
        }
        let elapsed = self.elapsed();
        let (Some(directory), Some(own)) = (&self.directory, &self.own) else { return Ok(()) };
        let checkpoint = run.checkpoint();
        let mut proof = Default::default();
        if let Some(fragments) = &mut self.fragments {
            proof = fragments.sync(checkpoint.proof.written)?;
            own.adopt_fragments(&fragments.path)?;
        }
        own.write(&directory.header(proof, nodes, elapsed)?, &checkpoint)?;
        directory.tidy();
        Ok(())
    }

    /// Says how to go on, if that can be done.
    pub fn keep(self) {
        if let Some(own) = self.own.as_ref().filter(|own| own.folder.has_state()) {
            let place = own.folder.0.display();
            say(format!(
                "to continue, run the same command with --resume. The run is saved in {place}, until `gridwise saves --drop`"
            ));
        }
    }
}

/// The saves of a run that is over, and what it has proved. They stay unless they are discarded.
pub struct Spent(pub Saves, pub Found);

impl Spent {
    /// For when the user has all that the run was for.
    pub fn discard(self) {
        let Self(mut saves, proved) = self;
        saves.own.take().into_iter().for_each(Locked::remove);
        saves.directory.iter().for_each(|directory| directory.clear(&proved));
    }
}

impl Drop for Saves {
    /// Leaves nothing that cannot be continued.
    fn drop(&mut self) {
        self.own.take_if(|own| !own.folder.has_state()).into_iter().for_each(Locked::remove);
        let linked = self.own.as_ref().and_then(|own| own.folder.fragments());
        if let Some(fragments) =
            self.fragments.take().filter(|fragments| Some(&fragments.path) != linked.as_ref())
        {
            let _ = fs::remove_file(fragments.path);
        }
    }
}

#[test]
fn a_new_draft_or_plan_is_saved_before_any_other_save_is_due() {
    use clap::{Args, FromArgMatches};
    let (folder, text) = (tempfile::tempdir().unwrap(), b"SYNTHETIC nodes=1000000001 seed=1 pace_us=1000");
    let words = ["solve", "--save-dir", folder.path().to_str().unwrap()];
    let flags =
        Saving::from_arg_matches(&Saving::augment_args(clap::Command::new("")).get_matches_from(words));
    let (flags, settings) = (Saving { no_save: false, ..flags.unwrap() }, JobSettings::default());
    let instance = peer::loader::Loaded::parse(text, settings.solver().unwrap()).unwrap().instance();
    let (mut saves, _) =
        Saves::open(&flags, Path::new("job"), blake3::hash(text), &settings, &instance, Instant::now())
            .unwrap();
    let options = local::Options { threads: 1, seed: 0, time_limit: None };
    let run = Run::new(instance, &options, None, None, None).unwrap();
    run.finish(Duration::ZERO, || run.progress().is_none()).unwrap();
    let never = Instant::now() + Duration::from_secs(3600);
    let mut is_saved = || {
        saves.pace = Pace { anyway: never, for_draft: Instant::now(), for_news: never };
        saves.save_if_due(&run);
        saves.pace.anyway != never && saves.own.as_ref().is_some_and(|own| own.folder.has_state())
    };
    assert_eq!([is_saved(), is_saved()], [true, false]);
}
