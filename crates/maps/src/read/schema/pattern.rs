//! How a heading or a value in a schema's file is held against a layer's.

use crate::read::gis::is_same_word;
use crate::read::sheet::without_zero;
use crate::read::word::bare;

/// A Shapefile cuts a heading to so many.
const SHAPEFILE_LETTERS: usize = 10;

/// `None` unless it has a `*` at either end.
fn fits_wildcard(pattern: &str, text: &str) -> Option<bool> {
    let (is_open_before, is_open_after) = (pattern.starts_with('*'), pattern.ends_with('*'));
    (is_open_before || is_open_after).then(|| {
        let (core, text) = (pattern.trim_matches('*').to_lowercase(), text.to_lowercase());
        match (is_open_before, is_open_after) {
            (true, true) => !text.is_empty() && text.contains(&core),
            (true, false) => text.ends_with(&core),
            _ => text.starts_with(&core),
        }
    })
}

/// `form_of_way` is `formOfWay`, and what a Shapefile leaves of either.
pub fn is_heading(pattern: &str, heading: &str) -> bool {
    fits_wildcard(pattern, heading).unwrap_or_else(|| {
        let (whole, own) = (bare(pattern), bare(heading));
        let is_cut = heading.len() == SHAPEFILE_LETTERS && whole.starts_with(&own);
        (whole == own || is_cut) && !own.is_empty() && pattern.starts_with('@') == heading.starts_with('@')
    })
}

pub fn has_heading(patterns: &[String], heading: &str) -> bool {
    patterns.iter().any(|pattern| is_heading(pattern, heading))
}

/// A code is the same with the `.0` that a program adds.
pub fn is_value(pattern: &str, value: &str) -> bool {
    fits_wildcard(pattern, value)
        .unwrap_or_else(|| is_same_word(pattern, value) || without_zero(value) == Some(pattern))
}
