//! Which of a file's cables are built. Its columns of statuses are found once, by their headings and by their values.
//!
//! Cable whose status is not understood is not free: the file is refused, with what to give.

use super::progress::{self, EMPTIED, NEW, is_planned_by_us, sayings, was_there};
use super::status_column::{Column, FEW_VALUES, fits, in_an_unknown_language, may_end_later};
use super::status_words::{Heading, Word, is_plainly_built, unbuilt_folder};
use crate::error::{first_few, quote, quote_all};
use crate::hashing::{HashMap, HashSet};
use crate::read::gis::{Fields, PREMISES_BEYOND, is_asked, is_same_word};
use crate::read::ledger::{Account, Heed};
use crate::read::sheet::columns::REMARKS;
use crate::read::sheet::renames::STATUS;
use crate::read::table::Hints;
use crate::{Budget, ImportError};
use indexmap::IndexMap;

/// The headings of a road's status, also as a Shapefile cuts them.
pub(super) const USUAL: [&str; 6] =
    [STATUS, "lifecycle", "road_status", "road_statu", "lifecycle_status", "lifecycle_"];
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

/// Why the user is asked, and the attribute that is the cause, if one is.
struct Doubt(String, Option<Saying>);

pub struct Statuses<'a> {
    columns: IndexMap<String, Column>,
    /// The places of those that hold statuses.
    bound: Vec<usize>,
    /// Whether the user has said which counts.
    is_named: bool,
    /// Whether the user has said that none does. That may be meant for another file, so it only settles doubts.
    is_lenient: bool,
    /// Other columns in which some cable is called built, with that word.
    marked: HashMap<String, String>,
    /// A folder that is called so.
    marked_folder: Option<String>,
    /// The columns in which a plan says how far its works are. With none, all of it is built.
    of_plan: HashSet<String>,
    /// Those of the other cables. Where the two were merged, a blank in the other's column says nothing.
    of_layer: HashSet<String>,
    hints: &'a Hints,
    /// The layer or the folders that the user asked for.
    asked: Option<&'a str>,
    account: Account<'a>,
    budget: &'a Budget<'a>,
}

/// Finds those that hold statuses.
fn bind(columns: &mut IndexMap<String, Column>, named: Option<&String>, hints: &Hints) {
    for (name, column) in columns.iter_mut().filter(|(name, _)| named.is_none_or(|own| own == *name)) {
        column.blank = column.read(name, named.is_some(), hints);
    }
    let is_known = |word| word != Word::Unknown;
    if !columns.values().any(|own| own.blank.is_some() && own.has(|word| word == Word::Built)) {
        for (name, column) in
            columns.iter_mut().filter(|(name, own)| named.is_none() && own.may_hold_codes(name))
        {
            column.heading = Heading::Status;
            column.blank = column.read(name, false, hints);
        }
    }
    // Beside a status that is understood, an `owner_status` with no word of one is about something else.
    let statuses = || columns.values().filter(|own| own.heading == Heading::Status && own.blank.is_some());
    let (has_known, has_telling) =
        (statuses().any(|own| own.has(is_known)), statuses().any(Column::is_telling));
    for (_, own) in columns.iter_mut().filter(|(name, _)| *name != STATUS) {
        if (has_known && !own.has(is_known)) || (has_telling && !own.is_telling()) {
            own.blank = None;
        }
    }
}

