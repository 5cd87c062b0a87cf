use super::{compare, solve};
use crate::exit::Exit;
use crate::formats;
use crate::input::{self, Input};
use crate::layers::Opened;
use crate::output::Destination;
use crate::saves::Spent;
use crate::seal::Kind;
use crate::solving::read_with_start;
use crate::{logging, output, show};
use anyhow::{Context, Result, bail, ensure};
use api::{Answer, Status};
use maps::Budget;
use maps::plan::{Comparison, Country, Drawing, Passed};
use maps::variant::{Change, Variant};
use std::path::Path;

/// Write an instance with one thing changed, and find what that costs
///
/// It needs none of the files that the instance was imported from. With --start, the variant starts from the old plan
/// wherever it is solved. With --solve it is solved here, and the flags of `solve` apply to it.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The variant's file
    #[arg(short, long, value_name = "OUT", value_parser = formats::named(formats::INSTANCE, Kind::Instance))]
    output: Destination,

    /// Solve it too, and show the difference. The original is solved first, unless --start is its own answer or plan
    #[arg(long)]
    solve: bool,

    /// Solve it, and write both plans on one map, as .geojson or .gpkg
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::MAP, Kind::Comparison))]
    changes: Option<Destination>,

    #[command(flatten)]
    original: solve::Args,

    #[command(flatten)]
    change: ChangeFlags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The change")]
struct ChangeFlags {
    /// Lay this route, and pay for it. A and B are ids or vertex numbers. A place names the nearest route, and along
    /// roads all of it from junction to junction. A:B@LAT,LON is the route from A to B that passes a place
    #[arg(long, value_name = "A:B|LAT,LON", allow_hyphen_values = true)]
    force: Vec<String>,

    /// Keep off this route. Along roads, no cable passes the place, or runs along the line 'LAT,LON;LAT,LON;...'.
    /// With ID@ before either, it is only that site's drop
    #[arg(long, value_name = "A:B|LAT,LON", allow_hyphen_values = true)]
    ban: Vec<String>,

    /// A metre's price, such as track=40, drop=25, bridge:yes=300 or path=never. Between towns, A:B=COST
    #[arg(long, value_name = "CLASS=PRICE")]
    tariff: Vec<String>,

    /// With 0, sites get drops
    #[arg(long, value_name = "METRES")]
    reach: Option<f64>,

    /// ID=serve, ID=skip, ID=source or ID=REVENUE. Along roads, ID@LAT,LON adds a site, or moves one
    /// on the terms that it has
    #[arg(long, value_name = "ID=TERMS")]
    site: Vec<String>,

    /// Multiply every revenue
    #[arg(long, value_name = "FACTOR")]
    revenue_factor: Option<f64>,

    /// The most cable between any site and its exchange. With 0, there is no limit
    #[arg(long, value_name = "METRES")]
    max_route: Option<f64>,

    /// As for `import`
    #[arg(long, value_name = "serve|leave")]
    too_far: Option<maps::TooFar>,

    /// Serve whatever pays if every premise is worth this much, as for a point of `curve`. Or `all`
    #[arg(long, value_name = "AMOUNT")]
    per_premise: Option<String>,
}

