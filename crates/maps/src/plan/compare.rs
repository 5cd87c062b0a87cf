//! What one plan adds to another, and drops from it.

use super::alike::{self, Alike};
use super::bill::{self, Bill};
use super::columns::{fee, to_centimetres};
use super::drawing::Drawing;
use super::figures::Figures;
use super::figures::difference::Difference;
use super::items::Item;
use super::layers::Plan;
use super::overlap::Overlap;
use super::twins::{self, Identity};
use crate::amounts::decimal;
use crate::earth::{self, Position};
use crate::join::Crowded;
use crate::parallel::drop_aside;
use crate::read::gis::write::Layer;
use crate::read::gis::write::{self, Row, Spool};
use crate::read::gis::{Fields, Shape};
use crate::{Budget, ImportError};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::io::{self, Write};
use steiner::format::Amount;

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

/// For each of the two plans: all of it, and what the other has not.
#[derive(Default)]
struct Totals {
    all: [Item; 2],
    own: [Item; 2],
}

impl Totals {
    /// What is kept may have another price or class, or be surveyed anew. A rise in its cost is added, and a fall is dropped.
    fn balance(&mut self) {
        let [before, after] =
            [0, 1].map(|side| [&self.all[side].cost, &self.own[1 - side].cost].into_iter().sum::<Amount>());
        let change = after.change_from(&before);
        let side = usize::from(!change.starts_with('-'));
        self.own[side].cost += &Amount::parse(change.trim_start_matches('-')).unwrap_or_default();
    }
}

pub struct Comparison {
    /// Each feature has a `change`: `added`, `dropped` or `kept`.
    pub cables: Layer,
    pub sites: Layer,
    /// By class, then the total that is spent, and then any revenue that is forgone.
    pub table: Layer,
    pub difference: Difference,
    /// If one has only its cables, no sites, fees or revenues are compared.
    pub has_sites: bool,
    /// If one has only its sites, no cables are compared, and the total is not known.
    pub has_cables: bool,
}

impl Comparison {
    /// From `a` to `b`. A cable's cost is shared out by length among its parts.
    pub fn new(a: &Drawing, b: &Drawing, budget: &Budget) -> Result<Self, ImportError> {
        let bills = <[_; 2]>::from(rayon::join(|| a.bill(), || b.bill()));
        let figures = [a.figures_by(&bills[0]), b.figures_by(&bills[1])];
        let has = [!a.sites.is_empty() && !b.sites.is_empty(), !a.lacks_cables() && !b.lacks_cables()];
        Self::of([a, b], (bills.each_ref(), figures), has, Alike::new(), budget)
    }

    /// The same, but its layers lack what is kept just as it is.
    pub fn of_countries(plans: [&Plan<Spool>; 2]) -> Result<Self, ImportError> {
        let ((rests, alike), figures) = (alike::set_aside(plans), plans.map(Plan::figures));
        Self::of(
            rests.each_ref(),
            (plans.map(|plan| &plan.bill), figures),
            [true; 2],
            alike,
            &Budget::unlimited(),
        )
    }

    /// The bills and the figures are of the whole plans, which also have what is `alike`.
    fn of(
        [a, b]: [&Drawing; 2],
        (bills, figures): ([&Bill; 2], [Figures; 2]),
        [has_sites, has_cables]: [bool; 2],
        alike: Alike,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let totals = alike.into_iter().map(|(class, all)| (class, Totals { all, ..Totals::default() }));
        let (mut cables, mut sites, mut totals) = (Vec::new(), Vec::new(), BTreeMap::from_iter(totals));
        let served = [a, b].map(|plan| if has_sites { plan.served() } else { Vec::new() });
        let has_twin = have_twins(&served)?;
        let own_sites = [0, 1].map(|side| {
            let own = served[side].iter().zip(&has_twin[side]).filter(|(_, is_kept)| !**is_kept);
            own.filter_map(|(site, _)| twins::id(&site.fields)).collect()
        });
        let overlap = Overlap::new([&a.cables, &b.cables], &own_sites, figures[0].is_kin_of(&figures[1]))?;
        for (side, (plan, change)) in [(a, "dropped"), (b, "added")].into_iter().enumerate() {
            let split = |&(number, cable): &(usize, &Row)| {
                let whole = Item::measured(cable);
                let parts = overlap.split(side, number, cable)?;
                let parts = Vec::from_iter(parts.into_iter().map(|part| {
                    (
                        if part.polyline == cable.polyline {
                            whole.clone()
                        } else {
                            share_of(&whole, &part.polyline)
                        },
                        part,
                    )
                }));
                Ok::<_, Crowded>((bill::class(&cable.fields), cable.fields.bytes(100), whole, parts))
            };
            let mut shown = Vec::new();
            let compared = Vec::from_iter(plan.cables.iter().enumerate().filter(|_| has_cables));
            for (&(_, cable), split) in compared.iter().zip(budget.map(&compared, split)) {
                let (class, bytes, whole, parts) = split?;
                let totals = totals.entry(class).or_default();
                totals.all[side].add(&whole);
                for (share, part) in parts {
                    budget.spend(3 * bytes)?;
                    if !part.is_covered {
                        totals.own[side].add(&share);
                    }
                    if !part.is_covered || side == 1 {
                        shown.push((cable, share, part));
                    }
                }
            }
            cables.par_extend(shown.into_par_iter().map(|(cable, share, part)| {
                let fields = (cable.fields.clone())
                    .with("metres", to_centimetres(share.metres))
                    .with("cost", decimal(&share.cost))
                    .with("change", if part.is_covered { "kept" } else { change });
                Row { polyline: part.polyline, fields }
            }));
            let shown =
                served[side].par_iter().zip(&has_twin[side]).filter(|&(_, &is_kept)| side == 1 || !is_kept);
            sites.par_extend(shown.map(|(site, &is_kept)| Row {
                polyline: site.polyline.clone(),
                fields: site.fields.clone().with("change", if is_kept { "kept" } else { change }),
            }));
        }
        drop_aside(overlap);
        let difference = figures[1].difference_from(&figures[0]);
        for (class, of_exchanges) in [(bill::CONNECTION, false), (bill::OPENING, true)] {
            let all = bills.map(|bill| if of_exchanges { &bill.openings } else { &bill.fees });
            if !has_sites || all.iter().all(|own| own.served.sites == 0) {
                continue;
            }
            let fees = totals.entry(class.into()).or_default();
            fees.all = all.map(|own| own.spent.clone());
            for side in 0..2 {
                let own = served[side].iter().zip(&has_twin[side]).filter(|(site, is_kept)| {
                    !**is_kept && (site.fields.flag("source") == Some(true)) == of_exchanges
                });
                let costs = own.filter_map(|(site, _)| fee(&site.fields));
                costs.for_each(|cost| fees.own[side].add(&Item { metres: 0.0, cost }));
            }
        }
        let have_plans = bills.map(Bill::has_plan);
        let forgone = (has_sites && bills.into_iter().any(Bill::has_revenues))
            .then(|| bills.map(|bill| Item { metres: 0.0, cost: bill.forgone.revenue.clone() }));
        Ok(Self {
            cables: Layer { name: "cables", shape: Some(Shape::Line), columns: &["change"], rows: cables },
            sites: Layer { name: "sites", shape: Some(Shape::Point), columns: &["change"], rows: sites },
            table: table(Vec::from_iter(totals), forgone, have_plans, has_cables),
            difference,
            has_sites,
            has_cables,
        })
    }

