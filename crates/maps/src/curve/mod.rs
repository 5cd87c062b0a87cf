//! Spend against premises served.
//!
//! Each point is the optimum of a variant in which every premise has one price, so it is on the convex hull of all plans. A
//! [`Curve`] says which prices to try next, and is told their answers. Whoever has it solves them, in any order and anywhere.

mod outcome;
mod prices;
mod quick;
mod table;
mod target;
mod trim;

pub use outcome::Outcome;
pub use table::Point;
pub use target::Target;

use crate::error::quote;
use crate::hashing::HashMap;
use crate::model::draft::Draft;
use crate::model::form::Form;
use crate::model::legend::Entry;
use crate::plan::{Atlas, Joint, Passed, Skeleton, start_of};
use crate::variant::{Change, pricing, strip};
use crate::{Budget, ImportError, earth};
use api::{Answer, Status};
use bigdecimal::BigDecimal;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, OnceLock};
use steiner::Instance;
use steiner::format::{Amount, start};

pub const USUAL_POINTS: usize = 10;
const MOST_POINTS: usize = 200;
const MOST_TARGETS: usize = 20;

/// Of a premise.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Price {
    Each(Amount),
    /// Whatever it takes to serve all that can be served.
    All,
}

pub struct Curve<'a> {
    file: &'a [u8],
    instance: Arc<Instance>,
    /// The decimals that count. A penalty may have left the instance fewer.
    places: u32,
    /// Both are read once, for all variants.
    draft: Draft,
    atlas: Atlas,
    name: &'a str,
    /// About how many are wanted.
    points: usize,
    targets: Vec<Target>,
    /// For its margins.
    pub outlook: crate::plan::Outlook,
    has_revenues: bool,
    /// Of which a coverage is a share.
    premises: u64,
    /// The numbers of the vertices that a plan may leave unserved.
    options: BTreeSet<u32>,
    /// By price.
    trials: Vec<Trial>,
    quick: OnceLock<Quick>,
}

/// A price, and what came of it.
pub struct Trial {
    price: Price,
    answer: Passed<'static>,
    tree: Option<Skeleton>,
    /// For each target, which joints its best part keeps.
    parts: Vec<OnceLock<Option<Vec<bool>>>>,
}

/// A tree to all sites that took no search.
struct Quick {
    /// It may break the file's rules, and is only for guesses.
    guide: Skeleton,
    /// It has no tree unless the checker has passed one.
    trial: Trial,
}

/// A trial that has a tree.
type Corner<'a> = (&'a Trial, &'a Skeleton);

impl fmt::Display for Price {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::Each(amount) = self { amount.fmt(formatter) } else { formatter.pad(pricing::ALL) }
    }
}

fn exact(amount: impl ToString) -> BigDecimal {
    amount.to_string().parse().unwrap_or_default()
}

fn parse(file: &[u8]) -> Result<Arc<Instance>, ImportError> {
    Instance::read(file).map(Arc::new).map_err(|error| ImportError(error.to_string()))
}

/// Whether some site that must be served cannot be.
fn is_infeasible<'a>(trials: impl IntoIterator<Item = &'a Trial>) -> bool {
    trials.into_iter().any(|trial| trial.answer.status == Status::Infeasible)
}

/// The trees that no other beats in both spend and premises, by their premises.
fn frontier<'a>(trials: impl IntoIterator<Item = &'a Trial>) -> Vec<Corner<'a>> {
    let mut all = Vec::from_iter(trials.into_iter().filter_map(|trial| Some((trial, trial.tree.as_ref()?))));
    all.sort_by_key(|(trial, tree)| {
        (&tree.spend, std::cmp::Reverse(tree.premises), trial.answer.status != Status::Optimal)
    });
    all.dedup_by(|next, last| next.1.premises <= last.1.premises);
    all
}

impl Trial {
    /// Whether somebody cancelled or deleted its solve.
    pub fn was_ended(&self) -> bool {
        matches!(self.answer.status, Status::Cancelled | Status::Forgotten)
    }

    /// Any plan that serves at least `premises` spends at least this.
    fn bound(&self, premises: u64) -> Option<BigDecimal> {
        let (tree, gap) = (
            self.tree.as_ref()?,
            exact(self.answer.cost.as_ref()?) - exact(self.answer.lower_bound.as_ref()?),
        );
        let more = BigDecimal::from(i128::from(premises) - i128::from(tree.premises));
        match &self.price {
            Price::Each(price) => Some(exact(&tree.spend) - gap + exact(price) * more),
            Price::All => (premises >= tree.premises).then(|| exact(&tree.spend) - gap),
        }
    }
}

impl<'a> Curve<'a> {
    /// `instance` is what `file` was parsed to, and `name` is what the user calls it.
    pub fn new(
        file: &'a [u8],
        instance: Arc<Instance>,
        name: &'a str,
        points: usize,
        targets: Vec<Target>,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        if !(2..=MOST_POINTS).contains(&points) || targets.len() > MOST_TARGETS {
            return Err(ImportError(format!(
                "a curve has 2 to {MOST_POINTS} points, and {MOST_TARGETS} targets at most"
            )));
        }
        if let Some(Target::Budget(_, doubt)) = targets.last() {
            doubt.settle(&instance)?;
        }
        let mut atlas = None;
        let draft = rayon::in_place_scope(|scope| {
            scope.spawn(|_| atlas = Some(Atlas::new(file, instance.clone())));
            Draft::of(file, &instance, budget)
        });
        let (mut draft, atlas) = (draft?, atlas.expect("the scope has waited for it"));
        draft.legend.retain(|entry| !matches!(entry, Entry::Bends(..) | Entry::Finding(_)));
        let options = pricing::options(&draft).into_keys().map(|vertex| vertex as u32 + 1).collect();
        let premises = atlas.premises();
        Ok(Self {
            outlook: Default::default(),
            has_revenues: atlas.has_revenues(),
            file,
            places: instance.decimals_for_prizes().last().unwrap_or(instance.scale().places),
            instance,
            draft,
            atlas,
            name,
            points,
            targets,
            premises,
            options,
            trials: Vec::new(),
            quick: OnceLock::new(),
        })
    }

