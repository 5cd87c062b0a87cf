//! Yes and no, as people write them.

use std::borrow::Cow;

/// A spreadsheet writes these in its user's language, and numbers as their cells are formatted.
pub fn yes_or_no(text: &str) -> Option<bool> {
    let is_lower = text.bytes().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase());
    let text = if is_lower { Cow::Borrowed(text) } else { text.to_lowercase().into() };
    let is_whole = |(_, decimals): &(&str, &str)| {
        ![0, 3].contains(&decimals.len()) && decimals.bytes().all(|digit| digit == b'0')
    };
    match text.split_once(['.', ',']).filter(is_whole).map_or(&*text, |parts| parts.0) {
        "1" | "true" | "t" | "yes" | "y" => Some(true),
        "0" | "false" | "f" | "no" | "n" => Some(false),
        "ja" | "wahr" | "waar" | "oui" | "vrai" | "sí" | "sì" | "verdadero" | "vero" => Some(true),
        "nein" | "nee" | "falsch" | "onwaar" | "non" | "faux" | "falso" => Some(false),
        "sim" | "verdadeiro" | "sant" | "sann" | "tosi" | "prawda" | "pravda" | "igaz" | "истина" => {
            Some(true)
        }
        "não" | "falskt" | "usann" | "falsk" | "epätosi" | "fałsz" | "nepravda" | "hamis" | "ложь" => {
            Some(false)
        }
        // As numpy writes every number.
        _ if text.ends_with("e+00") => {
            text.parse().ok().filter(|own| [0.0, 1.0].contains(own)).map(|own: f64| own > 0.0)
        }
        _ => None,
    }
}
