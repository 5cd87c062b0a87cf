//! Rows for the sets that a solution of the model leaves cut off (node separators, as in Fischetti et al. 2017).
//!
//! The tree enters such a set through a non-terminal on its rim, or by a dear arc. Other rows may have counted on
//! that arc's cost already, so the arc becomes a column of its own, in every row that it can meet.

use super::model::{DearArc, HARD, MOST_MEMBERS, Model, Row};
use crate::bound::arc;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Neighbour, Vertex};
use rand::Rng;
use rand_pcg::Pcg64Mcg;

/// A set is loose if the way out of it costs this part of a typical price more than the ways within.
const LEAST_SURCHARGE: f32 = 1.0 / 32.0;
/// A cut is worth its row if the shares miss it by this much.
const LEAST_VIOLATION: f32 = 0.15;
/// Each of its arcs slows every sweep, so the cheapest must cost this part of a typical price for each.
const PRICE_PER_ARC: f32 = 1.0 / 256.0;
/// Each cut takes a pass over the graph.
const MOST_AT_ONCE: usize = 64;
/// The cuts may name this many vertices and arcs for each edge of the graph.
const MEMORY: usize = 16;

/// Vertices that nothing joins to the others at this level.
struct Loose {
    holds: Vec<bool>,
    level: i64,
    /// Of both.
    hash: u64,
}

/// Where a search from the root stopped, short of a loose set.
struct Border {
    is_outside: Vec<bool>,
    /// The non-terminals with an edge to the set at its level. Sorted.
    rim: Vec<Vertex>,
    /// The other ways in: each head, and its edge.
    crossing: Vec<(Vertex, Neighbour)>,
}

impl Model {
    /// Looks for violated cuts between the vertices that have more than `least_share`. Says whether there was one.
    pub fn separate(&mut self, graph: &Graph, shares: &[f32], least_share: f32) -> bool {
        let before = self.rows.len();
        let size = |row: &Row| row.members.len() + row.choices.len() + row.arcs.len();
        if self.rows[self.first_cut..].iter().map(size).sum::<usize>() <= MEMORY * graph.edges().len() {
            let sets = self.loose_sets(graph, |vertex| shares[vertex as usize] > least_share);
            self.work += (40 + 20 * sets.len() as u64) * graph.edges().len() as u64;
            sets.iter().for_each(|set| self.add_cut(graph, set, shares));
        }
        self.rows.len() > before
    }

    /// Kruskal's algorithm on the chosen vertices.
    fn loose_sets(&self, graph: &Graph, is_chosen: impl Fn(Vertex) -> bool) -> Vec<Loose> {
        let vertices = 0..graph.vertex_count() as Vertex;
        let mut found = Vec::new();
        let mut report = |sets: &mut DisjointSets, hashes: &[u64], name: Vertex, level: i64| {
            let hash = hashes[name as usize] ^ level as u64;
            if found.len() < MOST_AT_ONCE && sets.find(self.root) != name && !self.settled.contains(&hash) {
                found.push(Loose {
                    holds: vertices.clone().map(|vertex| sets.find(vertex) == name).collect(),
                    level,
                    hash,
                });
            }
        };
        let edges = self.costs.iter().copied().zip(graph.edges().iter().map(|edge| edge.ends));
        let mut edges: Vec<_> = edges.filter(|(_, ends)| ends.iter().all(|&end| is_chosen(end))).collect();
        edges.sort_unstable();
        let mut sets = DisjointSets::new(vertices.len());
        let mut random = Pcg64Mcg::new(1);
        let mut hashes: Vec<u64> = vertices.clone().map(|_| random.random()).collect();
        // The level at which each set was formed. Single vertices and small sets of terminals have their rows already.
        let mut sizes = vec![1; vertices.len()];
        let mut formed: Vec<Option<i64>> = vec![None; vertices.len()];
        for (level, ends) in edges {
            let names = ends.map(|end| sets.find(end));
            if names[0] == names[1] {
                continue;
            }
            let is_far = |since: &i64| (level - since) as f32 > LEAST_SURCHARGE * self.typical_price;
            for name in names {
                if formed[name as usize].as_ref().is_some_and(is_far) {
                    report(&mut sets, &hashes, name, level - 1);
                }
            }
            sets.join(names);
            hashes[names[0] as usize] ^= hashes[names[1] as usize];
            sizes[names[0] as usize] += sizes[names[1] as usize];
            let is_mixed = |&name: &Vertex| formed[name as usize].is_some() || !graph.is_terminal(name);
            formed[names[0] as usize] =
                (names.iter().any(is_mixed) || sizes[names[0] as usize] > MOST_MEMBERS).then_some(level);
        }
        for name in vertices.clone() {
            if let Some(since) = formed[name as usize].filter(|_| sets.find(name) == name) {
                report(&mut sets, &hashes, name, since + self.typical_price as i64);
            }
        }
        found
    }

