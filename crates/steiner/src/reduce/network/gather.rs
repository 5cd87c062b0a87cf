//! Makes a cluster meet the rest of the network at one vertex.

use super::{Network, Wire};
use crate::graph::{Role, Vertex};
use proof::format::Step;
use rustc_hash::FxHashSet;

impl Network {
    /// Moves every edge that leaves the `members` to the first. Some optimum must join those that it leaves from inside.
    /// Every tree then does, so a moved edge still stands for the same edges of the instance.
    pub fn gather(&mut self, members: &[Vertex]) {
        if !self.trail.attempt(|| Some(Step::Gather { vertices: members.to_vec() })) {
            return;
        }
        let inside: FxHashSet<Vertex> = members.iter().copied().collect();
        let links = members[1..].iter().flat_map(|&rim| self.links(rim).iter().map(move |&link| (rim, link)));
        for (rim, exit) in links.filter(|(_, link)| !inside.contains(&link.vertex)).collect::<Vec<_>>() {
            self.set_role(members[0], self.role(members[0]).merged(self.role(rim)));
            self.set_role(rim, Role::Terminal);
            let ends = [members[0], exit.vertex];
            if let Some(wire) = self.detach(exit.edge)
                && self.make_room(ends, wire.cost)
            {
                self.attach(exit.edge, Wire { ends, ..wire });
            }
        }
    }
}
