//! Dual ascent on the directed-cut relaxation (Wong 1984), with the lazy choice of the smallest cut of
//! Pajor, Uchoa and Werneck (2018).

use super::arc;
use crate::evidence::{Notes, Raises};
use crate::graph::{Graph, Vertex};
use search::Cost;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A tree directed away from `root` costs at least `bound` plus the reduced costs of its arcs.
#[derive(Clone, Debug)]
pub struct Dual {
    pub root: Vertex,
    pub bound: Cost,
    /// Indexed by [`arc`].
    pub reduced: Vec<Cost>,
}

/// Raises cuts until arcs of no reduced cost lead from `root`, a terminal, to all the others.
/// Returns `None` if the terminals are not connected. If `stop` cuts it short, the dual is still valid.
pub fn dual_ascent(graph: &Graph, root: Vertex, stop: &dyn Fn() -> bool) -> Option<Dual> {
    noted_dual_ascent(graph, root, stop, &Notes::default())
}

/// The same, for a dual that something will be deduced from.
pub fn noted_dual_ascent(
    graph: &Graph,
    root: Vertex,
    stop: &dyn Fn() -> bool,
    notes: &Notes,
) -> Option<Dual> {
    let mut ascent = Ascent::new(graph, root);
    ascent.raises = notes.are_wanted().then(Raises::default);
    let others = graph.terminals().iter().filter(|&&terminal| terminal != root);
    let mut queue: BinaryHeap<_> =
        others.map(|&terminal| Reverse((graph.neighbours(terminal).len(), terminal))).collect();
    while let Some(Reverse((_, terminal))) = queue.pop() {
        if ascent.visit % 64 == 63 && stop() {
            break;
        }
        // A little slack saves rebuilding the component for every raise.
        let limit = queue.peek().map_or(usize::MAX, |&Reverse((size, _))| size + size / 4);
        match ascent.grow(terminal, limit) {
            Growth::Joined => ascent.active[terminal as usize] = false,
            Growth::Paused(size) => queue.push(Reverse((size, terminal))),
            Growth::Isolated => {
                notes.cut_off(root);
                return None;
            }
        }
    }
    if let Some(raises) = ascent.raises {
        notes.dual(|| raises.into_dual(root, graph.vertex_count()));
    }
    Some(ascent.dual)
}

enum Growth {
    /// The root or another active terminal reaches this one.
    Joined,
    /// The cut has this many arcs, which is over the limit.
    Paused(usize),
    Isolated,
}

/// What the current turn knows of a vertex. Reduced costs are only brought up to date when the turn ends.
#[derive(Clone, Copy, Default)]
struct Sighting {
    /// The rest holds if this is the current visit.
    visit: u32,
    /// Its arcs into the component. It is inside once it has none.
    arcs: u32,
    /// The level at which it joins, or joined.
    level: Cost,
}

struct Ascent<'a> {
    graph: &'a Graph,
    dual: Dual,
    /// The root, and the terminals that still have cuts to raise.
    active: Vec<bool>,
    /// How much the current turn has raised.
    level: Cost,
    visit: u32,
    sightings: Vec<Sighting>,
    pending: Vec<Vertex>,
    /// The tails of the arcs into the component.
    frontier: Vec<Vertex>,
    /// Each arc that has been in the cut during this turn, with its tail and the level at which it came in.
    cut: Vec<(u32, Vertex, Cost)>,
    raises: Option<Raises>,
}

impl<'a> Ascent<'a> {
    fn new(graph: &'a Graph, root: Vertex) -> Self {
        let reduced = graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect();
        let vertices = graph.vertex_count();
        Self {
            graph,
            dual: Dual { root, bound: 0, reduced },
            active: (0..vertices as Vertex).map(|vertex| graph.is_terminal(vertex)).collect(),
            level: 0,
            sightings: vec![Sighting::default(); vertices],
            frontier: Vec::new(),
            visit: 0,
            pending: Vec::new(),
            cut: Vec::new(),
            raises: None,
        }
    }

    /// Raises the cuts around `terminal` for as long as they have at most `limit` arcs.
    fn grow(&mut self, terminal: Vertex, limit: usize) -> Growth {
        self.raises.iter_mut().for_each(Raises::start_turn);
        self.visit += 1;
        self.level = 0;
        self.frontier.clear();
        self.pending.clear();
        self.sightings[terminal as usize] = Sighting { visit: self.visit, arcs: 0, level: 0 };
        self.pending.push(terminal);
        let growth = loop {
            if self.absorb_pending(terminal) {
                break Growth::Joined;
            }
            let (size, level) = self.trim_frontier();
            if size == 0 {
                break Growth::Isolated;
            } else if size > limit {
                break Growth::Paused(size);
            }
            self.raises.iter_mut().for_each(|raises| raises.raise(terminal, level - self.level));
            self.level = level;
            for &tail in &self.frontier {
                if self.sightings[tail as usize].level == level {
                    self.sightings[tail as usize].arcs = 0;
                    self.pending.push(tail);
                }
            }
        };
        self.charge_cut();
        growth
    }

    /// Adds all that reaches the pending vertices at no cost. True if that includes another active vertex.
    fn absorb_pending(&mut self, terminal: Vertex) -> bool {
        while let Some(head) = self.pending.pop() {
            if head != terminal && self.active[head as usize] {
                return true;
            }
            self.raises.iter_mut().for_each(|raises| raises.absorb(head));
            for neighbour in self.graph.neighbours(head) {
                let (tail, sighting) = (neighbour.vertex, &mut self.sightings[neighbour.vertex as usize]);
                if sighting.visit != self.visit {
                    *sighting = Sighting { visit: self.visit, arcs: 0, level: Cost::MAX };
                    self.frontier.push(tail);
                } else if sighting.arcs == 0 {
                    continue;
                }
                let arc = arc(neighbour.edge, tail, head);
                sighting.level = sighting.level.min(self.level + self.dual.reduced[arc]);
                if sighting.level == self.level {
                    sighting.arcs = 0;
                    self.pending.push(tail);
                } else {
                    sighting.arcs += 1;
                    self.cut.push((arc as u32, tail, self.level));
                }
            }
        }
        false
    }

    /// Drops the vertices that have joined. Returns the size of the cut, and the level at which the next joins.
    fn trim_frontier(&mut self) -> (usize, Cost) {
        let (mut size, mut least) = (0, Cost::MAX);
        self.frontier.retain(|&tail| {
            let Sighting { arcs, level, .. } = self.sightings[tail as usize];
            size += arcs as usize;
            least = least.min(if arcs > 0 { level } else { Cost::MAX });
            arcs > 0
        });
        (size, least)
    }

    /// Takes from each arc all that was raised while it was in the cut.
    fn charge_cut(&mut self) {
        self.dual.bound += self.level;
        if self.level > 0 {
            for &(arc, tail, since) in &self.cut {
                self.dual.reduced[arc as usize] -=
                    self.sightings[tail as usize].level.min(self.level) - since;
            }
        }
        self.cut.clear();
    }
}
