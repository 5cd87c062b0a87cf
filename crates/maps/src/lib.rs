//! From a planner's files to an instance, and from an answer back to a plan that can be built.
//!
//! An imported instance is a SteinLib file. What the solver has no use for, such as names, rides in
//! its comments as a `legend`, so it reaches every peer with the job. This crate knows nothing of peers.

mod avoid;
mod budget;
mod choice;
pub mod curve;
mod draft;
mod earth;
mod error;
pub mod generate;
pub mod gis;
mod import;
mod join;
mod legend;
mod lineage;
mod parallel;
mod place;
pub mod plan;
mod roads;
mod sheet;
mod sites;
mod stamp;
mod table;
mod tags;
mod towns;
pub mod variant;

pub use budget::Budget;
pub use error::ImportError;
pub use import::{Import, Imported, Rules};
pub use legend::{brief_notes, is_of_roads, may_lack_notes, notes};
pub use plan::Atlas;
pub use table::{DecimalMark, Hints, Renames};

impl Import<'_> {
    /// An option that does not apply is refused, and not ignored.
    pub fn run(&self, budget: &Budget) -> Result<Imported, ImportError> {
        let is_for_roads =
            self.tariffs.is_some() || self.barriers.is_some() || self.rules != Rules::default();
        let is_for_proposals = self.junctions || self.price_per_km.is_some();
        let files = [
            ("sites", &self.sites),
            ("towns", &self.towns),
            ("routes", &self.routes),
            ("tariffs", &self.tariffs),
        ];
        let files = files.into_iter().filter_map(|(name, file)| file.as_ref().map(|_| name));
        let existing = self.towns.as_ref().and(self.existing.first()).map(|_| "existing");
        self.hints.columns.check(&Vec::from_iter(files.chain(existing)))?;
        let imported = match (&self.roads, &self.sites, &self.towns) {
            (Some(roads), Some(sites), None) if self.routes.is_none() && !is_for_proposals => {
                self.along_roads(roads, sites, budget)
            }
            (None, None, Some(towns)) if !is_for_roads && (self.routes.is_none() || !is_for_proposals) => {
                self.between_towns(towns, budget)
            }
            _ => Err(ImportError(
                "give either `roads` and `sites` or `towns`, with only their own options".into(),
            )),
        };
        let doubt = self.hints.crs.as_ref().map_or(Ok(()), gis::Crs::check_takers);
        imported.and_then(|imported| doubt.map(|()| imported))
    }
}
