//! The currency beside an amount, as a sign or as a code of ISO 4217.

use iso_currency::Currency;
use std::sync::LazyLock;

const SIGNS: [char; 4] = ['€', '$', '£', '¥'];

/// Other signs in plain letters, such as `K` or `KM`, may be units.
const IN_LETTERS: [&str; 5] = ["kr", "kr.", "Ft", "Rp", "lei"];
/// All that cannot be taken for a unit, such as `zł`, `₹` and `R$`.
static FURTHER: LazyLock<Vec<String>> = LazyLock::new(|| {
    let all = (0..1000).filter_map(Currency::from_numeric).map(|own| own.symbol().symbol);
    all.filter(|own| !own.is_ascii() || own.contains('$')).chain(IN_LETTERS.map(String::from)).collect()
});

/// The number, and its currency. Other letters stay, since `MIO` is no currency.
pub fn split<'a>(text: &'a str) -> (&'a str, Option<&'a str>) {
    let is_of_one = |letter: char| letter.is_ascii_uppercase() || SIGNS.contains(&letter);
    let (tail, head) = (text.trim_start_matches(is_of_one), text.trim_end_matches(is_of_one));
    let is_one = |own: &str| own.strip_prefix(SIGNS) == Some("") || Currency::from_code(own).is_some();
    let ways =
        |[tail, head]: [&'a str; 2]| [(tail, &text[..text.len() - tail.len()]), (head, &text[head.len()..])];
    let further = || {
        let is_beside = |letter: char| !letter.is_ascii_digit() && letter != '-';
        let ways = ways([text.trim_start_matches(is_beside), text.trim_end_matches(is_beside)]);
        let mut ways = ways.into_iter().map(|(number, sign)| (number, sign.trim()));
        ways.find(|way| !way.1.is_empty() && FURTHER.iter().any(|own| own == way.1))
    };
    let way = ways([tail, head]).into_iter().find(|way| is_one(way.1)).or_else(further);
    way.map_or((text.trim(), None), |way| (way.0.trim(), Some(way.1)))
}

fn sign(currency: &str) -> String {
    Currency::from_code(currency).map_or_else(|| currency.into(), |own| own.symbol().symbol)
}

pub fn is_same(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|own| if own == "kr." { "kr" } else { own });
    one == other || sign(one) == other || one == sign(other)
}

/// Most who count in euros or crowns put points between their thousands, and so do many who write their dollar's code.
pub fn may_group_by_points(currency: &str) -> bool {
    !currency.starts_with(&SIGNS[1..])
}
