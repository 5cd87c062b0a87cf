//! Decimal costs, kept exact by counting in the file's finest decimal place.

use search::Cost;

const MAX_PLACES: u32 = 30;

/// `digits` divided by ten to the power of `places`, with no more places than it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Decimal {
    pub digits: u64,
    pub places: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum BadDecimal {
    Malformed,
    Negative,
    Overflow,
}

impl Decimal {
    /// Reads forms such as `12`, `+0.50` and `1.5e3`.
    pub fn parse(text: &[u8]) -> Result<Self, BadDecimal> {
        let (negative, text) = split_sign(text);
        let (number, exponent) = match text.iter().position(|byte| byte.eq_ignore_ascii_case(&b'e')) {
            Some(at) => (&text[..at], parse_exponent(&text[at + 1..])?),
            None => (text, 0),
        };
        let (whole, fraction) = match number.iter().position(|&byte| byte == b'.') {
            Some(at) => (&number[..at], &number[at + 1..]),
            None => (number, &[][..]),
        };
        let all = || whole.iter().chain(fraction);
        if all().next().is_none() || !all().all(u8::is_ascii_digit) {
            return Err(BadDecimal::Malformed);
        }
        let trailing_zeros = all().rev().take_while(|&&byte| byte == b'0').count();
        let significant = whole.len() + fraction.len() - trailing_zeros;
        if significant == 0 {
            return Ok(Self { digits: 0, places: 0 });
        }
        if negative {
            return Err(BadDecimal::Negative);
        }
        let power = exponent + trailing_zeros as i64 - fraction.len() as i64;
        digits_value(all().take(significant))
            .and_then(|digits| Self::times_power_of_ten(digits, power))
            .ok_or(BadDecimal::Overflow)
    }

    fn times_power_of_ten(digits: u64, power: i64) -> Option<Self> {
        let size = u32::try_from(power.unsigned_abs()).ok()?;
        if power < 0 {
            (size <= MAX_PLACES).then_some(Self { digits, places: size })
        } else {
            Some(Self { digits: digits.checked_mul(10u64.checked_pow(size)?)?, places: 0 })
        }
    }
}

/// The number that ASCII digits spell, unless it overflows.
pub(super) fn digits_value<'a>(mut digits: impl Iterator<Item = &'a u8>) -> Option<u64> {
    digits.try_fold(0u64, |value, digit| value.checked_mul(10)?.checked_add(u64::from(digit - b'0')))
}

fn split_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, text),
    }
}

fn parse_exponent(text: &[u8]) -> Result<i64, BadDecimal> {
    let (negative, digits) = split_sign(text);
    if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
        return Err(BadDecimal::Malformed);
    }
    let size = digits_value(digits.iter()).and_then(|size| i32::try_from(size).ok());
    let size = i64::from(size.ok_or(BadDecimal::Overflow)?);
    Ok(if negative { -size } else { size })
}

/// How many decimal places one unit of [`Cost`] stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scale {
    pub places: u32,
}

impl Scale {
    pub(super) fn units_of(self, decimal: Decimal) -> Option<Cost> {
        if decimal.digits == 0 {
            return Some(0);
        }
        decimal.digits.checked_mul(10u64.checked_pow(self.places.checked_sub(decimal.places)?)?)
    }

    /// `None` unless the text is a whole number of units.
    pub fn parse(self, text: &str) -> Option<Cost> {
        self.units_of(Decimal::parse(text.as_bytes()).ok()?)
    }

    /// Exact, with no trailing zeros, and valid as a JSON number.
    pub fn format(self, cost: Cost) -> String {
        let places = self.places as usize;
        let digits = format!("{cost:0>width$}", width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        match fraction.trim_end_matches('0') {
            "" => whole.to_owned(),
            fraction => format!("{whole}.{fraction}"),
        }
    }
}
