//! One account of all that goes into an import (rule 12). Readers write here what they took each file to mean and what they
//! passed over, so no caller can lose it. What only all files together can show is checked once, at the end.

use crate::ImportError;
use crate::error::{all_or_faults, first_few, quote, quote_all};
use api::Question;
use indexmap::{IndexMap, IndexSet};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// What a layer is read for. Here that is only told apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Purpose(pub u8);

/// Files of one length that begin with the same so many bytes are one file.
const COMPARED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Ledger(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    remarks: IndexSet<String>,
    notes: IndexSet<String>,
    warnings: IndexSet<String>,
    /// Each file's layers or sheets, and whether some flag has read each.
    parts: IndexMap<(String, usize), IndexMap<String, bool>>,
    /// Of each layer that was read, its file's name and the features that no flag has taken so far.
    left: IndexMap<blake3::Hash, (String, BTreeMap<i64, Left>)>,
    /// A flag that names no file, a file that took it, and what that file would have meant without it.
    takers: IndexSet<(&'static str, (String, usize), Option<String>)>,
    /// Files, and their columns that could not be read.
    computed: IndexSet<(String, String)>,
    /// Those that the user named, and some file has.
    headings: IndexSet<String>,
    /// The attributes that tariffs ask for.
    priced: IndexSet<String>,
    /// Files, and the currencies of their amounts.
    currencies: IndexSet<(String, String)>,
    /// Each flag of an answer, with a value that is for a column of some layer.
    heeded: IndexMap<(&'static str, String), Heed>,
    questions: Vec<Question>,
    /// The headings that each layer declares. A feature has only those of its filled cells.
    columns: IndexMap<Layer, Vec<String>>,
    /// The headings under which some layer tells its features apart by their blanks.
    telling: IndexSet<(Purpose, String)>,
    /// Each is about a column that is blank throughout, and is asked if its heading is among those.
    in_case: Vec<((Purpose, String), Question)>,
}

/// A file's name and size, what it is read for, and the layer that the user picked.
type Layer = (String, usize, Purpose, Option<String>);

/// What became of an answer whose column some layer has. Of all layers, the last of these holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heed {
    /// No feature has its value, and it can have been meant for none.
    Idle,
    Doubtful,
    Met,
}

/// A feature that one flag passed over.
pub enum Left {
    /// It may well be meant for that flag. Unless another takes it, the import fails with this.
    Fault(String),
    /// It is counted under these words.
    Among(String),
}

/// One file's part of a ledger. A plan that is only looked at has none.
#[derive(Clone, Copy)]
pub struct Account<'a> {
    pub file: &'a str,
    /// Over HTTP, files may have one name, or none.
    pub size: usize,
    pub ledger: Option<&'a Ledger>,
}

impl Account<'_> {
    fn enter<T>(self, write: impl FnOnce(&mut Entries) -> T) {
        self.ledger.map(|ledger| write(&mut ledger.entries()));
    }

    /// Advice that names a flag of `import`, which no other command has.
    pub fn advise(self, flag: impl Display, otherwise: impl Display) -> String {
        if self.ledger.is_some() { flag.to_string() } else { otherwise.to_string() }
    }

    /// For whoever imports it.
    pub fn say(self, words: impl Display) {
        self.enter(|all| all.remarks.insert(format!("{}: {words}.", self.file)));
    }

    /// Of what may be a mistake in the file.
    pub fn warn(self, words: impl Display) {
        self.enter(|all| all.warnings.insert(format!("{}: {words}", self.file)));
    }

    /// For every reader of the plan too. Notes travel with a job, and the file's folders are nobody else's business.
    pub fn note(self, words: impl Display) {
        let name = self.file.rsplit('/').next().unwrap_or_default();
        self.enter(|all| all.notes.insert(format!("{name} {words}.")));
    }

    /// A flag reads one of its layers or sheets.
    pub fn pick(self, parts: &[String], chosen: &str) {
        self.enter(|all| {
            let known = all.parts.entry((self.file.into(), self.size)).or_default();
            parts.iter().for_each(|name| *known.entry(name.clone()).or_default() |= name == chosen);
        });
    }

    /// A flag has taken all features of this layer but those that are `left`.
    pub fn claim(self, bytes: &[u8], layer: &str, mut left: BTreeMap<i64, Left>) {
        self.enter(|all| {
            let mut key = blake3::Hasher::new();
            key.update(&bytes.len().to_le_bytes()).update(&bytes[..bytes.len().min(COMPARED_BYTES)]);
            let key = key.update(layer.as_bytes()).finalize();
            let Some((_, earlier)) = all.left.get_mut(&key) else {
                all.left.insert(key, (self.file.into(), left));
                return;
            };
            earlier.retain(|number, own| match left.remove(number) {
                Some(fault @ Left::Fault(_)) => {
                    *own = fault;
                    true
                }
                other => other.is_some(),
            });
        });
    }

    /// It took a flag that names no file. `otherwise` is what it suggests by itself, if anything.
    pub fn take(self, flag: &'static str, otherwise: Option<&str>) {
        self.enter(|all| {
            all.takers.insert((flag, (self.file.into(), self.size), otherwise.map(str::to_owned)))
        });
    }

    pub fn heed(self, flag: &'static str, answer: &str, heed: Heed) {
        self.enter(|all| {
            let known = all.heeded.entry((flag, answer.into())).or_insert(heed);
            *known = heed.max(*known);
        });
    }

    /// The import goes on only to find its other questions.
    pub fn ask(self, question: Question) {
        self.enter(|all| all.questions.push(question));
    }

    /// The same, if some other layer's blanks under that heading [tell](Self::blanks_tell).
    pub fn ask_in_case(self, purpose: impl Into<Purpose>, heading: &str, question: Question) {
        self.enter(|all| all.in_case.push(((purpose.into(), heading.into()), question)));
    }

    pub fn blanks_tell(self, purpose: impl Into<Purpose>, heading: &str) {
        self.enter(|all| all.telling.insert((purpose.into(), heading.into())));
    }

    fn layer(self, purpose: impl Into<Purpose>, layer: Option<&str>) -> Layer {
        (self.file.into(), self.size, purpose.into(), layer.map(str::to_owned))
    }

    pub fn declare<'h>(
        self,
        purpose: impl Into<Purpose>,
        layer: Option<&str>,
        headings: impl Iterator<Item = &'h String>,
    ) {
        let headings = headings.map(|own| own.trim().to_lowercase());
        self.enter(|all| all.columns.entry(self.layer(purpose, layer)).or_default().extend(headings));
    }

    /// In lower case.
    pub fn declared(self, purpose: impl Into<Purpose>, layer: Option<&str>) -> IndexSet<String> {
        let own = |ledger: &Ledger| ledger.entries().columns.get(&self.layer(purpose, layer)).cloned();
        self.ledger.and_then(own).into_iter().flatten().collect()
    }

    pub fn computed(self, column: &str) {
        self.enter(|all| all.computed.insert((self.file.into(), column.into())));
    }

    pub fn prices_by(self, attribute: &str) {
        self.enter(|all| all.priced.insert(attribute.into()));
    }

    pub fn counts_in(self, currency: &str) {
        self.enter(|all| all.currencies.insert((self.file.into(), currency.into())));
    }

    pub fn has_named(self, heading: &str) {
        self.enter(|all| all.headings.insert(heading.into()));
    }
}

