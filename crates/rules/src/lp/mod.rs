//! The cut LP: a column and a feed for each link, and cuts that come and go. Any duals give a bound, however far from the best.

mod audit;
mod ending;
mod layout;
mod packing;
mod saved;
mod shard;
mod steps;
#[cfg(test)]
mod tests;

pub use saved::SavedLp;

use crate::crew::Stop;
use crate::network::{LinkId, Network};
use crate::row::feed;
use crate::separate::{Hits, Streets, separate};
use crate::tuning::{
    BALANCE, FEW_NEW_ROWS, FIRST_STEPS, IDLE_ROUNDS, MOST_STEPS, NEARLY_TIGHT, SHORT_ROW, TOLERANCES,
};
use audit::{SharedCut, Witness};
use layout::{Layout, Lists, MOST_WIDTH};
use packing::{Source, Start};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use saved::SavedCut;
use search::{Cost, Decision, Failure};
use std::cmp::Ordering::Equal;
use std::sync::Arc;
use steps::Program;

#[derive(Clone)]
struct PricedCut {
    shared: Arc<SharedCut>,
    dual: f64,
    idle_rounds: u8,
}

/// What no round changes.
struct Constants {
    costs: Vec<f64>,
    streets: Streets,
    /// Of a link of a plan.
    mean_cost: f64,
}

/// Its rows are numbered: first a feed for each link, and then the cuts.
#[derive(Clone)]
pub struct Lp {
    constants: Arc<Constants>,
    /// On the costs, in the search for whole values.
    biases: Vec<f64>,
    feeds: Vec<f64>,
    cuts: Vec<PricedCut>,
    pub values: Vec<f64>,
    /// Each link's cost at the duals, above that of its vertex's cheapest.
    reduced: Vec<f64>,
    /// By the node's code.
    is_barred: Vec<bool>,
    /// A row that the node cannot keep. Its dual is no hint for another.
    broken: Option<usize>,
    hits: Hits,
    /// Of the search for cuts. It falls as they run out.
    tolerance: f64,
    /// Whether that search may find weighted cuts. A district cannot hand them in.
    pub may_weigh: bool,
    /// In rounds.
    pub age: u32,
    /// What the duals show, in floating point.
    pub bound: f64,
    /// What the values cost.
    pub cost: f64,
    /// In entries visited.
    pub work: u64,
}

impl Lp {
    /// `saved` must fit. The `surcharges` are what rows of a larger LP add to its costs.
    pub fn new(network: &Network, saved: SavedLp, mean_cost: f64, surcharges: &[(LinkId, f64)]) -> Self {
        let mut costs = Vec::from_iter(network.links.iter().map(|link| link.cost as f64));
        surcharges.iter().for_each(|&(link, amount)| costs[link as usize] += amount);
        let priced =
            |own: SavedCut| PricedCut { shared: SharedCut::new(own.cut), dual: own.dual, idle_rounds: 0 };
        let (reduced, broken, hits, bound, cost, work) = Default::default();
        let mut lp = Self {
            is_barred: vec![false; costs.len()],
            constants: Constants { costs, streets: Streets::new(network), mean_cost }.into(),
            biases: Vec::new(),
            feeds: saved.feeds,
            cuts: saved.cuts.into_iter().map(priced).collect(),
            values: saved.values.into_iter().map(f64::from).collect(),
            tolerance: TOLERANCES[0],
            may_weigh: false,
            age: saved.age,
            reduced,
            broken,
            hits,
            bound,
            cost,
            work,
        };
        lp.price(network);
        lp
    }

    pub fn save(&self) -> SavedLp {
        let saved = |own: &PricedCut| SavedCut { cut: own.shared.cut.clone(), dual: own.dual };
        SavedLp {
            cuts: self.cuts.iter().filter(|own| own.dual > 0.0).map(saved).collect(),
            feeds: self.feeds.clone(),
            values: self.values.iter().map(|&value| value as f32).collect(),
            age: self.age,
        }
    }

    /// Moves to the node with this code. Rows, values and duals stay, as hints.
    pub fn enter(&mut self, network: &Network, code: &[Decision]) {
        self.forget_broken();
        self.is_barred.fill(false);
        for decision in code {
            let Some(link) = network.link_of_choice(decision.variable()) else { continue };
            let options = network.options(network.link(link).head);
            options
                .filter(|&other| (other == link) != decision.included())
                .for_each(|other| self.is_barred[other as usize] = true);
        }
        self.price(network);
    }