pub fn run(args: Args) -> Result<Exit> {
    peer::Allocator::suit_maps();
    let Args { output, changes, original, .. } = &args;
    let (file, start) = (&original.file, original.solving.open_start()?);
    let outputs = || original.outputs().chain(changes);
    let inputs = Vec::from_iter(start.iter().map(|start| &start.path).chain([file]));
    output::ensure_usable(outputs().chain([output]), &inputs)?;
    let solves = args.solve || outputs().next().is_some() || original.plan_files.are_wanted();
    if !solves {
        original.plan_files.warn_of_idle_detail();
    }
    let text = Input::text(file)?;
    if let Some((front, variant)) = (!solves).then(|| args.repriced(&text, start.as_ref())).flatten() {
        announce(&variant, output);
        write(output, &front, &variant)?;
        return finish(variant, original.json);
    }
    let input = Input::parse_map(file, text)?;
    // One that is wrong is only a start.
    let own = || start.as_ref()?.own_answer(&input).ok()?;
    let (variant, own) = rayon::join(|| args.change.apply(&input, output, Vec::new()), own);
    let mut variant = variant?;
    announce(&variant, output);

    logging::show_remarks();
    if variant.rests_on_the_plan && own.is_none() && !solves {
        eprintln!(
            "Several cables lie where one is forced, so {} is solved to see which it uses. Its plan as --start spares that.",
            input.name
        );
    }
    let needs_plan = solves || variant.rests_on_the_plan;
    let (old, old_saves) =
        own.map_or_else(|| old_answer(original, &input, start, needs_plan), |own| Ok((own, None)))?;
    variant.require_plan(&old)?;
    let atlas = (solves || old.edges.is_some()).then(|| input.loaded.atlas(&input.bytes)).transpose()?;
    if let Some(atlas) = atlas.as_ref().filter(|_| variant.rests_on_the_plan) {
        drop(variant);
        variant = args.change.apply(&input, output, atlas.laid_edges(&old))?;
    }
    let (front, plan) = rayon::join(
        || atlas.as_ref().map(|atlas| variant.start(atlas, &old)).transpose(),
        || atlas.as_ref().filter(|_| solves).map(|atlas| atlas.plan(&old).into_drawing()),
    );
    let (status, front) = (old.status, front?.unwrap_or_default());
    maps::drop_aside(atlas);
    write(output, &front, &variant)?;
    drop(front);
    let Some(plan) = plan else {
        maps::drop_aside((input, old));
        old_saves.into_iter().for_each(Spent::discard);
        return finish(variant, original.json);
    };
    drop((input, variant, old));
    let (exit, saves) = solve::prove(
        original,
        output,
        None,
        None,
        original.certificate.as_ref(),
        true,
        |atlas, answer, input| {
            let delivered = original.plan_files.deliver(atlas, answer, original.json);
            show_difference(&plan, input, answer, changes.as_ref(), original.json).and(delivered)
        },
    )?;
    // The original's answer is in no file, so `--resume` needs its saves for as long as the variant's.
    if let Some(saves) = saves {
        old_saves.into_iter().chain([saves]).for_each(Spent::discard);
    }
    Ok(if status.is_proved() { exit } else { exit.worst(Exit::Unproved) })
}

impl Args {
    /// If only prices change, a file in pieces need not be read whole, nor its old plan drawn. It comes with any start.
    fn repriced(&self, text: &[u8], start: Option<&Opened>) -> Option<(Vec<u8>, Variant<Vec<u8>>)> {
        let hash = Country::hash_of(text).filter(|_| start.is_none_or(Opened::is_answer))?;
        let (change, name) =
            (self.change.change(Vec::new()), self.output.file_stem().unwrap_or_default().to_string_lossy());
        let own_start = |given: &Opened| {
            let answer = given.answers().into_iter().rfind(|own| own.instance.as_ref() == Some(&hash))?;
            Passed::owning(text, answer).ok().filter(|own| own.edges.is_some()).map(Some)
        };
        let (answer, variant) = rayon::join(
            || start.map_or(Some(None), own_start),
            || change.reprice(text, [&Input::name_of(&self.original.file), &name]),
        );
        let (answer, variant) = answer.zip(variant)?;
        Some((answer.map(|own| variant.start_of_repricing(text, &own)).unwrap_or_default(), variant))
    }
}

fn announce(Variant { imported, origin, words, .. }: &Variant<Vec<u8>>, output: &Path) {
    eprintln!("{}: {origin}, {}.", output.display(), words.replace(char::is_control, " "));
    imported.remarks.iter().for_each(|remark| eprintln!("{remark}"));
    imported.warnings.iter().chain(&imported.obstacle).for_each(|warning| eprintln!("warning: {warning}"));
}

fn write(path: &Destination, front: &[u8], variant: &Variant<Vec<u8>>) -> Result<()> {
    output::write(path, |out| [front, &variant.imported.file].iter().try_for_each(|own| out.write_all(own)))
}

