//! A coverage or a budget that a plan is wanted for.

use crate::ImportError;
use crate::error::quote;
use crate::plan::typed::{Doubt, amounts};
use steiner::format::Amount;

#[derive(Clone, PartialEq)]
pub enum Target {
    /// In per cent of the premises.
    Coverage(Amount),
    Budget(Amount, Doubt),
}

fn may_have_a_decimal_comma(list: &str) -> bool {
    !list.contains('.')
        && list.as_bytes().windows(3).any(|own| matches!(own, [b'0'..=b'9', b',', b'0'..=b'9']))
}

impl Target {
    /// Each is a list, with commas between. A coverage is such as `90%` or `0.9`.
    pub fn parse(coverages: Option<&str>, budgets: Option<&str>) -> Result<Vec<Self>, ImportError> {
        if let Some(list) = coverages.filter(|list| may_have_a_decimal_comma(list)) {
            let advice =
                "write a coverage with a decimal point, and several with a comma and a space between";
            return Err(ImportError(format!("{}: {advice}", quote(list))));
        }
        let hundred = Amount::default().plus(100);
        let coverage = |text: &str| {
            let share = text
                .strip_suffix('%')
                .map_or_else(|| Some(Amount::parse(text)?.times(&hundred)), |own| Amount::parse(own.trim()));
            let fault =
                || ImportError(format!("a coverage is a share, such as 90% or 0.9, not {}", quote(text)));
            share.filter(|share| *share <= hundred).map(Self::Coverage).ok_or_else(fault)
        };
        let (budgets, doubt) = budgets.map(amounts).transpose()?.unwrap_or_default();
        let budgets = budgets.into_iter().map(|most| Ok(Self::Budget(most, doubt.clone())));
        coverages
            .into_iter()
            .flat_map(|list| list.split(','))
            .map(str::trim)
            .map(coverage)
            .chain(budgets)
            .collect()
    }

    /// Fit for a file's name.
    pub fn label(&self) -> String {
        let (Self::Coverage(amount) | Self::Budget(amount, _)) = self;
        amount.to_string()
    }

    pub(super) fn words(&self) -> String {
        match self {
            Self::Coverage(share) => format!("{share}% coverage"),
            Self::Budget(amount, _) => format!("a budget of {amount}"),
        }
    }
}