impl<'a> Statuses<'a> {
    /// Of all the cables of one file, each with its folders.
    pub fn read<'b>(
        cables: impl Iterator<Item = (Fields, &'b [String])>,
        hints: &'a Hints,
        asked: Option<&'a str>,
        account: Account<'a>,
        budget: &'a Budget,
    ) -> Result<Self, ImportError> {
        let (mut columns, mut count) = (IndexMap::<String, Column>::new(), 0);
        let mut marked_folder = None;
        let (mut has_finished, mut has_status, mut still_new, mut emptied) = (false, false, 0, 0);
        let (mut of_plan, mut of_layer) = (HashSet::default(), HashSet::default());
        for (mut fields, mut folders) in cables {
            let (mut filled, mut heading) = (&mut of_layer, Heading::of as fn(&str) -> Heading);
            if is_planned_by_us(&fields) {
                has_status |= fields.text(&[STATUS]).is_some();
                emptied +=
                    usize::from(fields.text(&[STATUS]).is_none() && fields.text(PREMISES_BEYOND).is_some());
                still_new += usize::from(fields.text(&[STATUS]).as_deref() == Some(NEW));
                let noted = progress::notes(&fields, hints);
                if was_there(&fields) || noted.iter().next().is_none() {
                    continue;
                }
                has_finished |= noted.text(&[STATUS]).is_some_and(|own| Word::of(&own) <= Word::Unknown);
                (fields, folders, filled, heading) = (noted, &[], &mut of_plan, progress::heading);
            }
            marked_folder =
                marked_folder.or_else(|| folders.iter().find(|own| is_plainly_built(own)).cloned());
            count += 1;
            for (name, text) in sayings(&fields) {
                let is_new = columns.get(&name).is_none_or(|own| !own.values.contains_key(&text));
                let of_column =
                    if columns.contains_key(&name) { 0 } else { 3 * BYTES_PER_VALUE + name.len() };
                budget.spend(if is_new { BYTES_PER_VALUE + text.len() + of_column } else { 0 })?;
                filled.insert(name.clone());
                let new =
                    |name: &String| Column { heading: heading(name), values: IndexMap::new(), blank: None };
                columns
                    .entry(name)
                    .or_insert_with_key(new)
                    .values
                    .entry(text)
                    .or_insert((0, Word::Blank))
                    .0 += 1;
            }
        }
        // A plan gives each cable a status, so whoever rubbed out some meant something by it.
        if has_status && emptied > 0 {
            let new = Column { heading: Heading::Status, values: IndexMap::new(), blank: None };
            columns.entry(STATUS.into()).or_insert(new).values.insert(EMPTIED.into(), (emptied, Word::Blank));
            of_plan.insert(STATUS.into());
            has_finished = true;
        }
        // Beside `built`, a plan's own `new` may mean that it is not.
        if let Some(column) = columns.get_mut(STATUS).filter(|_| has_finished && still_new > 0) {
            column.values.insert(NEW.into(), (still_new, Word::Blank));
        }
        let in_built = || {
            hints.built.iter().find_map(|own| {
                Some(own.split_once('=')?.0.trim().to_lowercase()).filter(|own| columns.contains_key(own))
            })
        };
        let named = hints.columns.choice(STATUS, |heading| columns.contains_key(heading));
        let is_lenient = named == Some(None);
        let named = named.flatten().map(str::to_owned).or_else(in_built);
        named.iter().for_each(|heading| account.has_named(heading));
        bind(&mut columns, named.as_ref(), hints);
        let bound = (0..columns.len()).filter(|&place| columns[place].blank.is_some()).collect();
        let others =
            columns.iter().filter(|(name, own)| own.blank.is_none() && !REMARKS.contains(&name.as_str()));
        let mark = |(name, own): (&String, &Column)| {
            Some((name.clone(), own.values.keys().find(|text| is_plainly_built(text))?.clone()))
        };
        let (marked, is_named) = (others.filter_map(mark).collect(), named.is_some());
        let statuses = Self {
            columns,
            bound,
            is_named,
            is_lenient,
            marked,
            marked_folder,
            of_plan,
            of_layer,
            hints,
            asked,
            account,
            budget,
        };
        statuses.say(count);
        statuses.heed();
        Ok(statuses)
    }

    /// That no word of a status was found shows nothing in a language that the lists lack. `has_use` are the columns that are read as something else.
    pub fn require_a_known_language(&self, has_use: impl Fn(&str) -> bool) -> Result<(), ImportError> {
        let is_open = self.bound.is_empty() && self.marked.is_empty() && !self.is_lenient;
        let Some(name) = in_an_unknown_language(&self.columns, has_use).filter(|_| is_open) else {
            return Ok(());
        };
        let fault = format!(
            "it is not known whether {} says which cable is built. It has {}. If it does, give each value that means built as \
             --built HEADING=VALUE. If no column does, give --column status=none",
            quote(name),
            self.values(name)
        );
        Err(ImportError::in_file(self.account.file, fault))
    }

    /// What became of each `--built`.
    fn heed(&self) {
        let is_in = |given: &str, is_bound: bool| {
            let mut columns = self.columns.iter().filter(|(_, own)| own.blank.is_some() == is_bound);
            columns.any(|(name, own)| own.values.keys().any(|text| fits(given, name, text)))
        };
        let is_any_used = self.hints.built.iter().any(|given| is_in(given, true));
        for given in &self.hints.built {
            let could_have = |(name, own): (&String, &Column)| {
                own.blank.is_some()
                    && given.split_once('=').is_none_or(|(heading, _)| is_same_word(heading, name))
            };
            if is_in(given, true) {
                self.account.heed(given, Heed::Used);
            } else if !is_any_used && is_in(given, false) {
                self.account.heed(given, Heed::Missed);
            } else if self.columns.iter().any(could_have) {
                self.account.heed(given, Heed::NotNeeded);
            }
        }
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
        let status = match is_planned_by_us(fields) {
            true if self.of_plan.is_empty() || was_there(fields) => Ok(Status::Built),
            true => {
                let is_emptied = self.columns.get(STATUS).is_some_and(|own| own.values.contains_key(EMPTIED));
                let status = fields.text(&[STATUS]).or(is_emptied.then(|| EMPTIED.into()));
                self.stated(&progress::notes(fields, self.hints).with(STATUS, status), &[], &self.of_plan)
            }
            false => self.stated(fields, folders, &self.of_layer),
        };
        status.or_else(|Doubt(fault, saying)| match saying.filter(|_| self.is_lenient) {
            Some(saying) => Ok(Status::Assumed(saying)),
            None => Err(ImportError::in_file(self.account.file, format!("{name}: {fault}"))),
        })
    }

