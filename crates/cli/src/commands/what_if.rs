use super::{compare, solve};
use crate::exit::Exit;
use crate::input::{self, Input};
use crate::layers::{self, Opened};
use crate::{logging, output, show};
use anyhow::{Context, Result, bail, ensure};
use api::{Answer, Edge, Status};
use maps::plan::{Comparison, Drawing};
use maps::variant::{Change, Variant};
use maps::{Atlas, Budget};
use peer::loader::Loaded;
use std::path::{Path, PathBuf};

/// Write an instance with one thing changed, and find what that costs
///
/// It needs none of the files that the instance was imported from. With --start, the variant starts from the old plan
/// wherever it is solved. With --solve it is solved here, and the flags of `solve` apply to it.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The variant's file
    #[arg(short, long, value_name = "OUT")]
    output: PathBuf,

    /// Solve it too, and show the difference. Without --start, the original is solved first
    #[arg(long)]
    solve: bool,

    /// Solve it, and write both plans on one map, as .geojson or .gpkg
    #[arg(long, value_name = "OUT")]
    changes: Option<PathBuf>,

    #[command(flatten)]
    original: solve::Args,

    #[command(flatten)]
    change: ChangeFlags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The change")]
struct ChangeFlags {
    /// Lay this route, and pay for it. A and B are ids or vertex numbers. A place names the nearest route, and along
    /// roads all of it from junction to junction
    #[arg(long, value_name = "A:B|LAT,LON", allow_hyphen_values = true)]
    force: Vec<String>,

    /// Keep off this route. Along roads, no cable passes the place
    #[arg(long, value_name = "A:B|LAT,LON", allow_hyphen_values = true)]
    ban: Vec<String>,

    /// A metre's price, such as track=40, drop=25, bridge:yes=300 or path=never. Between towns, A:B=COST
    #[arg(long, value_name = "CLASS=PRICE")]
    tariff: Vec<String>,

    /// With 0, sites get drops
    #[arg(long, value_name = "METRES")]
    reach: Option<f64>,

    /// ID=serve, ID=skip, ID=source or ID=REVENUE. Along roads, ID@LAT,LON adds a site or moves one
    #[arg(long, value_name = "ID=TERMS")]
    site: Vec<String>,

    /// Multiply every revenue
    #[arg(long, value_name = "FACTOR")]
    revenue_factor: Option<f64>,
}

/// With its answer's edges, if those are the original's.
struct OldPlan(Drawing, Option<Vec<Edge>>);

pub fn run(args: Args) -> Result<Exit> {
    let Args { output, changes, original, .. } = &args;
    let (file, start) = (&original.file, original.solving.start.as_ref());
    let outputs = || original.outputs().chain(changes);
    output::ensure_usable(outputs().chain([output]), &Vec::from_iter([file].into_iter().chain(start)))?;
    let solves = args.solve || outputs().next().is_some() || original.plan_files.are_wanted();
    let input = Input::read(file, input::any_rounding())?;
    let mut variant = args.change.apply(&input, output)?;
    let (imported, words) = (&variant.imported, variant.words.replace(char::is_control, " "));
    eprintln!("{}: {}, {words}.", output.display(), variant.origin);
    imported.remarks.iter().for_each(|remark| eprintln!("{remark}"));
    imported.warnings.iter().chain(&imported.obstacle).for_each(|warning| eprintln!("warning: {warning}"));

    logging::show_remarks();
    let mut old = start.map(|path| read_plan(path, &input)).transpose()?;
    if solves && old.is_none() {
        solve::prove(original, file, None, |_, answer, input| {
            eprintln!("{}: {}", answer.name, show::summary(answer));
            ensure!(answer.status != Status::Cancelled, "stopped before the variant was written");
            old = Some(OldPlan(draw(input, answer)?.1, answer.edges.clone()));
            Ok(())
        })?;
        ensure!(old.is_some(), "stopped before the variant was written");
    }
    if let Some(OldPlan(plan, edges)) = old.as_ref().filter(|_| variant.imported.obstacle.is_none()) {
        variant.start_from(plan, edges.as_deref())?;
    }
    output::write(output, |out| out.write_all(variant.imported.file.as_bytes()))?;
    let Some(OldPlan(old, _)) = old.filter(|_| solves) else {
        if original.json {
            let Variant { imported, words, .. } = variant;
            show::json(
                &serde_json::json!({"change": words, "warnings": imported.warnings, "obstacle": imported.obstacle}),
            )?;
        }
        return Ok(Exit::Done);
    };
    drop((input, variant));
    let exit = solve::prove(original, output, None, |atlas, answer, input| {
        let delivered = original.plan_files.deliver(atlas, answer, original.json);
        show_difference(&old, input, answer, changes.as_deref(), original.json).and(delivered)
    })?;
    Ok(if old.figures().status.starts_with("optimal") { exit } else { exit.worst(Exit::Unproved) })
}

impl ChangeFlags {
    fn apply(&self, input: &Input, output: &Path) -> Result<Variant> {
        let Loaded::Steiner(instance) = &input.loaded else { bail!("a synthetic tree has no routes") };
        let [force, ban, tariff, site] = [&self.force, &self.ban, &self.tariff, &self.site].map(Vec::clone);
        let change =
            Change { force, ban, tariff, site, reach: self.reach, revenue_factor: self.revenue_factor };
        let name = output.file_stem().unwrap_or_default().to_string_lossy();
        Ok(change.apply(&input.bytes, instance, [&input.name, &name], &Budget::unlimited())?)
    }
}

fn draw(input: &Input, answer: &Answer) -> Result<(Atlas, Drawing)> {
    let atlas = input.loaded.atlas(&input.bytes)?;
    let drawing = atlas.plan(answer).into_drawing();
    Ok((atlas, drawing))
}

fn read_plan(path: &Path, input: &Input) -> Result<OldPlan> {
    if let Some(answer) = layers::answers(path).into_iter().find(|answer| layers::fits(answer, input)) {
        return Ok(OldPlan(draw(input, &answer)?.1, answer.edges));
    }
    let plan =
        Opened::plan(path)?.with_context(|| format!("{} is no answer for {}", path.display(), input.name))?;
    Ok(OldPlan(plan.drawing()?, None))
}

/// As JSON, the comparison is a second line after the answer.
fn show_difference(
    old: &Drawing,
    input: &Input,
    answer: &Answer,
    map: Option<&Path>,
    as_json: bool,
) -> Result<()> {
    let (atlas, new) = draw(input, answer)?;
    let comparison = Comparison::new(old, &new, &Budget::unlimited())?;
    if let Some(path) = map {
        ensure!(atlas.is_geographic(), "--changes needs an instance that was imported, with its places");
        output::write(path, |out| match path.extension().is_some_and(|extension| extension == "gpkg") {
            true => comparison.write_geopackage(out),
            false => comparison.write_geojson(out),
        })?;
    }
    match answer.edges.is_some() && atlas.is_geographic() {
        true => compare::show_changes(&comparison, as_json),
        false if as_json => Ok(show::json(&serde_json::json!({"difference": comparison.difference}))?),
        false => Ok(show::line(&comparison.difference.words)?),
    }
}
