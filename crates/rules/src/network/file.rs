//! The network of a whole file.

use super::{FAR, Frontier, Link, NONE, Network, Point};
use rayon::prelude::*;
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
        let is_street = Vec::from_par_iter(points.par_iter().map(|point| !point.is_group));
        // A candidate's grounds are entered only through its gate.
        let mut gates = vec![NONE; file.exchanges().map_or(0, |_| points.len())];
        file.exchanges()
            .iter()
            .flat_map(|own| own.grounds(graph))
            .for_each(|(own, gate)| gates[own as usize] = gate);
        let may_enter = |vertex: u32, from: u32| {
            gates.get(vertex as usize).is_none_or(|own| [NONE, gates[from as usize]].contains(own))
        };
        let (last_edges, only_ways) = rayon::join(
            || find_shortest(graph, routes, (&sites.roots, &is_street), may_enter, &mut points),
            || only_ways(graph, (&sites.roots, &is_street), may_enter),
        );
        let order = along_routes(graph, &sites.roots, &last_edges);
        let mut numbers = vec![NONE; points.len()];
        order.iter().zip(0..).for_each(|(&own, number)| numbers[own as usize] = number);

        let arcs = 2 * graph.edges().len() as u32;
        let options = |(head, &own): (usize, &u32)| {
            let (head, limit) = (head as u32, points[own as usize].limit);
            let absence = Link { tail: NONE, head, length: 0, reverse: NONE, cost: prizes[own as usize] };
            let (points, numbers, only_ways) = (&points, &numbers, &only_ways);
            let way = move |next: &Neighbour| {
                let (from, length) = (&points[next.vertex as usize], routes.lengths[next.edge as usize]);
                let fits = from.shortest < FAR && from.shortest + i64::from(length) <= limit;
                let is_proper =
                    next.vertex != own && !from.is_group && only_ways[next.vertex as usize] != next.edge;
                (fits && is_proper && may_enter(own, next.vertex)).then(|| {
                    let choice = 2 * next.edge + u32::from(graph.edges()[next.edge as usize].ends[0] == own);
                    (Link { tail: numbers[next.vertex as usize], length, cost: next.cost, ..absence }, choice)
                })
            };
            let ways = if head as usize >= sites.roots.len() { graph.neighbours(own) } else { &[] };
            [(absence, arcs + own)].into_iter().chain(ways.iter().filter_map(way))
        };
        let (mut links, choices): (Vec<_>, Vec<_>) =
            order.par_iter().enumerate().flat_map_iter(options).unzip();
        let mut links_of_choices = vec![NONE; arcs as usize + points.len()];
        choices.iter().zip(0..).for_each(|(&choice, link)| links_of_choices[choice as usize] = link);
        links.par_iter_mut().zip(&choices).filter(|own| own.0.tail != NONE).for_each(|(link, &choice)| {
            link.reverse = links_of_choices[choice as usize ^ 1];
        });
        let nearest = Vec::from_par_iter(order.par_iter().map(|&own| {
            let choice = match last_edges[own as usize] {
                NONE => arcs + own,
                edge => 2 * edge + u32::from(graph.edges()[edge as usize].ends[0] == own),
            };
            links_of_choices[choice as usize]
        }));
        let unreached = || (0..points.len()).filter(|&own| numbers[own] == NONE);
        let reached = order.par_iter().map(|&own| points[own as usize]).collect();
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
fn find_shortest(
    graph: &Graph,
    routes: &Routes,
    (roots, is_street): (&[u32], &[bool]),
    may_enter: impl Fn(u32, u32) -> bool,
    points: &mut [Point],
) -> Vec<EdgeId> {
    let mut last_edges = vec![NONE; points.len()];
    for (&root, number) in roots.iter().zip(0..) {
        (points[root as usize].shortest, points[root as usize].nearest_root) = (0, number);
    }
    let is_corner =
        |vertex| graph.neighbours(vertex).iter().filter(|next| is_street[next.vertex as usize]).count() > 2;
    let is_corner = Vec::from_par_iter((0..points.len() as u32).into_par_iter().map(is_corner));
    let mut frontier = Frontier::of(roots.iter().copied());
    while let Some((distance, vertex)) = frontier.pop() {
        if distance > points[vertex as usize].shortest || points[vertex as usize].is_group {
            continue;
        }
        let root = points[vertex as usize].nearest_root;
        for next in graph.neighbours(vertex) {
            let (point, further) =
                (&mut points[next.vertex as usize], distance + i64::from(routes.lengths[next.edge as usize]));
            if further < point.shortest && further <= point.limit && may_enter(next.vertex, vertex) {
                (point.shortest, point.nearest_root, last_edges[next.vertex as usize]) =
                    (further, root, next.edge);
                frontier.push_as(is_corner[next.vertex as usize] && !point.is_group, further, next.vertex);
            }
        }
    }
    last_edges
}

/// For each vertex of a dead end, the one edge that it can be entered by, and so is never left by.
fn only_ways(
    graph: &Graph,
    (roots, is_street): (&[u32], &[bool]),
    may_enter: impl Fn(u32, u32) -> bool,
) -> Vec<EdgeId> {
    let mut only_ways = vec![NONE; is_street.len()];
    let is_street = |&vertex: &u32| is_street[vertex as usize];
    let mut stack = Vec::from_iter((0..only_ways.len() as u32).filter(is_street));
    while let Some(vertex) = stack.pop() {
        let is_way = |next: &&Neighbour| {
            next.vertex != vertex
                && is_street(&next.vertex)
                && only_ways[next.vertex as usize] != next.edge
                && may_enter(vertex, next.vertex)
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
    let children = |vertex: u32| {
        let is_child = move |next: &&Neighbour| last_edges[next.vertex as usize] == next.edge;
        graph.neighbours(vertex).iter().filter(is_child).map(|next| next.vertex)
    };
    let tree = |&root: &u32| {
        let mut stack = Vec::from_iter(children(root));
        std::iter::from_fn(move || stack.pop().inspect(|&vertex| stack.extend(children(vertex))))
    };
    roots.par_iter().copied().chain(roots.par_iter().flat_map_iter(tree)).collect()
}
