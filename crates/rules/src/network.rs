//! The file as a directed graph, in which each vertex chooses one link: the one that it is entered by, or its *absence*.
//!
//! Only what some plan can use is here. Vertices are numbered along their shortest routes, so neighbours are near in memory.

use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use steiner::format::Routes;
use steiner::graph::{EdgeId, Graph, Neighbour, capped_sum};

pub type Vertex = u32;
pub type LinkId = u32;

pub const NONE: u32 = u32::MAX;
/// Beyond every route, and far from overflow.
pub const FAR: i64 = 1 << 60;

#[derive(Clone, Copy)]
pub struct Link {
    /// [`NONE`] for an absence.
    pub tail: Vertex,
    pub head: Vertex,
    pub length: u32,
    /// [`NONE`] if no plan can take the edge the other way.
    pub reverse: LinkId,
    /// An absence costs its vertex's prize.
    pub cost: Cost,
}

#[derive(Clone, Copy)]
pub struct Point {
    /// [`FAR`] unless it is a site.
    pub limit: i64,
    pub shortest: i64,
    pub is_required: bool,
    pub is_group: bool,
}

impl Point {
    pub fn is_site(&self) -> bool {
        self.limit < FAR
    }
}

pub struct Network {
    /// They come first.
    pub roots: u32,
    pub points: Vec<Point>,
    /// By their heads, each of which has its absence first.
    pub links: Vec<Link>,
    first_in: Vec<LinkId>,
    outward: Vec<LinkId>,
    first_out: Vec<u32>,
    /// The last link of each vertex's shortest route.
    pub nearest: Vec<LinkId>,
    /// What codes and the checker call each link, and the way back.
    choices: Vec<u32>,
    links_of_choices: Vec<LinkId>,
    pub file_edges: usize,
    /// The prizes of the sites that no route reaches within their limits.
    pub forgone: Cost,
    pub is_feasible: bool,
}

impl Network {
    pub fn new(file: &steiner::Instance, routes: &Routes) -> Self {
        let (graph, sites) = (file.graph(), file.sites());
        let junction = Point { limit: FAR, shortest: FAR, is_required: false, is_group: false };
        let (mut points, mut prizes) = (vec![junction; graph.vertex_count()], vec![0; graph.vertex_count()]);
        sites.prizes.iter().for_each(|prize| prizes[prize.site as usize] = prize.cost);
        for site in sites.prizes.iter().map(|prize| prize.site).chain(graph.terminals().iter().copied()) {
            let (limit, is_required) = (routes.limit_of(site).into(), graph.is_terminal(site));
            points[site as usize] = Point { limit, is_required, ..junction };
        }
        sites.groups.iter().for_each(|&group| points[group as usize].is_group = true);
        let last_edges = find_shortest(graph, routes, &sites.roots, &mut points);
        let only_ways = only_ways(graph, &sites.roots, &points);
        let order = along_routes(graph, &sites.roots, &last_edges);
        let mut numbers = vec![NONE; points.len()];
        order.iter().zip(0..).for_each(|(&own, number)| numbers[own as usize] = number);

        let arcs = 2 * graph.edges().len() as u32;
        let (mut links, mut choices, mut first_in, mut nearest) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (&own, head) in order.iter().zip(0..) {
            first_in.push(links.len() as LinkId);
            nearest.push(links.len() as LinkId);
            links.push(Link { tail: NONE, head, length: 0, reverse: NONE, cost: prizes[own as usize] });
            choices.push(arcs + own);
            for next in graph.neighbours(own).iter().filter(|_| head as usize >= sites.roots.len()) {
                let (from, length) = (&points[next.vertex as usize], routes.lengths[next.edge as usize]);
                let fits =
                    from.shortest < FAR && from.shortest + i64::from(length) <= points[own as usize].limit;
                if fits
                    && next.vertex != own
                    && !from.is_group
                    && only_ways[next.vertex as usize] != next.edge
                {
                    if next.edge == last_edges[own as usize] {
                        nearest[head as usize] = links.len() as LinkId;
                    }
                    links.push(Link {
                        tail: numbers[next.vertex as usize],
                        head,
                        length,
                        reverse: NONE,
                        cost: next.cost,
                    });
                    choices.push(2 * next.edge + u32::from(graph.edges()[next.edge as usize].ends[0] == own));
                }
            }
        }
        first_in.push(links.len() as LinkId);
        let mut links_of_choices = vec![NONE; arcs as usize + points.len()];
        choices.iter().zip(0..).for_each(|(&choice, link)| links_of_choices[choice as usize] = link);
        for (link, &choice) in links.iter_mut().zip(&choices).filter(|(link, _)| link.tail != NONE) {
            link.reverse = links_of_choices[choice as usize ^ 1];
        }
        let mut outward =
            Vec::from_iter((0..links.len() as LinkId).filter(|&id| links[id as usize].tail != NONE));
        outward.sort_by_key(|&id| links[id as usize].tail);
        let begin = |vertex| outward.partition_point(|&id| links[id as usize].tail < vertex) as u32;
        let unreached = || (0..points.len()).filter(|&own| numbers[own] == NONE);
        Self {
            roots: sites.roots.len() as u32,
            first_out: (0..=order.len() as Vertex).map(begin).collect(),
            forgone: capped_sum(unreached().map(|own| prizes[own])),
            is_feasible: unreached().all(|own| !points[own].is_required),
            points: order.iter().map(|&own| points[own as usize]).collect(),
            file_edges: graph.edges().len(),
            links,
            first_in,
            outward,
            nearest,
            choices,
            links_of_choices,
        }
    }

