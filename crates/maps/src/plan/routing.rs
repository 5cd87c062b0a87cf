//! The solver takes any of the free edges: a way through built cable, or a spot within a site's reach. A plan has the answer's
//! paid cable and its sites, and the shortest routes that free edges then allow. So no figure rests on the solver's choice.

use super::atlas::{Atlas, Laid};
use super::feed::{Feed, Incidence, Stop};
use crate::earth;
use crate::hashing::HashSet;
use crate::join::TOUCH_METRES;
use crate::price::role::Role;
use crate::read::site;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use steiner::DisjointSets;
use steiner::format::Amount;

/// With no exchange the routes rest on the middle, and that on the routes. They settle in a few rounds.
const MOST_ROUNDS: usize = 8;

/// Millimetres of digging that could be spared, and then of the route itself. A way to serve a site that is second choice counts as one of the first.
/// Under a longest route, the route's own come first.
type Length = [u64; 2];
const UNREACHED: Length = [u64::MAX; 2];

/// The edges that a plan may use. Vertices are those of the instance's graph.
struct Network<'a> {
    atlas: &'a Atlas,
    /// In order. Forced cable counts as paid.
    paid: Vec<&'a Laid>,
    /// In order.
    edges: Vec<(usize, Length)>,
    incidence: Incidence,
    is_group: Vec<bool>,
    /// Whether a route may end at a vertex before it has any length. Off the roads, what serves a site beside an exchange is
    /// built cable. A plan must show some of that, or the next one would dig it again.
    needs_no_cable: Vec<bool>,
}

/// For each vertex, how long its route is, and the place of that route's last edge with the vertex before it.
type Routes = Vec<(Length, Option<(u32, u32)>)>;

impl Atlas {
    /// In a graph that is no map, no edge has a length, so the answer's stay.
    pub(super) fn rerouted(&self, mut laid: Vec<Laid>, stops: &[Stop], forgone: &HashSet<u32>) -> Vec<Laid> {
        if !(self.is_of_roads() || self.is_geographic)
            || laid.is_empty()
            || !self.forgone.is_empty()
            || self.instance.tolls().total() > 0
        {
            return laid;
        }
        laid.par_sort_unstable_by_key(|laid| laid.edge);
        Network::new(self, &laid, forgone).and_then(|network| network.settle(&laid, stops)).unwrap_or(laid)
    }

    /// Of the `usable` edges, those that give no site to an exchange that may have no room for it, and use no drop of a closed one.
    fn within_terms(&self, mut usable: Vec<usize>, laid: &[Laid], is_group: &[bool]) -> Vec<usize> {
        let Some(terms) = self.instance.exchanges() else { return usable };
        let mut sets = DisjointSets::new(is_group.len());
        let mut is_laid = vec![false; is_group.len()];
        for ends in laid.iter().map(|own| self.vertices(own.edge)) {
            sets.join(ends);
            ends.iter().for_each(|&end| is_laid[end as usize] = true);
        }
        let grounds = terms.grounds(self.instance.graph()).map(|own| own.0);
        let unused = HashSet::from_iter(grounds.filter(|&own| !is_laid[own as usize]));
        usable.retain(|&edge| !self.vertices(edge).iter().any(|end| unused.contains(end)));
        self.instance.sites().roots.iter().for_each(|&root| is_laid[root as usize] = true);
        if !terms.capacities.is_empty() {
            // Any other vertex goes with the first tree that a free edge joins it to.
            for ends in usable.iter().map(|&edge| self.vertices(edge)) {
                let [a, b] = ends.map(|end| sets.find(end));
                let is_street = ends.iter().all(|&end| !is_group[end as usize]);
                if is_street && !(is_laid[a as usize] && is_laid[b as usize]) {
                    sets.join([a, b]);
                    is_laid[a as usize] |= is_laid[b as usize];
                }
            }
            usable.retain(|&edge| {
                self.vertices(edge).map(|end| sets.find(end)).windows(2).all(|own| own[0] == own[1])
            });
        }
        usable
    }

