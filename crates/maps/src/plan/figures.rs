//! Plans in a few figures each: what one costs more than another, and a table and a plot of many.

use super::bill::{self, Bill};
use super::decimal;
use crate::gis::Fields;
use crate::gis::write::{Layer, Row};
use api::Decimal;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use steiner::format::Amount;

const COLUMNS: &[&str] = &[
    "name",
    "status",
    "sites_served",
    "spent",
    "per_site_served",
    "revenue_won",
    "revenue_forgone",
    "cost",
    "cost_change",
];

/// The amounts are `None` without a tree.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Figures {
    pub name: String,
    pub status: String,
    sites: usize,
    sites_served: usize,
    spent: Option<Decimal>,
    per_site_served: Option<Decimal>,
    revenue_won: Option<Decimal>,
    revenue_forgone: Option<Decimal>,
    /// What was minimised.
    cost: Option<Decimal>,
    lower_bound: Option<Decimal>,
}

/// By how much a second optimum is dearer than a first. Each amount may be negative.
#[derive(Serialize)]
pub struct Difference {
    /// Between the two trees that were found.
    cost_change: Option<Box<RawValue>>,
    /// Between the two optima, by the lower bounds.
    least: Option<Box<RawValue>>,
    most: Option<Box<RawValue>>,
    proved: bool,
    pub words: String,
}

impl Figures {
    /// `head` has the answer's name, status and costs.
    pub(super) fn new(head: &Fields, bill: &Bill) -> Self {
        let stated = |name| bill::amount(head, name).as_ref().and_then(decimal);
        let status = head.text(&["status"]).unwrap_or_default();
        let has_tree = stated("cost").is_some() || status.is_empty();
        let shown = |amount: &Amount| decimal(amount).filter(|_| has_tree);
        let revenue = |amount| shown(amount).filter(|_| bill.has_revenues());
        Self {
            name: head.text(&["name"]).unwrap_or_default(),
            sites: bill.sites,
            sites_served: bill.served,
            spent: shown(&bill.spent.cost),
            per_site_served: bill.per_site().as_ref().and_then(shown),
            revenue_won: revenue(&bill.won.revenue),
            revenue_forgone: revenue(&bill.forgone.revenue),
            cost: stated("cost")
                .or_else(|| shown(&[&bill.spent.cost, &bill.forgone.revenue].into_iter().sum())),
            lower_bound: stated("lower_bound"),
            status,
        }
    }

    /// For an answer whose instance is not at hand.
    pub fn of_answer(answer: &api::Answer) -> Self {
        let (name, status) = (answer.name.clone(), answer.status.to_string());
        Self {
            name,
            status,
            cost: answer.cost.clone(),
            lower_bound: answer.lower_bound.clone(),
            ..Self::default()
        }
    }

    pub fn difference_from(&self, earlier: &Self) -> Difference {
        let change = |later: &Option<Decimal>, earlier: &Option<Decimal>| {
            let [later, earlier] = [later, earlier].map(|amount| Amount::parse(amount.as_ref()?.as_str()));
            Some(later?.change_from(&earlier?))
        };
        let found = change(&self.cost, &earlier.cost);
        let [least, most] =
            [change(&self.lower_bound, &earlier.cost), change(&self.cost, &earlier.lower_bound)];
        let proved = [self, earlier].iter().all(|plan| plan.status == "optimal");
        let than = |change: &str| match change.strip_prefix('-') {
            Some(less) => format!("{less} less than"),
            None if change == "0" => "the same as".into(),
            None => format!("{change} more than"),
        };
        let (name, other) = (&self.name, &earlier.name);
        let words = match (&found, least.as_ref().zip(most.as_ref())) {
            (None, _) if self.status == "infeasible" => {
                format!("{name} has no plan at all, and that is proved.")
            }
            (None, _) => "One of the two has no tree.".into(),
            (Some(found), _) if proved => {
                format!("{name} costs {} {other}, and that is proved.", than(found))
            }
            (Some(found), Some((least, most))) => {
                format!(
                    "{name} costs {} {other}, unproved. The optima differ by {least} to {most}.",
                    than(found)
                )
            }
            (Some(found), None) => format!("{name} costs {} {other}, unproved.", than(found)),
        };
        let [cost_change, least, most] =
            [found, least, most].map(|change| RawValue::from_string(change?).ok());
        Difference { cost_change, least, most, proved, words: words.replace(char::is_control, " ") }
    }

    /// Each cost is also shown as a change from the first.
    pub fn table(plans: &[Self]) -> Layer {
        let row = |plan: &Self| {
            let all =
                serde_json::to_string(plan).ok().and_then(|json| serde_json::from_str::<Fields>(&json).ok());
            let fields = crate::gis::Attributes::from(all.unwrap_or_default()).fields();
            Row::plain(fields.with("cost_change", plan.difference_from(&plans[0]).cost_change))
        };
        Layer { name: "variants", shape: None, columns: COLUMNS, rows: plans.iter().map(row).collect() }
    }

    /// Spend against sites served, as SVG. Each plan is marked with its row's number, and is hollow until it is proved.
    pub fn plot(plans: &[Self]) -> std::io::Result<String> {
        let dot = |(plan, number): (&Self, usize)| {
            let at = (plan.sites_served as f64, plan.spent.as_ref()?.as_str().parse().ok()?);
            Some(plot::Dot {
                mark: number.to_string(),
                name: plan.name.clone(),
                at,
                is_solid: plan.status == "optimal",
            })
        };
        let dots: Vec<_> = plans.iter().zip(1..).filter_map(dot).collect();
        plot::scatter(&dots, "Sites served", "Spent").map_err(std::io::Error::other)
    }
}
