//! The bill of materials: metres and cost by class, new and existing.

use super::{decimal, to_centimetres};
use crate::gis::Fields;
use crate::gis::write::{Layer, Row};
use std::collections::BTreeMap;
use steiner::format::Amount;

pub const DOES_NOT_PAY: &str = "does_not_pay";

#[derive(Default)]
pub struct Bill {
    /// By whether it exists already, and by class.
    items: BTreeMap<(bool, String), Item>,
    forgone: Option<Amount>,
}

#[derive(Clone, Default)]
pub struct Item {
    pub metres: f64,
    pub cost: Amount,
}

impl Item {
    pub fn of(cable: &Fields) -> Self {
        let number = |name| cable.text(&[name]).and_then(|text| text.parse::<f64>().ok());
        let metres = number("metres").or_else(|| Some(1e3 * number("km")?));
        Self { metres: metres.unwrap_or(0.0), cost: amount(cable, "cost") }
    }

    pub fn add(&mut self, other: &Self) {
        self.metres += other.metres;
        self.cost = [&self.cost, &other.cost].into_iter().sum();
    }
}

fn amount(fields: &Fields, name: &str) -> Amount {
    fields.text(&[name]).and_then(|text| Amount::parse(&text)).unwrap_or_default()
}

pub fn class(cable: &Fields) -> String {
    cable.text(&["class"]).unwrap_or_else(|| "route".into())
}

/// `None` if no site has a revenue.
pub fn forgone<'a>(sites: impl Iterator<Item = &'a Fields>) -> Option<Amount> {
    let is_forgone = |site: &Fields| site.text(&["status"]).as_deref() == Some(DOES_NOT_PAY);
    let revenues = sites.filter(|site| site.get("revenue").is_some());
    let amounts: Vec<_> = revenues
        .map(|site| if is_forgone(site) { amount(site, "revenue") } else { Amount::default() })
        .collect();
    (!amounts.is_empty()).then(|| amounts.iter().sum())
}

impl Bill {
    pub(super) fn of(cables: &[Row], sites: &[Row]) -> Self {
        let mut bill = Self { forgone: forgone(sites.iter().map(|site| &site.fields)), ..Self::default() };
        for Row { fields, .. } in cables {
            let exists = fields.text(&["status"]).as_deref() == Some("existing");
            bill.items.entry((exists, class(fields))).or_default().add(&Item::of(fields));
        }
        bill
    }

    /// Its last row is the total, which is the answer's cost.
    pub fn layer(&self) -> Layer {
        let (mut rows, mut total) = (Vec::new(), Item::default());
        let mut add = |class: &str, status: Option<&str>, metres: Option<f64>, cost: &Amount| {
            let fields = Fields::default().with("class", class).with("status", status);
            rows.push(Row::plain(
                fields.with("metres", metres.map(to_centimetres)).with("cost", decimal(cost)),
            ));
        };
        for ((exists, class), item) in &self.items {
            add(class, Some(if *exists { "existing" } else { "new" }), Some(item.metres), &item.cost);
            total.add(item);
        }
        if let Some(forgone) = &self.forgone {
            add("revenue forgone", None, None, forgone);
            total.add(&Item { metres: 0.0, cost: forgone.clone() });
        }
        add("total", None, Some(total.metres), &total.cost);
        Layer { name: "bill", shape: None, columns: &["class", "status", "metres", "cost"], rows }
    }
}
