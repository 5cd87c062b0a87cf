//! A plan as files for QGIS and for spreadsheets.

use crate::bill::show_bill;
use crate::exit::Exit;
use crate::formats;
use crate::map::{Drawn, Map, Tree};
use crate::output::Destination;
use crate::seal::Kind;
use crate::{output, show};
use anyhow::{Context, Result, bail, ensure};
use api::Answer;
use clap::builder::{PathBufValueParser, TypedValueParser};
use maps::gis::Source;
use maps::gis::write::Table;
use maps::plan::{Assumptions, Bill, Catalogue, Country, Detail, Outlook, Plan};
use maps::{Atlas, Budget};
use peer::loader::Loaded;
use std::io::stdout;
use std::path::{Path, PathBuf};

const NO_ROOM: &str = "the memory ran out while the plan was drawn, so its bill and files are missing or old. \
                       `gridwise plan` makes them from an answer in JSON";

/// The cables of fewer go on in further worksheets.
const MOST_SITES_OF_WORKBOOK: u64 = 1 << 20;
const MOST_SITES_OF_SHAPEFILES: u64 = 5_000_000;

/// What `solve`, `submit`, `result` and `plan` share.
#[derive(Clone, clap::Args)]
pub struct PlanFiles {
    /// Write the plan as a GeoPackage, with the layers cables, sites, report, bill and about
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::GEOPACKAGE, Kind::Plan))]
    gpkg: Option<Destination>,

    /// Write the plan as one GeoJSON file: a line a cable, and a named point a site
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::GEOJSON, Kind::Plan))]
    geojson: Option<Destination>,

    /// Write the plan as one GeoParquet file, with the same features
    #[arg(long, visible_alias = "geoparquet", value_name = "OUT", value_parser = formats::named(formats::PARQUET, Kind::Plan))]
    parquet: Option<Destination>,

    /// Write the plan as Shapefiles in one .zip, with the bill. Their headings are cut to ten letters
    #[arg(long, visible_aliases = ["shapefile", "shp"], value_name = "OUT", value_parser = formats::named(formats::ARCHIVE, Kind::Plan))]
    shapefiles: Option<Destination>,

    /// Write cables.geojson, sites.geojson, report.geojson, bill.csv and any equipment.geojson into this folder
    #[arg(long, value_name = "DIR", value_parser = PathBufValueParser::new().map(Layers::in_folder))]
    layers: Option<Layers>,

    /// Write the plan as .csv or .xlsx: one row a cable
    #[arg(long, value_name = "OUT", value_parser = formats::named(formats::SHEET, Kind::Plan))]
    csv: Option<Destination>,

    /// Write the bill of materials as .csv or .xlsx: metres, rate and cost by tariff and by exchange, the cost of a site served, and the revenue won and forgone
    #[arg(long, visible_alias = "bom", value_name = "OUT", value_parser = formats::named(formats::SHEET, Kind::Bill))]
    bill: Option<Destination>,

    /// Cut the plan into phases with these budgets, each of which builds on the last. The last budget repeats
    #[arg(long, value_name = "AMOUNT[,...]")]
    phases: Option<String>,

    /// Report the sites whose route from their exchange is longer than this
    #[arg(long, value_name = "METRES")]
    optical_reach: Option<f64>,

    /// Place the cheapest cabinets, splitters and cables for the plan's tree, from a sheet such as examples/equipment.csv
    #[arg(long, value_name = "SHEET")]
    pub equipment: Option<PathBuf>,

    /// For the business case: the share of the premises passed that will be connected, such as 40% [default: 100%]
    #[arg(long, value_name = "SHARE")]
    take_up: Option<String>,

    /// What a connected premise brings in a year, at the sites that have no `revenue`
    #[arg(long, value_name = "AMOUNT")]
    yearly_revenue: Option<f64>,

    /// The years that the business case is over, and the sites' revenues too
    #[arg(long)]
    years: Option<f64>,

    /// The yearly rate by which later revenue is discounted, such as 8%
    #[arg(long, value_name = "SHARE")]
    discount: Option<String>,

    /// Give each cable all of its road's attributes, and not only those that priced it or name it
    #[arg(long)]
    all_attributes: bool,

    /// Print the answer without its edges, of which a country has tens of millions. The plan's files are whole
    #[arg(long)]
    pub no_edges: bool,
}

