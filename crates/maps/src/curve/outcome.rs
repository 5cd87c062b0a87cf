//! The best plan that is known for a coverage or a budget, and a bound on any other.
//!
//! A target lies between two points of the curve, where no price may lead. So the plans above it are trimmed to it, and each
//! trial bounds all plans by a line (Geoffrion, 1974).

use super::table::Point;
use super::target::Target;
use super::trim::{self, Goal};
use super::{Corner, Curve, Price, Trial, exact, frontier, is_infeasible, parse};
use crate::amounts::{decimal, float};
use crate::plan::{Detail, Market, Passed, Plan, Skeleton};
use crate::variant::is_of_pricing;
use crate::{Budget, ImportError};
use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive};
use rayon::prelude::*;
use steiner::format::Amount;

/// A plan this near to its bound is not worth another round.
const ENOUGH_GAP: f64 = 2e-3;
/// So many trees are trimmed: the nearest two, and more while their vertices come to no more than this.
const TRIMMED_TREES: usize = 2;
const TRIMMED_JOINTS: usize = 30_000;

pub struct Outcome {
    pub point: Point,
    /// `None` if none was found.
    pub plan: Option<Plan>,
    pub words: String,
}

struct Choice<'a> {
    trial: &'a Trial,
    is_kept: Vec<bool>,
    /// In whole units.
    cost: f64,
    premises: u64,
}

