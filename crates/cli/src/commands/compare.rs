use crate::exit::Exit;
use crate::formats;
use crate::layers::Opened;
use crate::output::Destination;
use crate::seal::Kind;
use crate::{input, output, show};
use anyhow::{Context, Result, ensure};
use api::Edge;
use maps::Budget;
use maps::plan::{Comparison, Difference, Figures};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::path::PathBuf;
use steiner::format::Amount;

/// So many ids are listed in words. The JSON and the layers have them all.
const MOST_IDS: usize = 10;

/// Show what plan B adds to plan A, what it drops, and what each costs; or a table of many plans
///
/// A plan is what --gpkg or --geojson wrote, or an answer with its instance beside it. Cables are matched by place, so the
/// roads may have changed between the two.
#[derive(clap::Args)]
pub struct Args {
    /// A and B. One file of several answers, or more than two plans, make a table
    #[arg(value_name = "PLAN", required = true)]
    plans: Vec<PathBuf>,

    /// Write the table of plans as CSV
    #[arg(long, value_name = "OUT", conflicts_with_all = ["geojson", "gpkg"], value_parser = formats::named(formats::SHEET, Kind::Comparison))]
    csv: Option<Destination>,

    /// Plot their spend against the sites that they serve, as SVG
    #[arg(long, value_name = "OUT", conflicts_with_all = ["geojson", "gpkg"], value_parser = formats::named(formats::PLOT, Kind::Comparison))]
    plot: Option<Destination>,

    /// Write a map whose features each have a `change`: added, dropped or kept
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::GEOJSON, Kind::Comparison))]
    geojson: Option<Destination>,

    /// The same as a GeoPackage, with the table
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::GEOPACKAGE, Kind::Comparison))]
    gpkg: Option<Destination>,

    /// Print the table as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    peer::Allocator::suit_maps();
    let files = Vec::from_par_iter(args.plans.par_iter().map(|path| Opened::new(path)));
    let files = files.into_iter().collect::<Result<Vec<_>>>()?;
    for (file, doubt) in
        files.iter().filter_map(|own| Some((own, steiner::format::doubt_within(own.bytes())?)))
    {
        eprintln!("warning: {}: {doubt}", file.path.display());
    }
    let outputs = [&args.geojson, &args.gpkg, &args.csv, &args.plot].into_iter().flatten();
    output::ensure_usable(outputs, &Vec::from_iter(files.iter().map(|file| &file.path)))?;
    let wants_map = args.geojson.is_some() || args.gpkg.is_some();
    let ([a, b], None, None) = (&files[..], &args.csv, &args.plot) else {
        ensure!(!wants_map, "a map is of two plans");
        return tabulate(&files, &args).map(|()| Exit::Done);
    };
    if let Some(plans) = (!wants_map).then(|| Some([a.country()?, b.country()?])).flatten() {
        show_changes(&Comparison::of_countries(plans.each_ref())?, args.json)?;
        maps::drop_aside(plans);
        return Ok(Exit::Done);
    }
    let plans = rayon::join(|| a.plan(), || b.plan());
    let Some((a, b)) = plans.0?.zip(plans.1?) else {
        ensure!(!wants_map, "an answer without its tree or its instance cannot be drawn");
        return by_numbers([a, b], args.json).map(|()| Exit::Done);
    };
    let comparison = Comparison::new(&a, &b, &Budget::unlimited())?;
    args.geojson.iter().try_for_each(|path| output::write(path, |out| comparison.write_geojson(out)))?;
    args.gpkg
        .iter()
        .try_for_each(|path| output::write_seeking(path, |out| comparison.write_geopackage(out)))?;
    show_changes(&comparison, args.json)?;
    maps::drop_aside((a, b, comparison));
    Ok(Exit::Done)
}

