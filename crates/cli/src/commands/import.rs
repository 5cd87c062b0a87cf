use crate::exit::Exit;
use crate::formats;
use crate::layers::{self, Opened};
use crate::output;
use crate::output::Destination;
use crate::progress::Line;
use crate::seal::Kind;
use anyhow::{Context, Result};
use indicatif::MultiProgress;
use maps::gis::{Dataset, Fields, write};
use maps::{Budget, Day, Hints, Import, Imported, Refusal, Renames, Rules, Unwritten};
use std::cell::Cell;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const LEAST_THREADS: u64 = 4;
const BYTES_PER_THREAD: u64 = 400 << 10;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// Turn roads and sites, or towns and candidate routes, into an instance that keeps their names and places
///
/// A layer is a GeoPackage, a Shapefile (.shp or .zip), GeoJSON, GeoParquet, FlatGeobuf, KML, KMZ or a sheet of WKT, in any EPSG system. A sheet is CSV or .xlsx. Any may be in gzip.
/// FILE:LAYER picks one of several. A row that cannot be read for sure fails the import, and is named.
/// With --towns and no --routes, straight routes between neighbours are proposed, and the optimum is over those.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("network").args(["roads", "towns"]).required(true)))]
pub struct Args {
    /// The instance file to write
    #[arg(short, long, value_name = "FILE", value_parser = formats::named(formats::INSTANCE, Kind::Instance))]
    output: Destination,

    /// `stp` is SteinLib's text. `pieces` is binary, an eighth of the size and far quicker to read [default: pieces from a
    /// million edges, which is about 200,000 premises]
    #[arg(long, value_name = "stp|pieces")]
    format: Option<maps::Form>,

    /// Cable that is already there, and free to use: a layer of lines, or an earlier plan. Between towns, also columns from,to.
    /// It may be given several times
    #[arg(long, value_name = "FILE")]
    existing: Vec<PathBuf>,

    /// A layer of areas where nothing new may be laid
    #[arg(long, value_name = "FILE")]
    avoid: Option<PathBuf>,

    /// Where the data is from. Every plan carries it
    #[arg(long, value_name = "TEXT")]
    attribution: Option<String>,

    /// The coordinate system of files that do not name their own, and of columns x,y. Such as EPSG:25832.
    /// FILE=SYSTEM is for that file alone, whatever it says itself
    #[arg(long, value_name = "SYSTEM")]
    crs: Vec<String>,

    /// `point` or `comma`: how to read a number such as 1,200, where the rest of its column does not show.
    /// FILE=MARK is for that file alone, whatever it shows
    #[arg(long, value_name = "MARK")]
    decimal_mark: Vec<String>,

    /// What your file calls a column, such as premises=flats, id=REF, cost=EUR, status=PHASE, class=KIND or shape=WAY.
    /// shape=none or source=none says that there is no such column, and status=none that what is in doubt is built
    #[arg(long, value_name = "COLUMN=HEADING")]
    column: Vec<String>,

    /// Which existing cable is built, where `import` asks: HEADING=VALUE for each value that means built, or HEADING!=VALUE
    /// for each that does not. A VALUE alone is a status, such as 8. The column's other values are left out, and reported
    #[arg(long, value_name = "ANSWER")]
    built: Vec<String>,

    /// Which sites or towns are to be served, in the same way, or `all`
    #[arg(long, value_name = "ANSWER")]
    serve: Vec<String>,

    /// Which roads or routes may be dug, where `import` asks: HEADING=VALUE, HEADING!=VALUE, or `all`
    #[arg(long, value_name = "ANSWER")]
    dig: Vec<String>,

    /// The day that dates in the files are held against, such as 2030-01-31 [default: today]
    #[arg(long, value_name = "DAY")]
    as_of: Option<Day>,

    /// Print any questions to standard output too, as one line of JSON
    #[arg(long)]
    json: bool,

    /// The most cable between any site and its exchange, its drop included. It needs an exchange
    #[arg(long, value_name = "METRES")]
    max_route: Option<f64>,

    /// For a site that must be served, and whose shortest route is over that. `serve` allows it 1.1 times that route, and
    /// `leave` leaves it out. Without this, it fails the import
    #[arg(long, value_name = "serve|leave", requires = "max_route")]
    too_far: Option<maps::TooFar>,

    /// Give every site two routes that share no trench, and not only those whose `protect` is 1
    #[arg(long, value_parser = ["all"], value_name = "all")]
    protect: Option<String>,

    #[command(flatten)]
    roads: Roads,

