//! Finds the walks that witness bottleneck Steiner distances.

use crate::graph::Vertex;
use proof::format::Ends;
use proof::reduce::{Goal, Graph, Piece, Stretch};
use search::Cost;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet, VecDeque};

/// Most walks are found close by, so searches start small, and grow by this factor.
const GROWTH: usize = 4;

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
    /// Whether it holds everything within its radius.
    is_whole: bool,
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
                return Ball { reached, is_whole: false };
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
        Ball { reached, is_whole: true }
    }

    /// A ball that stops after settling this many vertices.
    pub fn small_ball(
        &mut self,
        graph: &Graph,
        centre: Vertex,
        avoid: Option<Ends>,
        radius: Cost,
        reach: usize,
    ) -> Ball {
        let mut settled = 0..reach;
        self.ball(graph, centre, avoid, radius, |_| settled.next().is_some())
    }

    /// A walk between the edge's ends, with at most one hop, whose stretches cost no more than the edge.
    pub fn way_round(&mut self, piece: &Piece, edge: Ends) -> Option<Vec<Vertex>> {
        let graph = piece.graph();
        let limit = Stretch { cost: graph.cost(edge)?, is_doubtful: false };
        let mut reach = 1;
        loop {
            let [from, to] = edge.map(|end| self.small_ball(graph, end, Some(edge), limit.cost, reach));
            let is_short = |a: Vertex, b: Vertex| {
                a == b || piece.hop(Goal::Avoid(edge), [a, b]).is_some_and(|hop| hop <= limit)
            };
            // `places` is now that of the second ball.
            let meeting = from.reached.iter().enumerate().find_map(|(first, near)| {
                let second = self.places[near.vertex as usize] as usize;
                let far = to.reached.get(second).filter(|far| far.vertex == near.vertex)?;
                (near.distance + far.distance <= limit.cost).then_some((first, second))
            });
            let hopping = || {
                from.terminals(graph).find_map(|(first, near)| {
                    Some((first, to.terminals(graph).find(|(_, far)| is_short(near.vertex, far.vertex))?.0))
                })
            };
            if let Some((first, second)) = meeting.or_else(hopping) {
                return Some(join(from.way_to(first), to.way_back(second)));
            }
            if from.is_whole && to.is_whole {
                return None;
            }
            reach *= GROWTH;
        }
    }

    /// The same without hops, from terminal to terminal. Only a tie between two terminals needs it.
    pub fn long_way_round(&mut self, piece: &Piece, edge: Ends) -> Option<Vec<Vertex>> {
        let graph = piece.graph();
        let limit = graph.cost(edge)?;
        // Each stop, with the way to it and the number of the stop before.
        let mut stops = vec![(vec![edge[0]], 0)];
        let (mut pending, mut seen) = (VecDeque::from([(edge[0], 0)]), HashSet::from([edge[0]]));
        while let Some((centre, mut stop)) = pending.pop_front() {
            let ball = self.ball(graph, centre, Some(edge), limit, |_| true);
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

/// One walk after the other, with a hop between them unless they meet.
pub(super) fn join(mut first: Vec<Vertex>, second: Vec<Vertex>) -> Vec<Vertex> {
    first.extend(second);
    first.dedup();
    first
}
