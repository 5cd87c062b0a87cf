//! Makes a cluster meet the rest of the network at one vertex.

use super::{Network, Wire};
use crate::graph::Vertex;
use proof::format::Step;
use rustc_hash::FxHashSet;

impl Network {
    /// Moves every edge that leaves the `members` to the first. Some optimum must join those that it leaves from inside.
    /// Every tree then does, so a moved edge still stands for the same edges of the instance.
    pub fn gather(&mut self, members: &[Vertex]) {
        self.trail.take(|| Step::Gather { vertices: members.to_vec() });
        let inside: FxHashSet<Vertex> = members.iter().copied().collect();
        let links = members[1..].iter().flat_map(|&member| self.links(member));
        for exit in links.filter(|link| !inside.contains(&link.vertex)).copied().collect::<Vec<_>>() {
            let ends = [members[0], exit.vertex];
            if let Some(wire) = self.detach(exit.edge)
                && self.make_room(ends, wire.cost)
            {
                self.attach(exit.edge, Wire { ends, ..wire });
            }
        }
    }
}