    pub fn atlas(&self) -> &Atlas {
        &self.atlas
    }

    pub fn targets(&self) -> &[Target] {
        &self.targets
    }

    /// The name of its job.
    pub fn name_of(&self, price: &Price) -> String {
        api::job_name(&match price {
            Price::Each(price) => format!("{}: {price} a premise", self.name),
            Price::All => format!("{}: all premises served", self.name),
        })
    }

    /// The file to solve, which has no map. It starts from the tree of the next price up, if there is one yet.
    pub fn variant(&self, price: &Price, budget: &Budget) -> Result<Vec<u8>, ImportError> {
        let above = self
            .trials
            .iter()
            .filter(|trial| trial.price > *price)
            .find_map(|trial| trial.answer.edges.as_ref());
        let start = above.map(|edges| start_of(edges, &self.instance));
        Ok([start.unwrap_or_default(), self.priced(price, budget)?].concat())
    }

    fn priced(&self, price: &Price, budget: &Budget) -> Result<Vec<u8>, ImportError> {
        let change = Change { per_premise: Some(price.to_string()), ..Change::default() };
        budget.for_now(|| {
            budget.spend(8 * self.file.len())?;
            let (mut draft, _) =
                change.apply_to(self.draft.clone(), self.file, &self.instance, self.name, budget)?;
            strip(&mut draft);
            Ok(draft.bytes(self.name, Some(Form::of(self.file))))
        })
    }

    /// Of a variant that is called `name`, with its price.
    fn atlas_of(
        &self,
        file: &[u8],
        instance: Arc<Instance>,
        name: &str,
    ) -> Result<(Atlas, Price), ImportError> {
        let fault = || {
            ImportError(format!("{} is not {} at a price for each premise", quote(name), quote(self.name)))
        };
        let (atlas, price) = self.atlas.priced(start::split(file).1, instance).ok_or_else(fault)?;
        Ok((atlas, Amount::parse(&price).map_or(Price::All, Price::Each)))
    }

    /// Of an answer to a [variant](Self::variant), with the file of that.
    pub fn trial(&self, file: &[u8], answer: Answer) -> Result<Trial, ImportError> {
        let (atlas, price) = self.atlas_of(file, parse(file)?, &answer.name)?;
        let name = quote(&answer.name);
        let answer = Passed::owning(file, answer).map_err(|why| ImportError(format!("{name}: {why}")))?;
        Ok(self.trial_of(&atlas, price, answer))
    }

    fn trial_of(&self, atlas: &Atlas, price: Price, answer: Passed<'static>) -> Trial {
        Trial {
            price,
            tree: atlas.skeleton(&answer),
            answer,
            parts: vec![OnceLock::new(); self.targets.len()],
        }
    }

    pub fn add(&mut self, trials: impl IntoIterator<Item = Trial>) {
        self.trials.extend(trials);
        self.trials.sort_by(|one, other| one.price.cmp(&other.price));
    }

    /// Whether every solve came to its end.
    pub fn is_proved(&self) -> bool {
        !self.trials.is_empty() && self.trials.iter().all(|trial| trial.answer.status.is_proved())
    }

    pub fn has_failed(&self) -> bool {
        self.trials.iter().any(|trial| trial.answer.status == Status::Failed)
    }

    /// Of the file's finest decimal place, in one of money.
    fn units(&self) -> f64 {
        10f64.powi(self.places as i32)
    }

    fn twigs(&self, tree: &Skeleton) -> Vec<trim::Twig> {
        let twig = |joint: &Joint| trim::Twig {
            parent: joint.parent,
            cost: (joint.cost * self.units() - 1e-4).ceil().max(0.0),
            premises: joint.premises,
            is_fixed: joint.is_needed || (joint.is_terminal && !self.options.contains(&joint.vertex)),
        };
        let (mut twigs, mut points) = (Vec::from_iter(tree.joints.iter().map(twig)), HashMap::default());
        // Revenues divide the sites at one place into parties, and must not steer a plan. So those are kept or cut together: as a
        // chain that has all their cost at its start, and all their premises at its end.
        for (number, joint) in tree.joints.iter().enumerate() {
            let is_party = !twigs[number].is_fixed && self.draft.fees.contains_key(&joint.vertex);
            let Some(at) = self.instance.coordinates(joint.vertex).filter(|_| is_party) else { continue };
            let [first, last] = points.entry((joint.parent, earth::key(at))).or_insert([number; 2]);
            if *last != number {
                twigs[*first].cost += std::mem::take(&mut twigs[number].cost);
                twigs[number].premises += std::mem::take(&mut twigs[*last].premises);
                twigs[number].parent = Some(std::mem::replace(last, number));
            }
        }
        twigs
    }
}
