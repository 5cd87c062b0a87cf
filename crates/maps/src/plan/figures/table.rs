//! A table and a plot of many plans.

use super::Figures;
use super::difference::{Difference, json};
use crate::read::gis::write::{Layer, Row};
use crate::read::gis::{Attributes, Fields};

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
    "proved",
    "spent_change",
    "margin",
    "margin_change",
];

impl Figures {
    /// Each cost is also shown as a change from the first, unless it is over other sites than were asked for.
    pub fn table(plans: &[Self]) -> Layer {
        let row = |plan: &Self| {
            let all =
                serde_json::to_string(plan).ok().and_then(|json| serde_json::from_str::<Fields>(&json).ok());
            let mut fields = Attributes::from(all.unwrap_or_default()).fields();
            ["terms", "price", "lineage", "revenue", "served_before"]
                .into_iter()
                .for_each(|name| fields.remove(name));
            let Difference { cost_change, spent_change, margin_change, same_revenues, proved, doubt, .. } =
                plan.difference_from(&plans[0]);
            let change = cost_change.filter(|_| doubt.is_none() || !plan.has_other_terms_than(&plans[0]));
            let fields =
                fields.with("cost_change", change).with("proved", proved).with("spent_change", spent_change);
            let fields = fields
                .with("margin", plan.margin().as_ref().and_then(json))
                .with("margin_change", margin_change);
            Row::plain(fields.with("same_revenues", (!same_revenues).then_some(false)))
        };
        Layer { name: "variants", shape: None, columns: COLUMNS, rows: plans.iter().map(row).collect() }
    }

    /// Spend against sites served, as SVG. Each plan is marked with its row's number, and is hollow until it is proved.
    pub fn plot(plans: &[Self]) -> std::io::Result<String> {
        let dot = |(plan, number): (&Self, usize)| {
            let at = (plan.sites_served? as f64, plan.spent.as_ref()?.as_str().parse().ok()?);
            Some(plot::Dot {
                mark: number.to_string(),
                name: plan.name.clone(),
                at,
                is_solid: plan.is_proved(),
            })
        };
        let dots: Vec<_> = plans.iter().zip(1..).filter_map(dot).collect();
        plot::scatter(&dots, "Sites served", "Spent").map_err(std::io::Error::other)
    }
}
