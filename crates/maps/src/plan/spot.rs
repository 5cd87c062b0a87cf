//! A plan whose sites are all served at one spot of built cable needs no cable. It still keeps the way from there to a road,
//! or the next quarter would dig that again. Free cable is shown. Rented duct would have to be paid for, so it is
//! [kept apart](crate::read::gis::unused_duct).

use super::atlas::{Atlas, Laid};
use super::columns::CABLE_COLUMNS;
use super::feed::{Feed, Incidence, Stop};
use super::rows::Status;
use crate::earth;
use crate::hashing::HashSet;
use crate::price::role::Role;
use crate::read::gis::write::{self, Layer};
use crate::read::gis::{Fields, Shape};
use indexmap::IndexMap;
use steiner::format::Amount;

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

    fn is_drawn(&self, own: &Laid) -> bool {
        self.is_cable(own.edge) && earth::length(&self.polyline(own.edge, own.ends)) > 0.0
    }

    /// As GeoJSON. `None` unless the plan shows no cable, and is served from some.
    pub(super) fn unused_duct(&self, laid: &[Laid], status: Status) -> Option<String> {
        let way = Some(self.way_to_a_road(laid, |_| true)).filter(|way| !way.is_empty())?;
        let (rows, mut text) = (self.rows([laid, &way].concat(), status).cables, Vec::new());
        let duct = Layer { name: "cables", shape: Some(Shape::Line), columns: CABLE_COLUMNS, rows };
        write::geojson(&Fields::default(), &[&duct], &mut text).ok()?;
        String::from_utf8(text).ok()
    }

    /// Empty if any of the `laid` edges is drawn.
    fn way_to_a_road(&self, laid: &[Laid], may_take: impl Fn(&usize) -> bool) -> Vec<Laid> {
        if !self.is_of_roads() || laid.is_empty() || laid.iter().any(|own| self.is_drawn(own)) {
            return Vec::new();
        }
        let of = |roles: &'static [Role]| {
            self.edges()
                .map(|own| own.0)
                .filter(|&edge| self.stretch(edge).is_some_and(|own| roles.contains(&own.1)))
        };
        let built = Vec::from_iter(of(&[Role::Existing, Role::ExistingDrop]).filter(may_take));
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
        way.filter_map(|(edge, _)| {
            Some(Laid {
                edge,
                ends: self.ends(edge)?,
                cost: Amount::default(),
                closes_a_ring: false,
                is_idle: true,
            })
        })
        .collect()
    }
}
