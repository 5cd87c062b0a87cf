//! A plan whose sites are all served at one spot of built cable needs no cable. It still keeps the way from there to a road,
//! or the next quarter would dig that again. Free cable is shown. Rented duct would have to be paid for, so it is
//! [kept apart](super::tapped).

use super::atlas::{Atlas, Laid};
use super::feed::{Feed, Incidence, Stop};
use crate::earth;
use crate::model::legend::Stretch;
use crate::price::role::Role;
use indexmap::IndexMap;
use steiner::format::Amount;

pub const BUILT: &[Role] = &[Role::Existing, Role::ExistingDrop];

impl Atlas {
    pub(super) fn with_its_spot(&self, laid: Vec<Laid>, stops: &[Stop]) -> Vec<Laid> {
        let mut laid = self.without_idle_ends(laid, stops);
        laid.extend(self.way_to_a_road(&laid, |edge| self.instance.graph().edges()[edge - 1].cost == 0));
        laid
    }

    /// The solver may take free cable that leads to no site. That is not shown, so it must not pass for the plan's cable.
    fn without_idle_ends(&self, laid: Vec<Laid>, stops: &[Stop]) -> Vec<Laid> {
        if !self.is_of_roads() || laid.iter().any(|own| own.cost != Amount::default()) {
            return laid;
        }
        let nodes = Feed::new(self, &laid, stops).nodes;
        let (mut is_beyond, mut is_idle) = (vec![false; nodes.len()], vec![false; laid.len()]);
        for (number, node) in nodes.iter().enumerate() {
            let Some((parent, edge)) = node.parent else { continue };
            is_beyond[number] = is_beyond[parent] || self.is_drawn(&laid[edge]);
            is_idle[edge] = is_beyond[number];
            if is_beyond[number] && node.sites > 0 {
                return laid;
            }
        }
        laid.into_iter().zip(is_idle).filter(|own| !own.1).map(|own| own.0).collect()
    }

    pub(super) fn is_drawn(&self, own: &Laid) -> bool {
        self.is_cable(own.edge) && earth::length(&self.polyline(own.edge, own.ends)) > 0.0
    }

    /// Empty if any of the `laid` edges is drawn.
    pub(super) fn way_to_a_road(&self, laid: &[Laid], may_take: impl Fn(&usize) -> bool) -> Vec<Laid> {
        if !self.is_of_roads() || laid.is_empty() || laid.iter().any(|own| self.is_drawn(own)) {
            return Vec::new();
        }
        let built = Vec::from_iter(self.edges_of(BUILT).filter(may_take));
        let on_roads = self.ends_of(self.edges_of(&[Role::Road]));
        let incidence = Incidence::of(&self.instance, built.iter().copied());
        // Breadth first: each vertex, with its edge and the vertex before it.
        let mut reached: IndexMap<_, _> =
            laid.iter().flat_map(|own| self.vertices(own.edge)).map(|end| (end, None)).collect();
        let mut next = 0;
        while let Some((&vertex, _)) = reached.get_index(next).filter(|own| !on_roads[*own.0 as usize]) {
            for (place, beyond) in incidence.edges_at(vertex) {
                reached.entry(beyond).or_insert(Some((built[place], vertex)));
            }
            next += 1;
        }
        let way = std::iter::successors(reached[next.min(reached.len() - 1)], |(_, before)| reached[before]);
        way.filter_map(|(edge, _)| self.idle(edge)).collect()
    }

    pub(super) fn idle(&self, edge: usize) -> Option<Laid> {
        Some(Laid {
            edge,
            ends: self.ends(edge)?,
            cost: Amount::default(),
            closes_a_ring: false,
            is_idle: true,
        })
    }

    pub(super) fn edges_of(&self, roles: &[Role]) -> impl Iterator<Item = usize> {
        let stretches = self.stretches.iter().filter(|own| roles.contains(&own.1));
        let count = self.instance.graph().edges().len();
        stretches.flat_map(move |&Stretch((first, own), ..)| {
            first.max(1)..first.saturating_add(own).min(count + 1)
        })
    }

    /// For each vertex of the instance's graph, whether it is an end of one of these.
    pub(super) fn ends_of(&self, edges: impl Iterator<Item = usize>) -> Vec<bool> {
        let mut is_end = vec![false; self.instance.graph().vertex_count()];
        edges.flat_map(|edge| self.vertices(edge)).for_each(|end| is_end[end as usize] = true);
        is_end
    }
}
