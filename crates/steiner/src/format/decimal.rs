//! Decimal costs, kept exact by counting in the file's finest decimal place.

use super::exact::Exact;
use bigdecimal::BigDecimal;
use bigdecimal::num_bigint::BigUint;
use search::{Cost, Unrounded};
use std::fmt;

/// The most digits on either side of the point. Every float fits.
pub const MAX_PLACES: u32 = 400;
/// As many as 64 bits can have digits.
const SHORT_PLACES: u32 = 20;

/// A number as a file has it: its digits times ten to `power`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Decimal<'a> {
    /// It does not end in a zero.
    mantissa: Mantissa<'a>,
    power: i32,
}

#[derive(Clone, Copy, Debug)]
enum Mantissa<'a> {
    Short(u64),
    /// It may hold a point, which means nothing.
    Text(&'a [u8]),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum BadDecimal {
    Malformed,
    Negative,
    TooLong,
}

impl<'a> Decimal<'a> {
    /// Reads forms such as `12`, `+0.50` and `1.5e3`.
    pub fn parse(text: &'a [u8]) -> Result<Self, BadDecimal> {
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
        let counts = |byte: &u8| !matches!(byte, b'0' | b'.');
        let Some((first, last)) = number.iter().position(counts).zip(number.iter().rposition(counts)) else {
            return Ok(Self::short(0, 0));
        };
        if negative {
            return Err(BadDecimal::Negative);
        }
        let power_at = |at: usize| exponent + whole.len() as i64 - at as i64 - i64::from(at < whole.len());
        if power_at(first) >= MAX_PLACES.into() || -power_at(last) > MAX_PLACES.into() {
            return Err(BadDecimal::TooLong);
        }
        Ok(Self { mantissa: Mantissa::Text(&number[first..=last]), power: power_at(last) as i32 })
    }

    #[inline]
    pub fn short(mut digits: u64, places: i32) -> Self {
        let mut power = if digits == 0 { 0 } else { -places };
        while digits != 0 && digits.is_multiple_of(10) {
            (digits, power) = (digits / 10, power + 1);
        }
        Self { mantissa: Mantissa::Short(digits), power }
    }

    /// How many decimal places it needs.
    #[inline]
    pub fn places(self) -> u32 {
        self.power.min(0).unsigned_abs()
    }

    /// In the scale's units, rounded down. `None` if that overflows.
    #[inline]
    pub fn units(self, scale: Scale) -> Option<Cost> {
        let dropped = self.places().saturating_sub(scale.places);
        let kept = match self.mantissa {
            Mantissa::Short(digits) if dropped == 0 => digits,
            Mantissa::Short(digits) => 10u64.checked_pow(dropped).map_or(0, |unit| digits / unit),
            Mantissa::Text(text) => {
                digits_value(digits(text).take(digits(text).count().saturating_sub(dropped as usize)))?
            }
        };
        let zeros = scale.places.saturating_add_signed(self.power);
        if kept == 0 { Some(0) } else { kept.checked_mul(10u64.checked_pow(zeros)?) }
    }

    pub fn amount(self) -> Amount {
        let short = match self.mantissa {
            Mantissa::Short(digits) => Some(digits),
            Mantissa::Text(text) => digits_value(digits(text)),
        };
        short.map_or_else(
            || Amount::of(self.whole(), self.power),
            |digits| Amount(Exact::new(digits, self.power)),
        )
    }

    /// What its digits spell.
    fn whole(self) -> BigUint {
        match self.mantissa {
            Mantissa::Short(digits) => digits.into(),
            Mantissa::Text(text) => {
                BigUint::from_radix_be(&Vec::from_iter(digits(text).map(|digit| digit - b'0')), 10)
                    .unwrap_or_default()
            }
        }
    }
}

fn digits(mantissa: &[u8]) -> impl Iterator<Item = &u8> {
    mantissa.iter().filter(|&&byte| byte != b'.')
}

/// A cost in the user's own numbers, with every digit. It prints as a JSON number with no trailing zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Amount(Exact);

/// Amounts by their keys, in less memory than each would take by itself.
#[derive(Clone, Debug)]
pub(super) struct Amounts {
    /// Each key, with its power of ten, and where its bytes end.
    entries: Vec<(u32, i32, usize)>,
    bytes: Vec<u8>,
}

impl Amounts {
    /// The keys must rise.
    pub fn new<'a>(numbers: impl Iterator<Item = (u32, Decimal<'a>)> + Clone) -> Self {
        let (mut entries, mut bytes) = (Vec::with_capacity(numbers.clone().count()), Vec::new());
        for (key, number) in numbers {
            bytes.extend(number.whole().to_bytes_le());
            entries.push((key, number.power, bytes.len()));
        }
        bytes.shrink_to_fit();
        Self { entries, bytes }
    }

    pub fn get(&self, key: u32) -> Option<Amount> {
        let place = self.entries.binary_search_by_key(&key, |&(known, ..)| known).ok()?;
        let (_, power, end) = self.entries[place];
        let start = place.checked_sub(1).map_or(0, |before| self.entries[before].2);
        Some(Amount::of(BigUint::from_bytes_le(&self.bytes[start..end]), power))
    }
}

impl Amount {
    fn of(whole: BigUint, power: i32) -> Self {
        Self(BigDecimal::new(whole.into(), (-power).into()).into())
    }

    /// `None` unless a file could have it as a cost.
    pub fn parse(text: &str) -> Option<Self> {
        Decimal::parse(text.as_bytes()).ok().map(Decimal::amount)
    }

