//! Depth-first branch and bound on the cover that a graph contains.
//!
//! A node bounds both children of several vertices. A child that closes decides its vertex, and the node looks
//! again. Once none does, it branches on the vertex whose children gain most.

mod node;

use super::Searcher;
use crate::bound::subgraph::Status;
use crate::evidence::Notes;
use crate::part::Part;
use crate::tuning::COVER_BYTES_PER_ITEM;
use node::{Node, Progress};
use search::{Code, Context, Decision, Expansion};
use std::sync::Arc;

pub struct CoverCursor {
    part: Arc<Part>,
    notes: Notes,
    /// From the root.
    code: Code,
    /// It is made when first expanded, since that takes time and the best tree.
    node: Option<Node>,
    arrival: Arrival,
}

/// How the cursor came to its code, unless the node is there already.
#[derive(Clone, Copy)]
enum Arrival {
    Jumped,
    Descended,
    Entered,
}

impl CoverCursor {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        Self { part, notes, code: Code::new(), node: None, arrival: Arrival::Jumped }
    }

    /// Brings the node to the code, and says whether it is open. `None` if there is no room to make it.
    fn enter(&mut self, context: &dyn Context) -> Option<bool> {
        let is_open = match (&mut self.node, self.arrival) {
            (None, _) => {
                let size = self.part.graph.vertex_count() + self.part.graph.edges().len();
                search::with_room(COVER_BYTES_PER_ITEM * size, || {
                    let node = Node::new(self.part.clone(), self.notes.clone(), context);
                    self.node.insert(node).rebuild(&self.code, context)
                })?
            }
            (Some(node), Arrival::Jumped) => node.rebuild(&self.code, context),
            (Some(node), Arrival::Descended) => node.inherit(&self.code, context),
            (Some(_), Arrival::Entered) => true,
        };
        self.arrival = Arrival::Entered;
        Some(is_open)
    }
}

impl Searcher for CoverCursor {
    fn jump(&mut self, code: &[Decision]) {
        (self.code, self.arrival) = (code.to_vec(), Arrival::Jumped);
    }

    fn expand(&mut self, context: &mut dyn Context, until: u64) -> Option<Expansion> {
        loop {
            let is_open = self.enter(context)?;
            let Some(node) = self.node.as_mut().filter(|_| !context.interrupted()) else {
                return Some(Expansion::Interrupted);
            };
            match if is_open { node.look(self.code.len(), context) } else { Progress::Closed } {
                Progress::Closed => return Some(Expansion::Closed),
                Progress::Split(decision) => return Some(Expansion::Split(decision)),
                Progress::NewRows => self.arrival = Arrival::Jumped,
                Progress::Narrowed => {}
            }
            if node.work() >= until {
                return None;
            }
        }
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        self.arrival = Arrival::Descended;
    }

    fn ascend(&mut self) {
        self.code.pop();
    }

    fn useful_edges(&self) -> Vec<bool> {
        let is_out = |end| self.node.as_ref().is_some_and(|node| node.status(end) == Status::Out);
        self.part.graph.edges().iter().map(|edge| !edge.ends.into_iter().any(is_out)).collect()
    }

    fn work(&self) -> u64 {
        self.node.as_ref().map_or(0, Node::work)
    }
}
