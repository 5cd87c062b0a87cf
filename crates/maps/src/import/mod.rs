//! An import: it runs the stages in turn, along roads or between towns.

mod customers;
mod exchanges;
mod existing;
mod gathered;
mod inherited;
mod joints;
mod kept;
mod live;
mod request;
mod roads;
mod sites;
mod towns;
mod towns_served;

pub use request::{Import, Imported, Refusal, Unwritten};

use crate::error::quote;
use crate::read::gis::CRS_FLAG;
use crate::read::ledger::Ledger;
use crate::read::sheet::columns::Form;
use crate::read::sheet::currency;
use crate::read::{kinds, tags};
use crate::roads::rules::Rules;
use crate::{Budget, ImportError};

impl Import<'_> {
    /// An option that does not apply is refused, and not ignored.
    pub fn run(&self, budget: &Budget) -> Result<Imported, Refusal> {
        self.prepare(budget).map(Imported::in_memory)
    }

    /// The same, for a file that goes straight to a disk.
    pub fn prepare(&self, budget: &Budget) -> Result<Imported<Unwritten>, Refusal> {
        let ledger = Ledger::default();
        self.run_with(&ledger, budget).map_err(|fault| {
            let questions = ledger.questions();
            let asked = (!questions.is_empty()).then(|| kinds::in_words(&questions));
            let fault = Some(fault.to_string()).filter(|own| !own.is_empty());
            Refusal { message: Vec::from_iter(fault.into_iter().chain(asked)).join("\n"), questions }
        })
    }

    fn run_with(&self, ledger: &Ledger, budget: &Budget) -> Result<Imported<Unwritten>, ImportError> {
        let is_for_roads = self.tariffs.is_some()
            || self.barriers.is_some()
            || !self.keep.is_empty()
            || !self.exchanges.is_empty()
            || self.rules != Rules::default();
        let is_for_proposals = self.junctions || self.price_per_km.is_some();
        let files = [
            (Form::SITES, self.sites.first()),
            (Form::TOWNS, self.towns.as_ref()),
            (Form::ROUTES, self.routes.as_ref()),
            (Form::TARIFFS, self.tariffs.as_ref()),
        ];
        let files = files.into_iter().filter_map(|(form, file)| file.map(|_| form));
        let existing = self.towns.as_ref().and(self.existing.first()).map(|_| Form::EXISTING);
        let forms = Vec::from_iter(files.chain(existing));
        self.hints.columns.check(&forms)?;
        self.check_named_files()?;
        self.limit()?;
        let imported = match (self.roads.first(), self.sites.first(), &self.towns) {
            (Some(_), Some(_), None) if self.routes.is_none() && !is_for_proposals => {
                self.along_roads(ledger, budget)
            }
            (None, None, Some(towns)) if !is_for_roads && (self.routes.is_none() || !is_for_proposals) => {
                self.between_towns(towns, ledger, budget)
            }
            (None, None, Some(_)) if !is_for_roads => Err(ImportError(format!(
                "{} is only for proposed routes, and a file of routes has its own. Leave out one or the other",
                if self.junctions { "--junctions" } else { "--price-per-km" }
            ))),
            _ => Err(ImportError(
                "give either `roads` and `sites` or `towns`, with only their own options".into(),
            )),
        };
        // These are the cause of whatever else went wrong.
        let is_column = |name: &str| {
            forms
                .iter()
                .flat_map(|form| form.columns)
                .any(|own| own.contains(&name) && !Form::SITES.keys.concat().contains(own))
        };
        ledger
            .check_columns(|name| is_column(name) || self.hints.columns.names(name) || tags::is_read(name))?;
        ledger.check_flags()?;
        let mut imported = imported?;
        self.hints.columns.check_found(|heading| ledger.has_heading(heading))?;
        kinds::check_used(&self.hints, ledger)?;
        ledger.check_currencies(currency::is_same)?;
        let system = self.hints.crs.as_ref().and_then(|given| given.bare.as_ref());
        if system.is_some_and(|own| own.is_in_other_degrees()) && !ledger.is_taken(CRS_FLAG) {
            let fault = "--crs is for no file, since each has its own system, and `lat` and `lon` are in WGS 84. \
                         Name its file, as --crs FILE=SYSTEM, or leave it out";
            return Err(ImportError(fault.into()));
        }
        let [remarks, warnings] = ledger.close()?;
        imported.remarks.extend(remarks);
        imported.warnings.extend(warnings);
        Ok(imported)
    }

    fn check_named_files(&self) -> Result<(), ImportError> {
        let single =
            [&self.tariffs, &self.barriers, &self.avoid, &self.towns, &self.routes].into_iter().flatten();
        let several = [&self.roads, &self.sites, &self.exchanges, &self.existing].into_iter().flatten();
        let files = Vec::from_iter(single.chain(several).map(|own| own.file.name));
        let of_system = self.hints.crs.as_ref().and_then(|given| given.stranger(&files));
        match of_system.or(self.hints.decimal_mark.as_ref().and_then(|given| given.stranger(&files))) {
            Some(name) => Err(ImportError(format!("no file of this import is called {}", quote(name)))),
            None => Ok(()),
        }
    }
}
