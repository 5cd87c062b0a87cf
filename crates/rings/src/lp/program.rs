//! A map's integer program, with the rows that are known from the start. All of it is about the condensed map.

use super::row::Row;
use crate::layout::Layout;
use proof::format::RingRow;
use proof::rings::{Model, PassedRow, Trenches};
use rustc_hash::FxHashSet;
use search::Cost;
use std::sync::Arc;

pub struct Program {
    /// As it was given.
    pub whole: Arc<Trenches>,
    pub model: Model,
    pub costs: Vec<f64>,
    /// A usual edge's cost, which is about what a dual is likely to be.
    pub typical: f64,
    /// Each enters the LP when it is violated.
    pub(super) pool: Vec<Row>,
    /// For each column, whether it says something of the core.
    pub is_of_core: Vec<bool>,
    /// Columns that are near on the map have near ranks.
    pub(super) ranks: Vec<u32>,
}

impl Program {
    pub fn new(whole: Arc<Trenches>) -> Self {
        let model = Model::new(&whole);
        let (map, costs) = (model.map(), Vec::from_iter(model.columns().iter().map(|own| own.cost as f64)));
        let (mut is_of_core, mut ranks) = (vec![false; costs.len()], vec![0; costs.len()]);
        let (mut order, mut is_seen, mut rows) =
            (vec![map.root()], vec![false; map.points().len()], Vec::new());
        is_seen[map.root() as usize] = true;
        for rank in 0.. {
            // What the root does not lead to still forgoes its prize.
            if rank as usize == order.len() {
                order.extend((0..is_seen.len() as u32).filter(|&own| !is_seen[own as usize]));
                is_seen.fill(true);
            }
            let Some(&vertex) = order.get(rank as usize) else { break };
            let (point, arcs) = (map.point(vertex), map.arcs_from(vertex));
            let others = arcs.iter().map(|&arc| map.head(arc));
            order.extend(others.filter(|&own| !std::mem::replace(&mut is_seen[own as usize], true)));
            for column in arcs.iter().map(|arc| model.core_edge(arc / 2)).chain([model.core_vertex(vertex)]) {
                (is_of_core[column as usize], ranks[column as usize]) = (true, rank);
            }
            for column in arcs.iter().map(|&arc| model.tree_arc(arc)).chain([model.left_out(vertex)]) {
                ranks[column as usize] = rank;
            }
            if vertex != map.root() {
                rows.extend([
                    RingRow::Once(vertex),
                    if point.is_idle() { RingRow::Onward } else { RingRow::Fed }(vertex),
                ]);
                rows.extend((!point.is_group).then(|| RingRow::Core { sink: vertex, set: vec![vertex] }));
            }
            rows.extend(arcs.iter().flat_map(|&arc| [RingRow::Held(arc), RingRow::Used(arc)]));
        }
        let passed = rows.into_iter().map(|row| Row::new(&model, &row, 0.0).expect("a local row is valid"));
        let may_bind =
            |row: &PassedRow| row.terms().iter().map(|term| term.1.min(0)).sum::<i32>() < row.least();
        let mut keys = FxHashSet::default();
        let pool = passed.filter(|row| may_bind(&row.passed)).filter(|row| keys.insert(row.key)).collect();
        let mut prices = Vec::from_iter(map.edges().iter().map(|edge| edge.1).filter(|&cost| cost > 0));
        prices.sort_unstable();
        // Without the dearest, which may only say that a road is closed.
        let prices = &prices[..prices.len() - prices.len() / 20];
        let typical = 1.0 + prices.iter().map(|&cost| cost as f64).sum::<f64>() / prices.len().max(1) as f64;
        Self { whole, model, typical, costs, pool, is_of_core, ranks }
    }

    pub fn map(&self) -> &Trenches {
        self.model.map()
    }

    /// Whether some sites may hang on trees. Those make an LP several times larger, and far more fractional.
    pub fn has_trees(&self) -> bool {
        self.map().has_trees()
    }

    /// The checker rounds a bound above this up to the cutoff.
    pub fn target(&self, cutoff: Cost) -> f64 {
        let grain = self.model.grain();
        (cutoff.div_ceil(grain) as f64 * (1.0 - 1e-14) - 0.999) * grain as f64
    }

    pub fn column_count(&self) -> usize {
        self.costs.len()
    }

    pub(super) fn limits(&self) -> Vec<[u8; 2]> {
        self.model.columns().iter().map(|own| [own.least, own.most]).collect()
    }

    /// The same plan, on the whole map.
    pub fn expanded(&self, layout: &Layout) -> Layout {
        let mut has = vec![false; self.whole.edges().len()];
        let edges = layout.edges().into_iter().flat_map(|edge| self.model.chain(edge as usize));
        edges.for_each(|&edge| has[edge as usize] = true);
        Layout { has, cost: layout.cost }
    }

    /// A plan of the whole map, less the dead ends that the condensed one lacks.
    pub fn condensed(&self, layout: &Layout) -> Option<Layout> {
        let is_laid = |edge| self.model.chain(edge).iter().all(|&own| layout.has[own as usize]);
        Layout::new(self.map(), (0..self.map().edges().len()).map(is_laid).collect())
    }

    pub fn decode(&self, solution: &[u8]) -> Option<Layout> {
        self.condensed(&Layout::decode(&self.whole, solution)?)
    }
}
