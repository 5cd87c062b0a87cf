//! Chooses the rings for a given tree, on a map that has only the protected sites and the roads' crossings. Its LP is a
//! tenth of the whole one, and sees rings that are far larger than a window.

use crate::tuning::{SKELETON_WORK_PER_EDGE, TREE_DISCOUNT};
use crate::{Stop, window};
use proof::rings::{Point, Trenches};

/// The edges that protect the sites which the tree serves. `tree` says of each edge whether it is laid anyway.
pub fn rings(map: &Trenches, tree: &[bool], stop: Stop) -> Option<Vec<u32>> {
    let (served, size) = (map.walk([map.root()], |edge| tree[edge]), map.points().len());
    let is_site = |vertex: u32| map.point(vertex).is_protected && served.has_reached(vertex);
    let is_road = |vertex: u32| !map.point(vertex).is_group && !map.point(vertex).is_protected;
    let mut is_kept = Vec::from_iter((0..size as u32).map(|vertex| is_site(vertex) || is_road(vertex)));
    let ways = |is_kept: &[bool], vertex: u32| {
        Vec::from_iter(map.arcs_from(vertex).iter().copied().filter(|&arc| is_kept[map.head(arc) as usize]))
    };
    let mut open = Vec::from_iter(0..size as u32);
    while let Some(vertex) = open.pop() {
        let own = ways(&is_kept, vertex);
        if is_kept[vertex as usize] && !is_site(vertex) && own.len() < 2 {
            is_kept[vertex as usize] = false;
            open.extend(own.iter().map(|&arc| map.head(arc)));
        }
    }
    let (mut numbers, mut points) = (vec![None; size], Vec::new());
    for vertex in (0..size as u32).filter(|&vertex| is_kept[vertex as usize]) {
        let own = ways(&is_kept, vertex);
        if is_site(vertex) || own.len() > 2 || own.iter().any(|&arc| map.is_drop(arc as usize / 2)) {
            numbers[vertex as usize] = Some(points.len() as u32);
            points.push(if is_site(vertex) {
                Point { absence: None, ..*map.point(vertex) }
            } else {
                Point::JUNCTION
            });
        }
    }
    let (mut edges, mut chains) = (Vec::new(), Vec::new());
    for (vertex, from) in (0..).zip(&numbers).filter_map(|(vertex, number)| Some((vertex, (*number)?))) {
        for first in ways(&is_kept, vertex) {
            let onward = |&arc: &u32| {
                let next = map.head(arc);
                numbers[next as usize].is_none().then_some(())?;
                ways(&is_kept, next).into_iter().find(|&own| own != arc ^ 1)
            };
            let chain = Vec::from_iter(std::iter::successors(Some(first), onward));
            let Some(to) = numbers[map.head(*chain.last()?) as usize].filter(|&to| from < to) else {
                continue;
            };
            let price = |edge: usize| map.edges()[edge].1 / if tree[edge] { TREE_DISCOUNT } else { 1 };
            let cost = chain.iter().map(|&arc| price(arc as usize / 2)).fold(0, u64::saturating_add);
            edges.push(([from, to], cost.min(proof::MAX_COST)));
            chains.push(chain);
        }
    }
    let small = Trenches::new(edges, points, &[numbers[map.root() as usize]?]).ok()?;
    let work = SKELETON_WORK_PER_EDGE * tree.len() as u64;
    let (best, _) = window::solve(small, &vec![0.0; chains.len()], [150, work], 0, stop)?;
    Some(best.edges().iter().flat_map(|&edge| &chains[edge as usize]).map(|arc| arc / 2).collect())
}