fn tabulate(files: &[Opened], args: &Args) -> Result<()> {
    let plans = files.iter().map(Opened::figures).collect::<Result<Vec<_>>>()?.concat();
    for plan in plans.iter().filter(|plan| plan.lacks_its_instance()) {
        let name = plan.name.replace(char::is_control, " ");
        eprintln!(
            "warning: no {name}.stp that fits its answer is beside that or here, so its sites and its spend are blank"
        );
    }
    let mut table = Figures::table(&plans);
    args.csv.iter().try_for_each(|path| formats::write_sheet(path, &table))?;
    args.plot
        .iter()
        .try_for_each(|path| output::write(path, |out| out.write_all(Figures::plot(&plans)?.as_bytes())))?;
    match args.json {
        true => Ok(table.rows.iter().try_for_each(|row| show::json(&row.fields))?),
        false if table.rows.iter().all(|row| row.fields.text(&["margin_change"]).is_none()) => {
            Ok(show::layer::<11>(&table, 2)?)
        }
        false => {
            // It would read as a saving.
            let others = table.rows.iter_mut().filter(|row| row.fields.flag("same_revenues") == Some(false));
            others.for_each(|row| row.fields.remove("cost_change"));
            Ok(show::layer::<13>(&table, 2)?)
        }
    }
}

pub fn show_changes(comparison: &Comparison, as_json: bool) -> Result<()> {
    if as_json {
        return Ok(show::json(&comparison.summary())?);
    }
    show::layer::<10>(&comparison.table, 1)?;
    match (comparison.has_sites, comparison.has_cables) {
        (true, true) => {}
        (false, true) => show::line("A file has no sites, so only cables are compared.")?,
        (true, false) => show::line("A file has no cables, so only sites are compared.")?,
        (false, false) => {
            show::line("One file has no sites and the other no cables, so neither are compared.")?
        }
    }
    for change in ["added", "dropped"].into_iter().filter(|_| comparison.has_sites) {
        let ids = comparison.sites_that_are(change);
        let (some, more) =
            (ids[..ids.len().min(MOST_IDS)].join(", "), if ids.len() > MOST_IDS { ", …" } else { "" });
        let some =
            if ids.is_empty() { some } else { format!(" ({}{more})", some.replace(char::is_control, " ")) };
        show::line(format!("Sites {change}: {}{some}", ids.len()))?;
    }
    Ok(show::line(&comparison.difference.words)?)
}

/// For answers that have no places.
fn by_numbers(files: [&Opened; 2], as_json: bool) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Tree {
        name: Option<String>,
        edges: Option<Vec<Edge>>,
    }
    let read = |file @ Opened { path, .. }: &Opened| {
        let edges = input::read_answer(file.bytes(), "", |tree: &Tree| &tree.name)
            .and_then(|tree| tree.edges.context("it has no edges"));
        let edges =
            edges.with_context(|| format!("{}: expected two plans, or two answers", path.display()))?;
        let edge = |(from, to, cost): Edge| {
            let amount = Amount::parse(cost.as_str());
            Ok((
                from.min(to),
                from.max(to),
                amount.with_context(|| format!("{}: {cost} is no cost", path.display()))?,
            ))
        };
        edges.into_iter().map(edge).collect::<Result<BTreeSet<_>>>()
    };
    for file in files {
        file.answers().iter().try_for_each(|answer| file.ensure_unrefuted(answer))?;
    }
    let figures = files.map(|file| file.figures().unwrap_or_default());
    let difference: Option<Difference> = match figures.each_ref().map(Vec::as_slice) {
        [[a], [b]] => Some(b.difference_from(a)),
        _ => None,
    };
    let (entry, words) = (
        format!(r#""difference":{}"#, serde_json::to_string(&difference)?),
        difference.map(|found| found.words),
    );
    if let Some(words) =
        words.as_ref().filter(|_| figures.iter().flatten().any(|plan| plan.status == "infeasible"))
    {
        return Ok(show::line(if as_json { format!("{{{entry}}}") } else { words.clone() })?);
    }
    let (a, b) = (read(files[0])?, read(files[1])?);
    eprintln!(
        "No instance with places is beside these answers, so edges are matched by their vertex numbers."
    );
    let rows = [("a", &a), ("b", &b), ("added", &(&b - &a)), ("dropped", &(&a - &b))];
    let rows =
        rows.map(|(name, edges)| (name, edges.len(), edges.iter().map(|edge| &edge.2).sum::<Amount>()));
    if as_json {
        let entries =
            rows.map(|(name, edges, cost)| format!(r#""{name}":{{"edges":{edges},"cost":{cost}}}"#));
        return Ok(show::line(format!("{{{},{entry}}}", entries.join(",")))?);
    }
    let rows = rows.into_iter().map(|(name, edges, cost)| [name.into(), edges.to_string(), cost.to_string()]);
    show::table(["", "edges", "cost"], 1..3, rows)?;
    Ok(words.iter().try_for_each(show::line)?)
}
