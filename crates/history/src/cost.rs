//! Exact decimal costs.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

const DECIMALS: usize = 18;
const UNIT: u128 = 10u128.pow(DECIMALS as u32);

/// A cost in a file's own units. A history writes it as a string, so that no reader rounds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cost(u128);

impl Cost {
    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    /// By what share of itself this exceeds a bound.
    pub fn gap_to(self, bound: Self) -> f64 {
        self.0.saturating_sub(bound.0) as f64 / self.0.max(1) as f64
    }
}

impl From<u64> for Cost {
    fn from(whole: u64) -> Self {
        Self(u128::from(whole) * UNIT)
    }
}

impl FromStr for Cost {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction = fraction.trim_end_matches('0');
        let plausible = fraction.len() <= DECIMALS && text.contains(|letter: char| letter.is_ascii_digit());
        let units = format!("{whole}{fraction:0<DECIMALS$}").parse().ok().filter(|_| plausible);
        units.map(Self).ok_or_else(|| format!("`{text}` is not an exact cost"))
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let text = format!("{}.{:0DECIMALS$}", self.0 / UNIT, self.0 % UNIT);
        out.write_str(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl TryFrom<String> for Cost {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Cost> for String {
    fn from(cost: Cost) -> Self {
        cost.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::Cost;

    #[test]
    fn costs_are_read_and_printed_exactly() {
        for (text, printed) in
            [("0", "0"), ("100", "100"), ("3.050", "3.05"), ("9007199254740993.1", "9007199254740993.1")]
        {
            assert_eq!(text.parse::<Cost>().unwrap().to_string(), printed);
        }
        for text in ["", ".", "-1", "1e3", "1.2.3", "0.0000000000000000001"] {
            assert!(text.parse::<Cost>().is_err(), "{text}");
        }
    }
}
