//! What one plan adds to another, and drops from it.

use super::bill::{self, Bill, Item};
use super::cover::Cover;
use super::{Difference, Figures, decimal, to_centimetres};
use crate::earth::{self, Position};
use crate::gis::write::{self, Layer, Row};
use crate::gis::{Dataset, Fields, Format, Purpose, Reader, Shape};
use crate::{Budget, ImportError};
use std::collections::{BTreeMap, HashSet};
use std::io::{self, Write};
use steiner::format::Amount;

/// Two cables are the same where they run this close. Two surveys of one road differ by about as much.
const SAME_METRES: f64 = 3.0;
const TABLE_COLUMNS: &[&str] = &[
    "class",
    "metres_a",
    "metres_b",
    "added_metres",
    "dropped_metres",
    "cost_a",
    "cost_b",
    "added_cost",
    "dropped_cost",
    "cost_change",
];

/// A plan as its file has it.
pub struct Drawing {
    pub(super) head: Fields,
    pub(super) cables: Vec<Row>,
    pub(super) sites: Vec<Row>,
}

impl Drawing {
    /// Half a plan would mislead, so a feature that cannot be read fails it.
    pub fn read(dataset: &Dataset, budget: &Budget) -> Result<Self, ImportError> {
        let rows = |purpose: Purpose| {
            let mut rows = Vec::new();
            for feature in (Reader { crs: None, budget }).read(dataset, purpose)? {
                let fault = |fault| {
                    ImportError::in_file(dataset.file.name, format!("feature {}: {fault}", feature.number))
                };
                let Some(geometry) =
                    feature.geometry.map_err(fault)?.filter(|geometry| purpose.takes(geometry.shape))
                else {
                    continue;
                };
                let mut fields = feature.attributes.fields();
                let mut amounts = ["cost", "revenue"].into_iter().filter_map(|name| fields.text(&[name]));
                if let Some(text) = amounts.find(|text| Amount::parse(text).is_none()) {
                    return Err(fault(format!(
                        "expected an amount of zero or more, found {}",
                        crate::error::quote(&text)
                    )));
                }
                for polyline in geometry.parts {
                    budget.spend(
                        fields.iter().map(|(name, value)| 150 + name.len() + value.get().len()).sum(),
                    )?;
                    rows.push(Row { polyline, fields: fields.clone() });
                    // The first part bears it all.
                    fields.remove("cost");
                }
            }
            Ok::<_, ImportError>(rows)
        };
        let cables = rows(Purpose::Cables)?;
        // A file of cables alone has no such layer.
        let sites = rows(Purpose::Sites).or_else(|error| match Format::of(dataset.file.bytes) {
            Some(Format::GeoJson) => Err(error),
            _ => Ok(Vec::new()),
        })?;
        Ok(Self { head: crate::gis::facts(dataset.file.bytes), cables, sites })
    }

    pub fn figures(&self) -> Figures {
        Figures::new(&self.head, &self.bill())
    }

    fn bill(&self) -> Bill {
        Bill::of(&self.cables, &self.sites)
    }

    /// Of its drops, or of the rest. A drop may run beside a road without being that road.
    pub(super) fn cover(&self, of_drops: bool) -> Cover {
        Cover::new(
            self.cables.iter().filter(|cable| is_drop(cable) == of_drops).map(|cable| &cable.polyline[..]),
        )
    }

    fn served(&self) -> impl Iterator<Item = (String, &Row)> {
        let is_served = |site: &&Row| {
            let is_wanted = site.fields.flag("serve") != Some(false);
            let status = site.fields.text(&["status"]).filter(|_| crate::legend::is_of_plan(&site.fields));
            is_wanted
                && status
                    .map_or(site.fields.flag("connected") != Some(false), |status| status == bill::SERVED)
        };
        self.sites
            .iter()
            .filter(is_served)
            .filter_map(|site| Some((site.fields.text(&["site", "town", "id"])?, site)))
    }
}

pub(super) fn is_drop(cable: &Row) -> bool {
    bill::class(&cable.fields) == "drop"
}

/// For each of the two plans: all of it, and what the other has not.
#[derive(Default)]
struct Totals {
    all: [Item; 2],
    own: [Item; 2],
}

pub struct Comparison {
    /// Each feature has a `change`: `added`, `dropped` or `kept`.
    pub cables: Layer,
    pub sites: Layer,
    /// By class, then the total that is spent, and then any revenue that is forgone.
    pub table: Layer,
    pub difference: Difference,
}

