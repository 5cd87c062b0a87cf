//! One attribute of a file's cables: whether it holds statuses, and what each of its values means.

use super::status_words::{Heading, Word, is_of_an_end, is_of_use, mentions_status};
use crate::read::gis::is_same_word;
use crate::read::ledger::{Account, Heed};
use crate::read::sheet::columns::{ID, NAME, REMARKS};
use crate::read::sheet::without_zero;
use crate::read::table::{Hints, yes_or_no};
use crate::read::word::is_among;
use indexmap::IndexMap;

const DIGITS_OF_A_YEAR: usize = 4;
const PAST_YEARS: std::ops::Range<u64> = 1900..2027;
const MILLISECONDS_A_YEAR: u64 = 31_556_952_000;
/// A column with no more different values may be a status in some other language.
pub const FEW_VALUES: usize = 6;
/// These hold no status, in whatever language their values are.
const OTHER_KINDS: &str = "owner operator material street placement pose modepose typepose propriétaire proprietaire \
    opérateur gestionnaire matériau commune rue eigentümer betreiber verlegeart straße gemeinde ort propietario operador \
    municipio proprietário proprietario materiale eigenaar ägare ejer eier omistaja właściciel vlastník";
/// Nor does a column that only says where each cable runs.
const PLACEMENTS: &str = "aerial overhead buried underground duct facade façade aérien aérienne souterrain souterraine enterré \
    conduite pleineterre immeuble aéreo aérea subterráneo subterrâneo subterránea enterrado canalizado fachada oberirdisch \
    unterirdisch erdverlegt freileitung leerrohr";
/// `status` in further languages. Some have other meanings too, so what stands under them is only asked about.
const FOREIGN_HEADINGS: &str = "etat état stato tila stav stan stanje stare állapot allapot státusz durum tilstand tillstånd toestand \
    olek seisund būsena stāvoklis situação situacao situación situacion estatus avancement bauzustand baustand \
    статус состояние стан κατάσταση 状態 状态 상태 الحالة";
/// These also head federal states, which have capitals.
const STATES: &str = "estado staat";
/// But no such endings, as `Ejecutado`, `Pendiente` and `Aangelegd` have.
const PARTICIPLES: [&str; 8] = ["ado", "ada", "ido", "ente", "ivo", "ción", "ção", "gd"];

pub struct Column {
    pub heading: Heading,
    /// Each value: how many cables have it, and what it means in a column of statuses.
    pub values: IndexMap<String, (usize, Word)>,
    /// What a blank means, if it is such a column.
    pub blank: Option<Word>,
}

/// Whether what the user gave, as `VALUE` or `HEADING=VALUE`, is this.
pub fn fits(given: &str, heading: &str, value: &str) -> bool {
    let is_it = |own: &str| is_same_word(own, value) || without_zero(value) == Some(own);
    is_it(given) || given.split_once('=').is_some_and(|(name, own)| is_same_word(name, heading) && is_it(own))
}

impl Hints {
    /// For a caller who acts on it.
    pub(super) fn says_built(&self, heading: &str, value: &str, account: Account) -> bool {
        let fitting = self.built.iter().filter(|given| fits(given, heading, value));
        fitting.inspect(|given| account.heed(given, Heed::Used)).count() > 0
    }
}

/// Access writes a yes as -1.
fn flag(text: &str) -> Option<bool> {
    yes_or_no(text).or(["x", "X", "-1"].contains(&text).then_some(true))
}

fn is_date(text: &str) -> bool {
    text.matches(|letter: char| letter.is_ascii_digit()).count() >= DIGITS_OF_A_YEAR
}

/// As databases write one that has not been set.
fn is_no_date(text: &str) -> bool {
    let first = text.split([' ', 'T']).next().unwrap_or(text);
    let is_odd =
        |part: &str| ["9999", "2999", "1899", "1900", "0001", "0000"].iter().any(|own| part.starts_with(own));
    !is_date(text)
        || first.starts_with("1970-01-01")
        || first.split(|letter: char| !letter.is_ascii_digit()).any(is_odd)
}

/// Whether a date is from before this release. An import reads no clock, so that the same files give the same instance.
fn is_past(text: &str) -> bool {
    let runs =
        Vec::from_iter(text.split(|letter: char| !letter.is_ascii_digit()).filter(|run| !run.is_empty()));
    let number = |run: &str| run.parse::<u64>().ok();
    let year = match runs[..] {
        // ArcGIS counts milliseconds.
        [run] if matches!(run.len(), 12 | 13) => number(run).map(|time| 1970 + time / MILLISECONDS_A_YEAR),
        [run, ..] if matches!(run.len(), 4 | 8 | 14) => number(&run[..DIGITS_OF_A_YEAR]),
        [day, _, year, ..] if year.len() == 2 && number(day) <= Some(31) => {
            number(year).map(|year| 2000 + year)
        }
        _ => runs.iter().find(|run| run.len() == DIGITS_OF_A_YEAR).and_then(|run| number(run)),
    };
    year.is_some_and(|year| PAST_YEARS.contains(&year))
}

/// Of a value that was not understood: whether it is the end of a cable's use, and may be still to come.
pub fn may_end_later(heading: &str, text: &str) -> bool {
    is_of_an_end(heading) && !is_no_date(text)
}

fn is_label(name: &str) -> bool {
    NAME.contains(&name) || REMARKS.contains(&name)
}

fn has_kinds(column: &Column) -> bool {
    (2..=FEW_VALUES).contains(&column.values.len())
        && !column.values.keys().any(|text| text.contains(char::is_numeric))
}

