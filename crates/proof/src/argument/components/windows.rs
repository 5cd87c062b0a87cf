//! Sees that a listing's windows fit together, so that each can be listed by itself, on any machine.
//!
//! Every subtree of an optimal tree lies within the home of the vertex that it has reached. That holds as two meet, and
//! along an edge within one home. Along any other edge, the window that it leaves has seen that it lies on shared vertices.

use super::noise::Noise;
use crate::format::{Ends, Listing, MOST_WINDOWS, Window, WindowReceipt};
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::{Checked, Cost, Fingerprint, Graph, MAX_COST, Vertex};
use receipt::hash;
use rustc_hash::FxHashMap;

/// One window of a listing, with its own numbers for its vertices.
pub(super) struct View<'a> {
    pub graph: &'a Graph,
    pub listing: &'a Listing,
    pub window: &'a Window,
    /// The window, as a set of windows.
    pub own: u64,
    numbers: Vec<Option<Vertex>>,
    pub noise: Noise,
    /// All that the added edges mean to it.
    pub added_ways: Vec<Way>,
}

/// A length, and two terminals that can be joined by stretches of no more.
pub(super) type Way = (Cost, Vertex, Vertex);

/// As a set of windows, which is empty if there is no such window.
fn home_of(listing: &Listing, vertex: Vertex) -> u64 {
    1u64.checked_shl(listing.homes.get(vertex as usize).copied().unwrap_or(0).into()).unwrap_or(0)
}

impl<'a> View<'a> {
    pub fn new(graph: &'a Graph, listing: &'a Listing, window: &'a Window) -> Checked<Self> {
        ensure!(usize::from(window.number) < MOST_WINDOWS, "there are too many windows");
        let mut numbers = vec![None; graph.vertex_count()];
        for (number, &vertex) in (0..).zip(&window.vertices) {
            let known = numbers.get_mut(vertex as usize).ok_or_else(|| rejection!("no such vertex"))?;
            ensure!(known.replace(number).is_none(), "a vertex is listed twice");
        }
        let (own, noise) = (1 << window.number, Noise::new(listing.shift, graph.vertex_count())?);
        let view = Self { graph, listing, window, own, numbers, noise, added_ways: Vec::new() };
        Ok(Self { added_ways: view.find_added_ways()?, ..view })
    }

    /// The bottlenecks that the added edges give between the window's terminals, by way of any others.
    fn find_added_ways(&self) -> Checked<Vec<Way>> {
        let added = self.listing.added.iter().map(|&(ends, cost)| Ok((self.noise.on(ends, cost)?, ends)));
        let mut added = added.collect::<Checked<Vec<_>>>()?;
        added.sort_unstable();
        let (mut sets, mut ways) = (Sets::new(2 * added.len()), Vec::new());
        // The ends are numbered as they come. For each set's root, the first of its terminals in the window.
        let (mut items, mut firsts) = (FxHashMap::default(), Vec::new());
        for (cost, ends) in added {
            ensure!(ends.iter().all(|&end| self.graph.is_terminal(end)), "no such edge can be added");
            let ends = ends.map(|end| {
                *items.entry(end).or_insert_with(|| {
                    firsts.push(self.number_of(end));
                    firsts.len() as Vertex - 1
                })
            });
            let [a, b] = ends.map(|end| firsts[sets.root(end) as usize]);
            if sets.join(ends[0], ends[1], cost) {
                ways.extend(a.zip(b).map(|(a, b)| (cost, a, b)));
                firsts[sets.root(ends[0]) as usize] = a.into_iter().chain(b).min();
            }
        }
        Ok(ways)
    }

    #[inline]
    pub fn number_of(&self, vertex: Vertex) -> Option<Vertex> {
        *self.numbers.get(vertex as usize)?
    }

    #[inline]
    pub fn home_of(&self, number: Vertex) -> u64 {
        home_of(self.listing, self.window.vertices[number as usize])
    }

    /// The windows that are known to have the vertex.
    #[inline]
    pub fn sharers_of(&self, number: Vertex) -> u64 {
        self.own | self.window.shared.get(number as usize).unwrap_or(&0)
    }

    /// It names all that the window's labels depend on. So it outlasts a change of the added edges far away.
    pub fn receipt(&self) -> WindowReceipt {
        let Self { graph, listing, window, .. } = self;
        let edges = window.vertices.iter().flat_map(|&a| {
            let inside = graph.links(a).iter().filter(move |&&(b, _)| a < b && self.number_of(b).is_some());
            inside.map(move |&(b, cost)| ([a, b], cost))
        });
        let terminals = window.vertices.iter().copied().filter(|&vertex| graph.is_terminal(vertex));
        let graphs = [
            Fingerprint::of(edges, terminals),
            Fingerprint::of(
                self.added_ways.iter().map(|&(cost, a, b)| ([a.min(b), a.max(b)], cost)),
                std::iter::empty(),
            ),
            Fingerprint::of(window.kept.iter().map(|&ends| (ends, 0)), std::iter::empty()),
        ];
        let vertices = (0..)
            .zip(&window.vertices)
            .flat_map(|(number, &vertex)| [vertex.into(), self.home_of(number), self.sharers_of(number)]);
        let sizes = [listing.shift.into(), graph.vertex_count() as u64];
        let numbers = graphs.map(Fingerprint::number).into_iter().chain(sizes).chain(vertices);
        WindowReceipt(numbers.fold(self.own, hash))
    }
}

/// Each vertex's home has its neighbours too, and each window has what the others share with it.
pub(super) fn check_fit(graph: &Graph, listing: &Listing) -> Checked {
    let mut holders = vec![0u64; graph.vertex_count()];
    for (number, window) in listing.windows.iter().enumerate() {
        ensure!(
            number < MOST_WINDOWS && number == usize::from(window.number),
            "the windows are out of order"
        );
        for &vertex in &window.vertices {
            *holders.get_mut(vertex as usize).ok_or_else(|| rejection!("no such vertex"))? |= 1 << number;
        }
    }
    for (&vertex, shared) in listing.windows.iter().flat_map(|own| own.vertices.iter().zip(&own.shared)) {
        ensure!(shared & !holders[vertex as usize] == 0, "a window lacks vertex {vertex}, which it shares");
    }
    for vertex in 0..graph.vertex_count() as Vertex {
        let near = graph.links(vertex).iter().map(|link| holders[link.0 as usize]);
        let all = near.fold(holders[vertex as usize], |all, next| all & next);
        ensure!(all & home_of(listing, vertex) != 0, "the home of vertex {vertex} lacks it or a neighbour");
    }
    Ok(())
}

/// The graph with only the windows' kept edges, which must be some of its own, and the added ones.
pub(crate) fn kept_graph(graph: &Graph, listing: &Listing) -> Checked<Graph> {
    for &([a, b], cost) in &listing.added {
        ensure!(
            a != b && graph.is_terminal(a) && graph.is_terminal(b) && (1..=MAX_COST).contains(&cost),
            "no such edge can be added"
        );
    }
    let priced = |&ends: &Ends| Ok((ends, graph.existing(ends)?));
    let kept = listing.windows.iter().flat_map(|window| &window.kept);
    let edges = kept.map(priced).collect::<Checked<Vec<_>>>()?.into_iter();
    let edges = edges.chain(listing.added.iter().copied());
    // An added edge may be a leaf's second.
    let leaves = graph.leaves().filter(|_| listing.added.is_empty());
    Ok(Graph::simplified(graph.vertex_count(), edges, graph.terminals()).with_leaves(leaves))
}
