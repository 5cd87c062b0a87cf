//! What is worth keeping of an LP, so that every worker of a shared search starts from its root.
//!
//! It is only a hint (rule 4). A cut lacks the arcs that had been ruled out when it was found, and the new LP has no
//! proof of that. So the cuts of each sink are turned into potentials, and the new cuts are those round their levels. These are
//! valid whatever was saved. Zero-half cuts are not kept, and come back in a few rounds.

use super::descent::{Descent, Ways};
use super::digraph::{Arc, Digraph};
use super::levels::Levels;
use super::row::{Kind, Row};
use super::witness::ends_of;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::tuning::WARM_CUTS_MOST_ARCS;
use serde::{Deserialize, Serialize};

/// Values are kept in so many steps.
const GRAIN: f64 = u16::MAX as f64;

/// Arcs are named by their rank in the order of their ends, which holds however the edges are numbered.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub root: Vertex,
    vertex_count: usize,
    values: Vec<u16>,
    /// Each with its dual.
    rows: Vec<(SavedRow, f64)>,
    pub(super) rounds: u32,
    pub(super) pace: Pace,
}

/// How far it had come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Pace {
    pub creep: f64,
    pub shortfall: f64,
    pub typical_dual: f64,
    pub dual_share: f64,
}

#[derive(Serialize, Deserialize)]
enum SavedRow {
    Cut(Vertex, Vec<u32>),
    Balance(Vertex),
    Feed(u32),
    Single(Vertex),
}

impl Saved {
    pub(super) fn new(
        graph: &Graph,
        digraph: &Digraph,
        rows: &[Row],
        values: &[f64],
        rounds: u32,
        pace: Pace,
    ) -> Self {
        let (arcs, mut ranks) = (by_ends(graph), vec![0; values.len()]);
        (0..).zip(&arcs).for_each(|(rank, &arc)| ranks[arc as usize] = rank);
        let value = |&arc: &Arc| (values[arc as usize] * GRAIN).round() as u16;
        let row = |row: &Row| {
            let saved = match row.kind {
                Kind::Cut(sink) => {
                    SavedRow::Cut(sink, row.first_arcs.iter().map(|&arc| ranks[arc as usize]).collect())
                }
                Kind::Balance(vertex) => SavedRow::Balance(vertex),
                Kind::Feed(arc) => SavedRow::Feed(ranks[arc as usize]),
                Kind::Single(vertex) => SavedRow::Single(vertex),
                Kind::Falls(..) | Kind::Rounded(_) => return None,
            };
            (row.dual > 0.0).then_some((saved, row.dual))
        };
        let (values, rows) = (arcs.iter().map(value).collect(), rows.iter().filter_map(row).collect());
        Self { root: digraph.root, vertex_count: graph.vertex_count(), values, rows, rounds, pace }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).unwrap_or_default()
    }

    /// `None` unless the bytes are an LP for a graph like this one.
    pub fn decode(bytes: &[u8], graph: &Graph) -> Option<Self> {
        let saved: Self = postcard::from_bytes(bytes).ok()?;
        let (is_vertex, is_arc) = (
            |vertex: Vertex| (vertex as usize) < saved.vertex_count,
            |&arc: &u32| (arc as usize) < saved.values.len(),
        );
        let is_sound = |(row, dual): &(SavedRow, f64)| match row {
            _ if !(0.0..1e20).contains(dual) => false,
            SavedRow::Cut(sink, arcs) => is_vertex(*sink) && arcs.iter().all(is_arc),
            SavedRow::Balance(vertex) | SavedRow::Single(vertex) => is_vertex(*vertex),
            SavedRow::Feed(arc) => is_arc(arc),
        };
        let Pace { creep, shortfall, typical_dual, dual_share } = saved.pace;
        let fits = (saved.vertex_count, saved.values.len())
            == (graph.vertex_count(), 2 * graph.edges().len())
            && graph.terminals().contains(&saved.root)
            && [creep, typical_dual, dual_share].iter().all(|number| (1e-20..1e20).contains(number))
            && creep < 1.0
            && shortfall.is_finite()
            && saved.rows.iter().all(is_sound);
        fits.then_some(saved)
    }

    /// The rows and the values for a digraph with the same root.
    pub(super) fn restore(
        &self,
        graph: &Graph,
        digraph: &Digraph,
        effort: &mut Effort,
    ) -> (Vec<Row>, Vec<f64>) {
        let (arcs, mut values) = (by_ends(graph), vec![0.0; self.values.len()]);
        for (arc, &value) in arcs.iter().map(|&arc| arc as usize).zip(&self.values) {
            values[arc] = match digraph.costs[arc / 2] {
                _ if !digraph.alive[arc] => 0.0,
                0 => 1.0,
                _ => f64::from(value) / GRAIN,
            };
        }
        let unit = self.rows.iter().map(|row| row.1).fold(1.0, f64::max) / (1u64 << 50) as f64;
        let is_inner = |vertex: Vertex| vertex != digraph.root && !digraph.is_leaf(vertex);
        let (mut rows, mut cuts) = (vec![], vec![]);
        for (row, dual) in self.rows.iter().map(|(row, dual)| (row, *dual)) {
            let row = match *row {
                SavedRow::Cut(sink, ref ranks) if digraph.required[sink as usize] => {
                    cuts.push((
                        sink,
                        (dual / unit) as u64,
                        Vec::from_iter(ranks.iter().map(|&rank| arcs[rank as usize])),
                    ));
                    continue;
                }
                SavedRow::Balance(vertex) if !digraph.required[vertex as usize] => {
                    Row::balance(digraph, vertex)
                }
                SavedRow::Single(vertex) if is_inner(vertex) => Row::single(digraph, vertex),
                SavedRow::Feed(rank) if !digraph.alive[arcs[rank as usize] as usize] => continue,
                SavedRow::Feed(rank) => match (arcs[rank as usize], ends_of(graph, arcs[rank as usize])) {
                    (arc, [tail, head]) if is_inner(tail) && is_inner(head) => Row::feed(digraph, tail, arc),
                    _ => continue,
                },
                _ => continue,
            };
            rows.push(row.with_dual(dual));
        }
        let mut cuts: Vec<_> = cuts.iter().map(|(sink, price, arcs)| (*sink, *price, &arcs[..])).collect();
        cuts.retain(|&(sink, price, _)| sink != digraph.root && price > 0);
        cuts.sort_by_key(|&(sink, ..)| sink);
        let sinks: Vec<_> = cuts.chunk_by(|a, b| a.0 == b.0).collect();
        let room = WARM_CUTS_MOST_ARCS / effort.threads();
        let ways = Ways::new(digraph, None);
        let found = effort.share(sinks.chunks(effort.stretch(sinks.len())), |sinks, effort| {
            let (mut descent, mut levels) = (Descent::new(&ways), Levels::new(digraph, room));
            for cuts in sinks {
                let layer = descent.layer(cuts);
                levels.add(&layer, unit, 0);
                if !effort.spend(40 * layer.vertices.len() as u64) {
                    break;
                }
            }
            levels.rows
        });
        rows.extend(found.into_iter().flatten());
        (rows, values)
    }
}

fn by_ends(graph: &Graph) -> Vec<Arc> {
    let mut edges: Vec<_> = graph
        .edges()
        .iter()
        .zip(0..)
        .map(|(edge, id)| (edge.ends[0].min(edge.ends[1]), edge.ends[0].max(edge.ends[1]), id))
        .collect();
    edges.sort_unstable();
    edges.into_iter().flat_map(|(.., edge): (_, _, Arc)| [2 * edge, 2 * edge + 1]).collect()
}
