//! Which of a file's cables are built. Its columns of statuses are found once, by their headings and by their values.
//!
//! Cable whose status is not understood is not free: the file is refused, with what to give.

use super::status_words::{Heading, Word, unbuilt_folder};
use super::words::HIGHWAY;
use crate::error::{first_few, quote, quote_all};
use crate::hashing::HashMap;
use crate::read::gis::{Fields, is_asked, is_of_plan, is_same_word};
use crate::read::ledger::Account;
use crate::read::sheet::columns::REMARKS;
use crate::read::sheet::renames::STATUS;
use crate::read::sheet::without_zero;
use crate::read::table::{Hints, yes_or_no};
use crate::read::word::is_blank;
use crate::{Budget, ImportError};
use indexmap::IndexMap;

/// A column with no more different values may be a status in some other language, so they are shown.
const FEW_VALUES: usize = 6;
const BYTES_PER_VALUE: usize = 200;
pub const CHOOSE: &str =
    "Name the column that counts as --column status=HEADING, or give --column status=none";

/// An attribute, and its value.
pub type Saying = (String, String);

pub enum Status {
    Built,
    Unbuilt(Saying),
    /// Nothing says what it is, so it counts as built. This may mean otherwise.
    Assumed(Saying),
}

struct Column {
    heading: Heading,
    /// Each value: how many cables have it, and what it means in a column of statuses.
    values: IndexMap<String, (usize, Word)>,
    /// What a blank means, if it is such a column.
    blank: Option<Word>,
}

pub struct Statuses<'a> {
    columns: IndexMap<String, Column>,
    /// The places of those that hold statuses.
    bound: Vec<usize>,
    /// Whether the user has said which counts, if any.
    is_settled: bool,
    hints: &'a Hints,
    /// The layer or the folders that the user asked for.
    asked: Option<&'a str>,
    account: Account<'a>,
    budget: &'a Budget<'a>,
}

/// A plan that is given as existing cable has been built, whatever its roads said of themselves. Its sheet has no `kind`.
fn is_planned_by_us(fields: &Fields) -> bool {
    let has_our_status = fields.text(&[STATUS]).is_some_and(|own| ["new", "existing"].contains(&&*own));
    is_of_plan(fields) || (has_our_status && fields.text(&["from_name", "premises_beyond"]).is_some())
}

fn sayings(fields: &Fields) -> impl Iterator<Item = Saying> {
    let all = fields
        .iter()
        .map(|(name, value)| (name.trim().to_lowercase(), Fields::plain(value).trim().to_owned()));
    all.filter(|(name, text)| name != HIGHWAY && !is_blank(text))
}

impl Hints {
    /// As `VALUE` or `HEADING=VALUE`.
    pub(super) fn says_built(&self, heading: &str, value: &str) -> bool {
        let is_it = |own: &str| is_same_word(own, value) || without_zero(value) == Some(own);
        let fits = |own: &String| {
            is_it(own)
                || own.split_once('=').is_some_and(|(name, own)| is_same_word(name, heading) && is_it(own))
        };
        self.built.iter().any(fits)
    }
}

impl Column {
    fn has(&self, is_it: impl Fn(Word) -> bool) -> bool {
        self.values.values().any(|&(_, word)| is_it(word))
    }

    /// Gives each value its meaning. Returns that of a blank, if it is a column of statuses.
    fn read(&mut self, name: &str, is_named: bool, hints: &Hints) -> Option<Word> {
        let flag = |text: &str| yes_or_no(text).or(text.eq_ignore_ascii_case("x").then_some(true));
        // Among years, a 0 is no no.
        let is_word =
            |text: &String| text.len() > 1 && text.chars().all(char::is_alphabetic) && flag(text).is_some();
        let are_flags =
            self.values.keys().all(|text| flag(text).is_some()) || self.values.keys().any(is_word);
        let flags = match self.heading {
            Heading::Flag { means_built, is_prefix } if is_prefix || are_flags => Some(means_built),
            _ => None,
        };
        // The user has then looked at the values, and the others are not built.
        let is_given = self.values.keys().any(|text| hints.says_built(name, text));
        let (heading, mut has_status) = (self.heading, false);
        for (text, (_, word)) in self.values.iter_mut().filter(|_| is_named || heading != Heading::Other) {
            *word = match (flags, flag(text) != Some(false)) {
                (Some(_), _) if flag(text).is_none() && !name.contains(':') => Word::Unknown,
                (Some(true), true) => Word::Built,
                (Some(false), false) => Word::Blank,
                (Some(_), _) => Word::Absent,
                _ if heading == Heading::Class && !is_named => {
                    Some(Word::alone(text)).filter(|&own| own > Word::Unknown).unwrap_or(Word::Blank)
                }
                _ => Word::of(text),
            };
            has_status |= *word != Word::Unknown && *word != Word::Blank && flag(text).is_none();
            if hints.says_built(name, text) {
                *word = Word::Built;
            } else if is_given && *word == Word::Unknown {
                *word = Word::Absent;
            }
        }
        // A column with a yes and no no can only be there to tell the blanks apart.
        let is_marked = flags == Some(true) && !self.has(|word| word != Word::Built);
        let is_status = is_named || heading == Heading::Status || flags.is_some() || has_status;
        is_status.then_some(if is_marked { Word::Absent } else { Word::Blank })
    }
}

