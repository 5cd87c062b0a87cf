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
use crate::tuning::{ITEMS_PER_TASK, NEIGHBOURHOOD_EDGES_PER_ENTRY};
use proof::format::{Ground, Walk};
use rayon::prelude::*;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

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

/// How a search came to an entry of its row: the place of the one before, counted from 1, or 0 for the source.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
struct Origin {
    plain: u8,
    with_profits: u8,
    /// Whether the walk with profits is the cheaper.
    earns: bool,
}

pub(super) struct Distances {
    width: usize,
    /// A row of `width` entries for each vertex, nearest first. Spare entries name the vertex itself.
    near: Vec<Vertex>,
    distances: Vec<Distance>,
    origins: Vec<Origin>,
    terminals: TerminalDistances,
    implied_terminals: TerminalDistances,
}

impl Distances {
    /// `width` is below 256.
    pub fn new(network: &Network, width: usize, run: Run) -> Self {
        let find_rows = || {
            let uses_profits = run.settings.uses(Technique::Profits);
            let profits = if uses_profits { Profits::new(network) } else { Profits::none(network) };
            rows(network, &profits, width, run)
        };
        let ((near, distances, origins), terminals) =
            rayon::join(find_rows, || TerminalDistances::new(network));
        let entries = near.par_iter().zip(&distances).enumerate();
        let shortcuts = entries
            .filter(|&(_, (&to, distance))| distance.implied < distance.plain && network.is_terminal(to));
        let shortcuts =
            shortcuts.map(|(index, (&to, distance))| ((index / width) as Vertex, to, distance.implied));
        let implied_terminals = terminals.with_shortcuts(network, shortcuts.collect());
        Self { width, near, distances, origins, terminals, implied_terminals }
    }

    pub fn between(&self, a: Vertex, b: Vertex) -> Distance {
        let local = self.listed(a, b).min(self.listed(b, a));
        let plain = self.terminals.bottleneck(a, b, FAR, local.plain);
        Distance { plain, implied: self.implied_terminals.bottleneck(a, b, FAR, local.implied.min(plain)) }
    }

    /// The walk behind the plain or the implied price. There is none if that is [`FAR`].
    pub fn walk(&self, [a, b]: [Vertex; 2], price: Cost, is_implied: bool) -> Option<Walk> {
        for ends in [[a, b], [b, a]] {
            if let Some(entry) = self.entry(ends[0], ends[1]) {
                let Distance { plain, implied } = self.distances[entry];
                if plain.min(if is_implied { implied } else { FAR }) == price && price < FAR {
                    let earns = self.origins[entry].earns && implied == price;
                    let ground = if earns { Ground::Profitable } else { Ground::Surveyed };
                    return Some(Walk { ground, vertices: self.way(ends, earns)? });
                }
            }
        }
        let (terminals, ground) = match is_implied {
            true => (&self.implied_terminals, Ground::Profitable),
            false => (&self.terminals, Ground::Surveyed),
        };
        let vertices = terminals.walk([a, b], FAR, |ends| self.way(ends, true)).filter(|_| price < FAR)?;
        Some(Walk { ground, vertices })
    }

    /// The walks with profits that shorten the bottlenecks between terminals.
    pub fn shortcuts(&self) -> Vec<Vec<Vertex>> {
        self.implied_terminals.shortcuts().filter_map(|ends| self.way(ends, true)).collect()
    }

    /// Within the row of the first end.
    fn way(&self, [from, to]: [Vertex; 2], with_profits: bool) -> Option<Vec<Vertex>> {
        let before = |&entry: &usize| {
            let origin = self.origins[entry];
            let place = usize::from(if with_profits { origin.with_profits } else { origin.plain });
            Some(from as usize * self.width + place.checked_sub(1)?)
        };
        let mut way = Vec::with_capacity(8);
        way.extend(std::iter::successors(Some(self.entry(from, to)?), before).map(|entry| self.near[entry]));
        way.push(from);
        way.reverse();
        Some(way)
    }

    fn listed(&self, from: Vertex, to: Vertex) -> Distance {
        self.entry(from, to).map_or(Distance::UNKNOWN, |entry| self.distances[entry])
    }

    fn entry(&self, from: Vertex, to: Vertex) -> Option<usize> {
        let first = from as usize * self.width;
        // With no early exit, the compiler compares many entries at once.
        let row = (1u32..).zip(&self.near[first..first + self.width]);
        let place = row.fold(0, |found, (place, &vertex)| found | if vertex == to { place } else { 0 });
        (place > 0 && from != to).then(|| first + place as usize - 1)
    }
}

fn rows(
    network: &Network,
    profits: &Profits,
    width: usize,
    run: Run,
) -> (Vec<Vertex>, Vec<Distance>, Vec<Origin>) {
    // Zeroed memory is not touched until a worker writes to it.
    let mut near = vec![0; width * network.vertex_limit()];
    let mut distances = bytemuck::zeroed_vec(near.len());
    let mut origins = bytemuck::zeroed_vec(near.len());
    let search = |_| Search { network, profits, labels: Vec::new(), queue: BinaryHeap::new() };
    let mut searches: Vec<_> = (0..workers_for(network.vertex_limit())).map(search).collect();
    let size = width * ITEMS_PER_TASK;
    let blocks = near.chunks_mut(size).zip(distances.chunks_mut(size)).zip(origins.chunks_mut(size));
    share_out(
        &mut searches,
        (0..).step_by(ITEMS_PER_TASK).zip(blocks),
        |search, (first, ((near, distances), origins))| {
            let mut work = 0;
            let rows = near.chunks_mut(width).zip(distances.chunks_mut(width)).zip(origins.chunks_mut(width));
            for (source, ((near, distances), origins)) in (first..).zip(rows) {
                near.fill(source);
                if !run.stopped() {
                    work += search.fill_row(source, near, distances, origins);
                }
            }
            run.count(work);
        },
    );
    (near, distances, origins)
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
    origin: Origin,
}

impl Label {
    const fn unreached(source: Vertex) -> Self {
        let origin = Origin { plain: 0, with_profits: 0, earns: false };
        Self {
            origin,
            source,
            is_settled: false,
            plain: FAR,
            bottleneck: FAR,
            stretch: FAR,
            previous: source,
        }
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
    fn fill_row(
        &mut self,
        source: Vertex,
        near: &mut [Vertex],
        distances: &mut [Distance],
        origins: &mut [Origin],
    ) -> u64 {
        self.labels.resize(self.network.vertex_limit(), Label::unreached(Vertex::MAX));
        self.labels[source as usize] =
            Label { is_settled: true, plain: 0, bottleneck: 0, stretch: 0, ..Label::unreached(source) };
        self.queue.clear();
        let (mut filled, mut followed) = (0, self.follow_edges(source, 0));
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
            origins[filled] = Origin { earns: implied < label.plain, ..label.origin };
            filled += 1;
            if filled == near.len() {
                break;
            }
            let degree = self.network.links(vertex).len();
            if !self.network.is_terminal(vertex)
                && followed + degree <= NEIGHBOURHOOD_EDGES_PER_ENTRY * near.len()
            {
                followed += self.follow_edges(vertex, filled as u8);
            }
        }
        (30 * filled + 10 * followed) as u64
    }

    fn follow_edges(&mut self, vertex: Vertex, place: u8) -> usize {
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
                to.origin.with_profits = place;
            }
            if from.plain + link.cost < to.plain {
                (to.plain, to.origin.plain) = (from.plain + link.cost, place);
                self.queue.push(queue_entry(to.plain, link.vertex));
            }
        }
        self.network.links(vertex).len()
    }
}
