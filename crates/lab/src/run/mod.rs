//! `gridwise lab run`: plays a scenario on a local fleet, and reports.

mod certificates;
mod faults;
mod reading;
mod record;
mod sampler;
mod session;

pub use record::Record;

use crate::evidence;
use crate::fleet::Fleet;
use crate::network;
use crate::process::Binary;
use crate::report::Report;
use anyhow::{Result, ensure};
use faults::Stage;
use scenario::{Action, Scenario, Step, Submission, Symptom};
use session::{Options, Play, Session};
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

/// Long enough for every peer to trace its counters once more.
const LAST_TRACE: Duration = Duration::from_secs(1);

/// Play a scenario on real peers behind shaped links, check the promises, and report
#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    options: Options,
    /// Leave the links unshaped, for a machine that allows no namespaces. The report says so
    #[arg(long)]
    unshaped: bool,
    /// Print the report as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    binary: Binary,
}

impl Run {
    /// Returns whether the scenario was played in full and every promise held.
    pub fn run(self) -> Result<bool> {
        let (scenario, submissions) = reading::read(&self.options.scenario, self.options.seed)?;
        if self.unshaped {
            let cuts = scenario.steps().any(|step| matches!(step, Step::Cut(_)));
            ensure!(!cuts, "this scenario cuts links, and an unshaped network has none");
        } else {
            network::gain_rights()?;
        }
        let mut session =
            Session::open(&self.options, &scenario, &submissions, &scenario.fleet.site_names())?;
        let fleet = self.boot(&scenario, &mut session)?;
        let recorder = session.recorder.clone();
        let (samples, crashes) = thread::scope(|scope| {
            let (sampling, stop) = mpsc::channel();
            let sampler = scope.spawn(|| sampler::watch(&fleet, &recorder, stop));
            thread::sleep(scenario.settle.0);
            let play = session.start_clients(&scenario, &fleet.client_file())?;
            session.manifest.failures = perform(&scenario, &submissions, &fleet, &session, &play);
            session.close(play)?;
            session.manifest.failures.extend(certificates::check_all(
                &submissions,
                &fleet,
                &self.binary,
                &session.dir,
            ));
            thread::sleep(LAST_TRACE);
            drop(sampling);
            anyhow::Ok(sampler.join().expect("the sampler panicked"))
        })?;
        drop(fleet);
        session.manifest.failures.extend(crashes);
        session.manifest.samples = samples;
        session.manifest.write(&session.dir)?;
        let passed = Report { dir: session.dir.clone(), json: self.json }.run()?;
        if passed {
            fs::remove_dir_all(session.dir.join("data"))?;
        }
        Ok(passed)
    }

    fn boot(&self, scenario: &Scenario, session: &mut Session) -> Result<Fleet> {
        let shape = (!self.unshaped).then_some(scenario.links);
        let mut fleet = Fleet::new(scenario.fleet, shape, &self.binary, &session.dir)?;
        fleet.memory.clone_from(&scenario.memory);
        let hurts_disks = |step: &Step| {
            matches!(step, Step::Act(Action::Sicken(Some(Symptom::HungDisk | Symptom::SlowDisk))))
        };
        if scenario.steps().any(hurts_disks) {
            fleet.network.sites.iter().try_for_each(|site| fleet.disks.watch(site))?;
        }
        fleet.traces = Some(session.dir.join(evidence::TRACES));
        session.manifest.links = crate::network::measure(&fleet.network)?;
        (0..fleet.layout.peers()).for_each(|peer| session.recorder.record(faults::started(&fleet, peer)));
        let booting = session.recorder.now();
        fleet.boot()?;
        eprintln!("{} peers are ready after {:.1} s", fleet.layout.peers(), session.recorder.now() - booting);
        Ok(fleet)
    }
}

/// Plays the jobs and the faults side by side, and returns why scripts failed.
fn perform(
    scenario: &Scenario,
    submissions: &[Submission],
    fleet: &Fleet,
    session: &Session,
    play: &Play,
) -> Vec<String> {
    let first_job = submissions.first().map_or("", |submission| &submission.name);
    let stage = Stage {
        fleet,
        recorder: &session.recorder,
        play,
        first_job,
        jobs_ended: false.into(),
        turn: ().into(),
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            play.jobs(submissions, &session.recorder);
            stage.jobs_ended.store(true, Ordering::Relaxed);
        });
        let work = Duration::try_from_secs_f64(session.manifest.one_core_seconds.values().sum());
        stage.play_all(scenario.plays(work.unwrap_or_default(), session.manifest.seed))
    })
}
