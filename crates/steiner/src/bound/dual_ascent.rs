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

struct Ascent<'a> {
    graph: &'a Graph,
    dual: Dual,
    /// The root, and the terminals that still have cuts to raise.
    active: Vec<bool>,
    /// A vertex is in the current component if its mark equals `visit`.
    mark: Vec<u32>,
    visit: u32,
    pending: Vec<Vertex>,
    /// The arcs into the component, with their tails.
    cut: Vec<(u32, Vertex)>,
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
            mark: vec![0; vertices],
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
        self.cut.clear();
        self.pending.clear();
        self.mark[terminal as usize] = self.visit;
        self.pending.push(terminal);
        loop {
            if self.absorb_pending(terminal) {
                return Growth::Joined;
            }
            let step = self.trim_cut();
            if self.cut.is_empty() {
                return Growth::Isolated;
            }
            if self.cut.len() > limit {
                return Growth::Paused(self.cut.len());
            }
            self.dual.bound += step;
            self.raises.iter_mut().for_each(|raises| raises.raise(terminal, step));
            for &(arc, tail) in &self.cut {
                let reduced = &mut self.dual.reduced[arc as usize];
                *reduced -= step;
                if *reduced == 0 && self.mark[tail as usize] != self.visit {
                    self.mark[tail as usize] = self.visit;
                    self.pending.push(tail);
                }
            }
        }
    }

    /// Adds all that reaches the pending vertices at no cost. True if that includes another active vertex.
    fn absorb_pending(&mut self, terminal: Vertex) -> bool {
        while let Some(head) = self.pending.pop() {
            if head != terminal && self.active[head as usize] {
                return true;
            }
            self.raises.iter_mut().for_each(|raises| raises.absorb(head));
            for neighbour in self.graph.neighbours(head) {
                let tail = neighbour.vertex;
                if self.mark[tail as usize] == self.visit {
                    continue;
                }
                let arc = arc(neighbour.edge, tail, head);
                if self.dual.reduced[arc] == 0 {
                    self.mark[tail as usize] = self.visit;
                    self.pending.push(tail);
                } else {
                    self.cut.push((arc as u32, tail));
                }
            }
        }
        false
    }

    /// Drops the arcs that now lie inside the component, and returns the least reduced cost of the rest.
    fn trim_cut(&mut self) -> Cost {
        let (mut kept, mut least) = (0, Cost::MAX);
        for index in 0..self.cut.len() {
            let (arc, tail) = self.cut[index];
            let outside = self.mark[tail as usize] != self.visit;
            self.cut[kept] = (arc, tail);
            kept += usize::from(outside);
            least = least.min(if outside { self.dual.reduced[arc as usize] } else { Cost::MAX });
        }
        self.cut.truncate(kept);
        least
    }
}
