//! A road network and the sites beside it become an instance file.
//!
//! Lines are read and priced (`ways`), joined into a graph (`streets`), and tapped by sites (`access`). Then sites
//! that are leaves or may go unserved are put in terms of a plain problem (`model`). A feature that cannot be used fails
//! nothing else, and is never dropped without a word (`report`).

mod access;
mod avoid;
mod instance;
mod model;
mod report;
mod sites;
mod streets;
mod tariffs;
mod ways;

pub(crate) use ways::level;

use crate::gis::{Crs, Dataset, Format, Reader, Source};
use crate::import::Imported;
use crate::join::NEAR_METRES;
use crate::{Budget, ImportError};
use avoid::Areas;
use report::Report;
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
    pub tariffs: Option<Source<'a>>,
    pub existing: Option<Dataset<'a>>,
    pub avoid: Option<Dataset<'a>>,
    pub rules: Rules,
    /// For files that do not name their own.
    pub crs: Option<Crs>,
    pub attribution: Option<&'a str>,
}

/// Distances are in metres.
#[derive(Clone, Copy)]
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
        Self { reach: None, drops: 3, longest_drop: 1000.0, snap: 0.0, transit: true }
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

impl RoadImport<'_> {
    pub fn run(&self, budget: &Budget) -> Result<Imported, ImportError> {
        self.rules.check()?;
        let (reader, mut report) = (Reader { crs: self.crs.as_ref(), budget }, Report::default());
        let tariffs = self.tariffs.map_or(Ok(Tariffs::flat()), |source| Tariffs::read(source, budget))?;
        let sites = sites::read(&self.sites, reader, &mut report)?;
        let areas = Areas::read(self.avoid.as_ref(), reader, &mut report)?;
        let mut ways = ways::Ways::default();
        ways.add_roads(&self.roads, reader, &tariffs, &areas, &mut report)?;
        if let Some(existing) = &self.existing {
            ways.add_existing(existing, reader, &tariffs, &mut report)?;
        }
        let mut streets = Streets::join(ways, self.rules.snap, &areas, budget, &mut report)?;
        let access = access::find(&sites, &mut streets, &areas, self.rules, budget, &mut report)?;
        let is_osm =
            [&self.roads, &self.sites].iter().any(|data| Format::of(data.file.bytes) == Some(Format::Osm));
        let credits = self.attribution.into_iter().chain(is_osm.then_some(OSM_CREDIT));
        let parts = instance::Parts { streets, sites, access, tariffs, rules: self.rules, report };
        parts.write(self.name, credits.collect())
    }
}