    #[command(flatten)]
    towns: Towns,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Along roads")]
#[group(id = "along_roads", conflicts_with = "between_towns")]
struct Roads {
    /// An .osm.pbf, or a layer of lines. They are joined where they meet, but not at bridges.
    /// It may be given several times, and the files may overlap. FILE:A,B or FILE:*Link takes several layers
    #[arg(long, value_name = "FILE", requires = "sites")]
    roads: Vec<PathBuf>,

    /// Columns id,name,lat,lon, a layer of points or buildings, or an .osm.pbf's buildings. A site with a `revenue` is
    /// served only if that pays, unless it is `required`. One with `source` 1 is an exchange, and `premises` says how many it stands for.
    /// It may be given several times, and a site that is in two files counts once
    #[arg(long, value_name = "FILE")]
    sites: Vec<PathBuf>,

    /// Sites that are all exchanges. It may be given several times
    #[arg(long, value_name = "FILE")]
    exchanges: Vec<PathBuf>,

    /// Columns class,price and any attributes of the roads. The classes `drop`, `existing`, `connection`, `premise` and `*` are special, and the
    /// price `never` forbids a road [default: a metre costs 1]
    #[arg(long, value_name = "FILE")]
    tariffs: Option<PathBuf>,

    /// A row of tariffs that means what it says, where `import` asks: its number, or `all`
    #[arg(long, value_name = "ROW", requires = "tariffs")]
    as_written: Vec<String>,

    /// A layer of rivers and railways. Drops that cross them are reported. An .osm.pbf of roads brings its own
    #[arg(long, value_name = "FILE")]
    barriers: Option<PathBuf>,

    /// A column of the sites, roads or existing cable that nothing reads, and that the instance and its plans are to have
    /// anyway, or `all`. Whoever may fetch the job can see it. It may be given several times
    #[arg(long, value_name = "COLUMN")]
    keep: Vec<String>,

    /// Serve a site, at no cost, from any cable that comes this near
    #[arg(long, value_name = "METRES")]
    reach: Option<f64>,

    /// To how many roads each site gets a drop
    #[arg(long, value_name = "N", default_value_t = Rules::default().drops)]
    drops: usize,

    /// A site further than this from the roads is left out, and reported
    #[arg(long, value_name = "METRES", default_value_t = Rules::default().longest_drop)]
    longest_drop: f64,

    /// Link a road's loose end to another road that is this near, up to 10
    #[arg(long, value_name = "METRES", default_value_t = Rules::default().snap)]
    snap: f64,

    /// Let cable come into a site by one drop and leave by another. At a building none ever does
    #[arg(long)]
    transit: bool,

    /// Where to write what was skipped, joined or out of reach, as .geojson or .gpkg [default: beside the instance]
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::MAP, Kind::Report))]
    report: Option<Destination>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Between towns")]
#[group(id = "between_towns")]
struct Towns {
    /// Columns id,name,lat,lon,serve, or a layer of points. Without `serve`, every town is served. `revenue` and `source`
    /// are as for --sites
    #[arg(long, value_name = "FILE")]
    towns: Option<PathBuf>,

    /// Columns from,to,cost, or a layer of lines with a cost, which are joined where they meet
    #[arg(long, value_name = "FILE")]
    routes: Option<PathBuf>,

    /// Also propose junctions between the towns, where they save cable
    #[arg(long, conflicts_with = "routes")]
    junctions: bool,

    /// What a kilometre of a proposed route costs [default: 1]
    #[arg(long, value_name = "PRICE", conflicts_with = "routes")]
    price_per_km: Option<f64>,
}

pub fn run(args: Args) -> Result<Exit> {
    peer::Allocator::suit_maps();
    let Args { roads, towns, output, .. } = &args;
    let report = roads
        .report
        .clone()
        .unwrap_or_else(|| Destination::new(output.with_extension("report.geojson"), Kind::Report));
    let inputs = [&towns.towns, &towns.routes, &roads.tariffs, &args.avoid, &roads.barriers];
    let several = [&roads.roads, &roads.sites, &roads.exchanges, &args.existing].into_iter().flatten();
    let inputs: Vec<_> =
        inputs.into_iter().flatten().chain(several).map(|path| layers::split(path).0).collect();
    output::ensure_usable([output, &report], &Vec::from_iter(&inputs))?;
    fit_threads_to(&inputs);
    let imported = args.import().inspect_err(|error| {
        if let Some(Refusal { questions, .. }) = error.downcast_ref().filter(|_| args.json) {
            println!("{}", serde_json::json!({"questions": questions}));
        }
    })?;
    let mut bytes = 0;
    output::write(output, |out| imported.file.write(args.format, out).map(|own| bytes = own))?;
    eprintln!("{}: {}", output.display(), imported.remarks.join("\n"));
    if let Some(layer) = &imported.report {
        let head = Fields::default().with("name", layer.name);
        match formats::is_geopackage(&report) {
            true => output::write_seeking(&report, |out| write::geopackage(&[layer], true, out))?,
            false => output::write(&report, |out| write::geojson(&head, &[layer], out))?,
        }
        eprintln!("{}: {} findings, each with its place.", report.display(), layer.rows.len());
    } else {
        output::remove(&report)?;
    }
    imported.warnings.iter().chain(&imported.obstacle).for_each(|warning| eprintln!("warning: {warning}"));
    if bytes > api::MAX_FILE_BYTES {
        let (fleet, here) = (api::Upload::too_large(), crate::input::MAX_FILE_BYTES >> 30);
        eprintln!(
            "warning: on a fleet {fleet}, and for `solve` {here} GiB. This one has {:.1}",
            bytes as f64 / f64::from(1 << 30)
        );
    }
    Ok(Exit::Done)
}

