//! The currency beside an amount, as a sign or as a code of ISO 4217.

use iso_currency::Currency;

const SIGNS: [char; 4] = ['€', '$', '£', '¥'];

/// The number, and its currency. Other letters stay, since `MIO` is no currency.
pub fn split(text: &str) -> (&str, Option<&str>) {
    let is_of_one = |letter: char| letter.is_ascii_uppercase() || SIGNS.contains(&letter);
    let (tail, head) = (text.trim_start_matches(is_of_one), text.trim_end_matches(is_of_one));
    let is_one = |own: &str| own.strip_prefix(SIGNS) == Some("") || Currency::from_code(own).is_some();
    let ways = [(tail, &text[..text.len() - tail.len()]), (head, &text[head.len()..])];
    ways.into_iter().find(|way| is_one(way.1)).map_or((text.trim(), None), |way| (way.0.trim(), Some(way.1)))
}

fn sign(currency: &str) -> String {
    Currency::from_code(currency).map_or_else(|| currency.into(), |own| own.symbol().symbol)
}

pub fn is_same(one: &str, other: &str) -> bool {
    one == other || sign(one) == other || one == sign(other)
}

/// Most who count in euros or crowns put points between their thousands, and so do many who write their dollar's code.
pub fn may_group_by_points(currency: &str) -> bool {
    !currency.starts_with(&SIGNS[1..])
}
