//! Plans in a few figures each: what one costs more than another, and a table and a plot of many.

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
    "proved",
];

const OTHER_PRICE: &str = "they put different prices on a premise that is left unserved";
const NO_SITES: &str = "one of them has only its cables, and no fees or revenues";
const NO_CABLES: &str = "one of them has only its sites, and no cables";
const OTHER_RULES: &str = "one of them has the drops of an older release; import that again";
const OTHER_DROPS: &str =
    "the change alone cannot do that, but the cheaper plan was offered drops that the other was not";
/// A new tariff may have every stretch priced to another number of places. Either of these is more than that comes to.
const ROUNDING: f64 = 0.1;
const ROUNDING_SHARE: f64 = 1e-4;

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

/// By how much a second optimum is dearer than a first. Each amount may be negative.
#[derive(Serialize)]
pub struct Difference {
    /// Between the two trees that were found.
    cost_change: Option<Box<RawValue>>,
    /// Between the two optima, by the lower bounds.
    least: Option<Box<RawValue>>,
    most: Option<Box<RawValue>>,
    proved: bool,
    /// Why the bounds say nothing of it, if they do not.
    doubt: Option<&'static str>,
    pub words: String,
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
        let revenue = |amount| shown(amount).filter(|_| bill.has_revenues());
        Self {
            name: head.text(&["name"]).unwrap_or_default(),
            sites: wanted.map(|count| count.sites),
            sites_served: known.map(|count| count.sites),
            premises: wanted.map(|count| count.premises),
            premises_served: known.map(|count| count.premises),
            per_premise_served: bill.each_of(served.premises).as_ref().and_then(shown),
            spent: shown(&spent.cost).filter(|_| !lacks_sites),
            per_site_served: bill.each_of(served.sites as u64).as_ref().and_then(shown),
            revenue_won: revenue(&bill.won.revenue),
            revenue_forgone: revenue(&bill.forgone.revenue),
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

    pub fn lacks_its_instance(&self) -> bool {
        self.sites.is_none() && self.spent.is_none() && self.terms.is_none() && !self.lacks_sites
    }

    fn is_proved(&self) -> bool {
        let is_optimal = self.status == "optimal" && self.cost.is_some() && self.cost == self.lower_bound;
        self.lineage.instance.is_some() && (is_optimal || self.status == "infeasible")
    }

    /// Whether their costs are known to be over other sites or revenues.
    fn has_other_terms_than(&self, other: &Self) -> bool {
        self.terms.as_ref().zip(other.terms.as_ref()).is_some_and(|(own, its)| own != its)
    }

    /// Why a difference of their costs would be no amount of money, if it would not.
    fn mismatch(&self, other: &Self) -> Option<&'static str> {
        let has_other_price = self.price != other.price
            || (self.price.as_deref() == Some("") && self.lineage.instance != other.lineage.instance);
        let is_partial = (self.lacks_sites && other.sites_count) || (other.lacks_sites && self.sites_count);
        let lack = (self.lacks_cables || other.lacks_cables).then_some(NO_CABLES);
        has_other_price.then_some(OTHER_PRICE).or(lack).or(is_partial.then_some(NO_SITES))
    }

    /// Whether their optima differ in a way that the changes between them cannot cause.
    fn defies_trend_from(&self, other: &Self) -> bool {
        let (dearer, cheaper) = match self.lineage.trend_from(&other.lineage) {
            0 => return false,
            1.. => (self, other),
            _ => (other, self),
        };
        let number = |amount: &Option<Decimal>| amount.as_ref()?.as_str().parse::<f64>().ok();
        let costs = number(&dearer.cost).zip(number(&cheaper.lower_bound));
        costs.is_some_and(|(most, least)| least - most > f64::min(ROUNDING, ROUNDING_SHARE * least))
    }

