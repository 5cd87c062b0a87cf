//! A graph seen as arcs that point away from a root, some of which have been ruled out.

use crate::bound::{Direction, arc};
use crate::frontier::Frontier;
use crate::graph::{Graph, Role, Vertex};
use crate::hub::Hub;
use search::Cost;

/// An arc's number is that of [`crate::bound::arc`], so `arc ^ 1` is its reverse.
pub type Arc = u32;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Digraph {
    pub root: Vertex,
    /// The vertices that must be reached, without the root.
    pub sinks: Vec<Vertex>,
    /// The root and the sinks.
    pub required: Vec<bool>,
    pub alive: Vec<bool>,
    /// Whether full components may share arcs and vertices. The dual then prices each of them by itself.
    pub allows_overlaps: bool,
    /// Whether it is a fine mesh, whose LP starts from other rows.
    pub is_swept: bool,
    /// What each edge costs beyond the toll of a leaf.
    pub costs: std::sync::Arc<[Cost]>,
    /// The same without any other toll. Steps and tolerances go by these.
    pub sizes: std::sync::Arc<[Cost]>,
    /// If the root would be a leaf, or hangs from the plan, its toll. That stays on its edges, or a tree could use several for nothing.
    pub root_toll: Cost,
    /// The graph, if the root is its hub. A place asks only whether there is one.
    #[serde(skip)]
    pub with_prizes: Option<std::sync::Arc<Graph>>,
    /// For each leaf the cost of its cheapest edge, which every tree pays, and 0 for all other vertices.
    tolls: std::sync::Arc<[Cost]>,
    /// In a place, the arcs from this one on are free ways from the root, which stand in for all ways from outside.
    first_stand_in: Arc,
    /// In a place, whether a tree can leave it at each vertex.
    pub(super) leads_out: std::sync::Arc<[bool]>,
    first: Vec<u32>,
    /// For each vertex, `(neighbour, arc from it)`, as long as either direction is alive.
    links: Vec<(Vertex, Arc)>,
}

impl Digraph {
    /// The root is one of the graph's terminals.
    pub fn new(graph: &Graph, root: Vertex) -> Self {
        let vertices = 0..graph.vertex_count() as Vertex;
        let (mut first, mut links) = (vec![0], Vec::with_capacity(2 * graph.edges().len()));
        for vertex in vertices.clone() {
            let neighbours = graph.neighbours(vertex).iter();
            links.extend(neighbours.map(|next| (next.vertex, arc(next.edge, next.vertex, vertex) as Arc)));
            first.push(links.len() as u32);
        }
        let mut alive = vec![true; links.len()];
        for next in graph.neighbours(root) {
            alive[arc(next.edge, next.vertex, root)] = false;
        }
        let sinks = graph.terminals().iter().copied().filter(|&terminal| terminal != root).collect();
        let costs: std::sync::Arc<[Cost]> = graph.edges().iter().map(|edge| edge.cost).collect();
        Self {
            root,
            sinks,
            required: vertices.map(|vertex| graph.is_terminal(vertex)).collect(),
            alive,
            allows_overlaps: false,
            is_swept: false,
            sizes: costs.clone(),
            root_toll: 0,
            with_prizes: None,
            costs,
            tolls: vec![0; graph.vertex_count()].into(),
            first_stand_in: Arc::MAX,
            leads_out: [].into(),
            first,
            links,
        }
    }

    /// Closes the arcs out of the leaves, apart from the root, and takes each one's toll off its edges.
    #[must_use]
    pub fn with_leaves(mut self, graph: &Graph) -> Self {
        let mut tolls = self.tolls.to_vec();
        graph.leaves().for_each(|leaf| tolls[leaf as usize] = graph.toll(leaf));
        tolls[self.root as usize] = 0;
        let mut costs = self.costs.to_vec();
        for &leaf in self.sinks.iter().filter(|&&sink| graph.is_leaf(sink)) {
            for next in graph.neighbours(leaf) {
                self.alive[arc(next.edge, leaf, next.vertex)] = false;
                costs[next.edge as usize] = next.cost - tolls[leaf as usize];
            }
        }
        self.compact();
        let hub = Hub::of(graph).filter(|hub| hub.vertex == self.root);
        let with_prizes = hub.as_ref().map(|_| graph.clone().into());
        let hangs = graph.is_leaf(self.root) || graph.role(self.root) == Role::HangingHub;
        let root_toll = if hangs { graph.toll(self.root) } else { 0 };
        let mut sizes = hub.map_or_else(|| costs.clone(), |hub| hub.sizes(&costs));
        for way in
            graph.neighbours(self.root).iter().filter(|way| root_toll > 0 && !graph.is_leaf(way.vertex))
        {
            let beside = graph.neighbours(way.vertex).iter().map(|next| next.cost).min().unwrap_or(0);
            sizes[way.edge as usize] = way.cost.min(way.cost - root_toll + beside);
        }
        Self { costs: costs.into(), sizes: sizes.into(), root_toll, with_prizes, tolls: tolls.into(), ..self }
    }

    /// Closes each arc whose tail can be entered only from its head, as the checker does before every dual.
    pub fn close_dead_ends(&mut self) {
        let mut pending = Vec::from_iter(self.vertices().filter(|&vertex| vertex != self.root));
        while let Some(tail) = pending.pop() {
            let only = self.incoming(tail).next().filter(|_| self.incoming(tail).nth(1).is_none());
            if let Some((head, arc)) = only
                && std::mem::take(&mut self.alive[arc as usize ^ 1])
            {
                pending.push(head);
            }
        }
    }

