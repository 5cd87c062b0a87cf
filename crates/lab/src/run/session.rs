//! What `lab run` and `lab record` share: a folder for the record, and clients that play a scenario's jobs.

use crate::evidence::{self, Manifest};
use anyhow::{Context, Result, ensure};
use history::{Clients, Moment, Recorder, Workload};
use scenario::{Scenario, Submission};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

/// What the clients get for their last reads, even if the scenario's time is up.
const LAST_READS: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Options {
    pub scenario: PathBuf,
    /// An empty folder for the history, traces, logs, report and plots [default: a new one in the temporary folder]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// For the synthetic trees, the clients, and the faults' times and victims [default: a fresh one]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// The folder of a run of the same jobs with no faults, whose pace is the standard if the first crash comes at once
    #[arg(long, value_name = "DIR")]
    control: Option<PathBuf>,
}

pub struct Session {
    pub dir: PathBuf,
    pub recorder: Recorder,
    pub manifest: Manifest,
}

impl Session {
    pub fn open(
        options: &Options,
        scenario: &Scenario,
        submissions: &[Submission],
        sites: &[String],
    ) -> Result<Self> {
        let name = options.scenario.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let dir = match &options.out {
            Some(dir) => dir.clone(),
            None => tempfile::Builder::new().prefix(&format!("gridwise-{name}-")).tempdir()?.keep(),
        };
        fs::create_dir_all(&dir).with_context(|| format!("creating {}", dir.display()))?;
        ensure!(fs::read_dir(&dir)?.next().is_none(), "{} is not empty", dir.display());
        eprintln!("{name}: seed {}, recording in {}", options.seed, dir.display());
        let recorder = Recorder::create(&dir.join(evidence::HISTORY), sites)?;
        let manifest = Manifest {
            scenario: name,
            seed: options.seed,
            control: options
                .control
                .as_ref()
                .map(fs::canonicalize)
                .transpose()
                .context("finding the control")?,
            epoch: SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - recorder.now(),
            one_core_seconds: submissions
                .iter()
                .filter_map(|one| Some((one.name.clone(), one.one_core_seconds()?)))
                .collect(),
            at_most: scenario.at_most.clone(),
            at_least: scenario.at_least.clone(),
            expected_failure: scenario.expected_failure.clone(),
            ..Manifest::default()
        };
        Ok(Self { dir, recorder, manifest })
    }

    /// Starts the scenario's clock.
    pub fn start_clients(&mut self, scenario: &Scenario, client_file: &Path) -> Result<Play> {
        let workload = Workload {
            clients: scenario.clients.count,
            load_jobs_per_second: scenario.clients.load_jobs_per_second,
            rounded_share: scenario.clients.rounded_share,
            resumes: scenario.clients.resumes,
            seed: self.manifest.seed,
            load_suffix: self.manifest.suffix.clone(),
            ..Workload::default()
        };
        let clients = Clients::start(&self.recorder, client_file, workload)?;
        self.manifest.began = self.recorder.now();
        let began = Instant::now();
        Ok(Play { clients, began, held: began + scenario.hold.0, deadline: began + scenario.timeout.0 })
    }

    /// Has the clients read every job at every live peer, and closes the record.
    pub fn close(&mut self, play: Play) -> Result<()> {
        self.manifest.ended = self.recorder.now();
        play.clients.finish(time_until(play.deadline).max(LAST_READS));
        self.manifest.write(&self.dir)
    }
}

pub struct Play {
    pub clients: Clients,
    pub began: Instant,
    held: Instant,
    pub deadline: Instant,
}

impl Play {
    /// Submits each job at its time, and returns once all have ended or the time is up.
    pub fn jobs(&self, submissions: &[Submission], recorder: &Recorder) {
        for submission in submissions {
            thread::sleep(time_until(self.began + submission.at));
            self.clients.submit(super::reading::job(submission), Some(submission.via));
        }
        for job in submissions {
            if recorder.wait_for(&job.name, Moment::Ended, time_until(self.deadline)).is_none() {
                eprintln!("time is up, and {} has not ended", job.name);
            }
        }
        thread::sleep(time_until(self.held));
    }
}

pub fn time_until(moment: Instant) -> Duration {
    moment.saturating_duration_since(Instant::now())
}
