//! Terminals that every optimum has as leaves.
//!
//! If any two neighbours of a terminal are joined by a path that costs less than the dearer of their edges to it,
//! a tree with both edges could trade that one for the path. Such a terminal only asks that the tree reach one of
//! its neighbours, as a group does in the group Steiner problem (Reich and Widmayer 1989).
//!
//! The groups and prizes of a file have tolls so high that the ways through any one vertex show this for all of them.
//! Only other terminals need searches of their own.

use crate::effort::Effort;
use crate::graph::{Graph, Neighbour, Vertex};
use crate::share::workers_for;
use crate::tuning::LEAF_TEST_MOST_PASSES;
use proof::format::Leaf;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Clone, Debug)]
pub struct Leaves {
    /// For each leaf the cost of its cheapest edge, which every tree pays, and 0 for all other vertices.
    tolls: Vec<Cost>,
    witnesses: Vec<Leaf>,
    pub work: u64,
}

impl Leaves {
    pub fn none(graph: &Graph) -> Self {
        Self { tolls: vec![0; graph.vertex_count()], witnesses: Vec::new(), work: 0 }
    }

    /// Costs must be positive. If `stop` cuts it short, some leaves are missed.
    pub fn find(graph: &Graph, stop: &dyn Fn() -> bool) -> Self {
        let effort = &mut Effort::new(u64::MAX, stop).on_threads(workers_for(graph.vertex_count()));
        let (tolled, others) = Self::through_one_centre(graph, effort);
        let stretches = others.chunks(effort.stretch(others.len()));
        let found = effort.share(stretches, |terminals, effort| Self::among(graph, terminals, effort));
        let mut leaves = Self { work: effort.spent(), ..Self::none(graph) };
        for leaf in tolled.into_iter().chain(found.into_iter().flatten()) {
            let costs = graph.neighbours(leaf.terminal).iter().map(|link| link.cost);
            leaves.tolls[leaf.terminal as usize] = costs.min().unwrap_or(0);
            leaves.witnesses.push(leaf);
        }
        leaves
    }

    /// The leaves that one search shows, and the other terminals.
    fn through_one_centre(graph: &Graph, effort: &mut Effort) -> (Vec<Leaf>, Vec<Vertex>) {
        let toll = |vertex: Vertex| graph.neighbours(vertex).iter().map(|link| link.cost).min();
        let mut candidates = graph.terminals().to_vec();
        candidates.retain(|&terminal| graph.neighbours(terminal).len() > 1);
        let links = candidates.iter().max_by_key(|&&terminal| toll(terminal)).map(|&at| graph.neighbours(at));
        // A hub is a toll away from all else, unless it is a root.
        let Some(&Neighbour { vertex: centre, cost: farthest, .. }) =
            links.and_then(|links| links.iter().min_by_key(|link| toll(link.vertex)))
        else {
            return (Vec::new(), candidates);
        };
        let mut search = Search::new(graph);
        search.sweep(centre, farthest);
        effort.spend(search.work + 4 * graph.edges().len() as u64);
        let (leaves, others): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|&terminal| {
            let (links, distance) =
                (graph.neighbours(terminal), |link: &Neighbour| search.distances[link.vertex as usize]);
            let farthest = links.iter().map(distance).max().unwrap_or(0);
            // Of any two edges, one is not the one that is left in doubt.
            let doubts = links.iter().filter(|link| distance(link).saturating_add(farthest) >= link.cost);
            doubts.count() <= 1
        });
        (leaves.into_iter().map(|terminal| Leaf { terminal, centres: vec![centre] }).collect(), others)
    }

    fn among(graph: &Graph, terminals: &[Vertex], effort: &mut Effort) -> Vec<Leaf> {
        let (mut search, mut leaves) = (Search::new(graph), vec![]);
        let most = LEAF_TEST_MOST_PASSES * (40 * graph.vertex_count() + 4 * graph.edges().len()) as u64;
        let mut given_up = 0;
        for &terminal in terminals.iter().take_while(|_| !effort.interrupted()) {
            let (links, until) = (graph.neighbours(terminal), search.work + most);
            if links.len() > 1 && search.has_detours(links, until) {
                leaves.push(Leaf { terminal, centres: search.centres.clone() });
            }
            given_up += u64::from(search.work > until);
            if given_up == LEAF_TEST_MOST_PASSES {
                break;
            }
        }
        effort.spend(search.work);
        leaves
    }

    /// Shows that no optimum has two of these links of a terminal.
    pub(crate) fn at_most_one_of(graph: &Graph, terminal: Vertex, links: &[Neighbour]) -> Option<Leaf> {
        let mut search = Search::new(graph);
        let most = LEAF_TEST_MOST_PASSES * (40 * graph.vertex_count() + 4 * graph.edges().len()) as u64;
        search.has_detours(links, most).then_some(Leaf { terminal, centres: search.centres })
    }

    pub fn count(&self) -> usize {
        self.witnesses.len()
    }

    pub fn witnesses(&self) -> &[Leaf] {
        &self.witnesses
    }

    pub fn has(&self, vertex: Vertex) -> bool {
        self.toll(vertex) > 0
    }

    pub fn toll(&self, vertex: Vertex) -> Cost {
        self.tolls[vertex as usize]
    }

    /// The same, without this one.
    #[must_use]
    pub fn without(mut self, vertex: Vertex) -> Self {
        self.tolls[vertex as usize] = 0;
        self.witnesses.retain(|leaf| leaf.terminal != vertex);
        self
    }
}