impl Ledger {
    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn notes(&self) -> Vec<String> {
        self.entries().notes.iter().cloned().collect()
    }

    /// A column that could not be read must be of no use.
    pub fn check_columns(&self, is_read: impl Fn(&str) -> bool) -> Result<(), ImportError> {
        let all = self.entries();
        let is_needed = |name: String| is_read(&name) || all.priced.contains(&name);
        let Some((file, name)) = all.computed.iter().find(|(_, name)| is_needed(name.trim().to_lowercase()))
        else {
            return Ok(());
        };
        Err(ImportError::in_file(
            file,
            format!(
                "its column {} is computed and not stored, or of a type that is not read; export the layer",
                quote(name)
            ),
        ))
    }

    pub fn heed_of(&self, flag: &'static str, answer: &str) -> Option<Heed> {
        self.entries().heeded.get(&(flag, answer.into())).copied()
    }

    pub fn questions(&self) -> Vec<Question> {
        let all = self.entries();
        let due = all.in_case.iter().filter(|own| all.telling.contains(&own.0)).map(|own| &own.1);
        all.questions.iter().chain(due).cloned().collect()
    }

    /// For when all the files have been read, and before the long work. The questions are all that there is to say.
    pub fn require_answers(&self) -> Result<(), ImportError> {
        if self.questions().is_empty() { Ok(()) } else { Err(ImportError(String::new())) }
    }

    pub fn has_heading(&self, heading: &str) -> bool {
        self.entries().headings.contains(heading)
    }

    pub fn is_taken(&self, flag: &str) -> bool {
        self.entries().takers.iter().any(|taker| taker.0 == flag)
    }

    /// Revenues are set against costs, and nothing is converted.
    pub fn check_currencies(&self, is_same: fn(&str, &str) -> bool) -> Result<(), ImportError> {
        let all = &self.entries().currencies;
        for (file, own) in all {
            if let Some((other, theirs)) = all.iter().find(|other| !is_same(own, &other.1)) {
                let fault = format!(
                    "its amounts are in {own}, and those of {other} in {theirs}; give them all in one currency"
                );
                return Err(ImportError::in_file(file, fault));
            }
        }
        Ok(())
    }

    /// A flag that one file needs must not change what another means.
    pub fn check_flags(&self) -> Result<(), ImportError> {
        let takers = &self.entries().takers;
        for (flag, file, otherwise) in takers {
            let other =
                takers.iter().find(|other| other.0 == *flag && other.1 != *file && other.2 != *otherwise);
            if let Some((otherwise, (_, (other, _), _))) = otherwise.as_ref().zip(other) {
                let fault = format!(
                    "{flag} is taken for {other}, and may or may not be for {otherwise}. Name each file that it is for, as {flag} FILE=VALUE"
                );
                return Err(ImportError::in_file(&file.0, fault));
            }
        }
        Ok(())
    }

    /// Every feature was taken, or is named, or fails the import. Returns the remarks and the warnings.
    pub fn close(&self) -> Result<[IndexSet<String>; 2], ImportError> {
        let Entries { mut remarks, mut warnings, parts, left, .. } = std::mem::take(&mut *self.entries());
        for ((file, _), parts) in parts {
            let unread = quote_all(parts.iter().filter(|(_, is_read)| !**is_read).map(|(name, _)| name));
            remarks.extend(
                (!unread.is_empty())
                    .then(|| format!("{file}: these layers or sheets are not read: {unread}.")),
            );
        }
        for (file, features) in left.into_values() {
            let mut counts = IndexMap::<_, usize>::new();
            all_or_faults(features.into_values().map(|feature| match feature {
                Left::Fault(fault) => Err(ImportError::in_file(&file, fault)),
                Left::Among(words) => {
                    *counts.entry(words).or_default() += 1;
                    Ok(())
                }
            }))?;
            if !counts.is_empty() {
                let counts = first_few(counts.iter().map(|(words, count)| format!("{words} ({count})")));
                warnings.insert(format!("{file}: left out, since no flag takes them: {counts}"));
            }
        }
        Ok([remarks, warnings])
    }
}
