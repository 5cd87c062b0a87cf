//! Holds an answer against the file, and against a certificate. Every number is read or added up here, and none by the solver.

use crate::listing::Number;
use crate::piecewise::{Edges, check_piecewise};
use crate::prices::{Named, Pair, Prices, amount, shown};
use crate::rejection::ensure;
use crate::{Certificate, Checked, Cost, Instance, MAX_COST, Proved, text};
use bigdecimal::BigDecimal;
use std::io::Read;

/// What it says of its tree. Vertices and costs are in the file's own numbers.
pub struct Answer<'a> {
    pub edges: Vec<(Pair, &'a str)>,
    pub cost: &'a str,
    pub lower_bound: Option<&'a str>,
    pub says_optimal: bool,
    pub rounded: Option<Rounded<'a>>,
}

pub struct Rounded<'a> {
    pub decimals: u32,
    pub cost: Option<&'a str>,
    /// A tree that is optimal after rounding, where the answer's own is not.
    pub tree: Option<Vec<Named<'a>>>,
}

impl Edges for Answer<'_> {
    fn count(&self) -> usize {
        self.edges.len()
    }

    fn ends(&self, edge: usize) -> Pair {
        self.edges[edge].0
    }

    fn units(&self, edge: usize, decimals: u32) -> Option<Cost> {
        let in_units = |text: &str| {
            let number = text::number(text).ok().filter(|own| own.places() <= decimals.into())?;
            Some(number.in_units(decimals.into())).filter(|&units| units < MAX_COST)
        };
        in_units(self.edges[edge].1).or_else(|| in_units(&self.edges[edge].1.to_ascii_lowercase()))
    }

    fn shown(&self, edge: usize) -> String {
        self.edges[edge].1.into()
    }
}

impl Answer<'_> {
    /// Checks that the edges are a plan, and cost what it says. Returns how many prizes they forgo, unless the file is plain.
    pub fn check(&self, file: &[u8]) -> Checked<Option<usize>> {
        if let Some(laying) = check_piecewise(file, self)? {
            return self.ensure_costs(&laying.cost).map(|()| laying.forgone);
        }
        let prices = Prices::read(file, self.edges.iter().map(|edge| edge.0))?;
        self.check_by(&prices)
    }

    fn check_by(&self, prices: &Prices) -> Checked<Option<usize>> {
        let (cost, forgone) = prices.price(&prices.find(&self.edges)?, None)?;
        self.ensure_costs(&cost).map(|()| (!prices.is_plain()).then_some(forgone))
    }

    fn ensure_costs(&self, cost: &BigDecimal) -> Checked {
        let stated = self.cost;
        ensure!(*cost == amount(stated)?, "the edges cost {}, not {stated}", shown(cost));
        if let Some(bound) = self.lower_bound {
            ensure!(amount(bound)? <= *cost, "the lower bound {bound} is above the cost {stated}");
            ensure!(
                amount(bound)? == *cost || !self.says_optimal,
                "it says optimal, with a lower bound of {bound}"
            );
        }
        Ok(())
    }

    /// What a certificate must show that no tree costs less than.
    pub fn optimum(&self) -> &str {
        self.rounded.as_ref().and(self.lower_bound).unwrap_or(self.cost)
    }

    /// Checks all that, and that the tree is optimal. Returns false if it is only as good as an optimum of the rounded
    /// costs: it is one itself, or costs no more in the file's own numbers than the one that it names, or the certificate's.
    pub fn check_optimal(&self, file: &[u8], certificate: &mut dyn Read, threads: usize) -> Checked<bool> {
        let instance = Instance::parse_rounded(file, self.rounded.as_ref().map(|rounded| rounded.decimals))?;
        let certificate = Certificate::open(certificate).map_err(|why| why.at("the certificate"))?;
        let instance = certificate.choose(instance);
        let claimed = certificate.tree().unwrap_or_default().to_vec();
        let proved = certificate.check(&instance, threads).map_err(|why| why.at("the certificate"))?;
        let claimed = Vec::from_iter(
            instance.plan_of(&claimed).iter().map(|ends| (ends.map(|end| instance.number(end)), None)),
        );

        let rivals = [self.rounded.as_ref().and_then(|rounded| rounded.tree.as_deref()), Some(&claimed[..])];
        let pairs = self
            .edges
            .iter()
            .map(|edge| edge.0)
            .chain(rivals.into_iter().flatten().flatten().map(|edge| edge.0));
        let prices = Prices::read(file, pairs)?;
        self.check_by(&prices)?;
        let (cost, optimum) = (amount(self.cost)?, amount(self.optimum())?);
        ensure!(
            Ok(proved) == instance.parse_cost(&shown(&(&optimum + prices.tolls()))).map(Proved::Optimum),
            "the certificate is sound, and shows that the answer is not the optimum"
        );
        let Some(Rounded { decimals, cost: rounded_cost, .. }) = self.rounded else { return Ok(true) };
        let rounded_cost = rounded_cost.map(amount).transpose()?;
        ensure!(
            rounded_cost.is_none_or(|cost| cost == optimum),
            "the rounded cost is not the optimum of the rounded costs"
        );
        let named = rivals[0].map(|pairs| prices.dearest(pairs, decimals));
        let rivals = rivals.into_iter().flatten().map(|pairs| prices.dearest(pairs, decimals));
        let will_do = |plan| {
            Ok(prices.cost_of(&plan, Some(decimals))? == optimum && cost <= prices.cost_of(&plan, None)?)
        };
        ensure!(
            [prices.find(&self.edges)]
                .into_iter()
                .chain(rivals)
                .any(|plan| plan.and_then(will_do) == Ok(true)),
            "the tree is not optimal for the rounded costs, and costs more than the certificate's, which is"
        );
        ensure!(
            named.is_none_or(|plan| plan
                .and_then(|plan| prices.cost_of(&plan, Some(decimals)))
                .is_ok_and(|own| own == optimum)),
            "the rounded tree is not optimal for the rounded costs"
        );
        Ok(cost == optimum)
    }
}
