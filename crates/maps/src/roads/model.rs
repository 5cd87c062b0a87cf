//! Sites that no cable may pass through, and sites that may go unserved, in terms of the plain problem.
//!
//! A terminal is a leaf of every optimum if all its edges carry a toll that is dearer than any way round it
//! (Duin and Volgenant 1987). Every tree pays each toll once, so tolls change no comparison, and are never shown.
//!
//! A site with a revenue is such a leaf, with one more edge: to a hub that is in every tree, at the cost of its revenue.
//! A tree that hangs it there forgoes that revenue, and lays nothing.

use pathfinding::directed::dijkstra::dijkstra_all;
use std::ops::Range;
use steiner::format::Scale;
use steiner::graph::TOO_DEAR;

pub type Edge = ([usize; 2], u64);

/// The sites are the first vertices, in order.
pub struct Demand {
    /// Its edges, each of which has the site first.
    pub edges: Range<usize>,
    pub is_leaf: bool,
    pub revenue: Option<u64>,
}

pub struct Model {
    pub vertices: usize,
    pub edges: Vec<Edge>,
    pub terminals: Vec<usize>,
    /// Each vertex that has one, and its toll as a whole number.
    pub tolls: Vec<(usize, u64)>,
    /// The edges that leave a site unserved.
    pub forgone: Range<usize>,
}

/// The vertices that are no sites must be connected among themselves. `None` if the costs are too large to add up.
pub fn plain(vertices: usize, edges: Vec<Edge>, demands: &[Demand], scale: Scale) -> Option<Model> {
    let unit = 10u64.pow(scale.places);
    let total = edges.iter().map(|edge| edge.1).chain(demands.iter().filter_map(|demand| demand.revenue));
    let total = total.map(u128::from).sum::<u128>();
    let terminals = (0..demands.len()).collect();
    let mut model = Model { vertices, edges, terminals, tolls: Vec::new(), forgone: 0..0 };
    let is_required = |site: &usize| demands[*site].revenue.is_none();
    let has_options = demands.iter().any(|demand| demand.revenue.is_some());
    let needs_toll = |demand: &Demand| demand.revenue.is_some() || (demand.is_leaf && demand.edges.len() > 1);
    if total >= TOO_DEAR.into() {
        return None;
    }
    if !has_options && (demands.len() == 1 || !demands.iter().any(needs_toll)) {
        return Some(model);
    }

    // Twice what is needed, which lets the solver see that they are leaves with one search each.
    let toll = 2 * (model.longest_way(demands.len()) / unit + 1);
    let hub = (0..demands.len()).filter(is_required).find(|&site| !needs_toll(&demands[site]));
    // A way round may lead through the hub's own toll.
    let leaf_toll = if has_options && hub.is_none() { 3 * toll } else { toll };
    if total + (demands.len() as u128 + 2) * u128::from(leaf_toll) * u128::from(unit) >= TOO_DEAR.into() {
        return None;
    }
    if has_options {
        let hub = hub
            .unwrap_or_else(|| model.add_hub(demands, (0..demands.len()).find(is_required), toll, leaf_toll));
        let options =
            demands.iter().enumerate().filter_map(|(site, demand)| Some(([site, hub], demand.revenue?)));
        let first = model.edges.len();
        model.edges.extend(options);
        model.forgone = first..model.edges.len();
    }
    model
        .tolls
        .extend((0..demands.len()).filter(|&site| needs_toll(&demands[site])).map(|site| (site, leaf_toll)));
    let mut toll_of = vec![0; model.vertices];
    model.tolls.iter().for_each(|&(vertex, toll)| toll_of[vertex] = toll * unit);
    model.edges.iter_mut().for_each(|([from, to], cost)| *cost += toll_of[*from].max(toll_of[*to]));
    Some(model)
}

impl Model {
    /// No less than the way from any road to any other, and on to a site.
    fn longest_way(&self, sites: usize) -> u64 {
        let (mut neighbours, mut dearest_drop) = (vec![Vec::new(); self.vertices], 0);
        for &([from, to], cost) in &self.edges {
            if from < sites {
                dearest_drop = cost.max(dearest_drop);
            } else {
                neighbours[from].push((to, cost));
                neighbours[to].push((from, cost));
            }
        }
        let distances = dijkstra_all(&sites, |&vertex| neighbours[vertex].iter().copied());
        2 * distances.values().map(|&(_, distance)| distance).max().unwrap_or(0) + dearest_drop
    }

    fn add_vertex(&mut self, toll: Option<u64>) -> usize {
        self.terminals.extend(toll.map(|_| self.vertices));
        self.tolls.extend(toll.map(|toll| (self.vertices, toll)));
        self.vertices += 1;
        self.vertices - 1
    }

    /// For when no site can be the hub. It hangs from the roads as a leaf would, beside an anchor that does the same and
    /// so keeps it from holding the whole tree alone. The anchor is a site that must be served, if there is one.
    fn add_hub(&mut self, demands: &[Demand], required: Option<usize>, toll: u64, leaf_toll: u64) -> usize {
        let near =
            demands.iter().enumerate().filter(|&(site, _)| required.is_none_or(|required| site == required));
        let mut roads: Vec<_> =
            near.flat_map(|(_, demand)| &self.edges[demand.edges.clone()]).map(|edge| edge.0[1]).collect();
        roads.sort_unstable();
        roads.dedup();
        let (hub, nowhere) = (self.add_vertex(Some(toll)), self.add_vertex(None));
        let anchor = required.unwrap_or_else(|| self.add_vertex(Some(leaf_toll)));
        let hung = [hub].into_iter().chain(required.is_none().then_some(anchor));
        self.edges.extend(hung.flat_map(|from| roads.iter().map(move |&road| ([from, road], 0))));
        // If nothing pays, nothing is laid.
        self.edges.extend([hub, anchor].map(|from| ([from, nowhere], 0)));
        hub
    }
}
