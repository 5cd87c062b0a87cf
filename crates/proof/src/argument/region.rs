//! Some of a graph's edges, and what is shown of the forests that a tree can have among them.

use super::bits::ones;
use super::crossing::{Crossing, MOST_PLACES, Places};
use crate::format::{self, Argument, Ends, Merging};
use crate::graph::Graph;
use crate::rejection::ensure;
use crate::sets::Sets;
use crate::{Checked, Cost, MAX_COST, Vertex};
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

/// It has an *inner* terminal, whose edges are all its own, and lacks or shares another. So each part of a tree's forest
/// here has a vertex of the *boundary*, where other edges meet it, and so has each part of the tree's other edges.
pub(super) struct Region {
    /// The boundary comes first, so those vertices are also places.
    pub graph: Graph,
    pub width: usize,
    /// Their numbers in the whole graph.
    pub vertices: Vec<Vertex>,
    /// As they were listed, by its own numbers.
    pub edges: Vec<(Ends, Cost)>,
    cases: Vec<(Crossing, Arc<Argument>)>,
    /// For each two places, the least that the dearest edge of a path between them can cost. Cheapest first.
    bottlenecks: Vec<(Cost, [usize; 2])>,
}

/// Refuses regions that share an edge.
pub(super) fn disjoint<'a>(
    graph: &Graph,
    listed: impl IntoIterator<Item = &'a format::Region>,
) -> Checked<Vec<Region>> {
    let mut taken = HashSet::new();
    let region = |listed: &format::Region| {
        ensure!(
            listed.edges.iter().all(|&[a, b]| taken.insert([a.min(b), a.max(b)])),
            "an edge is listed twice"
        );
        Region::new(graph, listed)
    };
    listed.into_iter().map(region).collect()
}

impl Region {
    fn new(whole: &Graph, listed: &format::Region) -> Checked<Self> {
        let mut degrees = BTreeMap::<Vertex, usize>::new();
        listed.edges.iter().flatten().for_each(|&end| *degrees.entry(end).or_default() += 1);
        let (mut vertices, inner): (Vec<Vertex>, Vec<Vertex>) =
            degrees.keys().partition(|vertex| degrees[vertex] < whole.links(**vertex).len());
        let width = vertices.len();
        ensure!(width <= MOST_PLACES, "a boundary is too wide");
        let terminals = inner.iter().filter(|&&vertex| whole.is_terminal(vertex)).count();
        ensure!(0 < terminals && terminals < whole.terminal_count(), "no tree needs to cross a boundary");
        vertices.extend(inner);
        let numbers: BTreeMap<Vertex, Vertex> = vertices.iter().copied().zip(0..).collect();
        let edge = |&edge: &Ends| Ok((edge.map(|end| numbers[&end]), whole.existing(edge)?));
        let edges = listed.edges.iter().map(edge).collect::<Checked<Vec<_>>>()?;
        let terminals =
            vertices.iter().filter(|&&vertex| whole.is_terminal(vertex)).map(|vertex| numbers[vertex]);
        let graph = Graph::new(vertices.len(), edges.iter().copied(), terminals);

        let mut by_cost = edges.clone();
        by_cost.sort_unstable_by_key(|&(_, cost)| cost);
        let mut sets = Sets::new(vertices.len());
        by_cost.into_iter().for_each(|([a, b], cost)| _ = sets.join(a, b, cost));
        let level = |a: usize, b: usize| sets.meeting_level(a as Vertex, b as Vertex).unwrap_or(MAX_COST);
        let pairs = (0..width).flat_map(|b| (0..b).map(move |a| [a, b]));
        let mut bottlenecks: Vec<_> = pairs.map(|[a, b]| (level(a, b), [a, b])).collect();
        bottlenecks.sort_unstable();

        let case =
            |Merging { blocks, argument }: &Merging| Ok((Crossing::of(blocks, width)?, argument.clone()));
        let cases = listed.cases.iter().map(case).collect::<Checked<_>>()?;
        Ok(Self { graph, width, vertices, edges, cases, bottlenecks })
    }

    pub fn boundary_terminals(&self) -> Places {
        (0..self.width).filter(|&place| self.graph.is_terminal(place as Vertex)).map(|place| 1 << place).sum()
    }

    pub fn inner_terminals(&self) -> impl Iterator<Item = Vertex> {
        self.graph.terminals().filter(|&terminal| terminal as usize >= self.width)
    }

    /// Every way in which a tree can cross the boundary, on either side of it.
    pub fn crossings(&self) -> Vec<Crossing> {
        Crossing::all(self.width, self.boundary_terminals())
    }

    pub fn crossing_count(&self) -> usize {
        Crossing::count(self.width, self.boundary_terminals())
    }

    pub fn case_count(&self) -> usize {
        self.cases.len()
    }

    /// A case's graph is the region's, with each block merged into its first place, which becomes a terminal.
    pub fn cases(&self) -> impl Iterator<Item = (Graph, &Argument)> {
        self.cases.iter().map(|(case, argument)| {
            let name = |vertex: Vertex| match vertex as usize {
                place if place < self.width && case.block(place) != 0 => case.block(place).trailing_zeros(),
                _ => vertex,
            };
            let edges = self.graph.edges().map(|(ends, cost)| (ends.map(name), cost));
            let terminals =
                self.graph.terminals().chain(ones(case.used().into()).map(|place| place as Vertex));
            (Graph::simplified(self.vertices.len(), edges, terminals.map(name)), &**argument)
        })
    }

    /// No forest that crosses so, with each inner terminal in a part that has a place, costs less.
    pub fn least(&self, crossing: Crossing) -> Cost {
        let by_case = |(case, argument): &(Crossing, Arc<Argument>)| {
            let united = crossing.united(*case);
            united.is_one_block().then(|| argument.bound.saturating_add(self.spare(crossing, *case, united)))
        };
        self.cases.iter().filter_map(by_case).max().unwrap_or(0).min(MAX_COST)
    }

    /// A forest that connects the blocks of a case holds a tree of it, and one edge to spare for each cycle that the two
    /// close. Its edges below any cost join no more places than the bottlenecks below that cost, so they close no more
    /// cycles. What Kruskal's algorithm drops from the forest thus costs at least what it drops from the bottlenecks.
    fn spare(&self, crossing: Crossing, case: Crossing, united: Crossing) -> Cost {
        let (mut cycles, mut spare) = (crossing.cycles(case, united), 0u64);
        let (mut alone, mut together) = (Crossing::default(), case);
        for &(cost, [a, b]) in &self.bottlenecks {
            if cycles == 0 {
                break;
            }
            let joins = |crossing: Crossing| crossing.block(a) >> b & 1 == 1;
            if joins(crossing) && !joins(alone) {
                if joins(together) {
                    (cycles, spare) = (cycles - 1, spare.saturating_add(cost));
                }
                (alone, together) = (alone.with(1 << a | 1 << b), together.with(1 << a | 1 << b));
            }
        }
        spare
    }
}
