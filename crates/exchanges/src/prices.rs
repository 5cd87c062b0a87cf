//! Chooses a relaxation's Lagrange multipliers from its trees. Any prices give a valid bound.

use crate::forest::Forest;
use crate::map::{MUST, Map, rejected};
use crate::relaxation::Relaxed;
use crate::tuning::{LEAST_RISE, SURCHARGE_EDGES, SURCHARGE_SHARE};
use proof::exchanges::{Row, row};
use proof::format::{CapacityCover, ExchangeNode};
use search::{Cost, Failure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use steiner::graph::{TOO_DEAR, Vertex};

#[derive(Clone, Serialize, Deserialize)]
pub struct Prices {
    pub node: ExchangeNode,
    /// For an edge, the last surcharge that was too low, and the last that was too high.
    surcharges: BTreeMap<[Vertex; 2], [Option<Cost>; 2]>,
    /// Covers are priced one after another. Those before this have had their turn.
    cover: usize,
    /// For that one, the last tangents to the bound that rise and that fall.
    tangents: [Option<Tangent>; 2],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Tangent {
    price: f64,
    value: f64,
    slope: f64,
}

/// At no price. Each network has one that counts the candidates that must open, and one that counts premises.
pub fn covers(map: &Map) -> Result<Vec<CapacityCover>, Failure> {
    let (checker, mut covers) = (map.checker()?, Vec::new());
    for within in proof::exchanges::networks(&checker).into_iter().filter(|_| !map.limited.is_empty()) {
        let of_premises = CapacityCover { within, divisor: 1, has_optional: true, price: 0 };
        let Row { need, candidates, sites } = row(&checker, &of_premises).map_err(rejected)?;
        let rooms = candidates.iter().map(|own| own.1.min(u32::MAX.into()) as u32);
        let divisor = rooms.clone().max().filter(|&widest| widest > 0);
        covers.extend(divisor.map(|divisor| CapacityCover { divisor, has_optional: false, ..of_premises }));
        let says_more = !sites.is_empty() || rooms.min() < divisor;
        covers.extend((need > 0 && says_more).then_some(of_premises));
    }
    Ok(covers)
}

impl Prices {
    pub fn new(node: ExchangeNode) -> Self {
        Self { node, surcharges: BTreeMap::new(), cover: 0, tangents: [None; 2] }
    }

    pub fn has_priced_cover(&self) -> bool {
        self.node.covers.iter().any(|own| own.price > 0)
    }

    /// `None` if they are all 0 already.
    pub fn cleared(&self) -> Option<Self> {
        let mut own = self.clone();
        own.node.surcharges.clear();
        own.node.covers.iter_mut().for_each(|own| own.price = 0);
        (own.node != self.node).then_some(own)
    }

    pub fn choice(&self, candidate: usize) -> Option<bool> {
        self.node.code.iter().find(|own| own.0 as usize == candidate).map(|own| own.1)
    }

    /// Those that follow a tree at these, if any promise a higher bound.
    pub fn next(&self, map: &Map, relaxed: &Relaxed) -> Result<Option<Self>, Failure> {
        let mut next = self.clone();
        // At a cover's price every candidate is close to opening, and a surcharge would only tip some.
        if !next.price_a_cover(map, relaxed)? && !self.has_priced_cover() {
            next.surcharge(map, &relaxed.forest);
        }
        Ok((next.node != self.node).then_some(next))
    }

    fn price_a_cover(&mut self, map: &Map, relaxed: &Relaxed) -> Result<bool, Failure> {
        let checker = map.checker()?;
        while let Some(cover) = self.node.covers.get(self.cover) {
            let (row, old) = (row(&checker, cover).map_err(rejected)?, cover.price);
            let new = self.price_of(map, &row, old, relaxed).map(|own| own.min(TOO_DEAR / row.need.max(1)));
            if let Some(price) = new.filter(|&new| new != old) {
                self.node.covers[self.cover].price = price;
                return Ok(true);
            }
            (self.cover, self.tangents) = (self.cover + 1, [None; 2]);
        }
        Ok(false)
    }

    /// By Kelley's cutting planes, in one dimension.
    fn price_of(&mut self, map: &Map, row: &Row, price: Cost, relaxed: &Relaxed) -> Option<Cost> {
        let sum = |opens: &dyn Fn(usize) -> bool, is_out: &dyn Fn(u32) -> bool| {
            let open = row.candidates.iter().filter(|own| opens(own.0)).map(|own| own.1);
            open.chain(row.sites.iter().filter(|own| is_out(own.0)).map(|own| own.1)).sum::<u64>()
        };
        if sum(&|own| self.choice(own) != Some(false), &|_| true) < row.need {
            return Some(TOO_DEAR);
        }
        let forest = &relaxed.forest;
        let slope = row.need as f64
            - sum(&|own| forest.is_open(map.candidates[own]), &|site| !forest.has(site)) as f64;
        if slope == 0.0 {
            return None;
        }
        let value = relaxed.value as f64;
        self.tangents[usize::from(slope < 0.0)] = Some(Tangent { price: price as f64, value, slope });
        match self.tangents {
            [Some(low), Some(high)] => {
                let rise = high.value - low.value - high.slope * (high.price - low.price);
                let step = (rise / (low.slope - high.slope)).max(0.0).min((high.price - low.price).max(0.0));
                let gain = low.value + low.slope * step - low.value.max(high.value);
                (gain > LEAST_RISE * value + 0.5).then_some((low.price + step).round() as Cost)
            }
            [None, _] => Some(0),
            _ => Some(price.saturating_mul(3).max(first_price(map, row, forest))),
        }
    }

    /// An edge by which cable has left a closed candidate's grounds gets dearer. If that opens it will use the edge too, and
    /// pay no more than it should. If it opens without, the surcharge has paid for that, and falls.
    fn surcharge(&mut self, map: &Map, forest: &Forest) {
        let mut prices = BTreeMap::from_iter(self.node.surcharges.iter().copied());
        let mean = forest.cost(map) as f64 / (forest.edges().count() + 1) as f64;
        for &own in &map.candidates {
            let (exchange, is_open) = (&map.exchanges[own], forest.is_open(own));
            let most = exchange.gate.map_or(0, |gate| map.cost(gate));
            let first = (most as f64 * SURCHARGE_SHARE).min(mean * SURCHARGE_EDGES).ceil() as Cost;
            let ways = exchange
                .grounds
                .iter()
                .flat_map(|&at| map.graph().neighbours(at).iter().map(move |next| (at, next)));
            for (at, next) in ways.filter(|own| !map.point(own.1.vertex).is_private) {
                let ends = [at.min(next.vertex), at.max(next.vertex)];
                let [is_left_by, is_entered_by] =
                    [next.vertex, at].map(|end| forest.entries[end as usize] == next.edge);
                let (price, [low, high]) =
                    (prices.entry(ends).or_default(), self.surcharges.entry(ends).or_default());
                match (is_open, is_left_by) {
                    (false, true) => *low = Some(*price),
                    (true, false) if !is_entered_by && *price > 0 => *high = Some(*price),
                    _ => continue,
                }
                *price = match (*low, *high) {
                    (Some(low), None) => (4 * low).max(first).min(most),
                    (Some(0), Some(high)) if high >= first => high / 4,
                    (Some(_), Some(_)) => *price,
                    (None, _) => 0,
                };
            }
        }
        self.node.surcharges = prices.into_iter().filter(|own| own.1 > 0).collect();
    }
}

/// About what the cheapest way to meet the row would cost, for each of its units.
fn first_price(map: &Map, row: &Row, forest: &Forest) -> Cost {
    let closed = row.candidates.iter().filter(|own| own.1 > 0 && !forest.is_open(map.candidates[own.0]));
    let opening =
        |&(own, term): &(usize, u64)| Some(map.cost(map.exchanges[map.candidates[own]].gate?) / term);
    let served = row.sites.iter().filter(|own| own.1 > 0 && forest.has(own.0));
    let prizes = served.map(|&(site, term)| (map.point(site).prize, term)).filter(|own| own.0 != MUST);
    let (prizes, terms) =
        prizes.fold((0u128, 0u128), |sum, own| (sum.0 + u128::from(own.0), sum.1 + u128::from(own.1)));
    let forgoing = prizes.checked_div(4 * terms).map(|own| own as Cost);
    let mut openings = Vec::from_iter(closed.filter_map(opening));
    openings.sort_unstable();
    openings.get(openings.len() / 2).copied().into_iter().chain(forgoing).min().unwrap_or(0).max(1)
}
