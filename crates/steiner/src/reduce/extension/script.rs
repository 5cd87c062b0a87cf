//! The cases behind a verdict. A prober writes them as it goes over a test again, once that has succeeded.
//!
//! The checker's edges that are assumed in are those of the subtree, in the order of its members.

use super::subtree::Subtree;
use crate::bits::ones;
use crate::graph::{Neighbour, Vertex};
use crate::reduce::distances::{Distance, Distances};
use proof::format::{Case, Cases};
use rustc_hash::FxHashMap;
use search::Cost;

/// A price that an exchange relies on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Join {
    ends: [Vertex; 2],
    price: Cost,
    is_implied: bool,
}

#[derive(Default)]
pub(super) struct Script {
    /// Until it is finished, a `Mend` names one of the joins.
    pub cases: Vec<Case>,
    joins: Vec<Join>,
    /// These two only keep their memory from one use to the next.
    numbers: FxHashMap<Join, u32>,
    spare: Vec<Case>,
}

impl Script {
    pub fn mend(&mut self, [a, b]: [Vertex; 2], distance: Distance, may_be_implied: bool) {
        let is_implied = may_be_implied && distance.implied < distance.plain;
        let price = if is_implied { distance.implied } else { distance.plain };
        self.cases.push(Case::Mend(self.joins.len() as u32));
        self.joins.push(Join { ends: [a.min(b), a.max(b)], price, is_implied });
    }

    /// Takes away the edges from these members to their parents.
    pub fn exchange(&mut self, members: u32) {
        self.cases.push(Case::Exchange(members >> 1));
    }

    /// `link` leads on from `leaf`, and has a shortcut to `target`. That replaces the dearest stretch between them.
    /// Unless the link goes alone, it is a stretch by itself.
    pub fn shortcut(
        &mut self,
        tree: &Subtree,
        (leaf, link): (usize, &Neighbour),
        goes_alone: bool,
        target: usize,
        distance: Distance,
    ) {
        let mut stretch = (link.cost, 1 << tree.members.len());
        let (mut dearest, mut here) = (stretch, leaf);
        let above_target = tree.ancestors(target);
        while here != target {
            if if here == leaf { !goes_alone } else { tree.members[here].degree > 2 } {
                stretch = (0, 0);
            }
            // Members come after their parents.
            let child =
                ones(above_target >> here >> 1 << here << 1).next().filter(|_| above_target >> here & 1 == 1);
            let (edge, next) = child.map_or((here, tree.members[here].parent), |child| (child, child));
            stretch = (stretch.0.saturating_add(tree.members[edge].cost), stretch.1 | 1 << edge);
            (dearest, here) = (dearest.max(stretch), next);
        }
        self.mend([link.vertex, tree.members[target].vertex], distance, true);
        self.exchange(dearest.1);
    }

    /// Puts the cases of all choices of edges into a tree that splits on each in turn. They are the last ones written,
    /// from `start` on, and `spans` has the range of each choice.
    pub fn arrange(&mut self, start: usize, edges: &[[Vertex; 2]], spans: &[[usize; 2]]) {
        self.spare.clear();
        let mut choice = (1usize << edges.len()) - 1;
        let mut next = 0;
        loop {
            self.spare.extend(edges[next..].iter().copied().map(Case::Split));
            self.spare.extend(&self.cases[spans[choice][0]..spans[choice][1]]);
            // The last edge that is in goes out, and those after it come in again.
            let Some(last) = choice.checked_ilog2() else { break };
            next = last as usize + 1;
            choice = choice ^ 1 << last | ((1 << edges.len()) - (1 << next));
        }
        self.cases.truncate(start);
        self.cases.append(&mut self.spare);
    }

    /// Finds the walks, and leaves the script empty. It fails only if a price is beyond all distances.
    pub fn finish(&mut self, distances: &Distances) -> Option<Cases> {
        let (mut walks, mut list) = (Vec::new(), self.cases.clone());
        self.numbers.clear();
        for case in &mut list {
            if let Case::Mend(number) = case {
                let join = self.joins[*number as usize];
                *number = *self.numbers.entry(join).or_insert_with(|| {
                    walks.push(distances.walk(join.ends, join.price, join.is_implied));
                    walks.len() as u32 - 1
                });
            }
        }
        self.cases.clear();
        self.joins.clear();
        Some(Cases { walks: walks.into_iter().collect::<Option<_>>()?, list })
    }
}
