//! What a plan costs in the file's own numbers, with every digit and with no limit on its size.

use crate::listing::{Counted, Kept, Listing, Number};
use crate::network::Network;
use crate::rejection::{ensure, rejection};
use crate::sites::Sites;
use crate::terms::Terms;
use crate::tolls::{self, Tolls};
use crate::trenches::Trenches;
use crate::{Checked, Vertex, pieces, text};
use bigdecimal::{BigDecimal, RoundingMode};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// The ends of an edge, in the file's own numbers.
pub(crate) type Pair = [u32; 2];

/// An edge by its ends, and by its cost where those are not enough.
pub(crate) type Named<'a> = (Pair, Option<&'a str>);

/// Each edge with its cost as the file has it.
pub(crate) type Plan<'a> = Vec<(Pair, &'a BigDecimal)>;

struct Offer {
    /// Lower end first.
    pair: Pair,
    cost: BigDecimal,
    /// 0 with no longest route.
    length: u32,
    /// In the file.
    place: u32,
}

pub(crate) struct Prices {
    sites: Sites,
    kept: Kept,
    /// All the edges between the pairs that were asked for, by their ends and then in the file's order.
    offers: Vec<Offer>,
    routes: Option<Network>,
    rings: Option<Trenches>,
    terms: Option<Terms>,
    /// By the file's numbers.
    prizes: BTreeMap<u32, BigDecimal>,
    tolls: Tolls,
}

pub(crate) fn amount(text: &str) -> Checked<BigDecimal> {
    text::number(&text.to_ascii_lowercase())?.exactly()
}

pub(crate) fn shown(amount: &BigDecimal) -> String {
    amount.normalized().to_plain_string()
}

fn rounded_down(amount: &BigDecimal, decimals: Option<u32>) -> BigDecimal {
    let kept = decimals.map(i64::from).filter(|&decimals| decimals < amount.fractional_digit_count());
    kept.map_or_else(|| amount.clone(), |decimals| amount.with_scale_round(decimals, RoundingMode::Floor))
}

fn in_order([a, b]: Pair) -> Pair {
    [a.min(b), a.max(b)]
}

/// The fault is the first one's, whichever thread finds it.
fn in_order_of_faults<T: Send>(all: impl ParallelIterator<Item = Checked<T>>) -> Checked<Vec<T>> {
    Vec::from_par_iter(all).into_iter().collect()
}

impl Prices {
    /// It knows only the edges between these pairs.
    pub fn read(file: &[u8], pairs: impl Iterator<Item = Pair>) -> Checked<Self> {
        if let Some((_, listing)) = pieces::read(file)? {
            return Self::of(listing, "", pairs);
        }
        let text = String::from_utf8_lossy(file);
        Self::of(text::read(&text.to_ascii_lowercase())?, &text, pairs)
    }

    /// Only a `text` can have tolls.
    fn of<N: Number + Sync>(
        listing: Listing<N>,
        text: &str,
        pairs: impl Iterator<Item = Pair>,
    ) -> Checked<Self> {
        let exactly = |number: &N| {
            let (digits, places) = number.exactly()?.into_bigint_and_scale();
            Checked::Ok(BigDecimal::new(digits, places + listing.scale))
        };
        let mut pairs = Vec::from_iter(pairs.map(in_order));
        pairs.par_sort_unstable();
        let asked = listing.edges.par_iter().enumerate().filter_map(|(place, ([a, b], _))| {
            let pair = in_order([a, b].map(|end| end.saturating_add(1)));
            (a != b && pairs.binary_search(&pair).is_ok()).then_some((pair, place as u32))
        });
        let mut asked = Vec::from_par_iter(asked);
        drop(pairs);
        asked.par_sort_unstable();
        let offers = in_order_of_faults(asked.into_par_iter().map(|(pair, place)| {
            let length = listing.lengths.get(place as usize).copied().unwrap_or(0);
            Ok(Offer { pair, cost: exactly(&listing.edges[place as usize].1)?, length, place })
        }))?;
        let prizes = listing.prizes.iter().map(|(site, prize)| Ok((site + 1, exactly(prize)?)));
        let prizes = prizes.collect::<Checked<_>>()?;
        let Counted { sites, routes, rings, terms, kept, .. } = listing.finish(Some(0))?;
        Ok(Self {
            tolls: tolls::read(text, &sites, &kept),
            sites,
            kept,
            offers,
            routes,
            rings,
            terms,
            prizes,
        })
    }

    pub fn is_plain(&self) -> bool {
        self.sites.are_plain()
    }

    /// What every tree pays, and no answer shows.
    pub fn tolls(&self) -> BigDecimal {
        self.tolls.values().copied().map(BigDecimal::from).sum()
    }

    fn between(&self, pair: Pair) -> impl Iterator<Item = &Offer> {
        let pair = in_order(pair);
        self.offers[self.offers.partition_point(|own| own.pair < pair)..]
            .iter()
            .take_while(move |own| own.pair == pair)
    }

