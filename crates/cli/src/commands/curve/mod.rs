mod solvers;

use crate::bill::show_bill;
use crate::exit::Exit;
use crate::formats;
use crate::input::{self, Input, Threads};
use crate::output::Destination;
use crate::plan_files::PlanFiles;
use crate::remote::{self, Remote};
use crate::seal::Kind;
use crate::solving::Verifying;
use crate::stop::Stop;
use crate::{output, show};
use anyhow::{Context, Result, bail, ensure};
use maps::Budget;
use maps::curve::{Curve, Outcome, Point, Target, USUAL_POINTS};
use maps::gis::write;
use peer::loader::{JobSettings, gap_ppm};
use rayon::prelude::*;
use solvers::{Round, with_losses};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

/// Of the time that is left, for a round that others may follow.
const ROUND_SHARE: f64 = 0.85;
const NO_ROOM: &str =
    "the memory ran out, so these are only the points so far, and any files are missing or old";

/// Show spend against premises served, and find the best plan for a coverage or a budget
///
/// Each point is the proved optimum with one price for every premise. They are solved side by side: here, or with --client
/// and --peer on a fleet. A plan for a target comes with a bound, and is called optimal only if it meets that.
#[derive(clap::Args)]
#[command(mut_arg("csv", |cables| cables.long("cables")))]
pub struct Args {
    /// An instance. If no site has a revenue, any may be left unserved but those that are `required`
    file: PathBuf,

    /// Find the cheapest plan that serves this share of the premises, such as 90%. With several, each plan's files get its number
    #[arg(long, value_name = "SHARE[,...]")]
    coverage: Vec<String>,

    /// Find the plan that serves most premises for this much
    #[arg(long, value_name = "AMOUNT[,...]", conflicts_with = "coverage")]
    budget: Vec<String>,

    /// About how many points to find. A small map gets every corner of its curve
    #[arg(long, value_name = "N", default_value_t = USUAL_POINTS)]
    points: usize,

    /// Write the table as CSV
    #[arg(long = "csv", value_name = "OUT", value_parser = formats::named(formats::SHEET, Kind::Curve))]
    table: Option<Destination>,

    /// Write the plot as SVG
    #[arg(long, visible_alias = "plot", value_name = "OUT", value_parser = formats::named(formats::PLOT, Kind::Curve))]
    svg: Option<Destination>,

    /// Print a line of JSON for each plan. Those for targets are the last
    #[arg(long)]
    json: bool,

    /// Stop the solves after this long in all
    #[arg(long, value_name = "SECONDS", env = "GRIDWISE_TIME_LIMIT", value_parser = input::seconds)]
    time_limit: Option<Duration>,

    /// Stop each solve unproved once its bounds are this close, such as 0.01 or 1%
    #[arg(long, env = "GRIDWISE_GAP", value_parser = input::share)]
    gap: Option<f64>,

    #[command(flatten)]
    threads: Threads,

    #[command(flatten)]
    verifying: Verifying,

    /// A credential, from `gridwise init` or `gridwise user add`
    #[arg(long, value_name = "FILE", env = "GRIDWISE_CLIENT")]
    client: Option<PathBuf>,

    /// Solve on the fleet that has peers at these --api addresses
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_PEER", value_delimiter = ',', value_parser = remote::address)]
    peer: Vec<String>,

    /// Give up once no peer has been available for this long [default: 10, or 600 during a wait within the time limit]
    #[arg(long, value_name = "SECONDS", env = "GRIDWISE_PATIENCE", value_parser = input::seconds)]
    patience: Option<Duration>,

    /// Solve on this machine, though the environment or a config file names a fleet
    #[arg(long)]
    local: bool,

    #[command(flatten)]
    plan_files: PlanFiles,
}

pub fn run(args: Args) -> Result<Exit> {
    let [coverages, budgets] =
        [&args.coverage, &args.budget].map(|all| (!all.is_empty()).then(|| all.join(", ")));
    let targets = Target::parse(coverages.as_deref(), budgets.as_deref())?;
    ensure!(
        !targets.is_empty() || !args.plan_files.are_wanted(),
        "a plan is written for a --coverage or a --budget"
    );
    let files = |target: &Target| args.plan_files.labelled((targets.len() > 1).then(|| target.label()));
    let files = targets.iter().map(files).collect::<Result<Vec<_>>>()?;
    if (args.json || targets.len() != 1) && args.plan_files.is_for_a_plan() {
        args.plan_files.warn_of_idle_detail();
    }
    output::ensure_usable(
        files.iter().flat_map(PlanFiles::paths).chain(&args.table).chain(&args.svg),
        &Vec::from_iter(args.client.iter().chain([&args.file])),
    )?;
    peer::Allocator::suit_maps();
    let stop = Stop::after(args.time_limit);
    let fleet = args.fleet(&stop)?;
    let Input { name, bytes, loaded, .. } = Input::read_map(&args.file)?;
    let Some(instance) = loaded.file() else { bail!("a synthetic tree has no premises") };
    instance.doubts().for_each(|doubt| eprintln!("warning: {doubt}"));
    let detail = args.plan_files.detail()?;
    detail.check(instance)?;
    let mut curve = Curve::new(&bytes, instance.clone(), &name, args.points, targets, &Budget::unlimited())?;
    curve.atlas().check(&detail)?;
    curve.outlook = detail.outlook.clone();
    files.iter().filter(|files| files.are_wanted()).try_for_each(|files| files.prepare(curve.atlas()))?;
    let why = with_losses("the memory ran out");
    let (is_whole, (points, outcomes, written)) = Exit::BadInput.unless_it_fits(Vec::new(), why, || {
        anyhow::Ok((
            args.trace(&mut curve, fleet, stop, bytes.len())?,
            args.conclude(&curve, &files, &detail)?,
        ))
    })?;
    Exit::refusing_what_does_not_fit(|| args.show(&points, &outcomes))?;
    output::sync_standard_output()?;
    let exit = if curve.has_failed() {
        Exit::CheckFailed
    } else if is_whole && curve.is_proved() {
        Exit::Done
    } else {
        Exit::Unproved
    };
    // The process ends here, and freeing millions of edges one by one would take a second.
    std::mem::forget((curve, outcomes));
    written.map(|()| exit)
}

