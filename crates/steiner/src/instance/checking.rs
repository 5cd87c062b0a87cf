//! Whether a list of edges is a plan of the file, at the cost that it states.

use super::{Instance, StatedEdge};
use crate::disjoint_sets::DisjointSets;
use crate::format::Amount;
use crate::graph::{EdgeId, Vertex};

/// Why a list of edges is not a tree of the stated cost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongAnswer {
    #[error("the file has no edge between {from} and {to} that costs {cost}")]
    NoSuchEdge { from: u32, to: u32, cost: Amount },
    #[error("the edge between {from} and {to} closes a cycle")]
    Cycle { from: u32, to: u32 },
    #[error("vertex {0} is not connected to the rest of the tree")]
    Disconnected(u32),
    #[error("vertex {0} is a group, so it has one edge if it is served, and never more")]
    Group(u32),
    #[error("the edges cost {actual}, not {stated}")]
    WrongCost { stated: Amount, actual: Amount },
}

impl Instance {
    /// Checks that the edges are the file's, form one tree that holds every terminal, or several that each hold a root,
    /// and add up to `cost` with the prizes that they forgo.
    /// All costs are as they are shown, without [tolls](Tolls).
    pub fn check(&self, edges: &[StatedEdge], cost: &Amount) -> Result<(), WrongAnswer> {
        let (mut plan, mut stated) = (Vec::new(), Vec::new());
        for &(from, to, ref cost) in edges {
            stated.push((from, to, cost.plus(self.tolls.between(from, to))));
            let edge = stated.last().and_then(|(.., stated)| self.find_edge(from, to, stated));
            let ends =
                edge.and_then(|_| Some([self.numbering.vertex_of(from)?, self.numbering.vertex_of(to)?]));
            plan.push(ends.ok_or_else(|| WrongAnswer::NoSuchEdge { from, to, cost: cost.clone() })?);
        }
        self.check_shape(&plan)?;
        match self.total(&stated).less(self.tolls.total()) {
            actual if actual == *cost => Ok(()),
            actual => Err(WrongAnswer::WrongCost { stated: cost.clone(), actual }),
        }
    }

    /// Of edges that the graph has.
    pub fn check_shape(&self, plan: &[[Vertex; 2]]) -> Result<(), WrongAnswer> {
        let mut sets = DisjointSets::new(self.graph.vertex_count());
        let mut members = self.graph.terminals().to_vec();
        let mut degrees = vec![0u32; self.graph.vertex_count()];
        for &ends in plan {
            if !sets.join(ends) && self.protected().is_empty() {
                let [from, to] = ends.map(|end| self.number_of(end));
                return Err(WrongAnswer::Cycle { from, to });
            }
            members.push(ends[0]);
            ends.iter().for_each(|&end| degrees[end as usize] += 1);
        }
        let is_amiss = |&&group: &&Vertex| {
            !(u32::from(self.graph.is_terminal(group))..=1).contains(&degrees[group as usize])
        };
        if let Some(&group) = self.sites.groups.iter().find(is_amiss) {
            return Err(WrongAnswer::Group(self.number_of(group)));
        }
        self.sites.roots.windows(2).for_each(|pair| _ = sets.join([pair[0], pair[1]]));
        let stray = first_stray(&mut sets, members.into_iter());
        stray.map_or(Ok(()), |stray| Err(WrongAnswer::Disconnected(self.number_of(stray))))
    }

    /// The first of the file's edges between these two numbers that has this stated cost, and is the shortest.
    pub fn find_edge(&self, from: u32, to: u32, cost: &Amount) -> Option<EdgeId> {
        let length = |edge: EdgeId| self.routes.as_ref().map(|routes| routes.lengths[edge as usize]);
        let alike = self.edges_between(from, to).filter(|&edge| self.stated_cost(edge) == *cost);
        alike.min_by_key(|&edge| (length(edge), edge))
    }

    /// Those between two numbers, in the file's order.
    pub fn edges_between(&self, from: u32, to: u32) -> impl Iterator<Item = EdgeId> {
        self.vertex_of(from).zip(self.vertex_of(to)).into_iter().flat_map(|(from, to)| {
            let mut ends = [from, to];
            ends.sort_by_key(|&end| self.graph.neighbours(end).len());
            self.graph
                .neighbours(ends[0])
                .iter()
                .filter(move |next| next.vertex == ends[1])
                .map(|next| next.edge)
        })
    }
}

/// The first vertex that is not in one set with those before it.
fn first_stray(sets: &mut DisjointSets, mut vertices: impl Iterator<Item = Vertex>) -> Option<Vertex> {
    let home = sets.find(vertices.next()?);
    vertices.find(|&vertex| sets.find(vertex) != home)
}
