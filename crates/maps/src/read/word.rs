//! Words, however they are spelt.

/// These stand for a road's class, whatever its own file calls that.
pub const CLASS: &[&str] = &["class", HIGHWAY, "fclass", "link_type", "road_class", "road_type", "type"];
pub const HIGHWAY: &str = "highway";
/// How programs write an empty cell, as in `NaN`, `<Null>` or `#N/A`.
const BLANKS: [&str; 5] = ["na", "nan", "nat", "none", "null"];

fn letters(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|letter| letter.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// `underConstruction`, `Under construction` and `UNDER_CONSTRUCTION` are one word.
pub fn bare(text: &str) -> String {
    letters(text).collect()
}

pub fn is_bare(text: &str, word: &str) -> bool {
    match text.is_ascii() {
        true => text
            .bytes()
            .filter(u8::is_ascii_alphanumeric)
            .map(|own| own.to_ascii_lowercase())
            .eq(word.bytes()),
        false => letters(text).eq(word.chars()),
    }
}

/// The list has spaces between its words.
pub fn is_among(list: &str, text: &str) -> bool {
    list.split(' ').any(|own| is_bare(text, own))
}

/// numpy writes the headings as a comment, so the first has this mark.
pub fn uncommented(heading: &str) -> &str {
    heading.strip_prefix('#').map(str::trim_start).filter(|rest| !rest.is_empty()).unwrap_or(heading)
}

/// As R and databases write a blank. Nobody types these for nought, as one may `-`, `n/a` or `None`.
pub fn is_null(text: &str) -> bool {
    ["NA", "\\N"].contains(&text) || is_bare(text, "null")
}

/// Of a tag, a class or a status. As a name or an amount, `NA` and `None` may mean something.
pub fn is_blank(text: &str) -> bool {
    let is_dash = |letter| matches!(letter, '-' | '‐'..='―' | '−');
    text.chars().all(is_dash)
        || [".", "\\N"].contains(&text)
        || BLANKS.iter().any(|blank| is_bare(text, blank))
}