impl Args {
    fn fleet(&self, stop: &Stop) -> Result<Option<Remote>> {
        if self.local || self.peer.is_empty() {
            return Ok(None);
        }
        let client =
            self.client.clone().context("--peer needs a --client. To solve on this machine, give --local")?;
        let due = self.time_limit.and_then(|limit| stop.started.checked_add(limit));
        Ok(Some(Remote::new(client, self.peer.clone(), self.patience, due)))
    }

    /// Returns whether it had the time for every round.
    fn trace(&self, curve: &mut Curve, fleet: Option<Remote>, stop: Stop, file_bytes: usize) -> Result<bool> {
        // A fleet's jobs go on if this command is stopped.
        let stop = if fleet.is_some() { stop } else { stop.or_at_a_signal()? };
        let settings = JobSettings {
            assurance: self.verifying.assurance(),
            round: Some("auto".into()),
            ..JobSettings::default()
        };
        for number in 1.. {
            let prices = curve.next_prices(&Budget::unlimited())?;
            if prices.is_empty() || (number > 1 && stop.is_due()) {
                return Ok(prices.is_empty());
            }
            eprintln!(
                "Round {number}, after {:.1} s. Solves: {}.",
                stop.started.elapsed().as_secs_f64(),
                prices.len()
            );
            let share = if curve.targets().is_empty() { 1.0 } else { ROUND_SHARE };
            let time_limit = stop.time_left().map(|left| left.mul_f64(share));
            let round = Round {
                curve,
                prices,
                settings: &settings,
                time_limit,
                gap: self.gap.filter(|&gap| gap_ppm(gap).is_some()),
            };
            let trials = match &fleet {
                Some(fleet) => round.on_fleet(fleet, file_bytes)?,
                None => round.here(self.threads.count(), file_bytes, &stop, |trials| {
                    self.keep(&curve.points_with(trials))
                })?,
            };
            // The curve would ask for it again, against the will of whoever ended it.
            let was_ended = trials.iter().any(|trial| trial.was_ended());
            let was_cut_short = trials.len() < round.prices.len() && stop.is_due();
            curve.add(trials);
            if was_ended || was_cut_short {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Draws the targets' plans, and writes all files. One that cannot be written does not cost the points.
    fn conclude(
        &self,
        curve: &Curve,
        files: &[PlanFiles],
        detail: &maps::plan::Detail,
    ) -> Result<(Vec<Point>, Vec<Outcome>, Result<()>)> {
        let outcome = |target| curve.outcome(target, detail.clone(), &Budget::unlimited());
        let outcomes = curve.targets().par_iter().map(outcome).collect::<Result<Vec<_>, _>>()?;
        let points =
            Vec::from_iter(curve.points().into_iter().chain(outcomes.iter().map(|own| own.point.clone())));
        let write = |(outcome, files): (&Outcome, &PlanFiles)| match &outcome.plan {
            Some(plan) => files.write(plan),
            // What the files held before must not pass for this run's.
            None if files.are_wanted() => files.write(&curve.empty_plan(outcome)),
            None => Ok(()),
        };
        let written =
            outcomes.par_iter().zip(files).map(write).reduce(|| Ok(()), Result::and).and(self.write(&points));
        Ok((points, outcomes, written))
    }

    fn write(&self, points: &[Point]) -> Result<()> {
        self.table.iter().try_for_each(|path| formats::write_sheet(path, &Point::table(points)))?;
        self.svg
            .iter()
            .try_for_each(|path| output::write(path, |out| out.write_all(Point::plot(points)?.as_bytes())))
    }

    /// They are printed if the memory runs out before the curve is shown.
    fn keep(&self, points: &[Point]) -> Result<()> {
        let mut text = Vec::new();
        if self.json {
            points.iter().try_for_each(|point| writeln!(text, "{}", serde_json::to_string(point)?))?;
        } else {
            write::csv(&Point::table(points), &mut text)?;
        }
        Exit::Unproved.unless_the_rest_fits(text, with_losses(NO_ROOM));
        Ok(())
    }

    fn show(&self, points: &[Point], outcomes: &[Outcome]) -> Result<()> {
        if self.json {
            return Ok(points.iter().try_for_each(show::json)?);
        }
        if let [Outcome { plan: Some(plan), .. }] = outcomes {
            show_bill(&plan.bill, self.plan_files.shows_case())?;
            show::line("")?;
        }
        show::columns(&Point::table(points), &Point::summary(points), 2)?;
        Ok(outcomes.iter().try_for_each(|outcome| show::line(&outcome.words))?)
    }
}
