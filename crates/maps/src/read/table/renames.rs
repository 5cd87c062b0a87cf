//! The headings that a user names for the columns that an import reads.

use crate::ImportError;
use crate::error::quote;
use crate::read::gis::{Feature, Fields};
use crate::read::sheet::Sheet;
use crate::read::sheet::columns::*;

const OF_SITES: &[Column] =
    &[ID, NAME, LATITUDE, LONGITUDE, X, Y, SERVE, REVENUE, PREMISES, REQUIRED, SOURCE];
/// By what the user calls each file.
const FILES: [(&str, &[Column]); 5] = [
    ("sites", OF_SITES),
    ("towns", OF_SITES),
    ("routes", &[FROM, TO, COST]),
    ("existing", &[FROM, TO]),
    ("tariffs", &[PRICE]),
];

/// Each column, with its heading in lower case.
#[derive(Clone, Default)]
pub struct Renames(Vec<(Column, String)>);

impl Renames {
    /// Each is `COLUMN=HEADING`.
    pub fn parse<'a>(texts: impl IntoIterator<Item = &'a String>) -> Result<Self, ImportError> {
        let (known, mut all) = (|| [0, 2, 4].into_iter().flat_map(|file| FILES[file].1), Self::default());
        for text in texts {
            let lower = text.to_lowercase();
            let (name, heading) =
                lower.split_once('=').map_or(("", ""), |(name, heading)| (name.trim(), heading.trim()));
            let column = known()
                .find(|column| column[0] == name)
                .filter(|_| !heading.is_empty())
                .ok_or_else(|| {
                    let names = Vec::from_iter(known().map(|column| column[0])).join(", ");
                    ImportError(format!(
                        "{}: expected COLUMN=HEADING, for one of the columns {names}",
                        quote(text)
                    ))
                })?;
            if all.0.iter().any(|(own, _)| own == column) {
                return Err(ImportError(format!("the column `{name}` is named twice")));
            }
            all.0.push((column, heading.into()));
        }
        Ok(all)
    }

    /// One that none of these files has would be ignored.
    pub fn check(&self, files: &[&str]) -> Result<(), ImportError> {
        let is_read = |column| files.iter().any(|file| self.of(file).0.iter().any(|own| own.0 == column));
        match self.0.iter().find(|(column, _)| !is_read(*column)) {
            Some((column, _)) => {
                Err(ImportError(format!("no file of this import has a column `{}`", column[0])))
            }
            None => Ok(()),
        }
    }

    pub(super) fn of(&self, file: &str) -> Self {
        let columns = FILES.iter().find(|own| own.0 == file).map_or(&[][..], |own| own.1);
        Self(self.0.iter().filter(|(column, _)| columns.contains(column)).cloned().collect())
    }

    /// Only those whose headings are there.
    pub(super) fn that_fit(
        mut self,
        has: impl Fn(&str) -> bool,
        must: Option<&str>,
    ) -> Result<Self, ImportError> {
        let missing = self.0.extract_if(.., |(_, heading)| !has(heading)).last();
        match missing.zip(must) {
            Some(((column, heading), file)) => Err(ImportError::in_file(
                file,
                format!("it has no {} to take for `{}`", quote(&heading), column[0]),
            )),
            None => Ok(self),
        }
    }

    /// A heading may stand for several columns. One that would be taken in place of a named one steps aside.
    fn names(&self, heading: &str) -> Vec<String> {
        let own = heading.trim().to_lowercase();
        let names =
            Vec::from_iter(self.0.iter().filter(|named| named.1 == own).map(|named| named.0[0].to_owned()));
        let names_any = |columns: [Column; 2]| self.0.iter().any(|named| columns.contains(&named.0));
        let is_rival = self.0.iter().any(|named| named.0.contains(&&*own))
            || (names_any([X, Y]) && [LATITUDE, LONGITUDE].concat().contains(&&*own));
        if names.is_empty() {
            vec![if is_rival { format!("own_{heading}") } else { heading.into() }]
        } else {
            names
        }
    }

    pub(super) fn in_sheet(&self, sheet: &mut Sheet) {
        for column in (0..sheet.headings.len()).filter(|_| !self.0.is_empty()) {
            let mut names = self.names(&sheet.headings[column]);
            sheet.headings[column] = names.remove(0);
            for name in names {
                for row in &mut sheet.rows {
                    let cell = row.cells.get(column).cloned().unwrap_or_default();
                    row.cells.resize(row.cells.len().max(sheet.headings.len()), Default::default());
                    row.cells.insert(sheet.headings.len(), cell);
                }
                sheet.headings.push(name);
            }
        }
    }

    pub(super) fn in_layer(&self, features: &mut [Feature]) {
        for feature in features.iter_mut().filter(|_| !self.0.is_empty()) {
            let mut renamed = Fields::default();
            for (name, value) in feature.attributes.fields().iter() {
                self.names(name).iter().for_each(|name| renamed.set(name, value));
            }
            feature.attributes = renamed.into();
        }
    }
}
