//! Rows for the sets that a solution of the model leaves cut off (node separators, as in Fischetti et al. 2017).
//!
//! The tree enters such a set through a non-terminal on its rim, or by a dear arc. Other rows may have counted on
//! that arc's cost already, so the arc becomes a column of its own, in every row that it can meet.

use super::grain::HARD;
use super::loose::Loose;
use super::model::{DearArc, Model, Row};
use crate::bound::arc;
use crate::graph::{Graph, Neighbour, Vertex};
use crate::tuning::{COVER_CUT_ENTRIES_PER_EDGE, COVER_CUT_LEAST_VIOLATION, COVER_CUT_PRICE_PER_ARC};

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
    pub fn separate(
        &mut self,
        graph: &Graph,
        shares: &[f32],
        least_share: f32,
        stop: &dyn Fn() -> bool,
    ) -> bool {
        let before = self.rows.len();
        let size = |row: &Row| row.members.len() + row.choices.len() + row.arcs.len();
        if self.rows[self.first_cut..].iter().map(size).sum::<usize>()
            <= COVER_CUT_ENTRIES_PER_EDGE * graph.edges().len()
        {
            let sets = self.loose_sets(graph, |vertex| shares[vertex as usize] > least_share);
            self.work += (40 + 20 * sets.len() as u64) * graph.edges().len() as u64;
            sets.iter().take_while(|_| !stop()).for_each(|set| self.add_cut(graph, set, shares, stop));
        }
        self.rows.len() > before
    }

    fn border(&self, graph: &Graph, set: &Loose) -> Border {
        let is_tie =
            |next: &Neighbour| set.holds[next.vertex as usize] && self.costs[next.edge as usize] <= set.level;
        let mut border =
            Border { is_outside: vec![false; set.holds.len()], rim: Vec::new(), crossing: Vec::new() };
        border.is_outside[self.root as usize] = true;
        let (mut pending, mut is_rim) = (vec![self.root], vec![false; set.holds.len()]);
        while let Some(tail) = pending.pop() {
            for &next in graph.neighbours(tail) {
                if set.holds[next.vertex as usize] {
                    border.crossing.push((next.vertex, Neighbour { vertex: tail, ..next }));
                } else if border.is_outside[next.vertex as usize] || is_rim[next.vertex as usize] {
                    continue;
                } else if !graph.is_terminal(next.vertex) && graph.neighbours(next.vertex).iter().any(is_tie)
                {
                    is_rim[next.vertex as usize] = true;
                    border.rim.push(next.vertex);
                } else {
                    border.is_outside[next.vertex as usize] = true;
                    pending.push(next.vertex);
                }
            }
        }
        border.rim.sort_unstable();
        // If a vertex has only dear ways in, from terminals, those arcs make a stronger row than it does.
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
    fn add_cut(&mut self, graph: &Graph, set: &Loose, shares: &[f32], stop: &dyn Fn() -> bool) {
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
        if share(members[0]) - rim.iter().copied().map(share).sum::<f32>() < COVER_CUT_LEAST_VIOLATION {
            return;
        } else if self.settled.len() > COVER_CUT_ENTRIES_PER_EDGE * graph.edges().len() {
            self.settled.clear();
        }
        self.settled.insert(set.hash);
        let stand_in = |(head, from)| {
            (
                head,
                self.arcs_like(graph, head, from).min_by_key(|other| self.spare(head, other)).unwrap_or(from),
            )
        };
        let mut ways_in: Vec<_> = crossing.into_iter().map(stand_in).collect();
        ways_in.sort_unstable_by_key(|&(head, from)| [from.vertex, head]);
        ways_in.dedup_by_key(|(head, from)| [from.vertex, *head]);
        let least_price = self.typical_price * COVER_CUT_PRICE_PER_ARC * ways_in.len() as f32;
        let is_known =
            self.rows[self.first_cut..].iter().any(|row| row.members == members && row.choices == rim);
        if !is_known && ways_in.iter().all(|(head, from)| self.spare(*head, from) as f32 >= least_price) {
            let column = |(head, from)| (!stop()).then(|| self.column_of(graph, head, from));
            let arcs: Option<Vec<u32>> = ways_in.into_iter().map(column).collect();
            self.rows.extend(arcs.map(|arcs| Row { members, choices: rim, arcs, penalty: HARD }));
            self.stated = None;
        }
    }

    fn spare(&self, head: Vertex, from: &Neighbour) -> i64 {
        self.spare[arc(from.edge, from.vertex, head)]
    }

    /// A non-terminal's arcs from terminals mostly cross the same rows, so the cheapest of like ones stands for all.
    fn arcs_like(&self, graph: &Graph, head: Vertex, from: Neighbour) -> impl Iterator<Item = Neighbour> {
        let size = move |from: &Neighbour| self.spare(head, from).checked_ilog2();
        let has_likes = !graph.is_terminal(head) && graph.is_terminal(from.vertex);
        let around = if has_likes { graph.neighbours(head) } else { &[] };
        let is_like = move |other: &Neighbour| graph.is_terminal(other.vertex) && size(other) == size(&from);
        around.iter().copied().filter(is_like).chain((!has_likes).then_some(from))
    }

    fn column_of(&mut self, graph: &Graph, head: Vertex, from: Neighbour) -> u32 {
        let tail = from.vertex;
        self.work += self.dear_arcs.len() as u64;
        if let Some(known) = self.dear_arcs.iter().position(|known| known.ends == [tail, head]) {
            return known as u32;
        }
        let column = self.dear_arcs.len() as u32;
        let mut tails: Vec<Vertex> = self.arcs_like(graph, head, from).map(|like| like.vertex).collect();
        tails.sort_unstable();
        self.tails_of_dear_arcs.push(tails);
        self.dear_arcs.push(DearArc { ends: [tail, head], price: self.spare(head, &from) });
        for row in self.rows[..self.first_cut].iter_mut().filter(|row| !row.choices.is_empty()) {
            if row.members.contains(&head) && !row.members.contains(&tail) && !row.choices.contains(&tail) {
                row.arcs.push(column);
            }
        }
        self.work += 5 * self.first_cut as u64;
        column
    }
}
