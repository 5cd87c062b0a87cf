//! What a reader may ask of a plan, beyond its answer. None of it changes the tree.

use crate::ImportError;
use crate::error::quote;
use serde::{Deserialize, Serialize};
use steiner::format::Amount;

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Detail {
    /// Otherwise a cable has only those of its road's attributes that priced it or name it.
    pub(super) all_attributes: bool,
    optical_reach: Option<String>,
    budgets: Vec<String>,
}

impl Detail {
    /// `phases` are budgets, with commas between.
    pub fn new(
        all_attributes: bool,
        optical_reach: Option<f64>,
        phases: Option<&str>,
    ) -> Result<Self, ImportError> {
        if optical_reach.is_some_and(|metres| !(metres > 0.0 && metres.is_finite())) {
            return Err(ImportError("an optical reach is a number of metres above 0".into()));
        }
        let budgets = phases.map(amounts).transpose()?.unwrap_or_default();
        if budgets.contains(&Amount::default()) {
            return Err(ImportError("a phase's budget is above 0".into()));
        }
        let budgets = budgets.iter().map(Amount::to_string).collect();
        Ok(Self { all_attributes, optical_reach: optical_reach.map(|metres| metres.to_string()), budgets })
    }

    pub(super) fn optical_reach(&self) -> Option<f64> {
        self.optical_reach.as_ref()?.parse().ok()
    }

    pub(super) fn budgets(&self) -> Vec<Amount> {
        self.budgets.iter().filter_map(|budget| Amount::parse(budget)).collect()
    }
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
fn may_have_a_point_for_thousands(text: &str) -> bool {
    text.trim().split_once('.').is_some_and(|(whole, rest)| {
        (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3 && rest.ends_with('0')
    })
}

/// A list with commas between. One that could as well be a single amount, such as `1,500` or `1500,50`, is refused.
pub fn amounts(list: &str) -> Result<Vec<Amount>, ImportError> {
    let amounts = list
        .split(',')
        .map(|text| Amount::parse(text.trim()).filter(|_| !may_have_a_point_for_thousands(text)))
        .collect::<Option<_>>();
    amounts.filter(|_| !list.split(", ").any(may_be_one_amount)).ok_or_else(|| {
        ImportError(format!(
            "{}: write a budget with no separators but a decimal point, and several with a comma and a space between",
            quote(list)
        ))
    })
}
