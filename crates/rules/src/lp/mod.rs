//! The cut LP: a column for each link, and rows that come and go. Any duals give a bound, however far from the best.

mod audit;
mod projection;
mod steps;

use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{LinkId, NONE, Network};
use crate::row::Row;
use crate::separate::{Hits, separate};
use crate::tuning::{FEW_NEW_ROWS, FIRST_BALANCE, IDLE_ROUNDS, NEARLY_TIGHT, RUN, SHORT_ROW, TOLERANCES};
use audit::{SharedRow, Witness};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use search::{Cost, Decision, Failure};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use steps::{Program, Variables};

#[derive(Clone)]
struct PricedRow {
    shared: Arc<SharedRow>,
    dual: f64,
    idle_rounds: u8,
}

#[derive(Clone)]
pub struct Lp {
    rows: Vec<PricedRow>,
    pub values: Vec<f64>,
    /// By the node's code.
    is_barred: Vec<bool>,
    /// A row that the node cannot keep. Its dual is no hint for another.
    broken: Option<u64>,
    hits: Hits,
    /// Of the search for cuts. It falls as they run out.
    tolerance: f64,
    /// How much further a dual moves in a step than a value does. It is a cost.
    balance: f64,
    /// What the duals show, in floating point.
    pub bound: f64,
    /// What the values cost.
    pub cost: f64,
    /// In entries visited.
    pub work: u64,
}

/// What another machine needs to go on from it.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedLp {
    rows: Vec<(Row, f64)>,
    values: Vec<f32>,
    balance: f64,
}

impl Lp {
    pub fn new(network: &Network, start: &Forest) -> Self {
        let mut values = vec![0.0; network.links.len()];
        network.vertices().for_each(|vertex| values[start.chosen[vertex as usize] as usize] = 1.0);
        let laid = start.edges(network).len() as f64;
        Self::at(values, FIRST_BALANCE * (start.cost(network) - network.forgone + 1) as f64 / (laid + 1.0))
    }

    fn at(values: Vec<f64>, balance: f64) -> Self {
        let is_barred = vec![false; values.len()];
        let (rows, broken, hits, bound, cost, work) = Default::default();
        Self { rows, values, is_barred, broken, hits, tolerance: TOLERANCES.0, balance, bound, cost, work }
    }

    pub fn save(&self) -> SavedLp {
        let priced = self.rows.iter().filter(|own| own.dual > 0.0);
        SavedLp {
            rows: priced.map(|own| (own.shared.row.clone(), own.dual)).collect(),
            values: self.values.iter().map(|&value| value as f32).collect(),
            balance: self.balance,
        }
    }

    /// `None` if it is not of this network.
    pub fn restore(network: &Network, SavedLp { rows, values, balance }: SavedLp) -> Option<Self> {
        let fits = values.len() == network.links.len()
            && values.iter().all(|value| value.is_finite())
            && balance.is_normal()
            && rows.iter().all(|(row, dual)| row.fits(network) && dual.is_finite());
        let priced = |(row, dual)| PricedRow { shared: SharedRow::new(row), dual, idle_rounds: 0 };
        let (rows, values) =
            (rows.into_iter().map(priced).collect(), values.into_iter().map(f64::from).collect());
        let mut lp = fits.then(|| Self { rows, ..Self::at(values, balance) })?;
        lp.price(network);
        Some(lp)
    }

    /// Shorter steps let the duals come to rest.
    pub fn cool(&mut self, factor: f64) {
        self.balance *= factor;
    }

