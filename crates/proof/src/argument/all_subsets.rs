//! The recurrence of Dreyfus and Wagner (1971) over every set of terminals. It needs no witness.

use super::nearest::Nearest;
use crate::graph::Graph;
use crate::meter::Meter;
use crate::rejection::ensure;
use crate::{Checked, Cost, MAX_COST, Vertex};

/// The optimum, or [`MAX_COST`] if that is less.
pub(super) fn bound(graph: &Graph, meter: &mut Meter) -> Checked<Cost> {
    let terminals: Vec<Vertex> = graph.terminals().collect();
    let Some((&root, sinks)) = terminals.split_first() else { return Ok(0) };
    ensure!(sinks.len() < 32, "there are too many terminals");
    let (vertices, edges) = (graph.vertex_count(), graph.edges().count());
    // For each set of sinks and each vertex, the cheapest tree on them.
    let mut rows = vec![vec![0; vertices]];
    for set in 1..1usize << sinks.len() {
        meter.spend((vertices << set.count_ones()) / 2 + 4 * edges)?;
        meter.hold(rows.len() * (vertices + 4) * size_of::<Cost>())?;
        meter.spend(40 * vertices)?;
        let mut row = vec![MAX_COST; vertices];
        // The parts without the set's first sink, which gives each split once.
        let others = set & (set - 1);
        let mut part = others;
        while part != 0 {
            for (least, (a, b)) in row.iter_mut().zip(rows[part].iter().zip(&rows[set - part])) {
                *least = (a + b).min(*least);
            }
            part = (part - 1) & others;
        }
        if others == 0 {
            row[sinks[set.ilog2() as usize] as usize] = 0;
        }
        shorten(graph, &mut row, |_, _, cost| cost);
        rows.push(row);
    }
    Ok(rows[rows.len() - 1][root as usize])
}

/// Dijkstra's algorithm from every vertex at once. `length` is given an arc's tail, head and cost.
pub(super) fn shorten(graph: &Graph, distances: &mut [Cost], length: impl Fn(Vertex, Vertex, Cost) -> Cost) {
    let mut queue = Nearest::default();
    // Most vertices are never lowered, and need no place in the heap.
    let mut unvisited = 0..distances.len() as Vertex;
    loop {
        let first_visit = unvisited.next().map(|vertex| (distances[vertex as usize], vertex));
        let Some((reached, tail)) = first_visit.or_else(|| queue.pop()) else { return };
        if reached >= MAX_COST || reached > distances[tail as usize] {
            continue;
        }
        for &(head, cost) in graph.links(tail) {
            let through = reached + length(tail, head, cost);
            if through < distances[head as usize] {
                distances[head as usize] = through;
                if head < unvisited.start {
                    queue.push(through, head);
                }
            }
        }
    }
}
