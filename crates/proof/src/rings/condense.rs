//! Drops the dead ends that lead to no site, and joins the two roads of each junction that has only two.

use crate::trenches::Trenches;
use crate::{MAX_COST, Vertex};

/// A map with the same optimum, and for each of its edges those that it stands for. What stays keeps its order.
pub(super) fn condensed(map: &Trenches) -> (Trenches, Vec<Vec<u32>>) {
    let vertices = 0..map.points().len() as Vertex;
    let mut degrees = Vec::from_iter(vertices.clone().map(|vertex| map.arcs_from(vertex).len()));
    let (mut is_dropped, mut open) = (vec![false; degrees.len()], Vec::from_iter(vertices.clone()));
    while let Some(vertex) = open.pop() {
        let own = vertex as usize;
        if map.point(vertex).is_idle() && degrees[own] < 2 && !std::mem::replace(&mut is_dropped[own], true) {
            for other in map.arcs_from(vertex).iter().map(|&arc| map.head(arc)) {
                degrees[other as usize] -= 1;
                open.push(other);
            }
        }
    }
    let ways =
        |vertex| map.arcs_from(vertex).iter().copied().filter(|&arc| !is_dropped[map.head(arc) as usize]);
    let (mut numbers, mut points) = (vec![None; degrees.len()], Vec::new());
    for vertex in vertices.clone().filter(|&vertex| !is_dropped[vertex as usize]) {
        let has_drop = ways(vertex).any(|arc| map.is_drop(arc as usize / 2));
        let is_special = !map.point(vertex).is_idle() || map.point(vertex).trench.is_some();
        if is_special || degrees[vertex as usize] > 2 || has_drop {
            numbers[vertex as usize] = Some(points.len() as Vertex);
            points.push(*map.point(vertex));
        }
    }
    let (mut edges, mut chains) = (Vec::new(), Vec::new());
    for vertex in vertices {
        let Some(from) = numbers[vertex as usize] else { continue };
        for mut arc in ways(vertex) {
            let mut chain = vec![arc / 2];
            while numbers[map.head(arc) as usize].is_none() {
                arc = ways(map.head(arc)).find(|&next| next != arc ^ 1).expect("it has two ways");
                chain.push(arc / 2);
            }
            // Each chain is walked from both ends. One that comes back to its start joins nothing.
            if let Some(to) = numbers[map.head(arc) as usize].filter(|&to| from < to) {
                let costs = chain.iter().map(|&edge| map.edges()[edge as usize].1);
                edges.push(([from, to], costs.fold(0, |sum, cost| MAX_COST.min(sum + cost))));
                chains.push(chain);
            }
        }
    }
    let root = numbers[map.root() as usize].expect("the root is not idle");
    (Trenches::new(edges, points, &[root]).expect("it has a root"), chains)
}
