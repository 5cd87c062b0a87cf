//! Roads have a `name` or a `ref`, and so have the rows of a rate card. One sheet serves many maps, so that no road here has
//! the value does not tell which is meant. It takes a sign in the sheet to pass such a row over, as a card may label few of its rows.

use super::row::{DROP, Tariff, is_class};
use super::tariffs::Tariffs;
use crate::read::word::{bare, is_among};
use std::collections::BTreeSet;

/// Roads have tags of these names, and rate cards have such columns of their own.
pub(super) const LABELS: &[&str] = &["code", "id", "name", "ref", "source", "type"];
/// Of those, the ones that nobody puts over a remark on one row or another.
const OF_ONE_ROAD: &[&str] = &["code", "id", "name", "ref"];
/// How the names of streets begin,
const FIRST_WORDS: &str = "rue avenue boulevard chemin route place quai calle avenida carretera camino plaza paseo rua estrada \
    via viale corso piazza strada ulica ul aleja am an im auf unter zum zur";
/// and how they end.
const ENDINGS: &str = "street st road rd lane avenue ave drive way highway boulevard blvd close square bridge hill \
    straße strasse str weg gasse allee platz ring damm brücke markt straat laan plein gracht gatan vägen gade vej veien gata katu tie utca";
/// With these, it may as well be the name of a kind of road.
const KINDS: &str = "farm main side minor major local rural urban country forest dirt gravel paved unpaved access service \
    residential private public estate trunk primary secondary tertiary slip link ring other any all principale secondaire communale \
    feldweg waldweg radweg gehweg fußweg wirtschaftsweg wohnstraße nebenstraße landstraße kreisstraße bundesstraße";

fn label<'a>(row: &'a Tariff, column: &str) -> Option<&'a str> {
    row.conditions.iter().find(|own| own.0 == column).map(|own| &*own.1)
}

/// As `High Street` or `B 12` does, and `Soft dig`, `Farm Road` or `T1` does not.
fn looks_like_a_road(row: &Tariff, column: &str) -> bool {
    let text = label(row, column).unwrap_or_default();
    let words = Vec::from_iter(text.split_whitespace());
    let (Some(first), Some(last)) = (words.first(), words.last()) else { return false };
    let is_proper = |word: &str| word.starts_with(char::is_uppercase);
    match column {
        "name" => {
            is_proper(last)
                && !words.iter().any(|word| is_among(KINDS, word) || row.names(word, None))
                && ((words.len() > 1 && FIRST_WORDS.split(' ').any(|own| own == bare(first)))
                    || ENDINGS.split(' ').any(|own| bare(last).ends_with(own) && own != bare(text)))
        }
        // No card numbers a rate that it does not have.
        "ref" if row.price.is_none() => text.contains(|letter: char| letter.is_ascii_digit()),
        "ref" => {
            let is_network = first.len() <= 2 && first.chars().all(char::is_uppercase);
            words.len() == 2 && is_network && last.starts_with(|letter: char| letter.is_ascii_digit())
        }
        _ => false,
    }
}

impl Tariffs {
    /// Whether the sheet shows that this column picks out single roads.
    pub(super) fn picks_roads_by(&self, column: &str) -> bool {
        let (named, plain): (Vec<_>, Vec<_>) = self.rows.iter().partition(|row| label(row, column).is_some());
        let rest = |row: &&Tariff| {
            let mut key = row.key();
            key.retain(|own| own.0 != column);
            key
        };
        let others = BTreeSet::from_iter(plain.iter().map(rest));
        let is_for_a_class =
            |row: &&&Tariff| row.conditions.iter().any(|own| is_class(&own.0)) && !row.names(DROP, None);
        let [classes_named, classes_plain] =
            [&named, &plain].map(|rows| rows.iter().filter(is_for_a_class).count());
        // A card's row for all the rest may be the only one with no label.
        let has_exception = named.iter().map(rest).any(|key| !key.is_empty() && others.contains(&key));
        let are_roads = named.iter().all(|row| looks_like_a_road(row, column));
        OF_ONE_ROAD.contains(&column)
            && !named.iter().any(|row| row.names(DROP, self.kinds.as_deref()))
            && (has_exception || (are_roads && classes_named <= classes_plain.max(1)))
            && !plain.is_empty()
    }
}
