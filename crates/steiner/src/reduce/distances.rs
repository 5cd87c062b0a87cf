//! Upper bounds on bottleneck Steiner distances, from a short search around every vertex and from the terminals.
//!
//! They stay good while edges are deleted and vertices replaced: a strictly cheaper tree in an earlier
//! network disproves an optimum just as well.

use super::Run;
use super::network::Network;
use super::profit::Profits;
use super::terminal_distances::{FAR, TerminalDistances};
use crate::Technique;
use crate::graph::Vertex;
use crate::share::{share_out, workers_for};
use rayon::prelude::*;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// In a dense graph, a search stops following edges after this many for each vertex that it may list.
const EDGES_PER_ENTRY: usize = 20;
const VERTICES_PER_TASK: usize = 32;

/// The most that it can cost to join two components of a forest, which hold one of two vertices each.
///
/// A profit is lost if a later join takes the very edge that earns it, and only a walk that reaches a terminal
/// can do that. So walks without profits are made first, then one with profits that ends at a terminal, and
/// then all that touch no terminal.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
pub(super) struct Distance {
    /// Any number of joins can be had at this price.
    pub plain: Cost,
    /// One join can be had at this price.
    pub implied: Cost,
}

impl Distance {
    pub const UNKNOWN: Self = Self { plain: FAR, implied: FAR };

    pub fn min(self, other: Self) -> Self {
        Self { plain: self.plain.min(other.plain), implied: self.implied.min(other.implied) }
    }
}

pub(super) struct Distances {
    width: usize,
    /// A row of `width` entries for each vertex, nearest first. Spare entries name the vertex itself.
    near: Vec<Vertex>,
    distances: Vec<Distance>,
    terminals: TerminalDistances,
    implied_terminals: TerminalDistances,
}

impl Distances {
    pub fn new(network: &Network, width: usize, run: Run) -> Self {
        let find_rows = || {
            let uses_profits = run.settings.uses(Technique::Profits);
            let profits = if uses_profits { Profits::new(network) } else { Profits::none(network) };
            rows(network, &profits, width, run)
        };
        let ((near, distances), terminals) = rayon::join(find_rows, || TerminalDistances::new(network));
        let entries = near.par_iter().zip(&distances).enumerate();
        let shortcuts = entries
            .filter(|&(_, (&to, distance))| distance.implied < distance.plain && network.is_terminal(to));
        let shortcuts =
            shortcuts.map(|(index, (&to, distance))| ((index / width) as Vertex, to, distance.implied));
        let implied_terminals = terminals.with_shortcuts(network, shortcuts.collect());
        Self { width, near, distances, terminals, implied_terminals }
    }

    pub fn between(&self, a: Vertex, b: Vertex) -> Distance {
        let local = self.listed(a, b).min(self.listed(b, a));
        let plain = self.terminals.bottleneck(a, b, FAR, local.plain);
        Distance { plain, implied: self.implied_terminals.bottleneck(a, b, FAR, local.implied.min(plain)) }
    }

    fn listed(&self, from: Vertex, to: Vertex) -> Distance {
        let first = from as usize * self.width;
        // With no early exit, the compiler compares many entries at once.
        let row = (1u32..).zip(&self.near[first..first + self.width]);
        let place = row.fold(0, |found, (place, &vertex)| found | if vertex == to { place } else { 0 });
        if place == 0 || from == to { Distance::UNKNOWN } else { self.distances[first + place as usize - 1] }
    }
}

fn rows(network: &Network, profits: &Profits, width: usize, run: Run) -> (Vec<Vertex>, Vec<Distance>) {
    // Zeroed memory is not touched until a worker writes to it.
    let mut near = vec![0; width * network.vertex_limit()];
    let mut distances = bytemuck::zeroed_vec(near.len());
    let search = |_| Search { network, profits, labels: Vec::new(), queue: BinaryHeap::new() };
    let mut searches: Vec<_> = (0..workers_for(network.vertex_limit())).map(search).collect();
    let blocks =
        near.chunks_mut(width * VERTICES_PER_TASK).zip(distances.chunks_mut(width * VERTICES_PER_TASK));
    share_out(
        &mut searches,
        (0..).step_by(VERTICES_PER_TASK).zip(blocks),
        |search, (first, (near, distances))| {
            let mut work = 0;
            for (source, (near, distances)) in
                (first..).zip(near.chunks_mut(width).zip(distances.chunks_mut(width)))
            {
                near.fill(source);
                if !run.stopped() {
                    work += search.fill_row(source, near, distances);
                }
            }
            run.count(work);
        },
    );
    (near, distances)
}