/// Of one that is not solved here.
fn finish(Variant { imported, words, .. }: Variant<Vec<u8>>, as_json: bool) -> Result<Exit> {
    if as_json {
        show::json(
            &serde_json::json!({"change": words, "warnings": imported.warnings, "obstacle": imported.obstacle}),
        )?;
    }
    Ok(Exit::Done)
}

/// The original's, if `start` is not that. One that is about another version of the file proves nothing of this one, and is only a start.
fn old_answer(
    original: &solve::Args,
    input: &Input,
    mut start: Option<Opened>,
    solves: bool,
) -> Result<(Passed<'static>, Option<Spent>)> {
    let file = &original.file;
    if let Some(given) = &start {
        let path = given.path.display();
        eprintln!("{path} does not name this version of {}, so it is only a start.", input.name);
        start.take_if(|given| matches!(&given.answers()[..], [Answer { edges: None, .. }]));
    }
    // A pipe can be read only once.
    let text = (!file.is_file()).then(|| [&input.start[..], &input.bytes].concat());
    if !solves {
        let mend = |start| read_with_start(file, text, input::any_rounding(), Some(start));
        let started = start.as_ref().map(mend).transpose()?.map(|input| input.loaded);
        let tree = started.and_then(|own| own.edges_of_start().zip(own.start().map(|start| start.cost)));
        let (edges, cost) = tree.unzip();
        return Ok((Passed::owning(&input.bytes, Answer { edges, cost, ..Answer::default() })?, None));
    }
    let mut solved = None;
    let (_, saves) = solve::prove(original, file, text, start, None, true, |_, answer, _| {
        eprintln!("{}: {}", answer.name, show::summary(answer));
        ensure!(answer.status != Status::Cancelled, "stopped before the variant was written");
        ensure!(answer.instance == input.loaded.hash(), "{} has changed meanwhile", file.display());
        solved = Some(Passed::owning(&input.bytes, answer.clone())?);
        Ok(())
    })?;
    Ok((solved.context("stopped before the variant was written")?, saves))
}

impl ChangeFlags {
    fn change(&self, laid: Vec<usize>) -> Change {
        let [force, ban, tariff, site] = [&self.force, &self.ban, &self.tariff, &self.site].map(Vec::clone);
        Change {
            force,
            ban,
            tariff,
            site,
            reach: self.reach,
            revenue_factor: self.revenue_factor,
            max_route: self.max_route,
            too_far: self.too_far,
            per_premise: self.per_premise.clone(),
            laid,
        }
    }

    fn apply(&self, input: &Input, output: &Path, laid: Vec<usize>) -> Result<Variant<Vec<u8>>> {
        let Some(instance) = input.loaded.file() else { bail!("a synthetic tree has no routes") };
        let name = output.file_stem().unwrap_or_default().to_string_lossy();
        Ok(self.change(laid).apply_in_its_form(
            &input.bytes,
            instance,
            [&input.name, &name],
            &Budget::unlimited(),
        )?)
    }
}

/// As JSON, the comparison is a second line after the answer.
fn show_difference(
    old: &Drawing,
    input: &Input,
    answer: &Answer,
    map: Option<&Destination>,
    as_json: bool,
) -> Result<()> {
    let atlas = input.loaded.atlas(&input.bytes)?;
    let new = atlas.plan(&Passed::new(&input.bytes, answer)?).into_drawing();
    let comparison = Comparison::new(old, &new, &Budget::unlimited())?;
    if let Some(path) = map {
        ensure!(atlas.is_geographic(), "--changes needs an instance that was imported, with its places");
        match formats::is_geopackage(path) {
            true => output::write_seeking(path, |out| comparison.write_geopackage(out))?,
            false => output::write(path, |out| comparison.write_geojson(out))?,
        }
    }
    match answer.edges.is_some() && atlas.is_geographic() {
        true => compare::show_changes(&comparison, as_json),
        false if as_json => Ok(show::json(&serde_json::json!({"difference": comparison.difference}))?),
        false => Ok(show::line(&comparison.difference.words)?),
    }
}
