//! Budgets as people type them. A comma or a point may part decimals, or thousands.

use crate::ImportError;
use crate::error::quote;
use serde::{Deserialize, Serialize};
use steiner::Instance;
use steiner::format::Amount;

/// Nobody sets a budget of so many times what it takes to dig every road.
const ABSURD: f64 = 10.0;

/// The least budget of a list that is written like `60.250`, if any is. Only the map can tell what that means.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Doubt(Option<String>);

impl Doubt {
    pub fn settle(&self, instance: &Instance) -> Result<(), ImportError> {
        let Some(text) = &self.0 else { return Ok(()) };
        let units: f64 = instance.graph().edges().iter().map(|edge| edge.cost as f64).sum();
        let all = units / 10f64.powi(instance.scale().places as i32);
        if in_thousands(text) as f64 > ABSURD * all { Ok(()) } else { Err(two_readings(text)) }
    }
}

fn in_thousands(text: &str) -> u32 {
    text.replace('.', "").parse().unwrap_or(0)
}

fn two_readings(text: &str) -> ImportError {
    let fraction = text.trim_end_matches('0').trim_end_matches('.');
    ImportError(format!(
        "the budget {} may be {} or {fraction}; write one of those",
        quote(text),
        in_thousands(text)
    ))
}

/// Whether a comma with no space after it may be a decimal mark, or part thousands or lakhs.
fn may_be_one_amount(text: &str) -> bool {
    let groups = Vec::from_iter(text.trim().split(','));
    let (first, rest) = (groups[0], &groups[1..]);
    let digits = |group: &&str| group.split('.').next().unwrap_or_default().len();
    let is_in_thousands = first.len() <= 3 && !first.contains('.') && rest.iter().all(|own| digits(own) == 3);
    let is_short = |group: &&str| group.len() <= 2;
    let has_decimals = rest.iter().any(is_short) && (rest.len() == 1 || !groups.iter().all(is_short));
    let has_zeros = rest.iter().any(|own| own.starts_with('0') && digits(own) > 1);
    !rest.is_empty() && (is_in_thousands || has_decimals || has_zeros)
}

/// As in `500.000`, whose last zero is of no use in a fraction.
fn may_have_a_point_for_thousands(text: &&str) -> bool {
    text.split_once('.').is_some_and(|(whole, rest)| {
        (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3 && rest.ends_with('0')
    }) && in_thousands(text) > 0
}

/// A list with commas between. One that could as well be a single amount, such as `1,500` or `1500,50`, is refused.
pub fn amounts(list: &str) -> Result<(Vec<Amount>, Doubt), ImportError> {
    let texts = || list.split(',').map(str::trim);
    let amounts = texts().map(Amount::parse).collect::<Option<_>>();
    let amounts = amounts.filter(|_| !list.split(", ").any(may_be_one_amount)).ok_or_else(|| {
        ImportError(format!(
            "{}: write a budget with no separators but a decimal point, and several with a comma and a space between",
            quote(list)
        ))
    })?;
    let doubtful = || texts().filter(may_have_a_point_for_thousands);
    // A round figure may well be more than a small map needs.
    match doubtful().find(|text| text.ends_with("00")) {
        Some(text) => Err(two_readings(text)),
        None => Ok((amounts, Doubt(doubtful().min_by_key(|text| in_thousands(text)).map(str::to_owned)))),
    }
}
