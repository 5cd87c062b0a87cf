//! The network of a whole file.

use super::routes::Streets;
use super::{FAR, Link, NONE, Network, Point, into_numbers, nones};
use rayon::prelude::*;
use std::sync::atomic::Ordering::Relaxed;
use steiner::format::Routes;
use steiner::graph::{EdgeId, Graph, Neighbour, capped_sum};
use steiner::lists::{append, listed, mapped};

impl Network {
    pub fn new(file: &steiner::Instance, routes: &Routes) -> Self {
        let (graph, sites) = (file.graph(), file.sites());
        let (mut points, mut prizes) =
            (mapped(true, graph.vertex_count(), |_| Point::JUNCTION), vec![0; graph.vertex_count()]);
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
        let streets = Streets { graph, roots: &sites.roots, is_street: &is_street, may_enter };
        let (last_edges, only_ways) =
            rayon::join(|| streets.find_shortest(routes, &mut points), || streets.only_ways());
        let (order, numbers) = (along_routes(graph, &sites.roots, &last_edges), nones(points.len()));
        order
            .par_iter()
            .enumerate()
            .for_each(|(number, &own)| numbers[own as usize].store(number as u32, Relaxed));
        let numbers = into_numbers(numbers);

        let arcs = 2 * graph.edges().len() as u32;
        let options = |head: usize| {
            let own = order[head];
            let (head, limit) = (head as u32, points[own as usize].limit);
            let absence =
                Link { tail: NONE, head, length: 0, reverse: arcs + own, cost: prizes[own as usize] };
            let (points, numbers, only_ways) = (&points, &numbers, &only_ways);
            let way = move |next: &Neighbour| {
                let (from, length) = (&points[next.vertex as usize], routes.lengths[next.edge as usize]);
                let fits = from.shortest < FAR && from.shortest + i64::from(length) <= limit;
                let is_proper =
                    next.vertex != own && !from.is_group && only_ways[next.vertex as usize] != next.edge;
                (fits && is_proper && may_enter(own, next.vertex)).then(|| {
                    let choice = 2 * next.edge + u32::from(graph.edges()[next.edge as usize].ends[0] == own);
                    // Until all are numbered, `reverse` holds its choice.
                    Link {
                        tail: numbers[next.vertex as usize],
                        head,
                        length,
                        cost: next.cost,
                        reverse: choice,
                    }
                })
            };
            let ways = if head as usize >= sites.roots.len() { graph.neighbours(own) } else { &[] };
            [absence].into_iter().chain(ways.iter().filter_map(way))
        };
        let mut links =
            listed(true, order.len(), |heads, links| heads.for_each(|head| links.extend(options(head))));
        let choices = Vec::from_par_iter(links.par_iter().map(|link| link.reverse));
        let links_of_choices = nones(arcs as usize + points.len());
        let note =
            |(link, &choice): (usize, &u32)| links_of_choices[choice as usize].store(link as u32, Relaxed);
        choices.par_iter().enumerate().for_each(note);
        let links_of_choices = into_numbers(links_of_choices);
        links.par_iter_mut().for_each(|link| {
            link.reverse = if link.tail == NONE { NONE } else { links_of_choices[link.reverse as usize ^ 1] };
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
            nearest,
            choices,
            links_of_choices,
            ..Self::of_links(sites.roots.len() as u32, reached, links, graph.edges().len())
        }
    }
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
    let mut order = roots.to_vec();
    append(&mut order, &Vec::from_par_iter(roots.par_iter().map(|root| tree(root).collect())));
    order
}
