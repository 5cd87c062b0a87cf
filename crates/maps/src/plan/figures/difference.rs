//! What one plan costs, spends and earns more than another, and whether that is proved.

use super::Figures;
use api::Decimal;
use bigdecimal::{BigDecimal, Signed, Zero};
use serde::Serialize;
use serde_json::value::RawValue;

const OTHER_PRICE: &str = "they put different prices on a premise that is left unserved";
const OTHER_REVENUES: &str = "they have other revenues to forgo";
const BUILDS_ON: &str = "one of them builds on an earlier plan, whose cost it leaves out";
const NO_SITES: &str = "one of them has only its cables, and no fees or revenues";
const NO_CABLES: &str = "one of them has only its sites, and no cables";
const OTHER_RULES: &str = "one of them has the drops of an older release; import that again";
const OTHER_DROPS: &str = "the change alone cannot do that, but the cheaper plan was offered drops that the other was not, or its protection or longest route gave way";
/// A new tariff may have every stretch priced to another number of places. Either of these is more than that comes to.
const ROUNDING: f64 = 0.1;
const ROUNDING_SHARE: f64 = 1e-4;

/// By how much a second optimum is dearer than a first. Each amount may be negative.
#[derive(Serialize)]
pub struct Difference {
    /// Between the two trees that were found.
    pub(super) cost_change: Option<Box<RawValue>>,
    /// Between the two optima, by the lower bounds.
    least: Option<Box<RawValue>>,
    most: Option<Box<RawValue>>,
    pub(super) spent_change: Option<Box<RawValue>>,
    /// Of the revenue less the spend, if either has revenues.
    pub(super) margin_change: Option<Box<RawValue>>,
    /// Whether as much revenue is to be had in both. Otherwise a lower cost is no saving, since it may only forgo less.
    pub(super) same_revenues: bool,
    pub(super) proved: bool,
    /// Why the bounds say nothing of it, if they do not.
    pub(super) doubt: Option<&'static str>,
    pub words: String,
}

fn exact(amount: &Option<Decimal>) -> Option<BigDecimal> {
    amount.as_ref()?.as_str().parse().ok()
}

fn plain(amount: &BigDecimal) -> String {
    amount.normalized().to_plain_string()
}

pub(super) fn json(amount: &BigDecimal) -> Option<Box<RawValue>> {
    RawValue::from_string(plain(amount)).ok()
}

/// Such as `5 less`.
fn more_or_less(change: &BigDecimal) -> String {
    match change.is_zero() {
        true => "the same".into(),
        false => format!("{} {}", plain(&change.abs()), if change.is_negative() { "less" } else { "more" }),
    }
}

impl Figures {
    pub(super) fn margin(&self) -> Option<BigDecimal> {
        Some(exact(&self.revenue_won)? - exact(&self.spent)?)
    }

    /// The revenue of all that are served, and of all that could be. A plan with no revenues has none of either.
    fn takings(&self) -> Option<[BigDecimal; 2]> {
        self.sites_served?;
        let [served, forgone] =
            [&self.revenue, &self.revenue_forgone].map(|own| exact(own).unwrap_or_default());
        Some([served.clone(), served + forgone])
    }

    /// Whether their costs are known to be over other sites or revenues.
    pub(super) fn has_other_terms_than(&self, other: &Self) -> bool {
        self.terms.as_ref().zip(other.terms.as_ref()).is_some_and(|(own, its)| own != its)
    }