fn has_a_foreign_status(name: &str, column: &Column) -> bool {
    let is_headed =
        |list| name.split(|letter: char| !letter.is_alphabetic()).any(|word| is_among(list, word));
    let has_states = column.values.keys().all(|text| {
        text.starts_with(char::is_uppercase)
            && !PARTICIPLES.iter().any(|own| text.to_lowercase().ends_with(own))
    });
    let is_unknown = |text: &String| Word::of(text) == Word::Unknown;
    column.values.len() <= FEW_VALUES
        && (column.values.len() > 1 || column.values.keys().all(is_unknown))
        && !column.values.keys().all(|text| is_among(PLACEMENTS, text))
        && !column.values.keys().any(|text| is_date(text))
        && (is_headed(FOREIGN_HEADINGS) || (is_headed(STATES) && !has_states))
}

/// A column that sorts the cables into a few kinds. Its heading is a status in some other language, or else the file has
/// letters that English lacks, and no heading that is known.
pub fn in_an_unknown_language(
    columns: &IndexMap<String, Column>,
    has_use: impl Fn(&str) -> bool,
) -> Option<&String> {
    let unread = || {
        columns.iter().filter(|(name, _)| !has_use(name) && !ID.contains(&name.as_str()) && !is_label(name))
    };
    if let Some((name, _)) = unread().find(|(name, own)| has_a_foreign_status(name, own)) {
        return Some(name);
    }
    // A KML has these in any language. Beside them, it takes a value that is no proper name to show one.
    let has_labels = columns.keys().any(|name| is_label(name));
    let values = unread().flat_map(|(_, own)| own.values.keys().filter(|_| !has_labels || has_kinds(own)));
    let values = values.filter(|text| !has_labels || !text.contains(char::is_uppercase));
    let headings = unread().map(|(name, _)| name).filter(|_| !has_labels);
    let is_foreign = values
        .chain(headings)
        .flat_map(|text| text.chars())
        .any(|own| own.is_alphabetic() && !own.is_ascii());
    (is_foreign && columns.values().all(|own| own.heading == Heading::Other)).then_some(())?;
    let is_other = |name: &str, own: &Column| {
        is_among(OTHER_KINDS, name) || own.values.keys().all(|text| is_among(PLACEMENTS, text))
    };
    unread().find(|(name, own)| has_kinds(own) && !is_other(name, own)).map(|(name, _)| name)
}

impl Column {
    pub fn has(&self, is_it: impl Fn(Word) -> bool) -> bool {
        self.values.values().any(|&(_, word)| is_it(word))
    }

    /// Whether some value is about being built, and not only about who uses it.
    pub fn is_telling(&self) -> bool {
        self.values.iter().any(|(text, (_, word))| *word != Word::Unknown && !is_of_use(text))
    }

    /// As `status_code` does, and `status_date` does not.
    pub fn may_hold_codes(&self, name: &str) -> bool {
        mentions_status(name) && !self.values.keys().all(|text| is_date(text))
    }

    /// Gives each value its meaning. Returns that of a blank, if it is a column of statuses.
    pub fn read(&mut self, name: &str, is_named: bool, hints: &Hints) -> Option<Word> {
        // Among years, a 0 is no no.
        let has_dates = self.values.keys().any(|text| is_date(text));
        let is_sure =
            |text: &String| flag(text).is_some() && (!has_dates || text.chars().all(char::is_alphabetic));
        let flags = match self.heading {
            Heading::Flag { means_built, is_prefix } if is_prefix || self.values.keys().any(is_sure) => {
                Some(means_built)
            }
            _ => None,
        };
        // The code 1 of a status is not the 1 under `abandoned`.
        let says_built = |text: &str| {
            let is_plain = flags.is_some() && flag(text).is_some() && !is_named;
            !is_plain && hints.built.iter().any(|given| fits(given, name, text))
        };
        // The user has then looked at the values, and the others are not built.
        let is_given = self.values.keys().any(|text| says_built(text));
        let (heading, mut has_status) = (self.heading, false);
        let has_ends = is_of_an_end(name) && !self.values.keys().all(|text| is_no_date(text));
        for (text, (_, word)) in
            self.values.iter_mut().filter(|_| is_named || has_ends || heading != Heading::Other)
        {
            *word = match (flags, flag(text) != Some(false)) {
                _ if has_ends && !is_no_date(text) && (is_named || is_past(text)) => Word::Absent,
                _ if has_ends && !is_no_date(text) => Word::Unknown,
                (_, is_no_no) if has_ends && (is_date(text) || !is_no_no) => Word::Blank,
                (Some(_), _) if flag(text).is_none() && !name.contains(':') => Word::Unknown,
                (Some(true), true) => Word::Built,
                (Some(false), false) => Word::Blank,
                (Some(_), _) => Word::Absent,
                _ if heading == Heading::Class && !is_named => {
                    Some(Word::alone(text)).filter(|&own| own > Word::Unknown).unwrap_or(Word::Blank)
                }
                _ => Word::of(text),
            };
            has_status |=
                *word != Word::Unknown && *word != Word::Blank && flag(text).is_none() && !is_of_use(text);
            if says_built(text) {
                *word = Word::Built;
            } else if is_given && *word == Word::Unknown {
                *word = Word::Absent;
            }
        }
        // A column with a yes and no no can only be there to tell the blanks apart.
        let is_marked = flags == Some(true) && !self.has(|word| word != Word::Built);
        let is_status = is_named || heading == Heading::Status || flags.is_some() || has_status || has_ends;
        is_status.then_some(if is_marked { Word::Absent } else { Word::Blank })
    }
}
