//! What premises are expected to bring in, and the business case that follows for any part of a plan.

use crate::ImportError;
use crate::amounts::{float, money};
use crate::read::gis::Fields;
use serde::{Deserialize, Serialize};
use steiner::format::Amount;

const MOST_YEARS: f64 = 100.0;

/// As the user gives it.
#[derive(Clone, Copy, Default)]
pub struct Assumptions<'a> {
    /// Such as `40%` or `0.4`.
    pub take_up: Option<&'a str>,
    /// Of a connected premise, at the sites that have no revenue of their own.
    pub yearly_revenue: Option<f64>,
    pub years: Option<f64>,
    /// A year.
    pub discount: Option<&'a str>,
}

/// Floats are kept as their bits, since a plan is looked up by this.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outlook {
    take_up: Option<u64>,
    yearly_revenue: Option<u64>,
    years: Option<u64>,
    discount: Option<u64>,
}

/// The sites that a plan serves, and no earlier one did.
#[derive(Clone, Default)]
pub struct Market {
    pub premises: u64,
    /// Of those that have one,
    pub revenue: Amount,
    /// and the premises of the others.
    pub unpriced: u64,
}

impl Market {
    pub fn add(&mut self, premises: u64, revenue: Option<&Amount>) {
        self.premises += premises;
        match revenue {
            Some(revenue) => self.revenue += revenue,
            None => self.unpriced += premises,
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        (self.premises, self.unpriced) = (self.premises + other.premises, self.unpriced + other.unpriced);
        self.revenue += &other.revenue;
    }
}

/// A bare 1 may be all or a hundredth.
fn share(text: &str, what: &str) -> Result<u64, ImportError> {
    let (number, whole) = text.trim().strip_suffix('%').map_or((text, 1.0), |number| (number, 100.0));
    let share = number.trim().replace(',', ".").parse().ok().map(|own: f64| own / whole);
    let share = share.filter(|own| (0.0..=1.0).contains(own) && (*own < 1.0 || whole > 1.0));
    share
        .map(f64::to_bits)
        .ok_or_else(|| ImportError(format!("{what} is a share from 0% to 100%, such as 8% or 0.08")))
}

impl Outlook {
    pub fn new(
        Assumptions { take_up, yearly_revenue, years, discount }: Assumptions,
    ) -> Result<Self, ImportError> {
        let fault = |fault: &str| Err(ImportError(fault.into()));
        if yearly_revenue.is_some_and(|own| !(0.0..=1e12).contains(&own)) {
            return fault("a yearly revenue is an amount from 0 to a million million");
        } else if years.is_some_and(|own| !(own > 0.0 && own <= MOST_YEARS)) {
            return fault("the years of a business case are above 0, and 100 at most");
        } else if years.is_none() && (yearly_revenue.is_some() || discount.is_some()) {
            return fault(
                "a yearly revenue or a discount rate needs the years that the business case is over",
            );
        }
        Ok(Self {
            take_up: take_up.map(|own| share(own, "a take-up")).transpose()?,
            yearly_revenue: yearly_revenue.map(f64::to_bits),
            years: years.map(f64::to_bits),
            discount: discount.map(|own| share(own, "a discount rate")).transpose()?,
        })
    }

    pub fn is_given(&self) -> bool {
        *self != Self::default()
    }

    pub fn has_revenue(&self) -> bool {
        self.yearly_revenue.is_some()
    }

    fn take_up(&self) -> f64 {
        self.take_up.map_or(1.0, f64::from_bits)
    }

    /// What 1 at the end of each year is worth today.
    fn annuity(&self) -> Option<f64> {
        let (years, rate) = (f64::from_bits(self.years?), self.discount.map_or(0.0, f64::from_bits));
        Some(if rate > 1e-9 { (1.0 - (1.0 + rate).powf(-years)) / rate } else { years })
    }

    /// Of the premises that have no revenue of their own, were all connected.
    fn yearly(&self, market: &Market) -> f64 {
        self.yearly_revenue.map_or(0.0, f64::from_bits) * market.unpriced as f64
    }

    /// Over all the years, as it is worth today. A site's own revenue is that already.
    pub fn income(&self, market: &Market) -> Amount {
        let yearly = self.yearly(market);
        match self.take_up.or(self.yearly_revenue) {
            Some(_) => {
                money(self.take_up() * (float(&market.revenue) + yearly * self.annuity().unwrap_or(0.0)))
            }
            None => market.revenue.clone(),
        }
    }

    /// Without any revenue there is only the first of these figures to give.
    pub fn onto(&self, mut fields: Fields, market: &Market, outlay: &Amount, has_revenues: bool) -> Fields {
        let connected = (self.take_up() * market.premises as f64 * 100.0).round() / 100.0;
        fields = fields.with("passed", market.premises).with("take_up", self.take_up());
        fields.set_number("connected", &connected.to_string());
        if !has_revenues && !self.has_revenue() {
            return fields;
        }
        let income = self.income(market);
        fields = fields.with_amount("income", Some(&income));
        fields.set_number("margin", &income.change_from(outlay));
        let yearly = |years: f64| self.take_up() * (float(&market.revenue) / years + self.yearly(market));
        let years =
            self.years.map(|own| (100.0 * float(outlay) / yearly(f64::from_bits(own))).round() / 100.0);
        fields.with("payback_years", years).with_amount("subsidy", Some(&outlay.minus(outlay.min(&income))))
    }

    /// What the business case assumes.
    pub fn note(&self, has_revenues: bool) -> Option<String> {
        let percent = |share: f64| (share * 1e6).round() / 1e4;
        let mut words = format!("The business case has a take-up of {}%", percent(self.take_up()));
        words.extend(self.years.map(|own| format!(", over {} years", f64::from_bits(own))));
        words.extend(
            self.discount.map(|own| format!(", discounted by {}% a year", percent(f64::from_bits(own)))),
        );
        let is_scaled = has_revenues && self.take_up() < 1.0;
        words.extend([".", if is_scaled { " The plan was chosen at the sites' full revenues." } else { "" }]);
        self.is_given().then_some(words)
    }
}
