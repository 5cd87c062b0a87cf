//! Rows for the sets that a solution of the model leaves cut off (node separators, as in Fischetti et al. 2017).
//!
//! The tree enters such a set through a non-terminal on its rim, or by a dear arc. Other rows may have counted on
//! that arc's cost already, so the arc becomes a column of its own, in every row that it can meet.

use super::model::{DearArc, HARD, Model, Row};
use crate::bound::arc;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Vertex};

/// A cut is worth its row if the way across costs at least a typical price over this.
const LEAST_SURCHARGE: f32 = 8.0;
/// Each cut takes a pass over the graph.
const MOST_AT_ONCE: usize = 8;
/// The cuts may name this many vertices and arcs for each edge of the graph.
const MEMORY: usize = 16;

impl Model {
    /// Adds a row for each set that the `chosen` vertices join to the root only at a high cost, or not at all.
    /// Says whether there was one.
    pub fn separate(&mut self, graph: &Graph, chosen: &[bool]) -> bool {
        let before = self.rows.len();
        for (core, level) in self.loose_sets(graph, chosen) {
            self.add_cut(graph, &core, level);
        }
        self.rows.len() > before
    }

    /// Kruskal's algorithm on the `chosen` vertices finds the sets, each with the level up to which nothing leaves it.
    fn loose_sets(&mut self, graph: &Graph, chosen: &[bool]) -> Vec<(Vec<bool>, i64)> {
        let sizes = self.rows[self.first_cut..]
            .iter()
            .map(|row| row.members.len() + row.choices.len() + row.arcs.len());
        if sizes.sum::<usize>() > MEMORY * graph.edges().len() {
            return Vec::new();
        }
        self.work += 40 * graph.edges().len() as u64;
        let mut found = Vec::new();
        let mut report = |sets: &mut DisjointSets, name: Vertex, level: i64| {
            if found.len() < MOST_AT_ONCE && sets.find(self.root) != name {
                found.push((
                    (0..chosen.len() as Vertex).map(|vertex| sets.find(vertex) == name).collect(),
                    level,
                ));
            }
        };
        let least = (self.typical_price / LEAST_SURCHARGE) as i64;
        let inside = self.costs.iter().copied().zip(graph.edges().iter().map(|edge| edge.ends));
        let mut edges: Vec<_> =
            inside.filter(|(_, ends)| ends.iter().all(|&end| chosen[end as usize])).collect();
        edges.sort_unstable();
        let mut sets = DisjointSets::new(chosen.len());
        // The level at which each set was formed, if it has a non-terminal. The other sets have their rows.
        let mut formed: Vec<Option<i64>> = vec![None; chosen.len()];
        for (level, ends) in edges {
            let names = ends.map(|end| sets.find(end));
            if names[0] == names[1] {
                continue;
            }
            for name in names {
                if let Some(since) = formed[name as usize].filter(|since| level - since > least) {
                    report(&mut sets, name, since);
                }
            }
            sets.join(names);
            let is_mixed = |&name: &Vertex| formed[name as usize].is_some() || !graph.is_terminal(name);
            formed[names[0] as usize] = names.iter().any(is_mixed).then_some(level);
        }
        for name in 0..chosen.len() as Vertex {
            if let Some(since) = formed[name as usize].filter(|_| sets.find(name) == name) {
                report(&mut sets, name, since + least);
            }
        }
        found
    }

    /// The rim of the set is the non-terminals that have an edge to it up to `level`.
    fn add_cut(&mut self, graph: &Graph, core: &[bool], level: i64) {
        self.work += 20 * graph.edges().len() as u64;
        let Some(&sink) = graph.terminals().iter().find(|&&terminal| core[terminal as usize]) else { return };
        let is_rim = |vertex: Vertex| {
            let mut around = graph.neighbours(vertex).iter();
            !graph.is_terminal(vertex)
                && around.any(|next| core[next.vertex as usize] && self.costs[next.edge as usize] <= level)
        };
        // All that the root does not reach around the set and its rim goes into the cut.
        let (mut is_outside, mut pending) = (vec![false; core.len()], vec![self.root]);
        is_outside[self.root as usize] = true;
        let (mut choices, mut crossing) = (Vec::new(), Vec::new());
        while let Some(tail) = pending.pop() {
            for next in graph.neighbours(tail) {
                if core[next.vertex as usize] {
                    crossing.push(([tail, next.vertex], arc(next.edge, tail, next.vertex)));
                } else if is_outside[next.vertex as usize] {
                    continue;
                } else if is_rim(next.vertex) {
                    choices.push(next.vertex);
                } else {
                    is_outside[next.vertex as usize] = true;
                    pending.push(next.vertex);
                }
            }
        }
        choices.sort_unstable();
        choices.dedup();
        let is_member =
            |vertex: &Vertex| !is_outside[*vertex as usize] && choices.binary_search(vertex).is_err();
        let others = (0..core.len() as Vertex).filter(is_member).filter(|&vertex| vertex != sink);
        let members: Vec<Vertex> = [sink].into_iter().chain(others).collect();
        let is_known =
            self.rows[self.first_cut..].iter().any(|row| row.members == members && row.choices == choices);
        let is_cheap =
            |&(_, arc): &(_, usize)| (self.spare[arc] as f32) < self.typical_price / LEAST_SURCHARGE / 4.0;
        if is_known || crossing.iter().any(is_cheap) {
            return;
        }
        let arcs = crossing.into_iter().map(|(ends, arc)| self.column_of(ends, arc)).collect();
        self.rows.push(Row { members, choices, arcs, penalty: HARD });
    }

    fn column_of(&mut self, [tail, head]: [Vertex; 2], arc: usize) -> u32 {
        if let Some(known) = self.dear_arcs.iter().position(|known| known.ends == [tail, head]) {
            return known as u32;
        }
        let column = self.dear_arcs.len() as u32;
        self.dear_arcs.push(DearArc { ends: [tail, head], price: self.spare[arc] });
        for row in self.rows[..self.first_cut].iter_mut().filter(|row| !row.choices.is_empty()) {
            if row.members.contains(&head) && !row.members.contains(&tail) && !row.choices.contains(&tail) {
                row.arcs.push(column);
            }
        }
        self.work += 5 * self.first_cut as u64;
        column
    }
}
