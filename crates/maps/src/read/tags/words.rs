//! The names of tags, and their values however they are spelt.

use crate::read::gis::Fields;

/// These stand for a road's class, whatever its own file calls that.
pub const CLASS: &[&str] = &["class", HIGHWAY, "fclass", "link_type", "road_class", "road_type", "type"];
pub const HIGHWAY: &str = "highway";
pub const RAILWAY: &str = "railway";
pub const WATERWAY: &str = "waterway";
pub const UNCLASSED: &str = "road";
/// How pandas and databases write an empty cell.
pub const BLANKS: &[&str] = &["nan", "none", "null", "<na>"];

/// The first of these that is filled in.
pub fn said(fields: &Fields, names: &[&str]) -> Option<String> {
    let is_blank = |text: &String| BLANKS.iter().any(|blank| text.eq_ignore_ascii_case(blank));
    names.chunks(1).find_map(|name| fields.text(name).filter(|text| !is_blank(text)))
}

fn letters(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|letter| letter.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// `underConstruction`, `Under construction` and `UNDER_CONSTRUCTION` are one word.
pub fn bare(text: &str) -> String {
    letters(text).collect()
}

pub fn is_bare(text: &str, word: &str) -> bool {
    letters(text).eq(word.chars())
}
