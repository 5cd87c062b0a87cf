//! A decimal number with every digit. Nearly all fit a word, and a country's plan has a hundred million, so those take no memory
//! of their own.

use bigdecimal::BigDecimal;
use std::borrow::Cow;
use std::cmp::Ordering;

/// A word times ten to this power fits two.
const MOST_PLACES: u32 = 19;

/// Each number has only one form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exact {
    /// Its digits, and how many of them follow the point. The last of those is no zero.
    Short(u64, u32),
    Long(Box<BigDecimal>),
}

impl Default for Exact {
    fn default() -> Self {
        Self::Short(0, 0)
    }
}

impl From<BigDecimal> for Exact {
    fn from(number: BigDecimal) -> Self {
        let number = number.normalized();
        let (digits, places) = number.as_bigint_and_scale();
        let short = u64::try_from(&*digits).ok().zip(i32::try_from(-places).ok());
        short
            .and_then(|(digits, power)| Self::short(digits, power))
            .unwrap_or_else(|| Self::Long(number.into()))
    }
}

impl Exact {
    /// `digits` times ten to `power`.
    #[inline]
    pub fn new(digits: u64, power: i32) -> Self {
        Self::short(digits, power).unwrap_or_else(|| BigDecimal::new(digits.into(), -i64::from(power)).into())
    }

    #[inline]
    fn short(mut digits: u64, mut power: i32) -> Option<Self> {
        while power < 0 && digits.is_multiple_of(10) && digits != 0 {
            (digits, power) = (digits / 10, power + 1);
        }
        match power.unsigned_abs() {
            _ if digits == 0 => Some(Self::default()),
            places if power <= 0 => (places <= MOST_PLACES).then_some(Self::Short(digits, places)),
            zeros => Some(Self::Short(digits.checked_mul(10u64.checked_pow(zeros)?)?, 0)),
        }
    }

    pub fn long(&self) -> Cow<'_, BigDecimal> {
        match self {
            &Self::Short(digits, places) => Cow::Owned(BigDecimal::new(digits.into(), places.into())),
            Self::Long(number) => Cow::Borrowed(number),
        }
    }

    /// The digits of both at as many places, and that count.
    #[inline]
    fn aligned(&self, other: &Self) -> Option<([u128; 2], u32)> {
        let (&Self::Short(one, of_one), &Self::Short(other, of_other)) = (self, other) else { return None };
        let places = of_one.max(of_other);
        let scaled = |digits: u64, own: u32| u128::from(digits) * u128::from(10u64.pow(places - own));
        Some(([scaled(one, of_one), scaled(other, of_other)], places))
    }

    #[inline]
    fn combined(&self, other: &Self, by: fn(u128, u128) -> Option<u128>) -> Option<Self> {
        let ([one, other], places) = self.aligned(other)?;
        Self::short(by(one, other)?.try_into().ok()?, -(places as i32))
    }

    #[inline]
    pub fn plus(&self, other: &Self) -> Self {
        self.combined(other, u128::checked_add).unwrap_or_else(|| (&*self.long() + &*other.long()).into())
    }

    pub fn minus(&self, other: &Self) -> Self {
        self.combined(other, u128::checked_sub).unwrap_or_else(|| (&*self.long() - &*other.long()).into())
    }
}

impl Ord for Exact {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.aligned(other)
            .map_or_else(|| self.long().cmp(&other.long()), |([one, other], _)| one.cmp(&other))
    }
}

impl PartialOrd for Exact {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[test]
fn short_numbers_add_up_and_compare_as_long_ones_do() {
    let digits = [0, 1, 5, 10, 995, 1200, 10u64.pow(19), u64::MAX / 2 + 3, u64::MAX];
    let all = digits
        .into_iter()
        .flat_map(|digits| [-40, -21, -20, -19, -2, -1, 0, 1, 19, 20].map(|power| (digits, power)));
    let all =
        Vec::from_iter(all.map(|(digits, power)| {
            (Exact::new(digits, power), BigDecimal::new(digits.into(), (-power).into()))
        }));
    for (one, long) in &all {
        for (other, as_long) in &all {
            assert_eq!((one.cmp(other), one == other), (long.cmp(as_long), long == as_long));
            for (found, wanted) in [(one.plus(other), long + as_long), (one.minus(other), long - as_long)] {
                assert!(*found.long() == wanted && found == wanted.into(), "{one:?} {other:?}");
            }
        }
    }
}
