//! A plan whose sites are all served at one spot of built cable needs no cable. It still shows the free cable from there to a road,
//! or the next quarter would dig that again.

use super::atlas::{Atlas, Laid};
use super::feed::Incidence;
use crate::earth;
use crate::hashing::HashSet;
use crate::price::role::Role;
use indexmap::IndexMap;
use steiner::format::Amount;

impl Atlas {
    pub(super) fn with_its_spot(&self, mut laid: Vec<Laid>) -> Vec<Laid> {
        let is_drawn =
            |own: &Laid| self.is_cable(own.edge) && earth::length(&self.polyline(own.edge, own.ends)) > 0.0;
        if !self.is_of_roads() || laid.is_empty() || laid.iter().any(is_drawn) {
            return laid;
        }
        let of = |roles: &'static [Role]| {
            self.edges()
                .map(|own| own.0)
                .filter(|&edge| self.stretch(edge).is_some_and(|own| roles.contains(&own.1)))
        };
        let is_free = |edge: &usize| self.instance.graph().edges()[edge - 1].cost == 0;
        let built = Vec::from_iter(of(&[Role::Existing, Role::ExistingDrop]).filter(is_free));
        let on_roads: HashSet<_> = of(&[Role::Road]).flat_map(|edge| self.vertices(edge)).collect();
        let incidence = Incidence::of(&self.instance, built.iter().copied());
        // Breadth first: each vertex, with its edge and the vertex before it.
        let mut reached: IndexMap<_, _> =
            laid.iter().flat_map(|own| self.vertices(own.edge)).map(|end| (end, None)).collect();
        let mut next = 0;
        while let Some((&vertex, _)) = reached.get_index(next).filter(|own| !on_roads.contains(own.0)) {
            for (place, beyond) in incidence.edges_at(vertex) {
                reached.entry(beyond).or_insert(Some((built[place], vertex)));
            }
            next += 1;
        }
        let way = std::iter::successors(reached[next.min(reached.len() - 1)], |(_, before)| reached[before]);
        laid.extend(way.filter_map(|(edge, _)| {
            Some(Laid {
                edge,
                ends: self.ends(edge)?,
                cost: Amount::default(),
                closes_a_ring: false,
                is_idle: true,
            })
        }));
        laid
    }
}