#[derive(Clone)]
struct Layers {
    folder: PathBuf,
    files: [Destination; 5],
}

impl Layers {
    fn in_folder(folder: PathBuf) -> Self {
        let files = ["cables.geojson", "sites.geojson", "report.geojson", "bill.csv", "equipment.geojson"]
            .map(|name| {
                Destination::new(folder.join(name), if name == "bill.csv" { Kind::Bill } else { Kind::Plan })
            });
        Self { folder, files }
    }
}

impl PlanFiles {
    pub fn paths(&self) -> impl Iterator<Item = &Destination> {
        // A folder that has yet to be made holds nothing that could be lost.
        let layers =
            self.layers.iter().filter(|layers| layers.folder.is_dir()).flat_map(|layers| &layers.files);
        [&self.gpkg, &self.geojson, &self.parquet, &self.shapefiles, &self.csv, &self.bill]
            .into_iter()
            .flatten()
            .chain(layers)
    }

    /// For one of several plans: `plan.gpkg` becomes `plan-LABEL.gpkg`.
    pub fn labelled(&self, label: Option<String>) -> Result<Self> {
        let Some(label) = label else { return Ok(self.clone()) };
        if let Some(path) = self.paths().find(|path| output::is_stream(path)) {
            bail!("{} is no plain file, and each of several targets needs a file of its own", path.display());
        }
        let rename = |path: &Path| {
            let mut name = path.file_stem().unwrap_or_default().to_owned();
            name.push(format!("-{label}"));
            path.with_file_name(name).with_added_extension(path.extension().unwrap_or_default())
        };
        let [gpkg, geojson, parquet, shapefiles, csv, bill] =
            [&self.gpkg, &self.geojson, &self.parquet, &self.shapefiles, &self.csv, &self.bill]
                .map(|path| path.as_ref().map(|own| own.moved_to(rename(own))));
        let layers = self.layers.as_ref().map(|layers| Layers::in_folder(rename(&layers.folder)));
        Ok(Self { gpkg, geojson, parquet, shapefiles, csv, bill, layers, ..self.clone() })
    }

    pub fn are_wanted(&self) -> bool {
        self.paths().next().is_some() || self.layers.is_some()
    }

    pub fn has_detail(&self) -> bool {
        self.is_for_a_plan() || self.has_outlook()
    }

    /// A business case shows in a curve too.
    pub fn is_for_a_plan(&self) -> bool {
        self.phases.is_some() || self.optical_reach.is_some() || self.equipment.is_some()
    }

    pub fn shows_case(&self) -> bool {
        self.has_outlook() || self.equipment.is_some()
    }

    fn has_outlook(&self) -> bool {
        self.take_up.is_some() || self.years.is_some()
    }

    /// For a command that will neither write a plan nor show its bill.
    pub fn warn_of_idle_detail(&self) {
        if self.has_detail() && !self.are_wanted() {
            eprintln!(
                "warning: --phases and --optical-reach show nothing here, and nor does --equipment or a business case. Ask for a plan's file, such as --gpkg"
            );
        }
    }

    pub fn detail(&self) -> Result<Detail> {
        let mut detail = Detail::new(self.all_attributes, self.optical_reach, self.phases.as_deref())?;
        let Self { take_up, yearly_revenue, years, discount, .. } = self;
        let [take_up, discount] = [take_up, discount].map(Option::as_deref);
        detail.outlook =
            Outlook::new(Assumptions { take_up, yearly_revenue: *yearly_revenue, years: *years, discount })?;
        if let Some(path) = &self.equipment {
            let name = &path.display().to_string();
            let bytes = &std::fs::read(path).with_context(|| name.clone())?;
            detail.equipment = Some(Catalogue::read(&Source { name, bytes }.into(), &Budget::unlimited())?);
        }
        Ok(detail)
    }

