//! Recognises groups and prizes in a plain graph that was made from them, as the imports of 0.2 were.
//!
//! If any two neighbours of a terminal are joined by a path that costs less than the dearer of their edges to it,
//! a tree with both edges could trade that one for the path. Such a terminal only asks that the tree reach one of
//! its neighbours, as a group does (Reich and Widmayer 1989). A hub is known by its shape, and no proof rests on it.

use crate::graph::{Graph, Neighbour, Role, Vertex};
use crate::hub::{Hub, usual_cost};
use crate::tuning::{LEAF_TEST_MOST_PASSES, LEAF_TEST_MOST_WORK, SITE_LEAST_TOLL};
use proof::format::Leaf;
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The roles of a plain graph's terminals, and the checker's witnesses for the leaves among them.
pub(crate) fn recognise(graph: &Graph) -> (Vec<(Vertex, Role)>, Vec<Leaf>) {
    let mut roles = vec![Role::Terminal; graph.vertex_count()];
    let least = SITE_LEAST_TOLL.saturating_mul(usual_cost(graph));
    // Once for each vertex, since any number of parallel edges may lead to it.
    let tolls = Vec::from_iter((0..graph.vertex_count() as Vertex).map(|vertex| graph.toll(vertex)));
    mark_prizes(graph, &tolls, least, &mut roles);
    let leaves = leaves(graph, &tolls, |at| tolls[at as usize] > least && !roles[at as usize].is_hub());
    for leaf in &leaves {
        let role = &mut roles[leaf.terminal as usize];
        *role = if *role == Role::Relay { Role::Prize } else { Role::Group };
    }
    let roles = graph.terminals().iter().map(|&terminal| (terminal, roles[terminal as usize]));
    (roles.filter(|&(_, role)| role != Role::Terminal).collect(), leaves)
}

/// Shows that no optimum has two of these links of a terminal.
pub(crate) fn at_most_one_of(graph: &Graph, terminal: Vertex, links: &[Neighbour]) -> Option<Leaf> {
    let mut search = Search::new(graph);
    search.has_detours(links, patience(graph)).then_some(Leaf { terminal, centres: search.centres })
}

/// The hub is next to many terminals, all of whose edges cost more than `least`.
fn mark_prizes(graph: &Graph, tolls: &[Cost], least: Cost, roles: &mut [Role]) -> Option<()> {
    let terminals_at = |at| graph.neighbours(at).iter().filter(|link| graph.is_terminal(link.vertex));
    let hub = *graph
        .terminals()
        .iter()
        .max_by_key(|&&at| (terminals_at(at).count(), Reverse(tolls[at as usize])))?;
    let are_enough = |sites| Hub::are_enough(sites, graph.terminals().len()).then_some(());
    are_enough(terminals_at(hub).count())?;
    let (own_toll, hangs) = (tolls[hub as usize], tolls[hub as usize] > least);
    let is_site = |link: &&Neighbour| {
        // An anchor, which would rather pay for the hub's hanging than be forgone, has no prize.
        let toll = tolls[link.vertex as usize];
        toll > least && !(hangs && link.cost - toll >= own_toll / 2)
    };
    are_enough(terminals_at(hub).filter(is_site).count())?;
    terminals_at(hub).filter(is_site).for_each(|link| roles[link.vertex as usize] = Role::Relay);
    roles[hub as usize] = if hangs { Role::HangingHub } else { Role::Hub };
    Some(())
}

/// Where tolls are high, the ways through one vertex settle all. Only the others need searches of their own.
fn leaves(graph: &Graph, tolls: &[Cost], may_be: impl Fn(Vertex) -> bool) -> Vec<Leaf> {
    let mut candidates = graph.terminals().to_vec();
    candidates.retain(|&at| may_be(at) && graph.neighbours(at).len() > 1);
    let dearest = candidates.iter().max_by_key(|&&terminal| tolls[terminal as usize]);
    // A hub is a toll away from all else, unless it is a root.
    let nearest =
        dearest.and_then(|&at| graph.neighbours(at).iter().min_by_key(|link| tolls[link.vertex as usize]));
    let Some(&Neighbour { vertex: centre, cost: limit, .. }) = nearest else { return Vec::new() };
    let mut search = Search::new(graph);
    search.sweep(centre, limit);
    let (settled, others): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|&terminal| {
        let distance = |link: &Neighbour| search.distances[link.vertex as usize];
        let farthest = graph.neighbours(terminal).iter().map(distance).max().unwrap_or(0);
        // Of any two edges, one is not the one that is left in doubt.
        let is_in_doubt = |link: &&Neighbour| distance(link).saturating_add(farthest) >= link.cost;
        graph.neighbours(terminal).iter().filter(is_in_doubt).count() <= 1
    });
    let mut leaves =
        Vec::from_iter(settled.into_iter().map(|terminal| Leaf { terminal, centres: vec![centre] }));
    let mut patience = patience(graph);
    for terminal in others {
        let before = search.work;
        if search.has_detours(graph.neighbours(terminal), LEAF_TEST_MOST_WORK.min(before + patience)) {
            leaves.push(Leaf { terminal, centres: search.centres.clone() });
        } else if let Some(left) = patience.checked_sub(search.work - before) {
            patience = left;
        } else {
            break;
        }
    }
    leaves
}

fn patience(graph: &Graph) -> u64 {
    LEAF_TEST_MOST_PASSES * (40 * graph.vertex_count() + 4 * graph.edges().len()) as u64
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