    /// A site that has a drop from an earlier plan is served at the end of that, as it was then, whatever else is within reach.
    fn prefer_built_drops(&self, edges: &mut [(usize, Length)], is_group: &[bool]) {
        let (mut is_built, role) = (vec![false; is_group.len()], |edge| self.stretch(edge).map(|own| own.1));
        let built = edges.iter().filter(|own| role(own.0) == Some(Role::ExistingDrop));
        built.flat_map(|own| self.vertices(own.0)).for_each(|end| is_built[end as usize] = true);
        for &(edge, _) in edges.iter().filter(|own| own.1 == [0; 2] && role(own.0) == Some(Role::Drop)) {
            let [tip, foot] = self.vertices(edge);
            is_built[tip as usize] |= is_built[foot as usize];
        }
        for (edge, length) in edges {
            let ends @ [site, other] = self.vertices(*edge);
            let [own, its] = ends.map(|end| self.instance.number_of(end));
            let is_at_it = || {
                role(*edge).is_some()
                    || self.has_tip(own, its)
                    || earth::length(&self.polyline(*edge, [own, its])) <= TOUCH_METRES
            };
            length[0] += u64::from(is_group[site as usize] && !(is_built[other as usize] && is_at_it()));
        }
    }
}

impl<'a> Network<'a> {
    /// `None` if the solver had no choice. A forced route may close a ring, and so give a site a second way.
    fn new(atlas: &'a Atlas, laid: &'a [Laid], forgone: &HashSet<u32>) -> Option<Self> {
        let (instance, graph, nothing) = (&atlas.instance, atlas.instance.graph(), Amount::default());
        let (forced, fees) = (HashSet::<_>::from_iter(atlas.forced.values()), site::fees(&atlas.sites));
        // A ring needs its free edges too, and no others.
        let is_kept = |own: &&Laid| own.cost != nothing || forced.contains(&own.edge) || atlas.has_rings();
        let paid = Vec::from_iter(laid.iter().filter(is_kept));
        let [mut is_group, mut is_closed] = [(); 2].map(|()| vec![false; graph.vertex_count()]);
        instance.sites().groups.iter().for_each(|&site| is_group[site as usize] = true);
        let dropped =
            paid.iter().flat_map(|own| atlas.vertices(own.edge)).filter(|&end| is_group[end as usize]);
        let unserved = forgone.iter().filter_map(|&site| instance.vertex_of(site));
        dropped.chain(unserved).for_each(|site| is_closed[site as usize] = true);
        let mut are_paid = vec![false; graph.edges().len() + 1];
        paid.iter().for_each(|own| are_paid[own.edge] = true);
        let is_paid = |edge: usize| are_paid[edge];
        let is_free = |edge: usize| {
            let ends = atlas.vertices(edge);
            let fee = fees.get(&instance.number_of(ends[0]));
            !atlas.has_rings()
                && (fee.is_some() || graph.edges()[edge - 1].cost == 0)
                && ends.iter().all(|&end| !is_closed[end as usize])
                && !atlas.forced.contains_key(&edge)
                && instance.stated_cost(edge as u32 - 1) == *fee.unwrap_or(&nothing)
        };
        let is_held = !forced.is_empty() || !atlas.ties.is_empty();
        let usable = (1..=graph.edges().len()).into_par_iter().filter(|&edge| is_free(edge) || is_paid(edge));
        let usable = Some(atlas.within_terms(Vec::from_par_iter(usable), laid, &is_group))
            .filter(|usable| usable.len() > laid.len() || atlas.has_rings() || is_held)?;
        let length = |edge: usize| {
            atlas.is_cable(edge).then_some(())?;
            let role = atlas.stretch(edge).map(|own| own.1);
            let is_there = matches!(role, Some(Role::Existing | Role::ExistingDrop)) || is_paid(edge);
            let length = (1e3 * earth::length(&atlas.polyline(edge, atlas.ends(edge)?))).round() as u64;
            Some([if is_there { 0 } else { length }, length])
        };
        let mut needs_no_cable = vec![instance.sites().roots.is_empty(); graph.vertex_count()];
        let roads = (1..=graph.edges().len())
            .filter(|&edge| atlas.stretch(edge).is_some_and(|own| own.1 == Role::Road));
        roads.flat_map(|edge| atlas.vertices(edge)).for_each(|end| needs_no_cable[end as usize] = true);
        let mut edges =
            Vec::from_par_iter(usable.par_iter().map(|&edge| (edge, length(edge).unwrap_or_default())));
        atlas.prefer_built_drops(&mut edges, &is_group);
        if let Some(routes) = instance.routes() {
            // No route may come out longer than the answer's.
            edges
                .iter_mut()
                .for_each(|(edge, length)| *length = [routes.lengths[*edge - 1].into(), length[0]]);
            needs_no_cable.fill(true);
        }
        Some(Self {
            atlas,
            paid,
            edges,
            incidence: Incidence::of(instance, usable.into_iter()),
            is_group,
            needs_no_cable,
        })
    }