    /// For each link, the duals of the long and the weighted cuts that it is in.
    pub fn stakes(&self, network: &Network) -> Vec<f64> {
        let mut stakes = vec![0.0; self.values.len()];
        for own in self
            .cuts
            .iter()
            .filter(|own| own.dual > 0.0 && (own.shared.cut.margin > 1 || own.shared.cut.size() > SHORT_ROW))
        {
            own.shared.cut.for_each_share(network, |link, share| stakes[link as usize] += share * own.dual);
        }
        stakes
    }

    fn forget_broken(&mut self) {
        if let Some(row) = self.broken.take() {
            *self.dual(row) = 0.0;
        }
    }

    fn dual(&mut self, row: usize) -> &mut f64 {
        match row.checked_sub(self.feeds.len()) {
            Some(cut) => &mut self.cuts[cut].dual,
            None => &mut self.feeds[row],
        }
    }

    /// Whether the checker might find that the duals reach it. Bounds are rounded up.
    pub fn may_close(&self, cutoff: Cost) -> bool {
        self.bound > cutoff as f64 * (1.0 - 1e-13) - 1.0
    }

    /// A guess at its optimum.
    pub fn level(&self) -> f64 {
        self.cost.midpoint(self.bound)
    }

    /// The links that the node leaves the vertex.
    pub fn options(&self, network: &Network, vertex: u32) -> impl Iterator<Item = LinkId> + Clone {
        network.options(vertex).filter(|&link| !self.is_barred[link as usize])
    }

    /// A round of a root. Returns how many cuts it has added.
    pub fn round(&mut self, network: &Network, seed: u64, cutoff: f64, stop: &Stop) -> usize {
        self.age += 1;
        self.tolerance = self.tolerance.min(TOLERANCES[1].max(3.0 * TOLERANCES[0] / f64::from(self.age)));
        let added = self.renew_cuts(network, search::mix(seed) ^ u64::from(self.age), stop);
        self.step(network, (FIRST_STEPS + 4 * self.age).min(MOST_STEPS), cutoff, stop);
        added
    }

    /// Drops the cuts that have long been idle, and adds broken ones. Returns how many.
    pub fn renew_cuts(&mut self, network: &Network, seed: u64, stop: &Stop) -> usize {
        self.forget_broken();
        let (found, work) = separate(
            (network, &self.constants.streets),
            &self.values,
            &mut self.hits,
            (self.tolerance, self.may_weigh),
            seed,
            stop,
        );
        self.work += work;
        self.cuts.retain_mut(|own| {
            let (cut, is_short) = (&own.shared.cut, own.shared.cut.size() <= SHORT_ROW);
            // A long cut costs too much to be kept only for being tight.
            let is_idle = own.dual == 0.0 && (!is_short || cut.slack(network, &self.values) > NEARLY_TIGHT);
            own.idle_rounds = if is_idle { own.idle_rounds + 1 } else { 0 };
            own.idle_rounds <= IDLE_ROUNDS[usize::from(!is_short)]
        });
        let mut known = FxHashSet::from_iter(self.cuts.iter().map(|own| own.shared.hash));
        let before = self.cuts.len();
        let found = found.into_iter().map(SharedCut::new).filter(|own| known.insert(own.hash));
        self.cuts.extend(found.map(|shared| PricedCut { shared, dual: 0.0, idle_rounds: 0 }));
        // Cuts in this order read columns that are near each other.
        self.cuts.par_sort_by_cached_key(|own| own.shared.cut.site);
        if (self.cuts.len() - before) as f64 <= FEW_NEW_ROWS * network.links.len() as f64 {
            self.tolerance = (self.tolerance / 2.0).max(TOLERANCES[2]);
        }
        self.cuts.len() - before
    }

    /// A row that the node cannot keep gets a dual that lifts the bound past `cutoff`.
    pub fn step(&mut self, network: &Network, steps: u32, cutoff: f64, stop: &Stop) {
        let layout = Layout::new(&self.choices(network), self.values.len());
        let mut program = Program::new(&(&*self, network), layout);
        self.work += u64::from(steps + 80) * (program.terms + 3 * self.values.len()) as u64 / 16;
        program.run(steps, stop);
        program.values().for_each(|(link, new)| self.values[link as usize] = new(self.values[link as usize]));
        program.duals().for_each(|(row, new)| *self.dual(row as usize) = new(*self.dual(row as usize)));
        program.stuck.iter().for_each(|row| *self.dual(row.index as usize) = 0.0);
        self.price(network);
        let broken = program
            .stuck
            .iter()
            .filter(|row| row.start.slope > 1e-6)
            .max_by_key(|row| row.start.slope.to_bits());
        self.broken = broken.map(|row| row.index as usize);
        if let Some(row) = broken {
            *self.dual(row.index as usize) = 2.0 * (cutoff + self.bound.abs() + 1.0) / row.start.slope;
            self.price(network);
        }
    }

