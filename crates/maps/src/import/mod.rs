//! An import: it runs the stages in turn, along roads or between towns.

mod existing;
mod request;
mod roads;
mod towns;

pub use request::{Import, Imported};

use crate::read::gis;
use crate::roads::rules::Rules;
use crate::{Budget, ImportError};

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
