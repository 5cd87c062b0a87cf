//! Plans in a few figures each.

pub(super) mod difference;
mod table;

use super::bill::{self, Bill};
use super::items::amount;
use super::seal;
use crate::amounts::decimal;
use crate::model::lineage::Lineage;
use crate::model::notes::AT_A_PRICE;
use crate::read::gis::Fields;
use api::Decimal;
use serde::{Deserialize, Serialize};
use steiner::format::Amount;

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
    /// The sites that earlier plans served.
    #[serde(default)]
    served_before: usize,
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
            sites_count: bill.has_revenues() || bill.fees.served.sites + bill.openings.served.sites > 0,
            lacks_cables: false,
            served_before: bill.earlier.count.sites,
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
}
