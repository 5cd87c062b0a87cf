//! Which prices to try. All that are named at once can be solved side by side, so the rounds are few and wide.
//!
//! The first are read off a quick tree to all sites. Later ones close in on each target, or are the slopes of chords of the
//! curve, which find a point between two others if there is any (Eisner and Severance, 1976).

use super::target::Target;
use super::trim::{self, Goal};
use super::{Corner, Curve, Price, exact, frontier};
use crate::amounts::float;
use crate::plan::Skeleton;
use crate::{Budget, ImportError};
use bigdecimal::RoundingMode;
use rayon::prelude::*;
use std::collections::BTreeSet;
use steiner::format::Amount;

/// A map within both of these gets every corner of its curve.
const SMALL_OPTIONS: usize = 100;
const SMALL_EDGES: usize = 5000;
/// A quick tree misjudges the price of a coverage, and mostly puts it too low. So these multiples of it are tried.
const AROUND: [f64; 4] = [0.93, 1.02, 1.12, 1.23];
/// Around the share of the way from one known price to the next that a target seems to be at.
const BETWEEN: [f64; 3] = [-0.2, 0.0, 0.2];
const MOST_TRIALS_A_TARGET: usize = 9;
/// In the first round, a price this near to another would find nearly the same plan.
const SAME_PRICE: f64 = 0.025;
const DIGITS: i64 = 4;
/// What a file's prizes and costs may come to, in its finest unit and times its sites, with room to spare.
const MOST_UNITS: f64 = 1e16;

fn ends() -> [Price; 2] {
    [Price::Each(Amount::default()), Price::All]
}

