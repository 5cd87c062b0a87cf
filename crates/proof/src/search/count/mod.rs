//! How many non-terminals every tree has.
//!
//! Merge the terminals that edges join into groups. If there are several, a tree's non-terminals touch them all, and
//! can be ordered so that each but the first is next to an earlier one, or shares a group with one. The groups that
//! they both touch are not new.

#[cfg(test)]
mod tests;

use super::problem::Problem;
use crate::sets::Sets;

/// Overlaps are measured only if that takes at most this many steps for each edge.
const MOST_STEPS_PER_EDGE: usize = 64;

impl Problem {
    pub(super) fn least_non_terminals(&self) -> u64 {
        let vertices = 0..self.is_terminal.len();
        let mut sets = Sets::new(vertices.len());
        let mut is_linked = vec![false; vertices.len()];
        for &([a, b], _) in &self.edges {
            match [a, b].map(|end| self.is_terminal[end as usize]) {
                [true, true] => _ = sets.join(a, b, 0),
                [false, false] => [is_linked[a as usize], is_linked[b as usize]] = [true; 2],
                _ => {}
            }
        }
        // For a non-terminal its groups, and for the name of a group its non-terminals.
        let mut touches = vec![Vec::new(); vertices.len()];
        for &([a, b], _) in &self.edges {
            if self.is_terminal[a as usize] != self.is_terminal[b as usize] {
                let [a, b] = [a, b].map(|end| sets.root(end) as usize);
                touches[a].push(b);
                touches[b].push(a);
            }
        }
        for list in &mut touches {
            list.sort_unstable();
            list.dedup();
        }
        let groups: Vec<usize> = vertices
            .clone()
            .filter(|&vertex| self.is_terminal[vertex] && sets.root(vertex as _) as usize == vertex)
            .collect();
        let steps: usize = groups.iter().map(|&group| touches[group].len().pow(2)).sum();
        let is_affordable = steps <= MOST_STEPS_PER_EDGE * self.edges.len();
        let (mut gains, mut largest_overlap) = (Vec::new(), 0);
        for vertex in vertices.filter(|&vertex| !self.is_terminal[vertex] && !touches[vertex].is_empty()) {
            let overlap = match (is_linked[vertex], is_affordable) {
                (true, _) => 0,
                (false, true) => least_overlap(vertex, &touches),
                (false, false) => 1,
            };
            gains.push(touches[vertex].len() - overlap);
            largest_overlap = largest_overlap.max(overlap);
        }
        if groups.len() < 2 {
            return 0;
        }
        // The first overlaps nothing.
        gains.sort_unstable();
        let (mut count, mut touched) = (0, largest_overlap);
        while let Some(gain) = gains.pop().filter(|_| count == 0 || touched < groups.len()) {
            (count, touched) = (count + 1, touched + gain);
        }
        count
    }
}

/// The fewest groups that `vertex` shares with another non-terminal, among those that share any.
fn least_overlap(vertex: usize, touches: &[Vec<usize>]) -> usize {
    let mut others: Vec<usize> = touches[vertex]
        .iter()
        .flat_map(|&group| &touches[group])
        .copied()
        .filter(|&other| other != vertex)
        .collect();
    others.sort_unstable();
    others.chunk_by(|a, b| a == b).map(<[_]>::len).min().unwrap_or(0)
}
