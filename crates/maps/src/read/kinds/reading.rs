//! How one column is read, and what each of its values then says of a feature.

use super::answers::Answer;
use super::census::{FOLDER, PAST, TO_COME, Values};
use crate::read::dates::{Day, When};
use crate::read::gis::{Fields, Purpose};
use crate::read::schema::{Column, OURS, State, has_heading};
use crate::read::sheet::columns::SOURCE;
use crate::read::table::yes_or_no;
use crate::read::word::bare;

/// OpenStreetMap puts a status before one of these, as in `disused:power`.
pub const CABLE_KEYS: [&str; 5] = ["communication", "telecom", "power", "man_made", "cable"];

#[derive(Clone, Copy)]
pub enum Role {
    Published(&'static Column),
    /// In our own words.
    Status,
    /// It holds a yes or a no, or the day on which the works were done.
    Done,
    /// The same, of the day since which the cable is gone.
    Ended,
    /// Its heading is a status, such as `planned`.
    Unbuilt,
    /// It holds kinds of lines, and a status may stand for one.
    Class,
    /// The same, but some are words that nothing knows.
    OwnClass,
    /// A name, a remark or a folder, which may mention a status.
    Label,
    Unread,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Says {
    Nothing,
    There,
    Unknown,
    NotThere,
}

pub struct Reading<'a> {
    pub heading: String,
    pub role: Role,
    pub answer: Option<Answer<'a>>,
    pub blank: Says,
    /// Whether the user's answer about this heading would keep nothing, so that it is asked about whatever it holds.
    pub is_in_doubt: bool,
    /// Whether its lines are routes that might be dug, so that `planned` is what they all are.
    pub is_of_candidates: bool,
}

/// Access writes a yes as -1.
pub fn flag(text: &str) -> Option<bool> {
    yes_or_no(text).or(["x", "X", "-1"].contains(&text).then_some(true))
}

/// In a name, `design` may be that of a firm or a building. Under `source` it says what the line was drawn from.
pub fn mentions_unbuilt(heading: &str, value: &str) -> bool {
    let mut words = value.split(|letter: char| !letter.is_alphabetic());
    OURS.mentions_unbuilt(value) || heading == SOURCE[0] && words.any(|word| OURS.is_unbuilt(word))
}

/// Of a heading such as `retired` or `date_removed`, also as a Shapefile cuts it.
fn is_dated(words: &[String], heading: &str) -> bool {
    let word = bare(heading);
    let stems = ["date", "year", "dt", "is", ""].into_iter().filter_map(|own| word.strip_prefix(own));
    let is_it = |stem: &str, own: &String| match stem.strip_prefix(&**own) {
        Some(rest) => ["date", "year", "dt", "on", "at"].iter().any(|own| own.starts_with(rest)),
        None => heading.len() == 10 && stem.len() >= 5 && own.starts_with(stem),
    };
    stems.into_iter().any(|stem| words.iter().any(|own| is_it(stem, own)))
}

impl Role {
    /// By our own headings for the state of a cable's works.
    pub fn of_works(heading: &str) -> Option<Self> {
        let headings = &OURS.headings;
        let (state, key) = heading.split_once(':').map_or((heading, None), |(state, key)| (state, Some(key)));
        match key {
            Some(key) if CABLE_KEYS.contains(&key) && OURS.is_unbuilt(state) => Some(Self::Unbuilt),
            None if is_dated(&headings.done, heading) => Some(Self::Done),
            None if is_dated(&headings.ended, heading) => Some(Self::Ended),
            None if OURS.is_unbuilt(heading.strip_prefix("is_").unwrap_or(heading)) => Some(Self::Unbuilt),
            _ => [&headings.status, &headings.cable_status]
                .iter()
                .any(|own| has_heading(own, heading))
                .then_some(Self::Status),
        }
    }
}

/// Whether cable with this heading is read as saying how far its works are.
pub fn is_about_works(heading: &str) -> bool {
    Role::of_works(heading).is_some()
}

impl Reading<'_> {
    /// What a blank under `built` says. A column with a yes and no no can only be there to tell the blanks apart. So can a
    /// planner's dates, but a register may simply lack some.
    pub fn blank_of_done(values: &Values, is_a_note: bool, today: Day) -> Says {
        let has_dates =
            values.all().any(|own| [PAST, TO_COME].contains(&own) || today.when(own, true).is_some());
        match has_dates {
            true if is_a_note => Says::NotThere,
            true => Says::Unknown,
            false if values.all().all(|own| flag(own) == Some(true)) => Says::NotThere,
            false => Says::Nothing,
        }
    }

