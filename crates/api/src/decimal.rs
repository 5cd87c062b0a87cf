//! Costs as JSON numbers that never pass through a float.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use std::fmt;
use std::str::FromStr;

const SHORT_BYTES: usize = 14;

/// A number that is not negative, kept as its text.
#[derive(Clone, utoipa::ToSchema)]
#[schema(value_type = f64)]
pub struct Decimal(Text);

/// A country's answer has tens of millions, so those that are short take no memory of their own.
#[derive(Clone)]
enum Text {
    Short(u8, [u8; SHORT_BYTES]),
    Long(Box<Box<str>>),
}

#[derive(Debug, thiserror::Error)]
#[error("a cost is a number that is not negative")]
pub struct NotACost;

impl Decimal {
    pub fn as_str(&self) -> &str {
        match &self.0 {
            Text::Short(length, bytes) => str::from_utf8(&bytes[..usize::from(*length)]).unwrap_or_default(),
            Text::Long(text) => text,
        }
    }

    fn checked(raw: &RawValue) -> Result<Self, NotACost> {
        let (text, mut bytes) = (raw.get(), [0; SHORT_BYTES]);
        text.starts_with(|first: char| first.is_ascii_digit()).then_some(()).ok_or(NotACost)?;
        let short = bytes.get_mut(..text.len()).map(|own: &mut [u8]| own.copy_from_slice(text.as_bytes()));
        Ok(Self(
            short
                .map_or_else(|| Text::Long(Box::new(text.into())), |()| Text::Short(text.len() as u8, bytes)),
        ))
    }
}

impl FromStr for Decimal {
    type Err = NotACost;

    fn from_str(text: &str) -> Result<Self, NotACost> {
        Self::checked(serde_json::from_str(text).map_err(|_| NotACost)?)
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::checked(&Box::<RawValue>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::from_str::<&RawValue>(self.as_str())
            .map_err(serde::ser::Error::custom)?
            .serialize(serializer)
    }
}

impl fmt::Debug for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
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