    /// Moves to the node with this code. Rows, values and duals stay, as hints.
    pub fn enter(&mut self, network: &Network, code: &[Decision]) {
        if let Some(hash) = self.broken.take() {
            self.rows.iter_mut().filter(|own| own.shared.hash == hash).for_each(|own| own.dual = 0.0);
        }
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

    /// Whether the checker might find that the duals reach it. Bounds are rounded up.
    pub fn may_close(&self, cutoff: Cost) -> bool {
        self.bound > cutoff as f64 * (1.0 - 1e-13) - 1.0
    }

    /// The links that the node leaves the vertex.
    pub fn options(&self, network: &Network, vertex: u32) -> impl Iterator<Item = LinkId> + Clone {
        network.options(vertex).filter(|&link| !self.is_barred[link as usize])
    }

    /// Drops the rows that have long been idle, and adds broken ones. Returns how many.
    pub fn renew_rows(&mut self, network: &Network, seed: u64, stop: &Stop) -> usize {
        let (found, work) = separate(network, &self.values, &mut self.hits, self.tolerance, seed, stop);
        self.work += work;
        self.rows.retain_mut(|own| {
            let (row, is_short) = (&own.shared.row, own.shared.row.size(network) <= SHORT_ROW);
            // A long row costs too much to be kept only for being tight.
            let is_idle = own.dual == 0.0 && (!is_short || row.slack(network, &self.values) > NEARLY_TIGHT);
            own.idle_rounds = if is_idle { own.idle_rounds + 1 } else { 0 };
            own.idle_rounds <= IDLE_ROUNDS[usize::from(!is_short)]
        });
        let mut known = FxHashSet::from_iter(self.rows.iter().map(|own| own.shared.hash));
        let before = self.rows.len();
        let found = found.into_iter().map(SharedRow::new).filter(|shared| known.insert(shared.hash));
        self.rows.extend(found.map(|shared| PricedRow { shared, dual: 0.0, idle_rounds: 0 }));
        self.rows.par_sort_by_cached_key(|own| {
            (own.shared.place(network) as usize / (3 * RUN), own.shared.row.size(network))
        });
        if (self.rows.len() - before) as f64 <= FEW_NEW_ROWS * before as f64 {
            self.tolerance = (self.tolerance / 2.0).max(TOLERANCES.1);
        }
        self.rows.len() - before
    }

    /// A row that the node cannot keep gets a dual that lifts the bound past `cutoff`.
    pub fn step(&mut self, network: &Network, steps: u32, cutoff: f64, stop: &Stop) {
        let (links, blocks) = self.columns(network);
        let mut columns = vec![NONE; self.values.len()];
        links.iter().zip(0..).for_each(|(&link, column)| columns[link as usize] = column);

        let (mut starts, mut terms, mut rows, mut live) =
            (vec![0], Vec::new(), Variables::default(), Vec::new());
        let (mut masses, mut broken) = (vec![0.0; links.len()], (0, 0.0));
        for (index, own) in self.rows.iter_mut().enumerate() {
            let (mut least, first) = (own.shared.row.least(), terms.len());
            own.shared.row.for_each_term(network, |link, factor| match columns[link as usize] {
                NONE => least -= factor * self.values[link as usize],
                column => terms.push((column, factor as f32)),
            });
            if terms.len() == first {
                own.dual = 0.0;
                broken = if least > broken.1 { (index, least) } else { broken };
                continue;
            }
            let mass: f64 = terms[first..].iter().map(|term| f64::from(term.1.abs())).sum();
            // A dual that is high has far to go, and gets longer steps at its columns' expense.
            let weight = (1.0 + own.dual / self.balance).sqrt();
            terms[first..]
                .iter()
                .for_each(|&(column, factor)| masses[column as usize] += weight * f64::from(factor.abs()));
            rows.constants.push(least);
            rows.steps.push(weight * self.balance / mass);
            rows.values.push(own.dual);
            starts.push(terms.len() as u32);
            live.push(index);
        }
        let columns = Variables {
            constants: links.iter().map(|&link| network.link(link).cost as f64).collect(),
            steps: masses.into_iter().map(|mass: f64| 1.0 / (mass.max(0.5) * self.balance)).collect(),
            values: links.iter().map(|&link| self.values[link as usize]).collect(),
        };
        self.work += u64::from(steps + 20) * (terms.len() + 3 * links.len()) as u64 / 8;
        let mut program = Program { columns, blocks, rows, starts, terms };
        program.run(steps, stop);
        links
            .iter()
            .zip(program.columns.values)
            .for_each(|(&link, value)| self.values[link as usize] = value);
        live.iter().zip(program.rows.values).for_each(|(&index, dual)| self.rows[index].dual = dual);
        self.price(network);
        if let (index, lack @ 1e-6..) = broken {
            self.rows[index].dual = 2.0 * (cutoff + self.bound.abs() + 1.0) / lack;
            self.broken = Some(self.rows[index].shared.hash);
            self.price(network);
        }
    }

    /// The links of the vertices that have a choice, and where each vertex's begin. The others get their values.
    fn columns(&mut self, network: &Network) -> (Vec<LinkId>, Vec<u32>) {
        let mut open = Vec::new();
        for vertex in network.vertices() {
            let width = self.options(network, vertex).count();
            for link in network.options(vertex).filter(|&link| width < 2 || self.is_barred[link as usize]) {
                self.values[link as usize] = f64::from(!self.is_barred[link as usize]);
            }
            open.extend((width > 1).then_some((width, vertex)));
        }
        open.par_chunks_mut(RUN).for_each(|run| run.sort_unstable());
        let (mut links, mut blocks) = (Vec::new(), vec![0]);
        for (_, vertex) in open {
            links.extend(self.options(network, vertex));
            blocks.push(links.len() as u32);
        }
        (links, blocks)
    }

    /// What the checker makes of the duals, at the node with this code.
    pub fn audit(
        &self,
        network: &Network,
        checker: &proof::routes::Network,
        code: &[Decision],
    ) -> Result<Witness<'_>, Failure> {
        let priced = self.rows.iter().filter(|own| own.dual > 0.0).map(|own| (&*own.shared, own.dual));
        audit::audit(&Vec::from_iter(priced), network, checker, code)
    }

    fn price(&mut self, network: &Network) {
        let mut reduced = Vec::from_iter(network.links.iter().map(|link| link.cost as f64));
        self.cost = reduced
            .iter()
            .zip(&self.values)
            .fold(network.forgone as f64, |sum, (cost, value)| sum + cost * value);
        let mut bound = network.forgone as f64;
        for own in self.rows.iter().filter(|own| own.dual > 0.0) {
            bound += own.dual * own.shared.row.least();
            own.shared.row.for_each_term(network, |link, factor| reduced[link as usize] -= factor * own.dual);
        }
        let cheapest = |vertex| {
            self.options(network, vertex).map(|link| reduced[link as usize]).fold(f64::INFINITY, f64::min)
        };
        self.bound = bound + network.vertices().map(cheapest).sum::<f64>();
    }
}