    /// These edges as an answer shows them. Of two tolls, an edge carries only the greater.
    pub fn find(&self, edges: &[(Pair, &str)]) -> Checked<Plan<'_>> {
        let find = |&(pair @ [from, to], cost): &(Pair, &str)| {
            let tolls = pair.iter().filter_map(|&end| self.tolls.get(&self.kept.vertex(end)?));
            let stated = amount(cost)? + BigDecimal::from(tolls.copied().max().unwrap_or(0));
            let found = self.between(pair).map(|own| &own.cost).find(|&own| *own == stated);
            let found = found
                .ok_or_else(|| rejection!("the file has no edge between {from} and {to} that costs {cost}"));
            Ok((in_order(pair), found?))
        };
        let mut plan = in_order_of_faults(edges.par_iter().map(find))?;
        plan.par_sort_unstable();
        match plan.windows(2).find(|both| both[0].0 == both[1].0 && self.rings.is_none()) {
            Some(&[([from, to], _), _]) => Err(rejection!("the edge between {from} and {to} closes a cycle")),
            _ => Ok(plan),
        }
    }

    /// Where no cost is named, the dearest of the edges that are cheapest after rounding. A search may have taken any of those.
    /// A plan with rings that has a pair again has the next of them.
    pub fn dearest(&self, edges: &[Named], decimals: u32) -> Checked<Plan<'_>> {
        let mut counts = BTreeMap::new();
        let find = |&(pair @ [from, to], cost): &Named| {
            let count = counts.entry(in_order(pair)).and_modify(|own| *own += 1).or_insert(0);
            ensure!(*count == 0 || self.rings.is_some(), "the edge between {from} and {to} closes a cycle");
            let (named, costs) = (cost.map(amount).transpose()?, self.between(pair).map(|own| &own.cost));
            let mut costs =
                Vec::from_iter(costs.filter(|&own| named.as_ref().is_none_or(|cost| own == cost)));
            costs.sort_by_key(|&cost| (rounded_down(cost, Some(decimals)), std::cmp::Reverse(cost)));
            let cost =
                costs.get(*count).ok_or_else(|| rejection!("the file has no edge between {from} and {to}"));
            Ok((in_order(pair), *cost?))
        };
        edges.iter().map(find).collect()
    }

    /// The prizes that the edges forgo, if they are a plan.
    fn forgone(&self, plan: &Plan) -> Checked<Vec<&BigDecimal>> {
        let ends = plan.iter().map(|&([a, b], _)| Some([self.kept.vertex(a)?, self.kept.vertex(b)?]));
        let ends =
            ends.collect::<Option<Vec<_>>>().ok_or_else(|| rejection!("the file has no such vertex"))?;
        let prize = |site: Vertex| &self.prizes[&self.kept.number(site)];
        if let Some(map) = &self.rings {
            map.ensure_plan(&self.places_of(plan)?, &|vertex| self.kept.number(vertex))?;
            let served = BTreeSet::from_iter(ends.into_iter().flatten());
            let prized = self.sites.prizes.keys().filter(|site| !served.contains(site));
            return Ok(prized.map(|&site| prize(site)).collect());
        }
        let number = |vertex| self.kept.number(vertex);
        let forgone = self.sites.forgone(&ends, &number, prize)?;
        self.terms.iter().try_for_each(|terms| terms.ensure_kept(&ends, &number))?;
        Ok(forgone.into_iter().map(prize).collect())
    }

    /// In the file, in rising order. A plan with rings may have several parallel edges that cost the same.
    fn places_of(&self, plan: &Plan) -> Checked<Vec<u32>> {
        let mut places = BTreeSet::new();
        for &(pair @ [from, to], cost) in plan {
            let mut alike = self.between(pair).filter(|own| own.cost == *cost);
            ensure!(
                alike.any(|own| places.insert(own.place)),
                "the edge between {from} and {to} is laid twice"
            );
        }
        Ok(places.into_iter().collect())
    }

    /// Of parallel edges that cost the same, a plan has the shortest.
    fn ensure_routes_kept(&self, plan: &Plan) -> Checked {
        let Some(network) = &self.routes else { return Ok(()) };
        let shortest = |&(pair, cost): &(Pair, &BigDecimal)| {
            let alike = self.between(pair).filter(|own| own.cost == *cost);
            alike.map(|own| (own.length, own.place)).min().map(|own| own.1)
        };
        let edges: Option<Vec<_>> = plan.par_iter().map(shortest).collect();
        let late = network.late_vertex(&edges.ok_or_else(|| rejection!("the file has no such edge"))?);
        late.map_or(Ok(()), |site| {
            Err(rejection!("the route to vertex {} is over its limit", self.kept.number(site)))
        })
    }

    /// As an answer shows it, or with each number rounded down first.
    pub fn cost_of(&self, plan: &Plan, decimals: Option<u32>) -> Checked<BigDecimal> {
        self.price(plan, decimals).map(|(cost, _)| cost)
    }

    /// The same, with the count of the prizes that it forgoes.
    pub fn price(&self, plan: &Plan, decimals: Option<u32>) -> Checked<(BigDecimal, usize)> {
        let (forgone, kept) = rayon::join(|| self.forgone(plan), || self.ensure_routes_kept(plan));
        let (forgone, ()) = (forgone?, kept?);
        let numbers = plan.par_iter().map(|&(_, cost)| cost).chain(forgone.par_iter().copied());
        Ok((
            numbers.map(|number| rounded_down(number, decimals)).sum::<BigDecimal>() - self.tolls(),
            forgone.len(),
        ))
    }
}
