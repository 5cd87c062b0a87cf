//! The network of a whole file.

use super::{FAR, Link, LinkId, NONE, Network, Point};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use steiner::format::Routes;
use steiner::graph::{EdgeId, Graph, Neighbour, capped_sum};

impl Network {
    pub fn new(file: &steiner::Instance, routes: &Routes) -> Self {
        let (graph, sites) = (file.graph(), file.sites());
        let (mut points, mut prizes) =
            (vec![Point::JUNCTION; graph.vertex_count()], vec![0; graph.vertex_count()]);
        sites.prizes.iter().for_each(|prize| prizes[prize.site as usize] = prize.cost);
        for site in sites.prizes.iter().map(|prize| prize.site).chain(graph.terminals().iter().copied()) {
            let (limit, is_required) = (routes.limit_of(site).into(), graph.is_terminal(site));
            points[site as usize] = Point { limit, is_required, ..Point::JUNCTION };
        }
        sites.groups.iter().for_each(|&group| points[group as usize].is_group = true);
        let last_edges = find_shortest(graph, routes, &sites.roots, &mut points);
        let only_ways = only_ways(graph, &sites.roots, &points);
        let order = along_routes(graph, &sites.roots, &last_edges);
        let mut numbers = vec![NONE; points.len()];
        order.iter().zip(0..).for_each(|(&own, number)| numbers[own as usize] = number);

        let arcs = 2 * graph.edges().len() as u32;
        let (mut links, mut choices, mut nearest) = (Vec::new(), Vec::new(), Vec::new());
        for (&own, head) in order.iter().zip(0..) {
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
        let mut links_of_choices = vec![NONE; arcs as usize + points.len()];
        choices.iter().zip(0..).for_each(|(&choice, link)| links_of_choices[choice as usize] = link);
        for (link, &choice) in links.iter_mut().zip(&choices).filter(|(link, _)| link.tail != NONE) {
            link.reverse = links_of_choices[choice as usize ^ 1];
        }
        let unreached = || (0..points.len()).filter(|&own| numbers[own] == NONE);
        let reached = order.iter().map(|&own| points[own as usize]).collect();
        Self {
            forgone: capped_sum(unreached().map(|own| prizes[own])),
            is_feasible: unreached().all(|own| !points[own].is_required),
            file_edges: graph.edges().len(),
            nearest,
            choices,
            links_of_choices,
            ..Self::of_links(sites.roots.len() as u32, reached, links)
        }
    }
}

/// Returns the last edge of each route. None passes through a group, or a site that it reaches too late.
fn find_shortest(graph: &Graph, routes: &Routes, roots: &[u32], points: &mut [Point]) -> Vec<EdgeId> {
    let mut last_edges = vec![NONE; points.len()];
    for (&root, number) in roots.iter().zip(0..) {
        (points[root as usize].shortest, points[root as usize].nearest_root) = (0, number);
    }
    let mut heap = BinaryHeap::from_iter(roots.iter().map(|&root| Reverse((0, root))));
    while let Some(Reverse((distance, vertex))) = heap.pop() {
        if distance > points[vertex as usize].shortest || points[vertex as usize].is_group {
            continue;
        }
        let root = points[vertex as usize].nearest_root;
        for next in graph.neighbours(vertex) {
            let (point, further) =
                (&mut points[next.vertex as usize], distance + i64::from(routes.lengths[next.edge as usize]));
            if further < point.shortest && further <= point.limit {
                (point.shortest, point.nearest_root, last_edges[next.vertex as usize]) =
                    (further, root, next.edge);
                heap.extend((!point.is_group).then_some(Reverse((further, next.vertex))));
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