    fn doubt(&self, earlier: &Self) -> Option<&'static str> {
        let plans = [self, earlier];
        if let Some(mismatch) = self.mismatch(earlier) {
            Some(mismatch)
        } else if plans.iter().any(|plan| plan.lineage.instance.is_none()) {
            Some("one of them was edited, or does not name its instance")
        } else if plans.iter().any(|plan| plan.terms.is_none()) {
            Some("the instance of one of them is not beside it")
        } else if self.lineage.is_kin_of(&earlier.lineage) {
            let has_other_rules = self.lineage.has_new_rules != earlier.lineage.has_new_rules;
            has_other_rules.then_some(OTHER_RULES).or(self.defies_trend_from(earlier).then_some(OTHER_DROPS))
        } else {
            self.has_other_terms_than(earlier).then_some("they are not over the same sites and revenues")
        }
    }

    pub fn difference_from(&self, earlier: &Self) -> Difference {
        let change = |later: &Option<Decimal>, earlier: &Option<Decimal>| {
            let [later, earlier] = [later, earlier].map(|amount| Amount::parse(amount.as_ref()?.as_str()));
            Some(later?.change_from(&earlier?))
        };
        let (found, doubt) = (change(&self.cost, &earlier.cost), self.doubt(earlier));
        let mismatch = self.mismatch(earlier);
        let found = found.filter(|_| mismatch.is_none());
        let [least, most] =
            [change(&self.lower_bound, &earlier.cost), change(&self.cost, &earlier.lower_bound)]
                .map(|bound| bound.filter(|_| doubt.is_none()));
        let proved = doubt.is_none() && self.is_proved() && earlier.is_proved();
        let words = match found.as_deref() {
            None if doubt == Some(OTHER_PRICE) => {
                format!("{} {} The two cannot be compared: {OTHER_PRICE}.", earlier.words(), self.words())
            }
            None => match mismatch {
                Some(lack) => format!("The two costs cannot be compared: {lack}."),
                None => [earlier, self].map(Self::words).join(" "),
            },
            Some(found) => {
                let than = match found.strip_prefix('-') {
                    Some(less) => format!("{less} less than"),
                    None if found == "0" => "the same as".into(),
                    None => format!("{found} more than"),
                };
                let ending = match (doubt, least.as_ref().zip(most.as_ref())) {
                    _ if proved => "and that is proved".into(),
                    (Some(doubt), _) => format!("unproved: {doubt}"),
                    (_, Some((least, most))) => format!("unproved. The optima differ by {least} to {most}"),
                    _ => "unproved".into(),
                };
                let is_asked = doubt.is_none() && self.has_other_terms_than(earlier);
                let opening = if is_asked { "With its other sites or revenues, " } else { "" };
                format!("{opening}{} costs {than} {}, {ending}.", self.name, earlier.name)
            }
        };
        let [cost_change, least, most] =
            [found, least, most].map(|change| RawValue::from_string(change?).ok());
        Difference { cost_change, least, most, proved, doubt, words: words.replace(char::is_control, " ") }
    }

    /// For when there is no difference to state.
    fn words(&self) -> String {
        let (name, ending) = (&self.name, if self.is_proved() { "and that is proved" } else { "unproved" });
        match &self.cost {
            Some(cost) => format!("{name} costs {cost}, {ending}."),
            None if self.status == "infeasible" => format!("{name} has no plan at all, {ending}."),
            None => format!("{name} has no tree."),
        }
    }

    /// Each cost is also shown as a change from the first, unless it is over other sites than were asked for.
    pub fn table(plans: &[Self]) -> Layer {
        let row = |plan: &Self| {
            let all =
                serde_json::to_string(plan).ok().and_then(|json| serde_json::from_str::<Fields>(&json).ok());
            let mut fields = Attributes::from(all.unwrap_or_default()).fields();
            ["terms", "price", "lineage"].into_iter().for_each(|name| fields.remove(name));
            let Difference { cost_change, proved, doubt, .. } = plan.difference_from(&plans[0]);
            let change = cost_change.filter(|_| doubt.is_none() || !plan.has_other_terms_than(&plans[0]));
            Row::plain(fields.with("cost_change", change).with("proved", proved))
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
