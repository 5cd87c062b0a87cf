//! The changes that dominance makes.

use super::{Network, Wire};
use crate::graph::{Neighbour, Role, Vertex};
use proof::format::{Rooting, Step};

impl Network {
    /// `gone` must have a cheapest edge to each of `kept`'s neighbours. Each edge of `kept` then stands for both.
    pub fn merge_leaves(&mut self, kept: Vertex, gone: Vertex) {
        if !self.trail.attempt(|| Some(Step::Merge { kept, gone })) {
            return;
        }
        for link in self.links(kept).to_vec() {
            let twin = self.link_between(gone, link.vertex).and_then(|twin| self.detach(twin.edge));
            if let Some((wire, twin)) = self.detach(link.edge).zip(twin) {
                let origin = self.history.join([wire.origin, twin.origin]);
                self.attach(link.edge, Wire { cost: wire.cost + twin.cost, origin, ..wire });
            }
        }
        self.isolate(gone);
        self.set_role(gone, Role::Junction);
    }

    /// Deletes these of a leaf's edges. Every way from `anchor` to their far ends must pass a neighbour as cheap.
    pub fn trim_leaf(&mut self, leaf: Vertex, anchor: Vertex, inner: &[Neighbour]) {
        if !self.trail.attempt(|| {
            Some(Step::Trim { leaf, anchor, inner: inner.iter().map(|link| link.vertex).collect() })
        }) {
            return;
        }
        inner.iter().for_each(|link| _ = self.detach(link.edge));
    }

    /// The hub keeps its edges to leaves and to these places, which are sorted. So does the anchor, if it can follow.
    pub fn keep_places(
        &mut self,
        [hub, anchor]: [Vertex; 2],
        kept: &[Vertex],
        witness: impl FnOnce(&[Vertex]) -> Rooting,
    ) {
        if !self.trail.attempt(|| Some(Step::Root(witness(kept).into()))) {
            return;
        }
        let cheapest = self.links(anchor).iter().map(|link| link.cost).min();
        let follows =
            kept.iter().all(|&place| self.link_between(anchor, place).map(|link| link.cost) == cheapest);
        let mut needless =
            Vec::from_iter(self.links(hub).iter().filter(|link| !self.is_leaf(link.vertex)).copied());
        needless.extend(self.links(anchor).iter().filter(|link| follows && link.vertex != hub));
        needless.retain(|link| kept.binary_search(&link.vertex).is_err());
        needless.into_iter().for_each(|link| _ = self.detach(link.edge));
    }

    /// Deletes a non-terminal whose edges `by` can take over.
    pub fn delete_dominated(&mut self, vertex: Vertex, by: Vertex) {
        if !self.trail.attempt(|| Some(Step::Dominate { vertex, by })) {
            return;
        }
        self.isolate(vertex);
    }
}
