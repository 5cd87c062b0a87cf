//! The rows of the LP. Each holds for every tree that points away from the root and whose leaves are
//! terminals of the graph or were branched in.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::tuning::{PLAIN_JUNCTION_MOST_WAYS, ROWS_MOST_THREADS, ROWS_PER_THREAD, ZERO_HALF_NEGLIGIBLE};
use search::{Cost, mix};
use std::ops::{AddAssign, SubAssign};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Kind {
    /// Some arc enters a set that holds this sink and not the root (Wong 1984).
    Cut(Vertex),
    /// As many arcs leave this vertex, which is no sink, as enter it (Koch and Martin 1998).
    Balance(Vertex),
    /// This arc's tail is entered from somewhere other than its head.
    Feed(Arc),
    /// Of two arcs of a chain, the first is used if the second is: a sum of feeds. It is only ever part of a rounded row.
    Falls(Arc, Arc),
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
    /// The arcs that it had at first, some of which may have died.
    pub(super) first_arcs: std::sync::Arc<[Arc]>,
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
        let arcs: std::sync::Arc<[Arc]> = arcs.into();
        let mut row = Self {
            kind,
            first_arcs: arcs.clone(),
            arcs,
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

    pub(super) fn single(digraph: &Digraph, vertex: Vertex) -> Self {
        Self::new(Kind::Single(vertex), [], digraph.incoming(vertex).map(|link| link.1))
    }

    pub(super) fn balance(digraph: &Digraph, vertex: Vertex) -> Self {
        let leaving = digraph.outgoing(vertex).map(|link| link.1);
        Self::new(Kind::Balance(vertex), leaving, digraph.incoming(vertex).map(|link| link.1))
    }

    pub(super) fn feed(digraph: &Digraph, tail: Vertex, arc: Arc) -> Self {
        let entering = digraph.incoming(tail).map(|link| link.1);
        Self::new(Kind::Feed(arc), entering.filter(|&other| other != arc ^ 1), [arc])
    }

    #[must_use]
    pub(super) fn with_dual(self, dual: f64) -> Self {
        Self { dual, ..self }
    }

    /// Of a cut.
    pub(super) fn sink(&self) -> Option<Vertex> {
        if let Kind::Cut(sink) = self.kind { Some(sink) } else { None }
    }

    pub(super) fn parts(&self) -> &[Row] {
        self.parts.as_deref().unwrap_or_default()
    }

    #[inline]
    pub fn arcs(&self) -> &[Arc] {
        &self.arcs
    }

    #[inline]
    pub fn plus(&self) -> &[Arc] {
        &self.arcs[..self.plus_count as usize]
    }

    #[inline]
    pub fn minus(&self) -> &[Arc] {
        &self.arcs[self.plus_count as usize..]
    }

    #[inline]
    pub fn least(&self) -> i32 {
        match self.kind {
            Kind::Cut(_) => 1,
            Kind::Balance(_) | Kind::Feed(_) | Kind::Falls(..) => 0,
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
    charge(rows, |index| rows[index].dual, &mut reduced);
    reduced
}

/// Takes each row's `price` from what is `left` of its arcs' costs.
pub(super) fn charge<T>(rows: &[Row], price: impl Fn(usize) -> T + Sync, left: &mut [T])
where
    T: Copy + Default + PartialOrd + AddAssign + SubAssign + Send + Sync,
{
    let charge = |rows: &[Row], first: usize, left: &mut [T]| {
        for (row, price) in rows.iter().zip((first..).map(&price)).filter(|it| it.1 > T::default()) {
            row.plus().iter().for_each(|&arc| left[arc as usize] -= price);
            row.minus().iter().for_each(|&arc| left[arc as usize] += price);
        }
    };
    let effort = &mut for_a_pass(rows);
    if effort.threads() == 1 {
        return charge(rows, 0, left);
    }
    let stretch = effort.stretch(rows.len());
    let parts = effort.share(rows.chunks(stretch).enumerate(), |(index, rows), _| {
        let mut part = vec![T::default(); left.len()];
        charge(rows, index * stretch, &mut part);
        part
    });
    let stretch = effort.stretch(left.len());
    effort.share(left.chunks_mut(stretch).enumerate(), |(index, left), _| {
        for part in &parts {
            left.iter_mut().zip(&part[index * stretch..]).for_each(|(left, &part)| *left += part);
        }
    });
}

/// With as many threads as one pass over these rows is worth.
pub(super) fn for_a_pass(rows: &[Row]) -> Effort<'static> {
    let most = (rows.len() / ROWS_PER_THREAD).clamp(1, ROWS_MOST_THREADS);
    Effort::new(u64::MAX, &|| false).on_threads(crate::share::threads().min(most))
}

/// The rows about single vertices in use that `values` violates by more than `margin`, which may be negative.
pub(super) fn violated_at_vertices(
    digraph: &Digraph,
    chains: Option<&Chains>,
    values: &[f64],
    feeds: bool,
    margin: f64,
) -> Vec<Row> {
    at_vertices(digraph, chains, values, feeds, margin, |_, used| used > margin.abs())
}

/// The rows with less than some `slack` about the vertices that have a fractional one.
pub(super) fn tight_at_vertices(
    digraph: &Digraph,
    chains: Option<&Chains>,
    values: &[f64],
    feeds: bool,
    slack: f64,
) -> Vec<Row> {
    let is_fractional =
        |arc: Arc| values[arc as usize].min(1.0 - values[arc as usize]) as f32 > ZERO_HALF_NEGLIGIBLE;
    let is_wanted = |vertex, used| {
        used > slack.min(1.0 - slack)
            && digraph.links(vertex).iter().any(|&(_, arc)| is_fractional(arc) || is_fractional(arc ^ 1))
    };
    at_vertices(digraph, chains, values, feeds, -slack, is_wanted)
}

/// All the feeds and balances of the vertices with few ways. An LP that is given each only once it is violated
/// escapes by the next street, round after round.
pub(super) fn at_plain_junctions(digraph: &Digraph, chains: Option<&Chains>, feeds: bool) -> Vec<Row> {
    // With a reach, the streets that lie on no rim are mostly far from all sites, and may be most of the map.
    let mut serves = vec![!chains.is_some_and(Chains::are_long); digraph.vertex_count()];
    let leaves = digraph.sinks.iter().filter(|&&sink| digraph.is_leaf(sink));
    leaves.flat_map(|&leaf| digraph.links(leaf)).for_each(|link| serves[link.0 as usize] = true);
    let is_near = |vertex| digraph.links(vertex).iter().any(|link| serves[link.0 as usize]);
    let is_plain =
        |vertex, _| is_near(vertex) && digraph.incoming(vertex).count() <= PLAIN_JUNCTION_MOST_WAYS;
    at_vertices(digraph, chains, &vec![0.0; digraph.alive.len()], feeds, -0.5, is_plain)
}

/// `is_wanted` is told a vertex, and how much enters and leaves it.
///
/// No row limits the arcs into a leaf: its free ones all stay at 1, which spares the LP the choice among them.
fn at_vertices(
    digraph: &Digraph,
    chains: Option<&Chains>,
    values: &[f64],
    feeds: bool,
    margin: f64,
    is_wanted: impl Fn(Vertex, f64) -> bool,
) -> Vec<Row> {
    let mut rows = vec![];
    let is_junction =
        |vertex| chains.map_or(!digraph.is_leaf(vertex), |chains| chains.junction(vertex).is_some());
    // A branch can end just inside a chain for next to nothing.
    let starts_chain =
        |arc: Arc| chains.is_some_and(|chains| !chains.has_taps() && !chains.around(arc).1.is_empty());
    for vertex in digraph.vertices().filter(|&vertex| vertex != digraph.root && is_junction(vertex)) {
        let entering = || digraph.incoming(vertex).map(|link| link.1);
        let leaving = || digraph.outgoing(vertex).map(|link| link.1);
        let value = |arc: Arc| values[arc as usize];
        let (inflow, outflow): (f64, f64) = (entering().map(value).sum(), leaving().map(value).sum());
        if !is_wanted(vertex, inflow + outflow) || digraph.is_on_rim(vertex) {
            continue;
        }
        if inflow > 1.0 + margin && !digraph.allows_overlaps {
            rows.push(Row::single(digraph, vertex));
        }
        if inflow > outflow + margin && !digraph.may_end_at(vertex) && !leaving().any(starts_chain) {
            rows.push(Row::balance(digraph, vertex));
        }
        let onward = digraph.outgoing(vertex).filter(|link| !digraph.is_leaf(link.0)).map(|link| link.1);
        for arc in onward.filter(|&arc| feeds && value(arc) + value(arc ^ 1) > inflow + margin) {
            rows.push(Row::feed(digraph, vertex, arc));
        }
    }
    rows
}