impl Curve<'_> {
    pub(super) fn goal(&self, target: &Target) -> Goal {
        match target {
            Target::Coverage(share) => {
                let count = exact(share) * exact(self.premises) / exact(100);
                Goal::Premises(count.with_scale_round(0, RoundingMode::Ceiling).to_u64().unwrap_or(0))
            }
            Target::Budget(most, _) => {
                let units = exact(most) * exact(format!("1e{}", self.places));
                Goal::Cost(units.with_scale_round(0, RoundingMode::Floor).to_f64().unwrap_or(f64::MAX))
            }
        }
    }

    /// `trees` are in the order of their premises.
    fn choose<'a>(&self, target: &Target, trees: Vec<Corner<'a>>) -> Option<Choice<'a>> {
        let goal = self.goal(target);
        let is_above = |tree: &Skeleton| match target {
            Target::Coverage(_) => matches!(goal, Goal::Premises(count) if tree.premises >= count),
            Target::Budget(most, _) => tree.spend > *most,
        };
        let (above, below): (Vec<_>, Vec<_>) = trees.into_iter().partition(|(_, tree)| is_above(tree));
        let mut joints = 0;
        let above = above.into_iter().enumerate().take_while(|(place, (_, tree))| {
            joints += tree.joints.len();
            *place < TRIMMED_TREES || joints <= TRIMMED_JOINTS
        });
        let choice = |(trial, tree): Corner<'a>, is_whole| {
            let twigs = self.twigs(tree);
            let (_, part) = self.targets.iter().zip(&trial.parts).find(|(own, _)| *own == target)?;
            let mut is_kept = match is_whole {
                true => vec![true; twigs.len()],
                false => part.get_or_init(|| trim::best(&twigs, goal)).clone()?,
            };
            behead(tree, &mut is_kept);
            let kept = || twigs.iter().zip(&is_kept).filter(|(_, own)| **own).map(|(twig, _)| twig);
            let laid = kept().filter(|twig| twig.parent.is_none_or(|parent| is_kept[parent]));
            let (cost, premises) = (laid.map(|twig| twig.cost).sum(), kept().map(|twig| twig.premises).sum());
            Some(Choice { trial, is_kept, cost, premises })
        };
        let within =
            below.last().filter(|_| matches!(goal, Goal::Cost(_))).and_then(|&own| choice(own, true));
        let rank = |choice: &Choice| {
            let (cost, unserved) = (choice.cost, -(choice.premises as f64));
            if matches!(goal, Goal::Cost(_)) { [unserved, cost] } else { [cost, unserved] }
        };
        let trimmed = Vec::from_iter(above).into_par_iter().filter_map(|(_, own)| choice(own, false));
        let all = within.into_iter().chain(Vec::from_par_iter(trimmed));
        all.reduce(|best, other| if rank(&other) < rank(&best) { other } else { best })
    }

    /// Any plan that serves so many spends at least this. `None` if there is no such plan.
    fn least_spend(&self, premises: u64) -> Option<BigDecimal> {
        self.least_spend_by(self.trials.iter(), premises)
    }

    pub(super) fn least_spend_by<'a>(
        &self,
        trials: impl Iterator<Item = &'a Trial> + Clone,
        premises: u64,
    ) -> Option<BigDecimal> {
        let is_most = |trial: &&Trial| trial.price == Price::All && trial.answer.status.is_proved();
        let most = trials.clone().find(is_most).and_then(|trial| Some(trial.tree.as_ref()?.premises));
        (premises <= most.unwrap_or(self.premises) && !is_infeasible(trials.clone())).then_some(())?;
        let bound = trials.filter_map(|trial| trial.bound(premises)).fold(BigDecimal::default(), Ord::max);
        // Every plan costs a whole number of the file's units.
        Some(match self.instance.rounded_to() {
            None => bound.with_scale_round(self.instance.scale().places.into(), RoundingMode::Ceiling),
            Some(_) => bound,
        })
    }

    /// No plan within this budget serves more.
    fn most_premises(&self, budget: &Amount) -> Option<u64> {
        let fits = |premises| self.least_spend(premises).is_some_and(|least| least <= exact(budget));
        let (mut most, mut beyond) = (fits(0).then_some(0)?, self.premises + 1);
        while beyond - most > 1 {
            let middle = most.midpoint(beyond);
            if fits(middle) { most = middle } else { beyond = middle }
        }
        Some(most)
    }

    pub(super) fn is_settled(&self, target: &Target) -> bool {
        let Some(choice) = self.choose(target, frontier(&self.trials)) else { return true };
        let ratio = match (target, self.goal(target)) {
            (Target::Budget(most, _), _) => {
                self.most_premises(most).map(|most| choice.premises as f64 / most as f64)
            }
            (_, Goal::Premises(count)) => {
                self.least_spend(count).and_then(|least| Some(least.to_f64()? * self.units() / choice.cost))
            }
            _ => None,
        };
        ratio.is_none_or(|ratio| ratio.is_nan() || 1.0 - ratio <= ENOUGH_GAP)
    }

    /// For one of its [targets](Self::targets).
    pub fn outcome(&self, target: &Target, detail: Detail, budget: &Budget) -> Result<Outcome, ImportError> {
        let draw = |Choice { trial, is_kept, .. }: Choice| {
            let file = self.priced(&trial.price, budget)?;
            let (atlas, _) = self.atlas_of(&file, parse(&file)?, self.name)?;
            Ok::<_, ImportError>(atlas.in_detail(detail.clone()).plan_of_part(&trial.answer, &is_kept))
        };
        let mut plan = self.choose(target, frontier(&self.trials)).map(draw).transpose()?;
        if plan.is_none() && !is_infeasible(&self.trials) {
            // The solves that would have met it may have been stopped, or be yet to come.
            let quick = &self.quick(budget)?.trial;
            let trees = quick.tree.iter().map(|tree| (quick, tree)).collect();
            plan = self.choose(target, trees).map(draw).transpose()?;
        }
        let (totals, aim) = (plan.as_ref().map(Plan::totals), target.words());
        let (mut least, mut most) = (None, None);
        match (target, self.goal(target)) {
            (Target::Budget(amount, _), _) => most = self.most_premises(amount),
            (_, Goal::Premises(count)) => {
                least = self.least_spend(count).and_then(|own| Amount::parse(&own.to_plain_string()))
            }
            _ => {}
        }
        let (status, words) = match (&totals, &least, most) {
            (_, None, None) => ("infeasible", format!("No plan meets {aim}, and that is proved.")),
            (None, ..) => ("unknown", format!("No plan was found for {aim}.")),
            (Some(Skeleton { spend, premises, market: Market { premises: new_premises, .. }, .. }), ..) => {
                let new = if new_premises < premises {
                    format!(", {new_premises} of them new,")
                } else {
                    String::new()
                };
                let found = format!(
                    "For {aim}, this plan serves {premises} of {} premises{new} and spends {spend}.",
                    self.premises
                );
                match (&least, most) {
                    (Some(least), _) if least < spend => {
                        let share = (1e5 * (1.0 - float(least) / float(spend))).ceil() / 1e3;
                        (
                            "feasible",
                            format!(
                                "{found} None spends less than {least}, so it is within {share}% of the best."
                            ),
                        )
                    }
                    (_, Some(most)) if most > *premises => {
                        ("feasible", format!("{found} None serves more than {most}."))
                    }
                    _ => ("optimal", format!("{found} That is proved optimal.")),
                }
            }
        };
        if let Some(plan) = &mut plan {
            plan.notes.retain(|note| !is_of_pricing(note));
            plan.entitle(&format!("{}: {aim}", self.name), status, words.clone());
        }
        let point = self.point(status.into(), totals.as_ref());
        let point = Point {
            target: Some(aim),
            least_spend: least.as_ref().and_then(decimal),
            most_premises: most,
            ..point
        };
        Ok(Outcome { point, plan, words })
    }

    /// For the files of an outcome that has no plan. It has no cables, and says why.
    pub fn empty_plan(&self, Outcome { point, words, .. }: &Outcome) -> Plan {
        let (mut plan, aim) = (
            self.atlas.plan(&Passed::without_a_tree(api::Answer::default())),
            point.target.as_deref().unwrap_or_default(),
        );
        plan.notes.retain(|note| !is_of_pricing(note));
        plan.entitle(&format!("{}: {aim}", self.name), &point.status, words.clone());
        plan
    }
}

/// With no exchange, what is left of a tree may begin with cable that leads from nowhere.
fn behead(tree: &Skeleton, is_kept: &mut [bool]) {
    let mut branches = vec![(0, 0); tree.joints.len()];
    for (number, joint) in tree.joints.iter().enumerate().filter(|(number, _)| is_kept[*number]) {
        joint.parent.iter().for_each(|&parent| branches[parent] = (branches[parent].0 + 1, number));
    }
    let mut first = 0;
    while let Some(&(1, next)) = branches.get(first)
        && tree.joints[next].may_lead
    {
        (is_kept[first], first) = (false, next);
    }
}