    pub fn link(&self, link: LinkId) -> &Link {
        &self.links[link as usize]
    }

    pub fn point(&self, vertex: Vertex) -> &Point {
        &self.points[vertex as usize]
    }

    pub fn is_root(&self, vertex: Vertex) -> bool {
        vertex < self.roots
    }

    /// All but the roots.
    pub fn vertices(&self) -> Range<Vertex> {
        self.roots..self.points.len() as Vertex
    }

    pub fn sites(&self) -> impl Iterator<Item = Vertex> {
        self.vertices().filter(|&vertex| self.point(vertex).is_site())
    }

    /// A root, which no link enters, always has it.
    pub fn absence(&self, vertex: Vertex) -> LinkId {
        self.first_in[vertex as usize]
    }

    pub fn prize(&self, vertex: Vertex) -> Cost {
        self.link(self.absence(vertex)).cost
    }

    pub fn ways_in(&self, vertex: Vertex) -> Range<LinkId> {
        self.absence(vertex) + 1..self.first_in[vertex as usize + 1]
    }

    /// The links that it can choose.
    pub fn options(&self, vertex: Vertex) -> Range<LinkId> {
        self.absence(vertex) + u32::from(self.point(vertex).is_required)..self.first_in[vertex as usize + 1]
    }

    pub fn ways_out(&self, vertex: Vertex) -> &[LinkId] {
        &self.outward[self.first_out[vertex as usize] as usize..self.first_out[vertex as usize + 1] as usize]
    }

    pub fn choice(&self, link: LinkId) -> u32 {
        self.choices[link as usize]
    }

    pub fn link_of_choice(&self, choice: u32) -> Option<LinkId> {
        self.links_of_choices.get(choice as usize).copied().filter(|&link| link != NONE)
    }

    /// Of a link that is no absence.
    pub fn edge(&self, link: LinkId) -> EdgeId {
        self.choice(link) / 2
    }

    pub fn links_of_edge(&self, edge: EdgeId) -> impl Iterator<Item = LinkId> {
        [2 * edge, 2 * edge + 1].into_iter().filter_map(|choice| self.link_of_choice(choice))
    }

    /// Its number in the file's graph.
    pub fn in_file(&self, vertex: Vertex) -> u32 {
        self.choice(self.absence(vertex)) - 2 * self.file_edges as u32
    }
}

/// Returns the last edge of each route. None passes through a group, or a site that it reaches too late.
fn find_shortest(graph: &Graph, routes: &Routes, roots: &[u32], points: &mut [Point]) -> Vec<EdgeId> {
    let mut last_edges = vec![NONE; points.len()];
    roots.iter().for_each(|&root| points[root as usize].shortest = 0);
    let mut heap = BinaryHeap::from_iter(roots.iter().map(|&root| Reverse((0, root))));
    while let Some(Reverse((distance, vertex))) = heap.pop() {
        if distance > points[vertex as usize].shortest || points[vertex as usize].is_group {
            continue;
        }
        for next in graph.neighbours(vertex) {
            let (point, further) =
                (&mut points[next.vertex as usize], distance + i64::from(routes.lengths[next.edge as usize]));
            if further < point.shortest && further <= point.limit {
                (point.shortest, last_edges[next.vertex as usize]) = (further, next.edge);
                heap.push(Reverse((further, next.vertex)));
            }
        }
    }
    last_edges
}

/// For each vertex of a dead end, the one edge that it can be entered by, and so is never left by.
fn only_ways(graph: &Graph, roots: &[u32], points: &[Point]) -> Vec<EdgeId> {
    let mut only_ways = vec![NONE; points.len()];
    let is_street = |&vertex: &u32| !points[vertex as usize].is_group;
    let mut stack = Vec::from_iter((0..points.len() as u32).filter(is_street));
    while let Some(vertex) = stack.pop() {
        let is_way = |next: &&Neighbour| {
            next.vertex != vertex && is_street(&next.vertex) && only_ways[next.vertex as usize] != next.edge
        };
        let mut ways = graph.neighbours(vertex).iter().filter(is_way);
        if let (Some(only), None, NONE, Err(_)) =
            (ways.next(), ways.next(), only_ways[vertex as usize], roots.binary_search(&vertex))
        {
            only_ways[vertex as usize] = only.edge;
            stack.push(only.vertex);
        }
    }
    only_ways
}

/// The roots, and then all that they reach, depth first.
fn along_routes(graph: &Graph, roots: &[u32], last_edges: &[EdgeId]) -> Vec<u32> {
    let (mut order, mut stack) = (roots.to_vec(), Vec::new());
    let children = |vertex: u32| {
        let is_child = move |next: &&Neighbour| last_edges[next.vertex as usize] == next.edge;
        graph.neighbours(vertex).iter().filter(is_child).map(|next| next.vertex)
    };
    for &root in roots {
        stack.extend(children(root));
        while let Some(vertex) = stack.pop() {
            order.push(vertex);
            stack.extend(children(vertex));
        }
    }
    order
}
