//! An order of the graph in which any stretch is a compact region. It comes from halving it again and again.

use super::digraph::Digraph;
use super::row::{Kind, Row};
use crate::graph::Vertex;
use crate::tuning::PLACE_HALVINGS;

/// How many places there are.
pub const PLACES: usize = 1024;

pub(super) struct Places {
    of_vertex: Vec<u16>,
    of_edge: Vec<u16>,
}

impl Places {
    pub fn new(digraph: &Digraph) -> Self {
        let mut order: Vec<Vertex> = digraph.vertices().collect();
        halve(digraph, &mut order, PLACE_HALVINGS, &mut vec![false; digraph.vertex_count()]);
        let mut places = Self { of_vertex: vec![0; order.len()], of_edge: vec![0; digraph.costs.len()] };
        for (rank, &vertex) in order.iter().enumerate() {
            let place = (rank * PLACES / order.len()) as u16;
            places.of_vertex[vertex as usize] = place;
            digraph.links(vertex).iter().for_each(|link| places.of_edge[link.1 as usize / 2] = place);
        }
        places
    }

    /// The cuts of one sink share a place, since they have much in common.
    pub fn of(&self, row: &Row) -> usize {
        usize::from(match row.kind {
            Kind::Cut(vertex) | Kind::Balance(vertex) | Kind::Single(vertex) => {
                self.of_vertex[vertex as usize]
            }
            Kind::Feed(arc) => self.of_edge[arc as usize / 2],
            _ => row.arcs().first().map_or(0, |&arc| self.of_edge[arc as usize / 2]),
        })
    }
}

pub(super) fn halve(digraph: &Digraph, region: &mut [Vertex], halvings: u32, is_unseen: &mut [bool]) {
    // The first search finds a far end for the second.
    for _ in 0..2 {
        region.iter().for_each(|&vertex| is_unseen[vertex as usize] = true);
        let (mut order, mut scanned) = (Vec::with_capacity(region.len()), 0);
        let mut is_new = |vertex: &Vertex| std::mem::take(&mut is_unseen[*vertex as usize]);
        for start in region.iter().rev() {
            order.extend(is_new(start).then_some(*start));
            while let Some(&vertex) = order.get(scanned) {
                order.extend(digraph.links(vertex).iter().map(|link| link.0).filter(&mut is_new));
                scanned += 1;
            }
        }
        region.copy_from_slice(&order);
    }
    if halvings > 1 {
        let (near, far) = region.split_at_mut(region.len() / 2);
        halve(digraph, near, halvings - 1, is_unseen);
        halve(digraph, far, halvings - 1, is_unseen);
    }
}
