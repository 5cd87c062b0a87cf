//! Costs as JSON numbers that never pass through a float.

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use std::fmt;
use std::str::FromStr;

/// A number that is not negative, kept as its text.
#[derive(Clone, Debug, Serialize, utoipa::ToSchema)]
#[serde(transparent)]
#[schema(value_type = f64)]
pub struct Decimal(Box<RawValue>);

#[derive(Debug, thiserror::Error)]
#[error("a cost is a number that is not negative")]
pub struct NotACost;

impl Decimal {
    pub fn as_str(&self) -> &str {
        self.0.get()
    }

    fn checked(raw: Box<RawValue>) -> Result<Self, NotACost> {
        raw.get().starts_with(|first: char| first.is_ascii_digit()).then_some(Self(raw)).ok_or(NotACost)
    }
}

impl FromStr for Decimal {
    type Err = NotACost;

    fn from_str(text: &str) -> Result<Self, NotACost> {
        Self::checked(RawValue::from_string(text.to_owned()).map_err(|_| NotACost)?)
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::checked(Deserialize::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl PartialEq for Decimal {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_beyond_a_float_survive() {
        let text = "288230376151.711743";
        let cost: Decimal = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&cost).unwrap(), text);
        assert!(["-1", "\"1\"", "1 2", ""].iter().all(|text| text.parse::<Decimal>().is_err()));
    }
}