    /// The links of each vertex that has a choice. The others get their values.
    fn choices(&mut self, network: &Network) -> Lists {
        let mut choices = Lists::default();
        for vertex in network.vertices() {
            let width = self.options(network, vertex).count();
            for link in network.options(vertex).filter(|&link| width < 2 || self.is_barred[link as usize]) {
                self.values[link as usize] = f64::from(!self.is_barred[link as usize]);
            }
            if width > 1 {
                let first = choices.items.len();
                choices.items.extend(self.options(network, vertex));
                if width > MOST_WIDTH {
                    // Those that are least promising wait for another run.
                    let promise = |&link: &LinkId| (-self.values[link as usize], self.reduced[link as usize]);
                    choices.items[first..]
                        .sort_by(|a, b| promise(a).partial_cmp(&promise(b)).unwrap_or(Equal));
                    choices
                        .items
                        .drain(first + MOST_WIDTH..)
                        .for_each(|link| self.values[link as usize] = 0.0);
                }
                choices.close();
            }
        }
        choices
    }

    /// What the checker makes of the duals, at the node with this code.
    pub fn audit(
        &self,
        network: &Network,
        checker: &proof::routes::Network,
        code: &[Decision],
    ) -> Result<Witness<'_>, Failure> {
        let priced = self.cuts.par_iter().with_max_len(64).filter(|own| own.dual > 0.0);
        let cuts = priced.map(|own| (own.shared.passed(network, checker), own.dual)).collect();
        audit::audit((&self.feeds, cuts), network, checker, code)
    }

    fn price(&mut self, network: &Network) {
        let mut reduced = self.constants.costs.clone();
        reduced.iter_mut().zip(&self.biases).for_each(|(cost, bias)| *cost += bias);
        self.bound = network.forgone as f64;
        self.cost =
            self.bound + reduced.iter().zip(&self.values).map(|(cost, value)| cost * value).sum::<f64>();
        for (&dual, link) in self.feeds.iter().zip(0..).filter(|own| *own.0 > 0.0) {
            self.bound -= dual;
            feed(network, link).for_each(|link| reduced[link as usize] += dual);
        }
        for own in self.cuts.iter().filter(|own| own.dual > 0.0) {
            self.bound += own.dual;
            own.shared.cut.for_each_share(network, |link, share| reduced[link as usize] -= share * own.dual);
        }
        for vertex in network.vertices() {
            let costs = self.options(network, vertex).map(|link| reduced[link as usize]);
            let cheapest = costs.fold(f64::INFINITY, f64::min);
            network.options(vertex).for_each(|link| reduced[link as usize] -= cheapest);
            self.bound += cheapest;
        }
        self.reduced = reduced;
    }
}

impl Source for (&Lp, &Network) {
    /// It falls with age, so that the duals come to rest.
    fn balance(&self) -> f64 {
        self.0.constants.mean_cost * BALANCE / f64::from(self.0.age.max(2))
    }

    fn rows(&self) -> usize {
        self.0.feeds.len() + self.0.cuts.len()
    }

    #[inline]
    fn row(&self, row: usize, mut visit: impl FnMut(LinkId, f32)) -> (f32, Start) {
        let (&(lp, network), mut sum) = (self, 0.0);
        let mut add = |link: LinkId, share: f64| {
            sum += share * lp.values[link as usize];
            visit(link, share as f32);
        };
        let (sign, value) = match row.checked_sub(lp.feeds.len()) {
            Some(cut) => {
                lp.cuts[cut].shared.cut.for_each_share(network, add);
                (1.0, lp.cuts[cut].dual)
            }
            None => {
                feed(network, row as LinkId).for_each(|link| add(link, 1.0));
                (-1.0, lp.feeds[row])
            }
        };
        (sign as f32, Start { slope: sign * (1.0 - sum), value })
    }

    fn column(&self, link: LinkId) -> Start {
        Start { slope: self.0.reduced[link as usize], value: self.0.values[link as usize] }
    }
}
