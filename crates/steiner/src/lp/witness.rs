//! The LP's multipliers in the checker's terms.

use super::cases::Leaf;
use super::chains::Chains;
use super::descent::{Descent, Ways};
use super::digraph::{Arc, Digraph};
use super::exact_dual::Charges;
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::share::lock;
use proof::format::{Dual, Ends};
use std::sync::Mutex;

/// If it is interrupted it leaves out sinks, and so shows less.
pub(super) fn witness(
    graph: &Graph,
    (digraph, chains): (&Digraph, Option<&Chains>),
    rows: &[Row],
    (shift, exact): (u32, &Charges),
    effort: &mut Effort,
) -> Dual {
    let (mut dual, cuts) = without_layers(graph, digraph.root, rows, (shift, exact));
    let sinks: Vec<_> = cuts.chunk_by(|a, b| a.0 == b.0).collect();
    let ways = Ways::new(digraph, chains);
    // A few sinks have the cuts round districts, and nearly all of the work. So equal stretches would not do.
    let queue = Mutex::new(sinks.iter());
    let layers = effort.share(0..effort.threads().min(sinks.len()), |_, effort| {
        let (mut descent, sinks) = (Descent::new(&ways), std::iter::from_fn(|| lock(&queue).next()));
        sinks.take_while(|_| !effort.interrupted()).map(|cuts| descent.layer(cuts)).collect::<Vec<_>>()
    });
    dual.layers = layers.into_iter().flatten().collect();
    dual.layers.sort_by_key(|layer| layer.sink);
    dual
}

/// The same for leaves of cases. Each takes only as long as its own rows do.
pub(super) fn witnesses_of_leaves(
    graph: &Graph,
    (digraph, chains): (&Digraph, Option<&Chains>),
    leaves: &[(&Leaf, &Charges)],
    shift: u32,
    effort: &mut Effort,
) -> Vec<Dual> {
    let ways = std::sync::LazyLock::new(|| Ways::new(digraph, chains));
    let duals = effort.share(leaves.chunks(effort.stretch(leaves.len())), |leaves, effort| {
        let mut descent = Descent::new(&ways);
        let dual = |&(Leaf { rows, dead, .. }, exact): &(&Leaf, _)| {
            let (dual, cuts) = without_layers(graph, digraph.root, rows, (shift, exact));
            descent.bar(dead, true);
            let sinks = cuts.chunk_by(|a, b| a.0 == b.0).take_while(|_| !effort.interrupted());
            let layers = sinks.map(|cuts| descent.layer(cuts)).collect();
            descent.bar(dead, false);
            Dual { layers, ..dual }
        };
        Vec::from_iter(leaves.iter().map(dual))
    });
    duals.into_iter().flatten().collect()
}

/// A sink, a price and the arcs.
type PricedCut<'a> = (Vertex, u64, &'a [Arc]);

/// With the cuts that are to become layers, by their sinks.
fn without_layers<'a>(
    graph: &Graph,
    root: Vertex,
    rows: &'a [Row],
    (shift, exact): (u32, &Charges),
) -> (Dual, Vec<PricedCut<'a>>) {
    let mut dual = Dual { root, scale: 1 << shift, tolls: exact.entries.clone(), ..Dual::default() };
    let mut cuts = Vec::new();
    for (row, &price) in rows.iter().zip(&exact.multipliers).filter(|&(_, &price)| price > 0) {
        match row.kind {
            Kind::Cut(sink) => cuts.push((sink, price, row.plus())),
            Kind::Balance(vertex) => dual.balances.push((vertex, price)),
            Kind::Feed(arc) => dual.feeds.push((ends_of(graph, arc), price)),
            Kind::Single(_) | Kind::Falls(..) | Kind::Rounded(_) => {}
        }
    }
    cuts.sort_unstable_by_key(|&(sink, ..)| sink);
    dual.feeds.extend(
        exact.feeds.iter().filter(|feed| feed.1 > 0).map(|&(arc, price)| (ends_of(graph, arc), price)),
    );
    (dual, cuts)
}

pub(super) fn ends_of(graph: &Graph, arc: Arc) -> Ends {
    let mut ends = graph.edges()[arc as usize / 2].ends;
    if crate::bound::arc(arc / 2, ends[0], ends[1]) != arc as usize {
        ends.reverse();
    }
    ends
}