    /// It is called before any waiting, so that a plan that cannot be written is refused at once.
    pub fn map(&self, file: &[u8], loaded: &Loaded, as_json: bool) -> Result<Option<Map>> {
        let has_prizes = loaded.file().is_some_and(|instance| !instance.sites().prizes.is_empty());
        let (detail, is_asked) = (self.detail()?, self.has_detail());
        let shows_bill = !as_json && (has_prizes || is_asked || maps::is_of_roads(file));
        if !self.are_wanted() && !shows_bill {
            self.warn_of_idle_detail();
            return Ok(None);
        }
        if self.draws_by_districts(file)? {
            return Ok(Some(Map::InPieces(self.country(file.to_vec())?.into(), Tree::Listed)));
        }
        if let Some(instance) = loaded.file() {
            detail.check(instance)?;
        }
        let atlas = loaded.atlas(file)?;
        atlas.check(&detail)?;
        let atlas = atlas.in_detail(detail);
        self.ensure_formats_hold(atlas.required_sites())?;
        self.prepare(&atlas).map(|()| Some(Map::Whole(atlas.into(), file.to_vec())))
    }

    /// Refuses as [`Self::map`] will, before the file becomes a job.
    pub fn try_out(&self, file: &[u8]) -> Result<()> {
        match self.draws_by_districts(file)? {
            true => self.country(file.to_vec()).map(drop),
            false => self.map(file, &Loaded::read(file)?, true).map(maps::drop_aside),
        }
    }

    pub fn draws_by_districts(&self, file: &[u8]) -> Result<bool> {
        Ok(Country::is_one(file, &self.detail()?))
    }

    /// Of such a file. It can give every kind of plan.
    pub fn country(&self, file: Vec<u8>) -> Result<Country> {
        let country = Country::new(file, self.detail()?)?;
        self.ensure_formats_hold(country.required_sites())?;
        self.make_folder().map(|()| country)
    }

    /// So many sites would outgrow these formats, which should not show only after the solve.
    fn ensure_formats_hold(&self, sites: u64) -> Result<()> {
        ensure!(
            sites <= MOST_SITES_OF_WORKBOOK || !self.csv.as_deref().is_some_and(formats::is_workbook),
            "the cables of {sites} sites are too many rows for .xlsx; write .csv"
        );
        ensure!(
            sites <= MOST_SITES_OF_SHAPEFILES || self.shapefiles.is_none(),
            "a Shapefile holds 2 GiB, which is too little for {sites} sites; write --gpkg or --parquet"
        );
        Ok(())
    }

    /// Refuses what this map cannot give, and makes the folder.
    pub fn prepare(&self, atlas: &Atlas) -> Result<()> {
        ensure!(
            self.optical_reach.is_none() || atlas.is_geographic(),
            "--optical-reach needs an instance that was imported"
        );
        let folder = self.layers.as_ref().map(|layers| layers.folder.as_path());
        for (flag, path) in [
            ("gpkg", self.gpkg.as_deref()),
            ("geojson", self.geojson.as_deref()),
            ("parquet", self.parquet.as_deref()),
            ("shapefiles", self.shapefiles.as_deref()),
            ("layers", folder),
        ] {
            ensure!(path.is_none() || atlas.has_coordinates(), "--{flag} needs an instance with coordinates");
        }
        self.make_folder()
    }

    fn make_folder(&self) -> Result<()> {
        if let Some(Layers { folder, .. }) = &self.layers {
            durable::create_folder(folder, 0o777).with_context(|| folder.display().to_string())?;
        }
        Ok(())
    }

    /// Writes the files and prints the answer. A plan that cannot be drawn or written does not cost the answer.
    pub fn deliver(&self, map: Option<&Map>, answer: &Answer, as_json: bool) -> Result<()> {
        self.deliver_with(
            map.is_some_and(Map::is_of_roads),
            map.map(|map| || map.draw(answer, self.needs_rows())),
            answer,
            as_json,
        )
    }