    fn border(&self, graph: &Graph, set: &Loose) -> Border {
        let is_tie =
            |next: &Neighbour| set.holds[next.vertex as usize] && self.costs[next.edge as usize] <= set.level;
        let mut border =
            Border { is_outside: vec![false; set.holds.len()], rim: Vec::new(), crossing: Vec::new() };
        border.is_outside[self.root as usize] = true;
        let mut pending = vec![self.root];
        while let Some(tail) = pending.pop() {
            for &next in graph.neighbours(tail) {
                if set.holds[next.vertex as usize] {
                    border.crossing.push((next.vertex, Neighbour { vertex: tail, ..next }));
                } else if border.is_outside[next.vertex as usize] {
                    continue;
                } else if !graph.is_terminal(next.vertex) && graph.neighbours(next.vertex).iter().any(is_tie)
                {
                    border.rim.push(next.vertex);
                } else {
                    border.is_outside[next.vertex as usize] = true;
                    pending.push(next.vertex);
                }
            }
        }
        border.rim.sort_unstable();
        border.rim.dedup();
        // A vertex that has only dear ways in, from terminals, is harder to pass than to buy, so its arcs make the stronger row.
        border.rim.retain(|&head| {
            let ways_in =
                || graph.neighbours(head).iter().filter(|from| border.is_outside[from.vertex as usize]);
            let is_easy = ways_in().any(|from| {
                !graph.is_terminal(from.vertex) || (self.spare(head, from) as f32) < self.typical_price / 2.0
            });
            border.crossing.extend(ways_in().filter(|_| !is_easy).map(|&from| (head, from)));
            is_easy
        });
        border
    }

    /// The cut holds all that the root does not reach around the set and its rim.
    fn add_cut(&mut self, graph: &Graph, set: &Loose, shares: &[f32]) {
        let Border { is_outside, rim, crossing } = self.border(graph, set);
        let share = |vertex: Vertex| shares[vertex as usize];
        let is_member = |vertex: &Vertex| !is_outside[*vertex as usize] && rim.binary_search(vertex).is_err();
        let mut members: Vec<Vertex> = (0..graph.vertex_count() as Vertex).filter(is_member).collect();
        // The row binds if its first member is in, so that is the likeliest one.
        let rank = |vertex: Vertex| {
            (graph.is_terminal(vertex), (8.0 * share(vertex)).round() as u32, graph.neighbours(vertex).len())
        };
        let first =
            (0..members.len()).max_by_key(|&index| rank(members[index])).expect("the set is not empty");
        members.swap(0, first);
        let violation = share(members[0]) - rim.iter().copied().map(share).sum::<f32>();
        let is_known = |row: &Row| row.members == members && row.choices == rim;
        let mut ways_in: Vec<_> =
            crossing.into_iter().map(|(head, from)| self.dear_arc(graph, head, from)).collect();
        ways_in.sort_unstable_by_key(|arc| arc.ends);
        ways_in.dedup_by_key(|arc| arc.ends);
        let least_price = self.typical_price * PRICE_PER_ARC * ways_in.len() as f32;
        let is_useless = ways_in.iter().any(|arc| (arc.price as f32) < least_price)
            || self.rows[self.first_cut..].iter().any(is_known);
        if violation < LEAST_VIOLATION {
            return;
        } else if self.settled.len() > MEMORY * graph.edges().len() {
            self.settled.clear();
        }
        self.settled.insert(set.hash);
        if is_useless {
            return;
        }
        let arcs = ways_in.into_iter().map(|arc| self.column_of(arc)).collect();
        self.rows.push(Row { members, choices: rim, arcs, penalty: HARD });
    }

    fn spare(&self, head: Vertex, from: &Neighbour) -> i64 {
        self.spare[arc(from.edge, from.vertex, head)]
    }

    fn dear_arc(&self, graph: &Graph, head: Vertex, mut from: Neighbour) -> DearArc {
        // A non-terminal's arcs from terminals cross the same rows, so the cheapest of like ones stands for them all.
        if !graph.is_terminal(head) && graph.is_terminal(from.vertex) {
            let size = |from: &Neighbour| self.spare(head, from).checked_ilog2();
            let alike = graph
                .neighbours(head)
                .iter()
                .filter(|other| graph.is_terminal(other.vertex) && size(other) == size(&from));
            from = alike.copied().min_by_key(|other| self.spare(head, other)).unwrap_or(from);
        }
        DearArc { ends: [from.vertex, head], price: self.spare(head, &from) }
    }

    fn column_of(&mut self, arc: DearArc) -> u32 {
        let [tail, head] = arc.ends;
        self.work += self.dear_arcs.len() as u64;
        if let Some(known) = self.dear_arcs.iter().position(|known| known.ends == [tail, head]) {
            return known as u32;
        }
        let column = self.dear_arcs.len() as u32;
        self.dear_arcs.push(arc);
        for row in self.rows[..self.first_cut].iter_mut().filter(|row| !row.choices.is_empty()) {
            if row.members.contains(&head) && !row.members.contains(&tail) && !row.choices.contains(&tail) {
                row.arcs.push(column);
            }
        }
        self.work += 5 * self.first_cut as u64;
        column
    }
}
