//! A curve as a table and as a plot.

use super::{Curve, Price, Trial, frontier, is_infeasible};
use crate::amounts::{decimal, float};
use crate::plan::Skeleton;
use crate::read::gis::write::Layer;
use crate::read::gis::write::Row;
use crate::read::gis::{Attributes, Fields};
use api::{Decimal, Status};
use serde::Serialize;
use serde_json::value::RawValue;

const COLUMNS: &[&str] = &[
    "target",
    "status",
    "premises",
    "coverage",
    "spend",
    "per_premise",
    "revenue",
    "price",
    "sites",
    "least_spend",
    "most_premises",
];

/// One plan. The figures are `None` if there is none.
#[derive(Clone, Serialize)]
pub struct Point {
    /// In words. A point of the curve itself has none.
    pub target: Option<String>,
    /// With no target, `optimal` means that no plan serves as many premises for less.
    pub status: String,
    pub premises: Option<u64>,
    /// As a share of all premises.
    pub coverage: Option<f64>,
    pub spend: Option<Decimal>,
    /// Over the new premises.
    pub per_premise: Option<f64>,
    /// The sites' own, and not the price.
    pub revenue: Option<Decimal>,
    /// Of a premise, at which this is the best plan. One more costs at least that.
    pub price: Option<Decimal>,
    pub sites: Option<usize>,
    /// Of any plan with its coverage.
    pub least_spend: Option<Decimal>,
    /// Of any plan within its budget.
    pub most_premises: Option<u64>,
    /// Only if an earlier plan served some of the premises.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_premises: Option<u64>,
    /// The income less the spend, with no equipment. Only if there are revenues.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub margin: Option<Box<RawValue>>,
}

impl Curve<'_> {
    pub(super) fn point(&self, status: String, tree: Option<&Skeleton>) -> Point {
        let ratio = |above: f64, below: u64, steps: f64| {
            (below > 0).then(|| (above / below as f64 * steps).round() / steps)
        };
        Point {
            target: None,
            status,
            premises: tree.map(|tree| tree.premises),
            coverage: tree.and_then(|tree| ratio(tree.premises as f64, self.premises, 1e4)),
            spend: tree.and_then(|tree| decimal(&tree.spend)),
            per_premise: tree
                .and_then(|tree| ratio(float(&tree.spend), tree.market.premises, self.units().max(100.0))),
            revenue: tree.and_then(|tree| decimal(&tree.market.revenue)),
            margin: tree.filter(|_| self.has_revenues || self.outlook.has_revenue()).and_then(|tree| {
                RawValue::from_string(self.outlook.income(&tree.market).change_from(&tree.spend)).ok()
            }),
            price: None,
            sites: tree.map(|tree| tree.sites),
            least_spend: None,
            most_premises: None,
            new_premises: tree
                .filter(|tree| tree.market.premises < tree.premises)
                .map(|tree| tree.market.premises),
        }
    }

    /// By their premises.
    pub fn points(&self) -> Vec<Point> {
        self.points_with(&[])
    }

    /// As they would be once `more` were added.
    pub fn points_with(&self, more: &[Trial]) -> Vec<Point> {
        let trials = || self.trials.iter().chain(more);
        if is_infeasible(trials()) {
            return vec![self.point(Status::Infeasible.to_string(), None)];
        }
        let point = |(trial, tree): (&Trial, &Skeleton)| Point {
            price: if let Price::Each(price) = &trial.price { decimal(price) } else { None },
            least_spend: self
                .least_spend_by(trials(), tree.premises)
                .and_then(|least| least.normalized().to_plain_string().parse().ok()),
            ..self.point(trial.answer.status.to_string(), Some(tree))
        };
        frontier(trials()).into_iter().map(point).collect()
    }
}

impl Point {
    pub fn table(points: &[Self]) -> Layer {
        let row = |point| {
            let all =
                serde_json::to_string(point).ok().and_then(|json| serde_json::from_str::<Fields>(&json).ok());
            Row::plain(Attributes::from(all.unwrap_or_default()).fields())
        };
        Layer { name: "curve", shape: None, columns: COLUMNS, rows: points.iter().map(row).collect() }
    }

    /// What a terminal has room for.
    pub fn summary(points: &[Self]) -> Vec<&'static str> {
        let (price, before) = COLUMNS[..=7].split_last().expect("it has a price");
        let margin = points.iter().any(|point| point.margin.is_some()).then_some("margin");
        before.iter().copied().chain(margin).chain([*price]).collect()
    }

    /// As SVG. A plan is hollow unless it is proved, and those for targets are numbered.
    pub fn plot(points: &[Self]) -> std::io::Result<String> {
        let mut numbers = 1..;
        let dot = |point: &Self| {
            Some(plot::Dot {
                at: (point.premises? as f64, point.spend.as_ref()?.as_str().parse().ok()?),
                mark: point
                    .target
                    .as_ref()
                    .and_then(|_| numbers.next())
                    .map(|own: u32| own.to_string())
                    .unwrap_or_default(),
                name: point.target.clone().unwrap_or_default(),
                is_solid: point.status == "optimal",
            })
        };
        plot::scatter(&Vec::from_iter(points.iter().filter_map(dot)), "Premises served", "Spend")
            .map_err(std::io::Error::other)
    }
}
