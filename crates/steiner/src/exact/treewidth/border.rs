//! An order that sweeps the graph from one end to the other, and keeps a short *border*: the vertices next to those
//! that are gone (Polzin and Vahdati Daneshmand 2006).
//!
//! On a grid the least fill eats holes everywhere, whose rims must be joined in the end. A sweep joins no two large
//! tables, and can run along terminals, which have fewer states.

use super::weight::factor;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::partition::MOST_PLACES;
use crate::tuning::{BORDER_BEAM, BORDER_FORESIGHT, HUB_DEGREE};
use rustc_hash::FxHashSet;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone)]
struct Sweep {
    border: Vec<Vertex>,
    /// A bit for each vertex that is gone or on the border.
    reached: Vec<u64>,
    /// Of the vertices that are gone.
    hash: u64,
    /// The product of the border's factors, and the sum of those of all bags so far.
    size: f64,
    weight: f64,
    /// Its last step, in the list of all.
    last: usize,
}

impl Sweep {
    fn has_reached(&self, vertex: Vertex) -> bool {
        self.reached[vertex as usize / 64] >> (vertex % 64) & 1 == 1
    }

    /// The vertices that may go next, some of them several times.
    fn candidates(&self, graph: &Graph) -> impl Iterator<Item = Vertex> {
        // A hub's neighbours are near nothing for that.
        let links = self.border.iter().map(|&member| graph.neighbours(member));
        let around = links.filter(|links| links.len() <= HUB_DEGREE).flatten().map(|next| next.vertex);
        self.border.iter().copied().chain(around.filter(|&vertex| !self.has_reached(vertex)))
    }

    /// The size of the border once that vertex is gone, and of its bag. `None` if that is too long.
    fn sizes_without(&self, graph: &Graph, vertex: Vertex) -> Option<[f64; 2]> {
        let (mut length, mut bag) = (self.border.len(), self.size);
        for next in graph.neighbours(vertex).iter().filter(|next| !self.has_reached(next.vertex)) {
            (length, bag) = (length + 1, bag * factor(graph, next.vertex));
            (length < MOST_PLACES).then_some(())?;
        }
        // A vertex beyond the border leaves a small table of its own, and is never in the large one.
        Some([if self.has_reached(vertex) { bag / factor(graph, vertex) } else { bag }, bag])
    }

    fn take(&mut self, graph: &Graph, vertex: Vertex) {
        self.border.retain(|&member| member != vertex);
        for new in graph.neighbours(vertex).iter().map(|next| next.vertex).chain([vertex]) {
            self.border.extend((!self.has_reached(new) && new != vertex).then_some(new));
            self.reached[new as usize / 64] |= 1 << (new % 64);
        }
    }
}

/// A beam search from `start`. `None` if every border grows too long, or the effort runs out.
pub fn sweep(graph: &Graph, start: Vertex, effort: &mut Effort) -> Option<Vec<Vertex>> {
    let mut reached = vec![0; graph.vertex_count().div_ceil(64)];
    reached[start as usize / 64] = 1 << (start % 64);
    let size = factor(graph, start);
    let mut beam = vec![Sweep { border: vec![start], reached, hash: 0, size, weight: 0.0, last: usize::MAX }];
    // Each step's vertex, and the step before it.
    let mut steps: Vec<(Vertex, usize)> = Vec::new();
    while !beam.first()?.border.is_empty() {
        let (mut options, mut work) = (Vec::new(), 0);
        for (index, sweep) in beam.iter().enumerate() {
            for vertex in sweep.candidates(graph) {
                work += 40;
                let option = |[size, bag]: [f64; 2]| {
                    ((sweep.weight + bag + BORDER_FORESIGHT * size).to_bits(), index, vertex)
                };
                options.extend(sweep.sizes_without(graph, vertex).map(option));
            }
        }
        let mut options: BinaryHeap<_> = options.into_iter().map(Reverse).collect();
        effort.spend(work + (BORDER_BEAM * beam[0].reached.len()) as u64).then_some(())?;
        let mut seen = FxHashSet::default();
        let extend = |Reverse((_, index, vertex)): Reverse<(u64, usize, Vertex)>| {
            let hash = beam[index].hash.wrapping_add(search::mix(vertex.into()));
            let mut sweep = seen.insert(hash).then(|| beam[index].clone())?;
            let [size, bag] = sweep.sizes_without(graph, vertex)?;
            sweep.take(graph, vertex);
            steps.push((vertex, sweep.last));
            Some(Sweep { hash, size, weight: sweep.weight + bag, last: steps.len() - 1, ..sweep })
        };
        beam = std::iter::from_fn(|| options.pop()).filter_map(extend).take(BORDER_BEAM).collect();
    }
    let backwards = std::iter::successors(steps.get(beam[0].last), |step| steps.get(step.1));
    let mut order: Vec<Vertex> = backwards.map(|step| step.0).collect();
    order.reverse();
    (order.len() == graph.vertex_count()).then_some(order)
}

/// The vertex that is the most edges away.
pub fn farthest(graph: &Graph, start: Vertex) -> Vertex {
    let (mut queue, mut is_reached, mut next) = (vec![start], vec![false; graph.vertex_count()], 0);
    is_reached[start as usize] = true;
    while let Some(&vertex) = queue.get(next) {
        let around = graph.neighbours(vertex).iter().map(|link| link.vertex);
        queue.extend(around.filter(|&other| !std::mem::replace(&mut is_reached[other as usize], true)));
        next += 1;
    }
    queue[next - 1]
}