    /// `None` if `laid` is no plan for these stops.
    fn settle(&self, laid: &[Laid], stops: &[Stop]) -> Option<Vec<Laid>> {
        let instance = &self.atlas.instance;
        let exchanges = stops.iter().filter(|stop| stop.is_source);
        let exchanges = Vec::from_iter(exchanges.filter_map(|stop| instance.vertex_of(stop.vertex?)));
        if !exchanges.is_empty() {
            return self.tree(&exchanges, stops);
        }
        let is_open = |vertex: &u32| !self.is_group[*vertex as usize];
        let any = self.atlas.vertices(laid.first()?.edge).into_iter().find(is_open)?;
        let reached = (0..).zip(self.routes(&[any])).filter(|(_, route)| route.0 != UNREACHED);
        let (mut root, mut tree) = (reached.map(|(vertex, _)| vertex).find(is_open)?, Vec::new());
        for _ in 0..MOST_ROUNDS {
            tree = self.tree(&[root], stops)?;
            let nodes = Feed::without_metres(instance, &tree, stops).nodes;
            let middle = nodes.iter().filter_map(|node| instance.vertex_of(node.vertex)).find(is_open)?;
            if std::mem::replace(&mut root, middle) == middle {
                break;
            }
        }
        Some(tree)
    }

    /// Dijkstra's, with ties settled by the file's numbers.
    fn routes(&self, roots: &[u32]) -> Routes {
        let mut routes: Routes = vec![(UNREACHED, None); self.is_group.len()];
        roots.iter().for_each(|&root| routes[root as usize].0 = [0; 2]);
        let mut open = BinaryHeap::from_iter(roots.iter().map(|&root| Reverse(([0; 2], root))));
        while let Some(Reverse((length, vertex))) = open.pop() {
            if length > routes[vertex as usize].0 {
                continue;
            }
            for (place, next) in self.incidence.edges_at(vertex) {
                let mut further = [0, 1].map(|part| length[part] + self.edges[place].1[part]);
                further[0] += u64::from(
                    further[1] == 0 && self.is_group[next as usize] && !self.needs_no_cable[vertex as usize],
                );
                if further < routes[next as usize].0 {
                    routes[next as usize] = (further, Some((place as u32, vertex)));
                    open.extend((!self.is_group[next as usize]).then_some(Reverse((further, next))));
                }
            }
        }
        routes
    }

    /// The paid cable, and the routes to it and to the stops.
    fn tree(&self, roots: &[u32], stops: &[Stop]) -> Option<Vec<Laid>> {
        let (atlas, routes, mut is_route) = (self.atlas, self.routes(roots), vec![false; self.edges.len()]);
        let sites = stops.iter().filter_map(|stop| atlas.instance.vertex_of(stop.vertex?));
        let ends = self.paid.iter().flat_map(|own| atlas.vertices(own.edge));
        // The stub of a forced route is a terminal too, and no part of a plan.
        let terminals =
            atlas.instance.graph().terminals().iter().filter(|&&own| routes[own as usize].0 != UNREACHED);
        for mut vertex in sites.chain(ends).chain(terminals.copied()) {
            (routes[vertex as usize].0 != UNREACHED).then_some(())?;
            while let Some((place, before)) = routes[vertex as usize].1
                && !std::mem::replace(&mut is_route[place as usize], true)
            {
                vertex = before;
            }
        }
        let mut paid = self.paid.iter().peekable();
        let laid = |(&(edge, _), is_route): (&(usize, Length), bool)| {
            let cost = paid.next_if(|own| own.edge == edge).map(|own| own.cost.clone());
            let cost = cost.or(is_route.then(Amount::default))?;
            Some(Laid { edge, ends: atlas.ends(edge)?, cost, closes_a_ring: !is_route, is_idle: false })
        };
        Some(self.edges.iter().zip(is_route).filter_map(laid).collect())
    }
}
