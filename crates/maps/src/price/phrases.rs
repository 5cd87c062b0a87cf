//! Cells of a tariff that say a value in other words, such as `drops`, `residential roads` or `track;path`.

use super::fees;
use super::row::{DROP, Tariff, is_class};
use crate::error::quote;
use crate::read::ledger::Account;
use crate::read::word::is_among;
use std::collections::BTreeSet;

/// These add nothing to a class,
const OF_LINES: &str = "road roads street streets cable cables duct ducts";
/// and these nothing to a drop or a fee.
const OF_OURS: &str = "cable cables fee fees charge per";
/// Each may be a drop, a fee, or a class of some map.
const LIKE_DROPS: &str = "leadin leadins servicedrop hausanschluss raccordement acometida";
/// Classes that only look like a plural or a phrase.
const OF_OSM: [&str; 3] = ["services", "steps", "living_street"];
/// Each is held against every road.
const MOST_MEANINGS: usize = 32;

pub fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty())
}

pub fn is_filler(word: &str) -> bool {
    is_among(OF_LINES, word)
}

/// The class of drops or of a fee, if this is one.
pub fn our_class(text: &str) -> Option<&'static str> {
    let [word] = Vec::from_iter(words(text).filter(|word| !is_among(OF_OURS, word)))[..] else { return None };
    let word = word.to_lowercase();
    [DROP].into_iter().chain(fees::CLASSES).find(|own| *own == word.strip_suffix('s').unwrap_or(&word))
}

/// A sheet that has the usual word too means something else by the other.
pub fn respell_ours(rows: &mut [Tariff], account: Account) {
    let keys = BTreeSet::from_iter(rows.iter().map(Tariff::key));
    for row in rows {
        let Some(place) = row.conditions.iter().position(|own| is_class(&own.0)) else { continue };
        let Some(class) = our_class(&row.conditions[place].1) else { continue };
        let mut plain = row.clone();
        let written = std::mem::replace(&mut plain.conditions[place].1, class.into());
        if !keys.contains(&plain.key()) {
            account.say(format!("{} is the class {}", quote(&written), quote(class)));
            *row = plain;
        }
    }
}

/// What else a cell may stand for: the items of a list, and a class as a map spells it.
pub fn meanings((name, text): &(String, String)) -> BTreeSet<String> {
    let text = text.to_lowercase();
    // `2,5` and `1/2` are numbers.
    let marks = if text.starts_with(char::is_alphabetic) { ";|,/&" } else { ";|" };
    let list = text.replace(" or ", ";").replace(" and ", ";");
    let spellings = |item: &str| {
        let mut all = vec![item.to_owned()];
        if is_class(name) && is_among(LIKE_DROPS, item) {
            all.push(DROP.into());
        } else if is_class(name) && item.starts_with(char::is_alphabetic) && !OF_OSM.contains(&item) {
            let whole = Vec::from_iter(words(item)).join("_");
            let short = Vec::from_iter(words(item).filter(|word| !is_filler(word))).join("_");
            let singular = |own: &String| own.strip_suffix('s').map(str::to_owned);
            all.extend([singular(&whole), singular(&short), Some(whole), Some(short)].into_iter().flatten());
        }
        all
    };
    let items = list.split(|letter| marks.contains(letter)).map(str::trim).flat_map(spellings);
    items.filter(|own| !own.is_empty() && *own != text).take(MOST_MEANINGS).collect()
}
