//! Makes a plan of what each vertex wishes for a parent. Wishes may hold cycles, and ways that end nowhere.

use crate::forest::{self, Forest, join, leader};
use crate::map::{MUST, Map, NONE, Vertex};
use crate::voronoi::Voronoi;
use rayon::prelude::*;
use search::Cost;

/// Mehlhorn's heuristic, for the cheapest drops of all sites, whether they pay or not.
pub fn serving_all(map: &Map) -> Option<Forest> {
    let cheapest =
        |group| map.neighbours(group).iter().min_by_key(|next| next.cost).map_or(NONE, |it| it.vertex);
    let wish = |site: Vertex| match (map.prize(site), map.is_group(site)) {
        (0, _) => NONE,
        (_, true) => cheapest(site),
        (_, false) => site,
    };
    let mut wishes: Vec<_> = map.vertices().into_par_iter().map(wish).collect();
    for &group in &map.instance.sites().groups {
        let tap = wishes[group as usize];
        wishes.get_mut(tap as usize).into_iter().for_each(|own| *own = tap);
    }
    joined(map, &wishes, |vertex| if map.prize(vertex) > 0 { MUST } else { 0 })
}

fn joined(map: &Map, wishes: &[Vertex], prize: impl Fn(Vertex) -> Cost + Sync) -> Option<Forest> {
    let streets = forest::orient(map, &spanning_streets(map, wishes));
    let parent = |vertex: Vertex| {
        if !map.is_group(vertex) {
            return streets[vertex as usize];
        }
        let drops = map.neighbours(vertex).iter().filter(|next| streets[next.vertex as usize] != NONE);
        let best = drops.min_by_key(|next| (next.vertex != wishes[vertex as usize], next.cost));
        best.map_or(NONE, |next| next.vertex)
    };
    let mut parents: Vec<_> = map.vertices().into_par_iter().map(parent).collect();
    let unpaid = |&exchange: &Vertex| {
        let tree = forest::tree(map, &parents, exchange);
        let mut worth = Vec::from_iter(tree.iter().map(|&(vertex, _)| prize(vertex)));
        for (place, &(vertex, above)) in tree.iter().enumerate().skip(1).rev() {
            if worth[place] != MUST {
                worth[place] = worth[place].saturating_sub(map.cost(vertex, parents[vertex as usize]));
            }
            worth[above as usize] = worth[above as usize].saturating_add(worth[place]);
        }
        let is_unpaid = |&(place, &(_, above)): &(usize, &(Vertex, u32))| {
            worth[place] *= Cost::from(worth[above as usize] > 0);
            worth[place] == 0
        };
        Vec::from_iter(tree.iter().enumerate().filter(is_unpaid).map(|(_, &(vertex, _))| vertex))
    };
    let pruned: Vec<_> = map.exchanges().par_iter().with_max_len(1).map(unpaid).collect();
    pruned.into_iter().flatten().for_each(|vertex| parents[vertex as usize] = NONE);
    Forest::new(map, parents)
}

/// Whether each edge is in Kruskal's forest, with the exchanges as one vertex. First come the wishes, and the ways from
/// all other junctions to the nearest that has one.
fn spanning_streets(map: &Map, wishes: &[Vertex]) -> Vec<bool> {
    let is_laid = |vertex: Vertex| wishes[vertex as usize] != NONE && !map.is_group(vertex);
    let voronoi = Voronoi::new(map, is_laid);
    let first_street = |vertex: Vertex| {
        let parent = match wishes[vertex as usize] {
            _ if map.is_group(vertex) => NONE,
            NONE => voronoi.towards_anchor(map, vertex),
            wish if is_laid(wish) => wish,
            _ => NONE,
        };
        let streets = map.neighbours(vertex).iter().filter(|next| next.vertex == parent);
        streets.min_by_key(|next| next.cost).map(|next| (next.edge, [vertex, parent]))
    };
    let (edges, mut leaders) = (map.graph().edges(), Vec::from_iter(map.vertices()));
    map.exchanges().iter().for_each(|&root| leaders[root as usize] = map.exchanges()[0]);
    let mut is_taken = vec![false; edges.len()];
    for (edge, ends) in
        map.vertices().into_par_iter().filter_map(first_street).collect_vec_list().into_iter().flatten()
    {
        is_taken[edge as usize] |= join(&mut leaders, ends);
    }
    map.vertices().for_each(|vertex| leaders[vertex as usize] = leader(&mut leaders, vertex));

    let link = |(id, edge): (usize, &steiner::graph::Edge)| {
        let parts = edge.ends.map(|end| leaders[end as usize]);
        let is_link = parts[0] != parts[1] && !edge.ends.iter().any(|&end| map.is_group(end));
        is_link.then(|| (voronoi.length_across(edge.ends, edge.cost), id as u32, parts))
    };
    let mut links: Vec<_> = edges.par_iter().enumerate().filter_map(link).collect();
    links.par_sort_unstable();
    links.into_iter().for_each(|(_, edge, parts)| is_taken[edge as usize] = join(&mut leaders, parts));
    is_taken
}
