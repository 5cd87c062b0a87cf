//! The first rows and duals: a dual ascent (Wong 1984) that remembers its cuts.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::levels::Levels;
use super::row::{Kind, Row};
use crate::bound::dual_ascent::noted_dual_ascent;
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::{Edge, Graph, Role, Vertex};
use crate::tuning::{FIRST_CUT_GRAIN, GAPS_WIDEST_SITE, STREETS_FIRST_DUAL, WARM_CUTS_MOST_ARCS};
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

struct Ascent<'a> {
    digraph: &'a Digraph,
    unpaid: Vec<Cost>,
    /// The sinks that are still growing, and the root.
    active: Vec<bool>,
    visited: Vec<u32>,
    visit: u32,
    frontier: Vec<Vertex>,
    cut: Vec<(Vertex, Arc)>,
    work: u64,
}

pub fn first_cuts(digraph: &Digraph, effort: &mut Effort) -> Vec<Row> {
    // No site ends another's growth here, so each would grow through all that the others have paid for.
    if 2 * digraph.leaf_count() > digraph.sinks.len() {
        return cuts_round_sites(&graph_of(digraph), digraph, effort);
    }
    let unpaid = digraph.costs.iter().flat_map(|&cost| [cost; 2]).collect();
    let (active, visited) = (digraph.required.clone(), vec![0; digraph.vertex_count()]);
    let mut ascent =
        Ascent { digraph, unpaid, active, visited, visit: 0, frontier: vec![], cut: vec![], work: 0 };
    let mut queue: BinaryHeap<_> = digraph.sinks.iter().map(|&sink| Reverse((0, sink))).collect();
    let (mut rows, mut entries) = (vec![], 0);
    while let Some(Reverse((_, sink))) = queue.pop()
        && effort.spend(std::mem::take(&mut ascent.work))
    {
        let turn = queue.peek().map_or(usize::MAX, |Reverse((size, _))| size + size / 4);
        ascent.visit += 1;
        ascent.cut.clear();
        ascent.frontier = vec![sink];
        while ascent.grow(sink) {
            if !effort.spend(std::mem::take(&mut ascent.work)) || entries > WARM_CUTS_MOST_ARCS {
                return rows;
            }
            if ascent.cut.len() > turn {
                queue.push(Reverse((ascent.cut.len(), sink)));
                break;
            }
            entries += ascent.cut.len();
            let Some(row) = ascent.raise(sink) else { break };
            rows.push(row);
        }
    }
    rows
}

/// The cut that the root's own toll is paid on. No gradient would ever climb that high.
pub fn toll_cut(digraph: &Digraph) -> Option<Row> {
    // A prize has no toll, so the cut is for the sink that is dearest to forgo.
    let cost = |arc: Arc| digraph.costs[arc as usize / 2];
    let prize = |sink: Vertex| {
        let prizes = digraph.incoming(sink).filter(|way| way.0 == digraph.root && digraph.is_leaf(sink));
        prizes.map(|way| cost(way.1)).min().unwrap_or(Cost::MAX)
    };
    let sink = *digraph.sinks.iter().min_by_key(|&&sink| Reverse(prize(sink)))?;
    let ways = digraph.outgoing(digraph.root).filter(|&(head, _)| head == sink || !digraph.is_leaf(head));
    let arcs = Vec::from_iter(ways.map(|way| way.1));
    let toll = arcs.iter().map(|&arc| cost(arc)).min()?.min(digraph.root_toll);
    (toll > 0).then(|| Row::new(Kind::Cut(sink), arcs, []).with_dual(toll as f64))
}

/// Sites need more care than this ascent takes, so these are the cuts of the one that has it.
pub fn cuts_round_sites(graph: &Graph, digraph: &Digraph, effort: &mut Effort) -> Vec<Row> {
    let notes = Notes::new(true);
    let dual = noted_dual_ascent(graph, digraph.root, &|| effort.interrupted(), &notes);
    effort.spend(dual.map_or(0, |dual| dual.work));
    let mut levels = Levels::new(digraph, WARM_CUTS_MOST_ARCS);
    levels.grain = if digraph.is_swept { FIRST_CUT_GRAIN } else { 0.0 };
    for layer in notes.layers_from(digraph.root).unwrap_or_default() {
        levels.add(&layer, 1.0, digraph.toll(layer.sink));
        if !effort.spend(100 + 30 * layer.vertices.len() as u64) {
            break;
        }
    }
    levels.rows
}

/// For each site, the cuts round it and the feet of its cheapest drop, of its two cheapest, and so on. They are most of
/// what an ascent would find, at next to no cost.
pub(super) fn cuts_round_drops(digraph: &Digraph) -> Vec<Row> {
    let streets =
        digraph.vertices().filter(|&head| !digraph.is_leaf(head)).flat_map(|head| digraph.incoming(head));
    let mut costs = Vec::from_iter(streets.map(|way| digraph.costs[way.1 as usize / 2]).chain([1]));
    let middle = costs.len() / 2;
    let typical = STREETS_FIRST_DUAL * *costs.select_nth_unstable(middle).1 as f64;
    let (mut rows, mut drops) = (vec![], vec![]);
    for &sink in &digraph.sinks {
        drops.clear();
        drops.extend(digraph.incoming(sink).map(|(tail, arc)| (digraph.costs[arc as usize / 2], tail, arc)));
        drops.sort_unstable();
        if !digraph.is_leaf(sink)
            || drops.len() > GAPS_WIDEST_SITE
            || drops.first().is_some_and(|it| it.0 > 0)
        {
            rows.push(Row::new(Kind::Cut(sink), drops.iter().map(|drop| drop.2), []));
            continue;
        }
        for (near, far) in (1..=drops.len()).map(|count| drops.split_at(count)) {
            let (cost, foot, _) = near[near.len() - 1];
            let rise = far.first().map_or(f64::INFINITY, |next| (next.0 - cost) as f64);
            if foot == digraph.root {
                break;
            } else if rise > 0.0 {
                let ways = near.iter().flat_map(|drop| digraph.incoming(drop.1));
                let ways = ways.filter(|way| near.iter().all(|drop| drop.1 != way.0)).map(|way| way.1);
                let arcs = ways.chain(far.iter().map(|drop| drop.2));
                rows.push(Row::new(Kind::Cut(sink), arcs, []).with_dual(rise.min(typical)));
            }
        }
    }
    rows
}