impl<'a> Statuses<'a> {
    /// Of all the cables of one file.
    pub fn read(
        cables: impl Iterator<Item = Fields>,
        hints: &'a Hints,
        asked: Option<&'a str>,
        account: Account<'a>,
        budget: &'a Budget,
    ) -> Result<Self, ImportError> {
        let (mut columns, mut count) = (IndexMap::<String, Column>::new(), 0);
        for fields in cables.filter(|fields| !is_planned_by_us(fields)) {
            count += 1;
            for (name, text) in sayings(&fields) {
                let is_new = columns.get(&name).is_none_or(|own| !own.values.contains_key(&text));
                let of_column =
                    if columns.contains_key(&name) { 0 } else { 3 * BYTES_PER_VALUE + name.len() };
                budget.spend(if is_new { BYTES_PER_VALUE + text.len() + of_column } else { 0 })?;
                let new = |name: &String| Column {
                    heading: Heading::of(name),
                    values: IndexMap::new(),
                    blank: None,
                };
                columns
                    .entry(name)
                    .or_insert_with_key(new)
                    .values
                    .entry(text)
                    .or_insert((0, Word::Blank))
                    .0 += 1;
            }
        }
        let in_built = || {
            hints.built.iter().find_map(|own| {
                Some(own.split_once('=')?.0.trim().to_lowercase()).filter(|own| columns.contains_key(own))
            })
        };
        let named = hints.columns.choice(STATUS, |heading| columns.contains_key(heading));
        let named = named.map(|own| own.map(str::to_owned)).or_else(|| in_built().map(Some));
        named.iter().flatten().for_each(|heading| account.has_named(heading));
        for (name, column) in &mut columns {
            if named.as_ref().is_none_or(|own| own.as_ref() == Some(name)) {
                column.blank = column.read(name, named.is_some(), hints);
            }
        }
        // Beside a status that is understood, an `owner_status` with no word of one is about something else.
        let is_known = |word| word != Word::Unknown;
        if columns
            .values()
            .any(|own| own.heading == Heading::Status && own.blank.is_some() && own.has(is_known))
        {
            let others = columns.iter_mut().filter(|(name, own)| *name != STATUS && !own.has(is_known));
            others.for_each(|(_, own)| own.blank = None);
        }
        let bound = (0..columns.len()).filter(|&place| columns[place].blank.is_some()).collect();
        let statuses = Self { columns, bound, is_settled: named.is_some(), hints, asked, account, budget };
        statuses.say(count);
        Ok(statuses)
    }

    fn values(&self, name: &str) -> String {
        first_few(
            self.columns[name].values.iter().map(|(text, (count, _))| format!("{} ({count})", quote(text))),
        )
    }

    fn say(&self, count: usize) {
        let (bound, others): (Vec<_>, Vec<_>) = self.columns.iter().partition(|(_, own)| own.blank.is_some());
        if !bound.is_empty() {
            let columns = bound.iter().map(|(name, _)| format!("{} with {}", quote(name), self.values(name)));
            self.account.say(format!("whether cable is built is read from {}", first_few(columns)));
        } else if count > 0 {
            self.account
                .say(format!("no column is taken for a status, so all its cables ({count}) count as built"));
        }
        if !others.is_empty() {
            let (few, many): (Vec<_>, Vec<_>) =
                others.into_iter().partition(|(_, own)| own.values.len() <= FEW_VALUES);
            let few =
                few.iter().map(|(name, own)| format!("{} ({})", quote(name), quote_all(own.values.keys())));
            let names = first_few(few.chain(many.iter().map(|(name, _)| quote(name))));
            self.account.say(format!("not taken for a status: {names}"));
        }
    }