    fn stated(&self, fields: &Fields, folders: &[String], filled: &HashSet<String>) -> Result<Status, Doubt> {
        let own: HashMap<_, _> = sayings(fields).collect();
        let says = |place: &usize| {
            let (name, column) = self.columns.get_index(*place).filter(|own| filled.contains(own.0))?;
            let text = own.get(name).map_or("", String::as_str);
            Some((name, text, column.values.get(text).map(|value| value.1).or(column.blank)?))
        };
        let mut said = Vec::from_iter(self.bound.iter().filter_map(says));
        if said.iter().any(|own| own.2 == Word::Built) {
            said.retain(|&(name, text, word)| word != Word::Unknown || !may_end_later(name, text));
        }
        let find = |is_it: fn(Word) -> bool| said.iter().find(|own| is_it(own.2));
        match (
            find(|word| word > Word::Unknown),
            find(|word| word == Word::Unknown),
            find(|word| word == Word::Built),
        ) {
            (Some(no), _, Some(yes)) => {
                let saying = (no.0.clone(), no.1.into());
                let [yes, no] = [yes, no].map(|(name, text, _)| quote(&format!("{name}={text}")));
                Err(Doubt(
                    format!("{yes} says that it is built, and {no} that it is not. {CHOOSE}"),
                    Some(saying),
                ))
            }
            (Some(&(name, text, _)), ..) => Ok(Status::Unbuilt((name.clone(), text.into()))),
            (_, Some(&(name, text, _)), _) if may_end_later(name, text) => Err(Doubt(
                format!(
                    "its {} is {}, which may be still to come. If such cable is in use, give --column status=none. If all \
                     cable with a date there is gone, name that column as --column status=HEADING",
                    quote(name),
                    quote(text)
                ),
                Some((name.clone(), text.into())),
            )),
            (_, Some(&(name, text, _)), _) => Err(Doubt(
                format!(
                    "it is not known whether cable whose {} is {} is built. That column has {}. Give each value that means built as \
                 --built VALUE, or name another column as --column status=HEADING, or give --column status=none",
                    quote(name),
                    quote(text),
                    self.values(name)
                ),
                Some((name.clone(), text.into())),
            )),
            (.., Some(_)) => Ok(Status::Built),
            _ => {
                let is_lacking = |own: &&(&String, &str, Word)| {
                    own.1.is_empty() && self.columns[own.0].has(|word| word == Word::Built)
                };
                let blank = said.iter().find(is_lacking).map(|own| (own.0.clone(), String::new()));
                let hint = if self.is_named { None } else { self.hinted(fields, folders)? };
                Ok(hint.or(blank).map_or(Status::Built, Status::Assumed))
            }
        }
    }

    /// Of one with no status. Whatever else calls it unbuilt is a guess either way, so the user is asked. A remark may mention anything.
    fn hinted(&self, fields: &Fields, folders: &[String]) -> Result<Option<Saying>, Doubt> {
        let is_kept = |name: &str| {
            self.asked.is_some_and(|asked| is_asked(name, asked))
                || self.hints.says_built("", name, self.account)
        };
        if let Some(folder) = unbuilt_folder(folders, Word::Unusable, is_kept) {
            let fault = format!(
                "it lies in {}, so it may not be built; choose a folder or a layer, as FILE:NAME",
                quote(folder)
            );
            return Err(Doubt(fault, None));
        }
        let is_built = |name: &String| is_kept(name) || Word::of(name) == Word::Built;
        if let Some(other) = self.marked_folder.as_ref().filter(|_| !folders.iter().any(is_built)) {
            let advice = "choose a folder, as FILE:FOLDER or FILE:ONE,OTHER";
            return Err(Doubt(
                format!("it lies outside {}, so it may not be built; {advice}", quote(other)),
                None,
            ));
        }
        let mut mention = None;
        for (name, text) in sayings(fields).filter(|(name, _)| !["from", "to"].contains(&&**name)) {
            let is_unbuilt = Word::within(&text) > Word::Unknown;
            let mark = self.marked.get(&name).filter(|_| Word::of(&text) != Word::Built);
            if !(is_unbuilt || mark.is_some()) || self.hints.says_built(&name, &text, self.account) {
                continue;
            }
            let is_stated = |line: &str| {
                let pair =
                    line.split_once([':', '=']).filter(|(_, value)| Word::of(value.trim()) > Word::Unknown);
                pair.is_some_and(|(name, _)| Heading::of(&name.trim().to_lowercase()) != Heading::Other)
            };
            let is_label = ["name", "layer"].contains(&&*name)
                || Heading::of(&name) != Heading::Other
                || Word::alone(&text) > Word::Unknown;
            if mark.is_some() || is_label || text.split(['\n', ';', ',']).any(is_stated) {
                let beside =
                    mark.map(|own| format!(" where another's is {}", quote(own))).unwrap_or_default();
                let fault = format!(
                    "its {} is {}{beside}, so it may not be built. {CHOOSE}",
                    quote(&name),
                    quote(&text)
                );
                return Err(Doubt(fault, Some((name, text))));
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