/// An ascent has a cut for each point that it passes. Along a chain the last implies the others, and takes their duals.
pub(super) fn at_exits(rows: Vec<Row>, digraph: &Digraph, chains: &Chains) -> Vec<Row> {
    let (mut merged, mut arcs) = (Vec::<Row>::new(), vec![]);
    for (row, sink) in rows.iter().filter_map(|row| Some((row, row.sink()?))) {
        arcs.clear();
        arcs.extend(
            row.arcs().iter().map(|&arc| chains.exit(arc, sink)).filter(|&arc| digraph.alive[arc as usize]),
        );
        arcs.sort_unstable();
        arcs.dedup();
        match merged.last_mut().filter(|last| last.arcs() == arcs) {
            Some(last) => last.dual += row.dual,
            None => merged.push(Row::new(row.kind, arcs.iter().copied(), []).with_dual(row.dual)),
        }
    }
    merged
}

/// With the same vertices, and the leaves' tolls.
fn graph_of(digraph: &Digraph) -> Graph {
    let vertices = digraph.vertex_count();
    let edges_at = |head: Vertex| {
        digraph.links(head).iter().filter(move |link| link.0 < head).map(move |&(tail, arc)| Edge {
            ends: [tail, head],
            cost: digraph.costs[arc as usize / 2] + digraph.toll(tail).max(digraph.toll(head)),
        })
    };
    let edges = (0..vertices as Vertex).flat_map(edges_at).collect();
    let leaves = digraph.sinks.iter().filter(|&&sink| digraph.is_leaf(sink)).map(|&leaf| (leaf, Role::Group));
    let hub = (digraph.root_toll > 0).then_some((digraph.root, Role::HangingHub));
    Graph::new(vertices, edges, [&digraph.sinks[..], &[digraph.root]].concat()).with_roles(leaves.chain(hub))
}

impl Ascent<'_> {
    /// Takes in the frontier and all that reaches it by paid arcs. False if that ends the sink's growth.
    fn grow(&mut self, sink: Vertex) -> bool {
        while let Some(vertex) = self.frontier.pop() {
            if std::mem::replace(&mut self.visited[vertex as usize], self.visit) == self.visit {
                continue;
            }
            if vertex != sink && self.active[vertex as usize] {
                self.active[sink as usize] = false;
                return false;
            }
            for (tail, arc) in self.digraph.incoming(vertex) {
                self.work += 6;
                if self.unpaid[arc as usize] == 0 {
                    self.frontier.push(tail)
                } else {
                    self.cut.push((tail, arc))
                }
            }
        }
        self.cut.retain(|link| self.visited[link.0 as usize] != self.visit);
        true
    }

    fn raise(&mut self, sink: Vertex) -> Option<Row> {
        let dual = self.cut.iter().map(|link| self.unpaid[link.1 as usize]).min()?;
        for &(tail, arc) in &self.cut {
            self.unpaid[arc as usize] -= dual;
            if self.unpaid[arc as usize] == 0 {
                self.frontier.push(tail);
            }
        }
        self.work += 100 + 6 * self.cut.len() as u64;
        let mut row = Row::new(Kind::Cut(sink), self.cut.iter().map(|link| link.1), []);
        row.dual = dual as f64;
        Some(row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each house of a town, which has drops to three of the corners near it.
    fn work_of_first_cuts(side: u32) -> u64 {
        let (corners, cost) = (side * side, |draw: u32| 10 + search::mix(draw.into()) % 90);
        let streets = (0..corners).flat_map(|at| [[at, at + 1], [at, at + side]]);
        let streets = streets.map(|ends| Edge { ends, cost: cost(ends[0] + 7 * ends[1]) });
        let drops = (0..corners).flat_map(|at| [0, 1, side].map(|step| [corners + at, at + step]));
        let drops = drops.map(|ends| Edge { ends, cost: (1 << 30) + 2 * cost(ends[0] + 5 * ends[1]) });
        let edges = streets.chain(drops).filter(|edge| edge.ends[1] < corners).collect();
        let graph = Graph::new(2 * corners as usize, edges, (corners..2 * corners).chain([0]).collect())
            .with_roles((corners..2 * corners).map(|house| (house, Role::Group)));
        let effort = &mut Effort::new(u64::MAX, &|| false);
        let rows = first_cuts(&Digraph::new(&graph, 0).with_leaves(&graph), effort);
        assert!(rows.len() > corners as usize / 2);
        effort.spent() / u64::from(corners)
    }

    #[test]
    fn the_first_cuts_among_sites_take_little_more_for_each_on_a_town_of_sixteen_times_the_size() {
        let [small, large] = [20, 80].map(work_of_first_cuts);
        assert!(large < 3 * small, "{small}, then {large}");
    }
}
