//! Short searches on the checker's graph, for the walks that no test has at hand.

use crate::graph::Vertex;
use proof::Graph;
use proof::format::Ends;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Scratch space for searches around one vertex.
#[derive(Default)]
pub(super) struct Walker {
    /// Each vertex's place in the ball that is being grown. Stale entries are told by not pointing back.
    places: Vec<u32>,
    queue: BinaryHeap<Reverse<(Cost, u32)>>,
}

#[derive(Clone, Copy)]
pub(super) struct Reached {
    pub vertex: Vertex,
    pub distance: Cost,
    previous: u32,
}

/// Paths from one vertex, the first, that pass through no terminal.
pub(super) struct Ball {
    pub reached: Vec<Reached>,
}

impl Ball {
    /// From the vertex at this place back to the centre.
    pub fn way_back(&self, place: usize) -> Vec<Vertex> {
        let back = |&place: &usize| (place > 0).then(|| self.reached[place].previous as usize);
        std::iter::successors(Some(place), back).map(|place| self.reached[place].vertex).collect()
    }

    pub fn terminals(&self, graph: &Graph) -> impl Iterator<Item = (usize, Reached)> {
        self.reached.iter().copied().enumerate().filter(|(_, reached)| graph.is_terminal(reached.vertex))
    }
}

impl Walker {
    /// Dijkstra's algorithm without the edge `avoid`, for as long as `go_on` says so of each settled vertex.
    pub fn ball(
        &mut self,
        graph: &Graph,
        centre: Vertex,
        avoid: Option<Ends>,
        radius: Cost,
        mut go_on: impl FnMut(&Reached) -> bool,
    ) -> Ball {
        self.start_at(graph, centre);
        let mut reached = vec![Reached { vertex: centre, distance: 0, previous: 0 }];
        while let Some(Reverse((distance, place))) = self.queue.pop() {
            let from = reached[place as usize];
            if distance > from.distance {
                continue;
            }
            if !go_on(&from) {
                break;
            }
            if place > 0 && graph.is_terminal(from.vertex) {
                continue;
            }
            for &(vertex, cost) in graph.links(from.vertex) {
                let next = Reached { vertex, distance: distance.saturating_add(cost), previous: place };
                if next.distance > radius
                    || avoid
                        .is_some_and(|edge| edge == [from.vertex, vertex] || edge == [vertex, from.vertex])
                {
                    continue;
                }
                let slot = &mut self.places[vertex as usize];
                match reached.get_mut(*slot as usize).filter(|known| known.vertex == vertex) {
                    Some(known) if known.distance <= next.distance => continue,
                    Some(known) => *known = next,
                    None => {
                        *slot = reached.len() as u32;
                        reached.push(next);
                    }
                }
                self.queue.push(Reverse((next.distance, *slot)));
            }
        }
        Ball { reached }
    }

    /// A walk between the edge's ends whose stretches cost no more than the edge. Only a tie between terminals needs it.
    pub fn way_round(&mut self, graph: &Graph, mut edge: Ends) -> Option<Vec<Vertex>> {
        let limit = graph.cost(edge)?;
        // A hub is quickly found, and slowly left.
        edge.sort_unstable_by_key(|&end| graph.links(end).len());
        // Distances start afresh at each terminal, so a vertex is listed again whenever a new one is nearer to it.
        let mut reached = vec![Reached { vertex: edge[0], distance: 0, previous: 0 }];
        self.start_at(graph, edge[0]);
        while let Some(Reverse((distance, place))) = self.queue.pop() {
            let from = reached[place as usize].vertex;
            if self.places[from as usize] != place {
                continue;
            }
            for &(vertex, cost) in graph.links(from) {
                let length = distance.saturating_add(cost);
                let distance = if graph.is_terminal(vertex) { 0 } else { length };
                let is_beaten = |known: &Reached| known.vertex == vertex && known.distance <= distance;
                let slot = &mut self.places[vertex as usize];
                if length > limit
                    || [from, vertex] == edge
                    || reached.get(*slot as usize).is_some_and(is_beaten)
                {
                    continue;
                }
                *slot = reached.len() as u32;
                self.queue.push(Reverse((distance, *slot)));
                reached.push(Reached { vertex, distance, previous: place });
                if vertex == edge[1] {
                    return Some(Ball { reached }.way_back(*slot as usize));
                }
            }
        }
        None
    }

    fn start_at(&mut self, graph: &Graph, centre: Vertex) {
        self.places.resize(graph.vertex_count(), 0);
        self.places[centre as usize] = 0;
        self.queue.clear();
        self.queue.push(Reverse((0, 0)));
    }
}