struct Search<'a> {
    graph: &'a Graph,
    distances: Vec<Cost>,
    reached: Vec<Vertex>,
    is_sought: Vec<bool>,
    /// The neighbours of the present terminal that were searched from.
    centres: Vec<Vertex>,
    queue: BinaryHeap<Reverse<(Cost, Vertex)>>,
    work: u64,
}

impl<'a> Search<'a> {
    fn new(graph: &'a Graph) -> Self {
        let (distances, is_sought) =
            (vec![Cost::MAX; graph.vertex_count()], vec![false; graph.vertex_count()]);
        Self {
            graph,
            distances,
            reached: Vec::new(),
            is_sought,
            centres: Vec::new(),
            queue: BinaryHeap::new(),
            work: 0,
        }
    }

    /// Whether every two of a terminal's links have a cheaper way round. False too if its work passes `until` first.
    fn has_detours(&mut self, links: &[Neighbour], until: u64) -> bool {
        let mut open = links.to_vec();
        open.sort_unstable_by_key(|link| Reverse(link.cost));
        self.centres.clear();
        while open.len() > 1
            && let Some(from) = open.pop()
        {
            self.centres.push(from.vertex);
            if self.work > until || !self.reaches(from.vertex, &open) {
                return false;
            }
            // The ways through `from` mostly settle the other pairs too.
            let distance = |link: &Neighbour| self.distances[link.vertex as usize];
            let farthest = open.iter().map(distance).max().unwrap_or(0);
            open.retain(|link| distance(link) + farthest >= link.cost);
        }
        true
    }

    /// Whether each of `targets`, dearest first, is nearer than the cost of its link.
    fn reaches(&mut self, source: Vertex, targets: &[Neighbour]) -> bool {
        self.reached.drain(..).for_each(|vertex| self.distances[vertex as usize] = Cost::MAX);
        targets.iter().for_each(|target| self.is_sought[target.vertex as usize] = true);
        self.queue.clear();
        self.relax(source, 0);
        let mut left = targets;
        while let Some(nearest) = left.last()
            && let Some(Reverse((distance, vertex))) = self.queue.pop()
            && distance < nearest.cost
        {
            if distance > self.distances[vertex as usize] {
                continue;
            }
            self.is_sought[vertex as usize] = false;
            while let Some((found, rest)) = left.split_last()
                && !self.is_sought[found.vertex as usize]
            {
                left = rest;
            }
            self.work += 40 + 2 * self.graph.neighbours(vertex).len() as u64;
            for next in self.graph.neighbours(vertex) {
                if distance + next.cost < targets[0].cost {
                    self.relax(next.vertex, distance + next.cost);
                }
            }
        }
        left.is_empty()
    }

    /// Finds all distances below `limit`.
    fn sweep(&mut self, source: Vertex, limit: Cost) {
        self.relax(source, 0);
        while let Some(Reverse((distance, vertex))) = self.queue.pop() {
            if distance == self.distances[vertex as usize] {
                self.work += 40 + 2 * self.graph.neighbours(vertex).len() as u64;
                for next in self.graph.neighbours(vertex).iter().filter(|next| distance + next.cost < limit) {
                    self.relax(next.vertex, distance + next.cost);
                }
            }
        }
    }

    fn relax(&mut self, vertex: Vertex, distance: Cost) {
        let known = &mut self.distances[vertex as usize];
        if distance < *known {
            self.reached.extend((*known == Cost::MAX).then_some(vertex));
            *known = distance;
            self.queue.push(Reverse((distance, vertex)));
        }
    }
}
