//! Plans in a few figures each: what one costs more than another, and a table and a plot of many.

mod difference;

pub use difference::Difference;

use super::bill::{self, Bill};
use super::items::amount;
use super::seal;
use crate::amounts::decimal;
use crate::model::lineage::Lineage;
use crate::model::notes::AT_A_PRICE;
use crate::read::gis::write::Layer;
use crate::read::gis::write::Row;
use crate::read::gis::{Attributes, Fields};
use api::Decimal;
use difference::json;
use serde::{Deserialize, Serialize};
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
    "proved",
    "spent_change",
    "margin",
    "margin_change",
];

/// What is not known, for lack of a tree or of its instance, is `None`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Figures {
    pub name: String,
    pub status: String,
    sites: Option<usize>,
    sites_served: Option<usize>,
    spent: Option<Decimal>,
    per_site_served: Option<Decimal>,
    premises: Option<u64>,
    premises_served: Option<u64>,
    per_premise_served: Option<Decimal>,
    revenue_won: Option<Decimal>,
    revenue_forgone: Option<Decimal>,
    /// Of all that are served, by an earlier plan too.
    #[serde(default)]
    revenue: Option<Decimal>,
    /// What was minimised.
    cost: Option<Decimal>,
    lower_bound: Option<Decimal>,
    /// A digest of the sites that the cost is over, and of their revenues.
    terms: Option<String>,
    /// Of a premise, if the cost has that in place of the revenues. It is empty if the amount is not known.
    price: Option<String>,
    lineage: Lineage,
    /// Whether its cost is that of its cables, for want of its sites. And whether its sites have any fees or revenues.
    #[serde(skip)]
    lacks_sites: bool,
    #[serde(skip)]
    sites_count: bool,
    /// Whether it has no cost, for want of its cables.
    #[serde(skip)]
    lacks_cables: bool,
}

impl Figures {
    /// `head` has the answer's name, status and costs.
    pub(super) fn new(head: &Fields, bill: &Bill) -> Self {
        let stated = |name| amount(head, name).as_ref().and_then(decimal);
        let status = head.text(&["status"]).unwrap_or_default();
        let ancestors = head.text(&["variant_of"]).unwrap_or_default();
        let bill::Part { spent, served } = &bill.total;
        let shown = |amount: &Amount| decimal(amount).filter(|_| bill.has_plan());
        // A plan's cables alone say nothing of its sites.
        let (wanted, known) =
            (bill.has_sites.then_some(bill.wanted), (bill.has_sites && bill.has_plan()).then_some(served));
        let lacks_sites = !bill.has_sites && stated("cost").is_none();
        let revenue = |amount: &Amount| shown(amount).filter(|_| bill.has_revenues());
        Self {
            name: head.text(&["name"]).unwrap_or_default(),
            sites: wanted.map(|count| count.sites),
            sites_served: known.map(|count| count.sites),
            premises: wanted.map(|count| count.premises),
            premises_served: known.map(|count| count.premises),
            per_premise_served: bill.each_of(bill.newly_served().premises).as_ref().and_then(shown),
            spent: shown(&spent.cost).filter(|_| !lacks_sites),
            per_site_served: bill.each_of(bill.newly_served().sites as u64).as_ref().and_then(shown),
            revenue_won: revenue(&bill.won.revenue),
            revenue_forgone: revenue(&bill.forgone.revenue),
            revenue: revenue(&bill.revenue()),
            cost: stated("cost").or_else(|| shown(&[&spent.cost, &bill.forgone.revenue].into_iter().sum())),
            lower_bound: stated("lower_bound"),
            terms: head.text(&["terms"]),
            price: head.text(&["terms"]).as_deref().and_then(seal::price),
            lineage: Lineage {
                instance: head.text(&["instance"]),
                variant_of: ancestors.split_whitespace().map(str::to_owned).collect(),
                trend: head.text(&["trend"]).and_then(|trend| trend.parse().ok()).unwrap_or(0),
                has_new_rules: head.flag("new_rules") == Some(true),
            },
            status,
            lacks_sites,
            sites_count: bill.has_revenues() || bill.fees.served.sites > 0,
            lacks_cables: false,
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
            price: answer.notes.iter().any(|note| note.contains(AT_A_PRICE)).then(String::new),
            lineage: Lineage { instance: answer.instance.clone(), ..Lineage::default() },
            ..Self::default()
        }
    }

    /// The spend takes both the cables and the sites.
    pub(super) fn of_one_layer(self) -> Self {
        Self {
            spent: None,
            per_site_served: None,
            per_premise_served: None,
            lineage: Lineage::default(),
            ..self
        }
    }

    /// Saved again without the plan's head, which had its cost.
    pub(super) fn of_sites_alone(self) -> Self {
        Self { cost: None, lacks_cables: true, ..self.of_one_layer() }
    }

    /// Whether both lie on the very same roads.
    pub(super) fn is_kin_of(&self, other: &Self) -> bool {
        self.lineage.is_kin_of(&other.lineage)
    }

    pub fn lacks_its_instance(&self) -> bool {
        self.sites.is_none() && self.spent.is_none() && self.terms.is_none() && !self.lacks_sites
    }

    fn is_proved(&self) -> bool {
        let is_optimal = self.status == "optimal" && self.cost.is_some() && self.cost == self.lower_bound;
        self.lineage.instance.is_some() && (is_optimal || self.status == "infeasible")
    }

    /// Each cost is also shown as a change from the first, unless it is over other sites than were asked for.
    pub fn table(plans: &[Self]) -> Layer {
        let row = |plan: &Self| {
            let all =
                serde_json::to_string(plan).ok().and_then(|json| serde_json::from_str::<Fields>(&json).ok());
            let mut fields = Attributes::from(all.unwrap_or_default()).fields();
            ["terms", "price", "lineage", "revenue"].into_iter().for_each(|name| fields.remove(name));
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
