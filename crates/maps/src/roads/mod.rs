//! A road network and the sites beside it become an instance file.
//!
//! Lines are read and priced (`ways`), joined into a graph (`streets`), and tapped by sites (`access`). A road that cannot be used fails
//! nothing else, and is never dropped without a word (`report`).

mod access;
mod barriers;
pub(crate) mod insides;
mod instance;
mod recipe;
mod report;
mod streets;
mod tariffs;
mod ways;

pub(crate) use instance::Drafted;
pub(crate) use recipe::Recipe;
pub(crate) use tariffs::CROSSES;
pub(crate) use ways::level;

use crate::avoid::Areas;
use crate::gis::{Dataset, Format, Reader};
use crate::import::Imported;
use crate::join::NEAR_METRES;
use crate::legend::Entry;
use crate::sites::{Site, Sites};
use crate::{Budget, Hints, ImportError};
use access::Ground;
use barriers::Barriers;
use report::{Kind, Report};
use streets::Streets;
use tariffs::Tariffs;

const OSM_CREDIT: &str = "© OpenStreetMap contributors, ODbL.";
/// Distances from a site are measured in a plane, which holds only nearby.
const MOST_METRES: f64 = 20_000.0;
const MOST_DROPS: usize = 20;

pub struct RoadImport<'a> {
    pub name: &'a str,
    pub roads: Dataset<'a>,
    pub sites: Dataset<'a>,
    pub tariffs: Option<Dataset<'a>>,
    pub existing: Option<Dataset<'a>>,
    pub avoid: Option<Dataset<'a>>,
    /// Rivers and railways, besides those of an extract of OpenStreetMap that has the roads.
    pub barriers: Option<Dataset<'a>>,
    pub rules: Rules,
    pub hints: Hints,
    pub attribution: Option<&'a str>,
}

/// Distances are in metres.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Rules {
    /// A site is served, at no cost, by any cable that comes this near.
    pub reach: Option<f64>,
    /// To how many roads each site gets a drop.
    pub drops: usize,
    pub longest_drop: f64,
    /// A road's loose end is linked to another road that is this near.
    pub snap: f64,
    /// Whether cable may come into a site by one drop and leave by another. It never does at a building.
    pub transit: bool,
}

impl Default for Rules {
    fn default() -> Self {
        Self { reach: None, drops: 3, longest_drop: 1000.0, snap: 0.0, transit: false }
    }
}

impl Rules {
    fn check(&self) -> Result<(), ImportError> {
        let limits = [
            ("a reach", self.reach.unwrap_or(1.0), 1.0, MOST_METRES),
            ("the number of drops", self.drops as f64, 1.0, MOST_DROPS as f64),
            ("the longest drop", self.longest_drop, 1.0, MOST_METRES),
            ("a snap", self.snap, 0.0, NEAR_METRES),
        ];
        match limits.iter().find(|&&(_, value, least, most)| !(least..=most).contains(&value)) {
            Some((what, _, least, most)) => Err(ImportError(format!("{what} is from {least} to {most}"))),
            None => Ok(()),
        }
    }
}

/// What has been read and joined, before any site has its drops.
pub(crate) struct Survey {
    streets: Streets,
    pub sites: Vec<Site>,
    ground: Ground,
    rules: Rules,
    report: Report,
    /// Where the data is from, and what was assumed in reading it.
    notes: Vec<String>,
}

impl RoadImport<'_> {
    pub fn run(&self, budget: &Budget) -> Result<Imported, ImportError> {
        self.rules.check()?;
        let (reader, mut report) = (Reader { crs: self.hints.crs.as_ref(), budget }, Report::default());
        let read_tariffs = |dataset| Tariffs::read(dataset, &self.hints, budget);
        let tariffs = self.tariffs.as_ref().map_or(Ok(Tariffs::flat()), read_tariffs)?;
        let mut sites = Sites::read(&self.sites, "sites", Some(&self.roads), &self.hints, budget)?;
        let (remark, notes) = (sites.remark.take(), std::mem::take(&mut sites.table.notes));
        let sites = tidy(sites, &mut report);
        let areas = Areas::read(self.avoid.as_ref(), reader)?;
        let mut ways = ways::Ways::default();
        ways.add_roads(&self.roads, reader, &tariffs, &areas, &mut report)?;
        if let Some(existing) = &self.existing {
            ways.add_existing(existing, reader, &tariffs, &mut report)?;
        }
        let is_osm = |dataset: &&Dataset| Format::of(dataset.file.bytes) == Some(Format::Osm);
        let barriers =
            Barriers::read([&self.roads].into_iter().filter(is_osm).chain(&self.barriers), reader)?;
        let streets = Streets::join(ways, self.rules.snap, &areas, budget, &mut report)?;
        let ground = Ground { areas, barriers, tariffs };
        let credit = [&self.roads, &self.sites].iter().any(is_osm).then_some(OSM_CREDIT);
        let credits = self.attribution.into_iter().chain(credit).map(str::to_owned);
        let survey = Survey {
            streets,
            sites,
            ground,
            rules: self.rules,
            report,
            notes: credits.chain(notes).collect(),
        };
        let Drafted { draft, mut remarks, warnings } = survey.draft(budget)?;
        remarks.extend(remark);
        let findings = draft
            .legend
            .iter()
            .filter_map(|entry| if let Entry::Finding(found) = entry { Some(found) } else { None });
        let report = Some(crate::plan::report_layer(findings));
        Ok(Imported { file: draft.file(self.name), remarks, warnings, obstacle: None, report })
    }
}

/// Gives each an id of its own.
fn tidy(sites: Sites, report: &mut Report) -> Vec<Site> {
    let (twins, mut all) = (sites.twins(), sites.all);
    all.iter_mut().for_each(|site| site.at = site.at.map(crate::earth::to_centimetres));
    for [twin, _] in twins {
        let Site { id, at, .. } = &mut all[twin];
        let own = format!("{id}#{}", twin + 1);
        report.add(Kind::Renamed, &format!("site {id}"), format!("its id is taken, so it is {own}"), *at);
        *id = own;
    }
    all
}
