//! The cut LP: a column for each link, and rows that come and go. Any duals give a bound, however far from the best.

mod audit;
mod steps;

use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{LinkId, NONE, Network};
use crate::row::Row;
use crate::separate::{Hits, separate};
use crate::tuning::{IDLE_ROUNDS, NEARLY_TIGHT};
use audit::{SharedRow, Witness};
use rustc_hash::FxHashSet;
use search::{Cost, Decision, Failure};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use steps::{Program, Sparse, Variable};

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
    /// How much further a dual moves in a step than a value does. It is a cost.
    pub balance: f64,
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
        Self::at(values, (start.cost(network) - network.forgone + 1) as f64 / (laid + 1.0))
    }

    fn at(values: Vec<f64>, balance: f64) -> Self {
        let is_barred = vec![false; values.len()];
        let (rows, broken, hits, bound, cost, work) = Default::default();
        Self { rows, values, is_barred, broken, hits, balance, bound, cost, work }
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
        let (mut found, work) = separate(network, &self.values, &mut self.hits, seed, stop);
        self.work += work;
        self.rows.retain_mut(|own| {
            let is_idle = own.dual == 0.0 && own.shared.row.slack(network, &self.values) > NEARLY_TIGHT;
            own.idle_rounds = if is_idle { own.idle_rounds + 1 } else { 0 };
            own.idle_rounds <= IDLE_ROUNDS
        });
        let mut known = FxHashSet::from_iter(self.rows.iter().map(|own| own.shared.hash));
        let before = self.rows.len();
        let found = found.drain(..).map(SharedRow::new).filter(|shared| known.insert(shared.hash));
        self.rows.extend(found.map(|shared| PricedRow { shared, dual: 0.0, idle_rounds: 0 }));
        self.rows.sort_by_key(|own| own.shared.place(network));
        self.rows.len() - before
    }

    /// A row that the node cannot keep gets a dual that lifts the bound past `cutoff`.
    pub fn step(&mut self, network: &Network, steps: u32, cutoff: f64, stop: &Stop) {
        let (mut links, mut blocks, mut columns) = (Vec::new(), vec![0], vec![NONE; self.values.len()]);
        for vertex in network.vertices() {
            let before = links.len();
            links.extend(self.options(network, vertex));
            let is_settled = links.len() <= before + 1;
            for link in network.options(vertex).filter(|&link| is_settled || self.is_barred[link as usize]) {
                self.values[link as usize] = f64::from(!self.is_barred[link as usize]);
            }
            links.truncate(if is_settled { before } else { links.len() });
            blocks.extend((links.len() > before).then_some(links.len() as u32));
        }
        links.iter().zip(0..).for_each(|(&link, column)| columns[link as usize] = column);

        let (mut by_row, mut rows, mut live, mut terms) = (Sparse::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut masses, mut broken) = (vec![0.0; links.len()], (0, 0.0));
        for (index, own) in self.rows.iter_mut().enumerate() {
            let mut least = own.shared.row.least();
            terms.clear();
            own.shared.row.for_each_term(network, |link, factor| match columns[link as usize] {
                NONE => least -= factor * self.values[link as usize],
                column => terms.push((column, factor as f32)),
            });
            if terms.is_empty() {
                own.dual = 0.0;
                broken = if least > broken.1 { (index, least) } else { broken };
                continue;
            }
            terms.iter().for_each(|&(column, factor)| masses[column as usize] += f64::from(factor.abs()));
            let mass: f64 = terms.iter().map(|term| f64::from(term.1.abs())).sum();
            rows.push(Variable { constant: least, step: self.balance / mass, value: own.dual });
            by_row.push(&terms);
            live.push(index);
        }
        let column = |(&link, mass): (&LinkId, f64)| Variable {
            constant: network.link(link).cost as f64,
            step: 1.0 / (mass.max(0.5) * self.balance),
            value: self.values[link as usize],
        };
        let columns = links.iter().zip(masses).map(column).collect();
        self.work += u64::from(steps + 8) * (by_row.entry_count() + 3 * links.len()) as u64 / 3;
        let mut program =
            Program { columns, blocks, rows, by_column: by_row.transposed(links.len()), by_row };
        program.run(steps, stop);
        links.iter().zip(program.columns).for_each(|(&link, own)| self.values[link as usize] = own.value);
        live.iter().zip(program.rows).for_each(|(&index, own)| self.rows[index].dual = own.value);
        self.price(network);
        if let (index, lack @ 1e-6..) = broken {
            self.rows[index].dual = 2.0 * (cutoff + self.bound.abs() + 1.0) / lack;
            self.broken = Some(self.rows[index].shared.hash);
            self.price(network);
        }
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