    pub fn sites_that_are(&self, change: &str) -> Vec<String> {
        let changed = self
            .sites
            .rows
            .par_iter()
            .filter(|site| site.fields.text(&["change"]).as_deref() == Some(change));
        changed.filter_map(|site| twins::id(&site.fields)).collect()
    }

    /// The table, and the ids of the sites that only one plan serves.
    pub fn summary(&self) -> Fields {
        let table: Vec<_> = self.table.rows.iter().map(|row| &row.fields).collect();
        let total = table.iter().rfind(|row| row.text(&["class"]).as_deref() == Some("total"));
        let summary =
            Fields::default().with("difference", &self.difference).with("total", total).with("table", &table);
        summary
            .with("cables_alone", (!self.has_sites).then_some(true))
            .with("sites_alone", (!self.has_cables).then_some(true))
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

    pub fn write_geopackage(&self, out: impl Write + io::Seek) -> io::Result<()> {
        write::geopackage(&[&self.cables, &self.sites, &self.table], true, out)
    }
}

/// For each plan, which of its sites the other has too.
fn have_twins(sites: &[Vec<&Row>; 2]) -> Result<[Vec<bool>; 2], Crowded> {
    let identity = |site: &&Row| Identity::of(&site.fields, site.polyline[0]);
    let [a, b] = sites.each_ref().map(|own| Vec::from_par_iter(own.par_iter().map(identity)));
    let mut have = [vec![false; a.len()], vec![false; b.len()]];
    twins::find(&b, &a)?
        .into_iter()
        .for_each(|[later, earlier]| (have[0][earlier], have[1][later]) = (true, true));
    Ok(have)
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

/// A side with no plan has no amounts, and nothing is a change from it.
fn table(
    mut classes: Vec<(String, Totals)>,
    forgone: Option<[Item; 2]>,
    have_plans: [bool; 2],
    has_total: bool,
) -> Layer {
    let mut total = Totals::default();
    for (_, class) in &mut classes {
        class.balance();
        total
            .all
            .iter_mut()
            .chain(&mut total.own)
            .zip(class.all.iter().chain(&class.own))
            .for_each(|(sum, item)| sum.add(item));
    }
    classes.push(("total".into(), total));
    if let Some(all) = forgone {
        let mut forgone = Totals { all, ..Totals::default() };
        forgone.balance();
        classes.push(("revenue forgone".into(), forgone));
    }
    let row = |(class, Totals { all: [a, b], own: [dropped, added] })| {
        let [has_a, has_b] = have_plans.map(|has_plan| has_plan && (has_total || class != "total"));
        let (mut fields, has_both) = (Fields::default().with("class", class), has_a && has_b);
        let items = [(has_a, &a), (has_b, &b), (has_both, &added), (has_both, &dropped)];
        let known = |names: &'static [&str]| {
            names.iter().zip(items).filter_map(|(name, (is_known, item))| is_known.then_some((name, item)))
        };
        known(&TABLE_COLUMNS[1..]).for_each(|(name, item)| fields.set(name, to_centimetres(item.metres)));
        known(&TABLE_COLUMNS[5..]).for_each(|(name, item)| fields.set(name, decimal(&item.cost)));
        let change = serde_json::value::RawValue::from_string(b.cost.change_from(&a.cost)).ok();
        Row::plain(fields.with("cost_change", change.filter(|_| has_both)))
    };
    Layer {
        name: "changes",
        shape: None,
        columns: TABLE_COLUMNS,
        rows: classes.into_iter().map::<Row, _>(row).collect(),
    }
}
