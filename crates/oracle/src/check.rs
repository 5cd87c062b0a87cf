//! Whether an answer is a tree that connects the terminals.

use crate::{Case, Components};

impl Case {
    /// The cost of a tree given as an answer gives it: `(from, to, cost)`, with vertices counted from 1.
    /// Costs are in units of `10^-decimals`; see [`Case::parse_cost`].
    pub fn check_tree(&self, tree: &[(u32, u32, u64)]) -> Result<u64, String> {
        let index_of = |&(from, to, cost): &(u32, u32, u64)| {
            let (a, b) = (from.wrapping_sub(1), to.wrapping_sub(1));
            let index = self.edges.iter().position(|&edge| edge == (a, b, cost) || edge == (b, a, cost));
            index.ok_or(format!("there is no edge {from}-{to} of cost {cost}"))
        };
        self.check_edge_indices(tree.iter().map(index_of).collect::<Result<Vec<_>, _>>()?)
    }

    /// The cost of a tree given as indices into `edges`.
    pub fn check_edge_indices(&self, tree: impl IntoIterator<Item = usize>) -> Result<u64, String> {
        let mut components = Components::new(self.vertices);
        let mut needed = self.terminals.clone();
        let mut total = 0;
        for index in tree {
            let &(from, to, cost) = self.edges.get(index).ok_or(format!("there is no edge {index}"))?;
            if !components.join(from, to) {
                return Err(format!("edge {}-{} closes a cycle", from + 1, to + 1));
            }
            needed.push(from);
            total += cost;
        }
        if components.connects(&needed) { Ok(total) } else { Err("the tree is not connected".into()) }
    }
}

#[cfg(test)]
mod tests {
    use crate::Case;

    #[test]
    fn only_connected_trees_of_real_edges_pass() {
        let edges = vec![(0, 1, 2), (1, 2, 3), (0, 2, 9), (3, 4, 1)];
        let case = Case { vertices: 5, edges, terminals: vec![0, 2], decimals: 0 };
        assert_eq!(case.check_tree(&[(2, 1, 2), (2, 3, 3)]), Ok(5));
        assert!(case.check_tree(&[(1, 2, 2)]).is_err());
        assert!(case.check_tree(&[(1, 3, 8)]).is_err());
        assert!(case.check_tree(&[(1, 3, 9), (4, 5, 1)]).is_err());
        assert!(case.check_tree(&[(1, 2, 2), (2, 3, 3), (1, 3, 9)]).is_err());
    }
}
