//! What a heading or a value says of whether a line is there on the ground. The words are those of the Open Fibre Data Standard,
//! of OpenStreetMap, and of carriers' own inventories. One that is missing here costs the user a flag.

use super::words::CLASS;
use crate::read::gis::Fields;
use crate::read::table::yes_or_no;
use crate::read::word::{bare, is_blank};

/// By their first ten letters, which is all that a Shapefile keeps.
const COLUMNS: &str = "lifecycle lifecycle_ life_cycle lifecycles build_stat buildstatu const_stat \
    oper_statu cable_stat duct_statu span_statu asset_stat route_stat road_statu statut";
/// Words of headings that may be about anything else, such as a federal state.
const VAGUE_COLUMNS: &str = "stat state stage phase zustand etat estado stato";
const CABLE_KEYS: &str = "communication communicat telecom power man_made cable";
/// Neither a road nor a cable is there.
const ABSENT: &str = "proposed planned plan planning inplanning design designed indesign future projected concept draft \
    cancelled canceled notbuilt unbuilt tobebuilt abandoned razed demolished dismantled removed \
    geplant planung inplanung gepland projet enprojet prévu planifié planificado proyectado previsto";
/// A road in such a state can be dug, but a cable cannot be counted on.
const UNUSABLE: &str = "construction underconstruction inconstruction inbuild building inprogress approved permitting \
    pending ordered decommissioned retired disused outofservice notinservice nonoperational \
    notoperational imbau stillgelegt außerbetrieb enconstruction enconstrucción inaanleg";
/// Of those, the ones that are a status only under a heading for one. A cable may run in a building, and be taken from a plan.
const NOUNS: &str = "plan projet building approved";
/// And those that are one only if they stand alone.
const VAGUE: &str =
    "planning planung design designed projected concept draft construction permitting pending ordered";
/// These mean built under any heading, and as one.
const PLAINLY_BUILT: &str = "built asbuilt existing installed constructed inservice operational inoperation \
    inbetrieb bestand gebaut enservice";
/// In the Open Fibre Data Standard an `inactive` span is complete, and only not lit yet.
const BUILT: &str = "operating inactive active inuse live complete completed ready readyforservice rfs";
/// Only built cable is so, but a column that has one may be about its use, its owner, its condition, or Oklahoma.
const OF_USE: &str = "lit dark spare leased rented owned ok";
/// Further columns of yes and no.
const BUILT_FLAGS: &str = "active complete completed";
/// Under these, a date says since when a cable is gone.
const ENDED: &str = "abandoned abandon abandonment decommissioned decommission retired retire retirement removed removal \
    demolished dismantled stillgelegt";
