//! Divides a plan into windows that can be annealed side by side: a few neighbouring exchanges, with all that they serve.

use super::rounding::share;
use crate::forest::Forest;
use crate::network::{LinkId, NONE, Network, Vertex};
use crate::tuning::{DISPUTED, EXCHANGES_IN_WINDOW, FOCUS_HOPS};
use rand::Rng;
use rand::seq::SliceRandom;
use std::cmp::Reverse;

pub struct Window {
    pub name: u32,
    /// In rising order, so with its roots first.
    pub vertices: Vec<Vertex>,
    /// The links that moves begin with.
    pub focus: Vec<LinkId>,
}

/// The name of each vertex's window, and those that have work, the largest first.
pub fn draw(
    network: &Network,
    forest: &Forest,
    guide: &[f64],
    random: &mut impl Rng,
) -> (Vec<u32>, Vec<Window>) {
    let owners = forest.owners(network);
    let names = gather(network, &owners, random);
    let places = Vec::from_iter(owners.iter().map(|&root| names[root as usize]));
    let is_near = near_disputes(network, forest, guide, random.random_range(FOCUS_HOPS).exp2() as u32);
    let mut windows = Vec::from_iter((0..network.roots).map(|name| Window {
        name,
        vertices: Vec::new(),
        focus: Vec::new(),
    }));
    for (vertex, &name) in (0..).zip(&places) {
        let window = &mut windows[name as usize];
        window.vertices.push(vertex);
        let is_inside = |&link: &LinkId| places[network.link(link).tail as usize] == name;
        window
            .focus
            .extend(network.ways_in(vertex).filter(|link| is_near[vertex as usize] && is_inside(link)));
    }
    windows.retain(|window| !window.focus.is_empty());
    windows.sort_by_key(|window| Reverse(window.focus.len()));
    (places, windows)
}

/// For each root, one root of its window. Those with a longer border are likelier to be together.
fn gather(network: &Network, owners: &[Vertex], random: &mut impl Rng) -> Vec<u32> {
    let ends = network.links.iter().filter(|link| link.tail != NONE);
    let ends = ends.map(|link| [link.tail, link.head].map(|end| owners[end as usize] as usize));
    let mut borders = Vec::from_iter(ends.filter(|[a, b]| a != b));
    borders.shuffle(random);
    let mut names = Vec::from_iter(0..network.roots);
    let mut members = Vec::from_iter((0..network.roots).map(|root| vec![root]));
    for border in borders {
        let [a, b] = border.map(|root| names[root] as usize);
        if a != b && members[a].len() + members[b].len() <= EXCHANGES_IN_WINDOW {
            let moved = std::mem::take(&mut members[b]);
            moved.iter().for_each(|&root| names[root as usize] = a as u32);
            members[a].extend(moved);
        }
    }
    names
}

/// Where the plan is the relaxation's, there is little to gain.
fn near_disputes(network: &Network, forest: &Forest, guide: &[f64], hops: u32) -> Vec<bool> {
    let is_disputed = |link: LinkId| {
        let reverse = network.link(link).reverse;
        let is_laid = forest.uses(network, link) || reverse != NONE && forest.uses(network, reverse);
        (f64::from(is_laid) - share(network, guide, link)).abs() > DISPUTED
    };
    let mut is_near = Vec::from_iter(
        (0..forest.chosen.len() as Vertex).map(|vertex| network.ways_in(vertex).any(is_disputed)),
    );
    let mut rim = Vec::from_iter(network.vertices().filter(|&vertex| is_near[vertex as usize]));
    for _ in 0..hops {
        let next = rim.iter().flat_map(|&vertex| {
            let heads = network.ways_out(vertex).iter().map(|&link| network.link(link).head);
            heads.chain(network.ways_in(vertex).map(|link| network.link(link).tail))
        });
        rim = next.filter(|&vertex| !std::mem::replace(&mut is_near[vertex as usize], true)).collect();
    }
    is_near
}