impl Comparison {
    /// From `a` to `b`. A cable's cost is shared out by length among its parts.
    pub fn new(a: &Drawing, b: &Drawing, budget: &Budget) -> Result<Self, ImportError> {
        let (mut cables, mut sites, mut totals) = (Vec::new(), Vec::new(), BTreeMap::<String, Totals>::new());
        for (side, (plan, other, change)) in [(a, b, "dropped"), (b, a, "added")].into_iter().enumerate() {
            let covers = [false, true].map(|of_drops| other.cover(of_drops));
            for cable in &plan.cables {
                let whole = Item { metres: earth::length(&cable.polyline), ..Item::of(&cable.fields) };
                let totals = totals.entry(bill::class(&cable.fields)).or_default();
                totals.all[side].add(&whole);
                for part in covers[usize::from(is_drop(cable))].split(&cable.polyline, SAME_METRES)? {
                    budget.spend(
                        3 * cable
                            .fields
                            .iter()
                            .map(|(name, value)| 100 + name.len() + value.get().len())
                            .sum::<usize>(),
                    )?;
                    let share = share_of(&whole, &part.polyline);
                    if !part.is_covered {
                        totals.own[side].add(&share);
                    }
                    if !part.is_covered || side == 1 {
                        let fields = cable
                            .fields
                            .clone()
                            .with("metres", to_centimetres(share.metres))
                            .with("cost", decimal(&share.cost));
                        cables.push(Row {
                            polyline: part.polyline,
                            fields: fields.with("change", if part.is_covered { "kept" } else { change }),
                        });
                    }
                }
            }
            let others: HashSet<_> = other.served().map(|(id, _)| id).collect();
            for (id, Row { polyline, fields }) in
                plan.served().filter(|(id, _)| side == 1 || !others.contains(id))
            {
                let fields =
                    fields.clone().with("change", if others.contains(&id) { "kept" } else { change });
                sites.push(Row { polyline: polyline.clone(), fields });
            }
        }
        let bills = [a, b].map(Drawing::bill);
        let forgone = bills
            .iter()
            .any(Bill::has_revenues)
            .then(|| bills.map(|bill| Item { metres: 0.0, cost: bill.forgone.revenue }));
        Ok(Self {
            cables: Layer { name: "cables", shape: Some(Shape::Line), columns: &["change"], rows: cables },
            sites: Layer { name: "sites", shape: Some(Shape::Point), columns: &["change"], rows: sites },
            table: table(Vec::from_iter(totals), forgone),
            difference: b.figures().difference_from(&a.figures()),
        })
    }

    pub fn sites_that_are(&self, change: &str) -> Vec<String> {
        let changed =
            self.sites.rows.iter().filter(|site| site.fields.text(&["change"]).as_deref() == Some(change));
        changed.filter_map(|site| site.fields.text(&["site", "town", "id"])).collect()
    }

    /// The table, and the ids of the sites that only one plan serves.
    pub fn summary(&self) -> Fields {
        let table: Vec<_> = self.table.rows.iter().map(|row| &row.fields).collect();
        let total = table.iter().rfind(|row| row.text(&["class"]).as_deref() == Some("total"));
        let summary =
            Fields::default().with("difference", &self.difference).with("total", total).with("table", &table);
        summary
            .with("added_sites", self.sites_that_are("added"))
            .with("dropped_sites", self.sites_that_are("dropped"))
    }

    pub fn write_geojson(&self, out: impl Write) -> io::Result<()> {
        write::geojson(
            &self.summary().with("name", "changes").with("geographic", true),
            &[&self.cables, &self.sites],
            out,
        )
    }

    pub fn write_geopackage(&self, out: impl Write) -> io::Result<()> {
        write::geopackage(&[&self.cables, &self.sites, &self.table], true, out)
    }
}

fn share_of(whole: &Item, polyline: &[Position]) -> Item {
    let metres = earth::length(polyline);
    if metres >= whole.metres - 1e-6 {
        return whole.clone();
    }
    let cost = whole.cost.to_string();
    let places = cost.split_once('.').map_or(0, |(_, decimals)| decimals.len()).max(2);
    let cost = cost.parse::<f64>().unwrap_or(0.0) * metres / whole.metres;
    Item { metres, cost: Amount::parse(&format!("{cost:.places$}")).unwrap_or_default() }
}

fn table(mut classes: Vec<(String, Totals)>, forgone: Option<[Item; 2]>) -> Layer {
    let mut total = Totals::default();
    for (_, class) in &classes {
        total
            .all
            .iter_mut()
            .chain(&mut total.own)
            .zip(class.all.iter().chain(&class.own))
            .for_each(|(sum, item)| sum.add(item));
    }
    classes.push(("total".into(), total));
    classes.extend(forgone.map(|all| ("revenue forgone".into(), Totals { all, ..Totals::default() })));
    let row = |(class, Totals { all: [a, b], own: [dropped, added] })| {
        let (mut fields, items) = (Fields::default().with("class", class), [&a, &b, &added, &dropped]);
        TABLE_COLUMNS[1..]
            .iter()
            .zip(items)
            .for_each(|(name, item)| fields.set(name, to_centimetres(item.metres)));
        TABLE_COLUMNS[5..].iter().zip(items).for_each(|(name, item)| fields.set(name, decimal(&item.cost)));
        Row::plain(
            fields.with(
                "cost_change",
                serde_json::value::RawValue::from_string(b.cost.change_from(&a.cost)).ok(),
            ),
        )
    };
    Layer {
        name: "changes",
        shape: None,
        columns: TABLE_COLUMNS,
        rows: classes.into_iter().map::<Row, _>(row).collect(),
    }
}