/// The longest status has so many.
const MOST_WORDS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Word {
    Blank,
    Built,
    Unknown,
    Unusable,
    Absent,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Heading {
    Status,
    /// One if any of its values is a status.
    Perhaps,
    /// It holds kinds of lines, and a status may stand for one.
    Class,
    /// It is a status itself, and its values say whether that holds. OpenStreetMap also puts one before a key.
    Flag {
        means_built: bool,
        is_prefix: bool,
    },
    Other,
}

fn has(list: &str, word: &str) -> bool {
    list.split(' ').any(|own| own == word)
}

/// Of a heading, which a Shapefile may have cut.
fn has_cut(list: &str, word: &str) -> bool {
    list.split(' ').any(|own| own == word || own.get(..10) == Some(word))
}

/// Without a year beside it.
fn letters(text: &str) -> String {
    bare(text).replace(|letter: char| letter.is_ascii_digit(), "")
}

pub fn is_plainly_built(text: &str) -> bool {
    has(PLAINLY_BUILT, &letters(text))
}

/// Of a heading such as `retired` or `date_removed`, also as a Shapefile cuts it.
pub fn is_of_an_end(name: &str) -> bool {
    let word = bare(name);
    let word = ["date", "year", "dt"].iter().find_map(|own| word.strip_prefix(own)).unwrap_or(&word);
    let is_it = |end: &str| match word.strip_prefix(end) {
        Some(rest) => ["date", "year", "dt", "on", "at"].iter().any(|own| own.starts_with(rest)),
        None => name.len() == 10 && word.len() >= 5 && end.starts_with(word),
    };
    ENDED.split(' ').any(is_it)
}

pub fn is_of_use(text: &str) -> bool {
    has(OF_USE, &letters(text))
}

/// Of a heading, however a Shapefile has cut it.
pub fn mentions_status(name: &str) -> bool {
    name.contains("status")
        || name.ends_with("statu")
        || name.split(|letter: char| !letter.is_alphabetic()).any(|word| word == "stat")
}

impl Word {
    fn listed(word: &str) -> Self {
        let lists = [
            (ABSENT, Self::Absent),
            (UNUSABLE, Self::Unusable),
            (PLAINLY_BUILT, Self::Built),
            (BUILT, Self::Built),
            (OF_USE, Self::Built),
        ];
        lists.into_iter().find(|(list, _)| has(list, word)).map_or(Self::Unknown, |(_, meaning)| meaning)
    }

    /// In a column of statuses. Of a list, the worst. A digit or a single letter is a code, and no yes.
    pub fn of(text: &str) -> Self {
        let item = |item: &str| match yes_or_no(item).filter(|_| letters(item).len() > 1) {
            _ if is_blank(item) => Self::Blank,
            Some(is_built) => {
                if is_built {
                    Self::Built
                } else {
                    Self::Unusable
                }
            }
            None => Self::listed(&letters(item)),
        };
        Fields::items(text).into_iter().map(item).max().unwrap_or(Self::Blank)
    }

    /// Of a text that may be about anything, if it is a status and nothing else.
    pub fn alone(text: &str) -> Self {
        Some(letters(text)).filter(|word| !has(NOUNS, word)).map_or(Self::Unknown, |word| Self::listed(&word))
    }

    /// The worst that it mentions, as `Planned route` does.
    pub fn within(text: &str) -> Self {
        let words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
        let words = Vec::from_iter(words.take(100).map(str::to_lowercase));
        let phrases = (1..=MOST_WORDS).flat_map(|count| words.windows(count)).map(<[String]>::concat);
        let sure =
            phrases.filter(|word| !has(NOUNS, word) && !has(VAGUE, word)).map(|word| Self::listed(&word));
        sure.filter(|&word| word > Self::Unknown).max().unwrap_or_else(|| Self::alone(text))
    }
}

impl Heading {
    /// Of a name in lower case.
    pub fn of(name: &str) -> Self {
        let (state, key) = name.split_once(':').map_or((name, None), |(state, key)| (state, Some(key)));
        let (name, word) = (name.replace(' ', "_"), bare(state));
        let word = word.strip_prefix("is").unwrap_or(&word);
        if key.is_none() && (has_cut(PLAINLY_BUILT, word) || has(BUILT_FLAGS, word)) {
            Self::Flag { means_built: true, is_prefix: false }
        } else if Word::alone(word) > Word::Unknown && key.is_none_or(|key| has(CABLE_KEYS, key)) {
            Self::Flag { means_built: false, is_prefix: key.is_some() }
        } else if name.ends_with("status") || has(COLUMNS, name.get(..10).unwrap_or(&name)) {
            Self::Status
        } else if CLASS.contains(&&*name) || has(CABLE_KEYS, &name) {
            Self::Class
        } else if name.contains("statu")
            || name.split(|letter: char| !letter.is_alphabetic()).any(|word| has(VAGUE_COLUMNS, word))
        {
            Self::Perhaps
        } else {
            Self::Other
        }
    }
}

/// The innermost of these that says anything, if it says that its lines are not there. `is_kept` are those that the user vouches for.
pub fn unbuilt_folder<'a>(
    folders: &'a [String],
    least: Word,
    is_kept: impl Fn(&str) -> bool,
) -> Option<&'a String> {
    let meaning = |name: &'a String| (name, if is_kept(name) { Word::Built } else { Word::within(name) });
    let first = folders.iter().rev().map(meaning).find(|&(_, word)| word == Word::Built || word >= least);
    first.filter(|&(_, word)| word != Word::Built).map(|(name, _)| name)
}