/// A town's steps are so short that waking 32 threads for each takes longer.
fn fit_threads_to(inputs: &[PathBuf]) {
    let size = |path| std::fs::metadata(path).ok().filter(std::fs::Metadata::is_file).map(|own| own.len());
    let useful =
        inputs.iter().map(size).sum::<Option<u64>>().map(|bytes| LEAST_THREADS + bytes / BYTES_PER_THREAD);
    let cores = std::thread::available_parallelism().map_or(1, |own| own.get() as u64);
    if let Some(useful) = useful.filter(|&own| own < cores && std::env::var_os("RAYON_NUM_THREADS").is_none())
    {
        // A refusal shows at their first use.
        _ = rayon::ThreadPoolBuilder::new().num_threads(useful as usize).build_global();
    }
}

/// Of a flag that may be given once for each file.
fn given<T: std::str::FromStr<Err = String>>(values: &[String]) -> Result<Option<T>> {
    (!values.is_empty()).then(|| values.join(";").parse()).transpose().map_err(anyhow::Error::msg)
}

impl Args {
    fn import(&self) -> Result<Imported<Unwritten>> {
        fn dataset(opened: &Option<Opened>) -> Option<Dataset<'_>> {
            opened.as_ref().map(Opened::dataset)
        }
        let open = |path: &Option<PathBuf>| path.as_deref().map(Opened::new).transpose();
        let plan = |file: Opened| {
            let fault =
                format!("{}: an answer has no places; give its --geojson or --gpkg", file.path.display());
            if file.is_answer() { file.drawn().context(fault) } else { Ok(file) }
        };
        let existing =
            self.existing.iter().map(|path| plan(Opened::new(path)?)).collect::<Result<Vec<_>>>()?;
        let all = |paths: &[PathBuf]| paths.iter().map(|path| Opened::new(path)).collect::<Result<Vec<_>>>();
        let (crs, decimal_mark) = (given(&self.crs)?, given(&self.decimal_mark).context("--decimal-mark")?);
        let line = Line::new(&MultiProgress::new(), &self.output.display().to_string());
        let tidied = Cell::new(Instant::now());
        let progress = |doing: &str, share| {
            line.show_share(doing, share);
            if tidied.get().elapsed() > TIDY_EVERY {
                peer::Allocator::tidy_up();
                tidied.set(Instant::now());
            }
        };
        let Roads { reach, drops, longest_drop, snap, transit, .. } = self.roads;
        Ok(Import {
            name: &self.output.file_stem().unwrap_or_default().to_string_lossy(),
            attribution: self.attribution.as_deref(),
            hints: Hints {
                crs,
                decimal_mark,
                columns: Renames::parse(&self.column)?,
                built: self.built.clone(),
                dig: self.dig.clone(),
                serve: self.serve.clone(),
                as_written: self.roads.as_written.clone(),
                as_of: self.as_of,
            },
            existing: existing.iter().map(Opened::dataset).collect(),
            max_route: self.max_route,
            too_far: self.too_far,
            protects_all: self.protect.is_some(),
            avoid: dataset(&open(&self.avoid)?),
            roads: all(&self.roads.roads)?.iter().map(Opened::dataset).collect(),
            sites: all(&self.roads.sites)?.iter().map(Opened::dataset).collect(),
            exchanges: all(&self.roads.exchanges)?.iter().map(Opened::dataset).collect(),
            tariffs: dataset(&open(&self.roads.tariffs)?),
            barriers: dataset(&open(&self.roads.barriers)?),
            rules: Rules { reach, drops, longest_drop, snap, transit },
            keep: self.roads.keep.clone(),
            towns: dataset(&open(&self.towns.towns)?),
            routes: dataset(&open(&self.towns.routes)?),
            junctions: self.towns.junctions,
            price_per_km: self.towns.price_per_km,
        }
        .prepare(&Budget::unlimited().with_progress(&progress))?)
    }
}
