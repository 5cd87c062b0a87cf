//! Two textbook exact methods, which the tests hold against each other.

use crate::{Case, Components};

impl Case {
    /// The optimum in units of `10^-decimals`, or `None` if the terminals cannot be connected.
    /// It takes time exponential in the number of terminals or of other vertices, whichever is cheaper.
    pub fn optimum(&self) -> Option<u64> {
        let others = self.vertices - self.terminals.len();
        if 2 * others <= 3 * self.terminals.len() { self.by_vertex_sets() } else { self.by_terminal_sets() }
    }

    /// The cheapest spanning forest that connects the terminals, over every set of other vertices.
    fn by_vertex_sets(&self) -> Option<u64> {
        let others: Vec<u32> =
            (0..self.vertices as u32).filter(|vertex| !self.terminals.contains(vertex)).collect();
        let mut edges = self.edges.clone();
        edges.sort_by_key(|edge| edge.2);
        let mut present = vec![true; self.vertices];
        let forest_cost = |set: u64| {
            for (bit, &vertex) in others.iter().enumerate() {
                present[vertex as usize] = set >> bit & 1 == 1;
            }
            let mut components = Components::new(self.vertices);
            let usable = edges.iter().filter(|edge| present[edge.0 as usize] && present[edge.1 as usize]);
            let forest = usable.filter(|edge| components.join(edge.0, edge.1));
            let cost: u128 = forest.map(|edge| u128::from(edge.2)).sum();
            u64::try_from(cost).ok().filter(|_| components.connects(&self.terminals))
        };
        (0..1u64 << others.len()).filter_map(forest_cost).min()
    }

    /// Dreyfus and Wagner (1971): `cost[set][vertex]` is the cheapest tree on a set of terminals and a vertex.
    fn by_terminal_sets(&self) -> Option<u64> {
        let mut cost = vec![vec![u64::MAX; self.vertices]; 1 << self.terminals.len()];
        for (bit, &terminal) in self.terminals.iter().enumerate() {
            cost[1 << bit][terminal as usize] = 0;
        }
        for set in 1..cost.len() {
            let mut row = cost[set].clone();
            let mut subset = (set - 1) & set;
            while subset > 0 {
                for (vertex, best) in row.iter_mut().enumerate() {
                    *best = cost[subset][vertex].saturating_add(cost[set ^ subset][vertex]).min(*best);
                }
                subset = (subset - 1) & set;
            }
            while self.relax_edges(&mut row) {}
            cost[set] = row;
        }
        Some(cost[cost.len() - 1][self.terminals[0] as usize]).filter(|&cost| cost != u64::MAX)
    }

    fn relax_edges(&self, row: &mut [u64]) -> bool {
        let mut changed = false;
        for &(a, b, cost) in &self.edges {
            for (from, to) in [(a as usize, b as usize), (b as usize, a as usize)] {
                if row[from].saturating_add(cost) < row[to] {
                    row[to] = row[from] + cost;
                    changed = true;
                }
            }
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use crate::Case;

    #[test]
    fn a_star_beats_the_triangle_around_it() {
        let edges = vec![(0, 1, 5), (1, 2, 5), (0, 2, 5), (0, 3, 3), (1, 3, 3), (2, 3, 3)];
        let case = Case { vertices: 4, edges, terminals: vec![0, 1, 2], decimals: 0 };
        assert_eq!(case.optimum(), Some(9));
    }

    #[test]
    fn both_methods_agree() {
        let cases = (0..600).map(Case::small).chain((0..100).map(Case::tied));
        for case in cases.filter(|case| case.terminals.len() <= 9) {
            assert_eq!(case.by_vertex_sets(), case.by_terminal_sets(), "{}", case.stp());
        }
    }

    #[test]
    fn only_the_small_family_has_infeasible_cases() {
        assert!((0..200).any(|seed| Case::small(seed).optimum().is_none()));
        assert!(
            (0..200)
                .flat_map(|seed| [Case::tied(seed), Case::sparse(seed)])
                .all(|case| case.optimum().is_some())
        );
    }
}
