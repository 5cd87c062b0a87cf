//! Finds violated cuts by maximum flows, nested and next to the sink (Koch and Martin 1998).
//!
//! A sink that has been served becomes a source (Hao and Orlin 1994), so the work stays near each sink.
//! The LP's values are spread thin over many arcs, where augmenting paths crawl. So flow moves in waves:
//! a search outwards from the sink orders the vertices, and one sweep pushes all excess back along that order.

use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use crate::effort::Effort;
use crate::graph::Vertex;
use crate::share::{share_out, workers_for};

/// Flows are integers, in units of this share of a tree.
const WHOLE: i32 = 1 << 20;
/// The most cuts for one sink.
const MOST_NESTED: usize = 8;
/// Between two looks at the budget, when there are several workers.
const SINKS_PER_WORKER: usize = 64;

#[derive(Clone, Copy, Default)]
struct State {
    /// Its place in the latest search that reached it. Places are never used twice.
    place: u32,
    excess: i32,
    is_source: bool,
    touched: bool,
}

#[repr(align(128))] // Threads that write to one cache line would slow each other.
struct Flow<'a> {
    digraph: &'a Digraph,
    capacity: &'a [i32],
    residual: Vec<i32>,
    states: Vec<State>,
    /// How many sinks have become sources.
    sinks_passed: usize,
    /// The vertices that can still send flow to the sink, nearest first.
    reached: Vec<Vertex>,
    first_place: u32,
    touched: Vec<Vertex>,
    work: u64,
}

/// The cuts that are violated even with `creep` added to every arc, which favours cuts of few arcs.
pub fn violated_cuts(
    digraph: &Digraph,
    values: &[f64],
    sinks: &[Vertex],
    creep: f64,
    effort: &mut Effort,
) -> Vec<Row> {
    let units = |share: f64| (share * f64::from(WHOLE)) as i32;
    let capacity = |(value, &alive): (&f64, &bool)| if alive { units(value + creep) } else { 0 };
    let capacity: Vec<i32> = values.iter().zip(&digraph.alive).map(capacity).collect();
    let workers = workers_for(digraph.vertex_count());
    let mut flows: Vec<_> = (0..workers).map(|_| Flow::new(digraph, &capacity)).collect();
    let enough = units(1.0 - creep.max(1e-5));
    let batch = if workers == 1 { 1 } else { SINKS_PER_WORKER * workers };
    let mut rows = vec![];
    for first in (0..sinks.len()).step_by(batch) {
        let turns = first..sinks.len().min(first + batch);
        let found = share_out(&mut flows, turns, |flow, turn| flow.cuts(&sinks[..turn], sinks[turn], enough));
        rows.extend(found.into_iter().flatten());
        if !effort.spend(flows.iter_mut().map(|flow| std::mem::take(&mut flow.work)).sum()) {
            break;
        }
    }
    rows
}

impl<'a> Flow<'a> {
    fn new(digraph: &'a Digraph, capacity: &'a [i32]) -> Self {
        let mut states = vec![State::default(); digraph.vertex_count()];
        states[digraph.root as usize].is_source = true;
        let (residual, reached, touched) = (capacity.to_vec(), vec![], vec![]);
        Self {
            digraph,
            capacity,
            residual,
            states,
            sinks_passed: 0,
            reached,
            first_place: 1,
            touched,
            work: 0,
        }
    }

    /// They depend only on which sinks come `earlier`, and not on who served those.
    fn cuts(&mut self, earlier: &[Vertex], sink: Vertex, enough: i32) -> Vec<Row> {
        for &source in &earlier[self.sinks_passed..] {
            self.states[source as usize].is_source = true;
        }
        self.sinks_passed = earlier.len();
        let rows = self.serve(sink, enough);
        self.reset();
        rows
    }

    fn serve(&mut self, sink: Vertex, enough: i32) -> Vec<Row> {
        let mut rows = vec![];
        while self.states[sink as usize].excess < enough && rows.len() < MOST_NESTED {
            let missing = WHOLE - self.states[sink as usize].excess;
            if self.search(sink, i64::from(missing) / 2) {
                self.sweep();
                continue;
            }
            let links = self.reached.iter().flat_map(|&vertex| self.digraph.incoming(vertex));
            let outside = links.filter(|link| self.states[link.0 as usize].place < self.first_place);
            let cut = Row::new(Kind::Cut(sink), outside.map(|link| link.1), []);
            cut.arcs().iter().for_each(|&arc| self.residual[arc as usize] += WHOLE);
            rows.push(cut);
        }
        rows
    }

    /// Searches against the residual arcs until `wanted` excess is in reach. False if none is.
    fn search(&mut self, sink: Vertex, wanted: i64) -> bool {
        self.first_place += self.reached.len() as u32;
        self.reached.clear();
        self.reach(sink);
        let (mut scanned, mut found) = (0, 0);
        while scanned < self.reached.len() && found < wanted {
            let head = self.reached[scanned];
            scanned += 1;
            let links = self.digraph.links(head);
            self.work += 10 + 5 * links.len() as u64;
            for &(tail, arc) in links {
                let (state, residual) = (self.states[tail as usize], self.residual[arc as usize]);
                if residual == 0 || state.place >= self.first_place {
                    continue;
                }
                if state.is_source {
                    self.push(arc, head, residual.min(WHOLE));
                    found += i64::from(residual);
                } else {
                    self.reach(tail);
                    found += i64::from(state.excess.min(residual));
                }
            }
        }
        found > 0
    }

    fn reach(&mut self, vertex: Vertex) {
        let state = &mut self.states[vertex as usize];
        state.place = self.first_place + self.reached.len() as u32;
        self.reached.push(vertex);
        if !std::mem::replace(&mut state.touched, true) {
            self.touched.push(vertex);
        }
    }

    fn sweep(&mut self) {
        for index in (1..self.reached.len()).rev() {
            let tail = self.reached[index];
            let State { place, mut excess, .. } = self.states[tail as usize];
            if excess == 0 {
                continue;
            }
            for &(head, reverse) in self.digraph.links(tail) {
                if (self.first_place..place).contains(&self.states[head as usize].place) {
                    let amount = excess.min(self.residual[reverse as usize ^ 1]);
                    self.push(reverse ^ 1, head, amount);
                    excess -= amount;
                }
            }
            self.states[tail as usize].excess = excess;
        }
    }

    fn push(&mut self, arc: Arc, head: Vertex, amount: i32) {
        self.residual[arc as usize] -= amount;
        self.residual[arc as usize ^ 1] += amount;
        let excess = &mut self.states[head as usize].excess;
        *excess = excess.saturating_add(amount);
    }

    fn reset(&mut self) {
        self.reached.clear();
        self.first_place = 1;
        for vertex in self.touched.drain(..) {
            self.states[vertex as usize] = State::default();
            for &(_, arc) in self.digraph.links(vertex) {
                for arc in [arc as usize, arc as usize ^ 1] {
                    self.residual[arc] = self.capacity[arc];
                }
            }
        }
    }
}
