//! Metres and their cost, and sums of them that are the same in any order.

use crate::earth;
use crate::read::gis::Fields;
use crate::read::gis::write::Row;
use steiner::format::Amount;

const STEPS_PER_METRE: f64 = 1e4;

#[derive(Clone, Default)]
pub struct Item {
    pub metres: f64,
    pub cost: Amount,
}

impl Item {
    pub fn of(cable: &Fields) -> Self {
        let number = |name| cable.cell(name).and_then(|text| text.parse::<f64>().ok());
        let metres = number("metres").or_else(|| Some(1e3 * number("km")?));
        Self { metres: metres.unwrap_or(0.0), cost: amount(cable, "cost").unwrap_or_default() }
    }

    /// By its course, and not by what it says.
    pub fn measured(cable: &Row) -> Self {
        Self { metres: earth::length(&cable.polyline), ..Self::of(&cable.fields) }
    }

    pub fn add(&mut self, other: &Self) {
        self.metres += other.metres;
        self.cost += &other.cost;
    }

    /// A sum of floats rests on their order. Rows have whole centimetres, so rounding each sum makes it exact.
    pub fn add_rounded(&mut self, other: &Self) {
        self.add(other);
        self.metres = (self.metres * STEPS_PER_METRE).round() / STEPS_PER_METRE;
    }
}

#[inline(always)]
pub fn amount(fields: &Fields, name: &str) -> Option<Amount> {
    fields.cell(name).and_then(|text| Amount::parse(&text))
}
