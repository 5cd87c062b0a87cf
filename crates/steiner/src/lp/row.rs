//! The rows of the LP. Each holds for every tree that points away from the root and whose leaves are
//! terminals of the graph or were branched in.

use super::digraph::{Arc, Digraph};
use crate::graph::Vertex;
use search::{Cost, mix};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Some arc enters a set that holds this sink and not the root (Wong 1984).
    Cut(Vertex),
    /// As many arcs leave this vertex, which is no sink, as enter it (Koch and Martin 1998).
    Balance(Vertex),
    /// This arc's tail is entered from somewhere other than its head.
    Feed(Arc),
    /// At most one arc enters this vertex.
    Single(Vertex),
    /// A rounded sum of other rows, with this right-hand side. An arc may be listed several times.
    Rounded(i32),
}

/// The `plus` arcs, less the `minus` arcs, add up to at least `least`.
#[derive(Clone, Debug)]
pub struct Row {
    pub kind: Kind,
    /// Shared between the nodes of a search.
    arcs: std::sync::Arc<[Arc]>,
    plus_count: u32,
    /// Equal rows have equal fingerprints.
    pub(super) fingerprint: u64,
    /// Its first fingerprint, which it keeps when arcs die.
    pub(super) name: u64,
    /// What a rounded row is half the sum of.
    pub(super) parts: Option<std::sync::Arc<[Row]>>,
    pub dual: f64,
    /// For how many rounds it has not been needed.
    pub(super) idle: u8,
}

impl Row {
    pub fn new(
        kind: Kind,
        plus: impl IntoIterator<Item = Arc>,
        minus: impl IntoIterator<Item = Arc>,
    ) -> Self {
        let mut arcs: Vec<Arc> = plus.into_iter().collect();
        let plus_count = arcs.len() as u32;
        arcs.extend(minus);
        let mut row = Self {
            kind,
            arcs: arcs.into(),
            plus_count,
            fingerprint: 0,
            name: 0,
            parts: None,
            dual: 0.0,
            idle: 0,
        };
        let sum = |arcs: &[Arc]| arcs.iter().fold(0u64, |sum, &arc| sum.wrapping_add(mix(arc.into())));
        row.fingerprint =
            sum(row.plus()).wrapping_sub(sum(row.minus())).wrapping_add_signed(row.least().into());
        row.name = row.fingerprint;
        row
    }

    pub(super) fn parts(&self) -> &[Row] {
        self.parts.as_deref().unwrap_or_default()
    }

    pub fn arcs(&self) -> &[Arc] {
        &self.arcs
    }

    pub fn plus(&self) -> &[Arc] {
        &self.arcs[..self.plus_count as usize]
    }

    pub fn minus(&self) -> &[Arc] {
        &self.arcs[self.plus_count as usize..]
    }

    pub fn least(&self) -> i32 {
        match self.kind {
            Kind::Cut(_) => 1,
            Kind::Balance(_) | Kind::Feed(_) => 0,
            Kind::Single(_) => -1,
            Kind::Rounded(least) => least,
        }
    }

    pub(super) fn slack(&self, values: &[f64]) -> f64 {
        let sum = |arcs: &[Arc]| arcs.iter().map(|&arc| values[arc as usize]).sum::<f64>();
        sum(self.plus()) - sum(self.minus()) - f64::from(self.least())
    }

    pub(super) fn drop_dead_arcs(&mut self, alive: &[bool]) {
        let lives = |arc: &Arc| alive[*arc as usize];
        if !self.arcs.iter().all(lives) {
            let (plus, minus) =
                (self.plus().iter().copied().filter(lives), self.minus().iter().copied().filter(lives));
            let Self { arcs, plus_count, fingerprint, .. } = Self::new(self.kind, plus, minus);
            (self.arcs, self.plus_count, self.fingerprint) = (arcs, plus_count, fingerprint);
        }
    }
}

/// Each arc's cost, less what the rows' duals take from it.
pub(super) fn reduced_costs(costs: &[Cost], rows: &[Row]) -> Vec<f64> {
    let mut reduced: Vec<f64> = costs.iter().flat_map(|&cost| [cost as f64; 2]).collect();
    for row in rows.iter().filter(|row| row.dual > 0.0) {
        row.plus().iter().for_each(|&arc| reduced[arc as usize] -= row.dual);
        row.minus().iter().for_each(|&arc| reduced[arc as usize] += row.dual);
    }
    reduced
}

/// The rows about single vertices in use that `values` violates by more than `margin`, which may be negative.
///
/// None limits the arcs into a leaf: its free ones all stay at 1, which spares the LP the choice among them.
pub(super) fn violated_at_vertices(digraph: &Digraph, values: &[f64], feeds: bool, margin: f64) -> Vec<Row> {
    let mut rows = vec![];
    for vertex in digraph.vertices().filter(|&vertex| vertex != digraph.root && !digraph.is_leaf(vertex)) {
        let entering = || digraph.incoming(vertex).map(|link| link.1);
        let leaving = || digraph.outgoing(vertex).map(|link| link.1);
        let value = |arc: Arc| values[arc as usize];
        let (inflow, outflow): (f64, f64) = (entering().map(value).sum(), leaving().map(value).sum());
        if inflow + outflow <= margin.abs() {
            continue;
        }
        if inflow > 1.0 + margin && !digraph.overlaps {
            rows.push(Row::new(Kind::Single(vertex), [], entering()));
        }
        if inflow > outflow + margin && !digraph.required[vertex as usize] {
            rows.push(Row::new(Kind::Balance(vertex), leaving(), entering()));
        }
        let feeds = feeds && !(digraph.overlaps && digraph.required[vertex as usize]);
        let onward = digraph.outgoing(vertex).filter(|link| !digraph.is_leaf(link.0)).map(|link| link.1);
        for arc in onward.filter(|&arc| feeds && value(arc) + value(arc ^ 1) > inflow + margin) {
            rows.push(Row::new(Kind::Feed(arc), entering().filter(|&other| other != arc ^ 1), [arc]));
        }
    }
    rows
}
