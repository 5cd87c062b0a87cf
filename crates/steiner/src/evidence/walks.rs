//! Short searches on the checker's graph, for the walks that no test has at hand.

use crate::graph::Vertex;
use proof::format::Ends;
use proof::reduce::Graph;
use search::Cost;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet, VecDeque};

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

    pub fn way_to(&self, place: usize) -> Vec<Vertex> {
        let mut way = self.way_back(place);
        way.reverse();
        way
    }

    pub fn place_of(&self, vertex: Vertex) -> Option<usize> {
        self.reached.iter().position(|reached| reached.vertex == vertex)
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
        self.places.resize(graph.vertex_count(), 0);
        self.places[centre as usize] = 0;
        self.queue.clear();
        self.queue.push(Reverse((0, 0)));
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
        // Each stop, with the way to it and the number of the stop before.
        let mut stops = vec![(vec![edge[0]], 0)];
        let (mut pending, mut seen) = (VecDeque::from([(edge[0], 0)]), HashSet::from([edge[0]]));
        while let Some((centre, mut stop)) = pending.pop_front() {
            let ball = self.ball(graph, centre, Some(edge), limit, |reached| reached.vertex != edge[1]);
            if let Some(place) = ball.place_of(edge[1]) {
                let mut walk = ball.way_back(place);
                while stop > 0 {
                    walk.extend(&stops[stop].0[1..]);
                    stop = stops[stop].1;
                }
                return Some(walk);
            }
            for (place, reached) in ball.terminals(graph).filter(|(_, reached)| seen.insert(reached.vertex)) {
                pending.push_back((reached.vertex, stops.len()));
                stops.push((ball.way_back(place), stop));
            }
        }
        None
    }
}