impl Curve<'_> {
    /// None once it is done. It goes only by the trials that it has, so it can be asked anew from those.
    pub fn next_prices(&self, budget: &Budget) -> Result<Vec<Price>, ImportError> {
        // Later prices lie between two that were tried, so the first round goes on until both ends have been.
        let has_ends = ends().iter().all(|price| self.has_tried(price));
        let mut prices = if has_ends { self.later_prices() } else { self.first_prices(budget)? };
        prices.retain(|price| !self.has_tried(price));
        Ok(prices.into_iter().collect())
    }

    /// A solve that ran out of time would do so again. One that somebody ended would not.
    fn has_tried(&self, price: &Price) -> bool {
        self.trials.iter().any(|trial| trial.price == *price && !trial.was_ended())
    }

    fn is_small(&self) -> bool {
        self.options.len() <= SMALL_OPTIONS && self.instance.graph().edges().len() <= SMALL_EDGES
    }

    fn first_prices(&self, budget: &Budget) -> Result<BTreeSet<Price>, ImportError> {
        let mut prices = BTreeSet::from(ends());
        let tree = &self.quick(budget)?.guide;
        let (twigs, mut sums) = (self.twigs(tree), (0.0, 0.0));
        let steps = Vec::from_iter(trim::ranked(&twigs).into_iter().map(|(twig, price)| {
            sums = (sums.0 + twigs[twig].cost, sums.1 + twigs[twig].premises as f64);
            (price / self.units(), sums)
        }));
        let (least, all) = (steps.iter().rfind(|step| step.0 == 0.0).map_or(0.0, |step| step.1.1), sums.1);
        let price_of = |premises: f64| steps.iter().find(|step| step.1.1 >= premises).map(|step| step.0);
        let spread = (1..self.points).map(|point| least + (all - least) * point as f64 / self.points as f64);
        let mut guesses = Vec::from_iter(spread.filter_map(price_of));
        for target in &self.targets {
            let price = match self.goal(target) {
                Goal::Premises(count) => price_of(count as f64),
                Goal::Cost(most) => steps.iter().find(|step| step.1.0 >= most).map(|step| step.0),
            };
            guesses.extend(price.into_iter().flat_map(|price| AROUND.map(|factor| price * factor)));
        }
        guesses.sort_by(f64::total_cmp);
        guesses.dedup_by(|next, last| *next <= *last * (1.0 + SAME_PRICE));
        prices.extend(guesses.into_iter().filter_map(|price| self.rounded(price, float(&tree.spend))));
        Ok(prices)
    }

    fn later_prices(&self) -> BTreeSet<Price> {
        let (hull, mut prices) = (self.hull(), BTreeSet::new());
        let mut chords = Vec::from_iter(
            hull.windows(2).filter_map(|pair| Some((pair, self.slope(pair[0].1, pair[1].1)?))),
        );
        // Where a solve was stopped, one at nearly the same price would be too.
        chords.retain(|(pair, slope)| {
            !self.has_tried(slope) && pair.iter().any(|own| own.0.answer.status.is_proved())
        });
        if self.is_small() {
            return chords.into_iter().map(|chord| chord.1).collect();
        }
        if self.trials.len() >= 2 * self.points + MOST_TRIALS_A_TARGET * self.targets.len() {
            return prices;
        }
        let around = |target: &Target| {
            let share = |pair: &[Corner]| {
                let [from, to] = [pair[0].1, pair[1].1]
                    .map(|tree| (float(&tree.spend) * self.units(), tree.premises as f64));
                match self.goal(target) {
                    Goal::Premises(count) => (count as f64 - from.1) / (to.1 - from.1),
                    Goal::Cost(most) => (most - from.0) / (to.0 - from.0),
                }
            };
            let chord = chords.iter().find(|(pair, _)| (0.0..1.0).contains(&share(pair)));
            let (pair, slope) = chord.filter(|_| !self.is_settled(target))?;
            Some(Vec::from_iter(self.between(pair, share(pair)).chain([slope.clone()])))
        };
        prices.par_extend(self.targets.par_iter().filter_map(around).flatten_iter());
        if 2 * hull.len() <= self.points {
            chords.sort_by_key(|(pair, _)| std::cmp::Reverse(pair[1].1.premises - pair[0].1.premises));
            prices.extend(chords.into_iter().map(|chord| chord.1).take(self.points - hull.len()));
        }
        prices
    }

    /// The corners of the frontier's convex hull.
    fn hull(&self) -> Vec<Corner<'_>> {
        let mut hull: Vec<Corner> = Vec::new();
        for corner in frontier(&self.trials) {
            let rise = |from: &Skeleton, to: &Skeleton| exact(&to.spend) - exact(&from.spend);
            let run = |from: &Skeleton, to: &Skeleton| exact(to.premises - from.premises);
            while let [.., (_, first), (_, middle)] = hull[..]
                && rise(first, middle) * run(first, corner.1) >= rise(first, corner.1) * run(first, middle)
            {
                hull.pop();
            }
            hull.push(corner);
        }
        hull
    }

    /// On a small map it has so many places that the least step below the chord still shows.
    fn slope(&self, from: &Skeleton, to: &Skeleton) -> Option<Price> {
        let run = to.premises - from.premises;
        let (slope, spend) = ((exact(&to.spend) - exact(&from.spend)) / exact(run), float(&to.spend));
        if !self.is_small() {
            return self.rounded(slope.to_string().parse().ok()?, spend);
        }
        let places = i64::from(self.places + 2 * (run.ilog10() + 1));
        self.to_places(slope, places, spend)
    }

    /// Around so much of the way from the one corner's highest price to the other's lowest.
    fn between(&self, pair: &[Corner], share: f64) -> impl Iterator<Item = Price> {
        let prices = |corner: Corner| {
            let own = self.trials.iter().filter(move |trial| {
                trial.tree.as_ref().is_some_and(|tree| tree.premises == corner.1.premises)
            });
            Vec::from_iter(own.filter_map(|trial| {
                if let Price::Each(price) = &trial.price { Some(float(price)) } else { None }
            }))
        };
        let low = prices(pair[0]).last().copied().unwrap_or(0.0);
        let (high, spend) = (prices(pair[1]).first().copied().unwrap_or(4.0 * low), float(&pair[1].1.spend));
        BETWEEN.into_iter().filter_map(move |more| {
            self.rounded(low + (high - low) * (share + more).clamp(0.05, 0.95), spend)
        })
    }

    fn rounded(&self, price: f64, spend: f64) -> Option<Price> {
        let places = (price.is_finite() && price > 0.0).then(|| DIGITS - 1 - price.log10().floor() as i64)?;
        self.to_places(exact(price), places, spend)
    }

    /// Upwards, and to fewer places if the solver could not add up so many.
    fn to_places(&self, price: bigdecimal::BigDecimal, places: i64, spend: f64) -> Option<Price> {
        let all = price.to_string().parse::<f64>().ok()? * self.premises as f64 + 2.0 * spend;
        let most = (MOST_UNITS / (all * (self.options.len() + 1) as f64)).log10().floor() as i64;
        let places = places.min(most.max(self.instance.scale().places.into()));
        Amount::parse(&price.with_scale_round(places, RoundingMode::Ceiling).to_plain_string())
            .map(Price::Each)
    }
}
