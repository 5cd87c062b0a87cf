use crate::exit::Exit;
use crate::layers::{self, Opened};
use crate::{input, output, show};
use anyhow::{Context, Result, ensure};
use api::Edge;
use maps::Budget;
use maps::plan::Comparison;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use steiner::format::Amount;

/// So many ids are listed in words. The JSON and the layers have them all.
const MOST_IDS: usize = 10;

/// Show what plan B adds to plan A, what it drops, and what each costs
///
/// A plan is what --gpkg or --geojson wrote, or an answer with its instance beside it. Cables are matched by place, so the
/// roads may have changed between the two.
#[derive(clap::Args)]
pub struct Args {
    a: PathBuf,
    b: PathBuf,

    /// Write a map whose features each have a `change`: added, dropped or kept
    #[arg(long, value_name = "OUT")]
    geojson: Option<PathBuf>,

    /// The same as a GeoPackage, with the table
    #[arg(long, value_name = "OUT")]
    gpkg: Option<PathBuf>,

    /// Print the table as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let inputs = [&args.a, &args.b].map(|path| layers::split(path).0);
    output::ensure_usable(args.geojson.iter().chain(&args.gpkg), &inputs.each_ref())?;
    let Some((a, b)) = Opened::plan(&args.a)?.zip(Opened::plan(&args.b)?) else {
        ensure!(
            args.geojson.is_none() && args.gpkg.is_none(),
            "an answer without its instance cannot be drawn"
        );
        return by_numbers(&args).map(|()| Exit::Done);
    };
    let comparison = Comparison::new(&a.drawing()?, &b.drawing()?, &Budget::unlimited())?;
    args.geojson.iter().try_for_each(|path| output::write(path, |out| comparison.write_geojson(out)))?;
    args.gpkg.iter().try_for_each(|path| output::write(path, |out| comparison.write_geopackage(out)))?;
    if args.json {
        show::json(&comparison.summary())?;
        return Ok(Exit::Done);
    }
    show::layer::<10>(&comparison.table, 1)?;
    for change in ["added", "dropped"] {
        let ids = comparison.sites_that_are(change);
        let (some, more) =
            (ids[..ids.len().min(MOST_IDS)].join(", "), if ids.len() > MOST_IDS { ", …" } else { "" });
        let some =
            if ids.is_empty() { some } else { format!(" ({}{more})", some.replace(char::is_control, " ")) };
        show::line(format!("Sites {change}: {}{some}", ids.len()))?;
    }
    Ok(Exit::Done)
}

/// For answers that have no places.
fn by_numbers(args: &Args) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Tree {
        name: Option<String>,
        edges: Option<Vec<Edge>>,
    }
    let read = |path: &Path| {
        let edges = input::read_answer(path, "", |tree: &Tree| &tree.name)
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
    let (a, b) = (read(&args.a)?, read(&args.b)?);
    eprintln!(
        "No instance with places is beside these answers, so edges are matched by their vertex numbers."
    );
    let rows = [("a", &a), ("b", &b), ("added", &(&b - &a)), ("dropped", &(&a - &b))];
    let rows =
        rows.map(|(name, edges)| (name, edges.len(), edges.iter().map(|edge| &edge.2).sum::<Amount>()));
    if args.json {
        let entries =
            rows.map(|(name, edges, cost)| format!(r#""{name}":{{"edges":{edges},"cost":{cost}}}"#));
        return Ok(show::line(format!("{{{}}}", entries.join(",")))?);
    }
    let rows = rows.into_iter().map(|(name, edges, cost)| [name.into(), edges.to_string(), cost.to_string()]);
    Ok(show::table(["", "edges", "cost"], 1..3, rows)?)
}