    /// Of a value as the census has it.
    pub fn says(&self, value: &str, purpose: Purpose, today: Day) -> Says {
        let there = |is_there| if is_there { Says::There } else { Says::NotThere };
        let Some(answer) = &self.answer else { return self.by_itself(value, purpose, today) };
        let is_status = matches!(self.role, Role::Status);
        match (answer.says(value), self.by_itself(value, purpose, today)) {
            (Some(is_there), _) => there(is_there),
            // A line with no status is ordinary.
            (_, Says::Nothing) if (is_status && purpose != Purpose::Sites) || !answer.has_heading => {
                Says::Nothing
            }
            // A bare code adds to our words.
            (_, Says::There) if is_status && (!answer.has_heading || answer.adds) => Says::There,
            (_, Says::NotThere) => Says::NotThere,
            _ => there(answer.keeps_rest(value)),
        }
    }

    /// Of a value that leaves a feature out: whether it says that there is none, and not just that the user wants none.
    pub fn denies(&self, value: &str, purpose: Purpose, today: Day) -> bool {
        matches!(self.role, Role::Published(_)) || self.by_itself(value, purpose, today) == Says::NotThere
    }

    /// Of such a value: whether it tells of an end.
    pub fn ends(&self, value: &str) -> bool {
        let has_ended = |own: &str| matches!(OURS.state(own), Some(State::Gone | State::Unusable));
        match self.role {
            Role::Ended => true,
            Role::Unbuilt => {
                has_ended(self.heading.trim_start_matches("is_").split(':').next().unwrap_or_default())
            }
            _ => Fields::items(value).into_iter().any(has_ended),
        }
    }

    fn by_itself(&self, value: &str, purpose: Purpose, today: Day) -> Says {
        let when = || match value {
            PAST => Some(When::Past),
            TO_COME => Some(When::ToCome),
            _ => today.when(value, true),
        };
        let worst = |of: &dyn Fn(&str) -> Says| {
            Fields::items(value).into_iter().map(of).max().unwrap_or(Says::Nothing)
        };
        match self.role {
            Role::Published(column) => match column.keeps(value) {
                Some(true) if !OURS.is_gone(value) => Says::Nothing,
                Some(_) => Says::NotThere,
                None => Says::Unknown,
            },
            _ if value.is_empty() => self.blank,
            Role::Status => worst(&|item| match OURS.state(item) {
                Some(State::ToCome) if self.is_of_candidates => Says::There,
                _ => status(item, purpose),
            }),
            Role::Done => match (flag(value), when()) {
                (Some(true), _) | (_, Some(When::Past)) => Says::There,
                // Among years, a 0 is no no.
                (Some(false), _) if self.blank == Says::Unknown && value.starts_with('0') => Says::Unknown,
                (Some(false), _) | (_, Some(When::ToCome)) => Says::NotThere,
                _ => worst(&|item| status(item, purpose)),
            },
            Role::Ended | Role::Unbuilt => match (flag(value), when()) {
                (Some(false), _) => Says::Nothing,
                (Some(true), _) => Says::NotThere,
                _ if self.heading.contains(':') => Says::NotThere,
                (_, Some(When::Past)) if matches!(self.role, Role::Ended) => Says::NotThere,
                // It is in use until then.
                (_, Some(When::ToCome)) if matches!(self.role, Role::Ended) => Says::Nothing,
                _ => Says::Unknown,
            },
            Role::Class | Role::OwnClass => {
                worst(&|item| match OURS.is_unbuilt(item) && status(item, purpose) == Says::NotThere {
                    true => Says::NotThere,
                    false if item == "no" && purpose == Purpose::Roads => Says::NotThere,
                    false if matches!(self.role, Role::OwnClass) => Says::Unknown,
                    false => Says::Nothing,
                })
            }
            Role::Label if mentions_unbuilt(&self.heading, value) => Says::Unknown,
            Role::Label => Says::Nothing,
            Role::Unread => Says::Unknown,
        }
    }

    /// Whether it is asked about even if the user has said to take all that is in doubt, which may be meant for another file.
    pub fn insists(&self, value: &str) -> bool {
        self.heading == FOLDER && OURS.mentions_unbuilt(value)
    }
}

/// A digit or a single letter is a code, and no yes.
fn status(text: &str, purpose: Purpose) -> Says {
    let flag = yes_or_no(text).filter(|_| text.len() > 1 && text.chars().all(char::is_alphabetic));
    match (OURS.state(text).or(flag.map(|own| if own { State::Built } else { State::Unusable })), purpose) {
        (Some(State::Built), _) | (Some(State::Unusable), Purpose::Roads) => Says::There,
        // A site's `planned` may be its building, or its connection.
        (None, _) | (Some(State::Unusable | State::ToCome), Purpose::Sites) => Says::Unknown,
        _ => Says::NotThere,
    }
}