    /// Why a difference of their costs would be no amount of money, if it would not.
    fn mismatch(&self, other: &Self) -> Option<&'static str> {
        let has_other_price = self.price != other.price
            || (self.price.as_deref() == Some("") && self.lineage.instance != other.lineage.instance);
        let is_partial = (self.lacks_sites && other.sites_count) || (other.lacks_sites && self.sites_count);
        let lack = (self.lacks_cables || other.lacks_cables).then_some(NO_CABLES);
        let builds_on = self.served_before != other.served_before && !self.is_kin_of(other);
        let lack = lack.or(is_partial.then_some(NO_SITES)).or(builds_on.then_some(BUILDS_ON));
        has_other_price.then_some(OTHER_PRICE).or(lack)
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
        let change = |later, earlier| Some(exact(later)? - exact(earlier)?);
        let (mismatch, doubt) = (self.mismatch(earlier), self.doubt(earlier));
        let found = change(&self.cost, &earlier.cost).filter(|_| mismatch.is_none());
        let [least, most] =
            [change(&self.lower_bound, &earlier.cost), change(&self.cost, &earlier.lower_bound)]
                .map(|bound| bound.filter(|_| doubt.is_none()));
        let proved = doubt.is_none() && self.is_proved() && earlier.is_proved();
        let spent = change(&self.spent, &earlier.spent).filter(|_| mismatch != Some(BUILDS_ON));
        let takings = self.takings().zip(earlier.takings());
        let takings = takings.filter(|_| self.revenue.is_some() || earlier.revenue.is_some());
        let margin =
            takings.as_ref().zip(spent.as_ref()).map(|((own, its), spent)| &own[0] - &its[0] - spent);
        let same_revenues = takings.is_none_or(|(own, its)| own[1] == its[1]);

        let than = |change: &BigDecimal| {
            format!(
                "{} {} {}",
                more_or_less(change),
                if change.is_zero() { "as" } else { "than" },
                earlier.name
            )
        };
        let ending = |range: Option<[BigDecimal; 2]>, what| match (doubt, range) {
            _ if proved => "and that is proved".into(),
            (Some(doubt), _) => format!("unproved: {doubt}"),
            (_, Some([least, most])) => {
                format!("unproved. {what} differ by {} to {}", plain(&least), plain(&most))
            }
            _ => "unproved".into(),
        };
        let (name, range) = (&self.name, least.clone().zip(most.clone()).map(<[_; 2]>::from));
        let earnings = spent.as_ref().zip(margin.as_ref());
        let words = match (&found, earnings) {
            (None, _) if doubt == Some(OTHER_PRICE) => {
                format!("{} {} The two cannot be compared: {OTHER_PRICE}.", earlier.words(), self.words())
            }
            (None, _) if doubt == Some(BUILDS_ON) => {
                let (later, other) = if self.served_before > earlier.served_before {
                    (self, earlier)
                } else {
                    (earlier, self)
                };
                let own = later
                    .spent
                    .as_ref()
                    .map(|own| format!(", and spends {own} on top of it"))
                    .unwrap_or_default();
                format!(
                    "{} builds on an earlier plan{own}. Its difference from {} is no saving.",
                    later.name, other.name
                )
            }
            (None, _) => match mismatch {
                Some(lack) => format!("The two costs cannot be compared: {lack}."),
                None => [earlier, self].map(Self::words).join(" "),
            },
            (Some(found), Some((spent, margin))) if !same_revenues => {
                // A margin falls by as much as the cost rises.
                let range = range.map(|[least, most]| [most, least].map(|bound| margin + found - bound));
                let (spent, ending) = (than(spent), ending(range, "The best margins"));
                format!(
                    "With its other revenues, {name} spends {spent}. Its margin is {}, {ending}.",
                    more_or_less(margin)
                )
            }
            (Some(_), None) if !same_revenues => {
                format!("The two costs cannot be compared: {OTHER_REVENUES}.")
            }
            (Some(found), _) => {
                let earnings = earnings.map(|(spent, margin)| {
                    format!("{name} spends {}, and its margin is {}. ", than(spent), more_or_less(margin))
                });
                let is_asked = doubt.is_none() && self.has_other_terms_than(earlier);
                let opening = if is_asked { "With its other sites or revenues, " } else { "" };
                let (earnings, ending) = (earnings.unwrap_or_default(), ending(range, "The optima"));
                format!("{earnings}{opening}{name} costs {}, {ending}.", than(found))
            }
        };
        let [cost_change, least, most, spent_change, margin_change] =
            [found, least, most, spent, margin].map(|change| json(&change?));
        let words = words.replace(char::is_control, " ");
        Difference {
            cost_change,
            least,
            most,
            spent_change,
            margin_change,
            same_revenues,
            proved,
            doubt,
            words,
        }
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
}
