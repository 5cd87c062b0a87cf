//! The headings that a user names for the columns that an import reads.

use super::columns::{Column, Form, REVERSE_COST, SHAPE, SOURCE, TARGET};
use crate::ImportError;
use crate::error::quote;

pub const STATUS: &str = "status";
/// Any layer may have these, so each may be named several times, and counts for the files that have that heading.
const OF_LAYERS: [&str; 3] = [STATUS, "class", SHAPE[0]];
/// In place of a heading: a file that has no named one has no such column.
const NONE: &str = "none";

/// Each column's name, with its heading in lower case.
#[derive(Clone, Default)]
pub struct Renames(Vec<(&'static str, String)>);

pub static NO_RENAMES: Renames = Renames(Vec::new());

fn is_of_sites(name: &str) -> bool {
    Form::SITES.columns.iter().any(|column| column[0] == name)
}

impl Renames {
    /// Each is `COLUMN=HEADING`.
    pub fn parse<'a>(texts: impl IntoIterator<Item = &'a String>) -> Result<Self, ImportError> {
        let columns =
            [Form::SITES.columns, &Form::ROUTES.columns[..3], &[REVERSE_COST], Form::TARIFFS.columns]
                .concat();
        let known = Vec::from_iter(columns.iter().map(|column| column[0]).chain(OF_LAYERS));
        let mut all = Self::default();
        for text in texts {
            let lower = text.to_lowercase();
            let (name, heading) =
                lower.split_once('=').map_or(("", ""), |(name, heading)| (name.trim(), heading.trim()));
            let Some(&name) = known.iter().find(|own| **own == name && !heading.is_empty()) else {
                let (text, names) = (quote(text), known.join(", "));
                return Err(ImportError(format!(
                    "{text}: expected COLUMN=HEADING, for one of the columns {names}"
                )));
            };
            if OF_LAYERS.contains(&name) {
                all.0.extend(heading.split(';').map(|heading| (name, heading.trim().into())));
            } else if all.all(name).next().is_some() {
                return Err(ImportError(format!("the column `{name}` is named twice")));
            } else {
                all.0.push((name, heading.into()));
            }
        }
        Ok(all)
    }

    /// One that none of these files has would be ignored.
    pub(crate) fn check(&self, forms: &[Form]) -> Result<(), ImportError> {
        let is_read = |name| forms.iter().flat_map(|form| form.columns).any(|column| column[0] == name);
        match self.0.iter().find(|(name, _)| !OF_LAYERS.contains(name) && !is_read(*name)) {
            Some((name, _)) => Err(ImportError(format!("no file of this import has a column `{name}`"))),
            None => Ok(()),
        }
    }

    /// The same for the columns of layers, once all are read.
    pub(crate) fn check_found(&self, is_found: impl Fn(&str) -> bool) -> Result<(), ImportError> {
        let is_none = |name: &str, heading: &str| heading == NONE && name != OF_LAYERS[1];
        match self
            .0
            .iter()
            .find(|(name, own)| OF_LAYERS.contains(name) && !is_none(name, own) && !is_found(own))
        {
            Some((name, heading)) => {
                Err(ImportError(format!("no file has {} to take for `{name}`", quote(heading))))
            }
            None => Ok(()),
        }
    }

    /// Those that hold for one of several files of sites, which `has` these headings. The others may be for another file.
    pub(crate) fn for_file(&self, has: impl Fn(&str) -> bool) -> Self {
        let holds = |(name, heading): &&(&str, String)| {
            !is_of_sites(name) || (*name, &**heading) == (SOURCE[0], NONE) || has(heading)
        };
        Self(self.0.iter().filter(holds).cloned().collect())
    }

    /// Each that is for sites, with its heading.
    pub(crate) fn of_sites(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let all = self.0.iter().map(|(name, heading)| (*name, &**heading));
        all.filter(|&own| is_of_sites(own.0) && own != (SOURCE[0], NONE))
    }

    pub(crate) fn all(&self, name: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |own| own.0 == name).map(|own| &*own.1)
    }

    pub(crate) fn names(&self, heading: &str) -> bool {
        self.0.iter().any(|own| own.1 == heading)
    }

    /// The `source` that a user names is an exchange's, and no end of an edge.
    fn given(&self, form: Form, column: Column) -> Option<&str> {
        self.all(column[0]).next().filter(|_| column != SOURCE || !form.columns.contains(&TARGET))
    }

    pub(crate) fn of(&self, form: Form, column: Column) -> Option<&str> {
        self.given(form, column).filter(|_| !self.denies(form, column))
    }

    /// Whether the user says that the column of this name means something else. Only `source` may.
    pub(crate) fn denies(&self, form: Form, column: Column) -> bool {
        column == SOURCE && self.given(form, column) == Some(NONE)
    }

    /// For a column of layers: the named heading that this file has, or `Some(None)` if it is to have none.
    pub(crate) fn choice(&self, name: &'static str, has: impl Fn(&str) -> bool) -> Option<Option<&str>> {
        let own = self.all(name).find(|heading| has(heading));
        (own.is_some() || self.all(name).any(|heading| heading == NONE)).then_some(own)
    }
}