    /// As a place of the `whole`, which has these numbers for its vertices and for all its arcs but the stand-ins.
    /// The `pairs` say in which of those each of the whole's arcs lies.
    #[must_use]
    pub(super) fn within(
        mut self,
        whole: &Self,
        vertices: &[Vertex],
        arcs: impl ExactSizeIterator<Item = usize>,
        pairs: impl Iterator<Item = (Arc, usize)>,
    ) -> Self {
        let first_stand_in = arcs.len() as Arc;
        self.alive.iter_mut().zip(arcs).for_each(|(alive, arc)| *alive = whole.alive[arc]);
        let [mut costs, mut sizes] = [(); 2].map(|()| vec![0; self.costs.len()]);
        for (arc, own) in pairs.step_by(2) {
            costs[own / 2] = whole.costs[arc as usize / 2].saturating_add(costs[own / 2]);
            sizes[own / 2] = whole.sizes[arc as usize / 2].saturating_add(sizes[own / 2]);
        }
        Self {
            costs: costs.into(),
            sizes: sizes.into(),
            root_toll: whole.root_toll,
            with_prizes: whole.with_prizes.clone(),
            tolls: vertices.iter().map(|&vertex| whole.toll(vertex)).collect(),
            first_stand_in,
            ..self
        }
    }

    /// Whether a tree can enter it and leave by none of these arcs.
    pub(super) fn may_end_at(&self, vertex: Vertex) -> bool {
        self.required[vertex as usize] || self.leads_out.get(vertex as usize) == Some(&true)
    }

    pub(super) fn is_stand_in(&self, arc: Arc) -> bool {
        arc >= self.first_stand_in
    }

    /// Whether a tree can enter it from outside the place, so that no row may be made about it here.
    pub(super) fn is_on_rim(&self, vertex: Vertex) -> bool {
        self.first_stand_in < Arc::MAX && self.links(vertex).iter().any(|link| self.is_stand_in(link.1))
    }

    /// For distances between any two vertices.
    #[must_use]
    pub fn with_arcs_into_root(mut self) -> Self {
        self.alive.fill(true);
        self
    }

    #[must_use]
    pub fn with_overlaps(self) -> Self {
        Self { allows_overlaps: true, ..self }
    }

    /// No optimum has an arc twice, so that limit is never priced.
    pub fn highest_value(&self) -> f64 {
        if self.allows_overlaps { 2.0 } else { 1.0 }
    }

    #[inline]
    pub fn is_leaf(&self, vertex: Vertex) -> bool {
        self.toll(vertex) > 0
    }

    #[inline]
    pub fn toll(&self, vertex: Vertex) -> Cost {
        self.tolls[vertex as usize]
    }

    pub fn leaf_count(&self) -> usize {
        self.sinks.iter().filter(|&&sink| self.is_leaf(sink)).count()
    }

    /// What every tree pays beyond [`Digraph::costs`].
    pub fn tolls(&self) -> f64 {
        self.sinks.iter().map(|&sink| self.toll(sink) as f64).sum()
    }

    pub fn vertex_count(&self) -> usize {
        self.required.len()
    }

    pub fn vertices(&self) -> std::ops::Range<Vertex> {
        0..self.vertex_count() as Vertex
    }

    /// Each neighbour with the arc from it, which may be dead.
    #[inline]
    pub fn links(&self, vertex: Vertex) -> &[(Vertex, Arc)] {
        &self.links[self.first[vertex as usize] as usize..self.first[vertex as usize + 1] as usize]
    }

    #[inline]
    pub fn incoming(&self, vertex: Vertex) -> impl Iterator<Item = (Vertex, Arc)> {
        self.links(vertex).iter().copied().filter(|link| self.alive[link.1 as usize])
    }

    #[inline]
    pub fn outgoing(&self, vertex: Vertex) -> impl Iterator<Item = (Vertex, Arc)> {
        self.links(vertex)
            .iter()
            .map(|&(head, arc)| (head, arc ^ 1))
            .filter(|link| self.alive[link.1 as usize])
    }

    #[inline]
    pub fn edge_alive(&self, edge: usize) -> bool {
        self.alive[2 * edge] || self.alive[2 * edge + 1]
    }

    /// The number of edges that have a live arc, as of the last `compact`.
    pub fn edge_count(&self) -> usize {
        self.links.len() / 2
    }

    /// Forgets the edges whose arcs are both dead.
    pub fn compact(&mut self) {
        let (mut first, mut links) = (vec![0], Vec::with_capacity(self.links.len()));
        for vertex in self.vertices() {
            links.extend(self.links(vertex).iter().filter(|link| self.edge_alive(link.1 as usize / 2)));
            first.push(links.len() as u32);
        }
        (self.first, self.links) = (first, links);
    }

    /// Dijkstra's algorithm on the live arcs. A distance beyond `farthest` is given as `u64::MAX`.
    pub fn distances(
        &self,
        sources: &[Vertex],
        direction: Direction,
        lengths: &[u64],
        farthest: u64,
    ) -> Vec<u64> {
        let mut distance = vec![u64::MAX; self.vertex_count()];
        sources.iter().for_each(|&source| distance[source as usize] = 0);
        let mut queue = Frontier::new(sources.iter().copied());
        while let Some((reached, vertex)) = queue.pop() {
            if reached > distance[vertex as usize] {
                continue;
            }
            for &(next, arc) in self.links(vertex) {
                // A link's arc leads from the neighbour.
                let arc = direction.of(arc as usize ^ 1);
                let through = reached.saturating_add(lengths[arc]).min(u64::MAX - 1);
                if self.alive[arc] && through <= farthest && through < distance[next as usize] {
                    distance[next as usize] = through;
                    queue.push(through, next);
                }
            }
        }
        distance
    }
}
