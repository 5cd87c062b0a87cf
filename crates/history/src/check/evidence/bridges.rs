//! The edges whose cut parts something from all roots, in one depth-first search (Tarjan 1974).

use crate::Cost;
use std::collections::{HashMap, HashSet};

pub type Edge = (u32, u32, Cost);

struct Visit {
    vertex: u32,
    /// The edge that led here, with its place among all.
    way_in: Option<(usize, Edge)>,
    depth: usize,
    /// The least depth that an edge from here or below leads back to.
    low: usize,
    /// One of the sites here or below.
    site: Option<u32>,
}

/// Each with one of the `sites` that it parts, if any.
pub fn bridges<'a>(
    edges: impl IntoIterator<Item = &'a Edge>,
    roots: &[u32],
    sites: &[u32],
) -> Vec<(Edge, Option<u32>)> {
    let sites = HashSet::<u32>::from_iter(sites.iter().copied());
    let mut around = HashMap::<u32, Vec<(u32, usize, Edge)>>::new();
    for (place, &edge @ (from, to, _)) in edges.into_iter().enumerate() {
        around.entry(from).or_default().push((to, place, edge));
        around.entry(to).or_default().push((from, place, edge));
    }
    let mut depths = HashMap::<u32, usize>::from_iter(roots.iter().map(|&root| (root, 0)));
    let mut found = Vec::new();
    for &vertex in roots {
        let mut path = vec![Visit { vertex, way_in: None, depth: 0, low: 0, site: None }];
        while let Some(visit) = path.last_mut() {
            match around.get_mut(&visit.vertex).and_then(Vec::pop) {
                Some((_, place, _)) if visit.way_in.is_some_and(|own| own.0 == place) => {}
                Some((next, ..)) if depths.contains_key(&next) => visit.low = visit.low.min(depths[&next]),
                Some((vertex, place, edge)) => {
                    let (depth, site) = (visit.depth + 1, sites.get(&vertex).copied());
                    depths.insert(vertex, depth);
                    path.push(Visit { vertex, way_in: Some((place, edge)), depth, low: depth, site });
                }
                None => {
                    let Visit { way_in, depth, low, site, .. } = *visit;
                    path.pop();
                    found.extend(way_in.filter(|_| low == depth).map(|(_, edge)| (edge, site)));
                    if let Some(parent) = path.last_mut() {
                        (parent.low, parent.site) = (parent.low.min(low), parent.site.or(site));
                    }
                }
            }
        }
    }
    found
}

#[test]
fn they_are_the_edges_whose_cut_leaves_something_dark() {
    use rand::{Rng, SeedableRng};
    for seed in 0..500 {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let mut any = || rng.random_range(0..9);
        let (roots, sites) = (&[any(), any()][..1 + seed as usize % 2], [any(), any()]);
        let edges = Vec::from_iter((0..6 + seed % 7).map(|cost| (any(), any(), cost.into())));
        let lit = |cut: Option<Edge>| {
            let mut lit = HashSet::<u32>::from_iter(roots.iter().copied());
            for &(from, to, _) in edges.iter().cycle().take(200).filter(|&&edge| Some(edge) != cut) {
                if lit.contains(&from) || lit.contains(&to) {
                    lit.extend([from, to]);
                }
            }
            lit
        };
        let found = HashMap::<Edge, _>::from_iter(bridges(&edges, roots, &sites));
        for &edge in &edges {
            let dark = &lit(None) - &lit(Some(edge));
            assert_eq!(found.contains_key(&edge), !dark.is_empty(), "seed {seed}");
            match found.get(&edge).copied().flatten() {
                Some(site) => assert!(dark.contains(&site) && sites.contains(&site), "seed {seed}"),
                None => assert!(!sites.iter().any(|site| dark.contains(site)), "seed {seed}"),
            }
        }
    }
}