    /// As a whole number of the scale's units, if that fits.
    pub fn counted_in(&self, scale: Scale) -> Option<Unrounded> {
        let (_, digits) =
            self.0.long().with_scale(scale.places.into()).into_bigint_and_exponent().0.to_u64_digits();
        let digit = |place: usize| digits.get(3 - place).copied().unwrap_or(0);
        (digits.len() <= 4).then(|| Unrounded(std::array::from_fn(digit)))
    }

    /// `None` unless it is a whole number of the scale's units, and that fits a word.
    pub fn units(&self, scale: Scale) -> Option<Cost> {
        match self.0 {
            Exact::Short(digits, places) => {
                digits.checked_mul(10u64.checked_pow(scale.places.checked_sub(places)?)?)
            }
            Exact::Long(_) => scale.parse(&self.to_string()),
        }
    }

    /// How many decimal places it needs.
    pub fn places(&self) -> u32 {
        match &self.0 {
            &Exact::Short(_, places) => places,
            Exact::Long(number) => number.fractional_digit_count().max(0) as u32,
        }
    }

    /// What `read` makes of its text, which nearly always takes no memory.
    pub fn spelt<T>(&self, read: impl FnOnce(&str) -> T) -> T {
        match &self.0 {
            &Exact::Short(digits, places) => read(spell(digits, places, &mut [0; _])),
            Exact::Long(number) => read(&number.to_plain_string()),
        }
    }

    /// The nearest.
    pub fn float(&self) -> f64 {
        match self.0 {
            // Both are exact as floats, so only the division rounds.
            Exact::Short(digits, places) if digits < 1 << f64::MANTISSA_DIGITS => {
                digits as f64 / 10u64.pow(places) as f64
            }
            _ => self.to_string().parse().unwrap_or(0.0),
        }
    }

    #[must_use]
    pub fn plus(&self, whole: u64) -> Self {
        Self(self.0.plus(&Exact::new(whole, 0)))
    }

    #[must_use]
    pub fn times(&self, factor: &Self) -> Self {
        Self((&*self.0.long() * &*factor.0.long()).into())
    }

    /// It stops at zero.
    #[must_use]
    pub fn less(self, whole: u64) -> Self {
        self.minus(&Self(Exact::new(whole, 0)))
    }

    /// It stops at zero.
    #[must_use]
    pub fn minus(&self, other: &Self) -> Self {
        if self > other { Self(self.0.minus(&other.0)) } else { Self::default() }
    }

    /// As a JSON number, which may be negative.
    pub fn change_from(&self, earlier: &Self) -> String {
        Self(self.0.minus(&earlier.0)).to_string()
    }

    /// By what share of itself it exceeds `bound`.
    pub fn share_above(&self, bound: &Self) -> f64 {
        let share = (self > bound).then(|| &*self.0.minus(&bound.0).long() / &*self.0.long());
        share.as_ref().and_then(bigdecimal::ToPrimitive::to_f64).unwrap_or(0.0)
    }
}

impl std::ops::AddAssign<&Self> for Amount {
    fn add_assign(&mut self, other: &Self) {
        self.0 = self.0.plus(&other.0);
    }
}

impl<'a> std::iter::Sum<&'a Amount> for Amount {
    fn sum<I: Iterator<Item = &'a Amount>>(amounts: I) -> Self {
        Self(amounts.fold(Exact::default(), |sum, amount| sum.plus(&amount.0)))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.spelt(|text| formatter.pad(text))
    }
}

/// With no trailing zeros, and without taking memory.
fn spell(mut digits: u64, mut places: u32, room: &mut [u8; SHORT_PLACES as usize + 2]) -> &str {
    while places > 0 && digits.is_multiple_of(10) {
        (digits, places) = (digits / 10, places - 1);
    }
    let (mut start, mut count) = (room.len(), 0);
    while digits > 0 || count <= places {
        if count == places && places > 0 {
            start -= 1;
            room[start] = b'.';
        }
        start -= 1;
        (room[start], digits, count) = (b'0' + (digits % 10) as u8, digits / 10, count + 1);
    }
    str::from_utf8(&room[start..]).expect("digits are text")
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
    let size = i64::from(size.ok_or(BadDecimal::TooLong)?);
    Ok(if negative { -size } else { size })
}

/// How many decimal places one unit of [`Cost`] stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scale {
    pub places: u32,
}

impl Scale {
    /// `None` unless the text is a whole number of units.
    pub fn parse(self, text: &str) -> Option<Cost> {
        Decimal::parse(text.as_bytes()).ok().filter(|decimal| decimal.places() <= self.places)?.units(self)
    }

    /// The whole units in the text.
    pub fn parse_rounded(self, text: &str) -> Option<Cost> {
        Decimal::parse(text.as_bytes()).ok()?.units(self)
    }

    pub fn amount(self, cost: Cost) -> Amount {
        Amount(Exact::new(cost, -(self.places as i32)))
    }

    /// Exact, with no trailing zeros, and valid as a JSON number.
    pub fn format(self, cost: Cost) -> String {
        match self.places {
            ..=SHORT_PLACES => spell(cost, self.places, &mut [0; _]).to_owned(),
            _ => self.amount(cost).to_string(),
        }
    }
}

#[test]
fn short_amounts_are_spelt_as_long_ones_are() {
    for cost in [0, 1, 10, 105, 1200, 10u64.pow(19), u64::MAX] {
        for scale in (0..SHORT_PLACES + 3).map(|places| Scale { places }) {
            let plain = BigDecimal::new(cost.into(), scale.places.into()).normalized().to_plain_string();
            assert_eq!([scale.format(cost), scale.amount(cost).to_string()], [plain.clone(), plain]);
        }
    }
}