    /// Of one of them, which a message calls `name`.
    pub fn of(&self, name: &str, fields: &Fields, folders: &[String]) -> Result<Status, ImportError> {
        self.budget.go_on()?;
        let status = if is_planned_by_us(fields) { Ok(Status::Built) } else { self.stated(fields, folders) };
        status.map_err(|fault| ImportError::in_file(self.account.file, format!("{name}: {fault}")))
    }

    fn stated(&self, fields: &Fields, folders: &[String]) -> Result<Status, String> {
        let own: HashMap<_, _> = sayings(fields).collect();
        let says = |place: &usize| {
            let (name, column) = self.columns.get_index(*place)?;
            let text = own.get(name).map_or("", String::as_str);
            Some((name, text, column.values.get(text).map(|value| value.1).or(column.blank)?))
        };
        let said = Vec::from_iter(self.bound.iter().filter_map(says));
        let find = |is_it: fn(Word) -> bool| said.iter().find(|own| is_it(own.2));
        match (
            find(|word| word > Word::Unknown),
            find(|word| word == Word::Unknown),
            find(|word| word == Word::Built),
        ) {
            (Some(no), _, Some(yes)) => {
                let [yes, no] = [yes, no].map(|(name, text, _)| quote(&format!("{name}={text}")));
                Err(format!("{yes} says that it is built, and {no} that it is not. {CHOOSE}"))
            }
            (Some(&(name, text, _)), ..) => Ok(Status::Unbuilt((name.clone(), text.into()))),
            (_, Some((name, text, _)), _) => Err(format!(
                "it is not known whether cable whose {} is {} is built. That column has {}. Give each value that means built as \
                 --built VALUE, or name another column as --column status=HEADING, or give --column status=none",
                quote(name),
                quote(text),
                self.values(name)
            )),
            (.., Some(_)) => Ok(Status::Built),
            _ => {
                let is_lacking = |own: &&(&String, &str, Word)| {
                    own.1.is_empty() && self.columns[own.0].has(|word| word == Word::Built)
                };
                let blank = said.iter().find(is_lacking).map(|own| (own.0.clone(), String::new()));
                let hint = if self.is_settled { None } else { self.hinted(fields, folders)? };
                Ok(hint.or(blank).map_or(Status::Built, Status::Assumed))
            }
        }
    }

    /// Of one with no status. Whatever else calls it unbuilt is a guess either way, so the user is asked. A remark may mention anything.
    fn hinted(&self, fields: &Fields, folders: &[String]) -> Result<Option<Saying>, String> {
        let is_kept = |name: &str| {
            self.asked.is_some_and(|asked| is_asked(name, asked)) || self.hints.says_built("", name)
        };
        if let Some(folder) = unbuilt_folder(folders, Word::Unusable, is_kept) {
            return Err(format!(
                "it lies in {}, so it may not be built; choose a folder or a layer, as FILE:NAME",
                quote(folder)
            ));
        }
        let mut mention = None;
        let others = sayings(fields)
            .filter(|(name, text)| !self.hints.says_built(name, text) && !["from", "to"].contains(&&**name));
        for (name, text) in others.filter(|(_, text)| Word::within(text) > Word::Unknown) {
            let is_stated = |line: &str| {
                let pair =
                    line.split_once([':', '=']).filter(|(_, value)| Word::of(value.trim()) > Word::Unknown);
                pair.is_some_and(|(name, _)| Heading::of(&name.trim().to_lowercase()) != Heading::Other)
            };
            let is_label = ["name", "layer"].contains(&&*name)
                || Heading::of(&name) != Heading::Other
                || Word::alone(&text) > Word::Unknown;
            if text.split(['\n', ';', ',']).any(is_stated) || (is_label && !REMARKS.contains(&&*name)) {
                let [name, text] = [&name, &text].map(|own| quote(own));
                return Err(format!("its {name} is {text}, so it may not be built. {CHOOSE}"));
            }
            mention.get_or_insert((name, text));
        }
        // The user chose the file, as one may choose a folder.
        let file = self
            .account
            .file
            .rsplit('/')
            .next()
            .filter(|name| Word::within(name) > Word::Unknown && self.bound.is_empty());
        Ok(mention.or(file.map(|name| ("file".into(), name.into()))))
    }
}
