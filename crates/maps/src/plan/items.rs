//! Metres and their cost, and sums of them that are the same on any number of threads.

use crate::read::gis::Fields;
use steiner::format::Amount;

#[derive(Clone, Default)]
pub struct Item {
    pub metres: f64,
    pub cost: Amount,
}

/// What one thread has added up. Costs are exact, but a sum of floats rests on their order, so the metres are only listed.
#[derive(Default)]
pub struct Subtotal {
    metres: Vec<f64>,
    cost: Amount,
}

impl Item {
    pub fn of(cable: &Fields) -> Self {
        let number = |name| cable.cell(name).and_then(|text| text.parse::<f64>().ok());
        let metres = number("metres").or_else(|| Some(1e3 * number("km")?));
        Self { metres: metres.unwrap_or(0.0), cost: amount(cable, "cost").unwrap_or_default() }
    }

    pub fn add(&mut self, other: &Self) {
        self.metres += other.metres;
        self.cost += &other.cost;
    }

    pub fn add_all(&mut self, others: &Subtotal) {
        others.metres.iter().for_each(|metres| self.metres += metres);
        self.cost += &others.cost;
    }
}

impl Subtotal {
    pub fn add(&mut self, item: &Item) {
        self.metres.push(item.metres);
        self.cost += &item.cost;
    }
}

pub fn amount(fields: &Fields, name: &str) -> Option<Amount> {
    fields.cell(name).and_then(|text| Amount::parse(&text))
}
