//! What an import is given, from the command line or the page, and what it gives back.

use crate::model::draft::Draft;
use crate::model::form::Form;
use crate::model::limit::{Limit, TooFar};
use crate::parallel::drop_aside;
use crate::read::gis::write::Layer;
use crate::read::gis::{Dataset, Reader};
use crate::read::ledger::Ledger;
use crate::read::table::Hints;
use crate::roads::rules::Rules;
use crate::{Budget, ImportError};
use std::io;

/// Either `roads` and `sites`, or `towns`.
#[derive(Default)]
pub struct Import<'a> {
    pub name: &'a str,
    /// Where the data is from. Every plan carries it.
    pub attribution: Option<&'a str>,
    pub hints: Hints,
    /// Cable that is built already.
    pub existing: Vec<Dataset<'a>>,
    pub avoid: Option<Dataset<'a>>,
    /// The most metres of cable between a site and its exchange.
    pub max_route: Option<f64>,
    pub too_far: Option<TooFar>,
    /// Whether every site is protected, whatever its `protect` says.
    pub protects_all: bool,

    /// The files of each of these three may overlap.
    pub roads: Vec<Dataset<'a>>,
    pub sites: Vec<Dataset<'a>>,
    /// Sites that are all exchanges.
    pub exchanges: Vec<Dataset<'a>>,
    pub tariffs: Option<Dataset<'a>>,
    /// Rivers and railways, besides those of an extract of OpenStreetMap that has the roads.
    pub barriers: Option<Dataset<'a>>,
    pub rules: Rules,
    /// Columns that go into the instance though nothing reads them, or `all`.
    pub keep: Vec<String>,

    pub towns: Option<Dataset<'a>>,
    /// Without them, straight lines between neighbouring towns are proposed.
    pub routes: Option<Dataset<'a>>,
    /// Whether a junction is proposed too, wherever one would shorten the cable between three neighbours.
    pub junctions: bool,
    /// Of proposed routes. Without it a kilometre costs 1.
    pub price_per_km: Option<f64>,
}

impl Import<'_> {
    pub(super) fn limit(&self) -> Result<Option<Limit>, ImportError> {
        Limit::of(self.max_route, self.too_far)
    }

    pub(crate) fn reader<'a>(&'a self, ledger: &'a Ledger, budget: &'a Budget) -> Reader<'a> {
        Reader {
            crs: self.hints.crs.as_ref(),
            renames: &self.hints.columns,
            ledger: Some(ledger),
            ..Reader::plain(budget)
        }
    }
}

#[derive(Default)]
pub struct Imported<F = String> {
    /// A SteinLib file.
    pub file: F,
    /// What was read and joined, and whether the routes were only proposed.
    pub remarks: Vec<String>,
    /// What may be a mistake in the files.
    pub warnings: Vec<String>,
    /// Why the towns cannot all be joined.
    pub obstacle: Option<String>,
    /// What was skipped, joined or out of reach, if the import was of roads.
    pub report: Option<Layer>,
}

/// A country's file is gigabytes, and need not be in memory.
pub struct Unwritten {
    pub(super) draft: Draft,
    pub(super) name: String,
}

impl Unwritten {
    pub fn edges(&self) -> usize {
        self.draft.edges.len()
    }

    /// Returns how many bytes it has. With no `form` that goes by its size.
    pub fn write(self, form: Option<Form>, out: &mut dyn io::Write) -> io::Result<usize> {
        let bytes = self.draft.write(&self.name, form, out);
        drop_aside(self.draft);
        bytes
    }
}

impl Imported<Unwritten> {
    /// With no `form` that goes by its size.
    pub fn in_form(self, form: Option<Form>) -> Imported<Vec<u8>> {
        self.written(|draft, name| draft.bytes(name, form))
    }

    pub(super) fn in_memory(self) -> Imported {
        self.written(Draft::file)
    }

    fn written<F>(mut self, write: impl FnOnce(&Draft, &str) -> F) -> Imported<F> {
        let draft = std::mem::take(&mut self.file.draft);
        let file = write(&draft, &self.file.name);
        drop_aside(draft);
        self.with_file(file)
    }
}

impl<F> Imported<F> {
    pub(crate) fn with_file<G>(self, file: G) -> Imported<G> {
        let Self { remarks, warnings, obstacle, report, .. } = self;
        Imported { file, remarks, warnings, obstacle, report }
    }
}

/// Why there is no instance.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// With any questions, in words.
    pub message: String,
    pub questions: Vec<api::Question>,
}
