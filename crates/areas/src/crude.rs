//! A crude plan for a whole map, in a few passes that threads share.

use crate::forest::{self, Forest, join};
use crate::map::{Map, NONE, Vertex};
use crate::voronoi::Voronoi;
use rayon::prelude::*;

/// Mehlhorn's heuristic, for the cheapest drops of all sites, whether they pay or not.
pub fn serving_all(map: &Map) -> Option<Forest> {
    let cheapest =
        |group| map.neighbours(group).iter().min_by_key(|next| next.cost).map_or(NONE, |it| it.vertex);
    let mut is_tap = vec![false; map.vertices().len()];
    let tap = |site: Vertex| if map.is_group(site) { cheapest(site) } else { site };
    let taps = map.vertices().into_par_iter().filter(|&at| map.prize(at) > 0).map(tap);
    let taps = taps.filter(|&tap| tap != NONE).collect_vec_list();
    taps.into_iter().flatten().for_each(|tap| is_tap[tap as usize] = true);
    let streets = forest::orient(map, &spanning_streets(map, &is_tap));
    let parent = |vertex: Vertex| {
        if !map.is_group(vertex) {
            return streets[vertex as usize];
        }
        let drops = map.neighbours(vertex).iter().filter(|next| streets[next.vertex as usize] != NONE);
        drops.min_by_key(|next| next.cost).map_or(NONE, |next| next.vertex)
    };
    let mut parents: Vec<_> = map.vertices().into_par_iter().map(parent).collect();
    let bare = |&exchange: &Vertex| {
        let tree = forest::tree(map, &parents, exchange);
        let mut serves = Vec::from_iter(tree.iter().map(|&(vertex, _)| map.prize(vertex) > 0));
        for (place, &(_, above)) in tree.iter().enumerate().rev() {
            serves[above as usize] |= serves[place];
        }
        Vec::from_iter(tree.iter().zip(serves).filter(|(_, serves)| !serves).map(|(&(vertex, _), _)| vertex))
    };
    let pruned: Vec<_> = map.exchanges().par_iter().with_max_len(1).map(bare).collect();
    pruned.into_iter().flatten().for_each(|vertex| parents[vertex as usize] = NONE);
    Forest::new(map, parents)
}

/// Whether each edge is in Kruskal's forest, with the exchanges as one vertex. First come the ways from all other
/// junctions to their nearest tap.
fn spanning_streets(map: &Map, is_tap: &[bool]) -> Vec<bool> {
    let (voronoi, edges) = (Voronoi::new(map, |vertex| is_tap[vertex as usize]), map.graph().edges());
    let first_street = |vertex: Vertex| {
        let parent = voronoi.towards_anchor(map, vertex);
        let streets = map.neighbours(vertex).iter().filter(|next| next.vertex == parent);
        streets.min_by_key(|next| next.cost).map(|next| next.edge)
    };
    let others = map.vertices().into_par_iter().filter(|&at| !is_tap[at as usize] && !map.is_group(at));
    let mut is_taken = vec![false; edges.len()];
    let first_streets = others.filter_map(first_street).collect_vec_list();
    first_streets.into_iter().flatten().for_each(|edge| is_taken[edge as usize] = true);
    let mut leaders: Vec<_> = map.vertices().into_par_iter().collect();
    map.exchanges().iter().for_each(|&root| leaders[root as usize] = map.exchanges()[0]);

    let link = |(id, edge): (usize, &steiner::graph::Edge)| {
        let parts = edge.ends.map(|end| voronoi.anchor(end));
        let is_link = parts[0] != parts[1] && !edge.ends.iter().any(|&end| map.is_group(end));
        is_link.then(|| (voronoi.length_across(edge.ends, edge.cost), id as u32, parts))
    };
    let mut links: Vec<_> = edges.par_iter().enumerate().filter_map(link).collect();
    links.par_sort_unstable();
    links.into_iter().for_each(|(_, edge, parts)| is_taken[edge as usize] = join(&mut leaders, parts));
    is_taken
}