#[derive(Clone, Copy)]
struct Label {
    /// The search that wrote it.
    source: Vertex,
    is_settled: bool,
    plain: Cost,
    /// The best walk with profits: its dearest stretch, the cost of the stretch under way, and where it came from.
    bottleneck: Cost,
    stretch: Cost,
    previous: Vertex,
}

impl Label {
    const fn unreached(source: Vertex) -> Self {
        Self { source, is_settled: false, plain: FAR, bottleneck: FAR, stretch: FAR, previous: source }
    }
}

#[repr(align(128))] // Threads that write to one cache line would slow each other.
struct Search<'a> {
    network: &'a Network,
    profits: &'a Profits,
    labels: Vec<Label>,
    /// A rounded distance above a vertex. The order need not be exact, since any walk gives an upper bound.
    queue: BinaryHeap<Reverse<u64>>,
}

/// The bits of a float that is not negative sort as the float does.
fn queue_entry(distance: Cost, vertex: Vertex) -> Reverse<u64> {
    Reverse(u64::from((distance as i64 as f32).to_bits()) << 32 | u64::from(vertex))
}

impl Search<'_> {
    /// Walks only ever lead to vertices that are settled later, so none earns a profit twice. Returns its work.
    fn fill_row(&mut self, source: Vertex, near: &mut [Vertex], distances: &mut [Distance]) -> u64 {
        self.labels.resize(self.network.vertex_limit(), Label::unreached(Vertex::MAX));
        self.labels[source as usize] =
            Label { is_settled: true, plain: 0, bottleneck: 0, stretch: 0, ..Label::unreached(source) };
        self.queue.clear();
        let (mut filled, mut followed) = (0, self.follow_edges(source));
        while let Some(Reverse(entry)) = self.queue.pop() {
            let vertex = entry as Vertex;
            let label = &mut self.labels[vertex as usize];
            if std::mem::replace(&mut label.is_settled, true) {
                continue;
            }
            near[filled] = vertex;
            let implied = label.bottleneck.min(label.plain);
            let ends_at_terminal = self.network.is_terminal(source) || self.network.is_terminal(vertex);
            distances[filled] =
                Distance { plain: if ends_at_terminal { label.plain } else { implied }, implied };
            filled += 1;
            if filled == near.len() {
                break;
            }
            let degree = self.network.links(vertex).len();
            if !self.network.is_terminal(vertex) && followed + degree <= EDGES_PER_ENTRY * near.len() {
                followed += self.follow_edges(vertex);
            }
        }
        (30 * filled + 10 * followed) as u64
    }

    fn follow_edges(&mut self, vertex: Vertex) -> usize {
        let from = self.labels[vertex as usize];
        for link in self.network.links(vertex) {
            let to = &mut self.labels[link.vertex as usize];
            if to.source != from.source {
                *to = Label::unreached(from.source);
            } else if to.is_settled {
                continue;
            }
            let profit = self.profits.passing(vertex, [from.previous, link.vertex]);
            let stretch = from.stretch.saturating_sub(profit) + link.cost;
            let bottleneck = from.bottleneck.max(stretch);
            if (bottleneck, stretch) < (to.bottleneck, to.stretch) {
                (to.bottleneck, to.stretch, to.previous) = (bottleneck, stretch, vertex);
            }
            if from.plain + link.cost < to.plain {
                to.plain = from.plain + link.cost;
                self.queue.push(queue_entry(to.plain, link.vertex));
            }
        }
        self.network.links(vertex).len()
    }
}