    pub fn deliver_with(
        &self,
        is_of_roads: bool,
        draw: Option<impl FnOnce() -> Result<Drawn>>,
        answer: &Answer,
        as_json: bool,
    ) -> Result<()> {
        // Along roads, vertex numbers tell a planner nothing.
        let edges = answer.edges.as_deref().filter(|_| !is_of_roads && !self.no_edges).unwrap_or_default();
        let (mut plan, mut written) = (None, Ok(()));
        if let Some(draw) = draw {
            let mut bare = Vec::new();
            match as_json {
                true => bare = (serde_json::to_string(answer)? + "\n").into(),
                false => show::write_answer(&mut bare, answer, edges)?,
            }
            let draw = || {
                let own = draw().context("the plan cannot be drawn")?;
                let written;
                (plan, written) = match own {
                    Drawn::Spooled(own) if self.shapefiles.is_none() => {
                        summed_up(self.write_in_slabs(&own), own)
                    }
                    Drawn::Spooled(own) => self.written(own.unpacked()),
                    Drawn::Whole(own) => self.written(own),
                };
                written
            };
            written = Exit::after(answer.status).worst(Exit::BadInput).unless_it_fits(bare, NO_ROOM, draw);
        }
        if let Some(plan) = &plan {
            if answer.edges.is_none() {
                eprintln!("{} has no tree, so the plan has no cables.", answer.name);
            }
            let is_news = |note: &&String| as_json || !answer.notes.contains(note);
            plan.notes
                .iter()
                .filter(is_news)
                .for_each(|note| eprintln!("{}", note.replace(char::is_control, " ")));
        }
        // If the plan could not be written, its edges are the only copy of the tree.
        let is_bare = self.no_edges && (written.is_ok() || answer.edges.as_ref().is_some_and(Vec::is_empty));
        let has_bill = |plan: &Summary| {
            is_of_roads || plan.bill.has_revenues() || plan.bill.has_phases() || self.has_outlook()
        };
        match plan.as_ref().filter(|plan| answer.edges.is_some() && has_bill(plan)) {
            _ if as_json && is_bare => show::json(&Answer { edges: None, ..answer.clone() })?,
            _ if as_json => show::json(answer)?,
            Some(plan) => {
                show::write_edges(stdout(), edges)?;
                show_bill(&plan.bill, self.shows_case())?;
                show::write_answer(stdout(), answer, &[])?;
            }
            None if is_bare => show::write_answer(stdout(), answer, &[])?,
            None => show::answer(answer)?,
        }
        output::sync_standard_output()?;
        written
    }

    fn written(&self, plan: Plan) -> (Option<Summary>, Result<()>) {
        summed_up(self.write(&plan), plan)
    }

    /// A bill needs none.
    pub fn needs_rows(&self) -> bool {
        let files = [&self.gpkg, &self.geojson, &self.parquet, &self.shapefiles, &self.csv];
        files.iter().any(|own| own.is_some()) || self.layers.is_some()
    }

    pub fn write(&self, plan: &Plan) -> Result<()> {
        self.write_in_slabs(plan)?;
        self.shapefiles
            .iter()
            .try_for_each(|path| output::write_seeking(path, |out| plan.write_shapefiles(out)))
    }

    fn write_in_slabs(&self, plan: &Plan<impl Table>) -> Result<()> {
        self.gpkg
            .iter()
            .try_for_each(|path| output::write_seeking(path, |out| plan.write_geopackage(out)))?;
        self.geojson.iter().try_for_each(|path| output::write(path, |out| plan.write_geojson(out)))?;
        let write_bill = |path: &Destination| formats::write_sheet(path, &plan.bill.layer());
        self.bill.iter().try_for_each(write_bill)?;
        self.parquet.iter().try_for_each(|path| output::write(path, |out| plan.write_geoparquet(out)))?;
        self.csv.iter().try_for_each(|path| formats::write_sheet(path, &plan.sheet()))?;
        let Some(Layers { files: [cables, sites, report, bill, equipment], .. }) = &self.layers else {
            return Ok(());
        };
        write_bill(bill)?;
        if plan.equipment.is_none() {
            output::remove(equipment)?;
        }
        [(cables, &plan.cables as &dyn Table), (sites, &plan.sites), (report, &plan.report)]
            .into_iter()
            .chain(plan.equipment.as_ref().map(|layer| (equipment, layer as _)))
            .try_for_each(|(path, layer)| output::write(path, |out| plan.write_layer(layer, out)))
    }
}

/// What is shown of a plan.
struct Summary {
    notes: Vec<String>,
    bill: Bill,
}

fn summed_up(
    written: Result<()>,
    mut plan: Plan<impl Table + Send + 'static>,
) -> (Option<Summary>, Result<()>) {
    let summary = Summary { notes: std::mem::take(&mut plan.notes), bill: std::mem::take(&mut plan.bill) };
    maps::drop_aside(plan);
    (Some(summary), written)
}
